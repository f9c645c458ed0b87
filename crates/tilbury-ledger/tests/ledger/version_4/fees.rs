//! Fees, sponsors, authorization, block limits and rewards.

use tilbury_ledger::LedgerError;
use tilbury_types::{Amount, REWARD_ADDRESS, REWARD_LANE, ResultCode as Code, SignerSet, SkipReason, Transfer};

use super::*;
use crate::governance::assert_skipped;
use crate::test_chain::get_owner;

fn sponsor_legs(owner_index: usize, legs: Vec<Leg>) -> Compound {
    join_instructions(false, [build_instruction(owner_index, build_key(1, 100), legs)])
}

#[test]
fn sponsor_pays_the_fees_and_the_prices_of_new_accounts() {
    let mut chain = TestChain::with_version_4_genesis();
    let instructions = [
        build_instruction(1, None, vec![build_payment(5, 600), build_payment(4, 400)]),
        build_instruction(0, None, vec![build_payment(2, 1)]),
        build_instruction(4, None, vec![build_payment(2, 3); 2]),
    ];
    let receipts = chain.execute_compound(&[0, 1, 4], join_instructions(false, instructions));
    assert_eq!(list_codes(&receipts), [&[Code::SUCCESS; 5][..], &[Code::SPONSORED; 4]].concat());
    assert_eq!(list_fees(&receipts), [0, 0, 10, 0, 0, 110, 10, 110, 10]);
    let expected = [(1, 1), (1, 2), (0, 1), (4, 1), (4, 2), (0, 2), (0, 3), (0, 4), (0, 5)];
    assert!(
        receipts.iter().map(|it| (it.sender, it.outgoing_sequence)).eq(expected.map(|it| (get_address(it.0), it.1)))
    );
    assert_eq!(chain.list_balances(), [749, 0, 1007, 1000, 394, 600]);
}

#[test]
fn transaction_is_skipped_unless_the_sender_pays_every_fee_within_its_maximum() {
    let mut chain = TestChain::with_version_4_genesis();
    let pay_asset = |asset| Leg::Transfer(Transfer { asset: AssetId(asset), ..build_transfer(1, 0, 1) });
    let cases = [
        (vec![pay_asset(1); 101], 5000, SkipReason::BalanceBelowFee { balance: Amount(1000), fee: Amount(1010) }),
        (vec![pay_asset(1), pay_asset(0)], 10, SkipReason::BalanceBelowFee { balance: Amount(0), fee: Amount(10) }),
        (vec![pay_asset(1), pay_asset(2)], 10, SkipReason::UnknownAsset(AssetId(2))),
        (vec![pay_asset(1); 2], 19, SkipReason::FeeAboveMaximum { fee: Amount(20), max_fee: Amount(19) }),
    ];
    for (legs, max_fee, reason) in cases {
        let compound = Compound { max_fees: vec![(PAYMENT_ASSET, Amount(max_fee))], ..sponsor_legs(0, legs) };
        let transaction = chain.sign_compound(&[0], compound);
        assert_skipped(&mut chain, transaction, reason);
    }
    let legs = vec![build_payment(4, 1), build_payment(5, 1)];
    let compound = Compound { max_fees: vec![(PAYMENT_ASSET, Amount(219))], ..sponsor_legs(0, legs) };
    assert_eq!(list_codes(&chain.execute_compound(&[0], compound)), [Code::SUCCESS, Code::FEE_ABOVE_MAXIMUM]);
    assert_eq!(chain.list_balances(), [879]);
}

#[test]
fn changed_signatures_use_neither_the_id_nor_the_key() {
    let mut chain = TestChain::with_version_4_genesis();
    let signers = SignerSet::new(2, [7, 8, 9].map(get_address).to_vec()).unwrap();
    let leg = build_governance_leg(PAYMENT_ASSET, GovernanceAction::SetSigners(signers));
    assert_eq!(list_fees(&chain.execute_compound(&[1], Compound::new(build_key(2, 100), vec![leg]))), [110]);
    let valid = chain.sign_compound(&[0, 7, 9], sponsor_legs(1, vec![build_payment(2, 5)]));
    let cases = [
        (&[0, 7][..], SkipReason::OwnerNotAuthorized(get_address(1))),
        (&[7, 9], SkipReason::TooFewSignatures { signature_count: 0, threshold: 1 }),
        (&[0, 1, 7, 9], SkipReason::UnknownSigner(get_address(1))),
    ];
    for (key_indices, reason) in cases {
        let transaction = chain.sign_jointly(key_indices, &valid.body);
        assert_skipped(&mut chain, transaction, reason);
    }
    let plain = chain.sign_compound(&[1], Compound::new(build_key(1, 100), vec![build_payment(2, 5)]));
    assert_skipped(&mut chain, plain, SkipReason::UnknownSigner(get_address(1)));
    assert_eq!(chain.execute_transactions(&[valid]), [Code::SUCCESS, Code::SPONSORED]);
}

