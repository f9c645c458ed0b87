//! Answers relayed requests with signed leases.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{BlsPublicKey, BlsSignature, Height, NetworkKey};

use super::{Arrival, ExcludedPaths, Grant, GrantMessage, GrantRequest};
use crate::signer::processes::ProcessId;
use crate::signer::timeouts::SignerTimeouts;
use crate::signer::{LeaseTable, SignerEffect, Witness};

/// The largest difference between this node's clock and that of a request. It limits replays of a stopped process.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 30_000;

/// The latest grant to one key.
#[derive(Debug)]
struct IssuedGrant {
    grant: Grant,
    signature: BlsSignature,
    issue_us: u64,
    /// The peers that have forwarded its request, and have been sent the grant.
    relays: BTreeSet<NetworkKey>,
}

#[derive(Debug)]
pub(crate) struct Grantor {
    timeouts: SignerTimeouts,
    grants: BTreeMap<BlsPublicKey, IssuedGrant>,
    /// Relays by their seated key. All others share one entry.
    excluded_relays: ExcludedPaths<Option<BlsPublicKey>>,
}

impl Grantor {
    pub(crate) fn new(timeouts: SignerTimeouts) -> Self {
        Self { timeouts, grants: BTreeMap::new(), excluded_relays: ExcludedPaths::new() }
    }

    /// Returns whether `request` is of a seated key, within its rate limit, and no replay.
    fn is_acceptable(&self, arrival: &Arrival<'_>, request: &GrantRequest) -> bool {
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
    }

    /// Issues a grant for `request`, unless it has one. It is returned once for every relay, because any of them may drop it.
    pub(crate) fn receive_request(
        &mut self,
        arrival: &Arrival<'_>,
        (request, signature): (GrantRequest, BlsSignature),
        finalized_height: Height,
        witness: &Witness,
        leases: &mut LeaseTable,
    ) -> Option<SignerEffect> {
        let (now_us, vote_key, config) = (arrival.time.monotonic_us, request.vote_key, arrival.config);
        let secret_key = config.vote_key.as_ref().filter(|key| key.get_public_key() != vote_key)?;
        let verify = || arrival.verify_message(&vote_key, &request.to_message(&config.chain_id), &signature);
        if self.is_acceptable(arrival, &request)
            && leases.is_available(now_us, &vote_key, &request.request_id)
            && self.excluded_relays.verify_from(now_us, arrival.seated_key, verify)
            && leases.grant_relayed_lease(now_us, vote_key, &request.request_id)
        {
            let statements = witness.get_latest_signatures(&vote_key);
            let grant = Grant { request, grantor: secret_key.get_public_key(), finalized_height, statements };
            let signature = config.signature_scheme.sign(secret_key, &grant.to_message(&config.chain_id));
            self.grants.insert(vote_key, IssuedGrant { grant, signature, issue_us: now_us, relays: BTreeSet::new() });
        }
        let issued = self.grants.get_mut(&vote_key).filter(|issued| issued.grant.request == request)?;
        issued.relays.retain(|peer| arrival.processes.0.contains_key(peer));
        let is_new_relay = issued.relays.insert(arrival.peer);
        is_new_relay.then(|| GrantMessage::Grant(issued.grant.clone(), issued.signature).into_effect(arrival.peer))
    }

    /// Forgets the grants whose requests [`MAX_CLOCK_DIFFERENCE_MS`] alone rejects.
    pub(crate) fn prune_grants(&mut self, now_us: u64) {
        let retention_us = self.timeouts.grant_lifetime_us.max(2000 * MAX_CLOCK_DIFFERENCE_MS);
        self.grants.retain(|_, issued| now_us <= issued.issue_us + retention_us);
    }
}
