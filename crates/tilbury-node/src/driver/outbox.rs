//! Passes the replica's messages to the network.

use std::time::{Duration, Instant};

use tilbury_consensus::Status;
use tilbury_network::Network;
use tilbury_replica::Role;
use tilbury_types::{ChainParameters, NetworkKey, Outbound, Priority, Time};

use crate::faults::InjectedFaults;

/// Time before a slot's start in which its proposer reads and verifies the batches that arrived during the last sleep.
const PROPOSER_MARGIN_MS: u64 = 10;

pub(crate) struct Outbox {
    network: Network,
    faults: InjectedFaults,
    role: Role,
    parameters: ChainParameters,
    /// The messages of the current input, with their injected delays. They can share packets.
    messages: Vec<(Outbound, Duration)>,
    /// The slot clock's time at which the last declared idle period ends.
    idle_end_ms: Option<u64>,
}

impl Outbox {
    pub(crate) fn new(network: Network, faults: InjectedFaults, role: Role, parameters: ChainParameters) -> Self {
        Self { network, faults, role, parameters, messages: Vec::new(), idle_end_ms: None }
    }

    /// [`Self::flush_messages`] must follow.
    pub(super) fn queue_message(&mut self, message: Outbound) {
        let delay = match message.priority {
            Priority::Consensus | Priority::Periodic => self.faults.get_message_delay(&message.payload),
            _ => Some(Duration::ZERO),
        };
        self.messages.extend(delay.map(|delay| (message, delay)));
    }

    pub(super) fn flush_messages(&mut self, time: Time) {
        if !self.messages.is_empty() {
            self.network.send_messages(time.monotonic_us, self.messages.drain(..));
        }
    }

    /// Returns the measured round trips in microseconds.
    pub(super) fn list_round_trips(&self) -> Vec<(NetworkKey, u64)> {
        let measure_peer = |peer| Some((peer, self.network.get_round_trip(peer)?.as_micros() as u64));
        self.network.get_peers().into_iter().filter_map(measure_peer).collect()
    }

    /// Declares the part of a slot in which no message to a validator is urgent: from the justification of the slot's
    /// block until shortly before the next slot. See [`Network::sleep_if_idle`].
    pub(super) fn update_idle_period(&mut self, status: &Status, time: Time) {
        // A gateway waits for commit votes during this time, and sends batches on timers.
        let is_idle = self.role == Role::Validator && status.is_caught_up && status.head == status.justified;
        let next_slot_start_ms = self.parameters.get_slot_start_ms(status.head_slot.next());
        let end_ms = is_idle.then(|| next_slot_start_ms.saturating_sub(PROPOSER_MARGIN_MS));
        if std::mem::replace(&mut self.idle_end_ms, end_ms) != end_ms {
            let to_instant =
                |end_ms: u64| Instant::now() + Duration::from_millis(end_ms.saturating_sub(time.slot_clock_ms));
            self.network.set_idle_end_time(end_ms.map(to_instant));
        }
    }
}
