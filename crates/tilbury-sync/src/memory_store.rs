//! A [`SyncStore`] in memory, for tests and simulations.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::RwLock;
use tilbury_ledger::{ExecutedBlock, Ledger, Snapshot, SnapshotError};
use tilbury_storage::{SNAPSHOT_CHUNK_SIZE, StorageError, StoredBlock, TermElection, TermRecord};
use tilbury_types::merkle::{MerkleTree, hash_history_leaf};
use tilbury_types::{AncestryProof, Block, FinalityProof, Genesis, Header, Height, Term};

use crate::archiving::derive_term_records;
use crate::store::{StoreResult, SyncStore};

#[derive(Clone, Debug, Default)]
struct Content {
    blocks: BTreeMap<Height, Arc<StoredBlock>>,
    proofs: BTreeMap<Height, Arc<FinalityProof>>,
    headers: Vec<Header>,
    terms: Vec<TermRecord>,
    snapshots: BTreeMap<Height, Arc<Vec<u8>>>,
    first_listed_snapshot_height: Height,
    download: Option<(Header, Vec<u8>)>,
}

/// A finalized chain in memory. A clone is independent of its original.
#[derive(Debug)]
pub struct MemoryStore {
    genesis: Arc<Genesis>,
    content: RwLock<Content>,
}

impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        Self { genesis: self.genesis.clone(), content: RwLock::new(self.content.read().clone()) }
    }
}

impl MemoryStore {
    /// Creates the store of a new node.
    ///
    /// # Panics
    /// Panics if the first set of `genesis` is invalid.
    pub fn new(genesis: Arc<Genesis>) -> Self {
        let seats = genesis.build_validator_set().expect("the genesis is valid").get_seats().to_vec();
        let (header, election) = (genesis.build_header(), TermElection { seats, handoff: None });
        let terms = vec![TermRecord { election, root: Some(header.clone()), signatures: Vec::new() }];
        Self { genesis, content: RwLock::new(Content { headers: vec![header], terms, ..Content::default() }) }
    }

    /// Stores consecutive final `blocks`, except those that are stored already, and the `proof` of the last.
    pub fn append_blocks(&self, blocks: Vec<StoredBlock>, proof: &FinalityProof) {
        let mut content = self.content.write();
        for stored in blocks {
            content.blocks.entry(stored.block.header.height).or_insert_with(|| Arc::new(stored));
        }
        content.proofs.entry(proof.get_proven_header().height).or_insert_with(|| Arc::new(proof.clone()));
    }

    /// Replaces all blocks with the final block of a snapshot.
    pub fn reset_blocks(&self, stored: StoredBlock, proof: &FinalityProof) {
        self.prune_blocks(stored.block.header.height);
        self.append_blocks(vec![stored], proof);
    }

    /// Returns the block at `height` with its batches.
    pub fn read_stored_block(&self, height: Height) -> Option<StoredBlock> {
        self.content.read().blocks.get(&height).map(|stored| StoredBlock::clone(stored))
    }

    /// Records the header and [`derive_term_records`] of the final `block`. Repeating a block has no effect.
    ///
    /// # Errors
    /// Returns [`StorageError`] if it does not continue the headers and terms.
    pub fn archive_block(&self, block: &ExecutedBlock, proof: Option<&FinalityProof>) -> StoreResult<()> {
        let election_count = self.content.read().terms.len() as u64;
        let terms = derive_term_records(&self.genesis.parameters, block, proof, election_count);
        self.append_history(std::slice::from_ref(&block.header), &terms)
    }

    /// Stores `snapshot`. Only [`Self::prune_blocks`] removes it.
    pub fn write_snapshot(&self, snapshot: &Snapshot) {
        let mut bytes = Vec::new();
        snapshot.write_to(&mut bytes).expect("a vector accepts every write");
        self.content.write().snapshots.insert(snapshot.get_header().height, Arc::new(bytes));
    }

    /// Stops listing the snapshots below `first_height`. They stay readable, as an open file does after its removal.
    pub fn unlist_snapshots(&self, first_height: Height) {
        self.content.write().first_listed_snapshot_height = first_height;
    }

    /// Removes the blocks and the snapshots below `first_height`.
    pub fn prune_blocks(&self, first_height: Height) {
        let content = &mut *self.content.write();
        content.blocks = content.blocks.split_off(&first_height);
        content.proofs = content.proofs.split_off(&first_height);
        content.snapshots = content.snapshots.split_off(&first_height);
    }

    /// Keeps the first `header_count` headers and the first `term_count` terms, as a power failure may.
    pub fn truncate_history(&self, header_count: usize, term_count: usize) {
        let mut content = self.content.write();
        content.headers.truncate(header_count);
        content.terms.truncate(term_count);
    }
}

/// Returns item `index` of `items`, which is `item` if that is the next one.
fn append_item<'a, T: Clone>(
    item_name: &'static str,
    items: &'a mut Vec<T>,
    index: u64,
    item: &T,
) -> StoreResult<&'a mut T> {
    let expected = items.len() as u64;
    items.extend((index == expected).then(|| item.clone()));
    items.get_mut(index as usize).ok_or(StorageError::Gap { item_name, found: index, expected })
}

