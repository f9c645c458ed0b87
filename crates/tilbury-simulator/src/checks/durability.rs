//! P2: whatever a restart needs in order to honour a signature or a report is on disk before that leaves.
//!
//! The checks read the disk directly. Waiting for a power loss within a few milliseconds would need many seeds.

use tilbury_consensus::Claim;
use tilbury_types::{BlockId, Header, Statement};

use super::final_chain::FinalChain;
use super::violation::{CheckResult, Violation};
use crate::cluster::Disk;

/// Checks a `statement` that the honest `node` sends for the first time.
pub(super) fn check_statement(chain: &FinalChain, node: usize, disk: &Disk, statement: &Statement) -> CheckResult {
    match (statement, find_missing_data(chain, disk, statement)) {
        (Statement::Checkpoint(checkpoint), _) if !chain.contains(checkpoint.root) => {
            Err(Violation::UnprovenFinality { node, block: checkpoint.root })
        }
        (_, Some(missing_data)) => {
            Err(Violation::SentBeforeSync { node, statement: Box::new(*statement), missing_data })
        }
        (_, None) => Ok(()),
    }
}

pub(super) fn check_reported_block(node: usize, disk: &Disk, header: &Header) -> CheckResult {
    match header.height <= disk.get_finalized_height() {
        true => Ok(()),
        false => Err(Violation::ReportedBeforeSync { node, block: header.compute_id() }),
    }
}

/// Checks that `disk` holds the committed block of `header`, and a quorum that commits it.
pub(super) fn check_reported_commit(node: usize, disk: &Disk, header: &Header) -> CheckResult {
    let commits_block = |claim: Claim| matches!(claim, Claim::Commit(commit) if commit.block.height >= header.height);
    let is_stored = disk.contains_block(&header.compute_hash())
        && disk.read_state_record().quorums.iter().any(|quorum| commits_block(quorum.claim));
    if is_stored { Ok(()) } else { check_reported_block(node, disk, header) }
}

/// Returns what `statement` depends on and `disk` lacks.
fn find_missing_data(chain: &FinalChain, disk: &Disk, statement: &Statement) -> Option<&'static str> {
    let finalized_height = disk.get_finalized_height();
    let is_stored = |block: BlockId| {
        let mut branch = chain.store.iterate_chain(&block.hash).take_while(|it| it.id.height > finalized_height);
        branch.all(|stored| disk.contains_block(&stored.id.hash))
    };
    let (term, block) = match *statement {
        Statement::Vote(vote) => (Some(vote.term), Some(vote.source)),
        Statement::Commit(commit) => (Some(commit.term), Some(commit.block)),
        Statement::Lock(lock) => (None, Some(lock.block)),
        Statement::RoundProposal(_) | Statement::RoundAck(_) => (None, None),
        _ => return None,
    };
    if !disk.read_signer_state().is_some_and(|signer| signer.covers(statement)) {
        return Some("the watermark");
    }
    if term.is_some_and(|term| finalized_height < chain.store.parameters.get_root_height(term)) {
        return Some("the finality proof of the term's root");
    }
    if !block.is_none_or(is_stored) {
        return Some("the block or one of its ancestors");
    }
    // The source's parent must stay committed, or the validator could not repeat a lost vote. A transition term's
    // votes need only a decided block.
    if term.is_some_and(|term| chain.is_transition_term(term)) {
        return None;
    }
    let parent_height = block.filter(|_| term.is_some())?.height.previous()?;
    let commits_parent = |claim: Claim| match claim {
        Claim::Attestation(vote) => vote.source.height >= parent_height,
        Claim::Commit(commit) => commit.block.height >= parent_height,
        _ => false,
    };
    let is_committed = parent_height <= finalized_height
        || disk.read_state_record().quorums.iter().any(|quorum| commits_parent(quorum.claim));
    (!is_committed).then_some("the quorum that commits the source's parent")
}
