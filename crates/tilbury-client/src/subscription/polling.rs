//! A subscription over plain HTTP, for a path on which a proxy does not pass WebSockets.
//!
//! It turns the answers of the proof endpoints into the messages that the gateway would push, so one verifier serves
//! both transports.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tilbury_api::{ReceiptPage, ReceiptStream, RetentionScope, ServerMessage, paths};
use tilbury_light::LightClient;
use tilbury_types::{ChainParameters, HeaderProof, Height, Proof, Term, encode};
use tokio::time::{Instant, Sleep, sleep};

use crate::GatewayError;
use crate::gateway::{Gateway, limit_response_time};
use crate::timeouts::{MIN_STREAM_POLL_INTERVAL, POLL_REQUEST_ALLOWANCE};

type Messages = Result<Vec<ServerMessage>, GatewayError>;

pub(super) struct PollingConnection {
    gateway: Arc<Gateway>,
    stream: ReceiptStream,
    scope: RetentionScope,
    response_timeout: Duration,
    messages: VecDeque<ServerMessage>,
    request: Option<BoxFuture<'static, Messages>>,
    is_audit_requested: bool,
    is_expecting: bool,
    poll_interval: Duration,
    /// The pause after a heartbeat, which shows that the gateway had no more receipts.
    pause: Option<Pin<Box<Sleep>>>,
}

impl PollingConnection {
    pub(super) fn new(
        gateway: Arc<Gateway>,
        stream: ReceiptStream,
        scope: RetentionScope,
        response_timeout: Duration,
        heartbeat_interval: Duration,
    ) -> Self {
        let (messages, request, pause) = Default::default();
        let poll_interval = heartbeat_interval.saturating_sub(POLL_REQUEST_ALLOWANCE).max(MIN_STREAM_POLL_INTERVAL);
        Self {
            gateway,
            stream,
            scope,
            response_timeout,
            messages,
            request,
            is_audit_requested: false,
            is_expecting: false,
            poll_interval,
            pause,
        }
    }

    /// Shortens the present pause while a receipt `is_expected`.
    pub(super) fn set_expecting(&mut self, is_expected: bool) {
        let deadline = Instant::now() + MIN_STREAM_POLL_INTERVAL;
        if let Some(pause) = self.pause.as_mut().filter(|pause| is_expected && deadline < pause.deadline()) {
            pause.as_mut().reset(deadline);
        }
        self.is_expecting = is_expected;
    }

    pub(super) fn request_audit(&mut self) {
        self.is_audit_requested = true;
    }

    /// Polls for the next message. `light_client` and `next_sequence` reflect all earlier messages.
    pub(super) fn poll_message(
        &mut self,
        context: &mut Context<'_>,
        light_client: &LightClient,
        next_sequence: u64,
    ) -> Poll<Result<Bytes, GatewayError>> {
        loop {
            if let Some(message) = self.messages.pop_front() {
                self.is_audit_requested &= !matches!(message, ServerMessage::Account(_));
                if matches!(message, ServerMessage::Heartbeat { .. }) {
                    let interval = if self.is_expecting { MIN_STREAM_POLL_INTERVAL } else { self.poll_interval };
                    self.pause = Some(Box::pin(sleep(interval)));
                }
                return Poll::Ready(Ok(encode(&message).into()));
            }
            if let Some(pause) = self.pause.as_mut().filter(|_| !self.is_audit_requested) {
                ready!(pause.poll_unpin(context));
            }
            self.pause = None;
            let request = self.request.get_or_insert_with(|| {
                let request = PollRequest {
                    gateway: self.gateway.clone(),
                    stream: self.stream,
                    scope: self.scope,
                    parameters: *light_client.get_parameters(),
                    known_term: light_client.get_known_term(),
                    height: light_client.get_finalized_height(),
                    next_sequence,
                    is_audit_requested: self.is_audit_requested,
                };
                request.fetch_messages(self.response_timeout).boxed()
            });
            let result = ready!(request.poll_unpin(context));
            self.request = None;
            self.messages = result?.into();
        }
    }
}

struct PollRequest {
    gateway: Arc<Gateway>,
    stream: ReceiptStream,
    scope: RetentionScope,
    parameters: ChainParameters,
    known_term: Term,
    height: Height,
    next_sequence: u64,
    is_audit_requested: bool,
}

impl PollRequest {
    /// Returns at least one message. An account proof is requested before the receipts and follows them, so every
    /// receipt that it counts has been delivered unless the gateway withholds it.
    async fn fetch_messages(self, timeout: Duration) -> Messages {
        let mut account = None;
        if self.is_audit_requested {
            let path = paths::fill_path(paths::ACCOUNT_PROOF, self.stream.get_address());
            let Proof::Account(proof) = limit_response_time(timeout, self.gateway.fetch_binary(&path)).await? else {
                return Err(GatewayError::Malformed("the proof is not an account proof".into()));
            };
            account = Some(proof);
        }
        let ReceiptPage { proofs, finalized_height } = self
            .gateway
            .fetch_receipt_page(self.stream, self.next_sequence, None, self.height, self.scope, timeout)
            .await?;
        let receipts_term = proofs.iter().filter_map(|proof| self.get_signer_term(&proof.header)).max();
        let end_sequence = self.next_sequence + proofs.iter().map(|proof| proof.receipts.len() as u64).sum::<u64>();
        // The next request repeats the audit if the page ends before its counter, or makes the client drop its signers.
        let account = account.filter(|proof| {
            proofs.is_empty()
                || (self.stream.get_counter(proof.path.get_record(&proof.address)) < end_sequence
                    && self.get_signer_term(&proof.header) >= receipts_term)
        });
        if receipts_term.max(account.as_ref().and_then(|proof| self.get_signer_term(&proof.header)))
            > Some(self.known_term)
        {
            let page = limit_response_time(timeout, self.gateway.fetch_page(self.known_term, self.height)).await?;
            return Ok(vec![ServerMessage::CatchUp(page.into())]);
        }
        let heartbeat =
            (proofs.is_empty() || account.is_some()).then_some(ServerMessage::Heartbeat { finalized_height });
        Ok(proofs
            .into_iter()
            .map(ServerMessage::Payment)
            .chain(heartbeat)
            .chain(account.map(ServerMessage::Account))
            .collect())
    }

    fn get_signer_term(&self, header: &HeaderProof) -> Option<Term> {
        if let HeaderProof::Finality(proof) = header { Some(proof.get_signer_term(&self.parameters)) } else { None }
    }
}
