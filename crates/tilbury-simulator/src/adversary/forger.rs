//! What the adversary can build from its keys and from everything that honest validators have sent.
//!
//! Its messages bypass the network and its faults, and arrive exactly when it chooses.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use rand::RngExt;
use tilbury_consensus::{Claim, Message, Proposal, Quorum, RoundId, StatementSignature};
use tilbury_types::{
    Attestation, Block, BlockId, BlockTemplate, Hash, Operation, PROTOCOL_VERSION_2, QuorumSignature, SeatIndex, Slot,
    Statement, encode,
};

use crate::Random;
use crate::checks::{CheckResult, Safety};
use crate::cluster::Cluster;
use crate::keys::{FaultyValidators, IndexedSet, ValidatorMask, get_vote_key, sign_statement};

/// The signatures of honest validators, and the quorums that the forging validators can complete.
#[derive(Default)]
pub(super) struct Knowledge {
    pub(super) honest_signers: BTreeMap<Claim, ValidatorMask>,
    pub(super) quorums: BTreeMap<Claim, Quorum>,
}

impl Knowledge {
    /// Iterates over the blocks that honest validators have acked in `round`, with their signers.
    pub(super) fn iterate_acks(&self, round: RoundId) -> impl Iterator<Item = (BlockId, ValidatorMask)> {
        self.honest_signers.iter().filter_map(move |(claim, signers)| match claim {
            Claim::Certificate(ack) if RoundId::from_statement(ack) == round => Some((ack.block, *signers)),
            _ => None,
        })
    }

    /// Returns the certificates of the round before `round`.
    pub(super) fn list_certificates(&self, round: RoundId) -> Vec<Quorum> {
        let is_previous =
            |claim| matches!(claim, Claim::Certificate(ack) if RoundId::from_statement(&ack).next() == round);
        self.quorums.values().filter(|quorum| is_previous(quorum.claim)).cloned().collect()
    }
}

/// A block to repeat or extend, with the certificate of the previous round that a proposal attaches.
#[derive(Clone)]
pub(super) struct Base {
    pub(super) block: BlockId,
    pub(super) certificate: Option<Quorum>,
}

/// The nodes that receive a message, each with the time until it arrives.
pub(super) type Delivery = Vec<(usize, u64)>;

pub(super) struct Forger<'a, 'scenario> {
    pub(super) cluster: &'a mut Cluster<'scenario>,
    pub(super) safety: &'a mut Safety,
    pub(super) faulty: &'a FaultyValidators,
    pub(super) random: &'a mut Random,
    pub(super) knowledge: &'a mut Knowledge,
    /// The validators whose messages the adversary forges.
    pub(super) validators: ValidatorMask,
}

impl Forger<'_, '_> {
    pub(super) fn get_set(&self, claim: &Claim) -> Rc<IndexedSet> {
        self.safety
            .chain
            .store
            .find_certifying_set(&claim.to_statement())
            .unwrap_or(self.safety.chain.get_set(claim.get_term()))
            .clone()
    }

    /// Records the signature of the honest `validator`. Returns the quorum that it completes with the forging keys.
    pub(super) fn record_signature(&mut self, validator: usize, claim: Claim) -> CheckResult<Option<Quorum>> {
        let set = self.get_set(&claim);
        let honest_signers = self.knowledge.honest_signers.entry(claim).or_default();
        *honest_signers = honest_signers.with(validator);
        let signers = set.to_bitmap(honest_signers.union(self.validators));
        let mask = set.to_mask(&signers);
        if !set.is_quorum(mask) || self.knowledge.quorums.contains_key(&claim) {
            return Ok(None);
        }
        let aggregate = sign_statement(&self.safety.chain.chain_id, &claim.to_statement(), mask.iter());
        let quorum = Quorum { claim, signature: QuorumSignature { signers, aggregate } };
        self.knowledge.quorums.insert(claim, quorum.clone());
        for signer in self.validators.iter().filter(|signer| mask.contains(*signer)) {
            self.sign(signer, claim.to_statement())?;
        }
        Ok(Some(quorum))
    }

    /// Signs `statement` as `validator`, and shows that to the checks.
    fn sign(&mut self, validator: usize, statement: Statement) -> CheckResult<StatementSignature> {
        self.safety.observe_statement(self.cluster, self.faulty, validator, statement)?;
        Ok(StatementSignature {
            statement,
            signature: sign_statement(&self.safety.chain.chain_id, &statement, [validator]),
        })
    }

