//! The nodes of a cluster, their addresses and their genesis.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tilbury_history::{Churn, HistoryOptions};
use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, SEATED_STAKE, derive_network_key};
use tilbury_types::{
    Allocation, Amount, AssetId, AssetRecord, BlsPublicKey, ChainParameters, Endpoint, Genesis, NetworkKey,
    PROTOCOL_VERSION_1, Stake, compute_allocations_hash, convert_allocations_hash,
};

use super::access::AccessPlan;
use super::edges::PORTS_PER_EDGE;
use super::options::FURTHER_ASSET_CODES;
use super::{ClusterOptions, EdgePlan, ProcessName, Regions, StakeDistribution};
use crate::accounts::{SEEDED_ACCOUNT_COUNT, derive_unseeded_addresses};
use crate::clock::get_time_ms;

/// The host of every node of a cluster on one machine.
pub(crate) const LOCAL_HOST: &str = "127.0.0.1";
/// A node listens for peers, for admin requests and, if it is a gateway, for clients.
const PORTS_PER_NODE: usize = 3;
/// Bound of the payment asset's supply when `initial_balance` is not set.
pub(crate) const MAX_DEFAULT_SUPPLY: u64 = u64::MAX / 4;
const MAX_DEFAULT_BALANCE: u64 = 1_000_000_000_000;
/// Number of accounts that hold every payment asset.
pub(crate) const MULTI_ASSET_ACCOUNT_COUNT: u32 = 1 << 16;

impl ClusterOptions {
    /// Returns the number of payment assets.
    pub(crate) fn get_asset_count(&self) -> u16 {
        self.assets.unwrap_or(1)
    }

    /// Returns the number of validator processes, with or without a seat.
    pub(crate) fn get_validator_count(&self) -> usize {
        usize::from(self.validators) + usize::from(self.standby)
    }

    pub(crate) fn get_port_count(&self) -> usize {
        (self.get_validator_count() + usize::from(self.gateways)) * PORTS_PER_NODE
            + usize::from(self.edges) * PORTS_PER_EDGE
    }

    /// Returns the number of seats that each election should swap.
    pub fn get_swap_count(&self) -> u16 {
        self.swaps.unwrap_or(self.get_max_swap_count())
    }

    /// Returns the chain that the nodes have before they first start.
    pub(crate) fn get_past_chain(&self) -> Option<HistoryOptions> {
        (self.past_epochs > 0).then_some(HistoryOptions {
            epoch_count: self.past_epochs,
            churn: Churn::Pool,
            seed: 1,
            ends_at_root: true,
        })
    }

    /// Returns the time from genesis to the end of [`Self::get_past_chain`].
    pub(crate) fn get_past_duration_ms(&self, parameters: &ChainParameters) -> u64 {
        self.get_past_chain().map_or(0, |chain| chain.get_final_height(parameters).0 * self.slot_ms)
    }

    fn get_max_swap_count(&self) -> u16 {
        (self.validators / 3).min(self.standby)
    }

    /// Returns the stake that validator `index` bonds while it should hold a seat.
    pub(crate) fn get_seated_stake(&self, index: usize) -> Stake {
        match self.stakes {
            StakeDistribution::Equal => SEATED_STAKE,
            StakeDistribution::Zipf => Stake(SEATED_STAKE.0 / (index as u64 % u64::from(self.validators) + 1)),
        }
    }

    /// Returns the stake that a validator bonds while it should not hold a seat: one unit below every seated stake.
    pub(crate) fn get_standby_stake(&self) -> Stake {
        Stake(self.get_seated_stake(usize::from(self.validators) - 1).0 - 1)
    }

