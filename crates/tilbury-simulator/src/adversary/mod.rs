//! The Byzantine validators. One adversary controls them all, and sees every message when it is sent.
//!
//! Each runs the honest replica with its vote key, and the adversary decides what becomes of its messages.
//! [`Colluders`] replace them by forged ones.

mod attacks;
mod batches;
mod colluders;
mod false_announcements;
mod false_sources;
mod forger;
mod invalid_certificates;

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use tilbury_consensus::Message;
use tilbury_consensus::{LeaseExtension, LeaseResponse, SignerMessage, SignerState, SigningStatus};
use tilbury_sync::SyncMessage;
use tilbury_types::encode;

use self::batches::PrivateBatches;
pub(crate) use self::colluders::{Colluders, Stimulus};
use self::false_announcements::FalseAnnouncements;
use self::false_sources::FalseSources;
use crate::checks::Safety;
use crate::cluster::Cluster;
use crate::event_log::Logger;
use crate::keys::FaultyValidators;
use crate::message::{Content, SentMessage};
use crate::{FalseClaim, MessageKind, Random, Scenario, Strategy};

pub(crate) struct Adversary<'a> {
    scenario: &'a Scenario,
    random: Random,
    /// The strategy of each validator that the adversary still controls.
    strategies: BTreeMap<usize, Strategy>,
    /// By node index: the process of each twin that the node does not talk to, if any. `true` is the second one.
    hidden_twins: BTreeMap<usize, bool>,
    private_batches: PrivateBatches,
    false_sources: FalseSources,
    false_announcements: FalseAnnouncements,
}

impl<'a> Adversary<'a> {
    pub(crate) fn new(scenario: &'a Scenario, random: Random) -> Self {
        let strategies = scenario.byzantine_validators.iter().copied().collect();
        let (hidden_twins, private_batches, false_sources, false_announcements) = Default::default();
        Self { scenario, random, strategies, hidden_twins, private_batches, false_sources, false_announcements }
    }

    fn find_strategy(&self, cluster: &Cluster<'_>, node: usize) -> Option<Strategy> {
        self.strategies.get(&cluster.get_machines()[node].validator?).copied()
    }

    /// A Byzantine validator that the adversary has given up makes no false claim.
    fn find_false_claim(&self, node: usize) -> Option<FalseClaim> {
        let (_, claim) = self.scenario.false_sources.iter().find(|(source, _)| *source == node)?;
        let was_byzantine = self.scenario.byzantine_validators.iter().any(|(validator, _)| *validator == node);
        (!was_byzantine || self.strategies.contains_key(&node)).then_some(*claim)
    }

    /// Transmits any node's `message`, as far as the strategies of its sender and of its recipients allow.
    pub(crate) fn route_message(
        &mut self,
        cluster: &mut Cluster<'_>,
        safety: &Safety,
        faulty: &FaultyValidators,
        message: &SentMessage,
    ) {
        if let Content::Sync(content) = &message.content
            && !self.scenario.false_sources.is_empty()
        {
            let recipient = message.recipients[0];
            self.false_sources.observe_message(message, self.find_false_claim(recipient).is_some());
            if let Some(claim) = self.find_false_claim(message.sender)
                && !matches!(content, SyncMessage::Request { .. })
            {
                if let Some((payload, delay_us)) = self.false_sources.replace_response(message, claim) {
                    message.transmit_payload(cluster, recipient, &payload, delay_us);
                }
                return;
            }
        }
        self.false_announcements.observe_message(message);
        let strategy = self.find_strategy(cluster, message.sender);
        if let Content::Consensus(Message::AnnouncementPart(part)) = &message.content
            && self.is_announcement_false(strategy)
        {
            let slot_us = 1000 * self.scenario.parameters.slot_duration_ms;
            return self.false_announcements.send_false_parts(cluster, (message, part), slot_us, &mut self.random);
        }
        let (mut percentage, mut delay_us) = (100, 0);
        match strategy {
            _ if message.get_kind() == MessageKind::Status => {}
            Some(Strategy::Withhold) => percentage = self.random.random_range(0..=100),
            Some(Strategy::AnnounceFalsely) => {
                // The decision depends on the round, so that it covers each transmission of the proposal.
                if let Content::Consensus(Message::Proposal(proposal)) = &message.content
                    && proposal.content.round.0.is_multiple_of(2)
                {
                    return;
                }
            }
            Some(Strategy::ReleaseLate) => delay_us = self.draw_delay_us(),
            Some(Strategy::WithholdBatches) => {
                let Self { private_batches, random, .. } = self;
                return private_batches.route_message(cluster, &safety.chain, faulty.controlled, message, random);
            }
            _ => {}
        }
        for recipient in message.recipients.iter().copied() {
            let is_selected = percentage == 100 || self.random.random_ratio(percentage, 100);
            if !is_selected || !self.is_connected(cluster, message.sender, recipient) {
                continue;
            }
            match &message.content {
                Content::Consensus(Message::Signer(content))
                    if !faulty.is_honest(cluster.get_machines()[recipient].validator) =>
                {
                    if let Some(payload) = hide_own_signatures(content) {
                        message.transmit_payload(cluster, recipient, &payload, delay_us);
                    }
                }
                _ => message.transmit_payload(cluster, recipient, &message.payload, delay_us),
            }
        }
    }

