//! The effect of one receipt on the account of a statement.

use tilbury_api::{Purpose, ReceiptStream};
use tilbury_light::VerifiedHeader;
use tilbury_types::{Amount, AssetId, GovernanceAction, Receipt, ReceiptDetail, ResultCode};

/// The kind of a [`StatementEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    /// A payment to the account. A payment to itself has this entry and an outgoing one.
    Incoming,
    /// A transfer from the account.
    Outgoing,
    /// A mint by the account.
    Mint,
    /// A burn by the account.
    Burn,
    /// A staking action, whose receipt has no amount.
    Staking,
    /// Any other governance action.
    Governance,
    /// The fee that the account paid for a leg of another account.
    Sponsored,
    /// The cancellation of an idempotency key, which pays nobody.
    Cancelled,
    /// A leg that the ledger refused without using its key, such as the repeat of a payment. Only its fee was paid.
    Refused,
    /// A step of a hold that changes no balance. A capture is an outgoing and an incoming payment.
    Hold,
}

/// A final receipt that concerns the account.
#[derive(Clone, Copy, Debug)]
pub struct StatementEntry<'a> {
    /// The kind.
    pub kind: EntryKind,
    /// The receipt's block.
    pub block: &'a VerifiedHeader,
    /// The receipt. Its transaction can have failed.
    pub receipt: &'a Receipt,
    /// The asset of `amount`.
    pub asset: AssetId,
    /// The change of the balance in base units, without the fee. It is `None` for a successful staking action.
    pub amount: Option<i128>,
    /// What the account paid in [`Receipt::get_fee_asset`], with any account price.
    pub fee: Amount,
}

impl<'a> StatementEntry<'a> {
    pub(super) fn new(stream: ReceiptStream, block: &'a VerifiedHeader, receipt: &'a Receipt) -> Self {
        let is_incoming = stream.get_lane().is_some();
        let (kind, asset, amount) = match &receipt.detail {
            ReceiptDetail::Transfer { transfer, .. } => {
                let kind = match Purpose::classify_receipt(&receipt.id, receipt.code, transfer).0 {
                    Some(Purpose::Hold) => EntryKind::Hold,
                    _ if is_incoming => EntryKind::Incoming,
                    _ => EntryKind::Outgoing,
                };
                (kind, transfer.asset, Some(transfer.amount))
            }
            ReceiptDetail::Staking => (EntryKind::Staking, receipt.get_fee_asset(), None),
            ReceiptDetail::Governance(request) => match request.action {
                GovernanceAction::Mint(asset, amount) => (EntryKind::Mint, asset, Some(amount)),
                GovernanceAction::Burn(asset, amount) => (EntryKind::Burn, asset, Some(amount)),
                _ => (EntryKind::Governance, request.fee_asset, Some(Amount(0))),
            },
        };
        // A leg that pays nobody has the receipt of a failed transfer, which earlier clients can decode.
        let kind = match receipt.code {
            ResultCode::SPONSORED => EntryKind::Sponsored,
            ResultCode::CANCELLED => EntryKind::Cancelled,
            ResultCode::QUOTA_SET | ResultCode::INVALID_QUOTA => EntryKind::Governance,
            ResultCode::CONFIGURED | ResultCode::INVALID_SETTING => EntryKind::Governance,
            ResultCode::ADMISSION_SET | ResultCode::RESTRICTION_SET => EntryKind::Governance,
            ResultCode::LIMITED_KEY_SET | ResultCode::KEY_IS_SIGNER => EntryKind::Governance,
            ResultCode::TOO_MANY_LIMITS | ResultCode::UNKNOWN_LIMITED_KEY => EntryKind::Governance,
            code if code.is_refusal() => EntryKind::Refused,
            _ => kind,
        };
        let sign = if matches!(kind, EntryKind::Outgoing | EntryKind::Burn) { -1 } else { 1 };
        let amount =
            if receipt.code == ResultCode::SUCCESS { amount.map(|it| sign * i128::from(it.0)) } else { Some(0) };
        Self { kind, block, receipt, asset, amount, fee: if is_incoming { Amount(0) } else { receipt.fee } }
    }
}
