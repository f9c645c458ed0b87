//! Answers that must describe the whole order, as it is now.

use std::io::{Read, Write};

use super::*;

#[test]
fn repeated_authorization_has_the_present_status_of_its_own_hold() {
    let (sender, deadline) = (Sender::create(), format_deadline(600));
    let [holder, recipient] =
        ["", "--key recipient.key"].map(|key| Replica::start(&sender, &sender.get_gateway_url(), key));
    let mut authorization = build_payout(&sender, "90", &deadline);
    authorization["expires"] = format_deadline(3600).into();
    let (_, outcome) = holder.put_json("/v1/authorizations/pump", &authorization);
    assert_eq!(outcome["status"], "held");
    recipient.put_json(&format!("/v1/holds/{}/release", outcome["hold_id"].as_str().unwrap()), &json!({}));
    assert_eq!(summarize_response(holder.put_json("/v1/authorizations/pump", &authorization)), "200 released");
    let command = format!(
        "hold create --key payer.key --to TO --amount 90 --asset USD --expires-in-s 3600 --batch pump --deadline {deadline}"
    );
    assert_eq!(sender.workspace.run_until_error(&sender.format_command(&command)).1["code"], "hold_ended");

    holder.put_json("/v1/payouts/large", &build_payout(&sender, "10001", &deadline));
    authorization["expires"] = format_deadline(-5).into();
    assert_eq!(summarize_response(holder.put_json("/v1/authorizations/large", &authorization)), "409 conflict");
}

#[test]
fn capture_uses_no_idempotency_key() {
    let sender = Sender::create();
    let command = "hold create --key payer.key --to TO --amount 90 --asset USD --expires-in-s 3600 --batch pump";
    let hold = sender.workspace.run_command(&sender.format_command(command)).remove(0);
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "--key recipient.key");
    let path = format!("/v1/holds/{}/capture", hold["hold_id"].as_str().unwrap());
    assert_eq!(summarize_response(replica.put_json(&path, &json!({}))), "200 captured");
    let body = json!({ "accounts": [sender.recipient], "until_current": true });
    let request = replica.client.post(format!("{}/v1/feed", replica.url)).bearer_auth(TOKEN).json(&body);
    let text = replica.runtime.block_on(async { request.send().await?.text().await }).unwrap();
    let capture =
        text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()).find(|it| it["result"] == "captured");
    // The ID of a keyed receipt ends with its `leg_count` and `leg_index`.
    assert!(!capture.unwrap()["id"].as_str().unwrap().ends_with("00010000"));
}

#[test]
fn replica_that_lags_refuses_no_valid_refund_number() {
    let (sender, refund) = (Sender::create(), json!({ "amount": "2", "deadline": format_deadline(600) }));
    let id = sender.run_transfer("--to TO --amount 10")["id"].as_str().unwrap().to_owned();
    let send_refund = |gateway_url: &str, number: u32| {
        let replica = Replica::start(&sender, gateway_url, "--key recipient.key");
        summarize_response(replica.put_json(&format!("/v1/receipts/{id}/refunds/{number}"), &refund))
    };
    assert_eq!(send_refund(&sender.get_gateway_url(), 1), "200 paid");
    // The second request repeats the first.
    for expected_balance in ["8.00", "6.00"] {
        // This waits for a later block, so the replica's subscription starts after the last refund.
        assert_eq!(sender.fetch_balance(), expected_balance);
        assert_eq!(send_refund(&sender.start_proxy(ProxyFault::DelayedKeys).url, 2), "200 paid");
    }
    assert_eq!(sender.fetch_balance(), "6.00");
}

