//! Nothing is sent that the balance, the fees or the chain's current assets rule out.

use crate::cluster::Cluster;

#[test]
fn balance_check_counts_account_prices_and_the_latest_block_also_in_a_dry_run() {
    let cluster = Cluster::start(100_000);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    let fees = "--asset USD --fee 0.01 --account-price 0.10";
    workspace.run_command(&format!("issuer set-fees {chain} --key devnet/keys/authority.key {fees}"));
    // A proof has the state before its block, so the new fees are provable later than their receipt. This waits for that.
    workspace.run_command(&format!("governance {chain}"));
    let format_transfer = |name: &str, recipient: &str, amounts: &[&str]| {
        let rows: String = amounts.iter().map(|amount| format!("{recipient},{amount}\n")).collect();
        workspace.write_file(name, format!("recipient,amount\n{rows}"));
        format!("transfer {chain} --key payer.key --asset USD --file {name}")
    };
    let (new_recipient, recipient) = (cluster.generate_key("new.key"), cluster.get_address(2).to_string());
    let [new_transfer, transfer] = [("new.csv", &new_recipient), ("all.csv", &recipient)]
        .map(|(name, recipient)| format_transfer(name, recipient, &["900000.00", "99999.89"]));
    workspace.run_command(&format!("{transfer} --dry-run"));
    for option in ["--dry-run", ""] {
        let error = workspace.run_failing_command(&format!("{new_transfer} {option}"));
        assert!(error.ends_with("exceed the balance of 1000000.00 USD by 0.01"), "{error}");
    }
    workspace.run_command(&format_transfer("first.csv", &recipient, &["600000.00"]));
    let payment =
        format!("transfer {chain} --key payer.key --asset USD --to {recipient} --amount 500000 --batch second");
    let error = workspace.run_failing_command(&payment);
    assert!(error.contains("exceed the balance"), "{error}");
}

#[test]
fn machine_without_an_asset_list_uses_the_current_assets_and_fees() {
    let cluster = Cluster::start(100_000);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    let (issuer, holder) = (cluster.generate_key("issuer.key"), cluster.get_address(1));
    let forget_assets = || std::fs::remove_dir_all(workspace.get_path("state")).unwrap();
    let asset = format!("--code GOLD --decimals 2 --fee 0 --account-price 0 --issuer {issuer}");
    workspace.run_command(&format!("authority add-asset {chain} --key devnet/keys/authority.key {asset}"));
    forget_assets();
    workspace.write_file("payroll.csv", format!("January (GOLD)\nrecipient,amount\n{issuer},5\n"));
    let error = workspace.run_failing_command(&format!(
        "transfer {chain} --key payer.key --asset USD --file payroll.csv --total 5 GOLD"
    ));
    assert!(error.contains("with \"GOLD\", but it would be paid in USD"), "{error}");

    let options = format!("{chain} --key issuer.key --asset GOLD");
    let deposit = format!("issuer deposit {options} --amount 500 --to {holder} --reference W1");
    assert!(workspace.run_failing_command(&deposit.replace(" W1", "=")).starts_with("--reference is empty"));
    workspace.run_command(&format!("issuer freeze {options} --holder {holder}"));
    assert!(workspace.run_failing_command(&deposit).ends_with("recipient_frozen"));
    workspace.run_command(&format!("issuer unfreeze {options} --holder {holder}"));
    assert_eq!(workspace.run_until_error(&format!("{deposit} --timeout-s 0")).0, 4);
    workspace.run_command(&deposit);

    workspace.run_command(&format!("issuer set-fees {options} --fee 400 --account-price 0"));
    workspace.run_command(&format!("governance {chain}"));
    let transfer = format!("transfer {chain} --key payer.key --asset GOLD --to {issuer} --amount 1");
    assert!(workspace.run_failing_command(&transfer).contains("charges up to 400.00 GOLD"));
    let error = workspace.run_failing_command(&deposit.replace("W1", "W2"));
    assert!(error.starts_with("line 1: the issuer charges up to 400.00 GOLD"), "{error}");
    // Another amount would be refused if the first had been minted.
    workspace.run_command(&format!("issuer mint {options} --amount 400"));
    workspace.run_command(&format!("{} --accept-high-fee", deposit.replace("W1", "W2").replace(" 500 ", " 600 ")));
    let payment = workspace.run_command(&format!("{transfer} --accept-high-fee")).remove(0);
    forget_assets();
    workspace
        .run_command(&format!("issuer redeem {chain} --key issuer.key --payment {}", payment["id"].as_str().unwrap()));

    let bond = format!("staking bond {chain} --key devnet/keys/owner-0.key --batch top-up --amount");
    workspace.run_command(&format!("{bond} 1"));
    let error = workspace.run_failing_command(&format!("{bond} 2"));
    assert!(error.contains("has already executed"), "{error}");
}
