//! Starting and stopping a gateway's threads.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use tilbury_api::ExportQuery;
use tilbury_client::GatewayPool;
use tilbury_node::{ChainEvent, GatewayRole};
use tilbury_types::{Genesis, Height, encode};
use tokio::sync::{mpsc, oneshot};

use crate::archive::{ArchiveLookups, ArchiveStoreConfig, LocalChain, Uploader};
use crate::background_runtime::BackgroundRuntime;
use crate::chain_tips::{ChainTips, Tip};
use crate::checkpoint_store::CheckpointStore;
use crate::config::ServerConfig;
use crate::damaged_files::DamagedFiles;
use crate::limits::Limits;
use crate::node_backend::NodeBackend;
use crate::node_events::consume_events;
use crate::position_store::PositionStore;
use crate::prover::{ProofCaches, Prover, check_heights};
use crate::push::{Dispatcher, SubscriberRegistry};
use crate::read_queues::ReadQueues;
use crate::receipts::disk_budget::DiskBudget;
use crate::receipts::fork_check::ForkCheck;
use crate::receipts::import_sources::ImportSources;
use crate::receipts::imported_stores::ImportedStores;
use crate::receipts::importer::ReceiptImporter;
use crate::receipts::local::LocalReceipts;
use crate::receipts::migrations::migrate_receipts;
use crate::receipts::store::ReceiptStore;
use crate::receipts::store_identity::{check_chain, record_chain};
use crate::receipts::unarchived_stores::UnarchivedStores;
use crate::receipts::writer::{WRITER_QUEUE_CAPACITY, run_writer};
use crate::service::ApiService;
use crate::signature_screen::SignatureScreen;
use crate::terminal_list::TerminalList;
use crate::{ChainNode, GatewayConfig, GatewayError, http};

/// Maximum number of queued chain events.
const EVENT_QUEUE_CAPACITY: usize = 16;

