//! Detects that this node's download or its CPU is starved, so that its next block would lack most batches.
//!
//! The evidence is a proposal whose batches are still missing when a quorum has acked it. That quorum held them, so less
//! than a third of the stake is starved in any round, even if all links are full. See `journal/starved-proposer.md`.

use super::duties::RoundView;
use super::state::Rounds;
use crate::blocks::Branch;
use crate::quorum::{Claim, RoundId};
use crate::quorums::PendingQuorums;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Starvation {
    /// The last round whose first seat's proposal has lacked batches, with the time at which that began.
    wait: Option<(RoundId, u64)>,
    /// The last round in which this node was starved.
    starved_round: Option<RoundId>,
}

impl Starvation {
    /// Returns the state after the latest input.
    ///
    /// A proposer can withhold batches from chosen seats. Only the first seat of a round's order is evidence, so a seat
    /// that obtains a turn in that way cannot use it to obtain another.
    #[must_use]
    pub(crate) fn observe_round(mut self, rounds: &Rounds, view: &RoundView<'_>, pending: &PendingQuorums) -> Self {
        let (round, now_us) = (rounds.get_id(), view.time.monotonic_us);
        let proposal = rounds.get_order().first().and_then(|seat| rounds.iterate_seat_proposals(round, *seat).next());
        if let Some(proposal) = proposal.filter(|it| view.tree.get_branch(it.content.block) == Branch::WithoutBatches) {
            self.wait.take_if(|(wait_round, _)| *wait_round != round);
            let (_, start_us) = *self.wait.get_or_insert((round, now_us));
            if now_us >= start_us + view.timeouts.get_starvation_us()
                && pending.find_quorum(&Claim::Certificate(proposal.content)).is_some()
            {
                self.starved_round = Some(round);
            }
        }
        self
    }

    /// Records that this node has executed the block of `round` without its signatures. It has then verified few later
    /// batches too. That block's child exists, so the next turn that it can leave is two rounds on. The block's voters
    /// are a quorum, so less than a third of the stake leaves that turn.
    pub(crate) fn record_skipped_signatures(&mut self, round: RoundId) {
        self.starved_round = Some(round.next());
    }

    /// Returns whether this node leaves its turn in `round` to the next rank.
    pub(crate) fn skips_turn(&self, round: RoundId) -> bool {
        self.starved_round.is_some_and(|starved_round| round == starved_round || round == starved_round.next())
    }

    /// Returns whether this node's status says that it yields. That ends with its ack in the next round, so the backups
    /// know of the end before the round after that starts.
    pub(crate) fn is_yielding(&self, rounds: &Rounds) -> bool {
        self.skips_turn(rounds.get_id())
            && (self.starved_round == Some(rounds.get_id()) || rounds.get_acks().is_empty())
    }
}
