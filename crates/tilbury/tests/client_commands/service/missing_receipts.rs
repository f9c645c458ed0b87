//! Retries at gateways that do not serve the receipts of their keys.

use super::*;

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
    assert_eq!(send_orders(&replica, &format_deadline(60)), ["200 paid"; 2]);
    // A replica's subscription starts after the latest state, which must therefore include both orders.
    assert_eq!(sender.fetch_balance(), "1019.00");

    let (proxy, deadline) = (sender.start_proxy(ProxyFault::ArchivedKeys), format_deadline(600));
    assert_eq!(send_orders(&Replica::start(&sender, &proxy.url, "--key recipient.key"), &deadline), ["200 paid"; 2]);
    for fault in [ProxyFault::PrunedKeys, ProxyFault::DeniedKeys] {
        let proxy = sender.start_proxy(fault);
        let replica = Replica::start(&sender, &proxy.url, "--key recipient.key");
        assert_eq!(send_orders(&replica, &deadline), ["503 missing_receipts"; 2]);
        let replica =
            Replica::start(&sender, &format!("{},{}", proxy.url, sender.get_gateway_url()), "--key recipient.key");
        assert_eq!(send_orders(&replica, &deadline), ["200 paid"; 2]);
        assert_eq!(summarize_response(replica.fetch_json("/v1/payouts/order")), "200 paid");
    }
    for (number, amount, expected) in
        [(1, "79", "409 conflict"), (2, "21", "422 invalid_refund"), (2, "20", "200 paid")]
    {
        let refund = json!({ "amount": amount });
        assert_eq!(
            summarize_response(replica.put_json(&format!("/v1/receipts/{id}/refunds/{number}"), &refund)),
            expected
        );
    }
    assert_eq!(sender.fetch_balance(), "999.00");
}

#[test]
fn command_repeats_no_order_that_its_gateways_deny() {
    let sender = Sender::create();
    let order = "--to TO --amount 100 --batch order --deadline";
    sender.run_transfer(&format!("{order} {}", format_deadline(60)));
    // A retry's subscription starts after the latest state, which must therefore include the payment.
    assert_eq!(sender.fetch_balance(), "100.00");
    let proxy = sender.start_proxy(ProxyFault::DeniedKeys);
    let format_retry = |urls: &str| sender.format_transfer_through(urls, &format!("{order} {}", format_deadline(600)));
    let (exit_code, error) = sender.workspace.run_until_error(&format_retry(&proxy.url));
    assert_eq!(json!([exit_code, error["code"]]), json!([4, "missing_receipts"]));
    let result = sender.workspace.run_command(&format_retry(&format!("{},{}", proxy.url, sender.get_gateway_url())));
    assert_eq!((&result[0]["is_from_earlier_run"], sender.fetch_balance()), (&json!(true), "100.00".into()));
}

#[test]
fn expiry_of_a_timed_id_hides_no_payout_that_the_key_search_misses() {
    let sender = Sender::create();
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    let end_time_ms = get_unix_time_ms() + 20_000;
    let [paid_path, unpaid_path] = [(); 2].map(|()| {
        format!("/v1/payouts/{}", tilbury_payer::OrderId::generate(end_time_ms - 600_000, &rand::random()).as_str())
    });
    let payout = json!({ "to": sender.recipient, "amount": "1", "asset": "USD" });
    assert_eq!(summarize_response(replica.put_json(&paid_path, &payout)), "200 paid");
    wait_until("the IDs have expired", || get_unix_time_ms() > end_time_ms + 1000);
    let proxy = sender.start_proxy(ProxyFault::PrunedKeys);
    let replica = Replica::start(&sender, &proxy.url, "");
    assert_eq!(summarize_response(replica.put_json(&paid_path, &payout)), "200 paid");
    assert_eq!(summarize_response(replica.put_json(&unpaid_path, &payout)), "200 expired");
    let late_payout = build_payout(&sender, "1", &format_deadline(-1));
    assert_eq!(summarize_response(replica.put_json("/v1/payouts/name", &late_payout)), "503 unknown");
    // Release 0.5.0 required the order's deadline in its cancellation.
    let cancellation = json!({ "asset": "USD", "deadline": late_payout["deadline"] });
    assert_eq!(summarize_response(replica.put_json("/v1/payouts/name/cancellation", &cancellation)), "200 cancelled");
}

#[test]
fn expiry_of_a_hold_hides_no_placement_that_the_first_gateway_misses() {
    let sender = Sender::create();
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    let (end_time_ms, mut hold) = (get_unix_time_ms() + 32_000, build_payout(&sender, "1", &format_deadline(600)));
    hold["expires"] = format_deadline(30).into();
    assert_eq!(summarize_response(replica.put_json("/v1/authorizations/fuel", &hold)), "200 held");
    wait_until("the hold has expired", || get_unix_time_ms() > end_time_ms);
    let proxy = sender.start_proxy(ProxyFault::PrunedKeys);
    let replica = Replica::start(&sender, &format!("{},{}", proxy.url, sender.get_gateway_url()), "");
    assert_eq!(summarize_response(replica.put_json("/v1/authorizations/fuel", &hold)), "200 expired");
    assert_eq!(summarize_response(replica.put_json("/v1/authorizations/other", &hold)), "503 unknown");
}
