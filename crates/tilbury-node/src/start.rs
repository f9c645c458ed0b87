//! Opens a node's files and starts its threads.

use std::path::Path;
use std::sync::{Arc, LazyLock, OnceLock};

use parking_lot::Mutex;
use tilbury_consensus::{Consensus, RestoredState, SignerState};
use tilbury_network::{Network, NetworkConfig, Receivers, StartError};
use tilbury_storage::{RecoveredLog, SignerFile};
use tilbury_sync::{ChainSync, SyncConfig};
use tilbury_types::{BlsSecretKey, ChainId, Ed25519SecretKey, Genesis, Header, Height, Term, decode};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use crate::block_size::BlockSizeLimiter;
use crate::clock::{get_time_ms, read_time};
use crate::context::Context;
use crate::driver::{Driver, DriverInbox, DriverOutbox};
use crate::executor::{self, Executor};
use crate::mempool::{self, Mempool, PooledBatch};
use crate::peer_queries::{SignatureQuery, serve_queries};
use crate::restore::{self, Join, RestoredLedger};
use crate::snapshots::SnapshotScheduler;
use crate::storage_worker::{StorageJob, StorageWorker};
use crate::sync::{SyncRunner, build_sync_config};
use crate::trace::TraceFile;
use crate::{
    ChainEvent, ChainWriter, NodeConfig, NodeError, NodeHandle, NodeStatus, TraceEvent, admin, peers, signer, telemetry,
};

/// Number of jobs that the driver can queue for the storage thread before it blocks.
const STORAGE_QUEUE_LENGTH: usize = 1024;
/// Number of requests for `signer recover` that can wait for the driver. Further ones are declined.
const SIGNATURE_QUERY_QUEUE_LENGTH: usize = 256;

/// Reads and validates the genesis document in `path`.
///
/// # Errors
/// Returns [`NodeError::InvalidFile`] if the file is unreadable or the document is invalid.
pub fn read_genesis_file(path: &Path) -> Result<Genesis, NodeError> {
    let text = std::fs::read_to_string(path).map_err(|error| NodeError::from_file(path, error))?;
    let genesis: Genesis = serde_json::from_str(&text).map_err(|error| NodeError::from_file(path, error))?;
    genesis.validate().map_err(|error| NodeError::from_file(path, error))?;
    Ok(genesis)
}

/// What a gateway needs from its node.
pub struct GatewayRole {
    /// The gateway must start to consume these without waiting for the node to catch up.
    pub events: mpsc::Sender<ChainEvent>,
    /// Age up to which it retains receipts. The node prefers blocks to a snapshot within that age.
    pub receipt_retention_ms: u64,
}

