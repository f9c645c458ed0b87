//! The table of a terminal's invoices.

use rusqlite::{Connection, OptionalExtension, params};
use tilbury_client::get_unix_time_ms;
use tilbury_terminal::invoice::{AssetAmount, Lifetime, NamedInvoice, Phase};
use tilbury_terminal::sale::{NamedSale, Nonce, join_reference, split_reference};
use tilbury_types::{Amount, AssetId, HoldId, Reference, ShortBytes};

use super::checksum::add_to_checksum;
use crate::error::{InvoiceError, StorageError};
use crate::guard::Guard;
use crate::payment::{Outcome, PaymentRecord};
use crate::sqlite::read_amount;

/// `reference` is the invoice's name, without the `nonce`. `first_sequence` is the lane's next payment when the invoice was
/// opened, at the local time `opening_time_ms`. It is zero if an abandoned fork, or a lost database of an earlier release, may
/// have ended the invoice. A sale was opened by the checkout `opener_id`, during the terminal's run `run_id`.
pub(crate) const SCHEMA: &str = "
    CREATE TABLE invoices (
        reference BLOB PRIMARY KEY, asset INTEGER NOT NULL, amount TEXT NOT NULL, payment_sequence INTEGER,
        status TEXT NOT NULL, expiry_ms INTEGER, first_sequence INTEGER NOT NULL, opening_time_ms INTEGER NOT NULL,
        nonce BLOB, run_id BLOB, opener_id BLOB
    ) STRICT, WITHOUT ROWID;
    CREATE INDEX open_invoices ON invoices (expiry_ms) WHERE status = 'open';
    CREATE INDEX unsettled_invoices ON invoices (payment_sequence) WHERE status IN ('recorded', 'refunding');";

/// The random ID of a terminal's run or of a checkout. Its only use is the comparison with the value in that process's memory.
pub(crate) type ProcessId = [u8; 16];

/// What has become of an invoice whose payment was only recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Settlement {
    /// Its goods may or may not have been handed over.
    Pending,
    /// The merchant has stated that they were.
    Delivered,
    /// The merchant has decided to refund it, and the refund has no proven result.
    Refunding,
    /// Its refund is final.
    Refunded,
}

impl Settlement {
    /// Returns `recorded`, `delivered`, `refunding` or `refunded`, which is also the stored status.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Pending => "recorded",
            Self::Delivered => "delivered",
            Self::Refunding => "refunding",
            Self::Refunded => "refunded",
        }
    }

    fn from_name(name: &str) -> Option<Self> {
        [Self::Pending, Self::Delivered, Self::Refunding, Self::Refunded].into_iter().find(|it| it.get_name() == name)
    }
}

/// Goods that await a payment with exactly these values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invoice {
    /// Its name. The payer puts it in [`Reference::Invoice`], followed by the nonce if the invoice is a sale.
    pub reference: ShortBytes,
    /// The asset of the price.
    pub asset: AssetId,
    /// The price.
    pub amount: Amount,
}

impl Invoice {
    pub(crate) fn get_price(&self) -> AssetAmount<AssetId> {
        AssetAmount { asset: self.asset, base_units: self.amount.0 }
    }
}

pub(crate) struct StoredInvoice {
    pub(crate) invoice: Invoice,
    pub(crate) phase: Phase,
    /// It exists if the invoice is paid, and its goods were not released.
    pub(crate) settlement: Option<Settlement>,
    pub(crate) lifetime: Lifetime,
    pub(crate) opening_time_ms: u64,
    pub(crate) nonce: Option<Nonce>,
    pub(crate) opener_id: Option<ProcessId>,
    /// Whether it was opened during the latest run that started on this database. That run can have ended.
    pub(crate) is_of_latest_run: bool,
}

impl StoredInvoice {
    /// Returns the reference that the payer must use.
    pub(crate) fn get_payment_reference(&self) -> ShortBytes {
        let Some(nonce) = &self.nonce else { return self.invoice.reference.clone() };
        let reference = join_reference(self.invoice.reference.as_slice(), nonce);
        ShortBytes::new(&reference).expect("the name of a sale leaves room for its nonce")
    }

    /// Returns the input of the rules. `is_terminal_running` states that the latest run has not ended.
    pub(crate) fn to_named_sale(&self, is_terminal_running: bool) -> NamedSale<AssetId> {
        let invoice = NamedInvoice { price: self.invoice.get_price(), phase: self.phase, lifetime: self.lifetime };
        let is_of_current_run = (self.is_of_latest_run || !Guard::Run.is_enabled())
            && (is_terminal_running || !Guard::RunLock.is_enabled());
        NamedSale { invoice, nonce: self.nonce, is_of_current_run }
    }
}

