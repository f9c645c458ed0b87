//! The commands of the authority and of issuers.

use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::faulty_proxy::{FaultyProxy, ProxyFault};

const EPOCH_LENGTH: u64 = 100_000;

/// Adds the asset EUR, whose issuer has the key `issuer.key` and 1.00 EUR for fees. Returns that issuer.
fn add_euro(cluster: &Cluster) -> String {
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    let issuer = cluster.generate_key("issuer.key");
    let asset = format!("--code EUR --decimals 2 --fee 0.01 --account-price 0 --issuer {issuer}");
    workspace.run_command(&format!("authority add-asset {chain} --key devnet/keys/authority.key {asset}"));
    workspace.run_command(&format!("issuer mint {chain} --key issuer.key --asset EUR --amount 1"));
    issuer
}

fn fetch_governance(cluster: &Cluster) -> Value {
    cluster.workspace.run_command(&format!("governance {}", cluster.format_chain_arguments())).remove(0)
}

#[test]
fn deposit_and_redemption_happen_once_across_a_crash_and_a_lost_journal() {
    let cluster = Cluster::start(EPOCH_LENGTH);
    let (workspace, chain, issuer) = (&cluster.workspace, cluster.format_chain_arguments(), add_euro(&cluster));
    let (sender, holder) = (format!("{chain} --key issuer.key"), cluster.get_address(1));
    let deposit = format!("issuer deposit {sender} --asset EUR --to {holder} --reference WIRE-1");

    let process = workspace.spawn_command(&format!("{deposit} --amount 50"), "deposit.out");
    crate::workspace::wait_until("the deposit is minted", || !workspace.read_output("deposit.out").is_empty());
    drop(process);
    let steps = workspace.run_command(&format!("{deposit} --amount 50"));
    let repeated_steps = workspace.run_command(&format!("{deposit} --amount 50"));
    assert_eq!([&repeated_steps[0]["id"], &repeated_steps[1]["id"]], [&steps[0]["id"], &steps[1]["id"]]);
    let error = workspace.run_failing_command(&format!("{deposit} --amount 60"));
    assert!(error.contains("has already executed"), "{error}");
    assert_eq!(fetch_governance(&cluster)["assets"][2]["supply"], "51.00");

    // This payer has never seen the asset.
    std::fs::remove_dir_all(workspace.get_path("state")).unwrap();
    let payment =
        workspace.run_command(&format!("transfer {chain} --key payer.key --asset EUR --to {issuer} --amount 20"));
    let redeem = |id: &Value| format!("issuer redeem {sender} --payment {}", id.as_str().unwrap());
    for _ in 0..2 {
        workspace.run_command(&redeem(&payment[0]["id"]));
    }
    assert!(workspace.run_failing_command(&redeem(&steps[1]["id"])).ends_with("not to this issuer"));

    workspace.run_command(&format!("governance {chain} --proof supply.proof"));
    workspace.run_command("light init --state light.state --genesis genesis.json");
    let verified = workspace.run_command("light verify --state light.state --any-proof supply.proof");
    assert_eq!(verified[0]["governance"]["assets"][2]["supply"], "31.00");
    let mut proof = workspace.read_file("supply.proof");
    *proof.last_mut().unwrap() ^= 1;
    workspace.write_file("forged.proof", proof);
    let error = workspace.run_failing_command("light verify --state light.state --any-proof forged.proof");
    assert!(error.starts_with("the proof is invalid"), "{error}");

    std::fs::remove_dir_all(workspace.get_path("state")).unwrap();
    let account = workspace.run_command(&format!("balance {chain} {holder}"));
    assert_eq!(
        account[0]["balances"].as_array().unwrap().last().unwrap(),
        &json!({ "asset": "EUR", "value": "29.99" })
    );
}

#[test]
fn lookup_of_a_new_asset_is_retried() {
    let cluster = Cluster::start(EPOCH_LENGTH);
    add_euro(&cluster);
    std::fs::remove_dir_all(cluster.workspace.get_path("state")).unwrap();
    let proxy = FaultyProxy::start(&cluster.devnet.list_gateway_urls()[0], ProxyFault::InterruptedGovernance);
    let chain = format!("--genesis genesis.json --gateway {}", proxy.url);
    cluster.workspace.run_command(&format!("issuer mint {chain} --key issuer.key --asset EUR --amount 2"));
    assert_eq!(fetch_governance(&cluster)["assets"][2]["supply"], "3.00");
}

#[test]
fn false_asset_file_changes_no_amount_that_is_sent() {
    let cluster = Cluster::start(EPOCH_LENGTH);
    let (workspace, chain, _) = (&cluster.workspace, cluster.format_chain_arguments(), add_euro(&cluster));
    workspace.run_command(&format!("governance {chain} --export-assets false.assets"));
    let mut file: Value = serde_json::from_slice(&workspace.read_file("false.assets")).unwrap();
    file["assets"][2]["decimals"] = 4.into();
    workspace.write_file("false.assets", file.to_string());
    let options = "--key issuer.key --assets false.assets";
    let mint = format!("issuer mint {options} --asset EUR --amount 2");
    workspace.run_command(&format!("{mint} {chain}"));
    assert_eq!(fetch_governance(&cluster)["assets"][2]["supply"], "3.00");

    let proxy = FaultyProxy::start(&cluster.devnet.list_gateway_urls()[0], ProxyFault::LostGovernance);
    let (_, error) = workspace.run_until_error(&format!("{mint} --genesis genesis.json --gateway {}", proxy.url));
    assert_eq!(error["code"], "chain_unavailable", "{error}");
    assert_eq!(fetch_governance(&cluster)["assets"][2]["supply"], "3.00");

    let issuer = file["assets"][2]["issuer"].as_str().unwrap();
    let terms = format!("--to {issuer} --asset EUR --amount 1 --expires-in-s 3600 --batch pump");
    let hold = workspace.run_command(&format!("hold create {chain} {options} {terms}")).remove(0);
    let capture = format!("hold capture --hold {} {chain} {options} --amount 0.01", hold["hold_id"].as_str().unwrap());
    assert_eq!(workspace.run_command(&capture)[0]["amount"], "0.01");
}

