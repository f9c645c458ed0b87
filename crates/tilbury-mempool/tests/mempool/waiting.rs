//! Accepted transactions that a block skips, or would skip.

use std::collections::HashSet;

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key, derive_authority_key};
use tilbury_mempool::{MempoolInput, SubmitError};
use tilbury_types::{
    Action, Amount, BatchEntry, Ed25519SecretKey, GovernanceAction, GovernanceRequest, PROTOCOL_VERSION_2, SignerSet,
    Transaction, TransactionBody,
};

use crate::node::*;

fn import_action(node: &mut Node, key: &Ed25519SecretKey, action: GovernanceAction) {
    let action = Action::Governance(Box::new(GovernanceRequest { fee_asset: PAYMENT_ASSET, action }));
    let entry = BatchEntry::new(&CHAIN_ID, Transaction::sign(&CHAIN_ID, key, 0, 200_000, action)).unwrap();
    node.protocol_version = PROTOCOL_VERSION_2;
    node.import_block(&[to_batch(&[entry])]);
}

/// Lets any one of the accounts `key_indices` sign for account 1.
fn set_signers(node: &mut Node, key_indices: &[usize]) {
    let signers = SignerSet::new(1, key_indices.iter().copied().map(get_address).collect()).unwrap();
    import_action(node, &derive_account_key(1), GovernanceAction::SetSigners(signers));
}

fn sign_jointly(key_indices: &[usize], body: TransactionBody) -> BatchEntry {
    let keys = Vec::from_iter(key_indices.iter().copied().map(derive_account_key));
    BatchEntry::new(&CHAIN_ID, Transaction::sign_with_keys(&CHAIN_ID, &Vec::from_iter(&keys), body)).unwrap()
}

fn import_empty_blocks(node: &mut Node, block_count: usize) {
    (0..block_count).for_each(|_| node.import_block(&[]));
}

#[test]
fn transactions_that_lose_their_funds_count_against_the_waiting_limit() {
    let mut node = Node::start_gateway();
    node.advance_time(2 * SLOT_MS);
    assert!(node.submit_entries(&build_entries(1, 0..4500)).iter().all(Result::is_ok));
    node.import_block(&[to_batch(&[sign_transfer(1, 0, get_address(2), BALANCE - 1)])]);
    import_empty_blocks(&mut node, 12);
    node.sent.clear();
    node.import_block(&[to_batch(&[sign_transfer(2, 0, get_address(1), BALANCE)])]);
    node.advance_time(10 * SLOT_MS);
    assert_eq!(node.count_sent_transactions(), 4096);
}

#[test]
fn keys_without_accounts_neither_exclude_nor_displace_a_waiting_sender() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(2, 0..50));
    node.spend_balances(&[2]);
    build_entries(FUNDED_COUNT, 0..4096).chunks(512).for_each(|chunk| _ = node.submit_entries(chunk));
    assert!(node.submit_entries(&entries).iter().all(Result::is_ok));
    let flood = Vec::from_iter((100..4196).flat_map(|sender_index| build_entries(sender_index, 0..1)));
    flood.chunks(512).for_each(|chunk| _ = node.submit_entries(chunk));
    node.import_block(&[to_batch(&[sign_transfer(1, 0, get_address(2), 100)])]);
    assert_eq!(node.take_sent_entries(), entries);
}

#[test]
fn offline_transaction_that_would_wait_is_refused() {
    let mut node = Node::start_gateway();
    set_signers(&mut node, &[1]);
    let sign_offline = |amount| {
        let body = sign_transfer(2, 0, get_address(0), amount).to_transaction().body;
        sign_jointly(&[2], TransactionBody { offline_max_fee: Some(Amount(1)), ..body })
    };
    let entries = [BALANCE - 1, 1].map(sign_offline);
    assert_eq!(node.submit_entries(&entries), [Ok(*entries[0].get_id()), Err(SubmitError::Overloaded)]);
}

#[test]
fn accepted_transaction_waits_for_the_end_of_a_freeze() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..1));
    node.submit_entries(&entries);
    import_action(&mut node, &derive_authority_key(), GovernanceAction::Freeze(PAYMENT_ASSET, get_address(1)));
    import_empty_blocks(&mut node, 5);
    assert_eq!(node.take_sent_entries(), entries);
    import_action(&mut node, &derive_authority_key(), GovernanceAction::Unfreeze(PAYMENT_ASSET, get_address(1)));
    assert_eq!(node.take_sent_entries(), entries);
}

