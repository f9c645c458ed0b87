//! The stored [`AuditRecord`], through which other processes learn the chain's time and request audits.
//!
//! `clock_origin_ms` identifies the local clock for which `clock_offset_ms` was measured.

use rusqlite::Connection;
use tilbury_client::get_unix_time_ms;
use tilbury_client::internal::get_monotonic_time_ms;
use tilbury_terminal::audit::AuditRecord;
use tilbury_terminal::clock::MIN_CLOCK_OFFSET_MS;

use crate::guard::Guard;

/// Returns the Unix time at which the monotonic clock was zero. Setting the clock changes it, as does a reboot or another machine.
fn read_clock_origin_ms() -> i64 {
    get_unix_time_ms().wrapping_sub(get_monotonic_time_ms()).cast_signed()
}

pub(crate) fn read_audit_record(database: &Connection) -> rusqlite::Result<AuditRecord> {
    let query = "SELECT audit_block_time_ms, audit_local_time_ms, clock_offset_ms FROM consumer";
    database.prepare_cached(query)?.query_row([], |row| {
        Ok(AuditRecord { block_time_ms: row.get(0)?, local_time_ms: row.get(1)?, clock_offset_ms: row.get(2)? })
    })
}

/// As [`read_audit_record`], for an estimate of the chain's time. If the offset was measured for another clock, the error of the
/// present one is unknown. The later of the two estimates then applies, because an invoice that expires early parks its payment.
pub(crate) fn read_record_for_local_clock(database: &Connection) -> rusqlite::Result<AuditRecord> {
    let mut record = read_audit_record(database)?;
    let origin_ms: Option<i64> =
        database.prepare_cached("SELECT clock_origin_ms FROM consumer")?.query_row([], |row| row.get(0))?;
    let is_same_clock = origin_ms.is_some_and(|it| it.abs_diff(read_clock_origin_ms()) <= MIN_CLOCK_OFFSET_MS);
    if !is_same_clock && Guard::ClockOrigin.is_enabled() {
        record.clock_offset_ms = record.clock_offset_ms.min(0);
    }
    Ok(record)
}

/// Stores `record`, whose offset must be that of the present clock.
pub(crate) fn write_audit_record(database: &Connection, record: AuditRecord) -> rusqlite::Result<()> {
    let update = "UPDATE consumer SET audit_block_time_ms = ?, audit_local_time_ms = ?, clock_offset_ms = ?, \
                  clock_origin_ms = ?";
    let values = (record.block_time_ms, record.local_time_ms, record.clock_offset_ms, read_clock_origin_ms());
    database.prepare_cached(update)?.execute(values).map(drop)
}

/// Makes a running consumer audit a block that is later than this call, and returns the earliest time of such a block.
pub(crate) fn request_later_audit(database: &Connection) -> rusqlite::Result<u64> {
    let time_ms = read_audit_record(database)?.compute_later_block_time_ms(get_unix_time_ms());
    database.execute("UPDATE consumer SET requested_audit_time_ms = ?", [time_ms]).map(|_| time_ms)
}

/// Returns the time of a [`request_later_audit`] that no audit has answered.
pub(crate) fn read_pending_request(database: &Connection) -> rusqlite::Result<Option<u64>> {
    let query = "SELECT max(requested_audit_time_ms) FROM consumer WHERE requested_audit_time_ms > audit_block_time_ms";
    database.prepare_cached(query)?.query_row([], |row| row.get(0))
}

/// Returns the running consumer's [`tilbury_client::GatewayPool::estimate_clock_error_ms`].
pub(crate) fn read_clock_error_ms(database: &Connection) -> rusqlite::Result<i64> {
    database.prepare_cached("SELECT error_ms FROM clock_error")?.query_row([], |row| row.get(0))
}

/// Stores `error_ms`, unless the stored value is within the precision of a `Date` header.
pub(crate) fn update_clock_error(database: &Connection, error_ms: i64) -> rusqlite::Result<()> {
    if read_clock_error_ms(database)?.abs_diff(error_ms) > MIN_CLOCK_OFFSET_MS {
        database.execute("UPDATE clock_error SET error_ms = ?", [error_ms])?;
    }
    Ok(())
}
