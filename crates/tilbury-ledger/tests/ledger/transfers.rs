//! Transfers, receipts, the replay window, fees and account proofs.

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key, derive_owner_key};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{
    AccountRecord, Action, Amount, AssetId, Lane, MAX_VALIDITY_MS, Receipt, ReceiptDetail, ResultCode, STAKING_ASSET,
    Transaction, Transfer,
};

use crate::test_chain::{ACCOUNT_BALANCE, FEE, TestChain, build_transfer, describe_network, get_address, get_owner};

fn get_sequences(receipt: &Receipt) -> (ResultCode, u64, u64) {
    let ReceiptDetail::Transfer { incoming_sequence, .. } = receipt.detail else { panic!("expected a transfer") };
    (receipt.code, receipt.outgoing_sequence, incoming_sequence)
}

fn sign_with_expiry(chain: &TestChain, valid_until_ms: u64) -> Transaction {
    let action = Action::Transfer(build_transfer(1, 0, 1));
    Transaction::sign(&chain.chain_id, &derive_account_key(0), 0, valid_until_ms, action)
}

#[test]
fn transfer_moves_amount_and_fee() {
    let mut chain = TestChain::new();
    let transaction = chain.sign_transfer(0, build_transfer(9, 7, 300));
    let executed = chain.add_block(std::slice::from_ref(&transaction), &[]);
    let expected_receipt = Receipt {
        id: transaction.body.compute_id(&chain.chain_id),
        sender: get_address(0),
        outgoing_sequence: 1,
        fee: Amount(FEE),
        code: ResultCode::SUCCESS,
        detail: ReceiptDetail::Transfer { transfer: build_transfer(9, 7, 300), incoming_sequence: 1 },
    };
    assert_eq!(executed.header.receipts_root, MerkleTree::new(vec![expected_receipt.compute_leaf()]).compute_root());
    assert_eq!(executed.receipts[..], [expected_receipt]);
    let build_record = |outgoing_sequence, balance, incoming_sequences| AccountRecord {
        outgoing_sequence,
        balances: vec![(PAYMENT_ASSET, Amount(balance))],
        incoming_sequences,
    };
    assert_eq!(chain.ledger.get_account(&get_address(0)), Some(build_record(1, 690, vec![])));
    assert_eq!(chain.ledger.get_account(&get_address(9)), Some(build_record(0, 300, vec![(Lane(7), 1)])));
    chain.assert_supplies();
}

#[test]
fn failed_transfer_pays_fee_and_takes_no_incoming_sequence() {
    let mut chain = TestChain::new();
    let amounts = [0, u64::MAX, 971, 960];
    let transactions = amounts.map(|amount| chain.sign_transfer(0, build_transfer(1, 0, amount)));
    let executed = chain.add_block(&transactions, &[]);
    let expected = [
        (ResultCode::ZERO_AMOUNT, 1, 0),
        (ResultCode::INSUFFICIENT_FUNDS, 2, 0),
        (ResultCode::INSUFFICIENT_FUNDS, 3, 0),
        (ResultCode::SUCCESS, 4, 1),
    ];
    assert_eq!(executed.receipts.iter().map(get_sequences).collect::<Vec<_>>(), expected);
    let emptied_record = AccountRecord { outgoing_sequence: 4, ..AccountRecord::default() };
    assert_eq!(chain.ledger.get_account(&get_address(0)), Some(emptied_record));
}

#[test]
fn failed_transfer_creates_no_recipient() {
    let mut chain = TestChain::new();
    let transaction = chain.sign_transfer(0, build_transfer(9, 0, ACCOUNT_BALANCE));
    assert_eq!(chain.execute_transactions(&[transaction]), [ResultCode::INSUFFICIENT_FUNDS]);
    assert_eq!(chain.ledger.get_account(&get_address(9)), None);
}

#[test]
fn lanes_and_assets_are_independent_and_ordered() {
    let mut chain = TestChain::new();
    let mut transactions = [5, 2, 5, 255].map(|lane| chain.sign_transfer(0, build_transfer(1, lane, 1))).to_vec();
    let transfer = Transfer { asset: STAKING_ASSET, ..build_transfer(1, 2, 50) };
    transactions.push(chain.sign_action(&derive_owner_key(0), Action::Transfer(transfer)));
    let executed = chain.add_block(&transactions, &[]);
    assert_eq!(executed.receipts.iter().map(|receipt| get_sequences(receipt).2).collect::<Vec<_>>(), [1, 1, 2, 1, 2]);
    let expected_record = AccountRecord {
        outgoing_sequence: 0,
        balances: vec![(STAKING_ASSET, Amount(50)), (PAYMENT_ASSET, Amount(1004))],
        incoming_sequences: vec![(Lane(2), 2), (Lane(5), 2), (Lane(255), 1)],
    };
    assert_eq!(chain.ledger.get_account(&get_address(1)), Some(expected_record));
}

