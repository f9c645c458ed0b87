//! Verified reads: receipts, balances, their proofs, and the service's status.

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use tilbury_api::BalanceView;
use tilbury_client::QueryClient;
use tilbury_payer::{FinalReceipt, Payer};
use tilbury_types::{Address, TransactionId, encode};
use utoipa::ToSchema;

use crate::error::{Result, ServiceError};
use crate::input::{Path, load_asset};
use crate::views::Outcome;

#[derive(Serialize, ToSchema)]
pub(crate) struct ServiceStatus {
    /// The account from which the service pays.
    #[schema(value_type = String)]
    account: Address,
    chain_id: String,
    /// The height of the latest block that the service has verified as final.
    finalized_height: u64,
    /// The Unix time of that block.
    finalized_timestamp_ms: u64,
}

/// Returns the service's account and its latest verified block.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "The status", body = ServiceStatus)))]
pub(crate) async fn get_status(State(client): State<Payer>) -> Json<ServiceStatus> {
    let light_client = client.get_light_client();
    Json(ServiceStatus {
        account: client.get_account(),
        chain_id: light_client.get_chain_id().to_string(),
        finalized_height: light_client.get_finalized_height().0,
        finalized_timestamp_ms: light_client.get_finalized().get_timestamp_ms(),
    })
}

/// Returns the receipt `id` of any sender, or the error `not_found`.
pub async fn require_receipt(client: &Payer, id: &TransactionId) -> Result<FinalReceipt> {
    client.find_any_receipt(id).await?.ok_or_else(ServiceError::from_absent_receipt)
}

/// Returns a receipt of any sender.
#[utoipa::path(get, path = "/v1/receipts/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "The final receipt", body = Outcome)))]
pub(crate) async fn get_receipt(State(client): State<Payer>, Path(id): Path<TransactionId>) -> Result<Json<Outcome>> {
    Outcome::describe_receipt(&client, &require_receipt(&client, &id).await?).await
}

/// Returns the verified proof of a receipt, for `tilbury light verify`.
#[utoipa::path(get, path = "/v1/receipts/{id}/proof", params(("id" = String, Path)),
    responses((status = 200, description = "Borsh `Proof::Payment`", content_type = "application/octet-stream")))]
pub(crate) async fn get_receipt_proof(State(client): State<Payer>, Path(id): Path<TransactionId>) -> Result<Vec<u8>> {
    require_receipt(&client, &id).await?;
    let query = |mut client: QueryClient| async move { (client.fetch_receipt(&id).await, client) };
    Ok(encode(&client.run_query(query).await?.1))
}

/// Returns any account's balances, with every payment that is final at the time of the request. That takes two blocks.
#[utoipa::path(get, path = "/v1/accounts/{address}", params(("address" = String, Path)),
    responses((status = 200, description = "The account", body = BalanceView)))]
pub(crate) async fn get_account(
    State(client): State<Payer>,
    Path(address): Path<Address>,
) -> Result<Json<BalanceView>> {
    let query = |mut client: QueryClient| async move { (client.fetch_balances(&address).await, client) };
    let (account, _, held_amounts) = client.run_query(query).await?;
    let record = account.get_record().cloned().unwrap_or_default();
    for (asset, _) in &record.balances {
        load_asset(&client, *asset).await?;
    }
    let height = account.get_block().get_height().previous().unwrap_or_default();
    Ok(Json(BalanceView::new(&client.get_governance().assets, address, height, &record, held_amounts.as_deref())))
}

/// Returns the verified proof of an account's balances, for `tilbury light verify`.
#[utoipa::path(get, path = "/v1/accounts/{address}/proof", params(("address" = String, Path)),
    responses((status = 200, description = "Borsh `Proof::Account`", content_type = "application/octet-stream")))]
pub(crate) async fn get_account_proof(State(client): State<Payer>, Path(address): Path<Address>) -> Result<Vec<u8>> {
    let query = |mut client: QueryClient| async move { (client.fetch_settled_account(&address).await, client) };
    Ok(encode(&client.run_query(query).await?.1))
}
