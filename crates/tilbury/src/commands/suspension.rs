//! Defers Ctrl-Z. A process that it suspends within a transaction would block the consumer of that database.

use nix::sys::signal::{SigSet, Signal};

/// Keeps SIGTSTP pending. Call it before any thread starts, because threads inherit the mask.
pub(super) fn defer_suspension() {
    SigSet::from(Signal::SIGTSTP).thread_block().expect("SIGTSTP can be masked");
}

/// Runs `action` with SIGTSTP unblocked, so a pending one suspends the process. The caller must hold no lock of the database.
pub(super) fn allow_suspension<T>(action: impl FnOnce() -> T) -> T {
    SigSet::from(Signal::SIGTSTP).thread_unblock().expect("SIGTSTP can be masked");
    let result = action();
    defer_suspension();
    result
}
