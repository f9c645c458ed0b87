//! Obtains the first state of a node that has no ledger, and so cannot run consensus yet.

use std::collections::BTreeSet;
use std::sync::Arc;

use tilbury_ledger::Ledger;
use tilbury_network::{Message, Network};
use tilbury_storage::StoredBlock;
use tilbury_sync::{ChainSync, Import};
use tilbury_types::{FinalityProof, Genesis, NetworkKey};
use tokio::sync::mpsc;

use super::driver::SyncDriver;
use super::runner::SyncRunner;
use crate::NodeError;

/// A verified ledger at the parent of `block`. Its snapshot, and the headers and terms up to `block`, are on disk.
pub(crate) struct DownloadedSnapshot {
    pub(crate) ledger: Ledger,
    pub(crate) block: StoredBlock,
    pub(crate) proof: Arc<FinalityProof>,
}

/// Drives `sync`, which was created without a ledger, until it has a snapshot. `report_trust` receives the initial value
/// and every change of [`ChainSync::needs_trusted_block`].
pub(crate) async fn download_snapshot(
    sync: ChainSync,
    genesis: &Genesis,
    runner: &SyncRunner,
    network: &Network,
    messages: &mut mpsc::UnboundedReceiver<Message>,
    mut report_trust: impl FnMut(bool),
) -> Result<DownloadedSnapshot, NodeError> {
    let mut driver = SyncDriver::new(sync, runner.create_ledger_loader(), network.clone());
    let mut needs_trusted_block = None;
    loop {
        if needs_trusted_block.replace(driver.sync.needs_trusted_block()) != Some(driver.sync.needs_trusted_block()) {
            report_trust(driver.sync.needs_trusted_block());
        }
        match driver.handle_event(messages, |peers| list_preferred_peers(peers, network, genesis)).await? {
            Some(Import::Snapshot { ledger, block, proof }) => {
                let result = tokio::task::spawn_blocking(ledger.load_ledger).await.map_err(|_| NodeError::Stopped)?;
                let ledger = result.map_err(|error| NodeError::InconsistentData(error.to_string()))?;
                return Ok(DownloadedSnapshot { ledger, block: *block, proof });
            }
            Some(Import::Blocks { .. }) => unreachable!("a sync without a ledger imports no blocks"),
            None => {}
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
