//! Which legs a limited key may sign, and what each costs it.

use tilbury_types::{Address, Amount, Leg, ResultCode};

use super::transactions::Executor;
use crate::error::check_condition;
use crate::governance::Allowance;
use crate::state::accounts::AccountIndex;

/// The accounts of a leg.
#[derive(Clone, Copy)]
pub(super) struct LegAccounts {
    pub(super) owner: AccountIndex,
    /// The transaction's sender, which pays the fee and any account price.
    pub(super) sender: AccountIndex,
    /// The recipient if the leg is a payment.
    pub(super) recipient: AccountIndex,
}

impl Executor {
    /// Returns what `leg` will cost each of `allowances` if it succeeds, apart from `fee`, which the sender has paid.
    ///
    /// # Errors
    /// Returns the leg's result if it is not permitted, or exceeds a limit.
    #[inline(never)]
    pub(super) fn check_limits(
        &mut self,
        allowances: &[Allowance],
        leg: &Leg,
        accounts: LegAccounts,
        fee: Amount,
    ) -> Result<Vec<u128>, ResultCode> {
        let [owner, sender] = [accounts.owner, accounts.sender].map(|it| self.accounts[it].get_account().address);
        let is_owner_limited = allowances.iter().any(|it| it.account == owner);
        let amount = if is_owner_limited { self.compute_permitted_amount(leg, accounts.owner, &owner)? } else { 0 };
        let asset = leg.get_fee_asset();
        let price = match leg {
            Leg::Hold(hold) => self.compute_notice_price(hold),
            _ if leg.get_transfer().is_some() && self.accounts[accounts.recipient].is_new() => {
                self.governance.get_account_price(asset)
            }
            _ => Amount(0),
        };
        let check_allowance = |allowance: &Allowance| {
            let (is_owner, is_sender) = (allowance.account == owner, allowance.account == sender);
            // Two amounts can exceed 64 bits.
            let cost = u128::from(if is_owner { amount } else { 0 }) + u128::from(if is_sender { price.0 } else { 0 });
            if is_owner || is_sender {
                allowance.check_cost(asset, cost, if is_sender { fee } else { Amount(0) })?;
            }
            Ok(cost)
        };
        allowances.iter().map(check_allowance).collect()
    }

    /// Returns the amount that `leg` takes from `owner`, if a limited key may sign it.
    ///
    /// This is the list of the permitted legs, so a new kind of leg is not permitted until it is added here.
    fn compute_permitted_amount(&self, leg: &Leg, index: AccountIndex, owner: &Address) -> Result<u64, ResultCode> {
        let get_held_amount = |id, asset| self.find_hold(index, id, asset).map_or(0, |it| it.hold.transfer.amount.0);
        let transfer = match leg {
            Leg::Transfer(transfer) | Leg::PayInvoice { transfer, .. } => transfer,
            Leg::Hold(hold) => &hold.transfer,
            // The account gives up what it does not capture.
            Leg::Capture(it) => return Ok(get_held_amount(it.hold_id, it.asset).saturating_sub(it.amount.0)),
            Leg::Release { hold_id, asset } => return Ok(get_held_amount(*hold_id, *asset)),
            Leg::Cancel { .. } => return Ok(0),
            _ => return Err(ResultCode::NOT_PERMITTED),
        };
        // A payment to the account itself can assign a lane, or make its terminal release goods. One of 0 only records a
        // refund row, and fails.
        check_condition(transfer.recipient != *owner || transfer.amount.0 == 0, ResultCode::NOT_PERMITTED)?;
        Ok(transfer.amount.0)
    }
}
