//! The processes of a cluster on this machine.

mod access;
mod admin;
mod cores;
mod edges;
mod elections;
mod node_files;
mod past_chain;
mod ports;
mod process;
mod watchdog;
mod watcher;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use sysinfo::Signal;

pub(crate) use self::admin::{AdminClient, build_cluster_client, build_http_client};
pub(crate) use self::cores::{CoreLayout, CoreSet};
pub(crate) use self::elections::drive_elections;
pub(crate) use self::node_files::{ALLOCATIONS_FILE_NAME, GENESIS_FILE_NAME, write_genesis_files, write_key_file};
pub use self::ports::PortLease;
pub(crate) use self::process::{ProcessHandle, ProcessSample, get_own_cpu_ms};
pub use self::watchdog::ProcessGroup;
pub(crate) use self::watchdog::TemporaryDirectory;
pub(crate) use self::watcher::{ChainView, watch_chain};
use crate::files::create_directory;
use crate::plan::{ClusterPlan, NodePlan, ProcessName};

/// The processes of one host. All state is in files, so several values can refer to the same processes.
#[derive(Clone)]
pub(crate) struct Cluster {
    pub(crate) plan: Arc<ClusterPlan>,
    executable: PathBuf,
    /// Holds the genesis files, and one subdirectory per process with its keys, configuration and data.
    pub(crate) directory: PathBuf,
    /// Holds one subdirectory per process with its output and its trace.
    pub(crate) log_directory: PathBuf,
    /// The arguments of each process of this host.
    arguments: BTreeMap<ProcessName, Vec<OsString>>,
    /// The process group that new processes join, or 0 if each gets its own.
    pub(crate) group_id: i32,
    pub(crate) is_traced: bool,
    pub(crate) core_layout: CoreLayout,
}

impl Cluster {
    /// Describes the nodes and edges of `plan` that run on `host`. `directory` must be absolute.
    pub(crate) fn new(plan: Arc<ClusterPlan>, host: &str, executable: &Path, directory: &Path) -> Self {
        let mut cluster = Self {
            plan: plan.clone(),
            executable: executable.into(),
            directory: directory.into(),
            log_directory: directory.into(),
            arguments: BTreeMap::new(),
            group_id: 0,
            is_traced: false,
            core_layout: CoreLayout::default(),
        };
        for node in plan.nodes.iter().filter(|node| node.host == host) {
            let config_file = cluster.get_config_file(node.name);
            cluster.add_process(node.name, vec!["node".into(), "--config".into(), config_file.into()]);
        }
        for edge in plan.edges.iter().filter(|edge| edge.host == host) {
            cluster.add_process(
                edge.name,
                vec!["edge".into(), "--config".into(), cluster.get_config_file(edge.name).into()],
            );
        }
        cluster
    }

    pub(crate) fn add_process(&mut self, name: ProcessName, arguments: Vec<OsString>) {
        self.arguments.insert(name, arguments);
    }

    pub(crate) fn list_processes(&self) -> Vec<ProcessName> {
        self.arguments.keys().copied().collect()
    }

    pub(crate) fn has_process(&self, name: ProcessName) -> bool {
        self.arguments.contains_key(&name)
    }

    pub(crate) fn list_nodes(&self) -> Vec<&NodePlan> {
        self.plan.nodes.iter().filter(|node| self.has_process(node.name)).collect()
    }

    pub(crate) fn get_process_directory(&self, name: ProcessName) -> PathBuf {
        self.directory.join(name.to_string())
    }

    pub(crate) fn get_data_directory(&self, name: ProcessName) -> PathBuf {
        self.get_process_directory(name).join("data")
    }

    pub(crate) fn get_config_file(&self, name: ProcessName) -> PathBuf {
        self.get_process_directory(name).join("config.toml")
    }

    pub(crate) fn get_trace_file(&self, name: ProcessName) -> PathBuf {
        self.log_directory.join(name.to_string()).join("trace.jsonl")
    }

    pub(crate) fn get_handle(&self, name: ProcessName) -> ProcessHandle {
        ProcessHandle::in_directory(&self.log_directory.join(name.to_string()))
    }

