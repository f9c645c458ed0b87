//! The participants of one directory, and the requests to their services.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::time::Duration;

use axum::http::StatusCode;
use reqwest::{Client, Response, Url};
use serde_json::value::RawValue;
use tilbury_client::{create_http_client_builder, get_unix_time_ms};
use tilbury_service::{Result, ServiceError};
use tilbury_types::Ed25519SecretKey;
use tokio::sync::Semaphore;

use crate::directory::{Directory, Participant, Role};
use crate::identifiers::Bic;
use crate::messages::{MAX_REPLY_SIZE, Reply, ReplyBody, Request};
use crate::signed::{Signable, Signed};

/// Time in which a participant must answer. It exceeds the 15 s that the participant waits for its hook.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(20);
/// Maximum number of one participant's requests that wait for their replies, so that it cannot crowd out the others.
const MAX_INCOMING_COUNT: usize = 4096;
/// Maximum number of requests in flight to one participant, each of which has a connection. Further ones wait, so that a slow
/// participant gets no flood of handshakes. It suffices for 1,000 payments/s whose replies take a second.
const MAX_OUTGOING_COUNT: usize = 1024;

/// Returns the body of `response`, unless it fails or exceeds [`MAX_REPLY_SIZE`].
pub(crate) async fn read_body(mut response: Response) -> Option<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.ok()? {
        body.extend_from_slice(&chunk);
        if body.len() > MAX_REPLY_SIZE {
            return None;
        }
    }
    Some(body)
}

pub(crate) struct Peer {
    pub(crate) participant: Participant,
    pub(crate) incoming_permits: Semaphore,
    outgoing_permits: Semaphore,
    /// A client is bound to its URL's host. Most participants of a large directory never need one.
    client: OnceLock<(Client, Url)>,
}

impl Peer {
    pub(crate) fn describe_failure(&self, cause: impl std::fmt::Display) -> ServiceError {
        let message = format!("participant {}: {cause}; repeat the request", self.participant.bic);
        ServiceError::new(StatusCode::SERVICE_UNAVAILABLE, "peer_unavailable", message)
    }

    fn get_client(&self) -> &(Client, Url) {
        self.client.get_or_init(|| {
            let url = Url::parse(&self.participant.url).expect("a verified directory has valid URLs");
            let builder = create_http_client_builder(&url);
            (builder.build().expect("a preconfigured backend loads no resources"), url)
        })
    }

    /// Signs the request `json` with `key`, and returns the participant's verified reply to it, also as it was signed.
    pub(crate) async fn send_request(
        &self,
        json: &RawValue,
        key: &Ed25519SecretKey,
        timeout: Duration,
    ) -> Result<(ReplyBody, Signed)> {
        let result = tokio::time::timeout(timeout, self.fetch_reply(json, key)).await;
        result.map_err(|_| self.describe_failure(format_args!("no reply within {} s", timeout.as_secs())))?
    }

    async fn fetch_reply(&self, json: &RawValue, key: &Ed25519SecretKey) -> Result<(ReplyBody, Signed)> {
        let _permit = self.outgoing_permits.acquire().await;
        let (client, url) = self.get_client();
        let request = client.post(url.clone());
        let response = request.json(&Signed::new::<Request>(json.to_owned(), key)).send().await.map_err(|error| {
            let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
            self.describe_failure(causes.last().expect("the first is the error"))
        })?;
        let status = response.status();
        let body =
            read_body(response).await.ok_or_else(|| self.describe_failure("its reply is cut off or too large"))?;
        // An error has no signature, so it decides nothing.
        if !status.is_success() {
            let error: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
            return Err(self.describe_failure(format_args!("status {status}, with the error {}", error["error"])));
        }
        let signed = serde_json::from_slice::<Signed>(&body).ok();
        let signed = signed.filter(|signed| signed.is_signed_by::<Reply>(&self.participant.message_keys));
        let signed = signed.ok_or_else(|| self.describe_failure("its reply lacks the signature of a listed key"))?;
        match signed.parse_content::<Reply>() {
            Ok(reply) if reply.request_hash == Request::hash_json(json) => Ok((reply.body, signed)),
            _ => Err(self.describe_failure("its reply is not one to this request")),
        }
    }
}

/// A verified directory, indexed by BIC.
pub(crate) struct Peers {
    /// The directory's file.
    pub(crate) text: String,
    pub(crate) directory: Directory,
    peers: HashMap<Bic, Peer>,
}

impl Peers {
    pub(crate) fn new(text: String, directory: Directory) -> Self {
        let create_peer = |participant: &Participant| Peer {
            participant: participant.clone(),
            incoming_permits: Semaphore::new(MAX_INCOMING_COUNT),
            outgoing_permits: Semaphore::new(MAX_OUTGOING_COUNT),
            client: OnceLock::new(),
        };
        let peers = directory.participants.iter().map(|it| (it.bic.clone(), create_peer(it))).collect();
        Self { text, directory, peers }
    }

    /// Returns the entry of `bic`, even if the directory has expired.
    pub(crate) fn find_participant(&self, bic: &Bic) -> Option<&Participant> {
        self.peers.get(bic).map(|peer| &peer.participant)
    }

    /// Returns the participant `bic`, if it has `role` and the directory is current.
    pub(crate) fn get_peer(&self, bic: &Bic, role: Role) -> Result<&Peer> {
        let serial = self.directory.serial;
        if get_unix_time_ms() >= self.directory.expiry_ms {
            let message = format_args!("directory {serial} has expired; replace the file of --directory");
            return Err(ServiceError::new(StatusCode::SERVICE_UNAVAILABLE, "directory_expired", message));
        }
        self.peers.get(bic).filter(|peer| peer.participant.role == role).ok_or_else(|| {
            let role_name = if role == Role::Bank { "bank" } else { "dealer" };
            let message = format!("directory {serial} lists no {role_name} {bic}");
            ServiceError::new(StatusCode::UNPROCESSABLE_ENTITY, "unknown_participant", message)
        })
    }
}
