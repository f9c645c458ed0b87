//! The switch to a scheduled protocol version while elections change the set.

use tilbury_types::GovernanceAction::ScheduleVersion;
use tilbury_types::StakingAction::{Bond, Unbond};
use tilbury_types::{GovernanceAction, ResultCode, SeatIndex, Stake, Term, VersionSchedule};

use crate::test_chain::{TestChain, describe_network};

fn execute_as_authority(chain: &mut TestChain, action: GovernanceAction) {
    let transaction = chain.sign_as_authority(action);
    assert_eq!(chain.execute_transactions(&[transaction]), [ResultCode::SUCCESS]);
}

/// Returns a chain of version 2 on which `version` is scheduled for term 1.
fn create_chain(seat_count: u16, standby_count: usize, version: u16) -> TestChain {
    let mut chain = TestChain::from_version_2_builder(&describe_network(seat_count, standby_count));
    chain.ledger.set_max_protocol_version(u16::MAX);
    execute_as_authority(&mut chain, ScheduleVersion(VersionSchedule { version, term: Term(1) }));
    chain
}

/// Each election swaps two of six seats with the two standbys, so the remaining seats are no quorum.
#[test]
fn from_version_4_the_switch_waits_for_the_signals_of_the_next_set() {
    for (version, expected_height) in [(3, 27), (4, 39)] {
        let mut chain = create_chain(6, 2, version);
        chain.advance_to(15);
        assert_eq!(chain.get_header(15).protocol_version, version);
        execute_as_authority(&mut chain, ScheduleVersion(VersionSchedule { version: 5, term: Term(2) }));
        for (leavers, newcomers, root_height) in [([0, 1], [6, 7], 26), ([2, 3], [0, 1], 38)] {
            for (leaver, newcomer) in leavers.into_iter().zip(newcomers) {
                assert_eq!(chain.execute_action(leaver, Unbond(Stake(10))), ResultCode::SUCCESS);
                assert_eq!(chain.execute_action(newcomer, Bond(Stake(20))), ResultCode::SUCCESS);
            }
            chain.advance_to(root_height + 1);
            assert!(!chain.get_elected_keys().iter().any(|index| leavers.contains(index)));
        }
        let first_height = (1..=39).find(|height| chain.get_header(*height).protocol_version == 5);
        assert_eq!(first_height, Some(expected_height), "from version {version}");
    }
}

/// Two outdated seats of ten bond enough for over a third of the next set, in the block of the election.
#[test]
fn bond_of_outdated_seats_after_the_signals_prevents_the_switch() {
    (1..=10).for_each(|first_slot| check_late_bond(first_slot, None));
}

/// Seat 7 withholds its signal until the election. Only the two outdated seats, which cannot withdraw one, follow it.
#[test]
fn byzantine_seat_cannot_complete_the_signals_for_a_set_without_an_upgraded_quorum() {
    (1..=10).for_each(|first_slot| check_late_bond(first_slot, Some(7)));
}

fn check_late_bond(first_slot: u64, byzantine_index: Option<usize>) {
    let version = 4;
    let term = Term(3);
    let election_height = 35;
    let mut chain = TestChain::from_version_2_builder(&describe_network(10, 0));
    chain.ledger.set_max_protocol_version(u16::MAX);
    chain.next_slot = first_slot;
    execute_as_authority(&mut chain, ScheduleVersion(VersionSchedule { version, term: Term(1) }));
    chain.advance_to(15);
    chain.upgraded_keys = Some(0..8);
    chain.byzantine_proposer = byzantine_index.map(|index| (index, election_height));
    execute_as_authority(&mut chain, ScheduleVersion(VersionSchedule { version: version + 2, term }));
    chain.advance_to(election_height - 1);
    let bonds = [8, 9].map(|index| chain.sign_staking(index, Bond(Stake(9_000_000))));
    chain.add_block(&bonds, &chain.sign_due_checkpoints());
    chain.advance_to(election_height + 4);
    let next_set = chain.get_set(term.0);
    assert!(!next_set.is_quorum(next_set.sum_stake((0..8).map(SeatIndex))));
    let actual_version = chain.get_header(election_height + 4).protocol_version;
    assert_eq!(actual_version, version, "first_slot {first_slot}");

    chain.upgraded_keys = Some(0..10);
    wait_for_switch(&mut chain);
}

/// Adds terms until the scheduled version is in effect, and returns their number.
fn wait_for_switch(chain: &mut TestChain) -> usize {
    let version = chain.get_governance().schedule.unwrap().version;
    let has_switched = |_: &usize| {
        chain.advance_to(chain.get_height() + chain.genesis.parameters.epoch_length);
        chain.get_governance().protocol_version == version
    };
    (1..=40).find(has_switched).expect("the switch takes at most 40 terms")
}

fn switch_with_smallest_quorum(seat_count: u16, first_slot: u64, schedule_height: u64) {
    let mut chain = TestChain::from_version_2_builder(&describe_network(seat_count, 0));
    (chain.upgraded_keys, chain.next_slot) = (Some(0..usize::from(seat_count) * 2 / 3 + 1), first_slot);
    chain.advance_to(schedule_height);
    execute_as_authority(&mut chain, ScheduleVersion(VersionSchedule { version: 4, term: Term(1) }));
    print!("{seat_count} seats, first_slot {first_slot}, schedule_height {schedule_height}: ");
    println!("{} terms", wait_for_switch(&mut chain));
}

/// With 6 or 12 seats, the same three seats are first after every election. In one order of 12, all three are outdated.
#[test]
fn smallest_upgraded_quorum_switches_whichever_seats_propose_after_the_election() {
    for seat_count in [6, 7, 12] {
        (1..=seat_count.into()).for_each(|first_slot| switch_with_smallest_quorum(seat_count, first_slot, 0));
    }
}

#[test]
fn smallest_upgraded_quorum_switches_at_whichever_height_the_version_is_scheduled() {
    for seat_count in [6, 7, 12] {
        [3, 5, 7].into_iter().for_each(|schedule_height| switch_with_smallest_quorum(seat_count, 1, schedule_height));
    }
}
