//! A partner ledger in PostgreSQL.
//!
//! A commit is one statement, which the server completes by itself. A bridge that is paused or cut off therefore holds no
//! lock that another bridge needs.

mod connection;

use connection::Connector;
use serde_json::{Value, json};
use tilbury_types::Height;
use tokio_postgres::Row;
use tokio_postgres::types::{ToSql, Type};

use super::{LaneId, PaymentSink, SinkCursor, SinkError};
use crate::bridge::parse_partner_address;
use crate::{Outcome, Payment};

/// An SQL condition that is false during a restore, from before the triggers are dropped until they exist again.
const HAS_FOREIGN_KEY: &str = "EXISTS (SELECT FROM pg_constraint \
    WHERE conrelid = to_regclass('tilbury_payments') AND confrelid = to_regclass('tilbury_cursors'))";

type Parameter<'a> = (&'a (dyn ToSql + Sync), Type);

/// The [`PaymentSink`] of the bridge. It records each payment in the table `tilbury_payments`, and credits it in
/// `tilbury_partner_balances`, by the rules of [`crate::Bridge`]. It creates its tables if they do not exist.
pub struct PostgresLedger {
    connector: Connector,
    has_tables: bool,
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
        Ok(Self { connector: Connector::new(url)?, has_tables: false })
    }

    /// Runs `statement`, whose parameters are the three fields of `lane_id` and then `parameters`.
    async fn query_lane(
        &mut self,
        statement: &str,
        lane_id: LaneId,
        parameters: &[Parameter<'_>],
    ) -> Result<Vec<Row>, SinkError> {
        // A role that may only change rows cannot run CREATE TABLE IF NOT EXISTS.
        let table_query = "SELECT WHERE to_regclass('tilbury_cursors') IS NOT NULL";
        if !self.has_tables && self.connector.run_query(table_query, &[]).await?.is_empty() {
            self.connector.run_script(include_str!("schema.sql")).await?;
        }
        self.has_tables = true;
        let (chain_id, address) = (lane_id.chain_id.to_string(), lane_id.address.to_string());
        let lane = i32::from(lane_id.lane.0);
        let lane_parameters: [Parameter; _] = [(&chain_id, Type::TEXT), (&address, Type::TEXT), (&lane, Type::INT4)];
        let result = self.connector.run_query(statement, &[&lane_parameters, parameters].concat()).await;
        if let Err(SinkError::Unusable(_)) = result {
            self.check_schema().await?;
        }
        result
    }

    /// Returns [`SinkError::Unavailable`] while a restore has not completed the tables.
    async fn check_schema(&mut self) -> Result<(), SinkError> {
        if self.connector.run_query(&format!("SELECT WHERE {HAS_FOREIGN_KEY}"), &[]).await?.is_empty() {
            let cause = "tilbury_payments has no foreign key to tilbury_cursors, as during a restore";
            return Err(SinkError::Unavailable(cause.into()));
        }
        Ok(())
    }
}

impl PaymentSink for PostgresLedger {
    async fn read_cursor(&mut self, lane_id: LaneId) -> Result<Option<SinkCursor>, SinkError> {
        let query =
            "SELECT next_sequence, height FROM tilbury_cursors WHERE chain_id = $1 AND address = $2 AND lane = $3";
        let Some(row) = self.query_lane(&format!("{query} AND {HAS_FOREIGN_KEY}"), lane_id, &[]).await?.pop() else {
            return self.check_schema().await.map(|()| None);
        };
        match [0, 1].map(|index| u64::try_from(row.try_get::<_, i64>(index).ok()?).ok()) {
            [Some(next_sequence @ 1..), Some(height)] => Ok(Some(SinkCursor { next_sequence, height: Height(height) })),
            _ => Err(SinkError::Unusable("next_sequence or height in tilbury_cursors is out of range".into())),
        }
    }

    async fn create_cursor(&mut self, lane_id: LaneId, cursor: SinkCursor) -> Result<(), SinkError> {
        let insert = "INSERT INTO tilbury_cursors (chain_id, address, lane, next_sequence, height) \
                      VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING";
        let [next_sequence, height] = [cursor.next_sequence, cursor.height.0].map(u64::cast_signed);
        self.query_lane(insert, lane_id, &[(&next_sequence, Type::INT8), (&height, Type::INT8)]).await.map(drop)
    }

    async fn commit_payments(
        &mut self,
        lane_id: LaneId,
        expected_sequence: u64,
        cursor: SinkCursor,
        payments: &[Payment],
    ) -> Result<Option<Vec<Outcome>>, SinkError> {
        let [next_sequence, height, expected_sequence] =
            [cursor.next_sequence, cursor.height.0, expected_sequence].map(u64::cast_signed);
        let rows = payments.iter().map(format_row).collect::<Value>().to_string();
        let parameters: [Parameter; _] = [
            (&next_sequence, Type::INT8),
            (&height, Type::INT8),
            (&expected_sequence, Type::INT8),
            (&rows, Type::TEXT),
        ];
        let statement = format!(include_str!("commit.sql"), has_foreign_key = HAS_FOREIGN_KEY);
        let is_committed = !self.query_lane(&statement, lane_id, &parameters).await?.is_empty();
        let get_outcome = |payment| match parse_partner_address(payment) {
            Ok(_) => Outcome::Fulfilled,
            Err(reason) => Outcome::Parked(reason.into()),
        };
        Ok(is_committed.then(|| payments.iter().map(get_outcome).collect()))
    }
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
