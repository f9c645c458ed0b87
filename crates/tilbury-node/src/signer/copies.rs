//! The copies of the state record and of the unfinalized blocks in `signer/`.
//!
//! A watermark needs the certificate of its round, and that certificate needs its block. Other nodes ack a block before
//! they store it, so after the loss of a block log these can be the only copies.
//!
//! A large block is not written a second time. Its file has the block's offset in the log's segment, and a hard link
//! keeps that segment if the log is deleted or replaced.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};

use tilbury_storage::{
    BlockPosition, FileFormat, SignerRecord, StorageError, StoredBlock, overwrite_file, read_atomic_file,
};
use tilbury_types::{BlockId, ChainId, Height, decode};

use crate::NodeError;
use crate::state_record::{UnfinalizedChain, decode_records};

/// The payload is the result of [`UnfinalizedChain::encode`], with one block.
const BLOCK_FORMAT: FileFormat = FileFormat { magic: *b"TLBYSBLK", version: 1 };
/// The payload is the chain ID, the block's ID, and its offset in the linked segment.
const LINK_FORMAT: FileFormat = FileFormat { magic: *b"TLBYSLNK", version: 1 };
/// Size of a block's batches from which a link is quicker than a copy.
const MIN_LINKED_SIZE: usize = 1 << 20;
/// Number of block files that stay for reuse. Only a stall needs more.
const RETAINED_FILE_COUNT: usize = 6;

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

    fn get_link_path(&self, index: usize) -> PathBuf {
        self.directory.join(format!("record-segment-{index}"))
    }

    /// Returns the block that the file at `index` refers to, unless that file or the block's records are damaged.
    fn read_linked_block(&self, index: usize) -> Option<StoredBlock> {
        let bytes = read_atomic_file(&self.get_path(index), LINK_FORMAT).ok()??;
        let (chain_id, id, offset): (ChainId, BlockId, u64) = decode(&bytes).ok()?;
        let result = BlockPosition { path: self.get_link_path(index), offset }.read_block(&chain_id);
        let stored = result.inspect_err(|error| tracing::debug!(%error, "a linked block is unreadable")).ok()?;
        (chain_id == self.chain_id && stored.block.header.compute_id() == id).then_some(stored)
    }

    fn remove_link(&self, index: usize) -> Result<(), StorageError> {
        let path = self.get_link_path(index);
        match std::fs::remove_file(&path) {
            Err(cause) if cause.kind() != ErrorKind::NotFound => {
                Err(StorageError::Io { operation: "remove", path, cause })
            }
            _ => Ok(()),
        }
    }

    /// Returns the blocks of the files that no write has torn.
    fn read_blocks(&mut self) -> Result<Vec<StoredBlock>, NodeError> {
        let mut blocks = Vec::new();
        loop {
            let stored = match read_atomic_file(&self.get_path(self.ids.len()), BLOCK_FORMAT) {
                Ok(None) => return Ok(blocks),
                Ok(Some(bytes)) => UnfinalizedChain::decode(&self.chain_id, &bytes).unwrap_or_default().blocks.pop(),
                Err(StorageError::Corrupt { .. }) => self.read_linked_block(self.ids.len()),
                Err(error) => return Err(error.into()),
            };
            self.ids.push(stored.as_ref().map(|stored| stored.block.header.compute_id()));
            blocks.extend(stored);
        }
    }

    /// Links the block at `position`, or copies `stored` without a position or on another file system.
    fn write_block(&mut self, stored: StoredBlock, position: Option<BlockPosition>) -> Result<(), StorageError> {
        let id = stored.block.header.compute_id();
        if self.ids.contains(&Some(id)) {
            return Ok(());
        }
        let index = self.ids.iter().position(Option::is_none).unwrap_or(self.ids.len());
        // A crash can have left a link without its file.
        self.remove_link(index)?;
        let (path, chain) = (self.get_path(index), UnfinalizedChain { blocks: vec![stored], ..Default::default() });
        match position.filter(|position| position.create_link(&self.get_link_path(index)).is_ok()) {
            Some(BlockPosition { offset, .. }) => {
                overwrite_file(&path, LINK_FORMAT, |writer| borsh::to_writer(writer, &(self.chain_id, id, offset)))?
            }
            None => overwrite_file(&path, BLOCK_FORMAT, |writer| chain.write_encoding(&self.chain_id, writer))?,
        }
        self.ids.resize(self.ids.len().max(index + 1), None);
        self.ids[index] = Some(id);
        Ok(())
    }

    fn free_files(&mut self, finalized_height: Height) -> Result<(), StorageError> {
        for index in 0..self.ids.len() {
            if self.ids[index].take_if(|id| id.height <= finalized_height).is_some() {
                self.remove_link(index)?;
            }
        }
        while self.ids.len() > RETAINED_FILE_COUNT && self.ids.pop_if(|id| id.is_none()).is_some() {
            let path = self.get_path(self.ids.len());
            std::fs::remove_file(&path).map_err(|cause| StorageError::Io { operation: "remove", path, cause })?;
        }
        Ok(())
    }
}

