//! The tasks that list the archive, upload the segments that it lacks, and merge its indexes.
//!
//! They record no progress: each round compares the archive's catalog with what the gateway has.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tilbury_api::HeightRange;
use tilbury_archive::{Archive, ArchiveError, Coverage, HeaderSource, MAX_LEVEL, SEGMENT_BLOCK_COUNT, Series, Span};
use tilbury_types::{ChainId, Height};
use tokio::sync::watch;

use super::header_import::import_headers;
use super::lister::Lister;
use super::seen_spans::SeenSpans;
use super::segment_upload::{LocalChain, UploadError, report_failure};
use super::span_check::CheckedSpans;
use super::{ArchiveLookups, ArchiveStoreConfig};
use crate::GatewayError;
use crate::receipts::disk_budget::SpaceMonitor;
use crate::searched_heights::contains_range;

/// Number of blocks between two rounds. It divides a segment, so an upload starts when the last block is stored.
const ROUND_BLOCK_COUNT: u64 = SEGMENT_BLOCK_COUNT / 4;
/// Time between two rounds while the chain is halted.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(30);
const MAX_ROUND_SEGMENT_COUNT: usize = 16;

pub(crate) struct Uploader {
    lister: Lister,
    space_monitor: SpaceMonitor,
    headers: Arc<HeaderSource>,
}

/// Iterates over the segments that lie within `range`.
pub(super) fn iterate_segments(range: HeightRange) -> impl Iterator<Item = Span> {
    let first_number = range.first_height.0.saturating_sub(1).div_ceil(SEGMENT_BLOCK_COUNT);
    (first_number..range.last_height.0 / SEGMENT_BLOCK_COUNT).map(|number| Span { level: 0, number })
}

impl Uploader {
    /// Opens the archive of `config`, without a request. The lister is for another runtime.
    pub(crate) fn open(
        config: &ArchiveStoreConfig,
        chain_id: &ChainId,
        chain: LocalChain,
        receipt_directory: &Path,
    ) -> Result<(Self, Lister), GatewayError> {
        let (location, headers) = (config.to_location(), chain.create_header_source());
        let (archive, seen_spans) = (Archive::open(&location, chain_id)?, SeenSpans::open(receipt_directory)?);
        if seen_spans.get_id().is_none() && seen_spans.get_coverage().get_spans().is_empty() {
            location.check_directory()?;
        }
        metrics::counter!("tilbury_gateway_archive_failures_total").increment(0);
        let lookups = Arc::new(ArchiveLookups::start(&location, chain_id, &headers)?);
        let (directory, space_monitor) = (location.get_directory().map(Into::into), SpaceMonitor::new("archive"));
        let (is_read_only, chain, seen_spans) = (config.is_read_only, Arc::new(chain), Arc::new(seen_spans));
        let lister = Lister { archive, directory, is_read_only, chain, seen_spans, lookups };
        let request_lister = Lister { archive: Archive::open(&location, chain_id)?, ..lister.clone() };
        Ok((Self { lister, space_monitor, headers }, request_lister))
    }

    /// Never returns, and is safe to cancel. It blocks its thread on the disk.
    pub(crate) async fn run_tasks(&self) {
        let run_series = async |series| {
            let coverage = watch::Sender::default();
            let merges = (1..=MAX_LEVEL).map(|level| self.merge_continuously(series, level, coverage.subscribe()));
            tokio::join!(join_all(merges), self.upload_continuously(series, &coverage));
        };
        let series: &[Series] = match self.lister.is_read_only {
            true => &[Series::Receipts],
            false => &[Series::Receipts, Series::Blocks, Series::Headers],
        };
        tokio::join!(join_all(series.iter().copied().map(run_series)), self.import_headers_continuously());
    }

    async fn import_headers_continuously(&self) {
        let mut listings = self.lister.lookups.catalog.subscribe();
        loop {
            match import_headers(
                &self.lister.archive,
                &self.lister.lookups.get_catalog().listed,
                &self.lister.chain.stores.history,
            )
            .await
            {
                Ok(true) => self.lister.lookups.listing_request.notify_one(),
                Ok(false) => {}
                Err(error) => report_failure(Series::Receipts, &error),
            }
            let _ = listings.changed().await;
        }
    }

