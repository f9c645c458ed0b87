//! The promise of a limited key, checked on the receipts of random chains: no 24 hours cost more than its daily limit.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_types::{Action, Address, HoldId, ReceiptDetail, Transfer};

use super::*;
use crate::governance::EURO;
use crate::version_4::generator::Generator;

const KEY_INDEX: usize = 40;
const MAX_PAYMENT: u64 = 450;
const DAILY_LIMIT: u64 = 1000;

/// Returns `transaction` with the signature of each party, except that only the limited key signs for account 1.
fn sign_with_limited_key(chain: &TestChain, transaction: &Transaction, addresses: &[Address]) -> Transaction {
    let Action::Compound(compound) = &transaction.body.action else { unreachable!("the generator makes no other") };
    let to_key_index = |party: &Address| match addresses.iter().position(|it| it == party).unwrap() {
        1 => KEY_INDEX,
        index => index,
    };
    let key_indices = Vec::from_iter(compound.list_parties(&transaction.body.sender).iter().map(to_key_index));
    chain.sign_jointly(&key_indices, &transaction.body)
}

/// Adds `block_count` blocks, some hours apart. Returns the time of each, with what it has taken from account 1.
pub(super) fn run_random_blocks(chain: &mut TestChain, seed: u64, block_count: usize) -> Vec<(u64, u64)> {
    let mut random = StdRng::seed_from_u64(seed);
    let addresses = Vec::from_iter((0..5).map(get_address));
    let assets = vec![build_limit(PAYMENT_ASSET, MAX_PAYMENT, DAILY_LIMIT), build_limit(EURO, 100, 100)];
    chain.execute_legs(1, None, &[build_change(KEY_INDEX, Some(KeyLimits { expiry_s: u32::MAX, assets }))]);
    let mut holds = Vec::<(HoldId, Transfer)>::new();
    let mut costs = Vec::new();
    for _ in 0..block_count {
        chain.next_slot += random.random_range(0..3) * random.random_range(0..3 * HOUR_S);
        let mut generator = Generator { random: &mut random, chain, addresses: &addresses };
        let transactions = Vec::from_iter((0..12).map(|index| match index % 2 {
            0 => generator.generate_transaction(&[]),
            _ => generator.generate_hold_transaction(&holds),
        }));
        let transactions = Vec::from_iter(transactions.iter().map(|it| sign_with_limited_key(chain, it, &addresses)));
        let time_ms = chain.get_next_time_ms();
        let mut block_cost = 0;
        for receipt in chain.add_block(&transactions, &[]).receipts.iter() {
            let transfer = match &receipt.detail {
                ReceiptDetail::Transfer { transfer, .. } => Some(transfer),
                _ => None,
            };
            let hold_id = HoldId::from_receipt_id(&receipt.id);
            holds.extend(hold_id.zip(transfer.cloned()).filter(|_| receipt.code == Code::HOLD_TERMS));
            if receipt.sender == addresses[1] && receipt.get_fee_asset() == PAYMENT_ASSET {
                // The end of a hold pays what its placement has counted.
                let is_debit = receipt.code == Code::HELD || (receipt.code == Code::SUCCESS && hold_id.is_none());
                assert!(transfer.is_some() || receipt.code != Code::SUCCESS, "seed {seed}: {receipt:?}");
                let cost = receipt.fee.0 + transfer.filter(|_| is_debit).map_or(0, |it| it.amount.0);
                assert!(cost <= MAX_PAYMENT, "seed {seed}: {receipt:?}");
                block_cost += cost;
            }
        }
        chain.assert_supplies();
        costs.push((time_ms, block_cost));
    }
    costs
}

#[test]
fn no_24_hours_cost_more_than_the_daily_limit() {
    let mut highest_sum = 0;
    for seed in 0..8 {
        let costs = run_random_blocks(&mut create_chain(), seed, 80);
        for (start_ms, _) in &costs {
            let period_ms = *start_ms..=start_ms + 24 * HOUR_S * 1000;
            let sum: u64 = costs.iter().filter(|it| period_ms.contains(&it.0)).map(|it| it.1).sum();
            assert!(sum <= DAILY_LIMIT, "seed {seed}: the 24 hours from {start_ms} ms cost {sum}");
            highest_sum = highest_sum.max(sum);
        }
        assert!(costs.iter().map(|it| it.1).sum::<u64>() > 2 * DAILY_LIMIT, "seed {seed}: the allowance never returns");
    }
    assert_eq!(highest_sum, DAILY_LIMIT, "no chain has reached the limit");
}
