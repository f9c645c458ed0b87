//! Processes that are identified through a PID file, so that any later command can signal them.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, Signal, System};

use crate::files::{open_for_append, read_file, read_json, write_json};

const EXIT_TIMEOUT: Duration = Duration::from_secs(300);
const LOG_TAIL_LINE_COUNT: usize = 5;
/// A process's start time is derived from the boot time, which moves when the wall clock is adjusted.
const START_TIME_TOLERANCE_S: u64 = 2;

#[derive(Serialize, Deserialize)]
struct PidFile {
    pid: u32,
    /// Distinguishes the process from a later one with the same PID.
    start_time_s: u64,
}

/// A sample of a live process.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ProcessSample {
    pub(crate) pid: u32,
    pub(crate) is_paused: bool,
    pub(crate) cpu_ms: u64,
    pub(crate) rss_bytes: u64,
}

/// The files of one restartable process.
#[derive(Clone, Debug)]
pub(crate) struct ProcessHandle {
    pid_file: PathBuf,
    pub(crate) stdout_file: PathBuf,
    pub(crate) stderr_file: PathBuf,
}

fn inspect_process<T>(pid: u32, read_process: impl FnOnce(&Process) -> Option<T>) -> Option<T> {
    let (mut system, pid) = (System::new().ok()?, Pid::from_u32(pid));
    let refresh_kind = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, refresh_kind);
    system.process(pid).and_then(read_process)
}

/// Returns the CPU time that this process has used.
pub(crate) fn get_own_cpu_ms() -> u64 {
    inspect_process(std::process::id(), |process| Some(process.accumulated_cpu_time())).unwrap_or_default()
}

/// Returns whether a thread of `process` may still hold its sockets and file locks.
fn is_alive(process: &Process) -> bool {
    // The main thread of a killed process becomes a zombie before its other threads have released the files.
    let count_threads = || std::fs::read_dir(format!("/proc/{}/task", process.pid())).map_or(0, Iterator::count);
    !matches!(process.status(), ProcessStatus::Zombie | ProcessStatus::Dead) || count_threads() > 1
}

impl ProcessHandle {
    pub(crate) fn in_directory(directory: &Path) -> Self {
        let [pid_file, stdout_file, stderr_file] =
            ["pid.json", "stdout.log", "stderr.log"].map(|name| directory.join(name));
        Self { pid_file, stdout_file, stderr_file }
    }

    /// Starts `command` in the process group `group_id`, or in a new group if that is 0.
    pub(crate) fn spawn_process(&self, mut command: Command, group_id: i32) -> Result<()> {
        command.stdout(open_for_append(&self.stdout_file)?).stderr(open_for_append(&self.stderr_file)?);
        let child = command.stdin(Stdio::null()).process_group(group_id).spawn();
        let mut child = child.with_context(|| format!("cannot start {}", command.get_program().display()))?;
        let pid = child.id();
        let start_time_s = inspect_process(pid, |process| Some(process.start_time())).unwrap_or_default();
        std::thread::spawn(move || child.wait());
        write_json(&self.pid_file, &PidFile { pid, start_time_s })
    }

    fn inspect_if_alive<T>(&self, read_process: impl FnOnce(&Process) -> T) -> Option<T> {
        let PidFile { pid, start_time_s } = read_json(&self.pid_file).ok()?;
        inspect_process(pid, |process| {
            let is_same_process = process.start_time().abs_diff(start_time_s) <= START_TIME_TOLERANCE_S;
            (is_same_process && is_alive(process)).then(|| read_process(process))
        })
    }

    /// Returns a sample of the process, or `None` if it is not running.
    pub(crate) fn sample_process(&self) -> Option<ProcessSample> {
        self.inspect_if_alive(|process| ProcessSample {
            pid: process.pid().as_u32(),
            is_paused: process.status() == ProcessStatus::Stop,
            cpu_ms: process.accumulated_cpu_time(),
            rss_bytes: process.memory(),
        })
    }

    pub(crate) fn is_running(&self) -> bool {
        self.sample_process().is_some()
    }

    /// Sends `signal` and returns whether the process was running.
    pub(crate) fn send_signal(&self, signal: Signal) -> bool {
        self.inspect_if_alive(|process| process.kill_with(signal)) == Some(Some(true))
    }

    /// Waits until the process has ended.
    pub(crate) async fn wait_for_exit(&self) -> Result<()> {
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while self.is_running() {
            ensure!(
                Instant::now() < deadline,
                "the process in {} runs after {EXIT_TIMEOUT:?}",
                self.pid_file.display()
            );
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    /// Returns the last lines of the standard error of the process.
    pub(crate) fn read_log_tail(&self) -> String {
        let bytes = read_file(&self.stderr_file).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }
}
