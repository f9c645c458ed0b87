//! The task that serves one subscription.
//!
//! An idle task is a large part of a connection's memory, so the futures of rare paths are boxed.

use std::net::IpAddr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use borsh::BorshSerialize;
use tilbury_api::{
    ClientMessage, ErrorCode, FinalityMode, IDLE_HEARTBEAT_MS, MAX_HANDOFF_DEFERRAL_MS, MAX_MESSAGE_RECEIPT_COUNT,
    MIN_AUDIT_INTERVAL_MS, ReceiptStream, ServerMessage, SubscriptionQuery,
};
use tilbury_types::{
    AccountProof, AncestryProof, ChainParameters, Header, HeaderProof, Height, ReceiptProof, Term, decode, encode,
};
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_tungstenite::tungstenite::Message;

use super::backlog::encode_backlog_page;
use super::client_state::ClientState;
use super::registry::{Delivery, Registration, SubscriberRegistry};
use crate::chain_tips::Tip;
use crate::failure::Failure;
use crate::prover::Prover;
use crate::websocket::{Closure, Frames, Socket};

/// The Borsh tags of [`ServerMessage::Payment`] and [`HeaderProof::Ancestry`].
const PAYMENT_TAG: u8 = 1;
const ANCESTRY_TAG: u8 = 1;
/// Number of blocks by which other gateways can be ahead after a restart. A client that is further ahead fails over.
const MAX_LOST_BLOCK_COUNT: u64 = 16;

static PUSH_DELAY: LazyLock<metrics::Histogram> = LazyLock::new(|| metrics::histogram!("tilbury_gateway_push_seconds"));
static SENT_BYTES: LazyLock<metrics::Counter> =
    LazyLock::new(|| metrics::counter!("tilbury_gateway_pushed_bytes_total"));

/// Why a subscription ends.
enum Ending {
    Closed(Closure),
    Failed(Failure),
}

