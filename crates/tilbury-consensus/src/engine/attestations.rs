//! The verified attestations, and the justified block that follows from them.

use std::collections::BTreeMap;

use tilbury_types::{Attestation, BlockId, Height, MAX_BLOCK_ATTESTATION_COUNT, Statement, Term, Vote};

use super::{Consensus, Sender};
use crate::rules;
use crate::timing::InstantMs;

/// Maximum number of stored attestations. Only a node that is far behind reaches it.
const MAX_ATTESTATION_COUNT: usize = 128;
/// An attestation stays available for a header until its target is this far below the finalized block.
const RETAINED_DEPTH: u64 = 8;

/// The order in which blocks record attestations.
pub(super) type AttestationKey = (Term, Height);

pub(super) fn get_attestation_key(attestation: &Attestation) -> AttestationKey {
    (attestation.vote.term, attestation.vote.target.height)
}

#[derive(Clone, Debug)]
pub(super) struct HeldAttestation {
    pub(super) attestation: Attestation,
    pub(super) received_at: InstantMs,
}

/// A term has at most one attestation per target height.
#[derive(Debug, Default)]
pub(super) struct AttestationStore(BTreeMap<AttestationKey, HeldAttestation>);

impl AttestationStore {
    pub(super) fn get_held(&self, term: Term, height: Height) -> Option<&HeldAttestation> {
        self.0.get(&(term, height))
    }

    pub(super) fn iter(&self) -> impl DoubleEndedIterator<Item = &Attestation> {
        self.0.values().map(|held| &held.attestation)
    }

    pub(super) fn prune(&mut self, finalized_height: Height) {
        self.0.retain(|(_, height), _| height.0 + RETAINED_DEPTH > finalized_height.0);
    }

    fn insert(&mut self, held: HeldAttestation) {
        self.0.insert(get_attestation_key(&held.attestation), held);
        // The lowest ones finalize the next blocks, and the highest ones show how far the chain is ahead.
        if self.0.len() > MAX_ATTESTATION_COUNT
            && let Some(key) = self.0.keys().nth(MAX_ATTESTATION_COUNT / 2).copied()
        {
            self.0.remove(&key);
        }
    }

    /// Returns the highest target of an attestation of `term`.
    fn find_highest_target(&self, term: Term) -> Option<BlockId> {
        let (_, held) = self.0.range((term, Height(0))..=(term, Height(u64::MAX))).next_back()?;
        Some(held.attestation.vote.target)
    }
}

impl Consensus {
    /// Returns the highest attestation that this node holds, for `signer recover`.
    pub fn get_highest_attestation(&self) -> Option<Attestation> {
        self.attestations.iter().next_back().cloned()
    }

    fn find_justified(&self, term: Term) -> Option<BlockId> {
        self.attestations.find_highest_target(term).filter(|target| target.height > self.tree.get_finalized().height)
    }

    /// Returns the term whose votes and attestations count now. Without a mutation, it is the open term.
    pub(super) fn get_voting_term(&self) -> Term {
        let (open_term, finalized) = (self.get_open_term(), self.tree.get_finalized());
        let height = self.find_justified(open_term).unwrap_or(finalized).height;
        let term = rules::get_voting_term(&self.parameters, finalized.height, height, height.next());
        if term == open_term || self.terms.contains_key(&term) { term } else { open_term }
    }

    /// Returns the highest justified block, or the finalized block if there is none above it.
    pub(super) fn get_justified(&self) -> BlockId {
        (self.find_justified(self.get_voting_term()).or_else(|| self.find_justified(self.get_open_term())))
            .unwrap_or(self.tree.get_finalized())
    }

    /// Iterates, in ascending order, over the attestations that count and whose targets are not finalized.
    pub(super) fn iterate_counted_attestations(&self) -> impl DoubleEndedIterator<Item = &Attestation> {
        let (terms, finalized) = (self.get_open_term()..=self.get_voting_term(), self.tree.get_finalized());
        (self.attestations.iter())
            .filter(move |Attestation { vote, .. }| terms.contains(&vote.term) && vote.target.height > finalized.height)
    }

    /// Returns the vote of the voting term for `target`, if the source that `target` declares is justified.
    pub(super) fn build_vote(&self, target: BlockId) -> Option<Vote> {
        let (term, source) = (self.get_voting_term(), self.tree.get_entry(target)?.block.header.source);
        let has_attestation = |term| {
            self.attestations.get_held(term, source.height).is_some_and(|held| held.attestation.vote.target == source)
        };
        (self.tree.extends(target, source)
            && rules::is_source_justified(&self.parameters, term, source, has_attestation))
        .then_some(Vote { term, source, target })
    }

