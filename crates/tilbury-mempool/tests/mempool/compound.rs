//! Compound transactions: their weight, their fees in several assets, their idempotency keys and their order.

use std::sync::{Arc, LazyLock};

use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, derive_account_key, derive_authority_key};
use tilbury_mempool::{MempoolEffect, MempoolInput, SubmissionId, SubmitError};
use tilbury_types::*;

use crate::node::{BALANCE, FUNDED_COUNT, Node, SLOT_MS, get_address, to_batch};

/// The balance of account 1 in the staking asset. The fee is 1 in both assets.
const STAKING_BALANCE: u64 = 100;
const DEADLINE_S: u32 = 600;

static GENESIS: LazyLock<(Genesis, Vec<Allocation>)> = LazyLock::new(|| {
    let mut builder = GenesisBuilder::new(4, 0, FUNDED_COUNT);
    (builder.parameters.max_block_transaction_count, builder.account_balance) = (20_000, Amount(BALANCE));
    let (mut genesis, mut allocations) = builder.build();
    allocations.push(Allocation { address: get_address(1), asset: STAKING_ASSET, amount: Amount(STAKING_BALANCE) });
    genesis.assets[usize::from(STAKING_ASSET.0)].supply.0 += STAKING_BALANCE;
    genesis.allocations_hash =
        convert_allocations_hash(&compute_allocations_hash(&allocations), PROTOCOL_VERSION_1, PROTOCOL_VERSION_4);
    (genesis, allocations)
});

fn build_leg(asset: AssetId, amount: u64) -> Leg {
    let (recipient, reference) = (get_address(0), Reference::None);
    Leg::Transfer(Transfer { recipient, lane: Lane(0), asset, amount: Amount(amount), reference })
}

fn sign_compound(sender_index: usize, salt: u64, compound: Compound) -> BatchEntry {
    let (chain_id, key) = (GENESIS.0.compute_chain_id(), derive_account_key(sender_index));
    BatchEntry::new(&chain_id, Transaction::sign(&chain_id, &key, salt, 200_000, compound.into())).unwrap()
}

fn sign_legs(sender_index: usize, leg_count: usize) -> BatchEntry {
    sign_compound(sender_index, 0, Compound::new(None, vec![build_leg(PAYMENT_ASSET, 1); leg_count]))
}

/// Returns one instruction with one leg for each of the keys `part_indices`.
fn build_keyed(part_indices: &[u32], deadline_s: u32) -> Compound {
    let build_instruction = |part_index: &u32| {
        let key = Some(IdempotencyKey { id: KeyId::derive(b"batch", *part_index), deadline_s });
        Instruction { owner: None, key, legs: vec![build_leg(PAYMENT_ASSET, 1)] }
    };
    Compound { instructions: part_indices.iter().map(build_instruction).collect(), ..Compound::default() }
}

fn submit_entry(node: &mut Node, entry: &BatchEntry) -> Result<(), SubmitError> {
    node.submit_entries(std::slice::from_ref(entry)).remove(0).map(drop)
}

fn import_entry(node: &mut Node, entry: &BatchEntry) {
    node.import_block(&[to_batch(std::slice::from_ref(entry))]);
}

#[test]
fn transaction_is_rejected_once_a_final_block_has_used_all_its_keys() {
    let mut node = Node::start_with_genesis(&GENESIS, false);
    let [first, early_retry, late_retry] = [0, 1, 2].map(|salt| sign_compound(1, salt, build_keyed(&[0], DEADLINE_S)));
    node.extend_head(&[to_batch(std::slice::from_ref(&first))]);
    assert_eq!(submit_entry(&mut node, &early_retry), Ok(()));
    node.finalize_head();
    assert_eq!(submit_entry(&mut node, &late_retry), Err(SubmitError::Refused(ResultCode::KEY_USED)));
    assert_eq!(submit_entry(&mut node, &first), Ok(()));
    let partly_used = sign_compound(1, 3, build_keyed(&[0, 1], DEADLINE_S));
    assert_eq!(submit_entry(&mut node, &partly_used), Ok(()));
    let distant = sign_compound(1, 4, build_keyed(&[2], 2 * MAX_KEY_LIFETIME_S));
    assert_eq!(submit_entry(&mut node, &distant), Err(SubmitError::Refused(ResultCode::INVALID_DEADLINE)));
    node.advance_time(SLOT_MS);
    assert_eq!(node.take_sent_entries(), [early_retry, partly_used]);
}

