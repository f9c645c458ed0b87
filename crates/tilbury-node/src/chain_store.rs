//! The layout of a data directory, and what a node derives from each final block.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tilbury_ledger::ExecutedBlock;
use tilbury_storage::{
    BlockLog, BlockLogReader, HistoryReader, HistoryStore, RecoveredLog, SnapshotStore, StorageError, TermArchive,
    TermArchiveReader, TermElection, TermRecord,
};
use tilbury_sync::derive_term_records;
use tilbury_types::{ChainParameters, FinalityProof, Genesis, Header, Height, Term};

use crate::NodeError;

/// Concurrent readers of the finalized chain.
#[derive(Clone)]
pub struct ChainStores {
    /// The retained blocks and their finality proofs.
    pub blocks: BlockLogReader,
    /// All headers.
    pub history: HistoryReader,
    /// All validator sets, handoff proofs and checkpoint signatures.
    pub terms: TermArchiveReader,
    /// The ledger snapshots.
    pub snapshots: SnapshotStore,
}

impl ChainStores {
    /// Returns the stored proof whose proven block is exactly at `height`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the block log is unreadable.
    pub fn read_exact_proof(&self, height: Height) -> Result<Option<FinalityProof>, StorageError> {
        Ok(self.blocks.read_proof(height)?.filter(|proof| proof.get_proven_header().height == height))
    }
}

/// The stores that outlive pruning. They are synced before each snapshot; a restart appends the later blocks again.
pub(crate) struct Archives {
    pub(crate) history: HistoryStore,
    pub(crate) terms: TermArchive,
    parameters: ChainParameters,
}

impl Archives {
    /// Items that are stored already have no effect.
    pub(crate) fn append_history(
        &mut self,
        headers: &[Header],
        terms: &[(Term, TermRecord)],
    ) -> Result<(), StorageError> {
        headers.iter().try_for_each(|header| self.history.append(header))?;
        terms.iter().try_for_each(|(term, record)| self.terms.append_record(*term, record))
    }

    /// See [`ChainWriter::archive_block`].
    pub(crate) fn archive_block(
        &mut self,
        block: &ExecutedBlock,
        proof: Option<&FinalityProof>,
    ) -> Result<(), StorageError> {
        let terms = derive_term_records(&self.parameters, block, proof, self.terms.get_reader().get_election_count());
        self.append_history(std::slice::from_ref(&block.header), &terms)
    }

    pub(crate) fn sync_files(&mut self) -> Result<(), StorageError> {
        self.history.sync()?;
        self.terms.sync()
    }
}

/// The writer of a data directory's chain.
pub struct ChainWriter {
    /// The block log.
    pub log: BlockLog,
    /// Readers of everything that this writer stores.
    pub stores: ChainStores,
    pub(crate) archives: Arc<Mutex<Archives>>,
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
        let mut history = HistoryStore::open(&data_directory.join("history"))?;
        let header = genesis.build_header();
        if history.get_reader().read_header(Height(0))?.is_some_and(|stored| stored != header) {
            return Err(NodeError::from_file(data_directory, "the directory holds a chain with another genesis"));
        }
        history.append(&header)?;
        let mut terms = TermArchive::open(&data_directory.join("terms"))?;
        let set = genesis.build_validator_set().map_err(|error| NodeError::InconsistentData(error.to_string()))?;
        terms.append_election(Term(0), &TermElection { seats: set.get_seats().to_vec(), handoff: None })?;
        terms.append_root(Term(0), &header)?;
        let (log, recovered) =
            BlockLog::open(&data_directory.join("blocks"), genesis.compute_chain_id(), segment_bytes)?;
        let stores = ChainStores {
            blocks: log.get_reader().clone(),
            history: history.get_reader().clone(),
            terms: terms.get_reader().clone(),
            snapshots: SnapshotStore::open(&data_directory.join("snapshots"))?,
        };
        let archives = Arc::new(Mutex::new(Archives { history, terms, parameters: genesis.parameters }));
        Ok((Self { log, stores, archives }, recovered))
    }

    /// Records the header, checkpoint signatures, election and term root of the final `block`. Repeating a block has
    /// no effect. `proof`, if present, proves exactly `block`; the root of a term must have one.
    ///
    /// # Errors
    /// Returns [`StorageError`] if a write fails or an earlier block is missing.
    pub fn archive_block(&self, block: &ExecutedBlock, proof: Option<&FinalityProof>) -> Result<(), StorageError> {
        self.archives.lock().archive_block(block, proof)
    }

    /// Makes the archived blocks durable. It must precede the publication of a snapshot.
    ///
    /// # Errors
    /// Returns [`StorageError`] if an fsync fails.
    pub fn sync_archives(&self) -> Result<(), StorageError> {
        self.archives.lock().sync_files()
    }
}
