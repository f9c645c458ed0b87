//! A proxy that changes, repeats, drops or holds the answers of a real server.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use axum::body::Bytes;
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tilbury_api::{BlockFeedMessage, ServerMessage, Status, paths};
use tilbury_types::{Height, PaymentMultiproof, PaymentProof, ReceiptMultiproof, decode, encode};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio_tungstenite::tungstenite;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;

use crate::scripted_chain::ScriptedChain;

/// Gets a request's path and an answer, and returns what replaces it. An HTTP request without a replacement hangs.
type EditAnswer = dyn Fn(&str, Vec<u8>) -> Vec<Vec<u8>> + Send + Sync;

struct ProxyState {
    server_address: String,
    edit_answer: Box<EditAnswer>,
    is_paused: watch::Sender<bool>,
    /// The answers that need no request to the server, by path.
    fixed_answers: Mutex<HashMap<String, Bytes>>,
    /// Each hanging request holds a clone.
    hanging_requests: Arc<()>,
    http: reqwest::Client,
}

/// Dropping it closes all of its connections, as the death of a process does.
pub(crate) struct LyingProxy {
    pub(crate) address: String,
    state: Arc<ProxyState>,
    runtime: Option<Runtime>,
}

impl LyingProxy {
    pub(crate) fn start(
        server_address: &str,
        edit_answer: impl Fn(&str, Vec<u8>) -> Vec<Vec<u8>> + Send + Sync + 'static,
    ) -> Self {
        let state = Arc::new(ProxyState {
            server_address: server_address.into(),
            edit_answer: Box::new(edit_answer),
            is_paused: watch::Sender::new(false),
            fixed_answers: Mutex::default(),
            hanging_requests: Arc::default(),
            http: reqwest::Client::builder().no_proxy().build().unwrap(),
        });
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let router = axum::Router::new()
            .fallback(relay_request)
            .layer(axum::extract::DefaultBodyLimit::disable())
            .with_state(state.clone());
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        runtime.spawn(async { axum::serve(tokio::net::TcpListener::from_std(listener).unwrap(), router).await });
        Self { address, state, runtime: Some(runtime) }
    }

    pub(crate) fn set_answer(&self, path: String, answer: Vec<u8>) {
        self.state.fixed_answers.lock().insert(path, answer.into());
    }

    pub(crate) fn count_hanging_requests(&self) -> usize {
        Arc::strong_count(&self.state.hanging_requests) - 1
    }

    /// Holds all answers while `is_paused`.
    pub(crate) fn set_paused(&self, is_paused: bool) {
        self.state.is_paused.send_replace(is_paused);
    }
}

