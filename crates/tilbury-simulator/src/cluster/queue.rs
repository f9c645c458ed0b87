//! The queue that orders events in virtual time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Events in order of time, and then of insertion.
pub(crate) struct EventQueue<T> {
    now_us: u64,
    /// The time, the insertion number and the index in `events` of each queued event.
    keys: BinaryHeap<Reverse<(u64, u64, u32)>>,
    /// The heap moves only small keys, so the events themselves stay here.
    events: Vec<Option<T>>,
    free_indices: Vec<u32>,
    inserted_count: u64,
}

impl<T> EventQueue<T> {
    pub(crate) fn new(now_us: u64) -> Self {
        Self { now_us, keys: BinaryHeap::new(), events: Vec::new(), free_indices: Vec::new(), inserted_count: 0 }
    }

    pub(crate) fn get_now_us(&self) -> u64 {
        self.now_us
    }

    /// Queues `event` for `time_us`, or for the current time if that has passed.
    pub(crate) fn schedule_event(&mut self, time_us: u64, event: T) {
        let index = self.free_indices.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[index as usize] = Some(event);
        self.inserted_count += 1;
        self.keys.push(Reverse((time_us.max(self.now_us), self.inserted_count, index)));
    }

    pub(crate) fn get_next_time_us(&self) -> Option<u64> {
        self.keys.peek().map(|Reverse((time_us, ..))| *time_us)
    }

    /// Removes the earliest event and advances the time to it, unless it is later than `limit_us`. In that case the
    /// time advances to `limit_us`.
    pub(crate) fn pop_event(&mut self, limit_us: u64) -> Option<T> {
        if self.get_next_time_us().is_none_or(|time_us| time_us > limit_us) {
            self.now_us = self.now_us.max(limit_us);
            return None;
        }
        let Reverse((time_us, _, index)) = self.keys.pop()?;
        self.now_us = time_us;
        self.free_indices.push(index);
        self.events[index as usize].take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_events_by_time_and_then_by_insertion() {
        let mut queue = EventQueue::new(10);
        [(30, 'a'), (20, 'b'), (20, 'c'), (0, 'd'), (99, 'e')]
            .into_iter()
            .for_each(|(time_us, event)| queue.schedule_event(time_us, event));
        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop_event(50))), "dbca");
        assert_eq!((queue.get_now_us(), queue.get_next_time_us()), (50, Some(99)));
    }
}
