//! Sums the entries of a statement, and derives the balances. Sums are base units, and can exceed 64 bits.

use std::collections::BTreeMap;
use std::ops::Range;

use tilbury_types::{AccountRecord, AssetId, GovernanceAction, ReceiptDetail, ResultCode, STAKING_ASSET};

use super::{EntryKind, MissingRange, StatementContext, StatementEntry};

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
    /// The balance changed by this amount without a receipt, at unknown times. It is a genesis allocation, or the sum of
    /// rewards and changes of stake.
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
    /// if a reward can have separated it from each proof, or if the receipts lead to an impossible balance.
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
    in_period: Turnover,
    after_period: Turnover,
    /// The entries that follow the earlier proof, or all without one.
    after_earlier_proof: Turnover,
    /// The latest time of an entry without an amount.
    unknown_change_time_ms: Option<u64>,
}

pub(super) struct Totals {
    period_ms: Range<u64>,
    earlier_time_ms: Option<u64>,
    proof_time_ms: u64,
    is_validator_owner: bool,
    is_staking_issuer: bool,
    assets: BTreeMap<AssetId, AssetTotals>,
}

impl Totals {
    /// `earlier_time_ms` and `proof_time_ms` are the times of the account's proofs.
    pub(super) fn new(
        period_ms: Range<u64>,
        (earlier_time_ms, proof_time_ms): (Option<u64>, u64),
        &StatementContext { is_validator_owner, is_staking_issuer, .. }: &StatementContext,
    ) -> Self {
        Self {
            period_ms,
            earlier_time_ms,
            proof_time_ms,
            is_validator_owner,
            is_staking_issuer,
            assets: BTreeMap::new(),
        }
    }

    /// Adds `entry`. Entries must arrive in ascending order of time.
    pub(super) fn add_entry(&mut self, entry: &StatementEntry<'_>) {
        let (time_ms, asset) = (entry.block.get_timestamp_ms(), entry.asset);
        self.update_turnovers(entry.receipt.get_fee_asset(), time_ms, |it| it.fees += i128::from(entry.fee.0));
        match (entry.kind, entry.amount) {
            (_, None) => {
                self.is_validator_owner = true;
                self.assets.entry(asset).or_default().unknown_change_time_ms = Some(time_ms);
            }
            (_, Some(0)) | (EntryKind::Staking | EntryKind::Governance, _) => {}
            (EntryKind::Sponsored | EntryKind::Cancelled | EntryKind::Refused | EntryKind::Hold, _) => {}
            (EntryKind::Incoming, Some(amount)) => self.update_turnovers(asset, time_ms, |it| it.incoming += amount),
            (EntryKind::Outgoing, Some(amount)) => self.update_turnovers(asset, time_ms, |it| it.outgoing -= amount),
            (EntryKind::Mint, Some(amount)) => self.update_turnovers(asset, time_ms, |it| it.minted += amount),
            (EntryKind::Burn, Some(amount)) => self.update_turnovers(asset, time_ms, |it| it.burned -= amount),
        }
        if let (ReceiptDetail::Governance(request), ResultCode::SUCCESS) = (&entry.receipt.detail, entry.receipt.code) {
            self.is_staking_issuer |= matches!(request.action, GovernanceAction::SetIssuer(STAKING_ASSET, _));
        }
    }

    /// Applies `update` to each turnover of `asset` that includes `time_ms`.
    fn update_turnovers(&mut self, asset: AssetId, time_ms: u64, update: impl Fn(&mut Turnover)) {
        let totals = self.assets.entry(asset).or_default();
        if time_ms >= self.period_ms.start {
            update(if time_ms < self.period_ms.end { &mut totals.in_period } else { &mut totals.after_period });
        }
        if Some(time_ms) >= self.earlier_time_ms {
            update(&mut totals.after_earlier_proof);
        }
    }

    /// `record` follows the last entry, and `earlier_record` is that of the earlier proof, or an empty one.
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
            let earlier_balance = earlier_record.map(|record| record.get_balance(asset).0);
            let derived_balance = i128::from(current_balance) - totals.after_earlier_proof.compute_change();
            let reconciliation = match earlier_balance.map(|balance| derived_balance - i128::from(balance)) {
                _ if missing_time_ms.is_some() => Reconciliation::Incomplete,
                None => Reconciliation::Unchecked,
                Some(0) => Reconciliation::Reconciled,
                Some(difference) => Reconciliation::Difference(difference),
            };
            let unknown_change_time_ms = totals.unknown_change_time_ms.max(missing_time_ms);
            let has_income = self.is_validator_owner || (self.is_staking_issuer && asset == STAKING_ASSET);
            let check_balance = |balance: i128, time_ms| {
                let can_lack_change = match reconciliation {
                    _ if time_ms == self.proof_time_ms => false,
                    Reconciliation::Reconciled => has_income && Some(time_ms) < self.earlier_time_ms,
                    Reconciliation::Difference(_) => has_income || self.earlier_time_ms.is_some(),
                    Reconciliation::Unchecked | Reconciliation::Incomplete => has_income,
                };
                let is_known = !can_lack_change && unknown_change_time_ms < Some(time_ms);
                let proven_balance = earlier_balance.filter(|_| self.earlier_time_ms == Some(time_ms));
                proven_balance.or(u64::try_from(balance).ok().filter(|_| is_known))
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
