//! A signature authorizes only what its signer was shown, and a secret protects its hold.

use crate::faulty_proxy::{FaultyProxy, ProxyFault};
use crate::sender::Sender;

/// Makes the sender's account need its own key and that of the recipient.
fn create_shared_account() -> Sender {
    let sender = Sender::create();
    let command =
        format!("account set-signers --key payer.key --threshold 2 --signer {},TO --fee-asset USD", sender.address);
    sender.workspace.run_command(&sender.format_command(&command));
    sender.fetch_balance();
    sender
}

/// Writes a quote of the shared account with one of its signatures, and returns a gateway that claims that to suffice.
fn write_incomplete_quote(sender: &Sender) -> FaultyProxy {
    sender
        .run_transfer(&format!("--account {} --key payer.key --key recipient.key --to TO --amount 1", sender.address));
    let terms = "--customer TO --amount 1 --asset USD --to TO --payout-amount 5000 --payout-asset USD";
    sender.workspace.run_command(
        &sender.format_command(&format!("exchange quote --key payer.key {terms} --batch a --output quote.json")),
    );
    sender.start_proxy(ProxyFault::FalseSigner(sender.address.parse().unwrap()))
}

#[test]
fn sponsor_does_not_sign_for_an_account_whose_signer_it_is() {
    let sender = create_shared_account();
    let command = format!(
        "exchange sponsor --key recipient.key --customer {} --to TO --amount 1 --asset USD --batch a --output quote.json",
        sender.address
    );
    assert!(
        sender.workspace.run_failing_command(&sender.format_command(&command)).contains("is a signer of the customer")
    );
    assert!(!sender.workspace.get_path("quote.json").exists());
}

#[test]
fn one_honest_gateway_stops_a_quote_that_the_customer_would_complete() {
    let sender = create_shared_account();
    let proxy = write_incomplete_quote(&sender);
    let command = format!(
        "exchange accept quote.json --yes --key recipient.key --gateway {},{}",
        proxy.url,
        sender.get_gateway_url()
    );
    assert_eq!(sender.workspace.run_until_error(&sender.format_command(&command)).1["code"], "invalid_quote");
}

#[test]
fn only_gateway_that_misstates_the_signers_of_a_dealer_gets_no_payment() {
    let sender = create_shared_account();
    let proxy = write_incomplete_quote(&sender);
    let command =
        format!("exchange accept quote.json --yes --key recipient.key --timeout-s 10 --gateway {}", proxy.url);
    sender.workspace.build_command(&sender.format_command(&command)).output().unwrap();
    assert_ne!(sender.fetch_balance(), "5000.00");
}

#[test]
fn signer_sees_and_can_require_the_idempotency_key() {
    let sender = Sender::create();
    let (account, sign) =
        (format!("--account {}", sender.address), "transaction sign a.json --genesis genesis.json --key payer.key");
    for (batch, expected_text) in [
        ("", "no idempotency key"),
        ("--batch other", "0 of batch \"other\""),
        ("--batch order", "0 of batch \"order\""),
    ] {
        sender.workspace.run_command(
            &sender.format_command(&format!(
                "transfer {account} --to TO --amount 1 --asset USD {batch} --unsigned a.json"
            )),
        );
        let line = sender.workspace.run_command("transaction inspect a.json --genesis genesis.json").remove(0);
        assert!(line["key"].as_str().unwrap().contains(expected_text), "{line}");
        let status =
            sender.workspace.build_command(&format!("{sign} {account} --batch order")).output().unwrap().status;
        assert_eq!(status.success(), batch == "--batch order");
    }
}

#[test]
fn hold_refuses_a_short_secret_and_its_retry_writes_none() {
    let sender = Sender::create();
    let command = sender.format_command(
        "hold create --key payer.key --to TO --amount 90 --asset USD --expires-in-s 3600 --batch pickup",
    );
    sender.workspace.write_secret_file("pin.txt", "4831\n");
    assert!(
        sender
            .workspace
            .run_failing_command(&format!("{command} --secret-file pin.txt"))
            .contains("from its public hash")
    );
    sender.workspace.run_command(&format!("{command} --secret-file code.txt"));
    assert_eq!(sender.workspace.run_until_error(&format!("{command} --secret-file other.txt")).1["code"], "conflict");
    assert!(!sender.workspace.get_path("other.txt").exists());
}

#[test]
fn signed_file_without_a_batch_is_revoked_by_the_name_that_it_shows() {
    let sender = Sender::create();
    let build = format!("transfer --account {} --to TO --amount 1 --asset USD --unsigned a.json", sender.address);
    sender.workspace.run_command(&sender.format_command(&build));
    let summary = sender.workspace.run_command("transaction sign a.json --genesis genesis.json --key payer.key").pop();
    let cancel =
        format!("batch cancel --key payer.key --batch {}", summary.unwrap()["revocation_name"].as_str().unwrap());
    sender.workspace.run_command(&sender.format_command(&cancel));
    let (exit_code, error) = sender.workspace.run_until_error(&sender.format_command("transaction submit a.json"));
    assert_eq!((exit_code, error["code"].as_str()), (1, Some("cancelled")), "{error}");
}
