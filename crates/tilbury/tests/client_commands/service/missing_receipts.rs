//! Orders that return with another deadline after the ledger has forgotten their keys.

use std::time::Duration;

use tilbury_client::{GatewayPool, find_asset};
use tilbury_light::LightClient;
use tilbury_payer::{OrderClient, PayerConfig};
use tilbury_types::{Amount, Lane, Leg, Reference, Transfer};

use super::*;

/// Sends the payout `order` of 1.00 USD from the recipient as the service does, and returns its result or its error's code.
/// The client's timeouts are so long that every running gateway of `gateway_urls` answers within them.
async fn send_payout(sender: &Sender, gateway_urls: [&str; 2]) -> String {
    let genesis = serde_json::from_slice(&sender.workspace.read_file("genesis.json")).unwrap();
    let (pool, light_client) = (GatewayPool::new(gateway_urls).unwrap(), LightClient::from_genesis(&genesis).unwrap());
    let signer = tilbury_keys::read_account_key(&sender.workspace.get_path("recipient.key")).unwrap().into();
    let mut config = PayerConfig::default();
    config.query.response_timeout = Duration::from_secs(600);
    let (client, driver) = OrderClient::connect(pool, light_client, signer, config).await.unwrap();
    let (recipient, asset) = (sender.address.parse().unwrap(), find_asset(&genesis.assets, "USD").unwrap());
    let transfer = Transfer { recipient, lane: Lane(0), asset, amount: Amount(100), reference: Reference::None };
    let deadline_s = (get_unix_time_ms() / 1000 + 600) as u32;
    tokio::select! {
        result = client.execute_named_order("order", deadline_s, Leg::Transfer(transfer)) => {
            result.map_or_else(|error| error.get_code().into(), |it| it.receipt.code.to_string())
        }
        error = driver => panic!("{error}"),
    }
}

#[test]
fn order_and_refund_are_not_repeated_if_only_a_slower_search_finds_their_receipts() {
    let sender = Sender::create();
    let id = sender.run_transfer("--to TO --amount 100")["id"].as_str().unwrap().to_owned();
    sender.run_transfer("--to TO --amount 1000");
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "--key recipient.key");
    let send_orders = |replica: &Replica, deadline: &str| {
        let payout = json!({ "to": sender.address, "amount": "1", "asset": "USD", "deadline": deadline });
        let refund = json!({ "amount": "80", "deadline": deadline });
        [("/v1/payouts/order".into(), payout), (format!("/v1/receipts/{id}/refunds/1"), refund)]
            .map(|(path, body)| replica.start_request(Method::PUT, &path, TOKEN, body.to_string()))
            .map(|request| summarize_response(replica.runtime.block_on(request).unwrap()))
    };
    // The ledger keeps a key until the next whole minute.
    let deadline_s = (get_unix_time_ms() / 1000 + 30).next_multiple_of(60);
    assert_eq!(
        send_orders(&replica, &jiff::Timestamp::from_second(deadline_s as i64).unwrap().to_string()),
        ["200 paid"; 2]
    );
    wait_until("the keys have expired", || {
        replica.fetch_json("/v1/status").1["finalized_timestamp_ms"].as_u64() > Some((deadline_s + 2) * 1000)
    });

    let (proxy, deadline) = (sender.start_proxy(ProxyFault::ArchivedKeys), format_deadline(600));
    assert_eq!(
        send_orders(&Replica::start(&sender, &proxy.url, "--key recipient.key"), &deadline),
        ["409 conflict"; 2]
    );
    let proxy = sender.start_proxy(ProxyFault::PrunedKeys);
    let replica =
        Replica::start(&sender, &format!("{},{}", proxy.url, sender.get_gateway_url()), "--key recipient.key");
    assert_eq!(send_orders(&replica, &deadline), ["409 conflict"; 2]);
    let replica = Replica::start(&sender, &proxy.url, "--key recipient.key");
    for (number, amount, expected) in
        [(1, "80", "409 conflict"), (2, "21", "422 invalid_refund"), (2, "20", "200 paid")]
    {
        let refund = json!({ "amount": amount, "deadline": deadline });
        assert_eq!(
            summarize_response(replica.put_json(&format!("/v1/receipts/{id}/refunds/{number}"), &refund)),
            expected
        );
    }

    let proxy = sender.start_proxy(ProxyFault::DeniedKeys);
    let urls = format!("{},{}", proxy.url, sender.get_gateway_url());
    let replica = Replica::start(&sender, &urls, "--key recipient.key");
    assert_eq!(summarize_response(replica.fetch_json("/v1/payouts/order")), "200 paid");
    assert_eq!(replica.runtime.block_on(send_payout(&sender, [&proxy.url, &sender.get_gateway_url()])), "conflict");
    assert_eq!(sender.fetch_balance(), "999.00");
}

