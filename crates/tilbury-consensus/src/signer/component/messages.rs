//! The signer's handling of sessions and of the messages in them.

use tilbury_types::{BlsPublicKey, Hash, NetworkKey, Time};

use super::Signer;
use crate::StatementSignature;
use crate::signer::evidence::verify_signature;
use crate::signer::lease::grants::Arrival;
use crate::signer::processes::{Answer, ProcessId, is_wait_request};
use crate::signer::{GrantMessage, SignerEffect, SignerMessage, WITNESSED_KIND_COUNT, Witness};
use crate::terms::Terms;

impl Signer {
    /// Handles a new connection. `vote_key` is the key that `peer` has proved.
    ///
    /// Every new peer is asked for the key's statements, also before and after the wait: its set can be out of date.
    pub fn connect_peer(&mut self, peer: NetworkKey, vote_key: Option<BlsPublicKey>) {
        self.processes.insert(self.now_us, peer, vote_key);
        self.connected_term = None;
        // A duplicate that waits could otherwise collect a quorum of confirmations, each from another reconnection.
        let waiting_duplicates = self.processes.iterate_duplicates(&peer).filter(|(_, other)| !other.is_signing);
        self.effects.extend(
            waiting_duplicates.map(|(&to, _)| SignerEffect::Send { to, message: SignerMessage::DuplicateNotice }),
        );
        let request_id = self.get_request_id();
        let process = self.processes.0.get_mut(&peer).filter(|_| self.own_key.is_some());
        self.effects.extend(process.map(|process| process.request_signatures(peer, request_id)));
    }

    /// Handles the end of a connection.
    pub fn disconnect_peer(&mut self, now_us: u64, peer: NetworkKey) {
        if let Some(process) = self.processes.0.remove(&peer) {
            self.grantor.record_session_end(now_us, &process);
        }
        self.requester.forget_relay(&peer);
        self.connected_term = None;
    }

    /// Handles a status in which `peer` says whether it signs.
    pub fn observe_status(&mut self, peer: NetworkKey, is_signing: bool) {
        let Some(process) = self.processes.0.get_mut(&peer) else { return };
        process.is_signing = is_signing;
        if is_signing && self.processes.iterate_duplicates(&peer).any(|(_, other)| other.is_signing) {
            self.effects.push(SignerEffect::Send { to: peer, message: SignerMessage::DuplicateNotice });
        }
    }

    /// Handles a `message` from the connected `peer`.
    pub(crate) fn receive_message(
        &mut self,
        time: Time,
        peer: NetworkKey,
        message: SignerMessage,
        terms: &Terms,
        witness: &Witness,
    ) {
        let Some(process) = self.processes.0.get_mut(&peer) else { return };
        match message {
            SignerMessage::SignatureRequest { request_id } => {
                let Some(vote_key) = process.vote_key else { return };
                let process_id = *process.id.insert(ProcessId::from_request_id(&request_id));
                // Only the end of a wait adds a signing process. One that already signs must keep its quorum.
                let is_early = is_wait_request(&request_id)
                    && self.own_key.is_some()
                    && self.grantor.has_inherited_sessions(time.monotonic_us);
                let may_vouch = !is_early && self.grantor.may_vouch(time.monotonic_us, vote_key, process_id);
                let message = SignerMessage::SignatureResponse {
                    request_id: if may_vouch { request_id } else { Hash::ZERO },
                    statements: witness.get_latest_signatures(&vote_key),
                    has_duplicate: Some(vote_key) == self.own_key
                        || self.processes.iterate_duplicates(&peer).next().is_some(),
                };
                self.effects.push(SignerEffect::Send { to: peer, message });
            }
            SignerMessage::SignatureResponse { request_id, statements, has_duplicate } => {
                let Some(due_count) = process.due_response_count.checked_sub(1) else { return };
                process.due_response_count = due_count;
                process.is_vouching |= ProcessId::from_request_id(&request_id) == self.process_id;
                // A peer that still declines the request can already show that the duplicate has gone.
                process.answer.take_if(|answer| *answer == Answer::Duplicate && !has_duplicate && self.wait.is_some());
                let answer = if has_duplicate { Answer::Duplicate } else { Answer::Confirmed };
                let answer = self.observe_shown_statements(&statements).then_some(answer);
                if self.wait.as_ref().is_some_and(|wait| wait.request_id == request_id) {
                    self.processes.0.entry(peer).and_modify(|process| process.answer = answer);
                }
            }
            SignerMessage::DuplicateNotice => process.answer = Some(Answer::Duplicate),
            SignerMessage::Grant(message) => self.receive_grant_message(time, peer, *message, terms, witness),
        }
    }

    fn receive_grant_message(
        &mut self,
        time: Time,
        peer: NetworkKey,
        message: GrantMessage,
        terms: &Terms,
        witness: &Witness,
    ) {
        let (config, processes, state) = (&self.config, &self.processes, self.get_state());
        let seated_key = processes.0[&peer].vote_key.filter(|vote_key| terms.is_seated(Some(*vote_key)));
        let arrival = Arrival { peer, seated_key, time, config, processes, terms };
        match message {
            GrantMessage::Request { request, signature, term, seats } => {
                self.effects.extend(self.relay.forward_request(&arrival, (request, signature), term, &seats));
            }
            GrantMessage::ForwardedRequest(request, signature) => {
                self.grantor.receive_request(&arrival, (request, signature), self.finalized_height, witness);
            }
            GrantMessage::Grant(grant, _) | GrantMessage::ForwardedGrant(grant, _)
                if grant.statements.len() > WITNESSED_KIND_COUNT => {}
            GrantMessage::Grant(grant, signature) => {
                self.effects.extend(self.relay.forward_grant(peer, grant, signature));
            }
            GrantMessage::ForwardedGrant(grant, signature) => {
                let is_valid = |signed: &StatementSignature| {
                    state.covers(&signed.statement)
                        || verify_signature(
                            &*config.signature_scheme,
                            &config.chain_id,
                            &grant.request.vote_key,
                            signed,
                        )
                };
                if self.requester.receive_grant(&arrival, &grant, &signature, || grant.statements.iter().all(is_valid))
                {
                    grant.statements.iter().for_each(|signed| self.observe_own(&signed.statement));
                }
            }
        }
    }

    /// Returns whether every statement that the watermarks do not cover has a valid signature.
    fn observe_shown_statements(&mut self, statements: &[StatementSignature]) -> bool {
        let Some(own_key) = self.own_key.filter(|_| statements.len() <= WITNESSED_KIND_COUNT) else { return false };
        for signed in statements {
            if !self.get_state().covers(&signed.statement) {
                if !verify_signature(&*self.config.signature_scheme, &self.config.chain_id, &own_key, signed) {
                    return false;
                }
                self.observe_own(&signed.statement);
            }
        }
        true
    }
}