/// What the log has received between two syncs.
#[derive(Default)]
struct CopyJob {
    state: Option<Vec<u8>>,
    /// Each block, with its position in the log if it is large.
    blocks: Vec<(StoredBlock, Option<BlockPosition>)>,
    /// The final height as of the first of them.
    durable_height: Height,
}

/// The files of the copies. The caller holds the lock of the signer file.
pub(crate) struct SignerCopies {
    record: SignerRecord,
    block_files: BlockFiles,
}

impl SignerCopies {
    /// Returns the files in `directory`, and what the copies of `chain_id` hold. It creates no file.
    pub(crate) fn open(directory: &Path, chain_id: ChainId) -> Result<(Self, UnfinalizedChain), NodeError> {
        let (record, state) = SignerRecord::open(directory, chain_id)?;
        let mut block_files = BlockFiles { directory: directory.into(), chain_id, ids: Vec::new() };
        let chain = UnfinalizedChain { record: decode_records(&state)?, blocks: block_files.read_blocks()? };
        Ok((Self { record, block_files }, chain))
    }

    /// Starts the thread that writes the files. It ends when the result is dropped.
    pub(crate) fn start_writer(mut self) -> Result<CopyWriter, NodeError> {
        let ((jobs, job_receiver), (result_sender, results)) = (channel(), channel());
        let run_jobs = move || job_receiver.iter().try_for_each(|job| result_sender.send(self.run_job(job)));
        std::thread::Builder::new().name("signer-copies".into()).spawn(run_jobs).map_err(NodeError::Thread)?;
        Ok(CopyWriter { jobs, results, next_job: CopyJob::default(), finalized_height: Height(0) })
    }

    /// The blocks are durable first, so that no crash leaves a certificate without its block.
    fn run_job(&mut self, job: CopyJob) -> Result<(), StorageError> {
        self.block_files.free_files(job.durable_height)?;
        job.blocks.into_iter().try_for_each(|(stored, position)| self.block_files.write_block(stored, position))?;
        job.state.iter().try_for_each(|state| self.record.write_record(state))
    }
}

/// Passes the log's appends to the thread that owns the [`SignerCopies`].
pub(crate) struct CopyWriter {
    jobs: Sender<CopyJob>,
    results: Receiver<Result<(), StorageError>>,
    next_job: CopyJob,
    finalized_height: Height,
}

impl CopyWriter {
    pub(crate) fn add_state(&mut self, state: &[u8]) {
        self.next_job.state = Some(state.to_vec());
    }

