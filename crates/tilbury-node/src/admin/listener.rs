//! The accept loop of the admin server, with its limits.

use std::collections::VecDeque;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

/// Maximum number of connections. A further one closes the oldest, so leaked connections lock no client out.
const MAX_CONNECTION_COUNT: usize = 64;
/// Maximum time for which a connection may be idle, or take to send a request's headers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Serves `router` on `listener`. Dropping the future closes every connection.
pub(crate) async fn serve_connections(listener: TcpListener, router: Router) {
    let mut connections = VecDeque::<AbortOnDropHandle<_>>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        connections.retain(|connection| !connection.is_finished());
        if connections.len() == MAX_CONNECTION_COUNT
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
            // The descriptor is free only once the task has ended.
            let _ = oldest.await;
        }
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
        let connection = builder.serve_connection(TokioIo::new(socket), TowerToHyperService::new(router.clone()));
        connections.push_back(AbortOnDropHandle::new(tokio::spawn(connection)));
    }
}
