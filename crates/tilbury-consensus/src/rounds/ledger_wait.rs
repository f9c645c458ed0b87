//! Measures `E`: how long this node's ledger has worked in a round before the node's first ack.
//!
//! The round's first seat does the same work before its proposal leaves: it hashes the parent's state, and executes the
//! block that it announces. So `E` shows how late that proposal will be, without an estimate from earlier blocks. See
//! `journal/rival-proposals.md`.

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LedgerWait {
    /// The sum of the periods that have ended.
    ended_us: u64,
    /// The start of the current period.
    start_us: Option<u64>,
}

impl LedgerWait {
    /// Starts or ends a period at `now_us`, unless `is_waiting` is unchanged.
    pub(super) fn set_waiting(&mut self, now_us: u64, is_waiting: bool) {
        self.ended_us = self.get_duration_us(now_us);
        self.start_us = is_waiting.then_some(now_us);
    }

    pub(super) fn is_waiting(&self) -> bool {
        self.start_us.is_some()
    }

    pub(super) fn get_duration_us(&self, now_us: u64) -> u64 {
        self.ended_us + self.start_us.map_or(0, |start_us| now_us - start_us)
    }
}
