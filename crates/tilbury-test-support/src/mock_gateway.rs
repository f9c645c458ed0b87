//! A gateway that serves a [`MockChain`] with one chosen fault.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{Path, Query, Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::SinkExt;
use parking_lot::{Mutex, MutexGuard};
use tilbury_api::{
    AmountView, ApiError, CatchUpQuery, CommitFeedMessage, ControlsView, ErrorCode, FinalityMode, FinalityQuery,
    HeightRange, ReceiptStream, Refusal, ServerMessage, Status, StreamRange, SubscriptionQuery, paths,
};
use tilbury_client::GatewayPool;
use tilbury_light::LightClient;
use tilbury_types::fixtures::derive_authority_key;
use tilbury_types::{
    Address, Genesis, Hash, HeaderProof, Height, HoldingKey, HoldingValue, KeyedReceiptId, PaymentProof, Proof,
    ReceiptDetail, ReceiptPrefix, Term, Transaction, TransactionId, decode, encode,
};

use crate::mock_chain::{ChainState, MockChain, PAGE_STEP_COUNT, get_address};
use crate::network;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    /// Fails every request, as a proxy does while its gateway restarts.
    Unavailable,
    /// Answers no request.
    Hung,
    /// Refuses each request for its status as `overloaded`.
    RefusedStatus,
    /// Answers no request for its status.
    UnansweredStatus,
    /// Accepts a subscription and sends nothing.
    Silent,
    /// Holds messages and the answers to submissions until the fault changes.
    Paused,
    /// Refuses each request for a finality or ancestry proof.
    RefusedFinalityProofs,
    /// Refuses the next request for a finality proof, and then has no fault.
    RefusedNextFinalityProof,
    /// Answers no request for a finality proof.
    UnansweredFinalityProofs,
    /// Refuses a catch-up from the genesis block, so that only its checkpoint file starts a client.
    PrunedFirstTerm,
    /// Appends a block after each request for an account proof.
    BlockAfterEachAccountProof,
    /// Reports a delivery delay of a second.
    DelayedDelivery,
    /// Sends the first receipt of a subscription's backlog, and nothing after it.
    FirstReceiptOnly,
    /// Sends heartbeats without a pause, and nothing else.
    EndlessHeartbeats,
    /// Sends bytes that are not a message.
    MalformedMessages,
    /// Starts a stream at the second requested receipt.
    SkippedReceipt,
    /// Starts a stream one receipt before the requested one.
    RepeatedReceipt,
    /// Sends no receipts, denies each one, and answers audits.
    WithheldReceipts,
    /// Denies each receipt, and refuses each proof of a hold as a restricted gateway refuses a proof of absence.
    WithheldHolds,
    /// As [`Self::WithheldHolds`], but serves receipts, as a current backend beside one that lacks the hold does.
    RefusedHoldProofs,
    /// Trails the chain by this many blocks from the first request for a proof of holds on, as after a change of backend.
    LagFromHoldProof(u64),
    /// Answers about holds trail the chain by `block_count`, as if a balancer sent them to a lagging backend. With
    /// `is_restricted`, the proof that there is none is `forbidden`.
    LaggingHolds {
        block_count: u64,
        is_restricted: bool,
    },
    /// Refuses pages that start below this sequence number, as pruned.
    PrunedBelow(u64),
    /// As [`Self::PrunedBelow`], and refuses such subscriptions too.
    PrunedHistory(u64),
    /// Refuses every subscription as pruned, and sends each page of receipts after this delay.
    SlowPagesOnly(Duration),
    /// Fails the look-up of each unknown receipt, as during an outage of the archive.
    UnreachableArchive,
    /// Raises the amount in each receipt.
    ForgedAmount,
    /// Sends the receipts, or the account, of account 2.
    ForeignAccount,
    /// Proves receipts with commit certificates, whatever the subscriber accepts.
    UnrequestedCommit,
    /// Swaps two steps of the second page.
    ReorderedSteps,
    /// Omits a step of the second page.
    DroppedStep,
    /// Repeats the first page for ever.
    ReplayedPage,
    /// Omits the last byte of the second page.
    TruncatedPage,
    /// Sends a second page without steps or a head, however often it is requested.
    EmptyPages,
    /// Sends a second page whose body never ends.
    EndlessPage,
    /// Accepts transactions and passes them to nobody.
    DiscardedTransactions,
    /// Refuses each transaction with this code.
    RefusedTransactions(ErrorCode),
}

