//! Selects the branch that the node acks and extends.

use tilbury_types::{Ack, BlockId, Height, Slot, Stake, Statement};

use super::Consensus;
use super::fetch::NeededBlocks;
use crate::block_tree::{Entry, Stage};

/// The largest distance from the finalized block to a normal block, unless its parent is the justified block.
const MAX_LAG: u64 = 3;

impl Consensus {
    /// Returns whether a normal child of `parent` respects the lag limit.
    pub(super) fn is_within_lag_limit(&self, parent: BlockId) -> bool {
        parent.height < Height(self.tree.get_finalized().height.0 + MAX_LAG) || parent == self.get_justified()
    }

    /// Returns the block above the justified block that the latest certificate requires.
    pub(super) fn get_certified_block(&self) -> Option<BlockId> {
        let ack_state = &self.terms[&self.get_voting_term()].ack_state;
        ack_state.find_latest_certificate(self.get_ack_context()).map(|(_, block)| block)
    }

    /// Returns whether `block` is available and extends the justified block, and every block in between is certified,
    /// within the lag limit, or a recovery block that this node finds necessary.
    pub(super) fn is_admissible(&self, block: BlockId) -> bool {
        let (justified, certified) = (self.get_justified(), self.get_certified_block());
        let is_certified = |entry: &Entry| certified.is_some_and(|certified| self.tree.extends(certified, entry.id));
        let is_admitted = |entry: &Entry| match entry.is_recovery() {
            true => entry.block.header.source == justified && self.is_recovery_needed(entry.get_parent()),
            false => self.is_within_lag_limit(entry.get_parent()),
        };
        self.tree.has_reached(block, Stage::Available)
            && self.tree.extends(block, justified)
            && (self.tree.iterate_branch(block))
                .take_while(|entry| entry.id != justified && !is_certified(entry))
                .all(is_admitted)
    }

    pub(super) fn get_ack_stake(&self, slot: Slot, block: BlockId) -> Stake {
        let term = self.get_voting_term();
        let tally = self.terms[&term].acks.get_tally(&Statement::Ack(Ack { term, slot, block }));
        tally.map_or(Stake(0), |tally| tally.stake)
    }

    /// Returns the tip of the selected branch: the latest admissible proposal that extends the certified block and any
    /// held block, with ties broken by acks. It may be unknown or not executed.
    ///
    /// Preferring the latest proposal keeps consecutive honest proposers on one branch.
    pub(super) fn select_branch(&self) -> BlockId {
        let base = self.get_certified_block().unwrap_or_else(|| self.get_justified());
        let base = self.select_held_block(base).unwrap_or(base);
        let proposals = self.tree.iter().filter_map(|entry| Some((entry.proposed_slot?, entry.id)));
        proposals
            .filter(|(_, block)| self.tree.extends(*block, base) && self.is_admissible(*block))
            .max_by_key(|(slot, block)| (*slot, self.get_ack_stake(*slot, *block), *block))
            .map_or(base, |(_, block)| block)
    }

    /// Returns the highest executed block of `branch` that respects the lag limit or is an agreed recovery block.
    pub(super) fn find_head(&self, branch: BlockId, needed_blocks: &NeededBlocks) -> BlockId {
        let finalized = self.tree.get_finalized();
        let is_head = |entry: &&Entry| {
            let is_agreed_recovery = entry.is_recovery() && needed_blocks.agreed.contains(&entry.id);
            entry.stage >= Stage::Executed && (is_agreed_recovery || self.is_within_lag_limit(entry.get_parent()))
        };
        let previous_head = Some(self.head).filter(|head| self.tree.has_reached(*head, Stage::Executed));
        match self.tree.iterate_branch(branch).find(is_head) {
            Some(entry) => entry.id,
            None if self.tree.extends(branch, finalized) => finalized,
            None => previous_head.unwrap_or(finalized),
        }
    }
}
