//! A [`SyncStore`] in memory, for tests and simulations.

use std::collections::BTreeMap;
use std::ops::{RangeBounds, RangeInclusive};
use std::sync::Arc;

use parking_lot::RwLock;
use tilbury_ledger::{ExecutedBlock, Ledger, Snapshot, SnapshotError};
use tilbury_storage::{StorageError, StoredBlock, TermElection, TermRecord, collect_frontier};
use tilbury_types::merkle::{MerkleFrontier, build_path, hash_history_leaf};
use tilbury_types::{AncestryProof, Block, FinalityProof, Genesis, Hash, Header, Height, Term};

use crate::archiving::derive_term_records;
use crate::store::{StoreResult, SyncStore, VerifiedSnapshot};

/// The chunks of a snapshot, by ID.
type Chunks = BTreeMap<Hash, Arc<[u8]>>;

#[derive(Clone, Debug, Default)]
struct Content {
    blocks: BTreeMap<Height, Arc<StoredBlock>>,
    proofs: BTreeMap<Height, Arc<FinalityProof>>,
    headers: BTreeMap<Height, Header>,
    /// The nodes of the history tree, by level and index.
    nodes: BTreeMap<(u32, u64), Hash>,
    terms: BTreeMap<Term, TermRecord>,
    snapshots: BTreeMap<Height, Chunks>,
    first_listed_snapshot_height: Height,
    download: Option<(Header, Chunks)>,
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
        let mut content = Content::default();
        content.insert_headers(MerkleFrontier::default(), std::slice::from_ref(&header)).expect("the store is empty");
        content.insert_term(Term(0), &TermRecord { election, root: Some(header), signatures: Vec::new() });
        Self { genesis, content: RwLock::new(content) }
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
        let (parameters, height, mut content) = (&self.genesis.parameters, block.id.height, self.content.write());
        let gap_error = |item_name, found| StorageError::InvalidAppend(format!("{item_name} {found} follows a gap"));
        let is_continued = content.headers.contains_key(&height) || content.headers.contains_key(&Height(height.0 - 1));
        let frontier =
            content.read_frontier(height).filter(|_| is_continued).ok_or_else(|| gap_error("header", height.0))?;
        content.insert_headers(frontier, std::slice::from_ref(&block.header))?;
        for (term, record) in derive_term_records(parameters, block, proof) {
            if !content.terms.contains_key(&term) && !content.terms.contains_key(&Term(term.0 - 1)) {
                return Err(gap_error("term", term.0));
            }
            content.insert_term(term, &record);
        }
        Ok(())
    }

    /// Stores `snapshot`. Only [`Self::prune_blocks`] removes it.
    pub fn write_snapshot(&self, snapshot: &Snapshot) {
        let mut chunks = Chunks::new();
        let insert_chunk = |id, bytes: &[u8]| {
            chunks.insert(id, bytes.into());
            Ok(())
        };
        snapshot.write_chunks(insert_chunk).expect("a map accepts every chunk");
        self.content.write().snapshots.insert(snapshot.get_header().height, chunks);
    }

    /// Returns the ledger of the stored snapshot for `trusted`.
    ///
    /// # Errors
    /// Returns [`SnapshotError`] if that snapshot is missing or damaged.
    pub fn load_snapshot(&self, trusted: &Header) -> Result<Ledger, SnapshotError> {
        let read_chunk = |id: &Hash| {
            self.read_snapshot_chunk(trusted.height, id).ok().flatten().ok_or(std::io::ErrorKind::NotFound.into())
        };
        Ledger::from_chunks(&self.genesis, &read_chunk, trusted)
    }

    /// Passes each chunk of the unfinished download to `edit_chunk`, as a power failure or a faulty disk may. It is kept if that
    /// returns `true`.
    pub fn edit_download(&self, mut edit_chunk: impl FnMut(&mut [u8]) -> bool) {
        if let Some((_, chunks)) = &mut self.content.write().download {
            chunks.retain(|_, bytes| edit_chunk(Arc::make_mut(bytes)));
        }
    }

    /// Passes the snapshots, by height, to `edit_files`.
    pub fn edit_snapshots<T>(&self, edit_files: impl FnOnce(&mut BTreeMap<Height, Chunks>) -> T) -> T {
        edit_files(&mut self.content.write().snapshots)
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

    /// Keeps only the headers at `heights` and the terms in `terms`, as pruning or a power failure may.
    pub fn retain_history(&self, heights: impl RangeBounds<Height>, terms: impl RangeBounds<Term>) {
        let mut content = self.content.write();
        content.headers.retain(|height, _| heights.contains(height));
        content.terms.retain(|term, _| terms.contains(term));
    }
}

impl Content {
    fn read_frontier(&self, height: Height) -> Option<MerkleFrontier> {
        collect_frontier(height, |level, index| self.nodes.get(&(level, index)).copied().ok_or(())).ok()
    }

    fn insert_headers(&mut self, mut frontier: MerkleFrontier, headers: &[Header]) -> StoreResult<()> {
        let leaf_count = frontier.get_leaf_count();
        let levels = (0..u64::BITS).rev().filter(|level| leaf_count >> level & 1 == 1);
        self.nodes
            .extend(levels.map(|level| (level, (leaf_count >> level) - 1)).zip(frontier.get_peaks().iter().copied()));
        for header in headers {
            if self.headers.entry(header.height).or_insert_with(|| header.clone()) != header {
                return Err(StorageError::InvalidAppend(format!(
                    "header {} conflicts with the history",
                    header.height
                )));
            }
            let mut level = 0;
            frontier.append_and_visit(hash_history_leaf(&header.compute_hash()), |node| {
                self.nodes.insert((level, header.height.0 >> level), *node);
                level += 1;
            });
        }
        Ok(())
    }

