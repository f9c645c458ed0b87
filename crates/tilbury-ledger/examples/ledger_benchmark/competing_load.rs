//! Signature verification that competes with the ledger for cores and caches, as in a node.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use cpu_time::{ProcessTime, ThreadTime};
use tilbury_signatures::{Backend, Group, Hint, SignedMessage};
use tilbury_types::fixtures::derive_account_key;

const THREAD_NAME: &str = "verifier";
/// The number of signatures of a node's usual verification job under load.
const GROUP_LENGTH: usize = 2048;

/// Starts `thread_count` threads that verify signatures until the process exits.
pub(crate) fn start_verifiers(thread_count: usize) -> Result<()> {
    for _ in 0..thread_count {
        std::thread::Builder::new().name(THREAD_NAME.into()).spawn(verify_forever)?;
    }
    Ok(())
}

fn verify_forever() {
    let sign_message = |index| {
        let (key, message) = (derive_account_key(index), [0; 33]);
        SignedMessage { key: key.get_address().0, signature: key.sign(&message).0, message, hint: Hint::NONE }
    };
    let messages = Vec::from_iter((0..GROUP_LENGTH).map(sign_message));
    loop {
        assert_eq!(Group::new(Backend::get_default(), &messages).find_next_invalid(0), None);
    }
}

/// Returns the CPU time of the calling thread and of the ledger's worker threads. It is exact while those sleep.
pub(crate) fn read_ledger_cpu_time() -> Result<Duration> {
    let mut worker_time = Duration::ZERO;
    let mut has_verifiers = false;
    for task in fs::read_dir("/proc/self/task")? {
        let task_directory = task?.path();
        // A thread that has loaded the state can exit during this loop.
        let name = fs::read_to_string(task_directory.join("comm")).unwrap_or_default();
        has_verifiers |= name.starts_with(THREAD_NAME);
        if name.strip_prefix("ledger-").is_some_and(|suffix| suffix.trim().parse::<usize>().is_ok()) {
            let counters = fs::read_to_string(task_directory.join("schedstat"))?;
            let run_time_ns = counters.split(' ').next().context("schedstat is empty")?.parse()?;
            worker_time += Duration::from_nanos(run_time_ns);
        }
    }
    Ok(if has_verifiers {
        ThreadTime::try_now()?.as_duration() + worker_time
    } else {
        ProcessTime::try_now()?.as_duration()
    })
}
