//! The copies of the state record and of the unfinalized blocks in `signer/`.
//!
//! A watermark needs the certificate of its round, and that certificate needs its block. Other nodes ack a block before
//! they store it, so after the loss of a block log these can be the only copies.

use std::path::{Path, PathBuf};

use tilbury_storage::{FileFormat, SignerRecord, StorageError, StoredBlock, overwrite_file, read_atomic_file};
use tilbury_types::{BlockId, ChainId, Height};

use crate::NodeError;
use crate::state_record::{UnfinalizedChain, decode_records};

/// The payload is the result of [`UnfinalizedChain::encode`], with one block.
const BLOCK_FORMAT: FileFormat = FileFormat { magic: *b"TLBYSBLK", version: 1 };
/// Number of block files that stay for reuse. Only a stall needs more.
const RETAINED_FILE_COUNT: usize = 6;

/// Runs `first` and `second` concurrently, unless the process is at its thread limit.
fn run_concurrently(
    first: impl FnOnce() -> Result<(), StorageError>,
    mut second: impl FnMut() -> Result<(), StorageError> + Send,
) -> Result<(), StorageError> {
    let (first_result, second_result) = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, &mut second);
        (first(), thread.map(|thread| thread.join().expect("the write does not panic")))
    });
    first_result.and(second_result.unwrap_or_else(|_| second()))
}

/// Numbered files with one block each. A file is overwritten only once its block's height is final in the log.
struct BlockFiles {
    directory: PathBuf,
    chain_id: ChainId,
    /// The block of each file, or `None` if the file is free.
    ids: Vec<Option<BlockId>>,
}

impl BlockFiles {
    fn get_path(&self, index: usize) -> PathBuf {
        self.directory.join(format!("record-block-{index}"))
    }

    /// Returns the blocks of the files that no write has torn.
    fn read_blocks(&mut self) -> Result<Vec<StoredBlock>, NodeError> {
        let mut blocks = Vec::new();
        loop {
            let stored = match read_atomic_file(&self.get_path(self.ids.len()), BLOCK_FORMAT) {
                Ok(None) => return Ok(blocks),
                Ok(Some(bytes)) => UnfinalizedChain::decode(&self.chain_id, &bytes).unwrap_or_default().blocks.pop(),
                Err(StorageError::Corrupt { .. }) => None,
                Err(error) => return Err(error.into()),
            };
            self.ids.push(stored.as_ref().map(|stored| stored.block.header.compute_id()));
            blocks.extend(stored);
        }
    }

    fn write_block(&mut self, stored: &StoredBlock) -> Result<(), StorageError> {
        let index = self.ids.iter().position(Option::is_none).unwrap_or(self.ids.len());
        let payload = UnfinalizedChain { blocks: vec![stored.clone()], ..Default::default() }.encode(&self.chain_id);
        overwrite_file(&self.get_path(index), BLOCK_FORMAT, &payload)?;
        self.ids.resize(self.ids.len().max(index + 1), None);
        self.ids[index] = Some(stored.block.header.compute_id());
        Ok(())
    }

    fn free_files(&mut self, finalized_height: Height) -> Result<(), StorageError> {
        self.ids.iter_mut().for_each(|id| *id = id.filter(|id| id.height > finalized_height));
        while self.ids.len() > RETAINED_FILE_COUNT && self.ids.pop_if(|id| id.is_none()).is_some() {
            let path = self.get_path(self.ids.len());
            std::fs::remove_file(&path).map_err(|cause| StorageError::Io { operation: "remove", path, cause })?;
        }
        Ok(())
    }
}

/// The writer of the copies. The caller holds the lock of the signer file.
pub(crate) struct SignerCopies {
    record: SignerRecord,
    block_files: BlockFiles,
    /// What the log has received since its last sync.
    new_state: Option<Vec<u8>>,
    new_blocks: Vec<StoredBlock>,
    finalized_height: Height,
}

