//! Deposits across a new chain that starts from the exported state.

use std::time::SystemTime;

use crate::network::{Network, generate_account};
use crate::node::Node;
use crate::workspace::Workspace;

/// Starts a network with the asset EUR, which `issuer.key` issues. Returns it with the options that select that asset.
fn start_network(workspace: &Workspace) -> (Network<'_>, String) {
    let network = Network::start_traced(workspace, "", "");
    let (chain, issuer) = (network.format_chain_arguments(), generate_account(workspace, "issuer.key"));
    let asset = format!("--code EUR --decimals 2 --fee 0 --account-price 0 --issuer {issuer}");
    workspace.run_command(&format!("authority add-asset {chain} --key authority.key {asset}"));
    (network, format!("{chain} --asset EUR"))
}

/// Replaces the chain of `network` with one that starts from its final state.
fn start_exported_chain(workspace: &Workspace, network: &mut Network) {
    let height = network.gateway.wait_for_blocks(2).finalized.height;
    network.validators.iter_mut().chain([&mut network.gateway]).for_each(Node::stop_process);
    workspace.run_command(&format!("genesis export --config gateway/node.toml --height {height} --output state.bin"));
    let ceremony = format!(
        "network_name = 'second'\nis_test_network = true\ngenesis_time = {}\nexported_state_file = 'state.bin'\n\
         parameters = {{ seat_count = 4, slot_duration_ms = 250 }}",
        humantime::format_rfc3339_seconds(SystemTime::now())
    );
    workspace.write_file("ceremony.toml", ceremony);
    for node in network.validators.iter().chain([&network.gateway]) {
        std::fs::remove_dir_all(node.get_path("data")).unwrap();
    }
    network.assemble_genesis();
    network.start_nodes();
}

/// An exported chain does not show whether an earlier release has paid, so each account states that none has.
fn change_over(workspace: &Workspace, network: &Network, key: &str) {
    let command = format!(
        "account change-over {} --key {key} --confirm-stopped --accept-key-price",
        network.format_chain_arguments()
    );
    assert_eq!(workspace.run_until_error(&command).1["code"], "history_gap");
    workspace.run_command(&format!("{command} --accept-history-gap"));
}

#[test]
fn deposit_that_is_open_at_an_export_is_minted_once() {
    let workspace = Workspace::create();
    let (mut network, options) = start_network(&workspace);
    let (options, holder) = (format!("{options} --key issuer.key"), network.merchant.clone());
    let deposit = format!("issuer deposit {options} --amount 50 --to {holder} --reference W1");
    workspace.run_command(&format!("issuer freeze {options} --holder {holder}"));
    assert!(workspace.run_failing_command(&deposit).ends_with("recipient_frozen"));
    workspace.run_command(&format!("issuer unfreeze {options} --holder {holder}"));
    let paid_deposit = deposit.replace("W1", "W3");
    workspace.run_command(&paid_deposit);
    start_exported_chain(&workspace, &mut network);
    assert_eq!(workspace.run_until_error(&paid_deposit).1["code"], "changeover_required");
    change_over(&workspace, &network, "issuer.key");
    // The depositor's missing history stops it, and after a false confirmation the exported key.
    assert_eq!(workspace.run_until_error(&paid_deposit).1["code"], "history_gap");
    let (exit_code, error) = workspace.run_until_error(&format!("{paid_deposit} --accept-history-gap"));
    assert_eq!((exit_code, error["code"].as_str()), (4, Some("missing_receipts")));
    // The failed deposit has used its key too, so it gets a new reference.
    for reference in ["W1-B --accept-history-gap", "W1-B", "W2 --accept-history-gap"] {
        workspace.run_command(&deposit.replace("W1", reference));
    }
    network.wait_for_balance(&holder, "EUR", "150.00", "");
    let governance = workspace.run_command(&format!("governance {}", network.format_chain_arguments()));
    assert_eq!(governance[0]["assets"][2]["supply"], "150.00");
}

#[test]
fn deposit_of_a_former_issuer_needs_a_confirmation_after_an_export() {
    let workspace = Workspace::create();
    let ((mut network, options), successor) =
        (start_network(&workspace), generate_account(&workspace, "successor.key"));
    let deposit = format!("issuer deposit {options} --amount 50 --to {} --reference W1 --key", network.merchant);
    workspace.run_command(&format!("{deposit} issuer.key"));
    workspace.run_command(&format!("issuer hand-over {options} --key issuer.key --to {successor}"));
    start_exported_chain(&workspace, &mut network);
    change_over(&workspace, &network, "successor.key");
    let command = format!("{deposit} successor.key");
    assert_eq!(workspace.run_until_error(&command).1["code"], "history_gap");
    workspace.run_command(&command.replace("W1", "W2 --accept-history-gap"));
}

#[test]
fn signed_deposit_is_not_submitted_after_the_former_issuer_has_made_it() {
    let workspace = Workspace::create();
    let ((network, options), successor) = (start_network(&workspace), generate_account(&workspace, "successor.key"));
    let deposit = format!("issuer deposit {options} --amount 50 --to {} --reference W1", network.merchant);
    workspace.run_command(&format!("{deposit} --account {successor} --unsigned deposit.json"));
    workspace.run_command("transaction sign deposit.json --genesis genesis.json --key successor.key");
    workspace.run_command(&format!("{deposit} --key issuer.key"));
    workspace.run_command(&format!("issuer hand-over {options} --key issuer.key --to {successor}"));
    let submission = format!("transaction submit deposit.json {}", network.format_chain_arguments());
    assert!(workspace.run_failing_command(&submission).contains("which may be a former issuer"));
}
