//! The send times of generated transfers.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Exp1};

use crate::plan::{BURST_FACTOR, BURST_LENGTH_US, BURST_PERIOD_US, MEAN_RATE_FACTOR, Plan, SigningTime};

/// Poisson arrivals with bursts. All shards have their bursts at the same times.
pub(super) struct Arrivals {
    pub(super) signing_time: SigningTime,
    time_us: f64,
}

fn is_in_burst(seed: u64, time_us: u64) -> bool {
    let mut random_source = Xoshiro256PlusPlus::seed_from_u64(seed.wrapping_add(time_us / BURST_PERIOD_US));
    let burst_start_us = random_source.random_range(0..BURST_PERIOD_US - BURST_LENGTH_US);
    (burst_start_us..burst_start_us + BURST_LENGTH_US).contains(&(time_us % BURST_PERIOD_US))
}

impl Arrivals {
    pub(super) fn new(signing_time: SigningTime) -> Self {
        Self { signing_time, time_us: 0.0 }
    }

    /// Returns the second of the measurement in which the latest arrival was.
    pub(super) fn get_second(&self) -> u64 {
        self.time_us as u64 / 1_000_000
    }

    /// Draws arrivals at the rate of a burst of the busiest phase, and drops a share of those at other times.
    pub(super) fn draw_arrival_us(&mut self, plan: &Plan, random_source: &mut Xoshiro256PlusPlus) -> Option<u64> {
        let select_rate = |rate| f64::from(plan.workload.select_rate(rate, self.signing_time));
        let peak_rate = select_rate(plan.workload.get_peak_rate());
        let class_count = plan.cluster.regions.get_external_count() as u32;
        let mean_rate = peak_rate / f64::from(plan.load_shard_count / class_count);
        let burst_rate = mean_rate * BURST_FACTOR / MEAN_RATE_FACTOR;
        loop {
            let unit_gap: f64 = Exp1.sample(random_source);
            self.time_us += unit_gap * 1e6 / burst_rate;
            let time_us = Some(self.time_us as u64).filter(|time_us| *time_us < plan.duration_ms * 1000)?;
            let phase_share = select_rate(plan.workload.get_rate_at(time_us / 1_000_000)) / peak_rate;
            // A probability of 1 consumes no random number.
            if random_source.random_bool(phase_share / if is_in_burst(plan.seed, time_us) { 1.0 } else { BURST_FACTOR })
            {
                return Some(time_us);
            }
        }
    }
}
