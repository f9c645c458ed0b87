use tilbury_types::ChainParameters;
use tilbury_types::Statement::{Lock, RoundAck, RoundProposal};

use super::network::{Network, to_peer};
use super::*;
use crate::signer::SigningStatus::{Active, DuplicateKey, Fenced, Starting};
use crate::signer::*;
use crate::{BlsScheme, Version1SignerState};

/// The process that is a duplicate of process 0.
const DUPLICATE: usize = 4;

impl Network {
    /// Connects four seats. Process 0 has loaded `state`.
    fn new(state: Option<SignerState>) -> Self {
        let mut network = Self::connect_seats(4, std::sync::Arc::new(BlsScheme));
        network.restart_process(0, state);
        network.add_process(0);
        network
    }

    /// Returns the statuses of process 0 and its duplicate.
    fn get_statuses(&self) -> [SigningStatus; 2] {
        [0, DUPLICATE].map(|index| self.signers[index].get_status())
    }
}

#[test]
fn waits_for_a_new_final_block_and_then_raises_the_round_watermark() {
    let mut network = Network::new(Some(SignerState::default()));
    network.set_links(0, 1..4, false);
    network.run_for(3200);
    network.restart_process(0, Some(SignerState::default()));
    network.set_links(0, 1..4, true);
    network.run_for(1000);
    let proposal = RoundProposal(build_subject(0, 10, 1));
    let list_answers = |network: &Network| [1, 2, 3].map(|index| network.signers[0].has_answer(&to_peer(index)));
    assert_eq!(list_answers(&network), [false; 3], "no answer counts before a new final block");
    network.finalized_height = Height(6);
    network.run_for(50);
    assert_eq!(list_answers(&network), [true; 3]);
    network.run_for(1900);
    assert_eq!(network.signers[0].get_status(), Starting, "it cannot confirm a suspended seat yet");
    assert_eq!(network.signers[0].authorize(&proposal), Err(SignerError::Inactive));
    assert_eq!(network.signers[0].get_state(), SignerState::default());
    // Without the final block, its first requests would leave only now.
    network.run_for(50);
    let signer = &mut network.signers[0];
    assert_eq!(signer.sign(&build_vote(0, 7, 1, 1)), None);
    assert_eq!(signer.authorize(&proposal), Ok(()));
    assert_eq!(signer.sign(&proposal), Some(sign_statement(0, proposal).signature));
}

#[test]
fn wait_ends_without_a_final_block_but_not_without_a_quorum() {
    let mut network = Network::new(Some(SignerState::default()));
    network.set_links(0, [2, 3], false);
    network.filter_grant_message = Box::new(|_, _| false);
    network.run_for(5000);
    assert_eq!([0, 1].map(|index| network.signers[index].get_status()), [Starting, Active]);
    network.set_links(0, [2], true);
    network.run_for(400);
    assert_eq!(network.signers[0].get_status(), Active);
}

#[test]
fn authorizes_each_statement_once() {
    let mut network = Network::new(Some(SignerState::default()));
    network.run_for(3200);
    let acks = [1, 2].map(|branch| RoundAck(build_subject(0, 10, branch)));
    let statements = [build_commit(0, 6, 1), acks[0], build_vote(0, 6, 1, 1), acks[1]];
    assert_eq!(statements.map(|it| network.signers[0].authorize(&it)), [Ok(()); 4]);
    assert_eq!(statements.map(|it| network.signers[0].authorize(&it)), [Err(SignerError::Repeated); 4]);
}

#[test]
fn restored_rounds_are_the_loaded_round_and_that_of_the_watermark() {
    let network = Network::new(Some(SignerState { round_watermark: Some(build_round(0, 8)), ..Default::default() }));
    let is_restored =
        |index: usize| [8, 10, 11].map(|round| network.signers[index].is_restored_round(Term(0), Round(round)));
    assert_eq!((is_restored(0), is_restored(1)), ([true, true, false], [false; 3]));
}

#[test]
fn statement_that_one_peer_shows_fences_until_the_term_after_the_nonce() {
    for statement in [build_vote(0, 6, 1, 1), Lock(build_subject(0, 9, 1))] {
        let mut network = Network::new(Some(SignerState::default()));
        network.witnesses[3].observe_signature(get_vote_key(0), &sign_statement(0, statement));
        network.run_for(3500);
        assert_eq!(network.signers[0].get_status(), Fenced);
        network.run_for(1500);
        let signer = &mut network.signers[0];
        assert_eq!((signer.get_status(), signer.get_fence_end_term()), (Fenced, None));
        signer.observe_final_operation(&network.operations[0], Height(7));
        assert_eq!((signer.get_status(), signer.get_fence_end_term()), (Fenced, Some(Term(1))));
        signer.enter_round(Term(1), Round(230));
        assert_eq!((signer.is_signing(Term(0)), signer.get_status()), (false, Fenced));
        assert_eq!(signer.authorize(&RoundProposal(build_subject(1, 230, 1))), Ok(()));
        network.finalized_height = ChainParameters::new(0, 4).get_root_height(Term(1));
        network.run_for(50);
        assert_eq!(network.signers[0].get_status(), Active);
    }
}

