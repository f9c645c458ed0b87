//! What a gateway accepts, and which of it enters batches.

use tilbury_ledger::fixture::derive_account_key;
use tilbury_mempool::{MempoolEffect, MempoolInput, SubmissionId, SubmitError};
use tilbury_types::{Address, BatchEntry, Transaction, TransactionError};

use crate::node::*;

#[test]
fn each_transaction_of_a_submission_gets_its_own_result() {
    let (mut node, valid) = (Node::start_gateway(), build_entries(1, 0..2));
    let to_small_order_key = sign_transfer(1, 0, Address([0; 32]), 1);
    let entries = [valid[0].clone(), to_small_order_key, forge_entry(&valid[0], 9), valid[1].clone(), valid[0].clone()];
    let expected = [
        Ok(*valid[0].get_id()),
        Err(TransactionError::SmallOrderKey("recipient").into()),
        Err(TransactionError::InvalidSignature.into()),
        Ok(*valid[1].get_id()),
        Ok(*valid[0].get_id()),
    ];
    assert_eq!(node.submit_entries(&entries), expected);
    assert_eq!(node.take_sent_entries(), valid);
}

#[test]
fn submission_is_not_verified_beyond_its_eighth_forgery() {
    let mut node = Node::start_gateway();
    let valid = build_entries(1, 0..2);
    let forged = (0..9).map(|index| forge_entry(&valid[0], 100 + index));
    let entries = Vec::from_iter([valid[0].clone()].into_iter().chain(forged).chain([valid[1].clone()]));
    let mut expected = vec![Ok(*valid[0].get_id())];
    expected.extend(vec![Err(TransactionError::InvalidSignature.into()); 8]);
    expected.extend(vec![Err(SubmitError::TooManyInvalidSignatures); 2]);
    assert_eq!(node.submit_entries(&entries), expected);
    assert_eq!(node.take_sent_entries(), valid[..1]);
    assert_eq!(node.submit_entries(&valid[1..]), [Ok(*valid[1].get_id())]);
}

#[test]
fn gateway_that_is_not_caught_up_refuses() {
    let mut node = Node::start_gateway();
    node.submit_input(MempoolInput::CaughtUp(false));
    assert_eq!(node.submit_entries(&build_entries(1, 0..1)), [Err(SubmitError::NotCaughtUp)]);
}

#[test]
fn known_transaction_costs_no_verification_and_none_of_its_senders_quota() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..9));
    node.import_block(&[to_batch(&entries[..7])]);
    node.submit_entries(&entries[7..8]);
    for _ in 0..1000 {
        assert!(node.submit_entries(&entries[..8]).iter().all(Result::is_ok));
    }
    assert_eq!(node.job_count, 1);
    node.submit_entries(&entries[8..]);
    node.advance_time(64);
    assert_eq!(node.take_sent_entries(), entries[7..]);
}

#[test]
fn transaction_that_becomes_final_during_its_job_or_in_the_queue_enters_no_batch() {
    for is_job_held in [false, true] {
        let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..3));
        let executed = node.build_block(&[to_batch(&entries[1..2])], &[]).1;
        // The first batch leaves at once, and the next one waits for its flush.
        node.submit_entries(&entries[..1]);
        node.held_jobs = is_job_held.then(Vec::new);
        node.submit_input(MempoolInput::Submit(SubmissionId(1), entries[1..].to_vec()));
        node.head = executed.id;
        node.finalize_head();
        node.release_jobs();
        node.advance_time(64);
        assert_eq!(node.take_sent_entries(), [entries[0].clone(), entries[2].clone()], "is_job_held: {is_job_held}");
    }
}

#[test]
fn transaction_of_an_empty_account_enters_a_batch_only_once_its_funding_is_final() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(2, 0..1));
    node.spend_balances(&[2]);
    node.extend_head(&[to_batch(&[sign_transfer(1, 0, get_address(2), 100)])]);
    assert_eq!(node.submit_entries(&entries), [Ok(*entries[0].get_id())]);
    node.advance_time(SLOT_MS);
    assert_eq!(node.take_sent_entries(), []);
    node.finalize_head();
    assert_eq!(node.take_sent_entries(), entries);
}

