//! The transmissions that wait for a UDP socket, of all peers. Each path's token bucket bounds its share.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::send_queue::wait_for_change;

/// An entry of a [`DatagramQueue`].
pub(crate) trait Scheduled {
    fn get_release_time(&self) -> Instant;
    fn is_low_priority(&self) -> bool;
}

/// Transmissions by release time and sequence number.
type Lane<T> = BTreeMap<(Instant, u64), T>;

#[derive(Debug)]
struct State<T> {
    /// Those of high and of low priority.
    lanes: [Lane<T>; 2],
    last_sequence: u64,
}

#[derive(Debug)]
pub(crate) struct DatagramQueue<T> {
    state: Mutex<State<T>>,
    changed: Notify,
}

impl<T> Default for DatagramQueue<T> {
    fn default() -> Self {
        Self { state: Mutex::new(State { lanes: Default::default(), last_sequence: 0 }), changed: Notify::new() }
    }
}

fn pop_first_released<T>(lane: &mut Lane<T>, now: Instant) -> Option<T> {
    Some(lane.first_entry().filter(|entry| entry.key().0 <= now)?.remove())
}

impl<T: Scheduled> DatagramQueue<T> {
    pub(crate) fn push_transmissions(&self, transmissions: Vec<T>) {
        if transmissions.is_empty() {
            return;
        }
        let mut state = self.state.lock();
        for transmission in transmissions {
            state.last_sequence += 1;
            let key = (transmission.get_release_time(), state.last_sequence);
            state.lanes[usize::from(transmission.is_low_priority())].insert(key, transmission);
        }
        drop(state);
        self.changed.notify_one();
    }

    /// Waits for a released transmission, and returns the first one of the highest priority.
    pub(crate) async fn pop_released(&self) -> T {
        loop {
            let now = Instant::now();
            if let Some(first) = self.state.lock().lanes.iter_mut().find_map(|lane| pop_first_released(lane, now)) {
                return first;
            }
            wait_for_change(&self.changed, self.get_next_write_time()).await;
        }
    }

    /// Waits for released transmissions. Returns all of high priority, or else one of low priority.
    pub(crate) async fn pop_released_group(&self) -> Vec<T> {
        let mut group = vec![self.pop_released().await];
        if !group[0].is_low_priority() {
            let (mut state, now) = (self.state.lock(), Instant::now());
            group.extend(std::iter::from_fn(|| pop_first_released(&mut state.lanes[0], now)));
        }
        group
    }

    pub(crate) fn get_next_write_time(&self) -> Option<Instant> {
        self.state.lock().lanes.iter().filter_map(|lane| Some(lane.first_key_value()?.0.0)).min()
    }
}
