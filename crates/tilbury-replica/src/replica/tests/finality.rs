//! The order of finalization, and imports that race with the engine.

use std::sync::Arc;

use tilbury_consensus::Effect;
use tilbury_types::{Hash, Height};

use super::harness::Harness;
use crate::{JobResult, ReplicaInput, Role};

const NO_SNAPSHOTS: u64 = 1000;

fn list_finalization_writes(harness: &Harness) -> Vec<&str> {
    harness
        .storage
        .0
        .iter()
        .map(String::as_str)
        .filter(|it| it.starts_with("final") || it.starts_with("reset"))
        .collect()
}

#[test]
fn validator_publishes_nothing_and_writes_no_snapshot_before_the_log_is_synced() {
    let mut harness = Harness::new(2);
    harness.execute_blocks(2);
    harness.finalize_blocks(1, 2);
    harness.run_ledger_jobs();
    assert_eq!(harness.outputs, [""; 0]);
    harness.run_storage_jobs();
    assert_eq!(harness.outputs, ["final 2", "state 2", "snapshot 2"]);
    harness.submit_input(ReplicaInput::Done(JobResult::Snapshot { oldest_height: Height(2), size: 0 }));
    harness.run_storage_jobs();
    assert_eq!(harness.storage.0.last().unwrap(), "prune 2");
}

#[test]
fn gateway_publishes_nothing_before_the_log_is_synced() {
    let mut harness = Harness::with_role(Role::Gateway, 2);
    harness.execute_blocks(2);
    harness.finalize_blocks(1, 2);
    harness.run_ledger_jobs();
    assert_eq!((harness.outputs.len(), harness.stored_height), (0, Height(0)));
    harness.run_storage_jobs();
    assert_eq!(harness.outputs, ["final 2", "state 2", "snapshot 2"]);
    assert_eq!(harness.stored_height, Height(2));
}

#[test]
fn publishes_final_blocks_without_waiting_for_the_ledger() {
    let mut harness = Harness::new(NO_SNAPSHOTS);
    harness.execute_blocks(1);
    harness.finalize_blocks(1, 1);
    harness.run_storage_jobs();
    assert_eq!(harness.outputs, ["final 1"]);
    harness.run_ledger_jobs();
    assert_eq!(harness.outputs, ["final 1", "state 1"]);
}

#[test]
fn import_stores_only_the_blocks_that_the_engine_has_not_finalized_meanwhile() {
    let mut harness = Harness::new(NO_SNAPSHOTS);
    harness.execute_blocks(2);
    harness.start_import(4);
    harness.finalize_blocks(1, 2);
    harness.run_ledger_jobs();
    harness.run_storage_jobs();
    assert_eq!(harness.take_engine_inputs(), ["synced 4"]);
    assert_eq!(list_finalization_writes(&harness), ["final [1, 2]", "final [3, 4]"]);
    assert_eq!(harness.outputs, ["final 2", "final 4", "state 4"]);
}

#[test]
fn import_that_the_engine_has_passed_gives_it_no_tip() {
    let mut harness = Harness::new(NO_SNAPSHOTS);
    harness.execute_blocks(3);
    harness.start_import(2);
    harness.finalize_blocks(1, 3);
    harness.run_ledger_jobs();
    harness.run_storage_jobs();
    assert_eq!(harness.take_engine_inputs(), [""; 0]);
    assert_eq!(list_finalization_writes(&harness), ["final [1, 2, 3]"]);
    assert_eq!(harness.outputs, ["final 3", "state 2", "state 3"]);
}

#[test]
fn snapshot_replaces_the_ledger_only_if_that_has_not_executed_its_block() {
    let mut harness = Harness::new(NO_SNAPSHOTS);
    harness.execute_blocks(3);
    harness.start_snapshot_import(2);
    harness.finalize_blocks(1, 3);
    harness.start_snapshot_import(6);
    harness.run_ledger_jobs();
    harness.run_storage_jobs();
    assert_eq!(harness.take_engine_inputs(), ["synced 6"]);
    assert_eq!(list_finalization_writes(&harness), ["final [1, 2, 3]", "reset 6"]);
}

#[test]
fn block_whose_parent_an_import_has_passed_is_not_invalid() {
    let mut harness = Harness::new(NO_SNAPSHOTS);
    harness.start_import(4);
    harness.request_execution(1);
    harness.run_ledger_jobs();
    assert_eq!((harness.take_engine_inputs(), &harness.outputs), (vec!["synced 4".into()], &Vec::new()));
}

#[test]
fn ledger_gets_one_job_at_a_time_and_none_for_a_cancelled_execution() {
    let mut harness = Harness::new(NO_SNAPSHOTS);
    (1..=2).for_each(|height| harness.request_execution(height));
    assert_eq!(harness.ledger_jobs.len(), 1);
    harness.emit_effect(Effect::CancelExecution(harness.get_block(2).executed.id.hash));
    harness.run_ledger_jobs();
    assert_eq!(harness.take_engine_inputs(), ["executed 1"]);
    harness.request_execution(2);
    harness.run_ledger_jobs();
    assert_eq!(harness.take_engine_inputs(), ["executed 2"]);
}

#[test]
fn block_with_a_wrong_state_root_is_invalid() {
    let mut harness = Harness::new(NO_SNAPSHOTS);
    let mut block = harness.get_block(1).stored.block.clone();
    block.header.state_root = Hash::ZERO;
    harness.emit_effect(Effect::ExecuteBlock { hash: block.header.compute_hash(), block: Arc::new(block) });
    harness.run_ledger_jobs();
    assert_eq!(harness.take_engine_inputs(), ["invalid"]);
    assert_eq!(harness.outputs, ["warning"]);
}
