//! Gives grants, each to the only process for which this node vouches under that key.

use std::collections::BTreeMap;

use tilbury_types::{BlsPublicKey, BlsSignature, Height, NetworkKey};

use super::{Arrival, ExcludedPaths, Grant, GrantMessage, GrantRequest};
use crate::signer::processes::{Process, ProcessId};
use crate::signer::timeouts::{SESSION_TIMEOUT_US, SignerTimeouts};
use crate::signer::{SignerEffect, Witness};

/// Time for which the peer can still count a session that has ended here. It includes the delay of the last message.
const SESSION_OVERLAP_US: u64 = SESSION_TIMEOUT_US + 200_000;
/// The largest difference between this node's clock and that of a request. It limits replays of a stopped process.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 30_000;

/// The latest grant to one key.
#[derive(Debug)]
struct IssuedGrant {
    grant: Grant,
    signature: BlsSignature,
    issue_us: u64,
    /// The peers that have forwarded its request, each with whether the grant was sent to it.
    relays: BTreeMap<NetworkKey, bool>,
}

#[derive(Debug)]
pub(crate) struct Grantor {
    timeouts: SignerTimeouts,
    start_us: u64,
    /// The time until which a grant of this node's previous process can be open.
    inherited_end_us: u64,
    grants: BTreeMap<BlsPublicKey, IssuedGrant>,
    /// The processes that can still count an ended session, each with the time until which it can.
    ended_sessions: BTreeMap<(BlsPublicKey, Option<ProcessId>), u64>,
    /// Relays by their seated key. All others share one entry.
    excluded_relays: ExcludedPaths<Option<BlsPublicKey>>,
}

impl Grantor {
    /// `has_inherited_grants` tells whether the previous process, which ended before `now_us`, can have given any.
    pub(crate) fn new(timeouts: SignerTimeouts, now_us: u64, has_inherited_grants: bool) -> Self {
        Self {
            timeouts,
            start_us: now_us,
            inherited_end_us: if has_inherited_grants { now_us + timeouts.grant_lifetime_us } else { 0 },
            grants: BTreeMap::new(),
            ended_sessions: BTreeMap::new(),
            excluded_relays: ExcludedPaths::new(),
        }
    }

    fn is_open(&self, now_us: u64, issued: &IssuedGrant) -> bool {
        now_us < issued.issue_us + self.timeouts.grant_lifetime_us
    }

    /// Returns the next value of the signer file's `has_open_grants`, whose current value is `had_open_grants`.
    pub(crate) fn has_open_grants(&self, now_us: u64, had_open_grants: bool) -> bool {
        (had_open_grants && now_us < self.inherited_end_us)
            || self.grants.values().any(|issued| self.is_open(now_us, issued))
    }

    /// Returns whether a process with `vote_key` other than `process_id` can hold a grant of this node.
    fn has_conflicting_grant(&self, now_us: u64, vote_key: &BlsPublicKey, process_id: ProcessId) -> bool {
        let is_conflicting = |issued: &IssuedGrant| {
            self.is_open(now_us, issued) && ProcessId::from_request_id(&issued.grant.request.request_id) != process_id
        };
        now_us < self.inherited_end_us || self.grants.get(vote_key).is_some_and(is_conflicting)
    }

    pub(crate) fn record_session_end(&mut self, now_us: u64, process: &Process) {
        self.ended_sessions.retain(|_, end_us| now_us < *end_us);
        if let Some(vote_key) = process.vote_key.filter(|_| process.can_count_session()) {
            self.ended_sessions.insert((vote_key, process.id), now_us + SESSION_OVERLAP_US);
        }
    }

    /// Returns whether a process with `vote_key` other than `process_id` can still count an ended session.
    fn has_ended_session(&self, now_us: u64, vote_key: BlsPublicKey, process_id: ProcessId) -> bool {
        let mut sessions = self.ended_sessions.range((vote_key, None)..).take_while(|((key, _), _)| *key == vote_key);
        sessions.any(|((_, id), end_us)| *id != Some(process_id) && now_us < *end_us)
    }

    /// Returns whether a peer can still count a session with this node's previous process.
    pub(crate) fn has_inherited_sessions(&self, now_us: u64) -> bool {
        now_us < self.start_us + SESSION_TIMEOUT_US
    }

