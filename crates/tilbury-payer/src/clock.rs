//! The time between two runs, which a correction of the local clock must not shorten.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_client::get_unix_time_ms;
use tilbury_client::internal::get_monotonic_time_ms;

/// Time by which the local clock can have been set back between two readings that have no monotonic clock in common.
const MAX_CLOCK_CORRECTION_MS: u64 = 60 * 60 * 1000;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// The local clocks at one instant.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClockReading {
    pub(crate) unix_time_ms: u64,
    pub(crate) monotonic_time_ms: u64,
    /// Identifies the origin of `monotonic_time_ms`, if the operating system has such an ID.
    pub(crate) boot_id: Option<String>,
}

impl ClockReading {
    pub(crate) fn read_clocks() -> Self {
        let boot_id = std::fs::read_to_string(BOOT_ID_PATH).ok();
        Self { unix_time_ms: get_unix_time_ms(), monotonic_time_ms: get_monotonic_time_ms(), boot_id }
    }

    /// Returns an upper bound of the time since `earlier`.
    pub(crate) fn compute_max_elapsed_ms(&self, earlier: &Self) -> u64 {
        let has_same_origin = self.boot_id.is_some() && self.boot_id == earlier.boot_id;
        match self.monotonic_time_ms.checked_sub(earlier.monotonic_time_ms).filter(|_| has_same_origin) {
            // The monotonic clock of a virtual machine can stop during a pause.
            Some(elapsed_ms) => elapsed_ms.max(self.unix_time_ms.saturating_sub(earlier.unix_time_ms)),
            None => self.unix_time_ms.saturating_sub(earlier.unix_time_ms) + MAX_CLOCK_CORRECTION_MS,
        }
    }
}
