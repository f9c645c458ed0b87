//! The queue of a terminal's hold events.

use std::fs::File;

use crate::sender::Sender;
use crate::webhook_receiver::{WEBHOOK_SECRET, WebhookReceiver};
use crate::workspace::wait_until;

#[test]
fn hold_event_of_an_endpoint_outage_is_delivered_without_a_gateway() {
    let (sender, receiver) = (Sender::create(), WebhookReceiver::start());
    // A bound socket that does not listen refuses connections, and keeps its port from other tests.
    let (workspace, socket) = (&sender.workspace, tokio::net::TcpSocket::new_v4().unwrap());
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (gateway_url, closed_url) = (sender.get_gateway_url(), format!("http://{}", socket.local_addr().unwrap()));
    workspace.write_secret_file("secret", WEBHOOK_SECRET);
    let format_terminal =
        |url| sender.format_consumer(&format!("terminal --state till.db --webhook-secret secret --webhook {url}"));
    let mut command = workspace.build_command(&format_terminal(&closed_url));
    command.stderr(File::create(workspace.get_path("till.err")).unwrap());
    let terminal = workspace.spawn_built_command(command, "till.out");
    workspace.run_command(&format!(
        "hold create --genesis genesis.json --gateway {gateway_url} --key payer.key --to {} --amount 90 --asset USD \
         --expires-in-s 3600 --batch pump",
        sender.recipient
    ));
    let read_warnings = || String::from_utf8(workspace.read_file("till.err")).unwrap();
    wait_until("the delivery has failed", || {
        read_warnings().contains("has not accepted hold") && read_warnings().ends_with('\n')
    });
    drop(terminal);

    let _terminal =
        workspace.spawn_command(&format_terminal(&receiver.url).replace(&gateway_url, &closed_url), "till.out");
    wait_until("the hold is delivered", || receiver.read_state().1.iter().any(|body| body["event"] == "hold_placed"));
    assert!(read_warnings().contains("Connection refused"), "{}", read_warnings());
}
