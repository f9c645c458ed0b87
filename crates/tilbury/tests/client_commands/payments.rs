//! Single payments, from the payer to a terminal, the bridge and a light client.

use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::workspace::wait_until;

/// Longer than the test, so that a proof file stays in the term of the state that verifies it.
const EPOCH_LENGTH: u64 = 100_000;

fn select_fields(lines: &[Value], names: &[&str]) -> Value {
    lines.iter().map(|line| names.iter().map(|name| line[name].clone()).collect::<Value>()).collect()
}

#[test]
fn single_payments_reach_every_kind_of_verifier() {
    let cluster = Cluster::start(EPOCH_LENGTH);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    let (merchant, bridge) = (cluster.get_address(2), cluster.get_address(3));
    let transfer = format!("transfer {chain} --key payer.key --asset usd");

    let terminal =
        format!("terminal {chain} --state till.db --address {merchant} --lane 7 --finality commit --cross-check");
    let mut terminal = workspace.spawn_command(&format!("{terminal} --until-sequence 2"), "terminal.out");
    workspace.wait_for_consumer("terminal.out");
    let invoice = "invoice --genesis genesis.json --state till.db --reference INV-1 --amount 12.5 --asset USD";
    let reference = workspace.run_command(invoice).remove(0)["payment_reference"].take();
    let reference = reference.as_str().unwrap();
    let pay_invoice = format!("{transfer} --to {merchant} --lane 7 --amount 12.50 --reference {reference}");
    let first = workspace.run_command(&format!("{pay_invoice} --batch order-1 --proof payment.proof")).remove(0);
    let repeated = workspace.run_command(&format!("{pay_invoice} --batch order-1")).remove(0);
    assert_eq!((&repeated["id"], &repeated["is_from_earlier_run"]), (&first["id"], &json!(true)));
    let second = workspace.run_command(&format!("{pay_invoice} --finality commit")).remove(0);
    wait_until("the terminal has exited", || terminal.poll_success() == Some(true));
    let records = workspace.run_command("payments --genesis genesis.json --state till.db");
    let expected_records = json!([
        ["released", first["id"], first["height"], "12.50", null],
        ["parked", second["id"], second["height"], "12.50", "invoice_already_paid"],
    ]);
    assert_eq!(select_fields(&records, &["event", "id", "height", "amount", "reason"]), expected_records);

    workspace.run_command("light init --state light.state --genesis genesis.json");
    let verified =
        workspace.run_command("light verify --state light.state --genesis genesis.json payment.proof").remove(0);
    assert_eq!((&verified["receipts"][0]["id"], &verified["height"]), (&first["id"], &first["height"]));
    let mut proof = workspace.read_file("payment.proof");
    proof[20] ^= 1;
    workspace.write_file("forged.proof", proof);
    assert!(
        workspace
            .run_failing_command("light verify --state light.state forged.proof")
            .starts_with("the proof is invalid")
    );
    let gateways = cluster.format_gateway_arguments();
    let synced = workspace.run_command(&format!("light sync --state light.state {gateways} --cross-check")).remove(0);
    assert!(synced["finalized_height"].as_u64() >= verified["height"].as_u64());

    let overdraft = format!("{transfer} --state light.state --to {bridge} --amount 2000000");
    assert!(workspace.run_failing_command(&overdraft).starts_with("insufficient_funds: "));
    let error = workspace.run_failing_command(&format!("{overdraft} --skip-balance-check"));
    assert!(error.ends_with("failed with insufficient_funds"), "{error}");

    let payout =
        workspace.run_command(&format!("{transfer} --to {bridge} --amount 5 --partner-address DE-1")).remove(0);
    let id = payout["id"].as_str().unwrap();
    workspace.run_command(&format!("light fetch-proof --state light.state {gateways} --output payout.proof {id}"));
    let bridge = format!("bridge {chain} --state partner.db --address {bridge} --adopt --first-sequence 1");
    cluster.create_bridge(3, &bridge);
    workspace.run_command(&format!("{bridge} --until-sequence 1"));
    let balances = workspace.run_command("payments --genesis genesis.json --state partner.db --partner-balances");
    assert_eq!(balances, [json!({ "partner_address": "DE-1", "asset": "USD", "amount": "5.00" })]);
    assert_eq!(cluster.fetch_balance(1), "999970.00");
}
