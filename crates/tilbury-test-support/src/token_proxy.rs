//! A proxy that makes an open gateway behave as a restricted one.

use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::Redirect;

/// Serves `router` on a thread of its own, so that it answers while the test's thread blocks. Returns its URL.
pub fn start_server(router: axum::Router) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    listener.set_nonblocking(true).unwrap();
    let serve_requests = async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await };
    std::thread::spawn(|| tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve_requests));
    url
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
