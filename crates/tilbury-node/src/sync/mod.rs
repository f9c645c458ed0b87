//! Catches up with peers, trusting none of them.
//!
//! A node downloads blocks where peers retain them and that is quicker, and a snapshot otherwise. It verifies both with
//! the light client before the driver applies them.

mod backfill;
mod blocks;
mod hedge;
mod protocol;
mod server;
mod snapshot;

use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tilbury_light::LightClient;
use tilbury_types::{ChainId, ChainParameters, Header, Height, NetworkKey, Term};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

pub(crate) use self::blocks::VerifiedBlocks;
use self::protocol::{MAX_REQUESTED_BLOCK_COUNT, SyncError};
pub(crate) use self::protocol::{SignatureReport, request_handoff, request_signatures};
pub(crate) use self::server::{SignatureQuery, serve_requests};
pub(crate) use self::snapshot::DownloadedSnapshot;
use crate::chain_store::Archives;
use crate::context::Context;
use crate::{ChainStores, NodeError};

/// Number of transactions that one import should contain. It bounds memory and the pause of consensus.
const IMPORT_TRANSACTION_TARGET: u64 = 100_000;
/// Number of peers that one range is downloaded from.
const MAX_SOURCE_COUNT: usize = 4;
/// Number of blocks from which loading a snapshot is quicker than executing them.
const SNAPSHOT_GAP_THRESHOLD: u64 = 500;
/// Time for further peers to connect, before a node that needs every block concludes that none retains them.
const PEER_CONNECTION_TIME: Duration = Duration::from_secs(2);
/// Time by which a peer may fall behind twice the chain's speed before the next peer takes over.
const SLOW_PEER_ALLOWANCE: Duration = Duration::from_secs(8);
/// Time between attempts of a node that has no state to start from.
const BOOTSTRAP_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The gauge that is 1 from the first sync that starts at a state older than the trusting period.
pub(crate) const EXPIRED_STATE_METRIC: &str = "tilbury_synced_from_expired_state";

/// What sync hands to the driver. The driver replies once it has applied the data.
pub(crate) enum SyncEvent {
    Blocks(VerifiedBlocks, oneshot::Sender<()>),
    Snapshot(Box<DownloadedSnapshot>, oneshot::Sender<()>),
    Finished { failed_peers: Vec<NetworkKey> },
}

#[derive(Clone)]
pub(crate) struct SyncTask {
    pub(crate) context: Arc<Context>,
    pub(crate) archives: Arc<Mutex<Archives>>,
    pub(crate) events: mpsc::Sender<SyncEvent>,
}

impl SyncTask {
    /// Syncs towards `target_height` in the background, and ends with [`SyncEvent::Finished`].
    pub(crate) fn start_sync(&self, peers: Vec<NetworkKey>, target_height: Height) {
        let task = self.clone();
        self.context.spawn_task(async move {
            match task.run_sync(peers, target_height).await {
                Ok(failed_peers) => _ = task.events.send(SyncEvent::Finished { failed_peers }).await,
                Err(error) => task.context.record_failure(error),
            }
        });
    }

    fn get_finalized_height(&self) -> Height {
        self.context.status.borrow().finalized.height
    }

    /// Returns whether a snapshot would leave a permanent gap, in a gateway's receipts or an archive's blocks.
    fn needs_every_block(&self) -> bool {
        self.context.events.is_some() || self.context.config.storage.archive
    }

    /// Advances this node from the first of `peers` that can, and returns those whose claim proved unusable.
    async fn run_sync(&self, mut peers: Vec<NetworkKey>, target_height: Height) -> Result<Vec<NetworkKey>, NodeError> {
        let context = &self.context;
        let start_height = self.get_finalized_height();
        peers.sort_by_cached_key(|peer| context.network.get_round_trip(*peer).unwrap_or(Duration::MAX));
        let (mut failed_peers, mut pruned_peers) = (Vec::new(), Vec::new());
        for (index, peer) in peers.iter().enumerate() {
            let result = self.sync_from(&peers[index..peers.len().min(index + MAX_SOURCE_COUNT)], target_height).await;
            if matches!(result, Err(SyncError::Unavailable)) {
                pruned_peers.push(*peer);
            } else if check_attempt(*peer, result)? {
                return Ok(failed_peers);
            } else {
                failed_peers.push(*peer);
            }
        }
        if self.needs_every_block() && !pruned_peers.is_empty() {
            tokio::time::sleep(PEER_CONNECTION_TIME).await;
            for peer in context.network.get_peers() {
                if !failed_peers.contains(&peer) && check_attempt(peer, self.sync_from(&[peer], target_height).await)? {
                    return Ok(failed_peers);
                }
            }
        }
        for peer in pruned_peers {
            if check_attempt(peer, self.sync_snapshot(peer, start_height).await)? {
                break;
            }
            failed_peers.push(peer);
        }
        Ok(failed_peers)
    }

