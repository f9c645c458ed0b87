//! From protocol version 4, a block's receipts explain the changes of balances. So a leg that did not succeed moves nothing.

use std::collections::BTreeMap;

use tilbury_ledger::FinalizedState;
use tilbury_types::{Address, REWARD_ADDRESS, Receipt, ReceiptDetail, STAKING_ASSET};

use super::violation::{CheckResult, Violation};

/// Checks the staking asset's balances of the candidates' owners, and of the accounts that `receipts` name, between the
/// `states` before and after their block.
pub(super) fn check_balances(states: [&FinalizedState; 2], receipts: &[Receipt]) -> CheckResult {
    let mut changes: BTreeMap<_, i128> =
        states[1].get_staking_view().candidates.iter().map(|it| (it.owner, 0)).collect();
    // No receipt has the amount of a staking action, or of the slashed stake that the issuer receives.
    let mut exempt_addresses = vec![REWARD_ADDRESS, states[0].get_governance().assets[0].issuer];
    for receipt in receipts {
        match &receipt.detail {
            ReceiptDetail::Transfer { transfer, .. } if transfer.asset == STAKING_ASSET => {
                let amount = receipt.get_payment().map_or(0, |_| i128::from(transfer.amount.0));
                *changes.entry(receipt.sender).or_default() -= amount + i128::from(receipt.fee.0);
                *changes.entry(transfer.recipient).or_default() += amount;
            }
            _ => exempt_addresses.push(receipt.sender),
        }
    }
    let is_explained = |address: &Address, change: i128| {
        let get_balance =
            |state: &FinalizedState| state.get_account(address).map_or(0, |it| it.get_balance(STAKING_ASSET).0);
        let [before, after] = states.map(get_balance).map(i128::from);
        after - before == change || exempt_addresses.contains(address)
    };
    match changes.into_iter().find(|(address, change)| !is_explained(address, *change)) {
        Some((address, _)) => Err(Violation::UnexplainedBalance(address, states[1].get_header().height)),
        None => Ok(()),
    }
}
