//! Printing of results as text or JSON.

use std::fmt::Display;
use std::io::Write;

use serde::Serialize;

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

    /// Prints `message` to standard error.
    pub(crate) fn print_warning(self, message: impl Display) {
        if self.is_json {
            eprintln!("{}", serde_json::json!({ "warning": message.to_string() }));
        } else {
            eprintln!("warning: {message}");
        }
    }

    /// Prints `error` and its causes to standard error.
    pub(crate) fn print_error(self, error: &anyhow::Error) {
        if self.is_json {
            eprintln!("{}", serde_json::json!({ "error": format!("{error:#}") }));
        } else {
            eprintln!("error: {error:#}");
        }
    }
}