/// Starts a node on the current multi-threaded Tokio runtime. The ledger loads in the background.
///
/// # Errors
/// Returns [`NodeError`] if a file, a key or a listener is unusable.
pub async fn start_node(config: NodeConfig, gateway: Option<GatewayRole>) -> Result<NodeHandle, NodeError> {
    let genesis = Arc::new(read_genesis_file(&config.genesis_file)?);
    if config.testing.is_some() && !genesis.is_test_network {
        return Err(NodeError::TestingOnProductionNetwork);
    }
    let testing = config.testing.clone().unwrap_or_default();
    let chain_id = genesis.compute_chain_id();
    let network_key = tilbury_keys::read_network_key(&config.network_key_file)?;
    let vote_key = config.vote_key_file.as_deref().map(tilbury_keys::read_vote_key).transpose()?;
    let (writer, recovered) = ChainWriter::open(&config.data_directory, &genesis, config.storage.segment_bytes)?;
    let signer = vote_key.as_ref().map(|_| signer::open_signer(&config)).transpose()?;
    let (events, replay_window_ms) = gateway.map(|role| (role.events, role.receipt_retention_ms)).unzip();
    let sync_config = build_sync_config(&config, &genesis, &writer.stores, replay_window_ms.unwrap_or(0))?;
    LazyLock::force(&telemetry::RECORDER);

    let stop_token = CancellationToken::new();
    let started_network = Arc::new(OnceLock::new());
    let network_runtime = start_network_thread(stop_token.clone(), started_network.clone())?;
    let (network, receivers) = start_network(&network_runtime, &config, chain_id, &network_key, vote_key.as_ref())?;
    started_network.get_or_init(|| network.clone());
    network.set_known_peers(genesis.validators.iter().map(|entry| entry.registration.endpoint.clone()).collect());
    network.set_consensus_duplication(config.network.duplicate_consensus_messages);
    let finalized =
        recovered.finalized.as_ref().map_or(genesis.build_header(), |tip| tip.proof.get_proven_header().clone());
    let status = build_initial_status(chain_id, &finalized, &network_key, vote_key.as_ref());
    let (awaited_batch_sender, awaited_batches) = mpsc::unbounded_channel();
    let (signature_query_sender, signature_queries) = mpsc::channel(SIGNATURE_QUERY_QUEUE_LENGTH);
    let context = Arc::new(Context {
        chain_id,
        runtime: Handle::current(),
        network,
        peers: Default::default(),
        mempool: Mempool::new(&genesis.parameters, awaited_batch_sender),
        block_size: Mutex::new(BlockSizeLimiter::new(genesis.parameters.slot_duration_ms)),
        stores: writer.stores.clone(),
        status: watch::Sender::new(status),
        proven_state: Default::default(),
        events,
        trace: TraceFile::open(testing.trace_file.as_deref())?,
        chain_monitor: Default::default(),
        vote_delay_ms: Default::default(),
        stop_token,
        failure: Mutex::default(),
        genesis,
        config,
    });
    admin::apply_conditions(&context, &testing.conditions);
    admin::start_admin_server(&context).await?;
    context.spawn_task(serve_queries(context.stores.terms.clone(), receivers.requests, signature_query_sender));
    mempool::start_mempool(&context, &network_runtime, receivers.bulk)?;

    let (network_events, sync_messages) = (receivers.events, receivers.sync);
    let parts = ChainParts {
        writer,
        recovered,
        signer,
        vote_key,
        sync_config,
        network_events,
        sync_messages,
        awaited_batches,
        signature_queries,
    };
    let driver_thread = context.spawn_thread("driver", move |context| run_chain(context, parts))?;
    Ok(NodeHandle { context, driver_thread: Arc::new(Mutex::new(Some(driver_thread))) })
}

/// Starts the runtime of the peer connections. It is separate so that clients cannot delay consensus messages.
fn start_network_thread(stop_token: CancellationToken, network: Arc<OnceLock<Network>>) -> Result<Handle, NodeError> {
    let sleep_if_idle = move || network.get().into_iter().for_each(Network::sleep_if_idle);
    let runtime =
        Builder::new_current_thread().enable_all().on_thread_park(sleep_if_idle).build().map_err(NodeError::Thread)?;
    let handle = runtime.handle().clone();
    let thread = std::thread::Builder::new().name("network".into());
    thread.spawn(move || runtime.block_on(stop_token.cancelled())).map_err(NodeError::Thread)?;
    Ok(handle)
}

pub(crate) fn start_network(
    runtime: &Handle,
    config: &NodeConfig,
    chain_id: ChainId,
    secret_key: &Ed25519SecretKey,
    vote_key: Option<&BlsSecretKey>,
) -> Result<(Network, Receivers), NodeError> {
    let _runtime_guard = runtime.enter();
    let address = config.network.listen_address;
    let process_key = Ed25519SecretKey::from_seed(rand::random());
    let result = Network::start(NetworkConfig {
        listen_address: address,
        advertised_address: config.network.advertised_address.clone(),
        secret_key: secret_key.clone(),
        chain_id,
        hello: peers::build_hello(&chain_id, secret_key.get_network_key(), process_key.get_network_key(), vote_key),
        process_key,
        seeds: config.network.seeds.clone(),
    });
    result.map_err(|error| match error {
        StartError::Listen { cause, .. } => NodeError::Listen { address, reason: cause.to_string() },
        other => NodeError::Listen { address, reason: other.to_string() },
    })
}

fn build_initial_status(
    chain_id: ChainId,
    finalized: &Header,
    network_key: &Ed25519SecretKey,
    vote_key: Option<&BlsSecretKey>,
) -> NodeStatus {
    let id = finalized.compute_id();
    NodeStatus {
        chain_id,
        network_key: network_key.get_network_key(),
        vote_key: vote_key.map(BlsSecretKey::get_public_key),
        head: id,
        justified: id,
        finalized: id,
        finalized_slot: finalized.slot,
        term: Term(0),
        seat: None,
        is_caught_up: false,
        is_fenced: false,
        is_quorum_reachable: false,
        is_seat_reachable: false,
        needs_trusted_block: false,
        peer_count: 0,
    }
}

