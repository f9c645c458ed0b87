//! When a starting validator may continue from its last final block.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;

/// Restarts seat 0 at `start_ms` after genesis with three final blocks. The seats from `seat_count` on are down.
fn restart_seats(seat_count: usize, start_ms: u64) -> TestNode {
    restart_with_evidence(seat_count, start_ms, RestartEvidence::default())
}

fn restart_with_evidence(seat_count: usize, start_ms: u64, evidence: RestartEvidence) -> TestNode {
    let chain = build_chain(4);
    let tip = build_tip(&chain, 3, build_proof(&chain, 3), LagState::NEW_CHAIN);
    let disk = RestoredState { tip, ..TestNode::build_disk(LagState::NEW_CHAIN) };
    let mut node = TestNode::load_with_evidence(Some(0), disk, GENESIS_TIME_MS + start_ms, evidence);
    (seat_count..SEAT_COUNT).for_each(|seat| node.submit_input(Input::PeerDisconnected(get_peer(seat))));
    node.edit_status = Box::new(|_, status| status.is_signing = false);
    node
}

fn starts_signing(node: &mut TestNode) -> bool {
    node.wait_until(node.get_now_ms() + 10_000);
    let status = node.get_status();
    assert_eq!(status.needs_confirmation, status.signing == SigningStatus::Starting);
    status.signing == SigningStatus::Active
}

#[test]
fn bare_quorum_resumes_after_a_short_outage_but_not_from_a_block_that_is_an_hour_old() {
    assert!(starts_signing(&mut restart_seats(5, 14 * MINUTE_MS)));
    assert!(!starts_signing(&mut restart_seats(5, HOUR_MS)));
    assert!(!starts_signing(&mut restart_seats(6, HOUR_MS)));
    assert!(starts_signing(&mut restart_seats(7, HOUR_MS)));
}

#[test]
fn signing_third_of_the_stake_replaces_the_missing_seats() {
    for (signing_count, expected) in [(2, false), (3, true)] {
        let mut node = restart_seats(5, HOUR_MS);
        node.edit_status = Box::new(move |seat, status| status.is_signing = seat <= signing_count);
        assert_eq!(starts_signing(&mut node), expected);
    }
}

#[test]
fn seat_with_another_clock_or_a_higher_block_prevents_a_start_from_an_old_block() {
    let edits: [fn(&mut PeerStatus); 2] = [|it| it.clock_ms -= HOUR_MS, |it| it.progress.finalized_height.0 += 1];
    for edit_status in edits {
        let mut node = restart_seats(7, HOUR_MS);
        node.edit_status = Box::new(move |seat, status| {
            status.is_signing = seat == 6;
            if seat == 6 {
                edit_status(status);
            }
        });
        assert!(!starts_signing(&mut node));
    }
}

#[test]
fn copied_signer_directory_needs_signing_seats_and_a_confirmation_counts_only_for_an_original_and_an_hour() {
    for (seat_count, start_ms, is_copy, confirmation_ms, expected) in [
        (6, MINUTE_MS, true, None, false),
        (7, MINUTE_MS, true, None, false),
        (5, MINUTE_MS, false, None, true),
        (5, MINUTE_MS, true, Some(MINUTE_MS), false),
        (5, HOUR_MS, false, Some(MINUTE_MS), true),
        (5, HOUR_MS, false, Some(0), false),
        (5, 2 * HOUR_MS, false, Some(MINUTE_MS), false),
        (5, HOUR_MS, false, Some(8 * HOUR_MS), false),
    ] {
        let confirmation_time_ms = confirmation_ms.map(|time_ms| GENESIS_TIME_MS + time_ms);
        let evidence = RestartEvidence { is_copy, confirmation_time_ms };
        let mut node = restart_with_evidence(seat_count, start_ms, evidence);
        assert_eq!(starts_signing(&mut node), expected, "{seat_count} seats, {evidence:?}");
    }
}

#[test]
fn confirmation_does_not_expire_while_the_process_waits_for_a_quorum() {
    let start_ms = 2 * HOUR_MS - 20_000;
    let evidence = RestartEvidence { is_copy: false, confirmation_time_ms: Some(GENESIS_TIME_MS + HOUR_MS) };
    let mut node = restart_with_evidence(4, start_ms, evidence);
    node.wait_until(start_ms + 30_000);
    assert_eq!(node.get_status().signing, SigningStatus::Starting);
    let vote_key = Some(SET.get_seats()[4].vote_key);
    node.submit_input(Input::PeerConnected { peer: get_peer(4), vote_key });
    assert!(starts_signing(&mut node));
}

