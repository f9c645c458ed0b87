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

#[test]
fn deposit_that_is_open_at_an_export_is_minted_once() {
    let workspace = Workspace::create();
    let (mut network, options) = start_network(&workspace);
    let (options, holder) = (format!("{options} --key issuer.key"), network.merchant.clone());
    let deposit = format!("issuer deposit {options} --amount 50 --to {holder} --reference W1");
    workspace.run_command(&format!("issuer freeze {options} --holder {holder}"));
    assert!(workspace.run_failing_command(&deposit).starts_with("the deposit is minted but not paid"));
    workspace.run_failing_command(&deposit.replace("W1", "W3"));
    workspace.run_command(&format!("issuer unfreeze {options} --holder {holder}"));
    // This is the journal of a run that was killed before the result of its mint.
    let query = "UPDATE attempts SET height = NULL, result_code = NULL \
                 WHERE batch_id = (SELECT id FROM batches WHERE name = 'mint for deposit W3')";
    let journal = tilbury_consumer::rusqlite::Connection::open(workspace.get_path("issuer.key.journal")).unwrap();
    assert_eq!(journal.execute(query, []), Ok(1));
    start_exported_chain(&workspace, &mut network);

    workspace.run_command(&deposit.replace("W1", "W3 --allow-repeat"));
    let error = workspace.run_failing_command(&deposit);
    for command in [format!("{deposit} --allow-repeat"), deposit.clone(), deposit.replace("W1", "W2")] {
        workspace.run_command(&command);
    }
    network.wait_for_balance(&holder, "EUR", "150.00", "");
    let governance = workspace.run_command(&format!("governance {}", network.format_chain_arguments()));
    assert_eq!(governance[0]["assets"][2]["supply"], "150.00");
    assert!(error.contains("which sends only the transfer"), "{error}");
}

#[test]
#[should_panic(expected = "known issue: a deposit of a former issuer is repeated after an export")]
fn known_issue_deposit_of_a_former_issuer_is_repeated_after_an_export() {
    let workspace = Workspace::create();
    let ((mut network, options), successor) =
        (start_network(&workspace), generate_account(&workspace, "successor.key"));
    let deposit = format!("issuer deposit {options} --amount 50 --to {} --reference W1 --key", network.merchant);
    workspace.run_command(&format!("{deposit} issuer.key"));
    workspace.run_command(&format!("issuer hand-over {options} --key issuer.key --to {successor}"));
    start_exported_chain(&workspace, &mut network);
    let output = workspace.build_command(&format!("{deposit} successor.key")).output().unwrap();
    assert!(!output.status.success(), "known issue: a deposit of a former issuer is repeated after an export");
}