#[test]
fn transaction_that_uses_its_key_during_its_verification_is_accepted() {
    let (mut node, entry) =
        (Node::start_with_genesis(&GENESIS, false), sign_compound(1, 0, build_keyed(&[0], DEADLINE_S)));
    node.held_jobs = Some(Vec::new());
    node.submit_input(MempoolInput::Submit(SubmissionId(0), vec![entry.clone()]));
    import_entry(&mut node, &entry);
    node.release_jobs();
    let Some(MempoolEffect::Reply(_, results)) = node.effects.pop() else { panic!("expected a reply") };
    assert_eq!(results, [Ok(*entry.get_id())]);
}

#[test]
fn transaction_is_refused_until_its_previous_is_final() {
    let mut node = Node::start_with_genesis(&GENESIS, false);
    let sign_part = |part_index, previous| {
        let max_fees = vec![(PAYMENT_ASSET, Amount(100))];
        sign_compound(1, 0, Compound { is_offline: true, previous, max_fees, ..build_keyed(&[part_index], DEADLINE_S) })
    };
    let first = sign_part(0, None);
    let (second, reason) = (sign_part(1, Some(*first.get_id())), SkipReason::PreviousNotExecuted(*first.get_id()));
    assert_eq!(submit_entry(&mut node, &second), Err(SubmitError::Invalid(reason.into())));
    import_entry(&mut node, &first);
    assert_eq!(submit_entry(&mut node, &second), Ok(()));
}

#[test]
fn transaction_waits_if_earlier_legs_spend_its_second_fee_asset() {
    let mut node = Node::start_with_genesis(&GENESIS, false);
    let sign_amounts = |amounts: &[u64]| {
        let staking_legs = amounts.iter().map(|amount| build_leg(STAKING_ASSET, *amount));
        sign_compound(
            1,
            0,
            Compound::new(None, [build_leg(PAYMENT_ASSET, 1)].into_iter().chain(staking_legs).collect()),
        )
    };
    let entries = [sign_amounts(&[STAKING_BALANCE / 2 - 1; 2]), sign_amounts(&[1]), sign_amounts(&[])];
    assert!(node.submit_entries(&entries).iter().all(Result::is_ok));
    assert_eq!(node.take_sent_entries(), [entries[0].clone(), entries[2].clone()]);
}

#[test]
fn backlog_counts_legs() {
    let mut node = Node::start_with_genesis(&GENESIS, false);
    // Two fill the window, and half as many may wait behind it.
    let entries = [1, 2, 3, 4, 5].map(|sender_index| sign_legs(sender_index, MAX_LEG_COUNT));
    assert_eq!(
        entries.each_ref().map(|it| submit_entry(&mut node, it)),
        [Ok(()), Ok(()), Ok(()), Err(SubmitError::Overloaded), Err(SubmitError::Overloaded)]
    );
    node.advance_time(SLOT_MS / 2);
    assert_eq!(node.count_sent_transactions(), 2);
}

#[test]
fn waiting_list_counts_the_size_of_a_transaction() {
    let mut node = Node::start_with_genesis(&GENESIS, false);
    let submit_unfunded = |salt| {
        submit_entry(
            &mut node,
            &sign_compound(2, salt, Compound::new(None, vec![build_leg(STAKING_ASSET, 1); MAX_LEG_COUNT])),
        )
    };
    assert_eq!([0, 1].map(submit_unfunded), [Ok(()), Err(SubmitError::Overloaded)]);
}

#[test]
fn batch_is_not_proposed_if_most_of_its_legs_cannot_pay() {
    let mut node = Node::start_with_genesis(&GENESIS, true);
    let paying = (0..100).map(|salt| sign_compound(1, salt, Compound::new(None, vec![build_leg(PAYMENT_ASSET, 1)])));
    let batches = [101, 100]
        .map(|leg_count| to_batch(&Vec::from_iter(paying.clone().chain([sign_legs(FUNDED_COUNT, leg_count)]))));
    batches.iter().for_each(|batch| node.receive_batch(4, batch));
    assert_eq!(node.select_batches(), batches[1..]);
}

