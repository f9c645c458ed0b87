//! Credentials from files, and the places that they must not reach.

use std::net::TcpListener;

use crate::sender::Sender;
use crate::webhook_receiver::{WEBHOOK_SECRET, WebhookReceiver};

const TERMINAL: &str = "terminal --state till.db --accept-any-invoice --first-sequence 1 --until-sequence 1 \
                        --webhook @webhook.url --webhook-secret webhook.secret";

#[test]
fn webhook_refuses_an_exposed_secret_and_bypasses_an_http_proxy() {
    let (sender, receiver, proxy) =
        (Sender::create(), WebhookReceiver::start(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (workspace, terminal) = (&sender.workspace, sender.format_consumer(TERMINAL));
    sender.run_transfer("--to TO --amount 5");
    workspace.write_secret_file("webhook.url", receiver.url.replace("127.0.0.1", "shop:password@localhost"));
    workspace.write_secret_file("webhook.secret", WEBHOOK_SECRET);
    workspace.set_mode("webhook.secret", 0o644);
    assert!(workspace.run_failing_command(&terminal).contains("webhook.secret: mode is 644"));

    workspace.set_mode("webhook.secret", 0o600);
    let mut command = workspace.build_command(&terminal);
    let proxy_url = format!("http://{}", proxy.local_addr().unwrap());
    command.env("HTTP_PROXY", proxy_url).env("NO_PROXY", "127.0.0.1").stdout(std::process::Stdio::null());
    let mut process = crate::workspace::Process(command.spawn().unwrap());
    proxy.set_nonblocking(true).unwrap();
    crate::workspace::wait_until("the terminal has exited", || {
        assert!(proxy.accept().is_err(), "the webhook connected to the proxy");
        process.poll_success().is_some()
    });
    assert_eq!((process.poll_success(), receiver.read_state().1.len()), (Some(true), 1));
}
