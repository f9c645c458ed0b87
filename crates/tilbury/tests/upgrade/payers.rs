//! Batches that a released payer has started, and that the current one completes.

use crate::DEFAULT_SLOT_DURATION_MS;
use crate::cluster::Devnet;
use crate::cluster::Version::{Current, Released};

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn half_paid_batch_of_a_released_payer_is_completed_once() {
    let devnet = Devnet::start(Current, DEFAULT_SLOT_DURATION_MS, 0);
    let status = devnet.read_status();
    let chain = format!("--genesis net/genesis.json --gateway {}", status["gateway_urls"][0].as_str().unwrap());
    let version = String::from_utf8(devnet.build_command(Released, "--version").output().unwrap().stdout).unwrap();
    // Release 0.1.0 has random salts, so only its journal knows its batches, and the ledger cannot stop it.
    let is_first_release = version.trim_end().ends_with(" 0.1.0");
    for (index, keeps_journal) in [(0, true), (1, is_first_release)] {
        let key = devnet
            .run_command(Current, &format!("key generate --unencrypted --kind account --output recipient-{index}.key"));
        let recipient = key["public_key"].as_str().unwrap();
        let write_payroll = |row_count: u32| {
            let rows: String =
                (0..row_count).map(|row| format!("{recipient},{},row-{row}\n", 10u64.pow(row))).collect();
            std::fs::write(devnet.get_path("payroll.csv"), format!("recipient,amount,reference\n{rows}")).unwrap();
        };
        let read_balance =
            || devnet.run_command(Current, &format!("balance {chain} {recipient}"))["balances"][0]["value"].clone();
        let transfer = format!(
            "transfer {chain} --key net/keys/account-{index}.key --asset USD --file payroll.csv --batch january --validity-s 8"
        );
        write_payroll(2);
        devnet.run_command(Released, &transfer);
        write_payroll(3);
        // It ends without the result of the third row.
        let output = devnet.build_command(Released, &format!("{transfer} --timeout-s 0")).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(r#""unknown_count":1"#), "{output:?}");

        write_payroll(4);
        let journal = if keeps_journal { "" } else { "--journal new.journal" };
        let report = devnet.run_command(Current, &format!("{transfer} {journal}"));
        assert!(report["paid_count"] == 4 && report["paid_earlier_count"].as_u64() >= Some(2), "{report}");
        if !is_first_release {
            let output = devnet
                .build_command(Released, &format!("{transfer} --journal old-{index} --allow-repeat"))
                .output()
                .unwrap();
            assert!(String::from_utf8_lossy(&output.stderr).contains("rows failed"), "{output:?}");
        }
        assert_eq!(read_balance(), "1111.00");
    }
}
