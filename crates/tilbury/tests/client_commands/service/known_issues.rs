//! Defects that docs/known-issues.md lists. Each test asserts the correct behaviour.

use super::*;

#[test]
#[should_panic(expected = "known issue: the command does not recognize refund 2 of the service")]
fn known_issue_refund_numbers_differ_after_a_failure() {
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
    let output = sender.workspace.build_command(&sender.format_command(&command)).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(
        !text.contains("numbers refunds differently"),
        "known issue: the command does not recognize refund 2 of the service"
    );
    assert!(output.status.success(), "{text}");
}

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
