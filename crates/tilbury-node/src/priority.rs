//! Scheduling priority of background threads.

/// Amount added to the nice value. It leaves a thread about a tenth of a core that a normal thread also wants.
#[cfg(target_os = "linux")]
const BACKGROUND_NICE_INCREMENT: i32 = 10;

/// Makes the calling thread yield to execution and voting. It has no effect where priorities are per process.
pub fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(BACKGROUND_NICE_INCREMENT) {
        tracing::debug!(%error, "cannot lower the priority of a background thread");
    }
}
