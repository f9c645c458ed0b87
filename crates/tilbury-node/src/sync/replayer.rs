//! Executes the blocks that a snapshot has skipped, on a second ledger, so that a gateway gets their receipts.
//!
//! A paused holder of those blocks and a lost one look alike, so the sync cannot wait for either. Instead the node keeps
//! its state from before the skip, and continues from there once any peer sends the blocks (`journal/skipped-history.md`).

use std::fs::File;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tilbury_ledger::{ExecutedBlock, Ledger};
use tilbury_storage::{BulkReader, SnapshotReader};
use tilbury_types::{Genesis, Header, Height};

use super::PeerReceiptClient;
use super::peer_blocks::PeerBlockClient;
use super::replay_memory::{MemoryBudget, measure_available_bytes};
use crate::{ChainStores, NodeError, load_snapshot_file};

/// Time without a block after which the second ledger is dropped. A replay then starts again from its base.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Number of blocks below the needed ones that a replay may always execute. It covers a usual snapshot interval.
const MAX_LEAD_BLOCK_COUNT: u64 = 10_000;

/// A stored state from which a replay starts.
enum Base {
    Snapshot(Arc<SnapshotReader>, Box<Header>),
    Genesis(PathBuf),
}

/// Produces the results of final blocks that the node has not executed.
pub struct BlockReplayer {
    genesis: Arc<Genesis>,
    stores: ChainStores,
    allocations_file: Option<PathBuf>,
    peers: PeerBlockClient,
    memory: MemoryBudget,
    /// The second ledger, and when it last advanced.
    ledger: Option<(Ledger, Instant)>,
}

impl BlockReplayer {
    pub(crate) fn new(
        genesis: Arc<Genesis>,
        stores: ChainStores,
        allocations_file: Option<PathBuf>,
        client: PeerReceiptClient,
    ) -> Self {
        let peers = PeerBlockClient::new(client, genesis.compute_chain_id());
        Self { genesis, stores, allocations_file, peers, memory: MemoryBudget::default(), ledger: None }
    }

    /// Frees the second ledger. A later replay loads its base again.
    pub fn release_ledger(&mut self) {
        self.ledger = None;
    }

    /// Keeps the snapshot from which `heights` can be replayed from being deleted, for the next minute.
    ///
    /// # Errors
    /// Returns [`NodeError`] if that snapshot or its header is unreadable.
    pub fn retain_base(&self, heights: &RangeInclusive<Height>) -> Result<(), NodeError> {
        self.open_base(heights).map(drop)
    }

    /// Makes the second ledger ready to execute `heights`, and the blocks between its base and them. Returns `false` if
    /// the node has no base for them, or if no peer sends its next block.
    ///
    /// # Errors
    /// Returns [`NodeError`] if the base is damaged, or if the ledger does not fit into the free memory, or no longer does.
    pub async fn prepare_ledger(&mut self, heights: &RangeInclusive<Height>) -> Result<bool, NodeError> {
        self.ledger.take_if(|(_, advance_time)| advance_time.elapsed() > IDLE_TIMEOUT);
        let next_height = self.ledger.as_ref().map(|(ledger, _)| ledger.get_finalized_header().height.next());
        if next_height.is_some_and(|height| is_usable_start(height, heights)) {
            return self.memory.check_reserve(measure_available_bytes()).map(|()| true);
        }
        let Some(base) = self.open_base(heights)? else { return Ok(false) };
        // A load takes the memory and the cores, so it must not start before a holder exists.
        let first_height = if let Base::Snapshot(_, header) = &base { header.height } else { Height(1) };
        for height in [first_height, *heights.start()] {
            let Some(header) = self.stores.history.read_header(height)? else { return Ok(false) };
            if self.peers.fetch_block(&header).await.is_none() {
                return Ok(false);
            }
        }
        // The ledger grows from its base towards the node's own, so only the newest snapshot shows the memory that it needs.
        let Some(snapshot_size) = self.read_newest_snapshot_size()? else { return Ok(false) };
        self.release_ledger();
        self.memory.admit_ledger(snapshot_size, measure_available_bytes())?;
        tracing::info!(%first_height, last_height = %heights.end(), "executing skipped blocks on a second ledger");
        let (genesis, snapshots) = (self.genesis.clone(), self.stores.snapshots.clone());
        let load_ledger = move || match base {
            Base::Snapshot(reader, header) => {
                load_snapshot_file(&genesis, BulkReader::new(SnapshotReader::clone(&reader)), &header)
                    .map_err(|error| NodeError::from_file(&snapshots.get_path(header.height), error))
            }
            Base::Genesis(path) => {
                let file = File::open(&path).map_err(|error| NodeError::from_file(&path, error))?;
                Ledger::from_genesis_file(&genesis, file).map_err(|error| NodeError::from_file(&path, error))
            }
        };
        // A node that stops does not wait for that thread.
        let ledger = tokio::task::spawn_blocking(load_ledger).await.map_err(|_| NodeError::Stopped)??;
        self.ledger = Some((ledger, Instant::now()));
        Ok(true)
    }

    /// Executes the next block of the prepared ledger, on the calling thread. Returns `None` if no peer sends it now.
    /// It is safe to cancel.
    ///
    /// # Errors
    /// Returns [`NodeError`] if its header is unreadable, or if the result differs from that header.
    pub async fn execute_next_block(&mut self) -> Result<Option<Arc<ExecutedBlock>>, NodeError> {
        let Some((ledger, advance_time)) = &mut self.ledger else { return Ok(None) };
        let height = ledger.get_finalized_header().height.next();
        let Some(header) = self.stores.history.read_header(height)? else { return Ok(None) };
        let Some(stored) = self.peers.fetch_block(&header).await else { return Ok(None) };
        let report_error = |error| NodeError::InconsistentData(format!("the replay of block {height} failed: {error}"));
        let executed = ledger.execute_block(&stored.block, &stored.batches).map_err(report_error)?;
        ledger.finalize(&executed.id.hash).map_err(report_error)?;
        *advance_time = Instant::now();
        Ok(Some(executed))
    }

    /// Returns the newest base of `heights`. A snapshot that is opened like this is not deleted for a minute.
    fn open_base(&self, heights: &RangeInclusive<Height>) -> Result<Option<Base>, NodeError> {
        let snapshots = &self.stores.snapshots;
        if let Some(height) = snapshots.list_served_heights()?.into_iter().rfind(|it| is_usable_start(*it, heights)) {
            let (reader, header) = (snapshots.open_shared_reader(height)?, self.stores.history.read_header(height)?);
            return Ok(reader.zip(header).map(|(reader, header)| Base::Snapshot(reader, header.into())));
        }
        let path = self.allocations_file.clone().filter(|path| is_usable_start(Height(1), heights) && path.exists());
        Ok(path.map(Base::Genesis))
    }

    fn read_newest_snapshot_size(&self) -> Result<Option<u64>, NodeError> {
        let snapshots = &self.stores.snapshots;
        let size = snapshots.list_heights()?.last().map(|height| snapshots.read_served_size(*height));
        Ok(size.transpose()?.flatten())
    }
}

/// Returns whether a replay whose next block is `start_height` reaches `heights` without far more work than they take.
fn is_usable_start(start_height: Height, heights: &RangeInclusive<Height>) -> bool {
    let max_lead_count = MAX_LEAD_BLOCK_COUNT + (heights.end().0 - heights.start().0);
    heights.start().0.checked_sub(start_height.0).is_some_and(|lead_count| lead_count <= max_lead_count)
}
