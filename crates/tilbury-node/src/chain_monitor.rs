//! What the final blocks show about the chain's progress and this validator's part in it.

use std::time::{Duration, Instant};

use tilbury_types::{Attestation, Height, SeatIndex, Term};

/// Follows the blocks that become final in this process.
#[derive(Default)]
pub(crate) struct ChainMonitor {
    last_finalization_time: Option<Instant>,
    /// Number of blocks that have become final in this process.
    pub(crate) final_block_count: u64,
    /// The highest target of a counted attestation.
    counted_height: Height,
    /// Attestations of this node's terms that final blocks record. The ledger divides the fees by the same count.
    pub(crate) expected_vote_count: u64,
    /// Those of them that lack this node's vote.
    pub(crate) missed_vote_count: u64,
}

impl ChainMonitor {
    /// Records a final block of `term` with its `attestations`. This node holds `seat` in that term.
    pub(crate) fn record_final_block(&mut self, term: Term, seat: Option<SeatIndex>, attestations: &[Attestation]) {
        self.last_finalization_time = Some(Instant::now());
        self.final_block_count += 1;
        for Attestation { vote, signature } in attestations {
            if let Some(seat) = seat.filter(|_| vote.term == term && vote.target.height > self.counted_height) {
                self.counted_height = vote.target.height;
                self.expected_vote_count += 1;
                self.missed_vote_count += u64::from(!signature.signers.contains(seat));
            }
        }
    }

    /// Returns the time since a block last became final, which a wrong wall clock does not affect. Until the first one
    /// does, it is `finalized_age`: the age of the stored block by the wall clock.
    pub(crate) fn get_stall_duration(&self, finalized_age: Duration) -> Duration {
        self.last_finalization_time.map_or(finalized_age, |time| time.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_that_is_ahead_shows_no_stall_once_a_block_is_final() {
        let (mut monitor, clock_offset) = (ChainMonitor::default(), Duration::from_secs(3600));
        assert_eq!(monitor.get_stall_duration(clock_offset), clock_offset);
        let start_time = Instant::now();
        monitor.record_final_block(Term(0), None, &[]);
        assert!(monitor.get_stall_duration(clock_offset) <= start_time.elapsed());
    }
}
