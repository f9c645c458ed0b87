//! The promises of holds and restrictions, checked on the receipts and proofs of random chains.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tilbury_types::{
    Action, Address, Amount, HoldId, HoldNotice, HoldStep, HoldTerms, HoldingKey, HoldingValue, ReceiptDetail,
    ResultCode as Code, Transfer, compute_hash_lock, derive_notice_address,
};

use super::generator::Generator;
use super::*;
use crate::governance::{EURO, load_snapshot};

/// What the receipts so far imply.
#[derive(Default)]
struct History {
    /// The holder, the transfer and the terms of every hold that was placed.
    holds: BTreeMap<HoldId, (Address, Transfer, HoldTerms)>,
    /// The keys of `holds` in the order of placement.
    placed_ids: Vec<HoldId>,
    ended_ids: BTreeSet<HoldId>,
    /// The amounts that the recipients have signed for, which is zero for a release.
    signed_amounts: BTreeMap<HoldId, Amount>,
    balance_changes: BTreeMap<Address, i64>,
}

impl History {
    fn add_receipt(&mut self, receipt: &Receipt, time_s: u32) {
        let ReceiptDetail::Transfer { transfer, .. } = &receipt.detail else { return self.add_fee(receipt) };
        self.add_fee(receipt);
        let paid_amount = receipt.get_payment().map_or(Amount(0), |_| transfer.amount);
        if transfer.asset == PAYMENT_ASSET {
            *self.balance_changes.entry(receipt.sender).or_default() -= paid_amount.0 as i64;
            *self.balance_changes.entry(transfer.recipient).or_default() += paid_amount.0 as i64;
        }
        let Some(id) = HoldId::from_receipt_id(&receipt.id) else { return };
        if let Some(notice) = HoldNotice::from_receipt(receipt) {
            let (holder, held, terms) = &self.holds[&id];
            assert_eq!((Some(receipt.sender), transfer.recipient), (derive_notice_address(&held.recipient), *holder));
            assert_eq!((transfer.amount, notice.expiry_s), (held.amount, terms.expiry_s));
            assert_eq!(notice.step == HoldStep::Expired, time_s > terms.expiry_s);
            return assert_eq!(notice.step != HoldStep::Placed, self.ended_ids.contains(&id));
        }
        if let Some((_, terms)) = HoldTerms::from_receipt(receipt) {
            self.placed_ids.push(id);
            return assert!(self.holds.insert(id, (receipt.sender, transfer.clone(), terms)).is_none());
        }
        assert!(self.ended_ids.insert(id), "hold {id} has ended twice");
        let (holder, held, terms) = &self.holds[&id];
        assert_eq!((receipt.sender, transfer.recipient, transfer.asset), (*holder, held.recipient, held.asset));
        assert!(paid_amount <= held.amount);
        assert_eq!(receipt.code == Code::HOLD_EXPIRED, time_s > terms.expiry_s);
        assert_eq!(self.signed_amounts.remove(&id), (time_s <= terms.expiry_s).then_some(paid_amount));
    }

    fn add_fee(&mut self, receipt: &Receipt) {
        if receipt.get_fee_asset() == PAYMENT_ASSET {
            *self.balance_changes.entry(receipt.sender).or_default() -= receipt.fee.0 as i64;
        }
    }

    /// Checks `transaction`, whose receipts start `receipts`, and returns their number.
    fn add_transaction(&mut self, transaction: &Transaction, receipts: &[Receipt], time_s: u32) -> usize {
        let Action::Compound(compound) = &transaction.body.action else { unreachable!() };
        let effective = Vec::from_iter(compound.iterate_legs().zip(receipts).filter(|(_, it)| it.code.is_effective()));
        let is_failed = |receipt: &Receipt| !receipt.code.is_effective() && receipt.code != Code::CANCELLED;
        let leg_receipts = &receipts[..compound.count_legs()];
        assert!(!compound.is_atomic || effective.is_empty() || !leg_receipts.iter().any(is_failed));
        assert!(leg_receipts.iter().all(|it| transaction.iterate_signatures().any(|(key, _)| *key == it.sender)));
        let ends = Vec::from_iter(effective.iter().filter_map(|((_, leg), receipt)| match leg {
            Leg::Capture(it) => {
                Some((it.hold_id, receipt.sender, it.amount, Some(compute_hash_lock(it.preimage.as_slice()))))
            }
            Leg::Release { hold_id, .. } => Some((*hold_id, receipt.sender, Amount(0), None)),
            _ => None,
        }));
        self.signed_amounts.extend(ends.iter().map(|(id, _, amount, _)| (*id, *amount)));
        let sponsored_count = leg_receipts.iter().filter(|it| it.sender != transaction.body.sender).count();
        let placed_count = leg_receipts.iter().filter(|it| it.code == Code::HELD).count();
        let count = leg_receipts.len() + sponsored_count + 2 * (placed_count + ends.len());
        receipts[..count].iter().for_each(|receipt| self.add_receipt(receipt, time_s));
        for (id, owner, _, hash) in ends {
            let (_, held, terms) = &self.holds[&id];
            assert!(owner == held.recipient && hash.zip(terms.hash_lock).is_none_or(|(hash, lock)| hash == lock));
        }
        assert_eq!(self.signed_amounts, BTreeMap::new());
        count
    }

