//! Finds the archived heights of a period. The headers that it reads are not verified yet.

use std::ops::Range;

use anyhow::{bail, ensure};
use tilbury_api::HeightRange;
use tilbury_archive::{Archive, SEGMENT_BLOCK_COUNT, Series, Span};
use tilbury_types::{ChainParameters, Height};

use crate::commands::time_arguments::format_time;

/// Number of final blocks, about 6 minutes, that an intact archive can lack.
const MAX_LAG_BLOCK_COUNT: u64 = 8 * SEGMENT_BLOCK_COUNT;

/// Iterates over the segments that have any of `heights`.
pub(super) fn iterate_segments(heights: HeightRange) -> impl DoubleEndedIterator<Item = Span> {
    let [first, last] = [heights.first_height, heights.last_height].map(Span::from_height);
    (first.number..=last.number).map(move |number| Span { number, ..first })
}

/// Returns the number of `segments` whose first block is not after `time_ms`.
async fn count_started_segments(
    archive: &Archive,
    parameters: &ChainParameters,
    segments: &[Span],
    time_ms: u64,
) -> anyhow::Result<usize> {
    let mut indices = 0..segments.len();
    while !indices.is_empty() {
        let index = indices.start.midpoint(indices.end);
        match parameters.get_slot_start_ms(archive.read_headers(segments[index]).await?[0].slot) <= time_ms {
            true => indices.start = index + 1,
            false => indices.end = index,
        }
    }
    Ok(indices.start)
}

/// Returns the heights of the segments that enclose `period_ms`, as far as the archive reaches.
pub(super) async fn locate_period(
    archive: &Archive,
    parameters: &ChainParameters,
    period_ms: &Range<u64>,
) -> anyhow::Result<HeightRange> {
    let coverage = archive.list_coverage(Series::Receipts, Height(1)..=Height(u64::MAX)).await?;
    let segments = Vec::from_iter(coverage.list_ranges().into_iter().flat_map(iterate_segments));
    ensure!(
        !segments.is_empty(),
        "the archive has no blocks of the chain of --genesis; a gateway uploads 64 at a time"
    );
    let first = segments[count_started_segments(archive, parameters, &segments, period_ms.start).await?.max(1) - 1];
    let mut last_index = count_started_segments(archive, parameters, &segments, period_ms.end).await?.max(1) - 1;
    // Only a block at or after the end shows that the period has no further one.
    let headers = archive.read_headers(segments[last_index]).await?;
    if headers.iter().all(|header| parameters.get_slot_start_ms(header.slot) < period_ms.end) {
        last_index = (last_index + 1).min(segments.len() - 1);
    }
    Ok(HeightRange { first_height: first.get_range().first_height, ..segments[last_index].get_range() })
}

async fn has_single_blocks(archive: &Archive, first_height: Height, last_height: Height) -> anyhow::Result<bool> {
    for height in (first_height.0..=last_height.0).map(Height) {
        if !archive.has_single_block(height).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Fails unless the archive has all `heights` of `series`.
pub(super) async fn check_coverage(archive: &Archive, series: Series, heights: HeightRange) -> anyhow::Result<()> {
    let coverage = archive.list_coverage(series, Height(1)..=Height(u64::MAX)).await?;
    for HeightRange { first_height, last_height } in coverage.list_gaps(heights) {
        if series == Series::Blocks && has_single_blocks(archive, first_height, last_height).await? {
            continue;
        }
        let advice = if series == Series::Blocks { "; --receipts-only verifies without them" } else { "" };
        bail!("the archive lacks the {} of heights {first_height} to {last_height}{advice}", series.get_name());
    }
    Ok(())
}

/// Fails if the archive, which ends at `last_height`, is far behind the chain's `finalized_height`.
pub(super) fn check_lag(last_height: Height, finalized_height: Height) -> anyhow::Result<()> {
    ensure!(
        finalized_height.0 <= last_height.0 + MAX_LAG_BLOCK_COUNT,
        "the archive lacks the receipts of heights {} to {finalized_height}; pass --until to audit only the earlier ones",
        last_height.next()
    );
    Ok(())
}

/// Fails unless the verified blocks from `first_height`, which have the times `first_ms` to `last_ms`, enclose `period_ms`.
pub(super) fn check_enclosure(
    period_ms: &Range<u64>,
    first_height: Height,
    first_ms: u64,
    last_ms: u64,
) -> anyhow::Result<()> {
    ensure!(
        first_height == Height(1) || first_ms <= period_ms.start,
        "the archive starts at {}, so --since must not be earlier",
        format_time(first_ms)
    );
    let (option, time_ms) =
        if period_ms.end == u64::MAX { ("--since", period_ms.start) } else { ("--until", period_ms.end) };
    ensure!(time_ms <= last_ms, "the verifiable blocks end at {}, so {option} must not be later", format_time(last_ms));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn archive_that_has_lost_its_end_is_refused() {
        check_lag(Height(64), Height(200)).unwrap();
        let error = check_lag(Height(64), Height(900)).unwrap_err();
        assert!(error.to_string().contains("heights 65 to 900"), "{error}");
    }
}
