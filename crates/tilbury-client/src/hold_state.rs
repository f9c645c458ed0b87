//! What a proof shows about a hold.

use serde::Serialize;
use tilbury_api::{AmountView, ReferenceView};
use tilbury_types::{
    Address, Amount, AssetRecord, Hash, Height, Hold, HoldId, HoldTerms, Lane, Receipt, ReceiptDetail, ResultCode,
    TransactionId, Transfer,
};

/// The stage of a hold. Every one but `Open` is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldStatus {
    /// The amount is reserved.
    Open {
        /// The last Unix second in which the recipient can capture it.
        expiry_s: u32,
        /// The SHA-256 of the preimage that a capture needs.
        hash_lock: Option<Hash>,
    },
    /// The recipient was paid.
    Captured,
    /// The recipient has freed the whole amount.
    Released,
    /// No capture can succeed any more. The whole amount is freed, which takes some blocks if many holds expire together.
    Expired,
}

impl HoldStatus {
    /// Returns `open`, `captured`, `released` or `expired`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Open { .. } => "open",
            Self::Captured => "captured",
            Self::Released => "released",
            Self::Expired => "expired",
        }
    }
}

/// A hold as of a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldState {
    /// The hold.
    pub id: HoldId,
    /// The account that has placed it.
    pub holder: Address,
    /// The authorized payment or, after a capture, the one that was made.
    pub transfer: Transfer,
    /// The stage.
    pub status: HoldStatus,
    /// The block that has ended the hold, or one after which it was open.
    pub height: Height,
    /// The amount and the terms with which it was placed, unless it has ended and no gateway serves its terms receipt.
    pub placement: Option<(Amount, HoldTerms)>,
}

/// The JSON form of a [`HoldState`].
#[derive(Clone, Debug, Serialize, utoipa::ToSchema)]
pub struct HoldView {
    #[schema(value_type = String)]
    hold_id: HoldId,
    status: &'static str,
    #[schema(value_type = String)]
    holder: Address,
    #[schema(value_type = String)]
    recipient: Address,
    #[schema(value_type = u16)]
    lane: Lane,
    asset: String,
    amount: String,
    authorized_amount: Option<String>,
    reference: Option<String>,
    expires_ms: Option<u64>,
    #[schema(value_type = Option<String>)]
    hash_lock: Option<Hash>,
    /// The ID under which the recipient's terminal has a capture, and by which it is refunded.
    #[schema(value_type = Option<String>)]
    payment_id: Option<TransactionId>,
    #[schema(value_type = u64)]
    height: Height,
}

impl HoldState {
    /// Returns the state of `hold`, which is open after the block at `height`.
    pub fn from_open_hold(id: HoldId, holder: Address, hold: &Hold, height: Height) -> Self {
        let status = HoldStatus::Open { expiry_s: hold.expiry_s, hash_lock: hold.hash_lock };
        Self {
            id,
            holder,
            transfer: hold.transfer.clone(),
            status,
            height,
            placement: Some((hold.transfer.amount, hold.to_terms())),
        }
    }

    /// Returns the state that `receipt` of the block at `height` shows, if it is an end receipt.
    pub fn from_end_receipt(receipt: &Receipt, height: Height) -> Option<Self> {
        let ReceiptDetail::Transfer { transfer, .. } = receipt.detail.clone() else { return None };
        let status = match receipt.code {
            ResultCode::SUCCESS => HoldStatus::Captured,
            ResultCode::HOLD_RELEASED => HoldStatus::Released,
            ResultCode::HOLD_EXPIRED => HoldStatus::Expired,
            _ => return None,
        };
        Some(Self {
            id: HoldId::from_receipt_id(&receipt.id)?,
            holder: receipt.sender,
            transfer,
            status,
            height,
            placement: None,
        })
    }

    /// Returns the JSON form on a chain with `assets`.
    pub fn to_view(&self, assets: &[AssetRecord]) -> HoldView {
        let Self { id, holder, ref transfer, status, height, placement } = *self;
        let AmountView { asset, value: amount } = AmountView::new(assets, transfer.asset, transfer.amount);
        let (expires_ms, hash_lock) = match status {
            HoldStatus::Open { expiry_s, hash_lock } => (Some(u64::from(expiry_s) * 1000), hash_lock),
            _ => (None, None),
        };
        HoldView {
            hold_id: id,
            status: status.get_name(),
            holder,
            recipient: transfer.recipient,
            lane: transfer.lane,
            asset,
            amount,
            authorized_amount: placement.map(|(amount, _)| AmountView::new(assets, transfer.asset, amount).value),
            reference: ReferenceView::new(&transfer.reference).map(|view| view.text.unwrap_or(view.hex)),
            expires_ms,
            hash_lock,
            payment_id: (status == HoldStatus::Captured).then(|| id.to_end_id()),
            height,
        }
    }
}
