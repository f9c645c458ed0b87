//! The bridge. It credits each payment to the account on a partner ledger that the payment's reference names.

use std::path::Path;

use rusqlite::{Connection, OptionalExtension, params};
use tilbury_types::{Amount, AssetId, Transfer};

use crate::database::access::open_shared_database;
use crate::error::StorageError;
use crate::payment::{Outcome, Payment, PaymentHandler, parse_partner_address};
use crate::sqlite::read_amount;
use crate::tables::checksum::add_to_checksum;

/// The balance of one account of the partner ledger in one asset.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartnerBalance {
    /// The account on the partner ledger.
    pub partner_address: String,
    /// The asset.
    pub asset: AssetId,
    /// The sum of the account's payouts.
    pub amount: Amount,
}

/// The [`PaymentHandler`] of the bridge. The partner ledger is a table of its database, and a partner address is any
/// non-empty string of printable ASCII characters.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bridge;

impl Bridge {
    /// Returns the partner ledger in the database at `path`, in order of address and asset. The bridge can be running.
    ///
    /// # Errors
    /// Returns [`StorageError`] if `path` is not a readable database of a bridge.
    pub fn read_balances(path: &Path) -> Result<Vec<PartnerBalance>, StorageError> {
        let database = open_shared_database::<Self>(path)?;
        let mut statement = database.prepare("SELECT address, asset, amount FROM partner_balances ORDER BY 1, 2")?;
        let balances = statement.query_map([], |row| {
            let (partner_address, asset) = (row.get(0)?, AssetId(row.get(1)?));
            Ok(PartnerBalance { partner_address, asset, amount: read_amount(row, 2)? })
        })?;
        Ok(balances.collect::<Result<_, _>>()?)
    }
}

impl PaymentHandler for Bridge {
    const ROLE: &str = "bridge";
    const SCHEMA: &str = "
        CREATE TABLE partner_balances (
            address TEXT, asset INTEGER, amount TEXT NOT NULL, PRIMARY KEY (address, asset)
        ) STRICT, WITHOUT ROWID;";
    const NEEDS_ASSIGNMENT: bool = true;

    fn handle_payment(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Outcome> {
        let Transfer { asset, amount, .. } = &payment.transfer;
        let address = match parse_partner_address(payment) {
            Ok(address) => address,
            Err(reason) => return Ok(Outcome::Parked(reason.into())),
        };
        let balance = (database
            .prepare_cached("SELECT amount FROM partner_balances WHERE address = ? AND asset = ?")?)
        .query_row(params![address, asset.0], |row| read_amount(row, 0))
        .optional()?;
        let Some(balance) = balance.unwrap_or_default().checked_add(*amount) else {
            return Ok(Outcome::Parked("partner_balance_overflow".into()));
        };
        (database.prepare_cached("INSERT OR REPLACE INTO partner_balances VALUES (?, ?, ?)")?).execute(params![
            address,
            asset.0,
            balance.to_string()
        ])?;
        add_to_checksum(database, amount.0).map(|()| Outcome::Fulfilled)
    }

    fn compute_checksum(database: &Connection) -> rusqlite::Result<Option<u64>> {
        let mut statement = database.prepare("SELECT amount FROM partner_balances")?;
        let mut amounts = statement.query_map([], |row| read_amount(row, 0))?;
        amounts.try_fold(0_u64, |sum, amount| Ok(sum.wrapping_add(amount?.0))).map(Some)
    }
}
