//! A funded account of its own for each test, on a cluster that concurrent tests share.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};

use serde_json::Value;

use crate::cluster::Cluster;
use crate::faulty_proxy::{FaultyProxy, ProxyFault};
use crate::workspace::{Process, Workspace, wait_until};

const EPOCH_LENGTH: u64 = 200;
static SHARED_CLUSTER: Mutex<Weak<Cluster>> = Mutex::new(Weak::new());
static SENDER_COUNT: AtomicUsize = AtomicUsize::new(0);
/// Number of senders that one account of the cluster funds, from its 1,000,000.00 USD.
const SENDERS_PER_ACCOUNT: usize = 90;

/// A directory with `genesis.json`, the funded `payer.key`, and `recipient.key`.
pub(crate) struct Sender {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) workspace: Workspace,
    pub(crate) address: String,
    pub(crate) recipient: String,
}

impl Sender {
    /// Creates an account that has 10,000.00 USD and has sent nothing.
    pub(crate) fn create() -> Self {
        let mut shared_cluster = SHARED_CLUSTER.lock().unwrap_or_else(|error| error.into_inner());
        let cluster = shared_cluster.upgrade().unwrap_or_else(|| Arc::new(Cluster::start(EPOCH_LENGTH)));
        *shared_cluster = Arc::downgrade(&cluster);
        drop(shared_cluster);
        Self::create_on_cluster(cluster)
    }

    /// As [`Self::create`], on `cluster`.
    pub(crate) fn create_on_cluster(cluster: Arc<Cluster>) -> Self {
        let workspace = Workspace::create();
        workspace.write_file("genesis.json", cluster.workspace.read_file("genesis.json"));
        let [address, recipient] = ["payer.key", "recipient.key"].map(|name| {
            let key = tilbury_keys::SecretKey::generate(tilbury_keys::KeyKind::Account);
            key.write_file(&workspace.get_path(name)).unwrap();
            tilbury_keys::read_account_key(&workspace.get_path(name)).unwrap().get_address().to_string()
        });
        let account_index = 1 + SENDER_COUNT.fetch_add(1, Ordering::Relaxed) / SENDERS_PER_ACCOUNT;
        let (chain, key) = (cluster.format_chain_arguments(), format!("devnet/keys/account-{account_index}.key"));
        cluster
            .workspace
            .run_command(&format!("transfer {chain} --key {key} --asset USD --to {address} --amount 10000"));
        Self { cluster, workspace, address, recipient }
    }

    /// Copies the key of the standby validator's owner to `owner.key`.
    pub(crate) fn copy_owner_key(&self) {
        std::fs::copy(self.cluster.workspace.get_path("devnet/keys/owner-4.key"), self.workspace.get_path("owner.key"))
            .unwrap();
    }

    pub(crate) fn get_gateway_url(&self) -> String {
        self.cluster.format_gateway_arguments().replace("--gateway ", "").split(',').next().unwrap().into()
    }

    pub(crate) fn start_proxy(&self, fault: ProxyFault) -> FaultyProxy {
        FaultyProxy::start(&self.get_gateway_url(), fault)
    }

    /// Returns the `transfer` command with `arguments`, in which `TO` stands for the recipient, through `gateway_url`.
    pub(crate) fn format_transfer_through(&self, gateway_url: &str, arguments: &str) -> String {
        let key = if arguments.contains("--key") { "" } else { "--key payer.key" };
        let asset = if arguments.contains("--request") { "" } else { "--asset USD" };
        format!(
            "transfer --genesis genesis.json --gateway {gateway_url} {key} {asset} {}",
            arguments.replace("TO", &self.recipient)
        )
    }

    /// Returns the command `arguments`, in which `TO` stands for the recipient, with the chain's options.
    pub(crate) fn format_command(&self, arguments: &str) -> String {
        let gateway = if arguments.contains("--gateway") {
            String::new()
        } else {
            format!("--gateway {}", self.get_gateway_url())
        };
        format!("{} --genesis genesis.json {gateway}", arguments.replace("TO", &self.recipient))
    }

    /// Returns the `terminal` or `bridge` command `arguments` for the recipient.
    pub(crate) fn format_consumer(&self, arguments: &str) -> String {
        format!("{arguments} --genesis genesis.json --gateway {} --address {}", self.get_gateway_url(), self.recipient)
    }

    /// Starts the consumer `arguments`, and waits until it is current.
    pub(crate) fn start_consumer(&self, arguments: &str, output_name: &str) -> Process {
        let process = self.workspace.spawn_command(&self.format_consumer(arguments), output_name);
        self.workspace.wait_for_event(output_name, "current");
        process
    }

    pub(crate) fn run_transfer(&self, arguments: &str) -> Value {
        self.workspace.run_command(&self.format_transfer_through(&self.get_gateway_url(), arguments)).remove(0)
    }

    #[track_caller]
    pub(crate) fn assert_refused(&self, arguments: &str, expected_text: &str) {
        let (exit_code, error) =
            self.workspace.run_until_error(&self.format_transfer_through(&self.get_gateway_url(), arguments));
        assert!(exit_code != 4 && error["error"].as_str().unwrap().contains(expected_text), "{exit_code}: {error}");
    }

    /// Runs a transfer that ends as `unknown`, and whose transactions never reach a gateway.
    pub(crate) fn lose_transfer(&self, arguments: &str) {
        let proxy = self.start_proxy(ProxyFault::LostSubmissions);
        let command = self.format_transfer_through(&proxy.url, &format!("{arguments} --validity-s 2 --timeout-s 1"));
        let error = self.workspace.run_failing_command(&command);
        assert!(error.contains("no proven outcome"), "{error}");
        std::thread::sleep(std::time::Duration::from_secs(3));
        self.fetch_balance();
    }

    /// Starts a transfer that cannot get its receipts, and waits until the recipient has `expected_balance`.
    pub(crate) fn start_blind_transfer(&self, arguments: &str, expected_balance: &str) -> (Process, FaultyProxy) {
        let proxy = self.start_proxy(ProxyFault::LostReceipts);
        let process = self.workspace.spawn_command(&self.format_transfer_through(&proxy.url, arguments), "blind.out");
        wait_until("the transfer has executed", || self.fetch_balance() == expected_balance);
        (process, proxy)
    }

    /// Writes a payment file with a row to the recipient for each amount and reference.
    pub(crate) fn write_payroll(&self, file_name: &str, rows: &[(&str, &str)]) {
        let rows = rows.iter().map(|(amount, reference)| format!("{},{amount},{reference}\n", self.recipient));
        self.workspace.write_file(file_name, format!("recipient,amount,reference\n{}", rows.collect::<String>()));
    }

    pub(crate) fn copy_file(&self, source_name: &str, destination_name: &str) {
        std::fs::copy(self.workspace.get_path(source_name), self.workspace.get_path(destination_name)).unwrap();
    }

    /// Returns the recipient's proven USD balance.
    pub(crate) fn fetch_balance(&self) -> String {
        let command = format!("balance --genesis genesis.json --gateway {} {}", self.get_gateway_url(), self.recipient);
        self.workspace.run_command(&command)[0]["balances"][0]["value"].as_str().unwrap_or("0").into()
    }
}
