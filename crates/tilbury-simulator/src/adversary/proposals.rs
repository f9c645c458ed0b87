//! The proposals of scripted validators.

use std::sync::Arc;

use rand::RngExt;
use tilbury_consensus::{Message, rank_proposers};
use tilbury_types::{Block, BlockId, BlockTemplate, Hash, PROTOCOL_VERSION_1, SeatIndex, Slot};

use super::Delivery;
use crate::Strategy;
use crate::checks::CheckResult;
use crate::cluster::event::Packet;
use crate::keys::{IndexedSet, sign_statement};
use crate::simulation::Simulation;

impl Simulation<'_, '_> {
    /// Proposes in the current slot if `validator` has the first rank, and sometimes if it has the second.
    pub(super) fn propose_scripted_blocks(&mut self, validator: usize) -> CheckResult {
        let (strategy, slot) =
            (self.adversary.strategies[&validator], self.store.parameters.get_slot(self.get_now_ms()));
        let parent = self.select_parent(validator, strategy);
        let set = self.store.get_block(&parent.hash).child_set.clone();
        let rank_count = if strategy != Strategy::Equivocate && self.random.random_ratio(1, 4) { 2 } else { 1 };
        let mut seats = rank_proposers(slot, set.validators.len()).take(rank_count);
        let Some(seat) = seats.find(|seat| set.validators[usize::from(seat.0)] == validator) else { return Ok(()) };
        if self.store.get_header(&parent.hash).slot >= slot {
            return Ok(());
        }
        let deliveries = self.plan_deliveries(&set, strategy);
        if strategy != Strategy::Equivocate && self.random.random_ratio(1, 12) {
            self.deliver_message(validator, Message::Announcement { slot, block: parent }, &deliveries[0])?;
            return self.support_block(slot, parent);
        }
        let is_equivocating = strategy == Strategy::Equivocate
            || (strategy == Strategy::ColludeAndForge && self.random.random_ratio(1, 3));
        for delivery in deliveries.iter().take(1 + usize::from(is_equivocating)) {
            let block = self.forge_block(validator, strategy, parent, slot, seat)?;
            let id = block.header.compute_id();
            self.adversary.last_forged_block = Some(id);
            self.deliver_message(validator, Message::Proposal(Arc::new(block)), delivery)?;
            self.support_block(slot, id)?;
        }
        Ok(())
    }

    /// Returns the head of `validator`. A colluder often returns an ancestor, which creates a rival of the head.
    fn select_parent(&mut self, validator: usize, strategy: Strategy) -> BlockId {
        let status = self.nodes[validator].get_process().status;
        if strategy == Strategy::Equivocate {
            return status.head;
        }
        if let Some(parent) = self.find_rival_parent(validator).filter(|_| self.random.random_ratio(7, 8)) {
            return parent;
        }
        let depth = [0, 0, 0, 1, 1, 2][self.random.random_range(0..6)];
        let lowest_height =
            if self.random.random_ratio(1, 8) { status.finalized.height } else { status.justified.height };
        let ancestors = self.store.iterate_chain(&status.head.hash).take(depth + 1).map(|stored| stored.id);
        ancestors.take_while(|id| id.height >= lowest_height).last().unwrap_or(status.head)
    }

    /// Splits the honest nodes in two. For colluders, the first group usually forms a minimal quorum with them.
    fn plan_deliveries(&mut self, set: &IndexedSet, strategy: Strategy) -> [Delivery; 2] {
        let mut honest_nodes = self.list_honest_nodes();
        let is_quorum = |count: &usize| {
            let validators = honest_nodes[..*count].iter().filter_map(|node| self.nodes[*node].validator);
            set.is_quorum(self.adversary.get_validators().union(validators.collect()))
        };
        let quorum_count = (0..honest_nodes.len()).find(is_quorum).unwrap_or(honest_nodes.len());
        let first_count = match (strategy, self.random.random_range(0..4)) {
            (Strategy::Equivocate, _) => honest_nodes.len() / 2,
            (_, 0) => self.random.random_range(0..=honest_nodes.len()),
            _ => quorum_count,
        };
        let second_group = honest_nodes.split_off(first_count);
        let slot_duration_ms = self.store.parameters.slot_duration_ms;
        let margin_ms = self.scenario.timing.clock_skew_ms.unsigned_abs() + self.random.random_range(5..=60);
        // The last moments at which an ack still promises a hold, and at which it is still within its slot.
        let arrival_delay_ms = match (strategy, self.random.random_range(0..6)) {
            (Strategy::Equivocate, _) | (_, 0) => 0,
            (_, 1) => self.random.random_range(0..=slot_duration_ms),
            (_, 2 | 3) => (slot_duration_ms / 2).saturating_sub(margin_ms),
            _ => slot_duration_ms.saturating_sub(margin_ms),
        };
        [honest_nodes, second_group].map(|recipients| Delivery { recipients, arrival_delay_ms })
    }

    /// Builds and signs a child of `parent`. It may name a batch that only `validator` holds, or be invalid.
    fn forge_block(
        &mut self,
        validator: usize,
        strategy: Strategy,
        parent: BlockId,
        slot: Slot,
        proposer: SeatIndex,
    ) -> CheckResult<Block> {
        let mut digests = self.select_batches(validator, &parent);
        if strategy != Strategy::Collude || self.random.random_ratio(1, 8) {
            let digest = self.create_transfer_batch();
            digests.push(digest);
            self.nodes[validator].get_process().batches.insert(digest);
            if self.random.random_ratio(7, 8) {
                self.broadcast_packet(validator, Packet::Batches(vec![digest]));
            }
        }
        let status = self.nodes[validator].get_process().status;
        let is_recovery = strategy != Strategy::Equivocate && self.random.random_ratio(1, 10);
        let source = match is_recovery {
            true => {
                [status.justified, status.finalized].into_iter().find(|id| id.height < parent.height).unwrap_or(parent)
            }
            false => parent,
        };
        let template = BlockTemplate {
            protocol_version: PROTOCOL_VERSION_1,
            parent,
            slot,
            source,
            proposer,
            attestations: Vec::new(),
        };
        let mut block = self.build_block(validator, template, &digests)?;
        if strategy == Strategy::ColludeAndForge && self.random.random_ratio(1, 4) {
            block.header.receipts_root = Hash(self.random.random());
        }
        block.proposer_signature = sign_statement(&self.chain_id, &block.to_proposal(), [validator]);
        Ok(block)
    }
}
