//! The task that serves one subscription.
//!
//! An idle task is a large part of a connection's memory, so the futures of rare paths are boxed.

use std::net::IpAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::extract::ws::{Message, WebSocket};
use borsh::BorshSerialize;
use futures_util::SinkExt;
use tilbury_api::{
    ClientMessage, ErrorCode, FinalityMode, MAX_MESSAGE_RECEIPT_COUNT, MAX_PAGE_RECEIPT_COUNT, MIN_AUDIT_INTERVAL_MS,
    ReceiptStream, ServerMessage, SubscriptionQuery,
};
use tilbury_types::{AccountProof, AncestryProof, Header, HeaderProof, Height, ReceiptProof, Term, decode, encode};
use tokio::time::{Instant, sleep_until, timeout};

use super::client_state::ClientState;
use super::registry::{Delivery, Registration};
use crate::chain_tips::Tip;
use crate::failure::Failure;
use crate::prover::build_payment_proof;
use crate::state::GatewayState;

/// Maximum time for which a subscriber may leave its socket's buffer full.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The Borsh tags of [`ServerMessage::Payment`] and [`HeaderProof::Ancestry`].
const PAYMENT_TAG: u8 = 1;
const ANCESTRY_TAG: u8 = 1;

static PUSH_DELAY: LazyLock<metrics::Histogram> = LazyLock::new(|| metrics::histogram!("tilbury_gateway_push_seconds"));
static SENT_BYTES: LazyLock<metrics::Counter> =
    LazyLock::new(|| metrics::counter!("tilbury_gateway_pushed_bytes_total"));

/// Why a subscription ends.
enum Ending {
    /// The client closed the connection or does not read.
    Disconnected,
    Failed(Failure),
}

impl<E: Into<Failure>> From<E> for Ending {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

type Result<T> = std::result::Result<T, Ending>;

struct Subscription {
    state: Arc<GatewayState>,
    socket: WebSocket,
    registration: Registration,
    client_address: IpAddr,
    stream: ReceiptStream,
    mode: FinalityMode,
    client: ClientState,
    next_sequence: u64,
    /// The finalized height that the latest replay covered.
    replayed_height: Height,
    /// Number of blocks after an election at which this subscriber gets the handoff. It spreads the clients' pairings.
    handoff_delay: u64,
    heartbeat_interval: Duration,
    last_send_time: Instant,
    next_audit_time: Instant,
}

/// Serves the subscription that `query` describes on `socket` until either side ends it.
pub(crate) async fn run_subscription(
    state: Arc<GatewayState>,
    socket: WebSocket,
    client_address: IpAddr,
    query: SubscriptionQuery,
    heartbeat_interval: Duration,
) {
    let mut subscription = Subscription {
        registration: state.subscribers.register_subscriber(query.get_stream(), query.finality),
        handoff_delay: rand::random_range(0..state.genesis.parameters.switch_delay),
        state,
        socket,
        client_address,
        stream: query.get_stream(),
        mode: query.finality,
        client: ClientState { known_term: query.term, height: query.height },
        next_sequence: query.from_sequence,
        replayed_height: Height(0),
        heartbeat_interval,
        last_send_time: Instant::now(),
        next_audit_time: Instant::now(),
    };
    if let Err(Ending::Failed(failure)) = subscription.serve_client().await {
        let _ = subscription.send_message(&ServerMessage::Error(failure.record_refusal())).await;
    }
    let _ = timeout(WRITE_TIMEOUT, subscription.socket.close()).await;
}

impl Subscription {
    async fn serve_client(&mut self) -> Result<()> {
        self.send_due_sets().await?;
        Box::pin(self.replay_backlog()).await?;
        self.send_heartbeat().await?;
        let mut timer = std::pin::pin!(sleep_until(self.last_send_time + self.heartbeat_interval));
        loop {
            tokio::select! {
                biased;
                Some((delivery, proof_time)) = self.registration.queue.recv() => {
                    Box::pin(self.send_delivery(&delivery)).await?;
                    PUSH_DELAY.record(proof_time.elapsed());
                }
                () = &mut timer => {
                    self.send_due_sets().await?;
                    if self.last_send_time.elapsed() >= self.heartbeat_interval {
                        self.send_heartbeat().await?;
                    }
                    timer.as_mut().reset(self.last_send_time + self.heartbeat_interval);
                }
                message = self.socket.recv() => match message {
                    Some(Ok(Message::Close(_)) | Err(_)) | None => return Ok(()),
                    Some(Ok(message)) => Box::pin(self.handle_message(message)).await?,
                },
            }
            let dropped_height = self.registration.get_dropped_height();
            if dropped_height > self.replayed_height && self.state.tips.get_finalized_height() >= dropped_height {
                metrics::counter!("tilbury_gateway_slow_subscriber_replays_total").increment(1);
                Box::pin(self.replay_backlog()).await?;
            }
        }
    }

