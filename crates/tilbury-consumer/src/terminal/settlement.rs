//! Settles the paid sales that no process has released: the merchant states that their goods were delivered, or refunds them.
//!
//! A sale leaves the status `recorded` once, so a delivery and a refund exclude each other. The refund is stored before it is sent.

use rusqlite::Connection;
use tilbury_client::{InvoiceError, StorageError};
use tilbury_terminal::invoice::Phase;
use tilbury_terminal::sale::UNKNOWN_SALE_REASON;
use tilbury_types::Reference;

use super::checkout::Checkout;
use crate::payment::{Outcome, Payment, PaymentRecord};
use crate::tables::invoices::{Settlement, StoredInvoice, get_settled_name, read_invoice, set_settlement};
use crate::tables::records::{mark_accepted, query_records};

/// What a payment settles.
enum Sale {
    /// An invoice with this settlement.
    Stored(Box<StoredInvoice>, Settlement),
    /// The database is from before the sale.
    Unknown,
}

/// Returns the record `sequence` with its sale, unless that was released.
fn find_sale(database: &Connection, sequence: u64) -> Result<(PaymentRecord, Sale), StorageError> {
    let refuse = |status| Err(InvoiceError::Settled { sequence, status }.into());
    let Some(record) = query_records(database, "WHERE sequence = ?", [sequence])?.pop() else {
        return refuse("not stored");
    };
    if record.outcome == Outcome::Parked(UNKNOWN_SALE_REASON.into()) {
        return Ok((record, Sale::Unknown));
    }
    let Some(name) = get_settled_name(&record) else { return refuse("parked") };
    let is_settled_by_record =
        |stored: &StoredInvoice| stored.phase == Phase::Paid(sequence) || record.accepted_reference.is_some();
    match read_invoice(database, name)?.filter(is_settled_by_record) {
        Some(stored @ StoredInvoice { settlement: Some(settlement), .. }) => {
            Ok((record, Sale::Stored(stored.into(), settlement)))
        }
        Some(_) => refuse("released"),
        None => refuse("for no invoice"),
    }
}

impl Checkout {
    /// Returns the payments that await [`Self::mark_delivered`] or a refund, in sequence order. Of several that were accepted for
    /// one invoice, it has the last.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is unreadable.
    pub fn list_unsettled_payments(&self) -> Result<Vec<PaymentRecord>, StorageError> {
        let clauses = "WHERE sequence IN (\
            SELECT paid_by_sequence FROM invoices WHERE status IN ('recorded', 'refunding') UNION \
            SELECT sequence FROM payments INDEXED BY refundable_payments \
            WHERE parked_reason IS NOT NULL AND NOT is_fully_refunded AND parked_reason = ? AND accepted_reference IS NULL\
            ) ORDER BY sequence";
        self.reader.read_snapshot(|database| query_records(database, clauses, [UNKNOWN_SALE_REASON]))
    }

    /// Stores the merchant's statement that the goods of the payment `sequence` have been handed over. Repeating it has no effect.
    ///
    /// # Errors
    /// Returns [`InvoiceError::Settled`] if that payment was released or is being refunded, or settles no sale.
    pub fn mark_delivered(&self, sequence: u64) -> Result<(), StorageError> {
        self.commit_write(|transaction| {
            let refuse = |status| Err(InvoiceError::Settled { sequence, status }.into());
            let (record, sale) = find_sale(transaction, sequence)?;
            match (sale, &record.payment.transfer.reference) {
                _ if !record.refunds.is_empty() => refuse("refunded"),
                (Sale::Stored(stored, Settlement::Pending | Settlement::Delivered), _) => {
                    Ok(set_settlement(transaction, &stored.invoice.reference, Some(Settlement::Delivered))?)
                }
                (Sale::Stored(_, settlement), _) => refuse(settlement.get_name()),
                (Sale::Unknown, Reference::Invoice(reference)) if record.accepted_reference.is_none() => {
                    Ok(mark_accepted(transaction, sequence, reference)?)
                }
                (Sale::Unknown, _) => Ok(()),
            }
        })
    }

    /// Stores that the sale of the payment `sequence` will not be delivered, and returns its payments. The caller refunds each
    /// in full, under an ID that makes a retry safe, and then calls [`Self::finish_refund`].
    ///
    /// # Errors
    /// Returns [`InvoiceError::Settled`] if that payment was released or delivered, or settles no sale.
    pub fn begin_refund(&self, sequence: u64) -> Result<Vec<Payment>, StorageError> {
        self.commit_write(|transaction| {
            let (record, sale) = find_sale(transaction, sequence)?;
            let stored = match sale {
                Sale::Stored(stored, settlement) if settlement != Settlement::Delivered => stored,
                // The terminal finds the refund of a parked payment by itself.
                Sale::Unknown if record.accepted_reference.is_none() => return Ok(vec![record.payment]),
                _ => return Err(InvoiceError::Settled { sequence, status: "delivered" }.into()),
            };
            if stored.settlement == Some(Settlement::Pending) {
                set_settlement(transaction, &stored.invoice.reference, Some(Settlement::Refunding))?;
            }
            let Some(name) = &record.accepted_reference else { return Ok(vec![record.payment]) };
            let records =
                query_records(transaction, "WHERE accepted_reference = ? ORDER BY sequence", [name.as_slice()])?;
            Ok(records.into_iter().map(|record| record.payment).collect())
        })
    }

    /// Stores that the refunds for [`Self::begin_refund`] with `sequence` are final.
    ///
    /// # Errors
    /// As [`Self::begin_refund`].
    pub fn finish_refund(&self, sequence: u64) -> Result<(), StorageError> {
        self.commit_write(|transaction| match find_sale(transaction, sequence)?.1 {
            Sale::Stored(stored, Settlement::Refunding) => {
                Ok(set_settlement(transaction, &stored.invoice.reference, Some(Settlement::Refunded))?)
            }
            _ => Ok(()),
        })
    }
}
