//! Accounts with several signers, offline transactions, and keys in a PKCS#11 token.

use serde_json::json;

use crate::cluster::Cluster;
use crate::workspace::TOKEN_KEY;

const EPOCH_LENGTH: u64 = 100_000;
const OFFLINE: &str = "--genesis genesis.json";

/// Makes account 1 a 2-of-3 account of `alice.key`, `bob.key` and `third_key`. Returns their addresses.
fn share_account(cluster: &Cluster, third_key: &str) -> [String; 3] {
    let signers = ["alice.key", "bob.key", third_key].map(|name| cluster.generate_key(name));
    let options = format!("{} --key payer.key --threshold 2", cluster.format_chain_arguments());
    cluster.workspace.run_command(&format!("account set-signers {options} --signer {}", signers.join(",")));
    cluster.wait_for_gateways();
    signers
}

fn sign_file(cluster: &Cluster, file_name: &str, keys: &[&str]) {
    for key in keys {
        cluster.workspace.run_command(&format!("transaction sign {file_name} {OFFLINE} --key {key}"));
    }
}

#[test]
fn payment_file_from_a_shared_account_is_signed_offline_and_paid_once() {
    let cluster = Cluster::start(EPOCH_LENGTH);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    let [_, bob, _] = share_account(&cluster, "carol.key");
    let (treasury, employee) = (cluster.get_address(1), cluster.get_address(2));
    let payroll = format!("recipient,amount\n{employee},10.00\n{employee},10.00\n{employee},5.00\n");
    workspace.write_file("payroll.csv", &payroll);
    let transfer = format!("transfer {chain} --account {treasury} --asset USD --file payroll.csv --batch january");
    workspace.run_command(&format!("{transfer} --unsigned payroll.json"));
    workspace.run_command(&format!("{transfer} --unsigned rebuilt.json --valid-days 5"));
    let lines = workspace.run_command(&format!("transaction inspect payroll.json {OFFLINE}"));
    assert_eq!(lines[2]["action"], format!("pay 5.00 USD to {employee}, lane 0"));
    assert_eq!((&lines[3]["totals"], &lines[3]["signers"]), (&json!(["25.00 USD"]), &json!([])));

    // The account's own key is no signer any more.
    workspace.write_file("bob.json", workspace.read_file("payroll.json"));
    sign_file(&cluster, "payroll.json", &["alice.key", "payer.key"]);
    let submit = format!("transaction submit payroll.json {chain}");
    let error = workspace.run_failing_command(&submit);
    assert!(error.contains("needs 2 of its signers, but signature_count is 1") && error.contains(&bob), "{error}");
    sign_file(&cluster, "bob.json", &["bob.key"]);
    let combine = format!("transaction combine payroll.json {OFFLINE}");
    assert!(workspace.run_failing_command(&format!("{combine} rebuilt.json")).ends_with("different transactions"));
    workspace.run_command(&format!("{combine} bob.json"));

    let text = String::from_utf8(workspace.read_file("payroll.json")).unwrap();
    workspace.write_file("edited.json", text.replace("f401000000000000", "f501000000000000"));
    let error = workspace.run_failing_command(&format!("transaction inspect edited.json {OFFLINE}"));
    assert!(error.contains("line 2: the signature of"), "{error}");

    assert_eq!(workspace.run_command(&submit)[0]["paid_count"], 3);
    sign_file(&cluster, "rebuilt.json", &["alice.key", "carol.key"]);
    for command in [
        submit,
        format!("transaction submit rebuilt.json {chain}"),
        format!("{transfer} --key bob.key --key carol.key"),
    ] {
        let report = workspace.run_command(&command);
        assert_eq!(report[0]["paid_earlier_count"], 3, "{command}");
    }

    workspace.write_file("payroll.csv", format!("{payroll}{employee},1.00\n"));
    let lines = workspace.run_command(&format!("{transfer} --unsigned appended.json"));
    assert_eq!((&lines[1]["transaction_count"], &lines[1]["sent_count"]), (&json!(1), &json!(3)));
    sign_file(&cluster, "appended.json", &["bob.key", "carol.key"]);
    assert_eq!(workspace.run_command(&format!("transaction submit appended.json {chain}"))[0]["paid_count"], 4);
    assert_eq!(cluster.fetch_balance(2), "1000026.00");
}

#[test]
fn failed_offline_transaction_is_reported_on_any_machine_and_built_anew_with_another_id() {
    let cluster = Cluster::start(EPOCH_LENGTH);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    let build = format!("issuer mint {chain} --account {} --asset USD --amount 1 --batch a", cluster.get_address(1));
    let first = workspace.run_command(&format!("{build} --unsigned mint.json"));
    sign_file(&cluster, "mint.json", &["payer.key"]);
    for _ in 0..3 {
        let error = workspace.run_failing_command(&format!("transaction submit mint.json {chain}"));
        assert!(error.ends_with("not_issuer"), "{error}");
    }
    let second = workspace.run_command(&format!("{build} --unsigned mint.json"));
    assert_ne!(first[0]["id"], second[0]["id"]);
}

#[test]
#[ignore = "needs SoftHSM"]
fn token_key_signs_online_and_offline_and_helps_to_replace_a_lost_signer() {
    let cluster = Cluster::start(EPOCH_LENGTH);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    workspace.create_token();
    let [alice, _, carol] = share_account(&cluster, TOKEN_KEY);
    let error = workspace.run_failing_command(&format!("key generate --kind account --output {TOKEN_KEY}"));
    assert!(error.ends_with("expected 0"), "{error}");

    let (account, dave) = (format!("{chain} --account {}", cluster.get_address(1)), cluster.generate_key("dave.key"));
    let signers = format!("--threshold 2 --signer {alice},{carol},{dave}");
    workspace.run_command(&format!("account set-signers {account} {signers} --unsigned signers.json"));
    sign_file(&cluster, "signers.json", &["alice.key", TOKEN_KEY]);
    workspace.run_command(&format!("transaction submit signers.json {chain}"));

    let payment =
        format!("transfer {account} --asset USD --to {} --amount 7 --key {TOKEN_KEY}", cluster.get_address(2));
    assert!(workspace.run_failing_command(&format!("{payment} --key bob.key")).contains("needs 2 of its signers"));
    workspace.run_command(&format!("{payment} --key dave.key"));
    assert_eq!(cluster.fetch_balance(2), "1000007.00");
    for (attribute, expected_error) in [("serial=0000", "0 tokens match"), ("id=%99", "has 0 Ed25519 keys")] {
        let error =
            workspace.run_failing_command(&format!("key show {}", TOKEN_KEY.replace('?', &format!(";{attribute}?"))));
        assert!(error.contains(expected_error), "{error}");
    }
    workspace.run_command(&format!("key show {}", TOKEN_KEY.replace('?', ";model=SoftHSM%20v2;type=private?")));
    workspace.write_secret_file("pin", "4321");
    let error = workspace.run_failing_command(&format!("key show {TOKEN_KEY}"));
    assert!(error.contains("PIN is incorrect") && !error.contains("4321"), "{error}");
}
