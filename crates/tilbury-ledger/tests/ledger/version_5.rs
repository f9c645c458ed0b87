//! The rules that protocol version 5 adds. Each scenario also runs on version 4, which keeps its result.

use tilbury_ledger::OperationRejection;
use tilbury_ledger::fixture::PAYMENT_ASSET;
use tilbury_types::StakingAction::{Bond, Unbond};
use tilbury_types::{GovernanceAction, HoldId, ResultCode, Stake, Term};

use crate::settings::HIGH_STAKE;
use crate::test_chain::{TestChain, describe_network, get_address};
use crate::version_4::holds::{build_hold, build_release};
use crate::version_4::{DAY_S, build_key, build_payment};

const EPOCH_LENGTH: u64 = 40;
/// The first height of the first term's window for heartbeats.
const WINDOW_HEIGHT: u64 = 8;

fn create_chain(version: u16) -> TestChain {
    create_chain_with_standbys(version, 2)
}

/// Returns a chain of 4 seats and `standby_count` standbys, all of which have signed the checkpoint in block 1.
fn create_chain_with_standbys(version: u16, standby_count: usize) -> TestChain {
    let mut builder = describe_network(4, standby_count);
    builder.parameters.epoch_length = EPOCH_LENGTH;
    (builder.parameters.trusting_period_ms, builder.parameters.unbonding_period_ms) = (200_000, 300_000);
    let create_chain = if version == 4 { TestChain::from_version_4_builder } else { TestChain::from_version_5_builder };
    let mut chain = create_chain(&builder);
    let signatures =
        Vec::from_iter((0..4 + standby_count).map(|index| chain.sign_checkpoint(index, chain.get_checkpoint(0))));
    chain.add_block(&[], &signatures);
    chain
}

#[test]
fn seat_that_has_stopped_voting_does_not_count_towards_the_quorum_of_a_smaller_set() {
    for (version, sends_heartbeat, expected_seat_count) in [(4, false, 3), (5, false, 4), (5, true, 3)] {
        let mut chain = create_chain_with_standbys(version, 0);
        let [silent_key, leaving_key, ..] = chain.get_elected_keys()[..] else { unreachable!() };
        chain.execute_action(leaving_key, Unbond(chain.get_candidate(leaving_key).stake));
        chain.advance_to(WINDOW_HEIGHT - 1);
        chain.silent_seats.push(0);
        chain.add_block(&[], &Vec::from_iter(sends_heartbeat.then(|| chain.sign_heartbeat(silent_key, 0))));
        chain.advance_to(EPOCH_LENGTH);
        assert_eq!(chain.get_elected_keys().len(), expected_seat_count);
        if expected_seat_count == 4 {
            // In this term the key signs the checkpoint just before the election, as a retired key can.
            chain.advance_to(2 * EPOCH_LENGTH);
            assert_eq!(chain.get_elected_keys().len(), 4);
        }
    }
}

/// Both standbys outrank every seat, and only the smaller one sends a heartbeat.
pub(crate) fn elect_standby(version: u16) -> TestChain {
    let mut chain = create_chain(version);
    chain.execute_action(4, Bond(Stake(HIGH_STAKE + 1000)));
    chain.execute_action(5, Bond(Stake(HIGH_STAKE)));
    chain.advance_to(WINDOW_HEIGHT - 2);
    chain.add_block(&[], &[chain.sign_heartbeat(4, 0)]);
    let operations = [chain.sign_fence_nonce(5, 1), chain.sign_heartbeat(5, 0), chain.sign_fence_nonce(5, 2)];
    chain.add_block(&[], &operations);
    chain.add_block(&[], &[chain.sign_heartbeat(4, 1), chain.sign_fence_nonce(4, 1), chain.sign_heartbeat(5, 0)]);
    chain.advance_to(EPOCH_LENGTH);
    chain
}

#[test]
fn election_passes_over_a_standby_without_a_heartbeat_in_its_window() {
    for (version, expected_key) in [(4, 4), (5, 5)] {
        let newcomers = Vec::from_iter(elect_standby(version).get_elected_keys().into_iter().filter(|key| *key >= 4));
        assert_eq!(newcomers, [expected_key]);
    }
}

#[test]
fn heartbeat_is_proposed_only_in_its_window_and_is_no_fence_nonce_in_a_later_term() {
    let check_heartbeat = |chain: &TestChain| chain.ledger.check_operation(&chain.sign_heartbeat(4, 0));
    let [mut old_chain, mut chain] = [4, 5].map(create_chain);
    assert_eq!(check_heartbeat(&chain), Err(OperationRejection::OutsideHeartbeatWindow));
    old_chain.advance_to(WINDOW_HEIGHT - 1);
    assert_eq!(check_heartbeat(&old_chain), Err(OperationRejection::OutsideHeartbeatWindow));
    chain.advance_to(WINDOW_HEIGHT - 1);
    assert_eq!(check_heartbeat(&chain), Ok(()));
    chain.advance_to(EPOCH_LENGTH + WINDOW_HEIGHT);
    assert_eq!(check_heartbeat(&chain), Err(OperationRejection::OtherTerm { term: Term(0), open_term: Term(1) }));
    assert_eq!(chain.add_block(&[], &[chain.sign_heartbeat(4, 0)]).applied_operations, []);
}

