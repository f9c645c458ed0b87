//! What limited keys may spend. Execution and admission share these rules.
//!
//! A transaction gets an [`Allowance`] for each party that a limited key authorizes, and subtracts every cost from it. Its
//! costs then join those of the block, which reach the accounts' records together, so that each is hashed once.

use std::sync::Arc;

use tilbury_types::{
    Address, Amount, AssetId, AssetLimit, CHANGEOVER_NAME, Compound, KeyId, LimitedKeyChange, MAX_ASSET_LIMIT_COUNT,
    ResultCode, SkipReason,
};

use super::Governance;
use crate::error::check_condition;
use crate::state::tree::Located;
use crate::{AssetBudget, LimitedKey};

/// What a limited key can still spend of an account in one transaction.
#[derive(Clone, Debug)]
pub(crate) struct Allowance {
    pub(crate) account: Address,
    key: Address,
    assets: Vec<AssetAllowance>,
}

#[derive(Clone, Debug)]
struct AssetAllowance {
    limit: AssetLimit,
    /// The rest of the daily limit before the transaction.
    available: Amount,
    /// The costs of the transaction so far. They never exceed `available`.
    spent: Amount,
}

impl Allowance {
    fn find_asset(&self, asset: AssetId) -> Option<&AssetAllowance> {
        self.assets.iter().find(|it| it.limit.asset == asset)
    }

    /// Returns the rest of the daily limit of `asset` before the transaction.
    pub(crate) fn get_available_amount(&self, asset: AssetId) -> Amount {
        self.find_asset(asset).map_or(Amount(0), |it| it.available)
    }

    /// Checks that the key can spend `cost` of `asset` on a leg for which it has already spent `paid_fee`.
    pub(crate) fn check_cost(&self, asset: AssetId, cost: u128, paid_fee: Amount) -> Result<(), ResultCode> {
        let AssetAllowance { limit, available, spent } = self.find_asset(asset).ok_or(ResultCode::NOT_PERMITTED)?;
        let leg_cost = cost + u128::from(paid_fee.0);
        check_condition(leg_cost <= limit.max_payment.0.into(), ResultCode::PAYMENT_LIMIT_EXCEEDED)?;
        check_condition(cost <= (available.0 - spent.0).into(), ResultCode::DAILY_LIMIT_EXCEEDED)
    }

    /// Subtracts `cost`, which [`Self::check_cost`] has accepted.
    pub(crate) fn spend_amount(&mut self, asset: AssetId, cost: u128) {
        let it = self.assets.iter_mut().find(|it| it.limit.asset == asset).expect("check_cost has found the asset");
        let spent = u128::from(it.spent.0) + cost;
        assert!(spent <= it.available.0.into(), "check_cost has compared the cost with the daily limit");
        it.spent = Amount(spent as u64);
    }

    /// Subtracts the `fee` of a leg, which the sender pays whatever the leg's result.
    pub(super) fn spend_fee(&mut self, asset: AssetId, fee: Amount) -> Result<(), SkipReason> {
        match self.check_cost(asset, fee.0.into(), Amount(0)) {
            Ok(()) => self.spend_amount(asset, fee.0.into()),
            Err(ResultCode::NOT_PERMITTED) => return Err(SkipReason::AssetWithoutLimit(asset)),
            Err(ResultCode::PAYMENT_LIMIT_EXCEEDED) => return Err(SkipReason::FeeAbovePaymentLimit(asset)),
            Err(_) => return Err(SkipReason::FeeAboveDailyLimit(asset)),
        }
        Ok(())
    }
}