    /// Returns whether this node may vouch for `process_id` in its session. It cannot tell a restart of the peer from a
    /// reset that the peer has not seen.
    pub(crate) fn may_vouch(&self, now_us: u64, vote_key: BlsPublicKey, process_id: ProcessId) -> bool {
        !self.has_conflicting_grant(now_us, &vote_key, process_id)
            && !self.has_ended_session(now_us, vote_key, process_id)
    }

    /// Returns whether a process with `vote_key` other than `process_id` can count a session with this node, or with its
    /// previous process.
    fn has_conflicting_session(&self, arrival: &Arrival<'_>, vote_key: BlsPublicKey, process_id: ProcessId) -> bool {
        let now_us = arrival.time.monotonic_us;
        let mut processes = arrival.processes.iterate_with_key(&vote_key);
        self.has_inherited_sessions(now_us)
            || processes.any(|process| process.can_count_session() && process.id != Some(process_id))
            || self.has_ended_session(now_us, vote_key, process_id)
    }

    fn may_grant(&self, arrival: &Arrival<'_>, request: &GrantRequest) -> bool {
        let (now_us, process_id) = (arrival.time.monotonic_us, ProcessId::from_request_id(&request.request_id));
        let is_successor = |IssuedGrant { grant: Grant { request: previous, .. }, issue_us, .. }: &IssuedGrant| {
            let is_later = match ProcessId::from_request_id(&previous.request_id) == process_id {
                true => request.sequence_number > previous.sequence_number,
                false => request.clock_ms > previous.clock_ms,
            };
            is_later && now_us >= issue_us + self.timeouts.min_grant_interval_us
        };
        arrival.terms.is_seated(Some(request.vote_key))
            && request.clock_ms.abs_diff(arrival.time.slot_clock_ms) <= MAX_CLOCK_DIFFERENCE_MS
            && self.grants.get(&request.vote_key).is_none_or(is_successor)
            && !self.has_conflicting_grant(now_us, &request.vote_key, process_id)
            && !self.has_conflicting_session(arrival, request.vote_key, process_id)
    }

    /// Issues a grant for `request`, unless it has one. Every relay receives it, because any of them may drop it.
    pub(crate) fn receive_request(
        &mut self,
        arrival: &Arrival<'_>,
        (request, signature): (GrantRequest, BlsSignature),
        finalized_height: Height,
        witness: &Witness,
    ) {
        let (now_us, vote_key, config) = (arrival.time.monotonic_us, request.vote_key, arrival.config);
        let Some(secret_key) = config.vote_key.as_ref().filter(|key| key.get_public_key() != vote_key) else { return };
        let verify = || arrival.verify_message(&vote_key, &request.to_message(&config.chain_id), &signature);
        if self.may_grant(arrival, &request) && self.excluded_relays.verify_from(now_us, arrival.seated_key, verify) {
            let statements = witness.get_latest_signatures(&vote_key);
            let grant = Grant { request, grantor: secret_key.get_public_key(), finalized_height, statements };
            let signature = config.signature_scheme.sign(secret_key, &grant.to_message(&config.chain_id));
            self.grants.insert(vote_key, IssuedGrant { grant, signature, issue_us: now_us, relays: BTreeMap::new() });
        }
        if let Some(issued) = self.grants.get_mut(&vote_key).filter(|issued| issued.grant.request == request) {
            issued.relays.retain(|peer, _| arrival.processes.0.contains_key(peer));
            issued.relays.entry(arrival.peer).or_insert(false);
        }
    }

    /// Forgets the grants whose requests [`MAX_CLOCK_DIFFERENCE_MS`] alone rejects.
    pub(crate) fn prune_grants(&mut self, now_us: u64) {
        let retention_us = self.timeouts.grant_lifetime_us.max(2000 * MAX_CLOCK_DIFFERENCE_MS);
        self.grants.retain(|_, issued| now_us <= issued.issue_us + retention_us);
    }

    /// Adds the unsent grants to `effects`. The signer file on disk must say that grants are open.
    pub(crate) fn send_grants(&mut self, effects: &mut Vec<SignerEffect>) {
        for IssuedGrant { grant, signature, relays, .. } in self.grants.values_mut() {
            for (relay, is_sent) in relays {
                if !std::mem::replace(is_sent, true) {
                    effects.push(GrantMessage::Grant(grant.clone(), *signature).into_effect(*relay));
                }
            }
        }
    }
}
