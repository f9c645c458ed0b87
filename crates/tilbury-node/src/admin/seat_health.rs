//! Joins what consensus, the network and the ledger know about each seat.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use metrics::{describe_gauge, gauge};
use metrics_exporter_prometheus::PrometheusBuilder;
use tilbury_api::{SeatHealth, SeatProblem};
use tilbury_consensus::SeatStatus;
use tilbury_types::BlsPublicKey;

use crate::NodeHandle;

/// Number of blocks without a seat's vote above which it has [`SeatProblem::MissingVotes`].
const MAX_VOTE_AGE: u64 = 8;
/// Clock error above which a seat has [`SeatProblem::WrongClock`], apart from the error of the measurement.
const MAX_CLOCK_OFFSET_MS: u64 = 100;
/// Time for which a seat keeps [`SeatProblem::Late`] after consensus last found it late.
const LATENESS_HOLD_TIME: Duration = Duration::from_secs(10);

/// When each seat was last late. Consensus forgets that within a slot, and a slow disk shows only while a round
/// advances, so a single sample misses a seat that delays every block.
#[derive(Default)]
pub(crate) struct LatenessHistory(HashMap<BlsPublicKey, Instant>);

impl LatenessHistory {
    /// Records a slow write. Consensus does not find a seat late while the rounds wait for its disk.
    pub(crate) fn record_late_seat(&mut self, vote_key: BlsPublicKey, now: Instant) {
        self.0.insert(vote_key, now);
    }

    /// Records a sample of `seats` at the time `now`.
    pub(crate) fn record_sample(&mut self, seats: &[SeatStatus], now: Instant) {
        self.0.retain(|_, late_time| now - *late_time < LATENESS_HOLD_TIME);
        let late_seats = seats.iter().filter(|seat| seat.peer.as_ref().is_some_and(|peer| peer.is_late));
        self.0.extend(late_seats.map(|seat| (seat.vote_key, now)));
    }
}

/// Returns the seats of the open term, or none while the node is loading.
pub(crate) fn list_seat_health(node: &NodeHandle) -> Vec<SeatHealth> {
    let Some(staking) = node.get_staking_view() else { return Vec::new() };
    let (seats, own_key) = (node.view.seats.lock().clone(), node.view.status.borrow().vote_key);
    let peers: HashMap<_, _> = node.network.list_peer_states().into_iter().map(|state| (state.peer, state)).collect();
    let find_peer = |seat: &SeatStatus| peers.get(&seat.peer.as_ref()?.network_key);
    let is_own = |seat: &SeatStatus| Some(seat.vote_key) == own_key;
    let get_offset_ms = |seat: &SeatStatus| if is_own(seat) { Some(0) } else { find_peer(seat)?.clock_offset_ms };
    let mut offsets_ms = Vec::from_iter(seats.iter().filter_map(get_offset_ms));
    offsets_ms.sort_unstable();
    let median_offset_ms = offsets_ms.get(offsets_ms.len() / 2).copied().unwrap_or(0);
    // A seat's votes can be missing only from its term's start, and from when this process began to follow the chain.
    let latest_vote_height = seats.iter().filter_map(|seat| seat.last_recorded_vote_height).max().unwrap_or_default();
    let term_length = latest_vote_height.0.saturating_sub(node.view.genesis.parameters.get_root_height(staking.term).0);
    let observed_length = term_length.min(node.view.chain_monitor.lock().final_block_count);
    let describe_seat = |seat: &SeatStatus| {
        // At a handoff, consensus and the ledger can be one term apart for a moment.
        staking.validator_set.get(usize::from(seat.seat.0)).filter(|it| it.vote_key == seat.vote_key)?;
        let candidate = staking.candidates.iter().find(|candidate| candidate.seat == Some(seat.seat))?;
        let peer = find_peer(seat);
        let round_trip_ms = peer.and_then(|peer| peer.round_trip).map(|it| it.as_millis() as u64);
        let clock_offset_ms = get_offset_ms(seat).map(|offset_ms| offset_ms.saturating_sub(median_offset_ms));
        let vote_age =
            (latest_vote_height.0 - seat.last_recorded_vote_height.unwrap_or_default().0).min(observed_length);
        let is_connected = is_own(seat) || peer.is_some();
        let has_problem = |problem: &SeatProblem| match problem {
            SeatProblem::Disconnected => !is_connected,
            SeatProblem::Silent => is_connected && seat.is_silent,
            SeatProblem::Yielding => seat.is_yielding,
            SeatProblem::Late => is_connected && node.view.lateness.lock().0.contains_key(&seat.vote_key),
            SeatProblem::MissingVotes => vote_age > MAX_VOTE_AGE,
            SeatProblem::WrongClock => {
                clock_offset_ms.unwrap_or(0).unsigned_abs() > MAX_CLOCK_OFFSET_MS + round_trip_ms.unwrap_or(0) / 2
            }
        };
        let own_version = is_own(seat).then(|| env!("CARGO_PKG_VERSION").into());
        Some(SeatHealth {
            seat: seat.seat,
            owner: candidate.owner,
            address: candidate.endpoint.address.clone(),
            version: own_version.or(peer.map(|peer| peer.version.clone())),
            round_trip_ms,
            clock_offset_ms,
            last_recorded_vote_height: seat.last_recorded_vote_height,
            problems: SeatProblem::ALL.into_iter().filter(has_problem).collect(),
        })
    };
    seats.iter().filter_map(describe_seat).collect()
}

