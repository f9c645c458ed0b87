//! The operator key of the default trusted state.

use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_types::fixtures::derive_account_key;
use tilbury_types::{ChainParameters, Slot};

use crate::sender::Sender;
use crate::workspace::{Workspace, wait_until};

#[test]
fn default_state_ignores_a_replaced_operator_key() {
    let sender = Sender::create();
    let genesis: tilbury_types::Genesis = serde_json::from_slice(&sender.workspace.read_file("genesis.json")).unwrap();
    let path = sender.workspace.get_path(&format!("state/tilbury/{}.state", genesis.compute_chain_id()));
    let read_state = || tilbury_consumer::read_light_client(&path).unwrap();
    let (old_key, new_key) = (&sender.address, &sender.recipient);
    let command = format!("balance --genesis genesis.json --gateway {} {old_key}", sender.get_gateway_url());
    let read_key = || read_state().get_settings().operator_key.unwrap().to_string();
    let pin_key = |key: &str| {
        sender.workspace.run_command(&format!("{command} --operator {key}"));
        read_key()
    };
    assert_eq!(pin_key(old_key), *old_key);
    // The replacement does not depend on a later block.
    let failing_command = format!("balance --genesis genesis.json --gateway {}/missing", sender.get_gateway_url());
    sender.workspace.run_failing_command(&format!("{failing_command} {old_key} --operator {new_key}"));
    assert_eq!(read_key(), *new_key);
    assert_eq!(pin_key(old_key), *new_key);
    std::fs::remove_file(path.with_extension(format!("{old_key}.replaced"))).unwrap();
    assert_eq!(pin_key(old_key), *old_key);
}

#[test]
fn key_stays_replaced_after_a_deletion_of_the_state_or_an_import() {
    let sender = Sender::create();
    let genesis: tilbury_types::Genesis = serde_json::from_slice(&sender.workspace.read_file("genesis.json")).unwrap();
    let path = sender.workspace.get_path(&format!("state/tilbury/{}.state", genesis.compute_chain_id()));
    let command = format!("balance --genesis genesis.json --gateway {} {}", sender.get_gateway_url(), sender.address);
    let pin_key = |key| {
        sender.workspace.run_command(&format!("{command} --operator {key}"));
        tilbury_consumer::read_light_client(&path).unwrap().get_settings().operator_key.unwrap()
    };
    let [first_key, second_key, third_key] = [1, 2, 3].map(|index| derive_account_key(index).get_address());
    pin_key(first_key);
    std::fs::remove_file(&path).unwrap();
    assert_eq!([second_key, first_key].map(pin_key), [second_key; 2]);

    // As `light import-checkpoint --operator` does.
    let store = tilbury_consumer::open_state_store(&path).unwrap();
    let settings = tilbury_light::Settings { operator_key: Some(third_key), ..Default::default() };
    store.save_light_client(&store.load_light_client().unwrap().with_settings(settings)).unwrap();
    drop(store);
    assert_eq!([second_key, third_key].map(pin_key), [third_key; 2]);
}

#[test]
fn expired_state_imports_no_checkpoint_of_another_key_than_the_named_one() {
    let (workspace, key) = (Workspace::create(), derive_account_key(1).get_address());
    let genesis = TestChain::new(ChainParameters::new(1_000_000_000_000, 4), Churn::Pool).get_genesis().clone();
    workspace.write_file("genesis.json", serde_json::to_vec(&genesis).unwrap());
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let command = format!("balance --genesis genesis.json --gateway http://{} {key}", listener.local_addr().unwrap());
    workspace.run_failing_command(&format!("{command} --operator {key}"));
    let error = workspace.run_failing_command(&format!("{command} --operator {}", genesis.authority));
    assert!(error.starts_with("the state needs a checkpoint, and --operator"), "{error}");

    std::fs::remove_file(workspace.get_path(&format!("state/tilbury/{}.state", genesis.compute_chain_id()))).unwrap();
    let error = workspace.run_failing_command(&command);
    assert!(error.contains(&format!("operator key {} has been replaced", genesis.authority)), "{error}");
}

#[test]
fn import_pins_a_replaced_operator_key_only_on_request() {
    const DAY_MS: u64 = 24 * 60 * 60 * 1000;
    let (workspace, now_ms) = (Workspace::create(), tilbury_client::get_unix_time_ms());
    let mut chain = TestChain::new(ChainParameters::new(now_ms - 20 * DAY_MS, 4), Churn::Pool);
    workspace.write_file("genesis.json", serde_json::to_vec(chain.get_genesis()).unwrap());
    let height = chain.append_edited_block(Vec::new(), |header| header.slot = Slot(10 * DAY_MS / 750));
    chain.append_block(Vec::new());
    let mut client = chain.create_client();
    client.verify_finality(&chain.prove_finality(height), chain.get_time_ms()).unwrap();
    let [old_key, new_key] = [1, 2].map(derive_account_key).map(|key| {
        let file = client.export_checkpoint(&key, now_ms).unwrap();
        workspace.write_file(&format!("{}.checkpoint", key.get_address()), file.to_bytes());
        key.get_address()
    });
    let terminal = format!(
        "terminal --genesis genesis.json --gateway http://127.0.0.1:0 --state till.db --address {old_key} --operator {old_key}"
    );
    let process = workspace.spawn_command(&terminal, "terminal.out");
    wait_until("the terminal has started", || workspace.read_output("terminal.out").len() > 1);
    drop(process);
    let read_client = |name| tilbury_consumer::read_light_client(&workspace.get_path(name)).unwrap();
    workspace.write_file("light.state", read_client("till.db").to_bytes());

    for name in ["till.db", "light.state"] {
        let format_import = |key| format!("light import-checkpoint --state {name} --operator {key} {key}.checkpoint");
        workspace.run_command(&format_import(new_key));
        let expired_client = chain.create_client().with_settings(*read_client(name).get_settings());
        tilbury_consumer::open_state_store(&workspace.get_path(name))
            .unwrap()
            .save_light_client(&expired_client)
            .unwrap();
        let error = workspace.run_failing_command(&format_import(old_key));
        assert!(error.starts_with(&format!("another key has replaced the operator key {old_key}")), "{error}");
        workspace.run_command(&format!("{} --allow-replaced-operator", format_import(old_key)));
        assert_eq!(read_client(name).get_settings().operator_key, Some(old_key));
    }
}
