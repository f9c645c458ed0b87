//! Decides between which states a node writes deltas. A restart executes only the blocks after the last one.
//!
//! Each delta continues the previous one or a snapshot. While a large snapshot is being written, the previous snapshot and the
//! deltas must still lead to a recent state. So a node that writes deltas also ends one at each snapshot's height.

use std::collections::VecDeque;

/// Growth of the log that causes a delta. It is about 100,000 transfers.
const DELTA_GROWTH_BYTES: u64 = 16 << 20;
/// The number of deltas per snapshot interval is at most this. A restart reads a part of each for every shard.
const MAX_DELTA_COUNT: u64 = 64;
/// It is at least this while the blocks have transactions.
const MIN_DELTA_COUNT: u64 = 4;

/// A state that a restart can load, and the final blocks since.
#[derive(Clone, Debug)]
pub(crate) struct DeltaBase<S> {
    state: S,
    block_count: u64,
    pub(crate) log_growth_bytes: u64,
}

impl<S> DeltaBase<S> {
    pub(crate) fn new(state: S) -> Self {
        Self { state, block_count: 0, log_growth_bytes: 0 }
    }

    pub(crate) fn record_block(&mut self, size: u64) {
        self.block_count += 1;
        self.log_growth_bytes += size;
    }
}

/// `S` is the state at one height.
pub(crate) struct DeltaSchedule<S> {
    interval_blocks: u64,
    /// `None` until the next snapshot.
    base: Option<DeltaBase<S>>,
    has_delta_since_snapshot: bool,
    /// The two states of each delta whose write has not started.
    waiting_deltas: VecDeque<(S, S)>,
    is_writing: bool,
}

impl<S: Clone> DeltaSchedule<S> {
    pub(crate) fn new(interval_blocks: u64, base: Option<DeltaBase<S>>) -> Self {
        let waiting_deltas = VecDeque::new();
        Self { interval_blocks, base, has_delta_since_snapshot: false, waiting_deltas, is_writing: false }
    }

    /// Records the next final block, which adds `size` bytes to the log. `take_state` returns the state at its height.
    pub(crate) fn record_block(&mut self, size: u64, is_snapshot: bool, take_state: impl FnOnce() -> Option<S>) {
        let is_due = self.base.as_mut().is_some_and(|base| {
            base.record_block(size);
            let delta_count =
                if base.log_growth_bytes >= DELTA_GROWTH_BYTES { MAX_DELTA_COUNT } else { MIN_DELTA_COUNT };
            let is_old = base.log_growth_bytes > 0 && base.block_count >= self.interval_blocks.div_ceil(delta_count);
            self.waiting_deltas.is_empty()
                && if is_snapshot { self.has_delta_since_snapshot } else { is_old && !self.is_writing }
        });
        if is_due || is_snapshot {
            let state = take_state();
            let previous = std::mem::replace(&mut self.base, state.clone().map(DeltaBase::new));
            self.waiting_deltas.extend(previous.map(|base| base.state).zip(state).filter(|_| is_due));
            self.has_delta_since_snapshot = !is_snapshot;
        }
    }

    /// Returns the two states of the delta to write now. If there is one, [`Self::end_write`] must follow.
    pub(crate) fn start_write(&mut self) -> Option<(S, S)> {
        self.waiting_deltas.pop_front_if(|_| !self.is_writing).inspect(|_| self.is_writing = true)
    }

    pub(crate) fn end_write(&mut self) {
        self.is_writing = false;
    }

    /// Drops every state of the current ledger, and continues from the stored `state` of another.
    pub(crate) fn restart_from(&mut self, state: Option<S>) {
        *self = Self { is_writing: self.is_writing, ..Self::new(self.interval_blocks, state.map(DeltaBase::new)) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the deltas of blocks of `block_size` from the snapshot at height 1,000 to height 2,300.
    fn list_deltas(block_size: u64) -> Vec<(u64, u64)> {
        let mut schedule = DeltaSchedule::new(1000, None);
        let finalize_block = |height: u64| {
            schedule.record_block(block_size, height.is_multiple_of(1000), || Some(height));
            schedule.start_write().inspect(|_| schedule.end_write())
        };
        (1..=2300).filter_map(finalize_block).collect()
    }

    #[test]
    fn idle_chain_has_no_deltas_and_a_quiet_one_has_few() {
        assert_eq!(list_deltas(0), []);
        assert_eq!(list_deltas(200), [(1000, 1250), (1250, 1500), (1500, 1750), (1750, 2000), (2000, 2250)]);
    }

    #[test]
    fn deltas_of_a_busy_chain_connect_both_snapshots_to_a_recent_state() {
        let deltas = list_deltas(3 << 20);
        assert!(deltas.array_windows().all(|[first, second]| first.1 == second.0 && second.1 - second.0 <= 16));
        assert_eq!((deltas[0], deltas[62], deltas[deltas.len() - 1]), ((1000, 1016), (1992, 2000), (2272, 2288)));
    }

    #[test]
    fn slow_write_makes_the_next_delta_longer() {
        let mut schedule = DeltaSchedule::new(1000, Some(DeltaBase::new(0)));
        let finalize_block = |schedule: &mut DeltaSchedule<_>, height| {
            schedule.record_block(3 << 20, false, || Some(height));
            schedule.start_write()
        };
        assert_eq!(Vec::from_iter((1..100).filter_map(|height| finalize_block(&mut schedule, height))), [(0, 16)]);
        schedule.end_write();
        assert_eq!(finalize_block(&mut schedule, 100), Some((16, 100)));
    }
}
