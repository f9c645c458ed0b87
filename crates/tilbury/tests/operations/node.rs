//! One node's files and process.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use serde_json::Value;
use sysinfo::{Pid, ProcessesToUpdate, Signal, System};
use tilbury_node::{NodeStatus, TraceEvent, TraceRecord};
use tilbury_types::{Statement, Vote, decode};
use tokio::runtime::{Builder, Runtime};
use toml::Table;

use crate::workspace::{Process, Workspace, wait_until};

pub(crate) const VALIDATOR_CONFIG: &str = include_str!("../../../../deploy/validator.toml");
pub(crate) const GATEWAY_CONFIG: &str = include_str!("../../../../deploy/gateway.toml");
/// The workspace's directory of unused network keys that the validators list.
pub(crate) const LISTED_KEY_DIRECTORY: &str = "listed-keys";
pub(crate) const PORTS_PER_NODE: usize = 3;

pub(crate) static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());

/// Sends a GET request, or a POST request with `body`. Returns `None` if the server does not answer.
pub(crate) fn send_request(url: &str, body: Option<Vec<u8>>) -> Option<(u16, Vec<u8>)> {
    RUNTIME.block_on(async {
        let client = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(60)).build().unwrap();
        let request = match body {
            Some(body) => client.post(url).header("content-type", "application/octet-stream").body(body),
            None => client.get(url),
        };
        let response = request.send().await.ok()?;
        Some((response.status().as_u16(), response.bytes().await.ok()?.into()))
    })
}

/// Returns the TOML document `base` with the keys of `overrides`, whose tables are one level deep.
pub(crate) fn merge_toml(base: &str, overrides: &str) -> String {
    let mut document: Table = base.parse().unwrap();
    for (key, value) in overrides.parse::<Table>().unwrap() {
        match (document.get_mut(&key), value) {
            (Some(toml::Value::Table(section)), toml::Value::Table(entries)) => section.extend(entries),
            (_, value) => drop(document.insert(key, value)),
        }
    }
    document.to_string()
}

/// A node whose keys, configuration, log and data are in the directory `name` of a workspace.
pub(crate) struct Node<'a> {
    process: Option<Process>,
    workspace: &'a Workspace,
    pub(crate) name: String,
    ports: [u16; PORTS_PER_NODE],
}

impl<'a> Node<'a> {
    /// Writes the example configuration `template` with loopback `ports`.
    pub(crate) fn create(workspace: &'a Workspace, name: &str, template: &str, ports: [u16; PORTS_PER_NODE]) -> Self {
        let node = Self { process: None, workspace, name: name.into(), ports };
        std::fs::create_dir_all(workspace.get_path(name)).unwrap();
        std::fs::write(node.get_path("node.toml"), template).unwrap();
        let [peer_address, admin_address, client_address] = ports.map(|port| format!("127.0.0.1:{port}"));
        node.set_config(&format!(
            "genesis_file = '../genesis.json'\nallocations_file = '../allocations.bin'\ndata_directory = 'data'\n\
             network = {{ listen_address = '{peer_address}', advertised_address = '{peer_address}' }}\n\
             admin.listen_address = '{admin_address}'"
        ));
        if template == GATEWAY_CONFIG {
            node.set_config(&format!("gateway = {{ listen_address = '{client_address}', worker_thread_count = 1 }}"));
        }
        node
    }

    pub(crate) fn get_path(&self, file_name: &str) -> PathBuf {
        self.workspace.get_path(&self.name).join(file_name)
    }

    pub(crate) fn get_peer_address(&self) -> String {
        format!("127.0.0.1:{}", self.ports[0])
    }

    pub(crate) fn get_admin_address(&self) -> String {
        format!("127.0.0.1:{}", self.ports[1])
    }

    pub(crate) fn get_gateway_url(&self) -> String {
        format!("http://127.0.0.1:{}", self.ports[2])
    }

    pub(crate) fn set_config(&self, overrides: &str) {
        let path = self.get_path("node.toml");
        std::fs::write(&path, merge_toml(&std::fs::read_to_string(&path).unwrap(), overrides)).unwrap();
    }

    pub(crate) fn remove_config_key(&self, key: &str) {
        let path = self.get_path("node.toml");
        let mut document: Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        document.remove(key).unwrap();
        std::fs::write(&path, document.to_string()).unwrap();
    }

    /// Returns `command` with this node's `--config` argument.
    pub(crate) fn format_command(&self, command: &str) -> String {
        format!("{command} --config {}/node.toml", self.name)
    }

