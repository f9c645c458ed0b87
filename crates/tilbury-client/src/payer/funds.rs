//! Comparison of the rows that need a signature with the sender's proven balance.

use std::collections::BTreeMap;

use tilbury_api::format_amount;
use tilbury_types::{AccountRecord, Action, Address, Amount, AssetId, AssetRecord};

use super::error::PayError;
use super::plan::PayableRow;
use super::row::get_transfer;

/// Checks that `account`, the record of `sender`, covers the fees of `rows`, and the amounts of those that are transfers.
pub(super) fn check_balances(
    assets: &[AssetRecord],
    (sender, account): (Address, &AccountRecord),
    rows: &[PayableRow],
) -> Result<(), PayError> {
    let is_free = |action: &Action| matches!(action, Action::Governance(request) if assets[usize::from(request.fee_asset.0)].issuer == sender);
    let mut totals = BTreeMap::<AssetId, u128>::new();
    for action in rows.iter().map(|payable| &payable.row.action).filter(|action| !is_free(action)) {
        let (asset, amount) = (action.get_fee_asset(), get_transfer(action).map_or(0, |transfer| transfer.amount.0));
        *totals.entry(asset).or_default() += u128::from(amount) + u128::from(assets[usize::from(asset.0)].fee.0);
    }
    for (asset, total) in totals {
        let balance = account.get_balance(asset);
        let shortfall = Amount(total.saturating_sub(balance.0.into()).try_into().unwrap_or(u64::MAX));
        if shortfall.0 > 0 {
            let AssetRecord { code, decimals, .. } = &assets[usize::from(asset.0)];
            let [balance, shortfall] = [balance, shortfall].map(|amount| format_amount(amount, *decimals));
            return Err(PayError::InsufficientBalance { asset_code: code.clone(), balance, shortfall });
        }
    }
    Ok(())
}
