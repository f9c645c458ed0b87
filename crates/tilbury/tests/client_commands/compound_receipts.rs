//! What a merchant's till, webhook and statement show of compound transactions.

use serde_json::{Value, json};
use tilbury_client::{GatewayPool, get_unix_time_ms};
use tilbury_types::{
    Amount, AssetId, Compound, Genesis, IdempotencyKey, Instruction, KeyId, Lane, Leg, Reference, Transaction,
    TransactionBody, Transfer, encode,
};

use crate::sender::Sender;
use crate::webhook_receiver::{WEBHOOK_SECRET, WebhookReceiver};
use crate::workspace::wait_until;

const USD: AssetId = AssetId(1);

/// Submits `instructions` with the signatures of `key_names`, of which the first pays the fees.
fn submit_instructions(sender: &Sender, key_names: &[&str], instructions: Vec<Instruction>) {
    let genesis: Genesis = serde_json::from_slice(&sender.workspace.read_file("genesis.json")).unwrap();
    let keys: Vec<_> = key_names
        .iter()
        .map(|name| tilbury_keys::read_account_key(&sender.workspace.get_path(name)).unwrap())
        .collect();
    let (chain_id, action) = (genesis.compute_chain_id(), Compound { instructions, ..Default::default() }.into());
    let body =
        TransactionBody::new(&chain_id, keys[0].get_address(), rand::random(), get_unix_time_ms() + 120_000, action);
    let transaction = Transaction::sign_with_keys(&chain_id, &Vec::from_iter(&keys), body);
    let pool = GatewayPool::new([sender.get_gateway_url()]).unwrap();
    let refusals = tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(pool.get_gateway(0).submit_transactions([&encode(&transaction)[..]].into_iter()));
    assert_eq!(refusals.unwrap(), []);
}

fn build_transfer(recipient: &str, amount: u64, reference: Reference) -> Leg {
    Leg::Transfer(Transfer {
        recipient: recipient.parse().unwrap(),
        lane: Lane(0),
        asset: USD,
        amount: Amount(amount),
        reference,
    })
}

fn build_key(name: &str) -> IdempotencyKey {
    IdempotencyKey { id: KeyId::derive(name.as_bytes(), 0), deadline_s: (get_unix_time_ms() / 1000 + 600) as u32 }
}

#[test]
fn merchant_sees_each_leg_and_refund_once_and_the_kind_of_each_receipt_that_pays_nobody() {
    let (sender, receiver) = (Sender::create(), WebhookReceiver::start());
    let (workspace, customer, merchant) = (&sender.workspace, &sender.address, &sender.recipient);
    let legs = vec![build_transfer(merchant, 9000, Reference::None); 2];
    submit_instructions(
        &sender,
        &["payer.key"],
        vec![Instruction { owner: None, key: Some(build_key("order")), legs: legs.clone() }],
    );
    workspace.write_secret_file("secret", WEBHOOK_SECRET);
    let terminal = sender.format_consumer("terminal --state till.db --first-sequence 1");
    workspace.run_command(&format!("{terminal} --until-sequence 2 --webhook {} --webhook-secret secret", receiver.url));
    let payments = receiver.read_state().1;
    assert_eq!(payments.len(), 2);

    let reference = Reference::Refund(serde_json::from_value(payments[0]["id"].clone()).unwrap());
    let build_instruction = |name, leg| Instruction { owner: None, key: Some(build_key(name)), legs: vec![leg] };
    let instructions = vec![
        build_instruction("refund-1", build_transfer(customer, 1000, reference.clone())),
        build_instruction("refund-1", build_transfer(customer, 1000, reference.clone())),
        build_instruction("refund-2", build_transfer(customer, 250, reference)),
        build_instruction("payroll", Leg::Cancel { fee_asset: USD }),
        Instruction { owner: Some(customer.parse().unwrap()), ..build_instruction("sponsored", legs[0].clone()) },
    ];
    submit_instructions(&sender, &["recipient.key", "payer.key"], instructions);
    let _terminal = workspace.spawn_command(&terminal, "till.out");
    let read_first_record = || workspace.run_command("payments --genesis genesis.json --state till.db").remove(0);
    wait_until("the till has found the refunds", || read_first_record()["refund_amount"] == "12.50");
    assert_eq!(read_first_record()["refunds"][1]["amount"], "2.50");

    let url = sender.get_gateway_url();
    let summary = workspace
        .run_command(&format!("statement --genesis genesis.json --gateway {url} {merchant} --output out.json"));
    assert_eq!(summary[0]["assets"][0]["status"], "reconciled");
    let statement: Value = serde_json::from_slice(&workspace.read_file("out.json")).unwrap();
    let entries = statement["entries"].as_array().unwrap().iter().filter(|entry| entry["kind"] != "incoming");
    let rows: Value =
        entries.map(|entry| json!([entry["kind"], entry["amount"], entry["counterparty"], entry["result"]])).collect();
    let expected_rows = json!([
        ["outgoing", "-10.00", customer, "success"],
        ["refused", "0.00", customer, "key_used"],
        ["outgoing", "-2.50", customer, "success"],
        ["cancelled", "0.00", null, "cancelled"],
        ["sponsored", "0.00", customer, "sponsored"],
    ]);
    assert_eq!(rows, expected_rows);
}
