//! Which batches a validator verifies ahead and proposes.

use std::slice::from_ref;

use tilbury_mempool::{Gossip, MempoolEffect, MempoolInput, append_batches};
use tilbury_types::{Address, BatchEntry, Slot};

use crate::node::*;

#[test]
fn batch_that_became_final_during_a_sync_is_not_proposed_whether_it_arrived_before_or_after() {
    let (mut node, entries) = (Node::start_validator(), build_entries(1, 0..5));
    let [early, late, fresh] = [&entries[..2], &entries[2..4], &entries[4..]].map(to_batch);
    node.receive_batch(4, &early);
    assert_eq!(node.select_batches(), [early]);
    node.import_block(&[to_batch(&entries[..4])]);
    assert_eq!(node.mempool.get_metrics().backlog_count, 0);
    [&late, &fresh].into_iter().for_each(|batch| node.receive_batch(4, batch));
    node.submit_input(MempoolInput::Select(node.build_template()));
    assert!(matches!(node.effects.pop(), Some(MempoolEffect::Selected { batches, .. }) if batches == [fresh]));
}

#[test]
fn batch_whose_transactions_the_branch_has_executed_is_skipped_but_kept() {
    let (mut node, entries) = (Node::start_validator(), build_entries(1, 0..3));
    let (parent, batches) = (node.head, [to_batch(&entries[..2]), to_batch(&entries)]);
    batches.iter().for_each(|batch| node.receive_batch(4, batch));
    node.extend_head(&batches[1..]);
    assert_eq!(node.select_batches(), []);
    node.head = parent;
    assert_eq!(node.select_batches(), batches);
}

#[test]
fn final_batch_with_a_skipped_transaction_is_not_proposed_again() {
    let mut node = Node::start_validator();
    let batch = to_batch(&[build_entries(FUNDED_COUNT, 0..1), build_entries(1, 0..1)].concat());
    node.receive_batch(4, &batch);
    assert_eq!(node.select_batches(), from_ref(&batch));
    node.extend_head(from_ref(&batch));
    node.finalize_head();
    node.receive_batch(3, &batch);
    assert_eq!((node.select_batches(), node.mempool.get_metrics().backlog_count), (vec![], 0));
}

#[test]
fn batch_that_mostly_pays_no_fee_or_names_a_small_order_key_is_not_verified_relayed_or_proposed() {
    let (paid, unfunded) = (build_entries(1, 0..2), build_entries(FUNDED_COUNT, 0..2));
    // A signature check would penalize the peer.
    let forged = forge_entry(&unfunded[0], 9);
    for entries in [
        vec![paid[0].clone(), unfunded[0].clone(), forged],
        vec![paid[0].clone(); 3],
        vec![paid[0].clone(), paid[1].clone(), sign_transfer(1, 0, Address([0; 32]), 1)],
    ] {
        let mut node = Node::start_validator();
        node.receive_message(4, Gossip::RelayRequest(to_batch(&entries)));
        assert_eq!((node.select_batches(), node.sent.len(), node.effects.len()), (vec![], 0, 0));
        (0..3).for_each(|_| node.import_block(&[]));
        assert_eq!(node.mempool.get_metrics().backlog_count, 0);
    }
}

#[test]
fn batch_from_a_gateway_that_is_ahead_is_proposed_once_its_funding_is_final() {
    let (mut node, batch) = (Node::start_validator(), to_batch(&build_entries(FUNDED_COUNT, 0..1)));
    node.receive_batch(4, &batch);
    assert_eq!(node.select_batches(), []);
    node.import_block(&[to_batch(&[sign_transfer(1, 0, get_address(FUNDED_COUNT), 100)])]);
    assert_eq!(node.select_batches(), [batch]);
}

#[test]
fn sender_that_has_just_spent_its_balance_does_not_delay_the_rest_of_its_batch() {
    let mut node = Node::start_validator();
    node.import_block(&[to_batch(&[sign_transfer(2, 0, get_address(0), BALANCE - 1)])]);
    let batch = to_batch(&[build_entries(2, 1..4), build_entries(1, 0..1)].concat());
    node.receive_batch(4, &batch);
    assert_eq!(node.select_batches(), [batch]);
}

#[test]
fn batches_accumulate_except_at_the_next_proposer() {
    let mut node = Node::start_validator();
    let receive_salts = |node: &mut Node, salts| {
        node.receive_batch(4, &build_batch(salts));
        node.job_count
    };
    assert_eq!([0..511, 511..512, 512..513].map(|salts| receive_salts(&mut node, salts)), [0, 1, 1]);
    node.submit_input(MempoolInput::NextProposers(vec![(Slot(1), OWN_KEY)]));
    assert_eq!(receive_salts(&mut node, 513..514), 3);
}

