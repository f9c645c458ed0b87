//! The batches that no block names yet, as they affect one gateway.
//!
//! Blocks take from the origins in turn, so no other origin counts for more than the gateway itself.

use super::unsettled::UnsettledBatches;
use crate::environment::Environment;
use crate::pool::BatchPool;

#[derive(Debug)]
pub(super) struct Backlogs {
    pub(super) own_weight: usize,
    /// Those of the other origins, in ascending order.
    other_weights: Vec<usize>,
    /// The weight that blocks take up to and including this gateway's newest batch.
    pub(super) preceding_weight: usize,
}

impl Backlogs {
    pub(super) fn measure(environment: &Environment, pool: &BatchPool, unsettled: &UnsettledBatches) -> Self {
        let (own_weight, mut other_weights) = pool.list_backlogs(environment);
        other_weights.sort_unstable();
        let pooled_weight = own_weight + other_weights.iter().map(|weight| own_weight.min(*weight)).sum::<usize>();
        // The pool can have evicted some of this gateway's batches.
        let preceding_weight = pooled_weight.max(unsettled.count_backlog(pool));
        Self { own_weight, other_weights, preceding_weight }
    }

    /// Returns the weight that this gateway can add before [`Self::preceding_weight`] reaches `limit`. That is less than
    /// their difference, because more of the other origins' backlogs then counts too.
    pub(super) fn compute_free_share(&self, limit: usize) -> usize {
        let mut remaining_weight = limit;
        let mut origin_count = 1 + self.other_weights.len();
        for weight in &self.other_weights {
            if weight * origin_count > remaining_weight {
                break;
            }
            remaining_weight -= weight;
            origin_count -= 1;
        }
        let share = remaining_weight.div_ceil(origin_count);
        share.saturating_sub(self.own_weight).min(limit.saturating_sub(self.preceding_weight))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateway_gets_what_smaller_origins_leave_and_an_equal_share_with_larger_ones() {
        let backlogs = Backlogs { own_weight: 10, other_weights: vec![0, 100, 5000, 9000], preceding_weight: 40 };
        assert_eq!([40, 400, 1000, 20_000].map(|limit| backlogs.compute_free_share(limit)), [0, 90, 290, 7440]);
    }
}
