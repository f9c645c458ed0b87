//! A subscriber that verifies every message with a light client.

use futures_util::{SinkExt, StreamExt};
use tilbury_api::{ApiError, ClientMessage, FinalityMode, ReceiptStream, ServerMessage, SubscriptionQuery};
use tilbury_light::{CatchUpPage, FinalityRule, LightClient, Settings, VerifiedReceipts};
use tilbury_types::{HeaderProof, PaymentMultiproof, ReceiptMultiproof, decode, encode};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

use crate::scripted_chain::{NOW_MS, ScriptedChain, TIMEOUT};

pub(crate) type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

pub(crate) async fn open_socket(chain: &ScriptedChain, path: &str) -> Result<Socket, ApiError> {
    open_socket_with(chain, path, &[]).await
}

pub(crate) async fn open_socket_with(
    chain: &ScriptedChain,
    path: &str,
    headers: &[(&'static str, &'static str)],
) -> Result<Socket, ApiError> {
    let mut request = format!("ws://{}{path}", chain.address).into_client_request().unwrap();
    for (name, value) in headers {
        request.headers_mut().append(*name, value.parse().unwrap());
    }
    match tokio_tungstenite::connect_async(request).await {
        Ok((socket, _)) => Ok(socket),
        Err(Error::Http(response)) => Err(serde_json::from_slice(response.body().as_ref().unwrap()).unwrap()),
        Err(error) => panic!("{error}"),
    }
}

pub(crate) async fn receive_bytes(socket: &mut Socket) -> Vec<u8> {
    tokio::time::timeout(TIMEOUT, socket.next()).await.unwrap().unwrap().unwrap().into_data().into()
}

pub(crate) struct Subscriber {
    pub(crate) socket: Socket,
    pub(crate) light_client: LightClient,
    stream: ReceiptStream,
    pub(crate) next_sequence: u64,
    pending_multiproofs: Vec<ReceiptMultiproof>,
}

impl Subscriber {
    /// Subscribes from genesis with the direct-child rule.
    pub(crate) async fn connect(chain: &ScriptedChain, stream: ReceiptStream, from_sequence: u64) -> Self {
        Self::connect_with(chain, stream, from_sequence, chain.create_light_client(), FinalityMode::DirectChild).await
    }

    pub(crate) async fn connect_with(
        chain: &ScriptedChain,
        stream: ReceiptStream,
        from_sequence: u64,
        light_client: LightClient,
        finality: FinalityMode,
    ) -> Self {
        Self::connect_with_headers(chain, stream, from_sequence, light_client, finality, &[]).await
    }

    pub(crate) async fn connect_with_headers(
        chain: &ScriptedChain,
        stream: ReceiptStream,
        from_sequence: u64,
        light_client: LightClient,
        finality: FinalityMode,
        headers: &[(&'static str, &'static str)],
    ) -> Self {
        let finality_rule = match finality {
            FinalityMode::DirectChild => FinalityRule::DirectChild,
            FinalityMode::Commit => FinalityRule::Commit,
        };
        let light_client = light_client.with_settings(Settings { finality_rule, ..Settings::default() });
        let query = SubscriptionQuery {
            address: stream.get_address(),
            lane: stream.get_lane(),
            from_sequence,
            term: light_client.get_known_term(),
            height: light_client.get_finalized().get_height(),
            finality,
            heartbeat_ms: Some(100),
        };
        let socket = open_socket_with(chain, &query.to_path_and_query(), headers).await.unwrap();
        Self { socket, light_client, stream, next_sequence: from_sequence, pending_multiproofs: Vec::new() }
    }

    pub(crate) async fn request_audit(&mut self) {
        self.socket.send(Message::binary(encode(&ClientMessage::Audit))).await.unwrap();
    }

