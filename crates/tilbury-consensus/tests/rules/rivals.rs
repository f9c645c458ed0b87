//! Backups under load: when they start, what they build, and which of their jobs are cancelled.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;
use crate::rounds::{build_first_block, start_first_round};

/// Keeps the ledger of `node` busy for `duration_ms`.
fn occupy_ledger(node: &mut TestNode, duration_ms: u64) {
    node.submit_input(Input::LedgerBusy(true));
    node.wait_until(node.get_now_ms() + duration_ms);
    node.submit_input(Input::LedgerBusy(false));
}

fn count_cancelled_builds(node: &TestNode) -> usize {
    node.select_effects(|effect| matches!(effect, Effect::CancelBuild).then_some(())).len()
}

fn count_executions(node: &TestNode, block: &TestBlock) -> usize {
    let is_match =
        |effect: &Effect| matches!(effect, Effect::ExecuteBlock { hash, .. } if *hash == block.get_id().hash);
    node.effects.iter().filter(|(_, effect)| is_match(effect)).count()
}

/// Returns the first backup of round 1, whose ledger has not finished its block.
fn start_building_backup() -> TestNode {
    let mut node = start_first_round(4);
    node.is_held = |input| matches!(input, Input::BlockBuilt(_) | Input::BlockExecuted { .. });
    node.wait_until(SLOT_MS + T_MS);
    assert!(node.has_effect(|effect| matches!(effect, Effect::BuildBlock { .. })));
    node
}

#[test]
fn the_first_backup_waits_for_all_of_its_ledgers_work_and_later_ones_for_what_exceeds_t() {
    // Seats 4, 0 and 3 are the first three backups of round 1.
    for (seat, busy_ms, expected_delay_ms) in
        [(4, 200, T_MS + 200), (4, 900, T_MS + 900), (0, 200, 2 * T_MS), (0, 900, T_MS + 900), (3, 900, 2 * T_MS + 900)]
    {
        let mut node = start_first_round(seat);
        occupy_ledger(&mut node, busy_ms);
        node.wait_until(5 * SLOT_MS);
        assert_eq!(node.find_proposal_time_ms(1), Some(SLOT_MS + expected_delay_ms), "seat {seat}, {busy_ms} ms");
    }
}

#[test]
fn work_before_the_round_and_idle_time_between_jobs_delay_no_backup() {
    let mut node = TestNode::new(4);
    node.wait_until(SLOT_MS - 500);
    occupy_ledger(&mut node, 510);
    node.wait_until(SLOT_MS + 300);
    occupy_ledger(&mut node, 5);
    node.wait_until(4 * SLOT_MS);
    assert_eq!(node.find_proposal_time_ms(1), Some(SLOT_MS + T_MS + 15));
}

#[test]
fn a_busy_ledger_does_not_delay_the_backup_of_a_silent_seat() {
    let mut node = TestNode::new(4);
    node.silent_seats.insert(1);
    occupy_ledger(&mut node, 2 * SLOT_MS);
    assert_eq!(node.find_proposal_time_ms(1), Some(SLOT_MS));
}

#[test]
fn a_backups_proposal_is_not_acked_while_the_ledger_executes_the_announced_block() {
    let (mut node, rival) = (start_first_round(5), build_first_block(4));
    node.send_proposal(rival.to_proposal(1, None));
    occupy_ledger(&mut node, 900);
    assert_eq!(node.find_ack_time_ms(&rival, 1), Some(SLOT_MS + 900));
}

#[test]
fn a_busy_ledger_delays_neither_a_joining_ack_nor_the_timeout() {
    let (mut node, rival) = (start_first_round(5), build_first_block(4));
    node.submit_input(Input::LedgerBusy(true));
    node.send_proposal(rival.to_proposal(1, None));
    node.send_signatures(&[2, 3, 4], Statement::RoundAck(rival.in_round(1)));
    assert_eq!(node.find_ack_time_ms(&rival, 1), Some(SLOT_MS));

    let mut node = start_first_round(5);
    occupy_ledger(&mut node, 20 * T_MS);
    assert_eq!(node.find_ack_time_ms(&TestBlock::from_genesis(), 1), Some(SLOT_MS + 16 * T_MS));
}

#[test]
fn the_seats_after_the_third_backup_build_blocks_without_batches() {
    for (seat, expected_is_empty) in [(1, false), (3, false), (6, true), (5, true)] {
        let mut node = TestNode::new(seat);
        node.wait_until(4 * SLOT_MS);
        let requests = node.select_effects(|effect| match effect {
            Effect::BuildBlock { is_empty, .. } => Some(*is_empty),
            _ => None,
        });
        assert_eq!(requests, [expected_is_empty], "seat {seat}");
    }
}

#[test]
fn an_earlier_seats_proposal_cancels_the_build_of_a_backup() {
    let mut node = start_building_backup();
    node.send_proposal(build_first_block(0).to_proposal(1, None));
    assert_eq!(count_cancelled_builds(&node), 0, "seat 0 is a later seat");
    node.send_proposal(build_first_block(1).to_proposal(1, None));
    node.release_held_inputs();
    assert_eq!((count_cancelled_builds(&node), node.find_proposal_time_ms(1)), (1, None));
}

#[test]
fn a_backup_whose_build_was_cancelled_proposes_if_the_earlier_block_is_invalid() {
    let (mut node, block) = (start_building_backup(), build_first_block(1));
    node.send_proposal(block.to_proposal(1, None));
    node.submit_input(Input::BlockInvalid(block.get_id().hash));
    node.release_held_inputs();
    assert_eq!((count_cancelled_builds(&node), node.find_proposal_time_ms(1)), (1, Some(SLOT_MS + T_MS)));
}

#[test]
fn a_certificate_cancels_the_build_before_its_block_is_executed() {
    let (mut node, block) = (start_building_backup(), build_first_block(0));
    node.serve_blocks(std::slice::from_ref(&block));
    node.send_quorum(block.to_certificate(1));
    assert_eq!((count_cancelled_builds(&node), node.get_status().round.round), (1, Round(1)));
}

#[test]
fn a_certificate_cancels_the_execution_of_an_acked_rival_until_a_quorum_names_that() {
    let (mut node, [block, rival]) = (start_first_round(0), [4, 1].map(build_first_block));
    node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
    node.send_proposal(rival.to_proposal(1, None));
    node.serve_blocks(std::slice::from_ref(&block));
    node.send_quorum(block.to_certificate(1));
    let cancelled_hashes = node.select_effects(|effect| match effect {
        Effect::CancelExecution(hash) => Some(*hash),
        _ => None,
    });
    assert_eq!(cancelled_hashes, [rival.get_id().hash]);
    node.release_held_inputs();
    assert_eq!((node.get_status().head, count_executions(&node, &rival)), (block.get_id(), 1));
    node.send_quorum(rival.to_certificate(2));
    assert_eq!((node.get_status().head, count_executions(&node, &rival)), (rival.get_id(), 2));
}
