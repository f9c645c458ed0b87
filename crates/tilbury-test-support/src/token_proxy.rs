//! A proxy that makes an open gateway behave as a restricted one.

use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::Redirect;

use crate::network::Server;

/// Serves `router` until the test's process or its paused runtime ends. Returns its URL.
pub fn start_server(router: axum::Router) -> String {
    Box::leak(Box::new(Server::start(router))).get_url()
}

/// Returns the URL, with a token, of a proxy that refuses requests without credentials, and redirects others to `gateway_url`.
pub fn start_token_proxy(gateway_url: String) -> String {
    let redirect_request = async move |headers: HeaderMap, uri: Uri| match headers.contains_key(header::AUTHORIZATION) {
        true => Ok(Redirect::temporary(&format!("{gateway_url}{uri}"))),
        false => Err(StatusCode::UNAUTHORIZED),
    };
    add_token(&start_server(axum::Router::new().fallback(redirect_request)))
}

/// Returns `url` with a token as its password.
pub fn add_token(url: &str) -> String {
    url.replace("://", "://:token@")
}
