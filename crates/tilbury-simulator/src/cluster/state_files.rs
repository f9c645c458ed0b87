//! A node's snapshots and deltas as the node's own restore code reads them, and the faults that they can have.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tilbury_ledger::{Ledger, SnapshotError, StateDelta};
use tilbury_replica::{ChunkFile, LoadError, StateFiles, StateLoad};
use tilbury_storage::StorageError;
use tilbury_sync::{MemoryStore, SyncStore};
use tilbury_types::{Hash, Header, Height};

use crate::Random;

type Chunks = BTreeMap<Hash, Arc<[u8]>>;
/// Snapshots or deltas, by height.
pub(super) type ChunkFiles = BTreeMap<Height, Chunks>;

pub(super) fn write_delta(deltas: &mut ChunkFiles, delta: &StateDelta) {
    let chunks = deltas.entry(delta.get_header().height).insert_entry(Chunks::new()).into_mut();
    let insert_chunk = |id, bytes: &[u8]| {
        chunks.insert(id, bytes.into());
        Ok(())
    };
    delta.write_chunks(insert_chunk).expect("a map accepts every chunk");
}

/// Makes the file at `height` missing, torn, wrong in one bit, or a copy of an older file. No checksum shows it.
fn damage_file(files: &mut ChunkFiles, height: Height, random: &mut Random) {
    let mut chunks = files.remove(&height).expect("the file exists");
    let id = *chunks.keys().choose(random).expect("a file has a chunk");
    let (mut bytes, older_file) = (chunks[&id].to_vec(), files.range(..height).next_back());
    let offset = random.random_range(..bytes.len());
    match (random.random_range(0..5), older_file) {
        (0, _) => return,
        (1, Some((_, older_chunks))) => return drop(files.insert(height, older_chunks.clone())),
        (2, _) => bytes.truncate(offset.max(1)),
        (3, _) => bytes[offset..].fill(0),
        _ => bytes[offset] ^= 1 << random.random_range(0..8),
    }
    chunks.insert(id, bytes.into());
    files.insert(height, chunks);
}

/// May damage one delta, and the newest snapshot if the log reaches back to another intact state. Returns whether it has.
pub(super) fn damage_files(store: &MemoryStore, deltas: &mut ChunkFiles, random: &mut Random) -> bool {
    let delta_height = deltas.keys().copied().choose(random).filter(|_| random.random());
    delta_height.into_iter().for_each(|height| damage_file(deltas, height, random));
    let mut heights = [vec![Height(1)], store.list_snapshots().expect("memory is readable")].concat();
    heights.retain(|height| store.read_stored_block(*height).is_some());
    // Earlier damage goes unnoticed if a delta replaces the damaged account, because these files have no checksums.
    let is_intact = |height| {
        let stored = store.read_stored_block(height).expect("the log has the block");
        height == Height(1) || store.load_snapshot(&stored.block.header).is_ok()
    };
    if let [.., older_height, height] = heights[..]
        && random.random_ratio(1, 4)
        && is_intact(older_height)
    {
        store.edit_snapshots(|snapshots| damage_file(snapshots, height, random));
        return true;
    }
    delta_height.is_some()
}

struct MemoryFile(Chunks);

impl ChunkFile for MemoryFile {
    fn read_chunk(&self, id: &Hash) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.0.get(id).map(|bytes| bytes.to_vec()))
    }

    fn get_size(&self) -> u64 {
        self.0.values().map(|bytes| bytes.len() as u64).sum()
    }
}

fn open_file(files: &ChunkFiles, height: Height) -> Option<Arc<dyn ChunkFile>> {
    Some(Arc::new(MemoryFile(files.get(&height)?.clone())))
}

pub(super) struct MemoryFiles<'a> {
    pub(super) store: &'a MemoryStore,
    pub(super) deltas: RefCell<&'a mut ChunkFiles>,
    pub(super) genesis_ledger: &'a Ledger,
    pub(super) may_be_damaged: bool,
}

impl StateFiles for MemoryFiles<'_> {
    type Error = StorageError;

    fn read_header(&self, height: Height) -> Result<Option<Header>, StorageError> {
        Ok(self.store.read_block(height)?.map(|block| block.header))
    }

    fn list_snapshots(&self) -> Result<Vec<Height>, StorageError> {
        self.store.list_snapshots()
    }

    fn open_snapshot(&self, height: Height) -> Result<Option<Arc<dyn ChunkFile>>, StorageError> {
        Ok(self.store.edit_snapshots(|snapshots| open_file(snapshots, height)))
    }

    fn discard_snapshot(&self, height: Height, _: &SnapshotError) -> Result<(), StorageError> {
        self.store.edit_snapshots(|snapshots| snapshots.remove(&height));
        Ok(())
    }

    fn list_deltas(&self) -> Result<Vec<Height>, StorageError> {
        Ok(self.deltas.borrow().keys().copied().collect())
    }

    fn open_delta(&self, height: Height) -> Result<Option<Arc<dyn ChunkFile>>, StorageError> {
        Ok(open_file(&self.deltas.borrow(), height))
    }

    fn remove_delta(&self, height: Height) -> Result<(), StorageError> {
        self.deltas.borrow_mut().remove(&height);
        Ok(())
    }

    fn run_load(&self, load: StateLoad) -> Result<Result<Ledger, LoadError>, StorageError> {
        let result = load.load_ledger(self.store.get_genesis());
        assert!(result.is_ok() || self.may_be_damaged, "intact files do not load: {:?}", result.err());
        Ok(result)
    }

    fn has_genesis(&self) -> bool {
        true
    }

    fn load_genesis(&self) -> Result<Option<Ledger>, StorageError> {
        Ok(Some(self.genesis_ledger.clone()))
    }
}
