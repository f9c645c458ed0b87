//! Obtains the first state of a node that has no ledger, and so cannot run consensus yet.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tilbury_ledger::Ledger;
use tilbury_network::{Message, Network};
use tilbury_storage::StoredBlock;
use tilbury_sync::{ChainSync, Import, SyncEffect, SyncInput};
use tilbury_types::{FinalityProof, Genesis, NetworkKey};
use tokio::sync::mpsc;

use super::runner::SyncRunner;
use crate::NodeError;
use crate::clock::read_time;

/// Time between the checks for due timeouts and new peers. The connection events are left queued for consensus.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A verified ledger at the parent of `block`. Its snapshot, and the headers and terms up to `block`, are on disk.
pub(crate) struct DownloadedSnapshot {
    pub(crate) ledger: Ledger,
    pub(crate) block: StoredBlock,
    pub(crate) proof: Arc<FinalityProof>,
}

/// Drives `sync`, which was created without a ledger, until it has a snapshot. `report_trust` receives the initial value
/// and every change of [`ChainSync::needs_trusted_block`].
pub(crate) async fn download_snapshot(
    mut sync: ChainSync,
    genesis: &Genesis,
    runner: &SyncRunner,
    network: &Network,
    messages: &mut mpsc::UnboundedReceiver<Message>,
    mut report_trust: impl FnMut(bool),
) -> Result<DownloadedSnapshot, NodeError> {
    let runner = runner.create_ledger_loader();
    let (result_sender, mut results) = mpsc::unbounded_channel();
    let (mut peers, mut needs_trusted_block) = (BTreeSet::new(), None);
    let mut poll_timer = tokio::time::interval(POLL_INTERVAL);
    loop {
        if needs_trusted_block.replace(sync.needs_trusted_block()) != Some(sync.needs_trusted_block()) {
            report_trust(sync.needs_trusted_block());
        }
        let inputs = tokio::select! {
            _ = poll_timer.tick() => {
                let inputs = update_peers(&mut peers, network);
                let preferred_peers = list_preferred_peers(&peers, network, genesis).into_iter();
                let find_round_trip_us = |peer| network.get_round_trip(peer).map(|it| it.as_micros() as u64);
                sync.set_seated_peers(preferred_peers.map(|peer| (peer, find_round_trip_us(peer))));
                inputs
            }
            Some((id, result)) = results.recv() => vec![SyncInput::Done(id, Result::map_err(result, NodeError::from)?)],
            Some(message) = messages.recv() => vec![SyncInput::Received(message.peer, message.payload)],
        };
        for effect in inputs.into_iter().flat_map(|input| sync.handle(read_time(), input)) {
            match effect {
                SyncEffect::Send(message) => {
                    network.send_messages(read_time().monotonic_us, [(message, Duration::ZERO)])
                }
                SyncEffect::Run(id, job) => {
                    let result_sender = result_sender.clone();
                    runner.spawn_job(job, move |result| drop(result_sender.send((id, result))));
                }
                SyncEffect::Import(Import::Snapshot { ledger, block, proof }) => {
                    let result =
                        tokio::task::spawn_blocking(ledger.load_ledger).await.map_err(|_| NodeError::Stopped)?;
                    let ledger = result.map_err(|error| NodeError::InconsistentData(error.to_string()))?;
                    return Ok(DownloadedSnapshot { ledger, block: *block, proof });
                }
                SyncEffect::Import(Import::Blocks { .. }) | SyncEffect::Finished { .. } => {
                    unreachable!("a sync without a ledger imports no blocks, and receives no Start")
                }
            }
        }
    }
}

/// Returns those of `peers` that stand in for the seats, which are unknown without a ledger: the seeds, or else the genesis
/// validators. An attacker cannot raise the number of either.
fn list_preferred_peers(peers: &BTreeSet<NetworkKey>, network: &Network, genesis: &Genesis) -> Vec<NetworkKey> {
    let seeds = Vec::from_iter(peers.iter().copied().filter(|peer| network.is_seed(*peer)));
    let genesis_keys = genesis.validators.iter().map(|entry| entry.registration.endpoint.network_key);
    if seeds.is_empty() { genesis_keys.filter(|key| peers.contains(key)).collect() } else { seeds }
}

/// Returns the inputs that report the changes since `peers` were connected, and the time.
fn update_peers(peers: &mut BTreeSet<NetworkKey>, network: &Network) -> Vec<SyncInput> {
    let previous_peers = std::mem::replace(peers, network.get_peers().into_iter().collect());
    let connections = peers.difference(&previous_peers).copied().map(SyncInput::PeerConnected);
    let disconnections = previous_peers.difference(peers).copied().map(SyncInput::PeerDisconnected);
    connections.chain(disconnections).chain([SyncInput::Timer]).collect()
}
