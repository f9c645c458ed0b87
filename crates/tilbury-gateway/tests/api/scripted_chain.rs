//! A gateway whose node executes, commits and finalizes blocks when the test says so.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tilbury_api::{ApiError, BINARY_MEDIA_TYPE, ErrorCode, ReceiptStream, SeatHealth, SeatProblem, Status, paths};
use tilbury_gateway::{ChainNode, Edge, EdgeConfig, Gateway, GatewayConfig, NodeProgress};
use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, derive_account_key, derive_vote_key};
use tilbury_ledger::{ExecutedBlock, FinalizedState, Ledger, StakingView};
use tilbury_light::LightClient;
use tilbury_node::{ChainEvent, ChainStores, ChainWriter, SubmitError};
use tilbury_types::fixtures::sign_as_validators;
use tilbury_types::state::StatePath;
use tilbury_types::*;

const SEAT_COUNT: u16 = 4;
const CANDIDATE_COUNT: usize = 6;
pub(crate) const EPOCH_LENGTH: u64 = 8;
/// The time that light clients use. Every block of a test is earlier, and inside the trusting period.
pub(crate) const NOW_MS: u64 = 3_600_000;
pub(crate) const DELIVERY_DELAY_MS: u32 = 420;
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

/// Creates a directory on tmpfs if that has 1 GiB free, so that the fsyncs of other tests consume no timeout of a gateway.
pub(crate) fn create_directory() -> TempDir {
    let has_space = rustix::fs::statvfs("/dev/shm").is_ok_and(|it| it.f_bavail.saturating_mul(it.f_frsize) >= 1 << 30);
    if has_space { TempDir::new_in("/dev/shm") } else { TempDir::new() }.unwrap()
}

pub(crate) fn get_address(account_index: usize) -> Address {
    derive_account_key(account_index).get_address()
}

/// Returns the stream of lane 0 of account `account_index`.
pub(crate) fn get_lane_stream(account_index: usize) -> ReceiptStream {
    ReceiptStream::Incoming { address: get_address(account_index), lane: Lane(0) }
}

pub(crate) struct ScriptedNode {
    chain_id: ChainId,
    stores: ChainStores,
    pub(crate) state: Mutex<(FinalizedState, Option<Arc<FinalityProof>>)>,
    pub(crate) is_caught_up: AtomicBool,
    pub(crate) is_seat_reachable: AtomicBool,
    /// Whether it refuses every transaction as overloaded, and the number that it has refused so.
    pub(crate) is_overloaded: AtomicBool,
    pub(crate) overload_count: AtomicUsize,
    /// Number of transactions whose signatures it has checked.
    pub(crate) verified_count: AtomicUsize,
    pub(crate) clock_offset_ms: Mutex<Option<i64>>,
    pub(crate) accepted_transactions: Mutex<Vec<Transaction>>,
}

impl ScriptedNode {
    fn new(chain_id: ChainId, stores: ChainStores, state: (FinalizedState, Option<Arc<FinalityProof>>)) -> Arc<Self> {
        Arc::new(Self {
            chain_id,
            stores,
            state: Mutex::new(state),
            is_caught_up: AtomicBool::new(true),
            is_seat_reachable: AtomicBool::new(true),
            is_overloaded: AtomicBool::new(false),
            overload_count: AtomicUsize::new(0),
            verified_count: AtomicUsize::new(0),
            clock_offset_ms: Mutex::default(),
            accepted_transactions: Mutex::default(),
        })
    }
}

impl ChainNode for ScriptedNode {
    fn get_clock_offset_ms(&self) -> Option<i64> {
        *self.clock_offset_ms.lock()
    }

    fn get_progress(&self) -> NodeProgress {
        let finalized_height = self.state.lock().0.get_header().height;
        let is_caught_up = self.is_caught_up.load(Ordering::Relaxed);
        let is_seat_reachable = self.is_seat_reachable.load(Ordering::Relaxed);
        NodeProgress {
            is_caught_up,
            is_isolated: !is_seat_reachable,
            is_seat_reachable,
            delivery_delay_ms: Some(DELIVERY_DELAY_MS),
            head_height: Height(finalized_height.0 + 3),
            justified_height: finalized_height.next(),
            finalized_height,
        }
    }

    fn get_stores(&self) -> &ChainStores {
        &self.stores
    }

