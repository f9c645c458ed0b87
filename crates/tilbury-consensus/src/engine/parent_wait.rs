//! Decides whether a proposer delays its block, because a block on its current branch could waste the slot.

use tilbury_types::{BlockId, Slot};

use super::Consensus;
use crate::block_tree::Stage;

impl Consensus {
    /// Returns whether the proposer of `slot` expects a better parent than `branch`.
    pub(super) fn is_better_parent_possible(&self, slot: Slot, branch: BlockId) -> bool {
        self.is_better_parent_pending(slot, branch)
            || self.is_rival_certificate_possible(slot, branch)
            || self.is_previous_proposal_missing(slot, branch)
    }

    /// Returns whether votes are in transit that may raise the lag limit. Otherwise it rises only through new acks.
    pub(super) fn may_lag_limit_rise(&self, slot: Slot, parent_slot: Slot) -> bool {
        let ack_state = &self.terms[&self.get_voting_term()].ack_state;
        parent_slot.next() == slot
            && ack_state.is_certified_since(Slot(slot.0.saturating_sub(2)))
            && self.voter.decided_vote.is_some_and(|(vote, _)| vote.target.height > self.get_justified().height)
    }

    /// Returns whether the previous slot has a proposal above `branch` that this node may still accept.
    fn is_better_parent_pending(&self, slot: Slot, branch: BlockId) -> bool {
        let branch_slot = self.tree.get_entry(branch).and_then(|entry| entry.proposed_slot);
        let proposed = self.tree.iter().filter_map(|entry| Some((entry.proposed_slot?, entry.id)));
        let is_incomplete = |block| matches!(self.tree.get_stage(block), None | Some(Stage::Received | Stage::Linked));
        let incomplete = proposed.chain(self.iterate_supported_acks()).filter(|(_, block)| is_incomplete(*block));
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
        })
    }

    /// Returns whether only the previous slot's proposal is missing although its first proposer is audible. A validator
    /// that holds that block relays it.
    fn is_previous_proposal_missing(&self, slot: Slot, branch: BlockId) -> bool {
        let Some((previous_slot, header)) = slot.previous().zip(self.tree.get_header(branch)) else { return false };
        let first_proposer = self.iterate_proposer_keys(branch, previous_slot).next();
        header.slot.next() == previous_slot
            && self.tree.iter().all(|entry| entry.proposed_slot < Some(previous_slot))
            && first_proposer.is_some_and(|vote_key| !self.is_silent(&vote_key, self.timeouts.backup_acceptance_ms))
    }
}
