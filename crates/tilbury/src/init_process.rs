//! Commands as a container's only process.
//!
//! The kernel discards each signal for PID 1 that has no handler, so SIGTERM and SIGINT would not end such a command.

use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitCode};

use nix::sys::signal::{SigSet, Signal, kill};
use nix::unistd::Pid;

/// Runs this command again as a child, forwards signals to it, and returns its exit code as a shell reports it.
pub(crate) fn run_as_child() -> anyhow::Result<ExitCode> {
    let signals =
        SigSet::from_iter([Signal::SIGCHLD, Signal::SIGHUP, Signal::SIGINT, Signal::SIGQUIT, Signal::SIGTERM]);
    // The child starts first, because it would inherit the signal mask.
    let mut child = Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).spawn()?;
    signals.thread_block()?;
    loop {
        if let Some(status) = child.try_wait()? {
            return Ok(ExitCode::from(status.code().unwrap_or(128 + status.signal().unwrap_or(0)) as u8));
        }
        match signals.wait()? {
            Signal::SIGCHLD => {}
            signal => kill(Pid::from_raw(child.id().try_into()?), signal)?,
        }
    }
}
