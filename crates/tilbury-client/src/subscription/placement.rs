//! Which gateway the active connection uses beside the standing one (`journal/failure-domains.md`).
//!
//! The two should not be late together. So the active one uses a timely gateway in another failure domain, and moves
//! when a better one exists. Everything that guides it is a gateway's claim, which is why the standing one never follows.

use std::task::{Context, Poll};
use std::time::Duration;

use tilbury_types::ChainParameters;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use super::failback::Failback;
use crate::GatewayError;
use crate::gateway::{DomainOverlap, GatewayPool};
use crate::timeouts::{LATENESS_DURATION, PLACEMENT_INTERVAL};

/// A smaller gain in the handshake time, which is four to six one-way delays, does not repay a move and its audit.
const MIN_HANDSHAKE_GAIN: Duration = Duration::from_millis(80);

/// How well a gateway suits the active connection. The lowest is the best, and the fields are in order of importance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    has_standing_connection: bool,
    is_unusable: bool,
    overlap: DomainOverlap,
    is_fallback: bool,
}

/// What the subscription has seen of one gateway.
struct GatewayRecord {
    failback: Failback,
    /// The time until which the gateway is avoided, because it was late or has failed.
    avoided_until_time: Option<Instant>,
}

pub(super) struct Placement {
    pool: GatewayPool,
    parameters: ChainParameters,
    preferred_index: usize,
    records: Vec<GatewayRecord>,
    /// It starts at the first poll, because a subscription can be created outside a runtime.
    reviews: Option<Interval>,
}

impl Placement {
    pub(super) fn new(pool: GatewayPool, parameters: ChainParameters, preferred_index: usize) -> Self {
        let create_record = |_| GatewayRecord { failback: Failback::new(Duration::ZERO), avoided_until_time: None };
        let records = Vec::from_iter(pool.get_gateways().iter().map(create_record));
        Self { preferred_index: preferred_index % records.len(), pool, parameters, records, reviews: None }
    }

    /// Records that a connection to the gateway at `index` has failed. Its feed can still look healthy.
    pub(super) fn record_failure(&mut self, index: usize, error: &GatewayError) {
        let record = &mut self.records[index];
        record.failback.record_failure(error);
        record.avoid_gateway(record.failback.get_delay());
    }

    /// Returns the gateway for a new connection beside the one at `standing_index`.
    pub(super) fn choose_gateway(&mut self, standing_index: usize) -> usize {
        let ranks = self.rank_gateways(standing_index);
        self.find_best_index(&ranks)
    }

    /// Is ready with a gateway that suits the connection better than the one at `active_index`.
    pub(super) fn poll_better_gateway(
        &mut self,
        context: &mut Context<'_>,
        active_index: usize,
        standing_index: usize,
    ) -> Poll<usize> {
        while self.reviews.get_or_insert_with(start_reviews).poll_tick(context).is_ready() {
            let ranks = self.rank_gateways(standing_index);
            let index = self.find_best_index(&ranks);
            let is_better = ranks[index] < ranks[active_index] || self.is_much_nearer(index, active_index);
            if is_better && !ranks[index].is_unusable {
                self.records[index].failback.record_return();
                return Poll::Ready(index);
            }
        }
        Poll::Pending
    }

    fn is_much_nearer(&self, index: usize, other_index: usize) -> bool {
        let [time, other_time] = [index, other_index].map(|index| self.pool.get_gateway(index).get_handshake_time());
        time.zip(other_time).is_some_and(|(time, other_time)| time + MIN_HANDSHAKE_GAIN < other_time)
    }

    fn rank_gateways(&mut self, standing_index: usize) -> Vec<Rank> {
        let mut ranks = Vec::new();
        for (index, is_timely) in self.pool.list_feed_timeliness(&self.parameters).into_iter().enumerate() {
            let record = &mut self.records[index];
            if is_timely == Some(false) {
                record.avoid_gateway(LATENESS_DURATION);
            }
            let is_avoided = record.avoided_until_time.is_some_and(|time| Instant::now() < time);
            // Only a request marks a gateway as available again, so a timely feed is the newer evidence.
            let is_available = is_timely.unwrap_or_else(|| self.pool.is_available(index));
            ranks.push(Rank {
                has_standing_connection: index == standing_index,
                is_unusable: is_avoided || !is_available || self.pool.was_late(index),
                overlap: self.pool.compare_domains(index, standing_index),
                is_fallback: index != self.preferred_index,
            });
        }
        ranks
    }

    /// Returns the nearest gateway of the best rank. One of unknown distance comes first, so that it is measured.
    fn find_best_index(&self, ranks: &[Rank]) -> usize {
        let indices = (0..ranks.len()).map(|offset| (self.preferred_index + offset) % ranks.len());
        let get_key = |index: &usize| (ranks[*index], self.pool.get_gateway(*index).get_handshake_time());
        indices.min_by_key(get_key).expect("a pool has a gateway")
    }
}

impl GatewayRecord {
    fn avoid_gateway(&mut self, duration: Duration) {
        self.avoided_until_time = self.avoided_until_time.max(Some(Instant::now() + duration));
    }
}

/// The random phase spreads the moves of a gateway's clients.
fn start_reviews() -> Interval {
    let mut reviews = interval_at(Instant::now() + PLACEMENT_INTERVAL.mul_f64(rand::random()), PLACEMENT_INTERVAL);
    reviews.set_missed_tick_behavior(MissedTickBehavior::Skip);
    reviews
}