#[test]
fn batch_is_not_proposed_if_its_sender_can_pay_for_each_transaction_but_not_for_most_legs() {
    let mut node = Node::start_with_genesis(&GENESIS, true);
    let sign_transaction = |salt| sign_compound(1, salt, Compound::new(None, vec![build_leg(STAKING_ASSET, 1); 10]));
    node.receive_batch(4, &to_batch(&Vec::from_iter((0..STAKING_BALANCE).map(sign_transaction))));
    assert_eq!(node.select_batches(), []);
}

#[test]
fn transaction_above_the_proposal_limit_is_proposed_once_it_is_the_oldest_and_excludes_no_other() {
    let mut node = Node::start_with_genesis(&GENESIS, true);
    (0..3).for_each(|peer_index| node.receive_message(peer_index, tilbury_mempool::Gossip::Capacity(4096)));
    let [first, large, last] =
        [(1, 1), (2, MAX_LEG_COUNT), (3, 1)].map(|(index, count)| to_batch(&[sign_legs(index, count)]));
    [&first, &large, &last].into_iter().for_each(|batch| node.receive_batch(4, batch));
    let list_weights = |node: &mut Node| Vec::from_iter(node.select_batches().iter().map(|batch| batch.get_weight()));
    assert_eq!(list_weights(&mut node), [1, 1]);
    node.import_block(&[first]);
    assert_eq!(list_weights(&mut node), [MAX_LEG_COUNT, 1]);
}

fn sign_block_limit(limit: u32) -> BatchEntry {
    let request = GovernanceRequest { fee_asset: STAKING_ASSET, action: GovernanceAction::SetBlockLimit(limit) };
    let (chain_id, action) = (GENESIS.0.compute_chain_id(), Action::Governance(Box::new(request)));
    BatchEntry::new(&chain_id, Transaction::sign(&chain_id, &derive_authority_key(), 0, 200_000, action)).unwrap()
}

fn set_block_limit(node: &mut Node, limit: u32) {
    import_entry(node, &sign_block_limit(limit));
    assert_eq!(node.ledger.get_finalized_state().get_block_limit(), limit);
}

#[test]
fn transaction_above_a_lowered_block_limit_excludes_no_other_from_a_proposal() {
    let mut node = Node::start_with_genesis(&GENESIS, true);
    let batches = [(1, 2049), (2, 2048)].map(|(index, leg_count)| to_batch(&[sign_legs(index, leg_count)]));
    batches.iter().for_each(|batch| node.receive_batch(4, batch));
    assert_eq!(node.select_batches().len(), 2);
    set_block_limit(&mut node, 2048);
    assert_eq!(Vec::from_iter(node.select_batches().iter().map(|batch| batch.get_weight())), [2048]);
}

/// Returns a gateway with three transactions above a lowered block limit, which `pass_three_slots` has then kept waiting.
fn lower_block_limit(pass_three_slots: fn(&mut Node)) -> (Node, [BatchEntry; 3]) {
    let mut node = Node::start_with_genesis(&GENESIS, false);
    let oversized = [4000, 3000, 3001].map(|leg_count| sign_legs(1, leg_count));
    let limit_change = to_batch(&[sign_block_limit(2048)]);
    node.extend_head(&[limit_change]);
    // Four other origins leave this gateway a fifth of the window.
    (0..4).for_each(|index| node.receive_batch(index, &to_batch(&[sign_legs(3 + usize::from(index), 4000)])));
    assert!(node.submit_entries(&oversized).iter().all(Result::is_ok));
    assert_eq!(node.count_sent_transactions(), 1, "the send window must delay the other transactions");
    node.finalize_head();
    let transfer = sign_legs(2, 1);
    assert_eq!(submit_entry(&mut node, &transfer), Ok(()));
    pass_three_slots(&mut node);
    let sent_entries = node.take_sent_entries();
    assert_eq!([&transfer, &oversized[1], &oversized[2]].map(|it| sent_entries.contains(it)), [true, false, false]);
    (node, oversized)
}

#[test]
fn transactions_above_a_lowered_block_limit_leave_the_backlog_until_the_limit_is_raised() {
    let (mut node, oversized) = lower_block_limit(|node| {
        node.import_block(&[]);
        node.advance_time(2 * SLOT_MS);
    });
    set_block_limit(&mut node, 20_000);
    node.advance_time(2 * SLOT_MS);
    let sent_entries = node.take_sent_entries();
    assert_eq!(oversized.map(|entry| sent_entries.contains(&entry)), [true; 3]);
}

