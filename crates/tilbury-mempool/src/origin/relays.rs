//! Sends large batches through nearby validators, which spreads the upload of a busy gateway.
//!
//! No batch depends on one peer. The relay's broadcast includes the origin, and if that echo is late, the origin uses
//! another relay. Only a timely echo of a probe readmits the first. A probe is a batch that another relay gets too.
//!
//! Under a high load every echo takes long, and second copies would only add to it. So "late" is relative to the usual
//! time of an echo, and a batch goes to the relay that should finish it first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rand::seq::IndexedRandom;
use tilbury_fetch::PeerInfo;
use tilbury_types::{Batch, Hash, NetworkKey};

use super::delivery_limit::{DeliveryLimit, Departure};
use super::relay_loads::RelayLoads;
use crate::environment::Environment;
use crate::gossip::Gossip;
use crate::pool::BatchPool;

/// Time by which a relay may be expected to take longer than the best one.
const TOLERANCE_US: u64 = 20_000;
/// Lowest time beyond the round trip within which the echo must arrive. Each busy relay adds as much again.
const MIN_ECHO_TIMEOUT_US: u64 = 100_000;
/// Multiple of the usual time of an echo at which one is late.
const ECHO_TIMEOUT_FACTOR: u64 = 4;
/// Time beyond the round trip after which an echo is no longer awaited.
const MAX_ECHO_DELAY_US: u64 = 2_000_000;
/// The usual time of an echo moves by one part in this many towards each new one.
const SMOOTHING_DIVISOR: u64 = 8;
/// Number of relays that get a batch in turn. It is then left to its repetition, because it may fail their fee check.
const MAX_ATTEMPT_COUNT: u8 = 3;
/// Delivery delay above which this gateway's own upload counts as full, and the time for which it then does.
const MAX_DELIVERY_DELAY_US: u64 = 350_000;
const FULL_UPLOAD_DURATION_US: u64 = 30_000_000;
/// Time between probes of an excluded relay.
const PROBE_INTERVAL_US: u64 = 5_000_000;

#[derive(Debug)]
struct AwaitedEcho {
    batch: Arc<Batch>,
    relay: NetworkKey,
    /// The time of the request plus the round trip.
    earliest_us: u64,
    /// Number of relays that have got the batch, or `None` if the batch does not depend on this request.
    attempt_count: Option<u8>,
    is_overdue: bool,
    departure: Departure,
    /// The further time that the echo of an oversized batch may take. See [`DeliveryLimit::find_oversized_duration_us`].
    oversized_duration_us: Option<u64>,
}

impl AwaitedEcho {
    /// Returns whether the batch occupies the delivery limit.
    fn is_in_flight(&self) -> bool {
        self.attempt_count.is_some() && self.oversized_duration_us.is_none()
    }

    /// Returns the time from which the timeout counts.
    fn get_due_us(&self) -> u64 {
        self.earliest_us + self.oversized_duration_us.unwrap_or(0).min(MAX_ECHO_DELAY_US)
    }
}

#[derive(Debug, Default)]
pub(super) struct Relays {
    pub(super) limit: DeliveryLimit,
    pub(super) loads: RelayLoads,
    awaited: Vec<AwaitedEcho>,
    /// The batches that wait for `limit` before they are sent again, each with the number of its attempts.
    retries: VecDeque<(Arc<Batch>, u8)>,
    /// The relays whose last echo was late, each with the time of its next probe.
    excluded: BTreeMap<NetworkKey, u64>,
    /// Those of `excluded` whose echo has arrived after all. They are busy, and second copies would load them further.
    busy: BTreeSet<NetworkKey>,
    /// The smoothed time that an echo takes beyond the round trip.
    usual_delay_us: u64,
    /// The time of the last echo that has met the target of `limit`.
    timely_echo_us: u64,
    full_upload_end_us: u64,
}

impl Relays {
    pub(super) fn record_delivery_delay(&mut self, now_us: u64, delay_us: u64) {
        if delay_us > MAX_DELIVERY_DELAY_US {
            self.full_upload_end_us = now_us + FULL_UPLOAD_DURATION_US;
        }
    }

    /// Returns whether the gateway lacks the bandwidth to send a batch to every peer itself.
    pub(super) fn is_upload_full(&self, now_us: u64) -> bool {
        now_us < self.full_upload_end_us
    }

    fn get_timeout_us(&self) -> u64 {
        let min_timeout_us = MIN_ECHO_TIMEOUT_US * (1 + self.busy.len() as u64);
        (ECHO_TIMEOUT_FACTOR * self.usual_delay_us).max(min_timeout_us).min(MAX_ECHO_DELAY_US)
    }

