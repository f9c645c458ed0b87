//! Compares the receipts of earlier runs with the node's headers. Both sides of a fork have one chain ID, and a store
//! ignores the heights that it has.
//!
//! The writer records the ID of a recent block, whose hash covers all earlier blocks. The stored blocks above that one
//! are compared by their receipts.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tilbury_storage::{FileFormat, HistoryStore, StorageError, read_atomic_file, write_atomic_file};
use tilbury_types::{BlockId, Hash, Height, decode, encode};

use crate::GatewayError;
use crate::receipts::store::{ReceiptSource, ReceiptStore};

const FORMAT: FileFormat = FileFormat { magic: *b"TLBYRBLK", version: 1 };
const FILE_NAME: &str = "block-hashes";
/// Number of blocks after which the writer records another ID.
const RECORD_INTERVAL: u64 = 64;
/// Number of blocks above the recorded ID that are compared. Empty blocks have the same root on every fork, so as many
/// blocks with receipts are compared too.
const MAX_ROOT_COUNT: usize = 4096;

/// A value that the node's header must have.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum ExpectedHash {
    Block(Hash),
    ReceiptsRoot(Hash),
}

pub(crate) struct ForkCheck {
    directory: PathBuf,
    /// The values that no header has confirmed yet, in ascending order of height.
    unconfirmed: Mutex<Vec<(Height, ExpectedHash)>>,
    /// The highest block of earlier runs. A node that is below it cannot confirm any stored receipt.
    pub(crate) required_height: Height,
}

impl ForkCheck {
    /// Reads the expected values of `store`, which is open in `directory`, and of `imports`.
    pub(crate) fn open(
        store: &ReceiptStore,
        directory: &Path,
        imports: &[ReceiptSource],
    ) -> Result<Self, StorageError> {
        let (path, ranges) = (directory.join(FILE_NAME), store.get_source().list_ranges());
        let mut unconfirmed: Vec<(Height, ExpectedHash)> = Vec::new();
        let first_height =
            if imports.is_empty() { ranges.first().map(|range| range.first_height) } else { Some(Height(1)) };
        if let Some(first_height) = first_height
            && let Some(bytes) = read_atomic_file(&path, FORMAT)?
        {
            unconfirmed = decode(&bytes).map_err(|cause| StorageError::new_corrupt(&path, 0, cause))?;
            unconfirmed.retain(|(height, _)| *height >= first_height);
        }
        let recorded_height = unconfirmed.iter().map(|(height, _)| *height).max().unwrap_or_default();
        // A `receipts_root` covers no earlier block, so each store needs its own.
        for source in [store.get_source()].into_iter().chain(imports) {
            let roots = source.list_receipt_roots(recorded_height.next(), MAX_ROOT_COUNT)?;
            unconfirmed.extend(roots.into_iter().map(|(height, root)| (height, ExpectedHash::ReceiptsRoot(root))));
        }
        unconfirmed.sort_by_key(|(height, _)| *height);
        let required_height = unconfirmed.last().map_or(Height(0), |(height, _)| *height);
        Ok(Self { directory: directory.into(), unconfirmed: Mutex::new(unconfirmed), required_height })
    }

    /// Compares the expected values with `history`. Returns the height up to which the stored receipts stay
    /// unconfirmed because a header is missing, or 0.
    pub(crate) fn compare_headers(&self, history: &HistoryStore) -> Result<Height, GatewayError> {
        let mut unconfirmed = self.unconfirmed.lock();
        while let Some(&(height, expected)) = unconfirmed.last() {
            let Some(header) = history.read_header(height)? else { return Ok(height) };
            let is_match = match expected {
                ExpectedHash::Block(hash) => header.compute_hash() == hash,
                ExpectedHash::ReceiptsRoot(root) => header.receipts_root == root,
            };
            if !is_match {
                return Err(GatewayError::ForkedReceipts(self.directory.clone(), height));
            }
            unconfirmed.pop();
        }
        Ok(Height(0))
    }

    /// Records `id` if that is due before `store` appends this block.
    pub(crate) fn prepare_append(&self, store: &ReceiptStore, id: BlockId) -> Result<(), StorageError> {
        let next_height = store.get_last_block().map(|(height, _)| height.next());
        let starts_range = next_height < Some(id.height);
        let is_due = starts_range || (next_height == Some(id.height) && id.height.0.is_multiple_of(RECORD_INTERVAL));
        if is_due { self.record_block(id) } else { Ok(()) }
    }

    /// Durably records the final block `id`, which is not below the store's last block.
    pub(crate) fn record_block(&self, id: BlockId) -> Result<(), StorageError> {
        let expected = [&self.unconfirmed.lock()[..], &[(id.height, ExpectedHash::Block(id.hash))]].concat();
        write_atomic_file(&self.directory.join(FILE_NAME), FORMAT, &encode(&expected))
    }
}
