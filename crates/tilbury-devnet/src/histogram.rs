//! Mergeable distributions of durations.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2Serializer};
use serde::Serialize;

const RESOLUTION_US: u64 = 100;
const SIGNIFICANT_DIGIT_COUNT: u8 = 3;

/// The reported value of a duration that never ended. JSON has no infinity, and `null` compares below every number
/// in some tools.
pub const INFINITE_MS: f64 = f64::MAX;

/// A distribution of durations. Values are rounded up to 0.1 ms and to three significant digits.
#[derive(Clone, Debug)]
pub(crate) struct DurationHistogram(Histogram<u64>);

/// Quantiles of a distribution, in milliseconds. All are zero for an empty distribution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Quantiles {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The 99.9th percentile.
    pub p999: f64,
    /// The maximum.
    pub max: f64,
}

impl Default for DurationHistogram {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGIT_COUNT).expect("SIGNIFICANT_DIGIT_COUNT is at most 5"))
    }
}

impl DurationHistogram {
    /// Records `count` durations from `start_us` to `end_us`. Clock skew can make them negative; they count as zero.
    pub(crate) fn record_intervals(&mut self, start_us: u64, end_us: u64, count: u64) {
        let value = end_us.saturating_sub(start_us).div_ceil(RESOLUTION_US);
        self.0.record_n(value, count).expect("the histogram resizes itself");
    }

    /// Records the duration from `start_us` to `end_us`.
    pub(crate) fn record_interval(&mut self, start_us: u64, end_us: u64) {
        self.record_intervals(start_us, end_us, 1);
    }

    pub(crate) fn merge_from(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub(crate) fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns the quantiles of the recorded durations together with `infinite_count` infinite ones.
    pub(crate) fn compute_quantiles(&self, infinite_count: u64) -> Quantiles {
        let total_count = self.0.len() + infinite_count;
        let find_quantile = |per_mille: u64| {
            let rank = (total_count * per_mille).div_ceil(1000);
            if rank > self.0.len() {
                return INFINITE_MS;
            }
            let mut cumulative_count = 0;
            let bucket = self.0.iter_recorded().find(|bucket| {
                cumulative_count += bucket.count_at_value();
                cumulative_count >= rank
            });
            bucket.map_or(0.0, |bucket| (bucket.value_iterated_to() * RESOLUTION_US) as f64 / 1000.0)
        };
        Quantiles {
            p50: find_quantile(500),
            p99: find_quantile(990),
            p999: find_quantile(999),
            max: find_quantile(1000),
        }
    }
}

impl BorshSerialize for DurationHistogram {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        V2Serializer::new().serialize(&self.0, writer).map(drop).map_err(io::Error::other)
    }
}

impl BorshDeserialize for DurationHistogram {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut histogram: Histogram<u64> = Deserializer::new().deserialize(reader).map_err(io::Error::other)?;
        histogram.auto(true);
        Ok(Self(histogram))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_histogram(count: u64) -> DurationHistogram {
        let mut histogram = DurationHistogram::default();
        (1..=count).for_each(|index| histogram.record_interval(0, index * 100));
        histogram
    }

    #[test]
    fn quantiles_survive_encoding() {
        let (decoded, trailer): (DurationHistogram, u8) =
            tilbury_types::decode(&tilbury_types::encode(&(build_histogram(1000), 7u8))).unwrap();
        assert_eq!(decoded.compute_quantiles(0), Quantiles { p50: 50.0, p99: 99.0, p999: 99.9, max: 100.0 });
        assert_eq!(trailer, 7);
    }

    #[test]
    fn infinite_durations_take_the_highest_ranks() {
        let expected = Quantiles { p50: 50.0, p99: 99.0, p999: INFINITE_MS, max: INFINITE_MS };
        assert_eq!(build_histogram(990).compute_quantiles(10), expected);
        assert_eq!(build_histogram(989).compute_quantiles(11).p99, INFINITE_MS);
        assert_eq!(build_histogram(0).compute_quantiles(1).p50, INFINITE_MS);
        assert_eq!(build_histogram(0).compute_quantiles(0), Quantiles::default());
    }
}
