//! Requests grants for this process, and holds them until they expire.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tilbury_types::{
    BlsPublicKey, BlsSignature, Domain, Hash, Height, NetworkKey, SignerBitmap, Term, Time, hash_value,
};

use super::{Arrival, ExcludedPaths, Grant, GrantMessage, GrantRequest};
use crate::signer::lease::compute_max_drift_us;
use crate::signer::processes::ProcessId;
use crate::signer::timeouts::SignerTimeouts;
use crate::signer::{SignerConfig, SignerEffect};

/// Number of further relays that a request tries if the previous one has given no quorum.
const NEW_RELAY_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
struct HeldGrant {
    /// The peer that delivered it first.
    relay: NetworkKey,
    /// The time of its request. The lifetime counts from then, so it ends here before it ends at the grantor.
    request_us: u64,
    request_id: Hash,
    finalized_height: Height,
}

#[derive(Debug)]
pub(crate) struct Requester {
    timeouts: SignerTimeouts,
    /// The requests whose grants have not expired, the latest last, each with its time.
    requests: VecDeque<(u64, GrantRequest)>,
    request_count: u64,
    latest_request_us: Option<u64>,
    /// The connected peers that were asked since the requests began, or since the recent grants last gave a quorum.
    asked_relays: BTreeSet<NetworkKey>,
    /// Number of relays that requests have tried in turn.
    tried_relay_count: usize,
    /// The latest grant of each grantor.
    grants: BTreeMap<BlsPublicKey, HeldGrant>,
    /// Pairs of a relay's seated key and a grantor. Either of the two can have caused the failure.
    excluded_paths: ExcludedPaths<(Option<BlsPublicKey>, BlsPublicKey)>,
}

impl Requester {
    pub(crate) fn new(timeouts: SignerTimeouts) -> Self {
        Self {
            timeouts,
            requests: VecDeque::new(),
            request_count: 0,
            latest_request_us: None,
            asked_relays: BTreeSet::new(),
            tried_relay_count: 0,
            grants: BTreeMap::new(),
            excluded_paths: ExcludedPaths::new(),
        }
    }

    /// Drops what has expired.
    pub(crate) fn expire_grants(&mut self, now_us: u64) {
        let lifetime_us = self.timeouts.grant_lifetime_us - compute_max_drift_us(self.timeouts.grant_lifetime_us);
        self.requests.retain(|(request_us, _)| now_us < request_us + lifetime_us);
        self.grants.retain(|_, held| now_us < held.request_us + lifetime_us);
        if self.requests.is_empty() {
            self.asked_relays.clear();
        }
    }

    /// Iterates over the seats that have granted `request_id`. `None` selects all grants.
    pub(crate) fn iterate_grantors(&self, request_id: Option<Hash>) -> impl Iterator<Item = &BlsPublicKey> {
        let grants = self.grants.iter().filter(move |(_, held)| request_id.is_none_or(|id| id == held.request_id));
        grants.map(|(grantor, _)| grantor)
    }

    /// Iterates over the grantors of the last two requests, each with the final height that it claims.
    pub(crate) fn iterate_claims(&self, now_us: u64) -> impl Iterator<Item = (BlsPublicKey, Height)> {
        let max_age_us = 2 * self.timeouts.grant_interval_us;
        let grants = self.grants.iter().filter(move |(_, held)| now_us < held.request_us + max_age_us);
        grants.map(|(grantor, held)| (*grantor, held.finalized_height))
    }

    /// Returns whether `interval_count` intervals have passed since the latest request.
    pub(crate) fn is_request_due(&self, now_us: u64, interval_count: u64) -> bool {
        let interval_us = interval_count * self.timeouts.grant_interval_us;
        self.latest_request_us.is_none_or(|request_us| now_us >= request_us + interval_us)
    }

    /// Iterates over the seats that have granted the latest request.
    pub(crate) fn iterate_latest_grantors(&self) -> impl Iterator<Item = &BlsPublicKey> {
        let latest_us = self.requests.back().map(|(request_us, _)| *request_us);
        self.grants.iter().filter(move |(_, held)| Some(held.request_us) == latest_us).map(|(grantor, _)| grantor)
    }