/// The largest seat rotates its key in each of three terms, and another seat once, to key 30.
pub(crate) fn rotate_in_every_term(chain: &mut TestChain) {
    let owners = Vec::from_iter(chain.get_elected_keys().into_iter().filter(|key| *key < 4));
    chain.execute_action(owners[0], Bond(Stake(HIGH_STAKE + 3000)));
    chain.execute_action(owners[1], Bond(Stake(HIGH_STAKE + 2000)));
    chain.execute_action(owners[1], chain.build_rotation(owners[1], 30));
    chain.ready_keys.push(30);
    for key_index in 20..23 {
        chain.execute_action(owners[0], chain.build_rotation(owners[0], key_index));
        chain.ready_keys.push(key_index);
        chain.advance_to((chain.get_height() / EPOCH_LENGTH + 1) * EPOCH_LENGTH);
    }
}

#[test]
fn seat_that_rotates_in_every_term_leaves_every_second_swap_to_the_others() {
    for (version, is_other_key_seated) in [(4, false), (5, true)] {
        let mut chain = create_chain(version);
        rotate_in_every_term(&mut chain);
        assert_eq!([22, 30].map(|key| chain.get_elected_keys().contains(&key)), [true, is_other_key_seated]);
    }
}

/// Returns the result of the last of three releases by a frozen recipient. The first two are always skipped.
pub(crate) fn release_as_frozen_recipient(chain: &mut TestChain) -> Vec<ResultCode> {
    let id = chain.place_hold(&build_hold(1, 900, 1000));
    chain.execute_as_authority(GovernanceAction::Freeze(PAYMENT_ASSET, get_address(1)));
    assert_eq!(chain.execute_legs(1, None, &[build_release(HoldId(Default::default()))]), []);
    assert_eq!(chain.execute_legs(1, build_key(1, DAY_S), &[build_release(id)]), []);
    let codes = chain.execute_legs(1, None, &[build_release(id)]);
    assert_eq!(chain.get_balance(&get_address(1), PAYMENT_ASSET), 1000);
    codes
}

#[test]
fn frozen_recipient_releases_a_hold_without_a_fee() {
    assert_eq!(release_as_frozen_recipient(&mut create_chain(4)), []);
    assert_eq!(
        release_as_frozen_recipient(&mut create_chain(5))[..2],
        [ResultCode::RELEASED, ResultCode::HOLD_RELEASED]
    );
}

/// Returns the result of a payment with a short key, after the quota has fallen below the number of long keys.
pub(crate) fn pay_after_a_lowered_quota(chain: &mut TestChain) -> Vec<ResultCode> {
    (0..7).for_each(|id_byte| _ = chain.execute_legs(2, build_key(id_byte, DAY_S), &[build_payment(3, 1)]));
    chain.set_key_quota(PAYMENT_ASSET, Some(5));
    let deadline_s = (chain.get_next_time_ms() / 1000) as u32 + 60;
    chain.execute_legs(3, build_key(0, deadline_s), &[build_payment(2, 1)])
}

#[test]
fn long_keys_above_a_lowered_quota_block_no_short_key() {
    assert_eq!(pay_after_a_lowered_quota(&mut create_chain(4)), [ResultCode::QUOTA_EXCEEDED]);
    assert_eq!(pay_after_a_lowered_quota(&mut create_chain(5)), [ResultCode::SUCCESS]);
}

#[test]
fn view_names_the_owner_whose_retired_key_has_not_signed() {
    let mut chain = create_chain(5);
    chain.execute_action(0, chain.build_rotation(0, 20));
    chain.ready_keys[0] = 20;
    assert!(!chain.get_candidate(0).lacks_retired_key);
    chain.advance_to(EPOCH_LENGTH + 5);
    assert_eq!([0, 1].map(|owner| chain.get_candidate(owner).lacks_retired_key), [true, false]);
}

#[test]
#[should_panic(expected = "known issue: one account has filled the quota")]
fn known_issue_one_account_fills_the_key_quota() {
    let mut chain = create_chain(5);
    chain.set_key_quota(PAYMENT_ASSET, Some(10));
    (0..10).for_each(|id_byte| _ = chain.execute_legs(0, build_key(id_byte, DAY_S), &[build_payment(3, 1)]));
    let codes = chain.execute_legs(1, build_key(0, DAY_S), &[build_payment(3, 1)]);
    assert_ne!(codes, [ResultCode::QUOTA_EXCEEDED], "known issue: one account has filled the quota");
}

#[test]
#[should_panic(expected = "known issue: one account has filled the hold quota")]
fn known_issue_one_account_fills_the_hold_quota() {
    let mut chain = create_chain(5);
    chain.set_key_quota(PAYMENT_ASSET, Some(64));
    let legs = [build_hold(3, 1, 91 * DAY_S).into()];
    assert_eq!(chain.execute_legs(0, None, &legs)[0], ResultCode::HELD);
    let codes = chain.execute_legs(1, None, &legs);
    assert_ne!(codes[0], ResultCode::HOLD_QUOTA_EXCEEDED, "known issue: one account has filled the hold quota");
}

/// The standby crashes after its heartbeat in the first block of the window.
#[test]
#[should_panic(expected = "known issue: a crashed standby is elected")]
fn known_issue_crash_after_the_heartbeat_does_not_prevent_an_election() {
    let mut chain = create_chain(5);
    chain.execute_action(4, Bond(Stake(HIGH_STAKE)));
    chain.advance_to(WINDOW_HEIGHT - 1);
    chain.add_block(&[], &[chain.sign_heartbeat(4, 0)]);
    chain.ready_keys.retain(|key| *key != 4);
    chain.advance_to(EPOCH_LENGTH);
    assert!(!chain.get_elected_keys().contains(&4), "known issue: a crashed standby is elected");
}
