//! Finalizes blocks, builds their proofs, and opens terms.

use std::collections::VecDeque;
use std::sync::Arc;

use tilbury_types::merkle::{MerkleFrontier, hash_history_leaf};
use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{
    AncestryProof, Attestation, Block, BlockId, FinalityCertificate, FinalityProof, Hash, Header, Term, ValidatorSet,
    Vote,
};

use super::Consensus;
use super::attestations::{AttestationKey, HeldAttestation, get_attestation_key};
use crate::block_tree::Stage;
use crate::history::build_ancestry_path;
use crate::term_state::TermState;
use crate::{Effect, FinalizedTip, rules};

/// Number of blocks that stay available to peers after they leave the tree.
const MAX_RECENT_BLOCK_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct FinalityState {
    /// The history tree of the ancestors of the finalized block.
    history: MerkleFrontier,
    /// Final blocks, and the blocks between a root and the later link that finalized it.
    recent_blocks: VecDeque<RecentBlock>,
    /// The attestation that finalized the finalized block.
    pub(super) finalizing_attestation: Option<HeldAttestation>,
    /// The attestation that finalized the root of the open term.
    pub(super) root_attestation: Option<HeldAttestation>,
    /// The last attestation that a final block records.
    pub(super) last_recorded_attestation: Option<AttestationKey>,
    /// Final blocks that the driver has not been told about. Empty without a mutation.
    unreported_blocks: Vec<BlockId>,
}

#[derive(Debug)]
struct RecentBlock {
    id: BlockId,
    block: Arc<Block>,
    is_final: bool,
}

impl FinalityState {
    pub(super) fn find_recent_block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        self.recent_blocks.iter().find(|recent| recent.id.hash == *hash).map(|recent| &recent.block)
    }

    pub(super) fn is_recently_finalized(&self, id: BlockId) -> bool {
        self.recent_blocks.iter().any(|recent| recent.is_final && recent.id == id)
    }

    fn push_recent_block(&mut self, recent: RecentBlock) {
        self.recent_blocks.push_back(recent);
        if self.recent_blocks.len() > MAX_RECENT_BLOCK_COUNT {
            self.recent_blocks.pop_front();
        }
    }
}

impl Consensus {
    /// Moves to a finalized block that the driver has verified and stored.
    pub(super) fn adopt_tip(&mut self, tip: FinalizedTip) {
        let finalized = tip.header.compute_id();
        let open_term = self.parameters.get_open_term(finalized.height);
        if let Some((term, set)) = open_term.previous().zip(tip.previous_validator_set) {
            self.track_term(term, set);
        }
        self.track_term(open_term, tip.child_validator_set);
        let attestation = tip.proof.and_then(|FinalityProof { header, certificate, .. }| match certificate {
            FinalityCertificate::DirectChild { term, child_hash, signature } => {
                let target = BlockId { height: header.height.next(), hash: child_hash };
                Some(Attestation { vote: Vote { term, source: header.compute_id(), target }, signature })
            }
            FinalityCertificate::Commit(_) => None,
        });
        self.finality.history = tip.history;
        self.finality.unreported_blocks.clear();
        self.set_finalized(tip.header, tip.child_elected_set, attestation.clone());
        self.set_root(tip.root_header.as_ref());
        attestation.into_iter().for_each(|attestation| self.store_attestation(attestation));
    }

    fn track_term(&mut self, term: Term, set: Arc<ValidatorSet>) {
        self.terms.entry(term).or_insert_with(|| TermState::new(set, self.own_key));
    }

    /// The set of the term that is open after `header` must be tracked.
    fn set_finalized(
        &mut self,
        header: Header,
        child_elected_set: Arc<ValidatorSet>,
        attestation: Option<Attestation>,
    ) {
        let (previous_term, height) = (self.get_open_term(), header.height);
        let obsolete_hashes = self.tree.set_finalized(header);
        self.discard_blocks(obsolete_hashes);
        self.track_term(self.parameters.get_elected_term(height.next()), child_elected_set);
        self.attestations.prune(height);
        self.sync.behind_since = None;

        let open_term = self.get_open_term();
        let held = attestation.map(|attestation| HeldAttestation { attestation, received_at: self.clock.get_now() });
        if open_term != previous_term {
            tracing::info!(term = %open_term, seat = ?self.get_open_term_state().own_seat, "term opened");
            self.terms.retain(|term, _| term.next() >= open_term);
            self.excluded_keys.clear();
            self.equivocating_keys.clear();
            self.finality.root_attestation = None;
        }
        if height == self.parameters.get_root_height(open_term) {
            self.finality.root_attestation.clone_from(&held);
        }
        self.finality.finalizing_attestation = held;
        self.is_dirty = true;
    }

