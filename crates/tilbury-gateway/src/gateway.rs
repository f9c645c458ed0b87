//! Starting and stopping a gateway's threads.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use tilbury_node::ChainEvent;
use tilbury_storage::StorageError;
use tilbury_types::Genesis;
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};

use crate::chain_tips::{ChainTips, Tip};
use crate::limits::Limits;
use crate::prover::ProofCaches;
use crate::push::{Dispatcher, SubscriberRegistry};
use crate::receipt_store::{ReceiptSource, ReceiptStore};
use crate::receipt_writer::{WRITER_QUEUE_CAPACITY, run_writer};
use crate::state::GatewayState;
use crate::{ChainNode, GatewayConfig, http};

/// Maximum number of queued chain events.
const EVENT_QUEUE_CAPACITY: usize = 16;

/// A gateway cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// A file operation failed.
    #[error("gateway storage failed: {0}")]
    Storage(#[from] StorageError),
    /// The listening socket cannot be opened.
    #[error("cannot listen on gateway.listen_address {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The operating system refused a thread.
    #[error("cannot start a gateway thread: {0}")]
    Thread(io::Error),
    /// A thread ended without a result.
    #[error("the gateway's receipt writer has stopped")]
    Stopped,
}

/// A running gateway. Open it, start the node with [`Gateway::get_event_sender`], then call [`Gateway::serve`].
pub struct Gateway {
    config: GatewayConfig,
    genesis: Arc<Genesis>,
    tips: Arc<ChainTips>,
    subscribers: Arc<SubscriberRegistry>,
    receipts: ReceiptSource,
    events: mpsc::Sender<ChainEvent>,
    is_stopping: Arc<AtomicBool>,
    writer_result: mpsc::Receiver<Result<(), StorageError>>,
    server: Option<ServerRuntime>,
}

/// A runtime that can be dropped inside another one. Dropping it closes all client connections.
struct ServerRuntime(Option<Runtime>);

impl Drop for ServerRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>, GatewayError> {
    std::thread::Builder::new().name(name.into()).spawn(run).map_err(GatewayError::Thread)
}

impl Gateway {
    /// Opens the receipt store under `data_directory` and starts to consume chain events.
    ///
    /// # Errors
    /// Returns [`GatewayError`] if the store is locked or damaged.
    pub fn open(config: GatewayConfig, genesis: Arc<Genesis>, data_directory: &Path) -> Result<Self, GatewayError> {
        let store = ReceiptStore::open(&data_directory.join("receipts"), config.get_retention())?;
        let receipts = store.get_source().clone();
        let tips = Arc::new(ChainTips::new(genesis.build_header()));
        let subscribers = Arc::new(SubscriberRegistry::default());
        let parameters = genesis.parameters;

        let (commands, command_receiver) = std::sync::mpsc::sync_channel(WRITER_QUEUE_CAPACITY);
        let (result_sender, writer_result) = mpsc::channel(1);
        let writer_tips = tips.clone();
        spawn_thread("receipt-writer", move || {
            tilbury_node::lower_thread_priority();
            let _ = result_sender.try_send(run_writer(store, command_receiver, &writer_tips, &parameters));
        })?;

        let (events, event_receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let is_stopping = Arc::new(AtomicBool::new(false));
        let dispatcher =
            Dispatcher::new(parameters, tips.clone(), subscribers.clone(), commands).map_err(GatewayError::Thread)?;
        let stop_flag = is_stopping.clone();
        spawn_thread("gateway-push", move || dispatcher.run(event_receiver, &stop_flag))?;
        Ok(Self { config, genesis, tips, subscribers, receipts, events, is_stopping, writer_result, server: None })
    }

    /// Returns the channel on which the node reports its blocks.
    pub fn get_event_sender(&self) -> mpsc::Sender<ChainEvent> {
        self.events.clone()
    }

    /// Starts to serve clients, and returns the listening address.
    ///
    /// # Errors
    /// Returns [`GatewayError`] if the address is unavailable or the node's block log is unreadable.
    pub fn serve(&mut self, node: Arc<dyn ChainNode>) -> Result<SocketAddr, GatewayError> {
        // The node repeats old blocks while it starts. The reported finalized height must not fall meanwhile.
        let blocks = &node.get_stores().blocks;
        if let Some(proof) = blocks.get_retained_range().map_or(Ok(None), |range| blocks.read_proof(*range.end()))? {
            self.tips.raise_finalized_tip(&Arc::new(Tip::new(Arc::new(proof), 0)));
        }
        let state = Arc::new(GatewayState {
            genesis: self.genesis.clone(),
            chain_id: self.genesis.compute_chain_id(),
            node,
            tips: self.tips.clone(),
            subscribers: self.subscribers.clone(),
            receipts: self.receipts.clone(),
            caches: ProofCaches::new(self.genesis.parameters),
            limits: Limits::new(&self.config).map_err(GatewayError::Thread)?,
        });
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(self.config.get_worker_thread_count())
            .thread_name("gateway-http")
            .enable_all()
            .build()
            .map_err(GatewayError::Thread)?;
        let handle = runtime.handle().clone();
        self.server = Some(ServerRuntime(Some(runtime)));
        let _runtime_context = handle.enter();
        let address = self.config.listen_address;
        http::start_server(address, state).map_err(|error| GatewayError::Listen(address, error))
    }

    /// Resolves when the receipt store has failed. It is safe to cancel.
    pub async fn wait_for_failure(&mut self) -> GatewayError {
        self.writer_result.recv().await.and_then(Result::err).map_or(GatewayError::Stopped, GatewayError::Storage)
    }

    /// Closes all client connections, so that clients fail over without waiting for a timeout.
    pub fn stop_serving(&mut self) {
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
        Ok(self.writer_result.recv().await.unwrap_or(Ok(()))?)
    }
}