    pub(crate) fn run_command(&self, command: &str) -> Value {
        self.workspace.run_command(&self.format_command(command)).remove(0)
    }

    /// Returns the standard error of `command` if it fails.
    pub(crate) fn try_command(&self, command: &str) -> Result<(), String> {
        let output = self.workspace.build_command(&self.format_command(command)).output().unwrap();
        output.status.success().then_some(()).ok_or_else(|| String::from_utf8_lossy(&output.stderr).into_owned())
    }

    pub(crate) fn run_failing_command(&self, command: &str) -> String {
        self.workspace.run_failing_command(&self.format_command(command))
    }

    /// Creates the key file `file_name`, and returns its public key. A network key is a listed one, while any is left.
    pub(crate) fn generate_key(&self, kind: &str, file_name: &str) -> String {
        let mut listed_keys = std::fs::read_dir(self.workspace.get_path(LISTED_KEY_DIRECTORY)).into_iter().flatten();
        if let Some(entry) = listed_keys.next().filter(|_| kind == "network") {
            std::fs::rename(entry.unwrap().path(), self.get_path(file_name)).unwrap();
            return self.show_key(file_name);
        }
        self.read_public_key(&format!("generate --kind {kind} --output"), file_name)
    }

    pub(crate) fn show_key(&self, file_name: &str) -> String {
        self.read_public_key("show", file_name)
    }

    fn read_public_key(&self, command: &str, file_name: &str) -> String {
        let lines = self.workspace.run_command(&format!("key {command} {}/{file_name}", self.name));
        lines[0]["public_key"].as_str().unwrap().into()
    }

    /// Starts the process with an empty log and trace.
    pub(crate) fn start_process(&mut self) {
        self.start_command("node");
    }

    /// Starts `command` as this node's process.
    pub(crate) fn start_command(&mut self, command: &str) {
        self.spawn_process(self.workspace.build_command(&self.format_command(command)), None);
    }

    /// Starts a process whose logs go to `standard_error`.
    pub(crate) fn start_with_standard_error(&mut self, standard_error: Stdio) {
        self.spawn_process(self.workspace.build_command(&self.format_command("node")), Some(standard_error));
    }

    /// Starts a process whose writes fail beyond `max_file_size` bytes of any file.
    pub(crate) fn start_with_file_size_limit(&mut self, max_file_size: u64) {
        self.start_after_script(&format!("ulimit -f {}", max_file_size / 512));
    }

    /// Starts a process from a shell that has run `script`.
    pub(crate) fn start_after_script(&mut self, script: &str) {
        let node_command = self.workspace.build_command(&self.format_command("node"));
        let script = format!("{script}; exec \"$@\"");
        let mut command = Command::new("sh");
        command.args(["-c", &script, "sh"]).arg(node_command.get_program()).args(node_command.get_args());
        command.current_dir(node_command.get_current_dir().unwrap());
        self.spawn_process(command, None);
    }

    fn spawn_process(&mut self, mut command: Command, standard_error: Option<Stdio>) {
        assert!(self.process.is_none(), "{} is running", self.name);
        File::create(self.get_path("trace.jsonl")).unwrap();
        let log = File::create(self.get_path("log.jsonl")).unwrap();
        self.process =
            Some(Process(command.env_remove("RUST_LOG").stderr(standard_error.unwrap_or(log.into())).spawn().unwrap()));
    }

    pub(crate) fn get_process_id(&self) -> u32 {
        self.process.as_ref().unwrap().0.id()
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        let (mut system, pid) = (System::new().unwrap(), Pid::from_u32(self.get_process_id()));
        system.refresh_processes(ProcessesToUpdate::Some(&[pid]), false);
        assert_eq!(system.process(pid).unwrap().kill_with(signal), Some(true));
    }

    /// Sends SIGTERM, and expects a successful exit.
    pub(crate) fn stop_process(&mut self) {
        self.send_signal(Signal::Term);
        assert_eq!(self.wait_for_exit(), Some(0), "{} did not stop cleanly", self.name);
    }