    fn get_staking_view(&self) -> Option<Arc<StakingView>> {
        Some(self.state.lock().0.get_staking_view())
    }

    fn list_assets(&self) -> Vec<AssetRecord> {
        self.state.lock().0.get_governance().assets.clone()
    }

    /// Seat 2 yields and has a wrong clock.
    fn list_seat_health(&self) -> Vec<SeatHealth> {
        let build_health = |index: u16| SeatHealth {
            seat: SeatIndex(index),
            owner: get_address(index.into()),
            address: format!("validator-{index}.example.com:7400"),
            version: Some("0.2.0".into()),
            round_trip_ms: Some(165),
            clock_offset_ms: Some(if index == 2 { -1000 } else { 0 }),
            last_recorded_vote_height: Some(Height(12)),
            problems: if index == 2 { vec![SeatProblem::Yielding, SeatProblem::WrongClock] } else { Vec::new() },
        };
        (0..SEAT_COUNT).map(build_health).collect()
    }

    fn submit(&self, transactions: Vec<BatchEntry>) -> BoxFuture<'_, Vec<Result<TransactionId, SubmitError>>> {
        let accept_transaction = |entry: BatchEntry| {
            if self.is_overloaded.load(Ordering::Relaxed) {
                self.overload_count.fetch_add(1, Ordering::Relaxed);
                return Err(SubmitError::Overloaded);
            }
            self.verified_count.fetch_add(1, Ordering::Relaxed);
            entry.verify_signature()?;
            self.accepted_transactions.lock().push(entry.to_transaction());
            Ok(*entry.get_id())
        };
        Box::pin(std::future::ready(transactions.into_iter().map(accept_transaction).collect()))
    }

    fn find_queued(&self, ids: Vec<TransactionId>) -> BoxFuture<'_, Option<Vec<bool>>> {
        let accepted_ids =
            Vec::from_iter(self.accepted_transactions.lock().iter().map(|it| it.body.compute_id(&self.chain_id)));
        Box::pin(std::future::ready(Some(ids.iter().map(|id| accepted_ids.contains(id)).collect())))
    }

    fn submit_evidence(&self, _: Evidence) -> BoxFuture<'_, Result<(), SubmitError>> {
        Box::pin(async { Err(SubmitError::InvalidEvidence("no offender".into())) })
    }

    fn get_proven_state(&self) -> Option<(FinalizedState, Option<Arc<FinalityProof>>)> {
        Some(self.state.lock().clone())
    }

    fn prove_account(&self, address: Address) -> BoxFuture<'_, Result<(Arc<FinalityProof>, StatePath), SubmitError>> {
        let (state, proof) = self.state.lock().clone();
        let result = proof.zip(state.prove_account(&address)).map(|(proof, (_, path))| (proof, path));
        Box::pin(std::future::ready(result.ok_or(SubmitError::NotCaughtUp)))
    }
}

pub(crate) struct ScriptedChain {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) node: Arc<ScriptedNode>,
    pub(crate) address: String,
    /// Whether the gateway gets events. Without them it sees a gap, as after a snapshot sync.
    pub(crate) sends_events: bool,
    /// The version of the next block.
    pub(crate) protocol_version: u16,
    /// The configuration of the next start.
    pub(crate) config: GatewayConfig,
    pub(crate) gateway: Option<Gateway>,
    pub(crate) edge: Option<Edge>,
    /// Whether a finalization returns only once the edge has published it.
    pub(crate) waits_for_edge: bool,
    ledger: Ledger,
    writer: ChainWriter,
    head: BlockId,
    pub(crate) unfinalized_blocks: Vec<Arc<ExecutedBlock>>,
    /// The events that a restart repeats.
    pub(crate) finalizations: Vec<(Vec<Arc<ExecutedBlock>>, Arc<FinalityProof>)>,
    /// When the gateway was told of the latest finalization.
    pub(crate) last_finalization_time: Instant,
    next_salt: u64,
    http: reqwest::Client,
    pub(crate) directory: TempDir,
}

impl ScriptedChain {
    pub(crate) fn start() -> Self {
        Self::start_with(GatewayConfig::default())
    }

    /// Starts a chain whose two standby candidates replace a validator at each of the first two elections.
    pub(crate) fn start_with(config: GatewayConfig) -> Self {
        Self::start_with_genesis(config, |_| {})
    }