#[test]
fn proposal_waits_for_the_verification_that_is_under_way() {
    let (mut node, batch) = (Node::start_validator(), build_batch(0..512));
    node.held_jobs = Some(Vec::new());
    node.receive_batch(4, &batch);
    node.submit_input(MempoolInput::Select(node.build_template()));
    assert!(node.effects.is_empty());
    node.release_jobs();
    assert!(matches!(&node.effects[..], [MempoolEffect::Selected { batches, .. }] if *batches == [batch]));
}

#[test]
fn older_flood_leaves_half_of_the_block_to_the_other_origins() {
    let (mut node, other) = (Node::start_validator(), build_batch(3072..4096));
    let flood: Vec<_> = (0..6).map(|index| build_batch(index * 512..(index + 1) * 512)).collect();
    flood.iter().for_each(|batch| node.receive_batch(4, batch));
    node.receive_batch(3, &other);
    assert_eq!(node.select_batches(), [&flood[..2], &[other]].concat());
}

#[test]
fn batch_above_its_origins_share_is_not_starved_by_newer_ones() {
    let (mut node, large) = (Node::start_validator(), build_batch(0..1536));
    node.receive_batch(4, &large);
    let newer: Vec<_> = (6..14).map(|index| build_batch(index * 256..(index + 1) * 256)).collect();
    (0..).zip(&newer).for_each(|(index, batch)| node.receive_batch(index % 2, batch));
    assert_eq!(node.select_batches(), [&[large], &newer[..2]].concat());
}

#[test]
fn large_batch_is_proposed_only_if_half_of_it_pays() {
    let (funded, unfunded) = (build_entries(1, 0..100), build_entries(FUNDED_COUNT, 0..200));
    let is_proposed = |parts: [&[BatchEntry]; 2]| {
        let mut node = Node::start_validator();
        node.receive_batch(4, &to_batch(&parts.concat()));
        !node.select_batches().is_empty()
    };
    assert!(is_proposed([&funded, &[]]) && is_proposed([&unfunded[..100], &funded]));
    assert!(!is_proposed([&funded[..50], &unfunded]));
    assert!(!is_proposed([&funded[..20], &vec![funded[0].clone(); 200]]));
}

#[test]
fn gap_in_the_forecast_is_the_validators_own_slot() {
    let mut node = Node::start_validator();
    node.submit_input(MempoolInput::NextProposers(vec![(tilbury_types::Slot(2), get_peer(1))]));
    node.receive_batch(4, &build_batch(0..1));
    assert_eq!(node.job_count, 1);
}

/// The limit of a proposal is 2,048, like that of the chain.
#[test]
fn announced_flood_displaces_no_batch_that_arrives_before_the_slot() {
    const HALF_SLOT_US: u64 = 1000 * SLOT_MS / 2;
    let (mut node, other) = (Node::start_validator(), build_batch(3072..4096));
    let flood: Vec<_> = (0..6).map(|index| build_batch(index * 512..(index + 1) * 512)).collect();
    node.receive_batch(4, &flood[0]);
    let mut batches = node.mempool.select_batches_ahead(&node.head.hash, &[], HALF_SLOT_US);
    assert_eq!(batches, flood[..1]);
    flood[1..].iter().for_each(|batch| node.receive_batch(4, batch));
    batches.extend(node.mempool.select_batches_ahead(&node.head.hash, &batches, HALF_SLOT_US));
    assert_eq!(node.mempool.select_batches_ahead(&node.head.hash, &batches, HALF_SLOT_US), []);
    node.receive_batch(3, &other);
    append_batches(&mut batches, node.select_batches(), BLOCK_LIMIT);
    assert_eq!(node.ledger.filter_batches(&node.head.hash, batches), [&flood[..2], &[other]].concat());
}

#[test]
fn deferrable_batch_waits_for_newer_ones_but_not_for_ever_and_a_later_mark_changes_nothing() {
    let (mut node, entries) = (Node::start_validator(), build_entries(1, 0..2100));
    let batches = Vec::from_iter(entries.chunks(1).map(to_batch));
    let mark_batch = |index: usize| Gossip::Deferrable(Gossip::Batch(batches[index].clone()).into());
    node.receive_message(4, mark_batch(0));
    batches[1..3].iter().for_each(|batch| node.receive_batch(4, batch));
    node.receive_message(5, mark_batch(1));
    assert!(node.select_batches() == [1, 2, 0].map(|index| batches[index].clone()));
    batches[3..].iter().for_each(|batch| node.receive_batch(4, batch));
    node.extend_head(&batches[1..=2048]);
    assert!(node.select_batches()[0] == batches[0]);
}
