//! The receipts that any of an edge's gateways retains.
//!
//! A client skips what a stream range omits, so one gateway's range would hide the receipts that only another has.

use std::time::Duration;

use tilbury_api::{HeightRange, RetentionScope, SequenceRange, StreamRange};

use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::upstream::{RequestKind, Upstream, decode_json};
use crate::failure::Result;

/// Returns the union of the gateways' answers to `request`. Each one of its scope must answer, unless a current one has the
/// whole stream.
pub(super) async fn fetch_stream_range(upstream: &Upstream, request: &UpstreamRequest) -> Result<StreamRange> {
    if request.retention_scope == RetentionScope::ReachableGateways {
        let ranges = upstream.ask_reachable_gateways(RequestKind::Forwarded, request, Duration::ZERO, decode_json);
        return ranges.await.map(merge_stream_ranges);
    }
    let (tip_height, mut ranges) = (upstream.tips.get_finalized_height(), Vec::new());
    let heights = Vec::from_iter(upstream.links.iter().map(|link| link.get_finalized_height()));
    let add_response = |response: UpstreamResponse| {
        let range: StreamRange = decode_json(&response.body)?;
        let is_complete = range.first_sequence == 1 && heights[response.gateway_index] >= tip_height;
        ranges.push(range);
        Ok(is_complete)
    };
    upstream.ask_every_gateway(RequestKind::Forwarded, request, add_response).await?;
    Ok(merge_stream_ranges(ranges))
}

/// Returns the union of `ranges`, which must not be empty.
fn merge_stream_ranges(ranges: Vec<StreamRange>) -> StreamRange {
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

/// Returns the heights that are in both `first` and `second`. The ranges of each list are disjoint, and in ascending order.
pub(super) fn intersect_height_ranges(first: Vec<HeightRange>, second: Vec<HeightRange>) -> Vec<HeightRange> {
    let intersect_pair = |(first, second): (&HeightRange, &HeightRange)| HeightRange {
        first_height: first.first_height.max(second.first_height),
        last_height: first.last_height.min(second.last_height),
    };
    let pairs = first.iter().flat_map(|range| {
        let later_ranges = &second[second.partition_point(|other| other.last_height < range.first_height)..];
        later_ranges.iter().take_while(|other| other.first_height <= range.last_height).map(move |other| (range, other))
    });
    pairs.map(intersect_pair).collect()
}
