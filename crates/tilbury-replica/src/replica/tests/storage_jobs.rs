//! The order of the writes in a group of storage jobs.

use std::sync::Arc;

use tilbury_consensus::PersistId;

use super::harness::{Harness, RecordingStorage};
use crate::{Finalization, StorageJob, run_storage_jobs};

fn build_persist(id: u8, has_state: bool) -> StorageJob {
    let (state, signer_state) = (has_state.then(|| vec![id]), Some(vec![id]));
    StorageJob::Persist { id: PersistId(id.into()), blocks: Vec::new(), state, signer_state }
}

#[test]
fn group_has_one_fsync_that_precedes_the_last_signer_state() {
    let (harness, mut storage) = (Harness::new(1), RecordingStorage::default());
    let blocks = vec![harness.get_block(1).clone(), harness.get_block(2).clone()];
    let finalize = StorageJob::Finalize(Finalization { blocks, proof: Arc::new(harness.build_proof(2)) });
    let result = run_storage_jobs(&mut storage, [build_persist(1, true), finalize, build_persist(2, false)]).unwrap();
    let expected_calls = ["state [1]", "block 1", "block 2", "final [1, 2]", "sync", "signer [2]"];
    assert_eq!(storage.0, expected_calls);
    assert_eq!((result.persist_id, result.finalizations.len()), (Some(PersistId(2)), 1));
}

#[test]
fn signer_state_alone_needs_no_fsync_of_the_log() {
    let mut storage = RecordingStorage::default();
    run_storage_jobs(&mut storage, [build_persist(1, false)]).unwrap();
    assert_eq!(storage.0, ["signer [1]"]);
}
