//! A local cluster that outlives the command that started it.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use sysinfo::Signal;
use tilbury_keys::SecretKey;
use tilbury_ledger::fixture::{derive_account_key, derive_authority_key, derive_owner_key};
use tilbury_node::{NodeConfig, confirm_block, get_time_ms, is_signer_origin_unproven, read_genesis_file};
use tilbury_types::{Address, Height, SeatIndex};

use crate::cluster::{
    AdminClient, Cluster, GENESIS_FILE_NAME, PortLease, ProcessHandle, drive_elections, watch_chain,
    write_genesis_files, write_key_file,
};
use crate::files::{FORMAT_VERSION, create_directory, read_versioned_json, write_json};
use crate::plan::FaultAction;
use crate::plan::{ClusterOptions, ClusterPlan, Customer, LOCAL_HOST, NodePlan, Placement, ProcessName};

const PLAN_FILE_NAME: &str = "devnet.json";
const START_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_KEY_FILE_COUNT: u32 = 10;

#[derive(Serialize, Deserialize)]
struct DevnetFile {
    format_version: u16,
    cluster: ClusterPlan,
}

/// Whether a node's process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It runs.
    Running,
    /// It is stopped by SIGSTOP.
    Paused,
    /// There is no process.
    Down,
}

/// The status of one node. The fields that come from the node are `None` while it does not answer.
#[derive(Clone, Debug, Serialize)]
pub struct NodeView {
    /// The node's name.
    pub name: ProcessName,
    /// `validator`, `gateway` or `edge`.
    pub role: &'static str,
    /// The state of its process.
    pub state: NodeState,
    /// The ID of its process.
    pub pid: Option<u32>,
    /// Its data directory.
    pub data_directory: PathBuf,
    /// Its standard error.
    pub log_file: PathBuf,
    /// The client API of a gateway or an edge, or the admin API of a validator.
    pub api_url: String,
    /// Its admin API. That of an edge has only `/metrics`.
    pub admin_url: String,
    /// The height of its head.
    pub head_height: Option<Height>,
    /// Its finalized height.
    pub finalized_height: Option<Height>,
    /// Its seat in the open term.
    pub seat: Option<SeatIndex>,
    /// Whether it is caught up.
    pub is_caught_up: Option<bool>,
    /// Whether it is fenced.
    pub is_fenced: Option<bool>,
}

/// A funded account whose key is in a file.
#[derive(Clone, Debug, Serialize)]
pub struct DevnetAccount {
    /// Its address.
    pub address: Address,
    /// Its key file.
    pub key_file: PathBuf,
}

/// The cluster in one directory.
pub struct Devnet {
    cluster: Cluster,
    executable: PathBuf,
    /// Held from the creation of the cluster until its nodes listen.
    _port_lease: Option<PortLease>,
}

impl Devnet {
    /// Returns whether `directory` holds a cluster.
    pub fn is_in_directory(directory: &Path) -> bool {
        directory.join(PLAN_FILE_NAME).exists()
    }

    /// Creates the files of a cluster in `directory`. Its nodes are processes of `executable`.
    ///
    /// # Errors
    /// Fails if `options` are invalid or the files cannot be written.
    pub fn create(executable: &Path, directory: &Path, options: ClusterOptions) -> Result<Self> {
        let port_lease = PortLease::acquire(options.get_port_count())?;
        let (cluster, allocations) =
            ClusterPlan::create(options, &Placement::on_local_host(port_lease.get_ports()), 0)?;
        write_genesis_files(&cluster, directory, Some(allocations))?;
        write_json(&directory.join(PLAN_FILE_NAME), &DevnetFile { format_version: FORMAT_VERSION, cluster })?;
        Ok(Self { _port_lease: Some(port_lease), ..Self::open(executable, directory)? })
    }

    /// Opens the cluster in `directory`.
    ///
    /// # Errors
    /// Fails if `directory` holds no cluster.
    pub fn open(executable: &Path, directory: &Path) -> Result<Self> {
        ensure!(
            Self::is_in_directory(directory),
            "{} holds no devnet; create one with `devnet up`",
            directory.display()
        );
        let file: DevnetFile = read_versioned_json(&directory.join(PLAN_FILE_NAME))?;
        let cluster = Cluster::new(Arc::new(file.cluster), LOCAL_HOST, executable, &std::path::absolute(directory)?);
        Ok(Self { cluster, executable: executable.into(), _port_lease: None })
    }

