//! The bounded queue between senders on any thread and a connection's writer.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::frame::Frame;
use crate::limits::MESSAGE_OVERHEAD;

/// The writer takes frames for one vectored write until their size reaches this.
const COALESCED_SIZE: usize = 64 << 10;

#[derive(Debug)]
struct State {
    /// Frames with their release times, in ascending order of those.
    frames: VecDeque<(Instant, Frame)>,
    size: usize,
    last_push_time: Instant,
    /// The latest release time without extra delay. It preserves the order when the link delay is lowered.
    last_release_time: Instant,
}

#[derive(Debug)]
pub(crate) struct SendQueue {
    state: Mutex<State>,
    capacity: usize,
    front_changed: Notify,
}

fn get_charged_size(frame: &Frame) -> usize {
    frame.payload.len() + MESSAGE_OVERHEAD
}

impl SendQueue {
    pub(crate) fn new(capacity: usize) -> Self {
        let now = Instant::now();
        let state = State { frames: VecDeque::new(), size: 0, last_push_time: now, last_release_time: now };
        Self { state: Mutex::new(state), capacity, front_changed: Notify::new() }
    }

    /// Queues those of `frames` that fit, and returns their number. Later frames may overtake a frame only during its
    /// extra delay.
    pub(crate) fn push_frames(
        &self,
        frames: impl IntoIterator<Item = (Frame, Duration)>,
        link_delay: Duration,
    ) -> usize {
        let now = Instant::now();
        let (mut queued_count, mut has_front_changed) = (0, false);
        let mut state = self.state.lock();
        for (frame, extra_delay) in frames {
            if state.size + get_charged_size(&frame) > self.capacity {
                continue;
            }
            state.size += get_charged_size(&frame);
            state.last_release_time = state.last_release_time.max(now + link_delay);
            if extra_delay.is_zero() {
                state.last_push_time = now;
            }
            let release_time = state.last_release_time + extra_delay;
            let index = state.frames.partition_point(|(other_time, _)| *other_time <= release_time);
            state.frames.insert(index, (release_time, frame));
            queued_count += 1;
            has_front_changed |= index == 0;
        }
        drop(state);
        if has_front_changed {
            self.front_changed.notify_one();
        }
        queued_count
    }

    /// Waits until a frame is released, and moves released frames to the empty `output`.
    pub(crate) async fn pop_released(&self, output: &mut Vec<Frame>) {
        loop {
            let next_release_time = self.take_released(output);
            if !output.is_empty() {
                return;
            }
            match next_release_time {
                Some(release_time) => drop(timeout_at(release_time, self.front_changed.notified()).await),
                None => self.front_changed.notified().await,
            }
        }
    }

    /// Returns the release time of the first frame that remains.
    fn take_released(&self, output: &mut Vec<Frame>) -> Option<Instant> {
        let mut state = self.state.lock();
        let (now, initial_size) = (Instant::now(), state.size);
        while initial_size - state.size < COALESCED_SIZE
            && let Some((_, frame)) = state.frames.pop_front_if(|(release_time, _)| *release_time <= now)
        {
            state.size -= get_charged_size(&frame);
            output.push(frame);
        }
        state.frames.front().map(|(release_time, _)| *release_time)
    }

    pub(crate) fn get_next_write_time(&self) -> Option<Instant> {
        self.state.lock().frames.front().map(|(release_time, _)| *release_time)
    }

    pub(crate) fn get_size(&self) -> usize {
        self.state.lock().size
    }

    pub(crate) fn get_last_push_time(&self) -> Instant {
        self.state.lock().last_push_time
    }
}
