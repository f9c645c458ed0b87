//! The operator key of the default trusted state.

use crate::sender::Sender;
use crate::workspace::wait_until;

#[test]
#[should_panic(expected = "known issue: --operator pins a replaced key again")]
fn known_issue_default_state_ignores_a_replaced_operator_key() {
    let sender = Sender::create();
    let genesis: tilbury_types::Genesis = serde_json::from_slice(&sender.workspace.read_file("genesis.json")).unwrap();
    let path = sender.workspace.get_path(&format!("state/tilbury/{}.state", genesis.compute_chain_id()));
    let read_state = || tilbury_client::read_light_client(&path).unwrap();
    let (old_key, new_key) = (&sender.address, &sender.recipient);
    let command = format!("balance --genesis genesis.json --gateway {} {old_key}", sender.get_gateway_url());
    sender.workspace.run_command(&command);
    let pin_key = |key: &str| {
        let height = read_state().get_finalized_height();
        wait_until("the command has stored a later state", || {
            sender.workspace.run_command(&format!("{command} --operator {key}"));
            read_state().get_finalized_height() > height
        });
        read_state().get_settings().operator_key.unwrap().to_string()
    };
    assert_eq!(pin_key(old_key), *old_key);
    assert_eq!(pin_key(new_key), *new_key);
    assert_eq!(pin_key(old_key), *new_key, "known issue: --operator pins a replaced key again");
}
