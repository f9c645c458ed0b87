//! The part of a slot in which no message to a validator is urgent: from the justification of the slot's block until
//! shortly before the next slot. See [`tilbury_network::Network::sleep_if_idle`].

use std::time::{Duration, Instant};

use tilbury_consensus::Status;

use super::Driver;
use crate::clock::get_time_ms;

/// Time before a slot's start in which its proposer reads and verifies the batches that arrived during the last sleep.
const PROPOSER_MARGIN_MS: u64 = 10;

impl Driver {
    pub(super) fn update_idle_period(&mut self, status: &Status) {
        // A gateway waits for commit votes during this time, and sends batches on timers.
        let is_idle = !{
            static OFF: std::sync::LazyLock<bool> =
                std::sync::LazyLock::new(|| std::env::var("TILBURY_ABLATE").is_ok_and(|value| value == "idle"));
            *OFF
        } && self.context.is_validator()
            && self.context.events.is_none()
            && status.is_caught_up
            && status.head == status.justified;
        let next_slot_start_ms = self.context.genesis.parameters.get_slot_start_ms(status.head_slot.next());
        let end_ms = is_idle.then(|| next_slot_start_ms.saturating_sub(PROPOSER_MARGIN_MS));
        if std::mem::replace(&mut self.idle_end_ms, end_ms) != end_ms {
            let to_instant = |end_ms: u64| Instant::now() + Duration::from_millis(end_ms.saturating_sub(get_time_ms()));
            self.context.network.set_idle_end_time(end_ms.map(to_instant));
        }
    }
}
