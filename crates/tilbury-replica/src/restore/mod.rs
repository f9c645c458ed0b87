//! Rebuilds a node's ledger at its start: from a snapshot and its deltas, or from genesis, and then from the block log.
//!
//! Every loaded state is compared with the `state_root` of a final header in the log, so no damage goes unnoticed.

mod loader;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tilbury_ledger::{ExecutedBlock, Ledger, Snapshot, SnapshotError};
use tilbury_storage::{StorageError, StoredBlock};
use tilbury_types::{Header, Height};

pub use self::loader::{ChunkFile, LoadError, StateLoad};
use crate::LedgerJobError;
use crate::delta_schedule::DeltaBase;

/// Number of accounts from which a restart from the genesis state would take too long.
const MIN_LARGE_GENESIS_ACCOUNT_COUNT: u64 = 1 << 22;
/// Growth of the log beyond which a replay drops the base of the next delta, whose undo logs grow with it.
const MAX_BASE_GROWTH_BYTES: u64 = 1 << 30;

/// The files from which a node restores its ledger. A method that returns `None` means that the item does not exist.
pub trait StateFiles {
    /// A failure that stops the node.
    type Error: From<StorageError>;

    /// Returns the header of the final block at `height` in the log.
    fn read_header(&self, height: Height) -> Result<Option<Header>, StorageError>;

    /// Returns the heights of the snapshots in ascending order.
    fn list_snapshots(&self) -> Result<Vec<Height>, StorageError>;

    /// Opens the snapshot at `height`.
    fn open_snapshot(&self, height: Height) -> Result<Option<Arc<dyn ChunkFile>>, StorageError>;

    /// Handles the snapshot at `height`, which does not load because of `error`. It must not be listed again.
    fn discard_snapshot(&self, height: Height, error: &SnapshotError) -> Result<(), Self::Error>;

    /// Returns the heights at which deltas end, in ascending order.
    fn list_deltas(&self) -> Result<Vec<Height>, StorageError>;

    /// Opens the delta that ends at `height`.
    fn open_delta(&self, height: Height) -> Result<Option<Arc<dyn ChunkFile>>, StorageError>;

    /// Removes the delta that ends at `height`.
    fn remove_delta(&self, height: Height) -> Result<(), StorageError>;

    /// Calls [`StateLoad::load_ledger`], on any thread.
    fn run_load(&self, load: StateLoad) -> Result<Result<Ledger, LoadError>, Self::Error>;

    /// Returns whether [`Self::load_genesis`] can succeed.
    fn has_genesis(&self) -> bool;

    /// Returns the ledger of the genesis block, or `None` if the node is not to start from there.
    fn load_genesis(&self) -> Result<Option<Ledger>, Self::Error>;
}

/// What a node's next snapshot and delta continue from.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    /// The height of the snapshot that the ledger was loaded from, or zero.
    pub snapshot_height: Height,
    /// That snapshot's size in bytes.
    pub snapshot_size: u64,
    /// Whether the next final block gets a snapshot. No delta can continue one of format 1, or a genesis state.
    pub(crate) needs_snapshot: bool,
    pub(crate) delta_base: Option<DeltaBase<Snapshot>>,
}

/// A ledger that was loaded at the start of a node.
#[derive(Debug)]
pub struct RestoredLedger {
    /// The caller replays the log's blocks after its finalized one.
    pub ledger: Ledger,
    /// The files that it came from.
    pub stored: StoredState,
}

impl RestoredLedger {
    /// `ledger` has just been loaded from the chunks of a snapshot with `snapshot_height` and `snapshot_size`.
    pub fn from_snapshot(ledger: Ledger, snapshot_height: Height, snapshot_size: u64) -> Self {
        let delta_base = ledger.take_snapshot().map(DeltaBase::new);
        Self { ledger, stored: StoredState { snapshot_height, snapshot_size, needs_snapshot: false, delta_base } }
    }

    fn from_genesis(ledger: Ledger) -> Self {
        let needs_snapshot = ledger.get_finalized_state().count_accounts() >= MIN_LARGE_GENESIS_ACCOUNT_COUNT;
        Self { ledger, stored: StoredState { needs_snapshot, ..StoredState::default() } }
    }

    /// Loads the newest state in `preferred_heights`, or else the newest. A state that this node has written follows a
    /// flush of the receipts, but one from a backup or a peer can be above their end.
    ///
    /// Returns `None` if `files` have no usable snapshot, and no genesis state.
    ///
    /// # Errors
    /// Returns the first error of `files` that does not show a damaged file.
    pub fn load<F: StateFiles>(
        files: &F,
        preferred_heights: &RangeInclusive<Height>,
    ) -> Result<Option<Self>, F::Error> {
        let mut heights = Vec::from_iter(files.list_snapshots()?.into_iter().rev().chain([Height(0)]));
        heights.sort_by_key(|height| !(preferred_heights.contains(height) && (height.0 > 0 || files.has_genesis())));
        for height in heights {
            let restored = match height {
                Height(0) => files.load_genesis()?.map(Self::from_genesis),
                _ => load_snapshot(files, height, *preferred_heights.end())?,
            };
            if restored.is_some() {
                return Ok(restored);
            }
        }
        Ok(None)
    }

