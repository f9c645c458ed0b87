//! The simulated merchant terminal. It releases the goods of an invoice for the first payment that matches it.

use std::path::Path;

use rusqlite::{Connection, OptionalExtension, params};
use tilbury_types::{Amount, AssetId, Reference, ShortBytes};

use crate::consumer::open_shared_database;
use crate::database::{begin_write, read_amount};
use crate::{Outcome, Payment, PaymentHandler, StorageError};

/// Goods that await a payment with exactly these values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invoice {
    /// The identifier that the payer puts in [`Reference::Invoice`].
    pub reference: ShortBytes,
    /// The asset of the price.
    pub asset: AssetId,
    /// The price.
    pub amount: Amount,
}

/// The [`PaymentHandler`] of a merchant terminal. A release is the payment's record with [`Outcome::Fulfilled`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Terminal {
    /// Whether a payment that names no stored invoice releases goods too. This is for load tests.
    pub accepts_any_invoice: bool,
}

impl Terminal {
    /// Stores `invoices` in the database at `path`, whose terminal can be running. Repeating an invoice has no effect.
    ///
    /// # Errors
    /// Returns [`StorageError`], and stores nothing, if a reference is already stored with another price.
    pub fn add_invoices(path: &Path, invoices: &[Invoice]) -> Result<(), StorageError> {
        let database = open_shared_database::<Self>(path)?;
        let transaction = begin_write(&database)?;
        invoices.iter().try_for_each(|invoice| insert_invoice(&transaction, invoice))?;
        Ok(transaction.commit()?)
    }

    /// Stores `invoice` for a new sale, as [`Terminal::add_invoices`] does.
    ///
    /// # Errors
    /// As [`Terminal::add_invoices`], and [`StorageError::InvoicePaid`] if its reference has been paid.
    pub fn open_invoice(path: &Path, invoice: &Invoice) -> Result<(), StorageError> {
        let database = open_shared_database::<Self>(path)?;
        let transaction = begin_write(&database)?;
        if let Some(sequence) = read_invoice(&transaction, &invoice.reference)?.and_then(|it| it.paid_by_sequence) {
            return Err(StorageError::InvoicePaid { reference: describe_reference(&invoice.reference), sequence });
        }
        insert_invoice(&transaction, invoice)?;
        Ok(transaction.commit()?)
    }
}

fn describe_reference(reference: &ShortBytes) -> String {
    String::from_utf8_lossy(reference.as_slice()).escape_debug().to_string()
}

fn insert_invoice(database: &Connection, Invoice { reference, asset, amount }: &Invoice) -> Result<(), StorageError> {
    match read_invoice(database, reference)? {
        Some(stored) if (stored.asset, stored.amount) == (*asset, *amount) => {}
        Some(_) => return Err(StorageError::InvoiceConflict(describe_reference(reference))),
        None => {
            let values = params![reference.as_slice(), asset.0, amount.to_string()];
            database.prepare_cached("INSERT INTO invoices VALUES (?, ?, ?, NULL)")?.execute(values)?;
        }
    }
    Ok(())
}

struct StoredInvoice {
    asset: AssetId,
    amount: Amount,
    paid_by_sequence: Option<u64>,
}

fn read_invoice(database: &Connection, reference: &ShortBytes) -> rusqlite::Result<Option<StoredInvoice>> {
    let query = "SELECT asset, amount, paid_by_sequence FROM invoices WHERE reference = ?";
    let invoice = database.prepare_cached(query)?.query_row([reference.as_slice()], |row| {
        Ok(StoredInvoice { asset: AssetId(row.get(0)?), amount: read_amount(row, 1)?, paid_by_sequence: row.get(2)? })
    });
    invoice.optional()
}

impl PaymentHandler for Terminal {
    const ROLE: &str = "terminal";
    const SCHEMA: &str = "
        CREATE TABLE invoices (
            reference BLOB PRIMARY KEY, asset INTEGER NOT NULL, amount TEXT NOT NULL, paid_by_sequence INTEGER
        ) STRICT, WITHOUT ROWID;";

    fn handle_payment(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Outcome> {
        let park_payment = |reason: &str| Ok(Outcome::Parked(reason.into()));
        let handle_unknown =
            |reason| if self.accepts_any_invoice { Ok(Outcome::Fulfilled) } else { park_payment(reason) };
        let Reference::Invoice(reference) = &payment.transfer.reference else {
            return handle_unknown("no_invoice_reference");
        };
        match read_invoice(database, reference)? {
            None => handle_unknown("unknown_invoice"),
            Some(invoice) if invoice.paid_by_sequence.is_some() => park_payment("invoice_already_paid"),
            Some(invoice) if invoice.asset != payment.transfer.asset => park_payment("wrong_asset"),
            Some(invoice) if invoice.amount != payment.transfer.amount => park_payment("wrong_amount"),
            Some(_) => {
                (database.prepare_cached("UPDATE invoices SET paid_by_sequence = ? WHERE reference = ?")?)
                    .execute(params![payment.sequence, reference.as_slice()])?;
                Ok(Outcome::Fulfilled)
            }
        }
    }

    fn is_expecting_payment(&self, database: &Connection) -> rusqlite::Result<bool> {
        let query = "SELECT 1 FROM invoices WHERE paid_by_sequence IS NULL";
        Ok(self.accepts_any_invoice || database.prepare_cached(query)?.exists([])?)
    }
}