    /// Makes the processes that this value starts members of `group`, so that they end with it.
    pub fn set_process_group(&mut self, group: &crate::ProcessGroup) {
        self.cluster.group_id = group.get_id();
    }

    /// Returns the options with which the cluster was created.
    pub fn get_options(&self) -> &ClusterOptions {
        &self.cluster.plan.options
    }

    /// Returns the path of the genesis document.
    pub fn get_genesis_file(&self) -> PathBuf {
        self.cluster.directory.join(GENESIS_FILE_NAME)
    }

    /// Returns the path of the gateways' self-signed certificate, if access is restricted.
    pub fn get_certificate_file(&self) -> Option<PathBuf> {
        self.get_options().restricted.then(|| self.cluster.get_certificate_file())
    }

    /// Returns the URL of each gateway, with a token if access is restricted.
    pub fn list_gateway_urls(&self) -> Vec<String> {
        let authorize_url = self.cluster.plan.create_url_authorizer(Customer::Developer);
        self.cluster.plan.get_gateways().iter().map(NodePlan::get_api_url).map(authorize_url).collect()
    }

    /// Returns the URL of each edge.
    pub fn list_edge_urls(&self) -> Vec<String> {
        self.cluster.list_edges().map(|edge| edge.get_api_url()).collect()
    }

    /// Returns the accounts that have a key file.
    pub fn list_accounts(&self) -> Vec<DevnetAccount> {
        let describe_account = |index: usize| DevnetAccount {
            address: derive_account_key(index).get_address(),
            key_file: self.get_key_directory().join(format!("account-{index}.key")),
        };
        (0..self.get_options().accounts.min(MAX_KEY_FILE_COUNT) as usize).map(describe_account).collect()
    }

    fn get_key_directory(&self) -> PathBuf {
        self.cluster.directory.join("keys")
    }

    fn get_election_directory(&self) -> PathBuf {
        self.cluster.directory.join("elections")
    }

    fn write_key_files(&self) -> Result<()> {
        let directory = self.get_key_directory();
        create_directory(&directory)?;
        let accounts = self.list_accounts().into_iter().enumerate();
        let accounts = accounts.map(|(index, account)| (derive_account_key(index), account.key_file));
        let owners = (0..self.get_options().get_validator_count())
            .map(|index| (derive_owner_key(index), directory.join(format!("owner-{index}.key"))));
        let mut keys = accounts.chain(owners).chain([(derive_authority_key(), directory.join("authority.key"))]);
        keys.try_for_each(|(key, path)| write_key_file(&SecretKey::Account(key), &path))
    }

    /// Starts every process that is not running, and waits until all nodes are caught up.
    ///
    /// # Errors
    /// Fails, after stopping all processes, if a node exits or the chain does not start.
    pub async fn start_cluster(&self) -> Result<()> {
        let result = self.start_and_wait().await;
        if result.is_err() {
            self.stop_cluster().await?;
        }
        result
    }

    /// Lets the stopped nodes continue after any downtime, and from a copy of the whole devnet. Nobody else holds a
    /// devnet's retired keys.
    fn confirm_old_states(&self) -> Result<()> {
        let parameters = read_genesis_file(&self.get_genesis_file())?.parameters;
        let is_old = get_time_ms().saturating_sub(parameters.genesis_time_ms) >= parameters.trusting_period_ms / 2;
        let (mut stopped_configs, mut is_copy) = (Vec::new(), true);
        for node in self.cluster.list_nodes() {
            let config = NodeConfig::read_file(&self.cluster.get_config_file(node.name))?;
            if self.cluster.get_handle(node.name).is_running() {
                is_copy = false;
            } else {
                is_copy &= config.vote_key_file.is_none() || is_signer_origin_unproven(&config)?;
                stopped_configs.push(config);
            }
        }
        if is_old || is_copy {
            stopped_configs.iter().try_for_each(|config| confirm_block(config, None))?;
        }
        Ok(())
    }

