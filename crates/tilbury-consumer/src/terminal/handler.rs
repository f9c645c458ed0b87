//! The effect of a payment on a terminal's invoices. `tilbury_terminal::sale` has the rules.
//!
//! An invoice has one stored status, which leaves `open` once, in a transaction of the database. So a payment, a
//! cancellation and the expiry can race, and the invoice still has exactly one outcome.

use std::path::Path;

use rusqlite::{Connection, params};
use tilbury_terminal::invoice::{AssetAmount, IncomingPayment, Phase};
use tilbury_terminal::sale::{Decision, NamedSale, decide_payment, split_reference};
use tilbury_types::{AssetId, HoldId, Reference, Transfer};

use crate::database::access::{commit_shared_write, open_shared_database};
use crate::error::StorageError;
use crate::guard::Guard;
use crate::payment::{Completeness, Demand, Outcome, Payment, PaymentHandler};
use crate::tables::checksum::add_to_checksum;
use crate::tables::invoices::{
    self, Invoice, Settlement, StoredInvoice, expire_invoices, insert_invoice, read_invoice,
};
use crate::tables::ranges::{read_first_unprocessed_sequence, read_last_skipped_sequence};

/// The [`PaymentHandler`] of a merchant terminal. A release is the payment's record with [`Outcome::Fulfilled`], which only the
/// payment of a sale gets that was opened while this [`crate::ConsumerDatabase`] was open. [`crate::Checkout`] runs the sales.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terminal {
    /// Whether a payment that names no stored invoice is recorded instead of parked. This is for load tests.
    pub accepts_any_invoice: bool,
}

impl Terminal {
    /// Stores `invoices`, which never expire and whose payments are only recorded, in the database at `path`, whose terminal can be running. Repeating an
    /// invoice has no effect, also if it has ended. The database that has processed skipped payments can have had the
    /// first list that follows them, so its new invoices are unknown, and their payments are parked.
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
        commit_shared_write(&*open_shared_database::<Self>(path)?, |transaction| {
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
}

/// Returns the input of the rules for `stored`.
fn to_named_sale(database: &Connection, stored: &StoredInvoice) -> rusqlite::Result<NamedSale<AssetId>> {
    // The commit has checked that the latest run is this process.
    let mut sale = stored.to_named_sale(true);
    let invoice = &mut sale.invoice;
    // Without a nonce, a skipped payment can have paid the invoice.
    if stored.nonce.is_none() && read_last_skipped_sequence(database)? >= invoice.lifetime.first_sequence {
        invoice.lifetime.first_sequence = 0;
    }
    if invoice.phase == Phase::Cancelled && !Guard::Cancellation.is_enabled() {
        invoice.phase = Phase::Open;
    }
    if !Guard::LatePayment.is_enabled() {
        invoice.lifetime.expiry_ms = None;
    }
    Ok(sale)
}

impl PaymentHandler for Terminal {
    const ROLE: &str = "terminal";
    const SCHEMA: &str = invoices::SCHEMA;
    const NEEDS_ASSIGNMENT: bool = false;

    fn handle_payment(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Outcome> {
        let Transfer { asset, amount, reference, .. } = &payment.transfer;
        let (stored, nonce) = match reference {
            Reference::Invoice(reference) => {
                let (name, nonce) = split_reference(reference.as_slice());
                (read_invoice(database, name)?, nonce)
            }
            _ => (None, None),
        };
        let incoming = IncomingPayment {
            value: AssetAmount { asset: *asset, base_units: amount.0 },
            timestamp_ms: payment.timestamp_ms.unwrap_or(0),
            has_invoice_reference: matches!(reference, Reference::Invoice(_)),
            is_capture: HoldId::from_receipt_id(&payment.id).is_some() && Guard::Capture.is_enabled(),
        };
        let sale = stored.as_ref().map(|stored| to_named_sale(database, stored)).transpose()?;
        let outcome = match decide_payment(&incoming, nonce, sale.as_ref()) {
            Decision::Park(_) if stored.is_none() && self.accepts_any_invoice => Outcome::Recorded,
            Decision::Park(reason) => return Ok(Outcome::Parked(reason.into())),
            Decision::Record => Outcome::Recorded,
            Decision::Release => Outcome::Fulfilled,
        };
        // A capture can have the name of an invoice with another nonce.
        if let Some(StoredInvoice { invoice, .. }) = stored.filter(|stored| stored.nonce == nonce) {
            invoices::set_phase(database, &invoice.reference, Phase::Paid(payment.sequence))?;
            if outcome == Outcome::Recorded {
                invoices::set_settlement(database, &invoice.reference, Some(Settlement::Pending))?;
            }
        }
        Ok(outcome)
    }

    fn handle_audit(&self, database: &Connection, completeness: Completeness) -> rusqlite::Result<()> {
        let first_sequence = if Guard::ExpiryAfterGap.is_enabled() { completeness.first_sequence } else { 0 };
        match expire_invoices(database, first_sequence, completeness.until_ms)? {
            0 => Ok(()),
            expired_count => add_to_checksum(database, expired_count as u64),
        }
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