    fn sum_open_holds(&self, address: Address) -> Vec<(AssetId, Amount)> {
        let mut sums = BTreeMap::<_, Amount>::new();
        for (_, (_, held, _)) in self.holds.iter().filter(|(id, it)| it.0 == address && !self.ended_ids.contains(id)) {
            sums.entry(held.asset).or_default().0 += held.amount.0;
        }
        Vec::from_iter(sums)
    }
}

/// Adds and checks blocks of `block_length` random transactions of accounts 0 to 3, up to `last_height`.
///
/// The chain must have no holds. Account 0 issues [`EURO`].
pub(crate) fn run_random_holds(chain: &mut TestChain, seed: u64, block_length: usize, last_height: u64) {
    let (random, addresses) = (&mut StdRng::seed_from_u64(seed), [0, 1, 2, 3].map(get_address));
    let (mut history, initial_balances) = (History::default(), chain.list_balances::<4>());
    while chain.get_height() < last_height {
        chain.next_slot += [0, 0, 0, 0, 0, 40, 900, 90_000].choose(random).unwrap();
        let (time_s, old_sums) = (chain.next_slot as u32, addresses.map(|address| history.sum_open_holds(address)));
        let live_holds =
            history.placed_ids.iter().map(|id| (id, &history.holds[id])).filter(|(_, it)| it.2.expiry_s + 50 >= time_s);
        let holds = Vec::from_iter(live_holds.map(|(id, (_, held, _))| (*id, held.clone())));
        let mut generator = Generator { random, chain, addresses: &addresses };
        let transactions = Vec::from_iter((0..block_length).map(|_| generator.generate_hold_transaction(&holds)));
        let executed = chain.add_block(&transactions, &[]);
        let mut index = 2 * executed.receipts.iter().step_by(2).take_while(|it| it.code == Code::HOLD_EXPIRED).count();
        executed.receipts[..index].iter().for_each(|receipt| history.add_receipt(receipt, time_s));
        for id in executed.receipts.iterate_transaction_ids() {
            let transaction = transactions.iter().find(|it| it.body.compute_id(&chain.chain_id) == *id).unwrap();
            index += history.add_transaction(transaction, &executed.receipts[index..], time_s);
        }
        assert!(history.holds.iter().all(|(id, it)| it.2.expiry_s >= time_s || history.ended_ids.contains(id)));
        for ((address, old_sums), initial_balance) in addresses.into_iter().zip(old_sums).zip(initial_balances) {
            let (key, expected) =
                (HoldingKey::Holder(address), (!old_sums.is_empty()).then_some(HoldingValue::HeldAmounts(old_sums)));
            assert_eq!(chain.prove_holding(key).verify_path(&key), Ok(expected.as_ref()), "seed {seed}");
            assert!(
                history.sum_open_holds(address).iter().all(|(asset, sum)| sum.0 <= chain.get_balance(&address, *asset))
            );
            let change = history.balance_changes.get(&address).copied().unwrap_or(0);
            assert_eq!(
                chain.get_balance(&address, PAYMENT_ASSET) as i64,
                initial_balance as i64 + change,
                "seed {seed}"
            );
        }
        chain.assert_supplies();
    }
}

/// Returns the chain of the model, with room for a few holds of [`EURO`].
pub(crate) fn create_chain() -> TestChain {
    let mut chain = super::model::create_chain();
    chain.set_key_quota(PAYMENT_ASSET, None);
    chain.set_key_quota(EURO, Some(320));
    chain
}

#[test]
fn each_random_hold_is_covered_until_it_ends_once() {
    let (initial_chain, mut codes) = (create_chain(), BTreeSet::new());
    for seed in 0..super::model::get_seed_count() {
        let mut chain = initial_chain.clone();
        run_random_holds(&mut chain, seed, 40, 21);
        let mut restored = load_snapshot(&chain);
        chain.next_slot += u64::from(20 * DAY_S);
        assert!(chain.execute_transactions(&[]).contains(&Code::HOLD_EXPIRED));
        chain.advance_to(23);
        chain.assert_replays(&mut restored, 21);
        codes.extend(chain.blocks.iter().flat_map(|block| &block.executed.receipts).map(|receipt| receipt.code.0));
    }
    assert!((48..=64).all(|code| codes.contains(&code)), "a result code is missing from {codes:?}");
}