    /// Returns a delivery to `percentage` of the nodes, each within `max_delay_ms`.
    pub(super) fn draw_delivery(&mut self, percentage: u32, max_delay_ms: u64) -> Delivery {
        let nodes = 0..self.cluster.get_machines().len();
        let draw_delay_us = |node| {
            self.random.random_ratio(percentage, 100).then(|| (node, self.random.random_range(0..=1000 * max_delay_ms)))
        };
        nodes.filter_map(draw_delay_us).collect()
    }

    /// Returns a delivery to every node after `delay_ms`.
    pub(super) fn build_broadcast(&self, delay_ms: u64) -> Delivery {
        (0..self.cluster.get_machines().len()).map(|node| (node, 1000 * delay_ms)).collect()
    }

    pub(super) fn send_message(&mut self, sender: usize, message: &Message, delivery: &Delivery) {
        let payload = encode(message).into();
        delivery.iter().for_each(|(node, delay_us)| self.cluster.inject_message(sender, *node, &payload, *delay_us));
    }

    /// Sends `message` from any forging validator.
    pub(super) fn send_from_any(&mut self, message: &Message, delivery: &Delivery) {
        let validators: Vec<usize> = self.validators.iter().collect();
        let sender = validators[self.random.random_range(0..validators.len())];
        self.send_message(sender, message, delivery);
    }

    /// Sends the signature of `claim` by every forging seat.
    pub(super) fn send_signatures(&mut self, claim: Claim, delivery: &Delivery) -> CheckResult {
        let (set, validators) = (self.get_set(&claim), self.validators);
        for validator in set.validators.iter().copied().filter(|validator| validators.contains(*validator)) {
            let signed = self.sign(validator, claim.to_statement())?;
            self.send_message(validator, &Message::Signature(signed), delivery);
        }
        Ok(())
    }

    /// Returns the attestations that a child of `parent` can record, hidden ones included.
    fn select_attestations(&self, parent: BlockId) -> Vec<Attestation> {
        let store = &self.safety.chain.store;
        let branch = store.iterate_chain(&parent.hash).flat_map(|stored| stored.block.attestations.last());
        let get_height = |attestation: &Attestation| attestation.vote.get_finalized_height(&store.parameters);
        let mut recorded_height = branch.take(1).find_map(get_height);
        let mut attestations: Vec<Attestation> =
            self.knowledge.quorums.values().filter_map(Quorum::to_attestation).collect();
        attestations.retain(|attestation| {
            let source = attestation.vote.source;
            get_height(attestation) > recorded_height
                && store.find_ancestor(&parent.hash, source.height).is_some_and(|stored| stored.id == source)
                && std::mem::replace(&mut recorded_height, get_height(attestation)) < recorded_height
        });
        attestations
    }

    /// Returns a valid child of `parent` by `validator`, which has `seat`. A nonce makes it differ from every other.
    pub(super) fn build_child(
        &mut self,
        validator: usize,
        seat: SeatIndex,
        parent: BlockId,
        slot: Slot,
    ) -> CheckResult<Option<Block>> {
        let nonce = Hash(self.random.random());
        let signature = sign_statement(&self.safety.chain.chain_id, &Statement::FenceNonce(nonce), [validator]);
        let operations =
            vec![Operation::FenceNonce { nonce, vote_key: get_vote_key(validator).get_public_key(), signature }];
        let attestations = self.select_attestations(parent);
        let template = BlockTemplate {
            protocol_version: PROTOCOL_VERSION_2,
            parent,
            slot,
            source: parent,
            proposer: seat,
            attestations,
        };
        let Some((block, executed)) = self.safety.chain.build_block(template, operations) else { return Ok(None) };
        self.safety.observe_block(&block, &[], &executed, None)?;
        Ok(Some(block))
    }

    /// Returns the proposal of `block` in `round`, or a repeat of `base` without one.
    pub(super) fn sign_proposal(
        &mut self,
        (validator, proposer): (usize, SeatIndex),
        round: RoundId,
        base: &Base,
        block: Option<Block>,
    ) -> CheckResult<Proposal> {
        let content = round.with_block(block.as_ref().map_or(base.block, |block| block.header.compute_id()));
        let signature = self.sign(validator, Statement::RoundProposal(content))?.signature;
        Ok(Proposal { content, proposer, signature, block: block.map(Arc::new), certificate: base.certificate.clone() })
    }
}
