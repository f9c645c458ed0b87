//! P3: light clients behind a lying gateway.
//!
//! The gateway holds every signature that was sent on any fork, and all Byzantine keys. It wraps each certificate in
//! every proof that comes close to being valid. A client must accept the valid proofs and no others.

use rand::RngExt;
use tilbury_light::{FinalityRule, LightClient, Settings, VerifyError};
use tilbury_types::{BlockId, Genesis, Height, Proof, QuorumError, Statement, Term};

use super::final_chain::FinalChain;
use super::offers::{Offer, build_checkpoint_offer, build_finality_offers, build_handoff_offer};
use super::violation::{CheckResult, Violation};
use crate::Random;
use crate::format::{format_block, format_statement};
use crate::keys::{IndexedSet, ValidatorMask, sign_with_bls};

/// Receives certificates as they appear, commit certificates included.
const ONLINE_CLIENT: usize = 0;
/// Catches up at the end of the run.
const OFFLINE_CLIENT: usize = 1;

pub(crate) struct LightClients {
    clients: [LightClient; 2],
    /// The handoff proof by each term.
    handoffs: Vec<Offer>,
    /// The valid direct-child proof of the highest block.
    head: Option<(Height, Offer)>,
    /// The online client receives one in this many ordinary certificates.
    sample_interval: u32,
    random: Random,
    pub(super) accepted_count: u64,
    pub(super) refused_count: u64,
}

impl LightClients {
    pub(crate) fn new(genesis: &Genesis, sample_interval: u32, random: Random) -> Self {
        let client = LightClient::from_genesis(genesis).expect("the scenario has a valid genesis");
        let settings = Settings { finality_rule: FinalityRule::Commit, ..Settings::default() };
        Self {
            clients: [client.clone().with_settings(settings), client],
            handoffs: Vec::new(),
            head: None,
            sample_interval,
            random,
            accepted_count: 0,
            refused_count: 0,
        }
    }

    /// Serves the proofs of a new certificate to the online client.
    pub(super) fn serve_certificate(
        &mut self,
        chain: &FinalChain,
        now_ms: u64,
        statement: &Statement,
        set: &IndexedSet,
        signers: ValidatorMask,
    ) -> CheckResult {
        for offer in build_finality_offers(chain, statement, set, signers) {
            let Proof::Finality(proof) = &offer.proof else { continue };
            let height = proof.get_proven_header().height;
            let is_irregular = proof.ancestor.is_some() || offer.valid_term.is_none();
            let is_highest = self.head.as_ref().is_none_or(|(head_height, _)| *head_height < height);
            if is_highest && offer.valid_term.is_some() && matches!(statement, Statement::Vote(_)) {
                self.head = Some((height, offer.clone()));
            }
            if let Some(handoff) = build_handoff_offer(chain, &offer, set) {
                let is_first = handoff.valid_term == Some(Term(self.handoffs.len() as u64));
                if is_first || is_irregular {
                    self.serve_offer(chain, now_ms, ONLINE_CLIENT, &handoff)?;
                }
                self.handoffs.extend(is_first.then_some(handoff));
            }
            if is_irregular || self.random.random_ratio(1, self.sample_interval) {
                self.serve_offer(chain, now_ms, ONLINE_CLIENT, &offer)?;
            }
        }
        Ok(())
    }

    fn serve_offer(&mut self, chain: &FinalChain, now_ms: u64, client_index: usize, offer: &Offer) -> CheckResult {
        let client = &mut self.clients[client_index];
        let previous_client = client.clone();
        let mut result = client.verify_proof(&offer.proof, now_ms);
        if matches!(result, Err(VerifyError::Quorum(QuorumError::Signature(_)))) {
            let aggregate = sign_with_bls(&chain.chain_id, &offer.statement, offer.signers);
            result = client.verify_proof(&offer.to_signed_proof(aggregate), now_ms);
        }
        let is_acceptance_required =
            offer.valid_term.is_some_and(|term| previous_client.get_validator_set(term).is_some());
        let is_final = |block: BlockId| chain.contains(block);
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
                self.accepted_count += 1;
                return Ok(());
            }
            Err(error) if is_acceptance_required => format!("refused a valid proof ({error})"),
            Err(error) if *client != previous_client => format!("changed its state on a refusal ({error})"),
            Err(_) => {
                self.refused_count += 1;
                return Ok(());
            }
        };
        Err(Violation::LightClient(format!("{error} with the signatures of {}", format_statement(&offer.statement))))
    }

    /// Takes the offline client to the head, and offers it every statement without a quorum on the way.
    ///
    /// `statements` are all that were sent, each with its signers and the Byzantine validators.
    pub(super) fn catch_up_offline_client(
        &mut self,
        chain: &FinalChain,
        now_ms: u64,
        statements: &[(Statement, ValidatorMask)],
    ) -> CheckResult {
        let (head_height, head) = self.head.clone().expect("a handoff is final");
        let uses_checkpoints: bool = self.random.random();
        loop {
            let term = self.clients[OFFLINE_CLIENT].get_known_term();
            let mut offers = Vec::new();
            for (statement, signers) in statements.iter().rev() {
                match (statement, chain.store.find_certifying_set(statement)) {
                    (Statement::Checkpoint(checkpoint), _) if uses_checkpoints => {
                        offers.extend(build_checkpoint_offer(chain, *checkpoint, *signers, term));
                    }
                    (_, Some(set)) if !set.is_quorum(*signers) => {
                        offers.extend(build_finality_offers(chain, statement, set, *signers))
                    }
                    _ => {}
                }
            }
            let step = offers.iter().find(|offer| offer.valid_term.is_some()).or(self.handoffs.get(term.0 as usize));
            let step = step.filter(|_| head.valid_term > Some(term)).cloned();
            for offer in offers.iter().filter(|offer| offer.valid_term.is_none()).chain(&step) {
                self.serve_offer(chain, now_ms, OFFLINE_CLIENT, offer)?;
            }
            if step.is_none() {
                break;
            }
        }
        self.serve_offer(chain, now_ms, OFFLINE_CLIENT, &head)?;
        match self.clients[OFFLINE_CLIENT].get_finalized_height() {
            height if height < head_height => {
                Err(Violation::LightClient(format!("cannot catch up beyond height {height}")))
            }
            _ => Ok(()),
        }
    }
}
