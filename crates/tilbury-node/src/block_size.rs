//! The size of a proposal while finality recovers.
//!
//! A stall builds a backlog that returning validators have never received. If the first proposals held all of it, the
//! time to resume would grow with the stall, and every rival proposal would add to the load that causes the next rival.

use tilbury_types::{ChainParameters, Header, Height, Slot};

/// Age of the finalized block, in slots, above which finality counts as stalled. It is 2 or 3 in normal operation.
const MAX_NORMAL_AGE_SLOTS: u64 = 4;
/// Number of final blocks after a stall for which the size still grows gradually.
const RECOVERY_BLOCK_COUNT: u64 = 6;
/// Number of transactions that a proposal can always hold. It is above the largest batch.
const MIN_TRANSACTION_LIMIT: usize = 4096;

/// Limits each block to twice its parent, during a stall and shortly after it.
#[derive(Default)]
pub(crate) struct BlockSizeLimiter {
    recovery_end_height: Height,
}

impl BlockSizeLimiter {
    /// Records that `header` became final in `current_slot`.
    pub(crate) fn record_finalization(&mut self, header: &Header, current_slot: Slot) {
        if is_stalled(header, current_slot) {
            self.recovery_end_height = Height(header.height.0 + RECOVERY_BLOCK_COUNT);
        }
    }

    /// Returns the maximum transaction count of a proposal in `slot` whose parent has `parent_count` receipts.
    pub(crate) fn compute_limit(
        &self,
        parameters: &ChainParameters,
        finalized: &Header,
        slot: Slot,
        parent_count: usize,
    ) -> usize {
        let max_count = parameters.max_block_transaction_count as usize;
        if is_stalled(finalized, slot) || finalized.height < self.recovery_end_height {
            (2 * parent_count).max(MIN_TRANSACTION_LIMIT).min(max_count)
        } else {
            max_count
        }
    }
}

fn is_stalled(finalized: &Header, slot: Slot) -> bool {
    slot.0.saturating_sub(finalized.slot.0) > MAX_NORMAL_AGE_SLOTS
}

#[cfg(test)]
mod tests {
    use tilbury_types::Stake;
    use tilbury_types::fixtures::build_genesis;

    use super::*;

    #[test]
    fn limit_applies_from_a_stall_until_six_blocks_after_it() {
        let parameters = ChainParameters::new(0, 1);
        let genesis_header = build_genesis(parameters, &[Stake(1)], 0).0.build_header();
        let build_header = |height, slot| Header { height: Height(height), slot: Slot(slot), ..genesis_header.clone() };
        let mut limiter = BlockSizeLimiter::default();
        assert_eq!(limiter.compute_limit(&parameters, &build_header(10, 10), Slot(14), 0), 150_000);
        assert_eq!(limiter.compute_limit(&parameters, &build_header(10, 10), Slot(15), 0), 4096);
        limiter.record_finalization(&build_header(11, 11), Slot(40));
        assert_eq!(limiter.compute_limit(&parameters, &build_header(16, 45), Slot(47), 9000), 18_000);
        assert_eq!(limiter.compute_limit(&parameters, &build_header(17, 46), Slot(48), 9000), 150_000);
    }
}