    pub(super) fn get_next_deadline_us(&self) -> Option<u64> {
        let timely = self.awaited.iter().filter(|echo| !echo.is_overdue);
        timely.map(|echo| echo.get_due_us() + self.get_timeout_us()).min()
    }

    /// Returns the time beyond the round trip for which the oldest batch in flight has waited for its echo. It is at most
    /// the time since the last timely echo, because links that are merely full delay only some batches.
    pub(super) fn measure_echo_delay_us(&self, now_us: u64) -> u64 {
        let in_flight = self.awaited.iter().filter(|echo| echo.is_in_flight());
        let age_us = in_flight.map(|echo| now_us.saturating_sub(echo.earliest_us)).max().unwrap_or(0);
        age_us.min(now_us - self.timely_echo_us)
    }

    fn count_in_flight(&self) -> usize {
        self.awaited.iter().filter(|echo| echo.is_in_flight()).map(|echo| echo.batch.get_weight()).sum()
    }

    /// Returns the weight above which a transaction must wait, because another oversized one is on its way.
    pub(super) fn find_max_entry_weight(&self) -> Option<usize> {
        let is_oversized = |echo: &AwaitedEcho| echo.attempt_count.is_some() && !echo.is_in_flight();
        self.awaited.iter().any(is_oversized).then(|| self.limit.get_weight())
    }

    /// Returns the weight of the batches that are on their way to a relay's broadcast.
    pub(super) fn count_undelivered(&self) -> usize {
        self.count_in_flight() + self.retries.iter().map(|(batch, _)| batch.get_weight()).sum::<usize>()
    }

    /// Queues `batch`, which no block has named in time, for another relay.
    pub(super) fn repeat_batch(&mut self, batch: &Arc<Batch>) {
        if self.retries.iter().all(|(queued, _)| queued.get_digest() != batch.get_digest()) {
            self.retries.push_back((batch.clone(), 0));
        }
    }

    pub(super) fn send_batch(&mut self, environment: &mut Environment, batch: &Arc<Batch>, is_deferrable: bool) {
        let now_us = environment.time.monotonic_us;
        self.excluded.retain(|relay, _| environment.find_peer(relay).is_some());
        self.busy.retain(|relay| self.excluded.contains_key(relay));
        self.send_through_relay(environment, batch, 1, is_deferrable);
        if let Some((&relay, probe_us)) = self.excluded.iter_mut().find(|(_, probe_us)| **probe_us <= now_us) {
            *probe_us = now_us + PROBE_INTERVAL_US;
            self.request_relay(environment, batch, relay, None, is_deferrable);
        }
    }

    /// Sends `batch` to a random one of the best relays, or to all peers if no validator is connected.
    fn send_through_relay(
        &mut self,
        environment: &mut Environment,
        batch: &Arc<Batch>,
        attempt_count: u8,
        is_deferrable: bool,
    ) {
        let list_awaited = |relay: NetworkKey| self.awaited.iter().filter(move |echo| echo.relay == relay);
        // A standby validator relays at every load, so that its connections have grown their windows when it gets a seat.
        let mut peers = Vec::from_iter(environment.peers.iter().filter(|peer| environment.is_active_validator(peer)));
        peers.retain(|peer| peer.round_trip_us.is_some());
        if peers.iter().any(|peer| !self.excluded.contains_key(&peer.key)) {
            peers.retain(|peer| !self.excluded.contains_key(&peer.key));
        }
        // A relay is often late because the links of its region are, and then its neighbors are about to be late too.
        let late_echoes =
            self.awaited.iter().filter(|echo| echo.is_overdue && echo.batch.get_digest() == batch.get_digest());
        let late_round_trips_us =
            Vec::from_iter(late_echoes.filter_map(|echo| environment.find_peer(&echo.relay)?.round_trip_us));
        let is_in_other_region = |peer: &&PeerInfo| {
            let round_trip_us = peer.round_trip_us.unwrap_or_default();
            late_round_trips_us.iter().all(|late_us| late_us.abs_diff(round_trip_us) > TOLERANCE_US)
        };
        if peers.iter().any(is_in_other_region) {
            peers.retain(is_in_other_region);
        }
        let count_awaited = |relay: &NetworkKey| list_awaited(*relay).map(|echo| echo.batch.get_weight()).sum();
        self.loads.remove_overloaded(environment, &mut peers, count_awaited);
        let estimate_delay_us = |peer: &PeerInfo| {
            let durations_us = list_awaited(peer.key).map(|it| it.oversized_duration_us.unwrap_or(self.usual_delay_us));
            Some((peer.round_trip_us? / 2 + durations_us.sum::<u64>(), peer.key))
        };
        let mut relays = Vec::from_iter(peers.into_iter().filter_map(estimate_delay_us));
        let max_delay_us = relays.iter().min().map_or(0, |(delay_us, _)| delay_us + TOLERANCE_US);
        relays.retain(|(delay_us, _)| *delay_us <= max_delay_us);
        match relays.choose(&mut environment.random) {
            Some((_, relay)) => self.request_relay(environment, batch, *relay, Some(attempt_count), is_deferrable),
            None => environment.broadcast_batch(batch),
        }
    }

