//! The receipts that any of an edge's gateways retains.
//!
//! A client skips what a stream range omits, so one gateway's range would hide the receipts that only another has.

use tilbury_api::{HeightRange, SequenceRange, StreamRange};

/// Returns the union of `ranges`, which must not be empty.
pub(super) fn merge_stream_ranges(ranges: Vec<StreamRange>) -> StreamRange {
    let last_sequence = ranges.iter().map(|range| range.last_sequence).max().unwrap_or_default();
    let mut parts = Vec::new();
    for StreamRange { first_sequence, earlier_ranges, .. } in ranges {
        parts.extend(earlier_ranges.into_iter().chain([SequenceRange { first_sequence, last_sequence: u64::MAX }]));
    }
    parts.sort_unstable_by_key(|part| part.first_sequence);
    parts.dedup_by(|part, previous| {
        let is_joined = part.first_sequence <= previous.last_sequence.saturating_add(1);
        if is_joined {
            previous.last_sequence = previous.last_sequence.max(part.last_sequence);
        }
        is_joined
    });
    let first_sequence = parts.pop().expect("every range has a last part").first_sequence;
    StreamRange { first_sequence, last_sequence, earlier_ranges: parts }
}

/// Returns the heights that are in both `first` and `second`. All three lists are in ascending order.
pub(super) fn intersect_height_ranges(first: Vec<HeightRange>, second: Vec<HeightRange>) -> Vec<HeightRange> {
    let intersect_pair = |(first, second): (&HeightRange, &HeightRange)| HeightRange {
        first_height: first.first_height.max(second.first_height),
        last_height: first.last_height.min(second.last_height),
    };
    itertools::iproduct!(&first, &second).map(intersect_pair).filter(|it| it.first_height <= it.last_height).collect()
}