    /// Adds `stored`, which the next sync of the log makes durable at `position`.
    pub(crate) fn add_block(&mut self, stored: &StoredBlock, position: Option<BlockPosition>) {
        let is_large = stored.batches.iter().map(|batch| batch.as_bytes().len()).sum::<usize>() >= MIN_LINKED_SIZE;
        self.next_job.blocks.push((stored.clone(), position.filter(|_| is_large)));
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
        let next_job = CopyJob { durable_height: self.finalized_height, ..CopyJob::default() };
        let mut job = std::mem::replace(&mut self.next_job, next_job);
        job.blocks.retain(|(stored, _)| stored.block.header.height > self.finalized_height);
        if job.blocks.is_empty() && job.state.is_none() {
            return sync_log();
        }
        // A linked block is durable only with the log, and the state record must not precede it.
        let later_state = job.state.take_if(|_| job.blocks.iter().any(|(_, position)| position.is_some()));
        self.run_job_during(job, sync_log)?;
        let to_job = |state| CopyJob { state: Some(state), ..CopyJob::default() };
        later_state.into_iter().try_for_each(|state| self.run_job_during(to_job(state), || Ok(())))
    }

    fn run_job_during(
        &self,
        job: CopyJob,
        run_task: impl FnOnce() -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        self.jobs.send(job).expect("the thread runs until its writer is dropped");
        run_task().and(self.results.recv().expect("the thread answers each job"))
    }
}

#[cfg(test)]
mod tests {
    use tilbury_storage::BlockLog;
    use tilbury_types::fixtures::{build_genesis, derive_account_key};
    use tilbury_types::{
        Action, Batch, BatchEntry, Block, BlsSignature, ChainParameters, Header, Stake, StakingAction, Transaction,
    };

    use super::*;

    fn build_block(height: u64) -> StoredBlock {
        let header = build_genesis(ChainParameters::new(0, 1), &[Stake(1)], 0).0.build_header();
        let block = Block {
            header: Header { height: Height(height), ..header },
            proposer_signature: BlsSignature::ZERO,
            attestations: Vec::new(),
            body: Default::default(),
        };
        StoredBlock { block, batches: Vec::new() }
    }

    fn start_writer(directory: &Path) -> CopyWriter {
        SignerCopies::open(directory, ChainId::ZERO).unwrap().0.start_writer().unwrap()
    }

    #[test]
    fn files_keep_every_unfinalized_block_and_are_reused() {
        let directory = tempfile::tempdir().unwrap();
        let write_blocks = |heights: std::ops::Range<u64>, finalized_height| {
            let mut writer = start_writer(directory.path());
            writer.set_finalized_height(Height(finalized_height));
            writer.sync_during(|| Ok(())).unwrap();
            heights.for_each(|height| writer.add_block(&build_block(height), None));
            writer.sync_during(|| Ok(())).unwrap();
            let (_, chain) = SignerCopies::open(directory.path(), ChainId::ZERO).unwrap();
            Vec::from_iter(chain.blocks.iter().map(|stored| stored.block.header.height.0))
        };
        assert_eq!(write_blocks(1..11, 2), [3, 4, 5, 6, 7, 8, 9, 10]);
        assert_eq!(write_blocks(10..11, 9), [3, 4, 5, 6, 7, 8, 9, 10]);
        assert_eq!(write_blocks(11..12, 10), [11, 4, 5, 6, 7, 8]);
        std::fs::write(directory.path().join("record-block-2"), [0; 4096]).unwrap();
        assert_eq!(write_blocks(12..13, 0), [11, 4, 12, 6, 7, 8]);
        assert_eq!(SignerCopies::open(directory.path(), ChainId([1; 32])).unwrap().1.blocks, []);
    }

    #[test]
    fn block_stays_until_its_finalization_is_durable() {
        let directory = tempfile::tempdir().unwrap();
        let (mut writer, blocks) = (start_writer(directory.path()), [1, 2].map(build_block));
        for (finalized_height, stored) in (0..).map(Height).zip(&blocks) {
            writer.add_block(stored, None);
            writer.set_finalized_height(finalized_height);
            writer.sync_during(|| Ok(())).unwrap();
        }
        assert_eq!(SignerCopies::open(directory.path(), ChainId::ZERO).unwrap().1.blocks, blocks);
    }

