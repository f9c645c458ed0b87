//! The Byzantine validators. One adversary controls them all, and sees every message when it is sent.
//!
//! A validator with a *scripted* strategy runs consensus without a vote key, only to follow the chain, and the
//! adversary signs its messages. The others run consensus with their key, and the adversary filters their messages.

mod collusion;
mod proposals;
mod signatures;

use std::collections::BTreeMap;
use std::rc::Rc;

use rand::RngExt;
use rand::seq::SliceRandom;
use tilbury_consensus::{AckCertificate, Message, SignerState, SigningStatus};
use tilbury_types::{BlockId, Height};

use crate::checks::CheckResult;
use crate::cluster::event::Packet;
use crate::keys::ValidatorMask;
use crate::simulation::Simulation;
use crate::{Scenario, Strategy};

pub(crate) struct Adversary {
    /// The strategy of each validator that the adversary still controls.
    strategies: BTreeMap<usize, Strategy>,
    controlled_validators: ValidatorMask,
    initial_validators: ValidatorMask,
    /// The signers that keep colluders from signing slashable votes.
    signers: BTreeMap<usize, SignerState>,
    /// By node index: the process of each twin that the node does not talk to, if any. `true` is the second one.
    hidden_twins: BTreeMap<usize, bool>,
    /// The latest ack certificate that the colluders have kept from some or all honest validators.
    withheld_certificate: Option<AckCertificate>,
    last_forged_block: Option<BlockId>,
}

/// Who receives a message of the adversary, and when.
struct Delivery {
    recipients: Vec<usize>,
    /// Time until the message arrives, unless the link is slower than that.
    arrival_delay_ms: u64,
}

impl Adversary {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let strategies: BTreeMap<_, _> = scenario.byzantine_validators.iter().copied().collect();
        let validators = strategies.keys().copied().collect();
        Self {
            strategies,
            controlled_validators: validators,
            initial_validators: validators,
            signers: BTreeMap::new(),
            hidden_twins: BTreeMap::new(),
            withheld_certificate: None,
            last_forged_block: None,
        }
    }

    pub(crate) fn get_validators(&self) -> ValidatorMask {
        self.controlled_validators
    }

    pub(crate) fn was_controlled(&self, validator: usize) -> bool {
        self.initial_validators.contains(validator)
    }

    pub(crate) fn is_scripted(&self, validator: usize) -> bool {
        matches!(
            self.strategies.get(&validator),
            Some(Strategy::Equivocate | Strategy::Collude | Strategy::ColludeAndForge)
        )
    }

    fn list_validators(&self, strategies: &[Strategy]) -> Vec<usize> {
        self.strategies
            .iter()
            .filter(|(_, strategy)| strategies.contains(strategy))
            .map(|(validator, _)| *validator)
            .collect()
    }
}

impl Simulation<'_, '_> {
    pub(crate) fn is_controlled(&self, node: usize) -> bool {
        self.find_strategy(node).is_some()
    }

    /// Returns whether the adversary controls `node` or has released it. No check relies on such a node.
    pub(crate) fn was_node_controlled(&self, node: usize) -> bool {
        self.nodes[node].validator.is_some_and(|validator| self.adversary.was_controlled(validator))
    }

    fn find_strategy(&self, node: usize) -> Option<Strategy> {
        self.adversary.strategies.get(&self.nodes[node].validator?).copied()
    }

    /// Returns whether `twin`, one process of a twin, exchanges messages with `peer`.
    fn is_twin_connected(&self, twin: usize, peer: usize) -> bool {
        let validator = self.nodes[twin].validator;
        validator != self.nodes[peer].validator
            && self.adversary.hidden_twins.get(&peer) != Some(&(validator != Some(twin)))
    }

    /// Returns `message` as consensus on `node` receives it. A Byzantine node never learns of its own signatures.
    pub(crate) fn filter_incoming_message(&self, node: usize, sender: usize, message: &Message) -> Option<Message> {
        match (self.find_strategy(node), message) {
            (Some(Strategy::Twins), _) if !self.is_twin_connected(node, sender) => None,
            (_, Message::SignatureResponse { request_id, .. }) if self.was_node_controlled(node) => {
                Some(Message::SignatureResponse {
                    request_id: *request_id,
                    statements: Vec::new(),
                    has_duplicate: false,
                })
            }
            _ => Some(message.clone()),
        }
    }

    /// Applies the strategy of `node` to a message that its consensus sends to `recipient`, or to every peer.
    pub(crate) fn send_byzantine_message(
        &mut self,
        node: usize,
        recipient: Option<usize>,
        mut message: Message,
    ) -> CheckResult {
        let strategy = self.find_strategy(node).expect("the adversary controls the node");
        let mut recipients: Vec<usize> = recipient.map_or_else(|| (0..self.nodes.len()).collect(), |node| vec![node]);
        let mut arrival_delay_ms = 0;
        match (strategy, &mut message) {
            (Strategy::Twins, _) => recipients.retain(|peer| self.is_twin_connected(node, *peer)),
            (Strategy::Withhold | Strategy::ReleaseLate, Message::Status(_)) => {}
            (Strategy::Withhold, _) => {
                let percentage = self.random.random_range(0..=100);
                recipients.retain(|_| self.random.random_ratio(percentage, 100));
            }
            (Strategy::ReleaseLate, _) => arrival_delay_ms = self.draw_arrival_delay_ms(),
            (_, Message::Status(status)) => {
                status.is_active = true;
                status.vote_watermark = self.adversary.signers.get(&node).and_then(|signer| signer.vote_watermark);
                if strategy == Strategy::ColludeAndForge {
                    status.finalized_height = Height(self.random.random_range(0..=2 * status.finalized_height.0));
                    status.justified_height = Height(self.random.random_range(0..=2 * status.justified_height.0));
                    if let Some(watermark) = &mut status.vote_watermark {
                        watermark.target_height.0 += self.random.random_range(0..10);
                    }
                }
            }
            (Strategy::Collude | Strategy::ColludeAndForge, Message::Block(_) | Message::Attestation(_)) => {
                recipients.retain(|_| self.random.random_ratio(1, 4));
            }
            _ => {}
        }
        self.deliver_message(node, message, &Delivery { recipients, arrival_delay_ms })
    }

