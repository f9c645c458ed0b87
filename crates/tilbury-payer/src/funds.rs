//! Comparison of due rows with the published fees and the sender's proven balance.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use tilbury_api::{ControlsView, describe_amount, format_amount, paths};
use tilbury_client::{ClientError, QueryClient};
use tilbury_orders::ReceiptSource;
use tilbury_types::{
    AccountRecord, Address, Amount, AssetFees, AssetId, AssetRecord, Compound, GovernanceAction, GovernanceState, Leg,
    MAX_LEG_COUNT, ProtocolRules,
};

use crate::config::PayerConfig;
use crate::error::PayError;
use crate::gateways::Payer;
use crate::row::get_governance_action;

/// A fee with the account price needs no confirmation up to the highest of this number of whole units,
/// [`ORDINARY_FEE_BASE_UNITS`], and the amount divided by [`ORDINARY_FEE_DIVISOR`].
const ORDINARY_FEE_UNITS: u64 = 10;
const ORDINARY_FEE_BASE_UNITS: u64 = 1000;
const ORDINARY_FEE_DIVISOR: u64 = 10;
/// Number of recipients whose accounts are requested at the same time.
const ACCOUNT_REQUEST_COUNT: usize = 16;

/// A row that is about to be signed.
#[derive(Clone, Copy)]
pub(crate) struct DueRow<'a> {
    pub(crate) line_number: u64,
    pub(crate) leg: &'a Leg,
    /// Number of account prices that it pays apart from its recipient's: for a permanent key, and for an offline transaction.
    pub(crate) price_count: u64,
}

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
    /// It is empty on a chain of protocol version 1, whose fees are those of its genesis document and never change.
    assets: Vec<AssetRecord>,
    account_prices: Vec<Amount>,
    config: PayerConfig,
    /// The number of legs that fit in a transaction and in a block.
    pub(crate) max_leg_count: usize,
}

impl Fees {
    pub(crate) fn new(state: Option<&GovernanceState>, config: PayerConfig) -> Self {
        let compound_state =
            state.filter(|it| ProtocolRules::for_version(it.protocol_version).has_compound_transactions);
        Self {
            assets: state.map(|it| it.assets.clone()).unwrap_or_default(),
            account_prices: state.map(|it| it.account_prices.clone()).unwrap_or_default(),
            config,
            max_leg_count: compound_state.map_or(1, |it| MAX_LEG_COUNT.min(it.block_limit as usize)),
        }
    }

    pub(crate) fn get_assets(&self) -> &[AssetRecord] {
        &self.assets
    }

    pub(crate) fn get_account_price(&self, asset: AssetId) -> Amount {
        self.account_prices.get(usize::from(asset.0)).copied().unwrap_or(Amount(0))
    }

    /// Returns the record and the account price of the fee asset of `row`.
    fn find_asset(&self, row: DueRow) -> Result<(&AssetRecord, u64), PayError> {
        let index = usize::from(row.leg.get_fee_asset().0);
        let price = self.account_prices.get(index).map(|price| price.0);
        self.assets.get(index).zip(price).ok_or(PayError::UnknownFee(row.line_number))
    }

    /// Returns the fees of `account` for `row`, unless they are out of proportion to it and the user has not confirmed them.
    pub(crate) fn approve_fee(&self, account: &Address, row: DueRow) -> Result<AssetFees, PayError> {
        if self.assets.is_empty() || self.is_free(account, row.leg) {
            return Ok(AssetFees { fee: Amount(0), account_price: Amount(0) });
        }
        let (record, price) = self.find_asset(row)?;
        let limit = compute_fee_limit(record, row.leg);
        let max_fee = record.fee.0.saturating_add(price);
        if max_fee > limit && !self.config.accepts_high_fee {
            let [fee, limit] =
                [max_fee, limit].map(|it| describe_amount(&self.assets, row.leg.get_fee_asset(), Amount(it)));
            return Err(PayError::HighFee { line_number: row.line_number, fee, limit });
        }
        Ok(AssetFees { fee: record.fee, account_price: Amount(price) })
    }

    /// Returns the price that `account` pays for a permanent key whose first leg is `leg`, unless it is zero.
    pub(crate) fn describe_key_price(&self, account: &Address, leg: &Leg) -> Option<String> {
        let asset = leg.get_fee_asset();
        let price =
            self.account_prices.get(usize::from(asset.0)).filter(|it| it.0 > 0 && !self.is_free(account, leg))?;
        Some(describe_amount(&self.assets, asset, *price))
    }