#[test]
fn flood_from_an_empty_account_is_refused_before_verification_and_delays_no_funded_sender() {
    let (mut node, unfunded) = (Node::start_gateway(), build_entries(2, 0..1665));
    node.spend_balances(&[2]);
    unfunded[..1664].chunks(512).for_each(|chunk| assert!(node.submit_entries(chunk).iter().all(Result::is_ok)));
    assert_eq!((node.submit_entries(&unfunded[1664..]), node.job_count), (vec![Err(SubmitError::Overloaded)], 4));
    let funded = build_entries(1, 0..1);
    node.submit_entries(&funded);
    node.import_block(&[]);
    assert_eq!(node.take_sent_entries(), funded);
}

#[test]
fn transaction_waits_if_earlier_ones_spend_the_balance_but_an_overdraft_does_not() {
    let mut node = Node::start_gateway();
    let entries = [2 * BALANCE, BALANCE - 2, 1].map(|amount| sign_transfer(1, 0, get_address(0), amount));
    node.submit_entries(&entries);
    node.import_block(&[to_batch(&entries[..2])]);
    assert_eq!(node.take_sent_entries(), entries[..2]);
    node.import_block(&[to_batch(&[sign_transfer(2, 0, get_address(1), 1)])]);
    assert_eq!(node.take_sent_entries(), entries[2..]);
}

#[test]
fn transaction_that_expires_before_the_next_slot_enters_no_batch() {
    let mut node = Node::start_gateway();
    let action = build_entries(1, 0..1)[0].to_transaction().body.action;
    let sign_with_expiry = |valid_until_ms| {
        let transaction = Transaction::sign(&CHAIN_ID, &derive_account_key(1), 0, valid_until_ms, action.clone());
        BatchEntry::new(&CHAIN_ID, transaction).unwrap()
    };
    let entries = [SLOT_MS - 1, SLOT_MS].map(sign_with_expiry);
    node.submit_entries(&entries);
    assert_eq!(node.take_sent_entries(), entries[1..]);
}

#[test]
fn backlog_above_the_capacity_is_refused_before_verification_until_a_block_takes_it() {
    let mut node = Node::start_gateway();
    node.advance_time(SLOT_MS * 8 / 10);
    let entries: Vec<_> = (0..4).flat_map(|sender_index| build_entries(sender_index, 0..1000)).collect();
    let accepted_count = node.submit_entries(&entries).iter().flatten().count();
    assert_eq!(accepted_count, BLOCK_LIMIT * 130 / 100);
    let batches = node.take_sent_batches();
    let sent_count: usize = batches.iter().map(|batch| batch.get_weight()).sum();
    assert_eq!(sent_count, accepted_count);
    // The queue behind the window takes half of what the gateway has sent in a slot.
    let further_count = node.submit_entries(&build_entries(2, 1000..5000)).iter().flatten().count();
    assert_eq!(further_count, sent_count / 2);
    assert_eq!((node.submit_entries(&entries[2999..3000]), node.job_count), (vec![Err(SubmitError::Overloaded)], 2));
    let first_block = node.ledger.filter_batches(&node.head.hash, batches);
    node.extend_head(&first_block);
    assert_eq!(node.submit_entries(&entries[2999..3000]), [Ok(*entries[2999].get_id())]);
}

#[test]
fn largest_sender_is_refused_first() {
    let mut node = Node::start_gateway();
    let flood = build_entries(1, 0..8000);
    let count_accepted = |chunk| node.submit_entries(chunk).iter().flatten().count();
    let accepted_count: usize = flood.chunks(100).map(count_accepted).sum();
    assert!(accepted_count < 8000 && node.now_ms < SLOT_MS, "{accepted_count} in {} ms", node.now_ms);
    assert!(node.submit_entries(&build_entries(2, 0..500)).iter().all(Result::is_ok));
    assert_eq!(node.submit_entries(&flood[7999..]), [Err(SubmitError::Overloaded)]);
    assert!(node.submit_entries(&build_entries(3, 0..100)).iter().all(Result::is_ok));
}

