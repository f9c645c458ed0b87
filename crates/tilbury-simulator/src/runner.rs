//! Runs one scenario, or many in parallel.

use std::cell::Cell;
use std::fmt;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Mutex, Once};

use rayon::prelude::*;
use rayon::{ThreadPoolBuildError, ThreadPoolBuilder};

use crate::format::to_run_seconds;
use crate::simulation::Simulation;
use crate::{EventLog, Report, Scenario, Violation};

thread_local! {
    static RUNNING_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// A run violated a promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The scenario's seed.
    pub seed: u64,
    /// The virtual Unix time of the violation.
    pub time_ms: u64,
    /// What was violated.
    pub violation: Violation,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "seed {} at {:.3} s: {}", self.seed, to_run_seconds(self.time_ms), self.violation)
    }
}

impl std::error::Error for Failure {}

/// Makes every panic during a run print its seed, also in a build that aborts on panic.
fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |information| {
            RUNNING_SEED.get().inspect(|seed| eprintln!("seed {seed} panicked"));
            previous_hook(information);
        }));
    });
}

/// Runs `scenario` on the current thread, and writes its events to `log`.
///
/// # Errors
/// Returns the first violation.
///
/// # Panics
/// Panics if `scenario` does not describe a valid genesis with at most 64 validators and at least one gateway.
pub fn run_scenario(scenario: &Scenario, log: Option<EventLog<'_>>) -> Result<Report, Failure> {
    install_panic_hook();
    let mut simulation = Simulation::new(scenario, log);
    RUNNING_SEED.set(Some(scenario.seed));
    let result = panic::catch_unwind(AssertUnwindSafe(|| simulation.run_to_completion()));
    RUNNING_SEED.set(None);
    match result.unwrap_or(Err(Violation::Panic)) {
        Ok(report) => Ok(report),
        Err(violation) => Err(Failure { seed: scenario.seed, time_ms: simulation.get_now_ms(), violation }),
    }
}

/// Runs the scenario of each of `seeds` on `thread_count` threads, or one per core if that is zero.
///
/// It calls `observe_failure` as failures occur. Returns the totals of the other runs, and the failures by seed.
///
/// # Errors
/// Returns an error if the threads cannot start.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    build_scenario: impl Fn(u64) -> Scenario + Sync,
    observe_failure: impl Fn(&Failure) + Sync,
) -> Result<(Report, Vec<Failure>), ThreadPoolBuildError> {
    let totals = Mutex::new((Report::default(), Vec::new()));
    let run_seed = |seed| {
        let result = run_scenario(&build_scenario(seed), None).inspect_err(&observe_failure);
        let (total_report, failures) = &mut *totals.lock().expect("merging a report does not panic");
        match result {
            Ok(report) => total_report.merge_runs(&report),
            Err(failure) => failures.push(failure),
        }
    };
    ThreadPoolBuilder::new().num_threads(thread_count).build()?.install(|| seeds.par_bridge().for_each(run_seed));
    let (report, mut failures) = totals.into_inner().expect("merging a report does not panic");
    failures.sort_unstable_by_key(|failure| failure.seed);
    Ok((report, failures))
}