    fn get_executable(&self, name: ProcessName) -> &Path {
        self.plan.options.node_executable.as_ref().filter(|_| !name.is_consumer()).unwrap_or(&self.executable)
    }

    fn build_command(&self, name: ProcessName) -> Command {
        let mut command = self.core_layout.get_cores(name).build_command(self.get_executable(name));
        command.args(&self.arguments[&name]);
        // A terminal or bridge keeps a marker there.
        command.env("XDG_STATE_HOME", std::path::absolute(self.directory.join("state")).unwrap_or_default());
        command.envs(self.plan.access.is_some().then(|| ("SSL_CERT_FILE", self.get_certificate_file())));
        command
    }

    /// Writes the files of every process. It keeps existing data, so it also prepares a restart.
    pub(crate) fn prepare_files(&self) -> Result<()> {
        if self.list_nodes().is_empty() {
            node_files::write_genesis_document(&self.plan, &self.directory)?;
        } else {
            write_genesis_files(&self.plan, &self.directory, None)?;
            past_chain::generate_past_chain(&self.plan, &self.directory)?;
        }
        self.write_tls_files()?;
        for name in self.list_processes() {
            create_directory(&self.get_process_directory(name))?;
            create_directory(&self.log_directory.join(name.to_string()))?;
        }
        self.list_edges().try_for_each(|edge| self.write_edge_config(edge))?;
        self.list_nodes().into_par_iter().try_for_each(|node| {
            self.prepare_node(node, self.build_base_conditions(node)).with_context(|| format!("{}", node.name))
        })
    }

    /// Starts those of `names` that are not running.
    pub(crate) fn start_processes(&self, names: &[ProcessName]) -> Result<()> {
        for name in names.iter().filter(|name| !self.get_handle(**name).is_running()) {
            self.get_handle(*name).spawn_process(self.build_command(*name), self.group_id)?;
        }
        Ok(())
    }

    /// Sends `signal` to `names`, and returns those that were running.
    pub(crate) fn signal_processes(&self, names: &[ProcessName], signal: Signal) -> Vec<ProcessName> {
        names.iter().copied().filter(|name| self.get_handle(*name).send_signal(signal)).collect()
    }

    /// Sends SIGKILL to `names`, waits until they have ended, and returns those that were running.
    pub(crate) async fn kill_processes(&self, names: &[ProcessName]) -> Result<Vec<ProcessName>> {
        let killed_names = self.signal_processes(names, Signal::Kill);
        for name in &killed_names {
            self.get_handle(*name).wait_for_exit().await?;
        }
        Ok(killed_names)
    }

    /// Kills those of `names` that are running, and then starts all of them.
    pub(crate) async fn restart_processes(&self, names: &[ProcessName]) -> Result<()> {
        self.kill_processes(names).await?;
        self.start_processes(names)
    }

    /// Deletes the data directories of `names`. Those that are running are killed first and started again.
    pub(crate) async fn wipe_nodes(&self, names: &[ProcessName]) -> Result<()> {
        let killed_names = self.kill_processes(names).await?;
        for directory in names.iter().map(|name| self.get_data_directory(*name)).filter(|path| path.exists()) {
            tokio::fs::remove_dir_all(&directory)
                .await
                .with_context(|| format!("cannot delete {}", directory.display()))?;
        }
        self.start_processes(&killed_names)
    }

    /// Fails with the end of its log if a process has exited.
    pub(crate) fn check_processes_running(&self) -> Result<()> {
        match self.arguments.keys().find(|name| !self.get_handle(**name).is_running()) {
            Some(name) => bail!("{name} exited:\n{}", self.get_handle(*name).read_log_tail()),
            None => Ok(()),
        }
    }

    /// Returns whether every node and edge of this host is caught up and has finalized a block.
    pub(crate) async fn are_nodes_ready(&self, admin: &AdminClient) -> bool {
        let statuses = admin.fetch_statuses(self.list_nodes()).await;
        statuses.iter().all(|status| status.as_ref().is_some_and(|it| it.is_caught_up && it.finalized.height.0 > 0))
            && (self.fetch_edge_statuses().await.into_iter())
                .all(|status| status.is_some_and(|it| it.is_caught_up && it.finalized_height.0 > 0))
    }
}
