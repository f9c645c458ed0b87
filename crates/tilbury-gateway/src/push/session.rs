//! A subscriber's connection: it sends the heartbeats, sets and certificates that its light client needs.
//!
//! An idle task is a large part of a connection's memory, so the futures of rare paths are boxed.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_api::{ErrorCode, FinalityMode, IDLE_HEARTBEAT_MS, MAX_HANDOFF_DEFERRAL_MS, ServerMessage};
use tilbury_types::{AncestryProof, ChainParameters, Header, Height, PaymentProof, Term, decode, encode};
use tokio::time::{Instant, timeout_at};
use tokio_tungstenite::tungstenite::Message;

use super::client_state::ClientState;
use super::proof_format::ProofFormat;
use crate::chain_tips::Tip;
use crate::failure::Failure;
use crate::http::Client;
use crate::service::ApiService;
use crate::websocket::{Closure, Frames, Socket};

/// The Borsh tag of [`tilbury_types::HeaderProof::Ancestry`].
const ANCESTRY_TAG: u8 = 1;
/// Number of blocks by which other gateways can be ahead after a restart. A client that is further ahead fails over.
const MAX_LOST_BLOCK_COUNT: u64 = 16;

static SENT_BYTES: LazyLock<metrics::Counter> =
    LazyLock::new(|| metrics::counter!("tilbury_gateway_pushed_bytes_total"));

/// Why a subscription ends.
pub(super) enum Ending {
    Closed(Closure),
    Failed(Failure),
}

impl<E: Into<Failure>> From<E> for Ending {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

pub(super) type Result<T> = std::result::Result<T, Ending>;

pub(crate) struct Session {
    pub(super) service: Arc<ApiService>,
    socket: Socket,
    pub(super) client: Client,
    pub(super) mode: FinalityMode,
    pub(super) format: ProofFormat,
    client_state: ClientState,
    /// Number of blocks after an election at which this subscriber gets the handoff.
    handoff_delay: u64,
    heartbeat_interval: Duration,
    last_send_time: Instant,
}

/// Returns the number of blocks from an election to its handoff message. The random part spreads the clients' pairings.
fn draw_handoff_delay(parameters: &ChainParameters, heartbeat_interval: Duration) -> u64 {
    let is_idle = heartbeat_interval >= Duration::from_millis(IDLE_HEARTBEAT_MS);
    let idle_ms = if is_idle { MAX_HANDOFF_DEFERRAL_MS.min(parameters.trusting_period_ms / 4) } else { 0 };
    rand::random_range(0..parameters.switch_delay) + idle_ms / parameters.slot_duration_ms
}

impl Session {
    pub(crate) fn new(
        service: Arc<ApiService>,
        client: Client,
        socket: Socket,
        client_state: ClientState,
        mode: FinalityMode,
        format: ProofFormat,
        heartbeat_interval: Duration,
    ) -> Self {
        let handoff_delay = draw_handoff_delay(&service.genesis.parameters, heartbeat_interval);
        let last_send_time = Instant::now();
        Self { service, client, socket, mode, format, client_state, handoff_delay, heartbeat_interval, last_send_time }
    }

    /// Returns the height of the header to which the next ancestry proofs must refer.
    pub(super) fn get_anchor_height(&self) -> Height {
        self.client_state.height
    }

    /// Returns the time at which a heartbeat is due.
    pub(super) fn get_heartbeat_time(&self) -> Instant {
        self.last_send_time + self.heartbeat_interval
    }

    /// Returns the client's next message, or `None` for a ping or a pong. It is safe to cancel.
    pub(super) async fn receive_message<T: BorshDeserialize>(&mut self) -> Result<Option<T>> {
        let message = self.socket.receive_message().await.map_err(Ending::Closed)?;
        self.client.admit_message(&self.service)?;
        match message {
            Some(Message::Binary(bytes)) => Ok(Some(decode(&bytes)?)),
            Some(_) => Err(Failure::new(ErrorCode::MalformedRequest, "messages must be binary").into()),
            None => Ok(None),
        }
    }

    pub(super) async fn end_subscription(&mut self, ending: Ending) {
        let closure = match ending {
            Ending::Closed(closure) => closure,
            Ending::Failed(failure) => {
                let closure = failure.0.code.into();
                let frames = Frames::from_parts(&[&encode(&ServerMessage::Error(failure.record_refusal()))]);
                self.socket.send_frames(frames).await.map_or(Closure::Aborted, |()| closure)
            }
        };
        self.socket.close_connection(closure).await;
    }

    pub(super) async fn send_frames(&mut self, frames: Frames) -> Result<()> {
        self.client.check_token(&self.service)?;
        if self.client.update_consent(&self.service).await? {
            let message = "the access token has lost an account, whose signers have changed";
            return Err(Failure::new(ErrorCode::Forbidden, message).into());
        }
        SENT_BYTES.increment(frames.get_size() as u64);
        self.socket.send_frames(frames).await.map_err(Ending::Closed)?;
        self.last_send_time = Instant::now();
        Ok(())
    }

    pub(super) fn send_message(&mut self, message: &ServerMessage) -> impl Future<Output = Result<()>> + use<'_> {
        self.send_frames(Frames::from_parts(&[&encode(message)]))
    }

