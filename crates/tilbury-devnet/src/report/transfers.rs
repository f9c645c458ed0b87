//! The comparison of what the payers sent with what the recipients verified.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;

use super::measurements::Measurements;
use crate::histogram::{DurationHistogram, Quantiles};
use crate::label::{RecipientGroup, TransferClass};
use crate::results::{Promise, SentWindow, VerifiedWindow, Violations, WindowKey};

/// The fate of a group of transfers. `submitted_count` is the sum of the next three counts, except that a paid transfer with an
/// unconfirmed refusal counts as both verified and rejected.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct TransferFigures {
    /// From the intended send time until the recipient verified the proof. A transfer that was refused or stayed
    /// unresolved counts as [`crate::INFINITE_MS`], and one with a failure receipt does not count.
    pub latency_ms: Quantiles,
    /// Number of distinct transfers.
    pub submitted_count: u64,
    /// Number of transfers that their recipient verified.
    pub verified_count: u64,
    /// Number of transfers with a failure receipt or a refusal.
    pub rejected_count: u64,
    /// Number of the other transfers.
    pub unresolved_count: u64,
}

/// The transfers whose intended send time is in one interval.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct WindowFigures {
    /// The interval's start, from the start of the measurement.
    pub at_ms: u64,
    /// Its transfers.
    #[serde(flatten)]
    pub transfers: TransferFigures,
}

/// The transfers of the regular senders, by their recipient.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RecipientFigures {
    /// To the `tilbury terminal` processes, until they have stored and printed the payment.
    pub terminal_processes: TransferFigures,
    /// To the terminal with the most payments.
    pub largest_payee: TransferFigures,
    /// To the other terminals of the fleet.
    pub other_terminals: TransferFigures,
    /// To the bridge.
    pub bridge: TransferFigures,
}

impl RecipientFigures {
    /// Returns each group with its name for people.
    pub(super) fn list_groups(&self) -> [(&'static str, &TransferFigures); 4] {
        [
            ("real terminals", &self.terminal_processes),
            ("largest payee", &self.largest_payee),
            ("other terminals", &self.other_terminals),
            ("bridge", &self.bridge),
        ]
    }
}

/// Both sides of each window.
pub(super) struct TransferWindows(BTreeMap<WindowKey, (SentWindow, VerifiedWindow)>);

impl TransferWindows {
    pub(super) fn new(measurements: &Measurements) -> Self {
        let mut windows: BTreeMap<WindowKey, (SentWindow, VerifiedWindow)> = BTreeMap::new();
        for (key, sent) in measurements.loads.iter().flat_map(|load| &load.windows) {
            windows.entry(*key).or_default().0.merge_from(sent);
        }
        for (key, verified) in &measurements.deliveries.windows {
            windows.entry(*key).or_default().1.merge_from(verified);
        }
        Self(windows)
    }

    /// Checks that the recipients verified no payment twice, and none that the payers did not send as it arrived. Adds what
    /// the records cannot decide to `unjudged`.
    pub(super) fn check_payments(&self, violations: &mut Violations, unjudged: &mut Violations) {
        let (mut unknown_count, mut undelivered_count) = (0, 0);
        for (WindowKey { class, second, .. }, (sent, verified)) in &self.0 {
            unknown_count += sent.count_open() + sent.unconfirmed_refusal_count;
            let sent = if *class == TransferClass::WithoutTerminal { &SentWindow::default() } else { sent };
            let payable_count =
                sent.submitted_count - sent.failed_count - sent.refused_count + sent.unconfirmed_refusal_count;
            let verified_count = verified.latency.get_count();
            undelivered_count += sent.succeeded_count.saturating_sub(verified_count);
            if verified_count > payable_count {
                let message = format!(
                    "{verified_count} payments were verified for the {payable_count} transfers of second {second}"
                );
                violations.add_violation(Promise::P5, message);
            } else if verified_count == payable_count
                && sent.succeeded_count == payable_count
                && sent.fingerprint_sum != verified.fingerprint_sum
            {
                let message =
                    format!("the payments verified for second {second} differ from the transfers that were sent");
                violations.add_violation(Promise::WrongAnswer, message);
            }
        }
        if undelivered_count > 0 {
            let message =
                format!("the run ended before the recipients had verified {undelivered_count} final payments");
            unjudged.add_violation(Promise::P5, message);
        }
        if unknown_count > 0 {
            let message = format!(
                "the run ended before the payers had looked up {unknown_count} transfers, so the payments of their seconds \
                 were not compared with them"
            );
            unjudged.add_violation(Promise::WrongAnswer, message);
        }
    }

    /// Returns the figures of the windows that `is_included` selects, and the latency of their verified transfers.
    pub(super) fn compute_figures(&self, is_included: impl Fn(&WindowKey) -> bool) -> (TransferFigures, Quantiles) {
        let (mut figures, mut latency, mut refused_count) =
            (TransferFigures::default(), DurationHistogram::default(), 0);
        for (_, (sent, verified)) in self.0.iter().filter(|(key, _)| is_included(key)) {
            let rejected_count = sent.failed_count + sent.refused_count;
            figures.submitted_count += sent.submitted_count;
            figures.rejected_count += rejected_count;
            figures.unresolved_count +=
                (sent.submitted_count - rejected_count).saturating_sub(verified.latency.get_count());
            refused_count += sent.refused_count;
            latency.merge_from(&verified.latency);
        }
        figures.verified_count = latency.get_count();
        figures.latency_ms = latency.compute_quantiles(figures.unresolved_count + refused_count);
        (figures, latency.compute_quantiles(0))
    }

