//! The route of the list of terminals, which gateways and edges share.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::http::{HeaderMap, StatusCode, header};
use axum::routing::get;
use tilbury_types::{Domain, Hash, hash_value};

use super::api::TERMINALS_PATH;
use crate::NodeError;

/// Returns the JSON list of a server's terminals. It may take long.
pub type TerminalExport = Arc<dyn Fn() -> String + Send + Sync>;

/// Who may read the list, which names customers and their addresses.
#[derive(Clone, Copy)]
pub enum TerminalAccess {
    /// Every client of a loopback listener.
    Open,
    /// The clients whose bearer token has this hash.
    Token(Hash),
    /// No client.
    Closed,
}

/// The time of a comparison of two hashes reveals nothing about the token.
fn hash_token(token: &str) -> Hash {
    hash_value(Domain::Statement, &token)
}

impl TerminalAccess {
    /// Returns the access of a server on `listen_address` whose token, if any, is in `token_file`.
    ///
    /// # Errors
    /// Returns [`NodeError`] if `token_file` is unreadable or empty.
    pub fn read_config(listen_address: SocketAddr, token_file: Option<&Path>) -> Result<Self, NodeError> {
        let Some(path) = token_file else { return Ok(Self::without_token(listen_address)) };
        match tilbury_keys::read_secret_file(path).map_err(|error| NodeError::from_file(path, error))?.trim() {
            "" => Err(NodeError::from_file(path, "the token is empty")),
            token => Ok(Self::Token(hash_token(token))),
        }
    }

    /// Returns the access of a server on `listen_address` that has no token.
    pub fn without_token(listen_address: SocketAddr) -> Self {
        if listen_address.ip().is_loopback() { Self::Open } else { Self::Closed }
    }

    fn check_request(self, headers: &HeaderMap) -> Result<(), (StatusCode, &'static str)> {
        let token = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        match self {
            Self::Open => Ok(()),
            Self::Token(hash) if token.map(hash_token) == Some(hash) => Ok(()),
            Self::Token(_) => Err((StatusCode::UNAUTHORIZED, "the bearer token is missing or wrong\n")),
            Self::Closed => Err((StatusCode::FORBIDDEN, "this path needs a loopback listener or a token file\n")),
        }
    }
}

/// Returns a router that answers [`TERMINALS_PATH`] with the result of `list_terminals`, if `access` allows it.
pub fn build_terminals_route<S: Clone + Send + Sync + 'static>(
    list_terminals: TerminalExport,
    access: TerminalAccess,
) -> Router<S> {
    let answer_request = async move |headers: HeaderMap| {
        access.check_request(&headers)?;
        match tokio::task::spawn_blocking(move || list_terminals()).await {
            Ok(json) => Ok(([(header::CONTENT_TYPE, "application/json")], json)),
            Err(_) => Err((StatusCode::SERVICE_UNAVAILABLE, "the server is stopping\n")),
        }
    };
    Router::new().route(TERMINALS_PATH, get(answer_request))
}