    /// Returns the highest resident memory of the process so far.
    pub(crate) fn read_peak_memory_kib(&self) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.get_process_id())).unwrap();
        status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap().parse().unwrap()
    }

    pub(crate) fn kill_process(&mut self) {
        self.process.take().unwrap();
    }

    /// Kills the process, and deletes its data directory.
    pub(crate) fn wipe_disk(&mut self) {
        self.kill_process();
        std::fs::remove_dir_all(self.get_path("data")).unwrap();
    }

    pub(crate) fn wait_for_exit(&mut self) -> Option<i32> {
        let mut process = self.process.take().unwrap();
        wait_until(&format!("{} has exited", self.name), || process.poll_success().is_some());
        process.0.wait().unwrap().code()
    }

    /// Waits until the process has exited with an error, and returns its message.
    pub(crate) fn wait_for_failure(&mut self) -> String {
        assert_eq!(self.wait_for_exit(), Some(1));
        self.read_lines("log.jsonl").last().unwrap()["error"].as_str().unwrap().into()
    }

    fn read_lines(&self, file_name: &str) -> Vec<Value> {
        self.workspace.read_output(&format!("{}/{file_name}", self.name))
    }

    /// Returns the log entries of the latest process whose message contains `text`.
    pub(crate) fn find_log_entries(&self, text: &str) -> Vec<Value> {
        let has_text = |entry: &Value| entry["message"].as_str().is_some_and(|message| message.contains(text));
        self.read_lines("log.jsonl").into_iter().filter(has_text).collect()
    }

    /// Returns the trace of the latest process.
    pub(crate) fn read_trace(&self) -> impl Iterator<Item = TraceEvent> {
        self.read_lines("trace.jsonl")
            .into_iter()
            .map(|line| serde_json::from_value::<TraceRecord>(line).unwrap().event)
    }

    /// Returns the votes that the latest process has sent.
    pub(crate) fn read_votes(&self) -> Vec<Vote> {
        let read_vote = |event| match event {
            TraceEvent::Signed { statement, .. } => match decode(&statement).unwrap() {
                Statement::Vote(vote) => Some(vote),
                _ => None,
            },
            _ => None,
        };
        self.read_trace().filter_map(read_vote).collect()
    }

    /// Waits until the node sends a further vote, and returns it.
    pub(crate) fn wait_for_vote(&self) -> Vote {
        let vote_count = self.read_votes().len();
        wait_until(&format!("{} has voted", self.name), || self.read_votes().len() > vote_count);
        self.read_votes()[vote_count]
    }

    /// Returns the status code and body of the admin endpoint `path`, or `None` if the node does not answer.
    pub(crate) fn fetch_admin_page(&self, path: &str) -> Option<(u16, String)> {
        let (status_code, body) = send_request(&format!("http://127.0.0.1:{}{path}", self.ports[1]), None)?;
        Some((status_code, String::from_utf8(body).unwrap()))
    }

    pub(crate) fn fetch_metric(&self, name: &str) -> f64 {
        let (_, metrics) = self.fetch_admin_page("/metrics").unwrap();
        metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')).unwrap().parse().unwrap()
    }

    pub(crate) fn wait_for_status(&self, description: &str, condition: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        let mut status = None;
        wait_until(&format!("{} {description}", self.name), || {
            let failures = self.find_log_entries("node failed");
            assert!(failures.is_empty(), "{}: {failures:?}", self.name);
            status = self.fetch_admin_page("/status").map(|(_, body)| serde_json::from_str(&body).unwrap());
            status.as_ref().is_some_and(&condition)
        });
        status.unwrap()
    }

    pub(crate) fn fetch_status(&self) -> NodeStatus {
        self.wait_for_status("answers", |_| true)
    }

    /// Waits until `block_count` further blocks are final, and the node is caught up.
    pub(crate) fn wait_for_blocks(&self, block_count: u64) -> NodeStatus {
        let height = self.fetch_status().finalized.height.0 + block_count;
        let is_reached = |status: &NodeStatus| status.is_caught_up && status.finalized.height.0 >= height;
        self.wait_for_status(&format!("has finalized height {height}"), is_reached)
    }

    /// Returns the files of a subdirectory of the data directory that have `extension`, in ascending order.
    pub(crate) fn list_data_files(&self, directory_name: &str, extension: &str) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.get_path("data").join(directory_name)).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.retain(|path| path.extension().is_some_and(|actual| actual == extension));
        paths.sort_by_key(|path| parse_file_number(path));
        paths
    }
}

/// Returns the number in the name of a snapshot or segment file.
pub(crate) fn parse_file_number(path: &std::path::Path) -> u64 {
    path.file_stem().unwrap().to_str().unwrap().parse().unwrap()
}

impl Drop for Node<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = std::fs::read_to_string(self.get_path("log.jsonl")).unwrap_or_default();
            let lines: Vec<_> = log
                .lines()
                .filter(|line| !line.contains("wrote a snapshot") && !line.contains("term opened"))
                .collect();
            let status = self.fetch_admin_page("/status");
            eprintln!("{}: {status:?}\n{}", self.name, lines[lines.len().saturating_sub(15)..].join("\n"));
        }
    }
}
