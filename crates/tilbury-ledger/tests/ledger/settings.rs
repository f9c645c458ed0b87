//! The limits of elections and the listed gateways, which the authority changes from version 4.

use tilbury_ledger::Ledger;
use tilbury_ledger::fixture::{derive_authority_key, derive_network_key, derive_owner_key};
use tilbury_types::Setting::{ListGateway, ScheduleLimits, UnlistGateway};
use tilbury_types::StakingAction::{Bond, Unbond};
use tilbury_types::{
    AssetId, Compound, Ed25519SecretKey, ElectionLimits, GovernanceAction, Leg, MAX_LISTED_GATEWAY_COUNT, ResultCode,
    ScheduledLimits, Setting, Stake, Term, Transaction, TransactionError,
};

use crate::test_chain::{TestChain, describe_network, get_owner};

/// A stake above that of every genesis validator.
pub(crate) const HIGH_STAKE: u64 = 5_000_000;

pub(crate) fn build_schedule(term: u64, seat_count: u16, minimum_stake: u64) -> Setting {
    let limits = ElectionLimits { seat_count, max_swap_count: seat_count / 3, minimum_stake: Stake(minimum_stake) };
    ScheduleLimits(ScheduledLimits { term: Term(term), limits })
}

impl TestChain {
    fn sign_setting(&mut self, key: &Ed25519SecretKey, setting: Setting) -> Transaction {
        self.sign_action(key, Compound::new(None, vec![Leg::Configure { fee_asset: AssetId(0), setting }]).into())
    }

    pub(crate) fn execute_setting(&mut self, setting: Setting) -> ResultCode {
        let transaction = self.sign_setting(&derive_authority_key(), setting);
        self.execute_transactions(&[transaction])[0]
    }

    /// Runs the next elections. Returns the size of each set, and the number of keys that it has unseated.
    pub(crate) fn run_elections<const COUNT: usize>(&mut self) -> [(usize, usize); COUNT] {
        [(); COUNT].map(|()| {
            let previous_keys = self.get_elected_keys();
            self.advance_to((self.get_height() / 12 + 1) * 12);
            let keys = self.get_elected_keys();
            (keys.len(), previous_keys.iter().filter(|key| !keys.contains(key)).count())
        })
    }
}

fn create_chain(seat_count: u16, standby_count: usize) -> TestChain {
    TestChain::from_version_4_builder(&describe_network(seat_count, standby_count))
}

#[test]
fn set_grows_from_the_scheduled_term_by_a_third_per_election() {
    let mut chain = create_chain(2, 10);
    assert_eq!(chain.execute_setting(build_schedule(2, 11, 1)), ResultCode::CONFIGURED);
    assert_eq!(chain.run_elections(), [2, 3, 4, 5, 6, 8, 10, 11, 11].map(|seat_count| (seat_count, 0)));
}

#[test]
fn set_shrinks_by_a_third_per_election_although_standbys_outrank_every_seat() {
    let mut chain = create_chain(12, 2);
    chain.execute_setting(build_schedule(1, 4, 1));
    (12..14).for_each(|index| _ = chain.execute_action(index, Bond(Stake(HIGH_STAKE))));
    assert_eq!(chain.run_elections(), [(8, 4), (6, 2), (4, 2), (4, 1), (4, 1), (4, 0)]);
}

#[test]
fn higher_minimum_stake_unseats_a_third_per_election() {
    let mut chain = create_chain(9, 2);
    chain.execute_setting(build_schedule(1, 9, HIGH_STAKE));
    [0, 1, 2, 9].into_iter().for_each(|index| _ = chain.execute_action(index, Bond(Stake(HIGH_STAKE))));
    assert_eq!(chain.run_elections(), [(7, 3), (5, 2), (4, 1), (4, 0)]);
    assert_eq!(chain.get_elected_keys(), [0, 1, 2, 9]);
    chain.execute_setting(build_schedule(5, 9, 1));
    assert_eq!(chain.run_elections(), [(5, 0)]);
}

