//! A temporary directory in which a test runs `tilbury`.

use std::path::Path;
use std::process::{Command, Output};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use serde_json::Value;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, Signal, System, UpdateKind};
use tempfile::TempDir;

/// A chain whose terms start at the heights 28, 52, 76, ..., about every 6 s.
pub(crate) const SMALL_CLUSTER: &str =
    "--validators 4 --standby 1 --gateways 2 --accounts 1000 --slot-ms 250 --epoch-length 24 --switch-delay 4";
const SMALL_WORKLOAD: &str = "--terminals 20 --rate 50 --seed 1";
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// Number of cores for each concurrent test, so that no cluster misses slots because of another.
const CORES_PER_CLUSTER: usize = 4;

static CLUSTER_COUNT: Mutex<usize> = Mutex::new(0);
static CLUSTER_END: Condvar = Condvar::new();

pub(crate) struct Workspace {
    directory: TempDir,
}

impl Workspace {
    pub(crate) fn create() -> Self {
        Self::from_directory(TempDir::new().unwrap())
    }

    /// Returns a workspace on tmpfs, if there is one. A busy disk would be a gray failure of every node at once.
    pub(crate) fn create_in_memory() -> Self {
        TempDir::new_in("/dev/shm").map_or_else(|_| Self::create(), Self::from_directory)
    }

    fn from_directory(directory: TempDir) -> Self {
        let max_count = (std::thread::available_parallelism().unwrap().get() / CORES_PER_CLUSTER).max(1);
        *CLUSTER_END.wait_while(CLUSTER_COUNT.lock().unwrap(), |count| *count >= max_count).unwrap() += 1;
        Self { directory }
    }

    pub(crate) fn get_path(&self) -> &Path {
        self.directory.path()
    }

    pub(crate) fn write_file(&self, name: &str, content: impl ToString) {
        std::fs::write(self.get_path().join(name), content.to_string()).unwrap();
    }

    /// Returns the command with the space-separated `arguments`. Its temporary files go to this directory too.
    pub(crate) fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tilbury"));
        command.args(arguments.split_whitespace()).current_dir(self.get_path()).env("TMPDIR", self.get_path());
        command.env("XDG_STATE_HOME", self.get_path()).env("TILBURY_NEW_ORDER", "1");
        command
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub(crate) fn run_command(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.build_command(arguments).output().unwrap();
        let stdout = String::from_utf8(stdout).unwrap();
        assert!(status.success(), "{arguments}\n{stdout}\n{}", String::from_utf8_lossy(&stderr));
        stdout
    }

    pub(crate) fn run_json_command(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }

    /// Runs a command that must fail, and returns its standard error.
    pub(crate) fn run_failing_command(&self, arguments: &str) -> String {
        let output = self.build_command(arguments).output().unwrap();
        assert!(!output.status.success(), "{arguments} succeeded");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Runs `bench` on the small cluster, and returns a report without violations.
    pub(crate) fn run_bench(&self, arguments: &str) -> Value {
        self.run_command(&format!("bench {SMALL_CLUSTER} {SMALL_WORKLOAD} {arguments} --report report.json"));
        let report: Value =
            serde_json::from_slice(&std::fs::read(self.get_path().join("report.json")).unwrap()).unwrap();
        assert_eq!(report["violations"], serde_json::json!([]));
        report
    }

    fn visit_processes(&self, mut visit_process: impl FnMut(&sysinfo::Process)) {
        let mut system = System::new().unwrap();
        let refresh_kind =
            ProcessRefreshKind::nothing().without_tasks().with_cwd(UpdateKind::Always).with_cmd(UpdateKind::Always);
        system.refresh_processes_specifics(ProcessesToUpdate::All, false, refresh_kind);
        let directory = self.get_path().canonicalize().unwrap();
        // A node is not dumpable, so only root can read its working directory. Its configuration file has an absolute path.
        let is_in_workspace = |process: &&sysinfo::Process| {
            process.cwd() == Some(&directory)
                || process.cmd().iter().any(|argument| Path::new(argument).starts_with(&directory))
        };
        system.processes().values().filter(is_in_workspace).for_each(&mut visit_process);
    }

    /// Returns the number of live processes that descend from the commands of this workspace.
    pub(crate) fn count_processes(&self) -> usize {
        let mut process_count = 0;
        self.visit_processes(|_| process_count += 1);
        process_count
    }
}

impl Drop for Workspace {
    /// Ends what a failed test left running.
    fn drop(&mut self) {
        self.visit_processes(|process| _ = process.kill_with(Signal::Kill));
        *CLUSTER_COUNT.lock().unwrap() -= 1;
        CLUSTER_END.notify_one();
    }
}

#[track_caller]
pub(crate) fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is false after {WAIT_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Returns the values of `key` in the objects of `list`.
pub(crate) fn list_values(list: &Value, key: &str) -> Vec<Value> {
    list.as_array().unwrap().iter().map(|item| item[key].clone()).collect()
}

/// Asserts that the recipients verified every transfer of `report` except the overdrafts.
#[track_caller]
pub(crate) fn assert_all_verified(report: &Value) {
    let overdraft_count = report["rejection_counts"]["insufficient_funds"].as_u64().unwrap_or(0);
    assert_eq!(report["rejected_count"], overdraft_count);
    assert_eq!(report["unresolved_count"], 0);
    assert_eq!(report["verified_count"], report["submitted_count"].as_u64().unwrap() - overdraft_count);
    assert_ne!(report["verified_count"], 0);
}
