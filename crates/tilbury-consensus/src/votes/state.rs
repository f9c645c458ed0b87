//! The decided and committed blocks, with the quorums that prove them, and the attestations that blocks must record.

use std::collections::BTreeMap;

use tilbury_types::{BlockId, Height, MAX_BLOCK_ATTESTATION_COUNT};

use crate::blocks::{BlockTree, Demand, Need};
use crate::quorum::Quorum;
use crate::verification::Verified;

/// The decided block extends the committed block, which extends the finalized block.
#[derive(Debug)]
pub(crate) struct Votes {
    decided: BlockId,
    committed: BlockId,
    /// The highest decision, and the decision of each root that is not final, by height. A peer that lacks a root's
    /// decision may not know the next set, and then cannot verify a later one.
    decisions: BTreeMap<Height, Verified<Quorum>>,
    commit_certificate: Option<Verified<Quorum>>,
    /// By the height that they finalize.
    attestations: BTreeMap<Height, Verified<Quorum>>,
}

impl Votes {
    pub(crate) fn new(finalized: BlockId) -> Self {
        let (decisions, attestations) = Default::default();
        Self { decided: finalized, committed: finalized, decisions, commit_certificate: None, attestations }
    }

    pub(crate) fn get_decided(&self) -> BlockId {
        self.decided
    }

    pub(crate) fn get_committed(&self) -> BlockId {
        self.committed
    }

    /// Iterates over the attestations in ascending order, each with the height that it finalizes.
    pub(crate) fn iterate_attestations(&self) -> impl DoubleEndedIterator<Item = (Height, &Verified<Quorum>)> {
        self.attestations.iter().map(|(height, quorum)| (*height, quorum))
    }

    /// Iterates over this component's part of the state record, in the order in which a peer can verify it.
    pub(crate) fn iterate_quorums(&self, tree: &BlockTree) -> impl Iterator<Item = &Verified<Quorum>> {
        let (root_height, finalized_height) = (tree.get_root().height, tree.get_finalized().height);
        let attestations = self.iterate_attestations();
        let attestations = attestations.filter(move |(height, _)| [root_height, finalized_height].contains(height));
        attestations.map(|(_, quorum)| quorum).chain(self.decisions.values()).chain(&self.commit_certificate)
    }

    /// The source of a root's attestation can be above the root. Peers need it in order to apply the attestation.
    pub(crate) fn list_needs(&self) -> impl Iterator<Item = Need> {
        let sources = self.attestations.values().map(|quorum| Need::new(quorum.claim.get_block(), Demand::Retain));
        sources.chain([Need::new(self.decided, Demand::Execute)])
    }

    /// Returns whether a proposer could have to record the root's attestation, which a sync has not supplied.
    pub(crate) fn needs_root_attestation(&self, tree: &BlockTree) -> bool {
        let root = tree.get_root();
        root.get_rules().has_rounds
            && tree.get_finalized_lag_state().recorded_final_height < root.height
            && !self.attestations.contains_key(&root.height)
    }

    /// Returns whether a commit certificate would raise the source: a block is decided before its parent is justified.
    pub(crate) fn needs_commit_certificate(&self) -> bool {
        self.decided.height > self.committed.height.next()
    }

    /// Records a decision whose block is executed and above the decided block.
    pub(crate) fn record_decision(&mut self, tree: &BlockTree, decision: Verified<Quorum>) {
        let is_root = |height: Height| height == tree.parameters.get_last_height(tree.parameters.get_term(height));
        self.decided = decision.claim.get_block();
        self.decisions.retain(|height, _| is_root(*height));
        self.decisions.insert(self.decided.height, decision);
    }

    /// Records a commit certificate of the open term whose block is executed and above the committed block.
    pub(crate) fn record_commit(&mut self, tree: &BlockTree, certificate: Verified<Quorum>) {
        self.commit_block(tree, certificate.claim.get_block());
        self.commit_certificate = Some(certificate);
    }

    fn commit_block(&mut self, tree: &BlockTree, block: BlockId) {
        self.committed = block;
        if !tree.extends(self.decided, block) {
            self.decided = block;
            self.decisions.retain(|height, _| *height < block.height);
        }
    }

    /// Records an attestation that finalizes `height`, or replaces it by one with more signers.
    pub(crate) fn record_attestation(&mut self, height: Height, attestation: Verified<Quorum>) {
        self.attestations.insert(height, attestation);
    }

    /// Follows the finalized block of `tree`.
    pub(crate) fn apply_finalization(&mut self, tree: &BlockTree) {
        let (finalized, root_height) = (tree.get_finalized(), tree.get_root().height);
        if self.committed == finalized || !tree.extends(self.committed, finalized) {
            self.commit_block(tree, finalized);
            self.commit_certificate = None;
        }
        self.decisions.retain(|height, _| *height > finalized.height);
        // The root's attestation and the highest ones fit in one block.
        let unrecorded_height = tree.get_finalized_lag_state().recorded_final_height.next().min(finalized.height);
        let lowest_height = self.attestations.keys().nth_back(MAX_BLOCK_ATTESTATION_COUNT - 2).copied();
        let lowest_height = lowest_height.unwrap_or_default().max(unrecorded_height);
        self.attestations.retain(|height, _| *height == root_height || *height >= lowest_height);
    }
}