    async fn upload_continuously(&self, series: Series, coverage: &watch::Sender<Coverage>) {
        let (mut stored_height, mut first_number) = (self.lister.chain.tips.stored_height.subscribe(), 0);
        let mut checked_spans = CheckedSpans::default();
        loop {
            let round_number = stored_height.borrow().0 / ROUND_BLOCK_COUNT;
            let previous_number = first_number;
            match self.run_round(series, coverage, &mut first_number, &mut checked_spans).await {
                // A listing can lag behind the uploads, so a round without progress is not repeated at once.
                Ok(()) if first_number > previous_number => continue,
                Ok(()) => {}
                Err(error) => report_failure(series, &error),
            }
            let next_round = stored_height.wait_for(|height| height.0 / ROUND_BLOCK_COUNT > round_number);
            let _ = tokio::time::timeout(MAX_ROUND_INTERVAL, next_round).await;
        }
    }

    /// Lists the archive and uploads some missing segments from `first_number` on. It advances that number past them, so
    /// that a segment that always fails blocks no other, and resets it to 0 if there are none.
    async fn run_round(
        &self,
        series: Series,
        merged_coverage: &watch::Sender<Coverage>,
        first_number: &mut u64,
        checked_spans: &mut CheckedSpans,
    ) -> Result<(), UploadError> {
        let headers = self.lister.chain.read_header_range()?;
        let ranges = self.lister.chain.list_ranges(series);
        if series == Series::Headers && ranges.is_empty() {
            return Ok(());
        }
        // `held` has the spans that need no upload. A segment of receipts includes its headers.
        let (archive, coverage, held) = match series {
            Series::Receipts => {
                let (archive, coverage) = self.lister.publish_catalog().await?;
                (archive, coverage.clone(), coverage)
            }
            Series::Blocks => {
                let (archive, coverage, _) = self.lister.list_spans(series).await?;
                (archive, coverage.clone(), coverage)
            }
            Series::Headers => {
                let (archive, coverage, receipt_spans) = self.lister.list_spans(series).await?;
                let held = coverage.join_spans(&receipt_spans);
                (archive, coverage, held)
            }
        };
        let end_height = ranges.last().map_or(Height(1), |range| range.last_height.next());
        let gaps = Vec::from_iter(ranges.iter().flat_map(|range| held.list_gaps(*range)));
        let mut segments = Vec::from_iter(gaps.iter().copied().flat_map(iterate_segments));
        if series == Series::Headers {
            segments.retain(|segment| contains_range(headers, segment.get_range()));
        }
        let first_segment = segments.first().copied().unwrap_or(Span::from_height(end_height));
        let (chain, mut first_height) = (&*self.lister.chain, first_segment.get_range().first_height);
        let result =
            checked_spans.check_coverage((chain, &archive, series), &coverage, &ranges, &mut first_height).await;
        let retained_height = match series {
            Series::Receipts => chain.copy_incomplete_segments(&gaps, first_height).await,
            Series::Blocks => chain.upload_first_blocks(&archive, &gaps).await.map(|()| first_height),
            Series::Headers => Ok(first_height),
        };
        // A failed check or copy delays the pruning, but no upload.
        let mut result = result.and(retained_height.map(|height| chain.retain_heights(series, height)));
        let pending_count = segments.len() as u64 * SEGMENT_BLOCK_COUNT;
        metrics::gauge!("tilbury_gateway_archive_pending_blocks", "series" => series.get_name())
            .set(pending_count as f64);
        if self.lister.is_read_only {
            return result;
        }
        merged_coverage.send_replace(coverage);
        self.lister.directory.iter().for_each(|directory| _ = self.space_monitor.measure_free_size(directory));

        segments.retain(|segment| contains_range(headers, segment.get_range()));
        if segments.last().is_some_and(|segment| segment.number >= *first_number) {
            segments.retain(|segment| segment.number >= *first_number);
        }
        segments.truncate(MAX_ROUND_SEGMENT_COUNT);
        *first_number = segments.last().map_or(0, |segment| segment.number + 1);
        // Uploaders that have the same backlog share it.
        segments.shuffle(&mut rand::rng());
        for segment in segments {
            result = result.and(chain.upload_segment(&archive, series, segment).await);
        }
        if series == Series::Blocks {
            result = result.and(chain.upload_log_copies(&archive).await);
        }
        result
    }

    /// Each level has a task of its own, because a merge of the highest takes hours.
    async fn merge_continuously(&self, series: Series, level: u32, mut coverage: watch::Receiver<Coverage>) {
        while coverage.changed().await.is_ok() {
            let spans = coverage.borrow_and_update().list_mergeable_spans(level);
            let archive = self.lister.archive.with_expected_id(self.lister.seen_spans.get_id());
            for span in spans {
                match archive.merge_span(series, span, &*self.headers).await {
                    // The gateway is behind another uploader, or is downloading old headers.
                    Ok(()) | Err(ArchiveError::MissingHeader(_)) => {}
                    Err(error) => report_failure(series, &error),
                }
            }
        }
    }
}
