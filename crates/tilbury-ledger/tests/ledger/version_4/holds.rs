//! Holds: their reservation, their three ends, their proofs and their export.

use tilbury_ledger::fixture::derive_owner_key;
use tilbury_types::{
    Amount, AncestryProof, Capture, GovernanceProof, HeaderProof, Hold, HoldId, HoldTerms, HoldingKey,
    HoldingPathError, HoldingProof, HoldingValue, ResultCode as Code, STAKING_ASSET, ShortBytes, SkipReason, Stake,
    StakingAction, compute_hash_lock,
};

use super::*;
use crate::test_chain::OWNER_BALANCE;

pub(crate) fn build_hold(recipient_index: usize, amount: u64, expiry_s: u32) -> Hold {
    Hold { transfer: build_transfer(recipient_index, 0, amount), expiry_s, hash_lock: None, request_expiry_s: None }
}

pub(crate) fn build_capture(hold_id: HoldId, amount: u64, preimage: &[u8]) -> Leg {
    let preimage = ShortBytes::new(preimage).unwrap();
    Leg::Capture(Capture { hold_id, asset: PAYMENT_ASSET, amount: Amount(amount), preimage })
}

pub(crate) fn build_release(hold_id: HoldId) -> Leg {
    Leg::Release { hold_id, asset: PAYMENT_ASSET }
}

impl TestChain {
    /// Places `hold` on account 0.
    pub(crate) fn place_hold(&mut self, hold: &Hold) -> HoldId {
        let receipts = self.execute_compound(&[0], Compound::new(None, vec![hold.clone().into()]));
        assert_eq!(list_codes(&receipts[..2]), [Code::HELD, Code::HOLD_TERMS]);
        hold.compute_id(&receipts[0].id)
    }

    /// Returns the proof of `key` in the state before the last block.
    pub(super) fn prove_holding(&self, key: HoldingKey) -> HoldingProof {
        let state = self.ledger.get_finalized_state();
        let (header, path) = state.prove_governance().unwrap();
        assert_eq!(path.compute_state_root(), header.state_root);
        let header = HeaderProof::Ancestry(AncestryProof { header, path: Vec::new() });
        HoldingProof { governance: GovernanceProof { header, path }, path: state.prove_holding(&key).unwrap() }
    }
}

#[test]
fn held_amount_stays_in_the_balance_and_pays_no_transfer_or_fee() {
    let mut chain = TestChain::with_version_4_genesis();
    chain.place_hold(&build_hold(1, 965, 100));
    let transfers = [16, 5, 1].map(|amount| chain.sign_transfer(0, build_transfer(2, 0, amount)));
    assert_eq!(chain.execute_transactions(&transfers), [Code::INSUFFICIENT_FUNDS, Code::SUCCESS]);
    assert_eq!(chain.list_balances(), [965, 1000, 1005]);
    let quote = chain.ledger.get_finalized_state().quote_fee(&chain.to_entry(&transfers[2]));
    assert_eq!(quote, Err(SkipReason::BalanceBelowFee { balance: Amount(0), fee: Amount(10) }));
    assert_eq!(chain.execute_legs(0, None, &[build_payment(2, 1)]), []);
}

#[test]
fn hold_stops_a_plain_transfer_of_the_same_block() {
    let mut chain = TestChain::with_version_4_genesis();
    let hold = chain.sign_compound(&[0], Compound::new(None, vec![build_hold(1, 900, 100).into()]));
    let transfer = chain.sign_transfer(0, build_transfer(2, 0, 81));
    assert_eq!(chain.execute_transactions(&[hold, transfer])[3], Code::INSUFFICIENT_FUNDS);
}

#[test]
fn held_amount_cannot_be_bonded() {
    let (mut chain, mut hold) = (TestChain::with_version_4_genesis(), build_hold(1, OWNER_BALANCE - 100, 100));
    hold.transfer.asset = STAKING_ASSET;
    let transaction = chain.sign_action(&derive_owner_key(0), Compound::new(None, vec![hold.into()]).into());
    chain.execute_transactions(&[transaction]);
    let codes = [81, 70].map(|stake| chain.execute_action(0, StakingAction::Bond(Stake(stake))));
    assert_eq!(codes, [Code::INSUFFICIENT_FUNDS, Code::SUCCESS]);
}

