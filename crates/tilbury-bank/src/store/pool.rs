//! The connections to the database that all replicas of a participant share.

use axum::http::StatusCode;
use tilbury_consumer::{PostgresConnector, SinkError};
use tilbury_service::{Result, ServiceError};
use tokio::sync::Semaphore;
use tokio_postgres::Row;
use tokio_postgres::types::{ToSql, Type};

/// Maximum number of a replica's connections. Five replicas stay below the default `max_connections` of 100.
const MAX_CONNECTION_COUNT: usize = 16;

pub(super) type Parameter<'a> = (&'a (dyn ToSql + Sync), Type);

pub(crate) fn describe_failure(cause: impl std::fmt::Display) -> ServiceError {
    ServiceError::new(StatusCode::SERVICE_UNAVAILABLE, "database_unavailable", format_args!("--database: {cause}"))
}

fn convert_error(error: SinkError) -> ServiceError {
    let cause = match error {
        SinkError::Timeout(cause) | SinkError::Unavailable(cause) | SinkError::Unusable(cause) => cause,
        error => error.to_string(),
    };
    // The later lines of a server's error can repeat a row.
    describe_failure(cause.lines().next().unwrap_or_default())
}

pub(super) struct Pool {
    url: String,
    permits: Semaphore,
    idle_connectors: parking_lot::Mutex<Vec<PostgresConnector>>,
}

impl Pool {
    /// Connects to `url`, and creates the tables unless they exist.
    pub(super) async fn open(url: String) -> Result<Self> {
        let mut connector = PostgresConnector::new(&url).map_err(convert_error)?;
        if !connector.is_confidential() {
            return Err(describe_failure("it holds personal data, so sslmode=disable needs a loopback address"));
        }
        // With existing tables, the role needs no privilege to create one.
        let query = "SELECT 1 WHERE to_regclass('tilbury_receipt_matches') IS NOT NULL";
        if connector.run_script(query).await.map_err(convert_error)?.is_none() {
            connector.run_script(include_str!("schema.sql")).await.map_err(convert_error)?;
        }
        Ok(Self { url, permits: Semaphore::new(MAX_CONNECTION_COUNT), idle_connectors: Vec::new().into() })
    }

    /// Runs `statement` as a transaction of its own, so that a replica that is paused or cut off holds no lock.
    pub(super) async fn run_statement(&self, statement: &str, parameters: &[Parameter<'_>]) -> Result<Vec<Row>> {
        let _permit = self.permits.acquire().await;
        let idle_connector = self.idle_connectors.lock().pop();
        let mut connector =
            idle_connector.map_or_else(|| PostgresConnector::new(&self.url), Ok).map_err(convert_error)?;
        let result = connector.run_statement(statement, parameters).await;
        self.idle_connectors.lock().push(connector);
        result.map_err(convert_error)
    }
}

/// Returns the value of the JSON `text` from a table. The parser's own message can repeat personal data.
pub(super) fn parse_column<T: serde::de::DeserializeOwned>(text: &str) -> Result<T> {
    serde_json::from_str(text).map_err(|_| describe_damage())
}

pub(super) fn describe_damage() -> ServiceError {
    describe_failure("a row is damaged, or a later release has written it")
}

pub(super) fn format_column(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("every key is a string")
}
