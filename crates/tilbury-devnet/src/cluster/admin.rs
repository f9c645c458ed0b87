//! Requests to the admin API of nodes.

use std::time::Duration;

use anyhow::Result;
use serde::de::DeserializeOwned;
use tilbury_ledger::StakingView;

use tilbury_node::{NodeStatus, STAKING_PATH, STATUS_PATH, TEST_CONDITIONS_PATH, TestConditions};

use crate::plan::{ClusterPlan, NodePlan};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// An HTTP client that ignores proxy settings, because nodes are always reached directly.
pub(crate) fn build_http_client(timeout: Duration) -> reqwest::Client {
    build_https_client(timeout, Vec::new())
}

/// As [`build_http_client`], and trusts the certificate of the gateways of `plan`.
pub(crate) fn build_cluster_client(plan: &ClusterPlan, timeout: Duration) -> Result<reqwest::Client> {
    let certificates = plan.access.iter().map(|access| reqwest::Certificate::from_der(&access.certificate_der));
    Ok(build_https_client(timeout, certificates.collect::<Result<_, _>>()?))
}

fn build_https_client(timeout: Duration, root_certificates: Vec<reqwest::Certificate>) -> reqwest::Client {
    let builder = reqwest::Client::builder().no_proxy().tls_certs_only(root_certificates).timeout(timeout);
    builder.build().expect("the root certificates are valid")
}

#[derive(Clone)]
pub(crate) struct AdminClient(reqwest::Client);

impl Default for AdminClient {
    fn default() -> Self {
        Self(build_http_client(REQUEST_TIMEOUT))
    }
}

impl AdminClient {
    async fn fetch_json<T: DeserializeOwned>(&self, node: &NodePlan, path: &str) -> Option<T> {
        self.0.get(node.get_admin_url() + path).send().await.ok()?.json().await.ok()
    }

    /// Returns the status of `node`, or `None` if it does not answer.
    pub(crate) async fn fetch_status(&self, node: &NodePlan) -> Option<NodeStatus> {
        self.fetch_json(node, STATUS_PATH).await
    }

    /// Returns the result of [`AdminClient::fetch_status`] for each of `nodes`.
    pub(crate) async fn fetch_statuses(&self, nodes: impl IntoIterator<Item = &NodePlan>) -> Vec<Option<NodeStatus>> {
        let requests: Vec<_> = nodes.into_iter().map(|node| self.fetch_status(node)).collect();
        futures_util::future::join_all(requests).await
    }

    /// Returns the staking state on `node`, or `None` if it does not answer.
    pub(crate) async fn fetch_staking_view(&self, node: &NodePlan) -> Option<StakingView> {
        self.fetch_json(node, STAKING_PATH).await
    }

    pub(crate) async fn put_conditions(&self, node: &NodePlan, conditions: &TestConditions) -> Result<()> {
        self.0.put(node.get_admin_url() + TEST_CONDITIONS_PATH).json(conditions).send().await?.error_for_status()?;
        Ok(())
    }
}
