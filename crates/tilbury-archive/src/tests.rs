//! Tests of the archive through its writers and readers.

use std::sync::Arc;

use object_store::memory::InMemory;
use tilbury_api::{HeightRange, ReceiptStream};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::*;

use crate::error::Result;
use crate::*;

pub(crate) const CHAIN_ID: ChainId = ChainId([7; 32]);
const STREAM: ReceiptStream = ReceiptStream::Incoming { address: Address([2; 32]), lane: Lane(0) };

pub(crate) fn build_header(height: Height) -> Header {
    Header { height, ..tilbury_ledger::fixture::GenesisBuilder::new(1, 0, 1).build().0.build_header() }
}

/// Consecutive blocks in which one account pays another.
pub(crate) struct TestChain {
    pub(crate) blocks: Vec<(Header, Vec<Receipt>)>,
}

impl TestChain {
    pub(crate) fn generate(first_height: u64, receipt_counts: impl IntoIterator<Item = usize>) -> Arc<Self> {
        let (mut header, mut sequences) = (build_header(Height(first_height - 1)), 1..);
        let build_receipt = |sequence: u64| {
            let (recipient, reference) = (STREAM.get_address(), Reference::None);
            let transfer = Transfer { recipient, lane: Lane(0), asset: AssetId(1), amount: Amount(5), reference };
            Receipt {
                id: TransactionId(hash_value(Domain::TransactionId, &sequence).0),
                sender: Address([1; 32]),
                outgoing_sequence: sequence,
                fee: Amount(1),
                code: ResultCode::SUCCESS,
                detail: ReceiptDetail::Transfer { transfer, incoming_sequence: sequence },
            }
        };
        let build_block = |receipt_count| {
            let receipts = Vec::from_iter(sequences.by_ref().take(receipt_count).map(build_receipt));
            (header.height, header.parent_hash) = (header.height.next(), header.compute_hash());
            header.receipts_root = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect()).compute_root();
            (header.clone(), receipts)
        };
        Arc::new(Self { blocks: receipt_counts.into_iter().map(build_block).collect() })
    }

    fn get_block(&self, height: Height) -> &(Header, Vec<Receipt>) {
        &self.blocks[(height.0 - self.blocks[0].0.height.0) as usize]
    }

    pub(crate) fn create_header_source(self: &Arc<Self>) -> Arc<HeaderSource> {
        let chain = self.clone();
        Arc::new(move |height| Ok(chain.get_block(height).0.clone()))
    }

    fn build_expected_receipt(&self, height: u64, index: usize) -> ArchivedReceipt {
        let (header, receipts) = self.get_block(Height(height));
        let path = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect()).build_path(index as u64);
        let proof = ReceiptProof { receipt: receipts[index].clone(), index: index as u32, path };
        ArchivedReceipt { height: header.height, receipt_count: receipts.len() as u32, proof }
    }

    pub(crate) async fn upload_segments(
        &self,
        archive: &Archive,
        numbers: impl IntoIterator<Item = u64>,
    ) -> Result<()> {
        for segment in numbers.into_iter().map(|number| Span { level: 0, number }) {
            let mut writer = ReceiptSegmentWriter::new(archive, segment);
            for (header, receipts) in segment.iterate_heights().map(|height| self.get_block(height)) {
                writer.add_block(header.clone(), receipts).await?;
            }
            writer.finish_segment().await?;
        }
        Ok(())
    }
}

fn create_memory_archive() -> Archive {
    Archive::from_store(Arc::new(InMemory::new()), &CHAIN_ID)
}

async fn list_coverage(archive: &Archive) -> Coverage {
    archive.list_coverage(Series::Receipts, Height(1)..=Height(u64::MAX)).await.unwrap()
}

async fn merge_spans(archive: &Archive, chain: &Arc<TestChain>) {
    for level in 1..=MAX_LEVEL {
        for span in list_coverage(archive).await.list_mergeable_spans(level) {
            archive.merge_span(Series::Receipts, span, &*chain.create_header_source()).await.unwrap();
        }
    }
}

async fn find_receipt(
    archive: &Archive,
    chain: &Arc<TestChain>,
    id: &TransactionId,
) -> Result<Option<ArchivedReceipt>> {
    let search = ReceiptSearch::new(archive.clone(), chain.create_header_source());
    search.find_receipt(&list_coverage(archive).await, id.into()).await
}

