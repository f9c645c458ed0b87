//! Comparison of the rows that need a signature with the published fees and the sender's proven balance.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_api::{describe_amount, format_amount};
use tilbury_types::{AccountRecord, Action, Address, Amount, AssetId, AssetRecord, GovernanceAction};

use super::chain::Chain;
use super::error::PayError;
use super::plan::PayableRow;
use super::row::{Row, get_transfer};
use super::sender::Sender;
use super::signer::Signer;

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
    /// The sum of the amounts and fees if every recipient has an account.
    total: u128,
    recipients: BTreeSet<Address>,
}

/// The assets with their published fees.
struct Fees {
    assets: Vec<AssetRecord>,
    account_prices: Vec<Amount>,
}

/// Checks the fees of `rows`, and that the balance of `sender` covers them and the amounts of the transfers.
/// `account` is its record, or `None` if a later final block is known to have changed that.
pub(super) async fn check_funds(
    chain: &mut impl Chain,
    sender: &Sender,
    account: Option<&AccountRecord>,
    rows: &[PayableRow<'_>],
) -> Result<(), PayError> {
    if let Some(account) = account {
        match Fees::fetch(chain, sender).await?.check_rows(chain, sender, account, rows).await {
            // The funds, the asset or a lower fee can have arrived in the latest final block.
            Err(PayError::InsufficientBalance { .. } | PayError::UnknownFee(_) | PayError::HighFee { .. }) => {}
            result => return result,
        }
    }
    let account = chain.fetch_audit(true).await?.record;
    Fees::fetch(chain, sender).await?.check_rows(chain, sender, &account, rows).await
}

/// Checks only the fees of `rows`.
pub(super) async fn check_fees(
    chain: &mut impl Chain,
    sender: &Sender,
    rows: &[PayableRow<'_>],
) -> Result<(), PayError> {
    let fees = Fees::fetch(chain, sender).await?;
    rows.iter().try_for_each(|payable| fees.compute_cost(sender, payable.row).map(drop))
}

impl Fees {
    async fn fetch(chain: &mut impl Chain, sender: &Sender) -> Result<Self, PayError> {
        let Some(state) = chain.fetch_governance().await? else {
            return Ok(Self { assets: sender.assets.clone(), account_prices: vec![Amount(0); sender.assets.len()] });
        };
        match state.assets.get(sender.assets.len()).filter(|_| sender.config.requires_all_assets) {
            Some(asset) => Err(PayError::OutdatedAssets(asset.code.clone())),
            None => Ok(Self { assets: state.assets, account_prices: state.account_prices }),
        }
    }

    /// Returns what `row` costs `sender` if its recipient has an account.
    fn compute_cost(&self, sender: &Sender, &Row { line_number, ref action }: &Row) -> Result<u128, PayError> {
        let (asset, amount) = (action.get_fee_asset(), get_transfer(action).map_or(0, |transfer| transfer.amount.0));
        let (record, price) =
            (self.assets.get(usize::from(asset.0)).zip(self.account_prices.get(usize::from(asset.0))))
                .ok_or(PayError::UnknownFee(line_number))?;
        let request = if let Action::Governance(request) = action { Some(&request.action) } else { None };
        if request.is_some() && record.issuer == sender.signer.get_address() {
            return Ok(0);
        }
        // The signers of an offline transaction have consented to its maximum fee.
        let is_offline = matches!(sender.signer, Signer::Offline(_));
        let max_fee = record.fee.0.saturating_add(price.0);
        let limit = (ORDINARY_FEE_UNITS.saturating_mul(10u64.saturating_pow(record.decimals.into())))
            .max(ORDINARY_FEE_BASE_UNITS)
            .max(amount / ORDINARY_FEE_DIVISOR);
        if max_fee > limit && !is_offline && !sender.config.accepts_high_fee {
            let [fee, limit] = [max_fee, limit].map(|units| describe_amount(&self.assets, asset, Amount(units)));
            return Err(PayError::HighFee { line_number, fee, limit });
        }
        let has_surcharge = is_offline || matches!(request, Some(GovernanceAction::SetSigners(_)));
        Ok(u128::from(amount) + u128::from(if has_surcharge { max_fee } else { record.fee.0 }))
    }

    async fn check_rows(
        &self,
        chain: &mut impl Chain,
        sender: &Sender,
        account: &AccountRecord,
        rows: &[PayableRow<'_>],
    ) -> Result<(), PayError> {
        let mut costs = BTreeMap::<AssetId, Cost>::new();
        for PayableRow { row, .. } in rows {
            let cost = costs.entry(row.action.get_fee_asset()).or_default();
            cost.total += self.compute_cost(sender, row)?;
            cost.recipients.extend(get_transfer(&row.action).map(|transfer| transfer.recipient));
        }
        if !sender.config.is_balance_checked {
            return Ok(());
        }
        for (asset, Cost { mut total, recipients }) in costs {
            let (balance, price) =
                (account.get_balance(asset), u128::from(self.account_prices[usize::from(asset.0)].0));
            // Recipients are requested only while the result depends on whether they have accounts.
            let mut recipients = Vec::from_iter(recipients);
            while (total..total + price * recipients.len() as u128).contains(&balance.0.into()) {
                let addresses = recipients.split_off(recipients.len().saturating_sub(ACCOUNT_REQUEST_COUNT));
                total += price * chain.count_new_accounts(&addresses).await? as u128;
            }
            let shortfall = Amount(total.saturating_sub(balance.0.into()).try_into().unwrap_or(u64::MAX));
            if shortfall.0 > 0 {
                let AssetRecord { code, decimals, .. } = &self.assets[usize::from(asset.0)];
                let [balance, shortfall] = [balance, shortfall].map(|amount| format_amount(amount, *decimals));
                return Err(PayError::InsufficientBalance { asset_code: code.clone(), balance, shortfall });
            }
        }
        Ok(())
    }
}
