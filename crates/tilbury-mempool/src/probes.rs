//! A gateway's delivery delay: the time in which a message behind its batches is confirmed by a third of the stake.
//!
//! The gateway only reports it. Clients decide whether to use another gateway as well.

use std::collections::VecDeque;

use tilbury_types::NetworkKey;

use crate::environment::Environment;
use crate::gossip::Gossip;

const PROBE_INTERVAL_US: u64 = 250_000;
const MAX_OPEN_PROBE_COUNT: usize = 32;

#[derive(Debug)]
struct OpenProbe {
    /// It also identifies the probe.
    sent_us: u64,
    repliers: Vec<NetworkKey>,
}

#[derive(Debug, Default)]
pub(crate) struct DeliveryProbes {
    /// The probes that are newer than the last confirmed one, the oldest first.
    open: VecDeque<OpenProbe>,
    confirmed_delay_us: u64,
    next_probe_us: u64,
}

impl DeliveryProbes {
    pub(crate) fn get_next_deadline_us(&self) -> u64 {
        self.next_probe_us
    }

    /// Returns the delay of the last confirmed probe, or the age of the oldest open one if that is higher.
    pub(crate) fn get_delay_us(&self, now_us: u64) -> u64 {
        self.open.front().map_or(0, |probe| now_us - probe.sent_us).max(self.confirmed_delay_us)
    }

    pub(crate) fn get_confirmed_delay_us(&self) -> u64 {
        self.confirmed_delay_us
    }

    pub(crate) fn send_due(&mut self, environment: &mut Environment) {
        let sent_us = environment.time.monotonic_us;
        if sent_us < self.next_probe_us {
            return;
        }
        self.next_probe_us = sent_us + PROBE_INTERVAL_US;
        let seats = environment.list_seated_peers();
        if seats.is_empty() {
            return;
        }
        if self.open.len() == MAX_OPEN_PROBE_COUNT {
            self.open.remove(1);
        }
        self.open.push_back(OpenProbe { sent_us, repliers: Vec::new() });
        environment.send_message(seats, &Gossip::Probe(sent_us));
    }

    pub(crate) fn record_reply(&mut self, environment: &Environment, peer: NetworkKey, sent_us: u64) {
        let Some(index) = self.open.iter().position(|probe| probe.sent_us == sent_us) else { return };
        let repliers = &mut self.open[index].repliers;
        repliers.extend((!repliers.contains(&peer)).then_some(peer));
        if environment.exceeds_third(repliers) {
            self.confirmed_delay_us = environment.time.monotonic_us - sent_us;
            self.open.drain(..=index);
        }
    }
}