    /// Fails if a permanent key whose first leg is `leg` has a price that the user has not confirmed.
    pub(crate) fn approve_key_price(&self, account: &Address, leg: &Leg) -> Result<(), PayError> {
        match self.config.accepts_key_price {
            true => Ok(()),
            false => self.describe_key_price(account, leg).map_or(Ok(()), |price| Err(PayError::KeyPrice(price))),
        }
    }

    /// Makes the ledger skip `compound`, whose legs have one fee asset, if that fee has become too high for one of them. The
    /// fees that they were checked against can be as old as a pause or an outage.
    pub(crate) fn limit_fees(&self, compound: &mut Compound) {
        // An offline transaction must have a limit.
        if self.config.accepts_high_fee && !compound.is_offline {
            return;
        }
        let asset = compound.instructions[0].legs[0].get_fee_asset();
        let Some(record) = self.assets.get(usize::from(asset.0)) else { return };
        let price = self.account_prices[usize::from(asset.0)].0;
        let ordinary_limit = compound.iterate_legs().map(|(_, leg)| compute_fee_limit(record, leg)).min().unwrap_or(0);
        let leg_limit = ordinary_limit.max(record.fee.0.saturating_add(price));
        let key_count = compound.instructions.iter().filter(|it| it.key.is_some_and(|key| key.is_permanent())).count();
        let prices = price.saturating_mul(key_count as u64 + u64::from(compound.is_offline));
        let limit = leg_limit.saturating_mul(compound.count_legs() as u64).saturating_add(prices);
        compound.max_fees = vec![(asset, Amount(limit))];
    }

    /// Returns whether `leg` costs `account` nothing, because it is an issuer's action in its own asset.
    pub(crate) fn is_free(&self, account: &Address, leg: &Leg) -> bool {
        !matches!(leg, Leg::Transfer(_) | Leg::PayInvoice { .. } | Leg::Staking(_))
            && !matches!(leg, Leg::Hold(_) | Leg::Capture(_) | Leg::Release { .. })
            && self.assets.get(usize::from(leg.get_fee_asset().0)).is_some_and(|record| record.issuer == *account)
    }

    /// Returns what `row` costs `account` if its recipient has an account.
    fn compute_fee(&self, account: &Address, row: DueRow) -> Result<u128, PayError> {
        let (record, price) = self.find_asset(row)?;
        let sets_signers = matches!(get_governance_action(row.leg), Some(GovernanceAction::SetSigners(_)));
        let prices = u128::from(price) * u128::from(row.price_count + u64::from(sets_signers));
        Ok(if self.is_free(account, row.leg) { 0 } else { u128::from(record.fee.0) + prices })
    }

    /// Returns the maximum fees of an offline transaction with `rows`. Each is the lowest power of ten that covers the
    /// fees, the prices, and the account price of every recipient.
    pub(crate) fn choose_max_fees(&self, rows: &[DueRow]) -> Result<Vec<(AssetId, Amount)>, PayError> {
        let mut totals = BTreeMap::new();
        for row in rows {
            let (record, price) = self.find_asset(*row)?;
            let (total, _) = totals.entry(row.leg.get_fee_asset()).or_insert((u128::from(price), row.line_number));
            let price_count = row.price_count + u64::from(row.leg.get_transfer().is_some());
            *total += u128::from(record.fee.0) + u128::from(price) * u128::from(price_count);
        }
        let round_up = |(asset, (total, line_number))| {
            let mut powers = std::iter::successors(Some(1u64), |fee| fee.checked_mul(10));
            Ok((asset, Amount(powers.find(|fee| u128::from(*fee) >= total).ok_or(PayError::UnknownFee(line_number))?)))
        };
        totals.into_iter().map(round_up).collect()
    }