    /// Returns the highest executed block above the finalized block that an attestation finalizes.
    fn find_finalizable_block(&self) -> Option<(BlockId, &Attestation)> {
        let finalized_height = self.tree.get_finalized().height;
        self.iterate_counted_attestations().rev().find_map(|attestation| {
            let vote = &attestation.vote;
            let height =
                rules::get_finalized_height(&self.parameters, vote).filter(|height| *height > finalized_height)?;
            let block = self.tree.find_ancestor(vote.source, height)?;
            self.tree.has_reached(block, Stage::Executed).then_some((block, attestation))
        })
    }

    /// Advances the finalized block, at most to the end of the open term. Returns whether it moved.
    pub(super) fn finalize_blocks(&mut self) -> bool {
        let Some((block, attestation)) = self.find_finalizable_block() else { return false };
        let (attestation, previous_term) = (attestation.clone(), self.get_open_term());
        self.store_branch(block);
        self.flush_writes();

        let mut link_branch: Vec<BlockId> =
            self.tree.iterate_branch(attestation.vote.source).map(|entry| entry.id).collect();
        link_branch.reverse();
        let (final_blocks, later_blocks) = link_branch.split_at(link_branch.partition_point(|id| *id <= block));
        for id in [self.tree.get_finalized()].iter().chain(&final_blocks[..final_blocks.len() - 1]) {
            self.finality.history.append(hash_history_leaf(&id.hash));
        }
        let proof = self.build_finality_proof(&attestation, &link_branch[final_blocks.len() - 1..]);
        let header = proof.get_proven_header().clone();
        let child_elected_set = self.tree.get_entry(block).and_then(|entry| entry.child_elected_set.clone());
        let child_elected_set = child_elected_set.expect("an executed block has a child_elected_set");
        final_blocks.iter().for_each(|id| self.retire_final_block(*id));
        if !later_blocks.is_empty() {
            for &id in later_blocks.iter().chain([&attestation.vote.target]) {
                let block = self.tree.get_entry(id).map(|entry| entry.block.clone());
                block
                    .into_iter()
                    .for_each(|block| self.finality.push_recent_block(RecentBlock { id, block, is_final: false }));
            }
        }

        let opens_term = self.parameters.get_open_term(block.height) != previous_term;
        if !(opens_term && mutation::is_enabled(Mutation::SkipRootProofPersistence)) {
            self.effects.push(Effect::Finalize { blocks: std::mem::take(&mut self.finality.unreported_blocks), proof });
        }
        self.track_term(self.parameters.get_elected_term(block.height.next()), child_elected_set.clone());
        self.set_finalized(header.clone(), child_elected_set, Some(attestation));
        if opens_term {
            self.set_root(Some(&header));
        }
        true
    }

    /// `branch` leads from the proven block to the source of `attestation`. The history must end at the proven block.
    fn build_finality_proof(&self, attestation: &Attestation, branch: &[BlockId]) -> FinalityProof {
        let get_header = |id| self.tree.get_header(id).expect("the branch is in the tree").clone();
        let ancestor = (branch.len() > 1).then(|| {
            let block_hashes: Vec<Hash> = branch[..branch.len() - 1].iter().map(|id| id.hash).collect();
            let path = build_ancestry_path(&self.finality.history, &block_hashes);
            Box::new(AncestryProof { header: get_header(branch[0]), path })
        });
        let certificate = FinalityCertificate::from_attestation(attestation).expect("only a direct link finalizes");
        FinalityProof { header: get_header(attestation.vote.source), certificate, ancestor }
    }

    fn retire_final_block(&mut self, id: BlockId) {
        let entry = self.tree.remove(id).expect("the branch is in the tree");
        let is_seated =
            self.terms.get(&self.parameters.get_term(id.height)).is_some_and(|state| state.own_seat.is_some());
        self.counters.missed_vote_count += u64::from(is_seated && !entry.has_own_vote);
        let last_key = entry.block.attestations.last().map(get_attestation_key);
        self.finality.last_recorded_attestation = self.finality.last_recorded_attestation.max(last_key);
        for operation in &entry.block.body.operations {
            self.record_final_checkpoint(operation);
            self.record_final_nonce(operation, id.height);
        }
        self.finality.unreported_blocks.push(id);
        self.finality.push_recent_block(RecentBlock { id, block: entry.block, is_final: true });
    }
}
