//! Who a client is, and whether it may proceed. Every request and every WebSocket message passes through here.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Extension, MatchedPath, Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use tilbury_client::get_unix_time_ms;
use tilbury_types::state::StatePath;
use tilbury_types::{Address, Lane};
use tokio::sync::OwnedSemaphorePermit;

use super::response::{buffer_response, forbid_shared_caching};
use crate::access::VerifiedGrant;
use crate::failure::Result;
use crate::limits::RateKey;
use crate::read_queue::Flow;
use crate::service::{ApiService, SharedService};
use crate::signature_screen::SignatureCredit;
use crate::terminal_list::{Contact, SharedContact};

/// The client of one connection, which counts against the connection limit while any clone exists.
#[derive(Clone)]
pub(crate) struct Client {
    address: IpAddr,
    /// The token of its request. Only the handlers of an open server see none.
    grant: Option<Arc<VerifiedGrant>>,
    /// That of `grant` at the authorization of its request.
    exclusion_count: u32,
    /// The entry of the lane that it subscribes to.
    contact: Option<SharedContact>,
    pub(super) credit: Arc<SignatureCredit>,
    _permit: Arc<OwnedSemaphorePermit>,
}

impl Client {
    pub(super) fn new(address: IpAddr, permit: OwnedSemaphorePermit) -> Self {
        Self {
            address,
            grant: None,
            exclusion_count: 0,
            contact: None,
            credit: Arc::default(),
            _permit: Arc::new(permit),
        }
    }

    /// Lists the client as a terminal of this lane until it is dropped.
    pub(super) fn register_terminal(&mut self, service: &ApiService, address: Address, lane: Lane) {
        self.contact = Some(service.terminals.register_subscription(address, lane, self.build_contact()));
    }

    fn build_contact(&self) -> Contact {
        let customer = self.get_grant().map(|grant| grant.customer[..].into());
        Contact { last_contact_ms: get_unix_time_ms(), ip_address: self.address, customer }
    }

    pub(super) fn get_grant(&self) -> Option<&VerifiedGrant> {
        self.grant.as_deref()
    }

    /// Fails once the client's token has expired or is revoked.
    pub(crate) fn check_token(&self, service: &ApiService) -> Result<()> {
        service.tokens.as_ref().zip(self.get_grant()).map_or(Ok(()), |(tokens, grant)| tokens.check_validity(grant))
    }

    /// Applies the changes of signers to the client's token. Returns whether it has lost an account since the previous call.
    pub(crate) async fn update_consent(&mut self, service: &ApiService) -> Result<bool> {
        let Some((tokens, grant)) = service.tokens.as_ref().zip(self.grant.as_deref()) else { return Ok(false) };
        if tokens.signers.is_outdated(grant) {
            Box::pin(tokens.signers.update_consent(grant, &*service.backend)).await?;
        }
        Ok(std::mem::replace(&mut self.exclusion_count, grant.get_exclusion_count()) != self.exclusion_count)
    }

    /// Checks that the client may read `paths`, which prove `addresses`.
    pub(crate) fn check_paths(&self, addresses: &[Address], paths: &[StatePath]) -> Result<()> {
        let Some(grant) = self.get_grant() else { return Ok(()) };
        addresses.iter().zip(paths).try_for_each(|(address, path)| grant.check_path(address, path))
    }

    /// Checks that the client may read each of `addresses`.
    pub(crate) fn check_accounts(&self, addresses: impl IntoIterator<Item = Address>) -> Result<()> {
        self.get_grant()
            .map_or(Ok(()), |grant| addresses.into_iter().try_for_each(|address| grant.check_account(address)))
    }

    /// Counts one request or WebSocket message against the client's rate. Customers can share a proxy's address.
    pub(crate) fn admit_message(&self, service: &ApiService) -> Result<()> {
        self.check_token(service)?;
        self.contact.iter().for_each(|entry| *entry.lock() = self.build_contact());
        // An edge sends the requests of all its customers, each of which it has limited.
        if self.get_grant().is_some_and(VerifiedGrant::is_peer) {
            return Ok(());
        }
        service.limits.check_request_rate(&self.get_rate_key())
    }

    pub(super) fn get_rate_key(&self) -> RateKey {
        self.get_grant().map_or(RateKey::Address(self.address), |grant| RateKey::Customer(grant.customer.clone()))
    }
}

/// Checks the client's token and rate, measures the request, and counts a large response against the shared limit.
pub(super) async fn admit_request(
    State(service): SharedService,
    Extension(mut client): Extension<Client>,
    path: Option<MatchedPath>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    if let Some(tokens) = &service.tokens {
        client.grant = Some(tokens.verify_header(request.headers().get(header::AUTHORIZATION), service.chain_id)?);
        request.extensions_mut().insert(client.clone());
    }
    client.admit_message(&service)?;
    let start_time = Instant::now();
    let mut response = Flow::new(client.get_rate_key(), 1).charge_reads(next.run(request)).await;
    if service.tokens.is_some() {
        forbid_shared_caching(&mut response);
    }
    if let Some(path) = path {
        metrics::histogram!("tilbury_gateway_request_seconds", "path" => path.as_str().to_owned())
            .record(start_time.elapsed());
    }
    buffer_response(response, &service.limits.read_buffers).await
}