#[test]
fn only_the_recipient_captures_a_part_once_with_the_preimage() {
    let mut chain = TestChain::with_version_4_genesis();
    let id = chain.place_hold(&Hold { hash_lock: Some(compute_hash_lock(b"code")), ..build_hold(1, 900, 100) });
    assert_eq!(
        chain.execute_legs(0, None, &[build_capture(id, 1, b"code"), build_release(id)]),
        [Code::UNKNOWN_HOLD; 2]
    );
    let failures = [build_capture(id, 1, b""), build_capture(id, 0, b"code"), build_capture(id, 901, b"code")];
    assert_eq!(
        chain.execute_legs(1, None, &failures),
        [Code::WRONG_PREIMAGE, Code::ZERO_AMOUNT, Code::AMOUNT_ABOVE_HOLD]
    );
    let legs = vec![build_capture(id, 612, b"code"), build_capture(id, 1, b"code"), build_payment(1, 1)];
    let receipts = chain.execute_compound(&[1], Compound::new(None, legs));
    assert_eq!(
        list_codes(&receipts),
        [Code::CAPTURED, Code::UNKNOWN_HOLD, Code::SUCCESS, Code::SUCCESS, Code::HOLD_NOTICE]
    );
    assert_eq!((receipts[3].id, receipts[3].sender), (id.to_end_id(), get_address(0)));
    assert_eq!(receipts[3].get_payment(), Some((&build_transfer(1, 0, 612), 2)));
    assert_eq!(chain.execute_legs(0, None, &[build_payment(2, 348)]), [Code::SUCCESS]);
    assert_eq!(chain.list_balances(), [0, 1552]);
}

#[test]
fn aborted_capture_leaves_the_hold_open_and_the_holder_unchanged() {
    let mut chain = TestChain::with_version_4_genesis();
    let id = chain.place_hold(&build_hold(1, 900, 100));
    let legs = vec![build_capture(id, 900, b""), build_payment(2, 5000)];
    let receipts = chain.execute_compound(&[1], Compound { is_atomic: true, ..Compound::new(None, legs) });
    assert_eq!(
        (list_codes(&receipts), chain.list_balances()),
        (vec![Code::ABORTED, Code::INSUFFICIENT_FUNDS], [990, 980])
    );
    assert_eq!(
        chain.execute_legs(1, None, &[build_release(id)]),
        [Code::RELEASED, Code::HOLD_RELEASED, Code::HOLD_NOTICE]
    );
}

#[test]
fn freeze_stops_a_capture_but_no_release() {
    let mut chain = TestChain::with_version_4_genesis();
    let id = chain.place_hold(&build_hold(1, 900, 100));
    chain.execute_as_authority(GovernanceAction::Freeze(PAYMENT_ASSET, get_address(0)));
    assert_eq!(chain.execute_legs(1, None, &[build_capture(id, 1, b"")]), [Code::HOLDER_FROZEN]);
    chain.execute_as_authority(GovernanceAction::Freeze(PAYMENT_ASSET, get_address(1)));
    let instruction = build_instruction(1, None, vec![build_capture(id, 1, b""), build_release(id)]);
    let receipts = chain.execute_compound(&[2, 1], join_instructions(false, [instruction]));
    assert_eq!(list_codes(&receipts[..2]), [Code::OWNER_FROZEN, Code::RELEASED]);
}

#[test]
fn requested_hold_has_a_known_id_is_placed_once_and_claims_no_invoice() {
    let (mut chain, hold) =
        (TestChain::with_version_4_genesis(), Hold { request_expiry_s: Some(50), ..build_hold(1, 9, 99) });
    let id = hold.compute_requested_id().unwrap();
    let receipts = chain.execute_compound(&[0], Compound::new(build_key(1, 60), vec![hold.clone().into()]));
    assert_eq!((receipts[1].id, HoldTerms::from_receipt(&receipts[1]).unwrap().1), (id.to_terms_id(), hold.to_terms()));
    assert!(receipts.iter().all(|receipt| receipt.get_payment().is_none()));
    assert_eq!(chain.ledger.get_account(&get_address(1)).unwrap().incoming_sequences, []);
    chain.execute_legs(1, None, &[build_release(id)]);
    assert_eq!(
        chain.execute_legs(2, None, &[hold.clone().into(), build_invoice(1, 9, 50)]),
        [Code::HOLD_EXISTS, Code::SUCCESS]
    );
    chain.next_slot = 70;
    assert_eq!(chain.execute_legs(2, None, &[hold.into()]), [Code::INVALID_EXPIRY]);
}

#[test]
fn block_ends_a_bounded_number_of_expired_holds_and_none_can_be_captured() {
    let mut builder = crate::test_chain::describe_network(6, 3);
    builder.account_balance = Amount(100_000);
    let mut chain = TestChain::from_version_4_builder(&builder);
    for _ in 0..2 {
        chain.execute_legs(0, None, &vec![build_hold(1, 1, 50).into(); 1000]);
    }
    let id = chain.place_hold(&build_hold(1, 1, 51));
    chain.next_slot = 50;
    let mut other_asset = build_hold(1, 1, 52);
    other_asset.transfer.asset = STAKING_ASSET;
    let transaction = chain.sign_action(&derive_owner_key(0), Compound::new(None, vec![other_asset.into()]).into());
    assert_eq!(chain.execute_transactions(&[transaction]).len(), 3);
    chain.next_slot = 53;
    let codes = chain.execute_legs(1, None, &[build_capture(id, 1, b"")]);
    assert_eq!(codes, [[Code::HOLD_EXPIRED, Code::HOLD_NOTICE].repeat(1 + 512), vec![Code::UNKNOWN_HOLD]].concat());
    assert_eq!([(); 3].map(|()| chain.execute_transactions(&[]).len()), [2 * 1024, 2 * 465, 0]);
    let key = HoldingKey::Holder(get_address(0));
    assert_eq!((chain.prove_holding(key).verify_path(&key), chain.prove_holding(key).path.leaf), (Ok(None), None));
}

