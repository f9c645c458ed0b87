//! The signed requests of a webhook, and their retries.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBuilder};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use reqwest::{Client, Url, header};
use sha2::{Digest, Sha256};
use tilbury_client::{create_http_client_builder, get_unix_time_ms};
use tilbury_types::{ChainId, TransactionId};

use crate::error::StorageError;
use crate::error_text::describe_error;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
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
    /// The payment with this sequence number needs [`crate::Webhook::set_last_numeric_sequence`].
    #[error(
        "this database does not show whether version 0.2.0 or 0.3.0 has delivered payment #{0} with a numeric webhook-id. \
         Pass --webhook-numeric-until with the highest `sequence` that the receiver got with such an ID, or with 0 if it got none"
    )]
    UnknownId(u64),
    /// The database failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// A URL whose requests are signed as Standard Webhooks specifies.
#[derive(Clone)]
pub struct WebhookEndpoint {
    client: Client,
    url: Url,
    signer: Hmac<Sha256>,
    /// See [`super::Webhook::set_exported_chain`].
    pub(super) exported_chain_id: Option<ChainId>,
}

impl WebhookEndpoint {
    /// Creates the endpoint at `url`, which shares the Base64 `secret`.
    ///
    /// # Errors
    /// Returns [`WebhookError`] if either is invalid.
    pub fn new(url: &str, secret: &str) -> Result<Self, WebhookError> {
        let url =
            Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https")).ok_or(WebhookError::Url)?;
        // `openssl rand -base64` wraps its lines.
        let secret: String = secret.split_whitespace().collect();
        let key = BASE64_STANDARD.decode(secret.trim_start_matches("whsec_")).ok();
        let key = key.filter(|key| key.len() >= MIN_SECRET_SIZE).ok_or(WebhookError::Secret)?;
        let signer = Hmac::<Sha256>::new_from_slice(&key).expect("HMAC takes a key of any size");
        // A redirect would turn the request into a GET, whose success says nothing about the payment.
        let builder = create_http_client_builder(&url);
        Ok(Self {
            client: builder.timeout(RESPONSE_TIMEOUT).build().expect("a preconfigured backend loads no resources"),
            url,
            signer,
            exported_chain_id: None,
        })
    }

    /// Returns the `webhook-id` of the capture or hold notice `receipt_id`.
    pub(super) fn format_hold_event_id(&self, receipt_id: TransactionId) -> String {
        match self.exported_chain_id {
            Some(chain_id) => hex::encode(Sha256::digest([chain_id.0, receipt_id.0].concat())),
            None => receipt_id.to_string(),
        }
    }

    /// Posts the JSON `body` with the `webhook-id` `id` once, and returns the response if it has a 2xx status.
    ///
    /// # Errors
    /// Returns the cause, which repeats neither the URL nor a body.
    pub async fn send_body(&self, id: &str, body: &str) -> Result<reqwest::Response, String> {
        let timestamp_s = get_unix_time_ms() / 1000;
        let tag = self.signer.clone().chain_update(format!("{id}.{timestamp_s}.{body}")).finalize().into_bytes();
        let request = (self.client.post(self.url.clone()).header(header::CONTENT_TYPE, "application/json"))
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp_s)
            .header("webhook-signature", format!("v1,{}", BASE64_STANDARD.encode(tag)));
        // The URL can contain a credential.
        let response =
            request.body(body.to_owned()).send().await.map_err(|error| describe_error(&error.without_url()))?;
        if response.status().is_success() { Ok(response) } else { Err(format!("status {}", response.status())) }
    }

    /// Sends `body` until the endpoint answers with a 2xx status, and passes the cause of each failure to `handle_failure`.
    pub(super) async fn deliver_body(
        &self,
        id: &str,
        body: &str,
        mut handle_failure: impl FnMut(String) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut delays = ExponentialBuilder::new()
            .with_min_delay(MIN_RETRY_DELAY)
            .with_max_delay(MAX_RETRY_DELAY)
            .without_max_times()
            .build();
        while let Err(cause) = self.send_body(id, body).await {
            handle_failure(cause)?;
            tokio::time::sleep(delays.next().unwrap_or(MAX_RETRY_DELAY)).await;
        }
        Ok(())
    }
}
