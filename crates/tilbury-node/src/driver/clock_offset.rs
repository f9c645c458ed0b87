//! Estimates how far the local clock is ahead of the other validators' clocks.

use std::collections::VecDeque;

/// Number of proposals whose median is the estimate.
const SAMPLE_COUNT: usize = 31;

/// The arrival times of recent proposals, relative to their slots' starts and without the network delay.
#[derive(Default)]
pub(super) struct ClockOffsetEstimator(VecDeque<i64>);

impl ClockOffsetEstimator {
    /// Adds `offset_ms` and returns the median. The estimate includes the proposers' time to build a block.
    pub(super) fn add_sample(&mut self, offset_ms: i64) -> i64 {
        self.0.push_front(offset_ms);
        self.0.truncate(SAMPLE_COUNT);
        let mut samples = Vec::from(self.0.clone());
        *samples.select_nth_unstable(self.0.len() / 2).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_a_minority_of_outliers() {
        let mut estimator = ClockOffsetEstimator::default();
        let estimates = [-40, 9000, -42, -41, -9000].map(|offset_ms| estimator.add_sample(offset_ms));
        assert_eq!(estimates[4], -41);
    }
}
