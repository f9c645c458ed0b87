//! The promises of holds: a balance covers its open holds, only the recipient ends one early, and each ends once.

use std::collections::BTreeMap;

use tilbury_ledger::FinalizedState;
use tilbury_types::{Address, HoldId, Receipt, ReceiptDetail, ResultCode, Transfer};

use super::violation::{CheckResult, Violation};

/// The holder and the transfer of each hold that has a final terms receipt, and no final end receipt.
#[derive(Default)]
pub(super) struct OpenHolds(BTreeMap<HoldId, (Address, Transfer)>);

impl OpenHolds {
    /// Checks the `receipts` of the next final block, and the `state` after it.
    pub(super) fn check_block(&mut self, receipts: &[Receipt], state: &FinalizedState) -> CheckResult {
        let mut ending_owners = BTreeMap::new();
        for receipt in receipts {
            let ReceiptDetail::Transfer { transfer, .. } = &receipt.detail else { continue };
            match (receipt.code, HoldId::from_receipt_id(&receipt.id)) {
                (ResultCode::CAPTURED | ResultCode::RELEASED, _) => {
                    ending_owners.insert(HoldId::from_reference(&transfer.reference), receipt.sender);
                }
                (ResultCode::HOLD_TERMS, Some(id)) => drop(self.0.insert(id, (receipt.sender, transfer.clone()))),
                (code, Some(id)) => {
                    let (_, held) = self.0.remove(&id).ok_or(Violation::HoldEndedAgain(id))?;
                    let is_signed = ending_owners.get(&Some(id)) == Some(&held.recipient);
                    if transfer.amount > held.amount || !(is_signed || code == ResultCode::HOLD_EXPIRED) {
                        return Err(Violation::UnauthorizedHoldEnd(id));
                    }
                }
                _ => {}
            }
        }
        let mut sums = BTreeMap::<_, u64>::new();
        for (id, (holder, held)) in &self.0 {
            let sum = sums.entry((holder, held.asset)).or_default();
            *sum += held.amount.0;
            if *sum > state.get_account(holder).unwrap_or_default().get_balance(held.asset).0 {
                return Err(Violation::UncoveredHold(*id));
            }
        }
        Ok(())
    }
}
