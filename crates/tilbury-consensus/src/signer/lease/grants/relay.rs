//! Forwards the requests of seated peers, and one grant per request and seat.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{BlsPublicKey, BlsSignature, NetworkKey, SignerBitmap, Term};

use super::{Arrival, Grant, GrantMessage, GrantRequest};
use crate::signer::SignerEffect;
use crate::signer::timeouts::SignerTimeouts;

/// The latest request of one key.
#[derive(Debug)]
struct ForwardedRequest {
    requester: NetworkKey,
    arrival_us: u64,
    /// The recipients whose grants have not arrived.
    pending_grantors: BTreeSet<NetworkKey>,
}

#[derive(Debug)]
pub(crate) struct Relay {
    timeouts: SignerTimeouts,
    requests: BTreeMap<BlsPublicKey, ForwardedRequest>,
}

impl Relay {
    pub(crate) fn new(timeouts: SignerTimeouts) -> Self {
        Self { timeouts, requests: BTreeMap::new() }
    }

    /// Returns a copy of `request` for each peer that has one of `seats` in `term`.
    pub(crate) fn forward_request(
        &mut self,
        arrival: &Arrival<'_>,
        (request, signature): (GrantRequest, BlsSignature),
        term: Term,
        seats: &SignerBitmap,
    ) -> Vec<SignerEffect> {
        let (vote_key, now_us) = (request.vote_key, arrival.time.monotonic_us);
        let is_early = |previous: &ForwardedRequest| now_us < previous.arrival_us + self.timeouts.min_grant_interval_us;
        let is_allowed = arrival.seated_key == Some(vote_key) && !self.requests.get(&vote_key).is_some_and(is_early);
        let Some(set) = arrival.terms.find_set(term).filter(|_| is_allowed) else { return Vec::new() };
        let is_listed = |key| set.find_seat(key).is_some_and(|seat| seats.contains(seat));
        let listed_processes = arrival.processes.0.iter().filter(|(_, process)| is_listed(process.vote_key));
        let mut grantors: BTreeSet<NetworkKey> = listed_processes.map(|(peer, _)| *peer).collect();
        if !grantors.is_empty()
            && !arrival.verify_message(&vote_key, &request.to_message(&arrival.config.chain_id), &signature)
        {
            grantors.clear();
        }
        let effects = grantors.iter().map(|to| GrantMessage::ForwardedRequest(request, signature).into_effect(*to));
        let effects = effects.collect();
        self.requests.retain(|_, previous| now_us < previous.arrival_us + self.timeouts.grant_lifetime_us);
        let forwarded = ForwardedRequest { requester: arrival.peer, arrival_us: now_us, pending_grantors: grantors };
        self.requests.insert(vote_key, forwarded);
        effects
    }

    /// Forwards only the sender's own grant. After an invalid one, the requester ignores that grantor on this relay.
    pub(crate) fn forward_grant(
        &mut self,
        arrival: &Arrival<'_>,
        grant: Grant,
        signature: BlsSignature,
    ) -> Option<SignerEffect> {
        let forwarded = self.requests.get_mut(&grant.request.vote_key)?;
        let is_pending = arrival.seated_key == Some(grant.grantor) && forwarded.pending_grantors.remove(&arrival.peer);
        is_pending.then(|| GrantMessage::ForwardedGrant(grant, signature).into_effect(forwarded.requester))
    }
}
