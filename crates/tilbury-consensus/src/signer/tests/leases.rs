use std::sync::Arc;

use tilbury_types::ChainParameters;

use super::network::Network;
use super::*;
use crate::BlsScheme;
use crate::signer::*;

/// Returns four seats, of which the quorum needs the first three.
fn start_minimal_quorum() -> Network {
    let mut network = Network::connect_seats(4, Arc::new(BlsScheme));
    network.set_links(3, 0..3, false);
    network.filter_grant_message = Box::new(|_, _| false);
    network.run_for(4000);
    assert!(is_quorum_signing(&network));
    network
}

fn is_quorum_signing(network: &Network) -> bool {
    (0..3).all(|index| network.can_sign(index))
}

fn has_extended_leases(network: &Network) -> bool {
    (0..3).any(|index| !network.read_signer_file(index).lease_extension.is_none())
}

#[test]
fn requests_that_were_queued_during_a_pause_prolong_no_lease() {
    for (pause_ms, crash_ms) in [(3300, 200), (5000, 1900), (9000, 2900)] {
        let mut network = start_minimal_quorum();
        network.paused_process = Some(1);
        network.run_for(crash_ms);
        network.set_links(0, [2], false);
        network.set_session(0, 1, false);
        network.restart_process(0, Some(network.read_signer_file(0)));
        network.set_links(0, [2], true);
        network.run_for(pause_ms - crash_ms);
        network.paused_process = None;
        network.run_for(50);
        network.set_session(1, 0, false);
        network.set_links(0, [1], true);
        network.run_for(300);
        assert!(is_quorum_signing(&network) && !has_extended_leases(&network), "after a pause of {pause_ms} ms");
    }
}

#[test]
fn leases_are_extended_only_while_the_quorum_needs_a_slow_seat() {
    for (round_trip_ms, extension) in [(2000, 0), (3000, 1), (10_000, 8)] {
        let mut network = start_minimal_quorum();
        network.inbound_delays_ms.insert(2, round_trip_ms);
        network.run_for(round_trip_ms.max(6000) + round_trip_ms + 2000);
        network.assert_during(15_000, |network| {
            is_quorum_signing(network) && network.read_signer_file(0).lease_extension == LeaseExtension(extension)
        });
        network.set_links(3, 0..3, true);
        network.run_for(13_000);
        assert!(
            (0..2).all(|index| network.can_sign(index) && network.read_signer_file(index).lease_extension.is_none())
        );
    }
}

#[test]
fn fenced_seat_does_not_replace_a_slow_seat_in_the_quorum() {
    let mut network = start_minimal_quorum();
    network.restart_process(3, None);
    network.set_links(3, 0..3, true);
    network.inbound_delays_ms.insert(2, 3200);
    network.run_for(12_000);
    network.assert_during(15_000, |network| is_quorum_signing(network) && !network.can_sign(3));
}

#[test]
fn slow_round_trips_that_last_5_s_extend_no_lease() {
    let mut network = start_minimal_quorum();
    network.inbound_delays_ms.insert(2, 3000);
    network.assert_during(5000, |network| !has_extended_leases(network));
    network.inbound_delays_ms.clear();
    network.run_for(300);
    network.assert_during(5000, |network| is_quorum_signing(network) && !has_extended_leases(network));
}

#[test]
fn seat_that_has_extended_a_lease_grants_none_for_12_s_after_its_restart() {
    let mut network = start_minimal_quorum();
    network
        .restart_process(2, Some(SignerState { lease_extension: LeaseExtension::MAX, ..network.read_signer_file(2) }));
    network.run_for(1000);
    network.restart_process(2, Some(network.read_signer_file(2)));
    network.assert_during(11_950, |network| !network.can_sign(0));
    network.run_for(350);
    assert!(is_quorum_signing(&network) && !has_extended_leases(&network));
}

/// The earlier lease can belong to a copy of process 0.
#[test]
fn seat_that_has_lost_its_signer_file_grants_no_lease_and_stays_fenced_for_12_s() {
    let mut network = start_minimal_quorum();
    network
        .restart_process(2, Some(SignerState { lease_extension: LeaseExtension::MAX, ..network.read_signer_file(2) }));
    network.run_for(1000);
    network.restart_process(2, None);
    network.assert_during(11_950, |network| !network.can_sign(0) && network.operations.is_empty());
    network.run_for(350);
    assert!(network.can_sign(0) && !network.operations.is_empty() && !has_extended_leases(&network));
}

#[test]
fn seat_without_its_signer_file_assumes_the_longest_lease_even_if_terms_are_short() {
    let config = SignerConfig {
        chain_id: CHAIN_ID,
        parameters: ChainParameters { epoch_length: 16, ..ChainParameters::new(0, 4) },
        is_test_network: false,
        vote_key: Some(derive_vote_key(0)),
        random_seed: [0; 32],
        signature_scheme: Arc::new(BlsScheme),
    };
    let extension = Signer::new(config, None, 0).get_state().lease_extension;
    assert_eq!(extension, LeaseExtension::MAX);
}