    /// Syncs from `peers` for as long as they have more. Fails if they advance this node by no block.
    async fn sync_from(&self, peers: &[NetworkKey], target_height: Height) -> Result<(), SyncError> {
        let start_height = self.get_finalized_height();
        if !self.needs_every_block() && target_height.0.saturating_sub(start_height.0) > SNAPSHOT_GAP_THRESHOLD {
            let min_height = Height(start_height.0 + SNAPSHOT_GAP_THRESHOLD / 2);
            match self.sync_snapshot(peers[0], min_height).await {
                Ok(()) | Err(SyncError::Unavailable) => {}
                Err(error) => return Err(error),
            }
        }
        match self.sync_blocks(peers, target_height).await {
            Err(SyncError::Unavailable) if self.get_finalized_height() > start_height => Ok(()),
            result => result,
        }
    }

    async fn sync_blocks(&self, peers: &[NetworkKey], target_height: Height) -> Result<(), SyncError> {
        let mut parent = self.context.stores.read_header(self.get_finalized_height())?;
        let mut block_count = 2;
        let mut previous_import = None;
        let mut allowance = SLOW_PEER_ALLOWANCE;
        while parent.height < target_height {
            // The download overlaps the import of the previous range, unless it needs the set that the import yields.
            let term = self.context.genesis.parameters.get_open_term(parent.height);
            if term.0 >= self.context.stores.terms.get_root_count() {
                wait_for_import(previous_import.take()).await?;
            }
            let start_time = Instant::now();
            let download =
                timeout(allowance, blocks::download_blocks(&self.context, peers, &parent, block_count)).await;
            allowance = allowance.saturating_sub(start_time.elapsed());
            wait_for_import(previous_import.take()).await?;
            let verified =
                download.map_err(|_| SyncError::from_peer("the peer serves blocks slower than the chain grows"))??;
            let slots_ms = verified.blocks.len() as u64 * self.context.genesis.parameters.slot_duration_ms;
            allowance = (allowance + Duration::from_millis(slots_ms / 2)).min(SLOW_PEER_ALLOWANCE);
            let batches = verified.blocks.iter().flat_map(|stored| &stored.batches);
            let transaction_count: u64 = batches.map(|batch| batch.get_entries().len() as u64).sum();
            let target_count = IMPORT_TRANSACTION_TARGET * verified.blocks.len() as u64 / transaction_count.max(1);
            block_count = target_count.clamp(1, (4 * block_count).min(MAX_REQUESTED_BLOCK_COUNT));
            parent = verified.proof.get_proven_header().clone();
            let (reply, imported) = oneshot::channel();
            self.events.send(SyncEvent::Blocks(verified, reply)).await.map_err(|_| NodeError::Stopped)?;
            previous_import = Some(imported);
        }
        wait_for_import(previous_import).await
    }

    async fn sync_snapshot(&self, peer: NetworkKey, min_height: Height) -> Result<(), SyncError> {
        let Self { context, archives, .. } = self.clone();
        if context.config.storage.archive && context.stores.blocks.get_retained_range().is_some() {
            tracing::warn!(%peer, "the peer lacks the next block, and a snapshot would delete this archive's blocks");
            return Err(SyncError::Unavailable);
        }
        let download =
            tokio::task::spawn_blocking(move || snapshot::download_snapshot(&context, &archives, peer, min_height));
        let snapshot = download.await.map_err(|_| NodeError::Stopped)??;
        let (reply, imported) = oneshot::channel();
        self.events.send(SyncEvent::Snapshot(Box::new(snapshot), reply)).await.map_err(|_| NodeError::Stopped)?;
        wait_for_import(Some(imported)).await
    }
}

