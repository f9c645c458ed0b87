//! Shows the stored chain to peers while the ledger loads, and prefetches the blocks that the node has missed.
//!
//! Loading can outlast the wait at start. A quorum whose disks are old would then hear of no higher block, and sign.

use std::collections::BTreeSet;
use std::time::Duration;

use tilbury_consensus::{PeerStatus, Progress, RoundId, StateRecord, Timeouts};
use tilbury_network::Message;
use tilbury_sync::{ChainSync, PrefetchedBlocks, SyncConfig};
use tilbury_types::{Header, Height, NetworkKey, Outbound, Priority, Round, SignerBitmap, encode};
use tokio::sync::mpsc;
use tokio::time::{Interval, MissedTickBehavior};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::clock::read_time;
use crate::sync::{SyncDriver, SyncRunner};
use crate::{NodeError, NodeHandle};

fn create_status_timer(node: &NodeHandle) -> Interval {
    let interval_us = Timeouts::new(&node.get_genesis().parameters).status_interval_us;
    let mut timer = tokio::time::interval(Duration::from_micros(interval_us));
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}

/// Sends `message` to all peers. It expires at the next tick of the status timer.
fn broadcast_message(node: &NodeHandle, message: &tilbury_consensus::Message) {
    let now_us = read_time().monotonic_us;
    let outbound = Outbound {
        to: node.network.get_peers(),
        priority: Priority::Consensus,
        expiry_us: now_us + Timeouts::new(&node.get_genesis().parameters).status_interval_us,
        payload: encode(message).into(),
    };
    node.network.send_messages(now_us, [(outbound, Duration::ZERO)]);
}

/// Repeats the decisions and commit certificates of `record` above `finalized_height` until the guard is dropped.
///
/// A client can hold such a certificate, although no `/status` shows its block to the operator of `signer recover`.
pub(crate) fn announce_decisions(node: &NodeHandle, record: &StateRecord, finalized_height: Height) -> DropGuard {
    let mut quorums = record.quorums.clone();
    quorums.retain(|quorum| quorum.claim.is_deciding() && quorum.claim.get_block().height > finalized_height);
    let (end_token, sender) = (CancellationToken::new(), node.clone());
    let guard = end_token.clone().drop_guard();
    node.supervisor.spawn_task(async move {
        let mut timer = create_status_timer(&sender);
        while end_token.run_until_cancelled(timer.tick()).await.is_some() {
            for quorum in &quorums {
                broadcast_message(&sender, &tilbury_consensus::Message::Quorum(quorum.clone()));
            }
        }
    });
    guard
}

pub(crate) struct LoadingServer<'a> {
    node: &'a NodeHandle,
    /// The highest final header in the block log at start.
    finalized: &'a Header,
    driver: SyncDriver,
}

impl<'a> LoadingServer<'a> {
    pub(crate) fn new(node: &'a NodeHandle, config: SyncConfig, runner: &SyncRunner, finalized: &'a Header) -> Self {
        let _runtime_guard = node.supervisor.runtime.enter();
        let sync = ChainSync::for_loading_ledger(config, finalized, read_time());
        Self { node, finalized, driver: SyncDriver::new(sync, runner.clone(), node.network.clone()) }
    }

    pub(crate) fn into_prefetched(self) -> PrefetchedBlocks {
        self.driver.sync.into_prefetched()
    }

    /// Runs `load`, and meanwhile claims the finalized height and handles the sync `messages` on another thread.
    pub(crate) fn serve_during<T>(
        &mut self,
        messages: &mut mpsc::UnboundedReceiver<Message>,
        load: impl FnOnce() -> Result<T, NodeError>,
    ) -> Result<T, NodeError> {
        let (end_token, runtime) = (CancellationToken::new(), &self.node.supervisor.runtime);
        let server = end_token.run_until_cancelled(self.serve_peers(messages));
        std::thread::scope(|scope| {
            let _end_guard = end_token.clone().drop_guard();
            let builder = std::thread::Builder::new().name("loading-server".into());
            builder.spawn_scoped(scope, || runtime.block_on(server)).map_err(NodeError::Thread)?;
            load()
        })
    }

    async fn serve_peers(&mut self, messages: &mut mpsc::UnboundedReceiver<Message>) {
        let node = self.node;
        let genesis_keys = node.get_genesis().validators.iter().map(|entry| entry.registration.endpoint.network_key);
        let genesis_keys = BTreeSet::from_iter(genesis_keys);
        // An attacker cannot raise the number of these peers. The seeds alone would serve all nodes of a failed region.
        let is_known = |peer: &NetworkKey| genesis_keys.contains(peer) || node.network.is_seed(*peer);
        let mut status_timer = create_status_timer(node);
        loop {
            let select_seats = |peers: &BTreeSet<NetworkKey>| peers.iter().copied().filter(is_known).collect();
            tokio::select! {
                _ = status_timer.tick() => self.send_status(),
                result = self.driver.handle_event(messages, select_seats) => match result {
                    Ok(import) => assert!(import.is_none(), "a sync for a loading ledger imports nothing"),
                    Err(error) => return tracing::warn!(%error, "cannot serve peers until the ledger is loaded"),
                },
            }
        }
    }

    fn send_status(&self) {
        let (height, time) = (self.finalized.height, read_time());
        let status = PeerStatus {
            is_signing: false,
            is_caught_up: false,
            is_yielding: false,
            clock_ms: time.slot_clock_ms,
            execution_ms: 0,
            stored_round: None,
            late_seats: SignerBitmap::from_signers(0, []),
            progress: Progress {
                round: RoundId { term: self.node.get_genesis().parameters.get_open_term(height), round: Round(0) },
                decided_height: height,
                committed_height: height,
                finalized_height: height,
                needs_root_attestation: false,
                base_height: None,
            },
        };
        broadcast_message(self.node, &tilbury_consensus::Message::Status(Box::new(status)));
    }
}