#[test]
fn forged_statement_fences_nobody() {
    let mut network = Network::new(Some(SignerState::default()));
    network.witnesses[3].observe_signature(get_vote_key(0), &sign_statement(3, build_vote(0, 6, 1, 1)));
    network.run_for(3500);
    assert_eq!(network.signers[0].get_status(), Active);
}

#[test]
fn missing_file_fences_and_a_sync_replaces_the_nonce() {
    let mut network = Network::new(None);
    network.run_for(15_200);
    network.signers[0].observe_sync();
    network.run_for(50);
    let [first, repeated, replacement] = &network.operations[..] else { panic!("{:?}", network.operations) };
    assert!(first == repeated && first != replacement && first.verify(&CHAIN_ID).is_ok());
    network.signers[0].observe_final_operation(first, Height(7));
    assert_eq!(network.signers[0].get_state().fence, Some(Fence::AwaitingNonce));
}

#[test]
fn recovery_waits_for_a_quorum_and_keeps_the_shown_statements() {
    let mut network = Network::new(None);
    let vote = build_vote(0, 7, 1, 1);
    network.witnesses[3].observe_signature(get_vote_key(0), &sign_statement(0, vote));
    network.signers[0].request_recovery(5_000_000);
    network.set_links(0, [2, 3], false);
    network.filter_grant_message = Box::new(|_, _| false);
    network.run_for(6000);
    assert_eq!(network.signers[0].get_status(), Fenced);
    network.set_links(0, [3], true);
    network.run_for(400);
    let signer = &mut network.signers[0];
    assert_eq!((signer.get_status(), signer.get_state().recovered_height), (Active, Height(6)));
    assert_eq!(signer.get_state().vote_watermark, VoteWatermark::from_statement(&vote));
    assert_eq!(signer.authorize(&RoundProposal(build_subject(0, 10, 1))), Err(SignerError::RestoredRound));
}

#[test]
fn own_statement_after_the_wait_cancels_authorized_signatures() {
    let mut network = Network::new(Some(SignerState::default()));
    network.run_for(3200);
    let (signer, vote) = (&mut network.signers[0], build_vote(0, 6, 1, 1));
    signer.authorize(&vote).unwrap();
    signer.observe_own(&vote);
    assert!(signer.sign(&vote).is_some());
    signer.observe_own(&build_vote(0, 6, 1, 2));
    assert_eq!((signer.get_status(), signer.sign(&vote)), (Fenced, None));
}

#[test]
fn exactly_one_of_two_processes_that_start_together_signs() {
    for (peers, start_ms) in [1..4, 0..4].into_iter().flat_map(|peers| (1..6).map(move |it| (peers.clone(), 50 * it))) {
        let mut network = Network::new(Some(SignerState::default()));
        network.run_for(start_ms);
        network.restart_process(DUPLICATE, Some(SignerState::default()));
        network.set_links(DUPLICATE, peers, true);
        network.assert_during(10_000, |network| network.get_statuses() != [Active; 2]);
        let statuses = network.get_statuses();
        assert!(matches!(statuses, [Active, DuplicateKey] | [DuplicateKey, Active]), "{statuses:?}");
        network.assert_during(10_000, |network| network.get_statuses() == statuses);
        network.set_links(DUPLICATE, 0..4, false);
        network.run_for(7000);
        assert!(network.can_sign(0));
    }
}

#[test]
fn exported_signer_never_blocks_its_successor() {
    for start_ms in (0..8000).step_by(1000) {
        let mut network = Network::new(Some(SignerState::default()));
        network.run_for(start_ms);
        network.restart_process(0, Some(SignerState { fence: Some(Fence::Exported), ..SignerState::default() }));
        network.run_for(start_ms);
        network.restart_process(DUPLICATE, Some(SignerState::default()));
        network.set_links(DUPLICATE, 0..4, true);
        network.run_for(10_000);
        assert!(network.can_sign(DUPLICATE), "after {start_ms} ms");
    }
}

