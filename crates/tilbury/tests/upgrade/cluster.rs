//! A cluster whose nodes run the released or the current binary.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use serde_json::Value;
use sysinfo::{Pid, ProcessesToUpdate, Signal, System};
use tempfile::TempDir;

pub(crate) const SEAT_COUNT: usize = 4;
pub(crate) const EPOCH_LENGTH: u64 = 16;
pub(crate) const SWITCH_DELAY: u64 = 4;
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Version {
    /// The previous release.
    Released,
    Current,
}

impl Version {
    pub(crate) fn build_command(self) -> Command {
        let program = match self {
            Self::Released => std::env::var("RELEASED_BINARY").expect("scripts/check-upgrade sets RELEASED_BINARY"),
            Self::Current => std::env::var("CURRENT_BINARY").unwrap_or(env!("CARGO_BIN_EXE_tilbury").into()),
        };
        let mut command = Command::new(program);
        command.arg("--json").env("TILBURY_NEW_ORDER", "1");
        command
    }
}

pub(crate) fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Returns the complete lines of `path`, which may not exist.
pub(crate) fn read_lines(path: &Path) -> Vec<String> {
    let text = fs::read_to_string(path).unwrap_or_default();
    text.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(String::from).collect()
}

/// A process that receives SIGKILL when it is dropped.
pub(crate) struct Process(Child);

impl Process {
    /// Starts `command`, with its standard output and error in files that start with `output_path`.
    pub(crate) fn spawn(command: &mut Command, output_path: &Path) -> Self {
        let [stdout, stderr] = ["out", "err"].map(|it| File::create(output_path.with_added_extension(it)).unwrap());
        Self(command.stdout(stdout).stderr(stderr).spawn().unwrap())
    }

    pub(crate) fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

pub(crate) struct Node {
    pub(crate) name: String,
    pub(crate) directory: PathBuf,
    process: Option<Process>,
}

impl Node {
    /// Returns the stopped node whose `config.toml` is in `directory`.
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self { name: directory.file_name().unwrap().to_str().unwrap().into(), directory, process: None }
    }

    pub(crate) fn stop_process(&mut self) {
        self.send_signal(Signal::Term);
        wait_until(&format!("{} has exited", self.name), || !self.is_running());
    }

    pub(crate) fn start_process(&mut self, version: Version) {
        let path = self.directory.join("config.toml");
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        let trace_path = self.get_trace_path(version).to_str().unwrap().into();
        config["testing"].as_table_mut().unwrap().insert("trace_file".into(), trace_path);
        fs::write(&path, config.to_string()).unwrap();
        let mut command = version.build_command();
        self.process =
            Some(Process::spawn(command.args(["node", "--config"]).arg(path), &self.get_trace_path(version)));
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        let (mut system, pid) = (System::new().unwrap(), Pid::from_u32(self.process.as_ref().unwrap().0.id()));
        system.refresh_processes(ProcessesToUpdate::Some(&[pid]), false);
        assert_eq!(system.process(pid).unwrap().kill_with(signal), Some(true));
    }

    pub(crate) fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(Process::is_running)
    }

    fn get_trace_path(&self, version: Version) -> PathBuf {
        self.directory.join(format!("trace-{version:?}"))
    }

    /// Returns the events of `kind` that the process of `version` has traced.
    pub(crate) fn read_events(&self, version: Version, kind: &str) -> Vec<Value> {
        let lines = read_lines(&self.get_trace_path(version));
        lines
            .iter()
            .map(|line| serde_json::from_str::<Value>(line).unwrap())
            .filter(|event| event["event"] == kind)
            .collect()
    }

    /// Returns the field `name` of the latest status of the process of `version`, or `null`.
    pub(crate) fn read_status(&self, version: Version, name: &str) -> Value {
        self.read_events(version, "status").last().map_or(Value::Null, |status| status[name].clone())
    }

    pub(crate) fn read_finalized_height(&self, version: Version) -> u64 {
        self.read_status(version, "finalized_height").as_u64().unwrap_or(0)
    }
}

/// A running `devnet`, whose election driver swaps seats in every term. Its directory is kept after a failure.
pub(crate) struct Devnet {
    directory: TempDir,
    /// The version that has created the chain.
    version: Version,
}

impl Devnet {
    /// Starts five validators and two gateways of `version`.
    pub(crate) fn start(version: Version, slot_duration_ms: u64, swap_count: usize) -> Self {
        Self::start_with_standbys(version, slot_duration_ms, swap_count, SEAT_COUNT, 1)
    }

    pub(crate) fn start_with_standbys(
        version: Version,
        slot_duration_ms: u64,
        swap_count: usize,
        seat_count: usize,
        standby_count: usize,
    ) -> Self {
        let devnet = Self { directory: tempfile::tempdir().unwrap(), version };
        let arguments = format!(
            "devnet up --dir net --validators {seat_count} --standby {standby_count} --gateways 2 \
             --slot-ms {slot_duration_ms} --epoch-length {EPOCH_LENGTH} --switch-delay {SWITCH_DELAY} \
             --snapshot-interval 24 --swaps {swap_count}"
        );
        devnet.run_command(version, &arguments);
        devnet
    }

    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub(crate) fn build_command(&self, version: Version, arguments: &str) -> Command {
        let mut command = version.build_command();
        command.env("XDG_STATE_HOME", self.get_path("state"));
        command.current_dir(self.directory.path()).args(arguments.split_whitespace());
        command
    }

    /// Runs the binary of `version`, which must succeed, and returns its last JSON line.
    pub(crate) fn run_command(&self, version: Version, arguments: &str) -> Value {
        let Output { status, stdout, stderr } = self.build_command(version, arguments).output().unwrap();
        assert!(status.success(), "`{arguments}` failed: {}", String::from_utf8_lossy(&stderr));
        serde_json::from_str(String::from_utf8(stdout).unwrap().lines().last().unwrap()).unwrap()
    }

    /// Runs the current binary, which must fail, and returns its standard error.
    pub(crate) fn run_failing_command(&self, arguments: &str) -> String {
        let Output { status, stderr, .. } = self.build_command(Version::Current, arguments).output().unwrap();
        assert!(!status.success(), "`{arguments}` succeeded");
        String::from_utf8(stderr).unwrap()
    }

    pub(crate) fn read_status(&self) -> Value {
        self.run_command(self.version, "devnet status --dir net")
    }

    /// Kills the nodes, and returns them for the test to start: the validators, then the gateways.
    pub(crate) fn take_nodes(&self) -> Vec<Node> {
        let stop_node = |node: &Value| {
            let name = node["name"].as_str().unwrap();
            self.run_command(self.version, &format!("devnet kill {name} --dir net"));
            Node::new(self.get_path("net").join(name))
        };
        self.read_status()["nodes"].as_array().unwrap().iter().map(stop_node).collect()
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        self.build_command(self.version, "devnet down --dir net").output().unwrap();
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the cluster's files are in {}", self.directory.path().display());
        }
    }
}