    fn insert_term(&mut self, term: Term, record: &TermRecord) {
        let stored = self.terms.entry(term).or_insert_with(|| record.clone());
        stored.election.handoff = stored.election.handoff.take().or_else(|| record.election.handoff.clone());
        stored.root = stored.root.take().or_else(|| record.root.clone());
        for entry in &record.signatures {
            if stored.signatures.iter().all(|(vote_key, _)| *vote_key != entry.0) {
                stored.signatures.push(*entry);
            }
        }
    }
}

/// Returns the highest range of indexes up to `last_index` that are not stored.
fn find_gap(last_index: u64, is_stored: impl Fn(u64) -> bool) -> Option<(u64, u64)> {
    let end = (0..=last_index).rfind(|index| !is_stored(*index))?;
    Some(((0..end).rfind(|index| is_stored(*index)).map_or(0, |index| index + 1), end))
}

impl SyncStore for MemoryStore {
    fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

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

    fn find_header_gap(&self, height: Height) -> StoreResult<Option<RangeInclusive<Height>>> {
        let headers = &self.content.read().headers;
        Ok(find_gap(height.0, |index| headers.contains_key(&Height(index))).map(|gap| Height(gap.0)..=Height(gap.1)))
    }

    fn read_headers(&self, heights: RangeInclusive<Height>) -> StoreResult<Option<(MerkleFrontier, Vec<Header>)>> {
        let content = self.content.read();
        let headers = (heights.start().0..=heights.end().0).map(|height| content.headers.get(&Height(height)).cloned());
        Ok(content.read_frontier(*heights.start()).zip(headers.collect()))
    }

    fn read_header(&self, height: Height) -> StoreResult<Option<Header>> {
        Ok(self.content.read().headers.get(&height).cloned())
    }

    fn build_ancestry_proof(&self, height: Height, descendant_height: Height) -> StoreResult<Option<AncestryProof>> {
        let content = self.content.read();
        let Some(header) = content.headers.get(&height).filter(|_| height < descendant_height) else { return Ok(None) };
        let path = build_path(height.0, descendant_height.0, |level, index| {
            content.nodes.get(&(level, index)).copied().ok_or(())
        });
        Ok(path.ok().map(|path| AncestryProof { header: header.clone(), path }))
    }

    fn find_term_gap(&self, term: Term) -> StoreResult<Option<RangeInclusive<Term>>> {
        let terms = &self.content.read().terms;
        let is_complete = |index| {
            terms.get(&Term(index)).is_some_and(|record| record.root.is_some())
                && terms.get(&Term(index).next()).is_some_and(|record| record.election.handoff.is_some())
        };
        Ok(find_gap(term.0, is_complete).map(|gap| Term(gap.0)..=Term(gap.1)))
    }

    fn read_election(&self, term: Term) -> StoreResult<Option<TermElection>> {
        Ok(self.content.read().terms.get(&term).map(|record| record.election.clone()))
    }

    fn read_term(&self, term: Term) -> StoreResult<Option<TermRecord>> {
        Ok(self.content.read().terms.get(&term).cloned())
    }

    fn list_snapshots(&self) -> StoreResult<Vec<Height>> {
        let content = self.content.read();
        Ok(content.snapshots.range(content.first_listed_snapshot_height..).map(|(height, _)| *height).collect())
    }

    fn get_snapshot_size(&self, height: Height) -> StoreResult<Option<u64>> {
        Ok(self
            .content
            .read()
            .snapshots
            .get(&height)
            .map(|chunks| chunks.values().map(|bytes| bytes.len() as u64).sum()))
    }

    fn read_snapshot_chunk(&self, height: Height, id: &Hash) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.content.read().snapshots.get(&height).and_then(|chunks| Some(chunks.get(id)?.to_vec())))
    }

    fn insert_headers(&self, frontier: &MerkleFrontier, headers: &[Header]) -> StoreResult<()> {
        self.content.write().insert_headers(frontier.clone(), headers)
    }

    fn insert_terms(&self, first_term: Term, records: &[TermRecord]) -> StoreResult<()> {
        let mut content = self.content.write();
        (first_term.0..).zip(records).for_each(|(term, record)| content.insert_term(Term(term), record));
        Ok(())
    }

    fn list_downloads(&self) -> StoreResult<Vec<Height>> {
        Ok(self.content.read().download.iter().map(|(header, _)| header.height).collect())
    }

    fn open_download(&self, trusted: &Header) -> StoreResult<Vec<Hash>> {
        let download = &mut self.content.write().download;
        download.take_if(|(header, _)| header != trusted);
        Ok(download.get_or_insert_with(|| (trusted.clone(), Chunks::new())).1.keys().copied().collect())
    }

    fn read_downloaded_chunk(&self, id: &Hash) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.content.read().download.as_ref().and_then(|(_, chunks)| Some(chunks.get(id)?.to_vec())))
    }

    fn append_chunk(&self, height: Height, id: Hash, bytes: Vec<u8>) -> StoreResult<()> {
        if let Some((_, chunks)) = self.content.write().download.as_mut().filter(|(header, _)| header.height == height)
        {
            chunks.insert(id, bytes.into());
        }
        Ok(())
    }

    fn finish_download(&self) -> StoreResult<Option<VerifiedSnapshot>> {
        let (trusted, chunks) = self.content.write().download.take().expect("a download is open");
        self.content.write().snapshots.insert(trusted.height, chunks);
        let to_error = |error| StorageError::InvalidAppend(format!("the verified chunks do not load: {error}"));
        Ok(Some(self.load_snapshot(&trusted).map_err(to_error)?.into()))
    }
}
