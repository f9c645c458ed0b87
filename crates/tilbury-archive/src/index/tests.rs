//! A look-up in an archive of five years, of which only the objects that it reads exist.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tilbury_types::Header;
use tokio::time::Instant;

use super::*;
use crate::tests::{CHAIN_ID, TestChain, build_header};
use crate::{ArchiveLocation, Coverage, MAX_LEVEL, ReceiptSearch};

/// Writes the 110 spans that are the most in five years, each shard with `entry_count` random entries. Returns the sorted
/// durations of `lookup_count` look-ups of a receipt of the first year, each with empty caches.
async fn time_lookups(archive: Archive, entry_count: usize, lookup_count: usize) -> Vec<Duration> {
    let segment = Span { level: 0, number: 0x3_9abc };
    let chain = TestChain::generate(segment.get_range().first_height.0, [300; 64]);
    chain.upload_segments(&archive, [segment.number]).await.unwrap();
    let (template, chain_headers) = (build_header(Height(0)), chain.create_header_source());
    let headers: Arc<HeaderSource> = Arc::new(move |height| match Span::from_height(height) == segment {
        true => chain_headers(height),
        false => Ok(Header { height, ..template.clone() }),
    });
    let expected = &chain.blocks[37].1[299];
    let key = IndexKey::from_selector((&expected.id).into());
    let get_shard = |span: Span| {
        let last_hash = headers(span.get_range().last_height).unwrap().compute_hash();
        Shard { span, last_hash, number: key.split_key(span).0 }
    };
    let upload_shard = async |span, mut entries: Vec<u64>| {
        entries.extend(rand::random_iter::<u64>().take(entry_count));
        get_shard(span).upload_entries(&archive, entries).await.unwrap();
    };
    let mut span = segment;
    while let Some(parent) = span.get_parent() {
        let read = archive.read_child_entries(get_shard(parent), span.number % CHILD_COUNT, get_shard(span).last_hash);
        upload_shard(parent, read.await.unwrap()).await;
        span = parent;
    }
    let (mut spans, mut numbers) = (Vec::new(), 0..50);
    for level in (0..=MAX_LEVEL).rev() {
        spans.extend(numbers.clone().map(|number| Span { level, number }));
        numbers = numbers.end * CHILD_COUNT..numbers.end * CHILD_COUNT + 15;
    }
    for other in spans.iter().filter(|other| **other != span) {
        upload_shard(*other, Vec::new()).await;
    }
    let (coverage, mut durations) = (Coverage::from_iter(spans), Vec::new());
    assert_eq!(coverage.get_spans().len(), 110);
    for _ in 0..lookup_count {
        let (search, start_time) = (ReceiptSearch::new(archive.clone(), headers.clone()), Instant::now());
        let found = search.find_receipt(&coverage, (&expected.id).into()).await.unwrap();
        durations.push(start_time.elapsed());
        assert_eq!(found.unwrap().proof.receipt, *expected);
    }
    durations.sort_unstable();
    durations
}

#[tokio::test(start_paused = true)]
async fn lookup_in_five_years_takes_four_round_trips() {
    let config = ThrottleConfig { wait_get_per_call: Duration::from_secs(1), ..Default::default() };
    let archive = Archive::from_store(Arc::new(ThrottledStore::new(InMemory::new(), config)), &CHAIN_ID);
    assert_eq!(time_lookups(archive, 0, 1).await[0].as_secs(), 4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement that writes 660 MB to the empty ARCHIVE_URL at ARCHIVE_ENDPOINT"]
async fn measure_lookup_in_five_years() {
    let (url, endpoint) = (std::env::var("ARCHIVE_URL").unwrap(), Some(std::env::var("ARCHIVE_ENDPOINT").unwrap()));
    let archive = Archive::open(&ArchiveLocation { url, endpoint, ..Default::default() }, &CHAIN_ID).unwrap();
    // Three entries for each of 5,000 receipts per second.
    let durations = time_lookups(archive, 720_000, 100).await;
    println!("p50 {:.0?}, p99 {:.0?}, maximum {:.0?}", durations[49], durations[98], durations[99]);
}
