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
fn copied_signer_directory_needs_every_seat_and_a_confirmation_counts_only_if_it_is_later() {
    for (seat_count, start_ms, copy_ms, confirmation_ms, expected) in [
        (6, MINUTE_MS, Some(MINUTE_MS), None, false),
        (7, MINUTE_MS, Some(MINUTE_MS), None, true),
        (5, MINUTE_MS, Some(0), None, true),
        (5, MINUTE_MS, Some(MINUTE_MS), Some(MINUTE_MS - 1), false),
        (5, MINUTE_MS, Some(MINUTE_MS), Some(MINUTE_MS), true),
        (5, HOUR_MS, None, Some(MINUTE_MS), true),
        (5, HOUR_MS, None, Some(0), false),
        (5, 2 * HOUR_MS, None, Some(MINUTE_MS), false),
    ] {
        let [copy_time_ms, confirmation_time_ms] =
            [copy_ms, confirmation_ms].map(|time_ms| Some(GENESIS_TIME_MS + time_ms?));
        let evidence = RestartEvidence { copy_time_ms, confirmation_time_ms };
        let mut node = restart_with_evidence(seat_count, start_ms, evidence);
        assert_eq!(starts_signing(&mut node), expected, "{seat_count} seats, {evidence:?}");
    }
}

/// A block-level snapshot keeps the identity of every file, so its inputs equal those of a crash at that time.
#[test]
#[should_panic(expected = "known issue: a quorum continues from recent volume snapshots")]
fn known_issue_recent_volume_snapshots_fork_the_chain() {
    let has_started = starts_signing(&mut restart_seats(5, 10 * MINUTE_MS));
    assert!(!has_started, "known issue: a quorum continues from recent volume snapshots");
}

/// A status does not show that its sender has lost its disk, and so cannot know of a later block.
#[test]
#[should_panic(expected = "known issue: an empty seat confirms an old state")]
fn known_issue_empty_seat_confirms_a_restored_quorum() {
    let mut node = restart_seats(7, HOUR_MS);
    node.edit_status = Box::new(|seat, status| {
        status.is_signing = false;
        if seat == 6 {
            (status.stored_round, status.progress.finalized_height) = (None, Height(0));
        }
    });
    assert!(!starts_signing(&mut node), "known issue: an empty seat confirms an old state");
}

/// A restored image of height 0, and clocks that are ahead at the launch, look like a late launch.
#[test]
#[should_panic(expected = "known issue: a quorum continues from an old genesis block")]
fn known_issue_genesis_block_needs_no_confirmation() {
    let disk = TestNode::build_disk(LagState::NEW_CHAIN);
    let mut node = TestNode::load_with_evidence(Some(0), disk, GENESIS_TIME_MS + HOUR_MS, RestartEvidence::default());
    node.submit_input(Input::PeerDisconnected(get_peer(6)));
    node.edit_status = Box::new(|_, status| status.is_signing = false);
    assert!(!starts_signing(&mut node), "known issue: a quorum continues from an old genesis block");
}
