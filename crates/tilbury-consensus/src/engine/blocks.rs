//! Takes a block from receipt to execution.

use std::collections::BTreeSet;
use std::sync::Arc;

use tilbury_types::{Block, BlockId, Hash, Header, PROTOCOL_VERSION_1, Slot, Statement, ValidatorSet};

use super::fetch::NeededBlocks;
use super::{Consensus, Sender};
use crate::block_tree::{Entry, Stage};
use crate::{Effect, StatementSignature};

/// Number of unfinalized blocks above which unused ones are evicted before their retention time ends.
const MAX_BLOCK_COUNT: usize = 128;

impl Consensus {
    pub(super) fn is_future_slot(&self, slot: Slot) -> bool {
        slot.0 > self.clock.get_slot().0.saturating_add(self.timeouts.clock_tolerance_slots)
    }

    /// Returns the known set with `set_hash`.
    pub(super) fn find_set(&self, set_hash: &Hash) -> Option<&Arc<ValidatorSet>> {
        let elected_sets = self.tree.iter().filter_map(|entry| entry.child_elected_set.as_ref());
        self.iterate_live_terms()
            .map(|(_, state)| &state.set)
            .chain(elected_sets)
            .find(|set| set.get_hash() == *set_hash)
    }

    /// Returns the `validator_set_hash` of a child of `header`.
    pub(super) fn get_child_set_hash(&self, header: &Header) -> Hash {
        let is_root = self.parameters.get_term(header.height) != self.parameters.get_term(header.height.next());
        if is_root { header.elected_set_hash } else { header.validator_set_hash }
    }

    pub(super) fn restore_block(&mut self, block: Arc<Block>) {
        let id = block.header.compute_id();
        if id.height > self.tree.get_finalized().height {
            let proposed_slot = Some(block.header.slot);
            self.pool_proposal(id, &block);
            let entry = Entry::new(id, block, None, self.clock.get_now());
            self.tree.insert(Entry { has_batches: true, is_restored: true, proposed_slot, ..entry });
        }
    }

    /// Accepts a new block from its own proposer. A seat can cause at most two verifications per slot.
    pub(super) fn receive_proposal(&mut self, sender: Sender, block: Arc<Block>) {
        let header = &block.header;
        let proposer = self.find_set(&header.validator_set_hash).and_then(|set| set.get_seat(header.proposer));
        let Some(vote_key) = proposer.map(|seat| seat.vote_key).filter(|key| Some(*key) == sender.vote_key) else {
            return;
        };
        if self.clock.get_elapsed_ms(self.clock.get_slot_start(header.slot)) < self.timeouts.retention_ms
            && !self.equivocating_keys.contains(&vote_key)
            && self.tree.iterate_from_origin(sender.peer).filter(|entry| entry.block.header.slot == header.slot).count()
                < 2
        {
            self.insert_block(sender, header.compute_id(), block);
        }
    }

    /// Adds a block whose structure and signature are valid. The hash does not cover the signature, so a failure here
    /// says nothing about the block with that hash.
    pub(super) fn insert_block(&mut self, sender: Sender, id: BlockId, block: Arc<Block>) {
        let header = &block.header;
        if id.height <= self.tree.get_finalized().height
            || self.tree.get_entry(id).is_some()
            || self.is_future_slot(header.slot)
        {
            return;
        }
        let Some(set) = self.find_set(&header.validator_set_hash).cloned() else { return };
        let statement = Statement::Proposal { slot: header.slot, block_hash: id.hash };
        if self.verify_from(sender, |node| {
            block.check_structure().is_ok()
                && node.verify_signature(&set, [header.proposer], &statement, &block.proposer_signature)
        }) {
            self.pool_proposal(id, &block);
            self.tree.insert(Entry::new(id, block, Some(sender.peer), self.clock.get_now()));
            self.is_dirty = true;
        }
    }

    /// Records the proposer's verified signature, for evidence and for fencing.
    pub(super) fn pool_proposal(&mut self, id: BlockId, block: &Block) {
        let (header, term) = (&block.header, self.parameters.get_term(id.height));
        let Some(state) = self.terms.get(&term).filter(|state| state.set.get_hash() == header.validator_set_hash)
        else {
            return;
        };
        let statement = Statement::Proposal { slot: header.slot, block_hash: id.hash };
        if state.own_seat == Some(header.proposer) {
            self.check_own_statement(&statement);
        }
        self.pool_signature(
            term,
            header.proposer,
            &StatementSignature { statement, signature: block.proposer_signature },
        );
    }

    pub(super) fn record_batches(&mut self, hash: &Hash) {
        if let Some(entry) = self.tree.find_id(hash).and_then(|id| self.tree.get_entry_mut(id)) {
            entry.has_batches = true;
        }
    }