#[test]
fn offline_signer_shows_an_added_asset_only_with_the_proof_of_its_file() {
    let cluster = Cluster::start(EPOCH_LENGTH);
    let (workspace, chain, _) = (&cluster.workspace, cluster.format_chain_arguments(), add_euro(&cluster));
    workspace.run_command(&format!("governance {chain} --export-assets true.assets"));
    let file: Value = serde_json::from_slice(&workspace.read_file("true.assets")).unwrap();
    let payment = format!("--to {} --asset EUR --amount 0.25", cluster.get_address(1));
    let issuer = file["assets"][2]["issuer"].as_str().unwrap();
    workspace.run_command(&format!("transfer {chain} --account {issuer} {payment} --batch rent --unsigned rent.json"));
    let shows_euros = |file: &Value| {
        let _ = std::fs::remove_dir_all(workspace.get_path("state"));
        workspace.write_file("copy.assets", file.to_string());
        let lines = workspace.run_command("transaction inspect rent.json --genesis genesis.json --assets copy.assets");
        let text = Value::from(lines).to_string();
        assert!(text.contains("0.25 EUR") != text.contains("25 base units of asset #2"), "{text}");
        text.contains("0.25 EUR")
    };
    assert!(shows_euros(&file));
    let mut false_file = file.clone();
    false_file["assets"][2]["decimals"] = 4.into();
    assert!(shows_euros(&false_file));
    // The encoding of an asset starts with its code and its precision.
    let false_proof = file["proof"].as_str().unwrap().replace(&hex::encode(b"EUR\x02"), &hex::encode(b"EUR\x04"));
    for proof in [false_proof.into(), Value::Null] {
        false_file["proof"] = proof;
        assert!(!shows_euros(&false_file));
    }
}

#[test]
fn each_role_acts_only_within_its_rights() {
    let cluster = Cluster::start(EPOCH_LENGTH);
    let (workspace, chain, _) = (&cluster.workspace, cluster.format_chain_arguments(), add_euro(&cluster));
    let (issuer, holder) = (format!("{chain} --key issuer.key --asset EUR"), cluster.get_address(1));
    let (authority, payment) =
        (format!("{chain} --key devnet/keys/authority.key"), format!("transfer {issuer} --to {holder} --amount 0.50"));

    workspace.run_command(&format!("issuer freeze {issuer} --holder {holder}"));
    cluster.wait_for_gateways();
    let controls = workspace.run_command(&format!("account show {holder} {}", cluster.format_gateway_arguments()));
    assert_eq!(controls[0]["frozen_assets"], json!(["EUR"]));
    assert!(workspace.run_failing_command(&payment).contains("recipient_frozen"));
    workspace.run_command(&format!("issuer unfreeze {issuer} --holder {holder}"));
    workspace.run_command(&payment);

    // The issuer has 0.48 EUR left, and the stored fee is out of date.
    workspace.run_command(&format!("issuer set-fees {issuer} --fee 0 --account-price 0.05"));
    workspace.run_command(&format!("transfer {issuer} --to {holder} --amount 0.48"));
    let error = workspace.run_failing_command(&format!("issuer mint {authority} --asset EUR --amount 1"));
    assert!(error.ends_with("not_issuer"), "{error}");
    workspace.run_command(&format!("issuer hand-over {issuer} --to {holder}"));
    workspace.run_command(&format!("issuer burn {chain} --key payer.key --asset EUR --amount 0.25"));

    let limit = format!("authority set-block-limit {chain} --key payer.key --limit 50000");
    assert!(workspace.run_failing_command(&limit).ends_with("not_authority"));
    workspace.run_command(&format!("authority schedule-version {authority} --protocol-version 9 --term 70"));
    workspace.run_command(&format!("authority hand-over {authority} --to {holder}"));
    workspace.run_command(&limit);
    let view = fetch_governance(&cluster);
    let asset = json!({
        "code": "EUR", "decimals": 2, "supply": "0.75", "fee": "0.00", "account_price": "0.05", "issuer": holder,
    });
    let fields = json!([view["authority"], view["block_limit"], view["scheduled_version"], view["assets"][2]]);
    assert_eq!(fields, json!([holder, 50_000, 9, asset]));
}

#[test]
fn removal_counts_only_the_seats_that_are_not_removed() {
    let cluster = Cluster::start(100_000);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    let [first, second, third] = [0, 1, 2].map(|index| {
        let key = tilbury_keys::read_account_key(&workspace.get_path(&format!("devnet/keys/owner-{index}.key")));
        format!(
            "authority remove-candidate {chain} --key devnet/keys/authority.key --owner {}",
            key.unwrap().get_address()
        )
    });
    for command in [first, second, format!("governance {chain}")] {
        workspace.run_command(&command);
    }
    assert!(workspace.run_failing_command(&third).starts_with("the candidate would keep its seat"));
}
