//! The limit of a block's weight while full blocks make their rounds outlast the slot.
//!
//! The reports time the ledger and the verifiers, and not what else competes with them: the network, other processes and
//! the host. A round shows all of that. It is *late* if the next block lacks its attestation, which every node sees alike.

/// Number of consecutive late rounds from which each lowers the limit. One proposer can cause two: it omits its parent's
/// attestation, and sends its own block late. Noise must not slow a surge that the chain can carry either.
const MIN_LATE_ROUND_COUNT: u32 = 3;
/// Percentage of a late block's weight that the next ones may have.
const DECREASE_PERCENT: usize = 90;
/// Each other round raises the limit by this fraction: that of a full block, and that of a light one, which shows that the
/// overload has ended.
const INCREASE_DIVISOR: usize = 100;
const LIGHT_INCREASE_DIVISOR: usize = 10;

#[derive(Debug, Default)]
pub(super) struct RoundLimit {
    /// It is `None` while the reports alone limit blocks.
    weight: Option<usize>,
    previous_block_weight: usize,
    /// Number of consecutive late rounds of full blocks.
    late_round_count: u32,
}

impl RoundLimit {
    pub(super) fn get_weight(&self) -> usize {
        self.weight.unwrap_or(usize::MAX)
    }

    /// Records the round of a block with `block_weight`. The limit stays above half of `reported_weight`, and ends at
    /// `max_weight`.
    pub(super) fn record_round(
        &mut self,
        block_weight: usize,
        is_late: bool,
        reported_weight: usize,
        max_weight: usize,
    ) {
        // A block that is not even half full is late for another reason, such as a fault or a long path.
        let min_weight = reported_weight / 2;
        let is_overloaded = is_late && block_weight > min_weight;
        self.late_round_count = if is_overloaded { self.late_round_count.saturating_add(1) } else { 0 };
        let previous_weight = std::mem::replace(&mut self.previous_block_weight, block_weight);
        self.weight = match self.late_round_count {
            MIN_LATE_ROUND_COUNT.. => {
                let lowered_weight = previous_weight.midpoint(block_weight) * DECREASE_PERCENT / 100;
                Some(lowered_weight.min(self.get_weight()).max(min_weight))
            }
            1.. => self.weight,
            0 => {
                let is_light = block_weight < self.get_weight() / 2;
                let divisor = if is_light { LIGHT_INCREASE_DIVISOR } else { INCREASE_DIVISOR };
                self.weight.map(|weight| weight + weight.div_ceil(divisor)).filter(|weight| *weight < max_weight)
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit after each of `rounds`, on a chain whose validators report 10,000.
    fn record_rounds(rounds: &[(usize, bool)]) -> Vec<Option<usize>> {
        let mut limit = RoundLimit::default();
        let record_round = |&(block_weight, is_late): &(usize, bool)| {
            limit.record_round(block_weight, is_late, 10_000, 15_000);
            limit.weight
        };
        rounds.iter().map(record_round).collect()
    }

    #[test]
    fn neither_the_two_late_rounds_of_one_proposer_nor_those_of_light_blocks_set_a_limit() {
        let rounds =
            [(9000, true), (9000, true), (9000, false), (9000, true), (9000, true), (5000, true), (9000, true)];
        assert_eq!(record_rounds(&rounds), [None; 7]);
    }

    #[test]
    fn late_rounds_lower_the_limit_to_at_most_half_and_timely_ones_end_it() {
        let limits = record_rounds(&[9000, 12_000, 8000, 9000, 5100, 5100].map(|weight| (weight, true)));
        assert_eq!(limits, [None, None, Some(9000), Some(7650), Some(6345), Some(5000)]);
        let limits = record_rounds(&[[(10_000, true); 3].as_slice(), &[(9000, false)], &[(0, false); 6]].concat());
        assert_eq!([3, 4, 8, 9].map(|index| limits[index]), [Some(9090), Some(9999), Some(14_640), None]);
    }
}
