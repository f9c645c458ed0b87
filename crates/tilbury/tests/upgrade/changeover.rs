//! After the changeover, no signed file of the released payer can add a payment.

use rand::SeedableRng;
use rand::rngs::StdRng;
use sysinfo::Signal;
use tilbury_types::LATEST_PROTOCOL_VERSION;

use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, wait_until};
use crate::{Case, DEFAULT_SLOT_DURATION_MS, GATEWAY_INDEX, upgrade_nodes, wait_for_height};

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn changeover_revokes_each_signed_file_of_the_release() {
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

    let fetch_balance = || run_command(Current, &format!("balance {}", get_address(3)))["balances"].clone();
    let change_over = |options: &str| {
        run_command(Current, &format!("account change-over --confirm-stopped --accept-key-price {options}"))
    };
    let build_file = |version, index: usize, options: &str| {
        let payment = format!("--account {} --to {} --amount 1 --asset USD", get_address(index), get_address(3));
        let _ = std::fs::remove_file(devnet.get_path("file.json"));
        // Another machine has its own journal, so the changeover has no record of the file.
        let mut command =
            devnet.build_command(version, &format!("transfer {payment} {options} --unsigned file.json {chain}"));
        assert!(command.env("XDG_STATE_HOME", devnet.get_path("other-state")).status().unwrap().success());
        devnet.run_command(
            version,
            &format!("transaction sign file.json --genesis net/genesis.json {}", format_key(index)),
        );
    };
    for (index, options) in [(0, "--batch pending"), (1, "")] {
        build_file(Released, index, options);
        let balance = fetch_balance();
        if index == 0 {
            change_over(&format_key(index));
        } else {
            let account = format!("--account {}", get_address(index));
            let command = format!("account change-over --confirm-stopped --accept-key-price {account} {chain}");
            assert!(devnet.run_failing_command(&command).contains("Pass --key"));
            change_over(&format!("{account} --unsigned revocation.json"));
            devnet.run_command(
                Current,
                &format!("transaction sign revocation.json --genesis net/genesis.json {}", format_key(index)),
            );
            run_command(Current, "transaction submit revocation.json");
            change_over(&account);
        }
        let error = devnet.run_failing_command(&format!("transaction submit file.json {chain}"));
        assert!(error.contains("does not prove that the line is unpaid"), "{error}");
        let submission = format!("transaction submit file.json --timeout-s 5 {chain}");
        let output = devnet.build_command(Released, &submission).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("revokes"), "{output:?}");
        assert_eq!(fetch_balance(), balance);

        build_file(Current, index, "--new-order");
        run_command(Current, "transaction submit file.json");
        assert_ne!(fetch_balance(), balance);
    }
    // Without a changeover, the same file executes.
    build_file(Released, 2, "--batch pending");
    run_command(Released, "transaction submit file.json");
}