impl Fault {
    fn get_first_retained_sequence(self) -> u64 {
        if let Self::PrunedBelow(sequence) | Self::PrunedHistory(sequence) = self { sequence } else { 1 }
    }
}

/// The locked chain, without the final blocks that one gateway has not received.
struct ChainView<'a>(MutexGuard<'a, ChainState>);

impl Deref for ChainView<'_> {
    type Target = ChainState;

    fn deref(&self) -> &ChainState {
        &self.0
    }
}

impl DerefMut for ChainView<'_> {
    fn deref_mut(&mut self) -> &mut ChainState {
        &mut self.0
    }
}

impl Drop for ChainView<'_> {
    fn drop(&mut self) {
        self.0.lag_block_count = 0;
    }
}

type BacklogEdit = Box<dyn FnOnce(&mut Vec<ServerMessage>) + Send>;

struct Server {
    chain: MockChain,
    fault: Mutex<Fault>,
    lag_block_count: AtomicU64,
    received_count: AtomicUsize,
    /// The `heartbeat_ms` of each subscription that was ever opened.
    heartbeat_intervals_ms: Mutex<Vec<u64>>,
    backlog_edit: Mutex<Option<BacklogEdit>>,
    failure_domain: Mutex<Option<&'static str>>,
    /// See [`MockGateway::set_delay`].
    delay: Mutex<Duration>,
    finality_request_count: AtomicUsize,
    status_request_count: AtomicUsize,
}

