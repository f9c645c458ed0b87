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

use super::disk_share::DiskShare;
use super::seen_spans::SeenSpans;
use super::segment_upload::{LocalChain, UploadError};
use super::{ArchiveLookups, ArchiveStoreConfig};
use crate::GatewayError;

/// Number of blocks between two rounds. It divides a segment, so an upload starts when the last block is stored.
const ROUND_BLOCK_COUNT: u64 = SEGMENT_BLOCK_COUNT / 4;
/// Time between two rounds while the chain is halted.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(30);
const MAX_ROUND_SEGMENT_COUNT: usize = 16;

pub(crate) struct Uploader {
    archive: Archive,
    is_read_only: bool,
    chain: LocalChain,
    headers: Arc<HeaderSource>,
    seen_spans: SeenSpans,
    pub(crate) lookups: Arc<ArchiveLookups>,
}

fn report_failure(series: Series, error: &dyn std::fmt::Display) {
    tracing::error!(series = series.get_name(), %error, "cannot update the archive of gateway.archive_store");
    metrics::counter!("tilbury_gateway_archive_failures_total").increment(1);
}

/// Iterates over the segments that lie within `range`.
fn iterate_segments(range: HeightRange) -> impl Iterator<Item = Span> {
    let first_number = range.first_height.0.saturating_sub(1).div_ceil(SEGMENT_BLOCK_COUNT);
    (first_number..range.last_height.0 / SEGMENT_BLOCK_COUNT).map(|number| Span { level: 0, number })
}

impl Uploader {
    /// Opens the archive of `config`, without a request.
    pub(crate) fn open(
        config: &ArchiveStoreConfig,
        chain_id: &ChainId,
        chain: LocalChain,
        receipt_directory: &Path,
    ) -> Result<Self, GatewayError> {
        let (location, headers) = (config.to_location(), chain.create_header_source());
        let mut archive = Archive::open(&location, chain_id)?;
        if let Some(directory) = location.get_directory() {
            archive.set_space_limit(Arc::new(DiskShare::new(directory, receipt_directory)));
        }
        if !config.is_read_only {
            chain.retain_heights(Series::Blocks, Height(0));
        }
        metrics::counter!("tilbury_gateway_archive_failures_total").increment(0);
        let lookups = Arc::new(ArchiveLookups::start(&location, chain_id, &headers)?);
        let seen_spans = SeenSpans::open(receipt_directory)?;
        Ok(Self { archive, is_read_only: config.is_read_only, chain, headers, seen_spans, lookups })
    }

    /// Never returns, and is safe to cancel. It blocks its thread on the disk.
    pub(crate) async fn run_tasks(&self) {
        let run_series = async |series| {
            let coverage = watch::Sender::default();
            let merges = (1..=MAX_LEVEL).map(|level| self.merge_continuously(series, level, coverage.subscribe()));
            tokio::join!(join_all(merges), self.upload_continuously(series, &coverage));
        };
        let series = [Series::Receipts].into_iter().chain((!self.is_read_only).then_some(Series::Blocks));
        join_all(series.map(run_series)).await;
    }

    async fn upload_continuously(&self, series: Series, coverage: &watch::Sender<Coverage>) {
        let (mut stored_height, mut first_number) = (self.chain.tips.stored_height.subscribe(), 0);
        loop {
            let round_number = stored_height.borrow().0 / ROUND_BLOCK_COUNT;
            match self.run_round(series, coverage, &mut first_number).await {
                Ok(()) if first_number > 0 => continue,
                Ok(()) => {}
                Err(error) => {
                    report_failure(series, &error);
                    // The disk is short of space, so retaining more would only fill it.
                    if let UploadError::Archive(ArchiveError::Full { .. }) = error {
                        self.chain.retain_heights(series, Height(u64::MAX));
                    }
                }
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
    ) -> Result<(), UploadError> {
        let coverage = self.archive.list_coverage(series, Height(1)..=Height(u64::MAX)).await?;
        let headers = self.chain.read_header_range()?;
        if series == Series::Receipts {
            self.publish_catalog(&coverage, headers).await?;
        }
        if self.is_read_only {
            return Ok(());
        }
        let receipt_coverage = match series {
            Series::Receipts => &coverage,
            Series::Blocks => &self.archive.list_coverage(Series::Receipts, Height(1)..=Height(u64::MAX)).await?,
        };
        // An upload into an empty mount point would allow pruning, and the next mount would hide it.
        if self.seen_spans.is_other_store(receipt_coverage) {
            *first_number = 0;
            return Ok(());
        }
        let ranges = self.chain.list_ranges(series).into_iter().map(|range| HeightRange {
            first_height: range.first_height.max(headers.first_height),
            last_height: range.last_height.min(headers.last_height),
        });
        let end_height = ranges.clone().next_back().map_or(Height(1), |range| range.last_height.next());
        let mut segments =
            Vec::from_iter(ranges.flat_map(|range| coverage.list_gaps(range)).flat_map(iterate_segments));
        merged_coverage.send_replace(coverage);
        let first_segment = segments.first().copied().unwrap_or(Span::from_height(end_height));
        self.chain.retain_heights(series, first_segment.get_range().first_height);
        let pending_count = segments.len() as u64 * SEGMENT_BLOCK_COUNT;
        metrics::gauge!("tilbury_gateway_archive_pending_blocks", "series" => series.get_name())
            .set(pending_count as f64);

        if segments.last().is_some_and(|segment| segment.number >= *first_number) {
            segments.retain(|segment| segment.number >= *first_number);
        }
        segments.truncate(MAX_ROUND_SEGMENT_COUNT);
        *first_number = segments.last().map_or(0, |segment| segment.number + 1);
        self.archive.check_space()?;
        // Uploaders that have the same backlog share it.
        segments.shuffle(&mut rand::rng());
        let mut result = Ok(());
        for segment in segments {
            result = result.and(self.chain.upload_segment(&self.archive, series, segment).await);
        }
        result
    }

    async fn publish_catalog(&self, listed: &Coverage, headers: HeightRange) -> Result<(), UploadError> {
        let heights = headers.first_height..=headers.last_height;
        let has_headers =
            |range: &HeightRange| heights.contains(&range.first_height) && heights.contains(&range.last_height);
        let readable = match listed.list_ranges().iter().all(has_headers) {
            true => listed,
            false => &self.archive.list_coverage(Series::Receipts, heights.clone()).await?,
        };
        let seen = self.seen_spans.add_spans(listed)?;
        if let Some(loss) = self.seen_spans.describe_loss(listed) {
            report_failure(Series::Receipts, &loss);
        }
        let seen_with_headers =
            seen.get_spans().iter().copied().filter(|span| has_headers(&span.get_range())).collect();
        self.lookups.extend_catalog(&seen, &readable.join_spans(&seen_with_headers));
        Ok(())
    }

    /// Each level has a task of its own, because a merge of the highest takes hours.
    async fn merge_continuously(&self, series: Series, level: u32, mut coverage: watch::Receiver<Coverage>) {
        while coverage.changed().await.is_ok() {
            let spans = coverage.borrow_and_update().list_mergeable_spans(level);
            for span in spans {
                match self.archive.merge_span(series, span, &*self.headers).await {
                    // The gateway is behind another uploader, or is downloading old headers.
                    Ok(()) | Err(ArchiveError::MissingHeader(_)) => {}
                    Err(error) => report_failure(series, &error),
                }
            }
        }
    }
}
