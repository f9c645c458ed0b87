//! The receipts of a stream that any of an edge's gateways retains.
//!
//! A client skips what this answer omits, so one gateway's range would hide the receipts that only another has.

use tilbury_api::{SequenceRange, StreamRange};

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
