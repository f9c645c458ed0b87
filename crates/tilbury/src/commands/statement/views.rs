//! The written form of a statement. Amounts are exact decimal strings, and times are RFC 3339 in UTC.

use std::fmt;

use serde::Serialize;
use tilbury_api::{AmountView, Purpose, ReferenceView, describe_action, describe_amount, describe_leg};
use tilbury_client::statement::{AssetSummary, EntryKind, MissingRange, Reconciliation, Statement, StatementEntry};
use tilbury_light::VerifiedAccount;
use tilbury_types::{
    Action, Address, Amount, AssetId, AssetRecord, Height, HoldTerms, Lane, Leg, Receipt, ReceiptDetail, ResultCode,
    TransactionId, Transfer,
};

use crate::commands::time_arguments::format_time;

fn format_asset(assets: &[AssetRecord], asset: AssetId) -> String {
    AmountView::new(assets, asset, Amount(0)).asset
}

/// Formats `base_units`, which unlike an [`Amount`] can be negative or exceed 64 bits.
fn format_sum(assets: &[AssetRecord], asset: AssetId, base_units: i128) -> String {
    let decimals = assets.get(usize::from(asset.0)).map_or(0, |record| record.decimals);
    let (sign, scale) = (if base_units < 0 { "-" } else { "" }, 10u128.pow(decimals.into()));
    let (whole, fraction) = (base_units.unsigned_abs() / scale, base_units.unsigned_abs() % scale);
    match usize::from(decimals) {
        0 => format!("{sign}{whole}"),
        width => format!("{sign}{whole}.{fraction:0width$}"),
    }
}

#[derive(Serialize)]
pub(super) struct EntryView {
    time: String,
    height: Height,
    kind: EntryKind,
    asset: String,
    amount: Option<String>,
    fee_asset: String,
    fee: String,
    counterparty: Option<Address>,
    lane: Option<Lane>,
    /// A payment's reference, or a governance action in plain words.
    pub(super) description: Option<String>,
    result: String,
    sequence: u64,
    transaction_id: TransactionId,
    /// The empty cell of the column that the summary rows of a CSV file use.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) balance: Option<()>,
    purpose: Option<Purpose>,
    related_id: Option<String>,
}

/// Returns what `receipt` records, if its `transfer` only encodes a step of a hold or an issuer's action.
fn describe_event(assets: &[AssetRecord], receipt: &Receipt, transfer: &Transfer) -> Option<String> {
    let format_amount = || describe_amount(assets, transfer.asset, transfer.amount);
    Some(match receipt.code {
        ResultCode::HOLD_TERMS => {
            let expiry_ms = u64::from(HoldTerms::from_receipt(receipt)?.1.expiry_s) * 1000;
            format!("{} held until {}", format_amount(), format_time(expiry_ms))
        }
        ResultCode::HOLD_RELEASED | ResultCode::HOLD_EXPIRED => format!("{} no longer held", format_amount()),
        ResultCode::CAPTURED => format!("capture of {}", format_amount()),
        ResultCode::RELEASED => "release of the hold".into(),
        ResultCode::LIMITED_KEY_SET => format!("change of the limited key {}", transfer.recipient),
        ResultCode::ADMISSION_SET | ResultCode::RESTRICTION_SET => {
            describe_leg(assets, &Leg::from_issuer_detail(&receipt.detail)?)
        }
        _ => return None,
    })
}

impl EntryView {
    pub(super) fn new(assets: &[AssetRecord], entry: &StatementEntry<'_>) -> Self {
        let StatementEntry { kind, block, receipt, asset, amount, fee } = *entry;
        let AmountView { asset: fee_asset, value: fee } = AmountView::new(assets, receipt.get_fee_asset(), fee);
        let mut view = Self {
            time: format_time(block.get_timestamp_ms()),
            height: block.get_height(),
            kind,
            asset: format_asset(assets, asset),
            amount: amount.map(|amount| format_sum(assets, asset, amount)),
            fee_asset,
            fee,
            counterparty: None,
            lane: None,
            description: None,
            result: receipt.code.to_string(),
            sequence: receipt.outgoing_sequence,
            transaction_id: receipt.id,
            balance: None,
            purpose: None,
            related_id: None,
        };
        match &receipt.detail {
            // Its leg has no recipient.
            ReceiptDetail::Transfer { transfer, .. }
                if (transfer.recipient, transfer.amount) == (receipt.sender, Amount(0)) => {}
            ReceiptDetail::Transfer { transfer, incoming_sequence } => {
                (view.counterparty, view.lane) = (Some(transfer.recipient), Some(transfer.lane));
                view.description = ReferenceView::new(&transfer.reference).map(|view| view.text.unwrap_or(view.hex));
                if kind == EntryKind::Incoming {
                    (view.counterparty, view.sequence) = (Some(receipt.sender), *incoming_sequence);
                }
            }
            ReceiptDetail::Governance(request) => {
                view.description = Some(describe_action(assets, &Action::Governance(request.clone())));
            }
            ReceiptDetail::Staking => {}
        }
        if let ReceiptDetail::Transfer { transfer, .. } = &receipt.detail {
            (view.purpose, view.related_id) = Purpose::classify_receipt(&receipt.id, receipt.code, transfer);
            view.description = describe_event(assets, receipt, transfer).or(view.description);
        }
        view
    }
}

