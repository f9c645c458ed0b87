//! Comparison of due rows with the published fees and the sender's proven balance.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_api::{describe_amount, format_amount};
use tilbury_types::{
    AccountRecord, Address, Amount, AssetId, AssetRecord, Compound, GovernanceAction, GovernanceState, Leg,
    MAX_LEG_COUNT,
};

use crate::chain::Chain;
use crate::config::PayerConfig;
use crate::error::PayError;
use crate::journal::StoredReceipt;
use crate::row::{Row, get_debit, get_governance_action};
use crate::sender::Sender;

/// A fee with the account price needs no confirmation up to the highest of this number of whole units,
/// [`ORDINARY_FEE_BASE_UNITS`], and the amount divided by [`ORDINARY_FEE_DIVISOR`].
const ORDINARY_FEE_UNITS: u64 = 10;
const ORDINARY_FEE_BASE_UNITS: u64 = 1000;
const ORDINARY_FEE_DIVISOR: u64 = 10;
/// Number of recipients whose accounts are requested at the same time.
const ACCOUNT_REQUEST_COUNT: usize = 16;

/// What the rows cost in one asset.
#[derive(Default)]
struct Cost {
    /// The sum of the fees if every recipient has an account. They are charged before any mint.
    fees: u128,
    debits: u128,
    mints: u128,
    recipients: BTreeSet<Address>,
}

/// Returns the highest sum of a fee and an account price that `leg`, whose fee asset has `record`, pays without a confirmation.
fn compute_fee_limit(record: &AssetRecord, leg: &Leg) -> u64 {
    (ORDINARY_FEE_UNITS.saturating_mul(10u64.saturating_pow(record.decimals.into())))
        .max(ORDINARY_FEE_BASE_UNITS)
        .max(leg.get_transfer().map_or(0, |transfer| transfer.amount.0) / ORDINARY_FEE_DIVISOR)
}

/// The published fees and limits.
pub(crate) struct Fees {
    assets: Vec<AssetRecord>,
    account_prices: Vec<Amount>,
    /// The number of legs that fit in a transaction and in a block.
    pub(crate) max_leg_count: usize,
}

impl Fees {
    pub(crate) async fn fetch(chain: &mut impl Chain, sender: &Sender) -> Result<Self, PayError> {
        let Some(state) = chain.fetch_governance().await? else {
            let account_prices = vec![Amount(0); sender.assets.len()];
            return Ok(Self { assets: sender.assets.clone(), account_prices, max_leg_count: 1 });
        };
        match state.assets.get(sender.assets.len()).filter(|_| sender.config.requires_all_assets) {
            Some(asset) => Err(PayError::OutdatedAssets(asset.code.clone())),
            None => Ok(Self::from_state(&state, &sender.config)),
        }
    }

    pub(crate) fn from_state(state: &GovernanceState, config: &PayerConfig) -> Self {
        // A deposit has two legs.
        let max_leg_count = config.max_part_length.clamp(2, MAX_LEG_COUNT).min(state.block_limit as usize);
        Self { assets: state.assets.clone(), account_prices: state.account_prices.clone(), max_leg_count }
    }

    /// Returns the record and the account price of the fee asset of `row`.
    fn find_asset(&self, row: &Row) -> Result<(&AssetRecord, u64), PayError> {
        let index = usize::from(row.leg.get_fee_asset().0);
        let price = self.account_prices.get(index).map(|price| price.0);
        self.assets.get(index).zip(price).ok_or(PayError::UnknownFee(row.line_number))
    }

    /// Refuses a row whose fee is out of proportion to it.
    pub(crate) fn check_fees(&self, rows: &[&Row]) -> Result<(), PayError> {
        for row @ &&Row { line_number, ref leg } in rows {
            let (record, price) = self.find_asset(row)?;
            let limit = compute_fee_limit(record, leg);
            let max_fee = record.fee.0.saturating_add(price);
            if max_fee > limit {
                let [fee, limit] =
                    [max_fee, limit].map(|it| describe_amount(&self.assets, leg.get_fee_asset(), Amount(it)));
                return Err(PayError::HighFee { line_number, fee, limit });
            }
        }
        Ok(())
    }

