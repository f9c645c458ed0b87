//! The genesis, key and configuration files of nodes.

use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tilbury_api::FailureDomain;
use tilbury_keys::SecretKey;
use tilbury_ledger::fixture::{derive_network_key, derive_vote_key};
use tilbury_ledger::write_allocations;
use tilbury_node::{AdminSection, NetworkSection, NodeConfig, StorageSection, TestConditions, TestingSection};
use tilbury_types::Allocation;

use super::Cluster;
use super::past_chain::install_past_chain;
use crate::files::{create_directory, create_durable_file, write_file};
use crate::plan::{ClusterPlan, LOCAL_HOST, NodePlan, ProcessName};

/// Name of the genesis document in a cluster's directory.
pub(crate) const GENESIS_FILE_NAME: &str = "genesis.json";
/// Name of the allocations file in a cluster's directory.
pub(crate) const ALLOCATIONS_FILE_NAME: &str = "allocations.bin";
const SEGMENTS_PER_BLOCK_LOG: u64 = 8;
const MIN_RECEIPT_RETENTION_BYTES: u64 = 512 << 20;

/// Writes the genesis files of `plan` to `directory` unless they exist. `allocations` saves their derivation.
pub(crate) fn write_genesis_files(
    plan: &ClusterPlan,
    directory: &Path,
    allocations: Option<Vec<Allocation>>,
) -> Result<()> {
    write_genesis_document(plan, directory)?;
    create_durable_file(&directory.join(ALLOCATIONS_FILE_NAME), |file| {
        Ok(write_allocations(&allocations.map_or_else(|| plan.derive_allocations(), Ok)?, file)?)
    })
}

/// As [`write_genesis_files`], without the allocations, which only nodes need.
pub(super) fn write_genesis_document(plan: &ClusterPlan, directory: &Path) -> Result<()> {
    create_directory(directory)?;
    let (genesis_path, genesis_text) = (directory.join(GENESIS_FILE_NAME), serde_json::to_vec_pretty(&plan.genesis)?);
    create_durable_file(&genesis_path, |mut file| Ok(file.write_all(&genesis_text)?))?;
    ensure!(std::fs::read(&genesis_path)? == genesis_text, "{} belongs to another plan", directory.display());
    Ok(())
}

/// Writes `key` to `path` unless the file exists.
pub(crate) fn write_key_file(key: &SecretKey, path: &Path) -> Result<()> {
    if !path.exists() {
        key.write_file(path)?;
    }
    Ok(())
}

/// Returns the IP address on which a process on `host` listens.
pub(super) fn select_listen_ip(host: &str) -> IpAddr {
    if [LOCAL_HOST, "localhost"].contains(&host) { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED }.into()
}

impl Cluster {
    /// Writes the files of `node`. The first call for a validator also creates its signer file.
    pub(super) fn prepare_node(&self, node: &NodePlan, conditions: TestConditions) -> Result<()> {
        let directory = self.get_process_directory(node.name);
        let index = self.plan.nodes.iter().position(|other| other.name == node.name).context("unknown node")?;
        write_key_file(&SecretKey::Network(derive_network_key(index)), &directory.join("network.key"))?;
        self.write_node_config(node, conditions)?;
        let is_validator = matches!(node.name, ProcessName::Validator(_));
        if is_validator {
            write_key_file(&SecretKey::Vote(derive_vote_key(index)), &directory.join("vote.key"))?;
        }
        // The marker is outside the data directory, so that a wiped validator stays without a signer file.
        create_durable_file(&directory.join("initialized"), |_| {
            if self.plan.options.past_epochs > 0 {
                return install_past_chain(&self.plan, &self.directory, &self.get_config_file(node.name), index);
            } else if !is_validator {
                return Ok(());
            }
            let output = self.build_command(node.name).arg("--init").output();
            let output =
                output.with_context(|| format!("cannot start {}", self.get_executable(node.name).display()))?;
            ensure!(output.status.success(), "node --init failed: {}", String::from_utf8_lossy(&output.stderr).trim());
            Ok(())
        })
    }

