//! The payer behind slow links, proxies, load balancers and gateways that hang.

use std::net::TcpListener;

use crate::faulty_proxy::ProxyFault;
use crate::sender::Sender;

const ONE_PAYMENT: &str = "--to TO --amount 5 --validity-s 30 --timeout-s 30";

#[test]
fn payroll_completes_over_a_link_that_is_too_slow_for_one_validity_period() {
    const ROW_COUNT: usize = 11_000;
    /// The encoded size of one of the legs.
    const LEG_SIZE: usize = 48;
    let sender = Sender::create();
    sender.write_payroll("payroll.csv", &[("0.10", "a"); ROW_COUNT]);
    let proxy = sender.start_proxy(ProxyFault::SlowUpload(60_000));
    let command = sender.format_transfer_through(&proxy.url, "--file payroll.csv --validity-s 5 --timeout-s 30");
    assert_eq!(sender.workspace.run_command(&command)[0]["paid_count"], ROW_COUNT);
    assert_eq!(sender.fetch_balance(), "1100.00");
    assert!(proxy.get_uploaded_size() < 3 * ROW_COUNT * LEG_SIZE, "{} bytes", proxy.get_uploaded_size());
}

#[test]
fn result_is_proven_through_a_proxy_that_drops_upgrades() {
    let sender = Sender::create();
    let proxy = sender.start_proxy(ProxyFault::DroppedUpgrade);
    assert_eq!(
        sender.workspace.run_command(&sender.format_transfer_through(&proxy.url, ONE_PAYMENT))[0]["status"],
        "paid"
    );
}

#[test]
fn refused_submission_is_retried_on_a_new_connection() {
    let sender = Sender::create();
    let proxy = sender.start_proxy(ProxyFault::PeerlessBackend);
    assert_eq!(
        sender.workspace.run_command(&sender.format_transfer_through(&proxy.url, ONE_PAYMENT))[0]["status"],
        "paid"
    );
    assert!(proxy.get_submitting_connection_count() > 4);
}

#[test]
fn commands_use_the_second_gateway_when_the_first_hangs() {
    let (sender, listener) = (Sender::create(), TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = format!("http://{},{}", listener.local_addr().unwrap(), sender.get_gateway_url());
    assert_eq!(sender.workspace.run_command(&sender.format_transfer_through(&urls, ONE_PAYMENT))[0]["status"], "paid");
    let status = sender.workspace.run_command(&format!("staking status --gateway {urls}")).remove(0);
    assert_eq!(status["seats"].as_array().unwrap().len(), 4);
}

#[test]
fn gateway_that_withholds_the_assets_and_fees_gets_no_payment_and_no_statement() {
    let sender = Sender::create();
    let proxy = sender.start_proxy(ProxyFault::LostGovernance);
    let statement =
        format!("statement --genesis genesis.json --gateway {} {} --output out.csv", proxy.url, sender.address);
    for command in [sender.format_transfer_through(&proxy.url, ONE_PAYMENT), statement] {
        let error = sender.workspace.run_failing_command(&command);
        assert!(error.contains("every gateway failed"), "{error}");
    }
}
