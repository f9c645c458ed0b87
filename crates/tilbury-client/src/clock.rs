//! The local clocks.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

#[cfg(any(target_os = "linux", target_os = "android"))]
const MONOTONIC_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const MONOTONIC_CLOCK: ClockId = ClockId::Monotonic;

fn read_unix_clock() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

fn read_monotonic_clock() -> Duration {
    let time = clock_gettime(MONOTONIC_CLOCK);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Returns the Unix time of the local clock, or zero if the clock is set before 1970.
pub fn get_unix_time_ms() -> u64 {
    #[cfg(feature = "simulated-clock")]
    if let Some((unix_time_ms, _)) = simulation::find_times_ms() {
        return unix_time_ms;
    }
    read_unix_clock().as_millis() as u64
}

/// Returns the time since an arbitrary origin, including time in suspend. Setting the local clock does not change it.
pub fn get_monotonic_time_ms() -> u64 {
    #[cfg(feature = "simulated-clock")]
    if let Some((_, monotonic_time_ms)) = simulation::find_times_ms() {
        return monotonic_time_ms;
    }
    read_monotonic_clock().as_millis() as u64
}

/// The clocks of tests. A model sets them for its own thread. Otherwise they follow Tokio's clock while that is paused.
#[cfg(feature = "simulated-clock")]
pub(crate) mod simulation {
    use std::cell::Cell;
    use std::sync::LazyLock;
    use std::time::{Duration, Instant};

    thread_local! {
        /// The Unix time and the monotonic time, in milliseconds.
        pub static SIMULATED_TIMES_MS: Cell<Option<(u64, u64)>> = const { Cell::new(None) };
    }

    /// Readings of the real clocks at one moment, from which virtual time counts.
    struct Origin {
        instant: Instant,
        unix_time: Duration,
        monotonic_time: Duration,
    }

    static ORIGIN: LazyLock<Origin> = LazyLock::new(|| Origin {
        instant: Instant::now(),
        unix_time: super::read_unix_clock(),
        monotonic_time: super::read_monotonic_clock(),
    });

    /// Returns the Unix time and the monotonic time, unless the real clocks apply.
    pub(super) fn find_times_ms() -> Option<(u64, u64)> {
        SIMULATED_TIMES_MS.get().or_else(find_virtual_times_ms)
    }

    fn find_virtual_times_ms() -> Option<(u64, u64)> {
        // Tokio has no query for a paused clock. One that lies between two real readings agrees with the real clocks.
        let earlier_instant = Instant::now();
        let instant = tokio::time::Instant::now().into_std();
        if (earlier_instant..=Instant::now()).contains(&instant) {
            return None;
        }
        // A runtime can have paused its clock before the origin was read.
        let time_after = instant.saturating_duration_since(ORIGIN.instant);
        let time_before = ORIGIN.instant.saturating_duration_since(instant);
        let shift_time_ms = |time: Duration| (time + time_after - time_before).as_millis() as u64;
        Some((shift_time_ms(ORIGIN.unix_time), shift_time_ms(ORIGIN.monotonic_time)))
    }

    #[cfg(test)]
    mod tests {
        use super::*;
        use crate::clock::{get_monotonic_time_ms, get_unix_time_ms};

        #[tokio::test(start_paused = true)]
        async fn clocks_advance_only_with_the_paused_clock() {
            let start_times_ms = [get_unix_time_ms(), get_monotonic_time_ms()];
            std::thread::sleep(Duration::from_millis(5));
            tokio::time::advance(Duration::from_secs(3600)).await;
            assert_eq!(
                [get_unix_time_ms(), get_monotonic_time_ms()],
                start_times_ms.map(|time_ms| time_ms + 3_600_000)
            );
        }
    }
}