#[test]
fn paused_process_resumes_beside_a_copy_that_waits() {
    for start_ms in (3200..3500).step_by(50) {
        let mut network = Network::new(Some(SignerState::default()));
        network.run_for(start_ms);
        network.restart_process(DUPLICATE, Some(SignerState::default()));
        network.set_links(DUPLICATE, 0..4, true);
        network.run_for(5000);
        network.paused_process = Some(0);
        network.assert_during(8000, |network| !network.can_sign(DUPLICATE));
        network.paused_process = None;
        network.run_for(500);
        network.assert_during(5000, |network| network.can_sign(0) && !network.can_sign(DUPLICATE));
    }
}

#[test]
fn later_process_does_not_stop_the_one_that_signs() {
    for peers in [1..4, 0..1] {
        let mut network = Network::new(Some(SignerState::default()));
        network.run_for(3200);
        network.set_links(DUPLICATE, peers, true);
        network.run_for(5000);
        assert_eq!(network.get_statuses(), [Active, DuplicateKey]);
    }
}

#[test]
fn signing_processes_that_meet_after_a_partition_stop() {
    let mut network = Network::new(Some(SignerState::default()));
    network.run_for(3200);
    network.set_links(0, 1..4, false);
    network.set_links(DUPLICATE, 1..4, true);
    network.assert_during(3250, |network| !network.can_sign(0));
    assert_eq!(network.get_statuses(), [Active; 2]);
    // The seats must know that the copy signs, or they would notify it as a process that waits.
    network.run_for(950);
    assert_eq!(network.get_statuses(), [Active; 2]);
    network.set_links(0, 1..4, true);
    network.run_for(100);
    assert_eq!(network.get_statuses(), [DuplicateKey; 2]);
    network.assert_during(10_000, |network| !network.can_sign(0) || !network.can_sign(DUPLICATE));
    assert!(network.can_sign(0) || network.can_sign(DUPLICATE));
}

#[test]
fn less_than_a_third_of_the_stake_cannot_stop_a_signer() {
    let mut network = Network::new(Some(SignerState::default()));
    network.run_for(3200);
    for (sender, expected) in [(1, Active), (2, DuplicateKey)] {
        network.deliver_message(sender, 0, SignerMessage::DuplicateNotice);
        network.run_for(50);
        assert_eq!(network.signers[0].get_status(), expected);
    }
}

#[test]
fn signer_without_a_connected_quorum_signs_nothing_until_a_quorum_has_answered_again() {
    for has_copy_signed in [false, true] {
        let mut network = Network::new(Some(SignerState::default()));
        network.run_for(3200);
        network.set_links(0, [2, 3], false);
        network.run_for(50);
        let proposal = RoundProposal(build_subject(0, 11, 1));
        network.signers[0].enter_round(Term(0), Round(11));
        assert_eq!(network.signers[0].authorize(&proposal), Err(SignerError::Inactive));
        if has_copy_signed {
            let rival = sign_statement(0, RoundProposal(build_subject(0, 11, 2)));
            network.witnesses[2].observe_signature(get_vote_key(0), &rival);
        }
        network.set_links(0, [2], true);
        network.run_for(100);
        assert_eq!(network.signers[0].get_status(), if has_copy_signed { Fenced } else { Active });
        assert_eq!(network.signers[0].authorize(&proposal).is_err(), has_copy_signed);
    }
}

#[test]
fn duplicate_does_not_collect_confirmations_from_successive_reconnections() {
    let mut network = Network::new(Some(SignerState::default()));
    network.run_for(3200);
    for seat in 1..4 {
        network.set_links(0, [seat], false);
        network.set_links(DUPLICATE, [seat], true);
        network.run_for(500);
        assert!(!network.signers[DUPLICATE].can_sign(Term(0)), "seat {seat}");
        network.set_links(0, [seat], true);
        network.run_for(500);
    }
    assert_eq!(network.get_statuses(), [Active, DuplicateKey]);
}

/// Process 0 signs with seats 1 and 2. Its copy with the same network key has the session of seat 3.
fn start_with_waiting_copy() -> Network {
    let mut network = Network::new(Some(SignerState::default()));
    network.set_links(0, [3], false);
    network.set_links(DUPLICATE, [3], true);
    network.run_for(4000);
    assert_eq!(network.get_statuses(), [Active, Starting]);
    network
}

