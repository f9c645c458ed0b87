//! Requests for single proofs. Each uses a copy of the trusted state, so that they can run at the same time.

use tilbury_client::{ClientError, GatewayError, QueryClient, ReceiptsResult, Search, SearchScope};
use tilbury_orders::{FinalReceipt, OrderError, Part, ReceiptPage, ReceiptSource};
use tilbury_types::{Address, Height, KeyId, TransactionBody, TransactionId};
use tokio::sync::Semaphore;

use super::Payer;
use crate::error::PayError;

fn get_first_receipt(verified: &tilbury_light::VerifiedReceipts) -> FinalReceipt {
    FinalReceipt::iterate_verified(verified).next().expect("a payment proof has a receipt")
}

/// Returns the scope of a search that asks every gateway about all of its blocks.
fn choose_scope(client: &QueryClient) -> SearchScope {
    match client.get_retained_scope() {
        SearchScope::Retained { last_height } => SearchScope::RetainedByAll { last_height },
        scope => scope,
    }
}

impl Payer {
    /// Passes a client with a copy of the trusted state to `query`, and takes the state back from the returned one.
    /// Only a limited number of queries run at the same time.
    ///
    /// # Errors
    /// Returns the error of `query`, or that of [`Self::merge_light_client`].
    pub async fn run_query<T, F>(&self, query: impl FnOnce(QueryClient) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = (Result<T, ClientError>, QueryClient)>,
    {
        self.run_limited_query(Some(&self.0.query_permits), query).await
    }

    /// As [`Self::run_query`], for a step of an order, which no caller's query may delay.
    pub(crate) async fn run_order_query<T, F>(&self, query: impl FnOnce(QueryClient) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = (Result<T, ClientError>, QueryClient)>,
    {
        self.run_limited_query(Some(&self.0.order_permits), query).await
    }

    pub(crate) async fn run_limited_query<T, F>(
        &self,
        permits: Option<&Semaphore>,
        query: impl FnOnce(QueryClient) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = (Result<T, ClientError>, QueryClient)>,
    {
        let _permit = futures_util::future::OptionFuture::from(permits.map(Semaphore::acquire)).await;
        // The future of a query has kilobytes, which each pending order would otherwise reserve.
        let (result, client) =
            Box::pin(query(QueryClient::new(self.0.pool.clone(), self.get_light_client(), self.0.config.query))).await;
        self.merge_light_client(client.get_light_client()).and(result)
    }

    /// Returns the item of `search`. A denial decides nothing, so one suffices even if other gateways have failed.
    fn accept_denial<T>(&self, search: Search<T>) -> Result<Option<T>, ClientError> {
        let is_denial = |(_, error): &(String, GatewayError)| matches!(error, GatewayError::Refused(error) if error.code == tilbury_api::ErrorCode::NotFound);
        match search {
            Search::Unknown(answers) if answers.iter().any(is_denial) => Ok(None),
            search => search.into_result(),
        }
    }

    /// Returns the part of `owner` with the key `key_id`, if any gateway or archive has it.
    pub(crate) async fn search_part(&self, owner: &Address, key_id: &KeyId) -> Result<Option<Part>, ClientError> {
        let query = |mut client: QueryClient| async move {
            (client.fetch_key_receipts(owner, key_id, choose_scope(&client)).await, client)
        };
        let receipts = self.accept_denial(self.run_order_query(query).await?)?;
        Ok(receipts.map(|receipts| receipts.get_pages().iter().flat_map(FinalReceipt::iterate_verified).collect()))
    }

    /// As [`ReceiptSource::fetch_receipts`], for the account `address`.
    pub(super) async fn fetch_outgoing_receipts(
        &self,
        address: Address,
        first_sequence: u64,
        last_sequence: u64,
    ) -> Result<ReceiptPage, PayError> {
        let stream = tilbury_api::ReceiptStream::Outgoing { address };
        let query = |mut client: QueryClient| async move {
            (client.fetch_reachable_receipts(stream, first_sequence, Some(last_sequence)).await, client)
        };
        Ok(match self.run_order_query(query).await? {
            ReceiptsResult::Page(blocks) => {
                ReceiptPage::Receipts(blocks.iter().flat_map(FinalReceipt::iterate_verified).collect())
            }
            ReceiptsResult::Pruned { first_retained_sequence } => ReceiptPage::Pruned { first_retained_sequence },
        })
    }

    /// Returns the receipt `id` of any sender, if a gateway has it in the blocks that the payer has verified.
    pub(crate) async fn search_receipt(&self, id: &TransactionId) -> Result<Option<FinalReceipt>, ClientError> {
        let query =
            |mut client: QueryClient| async move { (client.find_receipt(id, choose_scope(&client)).await, client) };
        Ok(self.accept_denial(self.run_order_query(query).await?)?.as_ref().map(get_first_receipt))
    }

    /// Returns the account's part without a key that starts with the receipt `first_id`, and has `leg_count` legs.
    pub(crate) async fn search_keyless_part(
        &self,
        first_id: &TransactionId,
        leg_count: usize,
    ) -> Result<Option<Part>, PayError> {
        let Some(first) = self.search_receipt(first_id).await? else { return Ok(None) };
        let first_sequence = first.receipt.outgoing_sequence;
        let mut receipts = vec![first];
        while receipts.len() < leg_count {
            let last_sequence = first_sequence + leg_count as u64 - 1;
            match self.fetch_receipts(first_sequence + receipts.len() as u64, last_sequence).await? {
                ReceiptPage::Receipts(page) if !page.is_empty() => receipts.extend(page),
                _ => return Err(PayError::Order(OrderError::KeyUsed)),
            }
        }
        Ok(Some(receipts.into()))
    }

    /// Returns the receipt at `position` of the transaction `body`, if the block at `height` has it.
    pub(crate) async fn find_leg_receipt(
        &self,
        body: &TransactionBody,
        position: usize,
        height: Height,
    ) -> Result<Option<FinalReceipt>, ClientError> {
        let query = |mut client: QueryClient| async move {
            (client.find_leg_receipt(body, position, SearchScope::in_block(height)).await, client)
        };
        let receipt = self.run_order_query(query).await?.into_result()?.as_ref().map(get_first_receipt);
        Ok(receipt.filter(|it| it.height == height && !it.receipt.code.is_refusal()))
    }

    /// Waits until the block of `receipt`, which can have only a commit certificate, is final under the trusted state's rule.
    pub(crate) async fn confirm_block(&self, receipt: &FinalReceipt) -> Result<(), PayError> {
        let height = receipt.height;
        let query = |mut client: QueryClient| async move { (client.fetch_finality_proof(height).await, client) };
        let final_hash = self.run_order_query(query).await?.get_proven_header().compute_hash();
        match final_hash == receipt.block_hash {
            true => Ok(()),
            false => {
                Err(OrderError::NotSent(format!("two blocks are final at height {height}, so the chain has forked"))
                    .into())
            }
        }
    }

    /// Returns the receipt `id` of any sender. `None` is every gateway's claim about the blocks that were final at the call.
    ///
    /// # Errors
    /// As [`QueryClient::find_receipt`], and if its result is unknown.
    pub async fn find_any_receipt(&self, id: &TransactionId) -> Result<Option<FinalReceipt>, PayError> {
        let query =
            |mut client: QueryClient| async move { (client.find_receipt(id, choose_scope(&client)).await, client) };
        let mut receipts = self.run_query(query).await?.into_result()?;
        if receipts.is_none() {
            self.fetch_settled_audit().await?;
            receipts = self.run_query(query).await?.into_result()?;
        }
        Ok(receipts.as_ref().map(get_first_receipt))
    }

    /// Returns the receipt `id` of any sender, which is known to exist. An error does not prove that there is none.
    ///
    /// # Errors
    /// As [`QueryClient::fetch_receipt`].
    pub async fn fetch_receipt(&self, id: &TransactionId) -> Result<FinalReceipt, ClientError> {
        let query = |mut client: QueryClient| async move { (client.fetch_receipt(id).await, client) };
        Ok(get_first_receipt(&self.run_order_query(query).await?.0))
    }
}
