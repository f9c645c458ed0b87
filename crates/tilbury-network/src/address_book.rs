//! The endpoints to dial, and when to dial them.
//!
//! An entry is a key with an address, so a false address from one peer does not hide the true one.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tilbury_types::{Endpoint, NetworkKey};
use tokio::time::Instant;

use crate::address::Resolution;
use crate::limits::{
    HANDSHAKE_TIMEOUT, MAX_ADDRESS_LENGTH, MAX_EXCHANGED_ENDPOINT_COUNT, MAX_HANDSHAKE_TIMEOUT, MAX_LEARNED_DIAL_COUNT,
    MAX_LEARNED_ENDPOINT_COUNT,
};

/// A learned endpoint is removed when no peer has listed it for this long.
const LEARNED_ENDPOINT_LIFETIME: Duration = Duration::from_secs(600);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_CONFIGURED_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_LEARNED_RETRY_DELAY: Duration = Duration::from_secs(30);

/// How a dial ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DialOutcome {
    /// The peer has a session, from this dial or from another.
    Connected,
    /// Nothing answered. The link may heal at any time, and no event announces that.
    Unreachable,
    /// The host or the peer refused. A peer that starts later dials this node itself, so retries can back off.
    Refused,
}

#[derive(Debug)]
struct Entry {
    /// `None` for seeds and known peers.
    expiry_time: Option<Instant>,
    /// `None` while a dial is in progress.
    next_dial_time: Option<Instant>,
    failure_count: u32,
    /// It doubles after each handshake that has exceeded it, because the round trip is unknown.
    handshake_timeout: Duration,
    resolution: Arc<Resolution>,
}

#[derive(Debug, Default)]
pub(crate) struct AddressBook {
    entries: HashMap<(NetworkKey, String), Entry>,
}

impl AddressBook {
    fn get_or_insert_entry(&mut self, key: (NetworkKey, String), now: Instant) -> &mut Entry {
        self.entries.entry(key).or_insert_with(|| Entry {
            expiry_time: Some(now),
            next_dial_time: Some(now),
            failure_count: 0,
            handshake_timeout: HANDSHAKE_TIMEOUT,
            resolution: Arc::default(),
        })
    }

    pub(crate) fn get_resolution(&self, endpoint: &Endpoint) -> Arc<Resolution> {
        let entry = self.entries.get(&(endpoint.network_key, endpoint.address.clone()));
        entry.map(|entry| entry.resolution.clone()).unwrap_or_default()
    }

    pub(crate) fn get_handshake_timeout(&self, endpoint: &Endpoint) -> Duration {
        let entry = self.entries.get(&(endpoint.network_key, endpoint.address.clone()));
        entry.map_or(HANDSHAKE_TIMEOUT, |entry| entry.handshake_timeout)
    }

    pub(crate) fn record_handshake(&mut self, endpoint: &Endpoint, has_timed_out: bool) {
        if let Some(entry) = self.entries.get_mut(&(endpoint.network_key, endpoint.address.clone())) {
            let doubled_timeout = MAX_HANDSHAKE_TIMEOUT.min(2 * entry.handshake_timeout);
            entry.handshake_timeout = if has_timed_out { doubled_timeout } else { HANDSHAKE_TIMEOUT };
        }
    }

    /// Replaces the seeds and known peers with `endpoints`.
    pub(crate) fn set_configured_endpoints(&mut self, endpoints: Vec<Endpoint>, now: Instant) {
        let keys: HashSet<_> = endpoints.into_iter().map(|endpoint| (endpoint.network_key, endpoint.address)).collect();
        self.entries.retain(|key, entry| entry.expiry_time.is_some() || keys.contains(key));
        keys.into_iter().for_each(|key| self.get_or_insert_entry(key, now).expiry_time = None);
    }

    /// Adds or refreshes `endpoints`, which are untrusted.
    pub(crate) fn learn_endpoints(&mut self, endpoints: Vec<Endpoint>, now: Instant) {
        let mut learned_count = self.entries.values().filter(|entry| entry.expiry_time.is_some()).count();
        let endpoints = endpoints.into_iter().filter(|endpoint| endpoint.address.len() <= MAX_ADDRESS_LENGTH);
        for Endpoint { network_key, address } in endpoints.take(MAX_EXCHANGED_ENDPOINT_COUNT) {
            let key = (network_key, address);
            if !self.entries.contains_key(&key) {
                if learned_count < MAX_LEARNED_ENDPOINT_COUNT {
                    learned_count += 1;
                } else if !self.evict_failing_entry() {
                    continue;
                }
            }
            let entry = self.get_or_insert_entry(key, now);
            entry.expiry_time = entry.expiry_time.map(|_| now + LEARNED_ENDPOINT_LIFETIME);
        }
    }