#[test]
fn copy_with_other_signers_replaces_one_whose_signer_is_revoked() {
    for is_submitted_before_revocation in [false, true] {
        let (mut node, body) = (Node::start_gateway(), build_entries(1, 0..1)[0].to_transaction().body);
        let copies = [2, 1].map(|key_index| sign_jointly(&[key_index], body.clone()));
        set_signers(&mut node, &[1, 2]);
        let (early_copies, late_copies) = copies.split_at(1 + usize::from(is_submitted_before_revocation));
        assert!(node.submit_entries(early_copies).iter().all(Result::is_ok));
        set_signers(&mut node, &[1]);
        assert!(node.submit_entries(late_copies).iter().all(Result::is_ok));
        import_empty_blocks(&mut node, 4);
        assert_eq!(node.take_sent_entries(), copies);
    }
}

#[test]
fn batch_that_a_final_block_skipped_is_proposed_again_once_it_is_funded() {
    let (mut node, batches) = (Node::start_validator(), [to_batch(&build_entries(FUNDED_COUNT, 0..1))]);
    node.extend_head(&batches);
    node.finalize_head();
    node.receive_batch(4, &batches[0]);
    assert_eq!(node.select_batches(), []);
    node.import_block(&[to_batch(&[sign_transfer(1, 0, get_address(FUNDED_COUNT), 100)])]);
    node.receive_batch(4, &batches[0]);
    assert_eq!(node.select_batches(), batches);
}

#[test]
fn shared_account_is_limited_by_its_signatures_and_excludes_no_other_sender() {
    let (mut node, key_indices) = (Node::start_gateway(), Vec::from_iter(1..=10));
    set_signers(&mut node, &key_indices);
    let flood = build_entries(1, 0..500).into_iter().map(|it| sign_jointly(&key_indices, it.to_transaction().body));
    let accepted_count = node.submit_entries(&Vec::from_iter(flood)).iter().flatten().count();
    assert!((BLOCK_LIMIT / 10..=2 * BLOCK_LIMIT / 10).contains(&accepted_count), "{accepted_count}");
    assert!(node.submit_entries(&build_entries(2, 0..1))[0].is_ok());
}

#[test]
fn backlog_of_a_frozen_sender_enters_no_further_batch_and_is_released() {
    let mut node = Node::start_gateway();
    node.advance_time(2 * SLOT_MS);
    assert!(node.submit_entries(&build_entries(1, 0..4500)).iter().all(Result::is_ok));
    import_action(&mut node, &derive_authority_key(), GovernanceAction::Freeze(PAYMENT_ASSET, get_address(1)));
    let backlog_count = node.mempool.get_metrics().backlog_count;
    node.import_block(&[]);
    assert_eq!(node.mempool.get_metrics().backlog_count, backlog_count);
    import_empty_blocks(&mut node, 10);
    assert_eq!(node.mempool.get_metrics().backlog_count, 0);
}

#[test]
fn backlog_of_a_funded_sender_outlasts_the_load_of_a_snapshot() {
    let mut node = Node::start_gateway();
    // Only a stall lets the backlog exceed three blocks.
    node.import_block(&[]);
    node.advance_time(8 * SLOT_MS);
    for entries in build_entries(1, 0..7000).chunks(100) {
        assert!(node.submit_entries(entries).iter().all(Result::is_ok));
    }
    node.submit_input(MempoolInput::ReleaseAccounts);
    node.advance_time(60_000);
    let mut sent_ids = HashSet::new();
    for _ in 0..30 {
        let entries = node.take_sent_entries();
        sent_ids.extend(entries.iter().map(|entry| *entry.get_id()));
        node.import_block(&[]);
        entries.chunks(BLOCK_LIMIT / 2).for_each(|chunk| node.import_block(&[to_batch(chunk)]));
    }
    assert_eq!(sent_ids.len(), 7000);
}

/// Submits transfers from 14 keys without accounts, each with half of the room that the earlier ones would leave.
fn submit_accountless_flood(node: &mut Node) {
    for index in 0..14 {
        let entries = build_entries(100 + index, 0..(1536 >> index) + 1);
        entries.chunks(512).for_each(|chunk| _ = node.submit_entries(chunk));
    }
}

