//! How far the contract trails its lane, as far as the relayer's steps have shown.

#[derive(Default)]
pub(crate) struct LaneProgress {
    complete_time_ms: Option<u64>,
    /// The latest payment that was proven while it was the contract's next one.
    pending_sequence: Option<u64>,
}

impl LaneProgress {
    pub(crate) fn get_complete_time_ms(&self) -> Option<u64> {
        self.complete_time_ms
    }

    /// Records that the contract's next payment, `sequence`, is final in a block with `block_time_ms`. The time can fall,
    /// because a reorganization of the partner chain undoes payouts.
    pub(crate) fn record_pending_payment(&mut self, sequence: u64, block_time_ms: u64) {
        self.pending_sequence = Some(sequence);
        self.complete_time_ms = Some(block_time_ms);
    }

    /// Records a gateway's claim that the contract's next payment, `sequence`, does not exist at `head_time_ms`.
    pub(crate) fn record_absent_payment(&mut self, sequence: u64, head_time_ms: u64) {
        // Steps alternate between the gateways, and one that withholds a proven payment must not reset the lag.
        if self.pending_sequence != Some(sequence) {
            self.complete_time_ms = self.complete_time_ms.max(Some(head_time_ms));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proven_payment_holds_the_time_back_until_the_contract_has_processed_it() {
        let mut progress = LaneProgress::default();
        assert_eq!(progress.get_complete_time_ms(), None);
        progress.record_absent_payment(1, 3000);
        assert_eq!(progress.get_complete_time_ms(), Some(3000));
        progress.record_pending_payment(1, 2000);
        progress.record_absent_payment(1, 4000);
        assert_eq!(progress.get_complete_time_ms(), Some(2000));
        progress.record_absent_payment(2, 6000);
        // This gateway is behind the previous one.
        progress.record_absent_payment(2, 5000);
        assert_eq!(progress.get_complete_time_ms(), Some(6000));
    }
}
