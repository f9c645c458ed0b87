//! The strategies that forge messages. They react to the honest nodes' rounds and signatures.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tilbury_consensus::{
    Claim, Message, Proposal, Quorum, Retransmission, RoundId, StatementSignature, Timeouts, build_fallback_order,
    rank_seats,
};
use tilbury_types::{Block, BlockId, BlsSignature, Hash, SeatIndex, Slot, compute_attestations_root};

use super::forger::{Base, Delivery, Forger};
use super::invalid_certificates::{certify_repeat, propose_invalid_blocks};
use crate::checks::CheckResult;
use crate::keys::{IndexedSet, ValidatorMask};
use crate::{Scenario, Strategy};

/// The number of first ranks at which [`Strategy::Forge`] proposes.
const FORGED_RANK_COUNT: usize = 3;

/// A round, as the first honest node that entered it sees it.
pub(super) struct AttackedRound {
    pub(super) id: RoundId,
    pub(super) base: Base,
    pub(super) set: Rc<IndexedSet>,
    /// The validators and their seats, by rank.
    pub(super) order: Vec<(usize, SeatIndex)>,
    first_slot: Slot,
    has_started: bool,
    has_proposed: bool,
    has_joined: bool,
}

pub(super) struct Attacks<'a> {
    scenario: &'a Scenario,
    strategy: Strategy,
    rounds: BTreeMap<RoundId, AttackedRound>,
    /// The decided blocks for whose children a victim has wasted its early vote.
    split_blocks: BTreeSet<BlockId>,
    /// The blocks whose certificates the adversary broadcasts as soon as it can form them.
    published_blocks: BTreeSet<BlockId>,
}

impl<'a> Attacks<'a> {
    pub(super) fn new(scenario: &'a Scenario, strategy: Strategy) -> Self {
        Self {
            scenario,
            strategy,
            rounds: BTreeMap::new(),
            split_blocks: BTreeSet::new(),
            published_blocks: BTreeSet::new(),
        }
    }

    /// Handles the entry of the honest `node` into its round.
    pub(super) fn observe_round(&mut self, forger: &mut Forger<'_, '_>, node: usize, is_fallback: bool) -> CheckResult {
        let process = forger.cluster.find_process(node).expect("the node has just handled an input");
        let (id, decided, chain) = (process.status.round, process.status.decided, &forger.safety.chain);
        let Some(root) = chain.store.find_ancestor(&decided.hash, self.scenario.parameters.get_root_height(id.term))
        else {
            return Ok(());
        };
        if self.rounds.last_key_value().is_some_and(|(last_id, _)| *last_id >= id) {
            return Ok(());
        }
        let is_certificate = |quorum: &&Quorum| matches!(quorum.claim, Claim::Certificate(_));
        let certificate = process.replica.get_engine().iterate_record().find(is_certificate).cloned();
        let base = Base { block: certificate.as_ref().map_or(root.id, |quorum| quorum.claim.get_block()), certificate };
        let set = root.child_set.clone();
        let fallback_order = build_fallback_order(&chain.chain_id, id.term, set.validators.len());
        let seats = rank_seats(id.round, set.validators.len());
        let seats = seats.map(|seat| if is_fallback { fallback_order[usize::from(seat.0)] } else { seat });
        let order = seats.map(|seat| (set.validators[usize::from(seat.0)], seat)).collect();
        let first_slot = chain.store.get_header(&base.block.hash).slot.next();
        let (has_started, has_proposed, has_joined) = Default::default();
        let round = AttackedRound { id, base, set, order, first_slot, has_started, has_proposed, has_joined };
        self.rounds = self.rounds.split_off(&self.rounds.keys().next_back().copied().unwrap_or(id));
        self.rounds.insert(id, round);
        self.start_round(forger)
    }

    fn get_slot(&self, forger: &Forger<'_, '_>) -> Slot {
        self.scenario.parameters.get_slot(forger.cluster.get_now_ms())
    }

