//! Sends large batches through nearby validators, which spreads the upload of a busy gateway.
//!
//! No batch depends on one peer. The relay's broadcast includes the origin, and if that echo is late, the origin uses
//! another relay. Only a timely echo of a probe readmits the first. A probe is a batch that another relay gets too.
//!
//! Under a high load every echo takes long, and second copies would only add to it. So "late" is relative to the usual
//! time of an echo, and a batch goes to the relay that should finish it first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::seq::IndexedRandom;
use tilbury_fetch::PeerInfo;
use tilbury_types::{Batch, Hash, NetworkKey};

use crate::environment::Environment;
use crate::gossip::Gossip;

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
/// Number of echoes, each awaited for that long beyond the round trip, from which the relays' uploads count as full.
const MIN_CONGESTED_ECHO_COUNT: usize = 4;
const CONGESTED_DELAY_US: u64 = 300_000;
/// The same as a number of signatures, while small batches go to relays too.
const MIN_CONGESTED_SIGNATURE_COUNT: usize = 512;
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
    /// Whether no other peer has been given the batch.
    is_only_path: bool,
    is_overdue: bool,
}

#[derive(Debug, Default)]
pub(super) struct Relays {
    awaited: Vec<AwaitedEcho>,
    /// The relays whose last echo was late, each with the time of its next probe.
    excluded: BTreeMap<NetworkKey, u64>,
    /// Those of `excluded` whose echo has arrived after all. They are busy, and second copies would load them further.
    busy: BTreeSet<NetworkKey>,
    /// The smoothed time that an echo takes beyond the round trip.
    usual_delay_us: u64,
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
        timely.map(|echo| echo.earliest_us + self.get_timeout_us()).min()
    }

    /// Returns whether the relays fall behind. Those that are slower than the others count only if the upload is
    /// full too, and a load explains their delay.
    pub(super) fn is_congested(&self, now_us: u64) -> bool {
        let slow_echoes = self.awaited.iter().filter(|echo| echo.earliest_us + CONGESTED_DELAY_US <= now_us);
        match self.is_upload_full(now_us) {
            true => slow_echoes.map(|echo| echo.batch.get_weight()).sum::<usize>() >= MIN_CONGESTED_SIGNATURE_COUNT,
            false => slow_echoes.filter(|echo| !echo.is_overdue).count() >= MIN_CONGESTED_ECHO_COUNT,
        }
    }

    pub(super) fn send_batch(&mut self, environment: &mut Environment, batch: &Arc<Batch>) {
        let now_us = environment.time.monotonic_us;
        self.excluded.retain(|relay, _| environment.find_peer(relay).is_some());
        self.busy.retain(|relay| self.excluded.contains_key(relay));
        self.send_through_relay(environment, batch, true);
        if let Some((&relay, probe_us)) = self.excluded.iter_mut().find(|(_, probe_us)| **probe_us <= now_us) {
            *probe_us = now_us + PROBE_INTERVAL_US;
            self.request_relay(environment, batch, relay, false);
        }
    }

    /// Sends `batch` to a random one of the best seats that are not excluded, or to all peers if there is none.
    fn send_through_relay(&mut self, environment: &mut Environment, batch: &Arc<Batch>, is_only_path: bool) {
        let estimate_delay_us = |peer: &PeerInfo| {
            let awaited_count = self.awaited.iter().filter(|echo| echo.relay == peer.key).count() as u64;
            Some((peer.round_trip_us? / 2 + awaited_count * self.usual_delay_us, peer.key))
        };
        let admitted =
            environment.peers.iter().filter(|peer| peer.is_seated() && !self.excluded.contains_key(&peer.key));
        let mut relays: Vec<_> = admitted.filter_map(estimate_delay_us).collect();
        let max_delay_us = relays.iter().min().map_or(0, |(delay_us, _)| delay_us + TOLERANCE_US);
        relays.retain(|(delay_us, _)| *delay_us <= max_delay_us);
        match relays.choose(&mut environment.random) {
            Some((_, relay)) => self.request_relay(environment, batch, *relay, is_only_path),
            None => environment.broadcast_batch(batch),
        }
    }

    fn request_relay(
        &mut self,
        environment: &mut Environment,
        batch: &Arc<Batch>,
        relay: NetworkKey,
        is_only_path: bool,
    ) {
        let round_trip_us = environment.find_peer(&relay).and_then(|peer| peer.round_trip_us).unwrap_or(0);
        let earliest_us = environment.time.monotonic_us + round_trip_us;
        self.awaited.push(AwaitedEcho { batch: batch.clone(), relay, earliest_us, is_only_path, is_overdue: false });
        environment.send_message(vec![relay], &Gossip::RelayRequest(batch.clone()));
    }

    /// Records that `peer` sent the batch `digest`.
    pub(super) fn record_echo(&mut self, now_us: u64, peer: &NetworkKey, digest: &Hash) {
        let is_match = |echo: &mut AwaitedEcho| echo.relay == *peer && echo.batch.get_digest() == *digest;
        let Some(echo) = self.awaited.extract_if(.., is_match).last() else { return };
        let delay_us = now_us.saturating_sub(echo.earliest_us);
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

    /// Excludes the relays whose echo is overdue, and gives each of their batches one more path.
    pub(super) fn handle_timeouts(&mut self, environment: &mut Environment) {
        let (now_us, timeout_us, mut repeated) = (environment.time.monotonic_us, self.get_timeout_us(), Vec::new());
        self.awaited.retain_mut(|echo| {
            if echo.earliest_us + timeout_us <= now_us && !std::mem::replace(&mut echo.is_overdue, true) {
                self.excluded.insert(echo.relay, now_us + PROBE_INTERVAL_US);
                repeated.extend(echo.is_only_path.then(|| echo.batch.clone()));
            }
            now_us < echo.earliest_us + MAX_ECHO_DELAY_US
        });
        repeated.iter().for_each(|batch| self.send_through_relay(environment, batch, false));
    }
}