#[test]
fn hold_weighs_as_much_as_sixteen_transfers() {
    let mut chain = TestChain::with_version_4_genesis();
    let weights = [1, 1024, 1025].map(|count| {
        let transaction = chain.sign_compound(&[0], Compound::new(None, vec![build_hold(1, 1, 50).into(); count]));
        BatchEntry::new(&chain.chain_id, transaction).map(|entry| entry.get_weight())
    });
    assert_eq!(weights, [Ok(16), Ok(16_384), Err(tilbury_types::CompoundError::LegWeight(16_400).into())]);
}

#[test]
fn long_holds_use_half_of_the_quota() {
    let mut chain = TestChain::with_version_4_genesis();
    chain.set_key_quota(PAYMENT_ASSET, Some(64));
    let legs = [93, 92, 3, 1, 1].map(|day_count| build_hold(1, 1, day_count * DAY_S).into());
    let expected = [Code::INVALID_EXPIRY, Code::HELD, Code::HOLD_QUOTA_EXCEEDED, Code::HELD, Code::HOLD_QUOTA_EXCEEDED];
    assert_eq!(chain.execute_legs(0, None, &legs)[..5], expected);
}

#[test]
fn proof_cannot_hide_or_change_a_record() {
    let (mut chain, key) = (TestChain::with_version_4_genesis(), HoldingKey::Holder(get_address(0)));
    let id = chain.place_hold(&build_hold(1, 900, 100));
    chain.execute_transactions(&[]);
    let mut proof = chain.prove_holding(key);
    assert_eq!(proof.verify_path(&key), Ok(Some(&HoldingValue::HeldAmounts(vec![(PAYMENT_ASSET, Amount(900))]))));
    assert_eq!(proof.verify_path(&HoldingKey::Hold(id)), Err(HoldingPathError));
    for leaf in [None, Some((key, HoldingValue::HeldAmounts(vec![(PAYMENT_ASSET, Amount(9))])))] {
        proof.path.leaf = leaf;
        assert_eq!(proof.verify_path(&key), Err(HoldingPathError));
    }
}

#[test]
fn exported_state_keeps_holds_and_admissions() {
    let mut chain = TestChain::with_version_4_genesis();
    let [id, _] = [DAY_S, 100].map(|expiry_s| chain.place_hold(&build_hold(1, 400, expiry_s)));
    chain.restrict_asset(&[0, 1]);
    let mut chain = super::migration::start_exported_chain(&chain).0;
    let codes = chain.execute_legs(0, None, &[build_payment(1, 561), build_payment(2, 1)]);
    assert_eq!(codes, [Code::HOLD_EXPIRED, Code::HOLD_NOTICE, Code::INSUFFICIENT_FUNDS, Code::RECIPIENT_NOT_ADMITTED]);
    assert_eq!(
        chain.execute_legs(1, None, &[build_capture(id, 400, b"")]),
        [Code::CAPTURED, Code::SUCCESS, Code::HOLD_NOTICE]
    );
}

#[test]
fn first_hold_for_an_absent_recipient_pays_for_its_notice_account() {
    let mut chain = TestChain::with_version_4_genesis();
    let mut fees = Vec::new();
    for (recipient_index, amount) in [(1, 1), (900, 5000), (900, 1), (900, 1)] {
        let legs = vec![build_hold(recipient_index, amount, 100).into()];
        fees.push(chain.execute_compound(&[0], Compound::new(None, legs))[0].fee);
    }
    let priced_fee = chain.execute_compound(&[0], Compound::new(None, vec![build_payment(901, 1)]))[0].fee;
    assert!(priced_fee > Amount(10));
    assert_eq!(fees, [Amount(10), Amount(10), priced_fee, Amount(10)]);
    assert_eq!(chain.ledger.get_account(&get_address(1)).unwrap().outgoing_sequence, 0);

    let mut hold = build_hold(1, 1, 100);
    hold.transfer.recipient = tilbury_types::derive_notice_address(&get_address(1)).unwrap();
    assert_eq!(chain.execute_legs(0, None, &[hold.into()]), [Code::HELD, Code::HOLD_TERMS]);
}
