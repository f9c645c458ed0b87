//! Defects that docs/known-issues.md lists. Each test asserts the correct behaviour.

use super::*;

#[test]
#[should_panic(expected = "known issue: the repeated capture gets 409 hold_ended")]
fn known_issue_repeated_capture_with_a_secret_fails_after_pruning() {
    let (sender, secret) = (Sender::create(), "correct-horse-battery-staple");
    sender.workspace.write_secret_file("secret", secret);
    let command = "hold create --key payer.key --to TO --amount 90 --asset USD --expires-in-s 3600 --batch cash --secret-file secret";
    let hold = sender.workspace.run_command(&sender.format_command(command)).remove(0);
    let (path, proxy) = (
        format!("/v1/holds/{}/capture", hold["hold_id"].as_str().unwrap()),
        sender.start_proxy(ProxyFault::PrunedTerms),
    );
    let send_capture = |url: &str| {
        summarize_response(
            Replica::start(&sender, url, "--key recipient.key").put_json(&path, &json!({ "secret": secret })),
        )
    };
    assert_eq!(send_capture(&sender.get_gateway_url()), "200 captured");
    let summary = send_capture(&proxy.url);
    assert!(summary == "200 captured", "known issue: the repeated capture gets {summary}");
}

#[test]
#[should_panic(expected = "known issue: the second capture executes and fails")]
fn known_issue_overlapping_captures_cost_two_fees() {
    let sender = Sender::create();
    let command = "hold create --key payer.key --to TO --amount 90 --asset USD --expires-in-s 3600 --batch pump";
    let hold = sender.workspace.run_command(&sender.format_command(command)).remove(0);
    let path = format!("/v1/holds/{}/capture", hold["hold_id"].as_str().unwrap());
    let proxy = sender.start_proxy(ProxyFault::LostSubmissions);
    let [replica, delayed_replica] = [&sender.get_gateway_url(), &proxy.url]
        .map(|url| Replica::start(&sender, url, "--key recipient.key --timeout-s 120"));
    let send_capture = |replica: &Replica| summarize_response(replica.put_json(&path, &json!({})));
    std::thread::scope(|scope| {
        let delayed_capture = scope.spawn(|| send_capture(&delayed_replica));
        wait_until("the first capture is submitted", || proxy.get_submitting_connection_count() > 0);
        assert_eq!(send_capture(&replica), "200 captured");
        proxy.end_fault();
        assert_eq!(delayed_capture.join().unwrap(), "200 captured");
    });
    let body = json!({ "accounts": [sender.recipient], "until_current": true });
    let request = replica.client.post(format!("{}/v1/feed", replica.url)).bearer_auth(TOKEN).json(&body);
    let text = replica.runtime.block_on(async { request.send().await?.text().await }).unwrap();
    assert!(text.contains("captured"), "{text}");
    // This chain has a fee of zero, so the test checks for the failed receipt, for which the ledger charges the fee.
    assert!(!text.contains("unknown_hold"), "known issue: the second capture executes and fails: {text}");
}
