//! A node's files. Appends to the log reach the disk in order, and a power loss drops a suffix of the unsynced ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use tilbury_consensus::SignerState;
use tilbury_consensus::StateRecord;
use tilbury_ledger::{Ledger, Snapshot, StateDelta};
use tilbury_replica::{RestoredLedger, Storage, StorageJob, run_storage_jobs};
use tilbury_storage::{BlockLog, RecoveredLog, StorageError, StoredBlock};
use tilbury_sync::{MemoryStore, SyncStore};
use tilbury_types::{Batch, BlockId, FinalityProof, Genesis, Hash, Header, Height, decode, encode};

use super::log_files::LogFiles;
use super::state_files::{ChunkFiles, MemoryFiles, damage_files, write_delta};
use crate::{DamagedFiles, DiskDamage, Random};

/// Number of snapshots that a node keeps.
const RETAINED_SNAPSHOT_COUNT: usize = 2;
/// Number of blocks that a node keeps below its oldest snapshot. They outlast a peer's download of that snapshot.
const RETENTION_MARGIN: u64 = 6;

#[derive(Clone)]
enum Record {
    Block(Hash, Arc<StoredBlock>),
    State(Vec<u8>),
    Finalized(Vec<BlockId>, Box<FinalityProof>),
}

/// The synced content of the data directory.
#[derive(Clone)]
struct DataDirectory {
    /// The final blocks, the headers, the terms and the snapshots.
    store: MemoryStore,
    deltas: ChunkFiles,
    /// Whether a fault has changed a snapshot or a delta.
    may_be_damaged: bool,
    unfinalized_blocks: BTreeMap<Hash, Arc<StoredBlock>>,
    state: Option<Vec<u8>>,
}

impl DataDirectory {
    fn new(genesis: &Arc<Genesis>) -> Self {
        let store = MemoryStore::new(genesis.clone());
        Self {
            store,
            deltas: ChunkFiles::new(),
            may_be_damaged: false,
            unfinalized_blocks: BTreeMap::new(),
            state: None,
        }
    }

    fn get_finalized_height(&self) -> Height {
        self.store.get_retained_range().map_or(Height(0), |range| *range.end())
    }

    /// Returns whether a real log with this content recovers `recovered`.
    fn matches_recovery(&self, recovered: &RecoveredLog) -> bool {
        let tip = recovered.finalized.as_ref().map(|tip| tip.id);
        let hashes =
            Vec::from_iter(recovered.unfinalized_blocks.iter().map(|stored| stored.block.header.compute_hash()));
        let is_connected = |header: &Header| {
            hashes.contains(&header.parent_hash)
                || tip.map_or(header.height == Height(1), |id| id.hash == header.parent_hash)
        };
        let connected = self.unfinalized_blocks.values().filter(|stored| is_connected(&stored.block.header));
        tip.map_or(Height(0), |id| id.height) == self.get_finalized_height()
            && recovered.state == self.state
            && connected.clone().count() == hashes.len()
            && connected.into_iter().all(|stored| recovered.unfinalized_blocks.contains(stored))
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Block(hash, stored) if stored.block.header.height > self.get_finalized_height() => {
                self.unfinalized_blocks.entry(hash).or_insert(stored);
            }
            Record::Block(..) => {}
            Record::State(state) => self.state = Some(state),
            Record::Finalized(ids, proof) => {
                assert_eq!(ids[0].height, self.get_finalized_height().next(), "final blocks are consecutive");
                let take_block = |id: &BlockId| self.unfinalized_blocks.remove(&id.hash).expect("the block is stored");
                self.store.append_blocks(ids.iter().map(take_block).map(Arc::unwrap_or_clone).collect(), &proof);
                let last_height = self.get_finalized_height();
                self.unfinalized_blocks.retain(|_, stored| stored.block.header.height > last_height);
            }
        }
    }
}

