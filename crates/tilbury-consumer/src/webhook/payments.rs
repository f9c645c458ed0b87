//! Delivers a consumer's durable records to an HTTP endpoint: in order, at least once, and signed as in Standard Webhooks.
//!
//! The database is the queue. Its table `webhook` has the next sequence number, which is written after the deliveries. So a
//! crash or a restore repeats deliveries, which the receiver recognizes by their IDs.
//!
//! An ID is that of the payment's receipt. All its 32 bytes are needed: an idempotency key can be used again after its deadline,
//! and only the deadline then differs. The payments below `numeric_id_end_sequence` keep the IDs of an earlier release.
//! Any other whose block precedes `unknown_id_end_ms` can have been delivered with either ID, and stops the webhook.

use std::num::NonZeroU16;
use std::path::Path;

use sha2::{Digest, Sha256};
use tilbury_types::{ChainId, HoldId};

use super::endpoint::{WebhookEndpoint, WebhookError};
use crate::database::access::open_any_database;
use crate::error::StorageError;
use crate::payment::{Payment, PaymentHandler, PaymentRecord};
use crate::sqlite::check_current_format;
use crate::sqlite::{Database, try_lock_file};
use crate::tables::consumer_row::check_role;
use crate::tables::ranges::{MISSING, read_ranges};
use crate::tables::records::read_record_page;

/// Maximum number of deliveries between two writes of the position, and so of repetitions after a crash, unless a batch is longer.
const PAGE_LENGTH: u32 = 256;

/// The `webhook-id` and the body of a request.
struct Message {
    id: String,
    body: String,
}

