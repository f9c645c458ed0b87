//! Statements of accounts on a real cluster.

use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::sender::Sender;

fn select_fields(value: &Value, names: &str) -> String {
    let format_field = |name| value[name].as_str().map_or(value[name].to_string(), str::to_owned);
    names.split(' ').map(format_field).collect::<Vec<_>>().join(" ")
}

/// Returns the status, the opening balance, the five sums, the closing balance and the difference of `code`.
fn format_asset(summary: &Value, code: &str) -> String {
    let asset = summary["assets"].as_array().unwrap().iter().find(|asset| asset["asset"] == code).unwrap();
    select_fields(asset, "status opening_balance incoming outgoing minted burned fees closing_balance unexplained")
}

#[test]
fn statements_reconcile_with_proven_balances_and_supply() {
    let cluster = Cluster::start(100_000);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    let (issuer, holder) = (cluster.generate_key("issuer.key"), cluster.generate_key("holder.key"));
    let fetch_summary = |address: &str, options: &str| {
        workspace.run_command(&format!("statement {chain} {address} --output statement.json {options}")).remove(0)
    };
    let read_entries = || {
        let file: Value = serde_json::from_slice(&workspace.read_file("statement.json")).unwrap();
        file["entries"].as_array().unwrap().clone()
    };
    assert_eq!((&fetch_summary(&holder, "")["assets"], read_entries()), (&json!([]), vec![]));

    let asset = format!("--code EUR --decimals 2 --fee 0.01 --account-price 0.10 --issuer {issuer}");
    workspace.run_command(&format!("authority add-asset {chain} --key devnet/keys/authority.key {asset}"));
    let sender = format!("{chain} --key issuer.key --asset EUR");
    workspace.run_command(&format!("issuer mint {sender} --amount 100"));
    workspace.run_command(&format!("transfer {sender} --to {holder} --amount 30 --lane 7 --reference =1+1"));
    fetch_summary(&issuer, "--proof issuer.proof");
    workspace.run_command(&format!("transfer {chain} --key holder.key --asset EUR --to {issuer} --amount 5"));
    workspace.run_command(&format!("transfer {sender} --to {issuer} --amount 2 --lane 1"));
    workspace.run_command(&format!("issuer freeze {sender} --holder {holder}"));
    workspace.run_failing_command(&format!("transfer {sender} --to {holder} --amount 1"));
    workspace.run_command(&format!("issuer burn {sender} --amount 5"));

    std::fs::remove_dir_all(workspace.get_path("state")).unwrap();
    let summary = fetch_summary(&issuer, "");
    assert_eq!(format_asset(&summary, "EUR"), "reconciled 0.00 7.00 32.00 100.00 5.00 0.13 69.87 0.00");
    let entries = read_entries();
    let expected_rows = [
        "mint 100.00 0.00 success",
        "outgoing -30.00 0.11 success",
        "incoming 5.00 0.00 success",
        "incoming 2.00 0.00 success",
        "outgoing -2.00 0.01 success",
        "governance 0.00 0.00 success",
        "outgoing 0.00 0.01 recipient_frozen",
        "burn -5.00 0.00 success",
    ];
    assert_eq!(entries.iter().map(|it| select_fields(it, "kind amount fee result")).collect::<Vec<_>>(), expected_rows);
    assert_eq!(select_fields(&entries[1], "counterparty lane description"), format!("{holder} 7 =1+1"));
    // The closing balances and the fees are the supply: 69.87 + 24.99 + 0.13 + 0.01.
    assert_eq!(
        format_asset(&fetch_summary(&holder, ""), "EUR"),
        "reconciled 0.00 30.00 5.00 0.00 0.00 0.01 24.99 0.00"
    );
    assert_eq!(workspace.run_command(&format!("governance {chain}"))[0]["assets"][2]["supply"], "95.00");

    let [since, until] = [2, 7].map(|index| entries[index]["time"].as_str().unwrap());
    let period = format!("--since {since} --until {until}");
    let balances = "69.89 7.00 2.00 0.00 0.00 0.02 74.87";
    assert_eq!(format_asset(&fetch_summary(&issuer, &period), "EUR"), format!("unchecked {balances} null"));
    assert_eq!(read_entries(), entries[2..7]);
    let summary = fetch_summary(&issuer, &format!("--until {until} --earlier-proof issuer.proof"));
    assert_eq!(format_asset(&summary, "EUR"), format!("reconciled {balances} 0.00"));
    let command = format!("statement {chain} {holder} --output statement.json --earlier-proof issuer.proof");
    assert!(workspace.run_failing_command(&command).starts_with("the earlier proof is invalid"));
    assert_eq!(read_entries(), entries[2..7]);

    workspace.run_command(&format!("statement {chain} {holder} --output statement.CSV"));
    let bytes = workspace.read_file("statement.CSV");
    let rows: Vec<std::collections::HashMap<String, String>> =
        csv::Reader::from_reader(bytes.as_slice()).deserialize().map(Result::unwrap).collect();
    let rows = rows.iter().map(|row| select_fields(&json!(row), "kind amount fee description result balance"));
    let expected_rows = [
        "incoming 30.00 0.00 '=1+1 success ",
        "outgoing -5.00 0.01  success ",
        "opening_balance    reconciled 0.00",
        "closing_balance    reconciled 24.99",
        "unexplained    reconciled 0.00",
    ];
    assert_eq!(rows.collect::<Vec<_>>(), expected_rows);

    let summary = fetch_summary(&cluster.get_address(1).to_string(), "");
    assert_eq!(format_asset(&summary, "USD"), "difference 1000000.00 0.00 0.00 0.00 0.00 0.00 1000000.00 1000000.00");
}