    /// Starts a chain whose blocks are an hour old, so that clients can verify them with the real clock.
    pub(crate) fn start_recent() -> Self {
        let genesis_time_ms = tilbury_client::get_unix_time_ms() - NOW_MS;
        Self::start_with_genesis(GatewayConfig::default(), |genesis| {
            genesis.parameters.genesis_time_ms = genesis_time_ms
        })
    }

    pub(crate) fn start_with_genesis(config: GatewayConfig, change_genesis: impl FnOnce(&mut Genesis)) -> Self {
        let directory = create_directory();
        let mut builder = GenesisBuilder::new(SEAT_COUNT, CANDIDATE_COUNT - usize::from(SEAT_COUNT), 4);
        (builder.parameters.epoch_length, builder.parameters.switch_delay) = (EPOCH_LENGTH, 2);
        builder.stakes[SEAT_COUNT.into()..].fill(Stake(1_000_001));
        let (mut genesis, allocations) = builder.build();
        change_genesis(&mut genesis);
        let ledger = Ledger::from_genesis(&genesis, &allocations).unwrap();
        let (writer, _) = ChainWriter::open(directory.path(), &genesis, 1 << 30).unwrap();
        let node =
            ScriptedNode::new(genesis.compute_chain_id(), writer.stores.clone(), (ledger.get_finalized_state(), None));
        let mut chain = Self {
            head: genesis.build_header().compute_id(),
            genesis: Arc::new(genesis),
            node,
            address: String::new(),
            sends_events: true,
            protocol_version: PROTOCOL_VERSION_1,
            config: GatewayConfig { listen_address: ([127, 0, 0, 1], 0).into(), ..config },
            gateway: None,
            edge: None,
            waits_for_edge: false,
            ledger,
            writer,
            unfinalized_blocks: Vec::new(),
            finalizations: Vec::new(),
            last_finalization_time: Instant::now(),
            next_salt: 0,
            http: reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap(),
            directory,
        };
        chain.start_gateway();
        chain
    }

    pub(crate) fn start_gateway(&mut self) {
        let mut gateway = Gateway::open(self.config.clone(), self.genesis.clone(), self.directory.path()).unwrap();
        self.address = gateway.serve(self.node.clone()).unwrap().to_string();
        self.gateway = Some(gateway);
    }

    /// Starts an edge that follows `gateway_addresses`, and makes it the server at `address`.
    pub(crate) fn spawn_edge(&mut self, gateway_addresses: &[&str]) {
        let gateways = gateway_addresses.iter().map(|address| format!("http://{address}")).collect();
        let config = EdgeConfig {
            max_buffered_bytes: self.config.max_buffered_bytes,
            gateways,
            listen_address: self.config.listen_address,
            access: self.config.access.clone(),
            max_requests_per_second: self.config.max_requests_per_second,
            ..EdgeConfig::default()
        };
        self.address = self.edge.insert(Edge::start(&config, self.genesis.clone()).unwrap()).get_address().to_string();
    }