    pub(super) fn is_attestation_needed(&self, vote: &Vote) -> bool {
        self.get_live_term(vote.term).is_some()
            && vote.target.height > self.tree.get_finalized().height
            && self.attestations.get_held(vote.term, vote.target.height).is_none()
    }

    pub(super) fn receive_attestation(&mut self, sender: Sender, attestation: Attestation) {
        let Attestation { vote, signature } = &attestation;
        let statement = Statement::Vote(*vote);
        if self.is_attestation_needed(vote)
            && self.verify_from(sender, |node| node.verify_quorum(&node.terms[&vote.term].set, &statement, signature))
        {
            self.store_attestation(attestation);
        }
    }

    /// Records a verified attestation.
    pub(super) fn store_attestation(&mut self, attestation: Attestation) {
        self.check_attestation_signers(&attestation);
        if self.attestations.get_held(attestation.vote.term, attestation.vote.target.height).is_none() {
            self.detect_attestation_conflicts(&attestation);
            self.attestations.insert(HeldAttestation { attestation, received_at: self.clock.get_now() });
            self.is_dirty = true;
        }
    }

    /// Adds the votes that arrived after the quorum to the justified block's attestation. Fees follow the signers that
    /// headers record, so distant seats would otherwise earn less.
    pub(super) fn add_late_signers(&mut self) {
        let Some(Attestation { vote, signature }) = self.iterate_counted_attestations().next_back() else { return };
        let (vote, statement, state) = (*vote, Statement::Vote(*vote), &self.terms[&vote.term]);
        let signed_stake = state.set.sum_stake(signature.signers.iter());
        if state.votes.get_tally(&statement).is_some_and(|tally| tally.stake > signed_stake)
            && let Some(signature) = self.aggregate_quorum(vote.term, &statement)
            && let Some(held) = self.attestations.0.get_mut(&(vote.term, vote.target.height))
        {
            held.attestation = Attestation { vote, signature };
        }
    }

    /// Verifies and records the attestations of a block at `height`. Returns `None` while a signing set is unknown.
    pub(super) fn verify_block_attestations(&mut self, height: Height, attestations: &[Attestation]) -> Option<bool> {
        let block_term = self.parameters.get_term(height);
        let is_in_range = |Attestation { vote, .. }: &Attestation| {
            vote.target.height < height && (vote.term == block_term || vote.term.next() == block_term)
        };
        let is_ascending = attestations.iter().map(get_attestation_key).is_sorted_by(|first, second| first < second);
        if !is_ascending || !attestations.iter().all(is_in_range) {
            return Some(false);
        }
        let get_set = |attestation: &Attestation| Some(self.terms.get(&attestation.vote.term)?.set.clone());
        let sets = attestations.iter().map(get_set).collect::<Option<Vec<_>>>()?;
        for (attestation, set) in attestations.iter().zip(sets) {
            let held = self.attestations.get_held(attestation.vote.term, attestation.vote.target.height);
            if held.is_none_or(|held| held.attestation != *attestation) {
                if !self.verify_quorum(&set, &Statement::Vote(attestation.vote), &attestation.signature) {
                    return Some(false);
                }
                self.store_attestation(attestation.clone());
            }
        }
        Some(true)
    }

    /// Returns the attestations that a child of `parent` records: those for its ancestors that no ancestor records.
    pub(super) fn select_block_attestations(&self, parent: BlockId) -> Vec<Attestation> {
        let recorded_keys = self.tree.iterate_branch(parent).filter_map(|entry| entry.block.attestations.last());
        let last_key = recorded_keys.map(get_attestation_key).max().max(self.finality.last_recorded_attestation);
        let (block_term, voting_term) = (self.parameters.get_term(parent.height.next()), self.get_voting_term());
        let mut attestations: Vec<Attestation> = (self.attestations.iter().rev())
            .take_while(|attestation| Some(get_attestation_key(attestation)) > last_key)
            .filter(|Attestation { vote, .. }| vote.term <= voting_term && vote.term.next() >= block_term)
            .filter(|Attestation { vote, .. }| {
                self.tree.extends(parent, vote.target) || self.finality.is_recently_finalized(vote.target)
            })
            .take(MAX_BLOCK_ATTESTATION_COUNT)
            .cloned()
            .collect();
        attestations.reverse();
        attestations
    }
}
