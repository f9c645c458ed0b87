//! Delivers a consumer's durable records to an HTTP endpoint: in order, at least once, and signed as in Standard Webhooks.
//!
//! The database is the queue. A file beside it holds the next sequence number, and is written after the deliveries. So a
//! crash or the loss of that file repeats deliveries, which the receiver recognizes by their IDs.

mod id_offset;
mod position;

use std::path::{Path, PathBuf};
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBuilder};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, KeyInit, Mac};
pub(crate) use position::WebhookPosition;
use reqwest::{Client, Url, header};
use sha2::{Digest, Sha256};

use crate::consumer::open_any_database;
use crate::{PaymentHandler, PaymentRecord, read_gaps, read_payment_records};
use tilbury_client::{StorageError, create_http_client_builder, get_unix_time_ms};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// Maximum number of deliveries between two writes of the position, and so of repetitions after a crash.
const PAGE_LENGTH: u32 = 256;
/// The minimum that Standard Webhooks specifies.
const MIN_SECRET_SIZE: usize = 24;

/// A webhook cannot start or continue. A failed delivery is no such error, because it is retried.
#[derive(Debug, thiserror::Error)]
pub enum WebhookError {
    /// The URL is invalid.
    #[error("the webhook's URL must start with http:// or https://")]
    Url,
    /// The secret is invalid.
    #[error("the webhook's secret must be at least {MIN_SECRET_SIZE} bytes in Base64, optionally after whsec_")]
    Secret,
    /// The file of the position is unreadable or malformed.
    #[error("cannot read a sequence number from {}; without that file, every payment is delivered again", .0.display())]
    Position(PathBuf),
    /// The database or the position failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// The endpoint of one consumer.
pub struct Webhook {
    client: Client,
    url: Url,
    signer: Hmac<Sha256>,
    database_path: PathBuf,
    position: WebhookPosition,
    next_sequence: u64,
    id_offset: u64,
}

impl Webhook {
    /// Creates the webhook of the consumer whose existing database is `database_path`.
    ///
    /// # Errors
    /// Returns [`WebhookError`] if `url`, `secret` or the stored position is invalid.
    pub fn open(database_path: &Path, url: &str, secret: &str) -> Result<Self, WebhookError> {
        let url =
            Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https")).ok_or(WebhookError::Url)?;
        let key = BASE64_STANDARD.decode(secret.trim().trim_start_matches("whsec_")).ok();
        let key = key.filter(|key| key.len() >= MIN_SECRET_SIZE).ok_or(WebhookError::Secret)?;
        let database = open_any_database(database_path)?;
        let position = WebhookPosition::locate(&database, database_path)?;
        let next_sequence = match position.read_sequence(&database) {
            Err(StorageError::Io { .. }) => return Err(WebhookError::Position(position.path)),
            result => result?.unwrap_or(1),
        };
        let signer = Hmac::<Sha256>::new_from_slice(&key).expect("HMAC takes a key of any size");
        // The hash of a long key is equivalent to that key in HMAC, so the secret's digest is a tag.
        let digests = [Sha256::digest(url.as_str()), signer.clone().finalize().into_bytes()].map(hex::encode);
        let id_offset = id_offset::assign_id_offset(&database, database_path, digests.into())?;
        // From now on, pruning waits for the deliveries.
        position.write_sequence(next_sequence)?;
        // A redirect would turn the request into a GET, whose success says nothing about the payment.
        let builder = create_http_client_builder(&url);
        Ok(Self {
            client: builder.timeout(RESPONSE_TIMEOUT).build().expect("a preconfigured backend loads no resources"),
            url,
            signer,
            database_path: database_path.into(),
            position,
            next_sequence,
            id_offset,
        })
    }

    /// Records that the consumer whose database is `database_path` starts without a webhook. A later one then knows that
    /// its payments have no IDs yet, and avoids those of another chain.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database or a record of IDs is inaccessible.
    pub fn record_disabled_start(database_path: &Path) -> Result<(), StorageError> {
        id_offset::assign_id_offset(&*open_any_database(database_path)?, database_path, [].into()).map(drop)
    }

    /// Returns the next records with consecutive sequence numbers. Records after an open gap wait for it.
    fn read_page<H: PaymentHandler>(&self) -> Result<Vec<PaymentRecord>, StorageError> {
        let read_records = |max_count| read_payment_records::<H>(&self.database_path, self.next_sequence, max_count);
        let Some(first) = read_records(1)?.pop() else { return Ok(Vec::new()) };
        if read_gaps(&self.database_path)?.iter().any(|gap| *gap.start() < first.payment.sequence) {
            return Ok(Vec::new());
        }
        // A gap that has closed since the first read has added lower records.
        let records = read_records(PAGE_LENGTH)?;
        let sequences = records.first().map_or(0, |record| record.payment.sequence)..;
        Ok(records
            .into_iter()
            .zip(sequences)
            .map_while(|(it, sequence)| (it.payment.sequence == sequence).then_some(it))
            // A payment is delivered with its first outcome, however late or often.
            .map(|record| PaymentRecord { accepted_reference: None, refund: None, ..record })
            .collect())
    }

    async fn send_body(&self, sequence: u64, body: &str) -> Result<(), String> {
        let (id, timestamp_s) = (self.id_offset + sequence, get_unix_time_ms() / 1000);
        let tag = self.signer.clone().chain_update(format!("{id}.{timestamp_s}.{body}")).finalize().into_bytes();
        let request = (self.client.post(self.url.clone()).header(header::CONTENT_TYPE, "application/json"))
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp_s)
            .header("webhook-signature", format!("v1,{}", BASE64_STANDARD.encode(tag)));
        // The URL can contain a credential.
        let response = request.body(body.to_owned()).send().await.map_err(|error| error.without_url().to_string())?;
        if response.status().is_success() { Ok(()) } else { Err(format!("status {}", response.status())) }
    }

    /// Delivers the stored records of the application `H` that are due, with the bodies from `format_body`. It retries
    /// each until the endpoint answers with a 2xx status, and passes each failure to `report_warning`.
    ///
    /// # Errors
    /// Returns [`WebhookError::Storage`] if the database is unreadable or the position is not writable.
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
            for record in records {
                let (sequence, body) = (record.payment.sequence, prepare_body(record).await);
                let mut delays = ExponentialBuilder::new()
                    .with_min_delay(MIN_RETRY_DELAY)
                    .with_max_delay(MAX_RETRY_DELAY)
                    .without_max_times()
                    .build();
                while let Err(cause) = self.send_body(sequence, &body).await {
                    report_warning(format!(
                        "the webhook has not accepted payment #{sequence}, which is sent again: {cause}"
                    ));
                    tokio::time::sleep(delays.next().unwrap_or(MAX_RETRY_DELAY)).await;
                }
                self.next_sequence = sequence + 1;
            }
            self.position.write_sequence(self.next_sequence)?;
        }
    }
}