    /// Returns the height of the block that [`Self::replay_block`] expects.
    pub fn get_next_height(&self) -> Height {
        self.ledger.get_finalized_header().height.next()
    }

    /// Executes and finalizes the log's next final block. Its signatures are not verified again.
    ///
    /// # Errors
    /// Returns [`LedgerJobError`] if the block does not continue the ledger.
    pub fn replay_block(&mut self, stored: &StoredBlock) -> Result<Arc<ExecutedBlock>, LedgerJobError> {
        let add_height = |cause| LedgerJobError { height: stored.block.header.height, cause };
        let executed = self.ledger.execute_block(&stored.block, &stored.batches).map_err(add_height)?;
        self.ledger.finalize(&executed.id.hash).map_err(add_height)?;
        self.stored.delta_base.take_if(|base| {
            base.record_block(crate::finalizer::measure_batches(stored));
            base.log_growth_bytes > MAX_BASE_GROWTH_BYTES
        });
        Ok(executed)
    }
}

/// Loads the snapshot at `height` with its deltas up to `max_height`. Returns `None` if the log lacks the snapshot's
/// block, or if the snapshot is damaged. A damaged delta is removed, because the log's blocks reproduce it.
fn load_snapshot<F: StateFiles>(
    files: &F,
    height: Height,
    max_height: Height,
) -> Result<Option<RestoredLedger>, F::Error> {
    let Some(header) = files.read_header(height)? else {
        tracing::warn!(%height, "skipping a snapshot whose block is not in the log");
        return Ok(None);
    };
    let error = loop {
        let snapshot = match files.open_snapshot(height) {
            Ok(Some(snapshot)) => snapshot,
            Ok(None) => return Ok(None),
            Err(error) => break LoadError::Snapshot(error),
        };
        let (has_chunks, size) = (snapshot.open_stream().is_none(), snapshot.get_size());
        let deltas = if has_chunks { open_delta_chain(files, height, max_height)? } else { Vec::new() };
        let first_delta_height = deltas.first().map(|(_, header)| header.height);
        let result = files.run_load(StateLoad { snapshot: (snapshot, header.clone()), deltas })?;
        match (result, first_delta_height) {
            (Ok(ledger), _) => {
                let mut restored = RestoredLedger::from_snapshot(ledger, height, size);
                restored.stored.needs_snapshot = !has_chunks;
                restored.stored.delta_base.take_if(|_| !has_chunks);
                return Ok(Some(restored));
            }
            (Err(LoadError::Delta(delta_height, error)), _) => remove_delta(files, delta_height, &error)?,
            // Any of the files can have the wrong content. A load without the deltas shows whether the snapshot has.
            (Err(LoadError::Content(error)), Some(delta_height)) => remove_delta(files, delta_height, &error)?,
            (Err(error), _) => break error,
        }
    };
    match error {
        LoadError::Snapshot(error) if !matches!(error, StorageError::Corrupt { .. }) => Err(error.into()),
        error => files.discard_snapshot(height, &error.into()).map(|()| None),
    }
}

fn remove_delta(files: &impl StateFiles, height: Height, error: &dyn std::error::Error) -> Result<(), StorageError> {
    tracing::warn!(%height, %error, "removing an unusable delta; its blocks are executed instead");
    files.remove_delta(height)
}

/// Returns the deltas that lead from `snapshot_height` to the highest block of the log up to `max_height`.
fn open_delta_chain(
    files: &impl StateFiles,
    snapshot_height: Height,
    max_height: Height,
) -> Result<Vec<loader::TrustedFile>, StorageError> {
    // After a fallback to an earlier state, the deltas of two processes can branch from it.
    let mut reachable = BTreeMap::new();
    for height in files.list_deltas()?.into_iter().filter(|height| snapshot_height < *height && *height <= max_height) {
        let Some(header) = files.read_header(height)? else { continue };
        let open_delta = || {
            let file = files.open_delta(height).map_err(|error| SnapshotError::Read(error.to_string()))?;
            file.map(|file| loader::read_base_height(&*file).map(|base_height| (base_height, file))).transpose()
        };
        match open_delta() {
            Ok(Some((base_height, file))) if base_height == snapshot_height || reachable.contains_key(&base_height) => {
                reachable.insert(height, (base_height, (file, header)));
            }
            Ok(_) => {}
            Err(error) => remove_delta(files, height, &error)?,
        }
    }
    let links = std::iter::successors(reachable.values().last(), |(base_height, _)| reachable.get(base_height));
    let mut chain = Vec::from_iter(links.map(|(_, delta)| delta.clone()));
    chain.reverse();
    Ok(chain)
}
