//! The JSON form of a verified receipt.

use axum::Json;
use serde::Serialize;
use tilbury_api::ReceiptView;
use tilbury_client::HoldStatus;
use tilbury_payer::{FinalReceipt, OrderError, PayError, Payer};
use tilbury_types::{HoldId, ResultCode};
use utoipa::ToSchema;

use crate::error::Result;
use crate::input::load_asset;
use crate::returns::ReturnReference;

/// What a final receipt proves.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Status {
    /// The recipient has the amount.
    Paid,
    /// A cancellation has used the key.
    Cancelled,
    /// A hold was placed. As the status of an order, it is open now.
    Held,
    /// The order's hold was placed, and its recipient has captured it.
    Captured,
    /// The order's hold was placed, and its recipient has released it.
    Released,
    /// The order's hold was placed, and has expired. Without a receipt: the key is a UUIDv7 that has not executed, and never can.
    Expired,
    /// The receipt records another step that pays nobody, such as the terms or the release of a hold. `result` names it.
    Recorded,
    /// The key is used and nothing was paid. `result` has the cause.
    Failed,
}

impl From<HoldStatus> for Status {
    fn from(status: HoldStatus) -> Self {
        match status {
            HoldStatus::Open { .. } => Self::Held,
            HoldStatus::Captured => Self::Captured,
            HoldStatus::Released => Self::Released,
            HoldStatus::Expired => Self::Expired,
        }
    }
}

impl From<ResultCode> for Status {
    fn from(code: ResultCode) -> Self {
        match code {
            ResultCode::SUCCESS => Self::Paid,
            ResultCode::CANCELLED => Self::Cancelled,
            ResultCode::HELD => Self::Held,
            ResultCode::SPONSORED
            | ResultCode::HOLD_NOTICE
            | ResultCode::HOLD_TERMS
            | ResultCode::HOLD_RELEASED
            | ResultCode::HOLD_EXPIRED => Self::Recorded,
            code if code.is_effective() => Self::Recorded,
            _ => Self::Failed,
        }
    }
}

/// A receipt whose finality the service has verified.
#[derive(Serialize, ToSchema)]
pub(crate) struct Outcome {
    status: Status,
    /// The height of the receipt's block, or of the one that proves an expiry.
    height: u64,
    /// The Unix time of that block.
    #[serde(skip_serializing_if = "Option::is_none")]
    timestamp_ms: Option<u64>,
    /// The hold that an authorization has placed.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    hold_id: Option<HoldId>,
    /// The payment that this one returns, according to its sender.
    #[serde(skip_serializing_if = "Option::is_none")]
    returns: Option<ReturnReference>,
    #[serde(flatten)]
    receipt: Option<ReceiptView>,
}

impl Outcome {
    /// Describes the receipt of a key. If it has placed a hold, the status is `hold_status`, or else fetched.
    pub(crate) async fn describe_order(
        client: &Payer,
        receipt: &FinalReceipt,
        hold_status: Option<HoldStatus>,
    ) -> Result<Json<Self>> {
        let mut outcome = Self::describe_receipt(client, receipt).await?;
        if receipt.receipt.code == ResultCode::HELD {
            // A hold with a key has no request, so its ID follows from the receipt's.
            let id = HoldId::derive(&receipt.receipt.id);
            let status = match hold_status {
                Some(status) => status,
                None => client.fetch_placed_hold(id).await?.status,
            };
            (outcome.hold_id, outcome.status) = (Some(id), status.into());
        }
        Ok(outcome)
    }

    /// Describes an order that has ended with `error`, if that proves its result.
    pub(crate) async fn describe_error(client: &Payer, error: PayError) -> Result<Json<Self>> {
        match error {
            PayError::Order(OrderError::Expired(height)) => Ok(Json(Self {
                status: Status::Expired,
                height: height.0,
                timestamp_ms: None,
                hold_id: None,
                returns: None,
                receipt: None,
            })),
            PayError::Order(OrderError::Cancelled(id)) => {
                Self::describe_receipt(client, &client.fetch_receipt(&id).await?).await
            }
            error => Err(error.into()),
        }
    }

    pub(crate) async fn describe_receipt(client: &Payer, receipt: &FinalReceipt) -> Result<Json<Self>> {
        let &FinalReceipt { ref receipt, height, timestamp_ms, .. } = receipt;
        load_asset(client, receipt.get_fee_asset()).await?;
        let is_other_action = receipt.code == ResultCode::SUCCESS && receipt.get_payment().is_none();
        let status = if is_other_action { Status::Recorded } else { receipt.code.into() };
        let returns = receipt.get_payment().and_then(|(transfer, _)| ReturnReference::parse(&transfer.reference));
        let receipt = ReceiptView::new(&client.get_governance().assets, receipt);
        Ok(Json(Self {
            status,
            height: height.0,
            timestamp_ms: Some(timestamp_ms),
            hold_id: None,
            returns,
            receipt: Some(receipt),
        }))
    }
}