#[derive(Serialize)]
pub(super) struct AssetView {
    pub(super) asset: String,
    pub(super) status: &'static str,
    pub(super) opening_balance: Option<String>,
    incoming: String,
    outgoing: String,
    minted: String,
    burned: String,
    fees: String,
    pub(super) closing_balance: Option<String>,
    current_balance: String,
    pub(super) unexplained: Option<String>,
}

impl AssetView {
    fn new(assets: &[AssetRecord], asset: AssetId, summary: &AssetSummary) -> Self {
        let format_value = |base_units| format_sum(assets, asset, base_units);
        let (status, unexplained) = match summary.reconciliation {
            Reconciliation::Reconciled => ("reconciled", Some(0)),
            Reconciliation::Difference(difference) => ("difference", Some(difference)),
            Reconciliation::Unchecked => ("unchecked", None),
            Reconciliation::Incomplete => ("incomplete", None),
        };
        Self {
            asset: format_asset(assets, asset),
            status,
            opening_balance: summary.opening_balance.map(i128::from).map(format_value),
            incoming: format_value(summary.turnover.incoming),
            outgoing: format_value(summary.turnover.outgoing),
            minted: format_value(summary.turnover.minted),
            burned: format_value(summary.turnover.burned),
            fees: format_value(summary.turnover.fees),
            closing_balance: summary.closing_balance.map(i128::from).map(format_value),
            current_balance: format_value(summary.current_balance.into()),
            unexplained: unexplained.map(format_value),
        }
    }
}

impl fmt::Display for AssetView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { asset, status, incoming, outgoing, minted, burned, fees, .. } = self;
        let [opening, closing] =
            [&self.opening_balance, &self.closing_balance].map(|balance| balance.as_deref().unwrap_or("unknown"));
        write!(formatter, "{asset}: opening {opening}, incoming {incoming}, outgoing {outgoing}, minted {minted}, ")?;
        write!(formatter, "burned {burned}, fees {fees}, closing {closing}: {status}")?;
        match self.unexplained.as_ref().filter(|_| *status == "difference") {
            Some(amount) => {
                write!(formatter, " of {amount} without a receipt (genesis allocation, or rewards and stake changes)")
            }
            None => Ok(()),
        }
    }
}

#[derive(Serialize)]
pub(super) struct MissingRangeView {
    /// `None` for the account's own transactions.
    lane: Option<Lane>,
    first_sequence: u64,
    last_sequence: u64,
    pub(super) latest_time: String,
}

impl fmt::Display for MissingRangeView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stream = self.lane.map_or("the account's transactions".into(), |lane| format!("lane {lane}"));
        write!(formatter, "receipts {} to {} of {stream} are pruned", self.first_sequence, self.last_sequence)
    }
}

#[derive(Serialize)]
pub(super) struct SummaryView {
    address: Address,
    /// `None` if the period starts at genesis.
    pub(super) since: Option<String>,
    pub(super) until: String,
    /// The last block that `current_balance` includes.
    height: Height,
    entry_count: u64,
    pub(super) assets: Vec<AssetView>,
    pub(super) missing_ranges: Vec<MissingRangeView>,
}

impl SummaryView {
    pub(super) fn new(assets: &[AssetRecord], account: &VerifiedAccount, statement: &Statement) -> Self {
        let to_view = |range: &MissingRange| MissingRangeView {
            lane: range.stream.get_lane(),
            first_sequence: *range.sequences.start(),
            last_sequence: *range.sequences.end(),
            latest_time: format_time(range.latest_time_ms),
        };
        Self {
            address: account.get_address(),
            since: (statement.period_ms.start > 0).then(|| format_time(statement.period_ms.start)),
            until: format_time(statement.period_ms.end),
            height: account.get_block().get_height().previous().unwrap_or_default(),
            entry_count: statement.entry_count,
            assets: statement.assets.iter().map(|(asset, summary)| AssetView::new(assets, *asset, summary)).collect(),
            missing_ranges: statement.missing_ranges.iter().map(to_view).collect(),
        }
    }
}

impl fmt::Display for SummaryView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let since = self.since.as_deref().unwrap_or("genesis");
        write!(formatter, "{} verified entries from {since} until {}", self.entry_count, self.until)?;
        self.assets.iter().try_for_each(|asset| write!(formatter, "\n{asset}"))?;
        self.missing_ranges.iter().try_for_each(|range| write!(formatter, "\n{range}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_negative_sums_and_sums_above_64_bits() {
        let (supply, fee, issuer) = (Amount(0), Amount(0), Address([0; 32]));
        let assets = [AssetRecord { code: "USD".into(), decimals: 2, supply, fee, issuer }];
        assert_eq!(format_sum(&assets, AssetId(0), -5), "-0.05");
        assert_eq!(format_sum(&assets, AssetId(0), 1 << 64), "184467440737095516.16");
        assert_eq!(format_sum(&assets, AssetId(1), -5), "-5");
    }
}