#[test]
fn immediate_repetition_of_a_capture_sends_no_transaction() {
    let sender = Sender::create();
    let command = "hold create --key payer.key --to TO --amount 90 --asset USD --expires-in-s 3600 --batch pump";
    let hold = sender.workspace.run_command(&sender.format_command(command)).remove(0);
    let [replica, other_replica] =
        [(); 2].map(|()| Replica::start(&sender, &sender.get_gateway_url(), "--key recipient.key"));
    let hold_id = hold["hold_id"].as_str().unwrap();
    let send_capture = |replica: &Replica| {
        let response = replica.put_json(&format!("/v1/holds/{hold_id}/capture"), &json!({}));
        assert_eq!(summarize_response(response), "200 captured");
    };
    send_capture(&replica);
    std::thread::scope(|scope| {
        scope.spawn(|| send_capture(&replica));
        scope.spawn(|| send_capture(&other_replica));
        sender
            .workspace
            .run_command(&sender.format_command(&format!("hold capture --hold {hold_id} --key recipient.key")));
    });
    let body = json!({ "accounts": [sender.recipient], "until_current": true });
    let request = replica.client.post(format!("{}/v1/feed", replica.url)).bearer_auth(TOKEN).json(&body);
    let text = replica.runtime.block_on(async { request.send().await?.text().await }).unwrap();
    assert!(text.contains("captured") && !text.contains("unknown_hold"), "{text}");
}

#[test]
fn batch_with_different_results_has_no_single_status() {
    let sender = Sender::create();
    sender.write_payroll("payroll.csv", &[("10001", "A"), ("10", "B")]);
    sender.assert_refused("--file payroll.csv --batch payroll --skip-balance-check", "1 rows failed");
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    assert_eq!(summarize_response(replica.fetch_json("/v1/payouts/payroll")), "409 conflict");

    sender.assert_refused("--to TO --amount 10003 --batch retryable --skip-balance-check", "insufficient_funds");
    assert_eq!(summarize_response(replica.fetch_json("/v1/payouts/retryable")), "409 conflict");

    sender.write_payroll("extended.csv", &[("20", "C")]);
    sender.workspace.run_command(
        &sender.format_transfer_through(&sender.get_gateway_url(), "--file extended.csv --batch extended"),
    );
    sender.write_payroll("extended.csv", &[("20", "C"), ("10002", "D")]);
    sender.assert_refused("--file extended.csv --batch extended --skip-balance-check", "1 rows failed");
    assert_eq!(summarize_response(replica.fetch_json("/v1/payouts/extended")), "409 conflict");
}

#[test]
fn quote_refuses_an_unknown_field_and_shows_the_kind_of_its_reference() {
    let sender = Sender::create();
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    for (field, expected_status, expected_kind) in [
        ("partnerAddress", 400, Value::Null),
        ("partner_address", 200, "partner_address".into()),
        ("reference", 200, "invoice".into()),
    ] {
        let payment = json!({ "to": sender.address, "amount": "1", "asset": "USD", field: "ACC-7" });
        let offer =
            json!({ "customer": sender.recipient, "order": "a", "deadline": format_deadline(600), "payment": payment });
        let request = replica.start_request(Method::POST, "/v1/quotes", TOKEN, offer.to_string());
        let (status, quote) = replica.runtime.block_on(request).unwrap();
        assert_eq!((status, &quote["legs"][0]["reference_kind"]), (expected_status, &expected_kind));
    }
}

#[test]
fn feed_disables_proxy_buffering_and_http2_allows_every_pending_request() {
    let sender = Sender::create();
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "--max-pending 5000");
    let request = replica
        .client
        .post(format!("{}/v1/feed", replica.url))
        .bearer_auth(TOKEN)
        .json(&json!({ "accounts": [sender.address] }));
    assert_eq!(replica.runtime.block_on(async { request.send().await }).unwrap().headers()["x-accel-buffering"], "no");

    // RFC 9113: the server's first frame is SETTINGS, whose identifier 3 is SETTINGS_MAX_CONCURRENT_STREAMS.
    let (mut stream, mut header) = (std::net::TcpStream::connect(replica.url.replace("http://", "")).unwrap(), [0; 9]);
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
    stream.read_exact(&mut header).unwrap();
    let mut settings = vec![0; header[2].into()];
    stream.read_exact(&mut settings).unwrap();
    assert!(
        settings.chunks(6).any(|setting| setting == [&[0, 3][..], &5000u32.to_be_bytes()].concat()),
        "{settings:?}"
    );
}

