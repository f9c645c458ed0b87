//! The stall limit with Byzantine seats, which only the simulator has.

use tilbury_promises::{Condition, Monitor, NodeState, Rule};
use tilbury_types::{ChainParameters, Stake};

#[test]
fn byzantine_seats_extend_the_stall_limit_and_have_no_limit() {
    let sets = [Vec::from_iter((0..7).map(|node| (node, Stake(1))))];
    for (byzantine_count, limit_us) in [(0, 3_000_000), (1, 13_500_000), (2, 16_200_000)] {
        let mut states = [NodeState { condition: Condition::Up, ..NodeState::default() }; 7];
        states[..byzantine_count].iter_mut().for_each(|state| state.condition = Condition::Byzantine);
        let mut monitor = Monitor::new(ChainParameters::new(0, 7), 7, 0);
        for time_us in [0, limit_us] {
            monitor.update_states(time_us, &states, &sets, 0);
        }
        assert!(monitor.get_verdict().violations.is_empty());
        monitor.update_states(limit_us + 1, &states, &sets, 0);
        assert!(monitor.get_verdict().violations.keys().copied().eq((byzantine_count..7).map(|it| (it, Rule::Stall))));
    }
}