    /// As [`Self::spawn_edge`], and waits until the edge is ready.
    pub(crate) fn start_edge(&mut self, gateway_addresses: &[&str]) {
        self.spawn_edge(gateway_addresses);
        let is_ready = || {
            let mut stream = std::net::TcpStream::connect(&self.address).unwrap();
            std::io::Write::write_all(&mut stream, b"GET /ready HTTP/1.0\r\n\r\n").unwrap();
            std::io::read_to_string(stream).unwrap().starts_with("HTTP/1.0 200")
        };
        let deadline = Instant::now() + TIMEOUT;
        while !is_ready() {
            assert!(Instant::now() < deadline, "the edge is not ready");
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// As [`Self::start_edge`], and waits until the edge has the finalized tip.
    pub(crate) async fn start_current_edge(&mut self, gateway_addresses: &[&str]) {
        self.start_edge(gateway_addresses);
        let height = self.node.get_progress().finalized_height;
        self.wait_for_status(|status| status.finalized_height == height).await;
    }

    pub(crate) async fn stop_gateway(&mut self) {
        self.gateway.take().unwrap().shut_down().await.unwrap();
    }

    /// Restarts the gateway on another port.
    pub(crate) async fn restart_gateway(&mut self) {
        self.stop_gateway().await;
        self.start_gateway();
    }

    /// Replaces `history/` of a stopped gateway by the genesis header and those from `first_height`, as a sync after its loss does.
    pub(crate) fn delete_old_headers(&mut self, first_height: Height) {
        let heights = first_height..=self.head.height;
        let (frontier, headers) = self.writer.stores.history.read_headers(heights).unwrap().unwrap();
        let directory = self.directory.path().join("history");
        std::fs::remove_dir_all(&directory).unwrap();
        let history = tilbury_storage::HistoryStore::open(&directory, 1 << 30).unwrap();
        history.append(&self.genesis.build_header()).unwrap();
        history.insert_headers(&frontier, &headers).unwrap();
        self.writer.stores.history = history;
        let state = self.node.state.lock().clone();
        self.node = ScriptedNode::new(self.node.chain_id, self.writer.stores.clone(), state);
    }

    /// As [`Self::skip_blocks`], and keeps the earlier blocks only in a copy of the log, as a node that loads a snapshot does.
    pub(crate) async fn load_snapshot(&mut self, block_count: u64) {
        self.writer.log.create_copy().unwrap();
        self.skip_blocks(block_count, 0).await;
        let stored = self.writer.stores.blocks.read_stored_block(self.head.height).unwrap().unwrap();
        self.writer.log.reset(&stored.block, &stored.batches, &self.finalizations.last().unwrap().1).unwrap();
    }

    /// Repeats all finalizations, as a restarted node does.
    pub(crate) async fn repeat_finalizations(&self) {
        for (blocks, proof) in self.finalizations.clone() {
            self.send_event(ChainEvent::Finalized { blocks, proof: Some(proof) }).await;
        }
    }

    /// Sends `event` and waits until the gateway has processed it.
    pub(crate) async fn send_event(&self, event: ChainEvent) {
        if self.sends_events {
            let events = self.gateway.as_ref().unwrap().get_event_sender();
            let (reply, flushed) = tokio::sync::oneshot::channel();
            assert!(events.send(event).await.is_ok() && events.send(ChainEvent::Flush(reply)).await.is_ok());
            flushed.await.unwrap();
        }
    }

    pub(crate) fn get_id(&self, transaction: &Transaction) -> TransactionId {
        transaction.body.compute_id(&self.node.chain_id)
    }

    pub(crate) fn create_light_client(&self) -> LightClient {
        LightClient::from_genesis(&self.genesis).unwrap()
    }

    pub(crate) fn sign_transfer(&mut self, sender: usize, recipient: usize, amount: u64, invoice: &str) -> Transaction {
        let reference = Reference::Invoice(ShortBytes::new(invoice.as_bytes()).unwrap());
        let recipient = get_address(recipient);
        let transfer = Transfer { recipient, lane: Lane(0), asset: PAYMENT_ASSET, amount: Amount(amount), reference };
        self.sign_action(derive_account_key(sender), Action::Transfer(transfer))
    }

    pub(crate) fn sign_action(&mut self, key: Ed25519SecretKey, action: Action) -> Transaction {
        self.next_salt += 1;
        let valid_until_ms = self.genesis.parameters.get_slot_start_ms(Slot(self.head.height.0)) + 60_000;
        Transaction::sign(&self.node.chain_id, &key, self.next_salt, valid_until_ms, action)
    }

    pub(crate) fn sign_as_authority(&mut self, action: GovernanceAction) -> Transaction {
        let request = GovernanceRequest { fee_asset: STAKING_ASSET, action };
        self.sign_action(fixtures::derive_authority_key(), Action::Governance(Box::new(request)))
    }

    /// Returns `count` transfers from account 0 to account 1.
    pub(crate) fn sign_payments(&mut self, count: usize) -> Vec<Transaction> {
        (0..count).map(|_| self.sign_transfer(0, 1, 100, "")).collect()
    }

    /// Returns all candidates' checkpoint signatures if the head is a term's root.
    fn sign_checkpoints(&self) -> Vec<Operation> {
        let term = self.genesis.parameters.get_elected_term(self.head.height);
        if self.head.height != self.genesis.parameters.get_root_height(term) {
            return Vec::new();
        }
        let root = self.ledger.get_executed_block(&self.head.hash);
        let checkpoint =
            Checkpoint::from_root(term, &root.map_or(self.genesis.build_header(), |root| root.header.clone()));
        let message = Statement::Checkpoint(checkpoint).to_message(&self.node.chain_id);
        let sign_checkpoint = |key: BlsSecretKey| {
            let (vote_key, signature) = (key.get_public_key(), key.sign(&message));
            Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, signature })
        };
        (0..CANDIDATE_COUNT).map(derive_vote_key).map(sign_checkpoint).collect()
    }

