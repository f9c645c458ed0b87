//! The JSON form of a verified receipt.

use axum::Json;
use serde::Serialize;
use tilbury_api::ReceiptView;
use tilbury_payer::{FinalReceipt, OrderClient};
use tilbury_types::ResultCode;
use utoipa::ToSchema;

use crate::error::Result;
use crate::input::load_asset;

/// What a final receipt proves.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Status {
    /// The recipient has the amount.
    Paid,
    /// A cancellation has used the key.
    Cancelled,
    /// The key is used and nothing was paid. `result` has the cause.
    Failed,
}

/// A receipt whose finality the service has verified.
#[derive(Serialize, ToSchema)]
pub(crate) struct Outcome {
    status: Status,
    /// The height of the receipt's block.
    height: u64,
    /// The Unix time of that block.
    timestamp_ms: u64,
    #[serde(flatten)]
    receipt: ReceiptView,
}

impl Outcome {
    pub(crate) async fn describe_receipt(client: &OrderClient, receipt: &FinalReceipt) -> Result<Json<Self>> {
        let &FinalReceipt { ref receipt, height, timestamp_ms } = receipt;
        load_asset(client, receipt.get_fee_asset()).await?;
        let status = match receipt.code {
            ResultCode::SUCCESS => Status::Paid,
            ResultCode::CANCELLED => Status::Cancelled,
            _ => Status::Failed,
        };
        let receipt = ReceiptView::new(&client.get_governance().assets, receipt);
        Ok(Json(Self { status, height: height.0, timestamp_ms, receipt }))
    }
}