#[test]
fn freeze_stops_a_sender_and_a_sponsored_owner() {
    let mut chain = TestChain::with_version_4_genesis();
    let freeze = chain.sign_as_authority(GovernanceAction::Freeze(PAYMENT_ASSET, get_address(1)));
    let sponsored = chain.sign_compound(&[0, 1], sponsor_legs(1, vec![build_payment(2, 5), build_invoice(2, 5, 100)]));
    assert_eq!(chain.execute_transactions(&[freeze, sponsored])[1..3], [Code::OWNER_FROZEN; 2]);
    for leg_count in [1, 2] {
        let transaction =
            chain.sign_compound(&[1], Compound::new(build_key(2, 100), vec![build_payment(2, 5); leg_count]));
        assert_skipped(&mut chain, transaction, SkipReason::SenderFrozen(PAYMENT_ASSET));
    }
    assert_eq!(chain.list_balances(), [980, 1000, 1000]);
}

#[test]
fn issuer_without_a_balance_can_cancel_a_key() {
    let mut chain = TestChain::with_version_4_genesis();
    let transaction = chain.sign_action(&derive_authority_key(), Compound::new(build_key(1, 100), vec![CANCEL]).into());
    let quotes = chain.ledger.get_finalized_state().quote_fees(&chain.to_entry(&transaction));
    assert_eq!(quotes, Ok(vec![(PAYMENT_ASSET, Amount(0), Amount(0))]));
    assert_eq!(chain.execute_transactions(&[transaction]), [Code::CANCELLED]);
}

#[test]
fn block_limit_counts_legs() {
    let mut chain = TestChain::with_version_4_genesis();
    chain.execute_as_authority(GovernanceAction::SetBlockLimit(2048));
    let [fitting, excessive] = [2048, 2049].map(|leg_count| {
        let transaction = chain.sign_compound(&[0], Compound::new(None, vec![build_payment(1, 1); leg_count]));
        chain.build_batches(&[transaction])
    });
    let quote = chain.ledger.get_finalized_state().quote_fee(&excessive[0].get_entries()[0]);
    assert_eq!(quote, Err(SkipReason::AboveBlockLimit { weight: 2049, limit: 2048 }));
    let error = chain.ledger.build_block(chain.build_template(), Vec::new(), &excessive).err();
    assert_eq!(error, Some(LedgerError::TooManyTransactions { count: 2049, limit: 2048 }));
    assert_eq!(chain.ledger.filter_batches(&chain.get_id(1).hash, [excessive, fitting.clone()].concat()), fitting);
}

#[test]
fn each_reward_is_an_incoming_payment() {
    let mut chain = TestChain::with_version_4_genesis();
    let mut ids = std::collections::BTreeSet::new();
    for (term, root_height) in [(0, 14), (1, 26)] {
        chain.execute_legs(0, None, &vec![build_payment(1, 1); 6]);
        chain.advance_to(root_height);
        let receipts = &chain.get_block(root_height).executed.receipts;
        ids.extend(receipts.iterate_ids());
        for (index, receipt) in receipts.iter().enumerate() {
            let expected = Transfer { recipient: get_owner(index), ..build_transfer(0, REWARD_LANE.0, 10) };
            assert_eq!(receipt.get_payment(), Some((&expected, term + 1)));
            assert_eq!((receipt.sender, receipt.outgoing_sequence), (REWARD_ADDRESS, 6 * term + index as u64 + 1));
        }
    }
    let record = chain.ledger.get_account(&get_owner(0)).unwrap();
    assert_eq!(
        (ids.len(), record.get_balance(PAYMENT_ASSET).0, record.get_incoming_sequence(REWARD_LANE)),
        (12, 20, 2)
    );
    chain.assert_supplies();
}