impl SignerCopies {
    /// Returns the writer for `directory`, and what the copies of `chain_id` hold. It creates no file.
    pub(crate) fn open(directory: &Path, chain_id: ChainId) -> Result<(Self, UnfinalizedChain), NodeError> {
        let (record, state) = SignerRecord::open(directory, chain_id)?;
        let mut block_files = BlockFiles { directory: directory.into(), chain_id, ids: Vec::new() };
        let chain = UnfinalizedChain { record: decode_records(&state)?, blocks: block_files.read_blocks()? };
        Ok((Self { record, block_files, new_state: None, new_blocks: Vec::new(), finalized_height: Height(0) }, chain))
    }

    pub(crate) fn add_state(&mut self, state: &[u8]) {
        self.new_state = Some(state.to_vec());
    }

    pub(crate) fn add_block(&mut self, stored: &StoredBlock) {
        let header = &stored.block.header;
        if !self.block_files.ids.contains(&Some(header.compute_id()))
            && self.new_blocks.iter().all(|other| other.block.header != *header)
        {
            self.new_blocks.push(stored.clone());
        }
    }

    /// Records that the next sync of the log makes `height` final.
    pub(crate) fn set_finalized_height(&mut self, height: Height) {
        self.finalized_height = height;
    }

    /// Makes the copies durable while `sync_log` runs, because a vote waits for all of these writes.
    pub(crate) fn sync_during(
        &mut self,
        sync_log: impl FnOnce() -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let (state, mut blocks) = (self.new_state.take(), std::mem::take(&mut self.new_blocks));
        blocks.retain(|stored| stored.block.header.height > self.finalized_height);
        let sync_log_and_record = || match &state {
            Some(state) => run_concurrently(sync_log, || self.record.write_record(state)),
            None => sync_log(),
        };
        let write_blocks = || blocks.iter().try_for_each(|stored| self.block_files.write_block(stored));
        if blocks.is_empty() { sync_log_and_record() } else { run_concurrently(sync_log_and_record, write_blocks) }?;
        self.block_files.free_files(self.finalized_height)
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::build_genesis;
    use tilbury_types::{Block, BlsSignature, ChainParameters, Header, Stake};

    use super::*;

    #[test]
    fn files_keep_every_unfinalized_block_and_are_reused() {
        let directory = tempfile::tempdir().unwrap();
        let header = build_genesis(ChainParameters::new(0, 1), &[Stake(1)], 0).0.build_header();
        let write_blocks = |heights: std::ops::Range<u64>, finalized_height| {
            let (mut copies, _) = SignerCopies::open(directory.path(), ChainId::ZERO).unwrap();
            for height in heights.map(Height) {
                let header = Header { height, ..header.clone() };
                let block = Block {
                    header,
                    proposer_signature: BlsSignature::ZERO,
                    attestations: Vec::new(),
                    body: Default::default(),
                };
                copies.add_block(&StoredBlock { block, batches: Vec::new() });
            }
            copies.set_finalized_height(Height(finalized_height));
            copies.sync_during(|| Ok(())).unwrap();
            let (_, chain) = SignerCopies::open(directory.path(), ChainId::ZERO).unwrap();
            Vec::from_iter(chain.blocks.iter().map(|stored| stored.block.header.height.0))
        };
        assert_eq!(write_blocks(1..11, 2), [3, 4, 5, 6, 7, 8, 9, 10]);
        assert_eq!(write_blocks(10..11, 9), [3, 4, 5, 6, 7, 8, 9, 10]);
        assert_eq!(write_blocks(0..0, 10), [3, 4, 5, 6, 7, 8]);
        std::fs::write(directory.path().join("record-block-1"), [0; 4096]).unwrap();
        assert_eq!(write_blocks(11..12, 10), [3, 11, 5, 6, 7, 8]);
        assert_eq!(SignerCopies::open(directory.path(), ChainId([1; 32])).unwrap().1.blocks, []);
    }
}
