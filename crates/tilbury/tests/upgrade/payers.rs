//! Batches that a released payer has started, and that the current one completes.

use serde_json::{Value, json};

use crate::DEFAULT_SLOT_DURATION_MS;
use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, Process, read_lines, wait_until};
use crate::consumers::start_chain;

/// A payroll of which the released payer has paid two rows, and has submitted a third.
pub(crate) struct HalfPaidBatch<'a> {
    devnet: &'a Devnet,
    account_index: usize,
    chain_options: String,
    recipient: String,
}

impl<'a> HalfPaidBatch<'a> {
    pub(crate) fn start(devnet: &'a Devnet, account_index: usize) -> Self {
        let url = devnet.read_status()["gateway_urls"][0].as_str().unwrap().to_owned();
        let generate = format!("key generate --unencrypted --kind account --output recipient-{account_index}.key");
        let recipient = devnet.run_command(Current, &generate)["public_key"].as_str().unwrap().into();
        let chain_options = format!("--genesis net/genesis.json --gateway {url}");
        let batch = Self { devnet, account_index, chain_options, recipient };
        devnet.run_command(Released, &batch.write_payroll(2));
        // It ends without the result of the third row.
        let transfer = format!("{} --timeout-s 0", batch.write_payroll(3));
        let output = devnet.build_command(Released, &transfer).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(r#""unknown_count":1"#), "{output:?}");
        batch
    }

    /// Writes the first `row_count` rows, and returns the command that pays them.
    fn write_payroll(&self, row_count: u32) -> String {
        let Self { devnet, account_index, chain_options, recipient } = self;
        let rows: String = (0..row_count).map(|row| format!("{recipient},{},row-{row}\n", 10u64.pow(row))).collect();
        let file_name = format!("payroll-{account_index}.csv");
        std::fs::write(devnet.get_path(&file_name), format!("recipient,amount,reference\n{rows}")).unwrap();
        format!(
            "transfer {chain_options} --key net/keys/account-{account_index}.key --asset USD --file {file_name} \
             --batch january --validity-s 8"
        )
    }

    /// Pays four rows with the current payer, and checks that each was paid once.
    pub(crate) fn complete(&self, keeps_journal: bool) {
        let Self { devnet, account_index, chain_options, recipient } = self;
        let version = String::from_utf8(devnet.build_command(Released, "--version").output().unwrap().stdout).unwrap();
        // Release 0.1.0 has random salts, so only its journal knows its batches, and the ledger cannot stop it.
        let is_first_release = version.trim_end().ends_with(" 0.1.0");
        let journal = if keeps_journal || is_first_release { "" } else { "--journal new.journal" };
        let transfer = self.write_payroll(4);
        let report = devnet.run_command(Current, &format!("{transfer} {journal}"));
        assert!(report["paid_count"] == 4 && report["paid_earlier_count"].as_u64() >= Some(2), "{report}");
        if !is_first_release {
            let repeat = format!("{transfer} --journal old-{account_index} --allow-repeat");
            let output = devnet.build_command(Released, &repeat).output().unwrap();
            // Release 0.4.0 has the idempotency keys of the current payer, so it finds the receipts.
            let (text, expected_text) = match version.trim_end().ends_with(" 0.4.0") {
                true => (&output.stdout, r#""paid_earlier_count":4"#),
                false => (&output.stderr, "rows failed"),
            };
            assert!(String::from_utf8_lossy(text).contains(expected_text), "{output:?}");
        }
        let account = devnet.run_command(Current, &format!("balance {chain_options} {recipient}"));
        assert_eq!(account["balances"][0]["value"], "1111.00");
    }
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn half_paid_batch_of_a_released_payer_is_completed_once() {
    let devnet = Devnet::start(Current, DEFAULT_SLOT_DURATION_MS, 0);
    for (account_index, keeps_journal) in [(0, true), (1, false)] {
        HalfPaidBatch::start(&devnet, account_index).complete(keeps_journal);
    }
}

/// Releases before 0.4.0 have no idempotency keys, and the service looks up nothing else.
#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
#[should_panic(expected = "known issue: the service pays the batch again")]
fn known_issue_service_repeats_a_batch_of_a_release_without_keys() {
    const TOKEN: &str = "0123456789abcdef";
    let (devnet, chain, [_, recipient]) = start_chain();
    let payer = format!("{chain} --key net/keys/account-0.key");
    let payment = devnet
        .run_command(Released, &format!("transfer {payer} --to {recipient} --asset USD --amount 5 --batch order"));
    tilbury_files::create_file(&devnet.get_path("token"), TOKEN.as_bytes(), 0o600).unwrap();
    let mut command = devnet.build_command(Current, &format!("serve {payer} --token-file token --listen 127.0.0.1:0"));
    let service = Process::spawn(&mut command, &devnet.get_path("service"));
    let read_output = || read_lines(&devnet.get_path("service.out"));
    wait_until("the service listens", || !read_output().is_empty());
    let first_line: Value = serde_json::from_str(&read_output()[0]).unwrap();
    let deadline = jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() + 600).unwrap().to_string();
    let url = format!("{}/v1/payouts/order", first_line["url"].as_str().unwrap());
    let request = reqwest::Client::builder().no_proxy().build().unwrap().put(url).bearer_auth(TOKEN);
    let payout = json!({ "to": recipient, "amount": "5", "asset": "USD", "deadline": deadline });
    let send_request = async { request.json(&payout).send().await?.json::<Value>().await };
    let response = tokio::runtime::Runtime::new().unwrap().block_on(send_request).unwrap();
    let is_repeated = response["status"] == "paid" && !response.to_string().contains(payment["id"].as_str().unwrap());
    // A panic would keep the files of the cluster.
    drop((service, devnet));
    assert!(!is_repeated, "known issue: the service pays the batch again");
}
