//! An honest validator votes only for blocks whose transaction signatures it has verified, and accepts another block
//! only if a quorum has voted for it.

use tilbury_types::{BlockId, Statement};

use super::block_store::BlockStore;
use super::statements::StatementRecord;
use super::violation::{CheckResult, Violation};
use crate::cluster::Cluster;

/// Returns whether the verifiers of `node` have checked every batch of `block`.
fn has_verified(cluster: &Cluster<'_>, store: &BlockStore, node: usize, block: BlockId) -> bool {
    let Some((process, stored)) = cluster.find_process(node).zip(store.find_block(&block.hash)) else { return true };
    // A final block can come from a sync or from the disk, and needs no vote.
    block.height <= process.status.finalized.height || stored.batches.iter().all(|batch| process.has_verified(batch))
}

/// Checks the `statement` that the honest `node` sends for the first time.
pub(super) fn check_vote(cluster: &Cluster<'_>, store: &BlockStore, node: usize, statement: Statement) -> CheckResult {
    let block = match statement {
        Statement::Vote(vote) => vote.target,
        Statement::Commit(commit) => commit.block,
        _ => return Ok(()),
    };
    match has_verified(cluster, store, node, block) {
        true => Ok(()),
        false => Err(Violation::VoteWithoutSignatures { node, statement: Box::new(statement) }),
    }
}

/// Checks the `block` that the honest validator `node` accepts as valid. Returns whether it has skipped signatures.
pub(super) fn check_accepted_block(
    cluster: &Cluster<'_>,
    store: &BlockStore,
    statements: &StatementRecord,
    node: usize,
    block: BlockId,
) -> CheckResult<bool> {
    let is_skipped = !has_verified(cluster, store, node, block);
    match is_skipped && !statements.has_attestation(block) {
        true => Err(Violation::UnattestedBlockSkipped { node, block }),
        false => Ok(is_skipped),
    }
}
