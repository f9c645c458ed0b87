//! The promises of compound transactions, checked on the transactions and receipts of the final chain.

use std::collections::{HashMap, HashSet};

use tilbury_ledger::FinalizedState;
use tilbury_types::{
    Action, Address, BatchEntry, Compound, HoldId, KeyId, Leg, ProtocolRules, Receipt, ResultCode, TransactionId,
    encode, is_single_use_salt,
};

use super::block_store::StoredBlock;
use super::holds::OpenHolds;
use super::violation::{CheckResult, Violation};
use crate::Report;

/// The lifetime above which a key is long.
const MAX_SHORT_LIFETIME_S: u64 = 900;

#[derive(Default)]
pub(super) struct CompoundRules {
    /// The deadline of the latest execution of each key.
    key_deadlines_s: HashMap<(Address, KeyId), u64>,
    /// Those whose latest execution was long.
    long_keys: HashSet<(Address, KeyId)>,
    /// Whether long keys above a lowered quota do not count.
    reserves_short_keys: bool,
    keyed_owners: HashSet<Address>,
    /// The encoded legs.
    paid_invoices: HashSet<Vec<u8>>,
    /// The transactions that executed without a refusal.
    completed_ids: HashSet<TransactionId>,
    /// The assigned quota of the only asset that has keys.
    quota: Option<u32>,
    code_counts: HashMap<ResultCode, u64>,
    linked_count: u64,
    open_holds: OpenHolds,
}

fn require_condition(is_met: bool, violation: Violation) -> CheckResult {
    if is_met { Ok(()) } else { Err(violation) }
}

impl CompoundRules {
    /// Checks the next final `block`, whose timestamp is in the second `time_s`, and the `state` after it.
    pub(super) fn check_block(&mut self, block: &StoredBlock, time_s: u64, state: &FinalizedState) -> CheckResult {
        let (mut entries, mut receipts) = (block.batches.iter().flat_map(|it| it.get_entries()), &block.receipts[..]);
        self.reserves_short_keys = ProtocolRules::for_version(state.get_header().protocol_version).reserves_short_keys;
        for id in &block.transaction_ids {
            let entry = entries.find(|entry| entry.get_id() == id).expect("transactions execute in block order");
            receipts = &receipts[receipts.iter().take_while(|it| HoldId::from_receipt_id(&it.id).is_some()).count()..];
            let compound = entry.is_compound().then(|| entry.to_transaction().body.action);
            let receipt_count = if let Some(Action::Compound(compound)) = compound {
                self.check_compound(entry, &compound, &receipts[..compound.count_legs()], time_s)?;
                let is_sponsored = |owner: Option<Address>| owner.is_some_and(|owner| owner != entry.get_sender());
                compound.iterate_legs().map(|(instruction, _)| 1 + usize::from(is_sponsored(instruction.owner))).sum()
            } else {
                let is_outdated =
                    is_single_use_salt(entry.get_salt()) && self.keyed_owners.contains(&entry.get_sender());
                let is_stopped = receipts[0].code == ResultCode::UPGRADE_REQUIRED;
                require_condition(is_outdated == is_stopped, Violation::WrongUpgradeResult(*id))?;
                1
            };
            receipts = &receipts[receipt_count..];
        }
        block.receipts.iter().for_each(|receipt| *self.code_counts.entry(receipt.code).or_default() += 1);
        self.open_holds.check_block(&block.receipts, state)
    }

