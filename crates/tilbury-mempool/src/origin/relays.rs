//! Sends large batches through a nearby validator, which spreads the upload of a busy gateway.
//!
//! No batch depends on one peer. The relay's broadcast includes the origin, and if that echo is late, the origin uses
//! another relay. Only a timely echo of a probe readmits the first. A probe is a batch that another relay gets too.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::seq::IndexedRandom;
use tilbury_types::{Batch, Hash, NetworkKey};

use crate::environment::Environment;
use crate::gossip::Gossip;

/// Round trip by which a relay may be more distant than the nearest eighth of the validators.
const ROUND_TRIP_TOLERANCE_US: u64 = 20_000;
/// Time beyond the round trip within which the echo must arrive.
const ECHO_TIMEOUT_US: u64 = 100_000;
/// Time between probes of an excluded relay.
const PROBE_INTERVAL_US: u64 = 5_000_000;

#[derive(Debug)]
struct AwaitedEcho {
    batch: Arc<Batch>,
    relay: NetworkKey,
    deadline_us: u64,
    /// Whether no other peer has been given the batch.
    is_only_path: bool,
}

#[derive(Debug, Default)]
pub(super) struct Relays {
    awaited: Vec<AwaitedEcho>,
    /// The relays whose last echo was late, each with the time of its next probe.
    excluded: BTreeMap<NetworkKey, u64>,
}

impl Relays {
    pub(super) fn get_next_deadline_us(&self) -> Option<u64> {
        self.awaited.iter().map(|echo| echo.deadline_us).min()
    }

    pub(super) fn send_batch(&mut self, environment: &mut Environment, batch: &Arc<Batch>) {
        let now_us = environment.time.monotonic_us;
        self.excluded.retain(|relay, _| environment.find_peer(relay).is_some());
        self.send_through_relay(environment, batch, true);
        if let Some((&relay, probe_us)) = self.excluded.iter_mut().find(|(_, probe_us)| **probe_us <= now_us) {
            *probe_us = now_us + PROBE_INTERVAL_US;
            self.request_relay(environment, batch, relay, false);
        }
    }

    /// Sends `batch` to a random one of the nearest seats that are not excluded, or to all peers if there is none.
    fn send_through_relay(&mut self, environment: &mut Environment, batch: &Arc<Batch>, is_only_path: bool) {
        let admitted =
            environment.peers.iter().filter(|peer| peer.is_seated() && !self.excluded.contains_key(&peer.key));
        let mut relays: Vec<_> = admitted.filter_map(|peer| Some((peer.round_trip_us?, peer.key))).collect();
        relays.sort_unstable();
        let max_round_trip_us = relays.get(relays.len() / 8).map_or(0, |relay| relay.0 + ROUND_TRIP_TOLERANCE_US);
        relays.retain(|relay| relay.0 <= max_round_trip_us);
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
        let deadline_us = environment.time.monotonic_us + round_trip_us + ECHO_TIMEOUT_US;
        self.awaited.push(AwaitedEcho { batch: batch.clone(), relay, deadline_us, is_only_path });
        environment.send_message(vec![relay], &Gossip::RelayRequest(batch.clone()));
    }

    /// Records that `peer` sent the batch `digest`.
    pub(super) fn record_echo(&mut self, peer: &NetworkKey, digest: &Hash) {
        let is_match = |echo: &mut AwaitedEcho| echo.relay == *peer && echo.batch.get_digest() == *digest;
        if self.awaited.extract_if(.., is_match).count() > 0 {
            self.excluded.remove(peer);
        }
    }

    /// Excludes the relays whose echo is overdue, and gives each of their batches one more path.
    pub(super) fn handle_timeouts(&mut self, environment: &mut Environment) {
        let now_us = environment.time.monotonic_us;
        let overdue: Vec<_> = self.awaited.extract_if(.., |echo| echo.deadline_us <= now_us).collect();
        self.excluded.extend(overdue.iter().map(|echo| (echo.relay, now_us + PROBE_INTERVAL_US)));
        for echo in overdue.into_iter().filter(|echo| echo.is_only_path) {
            self.send_through_relay(environment, &echo.batch, false);
        }
    }
}