#[test]
fn higher_minimum_stake_first_unseats_those_that_are_not_ready() {
    let mut chain = create_chain(10, 0);
    chain.execute_setting(build_schedule(2, 10, HIGH_STAKE));
    for index in 0..10 {
        let stake = HIGH_STAKE + 3 - index as u64 - chain.get_candidate(index).stake.0;
        assert_eq!(chain.execute_action(index, Bond(Stake(stake))), ResultCode::SUCCESS);
    }
    chain.advance_to(12);
    chain.ready_keys.retain(|index| *index < 7);
    assert_eq!(chain.run_elections(), [(7, 3), (5, 2), (4, 1)]);
}

#[test]
fn departures_removals_and_key_rotations_share_one_third() {
    let mut chain = create_chain(9, 0);
    assert_eq!(chain.execute_action(0, Unbond(chain.get_candidate(0).stake)), ResultCode::SUCCESS);
    (1..4).for_each(|index| chain.execute_as_authority(GovernanceAction::RemoveCandidate(get_owner(index))));
    for index in [4, 5] {
        assert_eq!(chain.execute_action(index, chain.build_rotation(index, 20 + index)), ResultCode::SUCCESS);
        chain.ready_keys.push(20 + index);
    }
    assert_eq!(chain.run_elections(), [(6, 3), (5, 2), (5, 1), (5, 0)]);
    assert_eq!(chain.get_elected_keys(), [24, 25, 6, 7, 8]);
}

#[test]
fn seats_without_stake_leave_at_once() {
    let mut chain = create_chain(9, 0);
    (0..5).for_each(|index| _ = chain.execute_action(index, Unbond(chain.get_candidate(index).stake)));
    assert_eq!(chain.run_elections(), [(4, 5)]);
}

#[test]
fn invalid_setting_changes_nothing() {
    let mut chain = create_chain(6, 3);
    let keys = Vec::from_iter((0..=MAX_LISTED_GATEWAY_COUNT).map(|index| derive_network_key(index).get_network_key()));
    let listings =
        Vec::from_iter(keys[1..].iter().map(|key| chain.sign_setting(&derive_authority_key(), ListGateway(*key))));
    assert_eq!(chain.execute_transactions(&listings), [ResultCode::CONFIGURED; MAX_LISTED_GATEWAY_COUNT]);
    chain.advance_to(15);
    let view = chain.ledger.get_staking_view();
    for setting in [build_schedule(1, 9, 1), ListGateway(keys[0]), UnlistGateway(keys[0])] {
        assert_eq!(chain.execute_setting(setting), ResultCode::INVALID_SETTING);
    }
    let transaction = chain.sign_setting(&derive_owner_key(0), UnlistGateway(keys[1]));
    assert_eq!(chain.execute_transactions(&[transaction]), [ResultCode::NOT_AUTHORITY]);
    assert_eq!(chain.ledger.get_staking_view(), view);
}

#[test]
fn limits_that_genesis_could_not_have_are_malformed() {
    for (seat_count, max_swap_count, minimum) in [(0, 0, 1), (513, 0, 1), (8, 3, 1), (9, 3, 0)] {
        let limits = ElectionLimits { seat_count, max_swap_count, minimum_stake: Stake(minimum) };
        let result = ScheduleLimits(ScheduledLimits { term: Term(1), limits }).check_structure();
        assert_eq!(result, Err(TransactionError::InvalidElectionLimits(limits)));
    }
}

#[test]
fn snapshot_restores_the_current_and_the_scheduled_settings() {
    let mut chain = create_chain(6, 3);
    chain.execute_setting(build_schedule(1, 6, HIGH_STAKE));
    chain.execute_setting(ListGateway(derive_network_key(50).get_network_key()));
    chain.advance_to(12);
    chain.execute_setting(build_schedule(3, 9, 1));
    chain.advance_to(16);
    let mut ledger = Ledger::from_snapshot(&chain.genesis, &chain.write_snapshot()[..], &chain.get_header(16)).unwrap();
    assert_eq!(chain.run_elections(), [(3, 1), (4, 0)]);
    chain.assert_replays(&mut ledger, 16);
}
