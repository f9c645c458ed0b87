//! Opens a node's files and starts its threads.

use std::sync::{Arc, LazyLock};

use tilbury_consensus::{Consensus, Fence, RecoveryObstacle, RecoveryRequest, RestartEvidence, RestoredState};
use tilbury_replica::{Replica, ReplicaConfig, RestoredChain, RestoredLedger, Role};
use tilbury_signatures::Backend;
use tilbury_storage::{RecoveredLog, SignerFile};
use tilbury_sync::{ChainSync, SyncConfig};
use tilbury_types::{BlsSecretKey, Header, Height};
use tokio::sync::mpsc;

use crate::driver::{Driver, Inbox, Outbox, Publisher, ReplicaClock};
use crate::events::EventSender;
use crate::faults::InjectedFaults;
use crate::mesh::Mesh;
use crate::peer_attributes::ForkCheck;
use crate::signer::copies::SignerCopies;
use crate::signer::key_check;
use crate::signer::origin::{CopiedOrigin, OriginFile};
use crate::startup::loading_server::{LoadingServer, announce_decisions};
use crate::startup::restore::{Restorer, count_replayable_blocks, may_replay_from_genesis};
use crate::state_record::UnfinalizedChain;
use crate::submission::{ClientRequest, Submitter};
use crate::supervisor::Supervisor;
use crate::sync::{SyncRunner, build_sync_config};
use crate::trace::TraceFile;
use crate::transport::{LoadingInbound, start_transport};
use crate::view::{NodeView, SharedState};
use crate::workers::{LedgerWorker, SnapshotWorker, StorageWorker, Workers, get_verifier_count};
use crate::{
    ChainWriter, GatewayRole, NodeConfig, NodeError, NodeHandle, ReceiptExport, TerminalAccess, TraceEvent, admin,
    prefault, read_genesis_file, signer, telemetry,
};

/// Starts a node on the current multi-threaded Tokio runtime. The ledger loads in the background.
///
/// # Errors
/// Returns [`NodeError`] if a file, a key or a listener is unusable.
pub async fn start_node(config: NodeConfig, gateway: Option<GatewayRole>) -> Result<NodeHandle, NodeError> {
    start_with_recovery(config, gateway, None).await
}

