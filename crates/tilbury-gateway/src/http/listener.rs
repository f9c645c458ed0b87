//! The accept loop.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures_util::FutureExt;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use tilbury_network::socket::{create_socket, has_spare_descriptors};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tower::ServiceExt;

use super::admission::Client;
use super::connection::{IdleConnections, IdleTracker};
use super::router::build_router;
use crate::background_runtime::BackgroundRuntime;
use crate::config::ServerConfig;
use crate::failure::{Failure, Result};
use crate::service::ApiService;
use crate::tls::{TlsAcceptor, accept_stream};
use crate::watched_files::WatchedFiles;

/// Number of connections that wait for `accept`. The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
/// Maximum time for which a connection may be idle, or take to send a request's headers.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// Maximum size of a request's headers, and of each of a connection's two buffers.
const MAX_HTTP_BUFFER_SIZE: usize = 16 << 10;
/// Maximum number of connections above the limit that are kept open to be told so, and for how long.
const MAX_REFUSAL_COUNT: usize = 64;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

type Tls = Option<Arc<WatchedFiles<TlsAcceptor>>>;

/// Starts to serve `service` on `runtime`, and returns the bound address.
pub(crate) fn start_server(
    runtime: &BackgroundRuntime,
    config: &ServerConfig,
    service: ApiService,
) -> io::Result<SocketAddr> {
    let _runtime_context = runtime.get_handle().enter();
    let (address, service) = (config.listen_address, Arc::new(service));
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    #[cfg(target_os = "linux")]
    {
        // Accepted sockets inherit both. They bound the kernel memory and the lifetime of a client that does not read.
        let options = socket2::SockRef::from(&socket);
        options.set_tcp_notsent_lowat(64 << 10)?;
        options.set_tcp_user_timeout(Some(Duration::from_secs(30)))?;
        tilbury_network::socket::lower_retransmission_timeout(&socket);
    }
    socket.bind(address)?;
    let listener = socket.listen(LISTEN_BACKLOG)?;
    let bound_address = listener.local_addr()?;
    tokio::spawn(run_maintenance(service.clone()));
    tokio::spawn(watch_files(config.tls.clone()));
    tokio::spawn(watch_files(config.tokens.as_ref().and_then(|tokens| tokens.revoked_ids.clone())));
    if let Some(tokens) = config.tokens.clone() {
        let tips = service.tips.clone();
        tokio::spawn(async move { tokens.signers.follow_blocks(&tips).await });
    }
    let router = build_router(service.clone(), config.failure_domain.as_ref());
    tokio::spawn(accept_connections(listener, config.tls.clone(), service, router));
    Ok(bound_address)
}

async fn run_maintenance(service: Arc<ApiService>) {
    loop {
        service.limits.prune_request_rates();
        service.signature_screen.prune_clients();
        crate::telemetry::sample_gauges(&service);
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
    }
}

async fn watch_files<T: Send + Sync + 'static>(files: Option<Arc<WatchedFiles<T>>>) {
    while let Some(files) = files.clone() {
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        let _ = tokio::task::spawn_blocking(move || files.reload_files()).await;
    }
}

async fn accept_connections(listener: TcpListener, tls: Tls, service: Arc<ApiService>, router: Router) {
    let refusal_permits = Arc::new(Semaphore::new(MAX_REFUSAL_COUNT));
    let idle_connections = Arc::new(IdleConnections::default());
    for number in 0.. {
        let (stream, peer_address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        if !has_spare_descriptors(&stream) {
            idle_connections.close_oldest();
            continue;
        }
        match reserve_connection(&service, &idle_connections).await {
            Ok(permit) => {
                let client = Client::new(peer_address.ip(), permit);
                let tracker = Arc::new(IdleTracker::new(idle_connections.clone(), number));
                tokio::spawn(serve_connection(stream, tls.clone(), client, tracker, router.clone()));
            }
            Err(failure) => {
                let (permit, tls) = (refusal_permits.clone().acquire_owned().await, tls.clone());
                tokio::spawn(async move {
                    let _ = tokio::time::timeout(REFUSAL_TIMEOUT, refuse_connection(stream, tls, failure)).await;
                    drop(permit);
                });
            }
        }
    }
}

/// At the limit, a new connection replaces the one that has been idle longest, so leaked ones exclude no client.
async fn reserve_connection(service: &ApiService, idle_connections: &IdleConnections) -> Result<OwnedSemaphorePermit> {
    match service.limits.connections.reserve(1) {
        Err(failure) if idle_connections.close_oldest() => {
            tokio::time::timeout(REFUSAL_TIMEOUT, service.limits.connections.wait_for_unit()).await.map_err(|_| failure)
        }
        result => result,
    }
}

async fn serve_connection(socket: TcpStream, tls: Tls, client: Client, tracker: Arc<IdleTracker>, router: Router) {
    let close_request = tracker.close_request.clone();
    let stream = tokio::select! {
        result = accept_stream(tls.as_deref(), socket) => match result {
            Ok(stream) => stream,
            Err(error) => return tracing::debug!(%error, "client handshake failed"),
        },
        () = close_request.notified() => return,
    };
    let service = hyper::service::service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(client.clone());
        request.extensions_mut().insert(tracker.clone());
        tracker.set_idle(false);
        let tracker = tracker.clone();
        router.clone().oneshot(request).inspect(move |_| tracker.set_idle(true))
    });
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HTTP_BUFFER_SIZE)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    tokio::select! {
        result = served => if let Err(error) = result {
            tracing::debug!(%error, "client connection failed");
        },
        () = close_request.notified() => {}
    }
}

/// Answers the first request with `failure`, and reads until the client closes, so that no reset discards the answer.
async fn refuse_connection(socket: TcpStream, tls: Tls, failure: Failure) -> io::Result<u64> {
    let body = serde_json::to_string(&failure.record_refusal())?;
    let response = format!(
        "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-type: application/json\r\n\
         cache-control: no-store\r\naccess-control-allow-origin: *\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut stream = accept_stream(tls.as_deref(), socket).await?;
    stream.read_u8().await?;
    stream.write_all(response.as_bytes()).await?;
    stream.flush().await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
}