    async fn send_bytes(&mut self, bytes: Vec<u8>) -> Result<()> {
        SENT_BYTES.increment(bytes.len() as u64);
        let Ok(Ok(())) = timeout(WRITE_TIMEOUT, self.socket.send(Message::Binary(bytes.into()))).await else {
            return Err(Ending::Disconnected);
        };
        self.last_send_time = Instant::now();
        Ok(())
    }

    fn send_message(&mut self, message: &ServerMessage) -> impl Future<Output = Result<()>> + use<'_> {
        self.send_bytes(encode(message))
    }

    async fn send_heartbeat(&mut self) -> Result<()> {
        self.state.check_caught_up()?;
        let sent =
            self.send_message(&ServerMessage::Heartbeat { finalized_height: self.state.tips.get_finalized_height() });
        sent.await
    }

    /// Sends the sets of the terms whose election is at least `handoff_delay` blocks old.
    async fn send_due_sets(&mut self) -> Result<()> {
        let due_height = Height(self.state.tips.get_finalized_height().0.saturating_sub(self.handoff_delay));
        let due_term = self.state.genesis.parameters.get_elected_term(due_height);
        if self.client.known_term < due_term { Box::pin(self.send_sets(due_term)).await } else { Ok(()) }
    }

    /// Brings the client to the set of `term` or a later one.
    async fn send_sets(&mut self, term: Term) -> Result<()> {
        while self.client.known_term < term {
            let message = if self.client.known_term.next() == term {
                let proof = self.state.prove_handoff(term).await?;
                self.client.apply_handoff(&self.state.genesis.parameters, &proof);
                ServerMessage::Handoff((*proof).clone())
            } else {
                let previous_term = self.client.known_term;
                let page = self.state.plan_catch_up_page(previous_term).await?;
                self.client.apply_page(&self.state.genesis.parameters, &page);
                if self.client.known_term == previous_term {
                    return Err(Failure::new(ErrorCode::NotFinal, format!("set of term {term} is not stored")).into());
                }
                ServerMessage::CatchUp(encode(&*page))
            };
            self.send_message(&message).await?;
        }
        Ok(())
    }

    /// Prepares the client for a proof of the final block at `height`.
    ///
    /// Returns the tip if that is the block, and its certificate is the proof to send. Otherwise the client's finalized
    /// header is now at `height` or above, and the proof is an ancestry proof.
    async fn advance_client(&mut self, height: Height) -> Result<Option<Arc<Tip>>> {
        if height <= self.client.height {
            return Ok(None);
        }
        let tip = self.state.tips.wait_for_tip(self.mode, height).await?;
        let (proof, parameters) = (tip.get_proof()?, self.state.genesis.parameters);
        let signer_term = proof.get_signer_term(&parameters);
        if self.client.known_term < signer_term {
            Box::pin(self.send_sets(signer_term)).await?;
            if height <= self.client.height {
                return Ok(None);
            }
        }
        self.client.apply_finality(&parameters, proof);
        if height == tip.header.height {
            return Ok(Some(tip));
        }
        self.send_message(&ServerMessage::Finality((**proof).clone())).await.map(|()| None)
    }

    /// Returns the encoded [`HeaderProof`] of the final `header`, after sending what the client needs to verify it.
    async fn encode_header_proof(&mut self, header: &Header) -> Result<Vec<u8>> {
        fn encode_ancestry(proof: &impl BorshSerialize) -> Vec<u8> {
            encode(&(ANCESTRY_TAG, proof))
        }
        Ok(match self.advance_client(header.height).await? {
            Some(tip) => tip.encoded_header_proof.clone(),
            // A committed header is not in the history store yet.
            None if header.height == self.client.height => {
                encode_ancestry(&AncestryProof { header: header.clone(), path: Vec::new() })
            }
            None => encode_ancestry(&*Box::pin(self.state.prove_ancestry(header.height, self.client.height)).await?),
        })
    }

