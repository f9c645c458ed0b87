//! The driver of the consensus state machine: it turns events into inputs and executes effects.

use std::rc::Rc;
use std::sync::Arc;

use rand::RngExt;
use tilbury_consensus::{Effect, Input, Message};
use tilbury_ledger::Ledger;
use tilbury_types::{Block, BlockId, BlockTemplate, FinalityProof, Hash, Operation};

use super::disk::Write;
use super::event::{Event, Packet, ProcessEvent, ProcessId};
use super::node::{to_network_key, to_node_index};
use crate::checks::{CheckResult, Violation};
use crate::event_log::format_block;
use crate::keys::{get_vote_key, is_signed};
use crate::simulation::Simulation;
use crate::{FaultKind, Trigger};

fn is_useful(ledger: &Ledger, operation: &Operation) -> bool {
    ledger.check_operation(operation).err().is_none_or(|rejection| rejection.is_retryable())
}

impl Simulation<'_, '_> {
    pub(crate) fn handle_process_event(&mut self, id: ProcessId, event: ProcessEvent) -> CheckResult {
        let (node, now_ms) = (id.node, self.get_now_ms());
        let Some(process) = self.nodes[node].process.as_mut().filter(|process| process.id == id) else { return Ok(()) };
        if let Some(deferred_events) = &mut process.deferred_events {
            deferred_events.push(event);
            return Ok(());
        }
        match event {
            ProcessEvent::Timer if process.timer_ms <= now_ms => {
                process.timer_ms = u64::MAX;
                self.submit_input(node, Input::Timer)
            }
            ProcessEvent::Connected(peer) => self.connect_peer(node, peer),
            ProcessEvent::Disconnected(peer) if process.peers[peer.node] == Some(peer) => {
                process.peers[peer.node] = None;
                self.submit_input(node, Input::PeerDisconnected(to_network_key(peer.node)))
            }
            ProcessEvent::Packet(peer, packet) if process.peers[peer.node] == Some(peer) => {
                self.handle_packet(node, peer.node, &packet)
            }
            ProcessEvent::LedgerAnswer(step_count, input) if step_count == process.sync.step_count => {
                self.submit_input(node, *input)
            }
            ProcessEvent::DiskSynced(write_count) => self.complete_writes(node, write_count),
            ProcessEvent::SyncTimeout(request_number) => self.handle_sync_timeout(node, request_number),
            _ => Ok(()),
        }
    }

    fn connect_peer(&mut self, node: usize, peer: ProcessId) -> CheckResult {
        if self.nodes[peer.node].process.as_ref().is_none_or(|process| process.id != peer) {
            return Ok(());
        }
        if self.nodes[node].get_process().peers[peer.node].replace(peer).is_some() {
            self.submit_input(node, Input::PeerDisconnected(to_network_key(peer.node)))?;
        }
        let vote_key = self.nodes[peer.node].validator.map(|validator| get_vote_key(validator).get_public_key());
        self.submit_input(node, Input::PeerConnected { peer: to_network_key(peer.node), vote_key })
    }

    fn handle_packet(&mut self, node: usize, sender: usize, packet: &Packet) -> CheckResult {
        match packet {
            Packet::Consensus(message) => {
                let Some(message) = self.filter_incoming_message(node, sender, message) else { return Ok(()) };
                return self.submit_input(node, Input::Message { from: to_network_key(sender), message });
            }
            Packet::Operation(operation) => drop(self.pool_operation(node, operation)),
            Packet::Batches(digests) => return self.receive_batches(node, digests),
            Packet::BatchRequest(digests) => {
                let held_batches = &self.nodes[node].get_process().batches;
                let is_held = |digest: &Hash| {
                    held_batches.contains(digest) || self.final_chain.find_batch_height(digest).is_some()
                };
                let response = Packet::Batches(digests.iter().copied().filter(is_held).collect());
                self.send_response(node, sender, response);
            }
            Packet::SyncRequest(height) => self.serve_sync_request(node, sender, *height),
            Packet::SyncResponse { proof, has_more } => {
                return self.apply_sync_response(node, sender, proof, *has_more);
            }
        }
        Ok(())
    }

