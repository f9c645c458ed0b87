//! Delivers the placement, release and expiry of each hold for a terminal's lane: in order, and at least once.
//!
//! The table `hold_notices` is the queue. [`crate::Consumer::follow_hold_notices`] fills it, and each delivery deletes its row.

use std::path::Path;

use rusqlite::OptionalExtension;
use tilbury_types::{Height, HoldNotice, decode};

use super::endpoint::WebhookEndpoint;
use super::payments::Webhook;
use crate::database::access::open_any_database;
use crate::error::StorageError;
use crate::sqlite::Database;

/// A verified step of a hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NoticeRecord {
    /// The hold, and what has happened to it.
    pub notice: HoldNotice,
    /// The height of its block.
    pub height: Height,
    /// The Unix time of its block.
    pub timestamp_ms: u64,
}

/// The webhook of the holds of one lane.
pub struct HoldWebhook {
    endpoint: WebhookEndpoint,
    database: Database,
}

impl Webhook {
    /// Returns the webhook that reports holds to the same endpoint. `database_path` is that of [`Self::open`].
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is not writable.
    pub fn open_hold_webhook(&self, database_path: &Path) -> Result<HoldWebhook, StorageError> {
        Ok(HoldWebhook { endpoint: self.endpoint.clone(), database: open_any_database(database_path)? })
    }
}

impl HoldWebhook {
    /// Delivers the stored notices with the bodies from `prepare_body`. It retries each until the endpoint answers with a 2xx
    /// status, and passes each failure to `report_warning`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database fails.
    pub async fn deliver_notices(
        &mut self,
        prepare_body: impl AsyncFn(&NoticeRecord) -> String,
        report_warning: impl Fn(String),
    ) -> Result<(), StorageError> {
        while let Some((sequence, record)) = self.read_first_notice()? {
            let (hold_id, body) = (record.notice.hold_id, prepare_body(&record).await);
            let handle_failure = |cause| {
                report_warning(format!("the webhook has not accepted hold {hold_id}, which is sent again: {cause}"));
                Ok(())
            };
            self.endpoint
                .deliver_body(&self.endpoint.format_hold_event_id(record.notice.to_id()), &body, handle_failure)
                .await?;
            self.database.execute("DELETE FROM hold_notices WHERE sequence = ?", [sequence])?;
        }
        Ok(())
    }

    fn read_first_notice(&self) -> Result<Option<(u64, NoticeRecord)>, StorageError> {
        let query = "SELECT sequence, receipt, height, timestamp_ms FROM hold_notices ORDER BY sequence LIMIT 1";
        let row: Option<(_, Vec<u8>, _, _)> =
            self.database.prepare_cached(query)?.query_row([], |row| row.try_into()).optional()?;
        let Some((sequence, bytes, height, timestamp_ms)) = row else { return Ok(None) };
        let notice = HoldNotice::from_receipt(&decode(&bytes)?)
            .ok_or(StorageError::Corrupt("a receipt is not a hold notice"))?;
        Ok(Some((sequence, NoticeRecord { notice, height: Height(height), timestamp_ms })))
    }
}
