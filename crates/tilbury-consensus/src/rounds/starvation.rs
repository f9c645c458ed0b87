//! Detects that this node's download or its CPU is starved, so that its next block would be late or lack most batches.
//!
//! The evidence is a proposal whose batches are still missing when a quorum has acked it, or which is still executing when
//! a quorum has voted for it. So less than a third of the stake is starved in either way, even if all links or CPUs are
//! full. See `journal/starved-proposer.md`.

use super::duties::RoundView;
use super::state::Rounds;
use crate::blocks::Branch;
use crate::quorum::{Claim, RoundId};
use crate::quorums::PendingQuorums;
use crate::votes::Votes;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Starvation {
    /// The last round whose first seat's proposal was incomplete or unexecuted, with the time at which that began.
    wait: Option<(RoundId, u64)>,
    /// The last round whose first seat's proposal this node has executed.
    executed_round: Option<RoundId>,
    /// The last round in which this node was starved.
    starved_round: Option<RoundId>,
    /// The last round in whose order this node was first while a quorum listed it as late.
    yielded_round: Option<RoundId>,
}

impl Starvation {
    /// Returns the state after the latest input.
    ///
    /// A proposer can withhold batches from chosen seats. Only the first seat of a round's order is evidence, so a seat
    /// that obtains a turn in that way cannot use it to obtain another.
    #[must_use]
    pub(crate) fn observe_round(
        mut self,
        rounds: &Rounds,
        view: &RoundView<'_>,
        pending: &PendingQuorums,
        votes: &Votes,
    ) -> Self {
        let (round, now_us) = (rounds.get_id(), view.time.monotonic_us);
        let proposal = rounds.get_order().first().and_then(|seat| rounds.iterate_seat_proposals(round, *seat).next());
        let Some(proposal) = proposal else { return self };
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
