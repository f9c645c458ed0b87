//! The time of a consumer's start on the chain's clock. Another database can have processed every payment before the first
//! start of a new or copied one.

use rusqlite::Connection;
use tilbury_light::VerifiedHeader;
use tilbury_types::Height;

use super::chain_clock::ChainClock;
use crate::guard::Guard;
use tilbury_client::get_unix_time_ms;
use tilbury_client::internal::get_monotonic_time_ms;

/// Maximum number of blocks that exist, and are not final, when a stall begins.
pub(super) const MAX_UNFINALIZED_COUNT: u64 = 3;

/// The position at which a process started. The chain must show that the payments before it exist.
#[derive(Clone, Copy)]
pub(super) struct Start {
    pub(super) next_sequence: u64,
    unix_time_ms: u64,
    monotonic_time_ms: u64,
    pub(super) finalized_height: Height,
}

impl Start {
    pub(super) fn new(next_sequence: u64, finalized_height: Height) -> Self {
        let (unix_time_ms, monotonic_time_ms) = (get_unix_time_ms(), get_monotonic_time_ms());
        Self { next_sequence, unix_time_ms, monotonic_time_ms, finalized_height }
    }

    /// Returns the Unix time of the start. A device can boot with a clock that is years behind and set it later, so this
    /// counts back from now, by the local clock or by the final blocks that `clock` has seen. The local clock is ahead by
    /// `clock_error_ms`.
    pub(super) fn estimate_time_ms(&self, clock: &ChainClock, clock_error_ms: i64) -> u64 {
        if !Guard::ChainTime.is_enabled() {
            return self.unix_time_ms;
        }
        self.subtract_elapsed_time(
            get_unix_time_ms().saturating_sub_signed(clock_error_ms).max(clock.compute_lower_bound_ms()),
        )
    }

    fn subtract_elapsed_time(&self, now_ms: u64) -> u64 {
        now_ms.saturating_sub(get_monotonic_time_ms().wrapping_sub(self.monotonic_time_ms))
    }

    /// Returns the lowest height of an audit that can date the start, given the `first_block` that the process has audited. If
    /// that block follows the start by the local clock, the clock can be behind and the gateway stalled, so it must advance.
    pub(super) fn compute_min_audit_height(&self, first_block: &VerifiedHeader) -> Height {
        let is_later = first_block.get_timestamp_ms() > self.subtract_elapsed_time(get_unix_time_ms());
        Height(if is_later { first_block.get_height().0 + MAX_UNFINALIZED_COUNT + 1 } else { 0 })
    }
}

/// The first start of a new or copied database that has processed no payment since.
#[derive(Clone, Copy)]
pub(super) enum FirstStart {
    /// It is the start of this process, so the monotonic clock measures its age.
    Current(Start),
    /// An earlier process has stored its time by the final blocks, and by the local clock.
    Stored { chain_time_ms: u64, local_time_ms: u64 },
}

impl FirstStart {
    pub(super) fn read_times(database: &Connection) -> rusqlite::Result<Option<Self>> {
        let query = "SELECT coalesce(creation_time_ms, 0), undated_start_time_ms FROM consumer";
        let (chain_time_ms, local_time_ms): (_, Option<_>) = database.query_row(query, [], |row| row.try_into())?;
        Ok(local_time_ms.map(|local_time_ms| Self::Stored { chain_time_ms, local_time_ms }))
    }

    /// Stores what `clock` has shown of a start of this process. No later process can measure its age.
    pub(super) fn write_times(&self, database: &Connection, clock: &ChainClock) -> rusqlite::Result<()> {
        let Self::Current(start) = self else { return Ok(()) };
        let now_ms = get_unix_time_ms().saturating_sub_signed(clock.compute_offset_ms().max(0));
        let times_ms = [clock.compute_lower_bound_ms(), now_ms].map(|time_ms| start.subtract_elapsed_time(time_ms));
        let update = "UPDATE consumer SET creation_time_ms = max(coalesce(creation_time_ms, 0), ?), \
                      undated_start_time_ms = ? WHERE is_confirmed OR creation_time_ms IS NOT NULL";
        database.prepare_cached(update)?.execute(times_ms).map(drop)
    }

    /// Returns the time of the start on a clock that shows `now_ms`.
    pub(super) fn compute_time_ms(&self, now_ms: u64) -> u64 {
        match *self {
            Self::Current(start) => start.subtract_elapsed_time(now_ms),
            // All gateways of that process can have lagged. A local clock that is still behind shows by how much at most.
            Self::Stored { chain_time_ms, local_time_ms } => {
                chain_time_ms.max((local_time_ms + now_ms).saturating_sub(get_unix_time_ms()))
            }
        }
    }
}
