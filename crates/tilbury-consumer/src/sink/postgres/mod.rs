//! A partner ledger in PostgreSQL.
//!
//! A commit is one message, which the server completes by itself. A bridge that is paused or cut off therefore holds no
//! lock that another bridge needs.

mod connection;
mod errors;

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::str::FromStr;

pub use connection::PostgresConnector;
use postgres_protocol::escape::escape_literal;
use serde_json::{Value, json};
use tilbury_types::{BlockId, Height};
use tokio_postgres::SimpleQueryRow;

use super::interface::{PaymentSink, SinkCursor, SinkError};
use crate::payment::{LaneId, Outcome, Payment, parse_partner_address};

/// An SQL condition that is false during a restore, from before the triggers are dropped until they exist again.
const HAS_FOREIGN_KEY: &str = "EXISTS (SELECT FROM pg_constraint \
    WHERE conrelid = to_regclass('tilbury_payments') AND confrelid = to_regclass('tilbury_cursors'))";

/// The [`PaymentSink`] of the bridge. It records each payment in the table `tilbury_payments`, and credits it in
/// `tilbury_partner_balances`, by the rules of [`crate::Bridge`]. It creates its tables with the first cursor.
pub struct PostgresLedger {
    connector: PostgresConnector,
    expects_tables: bool,
}

impl PostgresLedger {
    /// Creates the ledger at the `postgres://` URL `url`. It connects when it is first used, and again after each failure.
    ///
    /// Without an `sslmode`, it requires TLS for every host but the local one. TLS always verifies the server's name, with the
    /// system's root certificates or those in `$SSL_CERT_FILE`.
    ///
    /// # Errors
    /// Returns [`SinkError::Unusable`] if `url` is invalid. The error does not repeat it.
    pub fn new(url: &str) -> Result<Self, SinkError> {
        Ok(Self { connector: PostgresConnector::new(url)?, expects_tables: false })
    }

    /// Makes the ledger wait for missing tables instead of creating them. Use it for a sink that has had them: tables that precede
    /// a restore would accept payments before the restore has created their triggers.
    #[must_use]
    pub fn with_existing_tables(self) -> Self {
        Self { expects_tables: true, ..self }
    }

    /// Returns whether the tables exist, and [`SinkError::Unavailable`] while a restore has not completed them.
    async fn check_schema(&mut self) -> Result<bool, SinkError> {
        let query = format!("SELECT {HAS_FOREIGN_KEY} WHERE to_regclass('tilbury_cursors') IS NOT NULL");
        let cause = match self.connector.run_script(&query).await? {
            None if !self.expects_tables => return Ok(false),
            None => "its tables are missing, as before a restore. To start a new sink instead, pass --new-sink once",
            Some(row) if row.get(0) == Some("t") => return Ok(true),
            Some(_) => "tilbury_payments has no foreign key to tilbury_cursors, as during a restore",
        };
        // The privileges follow the foreign key.
        (self.expects_tables, self.connector.has_succeeded) = (true, true);
        Err(SinkError::Unavailable(cause.into()))
    }
}

/// Returns the SQL values of the columns `chain_id`, `address` and `lane`. They have only letters and digits.
fn format_lane(LaneId { chain_id, address, lane }: LaneId) -> String {
    format!("'{chain_id}', '{address}', {lane}")
}

fn parse_column<T: FromStr>(row: &SimpleQueryRow, name: &str) -> Result<T, SinkError> {
    row.get(name)
        .and_then(|text| text.parse().ok())
        .ok_or_else(|| SinkError::Unusable(format!("a stored {name} is invalid")))
}

impl PaymentSink for PostgresLedger {
    async fn read_cursor(&mut self, lane_id: LaneId) -> Result<Option<SinkCursor>, SinkError> {
        if !self.check_schema().await? {
            return Ok(None);
        }
        // One statement reads the cursor and the foreign key, because a restore can start or end between two. The tables of an
        // earlier release lack the column `ownership`.
        let query = format!(
            "SELECT next_sequence, height, to_jsonb(tilbury_cursors) ->> 'ownership' AS ownership \
             FROM (SELECT WHERE {HAS_FOREIGN_KEY}) AS complete_schema \
             LEFT JOIN tilbury_cursors ON (chain_id, address, lane) = ({})",
            format_lane(lane_id)
        );
        let row = self.connector.run_script(&query).await?;
        (self.expects_tables, self.connector.has_succeeded) = (true, true);
        let row = row.ok_or_else(|| {
            SinkError::Unavailable("a restore has dropped the foreign key of tilbury_payments".into())
        })?;
        if row.get("next_sequence").is_none() {
            return Ok(None);
        }
        let next_sequence = parse_column::<NonZeroU64>(&row, "next_sequence")?.get();
        let ownership = row.get("ownership").map(|_| parse_column(&row, "ownership")).transpose()?;
        Ok(Some(SinkCursor { next_sequence, height: Height(parse_column(&row, "height")?), ownership }))
    }

