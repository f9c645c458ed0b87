//! P3: light clients behind a lying gateway.
//!
//! The gateway holds every signature that was sent on any fork, and all Byzantine keys. It wraps each certificate in
//! every proof that comes close to being valid. A client must accept the valid proofs and no others.

use rand::RngExt;
use tilbury_light::{FinalityRule, LightClient, Settings, VerifyError};
use tilbury_types::{
    BlockId, BlsSignature, Checkpoint, CheckpointCertificate, FinalityCertificate, FinalityProof, Genesis,
    HandoffProof, Height, Proof, QuorumError, QuorumSignature, SetDifference, Statement, Term,
};

use super::{CheckResult, Violation};
use crate::event_log::{format_block, format_statement};
use crate::keys::{IndexedSet, ValidatorMask, sign_with_bls};
use crate::simulation::Simulation;

/// Receives certificates as they appear, commit certificates included.
const ONLINE_CLIENT: usize = 0;
/// Catches up at the end of the run.
const OFFLINE_CLIENT: usize = 1;

/// A proof without its aggregate signature, which is computed only if a client gets as far as checking it.
#[derive(Clone)]
struct Offer {
    proof: Proof,
    statement: Statement,
    /// The seated validators that signed `statement`.
    signers: ValidatorMask,
    /// The term of the set with which a client must accept the proof. `None` if it must refuse the proof.
    valid_term: Option<Term>,
}

pub(crate) struct LightClients {
    clients: [LightClient; 2],
    /// The handoff proof by each term.
    handoffs: Vec<Offer>,
    /// The valid direct-child proof of the highest block.
    head: Option<(Height, Offer)>,
}

impl LightClients {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let client = LightClient::from_genesis(genesis).expect("the scenario has a valid genesis");
        let settings = Settings { finality_rule: FinalityRule::Commit, ..Settings::default() };
        Self { clients: [client.clone().with_settings(settings), client], handoffs: Vec::new(), head: None }
    }
}

impl Offer {
    fn new(proof: Proof, statement: Statement, set: &IndexedSet, signers: ValidatorMask) -> Self {
        Self { proof, statement, signers: set.to_mask(&set.to_bitmap(signers)), valid_term: None }
    }

    fn to_signed_proof(&self, aggregate: BlsSignature) -> Proof {
        let mut proof = self.proof.clone();
        match &mut proof {
            Proof::Finality(finality) | Proof::Handoff(HandoffProof { finality, .. }) => {
                let (FinalityCertificate::DirectChild { signature, .. } | FinalityCertificate::Commit(signature)) =
                    &mut finality.certificate;
                signature.aggregate = aggregate;
            }
            Proof::Checkpoint(certificate) => certificate.signature.aggregate = aggregate,
            Proof::Payment(_) | Proof::Account(_) => unreachable!("the gateway serves no payment or account proofs"),
        }
        proof
    }
}

fn build_unsigned(set: &IndexedSet, signers: ValidatorMask) -> QuorumSignature {
    QuorumSignature { signers: set.to_bitmap(signers), aggregate: BlsSignature::ZERO }
}