#[test]
fn statements_cover_exactly_their_periods_and_continue_where_the_last_ended() {
    let sender = Sender::create();
    let workspace = &sender.workspace;
    let command = format!(
        "statement --genesis genesis.json --gateway {} {} --output out.json",
        sender.get_gateway_url(),
        sender.recipient
    );
    let fetch_summary = |options: &str| workspace.run_command(&format!("{command} {options}")).remove(0);
    let output = workspace.build_command(&format!("{command} --until 2999-01-01")).output().unwrap();
    let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let (until, warning) = (summary["until"].as_str().unwrap(), String::from_utf8(output.stderr).unwrap());
    assert!(output.status.success() && until < "2999" && warning.contains(until), "{until}: {warning}");
    sender.run_transfer("--to TO --amount 1");
    let until = format!("{:.3}", jiff::Timestamp::now() + std::time::Duration::from_secs(2));
    assert_eq!(fetch_summary(&format!("--until {until}"))["until"], until);
    sender.run_transfer("--to TO --amount 20");
    let first = fetch_summary(&format!("--until {until} --proof first.proof"));
    assert_eq!(format_asset(&first, "USD"), "reconciled 0.00 1.00 0.00 0.00 0.00 0.00 1.00 0.00");
    sender.run_transfer("--to TO --amount 300");
    for option in [String::new(), format!("--since {until}")] {
        let second = fetch_summary(&format!("--earlier-proof first.proof {option}"));
        assert_eq!(format_asset(&second, "USD"), "reconciled 1.00 320.00 0.00 0.00 0.00 0.00 321.00 0.00");
        assert_eq!(second["since"], first["until"]);
    }
    let read_files = || ["out.json", "first.proof"].map(|name| workspace.read_file(name));
    let (contents, full_disk) = (read_files(), std::fs::File::options().write(true).open("/dev/full").unwrap());
    let output = workspace.build_command(&format!("{command} --proof first.proof")).stdout(full_disk).output().unwrap();
    assert!(output.status.code() == Some(1) && read_files() == contents, "a failed statement has replaced its files");
    workspace.run_command("light init --state light.state --genesis genesis.json");
    workspace.run_command(&format!(
        "light verify --state light.state --any-proof first.proof --gateway {}",
        sender.get_gateway_url()
    ));
}

/// Returns an asset of a validator's owner in three statements: up to a proof, from that proof on, which has a reward,
/// and from a time after that proof on.
fn fetch_owner_statements() -> [Value; 3] {
    let cluster = Cluster::start(20);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    let owner = tilbury_keys::read_account_key(&workspace.get_path("devnet/keys/owner-0.key")).unwrap().get_address();
    let fetch_asset = |options: &str| {
        let summary =
            workspace.run_command(&format!("statement {chain} {owner} --output out.json {options}")).remove(0);
        summary["assets"].as_array().unwrap().iter().find(|asset| asset["asset"] == "EUR").unwrap().clone()
    };
    let asset = format!("--code EUR --decimals 2 --fee 5 --account-price 0 --issuer {}", cluster.get_address(1));
    workspace.run_command(&format!("authority add-asset {chain} --key devnet/keys/authority.key {asset}"));
    workspace.run_command(&format!("issuer mint {chain} --key payer.key --asset EUR --amount 100000"));
    let pay_owner =
        || workspace.run_command(&format!("transfer {chain} --key payer.key --asset EUR --to {owner} --amount 1"));
    pay_owner();
    let (first, since) = (fetch_asset("--proof owner.proof"), jiff::Timestamp::now());
    let mut payment_count = 0;
    crate::workspace::wait_until("the owner has a reward", || {
        pay_owner();
        let asset = fetch_asset("--earlier-proof owner.proof");
        let parse_units = |value: &Value| value.as_str().unwrap().replace('.', "").parse::<u64>().unwrap();
        payment_count += 1;
        parse_units(&asset["current_balance"]) > parse_units(&first["current_balance"]) + 100 * payment_count
    });
    let second = fetch_asset("--earlier-proof owner.proof");
    [first, second, fetch_asset(&format!("--since {since}"))]
}

#[test]
fn balance_that_a_reward_can_have_changed_is_unknown_unless_it_is_proven() {
    let [first, second, unchained] = fetch_owner_statements();
    assert_eq!(
        (&second["opening_balance"], &second["closing_balance"]),
        (&first["current_balance"], &second["current_balance"])
    );
    assert_eq!(unchained["opening_balance"], Value::Null);
}

#[test]
fn statement_with_a_reward_reconciles() {
    let [_, second, _] = fetch_owner_statements();
    assert_eq!(second["status"], "reconciled");
}