#[test]
fn reads_of_unknown_receipts_do_not_exhaust_the_service() {
    let sender = Sender::create();
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    let paths = (0..900).map(|_| format!("/v1/receipts/{}", hex::encode(rand::random::<[u8; 32]>())));
    for request in Vec::from_iter(paths.map(|path| replica.start_request(Method::GET, &path, TOKEN, String::new()))) {
        assert_eq!(summarize_response(replica.runtime.block_on(request).unwrap()), "404 not_found");
    }
}

#[test]
fn frozen_recipient_releases_holds_with_the_command_and_the_service() {
    let sender = Sender::create();
    let run_command = |command: String| sender.workspace.run_command(&sender.format_command(&command)).remove(0);
    let create = "hold create --key payer.key --to TO --asset USD --expires-in-s 3600";
    let ids = [1, 2, 3]
        .map(|it| run_command(format!("{create} --amount {it} --batch {it}"))["hold_id"].as_str().unwrap().to_owned());
    let (chain, holder) = (sender.cluster.format_chain_arguments(), &sender.recipient);
    sender
        .cluster
        .workspace
        .run_command(&format!("issuer freeze {chain} --key devnet/keys/authority.key --asset USD --holder {holder}"));

    assert_eq!(run_command(format!("hold release --key recipient.key --hold {}", ids[0]))["status"], "released");
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "--key recipient.key");
    let start_release = |id| replica.start_request(Method::PUT, &format!("/v1/holds/{id}/release"), TOKEN, "{}".into());
    for request in [&ids[1], &ids[2]].map(start_release) {
        assert_eq!(summarize_response(replica.runtime.block_on(request).unwrap()), "200 released");
    }
}

#[test]
fn reads_of_an_open_hold_share_the_wait_for_a_block() {
    const READ_COUNT: usize = 50;
    let sender = Sender::create();
    let create = "hold create --key payer.key --to TO --amount 1 --asset USD --expires-in-s 3600 --batch fuel";
    let hold = sender.workspace.run_command(&sender.format_command(create)).remove(0);
    // The test submits nothing through it.
    let proxy = sender.start_proxy(ProxyFault::LostSubmissions);
    let (replica, path) =
        (Replica::start(&sender, &proxy.url, ""), format!("/v1/holds/{}", hold["hold_id"].as_str().unwrap()));
    assert_eq!(summarize_response(replica.fetch_json(&path)), "200 open");
    let initial_count = proxy.get_hold_request_count();
    for request in
        Vec::from_iter((0..READ_COUNT).map(|_| replica.start_request(Method::GET, &path, TOKEN, String::new())))
    {
        assert_eq!(summarize_response(replica.runtime.block_on(request).unwrap()), "200 open");
    }
    let request_count = proxy.get_hold_request_count() - initial_count;
    assert!((READ_COUNT..=4 * READ_COUNT).contains(&request_count), "request_count is {request_count}");
}

#[test]
fn command_and_service_give_a_refund_the_same_number_after_a_failure() {
    let (sender, deadline) = (Sender::create(), format_deadline(600));
    let id = sender.run_transfer("--to TO --amount 100")["id"].as_str().unwrap().to_owned();
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "--key recipient.key");
    sender.run_transfer(&format!("--key recipient.key --to {} --amount 50", sender.address));
    for (number, amount, expected) in [(1, "100", "200 failed"), (2, "10", "200 paid")] {
        let (path, refund) =
            (format!("/v1/receipts/{id}/refunds/{number}"), json!({ "amount": amount, "deadline": deadline }));
        assert_eq!(summarize_response(replica.put_json(&path, &refund)), expected);
    }
    let command = format!(
        "transfer --key recipient.key --to {} --asset USD --refund {id} --amount 10 --refund-number 2",
        sender.address
    );
    assert_eq!(sender.workspace.run_command(&sender.format_command(&command))[0]["is_from_earlier_run"], true);
    assert_eq!(sender.fetch_balance(), "40.00");
}