    /// Verifies the next message, and returns a description of it.
    pub(crate) async fn verify_message(&mut self) -> String {
        let client = &mut self.light_client;
        match decode(&receive_bytes(&mut self.socket).await).unwrap() {
            ServerMessage::Heartbeat { .. } => "heartbeat".into(),
            ServerMessage::Payment(proof) => {
                let verified = client.verify_payment(&proof, NOW_MS).unwrap();
                format!("receipts {}", self.count_receipts(&[verified], &proof.header))
            }
            ServerMessage::Multiproof(proof) => {
                let verified = client.verify_multiproof(&proof, NOW_MS).unwrap();
                format!("multiproof {}", self.count_receipts(&[verified], &proof.header))
            }
            ServerMessage::PendingReceipts { is_first, multiproof } => {
                let description = format!("{} pending", multiproof.receipts.len());
                self.pending_multiproofs.retain(|_| !is_first);
                self.pending_multiproofs.push(multiproof);
                description
            }
            ServerMessage::PendingHeader(header) => {
                let verify_multiproof = |multiproof| {
                    client.verify_multiproof(&PaymentMultiproof { header: header.clone(), multiproof }, NOW_MS).unwrap()
                };
                let verified = Vec::from_iter(self.pending_multiproofs.drain(..).map(verify_multiproof));
                format!("header of {}", self.count_receipts(&verified, &header))
            }
            ServerMessage::Handoff(proof) => {
                client.verify_handoff(&proof, NOW_MS).unwrap();
                format!("handoff to {}", client.get_known_term())
            }
            ServerMessage::Finality(proof) => {
                format!("finality of {}", client.verify_finality(&proof, NOW_MS).unwrap().get_height())
            }
            ServerMessage::CatchUp(bytes) => {
                client.verify_page(&CatchUpPage::from_bytes(&bytes).unwrap(), NOW_MS).unwrap();
                format!("catch-up to {}", client.get_known_term())
            }
            ServerMessage::Account(proof) => {
                let account = client.verify_account(&proof, &self.stream.get_address(), NOW_MS).unwrap();
                format!(
                    "counter {} at {}",
                    self.stream.get_counter(account.get_record()),
                    account.get_block().get_height()
                )
            }
            ServerMessage::Error(error) => format!("error {}", error.code),
        }
    }

    /// Asserts that `parts`, which `header` has proven, continue the stream, and returns a description of them.
    fn count_receipts(&mut self, parts: &[VerifiedReceipts], header: &HeaderProof) -> String {
        let first_sequence = self.next_sequence;
        for receipt in parts.iter().flat_map(VerifiedReceipts::get_receipts) {
            assert_eq!(self.stream.get_sequence(receipt), Some(self.next_sequence));
            self.next_sequence += 1;
        }
        let kind = if matches!(header, HeaderProof::Finality(_)) { "certificate" } else { "ancestry" };
        format!("{first_sequence}..={} at {} by {kind}", self.next_sequence - 1, parts[0].get_block().get_height())
    }

    /// Asserts that the backlog, which ends at the first heartbeat, is `expected`.
    pub(crate) async fn assert_backlog(&mut self, expected: &[&str]) {
        for description in expected.iter().chain(&["heartbeat"]) {
            assert_eq!(self.verify_message().await, *description);
        }
    }

    /// Asserts that the next messages other than heartbeats are `expected`.
    pub(crate) async fn assert_messages(&mut self, expected: &[&str]) {
        let (mut descriptions, deadline) = (Vec::new(), std::time::Instant::now() + TIMEOUT);
        while descriptions.len() < expected.len() && std::time::Instant::now() < deadline {
            descriptions.extend(Some(self.verify_message().await).filter(|description| description != "heartbeat"));
        }
        assert_eq!(descriptions, expected);
    }

    /// Verifies messages until receipt `last_sequence` has arrived.
    pub(crate) async fn verify_through(&mut self, last_sequence: u64) {
        let deadline = std::time::Instant::now() + TIMEOUT;
        while self.next_sequence <= last_sequence {
            let description = self.verify_message().await;
            assert!(!description.starts_with("error"), "{description}");
            assert!(std::time::Instant::now() < deadline, "receipt {} did not arrive", self.next_sequence);
        }
    }
}