#[test]
fn forged_transactions_count_neither_as_backlog_nor_against_the_sender_that_they_name() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..500));
    node.held_jobs = Some(Vec::new());
    for index in 0..20 {
        let forged = (0..512).map(|salt| forge_entry(&entries[0], 1000 * (index + 1) + salt)).collect();
        node.submit_input(MempoolInput::Submit(SubmissionId(index), forged));
    }
    node.submit_input(MempoolInput::Submit(SubmissionId(20), entries.clone()));
    node.release_jobs();
    node.advance_time(100);
    assert_eq!(node.take_sent_entries(), entries);
}

#[test]
fn senders_without_accounts_exclude_no_small_submission_during_an_overload() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(2, 0..1));
    build_entries(1, 0..5000).chunks(500).for_each(|chunk| _ = node.submit_entries(chunk));
    node.held_jobs = Some(Vec::new());
    node.submit_input(MempoolInput::Submit(SubmissionId(1), build_entries(FUNDED_COUNT, 0..2048)));
    let descriptions = entries.iter().map(|entry| (entry.get_sender(), 1, entry.as_bytes().len()));
    assert_eq!(node.mempool.get_admission_gate().admit_transactions(descriptions).0, [true]);
    node.submit_input(MempoolInput::Submit(SubmissionId(2), entries.clone()));
    node.release_jobs();
    node.advance_time(100);
    assert!(node.take_sent_entries().contains(&entries[0]));
}

#[test]
fn unverified_flood_of_a_peer_does_not_make_a_gateway_refuse() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..2));
    for first_salt in (1..5).map(|index| index * 10_000) {
        let forged: Vec<_> = (first_salt..first_salt + 2048).map(|salt| forge_entry(&entries[0], salt)).collect();
        node.receive_batch(4, &to_batch(&forged));
    }
    entries.chunks(1).for_each(|entry| assert!(node.submit_entries(entry)[0].is_ok()));
}

#[test]
fn submissions_share_a_job_under_load_and_a_forgery_fails_only_itself() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..20));
    node.submit_entries(&entries[..16]);
    let submissions = [entries[16..18].to_vec(), vec![entries[18].clone(), forge_entry(&entries[0], 99)]];
    (1..).zip(submissions).for_each(|(id, entries)| node.submit_input(MempoolInput::Submit(SubmissionId(id), entries)));
    assert!(node.effects.is_empty());
    node.advance_time(3);
    let list_verdicts = |effect| match effect {
        MempoolEffect::Reply(id, results) => (id.0, Vec::from_iter(results.iter().map(Result::is_ok))),
        other => panic!("expected a reply, got {other:?}"),
    };
    assert_eq!(Vec::from_iter(node.effects.drain(..).map(list_verdicts)), [(1, vec![true; 2]), (2, vec![true, false])]);
    node.submit_entries(&entries[19..]);
    assert_eq!((node.job_count, node.now_ms), (3, 3));
}

#[test]
fn concurrent_submissions_accumulate_for_longer_while_the_next_batch_is_far_away() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..33));
    node.advance_time(100);
    node.submit_entries(&entries[..16]);
    node.submit_input(MempoolInput::Submit(SubmissionId(1), entries[16..24].to_vec()));
    node.submit_entries(&entries[24..32]);
    node.submit_input(MempoolInput::Submit(SubmissionId(2), entries[32..].to_vec()));
    let job_counts = [6, 1].map(|duration_ms| {
        node.advance_time(duration_ms);
        node.job_count
    });
    assert_eq!(job_counts, [2, 3]);
}

#[test]
fn backlog_limit_grows_with_the_age_of_the_newest_block() {
    let entries: Vec<_> = (0..6).flat_map(|sender_index| build_entries(sender_index, 0..1000)).collect();
    for (age_ms, expected_percent) in [(0, 100), (SLOT_MS, 150), (3 * SLOT_MS, 260)] {
        let mut node = Node::start_gateway();
        node.extend_head(&[]);
        node.advance_time(age_ms);
        assert_eq!(node.submit_entries(&entries).iter().flatten().count(), BLOCK_LIMIT * expected_percent / 100);
    }
}

