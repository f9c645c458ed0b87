//! The node's TOML configuration. `docs/operate/operations.md` documents every key.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tilbury_network::parse_peer_address;
use tilbury_types::{Address, BlockId, Endpoint, Genesis, NetworkKey};

use crate::migrations::config::remove_obsolete_keys;
use crate::{NodeError, TestConditions};

/// The configuration of one validator or gateway. Relative paths are relative to the configuration file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The genesis document (JSON).
    pub genesis_file: PathBuf,
    /// The genesis allocations. A node without this file starts from a peer's snapshot.
    pub allocations_file: Option<PathBuf>,
    /// The directory of the block log, the snapshots and the signer file.
    pub data_directory: PathBuf,
    /// The key that authenticates peer connections.
    pub network_key_file: PathBuf,
    /// The vote key. A node with a vote key is a validator.
    pub vote_key_file: Option<PathBuf>,
    /// The passphrase of those keys that are encrypted.
    pub passphrase_file: Option<PathBuf>,
    /// Size of the heap that the node maps ahead of its load, and keeps mapped. It saves about 20 ms of page faults per
    /// block of 200,000 transactions. It is 0 because the memory stays in use at any load; set it in a virtual machine
    /// that has memory to spare (`journal/node-threads.md`).
    #[serde(default)]
    pub prefault_bytes: u64,
    /// Size of the heap that comes from the kernel's pool of huge pages. In a virtual machine that returns free memory to
    /// its host, it saves up to half of the time of a load (`journal/restart-time.md`). It is 0 because the
    /// operator must reserve that pool with `vm.nr_hugepages`; set it to the state's size from 30 million accounts on.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub huge_page_bytes: u64,
    /// Peer connections.
    #[serde(default)]
    pub network: NetworkSection,
    /// The status, health and metrics endpoints.
    #[serde(default)]
    pub admin: AdminSection,
    /// Retention and snapshots.
    #[serde(default)]
    pub storage: StorageSection,
    /// How a node that is older than the trusting period recognizes the chain.
    #[serde(default)]
    pub sync: SyncSection,
    /// The client API. `tilbury-gateway` defines and checks its keys.
    pub gateway: Option<toml::Table>,
    /// Fault injection and tracing. A node refuses this section unless genesis has `is_test_network`.
    pub testing: Option<TestingSection>,
}

/// The `[network]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct NetworkSection {
    /// Where the node accepts peer connections.
    pub listen_address: SocketAddr,
    /// The `host:port` at which peers reach this node. The default is `listen_address`.
    pub advertised_address: Option<String>,
    /// Peers to dial in addition to the candidates that genesis and the chain record.
    pub seeds: Vec<Endpoint>,
    /// Which nodes can be peers.
    pub peers: PeerPolicy,
    /// The network keys of the gateways and other nodes that [`PeerPolicy::Listed`] admits besides those on chain.
    pub listed_peers: Vec<NetworkKey>,
}

/// The values of `network.peers`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerPolicy {
    /// The default. It equals `Any` on a gateway or a test network, and otherwise `Listed`.
    Auto,
    /// Every node of the chain.
    Any,
    /// Only candidates, seeds, `listed_peers` and the gateways that the authority lists.
    Listed,
}

/// The `[admin]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct AdminSection {
    /// Where the node serves status, health and metrics over HTTP.
    pub listen_address: SocketAddr,
    /// The bearer token of `/v1/terminals`. Without it, only a loopback `listen_address` serves that path.
    pub token_file: Option<PathBuf>,
}

/// The `[storage]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct StorageSection {
    /// Whether to keep every block. This overrides the retention limits.
    pub archive: bool,
    /// The height from which an archive must hold every block. The default is the value of its previous start, or 1.
    pub archive_start_height: Option<tilbury_types::Height>,
    /// Age above which blocks are deleted.
    pub block_retention_s: u64,
    /// Size of the block log above which the oldest blocks are deleted, even if a gateway's archive lacks them. Without it,
    /// the other blocks are deleted above 64 GiB.
    pub max_block_log_bytes: Option<u64>,
    /// Size of one file of the block log, which is the unit of deletion.
    pub segment_bytes: u64,
    /// Number of blocks between snapshots. A restart executes up to this many blocks.
    pub snapshot_interval_blocks: u64,
}

/// The `[sync]` section. A node signs and serves nothing until it has reached the blocks that it names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct SyncSection {
    /// The height and hash of a recent final block, from a source that the operator trusts.
    pub trusted_block: Option<BlockId>,
    /// A checkpoint file, which names such a block.
    pub checkpoint_file: Option<PathBuf>,
    /// The account that must have signed `checkpoint_file`. The default is the genesis authority.
    pub checkpoint_operator: Option<Address>,
}

