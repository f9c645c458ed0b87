//! Released clients follow a chain whose authority changes the number of seats.

use crate::DEFAULT_SLOT_DURATION_MS;
use crate::clients::run_under_load;
use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, wait_until};

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn released_clients_follow_a_chain_that_grows_from_7_to_10_seats_under_load() {
    let devnet = Devnet::start_with_standbys(Current, DEFAULT_SLOT_DURATION_MS, 0, 7, 3);
    let gateway = format!("--gateway {}", devnet.read_status()["gateway_urls"][0].as_str().unwrap());
    let fetch_view = |version| devnet.run_command(version, &format!("staking status {gateway}"));
    let count_seats = || fetch_view(Released)["seats"].as_array().unwrap().len();
    let format_command = |term_offset, minimum_stake| {
        let term = fetch_view(Current)["elected_term"].as_u64().unwrap() + term_offset;
        format!(
            "authority set-election-limits --term {term} --seat-count 10 --minimum-stake {minimum_stake} {gateway} \
             --genesis net/genesis.json --key net/keys/authority.key"
        )
    };
    devnet.run_command(Released, "light init --state offline.state --genesis net/genesis.json");
    assert!(devnet.run_failing_command(&format_command(0, 1)).contains("is already elected"));
    assert!(devnet.run_failing_command(&format_command(9, 1_000_000_000)).contains("only 0 candidates have bonded"));
    let single_seat = format_command(9, 1).replace("--seat-count 10", "--seat-count 1");
    assert!(devnet.run_failing_command(&single_seat).contains("one faulty validator"));
    assert_eq!(count_seats(), 7);

    let (term, payment_count) = run_under_load(&devnet, || {
        devnet.run_command(Current, &format_command(3, 1));
        wait_until("the set has 10 seats", || count_seats() == 10);
        let term = fetch_view(Current)["term"].as_u64();
        wait_until("that set has handed off", || fetch_view(Current)["term"].as_u64() > term);
        term
    });
    assert!(payment_count > 0);
    assert_eq!(fetch_view(Current)["limits"][0]["max_swap_count"], 3);
    let synced = devnet.run_command(Released, &format!("light sync --state offline.state {gateway}"));
    assert!(synced["term"].as_u64() >= term, "{synced}");
}
