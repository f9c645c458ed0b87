//! The fixed ranges of heights by which objects are named.

use std::ops::RangeInclusive;

use tilbury_api::HeightRange;
use tilbury_types::Height;

const SEGMENT_BIT_COUNT: u32 = 6;
/// Number of blocks in a segment, which is the unit of upload.
pub const SEGMENT_BLOCK_COUNT: u64 = 1 << SEGMENT_BIT_COUNT;
pub(crate) const CHILD_BIT_COUNT: u32 = 4;
pub(crate) const CHILD_COUNT: u64 = 1 << CHILD_BIT_COUNT;
/// The level of the longest spans: 4,194,304 blocks, or 36 days of 750 ms slots.
pub const MAX_LEVEL: u32 = 4;

/// One kind of archived data. Each has its own catalog, because a node retains receipts for longer than blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Series {
    /// Headers, receipts and their index.
    Receipts,
    /// Blocks with their signed transactions.
    Blocks,
    /// Only the headers, of the segments whose receipts no uploader has. They connect the headers on both sides.
    Headers,
}

impl Series {
    /// Returns the first component of its objects' names.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Receipts => "receipts",
            Self::Blocks => "blocks",
            Self::Headers => "headers",
        }
    }
}

/// A segment at level 0, and otherwise 16 consecutive spans of the level below. The first of each level starts at height 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Span {
    /// At most [`MAX_LEVEL`].
    pub level: u32,
    /// Its index among the spans of `level`.
    pub number: u64,
}

impl Span {
    /// Returns the segment that has `height`, or the first one for the genesis block.
    pub fn from_height(height: Height) -> Self {
        Self { level: 0, number: height.0.saturating_sub(1) / SEGMENT_BLOCK_COUNT }
    }

    /// Returns the base-2 logarithm of its number of blocks.
    pub(crate) fn count_height_bits(self) -> u32 {
        SEGMENT_BIT_COUNT + CHILD_BIT_COUNT * self.level
    }

    /// Returns its heights.
    pub fn get_range(self) -> HeightRange {
        let bit_count = self.count_height_bits();
        HeightRange {
            first_height: Height((self.number << bit_count) + 1),
            last_height: Height((self.number + 1) << bit_count),
        }
    }

    /// Iterates over its heights in ascending order.
    pub fn iterate_heights(self) -> impl Iterator<Item = Height> {
        let range = self.get_range();
        (range.first_height.0..=range.last_height.0).map(Height)
    }

    pub(crate) fn overlaps_heights(self, heights: &RangeInclusive<Height>) -> bool {
        let range = self.get_range();
        range.first_height.max(*heights.start()) <= range.last_height.min(*heights.end())
    }

    pub(crate) fn get_parent(self) -> Option<Self> {
        (self.level < MAX_LEVEL).then_some(Self { level: self.level + 1, number: self.number / CHILD_COUNT })
    }

    pub(crate) fn get_child(self, index: u64) -> Self {
        Self { level: self.level - 1, number: self.number * CHILD_COUNT + index }
    }

    /// Returns the path of its parent and its index there, so that no directory has many entries.
    pub(crate) fn format_path(self) -> String {
        match self.get_parent() {
            Some(parent) => format!("{}/{:x}", parent.format_path(), self.number % CHILD_COUNT),
            None => format!("{:04x}", self.number),
        }
    }

    /// Returns the name of the object whose existence shows that all other objects of this span exist.
    pub(crate) fn format_marker_path(self, series: Series) -> String {
        format!("{}/catalog/{}.complete", series.get_name(), self.format_path())
    }
}