#[tokio::test]
async fn paths_match_the_block_tree_at_group_boundaries() {
    // The last count has more groups than an index entry can name.
    let counts = [1, 2, 3, 255, 256, 257, 258, 513, 700, 262_401];
    let (chain, archive) = (TestChain::generate(1, counts.into_iter().chain([0; 54])), create_memory_archive());
    chain.upload_segments(&archive, [0]).await.unwrap();
    let manifest = archive.read_manifest(Series::Receipts, Span::from_height(Height(1))).await.unwrap();
    for (header, receipts) in &chain.blocks {
        assert!(archive.read_receipts(&manifest, header).await.unwrap() == *receipts);
    }
    for (height, count) in (1..).zip(counts) {
        for expected in [0, count - 1].map(|index| chain.build_expected_receipt(height, index)) {
            assert_eq!(find_receipt(&archive, &chain, &expected.proof.receipt.id).await.unwrap(), Some(expected));
        }
    }
    assert_eq!(find_receipt(&archive, &chain, &TransactionId::ZERO).await.unwrap(), None);
}

#[tokio::test]
async fn merged_indexes_find_every_receipt() {
    let chain = TestChain::generate(1, (0..273 * 64).map(|index| usize::from(index % 13 == 0)));
    let archive = create_memory_archive();
    chain.upload_segments(&archive, 0..273).await.unwrap();
    merge_spans(&archive, &chain).await;
    let coverage = list_coverage(&archive).await;
    assert_eq!(Vec::from_iter(coverage.get_spans().iter().map(|span| span.level)), [2, 1, 0]);
    let search = ReceiptSearch::new(archive.clone(), chain.create_header_source());
    let expected = Vec::from_iter((1..=273 * 64).step_by(13).map(|height| chain.build_expected_receipt(height, 0)));
    for receipt in &expected {
        let found = search.find_receipt(&coverage, (&receipt.proof.receipt.id).into()).await.unwrap();
        assert_eq!(found.as_ref(), Some(receipt));
    }
    assert_eq!(search.find_stream(&coverage, STREAM, 60..=1300).await.unwrap(), expected[59..1300]);

    // A reader that lacks some headers uses the shorter spans.
    let partial = archive.list_coverage(Series::Receipts, Height(70)..=Height(16_383)).await.unwrap();
    assert_eq!(partial.list_ranges(), [HeightRange { first_height: Height(129), last_height: Height(16_320) }]);
}

#[tokio::test]
async fn damaged_or_missing_object_is_an_error_and_never_a_miss() {
    let directory = tempfile::tempdir().unwrap();
    let location = ArchiveLocation { url: directory.path().to_str().unwrap().into(), ..Default::default() };
    let archive = Archive::open(&location, &CHAIN_ID).unwrap();
    let chain = TestChain::generate(1, [2].into_iter().chain([0; 63]));
    // Two uploaders write the same objects at once.
    tokio::try_join!(chain.upload_segments(&archive, [0]), chain.upload_segments(&archive, [0])).unwrap();
    let (expected, coverage) = (chain.build_expected_receipt(1, 1), list_coverage(&archive).await);
    let look_up = async || {
        let search = ReceiptSearch::new(archive.clone(), chain.create_header_source());
        search.find_receipt(&coverage, (&expected.proof.receipt.id).into()).await
    };
    let paths = walkdir::WalkDir::new(directory.path()).into_iter().map(|entry| entry.unwrap().into_path());
    let paths = Vec::from_iter(paths.filter(|path| path.is_file() && path.extension().unwrap() != "headers"));
    assert_eq!(paths.len(), 3);
    for path in paths {
        let (original, mut error_count) = (std::fs::read(&path).unwrap(), 0);
        let file = std::fs::File::options().write(true).open(&path).unwrap();
        for (offset, byte) in (0..).zip(&original) {
            std::os::unix::fs::FileExt::write_all_at(&file, &[byte ^ 1], offset).unwrap();
            match look_up().await {
                Ok(found) => assert_eq!(found.as_ref(), Some(&expected), "{path:?} at {offset}"),
                Err(_) => error_count += 1,
            }
            std::os::unix::fs::FileExt::write_all_at(&file, &[*byte], offset).unwrap();
        }
        assert!(error_count >= 20, "{path:?}");
        file.set_len(original.len() as u64 / 2).unwrap();
        assert!(look_up().await.is_err(), "{path:?}");
        std::fs::remove_file(&path).unwrap();
        assert!(look_up().await.is_err(), "{path:?}");
        std::fs::write(&path, original).unwrap();
    }
}

