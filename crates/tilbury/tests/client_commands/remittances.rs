//! Exchanges, holds and restricted assets, through the commands.

mod exchange;
mod holds;
mod npm;
mod restricted_access;
mod restrictions;

use serde_json::{Value, json};

use crate::cluster::Cluster;

/// A cluster with the asset KES, whose fee is 1.00. The accounts `issuer`, `alice` and `bob` have keys of those names.
struct Corridor {
    cluster: Cluster,
    issuer: String,
    alice: String,
    bob: String,
}

impl Corridor {
    /// Gives `alice` 1,000.00 KES and `bob` 10.00 KES.
    fn start() -> Self {
        let cluster = Cluster::start(100_000);
        let [issuer, alice, bob] = ["issuer.key", "alice.key", "bob.key"].map(|name| cluster.generate_key(name));
        cluster.workspace.write_file("funds.csv", format!("recipient,amount\n{alice},1000\n{bob},10\n"));
        let asset = format!("--code KES --decimals 2 --fee 1 --account-price 2 --issuer {issuer}");
        let corridor = Self { cluster, issuer, alice, bob };
        corridor.run_command(&format!("authority add-asset --key devnet/keys/authority.key {asset}"));
        corridor.run_command("issuer mint --key issuer.key --asset KES --amount 100000");
        corridor.run_command("transfer --key issuer.key --asset KES --file funds.csv");
        corridor
    }

    fn add_chain(&self, arguments: &str) -> String {
        format!("{arguments} {}", self.cluster.format_chain_arguments())
    }

    /// Returns the last line that a successful command prints.
    fn run_command(&self, arguments: &str) -> Value {
        self.cluster.workspace.run_command(&self.add_chain(arguments)).pop().unwrap()
    }

    #[track_caller]
    fn assert_error(&self, arguments: &str, expected_exit_code: i32, expected_code: &str) {
        let (exit_code, error) = self.cluster.workspace.run_until_error(&self.add_chain(arguments));
        assert_eq!((exit_code, &error["code"]), (expected_exit_code, &json!(expected_code)), "{error}");
    }

    /// Returns the balance, the held amount and the available amount of `address` in `asset`.
    fn fetch_amounts(&self, address: &str, asset: &str) -> [String; 3] {
        let account = self.run_command(&format!("balance {address}"));
        ["balances", "held", "available"].map(|field| {
            let amount = account[field].as_array().unwrap().iter().find(|amount| amount["asset"] == asset);
            amount.map_or("0.00", |amount| get_text(amount, "value")).into()
        })
    }
}

fn get_text<'a>(value: &'a Value, field: &str) -> &'a str {
    value[field].as_str().unwrap()
}
