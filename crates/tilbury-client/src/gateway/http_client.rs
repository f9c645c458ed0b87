//! The one builder of HTTP clients: for gateways, webhooks and EVM nodes, whose URLs can all hold credentials.

use reqwest::{Client, ClientBuilder, Url, redirect};

use super::{ProbingResolver, tls};

/// Returns the builder of a client for `url`, whose responses the caller trusts and whose requests are confidential.
///
/// The client follows no redirect, and sends no `Referer`. It uses the environment's proxy only for an `https` URL,
/// so a proxy can neither read a request nor answer it. It has no timeout.
pub fn create_http_client_builder(url: &Url) -> ClientBuilder {
    create_builder(url, tls::build_system_config(), url.scheme() == "https")
}

/// As [`create_http_client_builder`]. With `allows_proxy`, the environment's proxy applies to `http` too.
pub(super) fn create_builder(url: &Url, tls_config: rustls::ClientConfig, allows_proxy: bool) -> ClientBuilder {
    let builder = (Client::builder().tls_backend_preconfigured(tls_config).http1_only())
        .referer(false)
        .redirect(redirect::Policy::none())
        .dns_resolver(ProbingResolver::new(url))
        .user_agent(concat!("tilbury/", env!("CARGO_PKG_VERSION")));
    if allows_proxy { builder } else { builder.no_proxy() }
}
