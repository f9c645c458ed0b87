//! Gives grants, each to the only process for which this node vouches under that key.

use std::collections::BTreeMap;

use tilbury_types::{BlsPublicKey, BlsSignature, Height, NetworkKey};

use super::{Arrival, ExcludedPaths, Grant, GrantMessage, GrantRequest};
use crate::signer::processes::{Process, ProcessId};
use crate::signer::timeouts::SignerTimeouts;
use crate::signer::{SignerEffect, Witness};

/// The silence timeout of the network layer: the longest time for which a peer counts a session that has ended here.
const SESSION_TIMEOUT_US: u64 = 3_000_000;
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
    /// The processes that can still count an ended session, each with the end of that time.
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
    pub(crate) fn has_conflicting_grant(&self, now_us: u64, vote_key: &BlsPublicKey, process_id: ProcessId) -> bool {
        let is_conflicting = |issued: &IssuedGrant| {
            self.is_open(now_us, issued) && ProcessId::from_request_id(&issued.grant.request.request_id) != process_id
        };
        now_us < self.inherited_end_us || self.grants.get(vote_key).is_some_and(is_conflicting)
    }

    pub(crate) fn record_session_end(&mut self, now_us: u64, process: &Process) {
        self.ended_sessions.retain(|_, end_us| now_us < *end_us);
        if let Some(vote_key) = process.vote_key.filter(|_| process.can_count_session()) {
            self.ended_sessions.insert((vote_key, process.id), now_us + SESSION_TIMEOUT_US);
        }
    }

    /// Returns whether a process with `vote_key` other than `process_id` can count a session with this node, or with its
    /// previous process.
    fn has_conflicting_session(&self, arrival: &Arrival<'_>, vote_key: BlsPublicKey, process_id: ProcessId) -> bool {
        let now_us = arrival.time.monotonic_us;
        let open_sessions = arrival.processes.iterate_with_key(&vote_key).filter(|process| process.can_count_session());
        let ended_sessions = self.ended_sessions.range((vote_key, None)..).take_while(|((key, _), _)| *key == vote_key);
        let ended_ids = ended_sessions.filter(|(_, end_us)| now_us < **end_us).map(|((_, id), _)| *id);
        now_us < self.start_us + SESSION_TIMEOUT_US
            || open_sessions.map(|process| process.id).chain(ended_ids).any(|id| id != Some(process_id))
    }

    fn may_grant(&self, arrival: &Arrival<'_>, request: &GrantRequest) -> bool {
        let (now_us, process_id) = (arrival.time.monotonic_us, ProcessId::from_request_id(&request.request_id));
        let is_successor = |previous: &IssuedGrant| {
            request.clock_ms > previous.grant.request.clock_ms
                && now_us >= previous.issue_us + self.timeouts.min_grant_interval_us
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