/// The synced content of `signer/`.
#[derive(Clone, Default)]
struct SignerDirectory {
    file: Option<Vec<u8>>,
    state: Option<Vec<u8>>,
}

/// What a process starts from.
pub(super) struct RestoredFiles {
    pub(super) base: RestoredLedger,
    pub(super) proof: Option<FinalityProof>,
    /// The stored descendants of the finalized block.
    pub(super) blocks: Vec<StoredBlock>,
}

pub(crate) struct Disk {
    data: DataDirectory,
    signer: SignerDirectory,
    unsynced_records: Vec<Record>,
    /// Receives the same records, until a fault wipes or rolls back the log.
    log_files: Option<LogFiles>,
    /// The content before each fsync, if a fault may roll this disk back.
    backups: Option<Vec<(DataDirectory, SignerDirectory)>>,
    /// Number of operations that succeed before the power fails, while it is failing.
    remaining_operation_count: Option<usize>,
}

impl Disk {
    /// Returns the disk of a node after `init`.
    pub(super) fn new(genesis: &Arc<Genesis>) -> Self {
        Self {
            data: DataDirectory::new(genesis),
            signer: SignerDirectory { file: Some(encode(&SignerState::default())), state: None },
            unsynced_records: Vec::new(),
            log_files: None,
            backups: None,
            remaining_operation_count: None,
        }
    }

    pub(super) fn create_log_files(&mut self, genesis: &Genesis) {
        self.log_files = Some(LogFiles::new(genesis.compute_chain_id()));
    }

    fn write_log_files(&mut self, write_log: impl FnOnce(&mut BlockLog) -> Result<(), StorageError>) {
        self.log_files
            .as_mut()
            .map(|files| write_log(&mut files.log))
            .transpose()
            .expect("the block log accepts the write");
    }

    /// Cuts the power of the real log, and returns the number of unsynced records that it has kept.
    fn recover_log_files(&mut self, random: &mut Random) -> Option<usize> {
        let ((files, recovered), mut data) = (self.log_files.take()?.cut_power(random), self.data.clone());
        let mut kept_count = 0;
        while !data.matches_recovery(&recovered) {
            let record = self.unsynced_records.get(kept_count);
            data.apply_record(record.expect("the log recovers its synced records and a prefix of the others").clone());
            kept_count += 1;
        }
        for height in (1..=data.get_finalized_height().0).map(Height) {
            let found = files.log.get_reader().read_stored_block(height).expect("the block log is readable");
            assert!(
                data.store.read_stored_block(height).is_none_or(
                    |stored| found.is_some_and(|it| it.block == stored.block && it.batches == stored.batches)
                )
            );
        }
        self.log_files = Some(files);
        Some(kept_count)
    }

    /// Keeps the content before each later fsync, so that a fault can roll the disk back.
    pub(super) fn start_backups(&mut self) {
        self.backups = Some(Vec::new());
    }

    pub(super) fn get_store(&self) -> &MemoryStore {
        &self.data.store
    }

    pub(crate) fn get_finalized_height(&self) -> Height {
        self.data.get_finalized_height()
    }

    /// Returns whether the unfinalized block with `hash` is on disk.
    pub(crate) fn contains_block(&self, hash: &Hash) -> bool {
        self.data.unfinalized_blocks.contains_key(hash)
    }

    pub(crate) fn read_state_record(&self) -> StateRecord {
        let decode_record = |bytes: &Vec<u8>| StateRecord::decode(bytes).expect("the state record is intact");
        let mut record = StateRecord::default();
        record.add_quorums(self.data.state.iter().chain(&self.signer.state).flat_map(|it| decode_record(it).quorums));
        record
    }

    pub(crate) fn read_signer_state(&self) -> Option<SignerState> {
        self.signer.file.as_ref().map(|bytes| decode(bytes).expect("the signer file is intact"))
    }

    /// Replaces the signer file of a node that is not running.
    pub(super) fn replace_signer_state(&mut self, signer_state: &SignerState) {
        self.signer.file = Some(encode(signer_state));
    }

