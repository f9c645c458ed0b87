//! Settles the paid sales that no process has released: the merchant states that their goods were delivered, or refunds them.
//!
//! A sale leaves the status `recorded` once, so a delivery and a refund exclude each other. The refund is stored before it is sent.

use rusqlite::Connection;
use tilbury_client::GatewayPool;
use tilbury_terminal::invoice::Phase;
use tilbury_terminal::sale::UNKNOWN_SALE_REASON;
use tilbury_types::{Amount, Reference};

use super::checkout::Checkout;
use crate::error::{ConsumerError, InvoiceError, StorageError};
use crate::payment::{Outcome, Payment, PaymentRecord};
use crate::queries::{RefundReceipts, create_query_client, fetch_refunds};
use crate::tables::invoices::{Settlement, StoredInvoice, get_settled_name, read_invoice, set_settlement};
use crate::tables::records::{mark_accepted, query_records};
use crate::tables::refunds::is_refund_of;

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

/// Returns the payments that have settled a sale together with `record`, in sequence order.
fn list_sale_payments(database: &Connection, record: PaymentRecord) -> Result<Vec<Payment>, StorageError> {
    let Some(name) = &record.accepted_reference else { return Ok(vec![record.payment]) };
    let records = query_records(database, "WHERE accepted_reference = ? ORDER BY sequence", [name.as_slice()])?;
    Ok(records.into_iter().map(|record| record.payment).collect())
}

/// A payment of a sale, with the refunds that the chain has for it.
#[derive(Clone, Debug)]
pub struct RefundedPayment {
    /// The payment.
    pub payment: Payment,
    /// The number of its successful refunds.
    pub refund_count: u32,
    /// The amount that they have not returned.
    pub remainder: Amount,
}

impl Checkout {
    /// Returns the payments of the sale that the payment `sequence` settles, or `None` unless `gateways`, or else those of the
    /// database, prove all their refunds. The database stores only the refunds of parked payments.
    ///
    /// # Errors
    /// Returns [`ConsumerError`] if that payment was released or settles no sale, or no gateway answers.
    pub async fn fetch_sale_refunds(
        &self,
        sequence: u64,
        gateways: Option<&GatewayPool>,
    ) -> Result<Option<Vec<RefundedPayment>>, ConsumerError> {
        let (payments, client) = self.reader.read_snapshot(|database| {
            let payments = list_sale_payments(database, find_sale(database, sequence)?.0)?;
            Ok::<_, StorageError>((payments, create_query_client(database, gateways)?))
        })?;
        let Some(mut client) = client else { return Ok(None) };
        let mut refunds = RefundReceipts::new();
        let Payment { transfer, block, .. } = &payments[0];
        let is_complete = fetch_refunds(&mut client, transfer.recipient, block.height, &mut refunds).await?;
        let subtract_refunds = |payment: Payment| {
            let receipts = refunds.get(&payment.id).into_iter().flatten().filter(|it| is_refund_of(it, &payment));
            let amounts = Vec::from_iter(receipts.filter_map(|it| Some(it.get_payment()?.0.amount.0)));
            let remainder = Amount(amounts.iter().copied().fold(payment.transfer.amount.0, u64::saturating_sub));
            RefundedPayment { payment, refund_count: amounts.len() as u32, remainder }
        };
        Ok(is_complete.then(|| payments.into_iter().map(subtract_refunds).collect()))
    }

    /// Returns the payments that await [`Self::mark_delivered`] or a refund, in sequence order. Of several that were accepted for
    /// one invoice, it has the last.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is unreadable.
    pub fn list_unsettled_payments(&self) -> Result<Vec<PaymentRecord>, StorageError> {
        let clauses = "WHERE sequence IN (\
            SELECT payment_sequence FROM invoices WHERE status IN ('recorded', 'refunding') UNION \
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
            list_sale_payments(transaction, record)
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
