//! The chain as a pool of untrusted gateways proves it.

use std::time::Duration;

use futures_util::future::join_all;
use tilbury_api::{ControlsView, ReceiptStream, paths};
use tilbury_light::LightClient;
use tilbury_types::{
    Address, GovernanceState, Hash, Height, HoldId, KeyId, PROTOCOL_VERSION_2, TransactionBody, TransactionId,
};
use tokio::task::JoinHandle;

use super::chain::{Audit, Chain, FinalReceipt, ReceiptPage, Submission, Update};
use super::clock::ClockReading;
use super::config::PayerConfig;
use super::key_search::{choose_scope, is_key_claimed};
use super::settlement::{Settlement, get_first_receipt, iterate_receipts, to_audit};
use tilbury_client::internal::{check_age, format_receipts_path};
use tilbury_client::{
    ClientError, GatewayPool, HoldState, QueryClient, ReceiptsResult, Search, SearchScope, get_unix_time_ms,
    limit_response_time,
};

pub(super) struct GatewayChain {
    pool: GatewayPool,
    sender: Address,
    config: PayerConfig,
    client: QueryClient,
    /// While it exists, it has the newest trusted state.
    settlement: Option<Settlement>,
    /// A sequence number, and the request that yields whether a gateway claims to have no final receipt from it on.
    prefetch: Option<(u64, JoinHandle<bool>)>,
}

impl GatewayChain {
    pub(super) fn new(pool: GatewayPool, light_client: LightClient, sender: Address, config: PayerConfig) -> Self {
        let client = QueryClient::new(pool.clone(), light_client, config.query);
        Self { pool, sender, config, client, settlement: None, prefetch: None }
    }

    pub(super) fn get_light_client(&self) -> &LightClient {
        self.settlement.as_ref().map_or_else(|| self.client.get_light_client(), Settlement::get_light_client)
    }

    /// Stops sending transactions, and returns the client with the newest trusted state.
    pub(super) fn end_settlement(&mut self) -> &mut QueryClient {
        if let Some(settlement) = self.settlement.take() {
            self.client = QueryClient::new(self.pool.clone(), settlement.get_light_client().clone(), self.config.query);
        }
        &mut self.client
    }
}

/// A restricted gateway proves no other customer's account, so the answer is then its claim.
async fn is_account_absent(client: &mut QueryClient, address: &Address) -> Result<bool, ClientError> {
    match client.fetch_account(address).await {
        Err(error) if error.is_forbidden() => {
            let view: ControlsView = client.fetch_json(&paths::fill_path(paths::ACCOUNT_CONTROLS, address)).await?;
            Ok(view.is_absent)
        }
        result => Ok(result?.0.get_record().is_none()),
    }
}

impl Chain for GatewayChain {
    fn get_time_ms(&self) -> u64 {
        get_unix_time_ms()
    }

    fn read_clocks(&self) -> ClockReading {
        ClockReading::read_clocks()
    }

    fn get_pool(&self) -> Option<&GatewayPool> {
        Some(&self.pool)
    }

    fn prefetch_receipts(&mut self, first_sequence: u64) {
        let gateway = self.pool.get_gateway(0).clone();
        let path =
            format_receipts_path(ReceiptStream::Outgoing { address: self.sender }, first_sequence, None, Height(0));
        let timeout = self.config.query.response_timeout;
        let request = async move {
            let page = limit_response_time(timeout, gateway.fetch_binary::<tilbury_api::ReceiptPage>(&path)).await;
            page.is_ok_and(|page| page.proofs.is_empty())
        };
        self.prefetch = Some((first_sequence, tokio::spawn(request)));
    }

    async fn fetch_audit(&mut self, is_settled: bool) -> Result<Audit, ClientError> {
        let (sender, client) = (self.sender, self.end_settlement());
        let (account, _) = match is_settled {
            true => client.fetch_settled_account(&sender).await?,
            false => client.fetch_account(&sender).await?,
        };
        Ok(to_audit(&account))
    }

    fn is_lagging(&self, age_ms: u64) -> bool {
        check_age(self.get_light_client().get_parameters(), age_ms, Duration::ZERO).is_err()
    }

    async fn fetch_governance(&mut self) -> Result<Option<GovernanceState>, ClientError> {
        let client = self.end_settlement();
        if client.get_light_client().get_finalized().get_header().protocol_version < PROTOCOL_VERSION_2 {
            return Ok(None);
        }
        Ok(Some(client.fetch_governance(false).await?.0.get_state().clone()))
    }

    async fn count_new_accounts(&mut self, addresses: &[Address]) -> Result<usize, ClientError> {
        let client = self.end_settlement();
        let requests = addresses.iter().map(|address| {
            let mut client = client.clone_without_store();
            async move { (is_account_absent(&mut client, address).await, client) }
        });
        let mut new_count = 0;
        for (result, request_client) in join_all(requests.collect::<Vec<_>>()).await {
            client.adopt_light_client(request_client.get_light_client())?;
            new_count += usize::from(result?);
        }
        Ok(new_count)
    }

