//! What a consumer's latest audit has shown of the chain's time.

use rusqlite::Connection;

use super::chain_clock::MIN_CLOCK_OFFSET_MS;
use tilbury_client::get_unix_time_ms;

/// All times are zero before the first audit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AuditRecord {
    /// The time of the latest audited block. Every payment of an earlier block is processed or in a gap.
    pub(crate) block_time_ms: u64,
    /// The local time of the latest audit that showed the chain's progress.
    pub(crate) local_time_ms: u64,
    /// The time by which the local clock is ahead of the chain. A running consumer keeps it current.
    pub(super) clock_offset_ms: i64,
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

    /// Makes a running consumer audit a block that is later than this call, and returns the earliest time of such a block.
    pub(crate) fn request_later_audit(database: &Connection) -> rusqlite::Result<u64> {
        // Gateways that all lag lower the estimate as a fast clock does. It also omits an offset of up to
        // `MIN_CLOCK_OFFSET_MS`, and a refund is final in less time than that.
        let time_ms = Self::read(database)?.estimate_chain_time_ms().max(get_unix_time_ms()) + MIN_CLOCK_OFFSET_MS;
        database.execute("UPDATE consumer SET requested_audit_time_ms = ?", [time_ms]).map(|_| time_ms)
    }

    /// Returns the time of a [`Self::request_later_audit`] that no audit has answered.
    pub(super) fn read_pending_request(database: &Connection) -> rusqlite::Result<Option<u64>> {
        let query =
            "SELECT max(requested_audit_time_ms) FROM consumer WHERE requested_audit_time_ms > audit_block_time_ms";
        database.prepare_cached(query)?.query_row([], |row| row.get(0))
    }

    /// Returns the chain's present time. It schedules work and sets expiries, and decides no outcome.
    pub(crate) fn estimate_chain_time_ms(self) -> u64 {
        get_unix_time_ms().saturating_sub_signed(self.clock_offset_ms).max(self.block_time_ms)
    }
}