/// Gives the copy the session of seat 2. Process 0 has no relay, and sees that session end only after `remaining_ms`.
fn assert_takeover_waits(mut network: Network, remaining_ms: u64) {
    let list_signing = |network: &Network| [0, DUPLICATE].map(|index| network.signers[index].can_sign(Term(1)));
    network.filter_grant_message = Box::new(|sender, _| sender != 0);
    network.set_session(2, 0, false);
    network.set_links(DUPLICATE, [2], true);
    // Its lease was renewed within the last 800 ms.
    network.assert_during(2100, |network| list_signing(network) == [true, false]);
    network.assert_during(remaining_ms - 2100, |network| list_signing(network) != [true; 2]);
    network.set_session(0, 2, false);
    network.assert_during(2000, |network| list_signing(network) != [true; 2]);
    assert_eq!(list_signing(&network), [false, true]);
}

#[test]
fn exclusion_holds_however_long_a_process_counts_a_closed_session() {
    assert_takeover_waits(start_with_waiting_copy(), 20_000);
}

#[test]
fn seat_leases_to_a_copy_only_once_the_lease_of_a_silent_session_has_expired() {
    let mut network = start_with_waiting_copy();
    network.silent_links.insert((0, 2));
    network.run_for(800);
    assert_takeover_waits(network, 2200);
}

#[test]
fn copy_that_has_seen_another_process_sign_waits_until_its_leases_have_expired() {
    let mut network = start_with_waiting_copy();
    network.signers[DUPLICATE].observe_own(&build_vote(0, 6, 1, 1));
    network.run_for(750);
    network.signers[DUPLICATE].observe_final_operation(&network.operations[0], Height(7));
    assert_takeover_waits(network, 3750);
}

/// To the seat, this is a restart. The copy has seen no signature of process 0, as on a halted chain.
#[test]
fn copy_with_current_watermarks_waits_after_a_one_sided_reset() {
    assert_takeover_waits(start_with_waiting_copy(), 3150);
}

#[test]
fn copy_with_current_watermarks_waits_after_an_unnoticed_restart_of_a_seat() {
    let mut network = start_with_waiting_copy();
    network.set_session(2, 0, false);
    network.restart_process(2, Some(network.read_signer_file(2)));
    assert_takeover_waits(network, 2950);
}

#[test]
fn process_that_was_paused_signs_nothing_on_its_old_sessions() {
    let mut network = start_with_waiting_copy();
    network.paused_process = Some(0);
    network.set_session(2, 0, false);
    network.set_links(DUPLICATE, [2], true);
    network.run_for(4000);
    network.paused_process = None;
    network.run_for(50);
    assert_eq!([0, DUPLICATE].map(|index| network.signers[index].can_sign(Term(0))), [false, true]);
}

#[test]
fn fence_that_the_watermarks_have_passed_is_not_reported_during_a_sync() {
    for (vote_term, round_term, expected) in [(2, 3, Fenced), (3, 3, Starting), (2, 4, Starting)] {
        let mut network = Network::new(Some(SignerState {
            fence: Some(Fence::UntilTerm(Term(3))),
            vote_watermark: VoteWatermark::from_statement(&build_vote(vote_term, 500, 1, 1)),
            round_watermark: Some(build_round(round_term, 900)),
            ..SignerState::default()
        }));
        network.run_for(500);
        assert_eq!(network.signers[0].get_status(), expected);
    }
}

#[test]
fn peer_that_connects_after_the_wait_still_shows_an_old_signer_file() {
    let mut network = Network::new(Some(SignerState::default()));
    network.witnesses[3].observe_signature(get_vote_key(0), &sign_statement(0, build_vote(7, 1500, 1, 1)));
    network.set_links(0, [3], false);
    network.run_for(3200);
    assert_eq!(network.signers[0].get_status(), Active);
    network.set_links(0, [3], true);
    network.run_for(100);
    assert_eq!(network.signers[0].get_status(), Fenced);
}

#[test]
fn version_1_state_of_a_long_stall_is_upgraded_once_its_term_has_ended() {
    let parameters = ChainParameters::new(0, 4);
    let watermark = (Term(0), Height(5), Height(5000), tilbury_types::Hash::ZERO);
    let bytes = tilbury_types::encode(&(Some(watermark), tilbury_types::Slot(5000), None::<Fence>));
    let state: Version1SignerState = tilbury_types::decode(&bytes).unwrap();
    let last_height = parameters.get_last_height(Term(0));
    assert!(state.upgrade_at_height(&parameters, Height(last_height.0 - 1)).is_err());
    let mut rule = SignerRule::new(state.upgrade_at_height(&parameters, last_height).unwrap());
    assert!(rule.authorize(&build_vote(0, last_height.0, 1, 1)).is_err());
    assert_eq!(rule.authorize(&build_vote(1, last_height.0 + 1, 1, 1)), Ok(()));
}
