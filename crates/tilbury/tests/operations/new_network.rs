//! From key generation to a payout, on a production genesis.

use std::fmt::Write;
use std::time::SystemTime;

use serde_json::json;

use crate::network::{Network, generate_account};
use crate::node::Node;
use crate::store_id::read_store_id;
use crate::workspace::{Workspace, wait_until};

const TERMINAL_ROW_COUNT: usize = 49_000;
const BRIDGE_ROW_COUNT: usize = 1_000;

#[test]
fn operators_start_a_chain_that_elects_a_newcomer_and_pays_a_payroll() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 4, "");
    let assembled = network.assemble_genesis();
    let verified = workspace.run_command("genesis verify --genesis genesis.json --allocations allocations.bin");
    assert_eq!(verified, [assembled]);
    network.start_nodes();
    let chain = network.format_chain_arguments();

    network.spare.run_command("node --init");
    network.spare.start_process();
    let (newcomer, owner) = (&network.spare, network.spare.show_key("owner.key"));
    let keys = "--vote-key spare/vote.key --network-key spare/network.key";
    let register = format!("register {keys} --address {}", newcomer.get_peer_address());
    let error = workspace.run_failing_command(&network.format_staking_command(newcomer, &register));
    assert!(error.ends_with(": not_admitted"), "{error}");
    workspace.run_command(&format!("staking admit --owner {owner} {chain} --key authority.key"));
    network.run_staking_command(newcomer, &register);
    network.run_staking_command(newcomer, "bond --amount 1100");
    network.wait_for_balance(&owner, "TIL", "899.97", "");
    newcomer.wait_for_status("is seated", |status| status.seat.is_some());
    wait_until("the newcomer has voted", || newcomer.fetch_metric("tilbury_votes_total") > 0.0);
    assert_eq!(newcomer.fetch_admin_page("/ready"), Some((200, "ready\n".into())));
    assert_eq!(network.fetch_candidate(newcomer)["bonded_stake"], "1100.00");

    let (merchant, bridge) = (&network.merchant, generate_account(&workspace, "bridge.key"));
    let mut payroll = String::from("recipient,amount,asset,reference,partner_address\n");
    (0..TERMINAL_ROW_COUNT).for_each(|index| writeln!(payroll, "{merchant},1.25,USD,INV-{index},").unwrap());
    (0..BRIDGE_ROW_COUNT).for_each(|_| writeln!(payroll, "{bridge},2.50,USD,,DE-1").unwrap());
    workspace.write_file("payroll.csv", payroll);
    let terminal = format!("terminal {chain} --state till.db --address {merchant} --invoices payroll.csv");
    let mut terminal =
        workspace.spawn_command(&format!("{terminal} --until-sequence {TERMINAL_ROW_COUNT}"), "till.out");
    workspace.wait_for_consumer("till.out");
    let summary = workspace.run_command(&format!("transfer {chain} --key payer.key --file payroll.csv")).pop().unwrap();
    assert_eq!(summary["paid_count"], TERMINAL_ROW_COUNT + BRIDGE_ROW_COUNT);
    wait_until("the terminal has exited", || terminal.poll_success().is_some());
    assert_eq!(terminal.poll_success(), Some(true));
    let records = workspace.read_output("till.out").into_iter().filter(|line| line["event"] == "recorded");
    assert!(records.map(|line| line["sequence"].as_u64().unwrap()).eq(1..=TERMINAL_ROW_COUNT as u64));
    let payout = format!("bridge {chain} --state partner.db --address {bridge} --adopt --first-sequence 1");
    let store_id = read_store_id(workspace.build_command(&payout));
    workspace.run_command(&format!("lane assign {chain} --key bridge.key --asset USD --store {store_id}"));
    workspace.run_command(&format!("{payout} --until-sequence {BRIDGE_ROW_COUNT}"));
    let balances = workspace.run_command("payments --genesis genesis.json --state partner.db --partner-balances");
    assert_eq!(balances, [json!({ "partner_address": "DE-1", "asset": "USD", "amount": "2500.00" })]);
    network.wait_for_balance(merchant, "USD", "61250.00", "");

    for node in network.validators.iter_mut().chain([&mut network.gateway, &mut network.spare]) {
        node.stop_process();
    }
}