    fn build_large_block() -> StoredBlock {
        let build_batch = |salt| {
            let action = Action::Staking(StakingAction::Withdraw);
            let transaction = Transaction::sign(&ChainId::ZERO, &derive_account_key(0), salt, 0, action);
            Batch::new(vec![BatchEntry::new(&ChainId::ZERO, transaction).unwrap(); 2048]).unwrap().into()
        };
        let mut stored = StoredBlock { batches: (0..5).map(build_batch).collect(), ..build_block(1) };
        stored.block.body.batch_digests = stored.batches.iter().map(|batch| batch.get_digest()).collect();
        stored
    }

    /// Returns a log in `directory` with the unsynced block `stored`, and that block's position.
    fn append_to_log(directory: &Path, stored: &StoredBlock) -> (BlockLog, Option<BlockPosition>) {
        let (mut log, _) = BlockLog::open(&directory.join("blocks"), ChainId::ZERO, u64::MAX).unwrap();
        log.append_block(&stored.block, &stored.batches).unwrap();
        let position = log.locate_block(&stored.block.header.compute_id());
        (log, position)
    }

    #[test]
    fn large_block_is_linked_until_it_is_final_and_outlives_the_log() {
        let (directory, stored) = (tempfile::tempdir().unwrap(), build_large_block());
        let (mut writer, (mut log, position)) =
            (start_writer(directory.path()), append_to_log(directory.path(), &stored));
        writer.add_block(&stored, position);
        writer.sync_during(move || log.sync()).unwrap();
        std::fs::remove_dir_all(directory.path().join("blocks")).unwrap();
        assert!(directory.path().join("record-block-0").metadata().unwrap().len() < 200);
        assert_eq!(SignerCopies::open(directory.path(), ChainId::ZERO).unwrap().1.blocks, [stored]);
        writer.set_finalized_height(Height(1));
        for _ in 0..2 {
            writer.add_state(b"certificate");
            writer.sync_during(|| Ok(())).unwrap();
        }
        assert!(!directory.path().join("record-segment-0").exists());
    }

    #[test]
    fn large_block_is_copied_if_the_link_fails() {
        let (directory, stored) = (tempfile::tempdir().unwrap(), build_large_block());
        let mut writer = start_writer(directory.path());
        writer.add_block(&stored, Some(BlockPosition { path: directory.path().join("missing"), offset: 0 }));
        writer.sync_during(|| Ok(())).unwrap();
        assert_eq!(SignerCopies::open(directory.path(), ChainId::ZERO).unwrap().1.blocks, [stored]);
    }

    #[test]
    fn state_record_is_written_only_after_the_log_of_a_linked_block() {
        let (directory, stored) = (tempfile::tempdir().unwrap(), build_large_block());
        let mut writer = start_writer(directory.path());
        writer.add_block(&stored, append_to_log(directory.path(), &stored).1);
        writer.add_state(b"certificate");
        writer.sync_during(|| Err(StorageError::InvalidAppend("the power has failed".into()))).unwrap_err();
        assert_eq!(SignerRecord::open(directory.path(), ChainId::ZERO).unwrap().1, None);
    }

    #[test]
    fn state_record_is_written_only_after_its_block() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = start_writer(directory.path());
        std::fs::create_dir(directory.path().join("record-block-0")).unwrap();
        writer.add_block(&build_block(1), None);
        writer.add_state(b"certificate");
        writer.sync_during(|| Ok(())).unwrap_err();
        assert_eq!(SignerRecord::open(directory.path(), ChainId::ZERO).unwrap().1, None);
    }

    #[test]
    #[should_panic(expected = "known issue: the signer has no copy of the block")]
    fn known_issue_damaged_segment_destroys_both_copies_of_a_large_block() {
        let (directory, stored) = (tempfile::tempdir().unwrap(), build_large_block());
        let (mut writer, (mut log, position)) =
            (start_writer(directory.path()), append_to_log(directory.path(), &stored));
        let segment_path = position.as_ref().unwrap().path.clone();
        writer.add_block(&stored, position);
        writer.sync_during(move || log.sync()).unwrap();
        std::fs::write(segment_path, []).unwrap();
        let blocks = SignerCopies::open(directory.path(), ChainId::ZERO).unwrap().1.blocks;
        assert!(blocks == [stored], "known issue: the signer has no copy of the block");
    }
}