    fn is_announcement_false(&mut self, strategy: Option<Strategy>) -> bool {
        match strategy {
            Some(Strategy::AnnounceFalsely) => true,
            Some(Strategy::Withhold | Strategy::ReleaseLate) => self.random.random(),
            _ => false,
        }
    }

    /// Returns whether two nodes exchange messages. Only a twin's process is cut off from some nodes.
    fn is_connected(&self, cluster: &Cluster<'_>, first: usize, second: usize) -> bool {
        let is_hidden = |twin: usize, peer: usize| {
            let [validator, peer_validator] = [twin, peer].map(|node| cluster.get_machines()[node].validator);
            self.find_strategy(cluster, twin) == Some(Strategy::Twins)
                && (validator == peer_validator || self.hidden_twins.get(&peer) == Some(&(validator != Some(twin))))
        };
        self.strategies.is_empty() || !(is_hidden(first, second) || is_hidden(second, first))
    }

    /// Returns a delay that is zero, within a slot, or within three slots.
    fn draw_delay_us(&mut self) -> u64 {
        let slot_count = [0, 1, 1, 3][self.random.random_range(0..4)];
        self.random.random_range(0..=1000 * slot_count * self.scenario.parameters.slot_duration_ms)
    }

    /// Runs at the start of each slot.
    pub(crate) fn start_slot(
        &mut self,
        cluster: &mut Cluster<'_>,
        safety: &Safety,
        faulty: &mut FaultyValidators,
        logger: &mut Logger<'_>,
    ) {
        while let Some(validator) = find_excess_validator(safety, faulty) {
            logger.log_event(cluster.get_now_us(), format_args!("n{validator} becomes honest"));
            faulty.controlled = faulty.controlled.without(validator);
            self.release_validator(cluster, safety, validator);
        }
        for node in 0..cluster.get_machines().len() {
            let machine = &cluster.get_machines()[node];
            let signing = machine.process.as_ref().map(|process| process.status.signing);
            if !faulty.is_honest(machine.validator)
                && !self.find_strategy(cluster, node).is_some_and(Strategy::is_forging)
                && matches!(signing, Some(SigningStatus::Fenced | SigningStatus::DuplicateKey))
            {
                let signer_state = machine.hardware.disk.read_signer_state().unwrap_or_default();
                cluster.restart_with_signer(node, &SignerState { fence: None, ..signer_state });
            }
            if self.find_strategy(cluster, node) == Some(Strategy::WithholdBatches) {
                self.private_batches.add_batch(cluster, &safety.chain, node, &mut self.random);
            }
            if self.random.random_ratio(1, 3) {
                match self.random.random() {
                    true => self.hidden_twins.insert(node, self.random.random()),
                    false => self.hidden_twins.remove(&node),
                };
            }
        }
    }

    /// Continues `validator` as one honest process whose watermarks cover everything that its key has signed.
    fn release_validator(&mut self, cluster: &mut Cluster<'_>, safety: &Safety, validator: usize) {
        self.strategies.remove(&validator);
        let last_node = cluster.get_machines().iter().rposition(|machine| machine.validator == Some(validator));
        last_node.filter(|node| *node != validator).into_iter().for_each(|twin| cluster.crash_process(twin));
        let mut signer_state = SignerState::default();
        let own_statements = safety.statements.iterate_statements().filter(|(_, signers)| signers.contains(validator));
        own_statements.for_each(|(statement, _)| signer_state.raise_to(&statement));
        cluster.restart_with_signer(validator, &signer_state);
    }
}

/// Returns `message` as a Byzantine node receives it: it never learns of its own signatures, of its twin, or of a declined lease.
fn hide_own_signatures(message: &SignerMessage) -> Option<Bytes> {
    let replacement = match *message {
        SignerMessage::LeaseRequest(_) => message.clone(),
        SignerMessage::LeaseResponse(LeaseResponse { request, .. }) => SignerMessage::LeaseResponse(LeaseResponse {
            request,
            granted: Some(LeaseExtension::NONE),
            statements: Vec::new(),
            has_duplicate: false,
        }),
        _ => return None,
    };
    Some(encode(&Message::Signer(replacement)).into())
}

/// Returns a validator that the adversary must give up, so that the faulty stake is below a third of every elected set.
fn find_excess_validator(safety: &Safety, faulty: &FaultyValidators) -> Option<usize> {
    let sets = safety.chain.store.list_elected_sets().iter();
    let exceeded_sets = sets.filter(|set| set.compare_with_third(faulty.controlled.union(faulty.damaged)).is_ge());
    exceeded_sets.flat_map(|set| &set.validators).copied().find(|validator| faulty.controlled.contains(*validator))
}