/// Returns the metrics of `seats` in the Prometheus text format. A new recorder forgets the seats of earlier terms.
pub(crate) fn render_seat_metrics(seats: &[SeatHealth]) -> String {
    let recorder = PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, || {
        describe_gauge!("tilbury_seat_info", "1 for each seat, with the address and the version of its node.");
        describe_gauge!("tilbury_seat_problem", "1 if this node sees the problem with the seat.");
        describe_gauge!("tilbury_seat_round_trip_seconds", "The round trip from this node to the seat.");
        describe_gauge!("tilbury_seat_clock_offset_seconds", "The seat's clock minus the seats' median.");
        describe_gauge!("tilbury_seat_last_recorded_vote_height", "Target of the seat's latest vote in a final block.");
        seats.iter().for_each(record_seat);
    });
    recorder.handle().render()
}

fn record_seat(health: &SeatHealth) {
    let labels = [("seat", health.seat.to_string()), ("owner", health.owner.to_string())];
    let add_labels = |further: &[(&'static str, String)]| [&labels, further].concat();
    let info = [("address", health.address.clone()), ("version", health.version.clone().unwrap_or_default())];
    gauge!("tilbury_seat_info", &add_labels(&info)).set(1);
    for problem in SeatProblem::ALL {
        gauge!("tilbury_seat_problem", &add_labels(&[("problem", problem.to_string())]))
            .set(u8::from(health.problems.contains(&problem)));
    }
    for (name, value) in [
        ("tilbury_seat_round_trip_seconds", health.round_trip_ms.map(|it| it as f64 / 1000.0)),
        ("tilbury_seat_clock_offset_seconds", health.clock_offset_ms.map(|it| it as f64 / 1000.0)),
        ("tilbury_seat_last_recorded_vote_height", health.last_recorded_vote_height.map(|it| it.0 as f64)),
    ] {
        value.into_iter().for_each(|value| gauge!(name, &labels).set(value));
    }
}

#[cfg(test)]
mod tests {
    use tilbury_consensus::SeatPeer;
    use tilbury_types::{BlsSecretKey, Ed25519SecretKey, Height, SeatIndex};

    use super::*;

    #[test]
    fn seat_stays_late_between_its_late_samples() {
        let (mut history, start_time) = (LatenessHistory::default(), Instant::now());
        let vote_key = BlsSecretKey::from_seed([1; 32]).get_public_key();
        let network_key = Ed25519SecretKey::from_seed([1; 32]).get_network_key();
        for (time_s, is_late, is_held) in
            [(0, false, false), (1, true, true), (7, true, true), (16, false, true), (17, false, false)]
        {
            let peer = Some(SeatPeer {
                network_key,
                status_age_ms: 0,
                status_delay_ms: 0,
                execution_ms: 0,
                finalized_height: Height(0),
                is_late,
            });
            let seat = SeatStatus {
                seat: SeatIndex(0),
                vote_key,
                peer,
                is_silent: false,
                is_yielding: false,
                last_recorded_vote_height: None,
            };
            history.record_sample(&[seat], start_time + Duration::from_secs(time_s));
            assert_eq!(history.0.contains_key(&vote_key), is_held, "after {time_s} s");
        }
    }
}