#[test]
fn fast_clock_neither_limits_the_rate_nor_delays_a_repetition() {
    let (mut node, entries) = (Node::start_gateway(), [build_entries(1, 0..1000), build_entries(2, 0..1000)].concat());
    node.clock_offset_ms = 10 * SLOT_MS;
    (0..8).for_each(|_| node.import_block(&[]));
    node.submit_entries(&entries);
    assert_eq!(node.count_sent_transactions(), entries.len());
    (0..2).for_each(|_| node.import_block(&[]));
    node.sent.clear();
    (0..2).for_each(|_| node.import_block(&[]));
    assert_eq!(node.count_sent_transactions(), entries.len());
}

#[test]
fn late_finality_limits_the_rate_from_one_slot_after_each_finalization() {
    let mut node = Node::start_gateway();
    node.extend_head(&[]);
    node.advance_time(5 * SLOT_MS);
    node.finalize_head();
    let sent_counts = [1, 2].map(|sender_index| {
        node.submit_entries(&build_entries(sender_index, 0..1500));
        node.advance_time(SLOT_MS);
        node.count_sent_transactions()
    });
    assert!(sent_counts[0] == 1500 && sent_counts[1] < 1000, "{sent_counts:?}");
}

#[test]
fn late_finality_of_an_earlier_block_repeats_no_batch() {
    let mut node = Node::start_gateway();
    node.extend_head(&[]);
    node.submit_entries(&build_entries(1, 0..10));
    node.advance_time(5 * SLOT_MS);
    assert_eq!(node.count_sent_transactions(), 10);
    node.finalize_head();
    assert_eq!(node.count_sent_transactions(), 0);
    node.extend_head(&[]);
    node.finalize_head();
    assert_eq!(node.count_sent_transactions(), 10);
}

#[test]
fn small_submission_passes_the_large_ones_that_wait_for_verification() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..1));
    node.advance_time(2 * SLOT_MS);
    node.held_jobs = Some(Vec::new());
    for index in 0..8 {
        let template = &build_entries(FUNDED_COUNT + index, 0..1)[0];
        let forged = (1..=512).map(|salt| forge_entry(template, salt)).collect();
        node.submit_input(MempoolInput::Submit(SubmissionId(index as u64), forged));
    }
    node.submit_input(MempoolInput::Submit(SubmissionId(8), entries));
    while !node.effects.iter().any(|effect| matches!(effect, MempoolEffect::Reply(SubmissionId(8), _))) {
        node.advance_time(3);
        let job = node.held_jobs.as_mut().unwrap().remove(0);
        node.run_job(job);
    }
    assert_eq!(node.job_count, 5, "only the four jobs that had started may precede it");
}

#[test]
fn unverified_batches_of_many_peers_count_as_one_origin() {
    let (mut node, entries) = (Node::start_gateway(), build_entries(1, 0..51));
    for peer_index in 6..200 {
        let salts = (0..50).map(|index| 100 * u64::from(peer_index) + index);
        node.receive_batch(peer_index, &to_batch(&Vec::from_iter(salts.map(|salt| forge_entry(&entries[0], salt)))));
    }
    entries.chunks(50).for_each(|chunk| assert!(node.submit_entries(chunk).iter().all(Result::is_ok)));
}

#[test]
fn backlog_of_one_large_sender_does_not_exclude_a_small_one() {
    let mut node = Node::start_gateway();
    node.import_block(&[]);
    // The limit is highest just before a late block.
    node.advance_time(2 * SLOT_MS);
    node.submit_entries(&build_entries(1, 0..6000));
    for _ in 0..2 {
        node.import_block(&[]);
        node.submit_entries(&build_entries(2, 0..1000));
    }
    node.submit_entries(&Vec::from_iter((3..7).flat_map(|sender_index| build_entries(sender_index, 0..300))));
    assert_eq!(node.submit_entries(&build_entries(1, 6000..6001)), [Err(SubmitError::Overloaded)]);
    assert!(node.submit_entries(&build_entries(7, 0..50)).iter().all(Result::is_ok));
}