    /// Makes the ledger skip `compound`, whose legs have one fee asset, if that fee has become too high for one of them.
    pub(crate) fn limit_fees(&self, compound: &mut Compound) {
        let compute_limit = |(_, leg): (_, &Leg)| {
            let asset = leg.get_fee_asset();
            (asset, self.assets.get(usize::from(asset.0)).map_or(0, |record| compute_fee_limit(record, leg)))
        };
        let (limit, leg_count) = (compound.iterate_legs().map(compute_limit).min(), compound.count_legs() as u64);
        compound.max_fees =
            Vec::from_iter(limit.map(|(asset, limit)| (asset, Amount(limit.saturating_mul(leg_count)))));
    }

    /// Returns the fees in the asset of `leg`, unless they need a confirmation that `config` lacks.
    pub(crate) fn approve_fee(&self, leg: &Leg, config: &PayerConfig) -> Result<tilbury_types::AssetFees, PayError> {
        let row = Row::from(leg.clone());
        if !config.accepts_high_fee {
            self.check_fees(&[&row])?;
        }
        self.find_asset(&row)
            .map(|(record, price)| tilbury_types::AssetFees { fee: record.fee, account_price: Amount(price) })
    }

    pub(crate) fn get_assets(&self) -> &[AssetRecord] {
        &self.assets
    }

    /// Returns whether `row` costs `account` nothing, because it is an issuer's action in its own asset.
    pub(crate) fn is_free(&self, account: &Address, row: &Row) -> bool {
        matches!(
            row.leg,
            Leg::Governance(_) | Leg::Cancel { .. } | Leg::SetAdmission { .. } | Leg::SetRestriction { .. }
        ) && self.find_asset(row).is_ok_and(|(record, _)| record.issuer == *account)
    }

    /// Returns the maximum fees of an offline transaction with `rows`. Each is the lowest power of ten that covers the
    /// fees, the surcharge, and the account price of every recipient.
    pub(crate) fn choose_max_fees(&self, rows: &[&Row]) -> Result<Vec<(AssetId, Amount)>, PayError> {
        let mut totals = BTreeMap::new();
        for row in rows {
            let (record, price) = self.find_asset(row)?;
            let (total, _) = totals.entry(row.leg.get_fee_asset()).or_insert((u128::from(price), row.line_number));
            *total += u128::from(record.fee.0) + row.leg.get_transfer().map_or(0, |_| u128::from(price));
        }
        let round_up = |(asset, (total, line_number))| {
            let mut powers = std::iter::successors(Some(1u64), |fee| fee.checked_mul(10));
            Ok((asset, Amount(powers.find(|fee| u128::from(*fee) >= total).ok_or(PayError::UnknownFee(line_number))?)))
        };
        totals.into_iter().map(round_up).collect()
    }

