//! Governance transactions. A failed action changes nothing.

use std::sync::Arc;

use tilbury_types::state::MAX_ASSET_COUNT;
use tilbury_types::{Address, Amount, AssetId, AssetRecord, GovernanceAction, GovernanceState, ResultCode, Term};

use super::Governance;
use crate::account::Account;
use crate::error::check_condition;

impl Governance {
    /// Executes `action` of the account `sender`, and returns the account whose transactions it restricts, if any.
    pub(crate) fn execute_action(
        &mut self,
        action: &GovernanceAction,
        sender: &mut Account,
        open_term: Term,
        time_ms: u64,
        has_candidate: impl Fn(&Address) -> bool,
    ) -> Result<Option<Address>, ResultCode> {
        self.check_role(action, &sender.address)?;
        match *action {
            GovernanceAction::SetSigners(ref signers) => {
                self.update_controls(sender.address, |controls| {
                    controls.signers = Some(signers.clone());
                    // A stolen signer can have added one, which would otherwise outlast its replacement.
                    controls.limited_keys.clear();
                });
            }
            GovernanceAction::SetAuthority(authority) => self.modify_state().authority = authority,
            GovernanceAction::SetBlockLimit(limit) => self.modify_state().block_limit = limit,
            GovernanceAction::AddAsset { ref code, decimals, fees, issuer } => {
                check_condition(
                    self.state.assets.iter().all(|asset| asset.code != *code),
                    ResultCode::ASSET_CODE_USED,
                )?;
                check_condition(self.state.assets.len() < MAX_ASSET_COUNT, ResultCode::TOO_MANY_ASSETS)?;
                let state = self.modify_state();
                state.assets.push(AssetRecord {
                    code: code.clone(),
                    decimals,
                    supply: Amount(0),
                    fee: fees.fee,
                    issuer,
                });
                state.account_prices.push(fees.account_price);
            }
            GovernanceAction::RemoveCandidate(owner) => {
                check_condition(has_candidate(&owner) && !self.is_removed(&owner), ResultCode::NOT_ADMITTED)?;
                self.update_controls(owner, |controls| controls.is_removed = true);
            }
            GovernanceAction::ScheduleVersion(schedule) => self.schedule_version(schedule, open_term)?,
            GovernanceAction::Mint(asset, amount) => {
                check_condition(amount.0 > 0, ResultCode::ZERO_AMOUNT)?;
                let supply = &mut self.modify_asset(asset).supply;
                *supply = supply.checked_add(amount).ok_or(ResultCode::SUPPLY_OVERFLOW)?;
                sender.credit(asset, amount);
            }
            GovernanceAction::Burn(asset, amount) => {
                check_condition(amount.0 > 0, ResultCode::ZERO_AMOUNT)?;
                self.holdings.debit_available(sender, asset, amount).ok_or(ResultCode::INSUFFICIENT_FUNDS)?;
                self.modify_asset(asset).supply.0 -= amount.0;
            }
            GovernanceAction::Freeze(asset, address) => self.update_controls(address, |controls| {
                if let Err(index) = controls.frozen_assets.binary_search(&asset) {
                    controls.frozen_assets.insert(index, asset);
                }
            }),
            GovernanceAction::Unfreeze(asset, address) => {
                self.update_controls(address, |controls| controls.frozen_assets.retain(|frozen| *frozen != asset));
            }
            GovernanceAction::SetFees(asset, fees) => self.set_fees(asset, fees, time_ms),
            GovernanceAction::SetIssuer(asset, issuer) => self.modify_asset(asset).issuer = issuer,
        }
        Ok(match *action {
            GovernanceAction::SetSigners(_) => Some(sender.address),
            GovernanceAction::Freeze(_, address) => Some(address),
            _ => None,
        })
    }

    fn check_role(&self, action: &GovernanceAction, sender: &Address) -> Result<(), ResultCode> {
        use GovernanceAction::*;
        match action {
            SetSigners(_) => Ok(()),
            SetAuthority(_) | SetBlockLimit(_) | AddAsset { .. } | RemoveCandidate(_) | ScheduleVersion(_) => {
                check_condition(self.state.authority == *sender, ResultCode::NOT_AUTHORITY)
            }
            Mint(asset, _)
            | Burn(asset, _)
            | Freeze(asset, _)
            | Unfreeze(asset, _)
            | SetFees(asset, _)
            | SetIssuer(asset, _) => check_condition(self.is_issuer(*asset, sender), ResultCode::NOT_ISSUER),
        }
    }

    pub(crate) fn is_issuer(&self, asset: AssetId, address: &Address) -> bool {
        self.state.assets.get(usize::from(asset.0)).is_some_and(|record| record.issuer == *address)
    }

    pub(super) fn modify_state(&mut self) -> &mut GovernanceState {
        Arc::make_mut(&mut self.state)
    }

    fn modify_asset(&mut self, asset: AssetId) -> &mut AssetRecord {
        &mut self.modify_state().assets[usize::from(asset.0)]
    }
}
