//! Which parked payments can settle an invoice.

use rusqlite::Connection;
use tilbury_types::Reference;

use super::invoices::Invoice;
use crate::consumer::{AuditRecord, is_acceptance_unknown, read_refund_gaps, read_unrefunded_payments};
use crate::guard::Guard;
use crate::{InvoiceError, Payment, StorageError};

/// Age of the latest audit above which the lane's state is unknown. It exceeds the longest time between two audits.
pub(super) const MAX_AUDIT_AGE_MS: u64 = 9_500;

/// Returns the parked payments `sequences`, or all that name `invoice` if that is empty. They cover its price.
pub(super) fn select_payments(
    database: &Connection,
    invoice: &Invoice,
    sequences: &[u64],
) -> Result<Vec<Payment>, StorageError> {
    let records = read_unrefunded_payments(database)?.into_iter().filter(|record| record.accepted_reference.is_none());
    let mut payments: Vec<_> = records.map(|record| record.payment).collect();
    payments.retain(|payment| {
        let is_selected = sequences.contains(&payment.sequence)
            || (sequences.is_empty() && payment.transfer.reference == Reference::Invoice(invoice.reference.clone()));
        is_selected && payment.transfer.asset == invoice.asset
    });
    if let Some(sequence) = sequences.iter().find(|sequence| payments.iter().all(|it| it.sequence != **sequence)) {
        return Err(InvoiceError::Unacceptable(*sequence).into());
    }
    let parked_amount = payments.iter().map(|payment| payment.transfer.amount.0).fold(0, u64::saturating_add);
    if payments.is_empty() || parked_amount < invoice.amount.0 {
        return Err(InvoiceError::Underpaid { parked_amount, amount: invoice.amount.0 }.into());
    }
    for Payment { sequence, .. } in &payments {
        if is_acceptance_unknown(database, *sequence)? {
            return Err(InvoiceError::UnknownAcceptance(*sequence).into());
        }
    }
    Ok(payments)
}

/// Checks that the terminal knows every refund of `payment` up to [`MAX_AUDIT_AGE_MS`] before the local `request_time_ms`.
pub(super) fn check_unrefunded(
    database: &Connection,
    payment: &Payment,
    request_time_ms: u64,
) -> Result<(), StorageError> {
    let (sequence, gaps) = (payment.sequence, read_refund_gaps(database, payment.block.height)?);
    if let Some((first, last)) = gaps.first().zip(gaps.last()).filter(|_| Guard::UnexaminedRefund.is_enabled()) {
        return Err(
            InvoiceError::RefundGap { sequence, first_sequence: *first.start(), last_sequence: *last.end() }.into()
        );
    }
    let audit = AuditRecord::read(database)?;
    let known_until_ms = audit.block_time_ms.max(payment.timestamp_ms.unwrap_or(0));
    if audit.to_chain_time_ms(request_time_ms) > known_until_ms + MAX_AUDIT_AGE_MS {
        return Err(InvoiceError::NoCurrentAudit(sequence).into());
    }
    Ok(())
}
