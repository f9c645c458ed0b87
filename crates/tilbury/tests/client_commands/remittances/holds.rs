//! A cash pick-up and a fuel pump.

use super::*;
use crate::webhook_receiver::{WEBHOOK_SECRET, WebhookReceiver};
use crate::workspace::wait_until;

#[test]
fn locked_hold_is_placed_and_captured_once_and_others_end_unpaid() {
    let (corridor @ Corridor { cluster, alice, bob, .. }, receiver) = &(Corridor::start(), WebhookReceiver::start());
    cluster.workspace.write_secret_file("secret", WEBHOOK_SECRET);
    let terminal =
        format!("terminal --state till.db --address {bob} --first-sequence 2 --webhook-secret secret --webhook");
    let _terminal =
        cluster.workspace.spawn_command(&corridor.add_chain(&format!("{terminal} {}", receiver.url)), "till.out");
    let create = format!("hold create --key alice.key --to {bob} --asset KES");
    let pick_up = format!("{create} --expires-in-s 600 --batch pick-up");
    let hold = corridor.run_command(&format!("{pick_up} --amount 900 --secret-file code"));
    let rerun = corridor.run_command(&format!("{pick_up} --amount 900 --secret-file code"));
    assert_eq!((&rerun["hold_id"], &rerun["expires_ms"]), (&hold["hold_id"], &hold["expires_ms"]));
    corridor.assert_error(&format!("{pick_up} --amount 90 --secret-file code"), 1, "conflict");
    corridor.assert_error(&format!("{pick_up} --amount 900 --secret-file other-code"), 1, "conflict");
    cluster.workspace.write_secret_file("other-code", "123456789012345678901234");
    // Each named hold pays a fee of 1 and the account price of 2.
    assert_eq!(corridor.fetch_amounts(alice, "KES"), ["997.00", "900.00", "97.00"]);
    corridor.assert_error(
        &format!("transfer --key alice.key --to {bob} --asset KES --amount 100"),
        1,
        "insufficient_funds",
    );

    let format_end = |verb, hold: &Value| format!("hold {verb} --key bob.key --hold {}", get_text(hold, "hold_id"));
    let capture = format_end("capture", &hold);
    corridor.assert_error(&format_end("release", &hold).replace("bob.key", "alice.key"), 1, "not_recipient");
    corridor.assert_error(&format!("{capture} --secret @other-code"), 1, "wrong_preimage");
    corridor.assert_error(&format!("{capture} --secret @code --amount 901"), 1, "amount_above_hold");
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope
                .spawn(|| assert_eq!(corridor.run_command(&format!("{capture} --secret @code"))["status"], "captured"));
        }
    });
    corridor.assert_error(&format!("{capture} --secret @code --amount 1"), 1, "hold_ended");
    corridor.assert_error(&format_end("release", &hold), 1, "hold_ended");
    corridor.assert_error(&format!("{capture} --secret @other-code"), 1, "wrong_preimage");
    corridor.assert_error(&format!("{pick_up} --amount 900 --secret-file code"), 1, "hold_ended");

    let expiring = corridor.run_command(&format!("{create} --amount 40 --expires-in-s 8 --batch expiring"));
    let released = corridor.run_command(&format!("{create} --amount 50 --expires-in-s 600 --batch released"));
    for is_from_earlier_run in [false, true] {
        let result = corridor.run_command(&format_end("release", &released));
        assert_eq!(json!([result["status"], result["is_from_earlier_run"]]), json!(["released", is_from_earlier_run]));
    }
    let show = format!("hold show --hold {}", get_text(&expiring, "hold_id"));
    wait_until("the hold has expired", || corridor.run_command(&show)["status"] == "expired");
    corridor.assert_error(&format_end("capture", &expiring), 1, "hold_ended");
    assert_eq!(corridor.fetch_amounts(alice, "KES"), ["91.00", "0.00", "91.00"]);

    wait_until("five steps of holds and the capture are delivered", || receiver.read_state().1.len() >= 6);
    let steps = receiver.read_state().1.into_iter().filter(|body| body["holder"] == json!(alice));
    let steps =
        steps.map(|body| json!([body["event"], body["hold_id"], body["authorized_amount"], body["has_hash_lock"]]));
    let mut steps = Vec::from_iter(steps);
    steps.sort_by_key(|step| step[2].to_string());
    let expected = json!([
        ["hold_placed", expiring["hold_id"], "40.00", false],
        ["hold_expired", expiring["hold_id"], "40.00", false],
        ["hold_placed", released["hold_id"], "50.00", false],
        ["hold_released", released["hold_id"], "50.00", false],
        ["hold_placed", hold["hold_id"], "900.00", true],
    ]);
    assert_eq!(json!(steps), expected);
}