    /// Stores `snapshot`, and returns the height of the oldest one that the node must keep.
    pub(super) fn write_snapshot(&mut self, snapshot: &Snapshot) -> Height {
        self.data.store.write_snapshot(snapshot);
        self.data.deltas.retain(|height, _| *height > snapshot.get_header().height);
        let heights = self.data.store.list_snapshots().expect("memory is readable");
        let oldest_height = heights[heights.len().saturating_sub(RETAINED_SNAPSHOT_COUNT)];
        self.data.store.unlist_snapshots(oldest_height);
        oldest_height
    }

    pub(super) fn write_delta(&mut self, delta: &StateDelta) {
        write_delta(&mut self.data.deltas, delta);
    }

    /// Interrupts `running_jobs` at a random operation, and keeps a random prefix of the unsynced records. It may also
    /// damage a snapshot or a delta.
    pub(super) fn cut_power(&mut self, running_jobs: Vec<StorageJob>, random: &mut Random) {
        self.remaining_operation_count = Some(random.random_range(0..=4 * running_jobs.len()));
        drop(run_storage_jobs(self, running_jobs));
        self.remaining_operation_count = None;
        let kept_count = self.recover_log_files(random);
        self.unsynced_records
            .truncate(kept_count.unwrap_or_else(|| random.random_range(0..=self.unsynced_records.len())));
        self.sync_log().expect("the power is back");
        // A copy of `random` keeps the later faults of a seed independent of the number of files.
        self.data.may_be_damaged |= damage_files(&self.data.store, &mut self.data.deltas, &mut random.clone());
        // Each chunk of a download is kept, damaged or lost.
        self.data.store.edit_download(|bytes| {
            bytes[random.random_range(0..bytes.len())] ^= u8::from(random.random_bool(0.2));
            random.random_bool(0.8)
        });
    }

    /// Applies `damage` to the disk of a node that is not running.
    pub(super) fn apply_damage(&mut self, genesis: &Arc<Genesis>, damage: DiskDamage, random: &mut Random) {
        let backups = self.backups.as_deref().unwrap_or_default();
        let (files, (data, signer)) = match damage {
            DiskDamage::Wipe(files) | DiskDamage::UnboundedWipe(files) => {
                (files, (DataDirectory::new(genesis), SignerDirectory::default()))
            }
            DiskDamage::Rollback(files) | DiskDamage::UnboundedRollback(files) if !backups.is_empty() => {
                let first_index = if random.random() { backups.len().saturating_sub(10) } else { 0 };
                (files, backups[random.random_range(first_index..backups.len())].clone())
            }
            DiskDamage::Rollback(_) | DiskDamage::UnboundedRollback(_) | DiskDamage::None => return,
        };
        if files != DamagedFiles::Signer {
            (self.data, self.log_files) = (data, None);
        }
        if files != DamagedFiles::Log {
            self.signer = signer;
        }
    }

    /// Executes and archives the final blocks from the newest usable snapshot on, or from `genesis_ledger`.
    pub(super) fn restore_chain(&mut self, genesis_ledger: &Ledger) -> RestoredFiles {
        let finalized_height = self.get_finalized_height();
        let DataDirectory { ref store, ref mut deltas, may_be_damaged, ref unfinalized_blocks, .. } = self.data;
        let files = MemoryFiles { store, deltas: deltas.into(), genesis_ledger, may_be_damaged };
        let base = RestoredLedger::load(&files, &(Height(0)..=finalized_height)).expect("memory is readable");
        let mut base = base.expect("every node has the genesis state");
        base.ledger.set_max_protocol_version(genesis_ledger.get_max_protocol_version());
        let mut proof = None;
        for height in (base.get_next_height().0..=finalized_height.0).map(Height) {
            let stored = store.read_stored_block(height).expect("the blocks from the snapshot on are retained");
            let executed = base.replay_block(&stored).expect("the log continues the ledger");
            proof = store.read_proof(height).expect("memory is readable");
            let exact_proof = proof.as_ref().filter(|proof| proof.get_proven_header().height == height);
            store.archive_block(&executed, exact_proof).expect("the block continues the archive");
        }
        let mut blocks: Vec<_> = unfinalized_blocks.iter().collect();
        blocks.sort_by_key(|(_, stored)| stored.block.header.height);
        let mut connected_hashes = vec![base.ledger.get_finalized_header().compute_hash()];
        blocks.retain(|(hash, stored)| {
            let is_connected = connected_hashes.contains(&stored.block.header.parent_hash);
            connected_hashes.extend(is_connected.then_some(**hash));
            is_connected
        });
        let blocks = blocks.into_iter().map(|(_, stored)| (**stored).clone()).collect();
        RestoredFiles { base, proof, blocks }
    }

