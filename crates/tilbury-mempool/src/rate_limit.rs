//! The token bucket behind every rate limit of the mempool.

const MICROSECONDS_PER_SECOND: u64 = 1_000_000;

/// A rate with the burst that may exceed it. It can differ between calls on the same bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RateLimit {
    pub(crate) tokens_per_second: usize,
    pub(crate) burst_count: usize,
}

/// A bucket that is full at first.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TokenBucket {
    /// Millionths of a token that were missing at `update_us`.
    deficit: u64,
    update_us: u64,
}

impl TokenBucket {
    fn compute_deficit(&self, limit: RateLimit, now_us: u64) -> u64 {
        let refill = now_us.saturating_sub(self.update_us).saturating_mul(limit.tokens_per_second as u64);
        // The bound keeps a deficit that arose under a higher limit from blocking a lower one for long.
        self.deficit.min(2 * limit.burst_count as u64 * MICROSECONDS_PER_SECOND).saturating_sub(refill)
    }

    pub(crate) fn count_available(&self, limit: RateLimit, now_us: u64) -> usize {
        limit.burst_count.saturating_sub(self.compute_deficit(limit, now_us).div_ceil(MICROSECONDS_PER_SECOND) as usize)
    }

    pub(crate) fn is_full(&self, limit: RateLimit, now_us: u64) -> bool {
        self.compute_deficit(limit, now_us) == 0
    }

    /// Removes `count` tokens. Up to one further burst beyond the available ones is owed.
    pub(crate) fn take_tokens(&mut self, limit: RateLimit, now_us: u64, count: usize) {
        let deficit = self.compute_deficit(limit, now_us) + count as u64 * MICROSECONDS_PER_SECOND;
        *self = Self { deficit, update_us: now_us };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: RateLimit = RateLimit { tokens_per_second: 1000, burst_count: 100 };

    #[test]
    fn bucket_refills_at_its_rate_up_to_the_burst() {
        let mut bucket = TokenBucket::default();
        bucket.take_tokens(LIMIT, 0, 150);
        let times_us = [0, 50_999, 51_000, 150_000, u64::MAX];
        assert_eq!(times_us.map(|now_us| bucket.count_available(LIMIT, now_us)), [0, 0, 1, 100, 100]);
        assert_eq!([149_999, 150_000].map(|now_us| bucket.is_full(LIMIT, now_us)), [false, true]);
    }

    #[test]
    fn deficit_from_a_higher_limit_lasts_at_most_two_bursts() {
        let mut bucket = TokenBucket::default();
        bucket.take_tokens(RateLimit { tokens_per_second: 200_000, burst_count: 150_000 }, 0, 150_000);
        assert_eq!([199_999, 200_000].map(|now_us| bucket.is_full(LIMIT, now_us)), [false, true]);
    }
}