    /// Checks a transaction with the `receipts` of its legs.
    fn check_compound(
        &mut self,
        entry: &BatchEntry,
        compound: &Compound,
        receipts: &[Receipt],
        time_s: u64,
    ) -> CheckResult {
        let id = *entry.get_id();
        let count_receipts =
            |is_counted: fn(ResultCode) -> bool| receipts.iter().filter(|it| is_counted(it.code)).count();
        let counts @ [refused_count, _] = [ResultCode::is_refusal, ResultCode::is_effective].map(count_receipts);
        let is_uniform = counts.iter().all(|count| [0, receipts.len()].contains(count));
        require_condition(!compound.is_atomic || is_uniform, Violation::PartlyAtomic(id))?;
        let is_in_order = compound.previous.is_none_or(|previous| self.completed_ids.contains(&previous));
        require_condition(is_in_order, Violation::ExecutedOutOfOrder(id))?;
        let revocation_deadline_s =
            compound.unless_key.and_then(|key| self.key_deadlines_s.get(&(entry.get_sender(), key)));
        require_condition(revocation_deadline_s.is_none_or(|it| *it < time_s), Violation::ExecutedAfterRevocation(id))?;
        self.linked_count += u64::from(compound.previous.is_some());
        self.completed_ids.extend((refused_count == 0).then_some(id));

        let mut leg_index = 0;
        for instruction in &compound.instructions {
            let owner = instruction.get_owner(&entry.get_sender());
            require_condition(
                entry.iterate_signatures().any(|(key, _)| key == owner),
                Violation::UnsignedInstruction(id),
            )?;
            if let Some(key) = instruction.key.filter(|_| !receipts[leg_index].code.is_refusal()) {
                let earlier_deadline_s = self.key_deadlines_s.insert((owner, key.id), key.deadline_s.into());
                let is_unused = earlier_deadline_s.is_none_or(|deadline_s| deadline_s < time_s);
                require_condition(is_unused && time_s <= key.deadline_s.into(), Violation::KeyExecutedAgain(id))?;
                match u64::from(key.deadline_s) > time_s + MAX_SHORT_LIFETIME_S {
                    true => self.long_keys.insert((owner, key.id)),
                    false => self.long_keys.remove(&(owner, key.id)),
                };
                let is_within_quota = self.quota.is_none_or(|quota| {
                    let live_keys = self.key_deadlines_s.iter().filter(|(_, deadline_s)| **deadline_s >= time_s);
                    let long_count = live_keys.clone().filter(|(key, _)| self.long_keys.contains(key)).count() as u32;
                    let is_reserved = self.reserves_short_keys && !self.long_keys.contains(&(owner, key.id));
                    let exempt_count = if is_reserved { long_count.saturating_sub(quota) } else { 0 };
                    live_keys.count() as u32 - exempt_count <= quota + quota / 5
                });
                require_condition(is_within_quota, Violation::KeyQuotaExceeded(id))?;
                self.keyed_owners.insert(owner);
            }
            leg_index += instruction.legs.len();
        }
        for ((_, leg), receipt) in compound.iterate_legs().zip(receipts) {
            if let (Leg::PayInvoice { expiry_s, .. }, ResultCode::SUCCESS) = (leg, receipt.code) {
                let is_open = time_s <= (*expiry_s).into() && self.paid_invoices.insert(encode(leg));
                require_condition(is_open, Violation::InvoicePaidAgain(id))?;
            } else if let (Leg::SetKeyQuota { quota, .. }, ResultCode::QUOTA_SET) = (leg, receipt.code) {
                self.quota = *quota;
            }
        }
        Ok(())
    }

    pub(super) fn add_figures(&self, report: &mut Report) {
        let get_count = |code| self.code_counts.get(&code).copied().unwrap_or(0);
        (report.used_key_count, report.linked_count) = (self.key_deadlines_s.len() as u64, self.linked_count);
        report.repeated_key_count = get_count(ResultCode::KEY_USED);
        report.repeated_invoice_count = get_count(ResultCode::INVOICE_PAID);
        report.captured_hold_count = get_count(ResultCode::CAPTURED);
        report.expired_hold_count = get_count(ResultCode::HOLD_EXPIRED);
        report.unadmitted_count = get_count(ResultCode::RECIPIENT_NOT_ADMITTED);
        report.aborted_count = get_count(ResultCode::ABORTED);
        report.quota_refusal_count = get_count(ResultCode::QUOTA_EXCEEDED);
        report.upgrade_refusal_count = get_count(ResultCode::UPGRADE_REQUIRED);
    }
}
