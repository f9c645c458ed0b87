//! The order in which a gateway serves senders in an overload.

use std::ops::Range;

/// Number of levels of usage. The highest has a usage above 524,288, which is about 44,000 transfers per second.
const LEVEL_COUNT: usize = 21;
/// The highest usage of a small sender. A sender of one transfer per second at random times stays below it.
pub(crate) const MAX_SMALL_USAGE: usize = 16;
/// Number of [`Rank`]s.
pub(crate) const RANK_COUNT: usize = 1 + 2 * LEVEL_COUNT;
/// The ranks of each class: senders within their usual rate, idle senders, and all others.
const CLASSES: [Range<usize>; 3] = [0..LEVEL_COUNT, LEVEL_COUNT..LEVEL_COUNT + 1, LEVEL_COUNT + 1..RANK_COUNT];

/// A sender's class, and within it the binary logarithm of its usage. A lower rank is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank(pub(crate) usize);

const fn compute_level(usage: usize) -> usize {
    let logarithm = usage.next_power_of_two().ilog2() as usize;
    if logarithm < LEVEL_COUNT { logarithm } else { LEVEL_COUNT - 1 }
}

impl Rank {
    pub(crate) const HIGHEST: Self = Self(RANK_COUNT - 1);
    /// The rank of a sender without any recent transaction.
    pub(crate) const IDLE: Self = Self(CLASSES[1].start);

    /// Returns the rank of a sender whose `usage` is no more than usual for it.
    pub(crate) const fn from_usual_usage(usage: usize) -> Self {
        Self(compute_level(usage))
    }

    /// Returns the rank of any other sender with `usage`.
    pub(crate) const fn from_usage(usage: usize) -> Self {
        Self(CLASSES[2].start + compute_level(usage))
    }
}

/// A set of [`Rank`]s, with one bit for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RankSet(pub(crate) u64);

impl RankSet {
    pub(crate) const ALL: Self = Self((1 << RANK_COUNT) - 1);

    pub(crate) fn contains_rank(self, rank: Rank) -> bool {
        self.0 >> rank.0 & 1 == 1
    }
}

/// An amount for each [`Rank`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct RankTotals(pub(crate) [usize; RANK_COUNT]);

impl Default for RankTotals {
    fn default() -> Self {
        Self([0; RANK_COUNT])
    }
}

impl RankTotals {
    pub(crate) fn add_totals(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, amount)| *total += amount);
    }

    pub(crate) fn subtract_totals(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, amount)| *total -= amount);
    }

    /// Returns the sum of `rank` and all lower ranks.
    pub(crate) fn sum_through(&self, rank: Rank) -> usize {
        self.0[..=rank.0].iter().sum()
    }

    /// Returns the sum of `rank` and the lower ranks of its class. Only they can cause its refusal.
    pub(crate) fn sum_competitors(&self, rank: Rank) -> usize {
        let class = CLASSES.iter().find(|class| class.contains(&rank.0)).expect("the classes cover all ranks");
        self.0[class.start..=rank.0].iter().sum()
    }

    /// Returns the ranks for which [`Self::sum_competitors`] is below the result of `get_limit`.
    pub(crate) fn find_ranks_below(&self, get_limit: impl Fn(Rank) -> usize) -> RankSet {
        let mut bits = 0;
        for class in CLASSES {
            let mut sum = 0;
            for index in class {
                sum += self.0[index];
                bits |= u64::from(sum < get_limit(Rank(index))) << index;
            }
        }
        RankSet(bits)
    }
}