/// Returns whether `database` has this table. Another application can have a table of the same name.
pub(crate) fn has_invoices(database: &Connection) -> rusqlite::Result<bool> {
    database.prepare("SELECT 1 FROM pragma_table_info('invoices') WHERE name = 'opener_id'")?.exists([])
}

pub(crate) fn describe_reference(reference: &ShortBytes) -> String {
    String::from_utf8_lossy(reference.as_slice()).escape_debug().to_string()
}

/// Returns the invoice with the name `name`.
pub(crate) fn read_invoice(database: &Connection, name: &[u8]) -> rusqlite::Result<Option<StoredInvoice>> {
    let Ok(reference) = ShortBytes::new(name) else { return Ok(None) };
    let query = "SELECT asset, amount, payment_sequence, status, expiry_ms, first_sequence, opening_time_ms, nonce, opener_id, \
                 coalesce(run_id = (SELECT run_id FROM consumer), FALSE) FROM invoices WHERE reference = ?";
    let invoice = database.prepare_cached(query)?.query_row([name], |row| {
        let status = row.get_ref(3)?.as_str()?;
        let phase = match (row.get(2)?, status) {
            (Some(sequence), _) => Phase::Paid(sequence),
            (None, "open") => Phase::Open,
            (None, "expired") => Phase::Expired,
            (None, _) => Phase::Cancelled,
        };
        Ok(StoredInvoice {
            invoice: Invoice { reference, asset: AssetId(row.get(0)?), amount: read_amount(row, 1)? },
            phase,
            settlement: Settlement::from_name(status),
            lifetime: Lifetime { expiry_ms: row.get(4)?, first_sequence: row.get(5)? },
            opening_time_ms: row.get(6)?,
            nonce: row.get(7)?,
            opener_id: row.get(8)?,
            is_of_latest_run: row.get(9)?,
        })
    });
    invoice.optional()
}

/// Stores `invoice`, unless its reference is stored with the same price. Its status is unknown while a payment from
/// `first_sequence` on is missing or skipped. Returns whether it is new.
pub(crate) fn insert_invoice(
    database: &Connection,
    invoice: &Invoice,
    expiry_ms: Option<u64>,
    first_sequence: u64,
) -> Result<bool, StorageError> {
    let Invoice { reference, asset, amount } = invoice;
    match read_invoice(database, reference.as_slice())? {
        Some(stored) if stored.invoice == *invoice => Ok(false),
        Some(_) => Err(StorageError::InvoiceConflict(describe_reference(reference))),
        // No payment could name such an invoice.
        None if split_reference(reference.as_slice()).1.is_some() => {
            Err(InvoiceError::ReservedReference(describe_reference(reference)).into())
        }
        None => {
            let insert = "INSERT INTO invoices VALUES (?, ?, ?, NULL, 'open', ?, ?, ?, NULL, NULL, NULL)";
            let values = params![
                reference.as_slice(),
                asset.0,
                amount.to_string(),
                expiry_ms,
                first_sequence,
                get_unix_time_ms()
            ];
            database.prepare_cached(insert)?.execute(values)?;
            Ok(true)
        }
    }
}

/// Ends the open invoices that [`Lifetime::has_expired`] selects, and returns their number.
pub(crate) fn expire_invoices(
    database: &Connection,
    first_complete_sequence: u64,
    until_ms: u64,
) -> rusqlite::Result<usize> {
    let query = "SELECT reference, first_sequence, expiry_ms FROM invoices WHERE status = 'open' AND expiry_ms <= ?";
    let candidates: Vec<(Vec<u8>, _, _)> =
        database.prepare_cached(query)?.query_map([until_ms], |row| row.try_into())?.collect::<Result<_, _>>()?;
    let mut update = database.prepare_cached("UPDATE invoices SET status = 'expired' WHERE reference = ?")?;
    let mut expired_count = 0;
    for (reference, first_sequence, expiry_ms) in candidates {
        if (Lifetime { first_sequence, expiry_ms }).has_expired(first_complete_sequence, until_ms) {
            expired_count += update.execute([reference])?;
        }
    }
    Ok(expired_count)
}

