//! Commands behind what ordinary HTTP clients handle: proxies, authentication, redirects and private certificates.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc;

use crate::faulty_proxy::ProxyFault;
use crate::sender::Sender;
use crate::workspace::Workspace;

/// Starts a server that answers each request with `build_response(target)`. Returns its address and each request's head.
fn start_server(build_response: impl Fn(&str) -> String + Send + 'static) -> (String, mpsc::Receiver<String>) {
    let (listener, (head_sender, heads)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let head = lines.collect::<Vec<_>>().join("\n");
            let response = build_response(head.split(' ').nth(1).unwrap_or_default());
            let _ = head_sender.send(head);
            let _ = write!(stream, "HTTP/1.1 {response}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
        }
    });
    (address, heads)
}

#[test]
fn proxy_variables_are_obeyed() {
    let (workspace, (proxy_address, heads)) = (Workspace::create(), start_server(|_| "502 Bad Gateway".into()));
    for (scheme, expected_start) in [("http", "GET http://127.0.0.1:0/v1/"), ("https", "CONNECT 127.0.0.1:0 ")] {
        let mut command = workspace.build_command(&format!("staking status --gateway {scheme}://127.0.0.1:0"));
        command.env_clear().env(format!("{scheme}_proxy"), format!("http://{proxy_address}")).output().unwrap();
        assert!(heads.try_iter().any(|head| head.starts_with(expected_start)), "{scheme}");
    }
}

#[test]
fn credentials_in_a_url_are_sent_and_never_printed() {
    let (workspace, (address, heads)) = (Workspace::create(), start_server(|_| "401 Unauthorized".into()));
    for url in [format!("http://till:secret@{address}"), "ftp://till:secret@127.0.0.1:0".into()] {
        let error = workspace.run_failing_command(&format!("staking status --gateway {url}"));
        assert!(!error.contains("secret"), "{error}");
    }
    assert!(heads.try_recv().unwrap().contains("authorization: Basic dGlsbDpzZWNyZXQ="));
}

#[test]
fn credentials_come_from_a_private_file() {
    let (workspace, (address, heads)) = (Workspace::create(), start_server(|_| "401 Unauthorized".into()));
    workspace.write_secret_file("gateway.url", format!("http://till:secret@{address}\n"));
    workspace.run_failing_command("staking status --gateway @gateway.url");
    assert!(heads.try_recv().unwrap().contains("authorization: Basic dGlsbDpzZWNyZXQ="));
}

#[test]
fn redirect_is_followed() {
    let sender = Sender::create();
    let gateway_url = sender.get_gateway_url();
    let (address, _) = start_server(move |target| format!("307 Temporary Redirect\r\nlocation: {gateway_url}{target}"));
    let balance = format!("balance --genesis genesis.json --gateway http://{address} {}", sender.address);
    assert_eq!(sender.workspace.run_command(&balance)[0]["balances"][0]["value"], "10000.00");
}

#[test]
fn missing_certificate_file_is_named() {
    let workspace = Workspace::create();
    let mut command = workspace.build_command("staking status --gateway https://127.0.0.1:0");
    let error = String::from_utf8(command.env("SSL_CERT_FILE", "missing.pem").output().unwrap().stderr).unwrap();
    assert!(error.contains("SSL_CERT_FILE") && error.contains("missing.pem"), "{error}");
}

#[test]
fn terminal_records_a_payment_through_a_proxy_that_drops_upgrades() {
    let sender = Sender::create();
    sender.run_transfer("--to TO --amount 5");
    let proxy = sender.start_proxy(ProxyFault::DroppedUpgrade);
    let terminal = "terminal --state till.db --accept-any-invoice --first-sequence 1 --until-current";
    let lines =
        sender.workspace.run_command(&sender.format_consumer(terminal).replace(&sender.get_gateway_url(), &proxy.url));
    assert_eq!(lines.iter().filter(|line| line["event"] == "recorded").count(), 1);
}