    /// Checks that the proven balances of the account of `payer` cover `rows`.
    pub(crate) async fn check_balances(&self, payer: &Payer, rows: &[DueRow<'_>]) -> Result<(), PayError> {
        let mut costs = BTreeMap::<AssetId, Cost>::new();
        for row in rows.iter().filter(|_| !self.assets.is_empty()) {
            let cost = costs.entry(row.leg.get_fee_asset()).or_default();
            cost.fees += self.compute_fee(&payer.get_account(), *row)?;
            if let Some(GovernanceAction::Mint(_, amount)) = get_governance_action(row.leg) {
                cost.mints += u128::from(amount.0);
            }
            if let Some(transfer) = row.leg.get_transfer() {
                cost.debits += u128::from(transfer.amount.0);
                cost.recipients.insert(transfer.recipient);
            }
        }
        let mut audit = payer.get_audit();
        for (asset, cost) in costs {
            let price = u128::from(self.account_prices[usize::from(asset.0)].0);
            let mut total = cost.fees + cost.debits.saturating_sub(cost.mints);
            // An audit lacks the latest block, whose payments can have spent the balance.
            if let Some(claimed) = payer.fetch_claimed_balance(&self.assets[usize::from(asset.0)]).await
                && claimed < audit.record.get_balance(asset).0
                && u128::from(claimed) < total + price * cost.recipients.len() as u128
            {
                audit = payer.fetch_settled_audit().await?;
            }
            let balance = audit.record.get_balance(asset).0;
            // Recipients are requested only while the result depends on whether they have accounts.
            let mut recipients = Vec::from_iter(cost.recipients);
            while (total..total + price * recipients.len() as u128).contains(&balance.into()) {
                let addresses = recipients.split_off(recipients.len().saturating_sub(ACCOUNT_REQUEST_COUNT));
                let absences =
                    try_join_all(addresses.into_iter().map(|address| is_account_absent(payer, address))).await?;
                total += price * absences.into_iter().filter(|is_absent| *is_absent).count() as u128;
            }
            self.check_shortfall(asset, balance, total)?;
        }
        Ok(())
    }

    /// Returns the number of the first of `rows` whose fees `account` can pay from `record`. Fails if that is none.
    pub(crate) fn count_payable_rows(
        &self,
        account: &Address,
        record: &AccountRecord,
        rows: &[DueRow],
    ) -> Result<usize, PayError> {
        let mut totals = BTreeMap::<_, u128>::new();
        for (index, row) in rows.iter().enumerate().filter(|_| !self.assets.is_empty()) {
            let asset = row.leg.get_fee_asset();
            let total = totals.entry(asset).or_default();
            *total += self.compute_fee(account, *row)?;
            match self.check_shortfall(asset, record.get_balance(asset).0, *total) {
                Err(_) if index > 0 => return Ok(index),
                result => result?,
            }
        }
        Ok(rows.len())
    }

    /// Fails if `total` exceeds `balance`.
    fn check_shortfall(&self, asset: AssetId, balance: u64, total: u128) -> Result<(), PayError> {
        let AssetRecord { code, decimals, .. } = &self.assets[usize::from(asset.0)];
        let shortfall = total.saturating_sub(balance.into()).try_into().unwrap_or(u64::MAX);
        if shortfall == 0 {
            return Ok(());
        }
        let [balance, shortfall] = [balance, shortfall].map(|units| format_amount(Amount(units), *decimals));
        Err(PayError::InsufficientFunds { asset_code: code.clone(), balance, shortfall })
    }
}

/// A restricted gateway proves no other customer's account, so the answer is then its claim.
async fn is_account_absent(payer: &Payer, address: Address) -> Result<bool, ClientError> {
    let query = |mut client: QueryClient| async move {
        let result = match client.fetch_account(&address).await {
            Err(error) if error.is_forbidden() => {
                let path = paths::fill_path(paths::ACCOUNT_CONTROLS, address);
                client.fetch_json::<ControlsView>(&path).await.map(|view| view.is_absent)
            }
            result => result.map(|(account, _)| account.get_record().is_none()),
        };
        (result, client)
    };
    payer.run_order_query(query).await
}

impl Payer {
    /// Returns the result of `check_fees` for the latest fees. With `is_settled`, a failure follows from the present ones.
    pub(crate) async fn check_present_fees<T>(
        &self,
        is_settled: bool,
        check_fees: impl Fn(&Fees) -> Result<T, PayError>,
    ) -> Result<T, PayError> {
        match check_fees(&self.get_fees()) {
            Err(_) if is_settled => {}
            result => return result,
        }
        self.refresh_governance(true).await?;
        check_fees(&self.get_fees())
    }
}
