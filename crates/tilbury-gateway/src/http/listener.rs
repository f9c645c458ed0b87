//! The accept loop.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tower::ServiceExt;

use super::{Connection, build_router};
use crate::failure::Failure;
use crate::state::GatewayState;

/// Number of connections that wait for `accept`. The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
/// Maximum time for which a connection may be idle, or take to send a request's headers.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// Maximum size of a request's headers, and of a connection's read buffer.
const MAX_HTTP_BUFFER_SIZE: usize = 64 << 10;
/// Maximum number of connections above the limit that are kept open to be told so, and for how long.
const MAX_REFUSAL_COUNT: usize = 64;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// Starts to serve `state` at `address` on the current runtime, and returns the bound address.
pub(crate) fn start_server(address: SocketAddr, state: Arc<GatewayState>) -> io::Result<SocketAddr> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    #[cfg(target_os = "linux")]
    {
        // Accepted sockets inherit both. They bound the kernel memory and the lifetime of a client that does not read.
        let options = socket2::SockRef::from(&socket);
        options.set_tcp_notsent_lowat(256 << 10)?;
        options.set_tcp_user_timeout(Some(Duration::from_secs(30)))?;
    }
    socket.bind(address)?;
    let listener = socket.listen(LISTEN_BACKLOG)?;
    let bound_address = listener.local_addr()?;
    tokio::spawn(run_maintenance(state.clone()));
    tokio::spawn(accept_connections(listener, state));
    Ok(bound_address)
}

async fn run_maintenance(state: Arc<GatewayState>) {
    let limits = &state.limits;
    loop {
        limits.prune_request_rates();
        metrics::gauge!("tilbury_gateway_connections").set(limits.connections.get_used_count() as f64);
        metrics::gauge!("tilbury_gateway_subscriptions").set(limits.subscriptions.get_used_count() as f64);
        let buffered_size = limits.request_buffers.get_used_size() + limits.read_buffers.get_used_size();
        metrics::gauge!("tilbury_gateway_buffered_bytes").set(buffered_size as f64);
        metrics::gauge!("tilbury_gateway_first_receipt_height").set(state.receipts.get_first_height().0 as f64);
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
    }
}

async fn accept_connections(listener: TcpListener, state: Arc<GatewayState>) {
    let router = build_router(state.clone());
    let refusal_permits = Arc::new(Semaphore::new(MAX_REFUSAL_COUNT));
    loop {
        let (stream, peer_address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        match state.limits.connections.reserve(1) {
            Ok(permit) => {
                let connection = Connection { client_address: peer_address.ip(), _permit: Arc::new(permit) };
                tokio::spawn(serve_connection(stream, connection, router.clone()));
            }
            Err(failure) => {
                let permit = refusal_permits.clone().acquire_owned().await;
                tokio::spawn(async move {
                    let _ = tokio::time::timeout(REFUSAL_TIMEOUT, refuse_connection(stream, failure)).await;
                    drop(permit);
                });
            }
        }
    }
}

async fn serve_connection(stream: TcpStream, connection: Connection, router: Router) {
    if stream.set_nodelay(true).is_err() {
        return;
    }
    let service = hyper::service::service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(connection.clone());
        router.clone().oneshot(request)
    });
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HTTP_BUFFER_SIZE)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    if let Err(error) = served.await {
        tracing::debug!(%error, "client connection failed");
    }
}

/// Answers the first request with `failure`, and reads until the client closes, so that no reset discards the answer.
async fn refuse_connection(mut stream: TcpStream, failure: Failure) -> io::Result<u64> {
    let body = serde_json::to_string(&failure.record_refusal())?;
    let response = format!(
        "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-type: application/json\r\n\
         content-length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.read_u8().await?;
    stream.write_all(response.as_bytes()).await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
}