    async fn start_and_wait(&self) -> Result<()> {
        self.write_key_files()?;
        self.cluster.prepare_files()?;
        self.confirm_old_states()?;
        self.cluster.signal_processes(&self.cluster.list_processes(), Signal::Continue);
        self.cluster.start_processes(&self.cluster.list_processes())?;
        let election_driver = ProcessHandle::in_directory(&self.get_election_directory());
        if self.get_options().get_swap_count() > 0 && !election_driver.is_running() {
            create_directory(&self.get_election_directory())?;
            let mut command = Command::new(&self.executable);
            command.args(["devnet", "drive-elections", "--dir"]).arg(&self.cluster.directory);
            election_driver.spawn_process(command, self.cluster.group_id)?;
        }
        let (admin, deadline) = (AdminClient::default(), Instant::now() + START_TIMEOUT);
        while !self.cluster.are_nodes_ready(&admin).await {
            self.cluster.check_processes_running()?;
            ensure!(Instant::now() < deadline, "the nodes did not finalize a block within {START_TIMEOUT:?}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    }

    /// Kills every process of the cluster, and keeps its files.
    ///
    /// # Errors
    /// Fails if a process does not end.
    pub async fn stop_cluster(&self) -> Result<()> {
        let election_driver = ProcessHandle::in_directory(&self.get_election_directory());
        election_driver.send_signal(Signal::Kill);
        self.cluster.kill_processes(&self.cluster.list_processes()).await?;
        election_driver.wait_for_exit().await
    }

    /// Sends the staking transactions of every election. It returns only on failure.
    ///
    /// # Errors
    /// Fails if a gateway's URL is invalid.
    pub async fn drive_elections(&self) -> Result<()> {
        drive_elections(self.cluster.plan.clone(), watch_chain(self.cluster.plan.clone(), 0)).await
    }

    /// Returns the status of each node and edge.
    pub async fn fetch_node_views(&self) -> Vec<NodeView> {
        let (nodes, mut views) = (&self.cluster.plan.nodes, Vec::new());
        for (node, status) in nodes.iter().zip(AdminClient::default().fetch_statuses(nodes).await) {
            let is_gateway = matches!(node.name, ProcessName::Gateway(_));
            let api_url = if is_gateway { node.get_api_url() } else { node.get_admin_url() };
            let mut view = self.build_process_view(node.name, api_url, node.get_admin_url());
            // Another cluster may have taken the port of a process that is down.
            if let Some(status) = status.filter(|_| view.pid.is_some()) {
                (view.head_height, view.finalized_height) = (Some(status.head.height), Some(status.finalized.height));
                (view.seat, view.is_caught_up, view.is_fenced) =
                    (status.seat, Some(status.is_caught_up), Some(status.is_fenced));
            }
            views.push(view);
        }
        for (edge, status) in self.cluster.list_edges().zip(self.cluster.fetch_edge_statuses().await) {
            let admin_url = format!("http://{}:{}", edge.host, edge.metrics_port);
            let mut view = self.build_process_view(edge.name, edge.get_api_url(), admin_url);
            if let Some(status) = status.filter(|_| view.pid.is_some()) {
                (view.head_height, view.finalized_height) = (Some(status.head_height), Some(status.finalized_height));
                view.is_caught_up = Some(status.is_caught_up);
            }
            views.push(view);
        }
        views
    }

    /// Returns the view of `name` without the fields that come from its answer.
    fn build_process_view(&self, name: ProcessName, api_url: String, admin_url: String) -> NodeView {
        let handle = self.cluster.get_handle(name);
        let sample = handle.sample_process();
        NodeView {
            name,
            role: name.get_role(),
            state: sample
                .map_or(NodeState::Down, |it| if it.is_paused { NodeState::Paused } else { NodeState::Running }),
            pid: sample.map(|sample| sample.pid),
            data_directory: self.cluster.get_data_directory(name),
            log_file: handle.stderr_file,
            api_url,
            admin_url,
            head_height: None,
            finalized_height: None,
            seat: None,
            is_caught_up: None,
            is_fenced: None,
        }
    }

    /// Applies `action` to the node `name`.
    ///
    /// # Errors
    /// Fails if there is no such node, if the action needs a running node, or if it does not apply to one node.
    pub async fn inject_fault(&self, action: FaultAction, name: ProcessName) -> Result<()> {
        ensure!(self.cluster.has_process(name), "the devnet has no node {name}");
        let send_signal = |signal| {
            ensure!(self.cluster.get_handle(name).send_signal(signal), "{name} is not running; use `devnet restart`");
            Ok(())
        };
        match action {
            FaultAction::Kill => self.cluster.kill_processes(&[name]).await.map(drop),
            FaultAction::Restart => self.cluster.restart_processes(&[name]).await,
            FaultAction::Pause => send_signal(Signal::Stop),
            FaultAction::Resume => send_signal(Signal::Continue),
            FaultAction::Wipe => self.cluster.wipe_nodes(&[name]).await,
            _ => bail!("{action:?} is available only in the fault files of `bench`"),
        }
    }
}
