//! Input: an object of an archived segment of receipts, and a patch of that object.

#![no_main]

use std::sync::{Arc, LazyLock};

use futures_executor::block_on;
use object_store::memory::InMemory;
use tilbury_archive::{Archive, Coverage, ReceiptSearch, ReceiptSegmentWriter, Series, Span};
use tilbury_fuzz::{CHAIN, patch_object};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{Address, Amount, Header, Receipt, ReceiptDetail, ResultCode, TransactionId};

const SEGMENT: Span = Span { level: 0, number: 0 };
const RECEIPT: Receipt = Receipt {
    id: TransactionId([1; 32]),
    sender: Address([2; 32]),
    outgoing_sequence: 1,
    fee: Amount(1),
    code: ResultCode::SUCCESS,
    detail: ReceiptDetail::Staking,
};

/// The objects and headers of a segment whose first block has `RECEIPT`.
static ORIGINAL: LazyLock<(Arc<InMemory>, Vec<Header>)> = LazyLock::new(|| {
    let (store, mut headers, mut header) = (Arc::new(InMemory::new()), Vec::new(), CHAIN.blocks[0].0.header.clone());
    let mut writer = ReceiptSegmentWriter::new(&Archive::from_store(store.clone(), &CHAIN.id), SEGMENT);
    for height in SEGMENT.iterate_heights() {
        let receipts = Vec::from_iter(headers.is_empty().then_some(RECEIPT));
        let receipts_root = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect()).compute_root();
        header = Header { height, parent_hash: header.compute_hash(), receipts_root, ..header };
        block_on(writer.add_block(header.clone(), &receipts)).unwrap();
        headers.push(header.clone());
    }
    block_on(writer.finish_segment()).unwrap();
    (store, headers)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (store, headers) = (ORIGINAL.0.fork(), &ORIGINAL.1);
    let Some(path) = patch_object(&store, input) else { return };
    let archive = Archive::from_store(Arc::new(store), &CHAIN.id);
    if let Ok(found) = block_on(archive.read_headers(SEGMENT)) {
        assert!(found.last() != headers.last() || found == *headers);
    }
    if let Ok(manifest) = block_on(archive.read_manifest(Series::Receipts, SEGMENT))
        && let Ok(receipts) = block_on(archive.read_receipts(&manifest, &headers[0]))
    {
        assert_eq!(receipts, [RECEIPT]);
    }
    let search = ReceiptSearch::new(archive, Arc::new(|height| Ok(headers[height.0 as usize - 1].clone())));
    match block_on(search.find_receipt(&Coverage::from_iter([SEGMENT]), (&RECEIPT.id).into())) {
        Ok(Some(found)) => assert_eq!((found.height, found.proof.receipt), (headers[0].height, RECEIPT)),
        // The fuzzer can forge a checksum of the index.
        Ok(None) => assert!(path.contains("/index-0/")),
        Err(_) => {}
    }
});
