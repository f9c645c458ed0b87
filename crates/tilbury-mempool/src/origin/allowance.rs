//! Which transactions a gateway accepts, and which it refuses with `overloaded`.
//!
//! While the backlog is below its limit, every sender is accepted. Above it, a transaction is accepted if the queued ones of
//! its own [`Rank`] and of the lower ranks of its class take less than half a slot. So a sender can be refused only because
//! of senders that use no more than it does. Within a class, the result is max-min
//! fairness, to within the factor of two between ranks.

use super::Origin;
use super::rank::{MAX_SMALL_USAGE, Rank, RankSet, RankTotals};
use crate::capacity::Capacity;
use crate::environment::Environment;
use crate::pool::BatchPool;

/// Factor by which the queue's limit is higher after verification. A refusal then would waste that work, so it only
/// bounds what concurrent submissions add.
const VERIFIED_LIMIT_FACTOR: usize = 2;
/// The bounds of the time to retry, in percent of a slot. The window opens at least once per slot.
const MIN_RETRY_DELAY_PERCENT: usize = 25;
const MAX_RETRY_DELAY_PERCENT: usize = 400;

/// The room for new transactions.
#[derive(Clone)]
pub(super) struct Allowance {
    /// The weight that the backlog's limit leaves for any sender. It is negative if the backlog exceeds that limit.
    free_weight: isize,
    /// The weights that precede a new transaction.
    preceding_weights: RankTotals,
    /// The limit of their sum, for a rank and the lower ones.
    queue_limit: usize,
    /// The ranks up to this one have [`VERIFIED_LIMIT_FACTOR`] times that limit.
    max_extended_rank: Option<Rank>,
}

impl Allowance {
    /// Takes the room for a transaction with `rank` and `weight`, and returns whether there was any.
    pub(super) fn take_room(&mut self, rank: Rank, weight: usize) -> bool {
        let has_room = self.free_weight > 0 || self.preceding_weights.sum_competitors(rank) < self.get_limit(rank);
        if has_room {
            self.free_weight -= weight as isize;
            self.preceding_weights.0[rank.0] += weight;
        }
        has_room
    }

    /// Counts `unverified_weights` as queued. In an overload, a large submission is not worth its verification if those
    /// that are being verified would fill the queue.
    pub(super) fn add_unverified(&mut self, unverified_weights: &RankTotals) {
        self.preceding_weights.add_totals(unverified_weights);
    }

    /// Raises the queue's limit for transactions whose signatures are verified already.
    pub(super) fn extend_for_verified(&mut self) {
        self.max_extended_rank = Some(Rank::HIGHEST);
    }

    /// Raises it for the small senders of a small submission. Large submissions stop at the lower limit, so a flood of
    /// them leaves room even to a sender of its own rank.
    pub(super) fn extend_for_small_submission(&mut self) {
        self.max_extended_rank = Some(Rank::from_usage(MAX_SMALL_USAGE));
    }

    fn get_limit(&self, rank: Rank) -> usize {
        self.queue_limit * if Some(rank) <= self.max_extended_rank { VERIFIED_LIMIT_FACTOR } else { 1 }
    }

    fn find_admitted_ranks(&self) -> RankSet {
        if self.free_weight > 0 {
            RankSet::ALL
        } else {
            self.preceding_weights.find_ranks_below(|rank| self.get_limit(rank))
        }
    }
}

impl Origin {
    pub(super) fn measure_allowance(
        &mut self,
        environment: &Environment,
        pool: &BatchPool,
        capacity: &Capacity,
    ) -> Allowance {
        let occupancy = self.measure_occupancy(environment, pool);
        let delivery_limit = &self.unsettled.relays.limit;
        // A block opens the windows of all gateways at once, and each sees the others' batches only later. With half of
        // their shares, all their queues together are no more than the excess that the window allows.
        let half_share = self.window.compute_half_share(environment, capacity, delivery_limit);
        // One large transaction can occupy full links for a whole slot, in which the gateway then sends nothing.
        let queue_limit = half_share.max(self.window.measure_link_weight(environment, delivery_limit).unwrap_or(0));
        Allowance {
            free_weight: self.window.compute_admissible_weight(environment, capacity, delivery_limit, occupancy),
            preceding_weights: *self.queue.get_weights(),
            queue_limit,
            max_extended_rank: None,
        }
    }

    /// Tells the [`super::AdmissionGate`] what [`Self::submit_entries`] would admit now.
    pub(super) fn publish_allowance(&mut self, environment: &Environment, pool: &BatchPool, capacity: &Capacity) {
        // With nothing in the queue or on its way there, no rank is refused, and the backlog need not be counted.
        let (admitted_ranks, queue_percent) = if self.queue.is_empty() && self.submissions.is_empty() {
            ([RankSet::ALL; 2], 0)
        } else {
            let mut allowance = self.measure_allowance(environment, pool, capacity);
            let mut small_allowance = allowance.clone();
            small_allowance.extend_for_small_submission();
            let small_ranks = small_allowance.find_admitted_ranks();
            allowance.add_unverified(&self.submissions.unverified_weights);
            let queue_percent = 100 * self.queue.get_total_weight() / allowance.queue_limit;
            ([allowance.find_admitted_ranks(), small_ranks], queue_percent)
        };
        if admitted_ranks[0] != RankSet::ALL {
            self.gate.record_refusal();
        }
        let delay_percent = queue_percent.clamp(MIN_RETRY_DELAY_PERCENT, MAX_RETRY_DELAY_PERCENT) as u64;
        self.gate.publish_state(admitted_ranks, 10 * delay_percent * environment.get_parameters().slot_duration_ms);
    }
}
