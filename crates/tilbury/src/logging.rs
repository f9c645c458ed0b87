//! The log of every command. No state of standard error can block or end the process.

use std::io::IsTerminal;
use std::time::Duration;

use nix::sys::signal::{SigSet, SigmaskHow};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use crate::output::Output;

/// Number of lines that wait for standard error. Further lines are dropped.
const MAX_QUEUED_LINE_COUNT: usize = 8192;
/// Time for which an ending process waits until standard error has accepted its last lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs `command` with logs on standard error, and flushes them before it returns.
///
/// The process exits at most [`FLUSH_TIMEOUT`] after `command` has returned or any thread has panicked.
pub(crate) fn run_with_logging(
    output: Output,
    level: LevelFilter,
    command: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let _flush_guard = start_logging(output, level)?;
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        schedule_exit(101);
        report_panic(panic);
    }));
    let result = command();
    schedule_exit(result.is_err().into());
    result
}

fn start_logging(output: Output, level: LevelFilter) -> anyhow::Result<WorkerGuard> {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT).lossy(true);
    // The thread inherits this mask, so it never receives a signal that the command has blocked in order to wait for it.
    let signal_mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let (writer, flush_guard) = builder.thread_name("logging").finish(std::io::stderr());
    signal_mask.thread_set_mask()?;
    let filter = EnvFilter::builder().with_default_directive(level.into()).from_env_lossy();
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    if output.is_json {
        logger.json().flatten_event(true).init();
    } else {
        logger.with_ansi(std::io::stderr().is_terminal()).init();
    }
    Ok(flush_guard)
}

/// At a thread limit the process ends without this timeout, so that it still reports its cause.
fn schedule_exit(exit_code: i32) {
    drop(std::thread::Builder::new().spawn(move || {
        std::thread::sleep(FLUSH_TIMEOUT);
        std::process::exit(exit_code);
    }));
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    const CHILD_VARIABLE: &str = "TILBURY_TEST_PANIC_CHILD";
    const CHILD_TIMEOUT: Duration = Duration::from_secs(60);

    /// The test runs itself as a child process, in which the panic's message exceeds the capacity of an unread pipe.
    #[test]
    fn panic_of_a_thread_ends_the_process_while_standard_error_is_full() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let run_command = || {
                std::thread::spawn(|| panic!("{}", "x".repeat(4 << 20)));
                std::thread::sleep(CHILD_TIMEOUT);
                std::process::exit(0)
            };
            return run_with_logging(Output { is_json: false }, LevelFilter::INFO, run_command).unwrap();
        }
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--nocapture", "panic_of_a_thread_ends_the_process"]).env(CHILD_VARIABLE, "1");
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        assert_eq!(child.wait().unwrap().code(), Some(101));
    }
}