    /// Passes `input` to the running `node`, executes the effects and checks the result.
    pub(crate) fn submit_input(&mut self, node: usize, input: Input) -> CheckResult {
        self.log_input(node, &input);
        self.report.input_count += 1;
        let clock_ms = self.read_clock(node);
        let process = self.nodes[node].get_process();
        let effects = process.consensus.handle(clock_ms, input);
        let previous_status = std::mem::replace(&mut process.status, process.consensus.get_status());
        self.log_status_change(node, &previous_status);
        for effect in effects {
            self.execute_effect(node, effect)?;
        }
        self.schedule_timer(node);
        self.check_status(node, &previous_status)
    }

    /// Schedules the timer event of the running `node`, unless an earlier one is pending.
    pub(crate) fn schedule_timer(&mut self, node: usize) {
        let (now_ms, clock_ms) = (self.get_now_ms(), self.read_clock(node));
        let process = self.nodes[node].get_process();
        let delay_ms = process.consensus.get_next_deadline_ms().saturating_sub(clock_ms).clamp(1, 1000);
        if now_ms + delay_ms < process.timer_ms {
            process.timer_ms = now_ms + delay_ms;
            self.queue.schedule_event(delay_ms, Event::Process(process.id, ProcessEvent::Timer));
        }
    }

    fn execute_effect(&mut self, node: usize, effect: Effect) -> CheckResult {
        match effect {
            Effect::Send { to, message } => return self.send_message(node, Some(to_node_index(&to)), message),
            Effect::Broadcast(message) => return self.send_message(node, None, message),
            Effect::FetchBatches { hash, block, peers } => {
                self.fetch_batches(node, hash, &block, peers.iter().map(to_node_index));
            }
            Effect::ExecuteBlock { hash, block } => return self.execute_block(node, hash, &block),
            Effect::BuildBlock(template) => {
                // The second process of a twin builds empty blocks, so that its proposals differ.
                let is_second_twin = self.nodes[node].validator.is_some_and(|validator| validator != node);
                let digests = if is_second_twin { Vec::new() } else { self.select_batches(node, &template.parent) };
                let block = self.build_block(node, template, &digests)?;
                self.schedule_ledger_answer(node, true, Input::BlockBuilt(Box::new(block)));
            }
            Effect::Persist { id, blocks, state, signer_state } => {
                let log_writes = blocks.into_iter().map(Write::Block).chain(state.map(Write::State));
                let signer_write = signer_state.map(|signer_state| Write::Signer(Some(signer_state)));
                self.write_to_disk(node, log_writes.chain(signer_write).chain([Write::Barrier(id)]).collect());
            }
            Effect::Finalize { blocks, proof } => return self.finalize_blocks(node, &blocks, proof),
            Effect::Committed(proof) => {
                self.check_node_proof(node, &proof)?;
                self.record_gateway_latency(node, &proof);
            }
            Effect::SubmitOperation(operation) => return self.submit_operation(node, operation),
            Effect::Sync { peers, target_height } => {
                self.log_event(format_args!("n{node} syncs to height {target_height}"));
                return self.start_sync(node, peers);
            }
            Effect::DiscardBlocks(hashes) => {
                let process = self.nodes[node].get_process();
                process.ledger.discard_blocks(&hashes);
                process.awaited_batches.retain(|hash, _| !hashes.contains(hash));
            }
        }
        Ok(())
    }

    /// Sends `message` to `recipient`, or to every peer.
    fn send_message(&mut self, node: usize, recipient: Option<usize>, message: Message) -> CheckResult {
        if self.is_controlled(node) {
            return self.send_byzantine_message(node, recipient, message);
        }
        self.log_message(node, recipient.as_ref().map(std::slice::from_ref), &message, 0);
        self.observe_message(node, &message)?;
        if let Message::Proposal(block) = &message {
            self.support_block(block.header.slot, block.header.compute_id())?;
        }
        match recipient {
            Some(recipient) => self.send_packet(node, recipient, &Rc::new(Packet::Consensus(message)), 0),
            None => self.broadcast_packet(node, Packet::Consensus(message)),
        }
        Ok(())
    }