    pub(super) async fn send_heartbeat(&mut self) -> Result<()> {
        self.service.backend.check_caught_up()?;
        let sent =
            self.send_message(&ServerMessage::Heartbeat { finalized_height: self.service.tips.get_finalized_height() });
        sent.await
    }

    /// Once the election of the client's next term is `handoff_delay` blocks old, sends the sets that it lacks.
    pub(super) async fn send_due_sets(&mut self) -> Result<()> {
        let (parameters, height) = (&self.service.genesis.parameters, self.service.tips.get_finalized_height());
        let due_term = parameters.get_elected_term(Height(height.0.saturating_sub(self.handoff_delay)));
        if self.client_state.known_term < due_term { Box::pin(self.send_sets(due_term)).await } else { Ok(()) }
    }

    /// Brings the client to the set of `term` or a later one.
    async fn send_sets(&mut self, term: Term) -> Result<()> {
        while self.client_state.known_term < term {
            // One page is smaller than the handoffs that an idle subscriber has deferred.
            let elected_term =
                self.service.genesis.parameters.get_elected_term(self.service.tips.get_finalized_height());
            let message = if self.client_state.known_term.next() == term && elected_term <= term.next() {
                let proof = self.service.backend.prove_handoff(term).await?;
                self.client_state.apply_handoff(&self.service.genesis.parameters, &proof);
                ServerMessage::Handoff((*proof).clone())
            } else {
                let previous_term = self.client_state.known_term;
                let page = self.service.backend.plan_catch_up_page(previous_term).await?;
                self.client_state.apply_page(&self.service.genesis.parameters, &page);
                if self.client_state.known_term == previous_term {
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
        if height <= self.client_state.height {
            return Ok(None);
        }
        let tip = self.service.tips.wait_for_tip(self.mode, height).await?;
        let (proof, parameters) = (tip.get_proof()?, self.service.genesis.parameters);
        let signer_term = proof.get_signer_term(&parameters);
        if self.client_state.known_term < signer_term {
            Box::pin(self.send_sets(signer_term)).await?;
            if height <= self.client_state.height {
                return Ok(None);
            }
        }
        self.client_state.apply_finality(&parameters, proof);
        if height == tip.header.height {
            return Ok(Some(tip));
        }
        self.send_message(&ServerMessage::Finality((**proof).clone())).await.map(|()| None)
    }

    /// Returns the encoded `HeaderProof` of the final `header`, after sending what the client needs to verify it.
    pub(super) async fn encode_header_proof(&mut self, header: &Header) -> Result<Vec<u8>> {
        fn encode_ancestry(proof: &impl BorshSerialize) -> Vec<u8> {
            encode(&(ANCESTRY_TAG, proof))
        }
        Ok(match self.advance_client(header.height).await? {
            Some(tip) => tip.encoded_header_proof.clone(),
            // A committed header is not in the history store yet.
            None if header.height == self.client_state.height => {
                encode_ancestry(&AncestryProof { header: header.clone(), path: Vec::new() })
            }
            None => {
                Box::pin(self.wait_for_anchor()).await?;
                encode_ancestry(&*self.service.backend.prove_ancestry(header.height, self.client_state.height).await?)
            }
        })
    }

    /// Waits until this gateway can prove blocks against the client's header. After a restart of all nodes, it can
    /// be below the client of another gateway until the validators have restarted too.
    async fn wait_for_anchor(&mut self) -> Result<()> {
        let (tips, height) = (self.service.tips.clone(), self.client_state.height);
        let wait = async {
            loop {
                let result = tips.wait_for_anchor(height).await;
                if result.is_ok() || height.0 > tips.get_finalized_height().0 + MAX_LOST_BLOCK_COUNT {
                    return result;
                }
            }
        };
        Ok(self.send_heartbeats_during(wait).await??)
    }

    /// Returns the result of `future`, and sends the heartbeats that become due before it.
    pub(super) async fn send_heartbeats_during<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        let mut future = std::pin::pin!(future);
        loop {
            match timeout_at(self.get_heartbeat_time(), &mut future).await {
                Ok(result) => return Ok(result),
                Err(_) => self.send_heartbeat().await?,
            }
        }
    }

    /// Sends `proofs`, which refer to [`Self::get_anchor_height`]. They are freed before the socket is awaited.
    pub(super) fn send_proofs(&mut self, proofs: Vec<PaymentProof>) -> impl Future<Output = Result<()>> + use<'_> {
        let frames = self.encode_proofs(proofs);
        async move { self.send_frames(frames?).await }
    }

    fn encode_proofs(&self, proofs: Vec<PaymentProof>) -> Result<Frames> {
        let mut frames = Frames::default();
        for PaymentProof { header, receipt_count, receipts } in proofs {
            let prefix = encode(&(self.format.get_message_tag(), header));
            for part in receipts.chunks(self.format.get_part_length()) {
                frames.push_message(&[&prefix, &self.format.encode_proofs(receipt_count, part)?]);
            }
        }
        Ok(frames)
    }

    /// Makes the final block at `height` provable against [`Self::get_anchor_height`].
    pub(super) async fn raise_anchor(&mut self, height: Height) -> Result<()> {
        if let Some(tip) = self.advance_client(height).await? {
            self.send_message(&ServerMessage::Finality((**tip.get_proof()?).clone())).await?;
        }
        self.wait_for_anchor().await
    }
}
