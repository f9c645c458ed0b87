//! The assignment of a lane to a bridge's store, and the accidents with a store that must not repeat a payout.

use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::sender::Sender;
use crate::store_id::read_store_id;
use crate::workspace::{Workspace, wait_until};

/// The lane on which a bridge's account receives the base unit for its assignments.
pub(crate) const FUNDING_LANE: u8 = 9;

/// Waits until the running bridge with `output_name` has printed the ID of its store, and returns that ID.
pub(crate) fn wait_for_store_id(workspace: &Workspace, output_name: &str) -> String {
    workspace.wait_for_event(output_name, "unassigned");
    workspace.read_output(output_name).iter().find_map(|line| line["store_id"].as_str()).unwrap().to_owned()
}

impl Cluster {
    /// Assigns lane 0 of the account `account_index` to the store `store_id`.
    pub(crate) fn assign_lane(&self, account_index: usize, store_id: &str) {
        let chain = self.format_chain_arguments();
        let key = format!("devnet/keys/account-{account_index}.key");
        self.workspace.run_command(&format!("lane assign {chain} --key {key} --asset USD --store {store_id}"));
    }

    /// Creates the store of the command `bridge` of the account `account_index`, and assigns lane 0 to it.
    pub(crate) fn create_bridge(&self, account_index: usize, bridge: &str) {
        self.assign_lane(account_index, &read_store_id(self.workspace.build_command(bridge)));
    }
}

impl Sender {
    /// Assigns lane 0 of the recipient to the store `store_id`. The assignment is that lane's next payment.
    pub(crate) fn assign_lane(&self, store_id: &str) {
        if self.fetch_balance() == "0" {
            self.run_transfer(&format!("--to TO --amount 1 --lane {FUNDING_LANE}"));
        }
        let arguments = format!("lane assign --key recipient.key --asset USD --store {store_id}");
        self.workspace.run_command(&self.format_command(&arguments));
    }

    fn read_store_id(&self, arguments: &str) -> String {
        read_store_id(self.workspace.build_command(&self.format_consumer(&format!("bridge {arguments}"))))
    }

    /// Creates the store of the recipient's bridge with `arguments`, and assigns lane 0 to it.
    pub(crate) fn create_bridge(&self, arguments: &str) {
        self.assign_lane(&self.read_store_id(arguments));
    }

    fn send_payout(&self, amount: u64) {
        self.run_transfer(&format!("--to TO --amount {amount} --partner-address A"));
    }

    /// Runs the bridge with `arguments`, and returns the sequence numbers that it pays.
    fn run_bridge(&self, arguments: &str) -> Vec<u64> {
        list_payouts(&self.workspace.run_command(&self.format_consumer(&format!("bridge {arguments}"))))
    }

    fn read_partner_balance(&self, database_name: &str) -> Value {
        let command = format!("payments --genesis genesis.json --state {database_name} --partner-balances");
        self.workspace.run_command(&command).pop().map_or(Value::Null, |mut line| line["amount"].take())
    }
}

fn list_payouts(lines: &[Value]) -> Vec<u64> {
    lines.iter().filter(|line| line["event"] == "paid").map(|line| line["sequence"].as_u64().unwrap()).collect()
}

/// Starts a bridge on `partner.db`, pays it 5 USD as payment 2, and kills it after the payout.
pub(crate) fn create_used_bridge() -> Sender {
    let sender = Sender::create();
    let _bridge = sender.workspace.spawn_command(&sender.format_consumer("bridge --state partner.db"), "bridge.out");
    sender.assign_lane(&wait_for_store_id(&sender.workspace, "bridge.out"));
    sender.send_payout(5);
    sender.workspace.wait_for_event("bridge.out", "paid");
    sender
}

#[test]
fn mistyped_or_lost_database_pays_nothing_until_the_lane_is_assigned_to_it() {
    let sender = create_used_bridge();
    sender.read_store_id("--state mistyped.db");
    std::fs::remove_file(sender.workspace.get_path("partner.db")).unwrap();
    sender.send_payout(6);
    sender.read_store_id("--state partner.db --adopt --first-sequence 1");
    sender.create_bridge("--state partner.db --adopt --first-sequence 3");
    sender.send_payout(7);
    assert_eq!(sender.run_bridge("--state partner.db --until-sequence 5"), [3, 5]);
    let lines = sender.workspace.run_command("payments --genesis genesis.json --state partner.db");
    assert_eq!(lines[0], json!({ "event": "skipped", "first_sequence": 1, "last_sequence": 2 }));
}

