//! The Byzantine validators whose consensus messages are forged. Their replicas only follow the chain and serve data.

use rand::RngExt;
use tilbury_consensus::{Claim, Message, Status};
use tilbury_types::{Height, SeatIndex, SignerBitmap, Statement, encode};

use super::attacks::Attacks;
use super::forger::{Forger, Knowledge};
use crate::checks::{CheckResult, Safety};
use crate::cluster::Cluster;
use crate::keys::{FaultyValidators, MAX_VALIDATOR_COUNT, ValidatorMask};
use crate::message::{Content, SentMessage};
use crate::{Random, Scenario, Strategy};

/// An event to which the colluders react.
#[derive(Clone, Copy)]
pub(crate) enum Stimulus<'a> {
    SlotStart,
    /// The status of an honest node has changed from this one.
    StatusChange(usize, &'a Status),
    /// An honest validator sends this statement, in this message, for the first time.
    Statement(Statement, &'a SentMessage),
}

/// All of them follow the strategy of the first.
pub(crate) struct Colluders<'a> {
    validators: ValidatorMask,
    strategy: Strategy,
    attacks: Attacks<'a>,
    knowledge: Knowledge,
    random: Random,
}

impl<'a> Colluders<'a> {
    /// Returns `None` if no strategy of `scenario` forges messages.
    pub(crate) fn new(scenario: &'a Scenario, random: Random) -> Option<Self> {
        let members = scenario.byzantine_validators.iter().filter(|(_, strategy)| strategy.is_forging());
        let (_, strategy) = *members.clone().next()?;
        let validators = members.map(|(validator, _)| *validator).collect();
        Some(Self {
            validators,
            strategy,
            attacks: Attacks::new(scenario, strategy),
            knowledge: Knowledge::default(),
            random,
        })
    }

    pub(crate) fn handle_stimulus(
        &mut self,
        cluster: &mut Cluster<'_>,
        safety: &mut Safety,
        faulty: &FaultyValidators,
        stimulus: Stimulus<'_>,
    ) -> CheckResult {
        let Self { validators, attacks, knowledge, random, .. } = self;
        *validators = validators.iter().filter(|validator| faulty.controlled.contains(*validator)).collect();
        if validators.is_empty() {
            return Ok(());
        }
        let forger = &mut Forger { cluster, safety, faulty, random, knowledge, validators: *validators };
        match stimulus {
            Stimulus::SlotStart => attacks.start_round(forger),
            Stimulus::StatusChange(node, previous) => {
                let status = forger.cluster.find_process(node).expect("the node has just handled an input").status;
                let is_fallback = status.counters.fallback_round_count > previous.counters.fallback_round_count;
                if status.round == previous.round { Ok(()) } else { attacks.observe_round(forger, node, is_fallback) }
            }
            Stimulus::Statement(statement, message) => match (Claim::from_statement(&statement), &message.content) {
                (Some(claim), _) => attacks.observe_signature(forger, message.sender, claim),
                (None, Content::Consensus(Message::Proposal(proposal))) => {
                    attacks.observe_proposal(forger, message.sender, proposal)
                }
                _ => Ok(()),
            },
        }
    }

    /// Handles a message of a colluder's replica. Returns `false` if the adversary must transmit it as usual.
    pub(crate) fn replace_message(
        &mut self,
        cluster: &mut Cluster<'_>,
        faulty: &FaultyValidators,
        message: &SentMessage,
    ) -> bool {
        if !self.validators.contains(message.sender) || !faulty.controlled.contains(message.sender) {
            return false;
        }
        let mut status = match &message.content {
            // Backups do not wait for a silent seat, so its rounds keep the regular order.
            Content::Consensus(Message::Status(_)) if self.strategy == Strategy::CertifyInvalid => return true,
            Content::Consensus(Message::Status(status)) => status.clone(),
            Content::Consensus(Message::Signer(_) | Message::BlockRequest(_) | Message::Block(_)) => return false,
            Content::Consensus(_) => return true,
            _ => return false,
        };
        // The seat always delays the later ranks, is never late, and lists every seat as late.
        (status.is_signing, status.is_caught_up, status.is_yielding, status.stored_round) = (true, true, false, None);
        status.late_seats =
            SignerBitmap::from_signers(MAX_VALIDATOR_COUNT, (0..).map(SeatIndex).take(MAX_VALIDATOR_COUNT));
        if self.strategy == Strategy::Forge {
            status.progress.finalized_height =
                Height(self.random.random_range(0..=2 * status.progress.finalized_height.0));
            status.is_yielding = self.random.random_ratio(1, 4);
        }
        let payload = encode(&Message::Status(status)).into();
        message.recipients.iter().for_each(|recipient| message.transmit_payload(cluster, *recipient, &payload, 0));
        true
    }
}