impl Simulation<'_, '_> {
    /// Returns the finality proofs that can be assembled from the signatures of `statement` by `signers`.
    fn build_finality_offers(&self, statement: &Statement, set: &IndexedSet, signers: ValidatorMask) -> Vec<Offer> {
        let (parameters, signature) = (&self.store.parameters, build_unsigned(set, signers));
        let (term, certified, certificate) = match *statement {
            Statement::Vote(vote) => (
                vote.term,
                vote.source,
                FinalityCertificate::DirectChild { term: vote.term, child_hash: vote.target.hash, signature },
            ),
            Statement::Commit(commit) => (commit.term, commit.block, FinalityCertificate::Commit(signature)),
            _ => return Vec::new(),
        };
        let Some(stored) = self.store.find_block(&certified.hash) else { return Vec::new() };
        let finalized = self.find_finalized_block(statement).filter(|_| set.is_quorum(signers));
        let build_offer = |certificate: &FinalityCertificate, height: Height, is_genuine: bool| {
            let ancestor =
                (height < certified.height).then(|| Box::new(self.store.prove_ancestry(&certified.hash, height)));
            let proof =
                FinalityProof { header: stored.block.header.clone(), certificate: certificate.clone(), ancestor };
            let is_valid = is_genuine && finalized.is_some_and(|block| block.height == height);
            Offer {
                valid_term: is_valid.then_some(term),
                ..Offer::new(Proof::Finality(proof), *statement, set, signers)
            }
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
    fn build_handoff_offer(&self, offer: &Offer, set: &IndexedSet) -> Option<Offer> {
        let Proof::Finality(finality) = &offer.proof else { return None };
        let (header, term) = (finality.get_proven_header(), finality.get_signer_term(&self.store.parameters));
        let is_direct_child = matches!(finality.certificate, FinalityCertificate::DirectChild { .. });
        (is_direct_child && self.store.parameters.get_elected_term(header.height) == term.next()).then(|| {
            let elected_set = &self.store.get_block(&header.parent_hash).child_elected_set.set;
            let difference = SetDifference::compute(set.set.get_seats(), elected_set.get_seats());
            Offer { proof: Proof::Handoff(HandoffProof { finality: finality.clone(), difference }), ..offer.clone() }
        })
    }

    /// Serves the proofs of a new certificate to the online client.
    pub(super) fn serve_certificate(
        &mut self,
        statement: &Statement,
        set: &IndexedSet,
        signers: ValidatorMask,
    ) -> CheckResult {
        for offer in self.build_finality_offers(statement, set, signers) {
            let Proof::Finality(proof) = &offer.proof else { continue };
            let height = proof.get_proven_header().height;
            let is_irregular = proof.ancestor.is_some() || offer.valid_term.is_none();
            let is_highest = self.light_clients.head.as_ref().is_none_or(|(head_height, _)| *head_height < height);
            if is_highest && offer.valid_term.is_some() && matches!(statement, Statement::Vote(_)) {
                self.light_clients.head = Some((height, offer.clone()));
            }
            if let Some(handoff) = self.build_handoff_offer(&offer, set) {
                let is_first = handoff.valid_term == Some(Term(self.light_clients.handoffs.len() as u64));
                if is_first || is_irregular {
                    self.serve_offer(ONLINE_CLIENT, &handoff)?;
                }
                self.light_clients.handoffs.extend(is_first.then_some(handoff));
            }
            if is_irregular || self.random.random_ratio(1, self.scenario.certificate_sample_interval) {
                self.serve_offer(ONLINE_CLIENT, &offer)?;
            }
        }
        Ok(())
    }

    fn serve_offer(&mut self, client_index: usize, offer: &Offer) -> CheckResult {
        let now_ms = self.get_now_ms();
        let client = &mut self.light_clients.clients[client_index];
        let previous_client = client.clone();
        let mut result = client.verify_proof(&offer.proof, now_ms);
        if matches!(result, Err(VerifyError::Quorum(QuorumError::Signature(_)))) {
            let aggregate = sign_with_bls(&self.chain_id, &offer.statement, offer.signers);
            result = client.verify_proof(&offer.to_signed_proof(aggregate), now_ms);
        }
        let is_acceptance_required =
            offer.valid_term.is_some_and(|term| previous_client.get_validator_set(term).is_some());
        let is_final = |block: BlockId| self.final_chain.contains(block);
        let error = match result.map(|verified| verified.get_block().get_id()) {
            Ok(block)
                if offer.valid_term.is_none() || !is_final(block) || !is_final(client.get_finalized().get_id()) =>
            {
                format!("accepted an invalid proof of {}", format_block(block))
            }
            Ok(_) if client.get_finalized_height() < previous_client.get_finalized_height() => {
                "lowered its height".into()
            }
            Ok(_) => {
                self.report.accepted_proof_count += 1;
                return Ok(());
            }
            Err(error) if is_acceptance_required => format!("refused a valid proof ({error})"),
            Err(error) if *client != previous_client => format!("changed its state on a refusal ({error})"),
            Err(_) => {
                self.report.refused_proof_count += 1;
                return Ok(());
            }
        };
        Err(Violation::LightClient(format!("{error} with the signatures of {}", format_statement(&offer.statement))))
    }

    /// Returns the certificate of `checkpoint` by the set of `signer_term`.
    fn build_checkpoint_offer(
        &self,
        checkpoint: Checkpoint,
        signers: ValidatorMask,
        signer_term: Term,
    ) -> Option<Offer> {
        let (set, root) = (self.get_final_set(signer_term), self.store.find_block(&checkpoint.root.hash)?);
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

    /// Takes the offline client to the head, and offers it every statement without a quorum on the way.
    pub(crate) fn finish_light_clients(&mut self) -> CheckResult {
        let byzantine_validators = self.adversary.get_validators();
        let statements: Vec<(Statement, ValidatorMask)> = self
            .statements
            .iterate_statements()
            .map(|(statement, signers)| (statement, signers.union(byzantine_validators)))
            .collect();
        let (head_height, head) = self.light_clients.head.clone().expect("a handoff is final");
        let uses_checkpoints: bool = self.random.random();
        loop {
            let term = self.light_clients.clients[OFFLINE_CLIENT].get_known_term();
            let mut offers = Vec::new();
            for (statement, signers) in statements.iter().rev() {
                match (statement, self.find_certifying_set(statement)) {
                    (Statement::Checkpoint(checkpoint), _) if uses_checkpoints => {
                        offers.extend(self.build_checkpoint_offer(*checkpoint, *signers, term));
                    }
                    (_, Some(set)) if !set.is_quorum(*signers) => {
                        offers.extend(self.build_finality_offers(statement, set, *signers))
                    }
                    _ => {}
                }
            }
            let step = offers
                .iter()
                .find(|offer| offer.valid_term.is_some())
                .or(self.light_clients.handoffs.get(term.0 as usize));
            let step = step.filter(|_| head.valid_term > Some(term)).cloned();
            for offer in offers.iter().filter(|offer| offer.valid_term.is_none()).chain(&step) {
                self.serve_offer(OFFLINE_CLIENT, offer)?;
            }
            if step.is_none() {
                break;
            }
        }
        self.serve_offer(OFFLINE_CLIENT, &head)?;
        match self.light_clients.clients[OFFLINE_CLIENT].get_finalized_height() {
            height if height < head_height => {
                Err(Violation::LightClient(format!("cannot catch up beyond height {height}")))
            }
            _ => Ok(()),
        }
    }
}