    /// Answers a request for batches or final blocks. A Byzantine node ignores half of them.
    pub(super) fn send_response(&mut self, node: usize, recipient: usize, response: Packet) {
        if !self.is_controlled(node) || self.random.random() {
            self.send_packet(node, recipient, &Rc::new(response), 0);
        }
    }

    fn fetch_batches(&mut self, node: usize, hash: Hash, block: &Block, peers: impl Iterator<Item = usize>) {
        let process = self.nodes[node].get_process();
        let digests = &block.body.batch_digests;
        if digests.iter().all(|digest| process.batches.contains(digest)) {
            return self.schedule_ledger_answer(node, false, Input::BatchesAvailable(hash));
        }
        process.awaited_batches.insert(hash, digests.clone());
        let request = Rc::new(Packet::BatchRequest(digests.clone()));
        peers.take(2).for_each(|peer| self.send_packet(node, peer, &request, 0));
    }

    pub(crate) fn receive_batches(&mut self, node: usize, digests: &[Hash]) -> CheckResult {
        let process = self.nodes[node].get_process();
        process.batches.extend(digests);
        let is_complete =
            |_: &Hash, digests: &mut Vec<Hash>| digests.iter().all(|digest| process.batches.contains(digest));
        let complete_blocks: Vec<_> = process.awaited_batches.extract_if(.., is_complete).collect();
        complete_blocks.into_iter().try_for_each(|(hash, _)| self.submit_input(node, Input::BatchesAvailable(hash)))
    }

    /// Returns the batches that `node` holds and that neither `parent` nor its ancestors name.
    pub(crate) fn select_batches(&mut self, node: usize, parent: &BlockId) -> Vec<Hash> {
        let mut digests = self.nodes[node].get_process().batches.clone();
        for digest in self.store.iterate_chain(&parent.hash).flat_map(|stored| &stored.block.body.batch_digests) {
            digests.remove(digest);
        }
        digests.into_iter().collect()
    }

    /// Builds an unsigned block with the ledger and the operation pool of `node`.
    pub(crate) fn build_block(&mut self, node: usize, template: BlockTemplate, digests: &[Hash]) -> CheckResult<Block> {
        let process = self.nodes[node].get_process();
        let operations = process.ledger.filter_operations(&template.parent.hash, process.operations.iter().cloned());
        let (block, executed) = (process.ledger.build_block(template, operations, &self.store.get_batches(digests)))
            .map_err(|error| Violation::DriverContract { node, reason: format!("BuildBlock failed: {error}") })?;
        let elected_set = self.store.insert_block(block.clone(), &executed).child_elected_set.clone();
        self.record_elected_set(&elected_set);
        self.fire_trigger(Trigger::Proposal(executed.id.height));
        Ok(block)
    }

    fn execute_block(&mut self, node: usize, hash: Hash, block: &Arc<Block>) -> CheckResult {
        let ledger = &mut self.nodes[node].get_process().ledger;
        if ledger.get_child_sets(&block.header.parent_hash).is_none() {
            let reason = format!("ExecuteBlock {} precedes its parent", format_block(block.header.compute_id()));
            return Err(Violation::DriverContract { node, reason });
        }
        let is_repeated = ledger.get_executed_block(&hash).is_some();
        let mut statements = block.body.operations.iter().flat_map(Operation::to_signed_statements);
        let input = match ledger.execute_block(block, &self.store.get_batches(&block.body.batch_digests)) {
            Ok(executed) if statements.all(|signed| is_signed(&self.chain_id, &signed)) => {
                Input::BlockExecuted { hash, child_elected_set: executed.child_elected_set.clone() }
            }
            _ if self.store.find_block(&hash).is_none() => Input::BlockInvalid(hash),
            result => {
                let reason = format!("valid block {hash} failed to execute: {:?}", result.err());
                return Err(Violation::DriverContract { node, reason });
            }
        };
        self.schedule_ledger_answer(node, !is_repeated, input);
        Ok(())
    }

