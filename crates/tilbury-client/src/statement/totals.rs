//! Sums the entries of a statement, and derives the balances. Sums are base units, and can exceed 64 bits.

use std::collections::BTreeMap;
use std::ops::Range;

use tilbury_types::{AccountRecord, AssetId};

use super::{EntryKind, MissingRange, StatementEntry};

/// The sums of an asset's entries. None is negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turnover {
    /// Payments to the account.
    pub incoming: i128,
    /// Payments from the account.
    pub outgoing: i128,
    /// Mints.
    pub minted: i128,
    /// Burns.
    pub burned: i128,
    /// Fees and account prices, those of failed transactions too.
    pub fees: i128,
}

impl Turnover {
    fn compute_change(&self) -> i128 {
        self.incoming + self.minted - self.outgoing - self.burned - self.fees
    }
}

/// Whether the receipts explain the balance of an asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reconciliation {
    /// They lead exactly from the earlier proof, or from an empty account, to the current proof.
    Reconciled,
    /// The balance changed by this amount without a receipt, at unknown times. The derived balances assume that it did
    /// so before the period, as with a genesis allocation.
    Difference(i128),
    /// There is no earlier balance to compare. The derived balances assume that every change has a receipt.
    Unchecked,
    /// Receipts are missing.
    Incomplete,
}

/// An asset in a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AssetSummary {
    /// The balance at the start of the period. It is `None` if a missing receipt or a staking action can have followed,
    /// or if the receipts lead to an impossible balance.
    pub opening_balance: Option<u64>,
    /// The sums of the period's entries.
    pub turnover: Turnover,
    /// The balance at the end of the period, with the same conditions.
    pub closing_balance: Option<u64>,
    /// The proven balance.
    pub current_balance: u64,
    /// The result of the check.
    pub reconciliation: Reconciliation,
}

#[derive(Default)]
struct AssetTotals {
    before_period: Turnover,
    in_period: Turnover,
    after_period: Turnover,
    /// The latest time of an entry without an amount.
    unknown_change_time_ms: Option<u64>,
}

pub(super) struct Totals {
    period_ms: Range<u64>,
    assets: BTreeMap<AssetId, AssetTotals>,
}

impl Totals {
    pub(super) fn new(period_ms: Range<u64>) -> Self {
        Self { period_ms, assets: BTreeMap::new() }
    }

    /// Adds `entry`. Entries must arrive in ascending order of time.
    pub(super) fn add_entry(&mut self, entry: &StatementEntry<'_>) {
        let time_ms = entry.block.get_timestamp_ms();
        self.get_turnover(entry.receipt.get_fee_asset(), time_ms).fees += i128::from(entry.fee.0);
        match (entry.kind, entry.amount) {
            (_, None) => self.assets.entry(entry.asset).or_default().unknown_change_time_ms = Some(time_ms),
            (_, Some(0)) | (EntryKind::Staking | EntryKind::Governance, _) => {}
            (EntryKind::Incoming, Some(amount)) => self.get_turnover(entry.asset, time_ms).incoming += amount,
            (EntryKind::Outgoing, Some(amount)) => self.get_turnover(entry.asset, time_ms).outgoing -= amount,
            (EntryKind::Mint, Some(amount)) => self.get_turnover(entry.asset, time_ms).minted += amount,
            (EntryKind::Burn, Some(amount)) => self.get_turnover(entry.asset, time_ms).burned -= amount,
        }
    }

    fn get_turnover(&mut self, asset: AssetId, time_ms: u64) -> &mut Turnover {
        let totals = self.assets.entry(asset).or_default();
        match time_ms {
            _ if time_ms < self.period_ms.start => &mut totals.before_period,
            _ if time_ms < self.period_ms.end => &mut totals.in_period,
            _ => &mut totals.after_period,
        }
    }

    /// `record` follows the last entry, and `earlier_record` precedes the first.
    pub(super) fn summarize_assets(
        mut self,
        record: &AccountRecord,
        earlier_record: Option<&AccountRecord>,
        missing_ranges: &[MissingRange],
    ) -> BTreeMap<AssetId, AssetSummary> {
        for (asset, _) in earlier_record.into_iter().chain([record]).flat_map(|record| &record.balances) {
            self.assets.entry(*asset).or_default();
        }
        let missing_time_ms = missing_ranges.iter().map(|range| range.latest_time_ms).max();
        let summarize_asset = |(asset, totals): (AssetId, AssetTotals)| {
            let current_balance = record.get_balance(asset).0;
            let closing_balance = i128::from(current_balance) - totals.after_period.compute_change();
            let opening_balance = closing_balance - totals.in_period.compute_change();
            let earlier_balance = opening_balance - totals.before_period.compute_change();
            let unknown_change_time_ms = totals.unknown_change_time_ms.max(missing_time_ms);
            let check_balance =
                |balance: i128, time_ms| u64::try_from(balance).ok().filter(|_| unknown_change_time_ms < Some(time_ms));
            let reconciliation = match earlier_record.map(|it| earlier_balance - i128::from(it.get_balance(asset).0)) {
                _ if missing_time_ms.is_some() => Reconciliation::Incomplete,
                None => Reconciliation::Unchecked,
                Some(0) => Reconciliation::Reconciled,
                Some(difference) => Reconciliation::Difference(difference),
            };
            let summary = AssetSummary {
                opening_balance: check_balance(opening_balance, self.period_ms.start),
                turnover: totals.in_period,
                closing_balance: check_balance(closing_balance, self.period_ms.end),
                current_balance,
                reconciliation,
            };
            (asset, summary)
        };
        self.assets.into_iter().map(summarize_asset).collect()
    }
}