    /// Returns the attestation of the latest finalization, if the lag rule is active.
    fn list_attestations(&self) -> Vec<Attestation> {
        let (state, proof) = self.node.state.lock().clone();
        let Some(proof) = proof.filter(|_| state.get_lag_state().is_lag_rule_active) else { return Vec::new() };
        match proof.certificate.to_statement(&self.genesis.parameters, proof.header.compute_id()) {
            (_, Statement::Vote(vote), signature) => vec![Attestation { vote, signature: signature.clone() }],
            _ => Vec::new(),
        }
    }

    /// Executes a block with `transactions` on top of the head.
    pub(crate) async fn execute_block(&mut self, transactions: &[Transaction]) {
        let build_batch = |chunk: &[Transaction]| {
            let entries =
                chunk.iter().map(|transaction| BatchEntry::new(&self.node.chain_id, transaction.clone()).unwrap());
            Arc::new(Batch::new(entries.collect()).unwrap())
        };
        let batches: Vec<_> = transactions.chunks(MAX_BATCH_TRANSACTION_COUNT).map(build_batch).collect();
        let (parent, slot) = (self.head, Slot(self.head.height.0 + 1));
        let template = BlockTemplate {
            protocol_version: self.protocol_version,
            parent,
            slot,
            source: parent,
            proposer: SeatIndex(0),
            attestations: self.list_attestations(),
        };
        let (block, executed) = self.ledger.build_block(template, self.sign_checkpoints(), &batches).unwrap();
        self.writer.log.append_block(&block, &batches).unwrap();
        self.head = executed.id;
        self.unfinalized_blocks.push(executed.clone());
        self.send_event(ChainEvent::Executed(executed)).await;
    }

    /// Makes the next block a rival of the head, which is not final.
    pub(crate) fn abandon_head(&mut self) {
        let header = &self.unfinalized_blocks.pop().unwrap().header;
        self.head = BlockId { height: header.height.previous().unwrap(), hash: header.parent_hash };
    }

    fn sign_statement(&self, block: &ExecutedBlock, statement: &Statement) -> QuorumSignature {
        let is_seated =
            |index: &usize| block.validator_set.find_seat(&derive_vote_key(*index).get_public_key()).is_some();
        sign_as_validators(&self.node.chain_id, &block.validator_set, statement, (0..CANDIDATE_COUNT).filter(is_seated))
    }

    /// Reports a commit certificate for the head.
    pub(crate) async fn commit_head(&self) {
        let block = self.unfinalized_blocks.last().unwrap();
        let term = self.genesis.parameters.get_term(block.id.height);
        let signature = self.sign_statement(block, &Statement::Commit(CommitVote { term, block: block.id }));
        let certificate = FinalityCertificate::Commit(signature);
        let proof = FinalityProof { header: block.header.clone(), certificate, ancestor: None };
        self.send_event(ChainEvent::Committed(Arc::new(proof))).await;
    }

    pub(crate) fn sign_direct_child_proof(&self, block: &ExecutedBlock) -> FinalityProof {
        let (term, child_hash) = (self.genesis.parameters.get_term(block.id.height), Hash([1; 32]));
        let vote =
            Vote { term, source: block.id, target: BlockId { height: block.id.height.next(), hash: child_hash } };
        let signature = self.sign_statement(block, &Statement::Vote(vote));
        let certificate = FinalityCertificate::DirectChild { term, child_hash, signature };
        FinalityProof { header: block.header.clone(), certificate, ancestor: None }
    }

    /// Finalizes the `count` lowest executed blocks with one direct-child proof.
    pub(crate) async fn finalize_blocks(&mut self, count: usize) {
        self.finalize_with_proof(self.sign_direct_child_proof(&self.unfinalized_blocks[count - 1])).await;
    }