    /// Returns a genesis document of protocol version 1 without a genesis time, and its allocations.
    fn build_genesis(&self, nodes: &[NodePlan]) -> Result<(Genesis, Vec<Allocation>)> {
        let seeded_count = self.accounts.min(SEEDED_ACCOUNT_COUNT);
        let mut builder = GenesisBuilder::new(self.validators, self.standby.into(), seeded_count as usize);
        builder.parameters.slot_duration_ms = self.slot_ms;
        builder.parameters.epoch_length = self.epoch_length;
        builder.parameters.switch_delay = self.switch_delay;
        builder.parameters.max_block_transaction_count = self.max_block_transactions;
        builder.parameters.validate()?;
        ensure!(
            self.get_swap_count() <= self.get_max_swap_count(),
            "--swaps {} exceeds a third of --validators {} or --standby {}",
            self.get_swap_count(),
            self.validators,
            self.standby
        );
        builder.stakes = (0..self.validators.into()).map(|index| self.get_seated_stake(index)).collect();
        builder.stakes.resize(self.get_validator_count(), self.get_standby_stake());
        builder.endpoint_addresses = nodes.iter().map(|node| node.get_endpoint().address).collect();
        let default_balance = MAX_DEFAULT_BALANCE.min(MAX_DEFAULT_SUPPLY / u64::from(self.accounts));
        let balance = self.initial_balance.unwrap_or(default_balance);
        (balance.checked_mul(self.accounts.into())).with_context(|| {
            format!("--initial-balance {balance} times --accounts {} exceeds 64 bits", self.accounts)
        })?;
        builder.account_balance = Amount(balance);
        builder.fee = Amount(self.initial_balance.is_none().into());
        let (mut genesis, mut allocations) = builder.build();
        let unseeded_range = allocations.len()..allocations.len() + (self.accounts - seeded_count) as usize;
        if self.accounts > seeded_count {
            let to_allocation = |address| Allocation { address, asset: PAYMENT_ASSET, amount: Amount(balance) };
            allocations.reserve(self.accounts as usize / 4 * 5);
            allocations.extend(derive_unseeded_addresses(seeded_count..self.accounts).map(to_allocation));
            genesis.assets[usize::from(PAYMENT_ASSET.0)].supply = Amount(balance * u64::from(self.accounts));
        }
        let holder_count = self.accounts.min(MULTI_ASSET_ACCOUNT_COUNT);
        for code in &FURTHER_ASSET_CODES[..usize::from(self.get_asset_count()) - 1] {
            let asset = AssetId(genesis.assets.len() as u16);
            // Every fifth unseeded account holds the second asset too, because such records need more memory.
            let sampled =
                allocations[unseeded_range.clone()].iter().step_by(5).filter(|_| *code == FURTHER_ASSET_CODES[0]);
            let holders = allocations[..holder_count as usize].iter().chain(sampled);
            let holdings = Vec::from_iter(holders.map(|it| Allocation { asset, ..*it }));
            let (supply, first_asset) =
                (Amount(balance * holdings.len() as u64), genesis.assets[usize::from(PAYMENT_ASSET.0)].clone());
            genesis.assets.push(AssetRecord { code: (*code).into(), supply, ..first_asset });
            allocations.extend(holdings);
        }
        genesis.allocations_hash = compute_allocations_hash(&allocations);
        Ok((genesis, allocations))
    }
}

/// One validator or gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodePlan {
    pub(crate) name: ProcessName,
    pub(crate) host: String,
    pub(crate) peer_port: u16,
    pub(crate) admin_port: u16,
    pub(crate) api_port: u16,
    pub(crate) network_key: NetworkKey,
}

impl NodePlan {
    pub(crate) fn get_endpoint(&self) -> Endpoint {
        Endpoint { network_key: self.network_key, address: format!("{}:{}", self.host, self.peer_port) }
    }

    pub(crate) fn get_admin_url(&self) -> String {
        format!("http://{}:{}", self.host, self.admin_port)
    }

    pub(crate) fn get_api_url(&self) -> String {
        format!("http://{}:{}", self.host, self.api_port)
    }
}

/// The hosts and the ports on which the nodes of a new cluster run.
pub(crate) struct Placement {
    pub(crate) validator_hosts: Vec<String>,
    pub(crate) gateway_hosts: Vec<String>,
    pub(crate) edge_hosts: Vec<String>,
    /// [`ClusterOptions::get_port_count`] ports.
    pub(crate) ports: Vec<u16>,
}

impl Placement {
    pub(crate) fn on_local_host(ports: &[u16]) -> Self {
        let [validator_hosts, gateway_hosts, edge_hosts] = std::array::from_fn(|_| vec![LOCAL_HOST.into()]);
        Self { validator_hosts, gateway_hosts, edge_hosts, ports: ports.into() }
    }
}