    /// Sends `message` from `node`. The other Byzantine nodes receive what a scripted validator signs at once.
    fn deliver_message(&mut self, node: usize, message: Message, delivery: &Delivery) -> CheckResult {
        self.log_message(node, Some(&delivery.recipients), &message, delivery.arrival_delay_ms);
        let signed = message.get_own_signature();
        let packet = Rc::new(Packet::Consensus(message));
        for recipient in delivery.recipients.iter().copied() {
            let hold_ms = delivery.arrival_delay_ms.saturating_sub(self.get_link_delay_ms(node, recipient));
            self.send_packet(node, recipient, &packet, hold_ms);
        }
        if signed.is_some() && self.adversary.is_scripted(node) {
            self.adversary.get_validators().iter().for_each(|recipient| self.send_packet(node, recipient, &packet, 0));
        }
        signed.map_or(Ok(()), |signed| self.observe_statement(node, signed.statement))
    }

    /// Returns the nodes that the adversary does not control, in random order.
    fn list_honest_nodes(&mut self) -> Vec<usize> {
        let mut nodes: Vec<usize> = (0..self.nodes.len()).filter(|node| !self.is_controlled(*node)).collect();
        nodes.shuffle(&mut self.random);
        nodes
    }

    /// Returns a delivery to no honest node, one, a random share or all.
    fn draw_delivery(&mut self) -> Delivery {
        let mut recipients = self.list_honest_nodes();
        let node_count = recipients.len();
        recipients.truncate(match self.random.random_range(0..8) {
            0 => 0,
            1 | 2 => 1,
            3..6 => self.random.random_range(1..=node_count.div_ceil(2)),
            6 => self.random.random_range(1..=node_count),
            _ => node_count,
        });
        Delivery { recipients, arrival_delay_ms: self.draw_arrival_delay_ms() }
    }

    /// Returns a delay that is zero, within a slot, or within three slots.
    fn draw_arrival_delay_ms(&mut self) -> u64 {
        let slot_count = [0, 1, 1, 3][self.random.random_range(0..4)];
        self.random.random_range(0..=slot_count * self.store.parameters.slot_duration_ms)
    }

    /// Runs at the start of each slot.
    pub(crate) fn start_adversary_slot(&mut self) -> CheckResult {
        self.release_excess_validators();
        for node in 0..self.nodes.len() {
            let signing = self.nodes[node].process.as_ref().map(|process| process.status.signing);
            if self.was_node_controlled(node)
                && matches!(signing, Some(SigningStatus::Fenced | SigningStatus::DuplicateKey))
            {
                let signer_state = self.nodes[node].disk.content.signer_state.unwrap_or_default();
                self.restart_with_signer(node, SignerState { fence: None, ..signer_state });
            }
            if self.random.random_ratio(1, 3) {
                match self.random.random() {
                    true => self.adversary.hidden_twins.insert(node, self.random.random()),
                    false => self.adversary.hidden_twins.remove(&node),
                };
            }
        }
        for validator in self.adversary.get_validators().iter() {
            let is_running =
                self.nodes[validator].process.as_ref().is_some_and(|process| process.deferred_events.is_none());
            if is_running && self.adversary.is_scripted(validator) {
                self.sign_scripted_checkpoint(validator)?;
                self.send_scripted_timeout(validator)?;
                self.propose_scripted_blocks(validator)?;
            }
        }
        Ok(())
    }

    /// Makes validators honest until the faulty stake is below a third of every elected set, as the model assumes.
    fn release_excess_validators(&mut self) {
        while let Some(validator) = self.find_excess_validator() {
            self.log_event(format_args!("n{validator} becomes honest"));
            self.adversary.strategies.remove(&validator);
            self.adversary.controlled_validators = self.adversary.controlled_validators.without(validator);
            let second_twin = (0..self.nodes.len()).rfind(|node| self.nodes[*node].validator == Some(validator));
            second_twin.filter(|node| *node != validator).into_iter().for_each(|node| self.crash_process(node));
            // Its forged votes may have unjustified sources, so a watermark that covered them would never vote again.
            let proposal_slot = self.store.parameters.get_slot(self.get_now_ms()).next();
            let signer_state = SignerState { proposal_slot, ..SignerState::default() };
            self.restart_with_signer(validator, signer_state);
        }
    }

    fn find_excess_validator(&self) -> Option<usize> {
        let controlled_validators = self.adversary.get_validators();
        let faulty_validators = controlled_validators.union(self.faults.damaged_validators);
        let exceeded_sets = self.elected_sets.iter().filter(|set| set.compare_with_third(faulty_validators).is_ge());
        exceeded_sets
            .flat_map(|set| &set.validators)
            .copied()
            .find(|validator| controlled_validators.contains(*validator))
    }
}
