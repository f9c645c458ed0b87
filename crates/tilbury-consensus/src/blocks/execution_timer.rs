//! Measures how long this node takes to execute a block. Peers compare the result with their own.

use std::ops::Range;

use tilbury_types::Hash;

#[derive(Debug, Default)]
pub(crate) struct ExecutionTimer {
    /// The latest block whose execution was requested, with the time of the request.
    running: Option<(Hash, u64)>,
    /// The latest block that was executed ahead of its proposal, with the period of that execution.
    ahead: Option<(Hash, Range<u64>)>,
    /// Each execution has half of the weight, so one slow block shows at once and is forgotten within a few slots.
    average_us: u64,
}

impl ExecutionTimer {
    pub(crate) fn record_start(&mut self, now_us: u64, hash: Hash) {
        self.running = Some((hash, now_us));
    }

    pub(crate) fn record_execution_ahead(&mut self, now_us: u64, hash: Hash, duration_us: u64) {
        self.ahead = Some((hash, now_us.saturating_sub(duration_us)..now_us));
    }

    /// The work before the request counts too, because a backup estimates from the average how long a proposer needs.
    pub(crate) fn record_end(&mut self, now_us: u64, hash: &Hash) {
        if let Some((_, start_us)) = self.running.take_if(|(running_hash, _)| running_hash == hash) {
            let ahead = self.ahead.take_if(|(ahead_hash, _)| ahead_hash == hash);
            let ahead_us =
                ahead.map_or(0, |(_, period_us)| period_us.end.min(start_us).saturating_sub(period_us.start));
            self.average_us = self.average_us.midpoint(ahead_us + now_us - start_us);
        }
    }

    pub(crate) fn get_average_ms(&self) -> u32 {
        u32::try_from(self.average_us / 1000).unwrap_or(u32::MAX)
    }
}
