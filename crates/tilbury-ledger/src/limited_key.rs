//! The record of a limited key: its limits, and what it has spent in the last 24 hours.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::{Address, Amount, AssetId, AssetLimit, KeyLimits};

const HOUR_MS: u64 = 3_600_000;
/// Any 24 hours overlap at most 25 clock hours. So no such period has more than the daily limit, whereas a calendar day or a
/// token bucket would allow twice that.
const WINDOW_HOUR_COUNT: usize = 25;

/// A key that can pay from an account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LimitedKey {
    /// The public key.
    pub key: Address,
    /// The last Unix second in which it can sign.
    pub expiry_s: u32,
    /// One item for each asset that it can use, in ascending order of asset.
    pub budgets: Vec<AssetBudget>,
}

/// A limit with its recent use.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AssetBudget {
    /// The limit.
    pub limit: AssetLimit,
    /// The Unix hour of the latest cost, or 0.
    last_hour: u32,
    /// Item `i` is the sum of the costs in hour `last_hour - i`.
    hourly_costs: [u64; WINDOW_HOUR_COUNT],
}

impl LimitedKey {
    /// Returns the record of `key` with `limits`. It keeps the costs of `previous`, so that a change frees no allowance.
    pub(crate) fn new(key: Address, limits: &KeyLimits, previous: Option<&Self>) -> Self {
        let build_budget = |&limit: &AssetLimit| match previous.and_then(|it| it.find_budget(limit.asset)) {
            Some(budget) => AssetBudget { limit, ..budget.clone() },
            None => AssetBudget { limit, last_hour: 0, hourly_costs: [0; WINDOW_HOUR_COUNT] },
        };
        Self { key, expiry_s: limits.expiry_s, budgets: limits.assets.iter().map(build_budget).collect() }
    }

    fn find_budget(&self, asset: AssetId) -> Option<&AssetBudget> {
        self.budgets.iter().find(|budget| budget.limit.asset == asset)
    }
}

impl AssetBudget {
    /// Returns the number of hours from `last_hour` to that of `time_ms`, but at most the length of the window.
    ///
    /// It is 0 for an earlier time, which a chain can have that has started from an export.
    fn count_elapsed_hours(&self, time_ms: u64) -> usize {
        (time_ms / HOUR_MS).saturating_sub(self.last_hour.into()).min(WINDOW_HOUR_COUNT as u64) as usize
    }

    /// Returns the sum of the costs that count against the daily limit at the Unix time `time_ms`.
    pub fn sum_costs(&self, time_ms: u64) -> Amount {
        let counted_costs = &self.hourly_costs[..WINDOW_HOUR_COUNT - self.count_elapsed_hours(time_ms)];
        Amount(counted_costs.iter().fold(0, |sum, cost| sum.saturating_add(*cost)))
    }

    /// Records `cost` in the hour of `time_ms`.
    pub(crate) fn add_cost(&mut self, time_ms: u64, cost: Amount) {
        let elapsed_count = self.count_elapsed_hours(time_ms);
        self.hourly_costs.rotate_right(elapsed_count);
        self.hourly_costs[..elapsed_count].fill(0);
        self.hourly_costs[0] = self.hourly_costs[0].saturating_add(cost.0);
        self.last_hour = self.last_hour.max((time_ms / HOUR_MS) as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cost_counts_for_at_least_24_hours_and_at_most_25() {
        let limit = AssetLimit { asset: AssetId(0), max_payment: Amount(9), daily_limit: Amount(9) };
        let mut key = LimitedKey::new(Address([1; 32]), &KeyLimits { expiry_s: 0, assets: vec![limit] }, None);
        let budget = &mut key.budgets[0];
        let midnight_ms = 20_000 * 24 * HOUR_MS;
        budget.add_cost(midnight_ms - 1, Amount(1));
        budget.add_cost(midnight_ms, Amount(2));
        let sums = [0, 24 * HOUR_MS - 1, 24 * HOUR_MS, 25 * HOUR_MS - 1, 25 * HOUR_MS, 9000 * HOUR_MS]
            .map(|delay_ms| budget.sum_costs(midnight_ms + delay_ms).0);
        assert_eq!(sums, [3, 3, 2, 2, 0, 0]);
        budget.add_cost(midnight_ms + 24 * HOUR_MS, Amount(4));
        assert_eq!(budget.sum_costs(midnight_ms + 24 * HOUR_MS), Amount(6));
        budget.add_cost(midnight_ms, Amount(1));
        assert_eq!(budget.sum_costs(midnight_ms), Amount(7), "an earlier time frees nothing");
    }
}
