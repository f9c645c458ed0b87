//! The limit of a block's weight while full blocks make their rounds outlast the slot.
//!
//! The reports time the ledger and the verifiers, and not what else competes with them: the network, other processes and
//! the host. A round shows all of that. It is *late* if the next block lacks its attestation, which every node sees alike.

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
    /// The weight of the previous block, if it was full and late.
    late_weight: Option<usize>,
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
        let late_weight = (is_late && block_weight > min_weight).then_some(block_weight);
        // One late round may be its proposer's fault, and must not slow a surge that the chain can carry.
        self.weight = match (std::mem::replace(&mut self.late_weight, late_weight), late_weight) {
            (Some(previous_weight), Some(weight)) => {
                let lowered_weight = previous_weight.midpoint(weight) * DECREASE_PERCENT / 100;
                Some(lowered_weight.min(self.get_weight()).max(min_weight))
            }
            (None, Some(_)) => self.weight,
            (_, None) => {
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
    fn neither_single_late_rounds_nor_those_of_light_blocks_set_a_limit() {
        let rounds = [(9000, true), (9000, false), (9000, true), (5000, true), (5000, true), (9000, true)];
        assert_eq!(record_rounds(&rounds), [None; 6]);
    }

    #[test]
    fn late_rounds_lower_the_limit_to_at_most_half_and_timely_ones_end_it() {
        let limits = record_rounds(&[(12_000, true), (8000, true), (9000, true), (5100, true), (5100, true)]);
        assert_eq!(limits, [None, Some(9000), Some(7650), Some(6345), Some(5000)]);
        let limits = record_rounds(&[[(10_000, true); 2].as_slice(), &[(9000, false)], &[(0, false); 6]].concat());
        assert_eq!([2, 3, 7, 8].map(|index| limits[index]), [Some(9090), Some(9999), Some(14_640), None]);
    }
}
