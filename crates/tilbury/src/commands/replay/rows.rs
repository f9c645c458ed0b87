//! The CSV form of a block's receipts.

use serde::Serialize;
use tilbury_api::{ReceiptView, ReferenceView};
use tilbury_payer::escape_formulas;
use tilbury_types::{Address, AssetRecord, Height, Lane, Receipt, ReceiptDetail, TransactionId};

use crate::commands::time_arguments::format_time;

/// The fields of [`Row`].
pub(super) const HEADER: &str = "time,height,index,transaction_id,kind,result,sender,outgoing_sequence,recipient,lane,\
    incoming_sequence,asset,amount,requested_amount,fee_asset,fee,reference_kind,description";

#[derive(Serialize)]
struct Row<'a> {
    time: &'a str,
    height: Height,
    index: usize,
    transaction_id: TransactionId,
    kind: &'static str,
    result: &'a str,
    sender: Address,
    outgoing_sequence: u64,
    recipient: Option<Address>,
    lane: Option<Lane>,
    incoming_sequence: Option<u64>,
    asset: Option<String>,
    /// It is empty unless the money has moved, so that the column can be summed.
    amount: Option<&'a str>,
    requested_amount: Option<&'a str>,
    fee_asset: String,
    fee: &'a str,
    reference_kind: Option<&'a str>,
    /// A payment's reference, or a governance action in plain words.
    description: Option<String>,
}

pub(super) fn encode_rows(
    assets: &[AssetRecord],
    height: Height,
    time_ms: u64,
    receipts: &[Receipt],
) -> anyhow::Result<Vec<u8>> {
    let (mut writer, time) =
        (csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new()), format_time(time_ms));
    for (index, receipt) in receipts.iter().enumerate() {
        let view = ReceiptView::new(assets, receipt);
        let (transfer, incoming_sequence) = (view.transfer.as_ref(), receipt.get_payment().map(|payment| payment.1));
        let reference = transfer.and_then(|transfer| transfer.reference.as_ref());
        let text = reference.map(|ReferenceView { text, hex, .. }| text.as_ref().unwrap_or(hex));
        let requested_amount = transfer.map(|transfer| &*transfer.amount.value);
        writer.serialize(Row {
            time: &time,
            height,
            index,
            transaction_id: receipt.id,
            kind: match receipt.detail {
                ReceiptDetail::Transfer { .. } => "transfer",
                ReceiptDetail::Staking => "staking",
                ReceiptDetail::Governance(_) => "governance",
            },
            result: &view.result,
            sender: receipt.sender,
            outgoing_sequence: receipt.outgoing_sequence,
            recipient: transfer.map(|transfer| transfer.recipient),
            lane: transfer.map(|transfer| transfer.lane),
            incoming_sequence,
            asset: transfer.map(|transfer| escape_formulas(&transfer.amount.asset)),
            amount: incoming_sequence.and(requested_amount),
            requested_amount,
            fee_asset: escape_formulas(&view.fee.asset),
            fee: &view.fee.value,
            reference_kind: reference.map(|reference| &*reference.kind),
            description: text.or(view.governance.as_ref()).map(|text| escape_formulas(text)),
        })?;
    }
    Ok(writer.into_inner()?)
}
