//! The switch to the latest protocol version while elections seat standbys that still run the released binary.

use tilbury_types::LATEST_PROTOCOL_VERSION;

use crate::clients::run_under_load;
use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, EPOCH_LENGTH, Node, SEAT_COUNT, read_lines, wait_until};
use crate::rolling::{Authority, upgrade_node};
use crate::{DEFAULT_SLOT_DURATION_MS, checks, resume_released_chain, wait_for_height};

const STANDBY_COUNT: usize = 2;
const GATEWAY_INDEX: usize = SEAT_COUNT + STANDBY_COUNT;
/// The standby that is upgraded only after the switch.
const OUTDATED_INDEX: usize = SEAT_COUNT;

/// Upgrades `node` as the runbook does: the next node follows only once this one is ready.
fn upgrade_until_ready(node: &mut Node) {
    upgrade_node(node);
    wait_until(&format!("{} is ready", node.name), || node.read_status(Current, "is_caught_up") == true);
}

fn has_logged(node: &Node, file_name: &str, text: &str) -> bool {
    read_lines(&node.directory.join(file_name)).iter().any(|line| line.contains(text))
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn switch_waits_until_outdated_standbys_can_take_less_than_a_third_of_the_seats() {
    let devnet = Devnet::start_with_standbys(Released, DEFAULT_SLOT_DURATION_MS, 1, SEAT_COUNT, STANDBY_COUNT);
    let authority = Authority::new(&devnet);
    let mut nodes = devnet.take_nodes();
    resume_released_chain(&mut nodes);
    let (upgrade_height, payment_count) = run_under_load(&devnet, || {
        nodes[GATEWAY_INDEX..].iter_mut().for_each(upgrade_until_ready);
        let upgrade_height = nodes[GATEWAY_INDEX].read_finalized_height(Current);
        nodes[..SEAT_COUNT].iter_mut().for_each(upgrade_until_ready);
        let term = authority.schedule_version(&nodes[GATEWAY_INDEX], LATEST_PROTOCOL_VERSION);
        wait_for_height(&mut nodes, [GATEWAY_INDEX], (term + 2) * EPOCH_LENGTH);
        // The ledger counts the signals of the next set, so outdated standbys without a seat delay no switch.
        let outdated_indices = OUTDATED_INDEX..GATEWAY_INDEX;
        wait_until("each outdated standby has stopped", || {
            !nodes[outdated_indices.clone()].iter_mut().any(Node::is_running)
        });
        assert!(has_logged(
            &nodes[OUTDATED_INDEX],
            "trace-Released.err",
            &format!("protocol version {LATEST_PROTOCOL_VERSION}")
        ));
        let height = nodes[GATEWAY_INDEX].read_finalized_height(Current) + 2 * EPOCH_LENGTH;
        wait_for_height(&mut nodes, [GATEWAY_INDEX], height);
        assert_eq!(authority.read_version(), LATEST_PROTOCOL_VERSION);

        nodes[outdated_indices].iter_mut().for_each(|node| node.start_process(Current));
        wait_for_height(&mut nodes, 0..GATEWAY_INDEX + 2, height + EPOCH_LENGTH);
        upgrade_height
    });
    assert!(payment_count > 0);
    let statuses = nodes[OUTDATED_INDEX].read_events(Released, "status");
    assert!(statuses.iter().any(|status| !status["seat"].is_null()), "no election seated the outdated standby");
    checks::check_final_blocks(&nodes);
    checks::check_signatures(&nodes[..GATEWAY_INDEX]);
    let stall_ms = checks::check_stalls(&nodes[GATEWAY_INDEX], Current, upgrade_height);
    println!("outdated standbys: stall_ms {stall_ms}, {payment_count} payments");
}
