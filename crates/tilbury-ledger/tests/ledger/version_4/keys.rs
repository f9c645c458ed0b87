//! Idempotency keys, receipt IDs, invoices and the order of offline transactions.

use tilbury_ledger::fixture::derive_owner_key;
use tilbury_types::{Amount, KeyedReceiptId, ResultCode as Code, SkipReason, Stake, StakingAction, TransactionId};

use super::*;
use crate::governance::assert_skipped;

#[test]
fn key_executes_once_per_owner_whatever_its_legs_and_deadline() {
    // One leg is a plain transfer, which has its own execution path.
    for (first_count, second_count) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
        let mut chain = TestChain::with_version_4_genesis();
        let (first, second) = (vec![build_payment(2, 5); first_count], vec![build_payment(3, 7); second_count]);
        assert_eq!(chain.execute_legs(0, build_key(1, 100), &first), vec![Code::SUCCESS; first_count]);
        assert_eq!(chain.execute_legs(0, build_key(1, DAY_S), &second), vec![Code::KEY_USED; second_count]);
        assert_eq!(chain.list_balances(), [1000 - 15 * first_count as u64 - 10 * second_count as u64]);
        assert_eq!(chain.execute_legs(1, build_key(1, 100), &second), vec![Code::SUCCESS; second_count]);
    }
}

#[test]
fn failure_and_cancellation_use_the_key() {
    for (leg, expected) in [(build_payment(1, 5000), Code::INSUFFICIENT_FUNDS), (CANCEL, Code::CANCELLED)] {
        let mut chain = TestChain::with_version_4_genesis();
        let transactions = [leg, build_payment(1, 5)]
            .map(|leg| chain.sign_compound(&[0], Compound::new(build_key(1, 100), vec![leg])));
        assert_eq!(chain.execute_transactions(&transactions), [expected, Code::KEY_USED]);
        assert_eq!(chain.execute_transactions(&transactions), [], "a repeated transaction pays no fee");
        assert_eq!(chain.list_balances(), [980, 1000]);
    }
}

#[test]
fn deadline_is_from_the_current_second_to_15_days_later_and_a_refusal_uses_no_key() {
    for (deadline_s, is_valid) in [(49, false), (50, true), (50 + 15 * DAY_S, true), (51 + 15 * DAY_S, false)] {
        let mut chain = TestChain::with_version_4_genesis();
        chain.next_slot = 50;
        let codes = [deadline_s, 100].map(|it| chain.execute_legs(0, build_key(1, it), &[build_payment(1, 5)])[0]);
        assert_eq!(
            codes,
            if is_valid { [Code::SUCCESS, Code::KEY_USED] } else { [Code::INVALID_DEADLINE, Code::SUCCESS] }
        );
    }
}

#[test]
fn key_lasts_until_its_deadline_is_rounded_up() {
    for (deadline_s, expiry_s) in [(120, 120), (901, 960), (902, 3600), (15 * DAY_S, 15 * DAY_S)] {
        let mut chain = TestChain::with_version_4_genesis();
        chain.execute_legs(0, build_key(1, deadline_s), &[CANCEL]);
        chain.next_slot = expiry_s.into();
        let codes = [(); 2].map(|()| chain.execute_legs(0, build_key(1, expiry_s + 9), &[CANCEL])[0]);
        assert_eq!(codes, [Code::KEY_USED, Code::CANCELLED]);
    }
}

#[test]
fn receipts_name_the_key_unless_it_is_refused() {
    for leg_count in [1, 3] {
        let mut chain = TestChain::with_version_4_genesis();
        let prefix = KeyId([1; 16]).compute_receipt_prefix(&chain.chain_id, &get_address(0));
        let transactions = [build_key(1, 100), build_key(1, 100), None]
            .map(|key| chain.sign_compound(&[0], Compound::new(key, vec![build_payment(1, 5); leg_count.into()])));
        let ids = transactions.each_ref().map(|transaction| transaction.body.compute_id(&chain.chain_id));
        let keyed_ids =
            (0..leg_count).map(|leg_index| KeyedReceiptId { prefix, deadline_s: 100, leg_count, leg_index }.to_id());
        let other_ids = ids[1..].iter().flat_map(|id| (0..leg_count.into()).map(|position| id.to_receipt_id(position)));
        let (expected, receipts) =
            (Vec::from_iter(keyed_ids.chain(other_ids)), &chain.add_block(&transactions, &[]).receipts);
        assert_eq!(Vec::from_iter(receipts.iterate_ids()), expected);
        assert!(receipts.iter().map(|it| (it.id, it.outgoing_sequence)).eq(expected.into_iter().zip(1..)));
        assert!(receipts.iterate_transaction_ids().eq(&ids));
    }
}

#[test]
fn staking_and_governance_legs_execute_once_per_key() {
    let mut chain = TestChain::with_version_4_genesis();
    let (stake, supply) = (chain.get_candidate(0).stake.0, chain.get_governance().assets[1].supply.0);
    let mint = build_governance_leg(PAYMENT_ASSET, GovernanceAction::Mint(PAYMENT_ASSET, Amount(7)));
    for (key, leg) in
        [(derive_owner_key(0), Leg::Staking(StakingAction::Bond(Stake(5)))), (derive_authority_key(), mint)]
    {
        let transactions =
            [(); 2].map(|()| chain.sign_action(&key, Compound::new(build_key(1, 100), vec![leg.clone()]).into()));
        assert_eq!(chain.execute_transactions(&transactions), [Code::SUCCESS, Code::KEY_USED]);
    }
    assert_eq!((chain.get_candidate(0).stake.0, chain.get_governance().assets[1].supply.0), (stake + 5, supply + 7));
    chain.assert_supplies();
}

