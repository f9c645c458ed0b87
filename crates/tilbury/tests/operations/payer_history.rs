//! The payer on a chain that is older than its trusting period and than the gateway's retention.

mod exported_deposits;

use tilbury_api::paths;

use crate::network::Network;
use crate::node::send_request;
use crate::workspace::{Workspace, wait_until};

#[test]
fn commands_keep_their_state_and_start_from_a_checkpoint_on_an_old_chain() {
    const TRUSTING_PERIOD_MS: u64 = 20_000;
    let workspace = Workspace::create();
    let network =
        Network::start_traced(&workspace, &format!("parameters.trusting_period_ms = {TRUSTING_PERIOD_MS}"), "");
    let (chain, start_time_ms) = (network.format_chain_arguments(), tilbury_client::get_unix_time_ms());
    let balance = format!("balance {chain} {}", network.merchant);
    wait_until("the genesis block has expired", || {
        workspace.run_command(&balance);
        tilbury_client::get_unix_time_ms() > start_time_ms + TRUSTING_PERIOD_MS
    });
    network.pay_merchant("1");

    let state_name = format!("state/tilbury/{}.state", network.gateway.fetch_status().chain_id);
    std::fs::rename(workspace.get_path(&state_name), workspace.get_path("operator.state")).unwrap();
    assert!(workspace.run_failing_command(&balance).contains("checkpoint"));
    let url = network.gateway.get_gateway_url();
    workspace.run_command(&format!(
        "light create-checkpoint --key authority.key --state operator.state --gateway {url} --publish"
    ));
    let bond = network.format_staking_command(&network.validators[0], "bond --amount 1");
    let transfer =
        format!("transfer {chain} --key payer.key --to {} --asset USD --amount 2 --batch a", network.merchant);
    for command in [&balance, &bond, &transfer] {
        workspace.run_command(command);
        std::fs::remove_file(workspace.get_path(&state_name)).unwrap();
    }
}

#[test]
fn pruned_receipts_never_cause_a_second_payment_and_do_not_stop_other_orders() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", "");
    network.gateway.set_config("gateway = { receipt_retention_s = 10, segment_bytes = 1024 }");
    network.start_nodes();
    let (merchant, payer) =
        (&network.merchant, tilbury_keys::read_account_key(&workspace.get_path("payer.key")).unwrap());
    let transfer =
        format!("transfer {} --asset USD --key payer.key --file payroll.csv --batch", network.format_chain_arguments());
    workspace.write_file("payroll.csv", format!("to,amount\n{merchant},1\n"));
    workspace.run_command(&format!("{transfer} january"));
    let url = format!(
        "{}{}?address={}&from_sequence=1",
        network.gateway.get_gateway_url(),
        paths::RECEIPT_PROOFS,
        payer.get_address()
    );
    wait_until("the receipt is pruned", || send_request(&url, None).unwrap().0 == 410);

    let (exit_code, error) = workspace.run_until_error(&format!("{transfer} january"));
    assert_eq!((exit_code, error["code"].as_str()), (4, Some("missing_receipts")));
    workspace.write_file("payroll.csv", format!("to,amount\n{merchant},2\n"));
    workspace.run_command(&format!("{transfer} february"));
    network.gateway.wait_for_blocks(2);
    network.wait_for_balance(merchant, "USD", "3.00", "");
}

/// Makes a deposit and hands the asset over. Returns the same deposit's command for the new issuer.
fn hand_over_after_deposit(workspace: &Workspace, network: &Network) -> String {
    let options = format!("{} --asset USD", network.format_chain_arguments());
    let successor = tilbury_keys::read_account_key(&workspace.get_path("payer.key")).unwrap().get_address();
    let deposit = format!("issuer deposit {options} --amount 50 --to {}", network.merchant);
    workspace.run_command(&format!("issuer mint {options} --key authority.key --amount 1"));
    workspace.run_command(&format!("{deposit} --key authority.key --reference WIRE-1"));
    workspace.run_command(&format!("issuer hand-over {options} --key authority.key --to {successor}"));
    format!("{deposit} --key payer.key --reference WIRE-1")
}

#[test]
fn checks_of_the_chain_stop_an_ineffective_or_repeated_action_but_not_a_rerun() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "parameters.max_swap_count = 0", "");
    let deposit = hand_over_after_deposit(&workspace, &network);
    assert!(workspace.run_failing_command(&deposit).contains("which may be a former issuer"));
    workspace.run_command(&format!("{deposit}0"));

    let (chain, owner) = (network.format_chain_arguments(), network.validators[0].show_key("owner.key"));
    let removal = format!("authority remove-candidate {chain} --key authority.key --owner {owner} --batch removal");
    assert!(workspace.run_failing_command(&removal).starts_with("the candidate would keep its seat"));
    workspace.run_command(&format!("{removal} --allow-seated"));
    assert_eq!(workspace.run_command(&removal)[0]["is_from_earlier_run"], true);
}

#[test]
fn new_issuer_does_not_repeat_a_pruned_deposit() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", "");
    network.gateway.set_config("gateway = { receipt_retention_s = 10, segment_bytes = 1024 }");
    network.start_nodes();
    let deposit = hand_over_after_deposit(&workspace, &network);
    let url = format!(
        "{}{}?address={}&lane=0&from_sequence=1",
        network.gateway.get_gateway_url(),
        paths::RECEIPT_PROOFS,
        network.merchant
    );
    wait_until("the receipt is pruned", || send_request(&url, None).unwrap().0 == 410);
    let error = workspace.run_failing_command(&deposit);
    assert!(error.starts_with("cannot tell whether a former issuer has made this deposit"), "{error}");
    workspace.run_command(&format!("{deposit}0 --accept-history-gap"));
    assert_eq!(workspace.run_command(&format!("{deposit}0"))[0]["is_from_earlier_run"], true);
}