/// A running gateway. Open it, start the node with [`Gateway::create_role`], then call [`Gateway::serve`].
pub struct Gateway {
    config: GatewayConfig,
    server_config: ServerConfig,
    terminals: Arc<TerminalList>,
    genesis: Arc<Genesis>,
    tips: Arc<ChainTips>,
    subscribers: Arc<SubscriberRegistry>,
    receipts: Arc<LocalReceipts>,
    receipt_directory: PathBuf,
    /// See [`GatewayRole::next_receipt_height`].
    next_receipt_height: Option<Height>,
    fork_check: Arc<ForkCheck>,
    checkpoints: Arc<CheckpointStore>,
    /// The importer takes them when serving starts.
    imported_stores: Option<ImportedStores>,
    unarchived_stores: Arc<UnarchivedStores>,
    /// Dropping them stops the importer and the uploader.
    thread_guards: Vec<oneshot::Sender<()>>,
    events: mpsc::Sender<ChainEvent>,
    is_listening: Arc<AtomicBool>,
    is_stopping: Arc<AtomicBool>,
    /// The results of the receipt writer and of the importer.
    thread_results: mpsc::Receiver<Result<(), GatewayError>>,
    result_sender: Option<mpsc::Sender<Result<(), GatewayError>>>,
    server: Option<BackgroundRuntime>,
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>, GatewayError> {
    std::thread::Builder::new().name(name.into()).spawn(run).map_err(GatewayError::Thread)
}

impl Gateway {
    /// Opens the receipt store under `data_directory` and starts to consume chain events.
    ///
    /// # Errors
    /// Returns [`GatewayError`] if the store is locked or damaged.
    pub fn open(mut config: GatewayConfig, genesis: Arc<Genesis>, data_directory: &Path) -> Result<Self, GatewayError> {
        // An error must precede the migrations, so that the previous release can still start.
        let server_config = config.load_server_config()?;
        let receipt_directory = data_directory.join("receipts");
        if config.archive_store.is_none() {
            let has_limit =
                config.archive || config.max_receipt_bytes.is_some() || config.receipt_retention_s.is_some();
            config.archive_store = ArchiveStoreConfig::open_default(data_directory, !has_limit)?;
        }
        let retention = config.get_retention(&genesis.parameters);
        migrate_receipts(&receipt_directory, &genesis, retention)?;
        let store = ReceiptStore::open(&receipt_directory, retention)?;
        let is_used = check_chain(&receipt_directory, &genesis)?;
        let next_receipt_height =
            store.get_last_block().map(|(height, _)| height.next()).or(is_used.then_some(Height(1)));
        let tips = Arc::new(ChainTips::new(genesis.build_header()));
        let receipts = Arc::new(LocalReceipts::new(
            tips.recent_blocks.clone(),
            store.get_source().clone(),
            retention.max_total_size,
            DiskBudget::new(&receipt_directory, retention),
        ));
        if config.archive_store.is_some() {
            // Nothing counts as archived until the uploader has listed the archive.
            receipts.first_unarchived_height.store(0, Ordering::Relaxed);
        }
        let imported_stores = Some(ImportedStores::open(&receipt_directory, retention, receipts.clone())?);
        let unarchived_stores = Arc::new(UnarchivedStores::open(&receipt_directory, retention, receipts.clone())?);
        let copies = [&receipts.imported, &receipts.unarchived].map(|sources| sources.read().clone()).concat();
        let fork_check = Arc::new(ForkCheck::open(&store, &receipt_directory, &copies)?);
        let checkpoints = Arc::new(CheckpointStore::open(
            &data_directory.join("checkpoints"),
            &genesis,
            config.checkpoint_operators.clone(),
        )?);
        let subscribers = SubscriberRegistry::new(config.max_buffered_bytes.get());
        let parameters = genesis.parameters;

        let (commands, command_receiver) = std::sync::mpsc::sync_channel(WRITER_QUEUE_CAPACITY);
        let (result_sender, thread_results) = mpsc::channel(2);
        let (writer_tips, local, writer_result) = (tips.clone(), receipts.clone(), result_sender.clone());
        let writer_check = fork_check.clone();
        spawn_thread("receipt-writer", move || {
            // It keeps the normal priority, because the node's driver waits for it once the queues are full.
            let result = run_writer(store, &writer_check, command_receiver, &writer_tips, &local, &parameters);
            let _ = writer_result.try_send(result.map_err(Into::into));
        })?;

        let (events, event_receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let is_stopping = Arc::new(AtomicBool::new(false));
        let dispatcher =
            Dispatcher::new(parameters, tips.clone(), subscribers.clone()).map_err(GatewayError::Thread)?;
        let stop_flag = is_stopping.clone();
        spawn_thread("gateway-push", move || consume_events(event_receiver, dispatcher, &commands, &stop_flag))?;
        Ok(Self {
            config,
            server_config,
            terminals: Arc::default(),
            genesis,
            tips,
            subscribers,
            receipts,
            receipt_directory,
            next_receipt_height,
            fork_check,
            checkpoints,
            imported_stores,
            unarchived_stores,
            thread_guards: Vec::new(),
            events,
            is_listening: Arc::default(),
            is_stopping,
            thread_results,
            result_sender: Some(result_sender),
            server: None,
        })
    }

    /// Returns the channel on which the node reports its blocks.
    pub fn get_event_sender(&self) -> mpsc::Sender<ChainEvent> {
        self.events.clone()
    }

    /// Returns the argument of [`tilbury_node::start_node`] that connects the node to this gateway.
    pub fn create_role(&self) -> GatewayRole {
        let (is_listening, tips, fork_check) = (self.is_listening.clone(), self.tips.clone(), self.fork_check.clone());
        let (receipts, terminals) = (self.receipts.clone(), self.terminals.clone());
        GatewayRole {
            events: self.get_event_sender(),
            receipt_retention_ms: self.config.get_catch_up_window_ms(&self.genesis.parameters),
            next_receipt_height: self.next_receipt_height,
            uploads_blocks: self.config.is_uploader(),
            export_receipts: Arc::new(move |from_height, from_index| {
                receipts.export_page(ExportQuery { from_height, from_index }).map(|page| encode(&page))
            }),
            list_terminals: Arc::new(move || terminals.render_json()),
            is_serving: Arc::new(move |node_height| {
                is_listening.load(Ordering::Relaxed) && check_heights(&tips, &fork_check, node_height).is_ok()
            }),
        }
    }

    /// Starts to serve clients, and returns the listening address.
    ///
    /// # Errors
    /// Returns [`GatewayError`] if the address is unavailable, the node's block log is unreadable, or the receipts are
    /// of another fork.
    pub fn serve(&mut self, node: Arc<dyn ChainNode>) -> Result<SocketAddr, GatewayError> {
        self.fork_check.compare_headers(&node.get_stores().history)?;
        record_chain(&self.receipt_directory, &self.genesis)?;
        // The node repeats old blocks while it starts. The reported finalized height must not fall meanwhile.
        let blocks = &node.get_stores().blocks;
        if let Some(proof) = blocks.get_retained_range().map_or(Ok(None), |range| blocks.read_proof(*range.end()))? {
            self.tips.raise_finalized_tip(&Arc::new(Tip::new(Arc::new(proof), 0)));
        }
        crate::telemetry::describe_metrics();
        let archive = self.start_uploader(&*node)?;
        self.start_importer(&*node, archive.clone())?;
        let (parameters, config) = (self.genesis.parameters, self.server_config.clone());
        let thread_count = config.get_worker_thread_count();
        let queues = Arc::new(ReadQueues::start(thread_count).map_err(GatewayError::Thread)?);
        let prover = Prover {
            node,
            parameters,
            archive,
            tips: self.tips.clone(),
            receipts: self.receipts.clone(),
            fork_check: self.fork_check.clone(),
            queues: queues.clone(),
            caches: ProofCaches::new(parameters),
        };
        let (chain_id, limits) = (self.genesis.compute_chain_id(), Arc::new(Limits::new(&config, 0)));
        let backend = Arc::new(NodeBackend {
            genesis: self.genesis.clone(),
            chain_id,
            prover: Arc::new(prover),
            checkpoints: self.checkpoints.clone(),
            positions: PositionStore::start(
                self.receipt_directory.with_file_name("positions.db"),
                chain_id,
                config.tokens.is_some(),
            )
            .map_err(GatewayError::Thread)?,
            damaged_files: DamagedFiles::new(self.receipt_directory.parent().expect("it is in the data directory")),
            limits: limits.clone(),
            queues,
        });
        let (genesis, tips, subscribers) = (self.genesis.clone(), self.tips.clone(), self.subscribers.clone());
        let (terminals, tokens) = (self.terminals.clone(), config.tokens.clone());
        let signature_screen = SignatureScreen::start().map_err(GatewayError::Thread)?;
        let service =
            ApiService { genesis, chain_id, tips, subscribers, limits, signature_screen, terminals, tokens, backend };
        let runtime = BackgroundRuntime::start("gateway-http", thread_count).map_err(GatewayError::Thread)?;
        let address = http::start_server(self.server.insert(runtime), &config, service)
            .map_err(|error| GatewayError::Listen(config.listen_address, error))?;
        self.is_listening.store(true, Ordering::Relaxed);
        Ok(address)
    }

    fn start_uploader(&mut self, node: &dyn ChainNode) -> Result<Option<Arc<ArchiveLookups>>, GatewayError> {
        let Some(config) = &self.config.archive_store else { return Ok(None) };
        let chain = LocalChain {
            stores: node.get_stores().clone(),
            receipts: self.receipts.clone(),
            unarchived: self.unarchived_stores.clone(),
            retention: self.config.get_retention(&self.genesis.parameters),
            parameters: self.genesis.parameters,
            tips: self.tips.clone(),
        };
        let (uploader, lister) =
            Uploader::open(config, &self.genesis.compute_chain_id(), chain, &self.receipt_directory)?;
        let lookups = lister.lookups.clone();
        self.spawn_archive_thread("archive-list", async move || lister.serve_requests().await)?;
        self.spawn_archive_thread("archive-upload", async move || {
            tilbury_node::lower_thread_priority();
            uploader.run_tasks().await;
        })?;
        Ok(Some(lookups))
    }

    /// Runs `run_task` on a runtime of its own until the gateway stops.
    fn spawn_archive_thread(
        &mut self,
        name: &str,
        run_task: impl AsyncFnOnce() + Send + 'static,
    ) -> Result<(), GatewayError> {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(GatewayError::Thread)?;
        let (guard, stop_request) = oneshot::channel();
        self.thread_guards.push(guard);
        // `shut_down` waits until this is dropped.
        let result_sender = self.result_sender.clone();
        spawn_thread(name, move || {
            runtime.block_on(futures_util::future::select(Box::pin(run_task()), stop_request));
            runtime.shutdown_background();
            drop(result_sender);
        })
        .map(drop)
    }

    fn start_importer(
        &mut self,
        node: &dyn ChainNode,
        archive: Option<Arc<ArchiveLookups>>,
    ) -> Result<(), GatewayError> {
        let (Some(stores), Some(result_sender)) = (self.imported_stores.take(), self.result_sender.take()) else {
            return Ok(());
        };
        let urls = &self.config.receipt_sources;
        let mut importer = ReceiptImporter {
            sources: if urls.is_empty() {
                node.get_peer_receipt_client().map(ImportSources::Peers)
            } else {
                Some(ImportSources::Urls(GatewayPool::new(urls)?))
            },
            // The operator's sources exclude the peers.
            replayer: node.create_replayer().filter(|_| urls.is_empty()),
            stores,
            archive,
            local: self.receipts.clone(),
            fork_check: self.fork_check.clone(),
            tips: self.tips.clone(),
            history: node.get_stores().history.clone(),
            parameters: self.genesis.parameters,
            catch_up_window_ms: self.config.get_catch_up_window_ms(&self.genesis.parameters),
        };
        if importer.sources.is_none() {
            self.receipts.last_unavailable_height.store(u64::MAX, Ordering::Relaxed);
        }
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(GatewayError::Thread)?;
        let (guard, stop_request) = oneshot::channel();
        self.thread_guards.push(guard);
        spawn_thread("receipt-import", move || {
            tilbury_node::lower_thread_priority();
            let result = runtime.block_on(async {
                tokio::select! {
                    Err(error) = importer.import_continuously() => Err(error),
                    _ = stop_request => importer.stores.sync_stores().map_err(Into::into),
                }
            });
            drop(importer);
            let _ = result_sender.try_send(result);
        })
        .map(drop)
    }

    /// Resolves when the receipt store has failed. It is safe to cancel.
    pub async fn wait_for_failure(&mut self) -> GatewayError {
        self.thread_results.recv().await.and_then(Result::err).unwrap_or(GatewayError::Stopped)
    }

    /// Closes all client connections, so that clients fail over without waiting for a timeout.
    pub fn stop_serving(&mut self) {
        self.is_listening.store(false, Ordering::Relaxed);
        self.server = None;
    }

    /// Stops serving, syncs the receipt store and closes it. Stop the node first.
    ///
    /// # Errors
    /// Returns [`GatewayError::Storage`] if the last write fails.
    pub async fn shut_down(mut self) -> Result<(), GatewayError> {
        self.stop_serving();
        self.is_stopping.store(true, Ordering::Relaxed);
        // The push thread stops at this event, after all earlier ones. It has stopped already if the send fails.
        let _ = self.events.send(ChainEvent::Flush(oneshot::channel().0)).await;
        (self.thread_guards, self.result_sender) = (Vec::new(), None);
        self.checkpoints.release_directory();
        while let Some(result) = self.thread_results.recv().await {
            result?;
        }
        Ok(())
    }
}