#[tokio::test]
async fn archive_of_another_fork_is_an_error_and_is_not_overwritten() {
    let (archived, other) = (TestChain::generate(1, [1; 64]), TestChain::generate(1, [2; 64]));
    let archive = create_memory_archive();
    archived.upload_segments(&archive, [0]).await.unwrap();
    let result = find_receipt(&archive, &other, &other.blocks[63].1[0].id).await;
    assert!(matches!(result, Err(ArchiveError::Corrupt { .. })), "{result:?}");
    assert!(matches!(other.upload_segments(&archive, [0]).await, Err(ArchiveError::Corrupt { .. })));
    assert!(find_receipt(&archive, &archived, &archived.blocks[63].1[0].id).await.unwrap().is_some());
}

#[tokio::test]
async fn receipts_that_differ_from_their_header_are_not_uploaded() {
    let (header, receipts) = TestChain::generate(1, [2]).blocks[0].clone();
    let mut writer = ReceiptSegmentWriter::new(&create_memory_archive(), Span::from_height(header.height));
    assert!(matches!(writer.add_block(header, &receipts[..1]).await, Err(ArchiveError::InvalidReceipts(Height(1)))));
}

#[tokio::test]
async fn sequence_ranges_end_at_the_gaps() {
    let (chain, archive) = (TestChain::generate(1, [10; 64 * 10]), create_memory_archive());
    chain.upload_segments(&archive, [1, 2, 4, 7, 8]).await.unwrap();
    let search = ReceiptSearch::new(archive.clone(), chain.create_header_source());
    let ranges =
        search.list_sequence_ranges(&list_coverage(&archive).await, STREAM, 5000, Height(7 * 64 + 1)).await.unwrap();
    let ranges = Vec::from_iter(ranges.iter().map(|range| (range.first_sequence, range.last_sequence)));
    assert_eq!(ranges, [(641, 1920), (2561, 3200), (4481, 5000)]);
}

#[tokio::test]
async fn short_sequence_range_between_two_gaps_is_found() {
    let counts = [100, 1, 200, 0, 100, 1].into_iter().flat_map(|count| [count; 64]);
    let (chain, archive) = (TestChain::generate(1, [30; 64].into_iter().chain(counts)), create_memory_archive());
    chain.upload_segments(&archive, [2, 4, 6]).await.unwrap();
    let (search, coverage) =
        (ReceiptSearch::new(archive.clone(), chain.create_header_source()), list_coverage(&archive).await);
    let ranges = search.list_sequence_ranges(&coverage, STREAM, 432 * 64, Height(6 * 64 + 1)).await.unwrap();
    let ranges = Vec::from_iter(ranges.iter().map(|range| (range.first_sequence, range.last_sequence)));
    assert_eq!(ranges, [(130 * 64 + 1, 131 * 64), (431 * 64 + 1, 432 * 64)]);
}

/// This is why a gateway's denial names no archived height.
#[tokio::test]
async fn replaced_index_gives_the_same_miss_as_an_absent_receipt() {
    let (chain, archive) = (TestChain::generate(1, [1; 64]), create_memory_archive());
    chain.upload_segments(&archive, [0]).await.unwrap();
    object_store::ObjectStoreExt::delete(&archive.store, &"receipts/index-0/0000/0/0/0/0.0000".into()).await.unwrap();
    let (last_header, receipts) = &chain.blocks[63];
    let empty_index = index::SegmentIndex::new(Span::from_height(Height(1)));
    empty_index.upload_index(&archive, last_header.compute_hash()).await.unwrap();
    let result = find_receipt(&archive, &chain, &receipts[0].id).await;
    assert!(matches!(result, Ok(None)));
}

#[test]
fn unusable_locations_are_refused_without_a_request() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (url, endpoint, credentials, expected) in [
        ("gs://bucket", "http://127.0.0.1:1", "id:secret", "expected a directory, or s3://"),
        ("s3://id:secret@bucket", "http://127.0.0.1:1", "id:secret", "without credentials"),
        ("s3://a bucket", "http://127.0.0.1:1", "id:secret", "letters, digits"),
        ("s3://bucket", "127.0.0.1:1", "id:secret", "http:// or https://"),
        ("s3://bucket", "http://127.0.0.1:1", "secret", "expected ACCESS_KEY_ID:"),
        ("s3://bucket", "http://id:secret@127.0.0.1:1", "id:secret", "must have no credentials"),
        ("bucket", "http://127.0.0.1:1", "id:secret", "starts with s3://"),
    ] {
        std::fs::write(&file, credentials).unwrap();
        let (endpoint, credentials_file) = (Some(endpoint.into()), Some(file.path().into()));
        let location = ArchiveLocation { url: url.into(), endpoint, region: None, credentials_file };
        let message = Archive::open(&location, &CHAIN_ID).err().unwrap().to_string();
        assert!(message.contains(expected) && !message.contains("secret"), "{message}");
    }
}
