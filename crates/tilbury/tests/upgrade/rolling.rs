//! The upgrade from a release with protocol version 2: one node at a time, and then the switch to version 3.

use sysinfo::Signal;

use crate::clients::{Consumer, run_with_consumers};
use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, EPOCH_LENGTH, wait_until};
use crate::{DEFAULT_SLOT_DURATION_MS, GATEWAY_INDEX, checks, wait_for_height};

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn chain_of_version_2_switches_to_version_3_under_load() {
    let devnet = Devnet::start(Released, DEFAULT_SLOT_DURATION_MS, 1);
    let (status, mut nodes) = (devnet.read_status(), devnet.take_nodes());
    let chain = format!("--genesis net/genesis.json --gateway {}", status["gateway_urls"][0].as_str().unwrap());
    let read_version = || devnet.run_command(Released, &format!("governance {chain}"))["protocol_version"].clone();
    nodes.iter_mut().for_each(|node| node.start_process(Released));
    let ((), payment_count) = run_with_consumers(&devnet, &[Consumer::FirstTerminal], || {
        let mut height = EPOCH_LENGTH;
        for index in 0..nodes.len() {
            wait_until("the node follows the chain", || nodes[index].read_finalized_height(Released) >= height);
            nodes[index].send_signal(Signal::Term);
            wait_until("the released node has exited", || !nodes[index].is_running());
            height = nodes[index].read_finalized_height(Released) + EPOCH_LENGTH / 2;
            nodes[index].start_process(Current);
            wait_for_height(&mut nodes, [index], height);
        }
        assert_eq!(read_version(), 2);
        let term = nodes[GATEWAY_INDEX].read_finalized_height(Current) / EPOCH_LENGTH + 4;
        let schedule = format!("--key net/keys/authority.key --protocol-version 3 --term {term}");
        devnet.run_command(Current, &format!("authority schedule-version {schedule} {chain}"));
        wait_for_height(&mut nodes, [GATEWAY_INDEX], term * EPOCH_LENGTH);
        wait_until("version 3 is in effect", || read_version() == 3);
        height = nodes[GATEWAY_INDEX].read_finalized_height(Current) + EPOCH_LENGTH;
        wait_for_height(&mut nodes, 0..GATEWAY_INDEX + 2, height);
    });
    assert!(payment_count > 0);
    checks::check_final_blocks(&nodes);
    checks::check_signatures(&nodes[..GATEWAY_INDEX]);
}