/// What the driver thread takes over from [`start_node`].
struct ChainParts {
    writer: ChainWriter,
    recovered: RecoveredLog,
    signer: Option<(SignerFile, Option<SignerState>)>,
    vote_key: Option<BlsSecretKey>,
    sync_config: SyncConfig,
    sync_messages: mpsc::UnboundedReceiver<tilbury_network::Message>,
    network_events: mpsc::UnboundedReceiver<tilbury_network::Event>,
    awaited_batches: mpsc::UnboundedReceiver<Arc<PooledBatch>>,
    signature_queries: mpsc::Receiver<SignatureQuery>,
}

/// Loads the ledger, starts the executor and storage threads, and runs the driver until the node stops.
fn run_chain(context: &Arc<Context>, parts: ChainParts) -> Result<(), NodeError> {
    let ChainParts {
        mut writer,
        recovered,
        signer,
        vote_key,
        sync_config,
        network_events,
        mut sync_messages,
        awaited_batches,
        signature_queries,
    } = parts;
    let sync_runner = SyncRunner::new(context.genesis.clone(), &writer, context.runtime.clone());
    let join = Join { config: sync_config, runner: &sync_runner, messages: &mut sync_messages };
    let RestoredLedger { ledger, snapshot_height } = restore::restore_or_download_ledger(context, &mut writer, join)?;
    let tip = restore::build_tip(context, &ledger)?;
    executor::publish_state(context, &ledger, tip.proof.clone().map(Arc::new));
    context.publish_finalized_header(&tip.header);
    context.trace.record_event(TraceEvent::Started { finalized: tip.header.compute_id() });
    tracing::info!(height = %tip.header.height, %snapshot_height, "loaded the ledger");
    crate::key_check::start_key_check(context)?;
    crate::prefault::start_prefault(context)?;

    // Consensus bounds the number of blocks for which executor jobs and results exist.
    let (executor_sender, executor_jobs) = crossbeam_channel::unbounded();
    let (result_sender, executor_results) = mpsc::unbounded_channel();
    let (storage_sender, storage_jobs) = crossbeam_channel::bounded(STORAGE_QUEUE_LENGTH);
    let (persisted_sender, persisted_ids) = mpsc::unbounded_channel();
    let (sync_sender, sync_results) = mpsc::unbounded_channel();
    let sync = ChainSync::new(sync_config, &tip.header, read_time());
    let snapshots = SnapshotScheduler::new(writer.archives.clone(), storage_sender.clone(), snapshot_height);
    let executor = Executor { context: context.clone(), ledger, snapshots, results: result_sender };
    context.spawn_thread("executor", |_| executor.run_jobs(executor_jobs))?;
    let (signer_file, signer_state) = signer.unzip();
    let executor = executor_sender.clone();
    let storage = StorageWorker { writer, signer_file, executor, persisted_ids: persisted_sender };
    let storage_thread = context.spawn_thread("storage", |context| storage.run_jobs(context, storage_jobs))?;

    let tip_height: Height = tip.header.height;
    let mut blocks = recovered.unfinalized_blocks;
    blocks.retain(|stored| stored.block.header.height > tip_height);
    let state = recovered.state.as_deref().map(decode).transpose();
    let restored = RestoredState {
        tip,
        blocks: blocks.iter().map(|stored| Arc::new(stored.block.clone())).collect(),
        state: state.map_err(|error| NodeError::InconsistentData(error.to_string()))?.unwrap_or_default(),
        signer_state: signer_state.flatten(),
    };
    let config = tilbury_consensus::Config::new(&context.genesis, vote_key, rand::random());
    let consensus = Consensus::new(config, restored, get_time_ms());
    let inbox = DriverInbox {
        network_events,
        awaited_batches,
        executor_results,
        persisted_ids,
        sync_messages,
        sync_results,
        signature_queries,
    };
    let outbox = DriverOutbox {
        executor: executor_sender,
        storage: storage_sender.clone(),
        sync_runner,
        sync_results: sync_sender,
    };
    let mut driver = Driver::new(context.clone(), consensus, sync, inbox, outbox, blocks);
    let runtime = Builder::new_current_thread().enable_time().build().map_err(NodeError::Thread)?;
    // An import waits for the storage thread, which never answers once it has failed.
    let result = runtime.block_on(context.stop_token.run_until_cancelled(driver.run_loop())).unwrap_or(Ok(()));
    // The storage thread has ended already if it failed, and has recorded its error.
    let _ = storage_sender.send(StorageJob::Stop);
    let _ = storage_thread.join();
    result
}
