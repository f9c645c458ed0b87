//! The closing of idle connections when the server is at its limit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Time for which a connection keeps its permit without a request, so that new ones cannot displace each other.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

/// The HTTP connections that wait for a request or for its body, by the start of the wait and their number.
#[derive(Default)]
pub(super) struct IdleConnections(Mutex<BTreeMap<(Instant, u64), Arc<Notify>>>);

impl IdleConnections {
    /// Makes the connection that has been idle longest close. Returns whether there was one.
    pub(super) fn close_oldest(&self) -> bool {
        let mut entries = self.0.lock();
        let oldest = entries.first_entry().filter(|entry| entry.key().0.elapsed() >= MIN_IDLE_DURATION);
        oldest.map(|entry| entry.remove().notify_one()).is_some()
    }
}

/// Keeps one connection's entry in the [`IdleConnections`] current.
pub(super) struct IdleTracker {
    connections: Arc<IdleConnections>,
    number: u64,
    idle_since: Mutex<Option<Instant>>,
    pub(super) close_request: Arc<Notify>,
}

impl IdleTracker {
    /// Tracks a new and therefore idle connection, whose `number` is unique.
    pub(super) fn new(connections: Arc<IdleConnections>, number: u64) -> Self {
        let tracker = Self { connections, number, idle_since: Mutex::new(None), close_request: Arc::default() };
        tracker.set_idle(true);
        tracker
    }

    pub(super) fn set_idle(&self, is_idle: bool) {
        let (mut idle_since, mut entries) = (self.idle_since.lock(), self.connections.0.lock());
        if let Some(time) = std::mem::replace(&mut *idle_since, is_idle.then(Instant::now)) {
            entries.remove(&(time, self.number));
        }
        entries.extend(idle_since.map(|time| ((time, self.number), self.close_request.clone())));
    }
}

impl Drop for IdleTracker {
    fn drop(&mut self) {
        self.set_idle(false);
    }
}
