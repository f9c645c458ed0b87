//! The layout of a data directory, and what a node derives from each final block.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tilbury_ledger::ExecutedBlock;
use tilbury_storage::{
    BlockLog, BlockLogReader, FileFormat, HistoryStore, RecoveredLog, SnapshotStore, StorageError, StoredBlock,
    TermArchive, TermElection, TermRecord, read_atomic_file, write_atomic_file,
};
use tilbury_sync::{HistoryRetention, derive_term_records};
use tilbury_types::{ChainParameters, FinalityProof, Genesis, Height, Term};

use crate::NodeError;

const GENESIS_HASH_FORMAT: FileFormat = FileFormat { magic: *b"TLBYGENH", version: 1 };
/// The size of a file of headers or terms, unless the block log's segments are smaller.
const MAX_SPAN_SIZE: u64 = 32 << 20;

/// The finalized chain. Clones may be used concurrently.
///
/// The headers and terms are synced before each snapshot; a restart appends those of the later blocks again.
#[derive(Clone)]
pub struct ChainStores {
    /// The retained blocks and their finality proofs.
    pub blocks: BlockLogReader,
    /// The retained headers.
    pub history: HistoryStore,
    /// The retained validator sets, handoff proofs and checkpoint signatures.
    pub terms: TermArchive,
    /// The ledger snapshots.
    pub snapshots: SnapshotStore,
    /// Only a configured size limit prunes the blocks from this height on. A gateway lowers it until it has uploaded them.
    pub first_unarchived_height: Arc<AtomicU64>,
    pub(crate) parameters: ChainParameters,
}

impl ChainStores {
    /// Returns the stored proof whose proven block is exactly at `height`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the block log is unreadable.
    pub fn read_exact_proof(&self, height: Height) -> Result<Option<FinalityProof>, StorageError> {
        Ok(self.blocks.read_proof(height)?.filter(|proof| proof.get_proven_header().height == height))
    }

    /// Records the header, checkpoint signatures, election and term root of the final `block`. Repeating a block has
    /// no effect. `proof`, if present, proves exactly `block`; the root of a term must have one.
    ///
    /// # Errors
    /// Returns [`StorageError`] if a write fails or an earlier block is missing.
    pub fn archive_block(&self, block: &ExecutedBlock, proof: Option<&FinalityProof>) -> Result<(), StorageError> {
        self.history.append(&block.header)?;
        let records = derive_term_records(&self.parameters, block, proof);
        records.iter().try_for_each(|(term, record)| self.terms.append_record(*term, record))
    }

    /// Makes the archived blocks durable. It must precede the publication of a snapshot.
    ///
    /// # Errors
    /// Returns [`StorageError`] if an fsync fails.
    pub fn sync_archives(&self) -> Result<(), StorageError> {
        self.history.sync()?;
        self.terms.sync()
    }

    /// Removes the headers and terms that `retention` does not keep at `height`.
    pub(crate) fn prune_archives(&self, retention: HistoryRetention, height: Height) -> Result<(), StorageError> {
        self.terms.prune(retention.get_first_term(&self.parameters, height))?;
        self.history.prune(retention.get_first_height(&self.parameters, height))
    }
}

/// The writer of a data directory's chain.
pub struct ChainWriter {
    /// The block log.
    pub log: BlockLog,
    /// The other stores, and a reader of the log.
    pub stores: ChainStores,
    /// Whether `storage.max_block_log_bytes` is set, which permits the deletion of unarchived blocks.
    pub(crate) is_size_limit_configured: bool,
}

impl ChainWriter {
    /// Opens or creates the chain of `genesis` in `data_directory`.
    ///
    /// # Errors
    /// Returns [`NodeError`] if the directory is locked, damaged, or holds another chain.
    pub fn open(
        data_directory: &Path,
        genesis: &Genesis,
        segment_bytes: u64,
    ) -> Result<(Self, RecoveredLog), NodeError> {
        let span_size = segment_bytes.min(MAX_SPAN_SIZE);
        let history = HistoryStore::open(&data_directory.join("history"), span_size)?;
        // The genesis header is pruned like any other, so a file of its own names the chain.
        let (header, hash_path) = (genesis.build_header(), data_directory.join("history").join("genesis-hash"));
        let (hash, stored_hash) = (header.compute_hash().0, read_atomic_file(&hash_path, GENESIS_HASH_FORMAT)?);
        if stored_hash.as_ref().is_some_and(|stored| *stored != hash)
            || history.read_header(Height(0))?.is_some_and(|stored| stored != header)
        {
            return Err(NodeError::from_file(data_directory, "the directory holds a chain with another genesis"));
        }
        if stored_hash.is_none() {
            write_atomic_file(&hash_path, GENESIS_HASH_FORMAT, &hash)?;
        }
        let terms = TermArchive::open(&data_directory.join("terms"), span_size)?;
        if history.read_end_height()? == Height(0) {
            history.append(&header)?;
        }
        if terms.read_end_term()? == Term(0) {
            let set = genesis.build_validator_set().map_err(|error| NodeError::InconsistentData(error.to_string()))?;
            let election = TermElection { seats: set.get_seats().to_vec(), handoff: None };
            terms.append_record(Term(0), &TermRecord { election, root: Some(header), signatures: Vec::new() })?;
        }
        // Sync may store a later range at any time, and these stores would no longer be empty after a crash.
        history.sync()?;
        terms.sync()?;
        let (log, recovered) =
            BlockLog::open(&data_directory.join("blocks"), genesis.compute_chain_id(), segment_bytes)?;
        let snapshots = SnapshotStore::open(&data_directory.join("snapshots"))?;
        let stores = ChainStores {
            blocks: log.get_reader().clone(),
            history,
            terms,
            snapshots,
            first_unarchived_height: Arc::new(u64::MAX.into()),
            parameters: genesis.parameters,
        };
        Ok((Self { log, stores, is_size_limit_configured: false }, recovered))
    }

    /// Replaces the log with the final block of a snapshot. Without a configured size limit, unarchived blocks stay in a copy.
    pub(crate) fn reset_log(&mut self, stored: &StoredBlock, proof: &FinalityProof) -> Result<(), StorageError> {
        let first_unarchived_height = Height(self.stores.first_unarchived_height.load(Ordering::Relaxed));
        let range = self.stores.blocks.get_retained_range();
        if !self.is_size_limit_configured && range.is_some_and(|range| *range.end() >= first_unarchived_height) {
            self.log.create_copy()?;
        }
        self.log.reset(&stored.block, &stored.batches, proof)
    }
}