/// Ends the open invoice `reference`.
pub(crate) fn set_phase(database: &Connection, reference: &ShortBytes, phase: Phase) -> rusqlite::Result<()> {
    let sequence = if let Phase::Paid(sequence) = phase { Some(sequence) } else { None };
    let update = "UPDATE invoices SET status = ?, payment_sequence = ? WHERE reference = ?";
    database.prepare_cached(update)?.execute(params![phase.get_name(), sequence, reference.as_slice()])?;
    add_to_checksum(database, 1)
}

/// Makes the new invoice `reference` a sale of the checkout `opener_id`, and of the terminal's latest run.
pub(crate) fn set_nonce(
    database: &Connection,
    reference: &ShortBytes,
    nonce: Nonce,
    opener_id: ProcessId,
) -> rusqlite::Result<()> {
    let update =
        "UPDATE invoices SET nonce = ?, opener_id = ?, run_id = (SELECT run_id FROM consumer) WHERE reference = ?";
    database.prepare_cached(update)?.execute(params![nonce, opener_id, reference.as_slice()]).map(drop)
}

/// Changes the status of the paid invoice `reference`. Without a `settlement`, its goods are released.
pub(crate) fn set_settlement(
    database: &Connection,
    reference: &ShortBytes,
    settlement: Option<Settlement>,
) -> rusqlite::Result<()> {
    let status = settlement.map_or("paid", Settlement::get_name);
    let update = "UPDATE invoices SET status = ? WHERE reference = ?";
    database.prepare_cached(update)?.execute(params![status, reference.as_slice()]).map(drop)
}

/// Stores that a payment from `first_sequence` on can have paid any open invoice. With zero, they can also have ended otherwise.
pub(crate) fn extend_lifetimes(database: &Connection, first_sequence: u64) -> rusqlite::Result<()> {
    if has_invoices(database)? {
        let update = "UPDATE invoices SET first_sequence = ?1 WHERE status = 'open' AND first_sequence > ?1";
        database.execute(update, [first_sequence])?;
    }
    Ok(())
}

/// Dates the imported invoices that were stored under a start of up to `wrong_start` before the last payment that the lower
/// `start` skips.
pub(crate) fn correct_listed_invoices(database: &Connection, wrong_start: u64, start: u64) -> rusqlite::Result<()> {
    let update = "UPDATE invoices SET first_sequence = max(?1 - 1, 1) \
                  WHERE status = 'open' AND expiry_ms IS NULL AND first_sequence BETWEEN ?1 AND ?2 - 1";
    database.execute(update, [start, wrong_start]).map(drop)
}

/// Makes the invoices unknown that the payments of an abandoned fork, from `first_sequence` on, have settled.
pub(crate) fn reopen_invoices(database: &Connection, first_sequence: u64) -> rusqlite::Result<()> {
    let update =
        "UPDATE invoices SET status = 'open', payment_sequence = NULL, first_sequence = 0 WHERE payment_sequence >= ?";
    add_to_checksum(database, (database.execute(update, [first_sequence])? as u64).wrapping_neg())
}

/// Returns the name of the invoice that `record` has settled, if it has not only been parked.
pub(crate) fn get_settled_name(record: &PaymentRecord) -> Option<&[u8]> {
    match (&record.accepted_reference, &record.outcome, &record.payment.transfer.reference) {
        (Some(name), ..) => Some(name.as_slice()),
        _ if HoldId::from_receipt_id(&record.payment.id).is_some() => None,
        (None, Outcome::Fulfilled | Outcome::Recorded, Reference::Invoice(reference)) => {
            Some(split_reference(reference.as_slice()).0)
        }
        _ => None,
    }
}

/// Settles the invoice again that `record` has settled on an abandoned fork, by the continuing chain's payment `sequence`.
pub(crate) fn renumber_payment(database: &Connection, record: &PaymentRecord, sequence: u64) -> rusqlite::Result<()> {
    let Some(name) = get_settled_name(record) else { return Ok(()) };
    // The stored invoice can be another sale with the same name.
    if let (None, Reference::Invoice(reference)) = (&record.accepted_reference, &record.payment.transfer.reference)
        && read_invoice(database, name)?.is_some_and(|stored| stored.nonce != split_reference(reference.as_slice()).1)
    {
        return Ok(());
    }
    let status = if record.outcome == Outcome::Fulfilled { "paid" } else { Settlement::Pending.get_name() };
    let update = "UPDATE invoices SET status = ?, payment_sequence = ? WHERE reference = ? AND status = 'open' \
                  AND first_sequence = 0 AND NOT EXISTS (SELECT 1 FROM abandoned_payments WHERE accepted_reference = reference)";
    add_to_checksum(database, database.execute(update, params![status, sequence, name])? as u64)
}
