//! Finds the sequence numbers of a stream that an archive with gaps has.
//!
//! Two receipts in one range of consecutive archived heights imply all receipts between them. A miss does not show on
//! which side the archived receipts are, so the search starts with a sample and then narrows each boundary that it has found.
//! While it has no receipt of a range between two gaps, it also refines the sample where that range can be.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt};
use itertools::Itertools;
use tilbury_api::{ReceiptStream, SequenceRange};
use tilbury_types::Height;

use crate::error::Result;
use crate::index::KEY_SEQUENCE_COUNT;
use crate::{Coverage, ReceiptSearch};

/// Number of intervals into which the first round divides the stream, and each later round a boundary.
const SAMPLE_INTERVAL_COUNT: u64 = 16;
const BOUNDARY_INTERVAL_COUNT: u64 = 8;
const MAX_CONCURRENT_PROBE_COUNT: usize = 32;

/// Iterates over the ends of `interval_count` equal parts of `first..=last`.
fn divide_range(first: u64, last: u64, interval_count: u64) -> impl Iterator<Item = u64> {
    (0..=interval_count).map(move |index| first + (last - first) * index / interval_count).dedup()
}

impl ReceiptSearch {
    /// Returns ranges of the numbers up to `last_sequence` of `stream` that `coverage` has, in ascending order. The caller
    /// has all heights from `first_complete_height` on that `coverage` lacks.
    pub async fn list_sequence_ranges(
        &self,
        coverage: &Coverage,
        stream: ReceiptStream,
        last_sequence: u64,
        first_complete_height: Height,
    ) -> Result<Vec<SequenceRange>> {
        let height_ranges = &coverage.list_ranges();
        let probe_key = |number: u64| async move {
            let sequences = number * KEY_SEQUENCE_COUNT..=last_sequence.min((number + 1) * KEY_SEQUENCE_COUNT - 1);
            let receipts = self.find_stream(coverage, stream, sequences).await?.into_iter().filter_map(|receipt| {
                let range_index = height_ranges.partition_point(|range| range.last_height < receipt.height);
                Some((range_index, stream.get_sequence(&receipt.proof.receipt)?))
            });
            Result::Ok((number, Vec::from_iter(receipts)))
        };
        // Any other range that has receipts of the stream has the first or the last one.
        let is_between_gaps = |index: usize| {
            height_ranges[index].first_height > Height(1) && height_ranges[index].last_height < first_complete_height
        };
        // By the number of a key, its receipts: each as the index of its range of heights, and its sequence number.
        let mut probes: BTreeMap<u64, Vec<(usize, u64)>> = BTreeMap::new();
        let mut numbers = Vec::from_iter(divide_range(0, last_sequence / KEY_SEQUENCE_COUNT, SAMPLE_INTERVAL_COUNT));
        while !numbers.is_empty() {
            let results = futures_util::stream::iter(std::mem::take(&mut numbers)).map(probe_key);
            probes.extend(results.buffer_unordered(MAX_CONCURRENT_PROBE_COUNT).try_collect::<Vec<_>>().await?);
            let found_indices = Vec::from_iter(probes.values().flatten().map(|receipt| receipt.0).dedup());
            let mut next_index = 0;
            for ((lower_number, lower), (upper_number, upper)) in probes.iter().tuple_windows() {
                next_index = lower.last().map_or(next_index, |receipt| receipt.0 + 1);
                let mut skipped_indices =
                    (next_index..height_ranges.len()).take_while(|it| !found_indices.contains(it));
                if lower.last().map(|receipt| receipt.0) != upper.first().map(|receipt| receipt.0)
                    || skipped_indices.any(is_between_gaps)
                {
                    numbers.extend(divide_range(*lower_number, *upper_number, BOUNDARY_INTERVAL_COUNT));
                }
            }
            numbers.retain(|number| !probes.contains_key(number));
        }
        let receipts = probes.into_values().concat();
        let parts = receipts.chunk_by(|first, second| first.0 == second.0);
        Ok(parts.map(|it| SequenceRange { first_sequence: it[0].1, last_sequence: it[it.len() - 1].1 }).collect())
    }
}