    /// Checks that the balances of `account` cover `rows`, and the surcharge of each transaction that starts with one
    /// of `offline_rows`. `record` precedes `later_receipts`, which are taken to have cost as much as they can.
    pub(crate) async fn check_balances(
        &self,
        chain: &mut impl Chain,
        (account, record, later_receipts): (&Address, &AccountRecord, &[StoredReceipt]),
        rows: &[&Row],
        offline_rows: &[Row],
    ) -> Result<(), PayError> {
        let mut costs = BTreeMap::<AssetId, Cost>::new();
        for row in rows {
            let (cost, (asset, price)) = (costs.entry(row.leg.get_fee_asset()).or_default(), self.find_asset(row)?);
            let is_charged = !self.is_free(account, row);
            cost.fees += u128::from(if is_charged { asset.fee.0 } else { 0 });
            match (get_governance_action(&row.leg), row.leg.get_transfer()) {
                (Some(GovernanceAction::Mint(_, amount)), _) => cost.mints += u128::from(amount.0),
                (Some(GovernanceAction::SetSigners(_)), _) if is_charged && offline_rows.is_empty() => {
                    cost.fees += u128::from(price);
                }
                (_, Some(transfer)) => {
                    cost.debits += u128::from(transfer.amount.0);
                    cost.recipients.insert(transfer.recipient);
                }
                _ => {}
            }
        }
        for row in offline_rows.iter().filter(|row| !self.is_free(account, row)) {
            costs.entry(row.leg.get_fee_asset()).or_default().fees += u128::from(self.find_asset(row)?.1);
        }
        for (asset, cost) in costs {
            let balance = self.estimate_balance(asset, record, later_receipts);
            let mut total = cost.fees + cost.debits.saturating_sub(cost.mints);
            let price = u128::from(self.account_prices[usize::from(asset.0)].0);
            // Recipients are requested only while the result depends on whether they have accounts.
            let mut recipients = Vec::from_iter(cost.recipients);
            while (total..total + price * recipients.len() as u128).contains(&balance.into()) {
                let addresses = recipients.split_off(recipients.len().saturating_sub(ACCOUNT_REQUEST_COUNT));
                total += price * chain.count_new_accounts(&addresses).await? as u128;
            }
            self.check_shortfall(asset, balance, total)?;
        }
        Ok(())
    }

    /// Returns the number of the first of `rows` whose fees `account` can pay. Fails if that is none of them, or not
    /// all unless `is_divisible`. The other parameters are as in [`Self::check_balances`].
    pub(crate) fn count_payable_rows(
        &self,
        (account, record, later_receipts): (&Address, &AccountRecord, &[StoredReceipt]),
        rows: &[&Row],
        is_divisible: bool,
    ) -> Result<usize, PayError> {
        let mut totals = BTreeMap::new();
        for (index, row) in rows.iter().enumerate().filter(|(_, row)| !self.is_free(account, row)) {
            let (asset, fee) = (row.leg.get_fee_asset(), self.find_asset(row)?.0.fee);
            let (balance, total) =
                totals.entry(asset).or_insert_with(|| (self.estimate_balance(asset, record, later_receipts), 0));
            *total += u128::from(fee.0);
            match self.check_shortfall(asset, *balance, *total) {
                Err(_) if is_divisible && index > 0 => return Ok(index),
                result => result?,
            }
        }
        Ok(rows.len())
    }

    /// Returns the lowest balance in `asset` that `later_receipts` can have left of that in `record`.
    fn estimate_balance(&self, asset: AssetId, record: &AccountRecord, later_receipts: &[StoredReceipt]) -> u64 {
        let (fee, price) = (self.assets[usize::from(asset.0)].fee.0, self.account_prices[usize::from(asset.0)].0);
        let later_legs = later_receipts.iter().map(|receipt| receipt.leg.as_ref());
        let debits = later_legs.filter(|leg| leg.is_none_or(|leg| leg.get_fee_asset() == asset));
        (debits.flat_map(|leg| [leg.map_or(0, |leg| get_debit(leg).0), fee, price]))
            .fold(record.get_balance(asset).0, u64::saturating_sub)
    }

    /// Fails if `total` exceeds `balance`.
    fn check_shortfall(&self, asset: AssetId, balance: u64, total: u128) -> Result<(), PayError> {
        let AssetRecord { code, decimals, .. } = &self.assets[usize::from(asset.0)];
        let shortfall = total.saturating_sub(balance.into()).try_into().unwrap_or(u64::MAX);
        if shortfall == 0 {
            return Ok(());
        }
        let [balance, shortfall] = [balance, shortfall].map(|units| format_amount(Amount(units), *decimals));
        Err(PayError::InsufficientBalance { asset_code: code.clone(), balance, shortfall })
    }
}