    /// Returns those of `peers` that have delivered the held grants. If `needs_more`, it adds the next ones in
    /// an order of `process_id`.
    pub(crate) fn select_relays(
        &mut self,
        mut peers: Vec<NetworkKey>,
        process_id: ProcessId,
        needs_more: bool,
    ) -> BTreeSet<NetworkKey> {
        let mut relays: BTreeSet<_> = self.grants.values().map(|held| held.relay).collect();
        relays.retain(|relay| peers.contains(relay));
        if needs_more && !peers.is_empty() {
            let seed = process_id.to_request_id(Hash::ZERO);
            peers.sort_by_cached_key(|peer| hash_value(Domain::GrantRequest, &(seed, peer)));
            relays.extend((0..NEW_RELAY_COUNT).map(|offset| peers[(self.tried_relay_count + offset) % peers.len()]));
            self.tried_relay_count += NEW_RELAY_COUNT;
        }
        relays
    }

    /// Returns those of `peers` that were not asked since `has_recent_quorum` last held, and none while it holds.
    ///
    /// So every peer is tried before the held grants expire. Asking all of them each time is cubic in the seat count.
    pub(crate) fn select_unasked_relays(&mut self, peers: &[NetworkKey], has_recent_quorum: bool) -> Vec<NetworkKey> {
        if has_recent_quorum {
            self.asked_relays.clear();
            return Vec::new();
        }
        peers.iter().copied().filter(|peer| self.asked_relays.insert(*peer)).collect()
    }

    pub(crate) fn forget_relay(&mut self, peer: &NetworkKey) {
        self.asked_relays.remove(peer);
    }

    /// Returns a new request for each of `relays`, which forwards it to `seats` of `term`.
    pub(crate) fn send_request(
        &mut self,
        time: Time,
        request_id: Hash,
        (term, seats): (Term, SignerBitmap),
        config: &SignerConfig,
        relays: BTreeSet<NetworkKey>,
    ) -> Vec<SignerEffect> {
        let secret_key = config.vote_key.as_ref().expect("only a process with a vote key requests grants");
        let (vote_key, sequence_number) = (secret_key.get_public_key(), self.request_count);
        let request = GrantRequest { vote_key, request_id, clock_ms: time.slot_clock_ms, sequence_number };
        let signature = config.signature_scheme.sign(secret_key, &request.to_message(&config.chain_id));
        self.requests.push_back((time.monotonic_us, request));
        self.request_count += 1;
        self.latest_request_us = Some(time.monotonic_us);
        let message = GrantMessage::Request { request, signature, term, seats };
        relays.into_iter().map(|relay| message.clone().into_effect(relay)).collect()
    }

    /// Holds `grant` if it is new, its signature is valid and `check_statements` passes. Returns whether it does.
    pub(crate) fn receive_grant(
        &mut self,
        arrival: &Arrival<'_>,
        grant: &Grant,
        signature: &BlsSignature,
        check_statements: impl FnOnce() -> bool,
    ) -> bool {
        let Grant { request, grantor, finalized_height, .. } = *grant;
        let Some(&(request_us, _)) = self.requests.iter().find(|(_, sent)| *sent == request) else { return false };
        let verify = || {
            arrival.verify_message(&grantor, &grant.to_message(&arrival.config.chain_id), signature)
                && check_statements()
        };
        let is_accepted = arrival.terms.is_seated(Some(grantor))
            && self.grants.get(&grantor).is_none_or(|held| held.request_us < request_us)
            && self.excluded_paths.verify_from(arrival.time.monotonic_us, (arrival.seated_key, grantor), verify);
        if is_accepted {
            self.grants.insert(
                grantor,
                HeldGrant { relay: arrival.peer, request_us, request_id: request.request_id, finalized_height },
            );
        }
        is_accepted
    }
}