    pub(crate) async fn finalize_with_proof(&mut self, proof: FinalityProof) {
        let (height, proof) = (proof.get_proven_header().height, Arc::new(proof));
        let blocks: Vec<_> = self.unfinalized_blocks.extract_if(.., |block| block.id.height <= height).collect();
        let last = blocks.last().unwrap();
        self.writer.log.append_finalized(&Vec::from_iter(blocks.iter().map(|block| block.id)), &proof).unwrap();
        self.writer.log.sync().unwrap();
        for block in &blocks {
            self.writer.stores.archive_block(block, (block.id == last.id).then_some(&*proof)).unwrap();
        }
        self.ledger.finalize(&last.id.hash).unwrap();
        self.finalizations.push((blocks.clone(), proof.clone()));
        *self.node.state.lock() = (self.ledger.get_finalized_state(), Some(proof.clone()));
        self.last_finalization_time = Instant::now();
        self.send_event(ChainEvent::Finalized { blocks, proof: Some(proof) }).await;
        if self.waits_for_edge && self.sends_events {
            self.wait_for_status(|status| status.finalized_height == height).await;
        }
    }

    /// Executes and finalizes `block_count` blocks, each with `payment_count` of [`Self::sign_payments`].
    pub(crate) async fn produce_blocks(&mut self, block_count: u64, payment_count: usize) {
        for _ in 0..block_count {
            let transactions = self.sign_payments(payment_count);
            self.execute_block(&transactions).await;
            self.finalize_blocks(1).await;
        }
    }

    /// As [`Self::produce_blocks`], but the gateway misses them, as it does in a snapshot sync.
    pub(crate) async fn skip_blocks(&mut self, block_count: u64, payment_count: usize) {
        self.sends_events = false;
        self.produce_blocks(block_count, payment_count).await;
        self.sends_events = true;
    }

    pub(crate) fn build_get(&self, path: &str) -> reqwest::RequestBuilder {
        self.http.get(format!("http://{}{path}", self.address))
    }

    pub(crate) fn build_post(&self, path: &str, body: impl Into<reqwest::Body>) -> reqwest::RequestBuilder {
        self.http.post(format!("http://{}{path}", self.address)).body(body)
    }

    pub(crate) fn build_binary_post(&self, path: &str, body: Vec<u8>) -> reqwest::RequestBuilder {
        self.build_post(path, body).header("content-type", BINARY_MEDIA_TYPE)
    }

    /// Sends a `GET`. A busy machine can list the default archive too slowly, so that refusal is retried for the SDK's
    /// `retry_timeout` after the first failure.
    async fn fetch_body(&self, path: &str) -> Result<Vec<u8>, ApiError> {
        let (retry_timeout, mut first_failure_time) = (tilbury_client::QueryConfig::default().retry_timeout, None);
        loop {
            let result = send_request(self.build_get(path)).await;
            let is_late = result.as_ref().is_err_and(|error| error.message.starts_with("the archive has not answered"));
            let is_retried = is_late && self.config.archive_store.is_none();
            if !is_retried || first_failure_time.get_or_insert_with(Instant::now).elapsed() >= retry_timeout {
                return result;
            }
        }
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, path: &str) -> T {
        serde_json::from_slice(&self.fetch_body(path).await.unwrap()).unwrap()
    }

    pub(crate) async fn get_binary<T: BorshDeserialize>(&self, path: &str) -> T {
        decode(&self.fetch_body(path).await.unwrap()).unwrap()
    }

    pub(crate) async fn get_error_code(&self, path: &str) -> ErrorCode {
        self.fetch_body(path).await.expect_err(path).code
    }

    pub(crate) async fn wait_for_subscriber_count(&self, count: usize) {
        self.wait_for_status(|status| status.subscriber_count == count).await;
    }

    pub(crate) async fn wait_for_status(&self, condition: impl Fn(&Status) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let status: Status = self.get_json(paths::STATUS).await;
            if condition(&status) {
                return;
            }
            assert!(Instant::now() < deadline, "{status:?}");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

/// Returns the body of a successful response, or the refusal, whose HTTP status must match its code.
pub(crate) async fn send_request(request: reqwest::RequestBuilder) -> Result<Vec<u8>, ApiError> {
    let response = request.send().await.unwrap();
    let (status, body) = (response.status().as_u16(), response.bytes().await.unwrap());
    if status == 200 {
        return Ok(body.into());
    }
    let error: ApiError = serde_json::from_slice(&body).unwrap();
    assert_eq!(status, error.code.get_http_status());
    // Most assertions compare only the code.
    eprintln!("refusal: {error}");
    Err(error)
}
