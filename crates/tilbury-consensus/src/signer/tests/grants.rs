use std::hash::{DefaultHasher, Hash as _, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tilbury_types::{BlsSecretKey, BlsSignature};

use super::network::{Network, STEP_MS};
use super::*;
use crate::signer::*;
use crate::{SignatureScheme, VerificationKey};

fn compute_digest(value: impl std::hash::Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    (value,).hash(&mut hasher);
    hasher.finish()
}

/// A signature is a hash of the key and the message.
#[derive(Default)]
struct HashScheme {
    verification_count: AtomicUsize,
}

fn compute_signature(vote_key: &BlsPublicKey, message: &[u8]) -> BlsSignature {
    let mut signature = BlsSignature::ZERO;
    signature.0[..8].copy_from_slice(&compute_digest((vote_key.0, message)).to_le_bytes());
    signature
}

impl SignatureScheme for HashScheme {
    fn sign(&self, secret_key: &BlsSecretKey, message: &[u8]) -> BlsSignature {
        compute_signature(&secret_key.get_public_key(), message)
    }

    fn aggregate(&self, _: &[BlsSignature]) -> Option<BlsSignature> {
        None
    }

    fn verify(&self, message: &[u8], signature: &BlsSignature, signers: &[VerificationKey<'_>]) -> bool {
        self.verification_count.fetch_add(1, Ordering::Relaxed);
        *signature == compute_signature(signers[0].vote_key, message)
    }
}

impl Network {
    fn start_seats(seat_count: usize, scheme: Arc<HashScheme>) -> Self {
        let mut network = Self::connect_seats(seat_count, scheme);
        network.run_for(3500);
        network
    }

    fn set_region_links(&mut self, first: Range<usize>, second: Range<usize>, is_connected: bool) {
        first.for_each(|index| self.set_links(index, second.clone(), is_connected));
    }

    /// Runs for `duration_ms`, in which process 0 and `copy` must not both be able to sign.
    #[track_caller]
    fn assert_exclusion(&mut self, duration_ms: u64, copy: usize) {
        self.assert_during(duration_ms, |network| !(network.can_sign(0) && network.can_sign(copy)));
    }
}

/// Of 4 seats, seat 3 is down. Seats 0 and 2 sign with each other's grants, which seat 1 relays.
fn start_with_one_relay() -> Network {
    let mut network = Network::start_seats(4, Arc::default());
    network.set_links(3, 0..3, false);
    network.set_links(0, [2], false);
    network.run_for(500);
    assert!((0..3).all(|index| network.can_sign(index)));
    network
}

#[test]
fn connected_quorum_uses_no_grants() {
    let mut network = Network::start_seats(4, Arc::default());
    network.restart_process(0, Some(network.read_signer_file(0)));
    network.run_for(200);
    network.set_links(3, 0..3, false);
    network.assert_during(2750, |network| network.signers[1].is_suspended());
    network.run_for(250);
    network.assert_during(5000, |network| (0..3).all(|index| network.can_sign(index)));
    assert_eq!(network.grant_messages.first(), None);
}

#[test]
fn restart_of_45_seats_and_15_standbys_uses_no_grants_while_their_sessions_arrive() {
    let mut network = Network::connect_seats(45, Arc::<HashScheme>::default());
    network.set_region_links(0..45, 0..45, false);
    (45..60).for_each(|key_index| _ = network.add_process(key_index));
    for distance in 1..=30 {
        (0..60).for_each(|index| network.set_links(index, [(index + distance) % 60], true));
        network.run_for(400);
    }
    assert!((0..60).all(|index| network.can_sign(index)));
    assert_eq!(network.grant_messages.len(), 0);
}

#[test]
fn failed_link_between_two_regions_costs_few_messages_and_verifications_per_pair_of_seats() {
    let scheme = Arc::new(HashScheme::default());
    let mut network = Network::start_seats(45, scheme.clone());
    network.set_region_links(0..15, 15..30, false);
    network.run_for(500);
    network.assert_during(7000, |network| (0..45).all(|index| network.can_sign(index)));
    // Each of 30 seats has sent 10 requests for 15 grants, through at most 3 relays.
    assert!(network.grant_messages.len() <= 30 * 10 * 3 * (1 + 3 * 15), "{}", network.grant_messages.len());
    assert!(scheme.verification_count.load(Ordering::Relaxed) <= 30 * 10 * (3 + 2 * 15));
}

#[test]
fn seats_with_full_queues_ask_for_grants_every_12_s_and_resume_once_the_queues_are_empty() {
    let mut network = Network::start_seats(7, Arc::default());
    network.filter_grant_message = Box::new(|_, _| false);
    network.inbound_delays_ms = (0..7).map(|index| (index, 8000)).collect();
    network.run_for(30_000);
    network.grant_messages.clear();
    network.assert_during(24_000, |network| !network.can_sign(0));
    // Each seat sends two requests, through three relays each.
    assert_eq!(network.grant_messages.len(), 7 * 2 * 3);
    network.inbound_delays_ms.clear();
    network.run_for(1000);
    assert!((0..7).all(|index| network.can_sign(index)));
}

#[test]
fn signer_continues_while_one_peer_relays_the_quorum() {
    let mut network = start_with_one_relay();
    network.assert_during(70_000, |network| (0..3).all(|index| network.can_sign(index)));
    network.set_links(1, [2], false);
    network.run_for(3000);
    assert!(network.signers[0].is_suspended());
}

#[test]
fn backward_clock_step_interrupts_no_grant() {
    let mut network = start_with_one_relay();
    network.run_for(20_000);
    network.clock_step_ms = 20_000;
    network.assert_during(5000, |network| network.can_sign(0));
}

#[test]
fn repaired_link_replaces_the_grants_without_a_suspension() {
    let mut network = start_with_one_relay();
    network.set_links(0, [2], true);
    network.assert_during(4000, |network| (0..3).all(|index| network.can_sign(index)));
    network.grant_messages.clear();
    network.run_for(2000);
    assert_eq!(network.grant_messages.first(), None);
}

#[test]
fn two_regions_without_a_link_resume_after_a_pause_of_the_third() {
    let mut network = Network::start_seats(45, Arc::default());
    // Only one seat of the third region relays. The others lie.
    network.filter_grant_message = Box::new(|sender, _| sender <= 30);
    network.set_region_links(0..15, 15..30, false);
    network.set_region_links(0..30, 30..45, false);
    network.run_for(15_000);
    assert!(network.signers.iter().all(Signer::is_suspended));
    network.set_region_links(0..30, 30..45, true);
    network.run_for(1100);
    network.assert_during(4000, |network| (0..45).all(|index| network.can_sign(index)));
}

#[test]
fn failure_of_the_only_used_relay_suspends_nobody_while_one_other_seat_relays() {
    let mut network = Network::start_seats(45, Arc::default());
    network.filter_grant_message = Box::new(|sender, _| sender <= 30);
    network.set_region_links(0..15, 15..30, false);
    network.run_for(1100);
    for relay in [44, 37, 30] {
        network.filter_grant_message = Box::new(move |sender, _| sender < 30 || sender == relay);
        network.assert_during(5000, |network| (0..45).all(|index| network.can_sign(index)));
    }
}

#[test]
fn seats_without_a_quorum_ask_each_peer_once_and_then_three_per_request() {
    let mut network = Network::start_seats(45, Arc::default());
    network.set_region_links(30..45, 0..45, false);
    network.run_for(7500);
    assert_eq!(network.grant_messages.len(), 30 * (29 + 9 * 3));
}

#[test]
fn seats_ask_three_relays_per_request_while_their_sessions_return() {
    let mut network = Network::start_seats(45, Arc::default());
    network.set_region_links(30..45, 0..45, false);
    network.run_for(2 * STEP_MS);
    network.set_region_links(0..30, 0..30, false);
    network.grant_messages.clear();
    for distance in 1..=15 {
        (0..45).for_each(|index| network.set_links(index, [(index + distance) % 45], true));
        network.run_for(100);
    }
    network.run_for(1000);
    assert!((0..45).all(|index| network.can_sign(index)));
    let request_count = network.grant_messages.iter().filter(|it| matches!(it, GrantMessage::Request { .. })).count();
    assert!(request_count <= 45 * 2 * 3, "{request_count}");
}

/// No round could end, because no seat hears a quorum.
#[test]
fn unseated_node_between_two_halves_ends_no_suspension() {
    let mut network = Network::start_seats(4, Arc::default());
    let standby = network.add_process(4);
    network.set_links(standby, 0..4, true);
    network.set_region_links(0..2, 2..4, false);
    network.assert_during(8000, |network| network.signers[..4].iter().all(Signer::is_suspended));
}

/// Such a standby must not be elected.
#[test]
fn standby_ends_its_wait_only_once_it_has_sessions_with_a_quorum() {
    let mut network = Network::start_seats(4, Arc::default());
    let standby = network.add_process(4);
    network.set_links(standby, 0..2, true);
    network.run_for(10_000);
    assert_eq!(network.signers[standby].get_status(), SigningStatus::Starting);
    network.set_links(standby, [2], true);
    network.run_for(500);
    assert!(network.can_sign(standby));
}

#[test]
fn each_role_signs_again_after_a_restart_during_a_link_failure() {
    let mut network = start_with_one_relay();
    for index in 0..3 {
        network.restart_process(index, Some(network.read_signer_file(index)));
        network.run_for(4200);
        network.assert_during(4000, |network| (0..3).all(|index| network.can_sign(index)));
    }
}

#[test]
fn statement_in_a_grant_fences_an_old_signer_file() {
    for (signing_seat, expected) in [(0, SigningStatus::Fenced), (2, SigningStatus::Starting)] {
        let mut network = start_with_one_relay();
        network.witnesses[2].observe_signature(get_vote_key(0), &{
            let statement = build_vote(0, 6, 1, 1);
            let signature = compute_signature(&get_vote_key(signing_seat), &statement.to_message(&CHAIN_ID));
            StatementSignature { statement, signature }
        });
        network.restart_process(0, Some(SignerState::default()));
        network.assert_during(6000, |network| !network.can_sign(0));
        assert_eq!(network.signers[0].get_status(), expected);
    }
}

/// Starts a copy of process 0, and for each of `lying_seats` a second process that leases only to that copy.
fn add_copy(network: &mut Network, lying_seats: Range<usize>) -> usize {
    let copy = network.add_process(0);
    let liars: Vec<_> = lying_seats.map(|seat| network.add_process(seat)).collect();
    network.set_links(copy, liars, true);
    network.run_for(4000);
    copy
}

#[test]
fn majority_of_sessions_with_14_lying_seats_does_not_let_two_copies_sign() {
    let mut network = Network::start_seats(45, Arc::default());
    let copy = add_copy(&mut network, 31..45);
    // Process 0 keeps sessions with 28 of the 44 other seats.
    network.set_links(0, 1..17, false);
    network.set_links(copy, 1..17, true);
    network.assert_exclusion(8000, copy);
    assert!(network.can_sign(0), "it renews its leases through relays");
    network.filter_grant_message = Box::new(|sender, _| sender != 0);
    network.assert_exclusion(4000, copy);
    assert!(network.can_sign(copy));
}

#[test]
fn seat_leases_to_a_copy_only_after_its_grant_has_expired_even_if_it_restarts() {
    for (is_restarted, has_signer_file) in [(false, true), (true, true), (true, false)] {
        let mut network = start_with_one_relay();
        let copy = add_copy(&mut network, 1..2);
        if is_restarted {
            network.restart_process(2, has_signer_file.then(|| network.read_signer_file(2)));
            network.run_for(100);
            network.restart_process(2, has_signer_file.then(|| network.read_signer_file(2)));
        }
        network.set_links(copy, [2], true);
        network.filter_grant_message =
            Box::new(|sender, message| sender != 0 || !matches!(message, GrantMessage::Request { .. }));
        network.assert_exclusion(if has_signer_file { 4000 } else { 13_000 }, copy);
        assert!(network.can_sign(copy));
    }
}

#[test]
fn copy_gets_no_grant_while_another_process_can_count_a_session() {
    for is_restarted in [false, true] {
        let mut network = Network::start_seats(4, Arc::default());
        network.set_links(3, 0..3, false);
        let copy = add_copy(&mut network, 1..2);
        network.set_links(copy + 1, [2], true);
        network.assert_exclusion(4000, copy);
        network.set_session(2, 0, false);
        if is_restarted {
            network.restart_process(2, Some(network.read_signer_file(2)));
        }
        network.assert_exclusion(2950, copy);
        network.set_links(0, [1, 2], false);
        network.assert_exclusion(2000, copy);
        assert!(network.can_sign(copy));
    }
}

#[test]
fn two_copies_never_both_sign_under_random_link_failures_and_restarts() {
    for (seat_count, honest_count, event_count) in [(6, 4, 1500), (7, 6, 1000), (45, 31, 60)] {
        let mut network = Network::start_seats(seat_count, Arc::default());
        let copy = add_copy(&mut network, honest_count..seat_count);
        let (mut signing_counts, mut grant_count) = ([0; 2], 0);
        for event_index in 0..event_count {
            let draw_below = |name: &str, limit: usize| compute_digest((event_index, name)) as usize % limit;
            let (first_seat, action) = (draw_below("first", honest_count), draw_below("action", 8));
            for offset in 0..=draw_below("count", honest_count - 1) {
                let seat = 1 + (first_seat + offset) % (honest_count - 1);
                match action {
                    // The copies have one network key, so a seat has a session with at most one of them.
                    0..=3 => {
                        network.set_links(seat, [0, copy], false);
                        network.set_links(seat, [0, copy].get(action).copied(), true);
                    }
                    4..=6 => {
                        network.set_links(seat, honest_count..seat_count, action != 4);
                        network.set_links(seat, [copy + 1], action != 5);
                    }
                    _ => network.restart_process(seat, Some(network.read_signer_file(seat))),
                }
            }
            network.assert_exclusion([50, 400, 1500, 5000][draw_below("duration", 4)], copy);
            signing_counts = [0, 1].map(|side| signing_counts[side] + usize::from(network.can_sign(side * copy)));
            grant_count += network.grant_messages.drain(..).filter(|it| matches!(it, GrantMessage::Grant(..))).count();
        }
        assert!(!signing_counts.contains(&0) && grant_count > 0, "{seat_count}: {signing_counts:?}, {grant_count}");
    }
}

#[test]
fn replayed_grants_neither_delay_nor_end_a_suspension() {
    let mut network = start_with_one_relay();
    let mut grants = network.grant_messages.clone();
    grants.retain(|message| matches!(message, GrantMessage::ForwardedGrant(..)));
    network.set_links(1, [2], false);
    for elapsed_ms in (500..6000).step_by(500) {
        grants.iter().for_each(|grant| network.deliver_message(1, 0, SignerMessage::Grant(Box::new(grant.clone()))));
        network.run_for(500);
        assert!(elapsed_ms < 3000 || !network.can_sign(0), "after {elapsed_ms} ms");
    }
}

#[test]
fn session_counts_only_once_the_seat_has_granted_a_lease_in_it() {
    for (delay_ms, can_sign) in [(1000, false), (10_000, false), (12_500, true)] {
        let mut network = Network::start_seats(4, Arc::default());
        network.restart_process(1, None);
        network.run_for(delay_ms);
        network.set_links(3, 0..3, false);
        network.assert_during(1000, |network| network.can_sign(0) == can_sign);
    }
}

#[test]
fn replayed_requests_of_a_stopped_process_do_not_block_its_successor() {
    let mut network = start_with_one_relay();
    let is_request = |message: &GrantMessage| matches!(message, GrantMessage::ForwardedRequest(request, _) if request.vote_key == get_vote_key(0));
    let request = network.grant_messages.drain(..).find(is_request).unwrap();
    for outage_ms in [5000, 70_000] {
        network.set_links(0, [1], false);
        network.restart_process(0, Some(network.read_signer_file(0)));
        network.run_for(outage_ms);
        network.deliver_message(1, 2, SignerMessage::Grant(Box::new(request.clone())));
        network.set_links(0, [1], true);
        network.run_for(1100);
        assert!(network.can_sign(0), "after {outage_ms} ms");
    }
}

#[test]
fn relay_that_forges_signatures_causes_few_verifications_and_hides_no_other_relay() {
    for is_request_forged in [false, true] {
        let scheme = Arc::new(HashScheme::default());
        let mut network = Network::start_seats(5, scheme.clone());
        network.filter_grant_message = Box::new(move |sender, message| {
            match (sender, is_request_forged, message) {
                (1, true, GrantMessage::ForwardedRequest(_, signature))
                | (1, false, GrantMessage::ForwardedGrant(_, signature)) => *signature = BlsSignature::ZERO,
                _ => {}
            }
            true
        });
        network.set_region_links(3..5, 0..3, false);
        network.set_links(3, [4], false);
        network.set_links(0, [2], false);
        network.assert_during(2000, |network| !network.can_sign(0));
        let is_granted = |message: &GrantMessage| matches!(message, GrantMessage::Grant(grant, _) if grant.grantor == get_vote_key(2));
        assert_eq!(network.grant_messages.iter().any(is_granted), !is_request_forged);
        let verification_count = scheme.verification_count.load(Ordering::Relaxed);
        for (message, recipient) in network.grant_messages.clone().iter().flat_map(|it| [(it, 0), (it, 2)]) {
            network.deliver_message(1, recipient, SignerMessage::Grant(Box::new(message.clone())));
        }
        assert_eq!(scheme.verification_count.load(Ordering::Relaxed), verification_count);
        network.set_links(3, [0, 2], true);
        network.run_for(1100);
        assert!(network.can_sign(0));
    }
}

#[test]
fn grant_that_names_another_grantor_excludes_no_honest_relay() {
    let mut network = Network::start_seats(4, Arc::default());
    network.filter_grant_message = Box::new(|sender, message| {
        if let (2, GrantMessage::Grant(grant, _)) = (sender, message) {
            grant.grantor = get_vote_key(3);
        }
        true
    });
    network.set_links(0, [2, 3], false);
    network.run_for(1100);
    network.assert_during(20_000, |network| network.can_sign(0));
}
