//! The changeover is refused while the released payer can still add a payment.

use rand::SeedableRng;
use rand::rngs::StdRng;
use sysinfo::Signal;
use tilbury_types::LATEST_PROTOCOL_VERSION;

use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, wait_until};
use crate::{Case, DEFAULT_SLOT_DURATION_MS, GATEWAY_INDEX, upgrade_nodes, wait_for_height};

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn changeover_is_refused_until_each_signed_file_is_submitted_or_cancelled() {
    let devnet = Devnet::start(Released, DEFAULT_SLOT_DURATION_MS, 0);
    let status = devnet.read_status();
    let mut nodes = devnet.take_nodes();
    nodes.iter_mut().for_each(|node| node.start_process(Released));
    let case = Case { signal: Signal::Term, stop_height: 8, has_absent_seat: false };
    let height = upgrade_nodes(&mut nodes, &case, DEFAULT_SLOT_DURATION_MS, &mut StdRng::seed_from_u64(0));
    wait_for_height(&mut nodes, [GATEWAY_INDEX], height + 8);
    let gateway = format!("--gateway {}", status["gateway_urls"][0].as_str().unwrap());
    let chain = format!("--genesis net/genesis.json {gateway}");
    let run_command = |version, arguments: &str| devnet.run_command(version, &format!("{arguments} {chain}"));
    let get_address = |index: usize| status["accounts"][index]["address"].as_str().unwrap();
    let format_key = |index: usize| format!("--key net/keys/account-{index}.key");

    let term = devnet.run_command(Current, &format!("staking status {gateway}"))["term"].as_u64().unwrap();
    let schedule = format!("--protocol-version {LATEST_PROTOCOL_VERSION} --term {}", term + 4);
    run_command(Current, &format!("authority schedule-version --key net/keys/authority.key {schedule}"));
    wait_until("the latest version is in effect", || {
        run_command(Current, "governance")["protocol_version"] == LATEST_PROTOCOL_VERSION
    });

    for index in 0..3 {
        let key = format_key(index);
        let payment = format!("--account {} --to {} --amount 1 --asset USD", get_address(index), get_address(3));
        run_command(Released, &format!("transfer {payment} --batch pending --unsigned file.json"));
        devnet.run_command(Released, &format!("transaction sign file.json --genesis net/genesis.json {key}"));
        let changeover = format!("account change-over {key} --confirm-stopped --accept-key-price");
        let error = devnet.run_failing_command(&format!("{changeover} {chain}"));
        assert!(error.contains("1 unsent batches") && error.contains("pending"), "{error}");
        match index {
            0 => {
                // Another machine has its own journal, so only the gateways show this result.
                let mut command = devnet.build_command(Released, &format!("transaction submit file.json {chain}"));
                let output = command.env("XDG_STATE_HOME", devnet.get_path("other-state")).output().unwrap();
                assert!(output.status.success(), "{output:?}");
            }
            1 => drop(run_command(Released, &format!("batch cancel {key} --batch pending"))),
            _ => {
                run_command(Current, &format!("{changeover} --accept-unsent-batches"));
                // That statement was false, so the file can still execute.
                let error = devnet.run_failing_command(&format!("transaction submit file.json {chain}"));
                assert!(error.contains("does not prove that the line is unpaid"), "{error}");
                run_command(Released, "transaction submit file.json");
            }
        }
        let result = run_command(Current, &changeover);
        assert!(result["key_count"].as_u64() >= Some(1) && result["journal_count"].as_u64() >= Some(1), "{result}");
        std::fs::remove_file(devnet.get_path("file.json")).unwrap();
    }
}
