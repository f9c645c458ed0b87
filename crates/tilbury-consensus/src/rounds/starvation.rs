//! Detects that this node's download or its CPU is starved, so that its next block would be late or lack most batches.
//!
//! The evidence is a proposal whose batches are still missing when a quorum has acked it, or which is still executing when
//! a quorum has voted for it. So less than a third of the stake is starved in either way, even if all links or CPUs are
//! full. See `journal/starved-proposer.md`.

use tilbury_types::SeatIndex;

use super::duties::RoundView;
use super::state::Rounds;
use crate::blocks::Branch;
use crate::message::Proposal;
use crate::quorum::{Claim, RoundId};
use crate::quorums::PendingQuorums;
use crate::verification::Verified;
use crate::votes::Votes;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Starvation {
    /// The last round whose evidence was incomplete or unexecuted, with the time at which that began.
    wait: Option<(RoundId, u64)>,
    /// The last round whose evidence this node has executed.
    executed_round: Option<RoundId>,
    /// The last round in which this node was starved.
    starved_round: Option<RoundId>,
    /// The last round in whose order this node was first while a quorum listed it as late.
    yielded_round: Option<RoundId>,
}

/// Returns the round's earliest proposal, if every earlier seat is silent or listed as late by a quorum.
///
/// A proposer can starve chosen seats by withholding batches, and so pass the next turn to an accomplice. Such a seat yields
/// only by its own status, so the accomplice's proposal is no evidence, and cannot obtain another turn.
fn find_evidence<'a>(rounds: &'a Rounds, view: &RoundView<'_>) -> Option<&'a Verified<Proposal>> {
    let (round, now_us) = (rounds.get_id(), view.time.monotonic_us);
    let mut ranks = rounds.get_order().iter().enumerate();
    let (rank, proposal) =
        ranks.find_map(|(rank, seat)| Some((rank, rounds.iterate_seat_proposals(round, *seat).next()?)))?;
    let is_absent = |seat: &SeatIndex| {
        let vote_key = view.set.get_vote_key(*seat);
        // A node receives no status of its own.
        let is_silent = Some(*seat) != view.set.own_seat
            && view.peers.get_signing_time_us(vote_key) + view.timeouts.get_silence_us() <= now_us;
        is_silent || view.peers.is_listed_by_quorum(now_us, view.terms, round.term, vote_key)
    };
    rounds.get_order()[..rank].iter().all(is_absent).then_some(proposal)
}

impl Starvation {
    /// Returns the state after the latest input.
    #[must_use]
    pub(crate) fn observe_round(
        mut self,
        rounds: &Rounds,
        view: &RoundView<'_>,
        pending: &PendingQuorums,
        votes: &Votes,
    ) -> Self {
        let (round, now_us) = (rounds.get_id(), view.time.monotonic_us);
        let Some(proposal) = find_evidence(rounds, view) else { return self };
        let block = proposal.content.block;
        let branch = view.tree.get_branch(block);
        if branch == Branch::Executed {
            self.executed_round = Some(round);
        }
        // After a sync or a restart, the quorum's own seats execute the block again. If they yielded too, none would propose.
        if self.executed_round == Some(round) || view.is_restored {
            return self;
        }
        let is_behind_quorum = match branch {
            Branch::WithoutBatches => pending.find_quorum(&Claim::Certificate(proposal.content)).is_some(),
            Branch::Available => votes
                .iterate_attestations()
                .any(|(_, quorum)| matches!(quorum.claim, Claim::Attestation(vote) if vote.target == block)),
            _ => return self,
        };
        self.wait.take_if(|(wait_round, _)| *wait_round != round);
        let (_, start_us) = *self.wait.get_or_insert((round, now_us));
        if is_behind_quorum && now_us >= start_us + view.timeouts.get_starvation_us() {
            self.starved_round = Some(round);
        }
        self
    }

    /// Records that this node has executed the block of `round` without its signatures. It has then verified few later
    /// batches too. That block's child exists, so the next turn that it can leave is two rounds on. The block's voters
    /// are a quorum, so less than a third of the stake leaves that turn.
    pub(crate) fn record_skipped_signatures(&mut self, round: RoundId) {
        self.starved_round = Some(round.next());
    }

    /// Records that this node leaves its turn in `round`, even if the late lists change.
    pub(crate) fn record_yielded_turn(&mut self, round: RoundId) {
        self.yielded_round = Some(round);
    }

    /// Returns whether this node leaves its turn in `round` to the next rank.
    pub(crate) fn skips_turn(&self, round: RoundId) -> bool {
        self.yielded_round == Some(round)
            || self.starved_round.is_some_and(|starved_round| round == starved_round || round == starved_round.next())
    }

    /// Returns whether this node's status says that it yields. That ends with its ack in the next round, so the backups
    /// know of the end before the round after that starts.
    pub(crate) fn is_yielding(&self, rounds: &Rounds) -> bool {
        let round = rounds.get_id();
        self.yielded_round > Some(round)
            || (self.skips_turn(round) && (self.starved_round == Some(round) || rounds.get_acks().is_empty()))
    }
}