    /// Fails once the power has failed.
    fn start_operation(&mut self) -> Result<(), StorageError> {
        let Some(count) = &mut self.remaining_operation_count else { return Ok(()) };
        *count = count.checked_sub(1).ok_or_else(|| StorageError::InvalidAppend("the power has failed".into()))?;
        Ok(())
    }

    fn start_durable_operation(&mut self) -> Result<(), StorageError> {
        self.start_operation()?;
        if let Some(backups) = &mut self.backups {
            backups.push((self.data.clone(), self.signer.clone()));
        }
        Ok(())
    }

    fn append_record(&mut self, record: Record) -> Result<(), StorageError> {
        self.start_operation()?;
        self.write_log_files(|log| match &record {
            Record::Block(_, stored) => log.append_block(&stored.block, &stored.batches),
            Record::State(state) => log.append_state(state),
            Record::Finalized(ids, proof) => log.append_finalized(ids, proof),
        });
        self.unsynced_records.push(record);
        Ok(())
    }
}

impl Storage for Disk {
    /// Only a block's record makes its batches readable, and the log keeps their order.
    fn append_batches(&mut self, _: &[Arc<Batch>]) -> Result<(), StorageError> {
        self.start_operation()
    }

    fn append_block(&mut self, stored: &StoredBlock) -> Result<(), StorageError> {
        self.append_record(Record::Block(stored.block.header.compute_hash(), Arc::new(stored.clone())))
    }

    fn append_state(&mut self, state: &[u8]) -> Result<(), StorageError> {
        self.append_record(Record::State(state.to_vec()))
    }

    fn append_finalized(&mut self, ids: &[BlockId], proof: &FinalityProof) -> Result<(), StorageError> {
        self.append_record(Record::Finalized(ids.to_vec(), Box::new(proof.clone())))
    }

    fn sync_log(&mut self) -> Result<(), StorageError> {
        self.start_durable_operation()?;
        self.write_log_files(BlockLog::sync);
        for record in self.unsynced_records.drain(..) {
            if let Record::State(state) = &record {
                self.signer.state = Some(state.clone());
            }
            self.data.apply_record(record);
        }
        Ok(())
    }

    fn reset_log(&mut self, stored: &StoredBlock, proof: &FinalityProof) -> Result<(), StorageError> {
        self.sync_log()?;
        self.write_log_files(|log| log.reset(&stored.block, &stored.batches, proof));
        self.data.store.reset_blocks(stored.clone(), proof);
        self.data.unfinalized_blocks.clear();
        Ok(())
    }

    fn prune_log(&mut self, first_required_height: Height) -> Result<(), StorageError> {
        self.start_operation()?;
        let first_height = first_required_height.min(self.get_finalized_height()).0.saturating_sub(RETENTION_MARGIN);
        self.data.store.prune_blocks(Height(first_height));
        Ok(())
    }

    fn write_signer_file(&mut self, content: &[u8]) -> Result<(), StorageError> {
        self.start_durable_operation()?;
        self.signer.file = Some(content.to_vec());
        Ok(())
    }
}
