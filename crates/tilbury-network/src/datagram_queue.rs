//! The transmissions that wait for the UDP socket, of all peers. Each path's token bucket bounds its share.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::send_queue::wait_for_change;
use crate::session::Transmission;

#[derive(Debug, Default)]
struct State {
    /// The transmissions of high and of low priority, by release time and sequence number.
    transmissions: [BTreeMap<(Instant, u64), Transmission>; 2],
    last_sequence: u64,
}

#[derive(Debug, Default)]
pub(crate) struct DatagramQueue {
    state: Mutex<State>,
    changed: Notify,
}

impl DatagramQueue {
    pub(crate) fn push_transmissions(&self, transmissions: Vec<Transmission>) {
        if transmissions.is_empty() {
            return;
        }
        let mut state = self.state.lock();
        for transmission in transmissions {
            state.last_sequence += 1;
            let key = (transmission.release_time, state.last_sequence);
            state.transmissions[usize::from(transmission.is_low_priority)].insert(key, transmission);
        }
        drop(state);
        self.changed.notify_one();
    }

    /// Waits for released transmissions. Returns all of high priority, or else one of low priority.
    pub(crate) async fn pop_released(&self) -> Vec<Transmission> {
        loop {
            let released = self.take_released(Instant::now());
            if !released.is_empty() {
                return released;
            }
            wait_for_change(&self.changed, self.get_next_write_time()).await;
        }
    }

    fn take_released(&self, now: Instant) -> Vec<Transmission> {
        let [high, low] = &mut self.state.lock().transmissions;
        let pop_first = |map: &mut BTreeMap<(Instant, u64), _>| {
            Some(map.first_entry().filter(|entry| entry.key().0 <= now)?.remove())
        };
        let released: Vec<_> = std::iter::from_fn(|| pop_first(high)).collect();
        if released.is_empty() { pop_first(low).into_iter().collect() } else { released }
    }

    pub(crate) fn get_next_write_time(&self) -> Option<Instant> {
        self.state.lock().transmissions.iter().filter_map(|map| Some(map.first_key_value()?.0.0)).min()
    }
}