impl SyncStore for MemoryStore {
    fn get_retained_range(&self) -> Option<RangeInclusive<Height>> {
        let content = self.content.read();
        Some(*content.blocks.first_key_value()?.0..=*content.proofs.last_key_value()?.0)
    }

    fn read_block(&self, height: Height) -> StoreResult<Option<Block>> {
        Ok(self.content.read().blocks.get(&height).map(|stored| stored.block.clone()))
    }

    fn read_batch_bytes(
        &self,
        height: Height,
        first_index: usize,
        max_size: usize,
    ) -> StoreResult<Option<Vec<Vec<u8>>>> {
        let Some(stored) = self.content.read().blocks.get(&height).cloned() else { return Ok(None) };
        let mut total_size = 0;
        let encodings = stored.batches.iter().skip(first_index).map(|batch| batch.as_bytes().to_vec());
        let has_room = |bytes: &Vec<u8>| {
            total_size += bytes.len();
            total_size <= max_size.max(bytes.len())
        };
        Ok(Some(encodings.take_while(has_room).collect()))
    }

    fn read_proof(&self, height: Height) -> StoreResult<Option<FinalityProof>> {
        let content = self.content.read();
        let entry = content.proofs.range(height..).next().filter(|_| content.blocks.contains_key(&height));
        Ok(entry.map(|(_, proof)| FinalityProof::clone(proof)))
    }

    fn get_header_count(&self) -> u64 {
        self.content.read().headers.len() as u64
    }

    fn read_header(&self, height: Height) -> StoreResult<Option<Header>> {
        Ok(self.content.read().headers.get(height.0 as usize).cloned())
    }

    fn build_ancestry_proof(&self, height: Height, descendant_height: Height) -> StoreResult<Option<AncestryProof>> {
        let content = self.content.read();
        let ancestors = content.headers.get(..descendant_height.0 as usize).unwrap_or_default();
        Ok(ancestors.get(height.0 as usize).map(|header| {
            let leaves = ancestors.iter().map(|ancestor| hash_history_leaf(&ancestor.compute_hash())).collect();
            AncestryProof { header: header.clone(), path: MerkleTree::new(leaves).build_path(height.0) }
        }))
    }

    fn get_root_count(&self) -> u64 {
        self.content.read().terms.partition_point(|record| record.root.is_some()) as u64
    }

    fn read_term(&self, term: Term) -> StoreResult<Option<TermRecord>> {
        Ok(self.content.read().terms.get(term.0 as usize).cloned())
    }

    fn list_snapshots(&self) -> StoreResult<Vec<Height>> {
        let content = self.content.read();
        Ok(content.snapshots.range(content.first_listed_snapshot_height..).map(|(height, _)| *height).collect())
    }

    fn get_snapshot_size(&self, height: Height) -> StoreResult<Option<u64>> {
        Ok(self.content.read().snapshots.get(&height).map(|bytes| bytes.len() as u64))
    }

    fn read_snapshot_chunk(&self, height: Height, index: u64) -> StoreResult<Option<Vec<u8>>> {
        let bytes = self.content.read().snapshots.get(&height).cloned();
        Ok(bytes.and_then(|bytes| bytes.chunks(SNAPSHOT_CHUNK_SIZE).nth(index as usize).map(<[u8]>::to_vec)))
    }

    fn append_history(&self, headers: &[Header], terms: &[(Term, TermRecord)]) -> StoreResult<()> {
        let mut content = self.content.write();
        for header in headers {
            if append_item("header", &mut content.headers, header.height.0, header)? != header {
                return Err(StorageError::InvalidAppend(format!(
                    "header {} conflicts with the history",
                    header.height
                )));
            }
        }
        for (term, record) in terms {
            let stored = append_item("term", &mut content.terms, term.0, record)?;
            stored.root = stored.root.take().or_else(|| record.root.clone());
            for entry in &record.signatures {
                if stored.signatures.iter().all(|(vote_key, _)| *vote_key != entry.0) {
                    stored.signatures.push(*entry);
                }
            }
        }
        Ok(())
    }

    fn begin_snapshot(&self, trusted: &Header) -> StoreResult<()> {
        self.content.write().download = Some((trusted.clone(), Vec::new()));
        Ok(())
    }

    fn append_snapshot(&self, bytes: Vec<u8>) -> StoreResult<Result<(), SnapshotError>> {
        self.content.write().download.as_mut().expect("a download has begun").1.extend(bytes);
        Ok(Ok(()))
    }

    fn finish_snapshot(&self) -> StoreResult<Result<Ledger, SnapshotError>> {
        let mut content = self.content.write();
        let (trusted, bytes) = content.download.take().expect("a download has begun");
        let result = Ledger::from_snapshot(&self.genesis, bytes.as_slice(), &trusted);
        content.snapshots.extend(result.is_ok().then(|| (trusted.height, Arc::new(bytes))));
        Ok(result)
    }

    fn discard_snapshot(&self) {
        self.content.write().download = None;
    }
}
