//! Statements whose receipts have no amount, or are pruned.

use serde_json::{Value, json};

use crate::network::Network;
use crate::workspace::{Workspace, wait_until};

#[test]
fn staking_action_and_pruned_receipt_leave_the_opening_balance_unknown() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", "");
    network.gateway.set_config("gateway = { receipt_retention_s = 20, segment_bytes = 1024 }");
    network.start_nodes();
    let (chain, validator) = (network.format_chain_arguments(), &network.validators[0]);
    network.pay_merchant("1");
    network.run_staking_command(validator, "bond --amount 1");
    workspace.run_command(&format!("statement {chain} {} --output owner.json", validator.show_key("owner.key")));
    let statement: Value = serde_json::from_slice(&workspace.read_file("owner.json")).unwrap();
    // Rewards can precede the bond.
    let mut entries = statement["entries"].as_array().unwrap().iter().filter(|entry| entry["kind"] != "incoming");
    let (entry, asset) = (entries.next().unwrap(), &statement["summary"]["assets"][0]);
    let fields = json!([entry["kind"], entry["amount"], asset["opening_balance"], asset["status"]]);
    assert_eq!(fields, json!(["staking", null, null, "difference"]));
    assert_eq!(asset["closing_balance"], asset["current_balance"]);

    let command = format!("statement {chain} {} --output merchant.csv", network.merchant);
    let fetch_exit_code = || workspace.build_command(&command).output().unwrap().status.code();
    wait_until("the statement is incomplete", || fetch_exit_code() == Some(3));
    let text = String::from_utf8(workspace.read_file("merchant.csv")).unwrap();
    for expected_row_end in [
        ",opening_balance,USD,,,,,,,incomplete,,,unknown,,",
        ",closing_balance,USD,,,,,,,incomplete,,,1.00,,",
        ",missing,,,,,,,receipts 1 to 1 of lane 0 are pruned,incomplete,,,,,",
    ] {
        assert!(text.lines().any(|row| row.ends_with(expected_row_end)), "{text}");
    }
}
