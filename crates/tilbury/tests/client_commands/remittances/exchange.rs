//! Quotes of dealers and sponsors.

use super::*;
use crate::faulty_proxy::{FaultyProxy, ProxyFault};

#[test]
fn remittance_executes_whole_and_once_per_order() {
    let corridor @ Corridor { cluster, issuer: dealer, alice: agent, bob } = &Corridor::start();
    let customer = cluster.get_address(1);
    let write_quote = |order: &str, options: &str| {
        corridor.run_command(&format!(
            "exchange quote --key issuer.key --customer {customer} --amount 300 --asset USD --to {bob} --reference rent \
             --payout-asset KES --commission 3 --commission-to {agent} --batch {order} {options}"
        ))
    };
    let quote = write_quote("A", "--payout-amount 38700 --output first.json");
    assert_eq!(quote["customer_pays"], json!([{ "asset": "USD", "value": "303.00" }]));
    assert_eq!(cluster.workspace.run_command("exchange show first.json --genesis genesis.json")[0], quote);
    write_quote("A", "--payout-amount 38800 --output second.json");
    write_quote("B", "--payout-amount 70000 --expires-in-s 3600 --output uncovered.json");
    let expiring_quote = write_quote("C", "--payout-amount 1 --expires-in-s 2 --output expired.json");

    let accept = "exchange accept --key payer.key --yes";
    corridor.assert_error("exchange accept --key payer.key first.json", 1, "not_confirmed");
    corridor.assert_error("exchange accept --key bob.key --yes first.json", 1, "invalid_quote");
    let content = String::from_utf8(cluster.workspace.read_file("first.json")).unwrap();
    let [amount, higher_amount] = [3_870_000u64, 9_000_000].map(|units| hex::encode(units.to_le_bytes()));
    cluster.workspace.write_file("edited.json", content.replace(&amount, &higher_amount));
    corridor.assert_error(&format!("{accept} edited.json"), 1, "invalid_quote");

    let results = std::thread::scope(|scope| {
        let run_copy = |()| scope.spawn(move || corridor.run_command(&format!("{accept} first.json")));
        [(); 2].map(run_copy).map(|thread| thread.join().unwrap())
    });
    let rerun = corridor.run_command(&format!("{accept} first.json"));
    assert_eq!([&results[0]["id"], &results[1]["id"], &rerun["id"]], [&quote["legs"][0]["id"]; 3]);
    assert_eq!(rerun["is_from_earlier_run"], true);
    let proxy = FaultyProxy::start(&cluster.devnet.list_gateway_urls()[0], ProxyFault::DeniedLegs);
    let denied_rerun =
        cluster.workspace.run_command(&format!("{accept} first.json --genesis genesis.json --gateway {}", proxy.url));
    assert_eq!(denied_rerun.last(), Some(&rerun));
    corridor.assert_error(&format!("{accept} second.json"), 1, "conflict");
    corridor.assert_error(&format!("{accept} uncovered.json"), 1, "insufficient_funds");

    let balances = [(bob, "KES"), (agent, "USD"), (dealer, "USD")].map(|(it, asset)| corridor.fetch_amounts(it, asset));
    assert_eq!(balances.map(|[balance, ..]| balance), ["38710.00", "3.00", "300.00"]);
    let expiry_ms = expiring_quote["expires_ms"].as_u64().unwrap();
    crate::workspace::wait_until("the quote has expired", || tilbury_client::get_unix_time_ms() > expiry_ms);
    corridor.assert_error(&format!("{accept} expired.json"), 1, "quote_expired");
    assert_eq!(cluster.fetch_balance(1), "999697.00");
}

#[test]
fn name_executes_once_as_an_exchange_a_hold_a_transfer_or_a_cancellation() {
    let corridor @ Corridor { alice, bob, .. } = &Corridor::start();
    let payment = format!("--to {bob} --amount 10 --asset KES");
    let format_commands = |name: &str| {
        corridor.run_command(&format!(
            "exchange sponsor --key issuer.key --customer {alice} {payment} --batch {name} --output {name}"
        ));
        [
            format!("exchange accept --key alice.key --yes {name}"),
            format!("hold create --key alice.key {payment} --expires-in-s 600 --batch {name}"),
        ]
    };
    corridor.run_command("batch cancel --key alice.key --batch A");
    format_commands("A").iter().for_each(|command| corridor.assert_error(command, 1, "cancelled"));
    for (first_index, name) in ["exchange", "hold", "transfer"].into_iter().enumerate() {
        let mut commands = Vec::from(format_commands(name));
        commands.push(format!("transfer --key alice.key {payment} --batch {name}"));
        corridor.run_command(&commands.remove(first_index));
        let expected_amounts = corridor.fetch_amounts(&corridor.alice, "KES");
        if name != "hold" {
            // The sponsored transfer is the batch's row.
            let index = usize::from(name == "exchange");
            assert_eq!(corridor.run_command(&commands.remove(index))["is_from_earlier_run"], true);
        }
        commands.iter().for_each(|command| corridor.assert_error(command, 1, "conflict"));
        let cancellation = corridor.run_command(&format!("batch cancel --key alice.key --batch {name}"));
        assert_eq!(cancellation["paid_non_refund_count"], 1, "{name}");
        assert_eq!(corridor.fetch_amounts(&corridor.alice, "KES")[1], expected_amounts[1]);
    }
}

#[test]
fn sponsor_lets_a_customer_spend_a_whole_balance() {
    let corridor @ Corridor { cluster, alice, bob, .. } = &Corridor::start();
    let (recipient, deadline) =
        (cluster.generate_key("new.key"), jiff::Timestamp::now() + jiff::SignedDuration::from_hours(2));
    let sponsor =
        format!("exchange sponsor --customer {alice} --amount 1000 --asset KES --to {recipient} --output quote.json");
    let accept = "exchange accept --key alice.key --yes quote.json";

    // This sponsor can pay the fee and the name's price, but not the recipient's account price.
    corridor.run_command(&format!("transfer --key bob.key --asset KES --amount 5 --to {}", corridor.issuer));
    corridor.run_command(&format!("{sponsor} --key bob.key --batch A"));
    for _ in 0..2 {
        corridor.assert_error(accept, 3, "failed");
    }
    corridor.run_command(&format!("{sponsor} --key issuer.key --batch B --expires-in-s 3600 --deadline {deadline}"));
    for is_from_earlier_run in [false, true] {
        let options = format!("--deadline {deadline}");
        assert_eq!(corridor.run_command(&format!("{accept} {options}"))["is_from_earlier_run"], is_from_earlier_run);
    }
    let balances = [alice, &recipient, bob].map(|address| corridor.fetch_amounts(address, "KES"));
    assert_eq!(balances.map(|[balance, ..]| balance), ["0.00", "1000.00", "1.00"]);
}