    async fn read_block(&mut self, lane_id: LaneId, sequence: u64) -> Result<Option<BlockId>, SinkError> {
        let query = format!(
            "SELECT payment.height, block_hash FROM tilbury_payments AS payment JOIN tilbury_cursors USING (cursor_id) \
             WHERE (chain_id, address, lane) = ({}) AND sequence = {sequence}",
            format_lane(lane_id)
        );
        let Some(row) = self.connector.run_script(&query).await? else { return Ok(None) };
        Ok(Some(BlockId { height: Height(parse_column(&row, "height")?), hash: parse_column(&row, "block_hash")? }))
    }

    async fn create_cursor(&mut self, lane_id: LaneId, cursor: SinkCursor) -> Result<(), SinkError> {
        // A role that may only change rows cannot run CREATE TABLE IF NOT EXISTS.
        let schema = if self.check_schema().await? { "" } else { include_str!("schema.sql") };
        let script = format!(
            "{schema} {} INSERT INTO tilbury_cursors (chain_id, address, lane, next_sequence, max_sequence, height, ownership) \
             VALUES ({}, {next_sequence}, {next_sequence}, {height}, {ownership}) ON CONFLICT DO NOTHING",
            include_str!("upgrade.sql"),
            format_lane(lane_id),
            next_sequence = cursor.next_sequence,
            height = cursor.height,
            ownership = format_ownership(cursor),
        );
        self.connector.run_script(&script).await.map(drop)
    }

    async fn commit_payments(
        &mut self,
        lane_id: LaneId,
        expected_cursor: SinkCursor,
        cursor: SinkCursor,
        payments: &[Payment],
    ) -> Result<Option<Vec<Outcome>>, SinkError> {
        let statement = format!(
            include_str!("commit.sql"),
            chain_id = lane_id.chain_id,
            lane_values = format_lane(lane_id),
            expected_sequence = expected_cursor.next_sequence,
            expected_ownership = format_ownership(expected_cursor),
            ownership = format_ownership(cursor),
            next_sequence = cursor.next_sequence,
            height = cursor.height,
            rows = escape_literal(&payments.iter().map(format_row).collect::<Value>().to_string()),
            has_foreign_key = HAS_FOREIGN_KEY,
        );
        let upgrade = if expected_cursor.ownership.is_none() { include_str!("upgrade.sql") } else { "" };
        let Some(row) = self.connector.run_script(&[upgrade, &statement].concat()).await? else { return Ok(None) };
        // A trigger can have parked a payment.
        let parked_reasons: HashMap<u64, String> = serde_json::from_str(row.get("parked_reasons").unwrap_or("{}"))
            .map_err(|_| SinkError::Unusable("a stored parked_reason is invalid".into()))?;
        let get_outcome = |payment: &Payment| {
            parked_reasons.get(&payment.sequence).cloned().map_or(Outcome::Fulfilled, Outcome::Parked)
        };
        Ok(Some(payments.iter().map(get_outcome).collect()))
    }
}

/// Returns the SQL value of the column `ownership`. It has only letters, digits and spaces.
fn format_ownership(cursor: SinkCursor) -> String {
    cursor.ownership.map_or("NULL".into(), |ownership| format!("'{ownership}'"))
}

/// Returns the row of `payment` in `tilbury_payments`.
fn format_row(payment: &Payment) -> Value {
    let partner_address = parse_partner_address(payment);
    json!({
        "sequence": payment.sequence,
        "receipt_id": payment.id,
        "sender": payment.sender,
        "asset": payment.transfer.asset.0,
        "amount": payment.transfer.amount.0,
        "partner_address": partner_address.ok(),
        "parked_reason": partner_address.err(),
        "height": payment.block.height.0,
        "block_hash": payment.block.hash,
        "timestamp_ms": payment.timestamp_ms,
    })
}
