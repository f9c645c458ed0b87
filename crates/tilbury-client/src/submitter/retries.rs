//! When a refused transaction is submitted again. Retries must not multiply the overload that has caused them.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// The mean time before the first delayed retry. It doubles with each further one.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_DOUBLING_COUNT: u32 = 3;
/// The longest time to retry that a gateway can demand. It can be faulty, and others can have room.
const MAX_DEMANDED_DELAY: Duration = Duration::from_secs(3);
/// Number of accepted transactions that pay for one refusal.
const REFUSAL_COST: usize = 10;
/// Number of refusals that a full budget covers: one request of the largest size.
const MAX_REFUSAL_COUNT: usize = 2048;
/// Number of transactions that can always be retried at once. They cost a gateway less than their request does.
const FREE_RETRY_COUNT: usize = 16;

/// Returns the time before the delayed retry number `retry_count`, which starts at 1, if the gateway has asked for
/// `demanded_delay`. It has a random factor of 0.5 to 1.5, so that clients which were refused together return separately.
pub fn compute_retry_delay(retry_count: u32, demanded_delay: Duration) -> Duration {
    let backoff = MIN_RETRY_DELAY * (1 << retry_count.saturating_sub(1).min(MAX_DOUBLING_COUNT));
    backoff.max(demanded_delay.min(MAX_DEMANDED_DELAY)).mul_f64(rand::random_range(0.5..1.5))
}

/// Decides whether refused transactions go to another gateway at once.
///
/// That helps while one gateway is overloaded, and multiplies the load by the number of gateways while all are. So the
/// refusals of such retries spend a budget, which acceptances refill. A retry that is accepted costs nothing.
#[derive(Debug, Default)]
pub struct RetryBudget {
    /// In units of one accepted transaction.
    spent_amount: AtomicUsize,
}

impl RetryBudget {
    /// Returns whether `transaction_count` refused transactions may be retried at once.
    pub fn allows_retry(&self, transaction_count: usize) -> bool {
        transaction_count <= FREE_RETRY_COUNT
            || self.spent_amount.load(Ordering::Relaxed) < MAX_REFUSAL_COUNT * REFUSAL_COST
    }

    /// Records a response that has accepted `accepted_count` transactions, and refused `failed_retry_count` that another
    /// gateway had just refused.
    pub fn record_response(&self, accepted_count: usize, failed_retry_count: usize) {
        // The bound lets a client recover soon after an overload, however many retries were in flight.
        let update_amount = |amount: usize| {
            let amount = (amount + REFUSAL_COST * failed_retry_count).saturating_sub(accepted_count);
            Some(amount.min(2 * MAX_REFUSAL_COUNT * REFUSAL_COST))
        };
        let _ = self.spent_amount.fetch_update(Ordering::Relaxed, Ordering::Relaxed, update_amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 1,000 requests of 100 transactions, of which the first gateway accepts 20 and the second `second_count`.
    /// Returns the number of transactions that are retried at once.
    fn count_retries(second_count: usize) -> usize {
        let budget = RetryBudget::default();
        let send_request = |_| {
            budget.record_response(20, 0);
            let is_retried = budget.allows_retry(80);
            if is_retried {
                budget.record_response(second_count, 80 - second_count);
            }
            80 * usize::from(is_retried)
        };
        (0..1000).map(send_request).sum()
    }

    #[test]
    fn failing_retries_stay_within_a_tenth_of_the_accepted_transactions_and_successful_ones_are_unlimited() {
        assert!((2000..=2000 + MAX_REFUSAL_COUNT + 80).contains(&count_retries(0)), "{}", count_retries(0));
        assert_eq!(count_retries(80), 80_000);
    }

    #[test]
    fn delay_doubles_up_to_its_limit_follows_the_gateway_within_a_limit_and_varies() {
        for (retry_count, demanded_ms, mean_ms) in
            [(1, 0, 200), (3, 0, 800), (99, 0, 1600), (1, 750, 750), (1, 99_000, 3000)]
        {
            let compute_delay_ms = |_| compute_retry_delay(retry_count, Duration::from_millis(demanded_ms)).as_millis();
            let delays_ms = Vec::from_iter((0..200).map(compute_delay_ms));
            assert!(
                delays_ms.iter().all(|delay_ms| (mean_ms / 2..=mean_ms * 3 / 2).contains(delay_ms)),
                "{delays_ms:?}"
            );
            assert!(delays_ms.iter().any(|it| *it < mean_ms) && delays_ms.iter().any(|it| *it > mean_ms));
        }
    }
}
