//! The operator key of the default trusted state.

use crate::sender::Sender;

#[test]
fn default_state_ignores_a_replaced_operator_key() {
    let sender = Sender::create();
    let genesis: tilbury_types::Genesis = serde_json::from_slice(&sender.workspace.read_file("genesis.json")).unwrap();
    let path = sender.workspace.get_path(&format!("state/tilbury/{}.state", genesis.compute_chain_id()));
    let read_state = || tilbury_client::read_light_client(&path).unwrap();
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
