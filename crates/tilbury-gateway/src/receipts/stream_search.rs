//! Finds the parts of a stream that a gateway has stored between its missing ranges.
//!
//! The index is a hash table of buckets, and a miss does not show on which side the receipts are. So a search first
//! needs any one receipt of a part, and bisects from there.

use std::ops::{Not, RangeInclusive};
use std::task::Poll;

use tilbury_api::{HeightRange, ReceiptStream, SequenceRange, StreamRange};
use tilbury_storage::StorageError;
use tilbury_types::Height;

use crate::receipts::local::{LocalReader, find_first_match};
use crate::receipts::store::{BUCKET_SIZE, MIN_WINDOW_SEQUENCE};

type Result<T> = std::result::Result<T, StorageError>;

/// Number of buckets in a sample and in a step. The first step covers the sequence numbers that have no windows.
const STEP_BUCKET_COUNT: u64 = MIN_WINDOW_SEQUENCE / BUCKET_SIZE;

/// A search in steps of bounded cost, between which its thread serves other reads.
pub(crate) struct StreamSearch {
    stream: ReceiptStream,
    /// The parts that have been found.
    pub(crate) range: StreamRange,
    /// The stored heights that remain, in ascending order. The search is at the last.
    unsearched_heights: Vec<RangeInclusive<Height>>,
    /// The buckets below this one have no receipt at those heights.
    next_bucket: u64,
}

impl StreamSearch {
    /// Starts to search `stream` up to `counter`. The stores must have every block outside `missing_ranges`.
    pub(crate) fn start(
        reader: &mut LocalReader,
        stream: ReceiptStream,
        counter: u64,
        missing_ranges: &[HeightRange],
    ) -> Result<Self> {
        let (mut unsearched_heights, mut first_height) = (Vec::new(), Height(1));
        for missing in missing_ranges {
            unsearched_heights.push(first_height..=Height(missing.first_height.0 - 1));
            first_height = missing.last_height.next();
        }
        unsearched_heights.retain(|heights| !heights.is_empty());
        let mut part = StreamPart { reader, stream, heights: first_height..=Height(u64::MAX) };
        let first_sequence = find_first_match(1..counter + 1, |sequence| part.has_sequence(sequence))?;
        let range = StreamRange { first_sequence, last_sequence: counter, earlier_ranges: Vec::new() };
        Ok(Self { stream, range, unsearched_heights, next_bucket: 0 })
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.unsearched_heights.is_empty()
    }

    /// Searches the highest remaining heights. Only index runs without windows can need more than one step.
    pub(crate) fn run_step(&mut self, reader: &mut LocalReader) -> Result<()> {
        let Some(heights) = self.unsearched_heights.last().cloned() else { return Ok(()) };
        let mut part = StreamPart { reader, stream: self.stream, heights };
        let end_sequence = self.range.earlier_ranges.first().map_or(self.range.first_sequence, |it| it.first_sequence);
        let Poll::Ready(found) = part.probe_index(self.next_bucket, end_sequence.div_ceil(BUCKET_SIZE))? else {
            self.next_bucket += STEP_BUCKET_COUNT;
            return Ok(());
        };
        if let Some(found) = found {
            let first_sequence = find_first_match(1..found, |sequence| part.has_sequence(sequence))?;
            let last_sequence =
                find_first_match(found + 1..end_sequence, |it| part.has_sequence(it).map(Not::not))? - 1;
            self.range.earlier_ranges.insert(0, SequenceRange { first_sequence, last_sequence });
        }
        self.unsearched_heights.pop();
        self.next_bucket = 0;
        Ok(())
    }
}

/// The receipts of `stream` in the blocks `heights`.
struct StreamPart<'a> {
    reader: &'a mut LocalReader,
    stream: ReceiptStream,
    heights: RangeInclusive<Height>,
}

impl StreamPart<'_> {
    fn find_sequence(&mut self, sequences: RangeInclusive<u64>) -> Result<Option<u64>> {
        self.reader.find_first(|store| store.find_sequence(&self.stream, sequences.clone(), &self.heights))
    }

    fn has_sequence(&mut self, sequence: u64) -> Result<bool> {
        Ok(self.find_sequence(sequence..=sequence)?.is_some())
    }

    fn probe_buckets(&mut self, buckets: impl Iterator<Item = u64>) -> Result<Option<u64>> {
        let mut starts = buckets.map(|bucket| bucket * BUCKET_SIZE);
        starts.find_map(|start| self.find_sequence(start..=start + BUCKET_SIZE - 1).transpose()).transpose()
    }

    /// Returns any of the sequence numbers, which are all in the buckets from `first_bucket` and below `end_bucket`.
    /// It is pending if [`STEP_BUCKET_COUNT`] buckets have none, and the index cannot search the others by window yet.
    fn probe_index(&mut self, first_bucket: u64, end_bucket: u64) -> Result<Poll<Option<u64>>> {
        // A sample finds a long part at once. It has all buckets of a short stream.
        let sample_count = if first_bucket == 0 { end_bucket.min(STEP_BUCKET_COUNT) } else { 0 };
        let sample = rand::seq::index::sample(&mut rand::rng(), end_bucket as usize, sample_count as usize);
        let step_end = end_bucket.min(first_bucket + STEP_BUCKET_COUNT);
        let step_buckets = (first_bucket..step_end).filter(|_| sample_count < end_bucket);
        let found = self.probe_buckets(sample.into_iter().map(|bucket| bucket as u64).chain(step_buckets))?;
        if found.is_some() || step_end == end_bucket {
            return Ok(Poll::Ready(found));
        }
        if self.reader.stores.iter().map(|store| store.request_windows(&self.heights)).sum::<usize>() > 0 {
            return Ok(Poll::Pending);
        }
        self.reader.find_first(|store| store.search_windows(&self.stream, &self.heights)).map(Poll::Ready)
    }
}