    fn request_relay(
        &mut self,
        environment: &mut Environment,
        batch: &Arc<Batch>,
        relay: NetworkKey,
        attempt_count: Option<u8>,
        is_deferrable: bool,
    ) {
        let round_trip_us = environment.find_peer(&relay).and_then(|peer| peer.round_trip_us).unwrap_or(0);
        let earliest_us = environment.time.monotonic_us + round_trip_us;
        let departure = self.limit.describe_departure(self.count_in_flight());
        self.awaited.push(AwaitedEcho {
            batch: batch.clone(),
            relay,
            earliest_us,
            attempt_count,
            is_overdue: false,
            departure,
            oversized_duration_us: self.limit.find_oversized_duration_us(batch),
        });
        let request = Gossip::RelayRequest(batch.clone());
        let is_marked = is_deferrable
            && environment.find_peer(&relay).is_some_and(|peer| peer.version.decodes_version_6_messages());
        environment.send_message(vec![relay], &if is_marked { Gossip::Deferrable(request.into()) } else { request });
    }

    /// Records that `peer` sent the batch `digest`.
    pub(super) fn record_echo(&mut self, now_us: u64, peer: &NetworkKey, digest: &Hash) {
        let is_match = |echo: &mut AwaitedEcho| echo.relay == *peer && echo.batch.get_digest() == *digest;
        let Some(echo) = self.awaited.extract_if(.., is_match).last() else { return };
        let (delay_us, weight) = (now_us.saturating_sub(echo.earliest_us), echo.batch.get_weight());
        let is_timely = delay_us <= self.limit.get_target_us();
        // An oversized batch is late because of its size, so it can only raise the limit.
        if echo.is_in_flight() || (echo.attempt_count.is_some() && is_timely) {
            self.limit.record_echo(echo.departure, weight, weight + self.count_in_flight(), delay_us);
        } else if echo.is_overdue && echo.oversized_duration_us.is_none() {
            self.limit.record_delay(echo.departure, delay_us);
        }
        if is_timely {
            self.timely_echo_us = now_us;
        }
        let delay_us = now_us.saturating_sub(echo.get_due_us());
        self.retries.retain(|(batch, _)| batch.get_digest() != *digest);
        // The bound keeps one slow relay from raising the timeout for all.
        let sample_us = delay_us.min(self.get_timeout_us());
        self.usual_delay_us = (self.usual_delay_us * (SMOOTHING_DIVISOR - 1) + sample_us) / SMOOTHING_DIVISOR;
        if delay_us <= self.get_timeout_us() {
            self.excluded.remove(peer);
            self.busy.remove(peer);
        } else {
            self.busy.insert(*peer);
        }
    }

    /// Excludes the relays whose echo is overdue, and sends the batches that need another relay as far as the limit allows.
    pub(super) fn send_due(&mut self, environment: &mut Environment, pool: &BatchPool) {
        let (now_us, timeout_us) = (environment.time.monotonic_us, self.get_timeout_us());
        self.awaited.retain_mut(|echo| {
            if echo.get_due_us() + timeout_us <= now_us && !std::mem::replace(&mut echo.is_overdue, true) {
                self.excluded.insert(echo.relay, now_us + PROBE_INTERVAL_US);
                if echo.is_in_flight() {
                    self.limit.record_timeout(echo.batch.get_weight());
                }
                if let Some(attempt_count) = echo.attempt_count.take() {
                    self.retries
                        .extend((attempt_count < MAX_ATTEMPT_COUNT).then(|| (echo.batch.clone(), attempt_count)));
                }
            }
            now_us < echo.get_due_us() + MAX_ECHO_DELAY_US
        });
        while !self.retries.is_empty()
            && self.count_in_flight() < self.limit.get_weight()
            && let Some((batch, attempt_count)) = self.retries.pop_front()
        {
            if pool.is_named(&batch.get_digest()) {
                continue;
            }
            // A relay can send the echo and nothing else, so a repetition must not take the same path again.
            let proposers = if attempt_count == 0 { &environment.next_proposers[..] } else { &[] };
            match proposers.choose(&mut environment.random) {
                Some(&(_, proposer)) => self.request_relay(environment, &batch, proposer, Some(1), false),
                None => self.send_through_relay(environment, &batch, attempt_count + 1, false),
            }
        }
    }
}
