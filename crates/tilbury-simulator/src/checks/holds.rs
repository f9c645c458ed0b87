//! The promises of holds: a balance covers its open holds, only the recipient ends one early, and each ends once.

use std::collections::BTreeMap;

use tilbury_ledger::FinalizedState;
use tilbury_types::{Address, HoldId, HoldNotice, Receipt, ReceiptDetail, ResultCode, Transfer, derive_notice_address};

use super::violation::{CheckResult, Violation};

/// The holder and the transfer of each hold that has a final terms receipt, and no final end receipt.
#[derive(Default)]
pub(super) struct OpenHolds(BTreeMap<HoldId, (Address, Transfer)>);

impl OpenHolds {
    /// Checks the `receipts` of the next final block, and the `state` after it.
    pub(super) fn check_block(&mut self, receipts: &[Receipt], state: &FinalizedState) -> CheckResult {
        let mut ending_owners = BTreeMap::new();
        for (index, receipt) in receipts.iter().enumerate() {
            let ReceiptDetail::Transfer { transfer, .. } = &receipt.detail else { continue };
            if let Some(id) = HoldId::from_receipt_id(&receipt.id).filter(|_| receipt.code != ResultCode::HOLD_NOTICE) {
                let next =
                    receipts.get(index + 1).filter(|it| Some(it.sender) == derive_notice_address(&transfer.recipient));
                next.and_then(HoldNotice::from_receipt)
                    .filter(|it| it.hold_id == id)
                    .ok_or(Violation::MissingHoldNotice(id))?;
            }
            match (receipt.code, HoldId::from_receipt_id(&receipt.id)) {
                (ResultCode::CAPTURED | ResultCode::RELEASED, _) => {
                    ending_owners.insert(HoldId::from_reference(&transfer.reference), receipt.sender);
                }
                (ResultCode::HOLD_TERMS, Some(id)) => drop(self.0.insert(id, (receipt.sender, transfer.clone()))),
                (ResultCode::HOLD_NOTICE, _) => {}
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
