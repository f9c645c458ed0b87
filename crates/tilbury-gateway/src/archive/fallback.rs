//! The answers of a [`Prover`] for heights that only the archive has. A failure of the archive is never a miss.

use std::ops::RangeInclusive;

use futures_util::future::try_join_all;
use itertools::Itertools;
use tilbury_api::{ErrorCode, HeightRange, ReceiptStream, SequenceRange, StreamRange};
use tilbury_archive::ReceiptSelector;
use tilbury_types::Height;

use super::lookups::{ArchiveLookups, LOOKUP_TIMEOUT};
use crate::failure::{Failure, Result};
use crate::limits::RateKey;
use crate::prover::Prover;
use crate::read_queue::ReadQueue;
use crate::receipts::store::BlockReceiptProofs;

/// Number of IDs of one look-up that can be searched in the archive. Each takes up to 220 requests.
const MAX_SEARCHED_ID_COUNT: usize = 32;

impl Prover {
    /// Returns the heights whose receipts are neither stored nor readable from the archive.
    pub(crate) fn list_missing_ranges(&self) -> Vec<HeightRange> {
        let catalog = self.archive.as_ref().map(|archive| archive.get_catalog()).unwrap_or_default();
        self.list_unstored_ranges().into_iter().flat_map(|range| catalog.readable.list_gaps(range)).collect()
    }

    /// Returns the archive with the unstored heights from `from_height` on, if there are both. It must follow the read of
    /// the stores, which can be pruned meanwhile.
    fn select_archive(&self, from_height: Height) -> Option<(&ArchiveLookups, Vec<HeightRange>)> {
        let (archive, mut ranges) = (self.archive.as_deref()?, self.list_unstored_ranges());
        ranges.retain(|range| range.last_height >= from_height);
        let first_range = ranges.first_mut()?;
        first_range.first_height = first_range.first_height.max(from_height);
        Some((archive, ranges))
    }

    /// Returns the receipt of each of `selectors`, which the stores lack. Blocks below `from_height` may be skipped.
    /// New blocks are read on `queue`.
    pub(crate) async fn find_unstored_receipts(
        &self,
        queue: &ReadQueue,
        selectors: &[ReceiptSelector],
        from_height: Height,
        client: &RateKey,
    ) -> Result<Vec<Option<BlockReceiptProofs>>> {
        let Some((archive, ranges)) = &self.select_archive(from_height) else { return Ok(vec![None; selectors.len()]) };
        let search_archive = |selector| async move {
            let catalog = archive.wait_for_catalog(ranges).await?;
            let coverage = catalog.readable.select_spans(ranges);
            if let Some(span) = coverage.get_spans().last().filter(|_| selectors.len() > MAX_SEARCHED_ID_COUNT) {
                let height = span.get_range().last_height.min(ranges[ranges.len() - 1].last_height);
                let message = format!(
                    "{} IDs need a search of the archive; send at most {MAX_SEARCHED_ID_COUNT}, or a from_height above {height}",
                    selectors.len()
                );
                return Err(Failure::new(ErrorCode::RequestTooLarge, message));
            }
            let block = archive.find_receipt(coverage, selector, client).await?;
            if block.is_none() {
                catalog.check_completeness(ranges)?;
            }
            Ok(block)
        };
        let searches =
            selectors.iter().map(|&selector| self.race_new_blocks(queue, selector, search_archive(selector)));
        try_join_all(Vec::from_iter(searches)).await
    }

    /// Returns the result of `search`, unless a new block has the receipt of `selector` sooner. A failure waits for such
    /// a block too, so a client that polls for its payment gets it whatever the state of the archive.
    async fn race_new_blocks(
        &self,
        queue: &ReadQueue,
        selector: ReceiptSelector,
        search: impl Future<Output = Result<Option<BlockReceiptProofs>>>,
    ) -> Result<Option<BlockReceiptProofs>> {
        let (deadline, mut heights) = (tokio::time::sleep(LOOKUP_TIMEOUT), self.tips.readable_height.subscribe());
        let read_recent = || self.read_receipts(queue, move |reader, _| Ok(reader.prove_recent(selector)));
        let delayed_search = async {
            match search.await {
                Err(failure) if failure.0.code != ErrorCode::RequestTooLarge => {
                    deadline.await;
                    // The read of the latest block can still be in `queue`.
                    read_recent().await?.map(Some).ok_or(failure)
                }
                result => result,
            }
        };
        let watch_blocks = async {
            loop {
                if let Some(block) = read_recent().await? {
                    return Ok(Some(block));
                }
                heights.changed().await.map_err(Failure::new_internal)?;
            }
        };
        tokio::select! {
            biased;
            result = delayed_search => result,
            result = watch_blocks => result,
        }
    }

    /// Returns the archived receipts of `stream` with the numbers `sequences`, up to the first one that is missing.
    pub(crate) async fn prove_archived_stream(
        &self,
        stream: ReceiptStream,
        sequences: RangeInclusive<u64>,
    ) -> Result<Vec<BlockReceiptProofs>> {
        let Some((archive, ranges)) = self.select_archive(Height(0)) else { return Ok(Vec::new()) };
        let catalog = archive.wait_for_catalog(&ranges).await?;
        let blocks = archive.prove_stream(catalog.readable.select_spans(&ranges), stream, sequences).await?;
        if blocks.is_empty() {
            catalog.check_completeness(&ranges)?;
        }
        Ok(blocks)
    }

    /// Adds the archived receipts of `stream` to the `stored` ones.
    pub(crate) async fn add_archived_ranges(&self, stream: ReceiptStream, stored: StreamRange) -> Result<StreamRange> {
        let Some((archive, heights)) = self.select_archive(Height(0)).filter(|_| stored.first_sequence > 1) else {
            return Ok(stored);
        };
        let StreamRange { first_sequence, last_sequence, earlier_ranges: mut ranges } = stored;
        let catalog = archive.wait_for_catalog(&heights).await?;
        let coverage = catalog.readable.select_spans(&heights);
        let first_complete_height = self.get_first_receipt_height();
        ranges.extend(archive.list_sequence_ranges(coverage, stream, first_sequence - 1, first_complete_height).await?);
        ranges.push(SequenceRange { first_sequence, last_sequence });
        ranges.sort_unstable_by_key(|range| range.first_sequence);
        let mut earlier_ranges = Vec::from_iter(ranges.into_iter().coalesce(|lower, upper| {
            match upper.first_sequence <= lower.last_sequence + 1 {
                true => Ok(SequenceRange { last_sequence: lower.last_sequence.max(upper.last_sequence), ..lower }),
                false => Err((lower, upper)),
            }
        }));
        let first_sequence = earlier_ranges.pop().map_or(first_sequence, |range| range.first_sequence);
        if first_sequence > 1 {
            catalog.check_completeness(&heights)?;
        }
        Ok(StreamRange { first_sequence, last_sequence, earlier_ranges })
    }
}