#[test]
fn command_repeats_no_order_that_only_its_first_gateway_denies() {
    let (sender, deadline_s) = (Sender::create(), (get_unix_time_ms() / 1000 + 40).next_multiple_of(60));
    let order = "--to TO --amount 100 --batch order --deadline";
    // The command reads the account's first and latest receipts in any case.
    sender.run_transfer("--to TO --amount 7 --batch first");
    sender.run_transfer(&format!("{order} {}", jiff::Timestamp::from_second(deadline_s as i64).unwrap()));
    let references = Vec::from_iter((0..1500).map(|index| format!("row-{index}")));
    sender.write_payroll("rows.csv", &Vec::from_iter(references.iter().map(|reference| ("1", &reference[..]))));
    sender.workspace.run_command(&sender.format_transfer_through(&sender.get_gateway_url(), "--file rows.csv"));
    wait_until("the key has expired", || get_unix_time_ms() > (deadline_s + 4) * 1000);

    let proxy = sender.start_proxy(ProxyFault::DeniedKeys);
    let (urls, deadline) = (format!("{},{}", proxy.url, sender.get_gateway_url()), format_deadline(600));
    let command = sender.format_transfer_through(&urls, &format!("{order} {deadline} --journal other"));
    sender.workspace.build_command(&command).output().unwrap();
    assert_eq!(sender.fetch_balance(), "1607.00");
}

#[test]
fn passed_deadline_hides_no_payout_that_the_key_search_misses() {
    let sender = Sender::create();
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    let (end_time_ms, payout) = (get_unix_time_ms() + 22_000, build_payout(&sender, "1", &format_deadline(20)));
    assert_eq!(summarize_response(replica.put_json("/v1/payouts/order", &payout)), "200 paid");
    wait_until("the deadline has passed", || get_unix_time_ms() > end_time_ms);
    let proxy = sender.start_proxy(ProxyFault::PrunedKeys);
    let replica = Replica::start(&sender, &proxy.url, "");
    assert_eq!(summarize_response(replica.put_json("/v1/payouts/order", &payout)), "200 paid");
    assert_eq!(summarize_response(replica.put_json("/v1/payouts/other", &payout)), "410 deadline_passed");
}

#[test]
fn expiry_of_a_hold_hides_no_placement_that_the_key_search_misses() {
    let sender = Sender::create();
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    let (end_time_ms, mut hold) = (get_unix_time_ms() + 32_000, build_payout(&sender, "1", &format_deadline(600)));
    hold["expires"] = format_deadline(30).into();
    assert_eq!(summarize_response(replica.put_json("/v1/authorizations/fuel", &hold)), "200 held");
    wait_until("the hold has expired", || get_unix_time_ms() > end_time_ms);
    let proxy = sender.start_proxy(ProxyFault::PrunedKeys);
    let replica = Replica::start(&sender, &proxy.url, "");
    assert_eq!(summarize_response(replica.put_json("/v1/authorizations/fuel", &hold)), "200 expired");
    assert_eq!(summarize_response(replica.put_json("/v1/authorizations/other", &hold)), "422 invalid_expiry");
}