    pub(super) fn record_execution(&mut self, hash: &Hash, child_elected_set: Arc<ValidatorSet>) {
        let entry = self.tree.find_id(hash).and_then(|id| self.tree.get_entry_mut(id));
        if let Some(entry) = entry.filter(|entry| entry.stage == Stage::Executing) {
            entry.stage = if entry.is_restored { Stage::Stored } else { Stage::Executed };
            entry.child_elected_set = Some(child_elected_set);
        }
    }

    pub(super) fn record_invalid_block(&mut self, hash: &Hash) {
        if let Some(id) = self.tree.find_id(hash).filter(|id| !self.tree.has_reached(*id, Stage::Executed)) {
            tracing::warn!(height = %id.height, %hash, "block is invalid");
            self.tree.set_stage(id, Stage::Invalid);
        }
    }

    /// Moves each needed block towards [`Stage::Available`], as far as its parent and its data allow.
    pub(super) fn process_blocks(&mut self, needed_blocks: &NeededBlocks) {
        for (&id, holders) in &needed_blocks.known {
            let Some(entry) = self.tree.get_entry(id) else { continue };
            let (mut stage, has_batches, parent) = (entry.stage, entry.has_batches, entry.get_parent());
            let parent_stage = self.tree.get_stage(parent);
            if stage >= Stage::Executing || stage == Stage::Invalid {
                continue;
            }
            let block = entry.block.clone();
            if parent_stage == Some(Stage::Invalid) {
                stage = Stage::Invalid;
            }
            if stage == Stage::Received && parent_stage >= Some(Stage::Linked) {
                stage = match self.verify_link(parent, &block) {
                    Some(true) => Stage::Linked,
                    Some(false) => Stage::Invalid,
                    None => Stage::Received,
                };
            }
            if stage == Stage::Linked && has_batches && parent_stage >= Some(Stage::Available) {
                stage = Stage::Available;
            }
            self.tree.set_stage(id, stage);
            if stage != Stage::Invalid && !has_batches {
                self.request_batches(id, holders);
            }
        }
    }

    /// Starts the executions whose parents are executed. A block that nobody has agreed on yet must be on `branch` and
    /// waits for an idle driver, so that rival proposals cannot queue up ahead of the blocks that votes need.
    pub(super) fn execute_blocks(&mut self, needed_blocks: &NeededBlocks, branch: BlockId) {
        let is_idle = self.tree.iter().all(|entry| entry.stage != Stage::Executing);
        let is_due = |entry: &&Entry| {
            entry.stage == Stage::Available
                && self.tree.has_reached(entry.get_parent(), Stage::Executed)
                && (entry.is_restored
                    || needed_blocks.agreed.contains(&entry.id)
                    || (is_idle && self.tree.extends(branch, entry.id)))
        };
        let due_blocks: Vec<_> = self.tree.iter().filter(is_due).map(|entry| (entry.id, entry.block.clone())).collect();
        for (id, block) in due_blocks {
            self.tree.set_stage(id, Stage::Executing);
            self.effects.push(Effect::ExecuteBlock { hash: id.hash, block });
        }
    }

    /// Checks `block` against the header of `parent`. Returns `None` if that is not possible yet.
    fn verify_link(&mut self, parent: BlockId, block: &Block) -> Option<bool> {
        let (header, parent_header) = (&block.header, self.tree.get_header(parent)?);
        let is_consistent = header.protocol_version == PROTOCOL_VERSION_1
            && header.slot > parent_header.slot
            && header.source.height < header.height
            && header.validator_set_hash == self.get_child_set_hash(parent_header);
        if is_consistent { self.verify_block_attestations(header.height, &block.attestations) } else { Some(false) }
    }

    /// Drops the unused leaves of the tree that are old or exceed [`MAX_BLOCK_COUNT`].
    pub(super) fn evict_blocks(&mut self, needed_blocks: &NeededBlocks) {
        let mut excess_count = self.tree.iter().len().saturating_sub(MAX_BLOCK_COUNT);
        let mut retained_parents = BTreeSet::new();
        let mut evicted_ids = Vec::new();
        for entry in self.tree.iter().rev() {
            let is_old = self.clock.get_elapsed_ms(entry.received_at) >= self.timeouts.retention_ms;
            let is_unused = !needed_blocks.known.contains_key(&entry.id) && !retained_parents.contains(&entry.id);
            if is_unused && entry.id != self.head && (is_old || excess_count > 0) {
                excess_count = excess_count.saturating_sub(1);
                evicted_ids.push(entry.id);
            } else {
                retained_parents.insert(entry.get_parent());
            }
        }
        let hashes = evicted_ids.into_iter().filter_map(|id| self.tree.remove(id)).map(|entry| entry.id.hash).collect();
        self.discard_blocks(hashes);
    }

    pub(super) fn discard_blocks(&mut self, hashes: Vec<Hash>) {
        if !hashes.is_empty() {
            self.effects.push(Effect::DiscardBlocks(hashes));
        }
    }
}
