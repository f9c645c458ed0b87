//! Converts the package's answers, which have the JSON form that this module gave to what it verified.

use serde::Deserialize;
use tilbury_api::{AmountView, ReceiptView, ReferenceView, TransferView, parse_amount};
use tilbury_orders::{Audit, FinalReceipt};
use tilbury_types::{
    AccountRecord, Amount, AssetId, AssetRecord, Hash, Height, Receipt, ReceiptDetail, Reference, ResultCode,
    ShortBytes, TransactionId, Transfer,
};

use super::host::Answer;
use crate::error::CallError;

#[derive(Deserialize)]
pub(super) struct FinalReceiptView {
    #[serde(flatten)]
    receipt: ReceiptView,
    height: Height,
    block_hash: Hash,
    timestamp_ms: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub(super) enum AnswerView {
    Audit { height: Height, timestamp_ms: u64, outgoing_sequence: u64 },
    Receipts(Vec<FinalReceiptView>),
    Pruned,
    TimedOut,
}

fn parse_amount_view(assets: &[AssetRecord], view: &AmountView) -> Option<(AssetId, Amount)> {
    if let Some(index) = view.asset.strip_prefix('#') {
        return Some((AssetId(index.parse().ok()?), Amount(view.value.parse().ok()?)));
    }
    let (asset, record) = (0..).map(AssetId).zip(assets).find(|(_, record)| record.code == view.asset)?;
    Some((asset, parse_amount(&view.value, record.decimals).ok()?))
}

fn parse_reference_view(view: &ReferenceView) -> Option<Reference> {
    let bytes = hex::decode(&view.hex).ok()?;
    match view.kind.as_str() {
        "invoice" => ShortBytes::new(&bytes).ok().map(Reference::Invoice),
        "partner_address" => ShortBytes::new(&bytes).ok().map(Reference::PartnerAddress),
        _ => Some(Reference::Refund(TransactionId(bytes.try_into().ok()?))),
    }
}

fn parse_transfer_view(assets: &[AssetRecord], view: &TransferView) -> Option<ReceiptDetail> {
    let (asset, amount) = parse_amount_view(assets, &view.amount)?;
    let reference = view.reference.as_ref().map_or(Some(Reference::None), parse_reference_view)?;
    let transfer = Transfer { recipient: view.recipient, lane: view.lane, asset, amount, reference };
    Some(ReceiptDetail::Transfer { transfer, incoming_sequence: view.incoming_sequence })
}

impl FinalReceiptView {
    fn parse_receipt(&self, assets: &[AssetRecord]) -> Option<FinalReceipt> {
        let ReceiptView { id, sender, outgoing_sequence, ref fee, ref result, ref transfer, .. } = self.receipt;
        let mut codes = (0..=u8::MAX).map(|number| ResultCode(number.into()));
        let code =
            codes.find(|code| code.get_name().map_or_else(|| code.to_string() == *result, |name| name == result))?;
        // The package signs only transfers and holds, so every other action is just different from them.
        let detail =
            transfer.as_ref().map_or(Some(ReceiptDetail::Staking), |view| parse_transfer_view(assets, view))?;
        let receipt = Receipt { id, sender, outgoing_sequence, fee: parse_amount_view(assets, fee)?.1, code, detail };
        Some(FinalReceipt {
            receipt,
            height: self.height,
            block_hash: self.block_hash,
            timestamp_ms: self.timestamp_ms,
        })
    }
}

impl AnswerView {
    pub(super) fn parse_answer(self, assets: &[AssetRecord]) -> Result<Answer, CallError> {
        Ok(match self {
            Self::Audit { height, timestamp_ms, outgoing_sequence } => {
                // The engine checks neither funds nor the protocol version for a transaction that is already signed.
                let record = AccountRecord { outgoing_sequence, ..AccountRecord::default() };
                Answer::Audit(Audit { record, height, timestamp_ms, protocol_version: 0 })
            }
            Self::Receipts(views) => {
                let receipts = views.iter().map(|view| view.parse_receipt(assets)).collect::<Option<_>>();
                Answer::Receipts(receipts.ok_or_else(|| CallError::from_input("a receipt is not one of this client"))?)
            }
            Self::Pruned => Answer::Pruned,
            Self::TimedOut => Answer::TimedOut,
        })
    }
}
