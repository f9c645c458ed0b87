//! What a consumer's latest audit has shown of the chain's time.

use rusqlite::Connection;

use crate::get_unix_time_ms;

/// A smaller difference between the local clock and the chain cannot be told from the time that finality takes.
const MIN_CLOCK_OFFSET_MS: u64 = 1000;

/// All times are zero before the first audit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AuditRecord {
    /// The time of the latest audited block. Every payment of an earlier block is processed or in a gap.
    pub(crate) block_time_ms: u64,
    /// The local time of the latest audit that showed the chain's progress.
    pub(crate) local_time_ms: u64,
    /// The time by which the local clock was then ahead of the chain.
    clock_offset_ms: i64,
}

impl AuditRecord {
    pub(crate) fn read(database: &Connection) -> rusqlite::Result<Self> {
        let query = "SELECT audit_block_time_ms, audit_local_time_ms, clock_offset_ms FROM consumer";
        database.prepare_cached(query)?.query_row([], |row| {
            Ok(Self { block_time_ms: row.get(0)?, local_time_ms: row.get(1)?, clock_offset_ms: row.get(2)? })
        })
    }

    pub(super) fn write(self, database: &Connection) -> rusqlite::Result<()> {
        let update = "UPDATE consumer SET audit_block_time_ms = ?, audit_local_time_ms = ?, clock_offset_ms = ?";
        database
            .prepare_cached(update)?
            .execute((self.block_time_ms, self.local_time_ms, self.clock_offset_ms))
            .map(drop)
    }

    /// Notes that a block which became final at about `chain_time_ms` is the latest. If it `is_old` by the local clock,
    /// that clock is ahead; otherwise only a clock that is behind can be told from a delay.
    pub(super) fn record_progress(&mut self, chain_time_ms: u64, is_old: bool) {
        self.local_time_ms = get_unix_time_ms();
        let is_wrong = is_old || self.local_time_ms + MIN_CLOCK_OFFSET_MS < chain_time_ms;
        self.clock_offset_ms = if is_wrong { self.local_time_ms.wrapping_sub(chain_time_ms).cast_signed() } else { 0 };
    }

    /// Returns the chain's present time. It schedules work and sets expiries, and decides no outcome.
    pub(crate) fn estimate_chain_time_ms(self) -> u64 {
        get_unix_time_ms().saturating_sub_signed(self.clock_offset_ms).max(self.block_time_ms)
    }
}