impl Governance {
    /// Returns the allowance of `key`, which has signed `compound` of `sender` for `account`, in a block at `time_ms`.
    pub(super) fn open_allowance(
        &self,
        (account, key): (Address, &LimitedKey),
        (compound, sender): (&Compound, &Address),
        time_ms: u64,
    ) -> Result<Allowance, SkipReason> {
        if u64::from(key.expiry_s) < time_ms / 1000 {
            return Err(SkipReason::LimitedKeyExpired { expiry_s: key.expiry_s });
        }
        // The changeover key revokes transactions that the account's signers have signed.
        let changeover_id = KeyId::derive(CHANGEOVER_NAME.as_bytes(), 0);
        let own_instructions = compound.instructions.iter().filter(|it| it.get_owner(sender) == account);
        if own_instructions.filter_map(|it| it.key).any(|it| it.id == changeover_id) {
            return Err(SkipReason::NotPermitted);
        }
        let block_costs = self.block_costs.get(&account);
        let open_asset = |budget: &AssetBudget| {
            let block_cost = block_costs.and_then(|it| it.get(&(key.key, budget.limit.asset))).map_or(0, |it| it.0);
            let used_amount = budget.sum_costs(time_ms).0.saturating_add(block_cost);
            // The signers can have lowered the limit below what is used.
            let available = Amount(budget.limit.daily_limit.0.saturating_sub(used_amount));
            AssetAllowance { limit: budget.limit, available, spent: Amount(0) }
        };
        Ok(Allowance { account, key: key.key, assets: key.budgets.iter().map(open_asset).collect() })
    }

    /// Adds what a transaction has spent of `allowance` to the costs of the block.
    pub(crate) fn close_allowance(&mut self, allowance: &Allowance) {
        for AssetAllowance { limit, spent, .. } in allowance.assets.iter().filter(|it| it.spent.0 > 0) {
            let costs = self.block_costs.entry(allowance.account).or_default();
            costs.entry((allowance.key, limit.asset)).or_default().0 += spent.0;
        }
    }

    /// Moves the costs of the block at `time_ms` into the records of the keys that still exist.
    pub(crate) fn commit_costs(&mut self, time_ms: u64) {
        let mut records = Vec::new();
        for (account, costs) in std::mem::take(&mut self.block_costs) {
            let mut controls = self.get_controls(&account).expect("a record is never removed").clone();
            for LimitedKey { key, budgets, .. } in &mut controls.limited_keys {
                for budget in budgets {
                    costs.get(&(*key, budget.limit.asset)).inspect(|cost| budget.add_cost(time_ms, **cost));
                }
            }
            records.push(Located::new(Arc::new(controls)));
        }
        records.sort_unstable_by(Located::compare_paths);
        self.controls.update_sorted(&records);
    }

    /// Executes `Leg::SetLimitedKey` of the account `owner` in a block at `time_ms`.
    pub(crate) fn set_limited_key(
        &mut self,
        owner: Address,
        LimitedKeyChange { key, limits, .. }: &LimitedKeyChange,
        time_ms: u64,
    ) -> Result<(), ResultCode> {
        let controls = self.get_controls(&owner);
        let keys = controls.map_or(&[][..], |controls| &controls.limited_keys);
        let position = keys.binary_search_by_key(key, |it| it.key);
        if let Some(limits) = limits {
            // The address's own key signs plain transfers, whose path reads no limits.
            let signers = controls.and_then(|controls| controls.signers.as_ref());
            let is_signer = *key == owner || signers.is_some_and(|it| it.keys.contains(key));
            check_condition(!is_signer, ResultCode::KEY_IS_SIGNER)?;
            check_condition(u64::from(limits.expiry_s) >= time_ms / 1000, ResultCode::INVALID_EXPIRY)?;
            let other_count: usize = keys.iter().filter(|it| it.key != *key).map(|it| it.budgets.len()).sum();
            check_condition(other_count + limits.assets.len() <= MAX_ASSET_LIMIT_COUNT, ResultCode::TOO_MANY_LIMITS)?;
        } else {
            // A mistyped key must not look like a revocation.
            check_condition(position.is_ok(), ResultCode::UNKNOWN_LIMITED_KEY)?;
        }
        // The earlier costs of this block belong to the keys as they are now. This follows the checks, because the failure
        // of an atomic transaction restores the records, and would lose those costs.
        self.commit_costs(time_ms);
        self.update_controls(owner, |controls| {
            let previous = position.ok().map(|index| controls.limited_keys.remove(index));
            if let Some(limits) = limits {
                let (Ok(index) | Err(index)) = position;
                controls.limited_keys.insert(index, LimitedKey::new(*key, limits, previous.as_ref()));
            }
        });
        Ok(())
    }
}
