//! A chain without any plaintext key, and with a checkpoint key of its own.

use crate::network::{Network, generate_account};
use crate::workspace::{TOKEN_KEY, Workspace};

/// Replaces the key file `name` by its copy with the passphrase in `passphrase_name`.
pub(crate) fn encrypt_key(workspace: &Workspace, name: &str, passphrase_name: &str) {
    let secret = workspace.read_output(name)[0]["secret"].as_str().unwrap().to_owned();
    workspace.run_command(&format!("key encrypt {name} --output encrypted --passphrase-file {passphrase_name}"));
    assert!(!String::from_utf8(workspace.read_file("encrypted")).unwrap().contains(&secret));
    std::fs::rename(workspace.get_path("encrypted"), workspace.get_path(name)).unwrap();
}

/// Starts the chain of the only validator of `network`, whose registration has the further `arguments`.
pub(crate) fn start_chain(network: &mut Network, arguments: &str) {
    let (workspace, address) = (network.workspace, network.validators[0].get_peer_address());
    workspace.run_command(&format!(
        "genesis register --ceremony ceremony.toml --vote-key validator-0/vote.key --network-key validator-0/network.key \
         --address {address} --stake 1000 --output registration.json {arguments}"
    ));
    workspace.run_command("genesis assemble --ceremony ceremony.toml --output-directory . registration.json");
    network.validators[0].run_command("node --init");
    network.start_nodes();
}

#[test]
fn script_gets_a_plaintext_key_only_on_request() {
    let workspace = Workspace::create();
    for (flag, is_written) in [("", false), ("--unencrypted", true)] {
        let mut command = workspace.build_command(&format!("key generate --kind vote --output vote.key {flag}"));
        let output = command.env_remove("TILBURY_UNENCRYPTED_KEYS").output().unwrap();
        assert_eq!([output.status.success(), workspace.get_path("vote.key").exists()], [is_written; 2]);
        assert_eq!(String::from_utf8(output.stderr).unwrap().contains("needs a passphrase"), !is_written);
    }
}

#[test]
fn changed_passphrase_replaces_the_old_one_and_each_failure_names_its_cause() {
    let workspace = Workspace::create();
    [("old", "first"), ("new", "second"), ("empty", "\n")]
        .iter()
        .for_each(|(name, text)| workspace.write_secret_file(name, text));
    let expected = workspace.run_command("key generate --kind account --output old.key --passphrase-file old");
    let swapped_command = "key encrypt old.key --output new.key --passphrase-file new --passphrase-file old";
    assert!(workspace.run_failing_command(swapped_command).contains("already has this passphrase"));
    workspace.run_command("key encrypt old.key --output new.key --passphrase-file old --passphrase-file new");
    assert_eq!(workspace.run_command("key show new.key --passphrase-file new"), expected);
    workspace.set_mode("new", 0o644);
    for (command, expected_error) in [
        ("show new.key", "the key is encrypted; pass --passphrase-file"),
        ("show new.key --passphrase-file old", "the passphrase is wrong"),
        ("show new.key --passphrase-file new", "gives other users access"),
        ("generate --kind vote --output vote.key --passphrase-file empty", "the new passphrase is empty"),
        ("generate --kind vote --output vote.key --passphrase-file missing", "No such file"),
        ("encrypt old.key --output new.key --passphrase-file old", "exists"),
    ] {
        let error = workspace.run_failing_command(&format!("key {command}"));
        assert!(error.contains(expected_error), "{command}: {error}");
    }
    assert!(!workspace.get_path("vote.key").exists());
}

#[test]
fn client_that_pins_the_authority_accepts_its_delegate_and_the_successor() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    start_chain(&mut network, "--owner-key validator-0/owner.key");
    let url = network.gateway.get_gateway_url();
    let publish = format!("light create-checkpoint --state light.state --gateway {url} --publish");
    workspace.run_command("light init --state light.state --genesis genesis.json");
    for (issuer, name) in [("authority.key", "first"), ("first.key --delegation first.delegation", "second")] {
        let delegate = generate_account(&workspace, &format!("{name}.key"));
        workspace.run_command(&format!(
            "light delegate --genesis genesis.json --key {issuer} --to {delegate} --output {name}.delegation"
        ));
        network.gateway.wait_for_blocks(2);
        let published = workspace.run_command(&format!("{publish} --key {name}.key --delegation {name}.delegation"));
        workspace.run_command(&format!("light init --state {name}.state --genesis genesis.json"));
        let imported = workspace.run_command(&format!("light import-checkpoint --state {name}.state --gateway {url}"));
        assert_eq!(imported[0]["finalized_height"], published[0]["finalized_height"].as_u64().unwrap());
    }
    let error = workspace.run_failing_command(&format!("{publish} --key first.key --delegation second.delegation"));
    assert!(error.starts_with("second.delegation is a delegation to til1"), "{error}");
    workspace.write_secret_file("passphrase", "text");
    encrypt_key(&workspace, "first.key", "passphrase");
    let error = workspace.run_failing_command(&format!("{publish} --key authority.key --output first.key"));
    assert!(error.contains("holds a key"), "{error}");
}

#[test]
#[ignore = "needs SoftHSM"]
fn token_key_signs_a_registration_a_checkpoint_and_a_delegation() {
    let workspace = Workspace::create();
    workspace.create_token();
    let address = generate_account(&workspace, TOKEN_KEY);
    let mut network = Network::prepare_ceremony(&workspace, 1, &format!("authority = '{address}'"));
    start_chain(&mut network, &format!("--owner-key {TOKEN_KEY}"));
    let (url, delegate) = (network.gateway.get_gateway_url(), &network.merchant);
    workspace.run_command(&format!(
        "light delegate --genesis genesis.json --key {TOKEN_KEY} --to {delegate} --output delegation"
    ));
    workspace.run_command("light init --state light.state --genesis genesis.json");
    for signer in [TOKEN_KEY, "merchant.key --delegation delegation"] {
        let publish = format!("light create-checkpoint --state light.state --gateway {url} --publish --key {signer}");
        assert_eq!(workspace.run_command(&publish)[0]["operator"], address);
    }
}
