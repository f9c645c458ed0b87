//! The bridge. It credits each payment to the account on a partner ledger that the payment's reference names.

use std::path::Path;

use rusqlite::{Connection, OptionalExtension, params};
use tilbury_types::{Amount, AssetId, Reference, Transfer};

use crate::consumer::open_shared_database;
use crate::{Outcome, Payment, PaymentHandler, add_to_checksum};
use tilbury_client::StorageError;
use tilbury_client::database::read_amount;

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
    /// Stores in `marker_directory` that a sink has every payment of `lane_id` below `next_sequence`. A bridge's database
    /// with [that directory](crate::ConsumerDatabase::open_with_marker_directory) then processes no further payment.
    ///
    /// # Errors
    /// Returns the system's error if `marker_directory` is not writable.
    pub fn record_sink_position(
        marker_directory: &Path,
        lane_id: crate::LaneId,
        next_sequence: u64,
    ) -> std::io::Result<()> {
        crate::SinkMarker::new(marker_directory, lane_id).write_position(next_sequence)
    }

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

/// Returns the partner address that `payment` names, or the reason to park it.
pub(crate) fn parse_partner_address(payment: &Payment) -> Result<&str, &'static str> {
    let Reference::PartnerAddress(address) = &payment.transfer.reference else { return Err("no_partner_address") };
    let is_valid = |address: &&str| !address.is_empty() && address.bytes().all(|byte| matches!(byte, b' '..=b'~'));
    str::from_utf8(address.as_slice()).ok().filter(is_valid).ok_or("invalid_partner_address")
}

impl PaymentHandler for Bridge {
    const ROLE: &str = "bridge";
    const SCHEMA: &str = "
        CREATE TABLE partner_balances (
            address TEXT, asset INTEGER, amount TEXT NOT NULL, PRIMARY KEY (address, asset)
        ) STRICT, WITHOUT ROWID;";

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
