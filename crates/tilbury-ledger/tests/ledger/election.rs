//! Elections and the switch between sets.

use tilbury_ledger::Ledger;
use tilbury_types::StakingAction::{Bond, Unbond};
use tilbury_types::{CHECKPOINT_DUTY_TERM_COUNT, Height, PROTOCOL_VERSION_2, ResultCode, SeatIndex, Stake, Term};

use crate::test_chain::{TestChain, describe_network, get_owner};

/// Returns a chain with six seats, whose candidates have `stakes`.
fn build_chain(stakes: &[u64]) -> TestChain {
    let mut builder = describe_network(6, 0);
    builder.stakes = stakes.iter().copied().map(Stake).collect();
    TestChain::from_builder(&builder)
}

fn elect_keys(mut chain: TestChain, ready_keys: &[usize]) -> Vec<usize> {
    chain.ready_keys = ready_keys.to_vec();
    chain.advance_to(11);
    chain.get_elected_keys()
}

#[test]
fn headers_name_the_elected_set_from_the_epoch_and_the_new_set_after_the_root() {
    let mut chain = build_chain(&[10, 11, 12, 13, 14, 15, 20]);
    chain.advance_to(14);
    let finalized = chain.ledger.get_finalized_state();
    let [old_set, new_set] = [0, 1].map(|term| chain.get_set(term));
    assert_ne!(old_set, new_set);
    assert_eq!(*finalized.get_root_header(), chain.get_header(14));
    assert_eq!(
        (finalized.get_previous_validator_set(), finalized.get_child_validator_set()),
        (Some(&old_set), &new_set)
    );
    chain.advance_to(16);
    let get_hash = |is_new| if is_new { new_set.get_hash() } else { old_set.get_hash() };
    for height in 1..=16 {
        let (header, executed) = (chain.get_header(height), &chain.get_block(height).executed);
        assert_eq!(
            (header.validator_set_hash, header.elected_set_hash),
            (get_hash(height > 14), get_hash(height >= 12))
        );
        let child_hashes = (executed.child_validator_set.get_hash(), executed.child_elected_set.get_hash());
        assert_eq!(child_hashes, (get_hash(height >= 14), get_hash(height >= 11)));
    }
}

#[test]
fn election_reads_the_state_after_the_last_block_of_the_epoch() {
    let mut chain = TestChain::new();
    chain.advance_to(10);
    let transaction = chain.sign_staking(0, Bond(Stake(5)));
    chain.add_block(&[transaction], &chain.sign_due_checkpoints());
    chain.execute_action(1, Bond(Stake(7)));
    let view = chain.ledger.get_staking_view();
    assert_eq!((view.term, view.elected_term), (Term(0), Term(1)));
    assert_eq!([0, 1].map(|seat| view.elected_set[seat].stake), [Stake(1_000_005), Stake(1_000_000)]);
}

#[test]
fn newcomers_take_the_lowest_ranked_seats_within_the_swap_limit() {
    let mut chain = build_chain(&[13, 10, 14, 11, 12, 15, 20, 22, 21]);
    chain.advance_to(11);
    assert_eq!(chain.get_elected_keys(), [0, 7, 2, 8, 4, 5]);
    let candidate = chain.get_candidate(7);
    assert_eq!((candidate.seat, candidate.elected_seat), (None, Some(SeatIndex(1))));
    chain.advance_to(23);
    assert_eq!(chain.get_elected_keys(), [0, 7, 2, 8, 6, 5]);
}

#[test]
fn ties_go_to_the_lower_owner() {
    let highest_owner = (0..7).max_by_key(|index| get_owner(*index)).unwrap();
    let expected_keys: Vec<_> = (0..6).map(|index| if index == highest_owner { 6 } else { index }).collect();
    assert_eq!(elect_keys(build_chain(&[10; 7]), &[0, 1, 2, 3, 4, 5, 6]), expected_keys);
}

