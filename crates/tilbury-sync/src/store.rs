//! The storage on which jobs run.

use std::fmt;
use std::ops::RangeInclusive;

use tilbury_ledger::{Ledger, SnapshotError};
use tilbury_storage::{StorageError, StoredBlock, TermElection, TermRecord};
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::{AncestryProof, Block, FinalityProof, Genesis, Hash, Header, Height, Term};

/// The result of a [`SyncStore`] method. An error is a failure of the local disk, never a peer's fault.
pub type StoreResult<T> = Result<T, StorageError>;

/// A snapshot that is verified and stored.
pub struct VerifiedSnapshot {
    /// Returns its ledger. An error is a failure of the local disk.
    pub load_ledger: Box<dyn FnOnce() -> Result<Ledger, SnapshotError> + Send + Sync>,
}

impl From<Ledger> for VerifiedSnapshot {
    fn from(ledger: Ledger) -> Self {
        Self { load_ledger: Box::new(|| Ok(ledger)) }
    }
}

impl fmt::Debug for VerifiedSnapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("VerifiedSnapshot").finish_non_exhaustive()
    }
}

/// A node's finalized chain. Reads return `None` for data that the node lacks, and may run concurrently with anything.
/// So may [`Self::append_chunk`]. At most one of the other writing methods runs at a time.
///
/// The headers, the terms and the blocks may each end at a different height, and the first two may have gaps.
pub trait SyncStore {
    /// Returns the chain's genesis.
    fn get_genesis(&self) -> &Genesis;

    /// Returns the heights of the readable blocks.
    fn get_retained_range(&self) -> Option<RangeInclusive<Height>>;

    /// Returns the heights that an archive lacks directly below its retained range.
    fn get_missing_range(&self) -> Option<RangeInclusive<Height>> {
        None
    }

    /// Durably stores `blocks`, which end at the end of [`Self::get_missing_range`]. `proof` proves the last of them or a
    /// descendant in its term.
    fn prepend_blocks(&self, _blocks: &[StoredBlock], _proof: &FinalityProof) -> StoreResult<()> {
        Err(StorageError::InvalidAppend("the store lacks no block".into()))
    }

    /// Returns the response to [`crate::Request::Receipts`], if the node has a gateway.
    fn read_receipt_page(&self, _first_height: Height, _first_index: u32) -> StoreResult<Option<Vec<u8>>> {
        Ok(None)
    }

    /// Returns the block at `height` without its batches.
    fn read_block(&self, height: Height) -> StoreResult<Option<Block>>;

    /// Returns the encoded batches of the block at `height` from `first_index` on, while their total size is at most
    /// `max_size`. The first batch is returned even if it is larger.
    fn read_batch_bytes(
        &self,
        height: Height,
        first_index: usize,
        max_size: usize,
    ) -> StoreResult<Option<Vec<Vec<u8>>>>;

    /// Returns the proof of the lowest block at or above the retained `height` that has a proof.
    fn read_proof(&self, height: Height) -> StoreResult<Option<FinalityProof>>;

    /// Returns the highest range of missing headers that ends at or below `height`.
    fn find_header_gap(&self, height: Height) -> StoreResult<Option<RangeInclusive<Height>>>;

    /// Returns the headers at all of `heights`, and the history tree's peaks below the first.
    fn read_headers(&self, heights: RangeInclusive<Height>) -> StoreResult<Option<(MerkleFrontier, Vec<Header>)>>;

    /// Returns the header at `height`.
    fn read_header(&self, height: Height) -> StoreResult<Option<Header>>;

    /// Proves the header at `height` against the `history_root` of the header at `descendant_height`.
    fn build_ancestry_proof(&self, height: Height, descendant_height: Height) -> StoreResult<Option<AncestryProof>>;

    /// Returns the highest range of terms at or below `term` that lack their root or the handoff to their successor.
    fn find_term_gap(&self, term: Term) -> StoreResult<Option<RangeInclusive<Term>>>;

    /// Returns the set and the handoff of `term`.
    fn read_election(&self, term: Term) -> StoreResult<Option<TermElection>>;

    /// Returns what is stored about `term`.
    fn read_term(&self, term: Term) -> StoreResult<Option<TermRecord>>;

    /// Returns the heights of the snapshots that it serves, in ascending order.
    fn list_snapshots(&self) -> StoreResult<Vec<Height>>;

    /// Returns the size in bytes of the snapshot at `height`, if it consists of chunks.
    fn get_snapshot_size(&self, height: Height) -> StoreResult<Option<u64>>;

    /// Returns the chunk `id` of the snapshot at `height`. A snapshot should stay readable for as long as it is being read.
    fn read_snapshot_chunk(&self, height: Height, id: &Hash) -> StoreResult<Option<Vec<u8>>>;

    /// Durably stores the verified chain `headers`. It may have no effect if one of them is stored.
    fn insert_headers(&self, frontier: &MerkleFrontier, headers: &[Header]) -> StoreResult<()>;

    /// Durably stores the verified `records` from `first_term` on. It may have no effect if a later root is stored.
    fn insert_terms(&self, first_term: Term, records: &[TermRecord]) -> StoreResult<()>;

    /// Returns the heights of the snapshots of which the store holds only a part.
    fn list_downloads(&self) -> StoreResult<Vec<Height>>;

    /// Creates or resumes the download of the snapshot for the final header `trusted`, and discards any other. Returns the IDs of
    /// its stored chunks, which may be damaged.
    fn open_download(&self, trusted: &Header) -> StoreResult<Vec<Hash>>;

    /// Returns the chunk `id` of the open download.
    fn read_downloaded_chunk(&self, id: &Hash) -> StoreResult<Option<Vec<u8>>>;

    /// Stores the verified chunk `id`, if the download at `height` is open. A crash may lose it.
    fn append_chunk(&self, height: Height, id: Hash, bytes: Vec<u8>) -> StoreResult<()>;

    /// Publishes the open download, which has every chunk. Returns `None` if the node has pruned it meanwhile.
    fn finish_download(&self) -> StoreResult<Option<VerifiedSnapshot>>;
}
