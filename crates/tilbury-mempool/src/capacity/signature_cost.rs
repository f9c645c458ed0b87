//! The time that a verifier thread takes per unit of weight, waiting for a core included. The limits count weight, and
//! one signature can cover many legs.

/// Weight below which a job's fixed cost hides the cost per signature.
pub(super) const MIN_SAMPLE_COUNT: u64 = 128;
/// Weight at which the older half of the history is forgotten.
const WINDOW_COUNT: u64 = 100_000;
/// Maximum factor by which one job counts as slower than the mean, so that a paused process spoils no estimate.
const MAX_OUTLIER_FACTOR: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct SignatureCost {
    weight: u64,
    duration_us: u64,
}

impl SignatureCost {
    pub(super) fn record_job(&mut self, weight: u64, duration_us: u64) {
        if weight < MIN_SAMPLE_COUNT {
            return;
        }
        let max_duration_us = (MAX_OUTLIER_FACTOR * weight * self.duration_us).checked_div(self.weight);
        self.duration_us += duration_us.min(max_duration_us.unwrap_or(u64::MAX)).max(1);
        self.weight += weight;
        if self.weight >= WINDOW_COUNT {
            (self.weight, self.duration_us) = (self.weight / 2, self.duration_us.div_ceil(2));
        }
    }

    /// Returns the weight that takes `duration_us`, or `None` before the first measurement.
    pub(super) fn compute_verifiable_weight(&self, duration_us: u64) -> Option<usize> {
        (duration_us * self.weight).checked_div(self.duration_us).map(|count| count as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_a_lasting_change_and_ignores_small_jobs_and_a_pause() {
        let mut cost = SignatureCost::default();
        cost.record_job(10, 1000);
        assert_eq!(cost.compute_verifiable_weight(1000), None);
        (0..49).for_each(|_| cost.record_job(1000, 5000));
        cost.record_job(1000, 60_000_000);
        assert_eq!(cost.compute_verifiable_weight(1000), Some(188));
        (0..400).for_each(|_| cost.record_job(1000, 20_000));
        assert_eq!(cost.compute_verifiable_weight(1000), Some(50));
    }
}