/// Executes and finalizes a block of `batches`, as a node does that follows the chain's head.
fn follow_block(node: &mut Node, batches: &[Arc<Batch>]) {
    let (block, executed) = node.build_block(batches, &[]);
    node.pin_block(&block, batches);
    node.head = executed.id;
    node.submit_input(MempoolInput::Executed { executed, busy_us: 1 });
    node.finalize_head();
}

#[test]
fn transactions_above_a_lowered_block_limit_pass_a_smaller_recovery_window_once_the_limit_is_raised() {
    let (mut node, oversized) = lower_block_limit(|node| node.advance_time(3 * SLOT_MS));
    set_block_limit(&mut node, 20_000);
    assert_eq!(node.mempool.get_metrics().block_limit, 1024);
    node.advance_time(SLOT_MS / 4);
    let first_batches = node.take_sent_batches();
    let is_sent = |entry: &&BatchEntry| first_batches.iter().any(|batch| batch.get_entries().contains(entry));
    assert_eq!(oversized.iter().filter(is_sent).count(), 1, "one transaction must leave, and fill the window");
    follow_block(&mut node, &first_batches);
    node.advance_time(SLOT_MS / 4);
    let sent_entries = Vec::from_iter(
        first_batches.iter().chain(&node.take_sent_batches()).flat_map(|batch| batch.get_entries().to_vec()),
    );
    assert_eq!(oversized.map(|entry| sent_entries.contains(&entry)), [true; 3]);
}

#[test]
fn transaction_above_the_recovery_window_is_proposed_after_one_timely_block() {
    let mut node = Node::start_with_genesis(&GENESIS, true);
    node.advance_time(5 * SLOT_MS);
    let batch = to_batch(&[sign_legs(1, 4000)]);
    node.receive_batch(4, &batch);
    node.import_block(&[]);
    assert_eq!((node.mempool.get_metrics().block_limit, node.select_batches().len()), (1024, 0));
    follow_block(&mut node, &[]);
    assert_eq!(node.mempool.get_metrics().block_limit, 2048);
    assert!(node.select_batches() == [batch]);
}

#[test]
fn legs_do_not_count_as_signatures_in_the_capacity_of_the_verifiers() {
    let singles = Vec::from_iter(
        (0..200).map(|salt| sign_compound(1, salt, Compound::new(None, vec![build_leg(PAYMENT_ASSET, 1)]))),
    );
    let with_legs = [&singles[..], &[sign_legs(2, 400)]].concat();
    let block_limits = [singles, with_legs].map(|entries| {
        let mut node = Node::start_with_genesis(&GENESIS, true);
        node.held_jobs = Some(Vec::new());
        node.receive_batch(4, &to_batch(&entries));
        node.submit_input(MempoolInput::BlockAnnounced);
        let job = node.held_jobs.take().unwrap().pop().unwrap();
        let result = job.run(&tilbury_mempool::CryptoVerifier(GENESIS.0.compute_chain_id()));
        node.submit_input(MempoolInput::Verified { result, duration_us: 48_000 });
        node.mempool.get_metrics().block_limit
    });
    // The verifiers alone would allow 5,000 and 15,000. The ledger's core takes the difference.
    assert_eq!(block_limits, [4898, 14_118]);
}

#[test]
fn transaction_above_the_delivery_limit_delays_only_the_next_such_one_and_is_not_repeated_early() {
    let mut node = Node::start_with_genesis(&GENESIS, false);
    node.has_timely_relays = false;
    let payroll = [1, 2].map(|sender_index| sign_legs(sender_index, 4000));
    assert_eq!(payroll.each_ref().map(|entry| submit_entry(&mut node, entry)), [Ok(()), Ok(())]);
    let payment = sign_legs(3, 1);
    assert_eq!(submit_entry(&mut node, &payment), Ok(()));
    node.advance_time(SLOT_MS);
    let messages = node.sent.clone();
    let mut sent_entries = node.take_sent_entries();
    // A small batch is sent in two classes.
    sent_entries.dedup();
    assert_eq!(sent_entries, [payroll[0].clone(), payment]);
    node.sent = messages;
    node.echo_requests(0);
    assert_eq!(node.take_sent_entries().last(), Some(&payroll[1]));
}
