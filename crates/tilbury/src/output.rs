//! Printing of results as text or JSON.

use std::fmt::Display;
use std::io::Write;
use std::sync::OnceLock;

use serde::Serialize;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder};

/// Number of warnings that wait for standard error. Further ones are dropped.
const MAX_QUEUED_WARNING_COUNT: usize = 1024;

/// Size of the complete lines from which they are written. It is half of the default capacity of a pipe on Linux.
const OUTPUT_BUFFER_SIZE: usize = 32 << 10;

static WARNING_QUEUE: OnceLock<NonBlocking> = OnceLock::new();

/// An outcome that is no success, and that a script tells from others by the process's exit `code`.
#[derive(Debug)]
pub(crate) struct ExitError {
    pub(crate) code: u8,
    pub(crate) message: &'static str,
}

impl Display for ExitError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.message)
    }
}

impl std::error::Error for ExitError {}

/// The output format that `--json` selects.
#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub(crate) is_json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON with `--json`, and `text` otherwise.
    pub(crate) fn print_result(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        let line = if self.is_json { serde_json::to_string(value)? } else { text.to_string() };
        Ok(writeln!(std::io::stdout(), "{line}")?)
    }

    /// Prints each of `results` as [`Self::print_result`] does, with few system calls.
    pub(crate) fn print_results(self, results: impl IntoIterator<Item: Serialize + Display>) -> anyhow::Result<()> {
        let mut lines = Vec::new();
        for result in results {
            match self.is_json {
                true => serde_json::to_writer(&mut lines, &result)?,
                false => write!(lines, "{result}")?,
            }
            lines.push(b'\n');
            if lines.len() >= OUTPUT_BUFFER_SIZE {
                std::io::stdout().write_all(&lines)?;
                lines.clear();
            }
        }
        Ok(std::io::stdout().write_all(&lines)?)
    }

    /// Prints `message` to standard error.
    pub(crate) fn print_warning(self, message: impl Display) {
        let line = self.format_diagnostic("warning", message.to_string());
        // The state of standard error must not change the result of a command.
        let _ = match WARNING_QUEUE.get() {
            Some(queue) => queue.clone().write_all(line.as_bytes()),
            None => std::io::stderr().write_all(line.as_bytes()),
        };
    }

    /// Prints `error` and its causes to standard error, and with `--json` its stable `code` too.
    pub(crate) fn print_error(self, error: &anyhow::Error, code: &str) {
        let line = match self.is_json {
            true => format!("{}\n", serde_json::json!({ "error": format!("{error:#}"), "code": code })),
            false => self.format_diagnostic("error", format!("{error:#}")),
        };
        let _ = std::io::stderr().write_all(line.as_bytes());
    }

    fn format_diagnostic(self, level: &str, message: String) -> String {
        if self.is_json {
            format!("{}\n", serde_json::json!({ level: message }))
        } else {
            format!("{level}: {message}\n")
        }
    }
}

/// Runs `command` while another thread writes its warnings, so that a full pipe does not block it.
pub(crate) fn run_with_warning_queue(command: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_WARNING_COUNT).lossy(true);
    let (queue, _flush_guard) = builder.thread_name("warnings").finish(std::io::stderr());
    WARNING_QUEUE.get_or_init(|| queue);
    command()
}
