//! A progress bar for a command that runs long steps in turn.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::Output;

/// The length of a bar that shows a fraction.
const BAR_LENGTH: u64 = 1000;

/// It is drawn only on a terminal, and is cleared when it is dropped.
pub(super) struct StepProgress(ProgressBar);

impl StepProgress {
    /// Shows `description` with a spinner, until the first fraction is known.
    pub(super) fn start(description: &'static str, output: Output) -> Self {
        let bar = if output.is_json { ProgressBar::hidden() } else { ProgressBar::new(BAR_LENGTH) };
        let style = ProgressStyle::with_template("{msg} {spinner} {elapsed}").expect("the template is valid");
        let bar = bar.with_style(style).with_message(description).with_finish(ProgressFinish::AndClear);
        bar.enable_steady_tick(Duration::from_millis(200));
        Self(bar)
    }

    pub(super) fn set_fraction(&self, fraction: f64) {
        if self.0.position() == 0 {
            let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%, {elapsed}");
            self.0.set_style(style.expect("the template is valid"));
        }
        self.0.set_position((fraction * BAR_LENGTH as f64) as u64);
    }
}
