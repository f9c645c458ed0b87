//! Decides whether a proposer delays its block, because a block on its current branch could waste the slot.

use tilbury_types::{Ack, BlockId, SeatIndex, Slot, Statement};

use super::Consensus;
use crate::block_tree::Stage;

impl Consensus {
    /// Returns whether the proposer of `slot` expects a better parent than `branch`.
    pub(super) fn is_better_parent_possible(&self, slot: Slot, branch: BlockId) -> bool {
        self.is_better_parent_pending(slot, branch)
            || self.is_rival_certificate_possible(slot, branch)
            || self.is_held_block_missing(slot)
    }

    /// Returns whether a seat reports a hold on a block that this node lacks. A certificate of the previous slot releases
    /// every hold on another branch, so a false report delays no proposer of an undisturbed chain.
    fn is_held_block_missing(&self, slot: Slot) -> bool {
        let is_missing = |block: BlockId| block.height > self.get_justified().height && self.is_incomplete(block);
        !self.terms[&self.get_voting_term()].ack_state.is_certified_since(Slot(slot.0.saturating_sub(1)))
            && self.iterate_reported_holds().any(|(block, _)| is_missing(block))
    }

    /// Returns whether votes are in transit that may raise the lag limit. Otherwise it rises only through new acks.
    pub(super) fn may_lag_limit_rise(&self, slot: Slot, parent_slot: Slot) -> bool {
        let ack_state = &self.terms[&self.get_voting_term()].ack_state;
        parent_slot.next() == slot
            && ack_state.is_certified_since(Slot(slot.0.saturating_sub(2)))
            && self.voter.decided_vote.is_some_and(|(vote, _)| vote.target.height > self.get_justified().height)
    }

    /// Returns whether `block`, one of its ancestors or their batches are missing.
    fn is_incomplete(&self, block: BlockId) -> bool {
        matches!(self.tree.get_stage(block), None | Some(Stage::Received | Stage::Linked))
    }

    /// Returns whether the previous slot has a proposal above `branch` that this node may still accept.
    fn is_better_parent_pending(&self, slot: Slot, branch: BlockId) -> bool {
        let branch_slot = self.tree.get_entry(branch).and_then(|entry| entry.proposed_slot);
        let proposed = self.tree.iter().filter_map(|entry| Some((entry.proposed_slot?, entry.id)));
        let incomplete = proposed.chain(self.iterate_supported_acks()).filter(|(_, block)| self.is_incomplete(*block));
        incomplete.chain(self.iterate_unaccepted_proposals()).any(|(proposed_slot, block)| {
            proposed_slot.next() == slot
                && Some(proposed_slot) > branch_slot
                && block.height > self.get_justified().height
        })
    }

    /// Returns whether a rival of `branch` may have a certificate from the last two slots that is still in transit.
    fn is_rival_certificate_possible(&self, slot: Slot, branch: BlockId) -> bool {
        let ack_state = &self.terms[&self.get_voting_term()].ack_state;
        self.iterate_supported_acks().any(|(acked_slot, block)| {
            acked_slot.next().next() >= slot
                && !ack_state.is_certified_since(acked_slot)
                && self
                    .tree
                    .resolve_commitment(block, self.get_justified())
                    .is_some_and(|block| !self.tree.extends(branch, block))
                && self.can_reach_quorum(Ack { term: self.get_voting_term(), slot: acked_slot, block })
        })
    }

    /// Returns whether a quorum can still send `ack`. A seat cannot after another ack of that slot or a later one.
    fn can_reach_quorum(&self, ack: Ack) -> bool {
        let state = &self.terms[&ack.term];
        let is_later = |statement: &Statement| matches!(statement, Statement::Ack(other) if other.slot >= ack.slot);
        let may_ack = |seat: &SeatIndex| {
            let acks = state.acks.get_statements(*seat);
            acks.contains(&Statement::Ack(ack)) || !acks.iter().any(is_later)
        };
        state.set.is_quorum(state.set.sum_stake(state.iterate_seats().filter(may_ack)))
    }
}
