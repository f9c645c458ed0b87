//! The payers and terminals of a run.

use std::ops::Range;

/// How clients behave. Those of a region use that region's gateway.
#[derive(Clone, Debug, Default)]
pub struct Clients {
    /// Number of gateways, from the last, whose regions have no clients.
    pub empty_region_count: usize,
    /// Whether payers also use a second gateway while theirs is slow, and terminals subscribe to two.
    pub is_hedging: bool,
    /// Whether a payer takes a transfer to the next gateway at once if its own has stopped or refuses.
    pub has_failover: bool,
    /// Whether a payer gives up a transfer that is refused as overload, so that the offered load stays as planned.
    pub drops_refusals: bool,
    /// Whether the authority sends every kind of governance action.
    pub has_governance: bool,
    /// See [`super::Scenario::enable_compound_transactions`].
    pub has_compound_transactions: bool,
    /// Longest time from a submission to its repetition, which one submission in 16 has.
    pub max_repetition_delay_ms: u64,
    /// The link between a client and its gateway.
    pub link: ClientLink,
    /// A period with more load.
    pub burst: Option<Burst>,
    /// The times from the first slot at which submissions count for the latency, if not all do.
    pub measured_range_ms: Option<Range<u64>>,
}

/// A TCP connection. The default has no delay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientLink {
    /// The round trip without jitter.
    pub round_trip_ms: u64,
    /// Maximum random extra delay of a message.
    pub jitter_ms: u64,
    /// Percentage of the packets that are lost.
    pub loss_percentage: u32,
}

/// A period in which submissions are larger.
#[derive(Clone, Copy, Debug)]
pub struct Burst {
    /// Time from the first slot to its start.
    pub start_ms: u64,
    /// Time from its start in which the load rises linearly.
    pub ramp_ms: u64,
    /// Its duration.
    pub duration_ms: u64,
    /// The factor by which it multiplies the load.
    pub factor: f64,
}

impl Burst {
    /// Returns the factor of the load at `time_ms` from the first slot.
    pub(crate) fn compute_factor(&self, time_ms: u64) -> f64 {
        match time_ms.checked_sub(self.start_ms).filter(|elapsed_ms| *elapsed_ms < self.duration_ms) {
            Some(elapsed_ms) if elapsed_ms < self.ramp_ms => {
                1.0 + (self.factor - 1.0) * elapsed_ms as f64 / self.ramp_ms as f64
            }
            Some(_) => self.factor,
            None => 1.0,
        }
    }
}
