//! The attestations that a proposer records.

use tilbury_types::{Attestation, BlockId};

use super::state::Votes;
use crate::blocks::{BlockTree, is_recordable_term};

/// Returns the attestations for a child of `parent`: those that finalize more than its branch records. Returns `None`
/// if `parent` is not executed, or if the lag rule forbids a child.
pub(crate) fn select_attestations(votes: &Votes, tree: &BlockTree, parent: BlockId) -> Option<Vec<Attestation>> {
    let (lag_state, height) = (tree.find_lag_state(parent)?, parent.height.next());
    let block_term = tree.parameters.get_term(height);
    let root = tree.find_root(parent, block_term)?;
    let (mut recorded_height, mut selected) = (lag_state.recorded_final_height, Vec::new());
    for (finalized_height, quorum) in votes.iterate_attestations() {
        let term = quorum.claim.get_term();
        let is_root_due = root.get_rules().has_rounds && recorded_height < root.height;
        if finalized_height > recorded_height
            && is_recordable_term(root, block_term, term)
            && !(is_root_due && term == block_term)
            && tree.is_attested_ancestor(parent, quorum.claim.get_block())
        {
            recorded_height = finalized_height;
            selected.extend(quorum.to_attestation());
        }
    }
    lag_state.apply_block(&tree.parameters, root, height, &selected).is_ok().then_some(selected)
}
