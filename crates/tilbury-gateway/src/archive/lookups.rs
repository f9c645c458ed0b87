//! Searches of the archive for the receipts that the gateway lacks. They have their own threads, limits and timeouts.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tilbury_api::{ErrorCode, HeightRange, ReceiptStream, SequenceRange};
use tilbury_archive::{
    Archive, ArchiveError, ArchiveLocation, ArchivedReceipt, Coverage, HeaderSource, ReceiptSearch, ReceiptSelector,
};
use tilbury_types::{ChainId, Height};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinSet;

use crate::GatewayError;
use crate::background_runtime::BackgroundRuntime;
use crate::failure::{Failure, Result};
use crate::limits::RateKey;
use crate::receipts::store::BlockReceiptProofs;
use crate::running_time::limit_running_time;
use crate::searched_heights::contains_range;

/// Limit of a search by ID or key, and of the wait for the catalog. It is below the clients' timeout of 5 s.
pub(crate) const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// Limit of a search of a stream. A client that closes its connection ends it sooner.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CONCURRENT_SEARCH_COUNT: usize = 16;
const CLIENT_QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CLIENT_QUEUE_COUNT: usize = 4096;
const MAX_CACHED_MISS_COUNT: usize = 65_536;
/// It bounds the CPU time of a flood. A low priority would instead add a scheduling delay to every round trip.
const THREAD_COUNT: usize = 1;

/// The archived receipts that this gateway has seen. It never shrinks, so lost objects cause errors and not misses.
#[derive(Default)]
pub(crate) struct Catalog {
    pub(crate) listed: Coverage,
    /// The part of `listed` whose headers the gateway has.
    pub(crate) readable: Coverage,
    /// The heights that the gateway's disk lacked before the latest listing, unless that has failed.
    checked_ranges: Option<Vec<HeightRange>>,
}

impl Catalog {
    /// Returns whether the latest listing has succeeded.
    pub(crate) fn is_listing_successful(&self) -> bool {
        self.checked_ranges.is_some()
    }

    /// Returns a part of the unstored `ranges` that the archive may have received since its latest successful listing.
    fn find_unchecked_range(&self, ranges: &[HeightRange]) -> Option<HeightRange> {
        let mut gaps = ranges.iter().flat_map(|range| self.listed.list_gaps(*range));
        gaps.find(|gap| !self.checked_ranges.iter().flatten().any(|checked| contains_range(*checked, *gap)))
    }

    /// Fails unless `readable` has all that the archive has of the unstored `ranges`, so that a miss there is conclusive.
    pub(super) fn check_completeness(&self, ranges: &[HeightRange]) -> Result<()> {
        if let Some(range) = self.find_unchecked_range(ranges) {
            let message = format!("this gateway cannot list its archive, which may have heights {range}");
            return Err(Failure::new(ErrorCode::Overloaded, message));
        } else if ranges.iter().any(|range| self.readable.list_gaps(*range) != self.listed.list_gaps(*range)) {
            return Err(Failure::new(
                ErrorCode::NotCaughtUp,
                "this gateway lacks the headers of some archived receipts",
            ));
        }
        Ok(())
    }
}

/// One kind of search, with its own connections.
struct SearchPool {
    search: ReceiptSearch,
    permits: Semaphore,
}

pub(crate) struct ArchiveLookups {
    /// It is `None` until the first listing has ended.
    pub(super) catalog: watch::Sender<Option<Arc<Catalog>>>,
    /// Causes a listing before the uploader's next round is due.
    pub(super) listing_request: Notify,
    /// The unstored heights for which requests await that listing. An import can have stored some of them since.
    requested_ranges: Mutex<BTreeSet<HeightRange>>,
    /// Separate from `stream_searches`, so that a flood of unknown IDs delays no subscriber's backlog.
    selector_searches: Arc<SearchPool>,
    stream_searches: Arc<SearchPool>,
    /// A client's further searches wait here, so that another client's waits for at most one round of them.
    client_queues: Cache<RateKey, Arc<Semaphore>>,
    /// The heights in which a selector was not found. A client that polls for a new receipt then costs one search.
    misses: Cache<ReceiptSelector, Vec<HeightRange>>,
    runtime: BackgroundRuntime,
}

/// Groups consecutive `receipts` by block.
fn group_receipts(receipts: impl IntoIterator<Item = ArchivedReceipt>) -> Vec<BlockReceiptProofs> {
    let blocks = receipts.into_iter().chunk_by(|receipt| (receipt.height, receipt.receipt_count));
    let blocks = blocks.into_iter().map(|((height, receipt_count), receipts)| BlockReceiptProofs {
        height,
        receipt_count,
        receipts: receipts.map(|receipt| receipt.proof).collect(),
    });
    blocks.collect()
}

async fn limit_duration<T>(timeout: Duration, operation: impl Future<Output = Result<T>>) -> Result<T> {
    limit_running_time(timeout, operation).await.ok_or_else(|| {
        Failure::new(ErrorCode::Overloaded, format!("the archive has not answered within {} s", timeout.as_secs()))
    })?
}

impl ArchiveLookups {
    pub(super) fn start(
        location: &ArchiveLocation,
        chain_id: &ChainId,
        headers: &Arc<HeaderSource>,
    ) -> std::result::Result<Self, GatewayError> {
        let create_pool = || {
            let search = ReceiptSearch::new(Archive::open(location, chain_id)?, headers.clone());
            Ok::<_, ArchiveError>(Arc::new(SearchPool { search, permits: Semaphore::new(MAX_CONCURRENT_SEARCH_COUNT) }))
        };
        Ok(Self {
            catalog: watch::Sender::default(),
            listing_request: Notify::new(),
            requested_ranges: Mutex::default(),
            selector_searches: create_pool()?,
            stream_searches: create_pool()?,
            client_queues: Cache::new(MAX_CLIENT_QUEUE_COUNT),
            misses: Cache::new(MAX_CACHED_MISS_COUNT),
            runtime: BackgroundRuntime::start("archive-read", THREAD_COUNT).map_err(GatewayError::Thread)?,
        })
    }