#[test]
fn restored_database_needs_no_flag_and_has_each_payout_once() {
    let sender = create_used_bridge();
    sender.copy_file("partner.db", "backup.db");
    sender.send_payout(6);
    for _ in 0..2 {
        assert_eq!(sender.run_bridge("--state partner.db --until-sequence 3"), [3]);
        assert_eq!(sender.read_partner_balance("partner.db"), "11.00");
        sender.copy_file("backup.db", "partner.db");
    }
}

#[test]
fn replaced_bridge_that_keeps_running_stops_at_the_assignment_and_after_its_rollback() {
    let sender = create_used_bridge();
    sender.copy_file("partner.db", "backup.db");
    let mut previous_bridge = sender.start_consumer("bridge --state partner.db", "previous.out");
    let command = sender.format_consumer("bridge --state successor.db --first-sequence 3");
    assert!(sender.workspace.run_failing_command(&command).contains("remove --first-sequence"));
    let store_id = sender.read_store_id("--state successor.db");
    sender.send_payout(6);
    sender.assign_lane(&store_id);
    sender.send_payout(7);
    wait_until("the previous bridge has exited", || previous_bridge.poll_success() == Some(false));
    assert_eq!(list_payouts(&sender.workspace.read_output("previous.out")), [3]);
    assert_eq!(sender.run_bridge("--state successor.db --until-sequence 5"), [5]);
    for name in ["partner.db", "backup.db"] {
        let command = sender.format_consumer(&format!("bridge --state {name} --until-sequence 5"));
        assert!(sender.workspace.run_failing_command(&command).contains("has assigned this lane to another store"));
        assert_eq!(sender.read_partner_balance(name), "11.00");
    }
}

#[test]
fn bridge_of_a_stranger_neither_pays_nor_blocks_the_first_start() {
    let sender = Sender::create();
    sender.read_store_id("--state stranger.db --adopt --first-sequence 1");
    sender.create_bridge("--state partner.db");
    sender.send_payout(5);
    assert_eq!(sender.run_bridge("--state partner.db --until-sequence 2"), [2]);
    sender.read_store_id("--state stranger.db");
}

#[test]
fn mistyped_store_id_is_not_assigned() {
    let sender = Sender::create();
    let store_id = sender.read_store_id("--state partner.db");
    for index in [0, store_id.len() - 1] {
        let mut mistyped_id = store_id.clone();
        mistyped_id.replace_range(index..=index, if store_id.as_bytes()[index] == b'0' { "1" } else { "0" });
        let arguments = sender.format_command(&format!("lane assign --key recipient.key --store {mistyped_id}"));
        let output = sender.workspace.build_command(&arguments).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("checksum is wrong"), "{output:?}");
    }
}

#[test]
fn bridge_needs_no_state_directory() {
    let sender = create_used_bridge();
    // A directory below a regular file is not writable for root either.
    sender.workspace.write_file("volume", "");
    sender.send_payout(6);
    let mut command =
        sender.workspace.build_command(&sender.format_consumer("bridge --state partner.db --until-sequence 3"));
    let output = command.env("XDG_STATE_HOME", sender.workspace.get_path("volume/state")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(sender.read_partner_balance("partner.db"), "11.00");
}

/// A copy has the ID of its original, and nothing on the chain distinguishes them.
#[test]
#[should_panic(expected = "known issue: both copies have the payout")]
fn known_issue_copied_store_is_not_detected() {
    let sender = create_used_bridge();
    sender.copy_file("partner.db", "copy.db");
    sender.send_payout(6);
    let payouts =
        ["partner.db", "copy.db"].map(|name| sender.run_bridge(&format!("--state {name} --until-sequence 3")));
    assert_eq!(payouts.concat(), [3], "known issue: both copies have the payout");
}