/// A block-level snapshot keeps the identity of every file, so its inputs equal those of a crash at that time.
#[test]
#[should_panic(expected = "known issue: a quorum continues from recent volume snapshots")]
fn known_issue_recent_volume_snapshots_fork_the_chain() {
    let has_started = starts_signing(&mut restart_seats(5, 10 * MINUTE_MS));
    assert!(!has_started, "known issue: a quorum continues from recent volume snapshots");
}

#[test]
fn seat_that_has_lost_its_signer_file_or_its_log_confirms_no_old_block() {
    let edits: [fn(&mut PeerStatus); 2] =
        [|it| it.stored_round = None, |it| it.stored_round = Some(it.progress.round.next())];
    for edit_status in edits {
        let mut node = restart_seats(7, HOUR_MS);
        node.edit_status = Box::new(move |seat, status| {
            status.is_signing = false;
            if seat == 6 {
                edit_status(status);
            }
        });
        assert!(!starts_signing(&mut node));
    }
}

#[test]
fn status_has_a_stored_round_only_with_an_intact_signer_file() {
    let disk = TestNode::build_disk(LagState::NEW_CHAIN);
    assert!(TestNode::load(Some(0), disk.clone(), GENESIS_TIME_MS).get_last_status().stored_round.is_some());
    let mut node = TestNode::start(Some(0), RestoredState { signer_state: None, ..disk }, 0);
    node.follow_chain(&build_chain(3));
    node.wait_until(node.get_now_ms() + 500);
    assert_eq!(node.get_last_status().stored_round, None);
}

#[test]
fn old_genesis_block_needs_every_seat_or_a_confirmation() {
    for (seat_count, start_ms, is_confirmed, expected) in [
        (5, 14 * MINUTE_MS, false, true),
        (6, HOUR_MS, false, false),
        (7, HOUR_MS, false, true),
        (5, HOUR_MS, true, true),
    ] {
        let (disk, time_ms) = (TestNode::build_disk(LagState::NEW_CHAIN), GENESIS_TIME_MS + start_ms);
        let evidence = RestartEvidence { is_copy: false, confirmation_time_ms: is_confirmed.then_some(time_ms) };
        let mut node = TestNode::load_with_evidence(Some(0), disk, time_ms, evidence);
        (seat_count..SEAT_COUNT).for_each(|seat| node.submit_input(Input::PeerDisconnected(get_peer(seat))));
        node.edit_status = Box::new(|_, status| status.is_signing = false);
        assert_eq!(starts_signing(&mut node), expected, "{seat_count} seats after {start_ms} ms");
    }
}

const COPY_EVIDENCE: RestartEvidence = RestartEvidence { is_copy: true, confirmation_time_ms: None };

/// The proof of the synced blocks lacks the key's signature, and restarted peers hold none of its statements.
#[test]
fn copy_that_is_older_than_the_final_blocks_does_not_start_with_restarted_seats() {
    let (mut node, chain) = (restart_with_evidence(7, MINUTE_MS, COPY_EVIDENCE), build_chain(8));
    node.submit_input(Input::Synced(Box::new(build_tip(&chain, 7, build_proof(&chain, 7), LagState::NEW_CHAIN))));
    let has_started = starts_signing(&mut node);
    assert!(!node.has_signed(Statement::Vote(chain[7].to_vote())), "the key votes from below the final block");
    assert!(!has_started);
    node.edit_status = Box::new(|_, _| ());
    assert!(starts_signing(&mut node));
}

fn build_single_seat_disk() -> RestoredState {
    let mut disk = TestNode::build_disk(LagState::NEW_CHAIN);
    disk.tip.child_validator_set = ValidatorSet::new(SET.get_seats()[..1].to_vec()).unwrap().into();
    disk
}

#[test]
fn fenced_founder_is_not_on_the_current_chain_although_it_is_caught_up_with_its_own_set() {
    let disk = RestoredState { signer_state: None, ..build_single_seat_disk() };
    let mut node = TestNode::load(Some(0), disk, GENESIS_TIME_MS + MINUTE_MS);
    node.edit_status = Box::new(|_, status| status.progress.finalized_height = Height(20));
    node.wait_until(2 * MINUTE_MS);
    assert!(node.get_status().is_caught_up && !node.get_status().has_joined_chain());
    assert!(TestNode::new(0).get_status().has_joined_chain());
}
