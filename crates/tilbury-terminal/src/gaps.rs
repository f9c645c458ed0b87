//! Which payments of a lane a terminal has processed.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

/// The first and the last of consecutive sequence numbers, which start at 1.
pub type SequenceRange = (u64, u64);

/// Returns the non-empty parts of `range` below and above `removed`.
pub fn subtract_range(range: SequenceRange, removed: SequenceRange) -> impl Iterator<Item = SequenceRange> {
    let lower_part = removed.0.checked_sub(1).map(|last| (range.0, range.1.min(last)));
    let upper_part = removed.1.checked_add(1).map(|first| (range.0.max(first), range.1));
    lower_part.into_iter().chain(upper_part).filter(|(first, last)| first <= last)
}

/// Every payment below `next_sequence` is processed, or is in one of `gaps`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The payment after the highest one that is processed or in a gap.
    #[serde(rename = "fromSequence")]
    pub next_sequence: u64,
    /// The payments that are proven to exist, and that no gateway has served.
    pub gaps: Vec<SequenceRange>,
}

impl Position {
    /// Continues at `sequence`, if that is higher. The payments that it passes must be proven to exist, and become a gap.
    pub fn skip_to_sequence(&mut self, sequence: u64) {
        if sequence > self.next_sequence {
            self.gaps.push((self.next_sequence, sequence - 1));
            self.next_sequence = sequence;
        }
    }

    /// Records the verified payments `first` to `last`. If one of them is already processed, it changes nothing, and
    /// returns `false`.
    #[must_use]
    pub fn record_payments(&mut self, (first, last): SequenceRange) -> bool {
        let is_new = first >= self.next_sequence || self.gaps.iter().any(|gap| gap.0 <= first && last <= gap.1);
        if !is_new || first > last || last == u64::MAX {
            return false;
        }
        self.skip_to_sequence(last + 1);
        self.gaps = self.gaps.iter().flat_map(|gap| subtract_range(*gap, (first, last))).collect();
        true
    }

    /// Returns the sequence number from which every payment below `next_sequence` is processed.
    pub fn get_first_complete_sequence(&self) -> u64 {
        self.gaps.iter().map(|gap| gap.1).max().unwrap_or(0) + 1
    }
}