    /// Removes the learned entry with the most failures. Returns `false` if none has failed.
    fn evict_failing_entry(&mut self) -> bool {
        let is_evictable =
            |entry: &Entry| entry.expiry_time.is_some() && entry.next_dial_time.is_some() && entry.failure_count > 0;
        let candidates = self.entries.iter().filter(|(_, entry)| is_evictable(entry));
        let key = candidates.max_by_key(|(_, entry)| entry.failure_count).map(|(key, _)| key.clone());
        key.is_some_and(|key| self.entries.remove(&key).is_some())
    }

    /// Returns the endpoints to dial now. The caller reports each outcome to [`AddressBook::finish_dial`].
    pub(crate) fn start_due_dials(&mut self, now: Instant, needs_dial: impl Fn(&NetworkKey) -> bool) -> Vec<Endpoint> {
        self.entries
            .retain(|_, entry| entry.expiry_time.is_none_or(|time| time > now) || entry.next_dial_time.is_none());
        let mut learned_dial_count =
            self.entries.values().filter(|entry| entry.expiry_time.is_some() && entry.next_dial_time.is_none()).count();
        let mut endpoints = Vec::new();
        for ((network_key, address), entry) in &mut self.entries {
            let is_learned = entry.expiry_time.is_some();
            if entry.next_dial_time.is_some_and(|time| time <= now)
                && (!is_learned || learned_dial_count < MAX_LEARNED_DIAL_COUNT)
                && needs_dial(network_key)
            {
                learned_dial_count += usize::from(is_learned);
                entry.next_dial_time = None;
                endpoints.push(Endpoint { network_key: *network_key, address: address.clone() });
            }
        }
        endpoints
    }

    /// Schedules the next dial of `endpoint`. Returns the number of consecutive failures.
    pub(crate) fn finish_dial(&mut self, endpoint: &Endpoint, outcome: DialOutcome, now: Instant) -> u32 {
        let Some(entry) = self.entries.get_mut(&(endpoint.network_key, endpoint.address.clone())) else { return 0 };
        entry.failure_count = if outcome == DialOutcome::Connected { 0 } else { entry.failure_count.saturating_add(1) };
        let max_delay = match (entry.expiry_time, outcome) {
            (Some(_), _) => MAX_LEARNED_RETRY_DELAY,
            (None, DialOutcome::Refused) => MAX_CONFIGURED_RETRY_DELAY,
            (None, _) => Duration::ZERO,
        };
        entry.next_dial_time =
            Some(now + max_delay.min(MIN_RETRY_DELAY * (1 << entry.failure_count.saturating_sub(1).min(8))));
        entry.failure_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_endpoints(indices: std::ops::Range<usize>) -> Vec<Endpoint> {
        indices.map(|index| Endpoint { network_key: NetworkKey::ZERO, address: format!("127.0.0.1:{index}") }).collect()
    }

    #[test]
    fn bounds_learned_endpoints_and_dials_but_not_configured_ones() {
        let (mut book, now) = (AddressBook::default(), Instant::now());
        book.learn_endpoints(build_endpoints(0..1000), now);
        assert_eq!(book.entries.len(), MAX_EXCHANGED_ENDPOINT_COUNT);
        (1..9).for_each(|page| book.learn_endpoints(build_endpoints(page * 1000..page * 1000 + 1000), now));
        book.set_configured_endpoints(build_endpoints(50_000..50_100), now);
        assert_eq!(book.entries.len(), MAX_LEARNED_ENDPOINT_COUNT + 100);
        assert_eq!(book.start_due_dials(now, |_| true).len(), MAX_LEARNED_DIAL_COUNT + 100);
        assert_eq!(book.start_due_dials(now, |_| true), []);
    }

    #[test]
    fn replaces_failing_endpoint_when_full_and_expires_the_rest() {
        let (mut book, now) = (AddressBook::default(), Instant::now());
        (0..4).for_each(|page| book.learn_endpoints(build_endpoints(page * 256..page * 256 + 256), now));
        book.finish_dial(&build_endpoints(5..6)[0], DialOutcome::Refused, now);
        book.learn_endpoints(build_endpoints(2000..2002), now);
        let contains_port = |port| book.entries.contains_key(&(NetworkKey::ZERO, format!("127.0.0.1:{port}")));
        assert_eq!([5, 2000, 2001].map(contains_port), [false, true, false]);
        book.start_due_dials(now + LEARNED_ENDPOINT_LIFETIME, |_| true);
        assert!(book.entries.is_empty());
    }

    #[test]
    fn backs_off_from_refusing_peer_but_not_from_unreachable_peer() {
        let (mut book, now, endpoints) = (AddressBook::default(), Instant::now(), build_endpoints(0..1));
        book.set_configured_endpoints(endpoints.clone(), now);
        let get_delay_ms = |outcome| {
            book.finish_dial(&endpoints[0], outcome, now);
            (book.entries.values().next().unwrap().next_dial_time.unwrap() - now).as_millis()
        };
        use DialOutcome::{Connected, Refused, Unreachable};
        let outcomes = [Refused, Refused, Refused, Refused, Unreachable, Connected, Refused];
        assert_eq!(outcomes.map(get_delay_ms), [200, 400, 800, 1000, 0, 0, 200]);
    }
}
