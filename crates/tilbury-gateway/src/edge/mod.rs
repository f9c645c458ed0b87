//! The edge: the API of a gateway, without a node or a disk.
//!
//! It downloads every block's receipts while the block waits for its certificate, and passes both to the same
//! [`Dispatcher`] as a gateway does. So its gateways hold nothing per terminal, and either can fail without a
//! resubscription. Everything older than its last eight blocks is a request to them.

mod backend;
mod backlog;
mod batcher;
mod block_downloads;
mod checkpoints;
mod config;
mod deliveries;
mod denials;
mod expected_proofs;
mod follower;
mod forwarding;
mod gateway_link;
mod lookups;
mod positions;
mod proofs;
mod retention;
mod submissions;
mod upstream;
mod verifier;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tilbury_client::GatewayConfigError;
use tilbury_light::VerifyError;
use tilbury_node::{METRICS_PATH, METRICS_RECORDER, build_terminals_route};
use tilbury_types::{Genesis, GenesisError};
use tokio::task::JoinSet;

use self::backend::EdgeBackend;
pub use self::config::EdgeConfig;
use self::follower::ChainFollower;
use self::proofs::UpstreamProofs;
use self::upstream::{UPSTREAM_SOCKET_COUNT, Upstream};
use self::verifier::ProofVerifier;
use crate::background_runtime::BackgroundRuntime;
use crate::chain_tips::ChainTips;
use crate::limits::Limits;
use crate::push::{Dispatcher, SubscriberRegistry};
use crate::service::ApiService;
use crate::signature_screen::SignatureScreen;
use crate::terminal_list::TerminalList;

/// One thread can verify a certificate while the other receives the next block.
const FEED_THREAD_COUNT: usize = 2;
const METRICS_UPKEEP_INTERVAL: Duration = Duration::from_secs(10);

/// An edge cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum EdgeError {
    /// The list of gateways is empty, or has an unusable URL.
    #[error("invalid `gateways`: {0}")]
    Gateways(GatewayConfigError),
    /// The genesis document is unusable.
    #[error("invalid genesis document: {0}")]
    Genesis(GenesisError),
    /// The settings of the API server are unusable.
    #[error(transparent)]
    Server(#[from] crate::ServerConfigError),
    /// A listening socket cannot be opened.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The operating system refused a thread, or one has ended.
    #[error("an edge thread failed: {0}")]
    Thread(io::Error),
    /// The gateways have proven contradicting blocks.
    #[error("the gateways are on different forks: {0}")]
    Fork(VerifyError),
}

/// A running edge. Dropping it closes all its connections.
pub struct Edge {
    address: SocketAddr,
    feeds: JoinSet<VerifyError>,
    _runtimes: [BackgroundRuntime; 2],
}

impl Edge {
    /// Starts to follow the gateways of `config`, and to serve clients. It is ready once a gateway has proven its tip.
    ///
    /// # Errors
    /// Returns [`EdgeError`] if `config` or `genesis` is invalid, or an address is unavailable.
    pub fn start(config: &EdgeConfig, genesis: Arc<Genesis>) -> Result<Self, EdgeError> {
        let server_config = config.load_server_config()?;
        // Certificates have their own threads, so that they never queue behind reconnecting clients.
        let feed_runtime = BackgroundRuntime::start("edge-feed", FEED_THREAD_COUNT).map_err(EdgeError::Thread)?;
        let runtime = BackgroundRuntime::start("edge-http", server_config.get_worker_thread_count())
            .map_err(EdgeError::Thread)?;
        let runtime_context = runtime.get_handle().enter();
        let (terminals, tokens) = (Arc::<TerminalList>::default(), server_config.tokens.clone());
        if let Some(address) = config.metrics_address {
            serve_metrics(address, terminals.clone()).map_err(|error| EdgeError::Listen(address, error))?;
        }
        let (tips, subscribers) = (
            Arc::new(ChainTips::new(genesis.build_header())),
            SubscriberRegistry::new(config.max_buffered_bytes.get()),
        );
        let upstream = Arc::new(Upstream::new(config, tips.clone()).map_err(EdgeError::Gateways)?);
        let proofs = Arc::new(UpstreamProofs::start(ProofVerifier::new(upstream.clone(), &genesis).into()));
        let dispatcher =
            Dispatcher::new(genesis.parameters, tips.clone(), subscribers.clone()).map_err(EdgeError::Thread)?;
        let follower =
            ChainFollower::new(&genesis, config.checkpoint_operator, upstream.clone(), proofs.clone(), dispatcher)
                .map_err(EdgeError::Genesis)?;
        let (follower, mut feeds) = (Arc::new(follower), JoinSet::new());
        for gateway_index in 0..config.gateways.len() {
            feeds.spawn_on(follower.clone().follow_gateway(gateway_index), feed_runtime.get_handle());
        }
        let (chain_id, limits) =
            (genesis.compute_chain_id(), Arc::new(Limits::new(&server_config, UPSTREAM_SOCKET_COUNT)));
        let backend = Arc::new(EdgeBackend::start(&genesis, upstream, proofs, limits.clone()));
        let signature_screen = SignatureScreen::start().map_err(EdgeError::Thread)?;
        let service =
            ApiService { genesis, chain_id, tips, subscribers, limits, signature_screen, terminals, tokens, backend };
        let address = crate::http::start_server(&runtime, &server_config, service)
            .map_err(|error| EdgeError::Listen(config.listen_address, error))?;
        drop(runtime_context);
        Ok(Self { address, feeds, _runtimes: [runtime, feed_runtime] })
    }

    /// Returns the address at which it serves clients.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Resolves when the edge cannot follow the chain any more. It is safe to cancel.
    pub async fn wait_for_failure(&mut self) -> EdgeError {
        match self.feeds.join_next().await {
            Some(result) => result.map_or_else(|error| EdgeError::Thread(error.into()), EdgeError::Fork),
            None => std::future::pending().await,
        }
    }
}

fn serve_metrics(address: SocketAddr, terminals: Arc<TerminalList>) -> io::Result<()> {
    let listener = std::net::TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    let recorder = &*METRICS_RECORDER;
    crate::telemetry::describe_metrics();
    let router = build_terminals_route(
        Arc::new(move || terminals.render_json()),
        tilbury_node::TerminalAccess::without_token(address),
    )
    .route(METRICS_PATH, axum::routing::get(async || recorder.render()));
    tokio::spawn(axum::serve(tokio::net::TcpListener::from_std(listener)?, router).into_future());
    tokio::spawn(async {
        loop {
            tokio::time::sleep(METRICS_UPKEEP_INTERVAL).await;
            recorder.run_upkeep();
        }
    });
    Ok(())
}
