//! The simulated merchant terminal. It releases the goods of an invoice for the first payment that matches it.
//!
//! An invoice has one stored status, which leaves `open` once, in a transaction of the database. So a payment, a
//! cancellation and the expiry can race, and the invoice still has exactly one outcome.

mod acceptance;
mod checkout;
mod invoices;

use std::path::Path;

pub use checkout::{Checkout, InvoiceState, InvoiceStatus, generate_reference};
pub use invoices::Invoice;
use invoices::{expire_invoices, insert_invoice, read_invoice};
use rusqlite::{Connection, params};
use tilbury_terminal::invoice::{
    ALREADY_PAID_REASON, AssetAmount, IncomingPayment, NamedInvoice, POSSIBLY_PAID_REASON, Phase,
};
use tilbury_types::{HoldId, Reference, Transfer};

use crate::consumer::{
    add_to_checksum, commit_repeatable_write, open_shared_database, raise_revision, read_first_unprocessed_sequence,
    read_last_skipped_sequence,
};
use crate::guard::Guard;
use crate::{Completeness, Demand, Outcome, Payment, PaymentHandler, PaymentRecord, RepeatRule};
use tilbury_client::StorageError;

/// The [`PaymentHandler`] of a merchant terminal. A release is the payment's record with [`Outcome::Fulfilled`].
/// [`Checkout`] runs its sales.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terminal {
    /// Whether a payment that names no stored invoice releases goods too. This is for load tests.
    pub accepts_any_invoice: bool,
}

impl Terminal {
    /// Stores `invoices`, which never expire, in the database at `path`, whose terminal can be running. Repeating an
    /// invoice has no effect, also if it has ended. The database that has processed skipped payments can have had the
    /// first list that follows them, so its new invoices are [`InvoiceStatus::Unknown`] until they are paid or cancelled.
    ///
    /// # Errors
    /// Returns [`StorageError`], and stores nothing, if a reference is already stored with another price.
    pub fn add_invoices(path: &Path, invoices: &[Invoice]) -> Result<(), StorageError> {
        Self::import_list(path, invoices, false)
    }

    /// As [`Self::add_invoices`], with the caller's statement that no other database has settled or cancelled any of `invoices`.
    ///
    /// # Errors
    /// As [`Self::add_invoices`].
    pub fn add_unpaid_invoices(path: &Path, invoices: &[Invoice]) -> Result<(), StorageError> {
        Self::import_list(path, invoices, true)
    }

    fn import_list(path: &Path, invoices: &[Invoice], is_unpaid: bool) -> Result<(), StorageError> {
        commit_repeatable_write(&open_shared_database::<Self>(path)?, path, |transaction| {
            let skipped_sequence = read_last_skipped_sequence(transaction)?;
            let query = "SELECT listed_skip_sequence != ? FROM consumer";
            let is_first_list = transaction.query_row(query, [skipped_sequence], |row| row.get(0))?;
            let previous_sequence = read_first_unprocessed_sequence(transaction)? - 1;
            let first_sequence = if is_first_list { skipped_sequence } else { previous_sequence }.max(1);
            let update = "UPDATE invoices SET first_sequence = max(first_sequence, ? + 1) WHERE reference = ?";
            let mut has_new_invoice = false;
            for invoice in invoices {
                has_new_invoice |= insert_invoice(transaction, invoice, None, first_sequence)?;
                if is_unpaid {
                    transaction
                        .prepare_cached(update)?
                        .execute(params![skipped_sequence, invoice.reference.as_slice()])?;
                }
            }
            if has_new_invoice {
                transaction.execute("UPDATE consumer SET listed_skip_sequence = ?", [skipped_sequence])?;
            }
            Ok(())
        })
    }

    /// Dates the invoices that [`Self::add_invoices`] has stored under a start of up to `wrong_start` before the last
    /// payment that the lower `start` skips.
    pub(crate) fn correct_listed_invoices(database: &Connection, wrong_start: u64, start: u64) -> rusqlite::Result<()> {
        let update = "UPDATE invoices SET first_sequence = max(?1 - 1, 1) \
                      WHERE status = 'open' AND expiry_ms IS NULL AND first_sequence BETWEEN ?1 AND ?2 - 1";
        database.execute(update, [start, wrong_start]).map(drop)
    }

    /// Makes the invoices unknown that the payments of an abandoned fork, from `first_sequence` on, have settled.
    pub(crate) fn reopen_invoices(database: &Connection, first_sequence: u64) -> rusqlite::Result<()> {
        let update = "UPDATE invoices SET status = 'open', paid_by_sequence = NULL, first_sequence = 0 WHERE paid_by_sequence >= ?";
        add_to_checksum(database, (database.execute(update, [first_sequence])? as u64).wrapping_neg())
    }