impl Server {
    fn lock_chain(&self) -> ChainView<'_> {
        let mut state = self.chain.lock();
        state.lag_block_count = self.lag_block_count.load(Ordering::SeqCst);
        ChainView(state)
    }

    fn lock_chain_for_holds(&self) -> ChainView<'_> {
        let mut view = self.lock_chain();
        if let Fault::LaggingHolds { block_count, .. } = self.get_fault() {
            view.0.lag_block_count = block_count;
        }
        view
    }

    fn get_fault(&self) -> Fault {
        *self.fault.lock()
    }

    async fn wait_for_resumption(&self) {
        while self.get_fault() == Fault::Paused {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

/// A running gateway. Dropping it closes all of its connections at once, as the death of a process does.
pub struct MockGateway {
    pub address: SocketAddr,
    server: Arc<Server>,
    _http_server: network::Server,
}

impl MockGateway {
    pub fn start(chain: &MockChain, fault: Fault) -> Self {
        let server = Arc::new(Server {
            chain: chain.clone(),
            fault: Mutex::new(fault),
            lag_block_count: AtomicU64::new(0),
            received_count: AtomicUsize::new(0),
            heartbeat_intervals_ms: Mutex::default(),
            backlog_edit: Mutex::new(None),
            failure_domain: Mutex::new(None),
            delay: Mutex::default(),
            finality_request_count: AtomicUsize::new(0),
            status_request_count: AtomicUsize::new(0),
        });
        let router = Router::new()
            .route(paths::STATUS, get(serve_status))
            .route(paths::GENESIS, get(serve_genesis))
            .route(paths::CHECKPOINT, get(serve_checkpoint))
            .route(paths::TRANSACTIONS, post(accept_transactions))
            .route(paths::CATCH_UP, get(serve_page))
            .route(paths::ACCOUNT_PROOF, get(serve_account))
            .route(paths::ACCOUNT_PROOFS, post(serve_accounts))
            .route(paths::GOVERNANCE_PROOF, get(serve_governance))
            .route(paths::RECEIPT_PROOFS, get(serve_receipts))
            .route(paths::STREAM_RANGE, get(serve_stream_range))
            .route(paths::FINALITY_PROOF, get(serve_finality))
            .route(paths::ANCESTRY_PROOF, get(serve_ancestry))
            .route(paths::VALIDATOR_SET, get(serve_validator_set))
            .route(paths::SUBSCRIPTION, get(accept_subscription))
            .route(paths::COMMIT_FEED, get(accept_commit_feed))
            .route(paths::PAYMENT_PROOF, get(serve_payment))
            .route(paths::KEY_PROOF, get(serve_key))
            .route(paths::HOLD_PROOF, get(serve_holding))
            .route(paths::HOLDER_PROOF, get(serve_holding))
            .route(paths::ACCOUNT_CONTROLS, get(serve_controls))
            .layer(from_fn_with_state(server.clone(), apply_outage))
            .with_state(server.clone());
        let http_server = network::Server::start(router);
        Self { address: http_server.address, server, _http_server: http_server }
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Applies `edit` to the backlog of the next subscription, and sends the result in one write, so that all of its
    /// messages arrive together.
    pub fn coalesce_next_backlog(&self, edit: impl FnOnce(&mut Vec<ServerMessage>) + Send + 'static) {
        *self.server.backlog_edit.lock() = Some(Box::new(edit));
    }

    pub fn set_fault(&self, fault: Fault) {
        *self.server.fault.lock() = fault;
    }

    /// Makes the gateway trail the chain by `lag_block_count` blocks.
    pub fn set_lag(&self, lag_block_count: u64) {
        self.server.lag_block_count.store(lag_block_count, Ordering::SeqCst);
    }

    pub fn set_failure_domain(&self, name: &'static str) {
        *self.server.failure_domain.lock() = Some(name);
    }

    /// Delays each block on the commit feed by `delay`, and each answer by the round trip that this implies.
    pub fn set_delay(&self, delay: Duration) {
        *self.server.delay.lock() = delay;
    }

    /// Returns the number of requests for a finality proof.
    pub fn get_finality_request_count(&self) -> usize {
        self.server.finality_request_count.load(Ordering::SeqCst)
    }

    pub fn get_status_request_count(&self) -> usize {
        self.server.status_request_count.load(Ordering::SeqCst)
    }

    pub fn list_heartbeat_intervals_ms(&self) -> Vec<u64> {
        self.server.heartbeat_intervals_ms.lock().clone()
    }

    /// Returns the number of submitted transactions, with repetitions.
    pub fn get_received_count(&self) -> usize {
        self.server.received_count.load(Ordering::SeqCst)
    }
}

pub fn create_pool<'a>(gateways: impl IntoIterator<Item = &'a MockGateway>) -> GatewayPool {
    GatewayPool::new(gateways.into_iter().map(MockGateway::get_url)).unwrap()
}

type SharedServer = State<Arc<Server>>;

fn build_refusal(error: ApiError) -> Response {
    (axum::http::StatusCode::from_u16(error.code.get_http_status()).unwrap(), Json(error)).into_response()
}

async fn apply_outage(State(server): SharedServer, request: Request, next: Next) -> Response {
    match server.get_fault() {
        Fault::Unavailable => axum::http::StatusCode::BAD_GATEWAY.into_response(),
        Fault::Hung => std::future::pending().await,
        Fault::RefusedStatus if request.uri().path() == paths::STATUS => {
            build_refusal(ApiError::new(ErrorCode::Overloaded, "refused"))
        }
        Fault::UnansweredStatus if request.uri().path() == paths::STATUS => std::future::pending().await,
        _ => {
            let (delay, failure_domain) = (*server.delay.lock(), *server.failure_domain.lock());
            // A WebSocket has a connection of its own, whose handshake takes another round trip.
            let trip_count = if request.headers().contains_key("upgrade") { 4 } else { 2 };
            if !delay.is_zero() {
                tokio::time::sleep(delay * trip_count).await;
            }
            let header = failure_domain.map(|name| [(tilbury_api::FAILURE_DOMAIN_HEADER, name)]);
            (header, next.run(request).await).into_response()
        }
    }
}

async fn serve_payment(State(server): SharedServer, Path(id): Path<TransactionId>) -> Response {
    prove_first_receipt(&server, |receipt_id| *receipt_id == id)
}

async fn serve_key(State(server): SharedServer, Path(prefix): Path<ReceiptPrefix>) -> Response {
    prove_first_receipt(&server, |id| KeyedReceiptId::from_id(id).prefix == prefix)
}

fn prove_first_receipt(server: &Server, is_requested: impl Fn(&TransactionId) -> bool) -> Response {
    let (state, fault) = (server.lock_chain(), server.get_fault());
    let mut heights = HeightRange { first_height: Height(1), last_height: state.get_finalized_height() };
    for (height, index, receipt) in state.receipts.iter().filter(|entry| entry.0 <= state.get_finalized_height()) {
        if receipt.outgoing_sequence < fault.get_first_retained_sequence() {
            heights.first_height = height.next();
        } else if is_requested(&receipt.id) && !matches!(fault, Fault::WithheldReceipts | Fault::WithheldHolds) {
            let proof = state.blocks.prove_payment(HeaderProof::Finality(state.prove_block(*height)), &[*index]);
            return encode(&Proof::Payment(proof)).into_response();
        }
    }
    build_refusal(match fault {
        Fault::UnreachableArchive => ApiError::new(ErrorCode::Overloaded, "the archive is unreachable"),
        _ => ApiError::new(ErrorCode::NotFound, "no receipt").with_searched_heights(heights),
    })
}

async fn serve_holding(State(server): SharedServer) -> axum::response::Result<Vec<u8>> {
    if let Fault::LagFromHoldProof(lag_block_count) = server.get_fault() {
        server.lag_block_count.store(lag_block_count, Ordering::SeqCst);
    }
    let proof = server.lock_chain_for_holds().prove_holding();
    let is_forbidden = match server.get_fault() {
        Fault::LaggingHolds { is_restricted, .. } => is_restricted && proof.iter().all(|it| it.path.leaf.is_none()),
        fault => matches!(fault, Fault::WithheldHolds | Fault::RefusedHoldProofs),
    };
    if is_forbidden {
        return Err((axum::http::StatusCode::FORBIDDEN, Json(ApiError::new(ErrorCode::Forbidden, ""))).into());
    }
    Ok(encode(&proof.ok_or(axum::http::StatusCode::NOT_FOUND)?))
}

async fn serve_controls(State(server): SharedServer, Path(address): Path<Address>) -> Json<ControlsView> {
    let state = server.lock_chain_for_holds();
    let held = match state.prove_holding().and_then(|proof| proof.path.leaf) {
        Some((HoldingKey::Holder(holder), HoldingValue::HeldAmounts(amounts))) if holder == address => amounts,
        _ => Vec::new(),
    };
    Json(ControlsView {
        limited_keys: Vec::new(),
        address,
        threshold: 1,
        signers: vec![address],
        frozen_assets: Vec::new(),
        is_removed: false,
        unadmitted_assets: Vec::new(),
        held: held.into_iter().map(|(asset, amount)| AmountView::new(&[], asset, amount)).collect(),
        available: Vec::new(),
        hides_amounts: false,
        is_absent: false,
        height: state.get_finalized_height().previous(),
    })
}

async fn serve_status(State(server): SharedServer) -> Json<Status> {
    server.status_request_count.fetch_add(1, Ordering::SeqCst);
    let state = server.lock_chain();
    let (height, timestamp_ms) = (state.get_finalized_height(), state.get_finalized_time_ms());
    Json(Status {
        chain_id: state.blocks.get_genesis().compute_chain_id(),
        network_name: "test".into(),
        is_caught_up: true,
        is_isolated: false,
        head_height: height,
        head_timestamp_ms: timestamp_ms,
        justified_height: height,
        finalized_height: height,
        finalized_hash: Hash::ZERO,
        finalized_timestamp_ms: timestamp_ms,
        finality_latency_ms: 0,
        term: state.get_finalized_term(),
        is_ready: true,
        first_receipt_height: Height(0),
        missing_receipt_ranges: Vec::new(),
        delivery_delay_ms: (server.get_fault() == Fault::DelayedDelivery).then_some(1000),
        subscriber_count: 0,
    })
}

async fn serve_genesis(State(server): SharedServer) -> Json<Genesis> {
    Json(server.lock_chain().blocks.get_genesis().clone())
}

async fn serve_checkpoint(State(server): SharedServer) -> Result<Vec<u8>, axum::http::StatusCode> {
    if server.get_fault() != Fault::PrunedFirstTerm {
        return Err(axum::http::StatusCode::NOT_FOUND);
    }
    let (client, state) = (server.chain.create_client(), server.lock_chain());
    let header = state.blocks.get_header(state.get_finalized_height()).clone();
    let set = state.blocks.get_set(state.get_finalized_term()).clone();
    let client =
        LightClient::from_trusted_header(*client.get_chain_id(), *client.get_parameters(), header, set).unwrap();
    Ok(client.export_checkpoint(&derive_authority_key(), state.get_finalized_time_ms()).unwrap().to_bytes())
}

async fn accept_transactions(State(server): SharedServer, body: Bytes) -> Vec<u8> {
    server.wait_for_resumption().await;
    let transactions: Vec<Transaction> = decode(&body).unwrap();
    let (transaction_count, mut refusals) = (transactions.len(), Vec::new());
    match server.get_fault() {
        Fault::DiscardedTransactions => {}
        Fault::RefusedTransactions(code) => refusals.extend(
            (0..transaction_count as u32).map(|index| Refusal { index, error: ApiError::new(code, "refused") }),
        ),
        _ => server.lock_chain().queued_transactions.extend(transactions),
    }
    server.received_count.fetch_add(transaction_count, Ordering::SeqCst);
    encode(&refusals)
}

/// Returns the encoding of the page for `known_term`, and the term that it leads to.
fn encode_page(state: &ChainState, fault: Fault, known_term: Term) -> (Vec<u8>, Term) {
    let fault = if known_term == Term(PAGE_STEP_COUNT as u64) { fault } else { Fault::None };
    let mut page = state.build_page(if fault == Fault::ReplayedPage { Term(0) } else { known_term });
    let reached_term = Term(known_term.0 + page.steps.len() as u64);
    match fault {
        Fault::ReorderedSteps => page.steps.swap(1, 2),
        Fault::DroppedStep => drop(page.steps.remove(1)),
        Fault::EmptyPages => page.steps.clear(),
        _ => {}
    }
    let mut bytes = encode(&page);
    bytes.truncate(bytes.len() - usize::from(fault == Fault::TruncatedPage));
    (bytes, reached_term)
}

async fn serve_page(State(server): SharedServer, Query(query): Query<CatchUpQuery>) -> Body {
    if server.get_fault() == Fault::PrunedFirstTerm && query.term == Term(0) {
        return Body::empty();
    }
    if server.get_fault() == Fault::EndlessPage && query.term > Term(0) {
        return Body::from_stream(futures_util::stream::repeat(Ok::<_, Infallible>(vec![0; 4096])));
    }
    encode_page(&server.lock_chain(), server.get_fault(), query.term).0.into()
}

async fn serve_account(State(server): SharedServer, Path(address): Path<Address>) -> Vec<u8> {
    let address = if server.get_fault() == Fault::ForeignAccount { get_address(2) } else { address };
    let proof = Proof::Account(server.lock_chain().prove_account(address));
    server.chain.append_blocks(usize::from(server.get_fault() == Fault::BlockAfterEachAccountProof));
    encode(&proof)
}

async fn serve_accounts(State(server): SharedServer, body: Bytes) -> Vec<u8> {
    let (state, request) = (server.lock_chain(), decode::<tilbury_api::AccountsRequest>(&body).unwrap());
    let header = HeaderProof::Finality(state.prove_block(state.get_finalized_height()));
    let paths = request.addresses.into_iter().map(|address| state.prove_account(address).path).collect();
    encode(&tilbury_api::AccountsProof { header, paths })
}

async fn serve_governance(State(server): SharedServer) -> Result<Vec<u8>, axum::http::StatusCode> {
    let proof = server.lock_chain().prove_governance().ok_or(axum::http::StatusCode::NOT_FOUND)?;
    Ok(encode(&Proof::Governance(proof)))
}

async fn serve_receipts(State(server): SharedServer, Query(query): Query<tilbury_api::ReceiptsQuery>) -> Response {
    if let Fault::SlowPagesOnly(delay) = server.get_fault() {
        tokio::time::sleep(delay).await;
    }
    let (state, stream, fault) =
        (server.lock_chain(), ReceiptStream::new(query.address, query.lane), server.get_fault());
    if state.lag_block_count > 0 && query.anchor_height > Some(state.get_finalized_height()) {
        return build_refusal(ApiError::new(ErrorCode::NotFinal, "anchor_height is not final"));
    }
    if query.from_sequence < fault.get_first_retained_sequence() {
        return build_refusal(ApiError::new(ErrorCode::Pruned, "pruned"));
    }
    let first_sequence = query.from_sequence + u64::from(fault == Fault::SkippedReceipt);
    let mut proofs =
        Vec::from_iter(state.prove_receipts(stream, first_sequence).filter(|_| fault != Fault::WithheldReceipts));
    for proof in &mut proofs {
        proof.receipts.truncate(query.to_sequence.map_or(u64::MAX, |last| last + 1 - query.from_sequence) as usize);
        forge_amount(proof, fault);
    }
    encode(&tilbury_api::ReceiptPage { proofs, finalized_height: state.get_finalized_height() }).into_response()
}

async fn serve_stream_range(State(server): SharedServer) -> Json<StreamRange> {
    let first_sequence = server.get_fault().get_first_retained_sequence();
    Json(StreamRange { first_sequence, last_sequence: server.lock_chain().receipts.len() as u64, ..Default::default() })
}

fn forge_amount(proof: &mut PaymentProof, fault: Fault) {
    if let (Fault::ForgedAmount, ReceiptDetail::Transfer { transfer, .. }) =
        (fault, &mut proof.receipts[0].receipt.detail)
    {
        transfer.amount.0 += 1;
    }
}

async fn serve_finality(State(server): SharedServer, Query(query): Query<FinalityQuery>) -> Response {
    server.finality_request_count.fetch_add(1, Ordering::SeqCst);
    match server.get_fault() {
        Fault::RefusedFinalityProofs => return axum::http::StatusCode::BAD_GATEWAY.into_response(),
        Fault::RefusedNextFinalityProof => {
            *server.fault.lock() = Fault::None;
            return axum::http::StatusCode::BAD_GATEWAY.into_response();
        }
        Fault::UnansweredFinalityProofs => std::future::pending().await,
        _ => {}
    }
    let (state, height) = (server.lock_chain(), query.height.unwrap());
    if height > state.get_finalized_height() {
        return (axum::http::StatusCode::NOT_FOUND, Json(ApiError::new(ErrorCode::NotFinal, height))).into_response();
    }
    let proof = if query.own_certificate == Some(true) {
        state.blocks.prove_finality(height)
    } else {
        state.prove_block(height)
    };
    encode(&Proof::Finality(proof)).into_response()
}

async fn serve_ancestry(
    State(server): SharedServer,
    Path(height): Path<Height>,
    Query(query): Query<tilbury_api::AnchorQuery>,
) -> Response {
    let (state, anchor_height) = (server.lock_chain(), query.anchor_height.unwrap());
    if server.get_fault() == Fault::RefusedFinalityProofs || anchor_height > state.get_finalized_height() {
        return axum::http::StatusCode::NOT_FOUND.into_response();
    }
    encode(&state.blocks.prove_ancestry(height, anchor_height)).into_response()
}

async fn serve_validator_set(
    State(server): SharedServer,
    Path(term): Path<Term>,
) -> Result<Vec<u8>, axum::http::StatusCode> {
    let state = server.lock_chain();
    (term <= state.get_finalized_term())
        .then(|| encode(state.blocks.get_set(term)))
        .ok_or(axum::http::StatusCode::NOT_FOUND)
}

async fn accept_commit_feed(State(server): SharedServer, upgrade: WebSocketUpgrade) -> Response {
    use Fault::{RefusedFinalityProofs, RefusedNextFinalityProof, UnansweredFinalityProofs};
    // These faults hide the gateway's blocks.
    if matches!(server.get_fault(), RefusedFinalityProofs | RefusedNextFinalityProof | UnansweredFinalityProofs) {
        return axum::http::StatusCode::NOT_FOUND.into_response();
    }
    upgrade.on_upgrade(move |socket| async move { drop(serve_commit_feed(&server, socket).await) })
}

async fn serve_commit_feed(server: &Server, mut socket: WebSocket) -> Result<(), axum::Error> {
    const POLL_INTERVAL: Duration = Duration::from_millis(10);
    let mut next_height = server.lock_chain().get_finalized_height().0.saturating_sub(3);
    let mut delayed_headers = VecDeque::new();
    while !matches!(server.get_fault(), Fault::Silent | Fault::Hung | Fault::Unavailable) {
        server.wait_for_resumption().await;
        let (now, delay) = (tokio::time::Instant::now(), *server.delay.lock());
        {
            let state = server.lock_chain();
            while next_height <= state.get_finalized_height().0 {
                delayed_headers.push_back((now + delay, state.blocks.get_header(Height(next_height)).clone()));
                next_height += 1;
            }
        }
        while let Some((_, header)) = delayed_headers.pop_front_if(|(due_time, _)| *due_time <= now) {
            socket.send(Message::binary(encode(&CommitFeedMessage::Committed(header.into())))).await?;
        }
        socket.send(Message::binary(encode(&CommitFeedMessage::Heartbeat))).await?;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    std::future::pending().await
}

async fn accept_subscription(
    State(server): SharedServer,
    Query(query): Query<SubscriptionQuery>,
    upgrade: WebSocketUpgrade,
) -> Response {
    let fault = server.get_fault();
    if matches!(fault, Fault::SlowPagesOnly(_)) || matches!(fault, Fault::PrunedHistory(it) if query.from_sequence < it)
    {
        return build_refusal(ApiError::new(ErrorCode::Pruned, "pruned"));
    }
    server.heartbeat_intervals_ms.lock().extend(query.heartbeat_ms);
    let headers = [(tilbury_api::CHAIN_ID_HEADER, server.chain.create_client().get_chain_id().to_string())];
    let serve_socket = move |socket| async move { drop(serve_subscription(&server, query, socket).await) };
    (headers, upgrade.on_upgrade(serve_socket)).into_response()
}

async fn serve_subscription(
    server: &Server,
    mut query: SubscriptionQuery,
    mut socket: WebSocket,
) -> Result<(), axum::Error> {
    match server.get_fault() {
        Fault::Silent => std::future::pending().await,
        Fault::MalformedMessages => socket.send(Message::binary(vec![255])).await?,
        Fault::EndlessHeartbeats => {
            for finalized_height in (0..u64::MAX).map(Height) {
                socket.send(Message::binary(encode(&ServerMessage::Heartbeat { finalized_height }))).await?;
            }
        }
        Fault::SkippedReceipt => query.from_sequence += 1,
        Fault::RepeatedReceipt => query.from_sequence -= 1,
        Fault::ForeignAccount => query.address = get_address(2),
        _ => {}
    }
    let backlog_edit = server.backlog_edit.lock().take();
    if let Some(edit) = backlog_edit {
        let mut messages = build_messages(&server.lock_chain(), server.get_fault(), &mut query, false);
        edit(&mut messages);
        for message in messages {
            socket.feed(Message::binary(encode(&message))).await?;
        }
        socket.flush().await?;
    }
    let mut is_audit_requested = false;
    loop {
        // The fault is read under the chain's lock, so a paused gateway sends nothing that executed after the pause.
        let (fault, messages) = {
            let (state, fault) = (server.lock_chain(), server.get_fault());
            let is_sending = !matches!(fault, Fault::Silent | Fault::Paused);
            (fault, if is_sending { build_messages(&state, fault, &mut query, is_audit_requested) } else { Vec::new() })
        };
        for message in messages {
            socket.send(Message::binary(encode(&message))).await?;
        }
        match fault {
            Fault::Silent | Fault::FirstReceiptOnly => return std::future::pending().await,
            Fault::Paused => {
                server.wait_for_resumption().await;
                continue;
            }
            _ => {}
        }
        is_audit_requested = match tokio::time::timeout(Duration::from_millis(20), socket.recv()).await {
            Ok(Some(message)) => matches!(message?, Message::Binary(_)),
            Ok(None) => return Ok(()),
            Err(_) => false,
        };
    }
}

/// Returns the messages that make the subscriber current, and advances `query` to the subscriber's state after them.
fn build_messages(
    state: &ChainState,
    fault: Fault,
    query: &mut SubscriptionQuery,
    is_audit_requested: bool,
) -> Vec<ServerMessage> {
    let mut messages = Vec::new();
    while query.term < state.get_finalized_term() {
        let (page, reached_term) = encode_page(state, fault, query.term);
        messages.push(ServerMessage::CatchUp(page));
        query.term = reached_term;
    }
    let stream: ReceiptStream = query.get_stream();
    while let Some(mut proof) =
        state.prove_receipts(stream, query.from_sequence).filter(|_| fault != Fault::WithheldReceipts)
    {
        if fault == Fault::FirstReceiptOnly {
            proof.receipts.truncate(1);
            messages.push(ServerMessage::Payment(proof));
            return messages;
        }
        query.from_sequence += proof.receipts.len() as u64;
        forge_amount(&mut proof, fault);
        if fault == Fault::UnrequestedCommit || query.finality == FinalityMode::Commit {
            proof.header = HeaderProof::Finality(state.blocks.prove_commit(proof.header.get_proven_header().height));
        }
        messages.push(ServerMessage::Payment(proof));
    }
    messages.push(ServerMessage::Heartbeat { finalized_height: state.get_finalized_height() });
    messages.extend(is_audit_requested.then(|| ServerMessage::Account(state.prove_account(query.address))));
    messages
}