#[test]
fn keys_without_accounts_leave_room_for_an_account_that_waits_for_funds() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..50));
    node.spend_balances(&[1]);
    submit_accountless_flood(&mut node);
    assert!(node.submit_entries(&entries).iter().all(Result::is_ok));
    node.import_block(&[to_batch(&[sign_transfer(2, 0, get_address(1), 100)])]);
    assert_eq!(node.take_sent_entries(), entries);
}

#[test]
fn excess_of_a_sender_that_loses_its_funds_drops_no_other_transaction() {
    let (mut node, waiting, later) = (Node::start_gateway(), build_entries(4, 0..900), build_entries(2, 0..50));
    node.spend_balances(&[4]);
    node.advance_time(2 * SLOT_MS);
    for entries in [&waiting, &build_entries(1, 0..4500)] {
        assert!(node.submit_entries(entries).iter().all(Result::is_ok));
    }
    node.spend_balances(&[1]);
    import_empty_blocks(&mut node, 12);
    assert!(node.submit_entries(&later).iter().all(Result::is_ok));
    node.spend_balances(&[2]);
    import_empty_blocks(&mut node, 12);
    for (recipient_index, expected_count) in [(2, later.len()), (4, waiting.len())] {
        node.sent.clear();
        node.import_block(&[to_batch(&[sign_transfer(3, 0, get_address(recipient_index), 2000)])]);
        node.advance_time(SLOT_MS);
        assert_eq!(node.count_sent_transactions(), expected_count);
    }
}

#[test]
fn sender_that_loses_its_funds_takes_no_room_from_new_submissions() {
    let mut node = Node::start_gateway();
    node.advance_time(2 * SLOT_MS);
    assert!(node.submit_entries(&build_entries(1, 0..4096)).iter().all(Result::is_ok));
    node.spend_balances(&[1, 2, 3]);
    import_empty_blocks(&mut node, 12);
    for sender_index in [2, 3] {
        assert!(node.submit_entries(&build_entries(sender_index, 0..1000)).iter().all(Result::is_ok));
    }
    assert_eq!(node.submit_entries(&build_entries(1, 5000..5001)), [Err(SubmitError::Overloaded)]);
    node.sent.clear();
    node.import_block(&[to_batch(&[sign_transfer(4, 0, get_address(1), BALANCE - 1)])]);
    node.advance_time(10 * SLOT_MS);
    assert_eq!(node.count_sent_transactions(), 4096);
}

#[test]
fn sender_without_an_account_is_refused_until_its_funding_is_final_whatever_other_keys_submit() {
    for is_flooded in [false, true] {
        let (mut node, entries) = (Node::start_gateway(), build_entries(FUNDED_COUNT, 0..1));
        if is_flooded {
            submit_accountless_flood(&mut node);
        }
        node.extend_head(&[to_batch(&[sign_transfer(1, 0, get_address(FUNDED_COUNT), 100)])]);
        assert_eq!(node.submit_entries(&entries), [Err(SubmitError::UnknownSender)]);
        node.finalize_head();
        assert_eq!(node.submit_entries(&entries), [Ok(*entries[0].get_id())]);
        assert_eq!(node.take_sent_entries(), entries);
    }
}

#[test]
fn accounts_without_funds_leave_room_in_the_waiting_list() {
    let (mut node, sender_indices) = (Node::start_gateway(), Vec::from_iter(100..114));
    let fundings = sender_indices.iter().map(|index| sign_transfer(2, *index as u64, get_address(*index), 1));
    node.import_block(&[to_batch(&Vec::from_iter(fundings))]);
    node.spend_balances(&[1]);
    for index in sender_indices {
        build_entries(index, 0..2048).chunks(16).for_each(|chunk| _ = node.submit_entries(chunk));
    }
    let entries = build_entries(1, 0..50);
    assert!(node.submit_entries(&entries).iter().all(Result::is_ok));
    // The list is longer than one finalization checks.
    node.sent.clear();
    node.import_block(&[to_batch(&[sign_transfer(2, 0, get_address(1), 100)])]);
    node.import_block(&[]);
    let sent_entries = node.take_sent_entries();
    assert!(entries.iter().all(|entry| sent_entries.contains(entry)));
}
