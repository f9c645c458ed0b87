//! Delivery of a consumer's payments to a webhook.

use crate::assignments::wait_for_store_id;
use crate::cluster::Cluster;
use crate::faulty_proxy::{FaultyProxy, ProxyFault};
use crate::webhook_receiver::{WEBHOOK_SECRET, WebhookReceiver};
use crate::workspace::{Process, wait_until};

#[test]
fn failing_receiver_acts_on_each_payment_once_and_in_order_across_a_crash() {
    let (cluster, receiver) = (Cluster::start(100_000), WebhookReceiver::start());
    let (workspace, chain, address) = (&cluster.workspace, cluster.format_chain_arguments(), cluster.get_address(2));
    let rows: String = (1..=12).map(|amount| format!("{address},{amount},account-{amount}\n")).collect();
    workspace.write_file("rows.csv", format!("recipient,amount,partner_address\n{rows}"));
    let bridge = format!(
        "bridge {chain} --state bridge.db --address {address} --webhook {} --webhook-secret secret",
        receiver.url
    );
    workspace.write_secret_file("secret", "c2hvcnQ=");
    assert!(workspace.run_failing_command(&bridge).contains("at least 24 bytes"));
    workspace.write_secret_file("secret", WEBHOOK_SECRET);

    let process = workspace.spawn_command(&bridge, "bridge.out");
    cluster.assign_lane(2, &wait_for_store_id(workspace, "bridge.out"));
    workspace.run_command(&format!("transfer {chain} --key payer.key --asset USD --file rows.csv"));
    wait_until("three payments are delivered", || receiver.read_state().1.len() >= 3);
    drop(process);
    workspace.run_command(&format!("{bridge} --until-sequence 13"));
    let (request_count, payments) = receiver.read_state();
    let mut records = workspace.run_command("payments --genesis genesis.json --state bridge.db");
    records.retain(|record| record["sequence"].is_u64());
    assert_eq!((payments.len(), payments), (13, records));

    workspace.run_command(&format!("{bridge} --until-current"));
    assert_eq!(receiver.read_state().0, request_count);
}

#[test]
fn webhook_sends_a_new_asset_in_its_own_unit_despite_a_hangup_and_a_closed_standard_error() {
    let (cluster, receiver) = (Cluster::start(100_000), WebhookReceiver::start());
    let (workspace, chain, address) = (&cluster.workspace, cluster.format_chain_arguments(), cluster.get_address(2));
    workspace.run_command(&format!("governance {chain} --export-assets old.assets"));
    workspace.write_secret_file("secret", WEBHOOK_SECRET);
    let proxy = FaultyProxy::start(chain.rsplit([' ', ',']).next().unwrap(), ProxyFault::LostGovernance);
    let mut command = workspace.build_command(&format!(
        "terminal --genesis genesis.json --gateway {} --state till.db --address {address} --assets old.assets \
         --webhook {} --webhook-secret secret",
        proxy.url, receiver.url
    ));
    command.env("XDG_STATE_HOME", workspace.get_path("till-state")).stderr(std::io::pipe().unwrap().1);
    let mut terminal =
        Process(command.stdout(std::fs::File::create(workspace.get_path("till.out")).unwrap()).spawn().unwrap());
    workspace.wait_for_consumer("till.out");
    assert!(
        std::process::Command::new("sh")
            .args(["-c", &format!("kill -HUP {}", terminal.0.id())])
            .status()
            .unwrap()
            .success()
    );

    let asset =
        format!("--code EUR --decimals 2 --fee 0.01 --account-price 0 --issuer {}", cluster.generate_key("issuer.key"));
    workspace.run_command(&format!("authority add-asset {chain} --key devnet/keys/authority.key {asset}"));
    workspace.run_command(&format!("issuer mint {chain} --key issuer.key --asset EUR --amount 20"));
    workspace.run_command(&format!("transfer {chain} --key issuer.key --asset EUR --to {address} --amount 12.50"));
    wait_until("the payment is parked", || workspace.read_output("till.out").iter().any(|it| it["event"] == "parked"));
    // One request for the assets is retried for 5 s.
    std::thread::sleep(std::time::Duration::from_secs(9));
    assert_eq!(receiver.read_state().0, 0);
    proxy.end_fault();
    wait_until("the payment is delivered", || {
        assert_eq!(terminal.poll_success(), None);
        !receiver.read_state().1.is_empty()
    });
    let payment = receiver.read_state().1.remove(0);
    assert_eq!([&payment["amount"], &payment["asset"]], ["12.50", "EUR"]);

    workspace.write_file("invoices.csv", format!("recipient,amount,asset,reference\n{address},5,EUR,A\n"));
    let terminal =
        format!("terminal {chain} --state new.db --address {address} --assets old.assets --first-sequence 2");
    workspace.run_command(&format!("{terminal} --invoices invoices.csv --until-current"));
}