#[test]
fn only_a_payment_blocks_an_invoice() {
    let (mut chain, invoice) = (TestChain::with_version_4_genesis(), build_invoice(3, 600, 100));
    let codes = chain.execute_legs(0, None, &[build_payment(3, 500), invoice.clone()]);
    assert_eq!(codes, [Code::SUCCESS, Code::INSUFFICIENT_FUNDS]);
    assert_eq!(chain.execute_legs(1, None, &[invoice.clone(), invoice.clone()]), [Code::SUCCESS, Code::INVOICE_PAID]);
    let codes = chain.execute_legs(2, None, &[invoice, build_invoice(3, 1, 100), build_invoice(3, 600, 101)]);
    assert_eq!(codes, [Code::INVOICE_PAID, Code::SUCCESS, Code::SUCCESS]);
    let codes = chain.execute_legs(0, None, &[3, 4, 4 + 15 * DAY_S, 5 + 15 * DAY_S].map(|it| build_invoice(3, 1, it)));
    assert_eq!(codes, [Code::INVALID_EXPIRY, Code::SUCCESS, Code::SUCCESS, Code::INVALID_EXPIRY]);
}

/// Returns an offline transaction of account 0 that pays `amount`, with its ID.
pub(crate) fn sign_part(
    chain: &TestChain,
    id_byte: u8,
    amount: u64,
    previous: Option<TransactionId>,
) -> (Transaction, TransactionId) {
    let part = Compound::new(build_key(id_byte, 14 * DAY_S), vec![build_payment(1, amount)]);
    let compound = Compound { is_offline: true, previous, max_fees: vec![(PAYMENT_ASSET, Amount(110))], ..part };
    let transaction =
        Transaction::sign(&chain.chain_id, &derive_account_key(0), 0, u64::from(7 * DAY_S) * 1000, compound.into());
    let id = transaction.body.compute_id(&chain.chain_id);
    (transaction, id)
}

#[test]
fn offline_part_is_skipped_until_its_previous_has_run_without_a_refusal() {
    let mut chain = TestChain::with_version_4_genesis();
    let [(failing, failing_id), (refused, refused_id)] = [5000, 1].map(|amount| sign_part(&chain, 1, amount, None));
    let [after_failing, after_refused] = [failing_id, refused_id].map(|id| sign_part(&chain, 2, 1, Some(id)).0);
    assert_skipped(&mut chain, after_failing.clone(), SkipReason::PreviousNotExecuted(failing_id));
    assert_eq!(chain.execute_transactions(&[failing, refused]), [Code::INSUFFICIENT_FUNDS, Code::KEY_USED]);
    assert_skipped(&mut chain, after_refused, SkipReason::PreviousNotExecuted(refused_id));
    let quote = chain.ledger.get_finalized_state().quote_fee(&chain.to_entry(&after_failing));
    assert_eq!(quote, Ok((Amount(110), Amount(780))));
    chain.next_slot = (7 * DAY_S).into();
    assert_eq!(chain.execute_transactions(&[after_failing]), [Code::SUCCESS]);
}

#[test]
fn offline_transaction_in_its_last_second_repeats_no_online_one() {
    let mut chain = TestChain::with_version_4_genesis();
    let (offline, _) = sign_part(&chain, 1, 5, None);
    assert_eq!(chain.execute_legs(0, build_key(1, 7 * DAY_S), &[build_payment(1, 5)]), [Code::SUCCESS]);
    chain.next_slot = (7 * DAY_S).into();
    assert_eq!(chain.execute_transactions(&[offline]), [Code::KEY_USED]);
}

#[test]
fn finalized_state_reports_a_refusal_only_of_all_instructions() {
    let mut chain = TestChain::with_version_4_genesis();
    chain.execute_legs(0, build_key(1, 100), &[CANCEL]);
    let [used, unused, expired] = [build_key(1, 100), build_key(2, 100), build_key(3, 0)];
    let cases = [
        (false, vec![used], Some(Code::KEY_USED)),
        (false, vec![unused], None),
        (false, vec![expired, used], Some(Code::INVALID_DEADLINE)),
        (false, vec![used, unused], None),
        (false, vec![used, None], None),
        (true, vec![unused, used], Some(Code::KEY_USED)),
    ];
    for (is_atomic, keys, expected) in cases {
        let instructions =
            keys.iter().map(|key| Instruction { owner: None, key: *key, legs: vec![build_payment(1, 5)] });
        let transaction = chain.sign_compound(&[0], join_instructions(is_atomic, Vec::from_iter(instructions)));
        assert_eq!(
            chain.ledger.get_finalized_state().find_refusal(&chain.to_entry(&transaction)),
            expected,
            "{keys:?}"
        );
    }
}

#[test]
fn used_key_of_the_sender_revokes_an_offline_transaction() {
    let mut chain = TestChain::with_version_4_genesis();
    let [first, second] = [1, 2].map(|amount| {
        let (unless_key, max_fees) = (Some(KeyId([7; 16])), vec![(PAYMENT_ASSET, Amount(110))]);
        let compound = Compound::new(None, vec![build_payment(1, amount)]);
        [chain.sign_compound(&[0], Compound { is_offline: true, unless_key, max_fees, ..compound })]
    });
    chain.execute_legs(1, build_key(7, 100), &[CANCEL]);
    assert_eq!(chain.execute_transactions(&first), [ResultCode::SUCCESS]);
    chain.execute_legs(0, build_key(7, 100), &[CANCEL]);
    assert_eq!(chain.execute_transactions(&second), []);
    let quote = chain.ledger.get_finalized_state().quote_fee(&chain.to_entry(&second[0]));
    assert_eq!(quote, Err(SkipReason::Revoked(KeyId([7; 16]))));
}