/// The `[testing]` section.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct TestingSection {
    /// A file to which the node appends [`crate::TraceRecord`]s as JSON lines.
    pub trace_file: Option<PathBuf>,
    /// The conditions at start. The admin API replaces them at run time.
    pub conditions: TestConditions,
}

impl Default for NetworkSection {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, 7400).into(),
            advertised_address: None,
            seeds: Vec::new(),
            peers: PeerPolicy::Auto,
            listed_peers: Vec::new(),
        }
    }
}

impl Default for AdminSection {
    fn default() -> Self {
        Self { listen_address: (Ipv4Addr::LOCALHOST, 7401).into(), token_file: None }
    }
}

impl Default for StorageSection {
    fn default() -> Self {
        Self {
            archive: false,
            archive_start_height: None,
            block_retention_s: 24 * 60 * 60,
            max_block_log_bytes: None,
            segment_bytes: 256 << 20,
            snapshot_interval_blocks: 1000,
        }
    }
}

/// Describes `error` in the configuration `text`. The default message quotes the line, which can hold a secret.
pub fn describe_toml_error(text: &str, mut error: toml::de::Error) -> String {
    error.set_input(None);
    let offset = error.span().map_or(0, |span| span.start);
    let line_number = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
    format!("line {line_number}: {}", error.to_string().trim().replace('\n', " "))
}

/// A written configuration omits a new key with its default, so that earlier releases can read it.
fn is_zero(value: &u64) -> bool {
    *value == 0
}

impl NodeConfig {
    /// Returns whether the node admits only listed peers on the chain of `genesis`.
    pub(crate) fn has_closed_mesh(&self, genesis: &tilbury_types::Genesis) -> bool {
        match self.network.peers {
            // A validator cannot tell whether the chain's gateways restrict access, and every peer can download all
            // blocks. A restricted gateway must set `Listed`, and an open one publishes its blocks anyway.
            PeerPolicy::Auto => self.gateway.is_none() && !genesis.is_test_network,
            PeerPolicy::Any => false,
            PeerPolicy::Listed => true,
        }
    }

    /// Reads the TOML file `path`, resolves its relative paths, and adds `passphrase_file` to those of the process.
    ///
    /// # Errors
    /// Returns [`NodeError::InvalidFile`] if the file is unreadable, or has an unknown key or an invalid value.
    pub fn read_file(path: &Path) -> Result<Self, NodeError> {
        let text = std::fs::read_to_string(path).map_err(|error| NodeError::from_file(path, error))?;
        let document = toml::de::DeTable::parse(&text).map(remove_obsolete_keys);
        let mut config = document
            .and_then(|table| Self::deserialize(toml::Deserializer::from(table)))
            .map_err(|error| NodeError::from_file(path, describe_toml_error(&text, error)))?;
        if config.storage.snapshot_interval_blocks == 0 || config.storage.segment_bytes == 0 {
            return Err(NodeError::from_file(path, "snapshot_interval_blocks and segment_bytes must be positive"));
        }
        let seed_addresses = config.network.seeds.iter().map(|seed| ("seeds", &seed.address));
        let advertised_address = config.network.advertised_address.iter().map(|text| ("advertised_address", text));
        for (key, address) in seed_addresses.chain(advertised_address) {
            parse_peer_address(address).map_err(|error| NodeError::from_file(path, format!("{key}: {error}")))?;
        }
        let trace_file = config.testing.as_mut().and_then(|testing| testing.trace_file.as_mut());
        for (key, configured_path) in [
            ("genesis_file", Some(&mut config.genesis_file)),
            ("allocations_file", config.allocations_file.as_mut()),
            ("data_directory", Some(&mut config.data_directory)),
            ("network_key_file", Some(&mut config.network_key_file)),
            ("vote_key_file", config.vote_key_file.as_mut()),
            ("passphrase_file", config.passphrase_file.as_mut()),
            ("checkpoint_file", config.sync.checkpoint_file.as_mut()),
            ("token_file", config.admin.token_file.as_mut()),
            ("trace_file", trace_file),
        ] {
            let Some(configured_path) = configured_path else { continue };
            if configured_path.as_os_str().is_empty() {
                return Err(NodeError::from_file(path, format!("{key} is empty")));
            }
            *configured_path = path.with_file_name(&*configured_path);
        }
        config.passphrase_file.iter().for_each(|path| tilbury_keys::add_passphrase_file(path));
        Ok(config)
    }
}

/// Reads and validates the genesis document in `path`.
///
/// # Errors
/// Returns [`NodeError::InvalidFile`] if the file is unreadable or the document is invalid.
pub fn read_genesis_file(path: &Path) -> Result<Genesis, NodeError> {
    let text = std::fs::read_to_string(path).map_err(|error| NodeError::from_file(path, error))?;
    let genesis: Genesis = serde_json::from_str(&text).map_err(|error| NodeError::from_file(path, error))?;
    genesis.validate().map_err(|error| NodeError::from_file(path, error))?;
    Ok(genesis)
}
