//! `chain-settings.json`.

use tilbury_ledger::fixture::derive_network_key;
use tilbury_types::Setting::{ListGateway, UnlistGateway};
use tilbury_types::StakingAction::{Bond, Unbond};
use tilbury_types::{GovernanceAction, Stake};

use crate::settings::{HIGH_STAKE, build_schedule};
use crate::test_chain::{TestChain, describe_network, get_owner};

pub(super) fn run_scenario() -> TestChain {
    let mut chain = TestChain::from_version_4_builder(&describe_network(6, 5));
    let [first_key, second_key] = [50, 51].map(|index| derive_network_key(index).get_network_key());
    let listings =
        [ListGateway(second_key), ListGateway(first_key), UnlistGateway(second_key), UnlistGateway(second_key)];
    for setting in listings.into_iter().chain([0, 1].map(|term| build_schedule(term, 9, 1))) {
        chain.execute_setting(setting);
    }
    assert_eq!(chain.run_elections(), [(8, 0), (9, 0)]);

    chain.execute_setting(build_schedule(3, 9, HIGH_STAKE));
    (0..6).for_each(|index| _ = chain.execute_action(index, Bond(Stake(HIGH_STAKE))));
    chain.execute_action(8, Unbond(chain.get_candidate(8).stake));
    chain.execute_as_authority(GovernanceAction::RemoveCandidate(get_owner(1)));
    chain.execute_action(0, chain.build_rotation(0, 20));
    chain.ready_keys.push(20);
    assert_eq!(chain.run_elections(), [(6, 3)]);

    chain.execute_setting(build_schedule(4, 3, 1));
    chain.execute_action(10, Bond(Stake(HIGH_STAKE + 1000)));
    assert_eq!(chain.run_elections(), [(4, 2), (3, 1)]);
    chain
}
