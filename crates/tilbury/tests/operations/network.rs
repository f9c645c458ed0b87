//! A chain that its operators start with the documented commands and the example files of `deploy/`.

use std::time::SystemTime;

use serde_json::Value;
use tilbury_devnet::PortLease;

use crate::node::{GATEWAY_CONFIG, LISTED_KEY_DIRECTORY, Node, PORTS_PER_NODE, VALIDATOR_CONFIG, merge_toml};
use crate::workspace::{Workspace, wait_until};

pub(crate) const CEREMONY: &str = include_str!("../../../../deploy/ceremony.toml");
pub(crate) const EPOCH_LENGTH: u64 = 16;
/// Storage limits under which a node retains a few dozen empty blocks.
pub(crate) const SHORT_RETENTION: &str =
    "storage = { snapshot_interval_blocks = 8, segment_bytes = 8192, max_block_log_bytes = 16384 }";
const MAX_NODE_COUNT: usize = 8;

/// Each owner has 2,000 TIL, and `payer.key` has 1,000,000 USD. Genesis validators have a stake of 1,000 TIL.
pub(crate) struct Network<'a> {
    pub(crate) validators: Vec<Node<'a>>,
    pub(crate) gateway: Node<'a>,
    /// A validator with keys and a configuration, which is neither admitted nor started.
    pub(crate) spare: Node<'a>,
    pub(crate) workspace: &'a Workspace,
    pub(crate) merchant: String,
    pub(crate) port_lease: PortLease,
}

pub(crate) fn generate_account(workspace: &Workspace, file_name: &str) -> String {
    let lines = workspace.run_command(&format!("key generate --kind account --output {file_name}"));
    lines[0]["public_key"].as_str().unwrap().into()
}

/// Returns the ports of the node with `index`.
pub(crate) fn select_ports(lease: &PortLease, index: usize) -> [u16; PORTS_PER_NODE] {
    lease.get_ports().as_chunks().0[index]
}

impl<'a> Network<'a> {
    /// Creates the keys, `ceremony.toml` with the keys of `overrides`, and `balances.csv`. The validators' mesh is closed.
    pub(crate) fn prepare_ceremony(workspace: &'a Workspace, validator_count: usize, overrides: &str) -> Self {
        let port_lease = PortLease::acquire(MAX_NODE_COUNT * PORTS_PER_NODE).unwrap();
        let (authority, payer) =
            (generate_account(workspace, "authority.key"), generate_account(workspace, "payer.key"));
        let mut balances = format!("address,asset,amount\n{authority},TIL,10\n{payer},USD,1000000\n");
        let create_node = |name: &str, template, index| {
            let node = Node::create(workspace, name, template, select_ports(&port_lease, index));
            node.generate_key("network", "network.key");
            node
        };
        let mut create_validator = |name: &str, index| {
            let node = create_node(name, VALIDATOR_CONFIG, index);
            node.generate_key("vote", "vote.key");
            balances += &format!("{},TIL,2000\n", node.generate_key("account", "owner.key"));
            node
        };
        let validators = (0..validator_count).map(|index| create_validator(&format!("validator-{index}"), index));
        let (validators, spare) = (Vec::from_iter(validators), create_validator("spare", validator_count));
        let gateway = create_node("gateway", GATEWAY_CONFIG, validator_count + 1);
        std::fs::create_dir_all(workspace.get_path(LISTED_KEY_DIRECTORY)).unwrap();
        let generate_listed_key = |index| {
            let command = format!("key generate --kind network --output {LISTED_KEY_DIRECTORY}/{index}.key");
            workspace.run_command(&command).remove(0)["public_key"].take()
        };
        let node_keys = [&gateway, &spare].map(|node| node.show_key("network.key").into());
        let listed_keys = Value::from_iter((0..MAX_NODE_COUNT / 2).map(generate_listed_key).chain(node_keys));
        validators
            .iter()
            .chain([&spare])
            .for_each(|it| it.set_config(&format!("network.listed_peers = {listed_keys}")));
        let settings = format!(
            "authority = '{authority}'\ngenesis_time = {}\n[parameters]\nseat_count = {validator_count}\n\
             slot_duration_ms = 250\nepoch_length = {EPOCH_LENGTH}\nswitch_delay = 4",
            humantime::format_rfc3339_seconds(SystemTime::now())
        );
        workspace.write_file("ceremony.toml", merge_toml(&merge_toml(CEREMONY, &settings), overrides));
        workspace.write_file("balances.csv", balances);
        let merchant = generate_account(workspace, "merchant.key");
        Self { validators, gateway, spare, workspace, merchant, port_lease }
    }

    /// Signs the registration of `node` with the peer address `address`, and returns the name of its file.
    pub(crate) fn register_validator(&self, node: &Node, address: &str) -> String {
        let name = &node.name;
        self.workspace.run_command(&format!(
            "genesis register --ceremony ceremony.toml --owner-key {name}/owner.key --vote-key {name}/vote.key \
             --network-key {name}/network.key --address {address} --stake 1000 --output {name}.json"
        ));
        format!("{name}.json")
    }