#[test]
fn newcomer_must_be_ready_for_the_current_term() {
    let mut chain = build_chain(&[10, 11, 12, 13, 14, 15, 9, 30]);
    chain.ready_keys = (0..7).collect();
    chain.advance_to(15);
    assert_eq!(chain.get_elected_keys(), [0, 1, 2, 3, 4, 5]);
    chain.execute_action(6, Bond(Stake(30)));
    chain.ready_keys = (0..6).collect();
    chain.advance_to(23);
    assert_eq!(chain.get_elected_keys(), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn unready_incumbent_leaves_only_for_a_ready_newcomer() {
    let chain = build_chain(&[10, 11, 12, 13, 14, 15, 9]);
    assert_eq!(elect_keys(chain.clone(), &[0, 1, 2, 3, 4, 6]), [0, 1, 2, 3, 4, 6]);
    assert_eq!(elect_keys(chain, &[0, 1, 2, 3, 4]), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn proposers_without_a_quorum_cannot_unseat_by_censorship() {
    for (proposer_count, last_key) in [(4, 5), (5, 6)] {
        let mut chain = build_chain(&[10, 10, 10, 10, 10, 10, 9]);
        chain.proposer_count = proposer_count;
        assert_eq!(elect_keys(chain, &[0, 1, 2, 3, 4, 6]), [0, 1, 2, 3, 4, last_key]);
    }
}

#[test]
fn demoted_seats_hold_at_most_a_third_of_the_stake() {
    let ready_keys = [0, 1, 2, 3, 6, 7];
    assert_eq!(elect_keys(build_chain(&[20, 20, 20, 20, 19, 21, 9, 8]), &ready_keys), [0, 1, 2, 3, 6, 7]);
    assert_eq!(elect_keys(build_chain(&[20, 20, 20, 20, 19, 22, 9, 8]), &ready_keys), [0, 1, 2, 3, 6, 5]);
}

#[test]
fn set_is_kept_unless_its_ready_members_hold_a_quorum() {
    let mut chain = build_chain(&[9, 10, 10, 10, 10, 10, 11]);
    chain.proposer_count = 1;
    // The result holds 61 units, so its quorum is 41.
    assert_eq!(elect_keys(chain.clone(), &[0, 1, 2, 6]), [0, 1, 2, 3, 4, 5]);
    assert_eq!(elect_keys(chain, &[1, 2, 3, 6]), [6, 1, 2, 3, 4, 5]);
}

#[test]
fn set_shrinks_without_newcomers_and_grows_back() {
    let mut chain = build_chain(&[10, 11, 12, 13, 14, 15]);
    chain.execute_action(1, Unbond(Stake(11)));
    chain.advance_to(15);
    assert_eq!(chain.get_elected_keys(), [0, 2, 3, 4, 5]);
    chain.execute_action(1, Bond(Stake(11)));
    chain.advance_to(23);
    assert_eq!(chain.get_elected_keys(), [0, 2, 3, 4, 5, 1]);
}

#[test]
fn key_rotation_counts_as_a_swap_and_needs_a_ready_key() {
    let mut chain = build_chain(&[10, 11, 12, 13, 14, 15, 9]);
    for (owner_index, key_index) in [(5, 25), (4, 24), (3, 23), (2, 22)] {
        assert_eq!(
            chain.execute_action(owner_index, chain.build_rotation(owner_index, key_index)),
            ResultCode::SUCCESS
        );
    }
    chain.execute_action(6, Bond(Stake(2)));
    chain.ready_keys.extend([22, 23, 24]);
    chain.advance_to(11);
    assert_eq!(chain.get_elected_keys(), [0, 1, 2, 23, 24, 5]);
    chain.advance_to(23);
    assert_eq!(chain.get_elected_keys(), [6, 1, 22, 23, 24, 5]);
}

#[test]
fn owner_replaces_a_lost_key_without_losing_its_seat() {
    let mut chain = build_chain(&[10, 11, 12, 13, 14, 15, 9]);
    chain.execute_action(0, chain.build_rotation(0, 20));
    assert_eq!(elect_keys(chain, &[20, 1, 2, 3, 4, 5, 6]), [20, 1, 2, 3, 4, 5]);
}

#[test]
fn swaps_15_of_45_seats_in_the_shortest_epoch() {
    let mut builder = describe_network(45, 0);
    (builder.parameters.epoch_length, builder.parameters.switch_delay) = (8, 4);
    builder.stakes = (100..175).map(Stake).collect();
    let mut chain = TestChain::from_builder(&builder);
    chain.has_attestations = false;
    chain.advance_to(7);
    assert_eq!(chain.get_elected_keys(), (60..75).rev().chain(15..45).collect::<Vec<_>>());
    chain.advance_to(15);
    assert_eq!(chain.get_elected_keys(), (45..75).rev().chain(30..45).collect::<Vec<_>>());
    assert_eq!(chain.ledger.get_finalized_state().get_root_header().height, Height(12));
}

fn build_version_2_chain(stakes: &[u64]) -> TestChain {
    let mut chain = build_chain(stakes);
    chain.protocol_version = PROTOCOL_VERSION_2;
    chain
}

#[test]
fn proposers_with_more_than_half_of_the_stake_demote_in_version_2() {
    for (proposer_count, last_key) in [(3, 5), (4, 6)] {
        let mut chain = build_version_2_chain(&[10, 10, 10, 10, 10, 10, 9]);
        chain.proposer_count = proposer_count;
        assert_eq!(elect_keys(chain, &[0, 1, 2, 3, 4, 6]), [0, 1, 2, 3, 4, last_key]);
    }
}

#[test]
fn lost_key_leaves_at_once_in_version_2_and_its_owner_too_if_a_candidate_is_ready() {
    let mut chain = build_version_2_chain(&[10, 11, 12, 13, 14, 15, 9]);
    chain.execute_action(0, chain.build_rotation(0, 20));
    assert_eq!(elect_keys(chain.clone(), &[0, 20, 1, 2, 3, 4, 5, 6]), [20, 1, 2, 3, 4, 5]);
    assert_eq!(elect_keys(chain.clone(), &[20, 1, 2, 3, 4, 5, 6]), [6, 1, 2, 3, 4, 5]);
    assert_eq!(elect_keys(chain, &[20, 1, 2, 3, 4, 5]), [20, 1, 2, 3, 4, 5]);
}

#[test]
fn released_key_has_no_checkpoint_duty() {
    let mut chain = build_version_2_chain(&[10, 11, 12, 13, 14, 15, 9]);
    chain.execute_action(0, chain.build_rotation(0, 20));
    chain.ready_keys = (1..7).chain([20]).collect();
    chain.advance_to(11);
    assert_eq!(chain.get_elected_keys()[0], 6);
    chain.advance_to(12 * 10 + 11);
    assert_eq!(chain.get_elected_keys()[0], 20);
}

#[test]
fn owner_ranks_last_while_a_recently_seated_key_does_not_sign() {
    let mut builder = describe_network(6, 0);
    builder.stakes = [10, 11, 12, 13, 14, 15, 9].map(Stake).into();
    builder.parameters.unbonding_period_ms = 24 * 3_600_000;
    let mut chain = TestChain::from_builder(&builder);
    chain.protocol_version = PROTOCOL_VERSION_2;
    let elect_first_seat = |chain: &mut TestChain, open_term: u64, signs_with_old_key: bool| {
        chain.ready_keys = (usize::from(!signs_with_old_key)..7).chain([20]).collect();
        chain.advance_to(12 * open_term + 11);
        chain.get_elected_keys()[0]
    };
    chain.execute_action(0, chain.build_rotation(0, 20));
    let elected_keys = [(0, true), (1, true), (2, false), (3, false), (4, true), (5, false)];
    assert_eq!(elected_keys.map(|(term, signs)| elect_first_seat(&mut chain, term, signs)), [20, 20, 6, 6, 20, 6]);

    let (snapshot, header) = (chain.write_snapshot(), chain.get_header(chain.get_height()));
    assert_eq!(elect_first_seat(&mut chain, CHECKPOINT_DUTY_TERM_COUNT, false), 6);
    assert_eq!(elect_first_seat(&mut chain, CHECKPOINT_DUTY_TERM_COUNT + 1, false), 20);
    let mut restored = Ledger::from_snapshot(&chain.genesis, &snapshot[..], &header).unwrap();
    chain.assert_replays(&mut restored, header.height.0);
}