    fn schedule_ledger_answer(&mut self, node: usize, is_executing: bool, input: Input) {
        let now_ms = self.get_now_ms();
        let process = self.nodes[node].get_process();
        let mut delay_ms = 0;
        if is_executing {
            let duration_ms = self.random.random_range(self.scenario.timing.execution_ms.clone());
            process.ledger_idle_ms = process.ledger_idle_ms.max(now_ms) + duration_ms;
            delay_ms = process.ledger_idle_ms - now_ms;
        }
        let answer = ProcessEvent::LedgerAnswer(process.sync.step_count, Box::new(input));
        self.queue.schedule_event(delay_ms, Event::Process(process.id, answer));
    }

    fn finalize_blocks(&mut self, node: usize, blocks: &[BlockId], proof: FinalityProof) -> CheckResult {
        let block = proof.get_proven_header().compute_id();
        self.log_event(format_args!("n{node} finalizes {}", format_block(block)));
        self.check_node_proof(node, &proof)?;
        let process = self.nodes[node].get_process();
        let previous_height = process.ledger.get_finalized_header().height;
        let expected_blocks = self.final_chain.get_blocks(previous_height.next(), block.height);
        let is_within_term =
            block.height <= self.store.parameters.get_last_height(self.store.parameters.get_open_term(previous_height));
        if blocks.is_empty()
            || blocks != expected_blocks
            || !is_within_term
            || process.ledger.finalize(&block.hash).is_err()
        {
            let reason = format!(
                "Finalize {} is not the executed extension of height {previous_height} within one term",
                format_block(block)
            );
            return Err(Violation::DriverContract { node, reason });
        }
        self.prune_operations(node);
        self.write_to_disk(node, vec![Write::Finality(Box::new(proof))]);
        Ok(())
    }

    /// Drops the operations that the finalized chain of `node` has made obsolete.
    pub(super) fn prune_operations(&mut self, node: usize) {
        let process = self.nodes[node].get_process();
        process.operations.retain(|operation| is_useful(&process.ledger, operation));
    }

    pub(crate) fn submit_operation(&mut self, node: usize, operation: Operation) -> CheckResult {
        self.observe_operation(node, &operation)?;
        if self.pool_operation(node, &operation) {
            self.broadcast_packet(node, Packet::Operation(operation));
        }
        Ok(())
    }

    /// Adds `operation` to the pool of `node`, and returns whether it can still have an effect.
    fn pool_operation(&mut self, node: usize, operation: &Operation) -> bool {
        let process = self.nodes[node].get_process();
        let is_useful = is_useful(&process.ledger, operation);
        if is_useful && !process.operations.contains(operation) {
            process.operations.push(operation.clone());
        }
        is_useful
    }

    /// Appends `writes` and schedules their sync. A sync that is requested during another one overlaps with it.
    pub(super) fn write_to_disk(&mut self, node: usize, writes: Vec<Write>) {
        let now_ms = self.get_now_ms();
        let mut end_ms = now_ms + self.random.random_range(self.scenario.timing.sync_ms.clone());
        for active in self.faults.iterate_active().filter(|active| active.contains(node)) {
            if let FaultKind::SlowDisk(max_delay_ms) = active.kind {
                let delayed_end_ms = end_ms + self.random.random_range(0..=max_delay_ms);
                end_ms = end_ms.max(delayed_end_ms.min(active.end_ms.unwrap_or(u64::MAX)));
            }
        }
        let event = ProcessEvent::DiskSynced(writes.len());
        self.nodes[node].disk.append_writes(writes);
        let process = self.nodes[node].get_process();
        process.disk_idle_ms = process.disk_idle_ms.max(end_ms);
        self.queue.schedule_event(process.disk_idle_ms - now_ms, Event::Process(process.id, event));
    }

    fn complete_writes(&mut self, node: usize, write_count: usize) -> CheckResult {
        match self.nodes[node].disk.sync_writes(write_count).last().cloned() {
            Some(Write::Barrier(id)) => return self.submit_input(node, Input::Persisted(id)),
            Some(Write::Finality(proof)) => self.record_gateway_latency(node, &proof),
            _ => {}
        }
        Ok(())
    }
}
