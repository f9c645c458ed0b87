//! Groups consensus broadcasts that leave together, so that each peer gets them in one write.

use std::time::Duration;

use bytes::Bytes;
use tilbury_consensus::Message;

/// Longest time for which a `Lock` waits for the disk write of the vote that follows it.
const MAX_LOCK_DELAY_MS: u64 = 10;

/// The broadcasts that the network has not been given yet.
#[derive(Default)]
pub(super) struct PendingBroadcasts {
    /// Payloads with their injected delays.
    messages: Vec<(Bytes, Duration)>,
    has_urgent_message: bool,
    /// Whether the current input requested a disk write.
    has_requested_write: bool,
    deadline_ms: Option<u64>,
}

impl PendingBroadcasts {
    pub(super) fn push_message(&mut self, message: &Message, payload: Bytes, injected_delay: Duration) {
        self.has_urgent_message |= {
            static OFF: std::sync::LazyLock<bool> =
                std::sync::LazyLock::new(|| std::env::var("TILBURY_ABLATE").is_ok_and(|value| value == "lock"));
            *OFF
        } || !matches!(message, Message::Lock(_));
        self.messages.push((payload, injected_delay));
    }

    pub(super) fn record_write_request(&mut self) {
        self.has_requested_write = true;
    }

    /// Ends the wait of a `Lock` once the current input is handled.
    pub(super) fn record_write_completion(&mut self) {
        self.has_urgent_message = true;
    }

    /// Returns the time at which [`Self::take_due`] must be called again.
    pub(super) fn get_deadline_ms(&self) -> Option<u64> {
        self.deadline_ms
    }

    /// Returns the messages to send after the effects of one input.
    pub(super) fn take_due(&mut self, now_ms: u64) -> Vec<(Bytes, Duration)> {
        let latest_deadline_ms = now_ms + MAX_LOCK_DELAY_MS;
        if std::mem::take(&mut self.has_requested_write) && !self.messages.is_empty() {
            self.deadline_ms.get_or_insert(latest_deadline_ms);
        }
        // The deadline is above that range if the clock has jumped backwards.
        let is_waiting = self.deadline_ms.is_some_and(|time_ms| (now_ms + 1..=latest_deadline_ms).contains(&time_ms));
        if is_waiting && !self.has_urgent_message { Vec::new() } else { self.take_all() }
    }

    pub(super) fn take_all(&mut self) -> Vec<(Bytes, Duration)> {
        std::mem::take(self).messages
    }
}

#[cfg(test)]
mod tests {
    use tilbury_consensus::AckCertificate;
    use tilbury_types::{Ack, BlockId, BlsSignature, Hash, Height, QuorumSignature, SignerBitmap, Slot, Term};

    use super::*;

    fn build_pending_lock(has_requested_write: bool) -> PendingBroadcasts {
        let ack = Ack { term: Term(0), slot: Slot(1), block: BlockId { height: Height(1), hash: Hash::ZERO } };
        let signature = QuorumSignature { signers: SignerBitmap::from_signers(1, []), aggregate: BlsSignature::ZERO };
        let mut pending = PendingBroadcasts { has_requested_write, ..PendingBroadcasts::default() };
        pending.push_message(&Message::Lock(AckCertificate { ack, signature }), "lock".into(), Duration::ZERO);
        pending
    }

    #[test]
    fn lock_without_a_write_leaves_at_once() {
        assert_eq!(build_pending_lock(false).take_due(100).len(), 1);
    }

    #[test]
    fn lock_leaves_before_the_next_message() {
        let mut pending = build_pending_lock(true);
        assert_eq!(pending.take_due(100), []);
        pending.push_message(&Message::BlockRequest(Hash::ZERO), "next".into(), Duration::ZERO);
        assert_eq!(pending.take_due(101), [("lock".into(), Duration::ZERO), ("next".into(), Duration::ZERO)]);
        assert_eq!(pending.get_deadline_ms(), None);
    }

    #[test]
    fn lock_leaves_when_its_write_completes() {
        let mut pending = build_pending_lock(true);
        assert_eq!(pending.take_due(100), []);
        pending.record_write_completion();
        assert_eq!(pending.take_due(101).len(), 1);
    }

    #[test]
    fn lock_leaves_at_its_deadline_or_after_a_backward_clock_jump() {
        for (now_ms, expected_count) in [(109, 0), (110, 1), (99, 1)] {
            let mut pending = build_pending_lock(true);
            assert_eq!(pending.take_due(100), []);
            assert_eq!(pending.get_deadline_ms(), Some(110));
            assert_eq!(pending.take_due(now_ms).len(), expected_count);
        }
    }
}
