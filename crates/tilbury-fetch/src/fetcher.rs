//! The state machine: timeouts and the limits on open requests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tilbury_types::{Hash, NetworkKey, Time};

use crate::peer_order::PeerOrder;
use crate::{FetchEffect, FetchInput, FetchMode, Item, PeerInfo};

/// Maximum number of open batch requests for one block.
const MAX_OPEN_REQUEST_COUNT: usize = 3;
/// Time beyond the round trip without a response, after which the next attempt starts.
const RESPONSE_MARGIN_US: u64 = 60_000;
/// Time beyond the round trip after which a request without an end marker no longer counts as open.
const REQUEST_LIFETIME_US: u64 = 800_000;
/// The same in [`FetchMode::Congested`].
const CONGESTED_REQUEST_LIFETIME_US: u64 = 1_500_000;
/// Time before the first attempt for batches that are probably on their way.
const BULK_DELAY_US: u64 = 100_000;
/// Round trip that is assumed until it is measured.
const DEFAULT_ROUND_TRIP_US: u64 = 100_000;
/// Growth of the minimum time between attempts with each attempt that brings nothing.
const BACKOFF_STEP_US: u64 = 10_000;
/// Highest value of that minimum.
const MAX_BACKOFF_US: u64 = 200_000;

/// What a fetch obtains of the block with this hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Block(Hash),
    Batches(Hash),
}

#[derive(Debug, Default)]
struct Fetch {
    missing_digests: BTreeSet<Hash>,
    mode: FetchMode,
    order: PeerOrder,
    /// Number of attempts since a batch last arrived.
    failed_attempt_count: u64,
    /// The time of the next attempt.
    due_us: u64,
    /// The bounds of `due_us`. The upper one keeps a peer from stalling the block by sending its batches slowly.
    due_range_us: (u64, u64),
}

#[derive(Debug)]
struct OpenRequest {
    target: Target,
    /// The requested batches in [`FetchMode::Congested`].
    exclusive_digests: Vec<Hash>,
    /// When it stops counting against the limit of its target.
    expiry_us: u64,
    /// When its peer can be asked again. A request to a peer that is still sending would only repeat the queued batches.
    release_us: u64,
}

/// Requests missing blocks and batches until they arrive or are cancelled.
#[derive(Debug)]
pub struct Fetcher {
    peers: Arc<[PeerInfo]>,
    fetches: BTreeMap<Target, Fetch>,
    open_requests: BTreeMap<NetworkKey, OpenRequest>,
    tie_breaker: u8,
    now_us: u64,
}

impl Fetcher {
    /// Creates a fetcher without peers. Nodes with different values of `random_seed` prefer different peers.
    pub fn new(random_seed: u64) -> Self {
        let (peers, fetches, open_requests) = Default::default();
        Self { peers, fetches, open_requests, tie_breaker: random_seed as u8, now_us: 0 }
    }

    /// Applies `input`, and returns the requests that are due at `time`.
    pub fn handle(&mut self, time: Time, input: FetchInput) -> Vec<FetchEffect> {
        self.now_us = time.monotonic_us;
        match input {
            FetchInput::Timer => {}
            FetchInput::Peers(peers) => {
                self.open_requests.retain(|key, _| peers.iter().any(|peer| peer.key == *key));
                self.fetches.values_mut().for_each(|fetch| fetch.order.retain_peers(&peers));
                self.peers = peers;
            }
            FetchInput::BlockNeeded { hash, holders } => {
                self.start_fetch(Target::Block(hash), Vec::new(), holders, FetchMode::Urgent)
            }
            FetchInput::BatchesNeeded { hash, digests, .. } if digests.is_empty() => {
                self.fetches.remove(&Target::Batches(hash));
            }
            FetchInput::BatchesNeeded { hash, digests, holders, mode } => {
                self.start_fetch(Target::Batches(hash), digests, holders, mode);
            }
            FetchInput::Received(Item::Block(hash)) => drop(self.fetches.remove(&Target::Block(hash))),
            FetchInput::Received(Item::Batch(digest)) => self.receive_batch(&digest),
            FetchInput::ResponseContinued(peer) => {
                if let Some(request) = self.open_requests.get_mut(&peer) {
                    request.release_us = request.release_us.max(self.now_us + REQUEST_LIFETIME_US);
                }
            }
            FetchInput::ResponseEnded(peer) => self.close_request(&peer),
            FetchInput::Cancelled(hash) => {
                self.fetches.remove(&Target::Block(hash));
                self.fetches.remove(&Target::Batches(hash));
            }
        }
        self.start_due_attempts()
    }

