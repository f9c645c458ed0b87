//! The checks and the records of what the fleet's subscriptions yield.

use std::sync::atomic::Ordering;

use tilbury_client::GatewayError;
use tilbury_light::VerifiedHeader;
use tilbury_types::{Address, Receipt};

use super::Recorder;
use crate::label::{RecipientGroup, TransferLabel};
use crate::plan::{Plan, ProcessName};
use crate::receipt_ids::ReceiptIds;
use crate::results::{Promise, compute_fingerprint};

/// Number of disconnections whose cause a shard writes to its log.
const MAX_LOGGED_DISCONNECTION_COUNT: u64 = 100;

/// A payment's label and fingerprint.
type Payment = (TransferLabel, u64);

/// Checks, independently of the SDK, that one terminal gets its own payments in order, and none twice.
pub(super) struct PaymentCounter {
    terminal_index: u32,
    address: Address,
    group: RecipientGroup,
    pub(super) payment_count: u64,
    receipt_ids: ReceiptIds,
}

impl PaymentCounter {
    pub(super) fn new(plan: &Plan, terminal_index: u32, address: Address) -> Self {
        let group = plan.get_recipient_group(plan.get_terminal_account(terminal_index));
        Self { terminal_index, address, group, payment_count: 0, receipt_ids: ReceiptIds::default() }
    }

    /// Returns the payment of `receipt`, or records a violation if it is not the terminal's next.
    pub(super) fn count_payment(&mut self, receipt: &Receipt, recorder: &Recorder) -> Option<Payment> {
        self.payment_count += 1;
        if let Some((transfer, sequence)) = receipt.get_payment()
            && (transfer.recipient, sequence) == (self.address, self.payment_count)
            && let Some(label) = TransferLabel::from_reference(&transfer.reference, self.group)
        {
            if let Err(error) = self.receipt_ids.add_payment(label, &receipt.id) {
                recorder.add_violation(ProcessName::Terminal(self.terminal_index), Promise::P5, error.to_string());
            }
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

#[cfg(test)]
mod tests {
    use tilbury_types::{Amount, AssetId, Lane, ReceiptDetail, ResultCode, TransactionId, Transfer};

    use super::*;
    use crate::label::TransferClass;
    use crate::plan::build_test_plan;

    #[test]
    fn second_execution_with_the_next_sequence_number_violates_p5() {
        let (recorder, recipient) = (Recorder::default(), Address([1; 32]));
        let reference = TransferLabel { class: TransferClass::Regular, group: RecipientGroup::Other, at_us: 7 }
            .to_reference(false, None);
        let transfer = Transfer { recipient, lane: Lane(0), asset: AssetId(1), amount: Amount(5), reference };
        let mut counter = PaymentCounter::new(&build_test_plan(&[]), 0, recipient);
        for (incoming_sequence, id_byte, expected_count) in [(1, 1, 0), (2, 2, 0), (3, 1, 1)] {
            let receipt = Receipt {
                id: TransactionId([id_byte; 32]),
                sender: Address([2; 32]),
                outgoing_sequence: incoming_sequence,
                fee: Amount(1),
                code: ResultCode::SUCCESS,
                detail: ReceiptDetail::Transfer { transfer: transfer.clone(), incoming_sequence },
            };
            counter.count_payment(&receipt, &recorder);
            assert_eq!(recorder.result.lock().deliveries.violations.0.len(), expected_count);
        }
    }
}
