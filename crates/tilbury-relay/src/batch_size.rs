//! The number of payments in a payout. It grows until the transaction has the gas or the size that is allowed.

/// Number of payments of the first payout. If every transfer consumes its gas limit, they still fit in [`DEFAULT_MAX_GAS`].
const INITIAL_PAYMENT_COUNT: u64 = 32;
/// The receipts of more payments exceed [`MAX_CALLDATA_SIZE`].
pub(crate) const MAX_PAYMENT_COUNT: u64 = 1024;
/// Geth's transaction pool refuses transactions above 128 KiB.
const MAX_CALLDATA_SIZE: u64 = 127 * 1024;
/// The highest gas limit of a transaction in EIP-7825.
pub const DEFAULT_MAX_GAS: u64 = 1 << 24;

/// The size of one gateway's next payout.
#[derive(Clone, Copy)]
pub(crate) struct BatchSize {
    pub(crate) payment_count: u64,
}

impl Default for BatchSize {
    fn default() -> Self {
        Self { payment_count: INITIAL_PAYMENT_COUNT }
    }
}

impl BatchSize {
    /// Halves the size after a payout that was too slow to fetch, or too large to simulate or to send.
    pub(crate) fn record_failure(&mut self) {
        self.payment_count = self.payment_count.div_ceil(2);
    }

    /// Returns towards the initial size after a step without a payout.
    pub(crate) fn record_other_step(&mut self) {
        self.payment_count = self.payment_count.max(INITIAL_PAYMENT_COUNT.min(self.payment_count * 2));
    }

    /// Follows a payout of `processed_count` payments. The contract ignores those after its rate limit, whose bytes
    /// still cost gas, so the size at most doubles.
    pub(crate) fn record_payout(&mut self, processed_count: u64, capacity: u64) {
        self.payment_count = (2 * processed_count).max(INITIAL_PAYMENT_COUNT.min(self.payment_count * 2)).min(capacity);
    }
}

/// Returns the number of payments that fit in `max_gas`, if `payment_count` need `gas` and `calldata_size` bytes.
pub(crate) fn compute_capacity(payment_count: u64, calldata_size: usize, gas: u64, max_gas: u64) -> u64 {
    let gas_capacity = payment_count.saturating_mul(max_gas) / gas.max(1);
    gas_capacity.min(payment_count * MAX_CALLDATA_SIZE / calldata_size as u64).clamp(1, MAX_PAYMENT_COUNT)
}