/// Everything from which the files of the nodes are derived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClusterPlan {
    pub(crate) options: ClusterOptions,
    pub(crate) regions: Regions,
    /// The validators in the order of their index, then the gateways. A node's keys derive from its position here.
    pub(crate) nodes: Vec<NodePlan>,
    #[serde(default)]
    pub(crate) edges: Vec<EdgePlan>,
    pub(crate) access: Option<AccessPlan>,
    pub(crate) max_block_log_bytes: u64,
    #[serde(default)]
    pub(crate) prefault_bytes: u64,
    #[serde(default)]
    pub(crate) huge_page_bytes: u64,
    pub(crate) genesis: Genesis,
}

impl ClusterPlan {
    /// Plans a cluster whose next slot is now, with room in the block log for `expected_rate` transfers per second.
    pub(crate) fn create(
        mut options: ClusterOptions,
        placement: &Placement,
        expected_rate: u32,
    ) -> Result<(Self, Vec<Allocation>)> {
        const RETAINED_BLOCK_COUNT: u64 = 400;
        const TRANSACTION_SIZE: u64 = 180;
        if let Some(path) = &mut options.node_executable {
            *path = path.canonicalize().with_context(|| format!("cannot find --node-executable {}", path.display()))?;
        }
        let regions = options.network.as_deref().map(Regions::read_file).transpose()?.unwrap_or_default();
        let validators = (0..options.get_validator_count() as u32).map(ProcessName::Validator);
        let gateways = (0..options.gateways.into()).map(ProcessName::Gateway);
        let hosted_names = (validators.zip(placement.validator_hosts.iter().cycle()))
            .chain(gateways.zip(placement.gateway_hosts.iter().cycle()));
        let nodes: Vec<_> = (hosted_names.zip(placement.ports.as_chunks::<PORTS_PER_NODE>().0).enumerate())
            .map(|(index, ((name, host), &[peer_port, admin_port, api_port]))| {
                let network_key = derive_network_key(index).get_network_key();
                NodePlan { name, host: host.clone(), peer_port, admin_port, api_port, network_key }
            })
            .collect();
        let edges = EdgePlan::assign_edges(&placement.edge_hosts, &placement.ports[nodes.len() * PORTS_PER_NODE..]);
        let (mut genesis, allocations) = options.build_genesis(&nodes)?;
        genesis.parameters.genesis_time_ms =
            get_time_ms().saturating_sub(options.get_past_duration_ms(&genesis.parameters));
        genesis.allocations_hash =
            convert_allocations_hash(&genesis.allocations_hash, PROTOCOL_VERSION_1, options.protocol_version);
        let access =
            options.restricted.then(|| AccessPlan::generate(genesis.compute_chain_id(), &nodes)).transpose()?;
        let block_transfer_count = u64::from(expected_rate) * options.slot_ms / 1000;
        let block_bytes = block_transfer_count * TRANSACTION_SIZE;
        let prefault_bytes = options.prefault_mib.unwrap_or(0) << 20;
        let huge_page_bytes = options.huge_page_mib.unwrap_or(0) << 20;
        let retention_mib =
            options.retention_mib.unwrap_or(((RETAINED_BLOCK_COUNT * block_bytes) >> 20).clamp(64, 2048));
        Ok((
            Self {
                options,
                regions,
                nodes,
                edges,
                access,
                max_block_log_bytes: retention_mib << 20,
                prefault_bytes,
                huge_page_bytes,
                genesis,
            },
            allocations,
        ))
    }

    /// Derives the allocations again. It costs a scalar multiplication for each of the first million accounts.
    pub(crate) fn derive_allocations(&self) -> Result<Vec<Allocation>> {
        let (genesis, allocations) = self.options.build_genesis(&self.nodes)?;
        // The plan of an earlier release has a chain that started with an earlier protocol version.
        let version = tilbury_ledger::find_first_version(&self.genesis, &genesis.allocations_hash, None);
        ensure!(version.is_some(), "the plan's options do not match its genesis");
        Ok(allocations)
    }

    pub(crate) fn get_gateways(&self) -> &[NodePlan] {
        &self.nodes[self.options.get_validator_count()..]
    }

    /// Returns the index of the validator that signs with `vote_key`.
    pub(crate) fn find_validator(&self, vote_key: &BlsPublicKey) -> Option<usize> {
        self.genesis.validators.iter().position(|validator| validator.registration.key.vote_key == *vote_key)
    }

    /// Returns the host that runs the bridge, drives elections and records the chain.
    pub(crate) fn get_lead_host(&self) -> &str {
        &self.get_gateways()[0].host
    }
}
