//! The time that a verifier thread takes per signature, waiting for a core included.

/// Number of signatures below which a job's fixed cost hides the cost per signature.
const MIN_SAMPLE_COUNT: u64 = 128;
/// Number of signatures at which the older half of the history is forgotten.
const WINDOW_COUNT: u64 = 100_000;
/// Maximum factor by which one job counts as slower than the mean, so that a paused process spoils no estimate.
const MAX_OUTLIER_FACTOR: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct SignatureCost {
    signature_count: u64,
    duration_us: u64,
}

impl SignatureCost {
    pub(super) fn record_job(&mut self, signature_count: u64, duration_us: u64) {
        if signature_count < MIN_SAMPLE_COUNT {
            return;
        }
        let max_duration_us =
            (MAX_OUTLIER_FACTOR * signature_count * self.duration_us).checked_div(self.signature_count);
        self.duration_us += duration_us.min(max_duration_us.unwrap_or(u64::MAX)).max(1);
        self.signature_count += signature_count;
        if self.signature_count >= WINDOW_COUNT {
            (self.signature_count, self.duration_us) = (self.signature_count / 2, self.duration_us.div_ceil(2));
        }
    }

    /// Returns the number of signatures that take `duration_us`, or `None` before the first measurement.
    pub(super) fn count_signatures(&self, duration_us: u64) -> Option<usize> {
        (duration_us * self.signature_count).checked_div(self.duration_us).map(|count| count as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_a_lasting_change_and_ignores_small_jobs_and_a_pause() {
        let mut cost = SignatureCost::default();
        cost.record_job(10, 1000);
        assert_eq!(cost.count_signatures(1000), None);
        (0..49).for_each(|_| cost.record_job(1000, 5000));
        cost.record_job(1000, 60_000_000);
        assert_eq!(cost.count_signatures(1000), Some(188));
        (0..400).for_each(|_| cost.record_job(1000, 20_000));
        assert_eq!(cost.count_signatures(1000), Some(50));
    }
}