    async fn send_delivery(&mut self, delivery: &Delivery) -> Result<()> {
        if delivery.first_sequence > self.next_sequence {
            let parent_height = delivery.header.height.previous().unwrap_or_default();
            Box::pin(self.replay_through(parent_height, delivery.first_sequence - 1)).await?;
        }
        let first_sequences = (delivery.first_sequence..).step_by(MAX_MESSAGE_RECEIPT_COUNT);
        for (first_sequence, encoded_part) in first_sequences.zip(&delivery.encoded_parts) {
            let end_sequence = (first_sequence + MAX_MESSAGE_RECEIPT_COUNT as u64).min(delivery.last_sequence + 1);
            if end_sequence <= self.next_sequence {
                continue;
            }
            let header_proof = self.encode_header_proof(&delivery.header).await?;
            let bytes = match (self.next_sequence - first_sequence) as usize {
                0 => [&[PAYMENT_TAG], &header_proof[..], encoded_part].concat(),
                sent_count => {
                    let (receipt_count, receipts): (u32, Vec<ReceiptProof>) = decode(encoded_part)?;
                    [vec![PAYMENT_TAG], header_proof, encode(&(receipt_count, &receipts[sent_count..]))].concat()
                }
            };
            self.send_bytes(bytes).await?;
            self.next_sequence = end_sequence;
        }
        Ok(())
    }

    /// Sends the stored receipts, which must include `last_sequence` once the block at `height` is final.
    async fn replay_through(&mut self, height: Height, last_sequence: u64) -> Result<()> {
        self.state.tips.wait_for_tip(FinalityMode::DirectChild, height).await?;
        self.replay_backlog().await?;
        if self.next_sequence <= last_sequence {
            return Err(self.state.report_pruned_receipt(self.next_sequence).into());
        }
        Ok(())
    }

    /// Sends the stored receipts from `next_sequence` up to the finalized tip.
    async fn replay_backlog(&mut self) -> Result<()> {
        loop {
            let (blocks, tip) = self.state.read_stream_page(self.stream, self.next_sequence, u64::MAX).await?;
            let receipt_count: usize = blocks.iter().map(|block| block.receipts.len()).sum();
            self.replayed_height = tip.header.height;
            let Some(last_block) = blocks.last() else { return Ok(()) };
            if let Some(tip) = self.advance_client(last_block.height).await? {
                self.send_message(&ServerMessage::Finality((**tip.get_proof()?).clone())).await?;
            }
            let (history, anchor_height) = (self.state.get_history(), self.client.height);
            self.state.wait_for_anchor(anchor_height).await?;
            let build_proofs = move || {
                let build_proof = |block| build_payment_proof(&history, &tip, Some(anchor_height), block);
                blocks.into_iter().map(build_proof).collect::<crate::failure::Result<Vec<_>>>()
            };
            for proof in self.state.limits.bulk_reads.run_read(build_proofs).await? {
                for receipts in proof.receipts.chunks(MAX_MESSAGE_RECEIPT_COUNT) {
                    self.send_bytes(encode(&(PAYMENT_TAG, &proof.header, proof.receipt_count, receipts))).await?;
                    self.next_sequence += receipts.len() as u64;
                }
            }
            if receipt_count < MAX_PAGE_RECEIPT_COUNT {
                return Ok(());
            }
        }
    }

    async fn handle_message(&mut self, message: Message) -> Result<()> {
        self.state.limits.check_request_rate(self.client_address)?;
        match message {
            Message::Binary(bytes) => match decode(&bytes)? {
                ClientMessage::Audit => self.send_account_proof().await,
            },
            Message::Text(_) => Err(Failure::new(ErrorCode::MalformedRequest, "messages must be binary").into()),
            // The WebSocket library answers pings.
            _ => Ok(()),
        }
    }

    async fn send_account_proof(&mut self) -> Result<()> {
        if self.next_audit_time > Instant::now() {
            sleep_until(self.next_audit_time).await;
        }
        self.state.check_caught_up()?;
        let address = self.stream.get_address();
        // Before the first finalization there is no state to prove.
        self.state.tips.wait_for_tip(FinalityMode::DirectChild, Height(1)).await?;
        let (proof, path) = self.state.node.prove_account(address).await?;
        let header = proof.get_proven_header();
        let counter = self.stream.get_counter(path.get_record(&address));
        if counter >= self.next_sequence {
            self.replay_through(header.height, counter).await?;
        }
        let header: HeaderProof = decode(&self.encode_header_proof(header).await?)?;
        self.next_audit_time = Instant::now() + Duration::from_millis(MIN_AUDIT_INTERVAL_MS);
        self.send_message(&ServerMessage::Account(AccountProof { header, address, path })).await
    }
}
