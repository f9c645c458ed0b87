//! How a receipt relates to a hold or to an earlier payment. Its encoding shows every one of these as a transfer.

use serde::{Deserialize, Serialize};
use tilbury_types::{HoldId, Reference, ResultCode, TransactionId, Transfer};
use utoipa::ToSchema;

/// What distinguishes a receipt from that of an ordinary transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// A transfer whose sender names a payment that it refunds.
    Refund,
    /// The payment that ends a hold.
    Capture,
    /// A step of a hold that pays nobody.
    Hold,
}

impl Purpose {
    /// Returns the purpose of the receipt with `id`, `code` and `transfer`, and the ID of its hold or refunded payment.
    pub fn classify_receipt(
        id: &TransactionId,
        code: ResultCode,
        transfer: &Transfer,
    ) -> (Option<Self>, Option<String>) {
        let (purpose, hold_id) = match (HoldId::from_receipt_id(id), code, &transfer.reference) {
            (Some(hold_id), ResultCode::SUCCESS, _) => (Self::Capture, Some(hold_id)),
            (Some(hold_id), ..) => (Self::Hold, Some(hold_id)),
            (_, ResultCode::HELD | ResultCode::HOLD_EXISTS | ResultCode::HOLD_QUOTA_EXCEEDED, _) => (Self::Hold, None),
            (_, code, reference) if END_LEG_CODES.contains(&code) => (Self::Hold, HoldId::from_reference(reference)),
            (.., Reference::Refund(original_id)) => return (Some(Self::Refund), Some(original_id.to_string())),
            _ => return (None, None),
        };
        (Some(purpose), hold_id.map(|id| id.to_string()))
    }
}

/// The codes that only a `Capture` or `Release` leg has.
const END_LEG_CODES: [ResultCode; 7] = [
    ResultCode::CAPTURED,
    ResultCode::RELEASED,
    ResultCode::UNKNOWN_HOLD,
    ResultCode::WRONG_PREIMAGE,
    ResultCode::AMOUNT_ABOVE_HOLD,
    ResultCode::HOLDER_FROZEN,
    ResultCode::HOLDER_NOT_ADMITTED,
];
