//! The route of the list of terminals, which gateways and edges share.

use std::sync::Arc;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;

use super::api::TERMINALS_PATH;

/// Returns the JSON list of a server's terminals. It may take long.
pub type TerminalExport = Arc<dyn Fn() -> String + Send + Sync>;

/// Returns a router that answers [`TERMINALS_PATH`] with the result of `list_terminals`.
pub fn build_terminals_route<S: Clone + Send + Sync + 'static>(list_terminals: TerminalExport) -> Router<S> {
    let answer_request = async move || match tokio::task::spawn_blocking(move || list_terminals()).await {
        Ok(json) => Ok(([(header::CONTENT_TYPE, "application/json")], json)),
        Err(_) => Err(StatusCode::SERVICE_UNAVAILABLE),
    };
    Router::new().route(TERMINALS_PATH, get(answer_request))
}