#[test]
fn self_transfer_costs_only_the_fee() {
    let mut chain = TestChain::new();
    let transaction = chain.sign_transfer(0, build_transfer(0, 0, 990));
    assert_eq!(get_sequences(&chain.add_block(&[transaction], &[]).receipts[0]), (ResultCode::SUCCESS, 1, 1));
    assert_eq!(chain.get_balance(&get_address(0), PAYMENT_ASSET), 990);
}

#[test]
fn transaction_without_fee_is_skipped_and_can_execute_later() {
    let mut chain = TestChain::new();
    let unfunded = chain.sign_transfer(9, build_transfer(1, 0, 5));
    let unknown_asset = chain.sign_transfer(0, Transfer { asset: AssetId(2), ..build_transfer(1, 0, 5) });
    assert_eq!(chain.execute_transactions(&[unfunded.clone(), unknown_asset]), []);
    assert_eq!(chain.ledger.get_account(&get_address(9)), None);
    let funding = chain.sign_transfer(0, build_transfer(9, 0, 15));
    assert_eq!(chain.execute_transactions(&[unfunded.clone(), funding, unfunded]), [ResultCode::SUCCESS; 2]);
}

#[test]
fn validity_window_includes_both_ends() {
    let mut chain = TestChain::new();
    let time_ms = chain.get_next_time_ms();
    let expiries = [time_ms - 1, time_ms, time_ms + MAX_VALIDITY_MS, time_ms + MAX_VALIDITY_MS + 1];
    let transactions = expiries.map(|valid_until_ms| sign_with_expiry(&chain, valid_until_ms));
    let ids: Vec<_> = chain.add_block(&transactions, &[]).receipts.iter().map(|receipt| receipt.id).collect();
    assert_eq!(ids, [1, 2].map(|index| transactions[index].body.compute_id(&chain.chain_id)));
}

#[test]
fn id_executes_once_in_every_block_up_to_and_after_its_expiry() {
    let mut builder = describe_network(1, 0);
    builder.parameters.slot_duration_ms = 250;
    let mut chain = TestChain::from_builder(&builder);
    let transactions = [1999, 2000, 2750, 2000].map(|valid_until_ms| sign_with_expiry(&chain, valid_until_ms));
    assert_eq!(chain.execute_transactions(&transactions), [ResultCode::SUCCESS; 3]);
    for _ in 0..20 {
        assert_eq!(chain.execute_transactions(&transactions), []);
    }
}

#[test]
fn fees_are_shared_by_attestation_count_at_the_end_of_the_term() {
    let mut chain = TestChain::new();
    let transactions = [(); 50].map(|()| chain.sign_transfer(0, build_transfer(1, 0, 1)));
    chain.add_block(&transactions, &[]);
    chain.advance_to(4);
    chain.silent_seats = vec![5];
    chain.advance_to(13);
    assert_eq!(chain.get_balance(&get_owner(0), PAYMENT_ASSET), 0);
    chain.advance_to(14);
    // Five seats signed 13 attestations and one signed 3, so the pool of 500 is divided into 68 parts.
    let balances: Vec<_> = (0..7).map(|index| chain.get_balance(&get_owner(index), PAYMENT_ASSET)).collect();
    assert_eq!(balances, [95, 95, 95, 95, 95, 22, 0]);
    chain.assert_supplies();
}

#[test]
fn repeated_attestation_earns_nothing() {
    let mut chain = TestChain::new();
    chain.advance_to(3);
    let mut repeating_template = chain.build_template();
    repeating_template.attestations.insert(0, chain.sign_attestation(0, 2));
    let state_roots = [chain.build_template(), repeating_template].map(|mut template| {
        template.parent = chain.ledger.build_block(template.clone(), Vec::new(), &[]).unwrap().1.id;
        (template.slot, template.attestations) = (template.slot.next(), Vec::new());
        chain.ledger.build_block(template, Vec::new(), &[]).unwrap().0.header.state_root
    });
    assert_eq!(state_roots[0], state_roots[1]);
}

#[test]
fn account_proof_shows_the_state_after_the_finalized_parent() {
    let mut builder = describe_network(1, 0);
    builder.keyless_account_count = 3000;
    let mut chain = TestChain::from_builder(&builder);
    assert_eq!(chain.ledger.prove_account(&get_address(0)), None);
    let transaction = chain.sign_transfer(0, build_transfer(9, 0, 300));
    chain.add_block(&[transaction], &[]);
    let prove_balance = |chain: &TestChain, index| {
        let address = get_address(index);
        let (header, path) = chain.ledger.prove_account(&address).unwrap();
        assert_eq!(header, chain.get_header(chain.get_height()));
        assert_eq!(path.compute_state_root(&address), Some(header.state_root));
        path.get_record(&address).map(|record| record.get_balance(PAYMENT_ASSET).0)
    };
    assert_eq!([0, 9, 10].map(|index| prove_balance(&chain, index)), [Some(1000), None, None]);
    chain.advance_to(2);
    assert_eq!([0, 9, 10].map(|index| prove_balance(&chain, index)), [Some(690), Some(300), None]);
}