    async fn fetch_receipts(
        &mut self,
        first_sequence: u64,
        last_sequence: Option<u64>,
    ) -> Result<ReceiptPage, ClientError> {
        let stream = ReceiptStream::Outgoing { address: self.sender };
        if last_sequence.is_none() {
            // The claim counts only if the audit has not shown its gateway to be stale.
            if let Some((_, request)) = self.prefetch.take().filter(|(sequence, _)| *sequence == first_sequence)
                && self.pool.find_available_index(0) == Some(0)
                && request.await.unwrap_or(false)
            {
                return Ok(ReceiptPage::Receipts(Vec::new()));
            }
            let blocks = self.end_settlement().fetch_latest_receipts(stream, first_sequence).await?;
            return Ok(ReceiptPage::Receipts(blocks.iter().flat_map(iterate_receipts).collect()));
        }
        // A pruned range stops a batch, and each run requests it again.
        Ok(match self.end_settlement().fetch_reachable_receipts(stream, first_sequence, last_sequence).await? {
            ReceiptsResult::Page(blocks) => ReceiptPage::Receipts(blocks.iter().flat_map(iterate_receipts).collect()),
            ReceiptsResult::Pruned { first_retained_sequence } => ReceiptPage::Pruned { first_retained_sequence },
        })
    }

    async fn fetch_block(&mut self, height: Height) -> Result<(Hash, u64), ClientError> {
        let proof = self.end_settlement().fetch_finality_proof(height).await?;
        let header = proof.get_proven_header();
        Ok((header.compute_hash(), self.get_light_client().get_parameters().get_slot_start_ms(header.slot)))
    }

    async fn fetch_receipt(&mut self, id: &TransactionId) -> Result<FinalReceipt, ClientError> {
        Ok(get_first_receipt(&self.end_settlement().fetch_receipt(id).await?.0))
    }

    async fn find_leg_receipt(
        &mut self,
        body: &TransactionBody,
        position: usize,
        height: Height,
    ) -> Result<Option<FinalReceipt>, ClientError> {
        let search = self.end_settlement().find_leg_receipt(body, position, SearchScope::in_block(height)).await?;
        Ok(search.into_result()?.as_ref().map(get_first_receipt))
    }

    async fn fetch_hold(&mut self, id: HoldId) -> Result<Option<HoldState>, ClientError> {
        self.end_settlement().fetch_hold(id).await?.into_result()
    }

    async fn fetch_key_receipts(
        &mut self,
        owner: &Address,
        key_id: &KeyId,
    ) -> Result<Option<Vec<FinalReceipt>>, ClientError> {
        let client = self.end_settlement();
        let prefix = key_id.compute_receipt_prefix(client.get_light_client().get_chain_id(), owner);
        let (pool, scope) = (client.get_pool().clone(), choose_scope(client, false));
        let search = async {
            let receipts = client.fetch_key_receipts(owner, key_id, scope).await.and_then(Search::into_result);
            if matches!(receipts, Ok(None)) { Ok(()) } else { Err(receipts) }
        };
        // Only a denial waits for the other gateways, one of which can contradict it.
        let receipts = match tokio::try_join!(search, async { Ok(is_key_claimed(&pool, prefix).await) }) {
            Ok(((), true)) => {
                client.fetch_key_receipts(owner, key_id, choose_scope(client, true)).await?.into_result()?
            }
            Ok(((), false)) => None,
            Err(receipts) => receipts?,
        };
        Ok(receipts.map(|receipts| receipts.get_pages().iter().flat_map(iterate_receipts).collect()))
    }

    fn start_settlement(&mut self, first_sequence: u64, submission: Submission) {
        let (light_client, start) = (self.end_settlement().get_light_client().clone(), (self.sender, first_sequence));
        self.settlement = Some(Settlement::start(&self.pool, light_client, start, submission, &self.config));
    }

    async fn receive_update(&mut self) -> Result<Option<Update>, ClientError> {
        self.settlement.as_mut().expect("start_settlement precedes receive_update").receive_update().await
    }
}

#[cfg(test)]
mod tests {
    use tilbury_test_support::mock_chain::{MockChain, get_address};
    use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};

    use super::*;

    #[tokio::test]
    async fn audit_lags_above_an_age_of_four_slots_regardless_of_max_staleness() {
        let mock_chain = MockChain::new();
        let (gateway, light_client) = (MockGateway::start(&mock_chain, Fault::None), mock_chain.create_client());
        let max_age_ms = 4 * light_client.get_parameters().slot_duration_ms;
        let mut config = PayerConfig::default();
        config.query.max_staleness = Duration::from_secs(60);
        let chain = GatewayChain::new(create_pool([&gateway]), light_client, get_address(0), config);
        assert_eq!([0, max_age_ms, max_age_ms + 1].map(|age_ms| chain.is_lagging(age_ms)), [false, false, true]);
    }
}