impl Drop for LyingProxy {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

impl ProxyState {
    async fn replace_answer(&self, uri: &Uri, answer: Bytes) -> Vec<Vec<u8>> {
        drop(self.is_paused.subscribe().wait_for(|is_paused| !is_paused).await);
        (self.edit_answer)(uri.path(), answer.into())
    }
}

async fn relay_request(
    State(state): State<Arc<ProxyState>>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
    body: Bytes,
) -> Result<Response, StatusCode> {
    if let Ok(upgrade) = upgrade {
        return Ok(upgrade.on_upgrade(async move |socket| _ = relay_messages(&state, &uri, &headers, socket).await));
    }
    if let Some(answer) = state.fixed_answers.lock().get(uri.path()) {
        return Ok(answer.clone().into_response());
    }
    let request = state.http.request(method, format!("http://{}{uri}", state.server_address));
    let response = request.headers(headers).body(body).send().await.map_err(|_| StatusCode::BAD_GATEWAY)?;
    let searched_heights = response.headers().get("tilbury-searched-heights").cloned();
    let (status, answer) = (response.status(), response.bytes().await.map_err(|_| StatusCode::BAD_GATEWAY)?);
    if !status.is_success() {
        return Ok((status, answer).into_response());
    }
    match state.replace_answer(&uri, answer).await.pop() {
        Some(answer) => Ok((searched_heights.map(|it| [("tilbury-searched-heights", it)]), answer).into_response()),
        None => {
            let _request = state.hanging_requests.clone();
            std::future::pending().await
        }
    }
}

async fn relay_messages(state: &ProxyState, uri: &Uri, headers: &HeaderMap, mut client: WebSocket) -> Option<()> {
    let mut request = format!("ws://{}{uri}", state.server_address).into_client_request().ok()?;
    for preference in headers.get_all("prefer") {
        request.headers_mut().append("prefer", preference.clone());
    }
    let (mut server, _) = tokio_tungstenite::connect_async(request).await.ok()?;
    loop {
        tokio::select! {
            message = client.recv() => server.send(tungstenite::Message::binary(message?.ok()?.into_data())).await.ok()?,
            message = server.next() => {
                let message = message?.ok().filter(tungstenite::Message::is_binary)?;
                for answer in state.replace_answer(uri, message.into_data()).await {
                    client.send(Message::binary(answer)).await.ok()?;
                }
            }
        }
    }
}

/// The two gateways of an edge. The first whose answer an edit changes becomes the liar, so the edge's ranking, which
/// depends on timing, cannot spare it the lie.
pub(crate) struct GatewayPair {
    pub(crate) proxies: [LyingProxy; 2],
    liar_index: Arc<OnceLock<u64>>,
}

impl GatewayPair {
    /// Starts the edge of `chain`. The liar applies `edit_answer` once the edge follows both gateways.
    pub(crate) async fn start_edge(
        chain: &mut ScriptedChain,
        edit_answer: impl Fn(&str, Vec<u8>) -> Vec<Vec<u8>> + Copy + Send + Sync + 'static,
    ) -> Self {
        let (is_started, liar_index) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::new()));
        let proxies = [1, 2].map(|index| {
            let (is_started, liar_index) = (is_started.clone(), liar_index.clone());
            LyingProxy::start(&chain.address, move |path, answer| {
                if !is_started.load(Ordering::Relaxed) {
                    return vec![report_missing_height(path, answer, Height(index))];
                }
                let (edited, original) = (edit_answer(path, answer.clone()), vec![answer]);
                if edited != original && *liar_index.get_or_init(|| index) == index { edited } else { original }
            })
        });
        chain.start_current_edge(&[&proxies[0].address, &proxies[1].address]).await;
        // The edge lacks only the heights that all its connected gateways lack.
        chain.wait_for_status(|status| status.missing_receipt_ranges.is_empty()).await;
        is_started.store(true, Ordering::Relaxed);
        Self { proxies, liar_index }
    }

    pub(crate) fn has_lied(&self) -> bool {
        self.liar_index.get().is_some()
    }
}

/// Makes `answer` report that the receipts of `height` are missing, if it is a status of the block feed.
fn report_missing_height(path: &str, answer: Vec<u8>, height: Height) -> Vec<u8> {
    let (paths::BLOCK_FEED, Ok(BlockFeedMessage::Status(text))) = (path, decode(&answer)) else { return answer };
    let missing_receipt_ranges = vec![tilbury_api::HeightRange { first_height: height, last_height: height }];
    let status = Status { missing_receipt_ranges, ..serde_json::from_str(&text).unwrap() };
    encode(&BlockFeedMessage::Status(serde_json::to_string(&status).unwrap()))
}

/// Returns an edit of a [`LyingProxy`] that applies `edit_proof` to each payment message.
pub(crate) fn edit_payments(
    edit_proof: fn(PaymentProof) -> Vec<PaymentProof>,
) -> impl Fn(&str, Vec<u8>) -> Vec<Vec<u8>> {
    move |_, answer| match decode(&answer) {
        Ok(ServerMessage::Payment(proof)) => {
            edit_proof(proof).into_iter().map(|it| encode(&ServerMessage::Payment(it))).collect()
        }
        Ok(ServerMessage::Multiproof(proof)) => {
            let encode_multiproof = |PaymentProof { header, receipt_count, receipts }| {
                // An edit can remove every receipt.
                let empty_multiproof = ReceiptMultiproof { receipt_count, receipts: Vec::new(), siblings: Vec::new() };
                let multiproof =
                    ReceiptMultiproof::from_single_proofs(receipt_count, &receipts).unwrap_or(empty_multiproof);
                encode(&ServerMessage::Multiproof(PaymentMultiproof { header, multiproof }))
            };
            edit_proof(proof.to_payment_proof().unwrap()).into_iter().map(encode_multiproof).collect()
        }
        _ => vec![answer],
    }
}

pub(crate) fn forge_fee(mut proof: PaymentProof) -> Vec<PaymentProof> {
    proof.receipts[0].receipt.fee.0 += 1;
    vec![proof]
}

pub(crate) fn omit_first_receipt(mut proof: PaymentProof) -> Vec<PaymentProof> {
    proof.receipts.remove(0);
    vec![proof]
}