    /// Returns the figures of each group of recipients for the range `seconds`.
    pub(super) fn compute_recipient_figures(&self, seconds: &Range<u64>) -> RecipientFigures {
        let compute_group = |group| {
            let is_included = |key: &WindowKey| {
                (key.class, key.group) == (TransferClass::Regular, group) && seconds.contains(&key.second)
            };
            self.compute_figures(is_included).0
        };
        RecipientFigures {
            terminal_processes: compute_group(RecipientGroup::TerminalProcess),
            largest_payee: compute_group(RecipientGroup::LargestPayee),
            other_terminals: compute_group(RecipientGroup::Other),
            bridge: compute_group(RecipientGroup::Bridge),
        }
    }

    /// Returns the figures of the regular senders for each second.
    pub(super) fn list_seconds(&self) -> Vec<WindowFigures> {
        let seconds: BTreeSet<u64> =
            self.0.keys().filter(|key| key.class == TransferClass::Regular).map(|key| key.second).collect();
        seconds.into_iter().map(|second| self.compute_window(second..second + 1)).collect()
    }

    /// Returns the figures of the regular senders for the range `seconds`.
    pub(super) fn compute_window(&self, seconds: Range<u64>) -> WindowFigures {
        let is_included = |key: &WindowKey| key.class == TransferClass::Regular && seconds.contains(&key.second);
        WindowFigures { at_ms: seconds.start * 1000, transfers: self.compute_figures(is_included).0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::INFINITE_MS;

    /// Returns a window of 5 transfers: 3 succeeded with the fingerprints 1, 2 and 3, and 2 failed.
    fn build_windows(verified_fingerprints: &[u64]) -> TransferWindows {
        let sent = SentWindow {
            submitted_count: 5,
            succeeded_count: 3,
            failed_count: 2,
            fingerprint_sum: 6,
            ..SentWindow::default()
        };
        let mut verified = VerifiedWindow { fingerprint_sum: verified_fingerprints.iter().sum(), ..Default::default() };
        verified.latency.record_intervals(0, 100_000, verified_fingerprints.len() as u64);
        TransferWindows(
            [(WindowKey { class: TransferClass::Regular, group: RecipientGroup::Other, second: 0 }, (sent, verified))]
                .into(),
        )
    }

    fn list_violations(verified_fingerprints: &[u64]) -> Vec<Promise> {
        let mut violations = Violations::default();
        build_windows(verified_fingerprints).check_payments(&mut violations, &mut Violations::default());
        violations.0.iter().map(|violation| violation.promise).collect()
    }

    #[test]
    fn finds_repeated_and_altered_payments() {
        assert_eq!(list_violations(&[1, 2, 3]), []);
        assert_eq!(list_violations(&[1, 2, 3, 3]), [Promise::P5]);
        assert_eq!(list_violations(&[1, 2, 2]), [Promise::WrongAnswer]);
    }

    #[test]
    fn payment_of_a_refused_transfer_is_a_violation_only_if_a_lookup_confirmed_the_refusal() {
        for (unconfirmed_count, payment_count, is_violation) in [(0, 4, true), (1, 4, false), (1, 5, true)] {
            let (mut windows, mut violations) = (build_windows(&vec![1; payment_count]), Violations::default());
            let (sent, _) = windows.0.values_mut().next().unwrap();
            (sent.submitted_count, sent.refused_count, sent.unconfirmed_refusal_count) = (6, 1, unconfirmed_count);
            windows.check_payments(&mut violations, &mut Violations::default());
            assert_eq!(violations.0.iter().any(|it| it.promise == Promise::P5), is_violation);
        }
    }

    #[test]
    fn missing_payment_and_unconfirmed_refusal_leave_a_promise_unjudged() {
        for (fingerprints, refused_count, expected_promises) in
            [(&[1, 2, 3][..], 0, &[][..]), (&[1, 2], 0, &[Promise::P5]), (&[1, 2, 3], 1, &[Promise::WrongAnswer])]
        {
            let (mut windows, mut unjudged) = (build_windows(fingerprints), Violations::default());
            let (sent, _) = windows.0.values_mut().next().unwrap();
            sent.submitted_count += refused_count;
            (sent.refused_count, sent.unconfirmed_refusal_count) = (refused_count, refused_count);
            windows.check_payments(&mut Violations::default(), &mut unjudged);
            assert_eq!(Vec::from_iter(unjudged.0.iter().map(|it| it.promise)), expected_promises);
        }
    }

    #[test]
    fn unverified_transfer_counts_as_infinite() {
        let latency_ms = Quantiles { p50: 100.0, p99: INFINITE_MS, p999: INFINITE_MS, max: INFINITE_MS };
        let expected = TransferFigures {
            latency_ms,
            submitted_count: 5,
            verified_count: 2,
            rejected_count: 2,
            unresolved_count: 1,
        };
        assert_eq!(build_windows(&[1, 2]).compute_figures(|_| true).0, expected);
    }
}
