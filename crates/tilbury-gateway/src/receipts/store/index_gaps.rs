//! The parts of the log that a start leaves unindexed, because indexing them takes about 1 µs per receipt.

use std::ops::Range;
use std::path::Path;

use tilbury_storage::FIRST_RECORD_OFFSET;
use tilbury_types::Height;

use super::memory_run::MAX_MEMORY_BLOCK_COUNT;
use super::segment::{Position, Result, open_synced_segment, read_first_block};

/// Each gap has this many times the segments of the following one. The newest is filled first, so the receipts that
/// most clients need return soonest.
const GAP_GROWTH_FACTOR: u64 = 16;

/// A part of the log that no run covers yet.
#[derive(Clone)]
pub(super) struct IndexGap {
    pub(super) positions: Range<Position>,
    /// Its blocks are below this height.
    pub(super) end_height: Height,
}

/// Returns the first of the segments `numbers` in `directory` that has a block, with that block's height.
fn find_segment_start(directory: &Path, numbers: impl Iterator<Item = u64>) -> Result<Option<(u64, Height)>> {
    for number in numbers {
        if let Some(block) = open_synced_segment(directory, number)?.map_or(Ok(None), |file| read_first_block(&file))? {
            return Ok(Some((number, block.height)));
        }
    }
    Ok(None)
}

/// Returns consecutive gaps from the start of `unindexed` to the start of its last segment. There are none if that is no
/// more than an ordinary restart reads.
pub(super) fn list_gaps(log_directory: &Path, unindexed: Range<Position>) -> Result<Vec<IndexGap>> {
    let (first_number, mut last_number) =
        (unindexed.start.get_segment_number() + 1, unindexed.end.get_segment_number());
    let Some((_, first_height)) = find_segment_start(log_directory, first_number..=last_number)? else {
        return Ok(Vec::new());
    };
    let (mut gaps, mut segment_count): (Vec<IndexGap>, _) = (Vec::new(), GAP_GROWTH_FACTOR);
    while let Some((number, end_height)) = find_segment_start(log_directory, (first_number..=last_number).rev())?
        && end_height.0 > first_height.0 + MAX_MEMORY_BLOCK_COUNT as u64
    {
        let end_position = Position::new(number, FIRST_RECORD_OFFSET);
        if let Some(following) = gaps.first_mut() {
            following.positions.start = end_position;
        }
        gaps.insert(0, IndexGap { positions: unindexed.start..end_position, end_height });
        (last_number, segment_count) = (number.saturating_sub(segment_count), segment_count * GAP_GROWTH_FACTOR);
    }
    Ok(gaps)
}