/// Returns whether the sync from `peer` succeeded, or the error if the failure is this node's own.
fn check_attempt(peer: NetworkKey, result: Result<(), SyncError>) -> Result<bool, NodeError> {
    match result {
        Ok(()) => Ok(true),
        Err(SyncError::Local(error)) => Err(error),
        Err(error) => {
            tracing::info!(%peer, %error, "sync from a peer failed");
            Ok(false)
        }
    }
}

async fn wait_for_import(import: Option<oneshot::Receiver<()>>) -> Result<(), SyncError> {
    let Some(imported) = import else { return Ok(()) };
    Ok(imported.await.map_err(|_| NodeError::Stopped)?)
}

/// Blocks until some peer has supplied a snapshot above `min_height`, for a node that has no state to start from.
pub(crate) fn bootstrap_from_snapshot(
    context: &Arc<Context>,
    archives: &Mutex<Archives>,
    min_height: Height,
) -> Result<DownloadedSnapshot, NodeError> {
    tracing::info!(
        "there is no usable snapshot and no allocations_file with all blocks; waiting for a peer's snapshot"
    );
    while !context.stop_token.is_cancelled() {
        if let Some(&peer) = context.network.get_peers().choose(&mut rand::rng()) {
            match snapshot::download_snapshot(context, archives, peer, min_height) {
                Ok(snapshot) => return Ok(snapshot),
                Err(SyncError::Local(error)) => return Err(error),
                Err(error) => tracing::debug!(%peer, %error, "snapshot download failed"),
            }
        }
        std::thread::sleep(BOOTSTRAP_RETRY_INTERVAL);
    }
    Err(NodeError::Stopped)
}

/// Returns the light client that verifies a peer's data from the root of `term`, and reports an expired state.
fn create_verifier(context: &Context, term: Term) -> Result<LightClient, NodeError> {
    static WARNING: Once = Once::new();
    let (age_ms, trusting_period_ms) =
        (context.get_finalized_age().as_millis() as u64, context.genesis.parameters.trusting_period_ms);
    if age_ms > trusting_period_ms {
        metrics::gauge!(EXPIRED_STATE_METRIC).set(1);
        WARNING.call_once(|| {
            tracing::warn!(
                age_ms,
                trusting_period_ms,
                "syncing from a state older than the trusting period, so retired keys could sign a false chain; \
                 compare the finalized hash with another operator's"
            );
        });
    }
    create_light_client(&context.stores, context.chain_id, context.genesis.parameters, term)
}

/// Returns a light client at the root of `term`, which must be archived.
///
/// It has no trusting period: a node accepts a proof of any age, because it acts only once peers with a quorum of the
/// latest proven set show nothing higher.
pub(crate) fn create_light_client(
    stores: &ChainStores,
    chain_id: ChainId,
    parameters: ChainParameters,
    term: Term,
) -> Result<LightClient, NodeError> {
    let parameters = ChainParameters { trusting_period_ms: u64::MAX, ..parameters };
    let (root, set) = (stores.read_header(parameters.get_root_height(term))?, stores.read_validator_set(term)?);
    LightClient::from_trusted_root(chain_id, parameters, root, set)
        .ok_or_else(|| NodeError::InconsistentData(format!("the root of term {term} does not name its set")))
}

/// Checks that `headers` is a non-empty chain from the child of `parent` to `proven`.
fn check_header_chain<'a>(
    parent: &'a Header,
    headers: impl IntoIterator<Item = &'a Header>,
    proven: &Header,
) -> Result<(), SyncError> {
    let link_header =
        |previous: &Header, header: &'a Header| (header.parent_hash == previous.compute_hash()).then_some(header);
    match headers.into_iter().try_fold(parent, link_header) {
        Some(last) if last == proven && last.height > parent.height => Ok(()),
        _ => Err(SyncError::from_peer("the headers do not connect this node's chain to the proven block")),
    }
}
