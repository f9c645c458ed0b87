//! The proofs, valid or nearly so, that a lying gateway can assemble from a set of signatures.

use tilbury_types::{
    BlsSignature, Checkpoint, CheckpointCertificate, FinalityCertificate, FinalityProof, HandoffProof, Height, Proof,
    QuorumSignature, SetDifference, Statement, Term,
};

use super::final_chain::FinalChain;
use crate::keys::{IndexedSet, ValidatorMask};

/// A proof without its aggregate signature, which is computed only if a client gets as far as checking it.
#[derive(Clone)]
pub(super) struct Offer {
    pub(super) proof: Proof,
    pub(super) statement: Statement,
    /// The seated validators that signed `statement`.
    pub(super) signers: ValidatorMask,
    /// The term of the set with which a client must accept the proof. `None` if it must refuse the proof.
    pub(super) valid_term: Option<Term>,
}

impl Offer {
    fn new(proof: Proof, statement: Statement, set: &IndexedSet, signers: ValidatorMask) -> Self {
        Self { proof, statement, signers: set.to_mask(&set.to_bitmap(signers)), valid_term: None }
    }

    pub(super) fn to_signed_proof(&self, aggregate: BlsSignature) -> Proof {
        let mut proof = self.proof.clone();
        match &mut proof {
            Proof::Finality(finality) | Proof::Handoff(HandoffProof { finality, .. }) => {
                let (FinalityCertificate::DirectChild { signature, .. } | FinalityCertificate::Commit(signature)) =
                    &mut finality.certificate;
                signature.aggregate = aggregate;
            }
            Proof::Checkpoint(certificate) => certificate.signature.aggregate = aggregate,
            Proof::Payment(_) | Proof::Account(_) | Proof::Governance(_) => {
                unreachable!("the gateway serves no proofs of receipts or state")
            }
        }
        proof
    }
}

fn build_unsigned(set: &IndexedSet, signers: ValidatorMask) -> QuorumSignature {
    QuorumSignature { signers: set.to_bitmap(signers), aggregate: BlsSignature::ZERO }
}

/// Returns the finality proofs that can be assembled from the signatures of `statement` by `signers`.
pub(super) fn build_finality_offers(
    chain: &FinalChain,
    statement: &Statement,
    set: &IndexedSet,
    signers: ValidatorMask,
) -> Vec<Offer> {
    let (parameters, signature) = (&chain.store.parameters, build_unsigned(set, signers));
    let (term, certified, certificate) = match *statement {
        Statement::Vote(vote) => (
            vote.term,
            vote.source,
            FinalityCertificate::DirectChild { term: vote.term, child_hash: vote.target.hash, signature },
        ),
        Statement::Commit(commit) => (commit.term, commit.block, FinalityCertificate::Commit(signature)),
        _ => return Vec::new(),
    };
    let Some(stored) = chain.store.find_block(&certified.hash) else { return Vec::new() };
    let finalized = chain.find_finalized_block(statement).filter(|_| set.is_quorum(signers));
    let build_offer = |certificate: &FinalityCertificate, height: Height, is_genuine: bool| {
        let ancestor =
            (height < certified.height).then(|| Box::new(chain.store.prove_ancestry(&certified.hash, height)));
        let proof = FinalityProof { header: stored.block.header.clone(), certificate: certificate.clone(), ancestor };
        let is_valid = is_genuine && finalized.is_some_and(|block| block.height == height);
        Offer { valid_term: is_valid.then_some(term), ..Offer::new(Proof::Finality(proof), *statement, set, signers) }
    };
    let heights = parameters.get_last_height(term).min(certified.height).0..=certified.height.0;
    let mut offers: Vec<Offer> = heights.map(|height| build_offer(&certificate, Height(height), true)).collect();
    if let FinalityCertificate::DirectChild { child_hash, signature, .. } = certificate
        && certified.height >= parameters.get_last_height(term)
    {
        let relabeled = FinalityCertificate::DirectChild { term: term.next(), child_hash, signature };
        offers.push(build_offer(&relabeled, certified.height, false));
    }
    offers
}

/// Returns `offer` as a handoff proof, if its block names the next set.
pub(super) fn build_handoff_offer(chain: &FinalChain, offer: &Offer, set: &IndexedSet) -> Option<Offer> {
    let Proof::Finality(finality) = &offer.proof else { return None };
    let (header, term) = (finality.get_proven_header(), finality.get_signer_term(&chain.store.parameters));
    let is_direct_child = matches!(finality.certificate, FinalityCertificate::DirectChild { .. });
    (is_direct_child && chain.store.parameters.get_elected_term(header.height) == term.next()).then(|| {
        let elected_set = &chain.store.get_block(&header.parent_hash).child_elected_set.set;
        let difference = SetDifference::compute(set.set.get_seats(), elected_set.get_seats());
        Offer { proof: Proof::Handoff(HandoffProof { finality: finality.clone(), difference }), ..offer.clone() }
    })
}

/// Returns the certificate of `checkpoint` by the set of `signer_term`.
pub(super) fn build_checkpoint_offer(
    chain: &FinalChain,
    checkpoint: Checkpoint,
    signers: ValidatorMask,
    signer_term: Term,
) -> Option<Offer> {
    let (set, root) = (chain.get_set(signer_term), chain.store.find_block(&checkpoint.root.hash)?);
    let difference = SetDifference::compute(set.set.get_seats(), root.child_set.set.get_seats());
    let signature = build_unsigned(set, signers);
    let proof = Proof::Checkpoint(CheckpointCertificate {
        signer_term,
        root: root.block.header.clone(),
        difference,
        signature,
    });
    let is_valid = set.is_quorum(signers) && checkpoint.term > signer_term;
    Some(Offer {
        valid_term: is_valid.then_some(signer_term),
        ..Offer::new(proof, Statement::Checkpoint(checkpoint), set, signers)
    })
}
