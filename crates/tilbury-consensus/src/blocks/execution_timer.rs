//! Measures how long this node takes to execute a block. Peers compare the result with their own.

use tilbury_types::Hash;

#[derive(Debug, Default)]
pub(crate) struct ExecutionTimer {
    /// The latest block whose execution was requested, with the time of the request.
    running: Option<(Hash, u64)>,
    /// The time that the announced parts of that block took before the request.
    ahead_us: u64,
    /// Each execution has half of the weight, so one slow block shows at once and is forgotten within a few slots.
    average_us: u64,
}

impl ExecutionTimer {
    pub(crate) fn record_start(&mut self, now_us: u64, hash: Hash) {
        self.running = Some((hash, now_us));
        self.ahead_us = 0;
    }

    /// The work before the request counts too, so that the result does not depend on how early a block was announced.
    pub(crate) fn record_execution_ahead(&mut self, hash: &Hash, duration_us: u64) {
        if self.running.is_some_and(|(running_hash, _)| running_hash == *hash) {
            self.ahead_us = duration_us;
        }
    }

    pub(crate) fn record_end(&mut self, now_us: u64, hash: &Hash) {
        if let Some((_, start_us)) = self.running.take_if(|(running_hash, _)| running_hash == hash) {
            self.average_us = self.average_us.midpoint(self.ahead_us + now_us - start_us);
        }
    }

    pub(crate) fn get_average_ms(&self) -> u32 {
        u32::try_from(self.average_us / 1000).unwrap_or(u32::MAX)
    }
}
