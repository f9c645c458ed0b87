//! The checks and the records of what the fleet's subscriptions yield.

use std::sync::atomic::Ordering;

use tilbury_client::GatewayError;
use tilbury_light::VerifiedHeader;
use tilbury_types::{Address, Receipt};

use super::Recorder;
use crate::label::TransferLabel;
use crate::plan::ProcessName;
use crate::results::{Promise, compute_fingerprint};

/// Number of disconnections whose cause a shard writes to its log.
const MAX_LOGGED_DISCONNECTION_COUNT: u64 = 100;

/// A payment's label and fingerprint.
type Payment = (TransferLabel, u64);

/// Checks, independently of the SDK, that one terminal gets its own payments in order.
pub(super) struct PaymentCounter {
    terminal_index: u32,
    address: Address,
    pub(super) payment_count: u64,
}

impl PaymentCounter {
    pub(super) fn new(terminal_index: u32, address: Address) -> Self {
        Self { terminal_index, address, payment_count: 0 }
    }

    /// Returns the payment of `receipt`, or records a violation if it is not the terminal's next.
    pub(super) fn count_payment(&mut self, receipt: &Receipt, recorder: &Recorder) -> Option<Payment> {
        self.payment_count += 1;
        if let Some((transfer, sequence)) = receipt.get_payment()
            && (transfer.recipient, sequence) == (self.address, self.payment_count)
            && let Some(label) = TransferLabel::from_reference(&transfer.reference)
        {
            return Some((label, compute_fingerprint(&receipt.id, &receipt.sender, transfer)));
        }
        let message = format!("received {receipt:?} as its payment {}", self.payment_count);
        recorder.add_violation(ProcessName::Terminal(self.terminal_index), Promise::P5, message);
        None
    }
}

impl Recorder {
    pub(super) fn add_violation(&self, name: ProcessName, promise: Promise, message: String) {
        self.result.lock().deliveries.violations.add_violation(promise, format_args!("{name} {message}"));
    }

    pub(super) fn record_disconnection(&self, name: ProcessName, gateway_index: usize, error: &GatewayError) {
        let disconnection_count = &mut self.result.lock().disconnection_count;
        *disconnection_count += 1;
        if *disconnection_count <= MAX_LOGGED_DISCONNECTION_COUNT {
            eprintln!("{name} left server {gateway_index}: {error}");
        }
    }

    /// Records `payments` of `block`, which `name` verified at `verified_us`.
    pub(super) fn record_payments(
        &self,
        name: ProcessName,
        block: &VerifiedHeader,
        payments: Vec<Payment>,
        verified_us: u64,
    ) {
        let start_us = self.start_us.load(Ordering::Relaxed);
        let (result, mut latency) = (&mut *self.result.lock(), self.latency.lock());
        for (label, fingerprint) in payments {
            result.deliveries.record_payment(label, fingerprint, start_us, verified_us);
            result.submit_to_slot.record_interval(start_us + label.at_us, block.get_timestamp_ms() * 1000);
            latency.record_interval(start_us + label.at_us, verified_us);
        }
        result.deliveries.record_block(name, block.get_id());
    }
}
