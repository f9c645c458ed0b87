//! The printed form of a consumer's payments and gaps.

use std::fmt;
use std::ops::RangeInclusive;

use serde::Serialize;
use serde_json::json;
use tilbury_api::{AmountView, Purpose, ReferenceView};
use tilbury_consumer::{Outcome, PaymentHandler, PaymentRecord, Refund, Terminal, split_reference};
use tilbury_types::{Address, AssetRecord, Hash, Height, Reference, ResultCode, ShortBytes, TransactionId};

use super::time_arguments::format_time;
use crate::output::Output;

pub(super) fn print_gap(gap: &RangeInclusive<u64>, output: Output) -> anyhow::Result<()> {
    let (first, last) = (gap.start(), gap.end());
    output.print_result(
        &json!({ "event": "gap", "first_sequence": first, "last_sequence": last }),
        format_args!("gap: payments #{first} to #{last} are not processed, because no gateway has served them"),
    )
}

/// The printed form of a [`PaymentRecord`].
#[derive(Serialize)]
pub(super) struct RecordView<'a> {
    event: &'static str,
    sequence: u64,
    id: TransactionId,
    sender: Address,
    asset: String,
    amount: String,
    /// At a terminal it is the invoice's name, by which the merchant's programs find their order.
    reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    nonce: Option<String>,
    height: Height,
    block_hash: Hash,
    timestamp_ms: Option<u64>,
    time: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    purpose: Option<Purpose>,
    #[serde(skip_serializing_if = "Option::is_none")]
    related_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    accepted_for: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refund_id: Option<TransactionId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refund_amount: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    refunds: Vec<RefundView>,
}

#[derive(Serialize)]
struct RefundView {
    id: TransactionId,
    amount: String,
    precedes_freeze: bool,
}

impl<'a> RecordView<'a> {
    pub(super) fn new(role: &str, assets: &[AssetRecord], record: &'a PaymentRecord) -> Self {
        let PaymentRecord { payment, outcome, accepted_reference, refunds } = record;
        let format_amount = |amount| AmountView::new(assets, payment.transfer.asset, amount).value;
        let first_refund = refunds.iter().find(|refund| !refund.precedes_freeze);
        let create_view =
            |&Refund { id, amount, precedes_freeze }| RefundView { id, amount: format_amount(amount), precedes_freeze };
        let (event, reason) = match outcome {
            Outcome::Fulfilled if role == Terminal::ROLE => ("released", None),
            Outcome::Fulfilled => ("paid", None),
            Outcome::Recorded => ("recorded", None),
            Outcome::Parked(reason) if accepted_reference.is_some() => ("accepted", Some(reason.as_str())),
            Outcome::Parked(reason) => ("parked", Some(reason.as_str())),
        };
        let AmountView { asset, value } = AmountView::new(assets, payment.transfer.asset, payment.transfer.amount);
        let (purpose, related_id) = Purpose::classify_receipt(&payment.id, ResultCode::SUCCESS, &payment.transfer);
        let mut reference = payment.transfer.reference.clone();
        let mut nonce = None;
        if let Reference::Invoice(bytes) = &payment.transfer.reference
            && let (name, Some(characters)) = split_reference(bytes.as_slice())
            && role == Terminal::ROLE
        {
            reference = Reference::Invoice(ShortBytes::new(name).expect("a name is shorter than its reference"));
            nonce = Some(String::from_utf8_lossy(&characters).into());
        }
        Self {
            event,
            purpose,
            related_id,
            sequence: payment.sequence,
            id: payment.id,
            sender: payment.sender,
            asset,
            amount: value,
            reference: ReferenceView::new(&reference).map(|view| view.text.unwrap_or(view.hex)),
            nonce,
            height: payment.block.height,
            block_hash: payment.block.hash,
            timestamp_ms: payment.timestamp_ms,
            time: payment.timestamp_ms.map(format_time),
            reason,
            accepted_for: accepted_reference.as_ref().map(|bytes| String::from_utf8_lossy(bytes.as_slice()).into()),
            refund_id: first_refund.map(|refund| refund.id),
            refund_amount: first_refund.map(|_| format_amount(record.sum_refunds())),
            refunds: refunds.iter().map(create_view).collect(),
        }
    }
}

impl RecordView<'_> {
    /// Returns the view that a webhook sends. Its receiver acts once per ID, so a recorded payment is one to release too.
    pub(super) fn into_webhook_body(self) -> Self {
        Self { event: if self.event == "recorded" { "released" } else { self.event }, ..self }
    }
}

impl fmt::Display for RecordView<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { event, sequence, sender, asset, amount, height, .. } = self;
        write!(formatter, "{event} #{sequence}: {amount} {asset} from {sender} at height {height}")?;
        self.time.iter().try_for_each(|time| write!(formatter, ", {time}"))?;
        let is_refund = self.purpose == Some(Purpose::Refund);
        if let Some(id) = &self.related_id {
            write!(formatter, ", {} {id}", if is_refund { "refund of" } else { "capture of hold" })?;
        }
        if let Some(reference) = self.reference.as_ref().filter(|_| !is_refund) {
            // The payer chooses the reference, so its control characters are escaped.
            write!(formatter, ", reference {reference:?}")?;
        }
        self.reason.map_or(Ok(()), |reason| write!(formatter, " ({reason}), transaction {}", self.id))?;
        self.accepted_for.iter().try_for_each(|reference| write!(formatter, ", accepted for {reference:?}"))?;
        self.refund_amount.iter().try_for_each(|amount| write!(formatter, ", refunded {amount} {asset}"))?;
        let mut unconfirmed_refunds = self.refunds.iter().filter(|refund| refund.precedes_freeze);
        unconfirmed_refunds
            .try_for_each(|refund| write!(formatter, ", possibly refunded {} {asset} before a fork", refund.amount))
    }
}
