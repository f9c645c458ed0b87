//! Recovery of expired and frozen states, and refusal of bad input. These need no cluster.

use serde_json::json;
use tilbury_client::get_unix_time_ms;
use tilbury_keys::SecretKey;
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_types::fixtures::derive_account_key;
use tilbury_types::{Address, ChainParameters, Height, Proof, Slot, encode};

use crate::workspace::Workspace;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// Nothing can listen on port 0.
const CHAIN_ARGUMENTS: &str = "--genesis genesis.json --gateway http://127.0.0.1:0";

/// Writes `genesis.json` for a chain that is `age_ms` old, `operator.key` and `other.key`. Returns the operator.
fn create_chain(workspace: &Workspace, age_ms: u64) -> (TestChain, Address) {
    let chain = TestChain::new(ChainParameters::new(get_unix_time_ms() - age_ms, 4), Churn::Pool);
    workspace.write_file("genesis.json", serde_json::to_vec(chain.get_genesis()).unwrap());
    for (index, file_name) in ["operator.key", "other.key"].into_iter().enumerate() {
        SecretKey::Account(derive_account_key(index)).write_file(&workspace.get_path(file_name)).unwrap();
    }
    (chain, derive_account_key(0).get_address())
}

#[test]
fn expired_terminal_is_refused_until_the_operator_signs_a_checkpoint() {
    let workspace = Workspace::create();
    let (mut chain, operator) = create_chain(&workspace, 20 * DAY_MS);
    let height = chain.append_edited_block(Vec::new(), |header| header.slot = Slot(10 * DAY_MS / 750));
    chain.append_block(Vec::new());
    let mut operator_client = chain.create_client();
    operator_client.verify_finality(&chain.prove_finality(height), chain.get_time_ms()).unwrap();
    workspace.write_file("operator.state", operator_client.to_bytes());
    for name in ["operator", "other"] {
        workspace.run_command(&format!(
            "light create-checkpoint --state operator.state --key {name}.key --output {name}.checkpoint"
        ));
    }

    let terminal = format!("terminal {CHAIN_ARGUMENTS} --state till.db --address {operator} --operator {operator}");
    let process = workspace.spawn_command(&terminal, "terminal.out");
    crate::workspace::wait_until("the terminal has retried its unreachable gateway", || {
        workspace.read_output("terminal.out").len() > 1
    });
    drop(process);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let terminal = terminal.replace("127.0.0.1:0", &listener.local_addr().unwrap().to_string());
    runtime.spawn(axum::serve(listener, axum::Router::new()).into_future());
    assert!(workspace.run_failing_command(&terminal).contains("no gateway serves a current checkpoint file"));
    assert_eq!(workspace.run_command("light status --state till.db")[0]["condition"], "expired");
    assert_eq!(
        workspace.run_failing_command("light import-checkpoint --state till.db other.checkpoint"),
        "cannot import other.checkpoint: checkpoint file is not signed by the client's operator_key"
    );
    std::fs::copy(workspace.get_path("till.db"), workspace.get_path("copy.db")).unwrap();
    let other = derive_account_key(1).get_address();
    workspace.run_command(&format!("light import-checkpoint --state copy.db --operator {other} other.checkpoint"));
    // The service file still names the replaced key.
    let process = workspace.spawn_command(&terminal.replace("till.db", "copy.db"), "copy.out");
    crate::workspace::wait_until("the terminal has started", || workspace.read_output("copy.out").len() > 1);
    drop(process);
    let light_client = tilbury_consumer::read_light_client(&workspace.get_path("copy.db")).unwrap();
    assert_eq!(light_client.get_settings().operator_key, Some(other));
    let state = workspace.run_command("light import-checkpoint --state till.db operator.checkpoint").remove(0);
    assert_eq!((&state["condition"], &state["finalized_height"]), (&json!("usable"), &json!(1)));

    let init = format!("light init --state light.state --genesis genesis.json --operator {operator}");
    assert!(workspace.run_failing_command(&init).starts_with("pass --gateway or --checkpoint: trusted state expired"));
    assert_eq!(workspace.run_command(&format!("{init} --checkpoint operator.checkpoint")), [state]);
}

#[test]
fn conflicting_proof_files_freeze_the_state_and_yield_evidence() {
    let workspace = Workspace::create();
    let (mut chain, _) = create_chain(&workspace, DAY_MS);
    let mut fork = chain.clone();
    fork.append_edited_block(Vec::new(), |header| header.slot = Slot(2));
    for (branch, file_name) in [(&mut chain, "first.proof"), (&mut fork, "second.proof")] {
        branch.extend_to(Height(2));
        workspace.write_file(file_name, encode(&Proof::Finality(branch.prove_finality(Height(1)))));
    }
    workspace.run_command("light init --state light.state --genesis genesis.json");
    workspace.run_command("light verify --state light.state --any-proof first.proof");
    assert!(workspace.run_failing_command("light verify --state light.state second.proof").contains("export-evidence"));
    assert!(
        workspace.run_failing_command("light verify --state light.state first.proof").starts_with("client is frozen")
    );
    let [trusted, conflicting] = [chain, fork].map(|branch| branch.get_header(Height(1)).compute_id());
    let evidence = workspace.run_command("light export-evidence --state light.state --output conflict.evidence");
    let offenders = &evidence[0]["offenders"];
    assert_ne!(offenders.as_array().unwrap().len(), 0);
    assert_eq!(evidence, [json!({ "trusted": trusted, "conflicting": conflicting, "offenders": offenders })]);
}

#[test]
fn invalid_payment_file_is_refused_before_anything_is_signed() {
    let workspace = Workspace::create();
    let (_, recipient) = create_chain(&workspace, DAY_MS);
    let transfer = format!("transfer {CHAIN_ARGUMENTS} --key operator.key --file payroll.csv");
    workspace.write_file("payroll.csv", format!("recipient,amount\n{recipient},1\n{recipient},-2\n,3\n"));
    let expected = "payroll.csv: the file has invalid rows, and nothing was sent:\n  \
                    line 3: amount \"-2\" is not a positive decimal amount of USD";
    assert_eq!(workspace.run_failing_command(&transfer), expected);
    assert!(!workspace.get_path("operator.key.journal").exists());

    workspace.write_file("payroll.csv", format!("recipient,amount\n{recipient},1\n"));
    let error = workspace.run_failing_command(&format!("{transfer} --results payroll.csv"));
    assert_eq!(error, "--results must not be the same file as --file");
}