/// With a `recovery`, the signer ends its fence: see [`Consensus::request_recovery`].
pub(crate) async fn start_with_recovery(
    config: NodeConfig,
    gateway: Option<GatewayRole>,
    recovery: Option<RecoveryRequest>,
) -> Result<NodeHandle, NodeError> {
    let genesis = Arc::new(read_genesis_file(&config.genesis_file)?);
    if config.testing.is_some() && !genesis.is_test_network {
        return Err(NodeError::TestingOnProductionNetwork);
    }
    let (testing, chain_id) = (config.testing.clone().unwrap_or_default(), genesis.compute_chain_id());
    let network_key = tilbury_keys::read_network_key(&config.network_key_file)?;
    let vote_key = config.vote_key_file.as_deref().map(tilbury_keys::read_vote_key).transpose()?;
    let retired_vote_keys = signer::read_retired_vote_keys(&config)?;
    let role = match (vote_key.is_some(), gateway.is_some()) {
        (true, true) => Role::ValidatorAndGateway,
        (true, false) => Role::Validator,
        (false, true) => Role::Gateway,
        (false, false) => Role::Follower,
    };
    let signer_file = vote_key.as_ref().map(|_| signer::lock_signer(&config)).transpose()?;
    let is_exported = signer_file.as_ref().is_some_and(|file| signer::is_exported(&config, &genesis.parameters, file));
    // A peer keeps one session per network key, and a move copies that key.
    let network_key = if is_exported && recovery.is_none() {
        tracing::warn!("the signer file has been exported, so this node uses a temporary network key");
        tilbury_types::Ed25519SecretKey::from_seed(rand::random())
    } else {
        network_key
    };
    LazyLock::force(&telemetry::RECORDER);
    let (supervisor, faults) = (Supervisor::new(), InjectedFaults::default());
    let stop_guard = supervisor.stop_token.clone().drop_guard();
    let mesh = Mesh::new(&config, &genesis, recovery.is_some());
    let state = SharedState::default();
    let (network, peer_receipts, inbound) = start_transport(
        &supervisor,
        &config.network,
        mesh.build_filter(),
        chain_id,
        &network_key,
        vote_key.as_ref(),
        state.clone(),
    )?;
    let terminal_access = TerminalAccess::read_config(config.admin.listen_address, config.admin.token_file.as_deref())?;
    let admin_listener = admin::bind_listener(config.admin.listen_address).await?;

    // An unusable port, or a signer file that refuses the upgrade, must leave the files as the previous release wrote them.
    signer_file.iter().try_for_each(|file| signer::check_signer(&config, &genesis.parameters, file))?;
    let signer_locked_at_us = crate::clock::get_monotonic_us();
    let (mut writer, recovered) = ChainWriter::open(&config.data_directory, &genesis, config.storage.segment_bytes)?;
    if config.storage.archive {
        config.storage.archive_start_height.into_iter().try_for_each(|height| writer.log.set_archive_start(height))?;
        writer.log.mark_as_archive().inspect_err(|_| {
            tracing::error!(
                retained_range = ?writer.stores.blocks.get_retained_range(),
                "storage.archive requires every block; restore the missing files, or set storage.archive_start_height to \
                 the first retained height if the earlier blocks were pruned"
            );
        })?;
    } else {
        writer.log.unmark_as_archive()?;
        if let Err(error) = writer.log.check_complete() {
            tracing::warn!(%error, "the block log starts after a lost file");
        }
    }
    writer.is_size_limit_configured = config.storage.max_block_log_bytes.is_some();
    if gateway.as_ref().is_some_and(|role| role.uploads_blocks) {
        writer.stores.first_unarchived_height.store(0, std::sync::atomic::Ordering::Relaxed);
    }
    let export_receipts = gateway.as_ref().map(|role| role.export_receipts.clone());
    let next_receipt_height = gateway.as_ref().and_then(|role| role.next_receipt_height);
    let gateway_callbacks = gateway.as_ref().map(|role| (role.is_serving.clone(), role.list_terminals.clone()));
    let (events, replay_window_ms) = gateway.map(|role| (role.events, role.receipt_retention_ms)).unzip();
    let sync_config = build_sync_config(&config, &genesis, &writer.stores, replay_window_ms.unwrap_or(0))?;
    let trace = TraceFile::open(testing.trace_file.as_deref())?;
    faults.set_conditions(&network, testing.conditions);
    network.set_known_peers(genesis.validators.iter().map(|entry| entry.registration.endpoint.clone()).collect());
    let finalized =
        recovered.finalized.as_ref().map_or(genesis.build_header(), |tip| tip.proof.get_proven_header().clone());
    let public_vote_key = vote_key.as_ref().map(BlsSecretKey::get_public_key);
    let trusted_height = sync_config.trusted_block.map(|block| block.height).unwrap_or_default();
    if trusted_height > finalized.height {
        tracing::info!(%trusted_height, "the node signs and serves nothing until it has reached its trusted block");
    }
    let is_mesh_closed = config.has_closed_mesh(&genesis);
    let view = Arc::new(NodeView::new(
        genesis,
        &finalized,
        trusted_height,
        network_key.get_network_key(),
        public_vote_key,
        state,
    ));
    let (submitter, client_requests) = Submitter::create_channel();
    let events = EventSender { events, stop_token: supervisor.stop_token.clone() };
    let stores = writer.stores.clone();
    network.start_sessions(Arc::new(ForkCheck {
        view: view.clone(),
        stores: stores.clone(),
        trusted_block: sync_config.trusted_block,
        is_mesh_closed,
    }));
    let node = NodeHandle {
        supervisor,
        view,
        stores,
        network,
        peer_receipts,
        allocations_file: config.allocations_file.clone(),
        submitter,
        driver_thread: Arc::default(),
    };
    admin::start_admin_server(
        &node,
        admin_listener,
        gateway_callbacks,
        terminal_access,
        config.testing.is_some().then(|| faults.clone()),
    );

    let launcher = Launcher {
        node: node.clone(),
        config,
        role,
        writer,
        recovered,
        finalized,
        vote_key,
        retired_vote_keys,
        signer_locked_at_us,
        signer_file,
        recovery,
        sync_config,
        next_receipt_height,
        export_receipts,
        inbound,
        mesh,
        client_requests,
        events,
        trace,
        faults,
    };
    *node.driver_thread.lock() = Some(node.supervisor.spawn_thread("driver", || launcher.run_driver())?);
    stop_guard.disarm();
    Ok(node)
}