    /// Returns the [`Time::monotonic_us`] at which [`FetchInput::Timer`] is due, or `None` if nothing is missing.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        // A fetch that is overdue waits for a peer or for the end of an open request.
        let expiries_us = self.open_requests.values().flat_map(|request| [request.expiry_us, request.release_us]);
        let first_expiry_us = expiries_us.filter(|time_us| *time_us > self.now_us).min();
        let get_deadline_us = |fetch: &Fetch| Some(fetch.due_us).filter(|due_us| *due_us > self.now_us);
        self.fetches.values().filter_map(|fetch| get_deadline_us(fetch).or(first_expiry_us)).min()
    }

    fn start_fetch(&mut self, target: Target, digests: Vec<Hash>, holders: Vec<NetworkKey>, mode: FetchMode) {
        let due_us = self.now_us + if mode == FetchMode::Urgent { 0 } else { BULK_DELAY_US };
        let due_range_us = (due_us, due_us + REQUEST_LIFETIME_US);
        let fetch = self.fetches.entry(target).or_insert_with(|| Fetch { due_us, due_range_us, ..Fetch::default() });
        (fetch.missing_digests, fetch.mode) = (digests.into_iter().collect(), mode);
        fetch.order.add_holders(holders);
    }

    fn receive_batch(&mut self, digest: &Hash) {
        self.fetches.retain(|_, fetch| {
            if !fetch.missing_digests.remove(digest) {
                return true;
            }
            // While batches keep arriving, another request would only transfer them twice.
            fetch.due_us = fetch.due_us.max(self.now_us + RESPONSE_MARGIN_US).min(fetch.due_range_us.1);
            fetch.failed_attempt_count = 0;
            !fetch.missing_digests.is_empty()
        });
    }

    fn count_open_requests(&self, target: Target) -> usize {
        self.open_requests
            .values()
            .filter(|request| request.target == target && request.expiry_us > self.now_us)
            .count()
    }

    /// Ends the request to `peer`, which had no more. The next attempt need not wait for the more distant peers.
    fn close_request(&mut self, peer: &NetworkKey) {
        if let Some(OpenRequest { target, .. }) = self.open_requests.remove(peer)
            && let Some(fetch) = self.fetches.get_mut(&target)
        {
            fetch.due_us = fetch.due_range_us.0;
        }
    }

    fn start_due_attempts(&mut self) -> Vec<FetchEffect> {
        self.open_requests.retain(|_, request| request.release_us > self.now_us);
        let due_fetches = self.fetches.iter().filter(|(_, fetch)| fetch.due_us <= self.now_us);
        // The fetch that has waited longest gets a peer first.
        let due_targets: BTreeSet<_> = due_fetches.map(|(target, fetch)| (fetch.due_us, *target)).collect();
        due_targets.into_iter().flat_map(|(_, target)| self.start_attempt(target)).collect()
    }

    fn start_attempt(&mut self, target: Target) -> Vec<FetchEffect> {
        let is_available =
            |peer: &&PeerInfo| matches!(target, Target::Block(_)) || !self.open_requests.contains_key(&peer.key);
        let candidates: Vec<_> = self.peers.iter().filter(is_available).copied().collect();
        let max_count = MAX_OPEN_REQUEST_COUNT - self.count_open_requests(target);
        let fetch = self.fetches.get_mut(&target).expect("the target is that of a fetch");
        let is_congested = fetch.mode == FetchMode::Congested;
        let unexpired = self.open_requests.values().filter(|request| is_congested && request.expiry_us > self.now_us);
        let requested_digests = BTreeSet::from_iter(unexpired.flat_map(|request| &request.exclusive_digests).copied());
        let digests = Vec::from_iter(fetch.missing_digests.difference(&requested_digests).copied());
        let max_count = if is_congested { max_count.min(digests.len()) } else { max_count };
        let peers = fetch.order.take_peers(&self.peers, &candidates, max_count, self.tie_breaker);
        let get_response_time_us = |peer: &PeerInfo| self.now_us + peer.round_trip_us.unwrap_or(DEFAULT_ROUND_TRIP_US);
        let Some(response_time_us) = peers.iter().map(get_response_time_us).max() else { return Vec::new() };
        fetch.failed_attempt_count += 1;
        let backoff_us = (fetch.failed_attempt_count * BACKOFF_STEP_US).min(MAX_BACKOFF_US);
        fetch.due_range_us = (self.now_us + backoff_us, response_time_us + REQUEST_LIFETIME_US);
        fetch.due_us = fetch.due_range_us.0.max(response_time_us + RESPONSE_MARGIN_US);
        let (share_count, lifetime_us) =
            if is_congested { (peers.len(), CONGESTED_REQUEST_LIFETIME_US) } else { (1, REQUEST_LIFETIME_US) };
        let open_request = |(index, peer): (usize, &PeerInfo)| match target {
            Target::Block(hash) => FetchEffect::RequestBlock(peer.key, hash),
            Target::Batches(_) => {
                let share = Vec::from_iter(digests.iter().copied().skip(index % share_count).step_by(share_count));
                let exclusive_digests = if is_congested { share.clone() } else { Vec::new() };
                let expiry_us = get_response_time_us(peer) + lifetime_us;
                self.open_requests
                    .insert(peer.key, OpenRequest { target, exclusive_digests, expiry_us, release_us: expiry_us });
                FetchEffect::RequestBatches(peer.key, share)
            }
        };
        peers.iter().enumerate().map(open_request).collect()
    }
}