    /// Returns the conditions of `node` without faults.
    pub(crate) fn build_base_conditions(&self, node: &NodePlan) -> TestConditions {
        let get_link = |peer: &NodePlan| {
            let delay_ms = self.plan.regions.get_injected_delay_ms(node.name.get_index(), peer.name.get_index());
            (delay_ms > 0.0 && peer.name != node.name).then_some((peer.network_key, delay_ms))
        };
        TestConditions {
            vote_delay_ms: self.plan.options.vote_delay_ms,
            link_delays_ms: self.plan.nodes.iter().filter_map(get_link).collect(),
            ..TestConditions::default()
        }
    }

    /// Writes the configuration with which `node` next starts.
    pub(crate) fn write_node_config(&self, node: &NodePlan, conditions: TestConditions) -> Result<()> {
        let listen_ip = select_listen_ip(&node.host);
        let is_validator = matches!(node.name, ProcessName::Validator(_));
        let other_gateways = self.plan.get_gateways().iter().filter(|gateway| gateway.name != node.name);
        let config = NodeConfig {
            genesis_file: self.directory.join(GENESIS_FILE_NAME),
            allocations_file: Some(self.directory.join(ALLOCATIONS_FILE_NAME)),
            data_directory: self.get_data_directory(node.name),
            network_key_file: "network.key".into(),
            vote_key_file: is_validator.then(|| "vote.key".into()),
            passphrase_file: None,
            prefault_bytes: self.plan.prefault_bytes,
            huge_page_bytes: self.plan.huge_page_bytes,
            network: NetworkSection {
                listen_address: (listen_ip, node.peer_port).into(),
                advertised_address: Some(node.get_endpoint().address),
                seeds: other_gateways.map(NodePlan::get_endpoint).collect(),
                peers: tilbury_node::PeerPolicy::Any,
                ..NetworkSection::default()
            },
            admin: AdminSection { listen_address: (listen_ip, node.admin_port).into(), token_file: None },
            storage: StorageSection {
                max_block_log_bytes: Some(self.plan.max_block_log_bytes),
                segment_bytes: self.plan.max_block_log_bytes / SEGMENTS_PER_BLOCK_LOG,
                snapshot_interval_blocks: self.plan.options.snapshot_interval,
                ..StorageSection::default()
            },
            sync: Default::default(),
            gateway: (!is_validator).then(|| self.build_gateway_section(node.name, (listen_ip, node.api_port).into())),
            testing: Some(TestingSection {
                trace_file: self.is_traced.then(|| self.get_trace_file(node.name)),
                conditions,
            }),
        };
        write_file(&self.get_config_file(node.name), toml::to_string(&self.restrict_access(config)?)?.as_bytes())
    }

    fn build_gateway_section(&self, name: ProcessName, listen_address: SocketAddr) -> toml::Table {
        let listen_address = listen_address.to_string();
        let max_receipt_bytes = self.plan.max_block_log_bytes.max(MIN_RECEIPT_RETENTION_BYTES) as i64;
        let segment_bytes = max_receipt_bytes / 16;
        // All clients of a benchmark share a few IP addresses.
        let mut section = toml::toml! {
            listen_address = listen_address
            access = "open"
            max_receipt_bytes = max_receipt_bytes
            segment_bytes = segment_bytes
            max_requests_per_second = 1_000_000
        };
        self.insert_failure_domain(name, &mut section);
        section
    }

    /// Makes the server `name` state its region. Another `--node-executable` can be a release that refuses the key.
    pub(super) fn insert_failure_domain(&self, name: ProcessName, config: &mut toml::Table) {
        let domain = self.plan.regions.get_name(name.get_index()).parse::<FailureDomain>();
        if let (Ok(domain), None) = (domain, &self.plan.options.node_executable) {
            config.insert("failure_domain".into(), domain.to_string().into());
        }
    }
}