#[test]
fn terminal_verifies_a_requested_hold_and_reports_its_capture_and_refund() {
    let (corridor @ Corridor { cluster, alice, bob, .. }, receiver) = &(Corridor::start(), WebhookReceiver::start());
    let (workspace, request) = (
        &cluster.workspace,
        format!("hold request --to {bob} --lane 7 --amount 90 --asset KES --hold-for-s 600 --wait --min-gateways 2"),
    );
    assert_eq!(workspace.run_until_error(&corridor.add_chain(&format!("{request} --expires-in-s 1"))).0, 4);
    let mut pump = workspace.spawn_command(&corridor.add_chain(&request), "pump.out");
    wait_until("the request is printed", || !workspace.read_output("pump.out").is_empty());
    let printed = workspace.read_output("pump.out").remove(0);
    let (uri, id) = (get_text(&printed, "request"), get_text(&printed, "hold_id"));
    let error =
        workspace.run_failing_command(&corridor.add_chain(&format!("transfer --key alice.key --request {uri}")));
    assert!(error.contains("a request for a hold"), "{error}");
    for _ in 0..2 {
        assert_eq!(corridor.run_command(&format!("hold create --key alice.key --request {uri}"))["hold_id"], id);
    }
    corridor.assert_error(&format!("hold create --key issuer.key --request {uri}"), 1, "hold_exists");
    wait_until("the pump has an outcome", || pump.poll_success().is_some());
    assert_eq!((pump.poll_success(), &workspace.read_output("pump.out")[1]["holder"]), (Some(true), &json!(alice)));

    let capture = corridor.run_command(&format!("hold capture --key bob.key --hold {id} --amount 61.20"));
    corridor.assert_error(&format!("hold capture --key bob.key --hold {id}"), 1, "hold_ended");
    let payment_id = get_text(&capture, "payment_id");
    corridor
        .run_command(&format!("transfer --key bob.key --to {alice} --asset KES --amount 1.20 --refund {payment_id}"));
    workspace.write_secret_file("secret", WEBHOOK_SECRET);
    let webhook = format!("--webhook {} --webhook-secret secret", receiver.url);
    corridor.run_command(&format!(
        "terminal --state till.db --address {bob} --lane 7 --first-sequence 1 --until-sequence 1 {webhook}"
    ));
    let select_fields = |items: &[Value], fields: &[&str]| {
        json!(Vec::from_iter(items.iter().map(|item| Vec::from_iter(fields.iter().map(|field| &item[field])))))
    };
    let mut deliveries = receiver.read_state().1;
    deliveries.sort_by_key(|body| body["height"].as_u64());
    let deliveries = select_fields(&deliveries, &["event", "amount", "purpose", "related_id"]);
    assert_eq!(deliveries, json!([["hold_placed", null, null, null], ["released", "61.20", "capture", id]]));

    let summary = corridor.run_command(&format!("statement {alice} --output statement.json"));
    assert_eq!(
        select_fields(summary["assets"].as_array().unwrap(), &["status", "closing_balance"]),
        json!([["reconciled", "939.00"]])
    );
    let statement: Value = serde_json::from_slice(&workspace.read_file("statement.json")).unwrap();
    let expected = json!([
        ["incoming", "1000.00", "success", null, null],
        ["hold", "0.00", "held", "hold", null],
        ["hold", "0.00", "hold_terms", "hold", id],
        ["outgoing", "-61.20", "success", "capture", id],
        ["incoming", "1.20", "success", "refund", payment_id],
    ]);
    let fields = ["kind", "amount", "result", "purpose", "related_id"];
    assert_eq!(select_fields(statement["entries"].as_array().unwrap(), &fields), expected);
}

#[test]
fn ending_a_hold_without_a_gateway_has_the_code_chain_unavailable() {
    let Corridor { cluster, .. } = &Corridor::start();
    // A bound socket that does not listen refuses connections, and keeps its port from other tests.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let chain_arguments = cluster.format_chain_arguments();
    let (genesis, _) = chain_arguments.split_once(" --gateway").unwrap();
    let (hold_id, address) = ("ab".repeat(16), socket.local_addr().unwrap());
    let arguments = format!("hold release --key bob.key --hold {hold_id} {genesis} --gateway http://{address}");
    let (exit_code, error) = cluster.workspace.run_until_error(&arguments);
    assert_eq!((exit_code, &error["code"]), (4, &json!("chain_unavailable")), "{error}");
}
