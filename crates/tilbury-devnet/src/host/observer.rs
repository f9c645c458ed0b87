//! A client that verifies the set of every term, and copies the finalized blocks into the history.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tilbury_api::{Status, paths};
use tilbury_light::LightClient;
use tilbury_types::{Height, Proof, Seat, decode};

use crate::clock::get_time_ms;
use crate::cluster::build_cluster_client;
use crate::history::{HistoryRecord, HistoryWriter};
use crate::plan::{ClusterPlan, Customer, NodePlan};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct ChainObserver {
    plan: Arc<ClusterPlan>,
    http_client: reqwest::Client,
    light_client: LightClient,
    history: HistoryWriter,
    /// The set of each term, from term 0.
    pub(super) validator_sets: Vec<Vec<Seat>>,
    /// The highest block in the history.
    pub(super) recorded_height: Height,
}

impl ChainObserver {
    pub(super) fn new(plan: Arc<ClusterPlan>, history: HistoryWriter) -> Result<Self> {
        Ok(Self {
            http_client: build_cluster_client(&plan, REQUEST_TIMEOUT)?,
            light_client: LightClient::from_genesis(&plan.genesis)?,
            validator_sets: vec![plan.genesis.build_validator_set()?.get_seats().to_vec()],
            recorded_height: history.get_initial_height(),
            history,
            plan,
        })
    }

    /// Polls the gateways in turn. It never returns, and cancelling it loses nothing.
    pub(super) async fn follow_chain(&mut self) {
        for gateway in self.plan.clone().get_gateways().iter().cycle() {
            tokio::time::sleep(POLL_INTERVAL).await;
            // After a failure, the next gateway continues from the same state.
            self.catch_up_with(gateway).await.ok();
        }
    }

    /// Catches up with every gateway that answers, and ends the history with a proof of its last block.
    pub(super) async fn finish_observation(&mut self) -> Result<()> {
        for gateway in self.plan.clone().get_gateways() {
            if self.catch_up_with(gateway).await.is_ok() && self.history.is_enabled() {
                let path = format!("{}?height={}", paths::FINALITY_PROOF, self.recorded_height);
                if let Ok(proof) = self.fetch_bytes(gateway, &path).await {
                    self.history.append_record(&HistoryRecord::Proof { proof: &proof });
                }
            }
        }
        self.history.flush_records()
    }

    async fn fetch_bytes(&self, gateway: &NodePlan, path: &str) -> Result<Vec<u8>> {
        let url = self.plan.create_url_authorizer(Customer::Peer)(gateway.get_api_url() + path);
        Ok(self.http_client.get(url).send().await?.error_for_status()?.bytes().await?.into())
    }

    async fn catch_up_with(&mut self, gateway: &NodePlan) -> Result<()> {
        let status: Status = serde_json::from_slice(&self.fetch_bytes(gateway, paths::STATUS).await?)?;
        // A missing handoff proof must not delay the blocks, which the gateway prunes.
        let handoff_result = self.fetch_handoffs(gateway, status.finalized_height).await;
        while self.history.is_enabled() && self.recorded_height < status.finalized_height {
            let path = paths::fill_path(paths::BLOCK_CONTENTS, self.recorded_height.next());
            let contents = self.fetch_bytes(gateway, &path).await?;
            self.history.append_record(&HistoryRecord::Block { contents: &contents });
            self.recorded_height = self.recorded_height.next();
        }
        handoff_result
    }

    async fn fetch_handoffs(&mut self, gateway: &NodePlan, finalized_height: Height) -> Result<()> {
        while self.light_client.get_known_term() < self.plan.genesis.parameters.get_elected_term(finalized_height) {
            let term = self.light_client.get_known_term().next();
            let proof = self.fetch_bytes(gateway, &paths::fill_path(paths::HANDOFF_PROOF, term)).await?;
            self.light_client.verify_proof(&decode::<Proof>(&proof)?, get_time_ms())?;
            let set = self.light_client.get_validator_set(term);
            let set = set.ok_or_else(|| anyhow::anyhow!("the proof is not the handoff of term {term}"))?;
            self.validator_sets.push(set.get_seats().to_vec());
            self.history.append_record(&HistoryRecord::Proof { proof: &proof });
        }
        Ok(())
    }
}
