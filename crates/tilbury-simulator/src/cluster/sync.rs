//! Block sync. Each step downloads the final blocks up to the next root, or up to the peer's finalized block.

use std::rc::Rc;

use tilbury_consensus::Input;
use tilbury_types::{FinalityProof, Height, NetworkKey};

use super::disk::Write;
use super::event::{Event, Packet, ProcessEvent};
use super::node::{build_tip, to_node_index};
use crate::checks::CheckResult;
use crate::simulation::Simulation;

/// Time without a response after which the next peer is asked too, as in the node.
const HEDGE_DELAY_MS: u64 = 500;
/// Number of peers that one step asks.
const MAX_SOURCE_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct SyncTask {
    /// Empty if no sync is running.
    peers: Vec<NetworkKey>,
    /// Number of `peers` that the current step has asked.
    asked_count: usize,
    request_number: u32,
    /// Number of times that sync has replaced the ledger.
    pub(crate) step_count: u32,
}

impl Simulation<'_, '_> {
    pub(super) fn start_sync(&mut self, node: usize, peers: Vec<NetworkKey>) -> CheckResult {
        self.report.sync_count += 1;
        self.nodes[node].get_process().sync.peers = peers.into_iter().take(MAX_SOURCE_COUNT).collect();
        self.send_sync_request(node)
    }

    fn send_sync_request(&mut self, node: usize) -> CheckResult {
        let process = self.nodes[node].get_process();
        process.sync.request_number += 1;
        let Some(peer) = process.sync.peers.get(process.sync.asked_count).map(to_node_index) else {
            process.sync.asked_count = 0;
            let failed_peers = std::mem::take(&mut process.sync.peers);
            return self.submit_input(node, Input::SyncFinished { failed_peers });
        };
        process.sync.asked_count += 1;
        let timeout = ProcessEvent::SyncTimeout(process.sync.request_number);
        self.queue.schedule_event(HEDGE_DELAY_MS, Event::Process(process.id, timeout));
        let request = Packet::SyncRequest(process.ledger.get_finalized_header().height);
        self.send_packet(node, peer, &Rc::new(request), 0);
        Ok(())
    }

    pub(super) fn handle_sync_timeout(&mut self, node: usize, request_number: u32) -> CheckResult {
        if self.nodes[node].get_process().sync.request_number != request_number {
            return Ok(());
        }
        self.send_sync_request(node)
    }

    pub(super) fn serve_sync_request(&mut self, node: usize, requester: usize, height: Height) {
        let parameters = &self.store.parameters;
        let root_height = parameters.get_last_height(parameters.get_open_term(height));
        let proofs = &self.nodes[node].disk.content.proofs;
        let count = proofs.partition_point(|proof| proof.get_proven_header().height <= root_height);
        if let Some(proof) = proofs[..count].last() {
            self.send_response(
                node,
                requester,
                Packet::SyncResponse { proof: Box::new(proof.clone()), has_more: count < proofs.len() },
            );
        }
    }

    pub(super) fn apply_sync_response(
        &mut self,
        node: usize,
        sender: usize,
        proof: &FinalityProof,
        has_more: bool,
    ) -> CheckResult {
        let process = self.nodes[node].get_process();
        let asked_peers = &process.sync.peers[..process.sync.asked_count];
        if !asked_peers.iter().any(|peer| to_node_index(peer) == sender) {
            return Ok(());
        }
        process.sync.asked_count = 0;
        if !has_more {
            process.sync.peers.clear();
        }
        let height = proof.get_proven_header().height;
        if height > process.ledger.get_finalized_header().height {
            process.ledger = self.final_chain.get_ledger(height).clone();
            process.sync.step_count += 1;
            process.awaited_batches.clear();
            let tip = build_tip(&process.ledger, Some(proof.clone()));
            self.prune_operations(node);
            self.write_to_disk(node, vec![Write::Finality(Box::new(proof.clone()))]);
            self.submit_input(node, Input::Synced(Box::new(tip)))?;
        }
        self.send_sync_request(node)
    }
}
