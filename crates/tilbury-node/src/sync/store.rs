//! The data directory as a [`SyncStore`].

use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use tilbury_ledger::{Ledger, SnapshotError};
use tilbury_storage::{EarlierBlockWriter, StoredBlock, TermElection, TermRecord};
use tilbury_sync::{StoreResult, SyncStore, VerifiedSnapshot};
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::{AncestryProof, Block, FinalityProof, Genesis, Header, Height, Term};

use super::snapshot_loader::SnapshotLoader;
use crate::{ChainStores, ChainWriter, ReceiptExport};

pub(super) struct DiskStore {
    genesis: Arc<Genesis>,
    stores: ChainStores,
    earlier_writer: Arc<Mutex<EarlierBlockWriter>>,
    export_receipts: Option<ReceiptExport>,
    /// Whether a download builds the ledger. Otherwise it only verifies the file.
    builds_ledger: bool,
    download: Mutex<Option<SnapshotLoader>>,
}

impl DiskStore {
    pub(super) fn new(genesis: Arc<Genesis>, writer: &ChainWriter, export_receipts: Option<ReceiptExport>) -> Self {
        let (stores, earlier_writer) =
            (writer.stores.clone(), Arc::new(Mutex::new(writer.log.create_earlier_writer())));
        Self { genesis, stores, earlier_writer, export_receipts, builds_ledger: false, download: Mutex::default() }
    }

    pub(super) fn create_ledger_loader(&self) -> Self {
        Self {
            genesis: self.genesis.clone(),
            stores: self.stores.clone(),
            earlier_writer: self.earlier_writer.clone(),
            export_receipts: self.export_receipts.clone(),
            builds_ledger: true,
            download: Mutex::default(),
        }
    }

    /// Opens the published snapshot for `trusted` now, so that no pruning can remove it before it is loaded.
    fn open_snapshot(&self, trusted: Header) -> StoreResult<Result<VerifiedSnapshot, SnapshotError>> {
        let Some(mut reader) = self.stores.snapshots.open_reader(trusted.height)? else {
            return Ok(Err(SnapshotError::Read("newer snapshots have replaced the file".into())));
        };
        let genesis = self.genesis.clone();
        let load_ledger = Box::new(move || Ledger::from_snapshot(&genesis, &mut reader, &trusted));
        Ok(Ok(VerifiedSnapshot { load_ledger }))
    }
}

impl SyncStore for DiskStore {
    fn get_retained_range(&self) -> Option<RangeInclusive<Height>> {
        self.stores.blocks.get_retained_range()
    }

    fn get_missing_range(&self) -> Option<RangeInclusive<Height>> {
        self.stores.blocks.get_missing_range()
    }

    fn prepend_blocks(&self, blocks: &[StoredBlock], proof: &FinalityProof) -> StoreResult<()> {
        self.earlier_writer.lock().prepend_blocks(blocks, proof)
    }

    fn read_receipt_page(&self, first_height: Height, first_index: u32) -> StoreResult<Option<Vec<u8>>> {
        self.export_receipts.as_ref().map(|export_receipts| export_receipts(first_height, first_index)).transpose()
    }

    fn read_block(&self, height: Height) -> StoreResult<Option<Block>> {
        self.stores.blocks.read_block(height)
    }

    fn read_batch_bytes(
        &self,
        height: Height,
        first_index: usize,
        max_size: usize,
    ) -> StoreResult<Option<Vec<Vec<u8>>>> {
        self.stores.blocks.read_batch_bytes(height, first_index, max_size)
    }

    fn read_proof(&self, height: Height) -> StoreResult<Option<FinalityProof>> {
        self.stores.blocks.read_proof(height)
    }

    fn find_header_gap(&self, height: Height) -> StoreResult<Option<RangeInclusive<Height>>> {
        self.stores.history.find_gap(height)
    }

    fn read_headers(&self, heights: RangeInclusive<Height>) -> StoreResult<Option<(MerkleFrontier, Vec<Header>)>> {
        self.stores.history.read_headers(heights)
    }

    fn read_header(&self, height: Height) -> StoreResult<Option<Header>> {
        self.stores.history.read_header(height)
    }

    fn build_ancestry_proof(&self, height: Height, descendant_height: Height) -> StoreResult<Option<AncestryProof>> {
        self.stores.history.build_ancestry_proof(height, descendant_height)
    }

    fn find_term_gap(&self, term: Term) -> StoreResult<Option<RangeInclusive<Term>>> {
        self.stores.terms.find_gap(term)
    }

    fn read_election(&self, term: Term) -> StoreResult<Option<TermElection>> {
        self.stores.terms.read_election(term)
    }

    fn read_term(&self, term: Term) -> StoreResult<Option<TermRecord>> {
        self.stores.terms.read_record(term)
    }

    fn list_snapshots(&self) -> StoreResult<Vec<Height>> {
        self.stores.snapshots.list_heights()
    }

    fn get_snapshot_size(&self, height: Height) -> StoreResult<Option<u64>> {
        Ok(self.stores.snapshots.open_shared_reader(height)?.map(|reader| reader.get_size()))
    }

    fn read_snapshot_chunk(&self, height: Height, index: u64) -> StoreResult<Option<Vec<u8>>> {
        self.stores.snapshots.open_shared_reader(height)?.map_or(Ok(None), |reader| reader.read_chunk(index))
    }

    fn insert_headers(&self, frontier: &MerkleFrontier, headers: &[Header]) -> StoreResult<()> {
        self.stores.history.insert_headers(frontier, headers)
    }

    fn insert_terms(&self, first_term: Term, records: &[TermRecord]) -> StoreResult<()> {
        self.stores.terms.insert_records(first_term, records)
    }

    fn begin_snapshot(&self, trusted: &Header) -> StoreResult<()> {
        self.discard_snapshot();
        let writer = self.stores.snapshots.create_writer(trusted.height)?;
        *self.download.lock() =
            Some(SnapshotLoader::start(self.genesis.clone(), trusted.clone(), writer, self.builds_ledger)?);
        Ok(())
    }

    fn append_snapshot(&self, bytes: Vec<u8>) -> StoreResult<Result<(), SnapshotError>> {
        self.download.lock().as_mut().expect("a download has begun").append_bytes(bytes)
    }

    fn finish_snapshot(&self) -> StoreResult<Result<VerifiedSnapshot, SnapshotError>> {
        let loader = self.download.lock().take().expect("a download has begun");
        let trusted = loader.trusted.clone();
        match loader.finish()?.transpose() {
            Some(result) => Ok(result.map(Into::into)),
            None => self.open_snapshot(trusted),
        }
    }

    fn discard_snapshot(&self) {
        self.download.lock().take();
    }
}
