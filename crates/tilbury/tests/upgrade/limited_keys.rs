//! Released verifiers on a chain with limited keys, whose records and result codes they do not know.

use crate::DEFAULT_SLOT_DURATION_MS;
use crate::cluster::Devnet;
use crate::cluster::Version::{Current, Released};

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn released_verifier_reconciles_an_account_with_a_limited_key() {
    let devnet = Devnet::start(Current, DEFAULT_SLOT_DURATION_MS, 0);
    let url = devnet.read_status()["gateway_urls"][0].as_str().unwrap().to_owned();
    let chain = format!("--genesis net/genesis.json --gateway {url}");
    let [account, key] = ["account", "limited"].map(|name| {
        let generate = format!("key generate --unencrypted --kind account --output {name}.key");
        devnet.run_command(Current, &generate)["public_key"].as_str().unwrap().to_owned()
    });
    let transfer = format!("transfer {chain} --asset USD");
    devnet.run_command(Current, &format!("{transfer} --key net/keys/account-0.key --to {account} --amount 100"));
    let terms = "--limit USD:10:10 --until 2100-01-01T00:00Z --fee-asset USD";
    devnet.run_command(Current, &format!("account add-key {key} {terms} {chain} --key account.key"));
    let payment = format!("{transfer} --account {account} --key limited.key --to {key} --amount 6");
    devnet.run_command(Current, &payment);
    assert!(devnet.run_failing_command(&payment).contains("daily_limit_exceeded"));

    // The balance includes a proof from the holdings table, in which a neighbouring record of a new kind would not decode.
    let balances =
        [Current, Released].map(|version| devnet.run_command(version, &format!("balance {chain} {account}")));
    assert_eq!(balances[0]["balances"], balances[1]["balances"]);
    let statement = devnet.run_command(Released, &format!("statement {chain} {account} --output statement.csv"));
    let summary = &statement["assets"][0];
    assert_eq!([&summary["outgoing"], &summary["status"]], ["6.00", "reconciled"], "{statement}");
}
