use proptest::prelude::*;
use tilbury_types::{ChainParameters, Height, Slot, Stake, Term};

use crate::build_seeded_config;

#[test]
fn derives_terms_at_the_boundaries() {
    let parameters = ChainParameters::new(0, 45);
    let get_terms = |height| {
        let height = Height(height);
        (parameters.get_term(height).0, parameters.get_elected_term(height).0, parameters.get_open_term(height).0)
    };
    assert_eq!([0, 22, 23, 199].map(get_terms), [(0, 0, 0); 4]);
    assert_eq!([200, 221, 222, 223].map(get_terms), [(0, 1, 0), (0, 1, 0), (0, 1, 1), (1, 1, 1)]);
    assert_eq!([399, 400, 422, 423].map(get_terms), [(1, 1, 1), (1, 2, 1), (1, 2, 2), (2, 2, 2)]);
    assert_eq!([0, 1, 2].map(|term| parameters.get_root_height(Term(term)).0), [0, 222, 422]);
    assert_eq!([0, 1, 2].map(|term| parameters.get_last_height(Term(term)).0), [222, 422, 622]);
}

#[test]
fn converts_between_slots_and_time() {
    let parameters = ChainParameters::new(1000, 45);
    assert_eq!([0, 1000, 1749, 1750].map(|time_ms| parameters.get_slot(time_ms).0), [0, 0, 0, 1]);
    assert_eq!(parameters.get_slot_start_ms(Slot(2)), 2500);
}

#[test]
fn saturates_on_extreme_input() {
    let parameters = ChainParameters::new(1000, 45);
    assert_eq!(parameters.get_slot_start_ms(Slot(u64::MAX)), u64::MAX);
    assert_eq!(parameters.get_last_height(Term(u64::MAX)), Height(u64::MAX));
    assert_eq!(parameters.get_open_term(Height(u64::MAX)), Term((u64::MAX - 23) / 200));
}

#[test]
fn names_the_parameter_that_is_out_of_range() {
    let valid = ChainParameters::new(0, 45);
    assert_eq!(valid.validate(), Ok(()));
    let cases = [
        ("slot_duration_ms", ChainParameters { slot_duration_ms: 0, ..valid }),
        ("epoch_length", ChainParameters { epoch_length: 5, ..valid }),
        ("switch_delay", ChainParameters { switch_delay: 1, ..valid }),
        ("switch_delay", ChainParameters { switch_delay: 197, ..valid }),
        ("seat_count", ChainParameters { seat_count: 0, ..valid }),
        ("seat_count", ChainParameters { seat_count: 513, ..valid }),
        ("max_swap_count", ChainParameters { max_swap_count: 16, ..valid }),
        ("trusting_period_ms", ChainParameters { trusting_period_ms: valid.unbonding_period_ms, ..valid }),
        ("trusting_period_ms", ChainParameters { trusting_period_ms: 299_999, ..valid }),
        ("minimum_stake", ChainParameters { minimum_stake: Stake(0), ..valid }),
        ("max_block_transaction_count", ChainParameters { max_block_transaction_count: 2047, ..valid }),
    ];
    for (expected_name, parameters) in cases {
        assert_eq!(parameters.validate().map_err(|error| error.name), Err(expected_name));
    }
}

proptest! {
    #![proptest_config(build_seeded_config(2000))]

    #[test]
    fn terms_partition_the_heights(
        (epoch_length, switch_delay) in (6_u64..300).prop_flat_map(|length| (Just(length), 2..=length - 4)),
        height in (1_u64..5000).prop_map(Height),
    ) {
        let parameters = ChainParameters { epoch_length, switch_delay, ..ChainParameters::new(0, 4) };
        let term = parameters.get_term(height);
        prop_assert!(parameters.get_root_height(term) < height && height <= parameters.get_last_height(term));
        prop_assert_eq!(parameters.get_elected_term(parameters.get_root_height(term)), term);
    }
}