/// Returns the request that contains `messages`, whose bodies are JSON.
fn combine_messages(messages: &[Message]) -> Message {
    // A repeated batch can have other items, so only their own IDs identify payments.
    let digest =
        messages.iter().fold(Sha256::new(), |hasher, message| hasher.chain_update(&message.id).chain_update(","));
    let items = messages.iter().map(|Message { id, body }| format!(r#"{{"webhook_id":"{id}","body":{body}}}"#));
    let body = format!(r#"{{"event":"batch","items":[{}]}}"#, Vec::from_iter(items).join(","));
    Message { id: hex::encode(digest.finalize()), body }
}

/// The endpoint of one consumer.
pub struct Webhook {
    pub(super) endpoint: WebhookEndpoint,
    database: Database,
    next_sequence: u64,
    /// The value of `next_sequence` in `database`.
    stored_sequence: Option<u64>,
    numeric_id_end_sequence: u64,
    numeric_id_offset: u64,
    unknown_id_end_ms: u64,
    /// It is `None` if each request is one payment.
    max_batch_length: Option<NonZeroU16>,
}

/// Stores the position, so that an orderly stop repeats at most the request that was in flight.
impl Drop for Webhook {
    fn drop(&mut self) {
        if let Err(error) = self.store_position() {
            tracing::warn!(%error, "the webhook's latest deliveries will be repeated");
        }
    }
}

impl Webhook {
    /// Creates the webhook of the consumer whose existing database is `database_path`.
    ///
    /// # Errors
    /// Returns [`WebhookError`] if `url` or `secret` is invalid, or the database is not writable.
    pub fn open(database_path: &Path, url: &str, secret: &str) -> Result<Self, WebhookError> {
        let endpoint = WebhookEndpoint::new(url, secret)?;
        let database = open_any_database(database_path)?;
        check_current_format(&database)?;
        let query = "SELECT next_sequence, numeric_id_end_sequence, numeric_id_offset, unknown_id_end_ms FROM webhook";
        let (stored_sequence, numeric_id_end_sequence, numeric_id_offset, unknown_id_end_ms): (Option<u64>, _, _, _) =
            database.query_row(query, [], |row| row.try_into()).map_err(StorageError::from)?;
        let mut webhook = Self {
            endpoint,
            database,
            next_sequence: stored_sequence.unwrap_or(1),
            stored_sequence,
            numeric_id_end_sequence,
            numeric_id_offset,
            unknown_id_end_ms,
            max_batch_length: None,
        };
        // From now on, pruning waits for the deliveries.
        webhook.store_position()?;
        Ok(webhook)
    }

    /// States that the consumer's chain `chain_id` has started from an export. Its holds keep their receipt IDs, so their events
    /// get IDs that depend on the chain. Call it before [`Self::open_hold_webhook`].
    pub fn set_exported_chain(&mut self, chain_id: ChainId) {
        self.endpoint.exported_chain_id = Some(chain_id);
    }

    /// Makes each request a batch of the payments that are due, up to `max_length` of them. Their bodies must be JSON.
    pub fn enable_batches(&mut self, max_length: NonZeroU16) {
        self.max_batch_length = Some(max_length);
    }

    fn get_request_length(&self) -> u32 {
        self.max_batch_length.map_or(1, |length| length.get().into())
    }

    /// Deletes the position in the database `database_path`, whose consumer must be stopped. Pruning then waits for no
    /// delivery, and the next webhook starts with the oldest stored payment.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is in use or not writable.
    pub fn reset_position(database_path: &Path) -> Result<(), StorageError> {
        let (database, _lock) = (open_any_database(database_path)?, try_lock_file(database_path)?);
        check_current_format(&database)?;
        Ok(database.execute_batch(
            "UPDATE webhook SET next_sequence = NULL, next_notice_sequence = 1; DELETE FROM notice_gaps",
        )?)
    }

    /// Stores that the payments up to `sequence` have the numeric IDs of an earlier release, and later ones do not. It
    /// changes no ID that the database knows.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is not writable.
    pub fn set_last_numeric_sequence(&mut self, sequence: u64) -> Result<(), StorageError> {
        if self.unknown_id_end_ms > 0 {
            let end_sequence = self.numeric_id_end_sequence.max(sequence.saturating_add(1));
            let update = "UPDATE webhook SET numeric_id_end_sequence = ?, unknown_id_end_ms = 0";
            self.database.execute(update, [end_sequence])?;
            (self.numeric_id_end_sequence, self.unknown_id_end_ms) = (end_sequence, 0);
        }
        Ok(())
    }

    fn store_position(&mut self) -> Result<(), StorageError> {
        if self.stored_sequence != Some(self.next_sequence) {
            self.database.execute("UPDATE webhook SET next_sequence = ?", [self.next_sequence])?;
            self.stored_sequence = Some(self.next_sequence);
        }
        Ok(())
    }

    /// Returns the next records with consecutive sequence numbers. Records after an open gap wait for it.
    fn read_page<H: PaymentHandler>(&self) -> Result<Vec<PaymentRecord>, StorageError> {
        let transaction = self.database.unchecked_transaction()?;
        check_role::<H>(&transaction)?;
        // A page that is a multiple of a batch ends with no short request.
        let page_length = (PAGE_LENGTH / self.get_request_length()).max(1) * self.get_request_length();
        let records = read_record_page(&transaction, self.next_sequence, page_length)?;
        let gap_sequence = read_ranges(&transaction, MISSING)?.first().map_or(u64::MAX, |gap| *gap.start());
        let sequences = records.first().map_or(0, |record| record.payment.sequence)..gap_sequence;
        let records =
            records.into_iter().zip(sequences).take_while(|(record, sequence)| record.payment.sequence == *sequence);
        // A payment is delivered with its first outcome, however late or often.
        Ok(records.map(|(record, _)| PaymentRecord::new(record.payment, record.outcome)).collect())
    }

    fn format_id(&self, payment: &Payment) -> Result<String, WebhookError> {
        if payment.sequence < self.numeric_id_end_sequence {
            Ok((self.numeric_id_offset + payment.sequence).to_string())
        } else if payment.timestamp_ms.unwrap_or(0) < self.unknown_id_end_ms {
            Err(WebhookError::UnknownId(payment.sequence))
        } else if HoldId::from_receipt_id(&payment.id).is_some() {
            Ok(self.endpoint.format_hold_event_id(payment.id))
        } else {
            Ok(payment.id.to_string())
        }
    }

    /// Delivers the stored records of the application `H` that are due, with the bodies from `format_body`. It retries
    /// each until the endpoint answers with a 2xx status, and passes each failure to `report_warning`.
    ///
    /// # Errors
    /// Returns [`WebhookError::Storage`] if the database fails, and [`WebhookError::UnknownId`].
    pub async fn deliver_records<H: PaymentHandler>(
        &mut self,
        format_body: impl Fn(&PaymentRecord) -> String,
        report_warning: impl Fn(String),
    ) -> Result<(), WebhookError> {
        self.deliver_prepared_records::<H, _>(|record| std::future::ready(format_body(&record)), report_warning).await
    }

    /// As [`Self::deliver_records`], for a body that can take time to prepare. Later records wait for it.
    ///
    /// # Errors
    /// As [`Self::deliver_records`].
    pub async fn deliver_prepared_records<H: PaymentHandler, F: Future<Output = String>>(
        &mut self,
        prepare_body: impl Fn(PaymentRecord) -> F,
        report_warning: impl Fn(String),
    ) -> Result<(), WebhookError> {
        loop {
            let records = self.read_page::<H>()?;
            let Some(first_sequence) = records.first().map(|record| record.payment.sequence) else { return Ok(()) };
            if first_sequence > self.next_sequence {
                let (first, last) = (self.next_sequence, first_sequence - 1);
                report_warning(format!(
                    "the webhook skips payments #{first} to #{last}, which the database does not hold"
                ));
            }
            for records in records.chunks(self.get_request_length() as usize) {
                let mut messages = Vec::new();
                for record in records {
                    messages.push(Message {
                        id: self.format_id(&record.payment)?,
                        body: prepare_body(record.clone()).await,
                    });
                }
                let message =
                    if self.max_batch_length.is_some() { combine_messages(&messages) } else { messages.remove(0) };
                let sequence = records[0].payment.sequence;
                let endpoint = self.endpoint.clone();
                let handle_failure = |cause| {
                    report_warning(format!(
                        "the webhook has not accepted payment #{sequence}, which is sent again: {cause}"
                    ));
                    self.store_position()
                };
                endpoint.deliver_body(&message.id, &message.body, handle_failure).await?;
                self.next_sequence = sequence + records.len() as u64;
            }
            self.store_position()?;
        }
    }
}
