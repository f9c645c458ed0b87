//! A clock that stops during the rounds that a Byzantine or impaired proposer can delay.

use std::collections::BTreeSet;

use tilbury_consensus::{RoundId, Status, build_fallback_order, rank_seats};
use tilbury_types::SeatIndex;

use super::final_chain::FinalChain;
use crate::cluster::Cluster;
use crate::keys::ValidatorMask;

#[derive(Default)]
pub(super) struct HonestClock {
    fallback_rounds: BTreeSet<RoundId>,
    /// The true time of each call of [`Self::advance_time`], with this clock's time.
    readings_ms: Vec<(u64, u64)>,
}

impl HonestClock {
    pub(super) fn record_status(&mut self, previous: &Status, status: &Status) {
        let has_entered_fallback = status.counters.fallback_round_count > previous.counters.fallback_round_count;
        if has_entered_fallback && status.round.term == previous.round.term {
            self.fallback_rounds.insert(status.round);
        }
    }

    /// Counts the time since the previous call, if the first audible seat of the highest round is `up`.
    ///
    /// It never counts a transition term, whose validators vote only for decided blocks.
    pub(super) fn advance_time(
        &mut self,
        cluster: &Cluster<'_>,
        chain: &FinalChain,
        up: ValidatorMask,
        disturbing: ValidatorMask,
    ) {
        let (now_ms, parameters, height) = (cluster.get_now_ms(), &chain.store.parameters, chain.get_tip().height);
        let highest_round = up.iter().filter_map(|node| Some(cluster.find_process(node)?.status.round)).max();
        let is_running = highest_round.filter(|id| id.term <= parameters.get_elected_term(height)).is_some_and(|id| {
            // Nodes that have seen different decisions can use different orders in one round.
            [false, self.fallback_rounds.contains(&id)].into_iter().all(|is_fallback| {
                find_first_proposer(chain, id, is_fallback, up.union(disturbing)).is_some_and(|it| up.contains(it))
            })
        });
        let is_running = is_running && !chain.is_transition_term(parameters.get_open_term(height));
        let (previous_ms, honest_ms) = self.readings_ms.last().copied().unwrap_or((now_ms, 0));
        self.readings_ms.push((now_ms, honest_ms + u64::from(is_running) * (now_ms - previous_ms)));
    }

    /// Returns the time on this clock since the true time `start_ms`.
    pub(super) fn get_elapsed_ms(&self, start_ms: u64) -> u64 {
        let readings_ms = &self.readings_ms[self.readings_ms.partition_point(|(true_ms, _)| *true_ms < start_ms)..];
        readings_ms.first().zip(readings_ms.last()).map_or(0, |(first, last)| last.1 - first.1)
    }
}

fn find_first_proposer(chain: &FinalChain, id: RoundId, is_fallback: bool, audible: ValidatorMask) -> Option<usize> {
    let validators = &chain.get_set(id.term).validators;
    let order = is_fallback.then(|| build_fallback_order(&chain.chain_id, id.term, validators.len()));
    let to_seat = |index: SeatIndex| order.as_ref().map_or(index, |order| order[usize::from(index.0)]);
    let seats = rank_seats(id.round, validators.len()).map(to_seat);
    seats.map(|seat| validators[usize::from(seat.0)]).find(|validator| audible.contains(*validator))
}
