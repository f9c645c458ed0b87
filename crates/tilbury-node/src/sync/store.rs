//! The data directory as a [`SyncStore`].

use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use tilbury_storage::{EarlierBlockWriter, StoredBlock, TermElection, TermRecord};
use tilbury_sync::{StoreResult, SyncStore, VerifiedSnapshot};
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::{AncestryProof, Block, FinalityProof, Genesis, Hash, Header, Height, Term};

use super::snapshot_download::SnapshotDownload;
use crate::{ChainStores, ChainWriter, ReceiptExport};

pub(super) struct DiskStore {
    genesis: Arc<Genesis>,
    stores: ChainStores,
    earlier_writer: Arc<Mutex<EarlierBlockWriter>>,
    export_receipts: Option<ReceiptExport>,
    /// Whether a download builds the ledger. Otherwise the node has one, which it drops first.
    builds_ledger: bool,
    download: Mutex<Option<SnapshotDownload>>,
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
}

impl SyncStore for DiskStore {
    fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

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
        self.stores.snapshots.list_served_heights()
    }

    fn get_snapshot_size(&self, height: Height) -> StoreResult<Option<u64>> {
        self.stores.snapshots.read_served_size(height)
    }

    fn read_snapshot_chunk(&self, height: Height, id: &Hash) -> StoreResult<Option<Vec<u8>>> {
        self.stores.snapshots.open_shared_reader(height)?.map_or(Ok(None), |reader| reader.read_chunk(id))
    }

    fn insert_headers(&self, frontier: &MerkleFrontier, headers: &[Header]) -> StoreResult<()> {
        self.stores.history.insert_headers(frontier, headers)
    }

    fn insert_terms(&self, first_term: Term, records: &[TermRecord]) -> StoreResult<()> {
        self.stores.terms.insert_records(first_term, records)
    }

    fn list_downloads(&self) -> StoreResult<Vec<Height>> {
        self.stores.snapshots.list_download_heights()
    }

    fn open_download(&self, trusted: &Header) -> StoreResult<Vec<Hash>> {
        let mut slot = self.download.lock();
        let download = match slot.take().filter(|download| download.trusted == *trusted) {
            Some(download) => download,
            None => SnapshotDownload::open(
                self.genesis.clone(),
                trusted.clone(),
                &self.stores.snapshots,
                self.builds_ledger,
            )?,
        };
        Ok(slot.insert(download).writer.list_chunk_ids())
    }

    fn read_downloaded_chunk(&self, id: &Hash) -> StoreResult<Option<Vec<u8>>> {
        let reader = self.download.lock().as_ref().map(|download| download.writer.create_reader());
        reader.map_or(Ok(None), |reader| reader.read_chunk(id))
    }

    fn append_chunk(&self, height: Height, id: Hash, bytes: Vec<u8>) -> StoreResult<()> {
        let mut slot = self.download.lock();
        let download = slot.as_mut().filter(|download| download.trusted.height == height);
        download.map_or(Ok(()), |download| download.append_chunk(id, &bytes))
    }

    fn finish_download(&self) -> StoreResult<Option<VerifiedSnapshot>> {
        self.download.lock().take().expect("a download is open").finish()
    }
}
