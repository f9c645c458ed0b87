//! The stored form of a client.

use tilbury_light::test_chain::Churn;
use tilbury_light::{LightClient, Settings, StateError};
use tilbury_types::{Address, Height, Proof, Stake, Term};

use crate::support::*;

#[test]
fn state_round_trips_and_stays_below_6000_bytes() {
    // Every stake changes, so the next set shares no seat with the current one.
    let mut chain = build_chain(Churn::Pool, 199);
    chain.set_next_members((15..60).map(|index| (index, Stake(7))).collect());
    chain.extend_to(Height(830));
    let settings = Settings { operator_key: Some(Address([9; 32])), ..Settings::default() };
    let mut client = chain.create_client().with_settings(settings);
    let sizes = [
        Proof::Finality(chain.prove_finality(Height(5))),
        Proof::Handoff(chain.prove_handoff(Term(1))),
        Proof::Finality(chain.prove_finality_by(Term(1), Height(222))),
        Proof::Finality(chain.prove_finality(Height(223))),
        Proof::Checkpoint(chain.prove_checkpoint(Term(1), Term(4))),
    ]
    .map(|proof| {
        client.verify_proof(&proof, chain.get_time_ms()).unwrap();
        assert_eq!(LightClient::from_bytes(&client.to_bytes()).as_ref(), Ok(&client));
        client.to_bytes().len()
    });
    assert_eq!(sizes, [3267, 5883, 5883, 3267, 5791]);
}

#[test]
fn refuses_damaged_state_and_other_format_versions() {
    let chain = build_chain(Churn::Pool, 210);
    let bytes = build_client(&chain, 1).to_bytes();
    for index in 2..bytes.len() {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[index] ^= 1;
        assert_eq!(LightClient::from_bytes(&damaged_bytes), Err(StateError::Corrupt));
        assert_eq!(LightClient::from_bytes(&bytes[..index - 2]), Err(StateError::Corrupt));
    }
    assert_eq!(LightClient::from_bytes(&[&[2, 0], &bytes[2..]].concat()), Err(StateError::FormatVersion(2)));
}
