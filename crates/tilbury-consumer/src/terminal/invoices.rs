//! The table of a terminal's invoices.

use rusqlite::{Connection, OptionalExtension, params};
use tilbury_terminal::invoice::{AssetAmount, Lifetime, Phase};
use tilbury_types::{Amount, AssetId, ShortBytes};

use crate::consumer::add_to_checksum;
use tilbury_client::database::read_amount;
use tilbury_client::{StorageError, get_unix_time_ms};

/// `first_sequence` is the lane's next payment when the invoice was opened, at the local time `opening_time_ms`. It is
/// zero if a lost database may have ended the invoice.
pub(super) const SCHEMA: &str = "
    CREATE TABLE invoices (
        reference BLOB PRIMARY KEY, asset INTEGER NOT NULL, amount TEXT NOT NULL, paid_by_sequence INTEGER,
        status TEXT NOT NULL, expiry_ms INTEGER, first_sequence INTEGER NOT NULL, opening_time_ms INTEGER NOT NULL
    ) STRICT, WITHOUT ROWID;
    CREATE INDEX open_invoices ON invoices (expiry_ms) WHERE status = 'open';";

/// Goods that await a payment with exactly these values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invoice {
    /// The identifier that the payer puts in [`tilbury_types::Reference::Invoice`].
    pub reference: ShortBytes,
    /// The asset of the price.
    pub asset: AssetId,
    /// The price.
    pub amount: Amount,
}

impl Invoice {
    pub(super) fn get_price(&self) -> AssetAmount<AssetId> {
        AssetAmount { asset: self.asset, base_units: self.amount.0 }
    }
}

pub(super) struct StoredInvoice {
    pub(super) invoice: Invoice,
    pub(super) phase: Phase,
    pub(super) lifetime: Lifetime,
    pub(super) opening_time_ms: u64,
}

pub(super) fn describe_reference(reference: &ShortBytes) -> String {
    String::from_utf8_lossy(reference.as_slice()).escape_debug().to_string()
}

pub(super) fn read_invoice(database: &Connection, reference: &ShortBytes) -> rusqlite::Result<Option<StoredInvoice>> {
    let query = "SELECT asset, amount, paid_by_sequence, status, expiry_ms, first_sequence, opening_time_ms \
                 FROM invoices WHERE reference = ?";
    let invoice = database.prepare_cached(query)?.query_row([reference.as_slice()], |row| {
        let invoice =
            Invoice { reference: reference.clone(), asset: AssetId(row.get(0)?), amount: read_amount(row, 1)? };
        let phase = match (row.get(2)?, row.get_ref(3)?.as_str()?) {
            (Some(sequence), _) => Phase::Paid(sequence),
            (None, "open") => Phase::Open,
            (None, "expired") => Phase::Expired,
            (None, _) => Phase::Cancelled,
        };
        Ok(StoredInvoice {
            invoice,
            phase,
            lifetime: Lifetime { expiry_ms: row.get(4)?, first_sequence: row.get(5)? },
            opening_time_ms: row.get(6)?,
        })
    });
    invoice.optional()
}

/// Stores `invoice`, unless its reference is stored with the same price. Its status is unknown while a payment from
/// `first_sequence` on is missing or skipped. Returns whether it is new.
pub(super) fn insert_invoice(
    database: &Connection,
    invoice: &Invoice,
    expiry_ms: Option<u64>,
    first_sequence: u64,
) -> Result<bool, StorageError> {
    let Invoice { reference, asset, amount } = invoice;
    match read_invoice(database, reference)? {
        Some(stored) if stored.invoice == *invoice => Ok(false),
        Some(_) => Err(StorageError::InvoiceConflict(describe_reference(reference))),
        None => {
            let insert = "INSERT INTO invoices VALUES (?, ?, ?, NULL, 'open', ?, ?, ?)";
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
pub(super) fn expire_invoices(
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
pub(super) fn set_phase(database: &Connection, reference: &ShortBytes, phase: Phase) -> rusqlite::Result<()> {
    let sequence = if let Phase::Paid(sequence) = phase { Some(sequence) } else { None };
    let update = "UPDATE invoices SET status = ?, paid_by_sequence = ? WHERE reference = ?";
    database.prepare_cached(update)?.execute(params![phase.get_name(), sequence, reference.as_slice()])?;
    add_to_checksum(database, 1)
}
