//! The bounded queue between senders on any thread and a connection's writer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::frame::Frame;
use crate::limits::MESSAGE_OVERHEAD;
use crate::metrics::Counter;

/// The writer takes frames for one vectored write until their size reaches this.
const COALESCED_SIZE: usize = 64 << 10;

/// When a frame is written.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Schedule {
    /// Whether it waits for all other frames, and leaves them a quarter of the queue.
    pub(crate) is_low_priority: bool,
    /// The time after its release at which it is dropped.
    pub(crate) lifetime: Option<Duration>,
    /// An injected delay, during which later frames overtake it.
    pub(crate) extra_delay: Duration,
}

#[derive(Debug)]
struct Entry {
    frame: Frame,
    release_time: Instant,
    lifetime: Option<Duration>,
}

impl Entry {
    fn get_charged_size(&self) -> usize {
        self.frame.payload.len() + MESSAGE_OVERHEAD
    }
}

#[derive(Debug)]
struct State {
    /// The entries of high and of low priority, each in ascending order of release time.
    entries: [VecDeque<Entry>; 2],
    size: usize,
    last_push_time: Instant,
    /// The latest release time without extra delay. It preserves the order when the link delay is lowered.
    last_release_time: Instant,
}

impl State {
    /// Removes the first entry of the highest priority that satisfies `predicate`.
    fn pop_entry_if(&mut self, predicate: impl Fn(&Entry) -> bool) -> Option<Entry> {
        let entry = self.entries.iter_mut().find_map(|entries| entries.pop_front_if(|entry| predicate(entry)))?;
        self.size -= entry.get_charged_size();
        Some(entry)
    }

    fn drop_expired(&mut self, now: Instant, dropped_count: &Counter) {
        let is_expired = |entry: &Entry| entry.lifetime.is_some_and(|lifetime| now - entry.release_time > lifetime);
        while self.pop_entry_if(is_expired).is_some() {
            dropped_count.add(1);
        }
    }
}

#[derive(Debug)]
pub(crate) struct SendQueue {
    state: Mutex<State>,
    capacity: usize,
    front_changed: Notify,
    dropped_count: Arc<Counter>,
}

impl SendQueue {
    pub(crate) fn new(capacity: usize, dropped_count: Arc<Counter>) -> Self {
        let now = Instant::now();
        let state = State { entries: Default::default(), size: 0, last_push_time: now, last_release_time: now };
        Self { state: Mutex::new(state), capacity, front_changed: Notify::new(), dropped_count }
    }

    /// Queues `frame` for release after `link_delay`, or drops it if the queue is full.
    pub(crate) fn push_frame(&self, frame: Frame, schedule: Schedule, link_delay: Duration) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.drop_expired(now, &self.dropped_count);
        state.last_release_time = state.last_release_time.max(now + link_delay);
        let release_time = state.last_release_time + schedule.extra_delay;
        let entry = Entry { frame, release_time, lifetime: schedule.lifetime };
        let capacity = if schedule.is_low_priority { self.capacity / 4 * 3 } else { self.capacity };
        if state.size + entry.get_charged_size() > capacity {
            return self.dropped_count.add(1);
        }
        state.size += entry.get_charged_size();
        if schedule.extra_delay.is_zero() {
            state.last_push_time = now;
        }
        let entries = &mut state.entries[usize::from(schedule.is_low_priority)];
        let index = entries.partition_point(|other| other.release_time <= release_time);
        entries.insert(index, entry);
        drop(state);
        if index == 0 {
            self.front_changed.notify_one();
        }
    }

    /// Waits until a frame is released, and moves released frames to the empty `output`.
    pub(crate) async fn pop_released(&self, output: &mut Vec<Frame>) {
        loop {
            self.take_released(Instant::now(), output);
            if !output.is_empty() {
                return;
            }
            wait_for_change(&self.front_changed, self.get_next_write_time()).await;
        }
    }

    fn take_released(&self, now: Instant, output: &mut Vec<Frame>) {
        let (mut state, mut size) = (self.state.lock(), 0);
        while size < COALESCED_SIZE {
            state.drop_expired(now, &self.dropped_count);
            let Some(entry) = state.pop_entry_if(|entry| entry.release_time <= now) else { return };
            size += entry.get_charged_size();
            output.push(entry.frame);
        }
    }

    pub(crate) fn get_next_write_time(&self) -> Option<Instant> {
        self.state.lock().entries.iter().filter_map(|entries| Some(entries.front()?.release_time)).min()
    }

    /// Returns whether a frame waits although it is released.
    pub(crate) fn has_overdue_frame(&self, now: Instant) -> bool {
        self.get_next_write_time().is_some_and(|time| time < now)
    }

    pub(crate) fn get_size(&self) -> usize {
        self.state.lock().size
    }

    pub(crate) fn get_last_push_time(&self) -> Instant {
        self.state.lock().last_push_time
    }
}

/// Waits for a notification of `changed`, at most until `deadline`.
pub(crate) async fn wait_for_change(changed: &Notify, deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => drop(timeout_at(deadline, changed.notified()).await),
        None => changed.notified().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::FrameKind;

    const GOSSIP: Schedule = Schedule { is_low_priority: true, lifetime: None, extra_delay: Duration::ZERO };

    /// Queues one frame per schedule in a queue for four. Returns the indices written after a second, and the drops.
    fn list_written_indices(schedules: &[Schedule]) -> (Vec<u32>, u64) {
        let (queue, mut frames) = (SendQueue::new(4 * MESSAGE_OVERHEAD, Arc::default()), Vec::new());
        for (index, schedule) in (0..).zip(schedules) {
            queue.push_frame(Frame::new_empty(FrameKind::Message, index), *schedule, Duration::ZERO);
        }
        queue.take_released(Instant::now() + Duration::from_secs(1), &mut frames);
        assert_eq!(queue.get_size(), 0);
        (frames.iter().map(|frame| frame.id).collect(), queue.dropped_count.get_value())
    }

    #[test]
    fn low_priority_frames_neither_delay_nor_displace_others() {
        assert_eq!(list_written_indices(&[GOSSIP, GOSSIP, GOSSIP, GOSSIP, Schedule::default()]), (vec![4, 0, 1, 2], 1));
    }

    #[test]
    fn drops_expired_frames() {
        let [short, long] = [100, 100_000].map(|ms| Schedule { lifetime: Some(Duration::from_millis(ms)), ..GOSSIP });
        assert_eq!(list_written_indices(&[short, long, short]), (vec![1], 2));
    }
}