    /// Returns the catalog, which is empty until a listing has succeeded.
    pub(crate) fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.borrow().clone().unwrap_or_default()
    }

    /// Returns the catalog once a listing accounts for the unstored `ranges`, or has failed.
    pub(crate) async fn wait_for_catalog(&self, ranges: &[HeightRange]) -> Result<Arc<Catalog>> {
        let is_usable = |catalog: &Option<Arc<Catalog>>| {
            let Some(catalog) = catalog else { return false };
            let is_outdated = catalog.checked_ranges.is_some() && catalog.find_unchecked_range(ranges).is_some();
            if is_outdated {
                self.requested_ranges.lock().extend(ranges);
                self.listing_request.notify_one();
            }
            !is_outdated
        };
        let wait = async {
            let catalog = self.catalog.subscribe().wait_for(is_usable).await.map_err(Failure::new_internal)?.clone();
            Ok(catalog.unwrap_or_default())
        };
        limit_duration(LOOKUP_TIMEOUT, wait).await
    }

    pub(super) fn take_requested_ranges(&self) -> Vec<HeightRange> {
        std::mem::take(&mut *self.requested_ranges.lock()).into_iter().collect()
    }

    pub(super) fn extend_catalog(
        &self,
        listed: &Coverage,
        readable: &Coverage,
        checked_ranges: Option<Vec<HeightRange>>,
    ) {
        self.catalog.send_modify(|catalog| {
            let old = catalog.take().unwrap_or_default();
            let (listed, readable) = (old.listed.join_spans(listed), old.readable.join_spans(readable));
            *catalog = Some(Arc::new(Catalog { listed, readable, checked_ranges }));
        });
    }

    /// Runs `search` with a permit of `pool`. Dropping the future cancels it.
    async fn run_search<T: Send + 'static>(
        &self,
        pool: &SearchPool,
        timeout: Duration,
        search: impl Future<Output = std::result::Result<T, ArchiveError>> + Send + 'static,
    ) -> Result<T> {
        let run = async {
            let (_permit, mut tasks) = (pool.permits.acquire().await, JoinSet::new());
            tasks.spawn_on(search, self.runtime.get_handle());
            let result = tasks.join_next().await.expect("the set has a task").map_err(Failure::new_internal)?;
            result.map_err(Failure::new_internal)
        };
        limit_duration(timeout, run).await
    }

    /// Returns the last receipt of `selector` in `coverage`.
    pub(crate) async fn find_receipt(
        &self,
        coverage: Coverage,
        selector: ReceiptSelector,
        client: &RateKey,
    ) -> Result<Option<BlockReceiptProofs>> {
        let (ranges, pool) = (coverage.list_ranges(), self.selector_searches.clone());
        if ranges.is_empty() || self.misses.get(&selector).is_some_and(|searched| searched == ranges) {
            return Ok(None);
        }
        let search = async move { pool.search.find_receipt(&coverage, selector).await };
        let create_queue = || Result::Ok(Arc::new(Semaphore::new(MAX_CONCURRENT_SEARCH_COUNT)));
        let queue = self.client_queues.get_or_insert_with(client, create_queue)?;
        let queued_search = async {
            // A search that starts just before its deadline is cancelled, which closes its connections.
            let _permit = limit_duration(CLIENT_QUEUE_TIMEOUT, async { Ok(queue.acquire().await) }).await?;
            self.run_search(&self.selector_searches, LOOKUP_TIMEOUT, search).await
        };
        let receipt = limit_duration(LOOKUP_TIMEOUT, queued_search).await?;
        if receipt.is_none() {
            self.misses.insert(selector, ranges);
        }
        Ok(group_receipts(receipt).pop())
    }

    /// Returns the receipts of `stream` with the numbers `sequences`, up to the first one that `coverage` lacks.
    pub(crate) async fn prove_stream(
        &self,
        coverage: Coverage,
        stream: ReceiptStream,
        sequences: RangeInclusive<u64>,
    ) -> Result<Vec<BlockReceiptProofs>> {
        let (pool, expected_sequences) = (self.stream_searches.clone(), sequences.clone());
        let search = async move { pool.search.find_stream(&coverage, stream, sequences).await };
        let receipts = self.run_search(&self.stream_searches, SEARCH_TIMEOUT, search).await?;
        Ok(group_receipts(receipts.into_iter().zip(expected_sequences).map_while(|(receipt, expected)| {
            (stream.get_sequence(&receipt.proof.receipt) == Some(expected)).then_some(receipt)
        })))
    }

    /// See [`ReceiptSearch::list_sequence_ranges`].
    pub(crate) async fn list_sequence_ranges(
        &self,
        coverage: Coverage,
        stream: ReceiptStream,
        last_sequence: u64,
        first_complete_height: Height,
    ) -> Result<Vec<SequenceRange>> {
        let pool = self.stream_searches.clone();
        let search = async move {
            pool.search.list_sequence_ranges(&coverage, stream, last_sequence, first_complete_height).await
        };
        self.run_search(&self.stream_searches, SEARCH_TIMEOUT, search).await
    }
}
