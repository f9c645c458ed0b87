//! The certificate and the tokens of a cluster with `--restricted`.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tilbury_api::{AccessGrant, AccessToken};
use tilbury_client::GatewayPool;
use tilbury_types::{Address, ChainId, Ed25519SecretKey};

use super::{ClusterPlan, LOCAL_HOST, NodePlan};

/// The secrets of the gateways' operator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AccessPlan {
    chain_id: ChainId,
    operator_seed: [u8; 32],
    pub(crate) certificate_der: Vec<u8>,
    pub(crate) certificate_pem: String,
    pub(crate) key_pem: String,
}

/// The holder of a token.
#[derive(Clone, Copy)]
pub(crate) enum Customer {
    /// It reads everything.
    Peer,
    /// The payers of the region with this index, whose transfers count towards one quota.
    Payers(usize),
    /// It reads only this account.
    Merchant(Address),
    /// The user of `devnet up`, who reads everything and pays.
    Developer,
}

impl AccessPlan {
    pub(super) fn generate(chain_id: ChainId, nodes: &[NodePlan]) -> Result<Self> {
        // A consumer with injected delays connects to a proxy on its own machine.
        let hosts = BTreeSet::from_iter(nodes.iter().map(|node| node.host.clone()).chain([LOCAL_HOST.into()]));
        let identity = rcgen::generate_simple_self_signed(Vec::from_iter(hosts))?;
        Ok(Self {
            chain_id,
            operator_seed: rand::random(),
            certificate_der: identity.cert.der().to_vec(),
            certificate_pem: identity.cert.pem(),
            key_pem: identity.signing_key.serialize_pem(),
        })
    }

    pub(crate) fn derive_operator_key(&self) -> Ed25519SecretKey {
        Ed25519SecretKey::from_seed(self.operator_seed)
    }

    fn issue_token(&self, holder: Customer) -> AccessToken {
        let (customer, transfers_per_second, accounts) = match holder {
            Customer::Peer => ("peer".into(), 0, BTreeSet::new()),
            Customer::Payers(region_index) => (format!("payers-{region_index}"), u32::MAX, BTreeSet::new()),
            Customer::Merchant(address) => (address.to_string(), 0, [address].into()),
            Customer::Developer => ("developer".into(), u32::MAX, BTreeSet::new()),
        };
        let is_peer = matches!(holder, Customer::Peer | Customer::Developer);
        let (chain_id, key) = (self.chain_id, self.derive_operator_key());
        let grant = AccessGrant { chain_id, customer, expires_ms: u64::MAX, transfers_per_second, is_peer, accounts };
        let Ok(token) = AccessToken::sign(grant, key.get_address(), |message| Ok::<_, Infallible>(key.sign(message)));
        token
    }
}

impl ClusterPlan {
    /// Returns the function that converts a server's `http` URL to the one that `customer` uses.
    pub(crate) fn create_url_authorizer(&self, customer: Customer) -> impl Fn(String) -> String + use<> {
        let prefix = self.access.as_ref().map(|access| format!("https://token:{}@", access.issue_token(customer)));
        move |url| prefix.as_ref().map(|prefix| url.replacen("http://", prefix, 1)).unwrap_or(url)
    }

    /// Returns the pool of `customer` for `servers`, each with its `http` URL and the delay of its link.
    pub(crate) fn build_pool(
        &self,
        customer: Customer,
        servers: impl Iterator<Item = (String, Duration)>,
    ) -> Result<GatewayPool> {
        let authorize_url = self.create_url_authorizer(customer);
        let certificates = self.access.iter().map(|access| access.certificate_der.clone().into()).collect();
        Ok(GatewayPool::with_delays_and_root_certificates(
            servers.map(|(url, delay)| (authorize_url(url), delay)),
            certificates,
        )?)
    }

    /// Returns a peer's pool of all gateways, without delays.
    pub(crate) fn build_peer_pool(&self) -> Result<GatewayPool> {
        self.build_pool(
            Customer::Peer,
            self.get_gateways().iter().map(|gateway| (gateway.get_api_url(), Duration::ZERO)),
        )
    }
}