    /// Writes the genesis files and the signer files, and returns the output of `genesis assemble`.
    pub(crate) fn assemble_genesis(&self) -> Value {
        let register_node = |node: &Node| self.register_validator(node, &node.get_peer_address());
        let registrations = self.validators.iter().map(register_node).collect::<Vec<_>>().join(" ");
        let command = format!("genesis assemble --ceremony ceremony.toml --output-directory . {registrations}");
        let summary = self.workspace.run_command(&command).remove(0);
        self.validators.iter().for_each(|node| drop(node.run_command("node --init")));
        summary
    }

    /// Starts the genesis validators and the gateway, and waits until all have finalized blocks.
    pub(crate) fn start_nodes(&mut self) {
        self.validators.iter_mut().chain([&mut self.gateway]).for_each(Node::start_process);
        self.validators.iter().chain([&self.gateway]).for_each(|node| _ = node.wait_for_blocks(2));
    }

    /// As [`Self::start_nodes`] for four validators, but no quorum exists before the gateway is connected, and the first
    /// blocks need validator `archive_index`. With [`SHORT_RETENTION`], an archive that starts 2 s late finds block 1 pruned.
    pub(crate) fn start_archives_first(&mut self, archive_index: usize) {
        let [second_index, third_index, last_index] = [1, 2, 3].map(|offset| (archive_index + offset) % 4);
        self.gateway.start_process();
        self.validators[archive_index].start_process();
        self.validators[second_index].start_process();
        self.gateway.wait_for_status("has two peers", |status| status.peer_count == 2);
        wait_until("the gateway runs consensus", || {
            !self.gateway.find_log_entries("consensus state changed").is_empty()
        });
        self.validators[third_index].start_process();
        self.validators[archive_index].wait_for_blocks(2);
        self.validators[last_index].start_process();
        self.validators.iter().chain([&self.gateway]).for_each(|node| _ = node.wait_for_blocks(2));
    }

    /// Assembles a test network of four validators that trace their signatures. Every node has the keys of `config`.
    pub(crate) fn assemble_traced(workspace: &'a Workspace, ceremony_overrides: &str, config: &str) -> Self {
        let network = Self::prepare_ceremony(workspace, 4, &format!("is_test_network = true\n{ceremony_overrides}"));
        for node in network.validators.iter().chain([&network.gateway, &network.spare]) {
            node.set_config(&format!("testing.trace_file = 'trace.jsonl'\n{config}"));
        }
        network.assemble_genesis();
        network
    }

    /// Starts the network of [`Self::assemble_traced`].
    pub(crate) fn start_traced(workspace: &'a Workspace, ceremony_overrides: &str, config: &str) -> Self {
        let mut network = Self::assemble_traced(workspace, ceremony_overrides, config);
        network.start_nodes();
        network
    }

    pub(crate) fn format_chain_arguments(&self) -> String {
        format!("--genesis genesis.json --gateway {}", self.gateway.get_gateway_url())
    }

    /// Returns the staking command `action`, sent by the owner of `node`.
    pub(crate) fn format_staking_command(&self, node: &Node, action: &str) -> String {
        format!("staking {action} {} --key {}/owner.key", self.format_chain_arguments(), node.name)
    }

    pub(crate) fn run_staking_command(&self, node: &Node, action: &str) {
        self.workspace.run_command(&self.format_staking_command(node, action));
    }

    /// Returns the entry of `staking status` for the owner of `node`.
    pub(crate) fn fetch_candidate(&self, node: &Node) -> Value {
        let (owner, url) = (node.show_key("owner.key"), self.gateway.get_gateway_url());
        let status = self.workspace.run_command(&format!("staking status --gateway {url}")).remove(0);
        status["candidates"].as_array().unwrap().iter().find(|candidate| candidate["owner"] == owner).unwrap().clone()
    }

    /// Pays `amount` USD to the merchant, and returns the verified result.
    pub(crate) fn pay_merchant(&self, amount: &str) -> Value {
        let (chain, merchant) = (self.format_chain_arguments(), &self.merchant);
        let command = format!("transfer {chain} --key payer.key --to {merchant} --asset USD --amount {amount}");
        self.workspace.run_command(&command).remove(0)
    }

    /// Waits until the proven balance of `address` is `expected_balance`. The state root trails a receipt by a block.
    pub(crate) fn wait_for_balance(&self, address: &str, asset: &str, expected_balance: &str, arguments: &str) {
        let command = format!("balance {} {arguments} {address}", self.format_chain_arguments());
        wait_until(&format!("{address} has {expected_balance} {asset}"), || {
            let account = self.workspace.run_command(&command).remove(0);
            let mut balances = account["balances"].as_array().unwrap().iter();
            balances.any(|balance| balance["asset"] == asset && balance["value"] == expected_balance)
        });
    }

    /// Asserts that the chain advances, and that no validator has signed conflicting statements.
    pub(crate) fn assert_nobody_is_slashed(&self) {
        self.gateway.wait_for_blocks(4);
        assert_eq!(self.gateway.fetch_metric("tilbury_evidence_total"), 0.0);
        for node in &self.validators {
            let candidate = self.fetch_candidate(node);
            assert_eq!((&candidate["is_jailed"], &candidate["bonded_stake"]), (&false.into(), &"1000.00".into()));
        }
    }
}