#[test]
fn ceremony_refuses_unworkable_parameters_and_edits_after_signing() {
    let workspace = Workspace::create();
    let network = Network::prepare_ceremony(&workspace, 4, "");
    let chain_id = network.assemble_genesis()["chain_id"].clone();
    let summary =
        workspace.run_command("genesis verify --genesis genesis.json --allocations allocations.bin").remove(0);
    assert_eq!([&summary["assets"][1]["code"], &summary["assets"][1]["supply"]], ["USD", "1000000.00"]);
    assert_eq!(summary["assets"][0]["fee"], "0.01");
    assert_eq!(summary["authority"], summary["assets"][0]["issuer"]);
    assert_eq!(summary["parameters"]["slot_duration_ms"], 250);
    let assemble = "genesis assemble --ceremony ceremony.toml --output-directory other";
    let reversed = format!("{assemble} validator-3.json validator-2.json validator-1.json validator-0.json");
    assert_eq!(workspace.run_command(&reversed)[0]["chain_id"], chain_id);
    let error = workspace.run_failing_command(&format!("{reversed} validator-0.json"));
    assert!(error.ends_with("repeats the owner, vote key or network key of another validator"), "{error}");

    let edit_file = |file_name, old: &str, new: &str| {
        workspace.write_file(file_name, String::from_utf8(workspace.read_file(file_name)).unwrap().replace(old, new));
    };
    edit_file("genesis.json", "\"epoch_length\": 16", "\"epoch_length\": 17");
    let error = workspace.run_failing_command("genesis verify --genesis genesis.json --allocations allocations.bin");
    assert!(error.starts_with("ceremony_id is "), "{error}");
    edit_file("balances.csv", "USD,1000000", "USD,2000000");
    assert!(workspace.run_failing_command(&reversed).ends_with("is not valid for this ceremony"));
    edit_file("ceremony.toml", "switch_delay = 4", "switch_delay = 13");
    let error = workspace.run_failing_command(&reversed);
    assert!(error.starts_with("ceremony.toml: switch_delay is 13, but must be from 2 to 12: "), "{error}");
    edit_file("ceremony.toml", summary["network_name"].as_str().unwrap(), "");
    assert_eq!(workspace.run_failing_command(&reversed), "ceremony.toml: network_name is empty");
}

#[test]
fn operators_start_a_new_chain_from_the_exported_state() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "storage.snapshot_interval_blocks = 8");
    network.pay_merchant("12.50");
    let height = network.gateway.wait_for_blocks(12).finalized.height;
    let format_export = |name: &str, height: u64| {
        format!("genesis export --config {name}/node.toml --height {height} --output {name}.bin")
    };
    assert!(workspace.run_failing_command(&format_export("gateway", height.0)).contains("lock"));
    network.validators[0].wait_for_status("has the block", |status| status.finalized.height > height);
    network.validators.iter_mut().chain([&mut network.gateway]).for_each(Node::stop_process);
    let error = workspace.run_failing_command(&format_export("gateway", 1_000_000));
    assert!(error.contains("block 1000000 is needed"), "{error}");
    let exports = ["gateway", "validator-0"].map(|name| workspace.run_command(&format_export(name, height.0)));
    assert_eq!(exports[0], exports[1]);

    let genesis_time = humantime::format_rfc3339_seconds(SystemTime::now());
    let ceremony = format!(
        "network_name = 'second'\nis_test_network = true\ngenesis_time = {genesis_time}\nexported_state_file = 'gateway.bin'\n\
         parameters = {{ seat_count = 4, slot_duration_ms = 250 }}"
    );
    workspace.write_file("ceremony.toml", ceremony);
    for node in network.validators.iter().chain([&network.gateway]) {
        std::fs::remove_dir_all(node.get_path("data")).unwrap();
    }
    let old_files = ["genesis.json", "allocations.bin"].map(|name| (name, workspace.read_file(name)));
    let assembled = network.assemble_genesis();
    for (name, bytes) in old_files {
        assert_eq!(workspace.read_file(&format!("{name}.replaced-1")), bytes);
    }
    assert_ne!(assembled["chain_id"], exports[0][0]["chain_id"]);
    assert_eq!(assembled["assets"][1]["supply"], "1000000.00");
    network.start_nodes();
    let (chain, merchant) = (network.format_chain_arguments(), &network.merchant);
    let payment = format!("--key payer.key --to {merchant} --asset USD --amount 1.00");
    workspace.run_command(&format!("transfer {chain} {payment}"));
    network.wait_for_balance(&network.merchant, "USD", "13.50", "");
}
