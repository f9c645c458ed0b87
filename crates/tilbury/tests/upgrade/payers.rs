//! Batches that a released payer has started, which the current one must not continue.

use crate::DEFAULT_SLOT_DURATION_MS;
use crate::cluster::Devnet;
use crate::cluster::Version::{Current, Released};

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

    /// Checks that the current payer refuses a fourth row, that the release pays it, and that each row was paid once.
    pub(crate) fn complete(&self, keeps_journal: bool) {
        let Self { devnet, chain_options, recipient, .. } = self;
        let transfer = self.write_payroll(4);
        let output = devnet.build_command(Current, &transfer).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(r#""code":"earlier_order""#), "{output:?}");
        let journal = if keeps_journal { "" } else { "--journal new.journal" };
        let report = devnet.run_command(Released, &format!("{transfer} {journal}"));
        assert!(report["paid_count"] == 4 && report["paid_earlier_count"].as_u64() >= Some(2), "{report}");
        // The current payer derives the same keys, so it finds the receipts.
        assert_eq!(devnet.run_command(Current, &transfer)["paid_earlier_count"], 4);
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