/// What the driver thread takes over from [`start_node`].
struct Launcher {
    node: NodeHandle,
    config: NodeConfig,
    role: Role,
    writer: ChainWriter,
    recovered: RecoveredLog,
    finalized: Header,
    vote_key: Option<BlsSecretKey>,
    retired_vote_keys: Vec<BlsSecretKey>,
    signer_locked_at_us: u64,
    signer_file: Option<SignerFile>,
    recovery: Option<RecoveryRequest>,
    sync_config: SyncConfig,
    next_receipt_height: Option<Height>,
    export_receipts: Option<ReceiptExport>,
    inbound: LoadingInbound,
    mesh: Mesh,
    client_requests: mpsc::Receiver<ClientRequest>,
    events: EventSender,
    trace: TraceFile,
    faults: InjectedFaults,
}

impl Launcher {
    /// Runs until the node stops and its writes are on disk.
    fn run_driver(self) -> Result<(), NodeError> {
        let stop_token = self.node.supervisor.stop_token.clone();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().map_err(NodeError::Thread)?;
        let mut driver = self.build_driver()?;
        let result = runtime.block_on(stop_token.run_until_cancelled(driver.run_loop())).unwrap_or(Ok(()));
        driver.workers.finish_writes();
        result
    }

    /// Loads the ledger, and starts the workers.
    fn build_driver(mut self) -> Result<Driver, NodeError> {
        let (node, genesis) = (self.node.clone(), self.node.view.genesis.clone());
        let read_signer_directory = |_| UnfinalizedChain::read_signer_directory(&self.config, node.get_chain_id());
        let (chain, signer_copies) = self.signer_file.as_ref().map(read_signer_directory).transpose()?.unzip();
        let mut chain = chain.unwrap_or_default();
        chain.add_log(self.recovered)?;
        let _announcement_guard = announce_decisions(&node, &chain.record, self.finalized.height);
        let sync_runner =
            SyncRunner::new(genesis.clone(), &self.writer, self.export_receipts, node.supervisor.runtime.clone());
        let mut restorer = Restorer {
            genesis: &genesis,
            supervisor: &node.supervisor,
            writer: &mut self.writer,
            events: &self.events,
        };
        let needs_genesis = may_replay_from_genesis(&self.sync_config, self.config.storage.snapshot_interval_blocks);
        let allocations_file = self.config.allocations_file.as_deref().filter(|_| needs_genesis);
        let replay_limit = count_replayable_blocks(&self.sync_config, self.config.storage.snapshot_interval_blocks);
        let min_height = Height(self.finalized.height.0.saturating_sub(replay_limit));
        let preferred_heights = min_height..=self.next_receipt_height.unwrap_or(Height(u64::MAX));
        let mut server = LoadingServer::new(&node, self.sync_config, &sync_runner, &self.finalized);
        let base = match server
            .serve_during(&mut self.inbound.sync, || restorer.load_base_state(allocations_file, &preferred_heights))?
        {
            Some(base) => base,
            None => {
                *node.view.recovery_outcome.lock() = self.recovery.map(|_| Err(RecoveryObstacle::MissingSnapshot));
                let base =
                    restorer.download_base_state(&node, self.sync_config, &sync_runner, &mut self.inbound.sync)?;
                *node.view.recovery_outcome.lock() = None;
                base
            }
        };
        let RestoredLedger { ledger, stored } =
            server.serve_during(&mut self.inbound.sync, || restorer.replay_blocks(base))?;
        let prefetched = server.into_prefetched();
        let state = ledger.get_finalized_state();
        let (header, proof) = (state.get_header(), node.stores.read_exact_proof(state.get_header().height)?);

        let mut publisher =
            Publisher::new(node.view.clone(), self.events.clone(), self.trace.clone(), node.network.clone(), self.mesh);
        publisher.publish_state(state.clone(), proof.clone().map(Arc::new));
        publisher.publish_finalized_header(header);
        self.trace.record_event(TraceEvent::Started { finalized: header.compute_id() });
        let prefetched_count = prefetched.count_blocks();
        tracing::info!(height = %header.height, snapshot_height = %stored.snapshot_height, prefetched_count, "loaded the ledger");
        // This converts a file of an earlier release, so it follows the checks that can refuse the start.
        let signer = self.signer_file.map(|file| signer::load_signer(&self.config, file));
        let (signer_file, signer_state) = signer.transpose()?.unzip();
        if signer_state.flatten().is_some_and(|state| state.fence == Some(Fence::Exported)) {
            tracing::error!("the signer file was exported, so this node casts no vote until `signer import`");
        }
        let signer_identity = SignerFile::read_identity(&signer::get_signer_path(&self.config))?;
        key_check::start_key_check(&node, signer_identity.map(|identity| identity.vote_key))?;
        // The prefetched blocks have touched their part of the heap, and free it once they are imported.
        let prefault_bytes = self.config.prefault_bytes.saturating_sub(prefetched.estimate_heap_size());
        prefault::start_prefault(&node.supervisor, prefault_bytes)?;

        let mut clock = ReplicaClock::new(self.faults.clone());
        let time = clock.read_time();
        if signer_file.is_some() {
            UnfinalizedChain::remove_obsolete_import(&self.config, node.get_chain_id(), header.height)?;
        }
        chain.retain_blocks_above(header.height);
        let UnfinalizedChain { record, blocks } = chain;
        let restored = RestoredState {
            tip: state.to_tip(proof),
            blocks: blocks.iter().map(|stored| Arc::new(stored.block.clone())).collect(),
            state: record,
            signer_state: signer_state.flatten(),
        };
        if let Some(file) = OriginFile::open(&self.config)?
            && file.detect_copy(genesis.parameters.get_slot_start_ms(self.finalized.slot))?
        {
            publisher.copied_origin = Some(CopiedOrigin::new(file));
        }
        let consensus_config = tilbury_consensus::Config {
            retired_vote_keys: self.retired_vote_keys,
            signer_locked_at_us: Some(self.signer_locked_at_us),
            restart_evidence: RestartEvidence {
                is_copy: publisher.copied_origin.is_some(),
                confirmation_time_ms: self.sync_config.trust_times.confirmation_time_ms,
            },
            ..tilbury_consensus::Config::new(&genesis, self.vote_key, rand::random())
        };
        let mut consensus = Consensus::new(consensus_config, restored, time);
        self.recovery.into_iter().for_each(|request| consensus.request_recovery(request));
        let sync = ChainSync::new(self.sync_config, header, time).with_prefetched(prefetched);
        log_signature_backend();
        let replica_config = ReplicaConfig {
            genesis: genesis.clone(),
            own_key: node.get_status().network_key,
            role: self.role,
            verifier_count: get_verifier_count(),
            snapshot_interval_blocks: self.config.storage.snapshot_interval_blocks,
            random_seed: rand::random(),
        };
        let replica = Replica::new(replica_config, consensus, sync, RestoredChain { state, blocks, stored });
        node.submitter.gate.get_or_init(|| replica.get_mempool().get_admission_gate());

        let snapshots = SnapshotWorker::new(&self.config, &self.writer, self.events);
        let mut storage = StorageWorker::new(self.writer, signer_file, &self.config.storage, self.faults.clone());
        storage.prune_to_size_limit()?;
        storage.signer_copies = signer_copies.map(SignerCopies::start_writer).transpose()?;
        let threads = (LedgerWorker { ledger, trace: self.trace }, storage, snapshots);
        let (workers, job_results) = Workers::start(&node.supervisor, node.get_chain_id(), threads, sync_runner)?;
        let inbox = Inbox::new(node.get_chain_id(), job_results, self.inbound.finish_loading()?, self.client_requests);
        let outbox = Outbox::new(node.network, self.faults, self.role, genesis.parameters);
        Ok(Driver { replica, clock, inbox, outbox, workers, publisher })
    }
}

/// Checks the CPU's signature back end against known answers, and logs the one that the node uses.
fn log_signature_backend() {
    let backend = Backend::get_default();
    if backend == Backend::ZEBRA {
        tracing::error!(%backend, "the faster signature back end gave a wrong answer, so the CPU may be faulty");
    } else {
        tracing::info!(%backend, "checked the signature back end");
    }
}
