//! A small cluster of real processes, with rotating validators.

use std::path::Path;

use clap::Parser;
use tilbury_api::{AccountView, paths};
use tilbury_client::GatewayPool;
use tilbury_devnet::{ClusterOptions, Devnet, FaultAction, ProcessGroup};
use tilbury_types::Address;
use tokio::runtime::Runtime;

use crate::workspace::{Workspace, wait_until};

/// Each account has 1,000,000.00 USD, and transfers have no fee.
const CLUSTER_ARGUMENTS: &str = "devnet --validators 4 --standby 1 --slot-ms 250 --switch-delay 4 \
                                 --accounts 10 --initial-balance 100000000";

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: ClusterOptions,
}

pub(crate) struct Cluster {
    /// It is dropped first, which kills the nodes before their directory is deleted.
    _process_group: ProcessGroup,
    pub(crate) devnet: Devnet,
    runtime: Runtime,
    pub(crate) workspace: Workspace,
}

impl Cluster {
    /// Starts a cluster whose genesis document is `genesis.json` and whose account 1 has the key `payer.key`.
    pub(crate) fn start(epoch_length: u64) -> Self {
        Self::start_with_arguments(&format!("--gateways 2 --epoch-length {epoch_length}"))
    }

    /// As [`Self::start`], with further `arguments` of `devnet up`.
    pub(crate) fn start_with_arguments(arguments: &str) -> Self {
        let (workspace, runtime) = (Workspace::create(), Runtime::new().unwrap());
        let arguments = format!("{CLUSTER_ARGUMENTS} {arguments}");
        let options = Arguments::parse_from(arguments.split_whitespace()).options;
        let executable = Path::new(env!("CARGO_BIN_EXE_tilbury"));
        let mut devnet = Devnet::create(executable, &workspace.get_path("devnet"), options).unwrap();
        let process_group = ProcessGroup::create().unwrap();
        devnet.set_process_group(&process_group);
        runtime.block_on(devnet.start_cluster()).unwrap();
        std::fs::copy(devnet.get_genesis_file(), workspace.get_path("genesis.json")).unwrap();
        std::fs::copy(&devnet.list_accounts()[1].key_file, workspace.get_path("payer.key")).unwrap();
        Self { _process_group: process_group, devnet, runtime, workspace }
    }

    pub(crate) fn get_address(&self, account_index: usize) -> Address {
        self.devnet.list_accounts()[account_index].address
    }

    pub(crate) fn format_gateway_arguments(&self) -> String {
        format!("--gateway {}", self.devnet.list_gateway_urls().join(","))
    }

    pub(crate) fn format_chain_arguments(&self) -> String {
        format!("--genesis genesis.json {}", self.format_gateway_arguments())
    }

    /// Waits until the state of every gateway includes the blocks that are final at any of them. A command returns with the
    /// fastest gateway's receipt, and a payer's check before it signs passes if the state of any gateway permits the payment.
    pub(crate) fn wait_for_gateways(&self) {
        let pool = GatewayPool::new(self.devnet.list_gateway_urls()).unwrap();
        let statuses = pool.get_gateways().iter().map(|gateway| self.runtime.block_on(gateway.fetch_status()).unwrap());
        let height = statuses.map(|status| status.finalized_height).max().unwrap();
        let path = paths::fill_path(paths::ACCOUNT, self.get_address(0));
        for gateway in pool.get_gateways() {
            wait_until(&format!("{gateway} has the state of height {height}"), || {
                // An account's `height` is that of the parent of the state's block.
                self.runtime
                    .block_on(gateway.fetch_json::<AccountView>(&path))
                    .is_ok_and(|it| it.height.next() >= height)
            });
        }
    }

    /// Returns the proven USD balance of an account.
    pub(crate) fn fetch_balance(&self, account_index: usize) -> String {
        let arguments = format!("balance {} {}", self.format_chain_arguments(), self.get_address(account_index));
        let account = self.workspace.run_command(&arguments).remove(0);
        let balance = account["balances"].as_array().unwrap().iter().find(|balance| balance["asset"] == "USD");
        balance.unwrap()["value"].as_str().unwrap().to_owned()
    }

    /// Generates the account key `name`, which is a file or a URI, and returns its address.
    pub(crate) fn generate_key(&self, name: &str) -> String {
        let key = self.workspace.run_command(&format!("key generate --kind account --output {name}")).remove(0);
        key["public_key"].as_str().unwrap().into()
    }

    pub(crate) fn inject_fault(&self, action: FaultAction, node_name: &str) {
        self.runtime.block_on(self.devnet.inject_fault(action, node_name.parse().unwrap())).unwrap();
    }
}