    /// Settles the invoice again that `record` has settled on an abandoned fork, by the continuing chain's payment `sequence`.
    pub(crate) fn renumber_payment(
        database: &Connection,
        record: &PaymentRecord,
        sequence: u64,
    ) -> rusqlite::Result<()> {
        let ((Some(reference), ..) | (None, Outcome::Fulfilled, Reference::Invoice(reference))) =
            (&record.accepted_reference, &record.outcome, &record.payment.transfer.reference)
        else {
            return Ok(());
        };
        let update = "UPDATE invoices SET status = 'paid', paid_by_sequence = ? WHERE reference = ? AND status = 'open' \
                      AND first_sequence = 0 AND NOT EXISTS (SELECT 1 FROM abandoned_payments WHERE accepted_reference = reference)";
        add_to_checksum(database, database.execute(update, params![sequence, reference.as_slice()])? as u64)
    }
}

impl PaymentHandler for Terminal {
    const ROLE: &str = "terminal";
    const SCHEMA: &str = invoices::SCHEMA;

    fn handle_payment(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Outcome> {
        let Transfer { asset, amount, reference, .. } = &payment.transfer;
        let reference = if let Reference::Invoice(reference) = reference { Some(reference) } else { None };
        let mut incoming = IncomingPayment {
            value: AssetAmount { asset: *asset, base_units: amount.0 },
            timestamp_ms: payment.timestamp_ms.unwrap_or(0),
            has_invoice_reference: reference.is_some(),
            is_capture: HoldId::from_receipt_id(&payment.id).is_some(),
        };
        let Some(stored) = reference.map_or(Ok(None), |reference| read_invoice(database, reference))? else {
            let reason = incoming.find_parked_reason(None).filter(|_| !self.accepts_any_invoice);
            return Ok(reason.map_or(Outcome::Fulfilled, |reason| Outcome::Parked(reason.into())));
        };
        let mut invoice =
            NamedInvoice { price: stored.invoice.get_price(), phase: stored.phase, lifetime: stored.lifetime };
        if invoice.phase == Phase::Cancelled && !Guard::Cancellation.is_enabled() {
            invoice.phase = Phase::Open;
        }
        if !Guard::LatePayment.is_enabled() {
            invoice.lifetime.expiry_ms = None;
        }
        if !Guard::RestoredInvoice.is_enabled() {
            invoice.lifetime.first_sequence = 1;
        }
        incoming.is_capture &= Guard::Capture.is_enabled();
        if let Some(reason) = incoming.find_parked_reason(Some(&invoice)) {
            return Ok(Outcome::Parked(reason.into()));
        }
        invoices::set_phase(database, &stored.invoice.reference, Phase::Paid(payment.sequence))
            .map(|()| Outcome::Fulfilled)
    }

    fn find_repeat_rule(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Option<RepeatRule>> {
        let Transfer { reference: Reference::Invoice(reference), asset, amount, .. } = &payment.transfer else {
            return Ok(None);
        };
        Ok(read_invoice(database, reference)?
            .filter(|it| it.phase == Phase::Open && (it.invoice.asset, it.invoice.amount) == (*asset, *amount))
            .map(|stored| RepeatRule {
                first_sequence: stored.lifetime.first_sequence,
                parked_reason: ALREADY_PAID_REASON,
                uncertain_reason: POSSIBLY_PAID_REASON,
            }))
    }

    fn handle_audit(&self, database: &Connection, completeness: Completeness) -> rusqlite::Result<()> {
        let first_sequence = if Guard::ExpiryAfterGap.is_enabled() { completeness.first_sequence } else { 0 };
        match expire_invoices(database, first_sequence, completeness.until_ms)? {
            0 => Ok(()),
            expired_count => add_to_checksum(database, expired_count as u64).and_then(|()| raise_revision(database)),
        }
    }

    fn handle_start(database: &Connection, first_sequence: u64) -> rusqlite::Result<()> {
        let update = "UPDATE invoices SET first_sequence = ?1 WHERE status = 'open' AND first_sequence > ?1";
        database.execute(update, [first_sequence]).map(drop)
    }

    fn compute_checksum(database: &Connection) -> rusqlite::Result<Option<u64>> {
        database.query_row("SELECT count(*) FROM invoices WHERE status != 'open'", [], |row| row.get(0))
    }

    fn read_demand(&self, database: &Connection) -> rusqlite::Result<Demand> {
        let query = "SELECT EXISTS (SELECT 1 FROM invoices WHERE status = 'open'), \
                     (SELECT min(expiry_ms) FROM invoices WHERE status = 'open')";
        let (has_invoice, deadline_ms): (bool, _) =
            database.prepare_cached(query)?.query_row([], |row| row.try_into())?;
        Ok(Demand { is_expecting: has_invoice || self.accepts_any_invoice, deadline_ms })
    }
}
