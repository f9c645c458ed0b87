//! A multiplexed subscription over plain HTTP, for a path on which a proxy does not pass WebSockets.
//!
//! Each audit shows which streams have new receipts. Their pages become the messages that the gateway would have pushed
//! before its answer, so one verifier serves both transports.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use tilbury_api::{
    AccountsProof, AccountsRequest, MultiplexedReply, ReceiptStream, RetentionScope, ServerMessage, StreamTable, paths,
};
use tilbury_light::LightClient;
use tilbury_types::{Address, HeaderProof, Height, encode};

use crate::GatewayError;
use crate::gateway::{Gateway, limit_response_time};

const MAX_CONCURRENT_STREAM_COUNT: usize = 16;

type Messages = Result<Vec<Vec<u8>>, GatewayError>;

enum State {
    Idle,
    Requested,
    FetchingSets(BoxFuture<'static, Result<Bytes, GatewayError>>),
    FetchingAccounts(BoxFuture<'static, Result<AccountsProof, GatewayError>>),
    FetchingReceipts(BoxStream<'static, Messages>),
}

pub(super) struct PollingConnection {
    gateway: Arc<Gateway>,
    response_timeout: Duration,
    /// The accounts of the latest audit.
    addresses: Vec<Address>,
    state: State,
    messages: VecDeque<Vec<u8>>,
}

impl PollingConnection {
    pub(super) fn new(gateway: Arc<Gateway>, response_timeout: Duration) -> Self {
        Self { gateway, response_timeout, addresses: Vec::new(), state: State::Idle, messages: VecDeque::new() }
    }

    pub(super) fn request_audit(&mut self, addresses: Vec<Address>) {
        (self.addresses, self.state) = (addresses, State::Requested);
    }

    pub(super) fn poll_message(
        &mut self,
        context: &mut Context<'_>,
        light_client: &LightClient,
        table: &StreamTable,
    ) -> Poll<Result<Bytes, GatewayError>> {
        loop {
            if let Some(message) = self.messages.pop_front() {
                return Poll::Ready(Ok(message.into()));
            }
            self.state = match &mut self.state {
                State::Idle => return Poll::Pending,
                State::Requested => {
                    let (gateway, timeout) = (self.gateway.clone(), self.response_timeout);
                    let (min_height, addresses) = (light_client.get_finalized_height(), self.addresses.clone());
                    let body = encode(&AccountsRequest { min_height, addresses });
                    State::FetchingAccounts(Box::pin(async move {
                        limit_response_time(timeout, gateway.post_binary(paths::ACCOUNT_PROOFS, body)).await
                    }))
                }
                State::FetchingSets(request) => {
                    self.messages
                        .push_back(encode(&ServerMessage::CatchUp(ready!(request.poll_unpin(context))?.into())));
                    State::Requested
                }
                State::FetchingAccounts(request) => {
                    let proof = ready!(request.poll_unpin(context))?;
                    self.start_downloads(proof, light_client, table)?
                }
                State::FetchingReceipts(pages) => match ready!(pages.poll_next_unpin(context)) {
                    Some(messages) => {
                        self.messages.extend(messages?);
                        continue;
                    }
                    None => State::Idle,
                },
            };
        }
    }

    /// Requests what must precede `proof`: the set that signs it, or else the receipts that it counts.
    fn start_downloads(
        &mut self,
        proof: AccountsProof,
        light_client: &LightClient,
        table: &StreamTable,
    ) -> Result<State, GatewayError> {
        let HeaderProof::Finality(finality) = &proof.header else {
            return Err(GatewayError::Malformed("the proof of the accounts has no finality proof".into()));
        };
        let (gateway, timeout) = (self.gateway.clone(), self.response_timeout);
        let (term, height) = (light_client.get_known_term(), light_client.get_finalized_height());
        if finality.get_signer_term(light_client.get_parameters()) > term {
            return Ok(State::FetchingSets(Box::pin(async move {
                limit_response_time(timeout, gateway.fetch_page(term, height)).await
            })));
        }
        self.messages.push_back(encode(&ServerMessage::Finality(finality.clone())));
        let (anchor_height, mut downloads) = (height.max(finality.header.height), Vec::new());
        for (address, path) in self.addresses.iter().zip(&proof.paths) {
            for (stream, last_sequence) in table.list_incomplete_streams(*address, path.get_record(address)) {
                let download =
                    StreamDownload { gateway: gateway.clone(), stream, last_sequence, anchor_height, timeout };
                downloads.extend(table.get_next_sequence(&stream).map(|sequence| download.stream_pages(sequence)));
            }
        }
        let answer = stream::iter([Ok(vec![encode(&MultiplexedReply::Accounts(proof.into()))])]);
        Ok(State::FetchingReceipts(
            stream::iter(downloads).flatten_unordered(MAX_CONCURRENT_STREAM_COUNT).chain(answer).boxed(),
        ))
    }
}

struct StreamDownload {
    gateway: Arc<Gateway>,
    stream: ReceiptStream,
    last_sequence: u64,
    anchor_height: Height,
    timeout: Duration,
}

impl StreamDownload {
    /// Yields the messages of each page from `first_sequence` on. An empty page ends it, and the audit then fails.
    fn stream_pages(self, first_sequence: u64) -> BoxStream<'static, Messages> {
        let fetch_page = |(download, next_sequence): (Self, Option<u64>)| async move {
            let Self { ref gateway, stream, last_sequence, anchor_height, timeout } = download;
            let Some(sequence) = next_sequence.filter(|it| *it <= last_sequence) else { return Ok(None) };
            let proofs = match gateway
                .fetch_receipt_page(
                    stream,
                    sequence,
                    Some(last_sequence),
                    anchor_height,
                    RetentionScope::AllGateways,
                    timeout,
                )
                .await
            {
                Err(error) if error.is_pruned() => {
                    return Ok(Some((vec![encode(&MultiplexedReply::Pruned { stream, sequence })], (download, None))));
                }
                result => result?.proofs,
            };
            let receipt_count: u64 = proofs.iter().map(|proof| proof.receipts.len() as u64).sum();
            let messages = proofs.into_iter().map(|proof| encode(&ServerMessage::Payment(proof))).collect();
            Ok(Some((messages, (download, (receipt_count > 0).then_some(sequence + receipt_count)))))
        };
        stream::try_unfold((self, Some(first_sequence)), fetch_page).boxed()
    }
}