impl<E: Into<Failure>> From<E> for Ending {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

type Result<T> = std::result::Result<T, Ending>;

struct Subscription {
    prover: Arc<Prover>,
    socket: Socket,
    registration: Registration,
    client_address: IpAddr,
    stream: ReceiptStream,
    mode: FinalityMode,
    client: ClientState,
    next_sequence: u64,
    /// The finalized height that the latest replay covered.
    replayed_height: Height,
    /// Number of blocks after an election at which this subscriber gets the handoff.
    handoff_delay: u64,
    heartbeat_interval: Duration,
    last_send_time: Instant,
    /// The earliest time of the next audit's answer.
    next_audit_time: Instant,
}

/// Returns the number of blocks from an election to its handoff message. The random part spreads the clients' pairings.
fn draw_handoff_delay(parameters: &ChainParameters, heartbeat_interval: Duration) -> u64 {
    let is_idle = heartbeat_interval >= Duration::from_millis(IDLE_HEARTBEAT_MS);
    let idle_ms = if is_idle { MAX_HANDOFF_DEFERRAL_MS.min(parameters.trusting_period_ms / 4) } else { 0 };
    rand::random_range(0..parameters.switch_delay) + idle_ms / parameters.slot_duration_ms
}

/// Serves the subscription that `query` describes on `socket` until either side ends it.
pub(crate) fn run_subscription(
    prover: Arc<Prover>,
    subscribers: &Arc<SubscriberRegistry>,
    socket: Socket,
    client_address: IpAddr,
    query: SubscriptionQuery,
    heartbeat_interval: Duration,
) -> impl Future<Output = ()> + use<> {
    let mut subscription = Subscription {
        registration: subscribers.register_subscriber(query.get_stream(), query.finality),
        handoff_delay: draw_handoff_delay(&prover.parameters, heartbeat_interval),
        prover,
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
    async move {
        let Err(ending) = subscription.serve_client().await;
        Box::pin(subscription.end_subscription(ending)).await;
    }
}

impl Subscription {
    async fn serve_client(&mut self) -> Result<std::convert::Infallible> {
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
                    if self.has_skipped_blocks() {
                        Box::pin(self.replay_backlog()).await?;
                    }
                    if self.last_send_time.elapsed() >= self.heartbeat_interval {
                        self.send_heartbeat().await?;
                    }
                    timer.as_mut().reset(self.last_send_time + self.heartbeat_interval);
                }
                message = self.socket.receive_message() => {
                    Box::pin(self.handle_message(message.map_err(Ending::Closed)?)).await?;
                }
            }
            let dropped_height = self.registration.get_dropped_height();
            if dropped_height > self.replayed_height && self.prover.tips.get_finalized_height() >= dropped_height {
                metrics::counter!("tilbury_gateway_slow_subscriber_replays_total").increment(1);
                Box::pin(self.replay_backlog()).await?;
            }
        }
    }

    /// Returns whether the node has skipped blocks since the latest replay, and its state counts their receipts.
    fn has_skipped_blocks(&self) -> bool {
        let skipped_height = Height(self.prover.tips.skipped_height.load(Ordering::Relaxed));
        skipped_height > self.replayed_height
            && self.prover.node.get_proven_state().is_some_and(|(state, _)| state.get_header().height > skipped_height)
    }

    async fn end_subscription(&mut self, ending: Ending) {
        let closure = match ending {
            Ending::Closed(closure) => closure,
            Ending::Failed(failure) => {
                let closure = failure.0.code.into();
                let sent = self.send_message(&ServerMessage::Error(failure.record_refusal())).await;
                sent.map_or(Closure::Aborted, |()| closure)
            }
        };
        self.socket.close_connection(closure).await;
    }

    async fn send_frames(&mut self, frames: Frames) -> Result<()> {
        SENT_BYTES.increment(frames.get_size() as u64);
        self.socket.send_frames(frames).await.map_err(Ending::Closed)?;
        self.last_send_time = Instant::now();
        Ok(())
    }

    fn send_message(&mut self, message: &ServerMessage) -> impl Future<Output = Result<()>> + use<'_> {
        self.send_frames(Frames::from_parts(&[&encode(message)]))
    }

    async fn send_heartbeat(&mut self) -> Result<()> {
        self.prover.check_caught_up()?;
        let sent =
            self.send_message(&ServerMessage::Heartbeat { finalized_height: self.prover.tips.get_finalized_height() });
        sent.await
    }

    /// Once the election of the client's next term is `handoff_delay` blocks old, sends the sets that it lacks.
    async fn send_due_sets(&mut self) -> Result<()> {
        let (parameters, height) = (&self.prover.parameters, self.prover.tips.get_finalized_height());
        let due_term = parameters.get_elected_term(Height(height.0.saturating_sub(self.handoff_delay)));
        if self.client.known_term < due_term { Box::pin(self.send_sets(due_term)).await } else { Ok(()) }
    }

    /// Brings the client to the set of `term` or a later one.
    async fn send_sets(&mut self, term: Term) -> Result<()> {
        while self.client.known_term < term {
            // One page is smaller than the handoffs that an idle subscriber has deferred.
            let elected_term = self.prover.parameters.get_elected_term(self.prover.tips.get_finalized_height());
            let message = if self.client.known_term.next() == term && elected_term <= term.next() {
                let proof = self.prover.prove_handoff(term).await?;
                self.client.apply_handoff(&self.prover.parameters, &proof);
                ServerMessage::Handoff((*proof).clone())
            } else {
                let previous_term = self.client.known_term;
                let page = self.prover.plan_catch_up_page(previous_term).await?;
                self.client.apply_page(&self.prover.parameters, &page);
                if self.client.known_term == previous_term {
                    return Err(Failure::new(ErrorCode::NotFinal, format!("set of term {term} is not stored")).into());
                }
                ServerMessage::CatchUp(encode(&*page))
            };
            let frames = Frames::from_parts(&[&encode(&message)]);
            drop(message);
            self.send_frames(frames).await?;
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
        let tip = self.prover.tips.wait_for_tip(self.mode, height).await?;
        let (proof, parameters) = (tip.get_proof()?, self.prover.parameters);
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
            None => {
                Box::pin(self.wait_for_anchor()).await?;
                encode_ancestry(&*Box::pin(self.prover.prove_ancestry(header.height, self.client.height)).await?)
            }
        })
    }

    /// Waits until this gateway can prove blocks against the client's header. After a restart of all nodes, it can
    /// be below the client of another gateway until the validators have restarted too.
    async fn wait_for_anchor(&mut self) -> Result<()> {
        let (prover, height) = (self.prover.clone(), self.client.height);
        let wait = async {
            loop {
                let result = prover.wait_for_anchor(height).await;
                if result.is_ok() || height.0 > prover.tips.get_finalized_height().0 + MAX_LOST_BLOCK_COUNT {
                    return result;
                }
            }
        };
        Ok(self.send_heartbeats_during(wait).await??)
    }

    /// Returns the result of `future`, and sends the heartbeats that become due before it.
    async fn send_heartbeats_during<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        let mut future = std::pin::pin!(future);
        loop {
            match timeout_at(self.last_send_time + self.heartbeat_interval, &mut future).await {
                Ok(result) => return Ok(result),
                Err(_) => self.send_heartbeat().await?,
            }
        }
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
            let frames = match (self.next_sequence - first_sequence) as usize {
                0 => Frames::from_parts(&[&[PAYMENT_TAG], &header_proof, encoded_part]),
                sent_count => {
                    let (receipt_count, receipts): (u32, Vec<ReceiptProof>) = decode(encoded_part)?;
                    let unsent_part = encode(&(receipt_count, &receipts[sent_count..]));
                    Frames::from_parts(&[&[PAYMENT_TAG], &header_proof, &unsent_part])
                }
            };
            self.send_frames(frames).await?;
            self.next_sequence = end_sequence;
            if end_sequence <= delivery.last_sequence {
                // The first part of every other delivery holds older transfers than this one's next part.
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Sends the stored receipts, which must include `last_sequence` once the block at `height` is final.
    async fn replay_through(&mut self, height: Height, last_sequence: u64) -> Result<()> {
        let tips = self.prover.tips.clone();
        self.send_heartbeats_during(tips.wait_for_tip(FinalityMode::DirectChild, height)).await??;
        self.replay_backlog().await?;
        if self.next_sequence <= last_sequence {
            return Err(self.prover.report_pruned_receipt(self.next_sequence).into());
        }
        Ok(())
    }

    /// Sends the stored receipts from `next_sequence` up to the finalized tip.
    async fn replay_backlog(&mut self) -> Result<()> {
        loop {
            let (history, anchor_height) = (self.prover.get_history(), self.client.height);
            let encode_page = move |page| encode_backlog_page(&history, anchor_height, page);
            let page = self.prover.read_stream_page(self.stream, self.next_sequence, u64::MAX, encode_page).await?;
            self.replayed_height = page.finalized_height;
            if page.receipt_count > 0 {
                self.send_frames(page.frames).await?;
                self.next_sequence += page.receipt_count;
            }
            if let Some(height) = page.unproven_height {
                if let Some(tip) = self.advance_client(height).await? {
                    self.send_message(&ServerMessage::Finality((**tip.get_proof()?).clone())).await?;
                }
                self.wait_for_anchor().await?;
            } else if page.is_last {
                return Ok(());
            }
        }
    }

    async fn handle_message(&mut self, message: Option<Message>) -> Result<()> {
        self.prover.limits.check_request_rate(self.client_address)?;
        match message {
            Some(Message::Binary(bytes)) => match decode(&bytes)? {
                ClientMessage::Audit => self.send_account_proof().await,
            },
            Some(_) => Err(Failure::new(ErrorCode::MalformedRequest, "messages must be binary").into()),
            None => Ok(()),
        }
    }

    async fn send_account_proof(&mut self) -> Result<()> {
        if self.next_audit_time > Instant::now() {
            sleep_until(self.next_audit_time).await;
        }
        self.prover.check_caught_up()?;
        let address = self.stream.get_address();
        if self.prover.tips.get_finalized_height() == Height(0) {
            // There is no state to prove yet, and no other gateway would do better.
            return self.send_heartbeat().await;
        }
        let (proof, path) = self.prover.node.prove_account(address).await?;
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