    /// Attacks the latest round if its first slot has begun.
    pub(super) fn start_round(&mut self, forger: &mut Forger<'_, '_>) -> CheckResult {
        let slot = self.get_slot(forger);
        let Some(round) = self.rounds.values_mut().next_back().filter(|it| !it.has_started && it.first_slot <= slot)
        else {
            return Ok(());
        };
        let is_decision = |claim: &Claim| matches!(claim, Claim::Decision(lock) if lock.block == round.base.block);
        let is_base_decided = forger.knowledge.quorums.keys().any(is_decision);
        round.has_started = true;
        let (first_proposer, validators) = (round.order[0], forger.validators);
        match self.strategy {
            Strategy::Forge => {
                show_certificate(forger, round.id);
                let proposers = round.order.iter().take(FORGED_RANK_COUNT).filter(|(it, _)| validators.contains(*it));
                proposers.copied().try_for_each(|proposer| forge_proposals(forger, round, proposer, slot))
            }
            _ if !validators.contains(first_proposer.0) => Ok(()),
            Strategy::CertifyInvalid => {
                propose_invalid_blocks(forger, round, slot).map(|blocks| self.published_blocks.extend(blocks))
            }
            Strategy::Equivocate => {
                let first_group = forger.draw_delivery(50, 100);
                let mut second_group = forger.draw_delivery(100, 100);
                second_group.retain(|(node, _)| first_group.iter().all(|(other, _)| other != node));
                [first_group, second_group]
                    .iter()
                    .try_for_each(|group| propose_child(forger, round, first_proposer, slot, group))
            }
            Strategy::SplitVotes if is_base_decided && self.split_blocks.insert(round.base.block) => {
                // The child reaches one victim shortly before the backup's turn, and the repeat follows its vote.
                let delay_ms = Timeouts::new(&self.scenario.parameters).rank_us / 1000 * 7 / 10;
                let victim = round.order.iter().map(|(validator, _)| *validator).rfind(|it| !validators.contains(*it));
                let delivery = Vec::from_iter(victim.map(|victim| (victim, 1000 * delay_ms)));
                propose_child(forger, round, first_proposer, slot, &delivery)?;
                let delivery = forger.build_broadcast(delay_ms + self.scenario.timing.execution_ms.end() + 5);
                let repeat = forger.sign_proposal(first_proposer, round.id, &round.base, None)?;
                forger.send_signatures(Claim::Certificate(repeat.content), &delivery)?;
                forger.send_message(first_proposer.0, &Message::Proposal(Box::new(repeat)), &delivery);
                round.has_proposed = true;
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Handles the proposal that the honest `proposer` broadcasts. If it is a backup, an earlier seat's proposal
    /// reaches all but a third of the stake just before it. So the round is long, and decides nothing.
    pub(super) fn observe_proposal(
        &mut self,
        forger: &mut Forger<'_, '_>,
        proposer: usize,
        proposal: &Proposal,
    ) -> CheckResult {
        let (slot, validators) = (self.get_slot(forger), forger.validators);
        let round = self.rounds.get_mut(&RoundId::from_statement(&proposal.content));
        let is_reacting = matches!(self.strategy, Strategy::Prolong | Strategy::SplitVotes | Strategy::CertifyInvalid);
        let Some(round) = round.filter(|round| is_reacting && !round.has_proposed) else { return Ok(()) };
        if self.strategy == Strategy::CertifyInvalid {
            round.has_proposed = true;
            if !validators.contains(round.order[0].0) || round.order[1].0 != proposer {
                return Ok(());
            }
            self.published_blocks.insert(proposal.content.block);
            return certify_repeat(forger, round, proposer, slot);
        }
        let earlier_seats = round.order.iter().take_while(|(validator, _)| *validator != proposer);
        let Some(&attacker) = earlier_seats.filter(|(validator, _)| validators.contains(*validator)).last() else {
            return Ok(());
        };
        let timing = &self.scenario.timing;
        let mut delivery: Delivery = (0..forger.cluster.get_machines().len())
            .map(|node| (node, timing.get_link_delay_us(proposer, node).saturating_sub(500)))
            .collect();
        delivery.sort_by_key(|(node, delay_us)| (*node != proposer, *delay_us));
        let mut spared = ValidatorMask::default();
        delivery.retain(|(node, _)| {
            let is_honest_seat = round.set.validators.contains(node) && !validators.contains(*node);
            let is_spared = is_honest_seat && round.set.compare_with_third(spared.with(*node)).is_lt();
            spared = if is_spared { spared.with(*node) } else { spared };
            !is_spared
        });
        round.has_proposed = true;
        if self.strategy == Strategy::Prolong {
            return propose_child(forger, round, attacker, slot, &delivery);
        }
        let repeat = forger.sign_proposal(attacker, round.id, &round.base, None)?;
        forger.send_message(attacker.0, &Message::Proposal(Box::new(repeat)), &delivery);
        Ok(())
    }

    /// Handles a new signature of the honest `validator`.
    pub(super) fn observe_signature(
        &mut self,
        forger: &mut Forger<'_, '_>,
        validator: usize,
        claim: Claim,
    ) -> CheckResult {
        let is_first = !forger.knowledge.honest_signers.contains_key(&claim);
        let quorum = forger.record_signature(validator, claim)?;
        match (self.strategy, claim) {
            (Strategy::Equivocate, _) if is_first => {
                let delivery = forger.draw_delivery(100, 150);
                forger.send_signatures(claim, &delivery)
            }
            (Strategy::CertifyInvalid, Claim::Certificate(ack)) => {
                if let Some(quorum) = quorum.filter(|_| self.published_blocks.remove(&ack.block)) {
                    let delivery = forger.build_broadcast(0);
                    forger.send_from_any(&Message::Quorum(quorum), &delivery);
                }
                Ok(())
            }
            (Strategy::Forge, _) => {
                if let Some(quorum) = quorum {
                    let delivery = draw_delivery(forger, &[0, 15, 15, 50], &[0, 0, 800, 4000]);
                    forger.send_from_any(&Message::Quorum(quorum), &delivery);
                }
                if is_first { sign_at_random(forger, claim) } else { Ok(()) }
            }
            // As the round ends, the forged acks make nodes join the other block, so that the next round has two parents.
            (Strategy::Prolong, Claim::Certificate(ack)) => {
                let (id, signers) = (RoundId::from_statement(&ack), forger.knowledge.honest_signers[&claim]);
                let Some(round) = self.rounds.get_mut(&id).filter(|it| !it.has_joined && it.set.is_quorum(signers))
                else {
                    return Ok(());
                };
                round.has_joined = true;
                let rivals =
                    forger.knowledge.iterate_acks(id).map(|(block, _)| block).filter(|block| *block != ack.block);
                let (rivals, delivery): (Vec<BlockId>, _) = (rivals.collect(), forger.build_broadcast(0));
                rivals
                    .into_iter()
                    .try_for_each(|block| forger.send_signatures(Claim::Certificate(id.with_block(block)), &delivery))
            }
            _ => Ok(()),
        }
    }
}

fn draw_delivery(forger: &mut Forger<'_, '_>, percentages: &[u32], max_delays_ms: &[u64]) -> Delivery {
    let percentage = *percentages.choose(forger.random).expect("percentages is not empty");
    let max_delay_ms = *max_delays_ms.choose(forger.random).expect("max_delays_ms is not empty");
    forger.draw_delivery(percentage, max_delay_ms)
}

/// Returns a valid child of `base` within the round's term, if there is one.
pub(super) fn build_child(
    forger: &mut Forger<'_, '_>,
    round: &AttackedRound,
    base: &Base,
    (validator, seat): (usize, SeatIndex),
    slot: Slot,
) -> CheckResult<Option<Block>> {
    let is_within_term = forger.safety.chain.store.parameters.get_term(base.block.height.next()) == round.id.term;
    if is_within_term { forger.build_child(validator, seat, base.block, slot) } else { Ok(None) }
}

/// Proposes a child of the round's base, or repeats the base if it can have none.
fn propose_child(
    forger: &mut Forger<'_, '_>,
    round: &AttackedRound,
    proposer: (usize, SeatIndex),
    slot: Slot,
    delivery: &Delivery,
) -> CheckResult {
    let block = build_child(forger, round, &round.base, proposer, slot)?;
    let proposal = forger.sign_proposal(proposer, round.id, &round.base, block)?;
    forger.send_message(proposer.0, &Message::Proposal(Box::new(proposal)), delivery);
    Ok(())
}

/// Sends up to two proposals to random nodes: repeats and children of any certified block, valid or not.
fn forge_proposals(
    forger: &mut Forger<'_, '_>,
    round: &AttackedRound,
    proposer: (usize, SeatIndex),
    slot: Slot,
) -> CheckResult {
    for _ in 0..forger.random.random_range(0..=2) {
        let to_base = |certificate: &Quorum| Base {
            block: certificate.claim.get_block(),
            certificate: Some(certificate.clone()),
        };
        let base =
            forger.knowledge.list_certificates(round.id).choose(forger.random).map_or(round.base.clone(), to_base);
        let slot = Slot(slot.0 + [0, 0, 0, 0, 0, 0, 1, 20_000][forger.random.random_range(0..8)]);
        let is_repeat = forger.random.random_ratio(1, 5);
        let mut block = if is_repeat { None } else { build_child(forger, round, &base, proposer, slot)? };
        if let Some(block) = &mut block {
            corrupt_at_random(forger, block);
        }
        let proposal = forger.sign_proposal(proposer, round.id, &base, block)?;
        sign_at_random(forger, Claim::Certificate(proposal.content))?;
        let delivery = draw_delivery(forger, &[30, 50, 70, 100], &[0, 400, 1000]);
        forger.send_message(proposer.0, &Message::Proposal(Box::new(proposal)), &delivery);
    }
    Ok(())
}

/// Makes some blocks invalid or unavailable, each for a reason that another check finds.
fn corrupt_at_random(forger: &mut Forger<'_, '_>, block: &mut Block) {
    match forger.random.random_range(0..16) {
        0 | 1 => block.header.receipts_root = Hash(forger.random.random()),
        2 => block.attestations.iter_mut().for_each(|attestation| attestation.signature.aggregate = BlsSignature::ZERO),
        3 => block.body.batch_digests.push(Hash(forger.random.random())),
        4 => block.header.protocol_version += 1,
        _ => return,
    }
    block.header.body_root = block.body.compute_root();
    block.header.attestations_root = compute_attestations_root(&block.attestations);
}

/// Signs `claim` with every forging key for random nodes. A few signatures are invalid.
fn sign_at_random(forger: &mut Forger<'_, '_>, claim: Claim) -> CheckResult {
    let delivery = draw_delivery(forger, &[0, 20, 50, 100], &[0, 400, 2000]);
    if forger.random.random_ratio(1, 200) {
        let signed = StatementSignature { statement: claim.to_statement(), signature: BlsSignature::ZERO };
        forger.send_from_any(&Message::Signature(signed), &delivery);
        return Ok(());
    }
    forger.send_signatures(claim, &delivery)
}

/// Shows some nodes any certificate of the previous round as a seat's parent. Its block can be invalid.
fn show_certificate(forger: &mut Forger<'_, '_>, round: RoundId) {
    let certificate = forger.knowledge.list_certificates(round).choose(forger.random).cloned();
    let delivery = forger.draw_delivery(70, 400);
    forger.send_from_any(
        &Message::Retransmission(Box::new(Retransmission { certificate, signatures: Vec::new() })),
        &delivery,
    );
}
