//! `signer recover`, and the data from which a chain continues after lost disks.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::catching_up::{START_MS, prove_height, run_with_lying_peers};
use crate::chain::*;
use crate::node::*;

const END_MS: u64 = START_MS + 7000;

fn start_recovery_from(disk: RestoredState, final_block: Option<BlockId>) -> TestNode {
    let mut node = TestNode::load(Some(0), disk, GENESIS_TIME_MS + START_MS);
    node.engine.request_recovery(RecoveryRequest { connection_time_us: 0, final_block });
    node
}

fn build_empty_disk() -> RestoredState {
    RestoredState { signer_state: None, ..TestNode::build_disk(LagState::NEW_CHAIN) }
}

/// Starts from an empty disk. With `has_final_block`, the operator has named the genesis block.
fn start_recovery(has_final_block: bool) -> TestNode {
    start_recovery_from(build_empty_disk(), has_final_block.then(|| TestBlock::from_genesis().get_id()))
}

/// Returns the silent seats of a completed recovery, and checks that only such a recovery ends the fence.
fn finish_recovery(mut node: TestNode) -> Result<Vec<SeatIndex>, RecoveryObstacle> {
    node.wait_until(END_MS);
    let outcome = node.engine.get_recovery_outcome().unwrap().clone();
    assert_eq!(node.disk.signer_state.unwrap().fence.is_none(), outcome.is_ok());
    outcome.map(|recovery| recovery.silent_seats)
}

#[test]
fn silent_seat_or_connected_node_prevents_a_recovery_without_the_final_block() {
    assert_eq!(finish_recovery(start_recovery(false)), Ok(vec![]));
    let (seats, peer) = (vec![SeatIndex(6)], NetworkKey([99; 32]));
    let recover_after = |input: &Input, has_final_block| {
        let mut node = start_recovery(has_final_block);
        node.submit_input(input.clone());
        finish_recovery(node)
    };
    let disconnection = Input::PeerDisconnected(get_peer(6));
    assert_eq!(recover_after(&disconnection, true), Ok(seats.clone()));
    assert_eq!(recover_after(&disconnection, false), Err(RecoveryObstacle::SilentNodes { seats, peers: vec![] }));
    let loading_peer = Input::PeerConnected { peer, vote_key: None };
    assert_eq!(recover_after(&loading_peer, true), Ok(vec![]));
    assert_eq!(
        recover_after(&loading_peer, false),
        Err(RecoveryObstacle::SilentNodes { seats: vec![], peers: vec![peer] })
    );
}

#[test]
fn only_seat_of_its_own_set_is_not_recovered_without_a_peer() {
    let mut disk = build_empty_disk();
    disk.tip.child_validator_set = ValidatorSet::new(SET.get_seats()[..1].to_vec()).unwrap().into();
    assert_eq!(finish_recovery(start_recovery_from(disk.clone(), None)), Ok(vec![]));
    let mut node = start_recovery_from(disk, None);
    (1..SEAT_COUNT).for_each(|seat| node.submit_input(Input::PeerDisconnected(get_peer(seat))));
    assert_eq!(finish_recovery(node), Err(RecoveryObstacle::NoPeer));
}

#[test]
fn unproven_claim_prevents_a_recovery_also_after_it_has_ended() {
    let edits: [fn(&mut PeerStatus); 4] = [
        |it| it.progress.finalized_height.0 += 1,
        |it| it.progress.decided_height.0 += 1,
        |it| it.progress.round = it.progress.round.next(),
        |it| it.stored_round = Some(it.progress.round.next()),
    ];
    for edit_status in edits {
        let mut node = start_recovery(false);
        let mut status = node.get_last_status().clone();
        edit_status(&mut status);
        node.send_message(6, Message::Status(Box::new(status)));
        assert_eq!(finish_recovery(node), Err(RecoveryObstacle::UnprovenClaim(get_peer(6))));
    }
}

#[test]
fn liars_change_no_watermark_and_cannot_prevent_a_recovery_with_the_final_block() {
    let (mut node, mut control, chain) = (start_recovery(true), start_recovery(false), build_chain(ROOT_HEIGHT + 3));
    node.edit_status = Box::new(|seat, status| status.progress.finalized_height.0 += if seat >= 5 { 90 } else { 0 });
    let claim = Claim::Attestation(chain[ROOT_HEIGHT + 3].to_vote());
    let signers = SignerBitmap::from_signers(SEAT_COUNT, (0..5).map(SeatIndex));
    let signature = QuorumSignature { signers, ..sign_quorum(claim).signature };
    node.send_message(6, Message::Quorum(Quorum { claim, signature }));
    run_with_lying_peers(&mut node, END_MS);
    control.wait_until(END_MS);
    assert_eq!(node.disk.signer_state, control.disk.signer_state);
    assert!(finish_recovery(node).is_ok());
}

#[test]
fn final_block_overrides_no_verified_evidence() {
    let (mut node, chain) = (start_recovery(true), build_chain(1));
    prove_height(&mut node, 1);
    assert_eq!(finish_recovery(node), Err(RecoveryObstacle::MissingBlock(Height(1))));

    let mut node = start_recovery(true);
    node.send_quorum(sign_quorum(Claim::Commit(chain[1].to_commit())));
    assert_eq!(finish_recovery(node), Err(RecoveryObstacle::MissingBlock(Height(1))));

    let mut node = start_recovery(true);
    node.submit_input(Input::SyncEvidence(SyncEvidence { is_untrusted: true, proven_height: Height(0) }));
    assert_eq!(finish_recovery(node), Err(RecoveryObstacle::UntrustedState));

    let node = start_recovery_from(build_empty_disk(), Some(chain[1].get_id()));
    assert_eq!(finish_recovery(node), Err(RecoveryObstacle::OtherFinalBlock(Height(0))));
}

/// Recovers from three final blocks, as a sync supplies them. No node holds the certificate of any round.
fn recover_without_a_certificate(has_final_block: bool) -> TestNode {
    let chain = build_chain(4);
    let tip = build_tip(&chain, 3, build_proof(&chain, 3), LagState::NEW_CHAIN);
    start_recovery_from(RestoredState { tip, ..build_empty_disk() }, has_final_block.then(|| chain[3].get_id()))
}

#[test]
fn recovered_seats_certify_the_named_final_block_if_no_node_holds_a_certificate() {
    let (mut node, chain) = (recover_without_a_certificate(true), build_chain(3));
    node.wait_until(END_MS);
    assert!(node.engine.get_recovery_outcome().unwrap().is_ok());
    node.restart_node(&chain);
    assert!(node.find_ack_time_ms(&chain[3], 1).is_some());
    node.send_signatures(&SIGNERS[..4], Statement::RoundAck(chain[3].in_round(1)));
    node.wait_until(node.get_now_ms() + 4 * T_MS);
    let (_, proposal) = node.find_proposal(2).unwrap();
    assert_eq!(proposal.block.as_ref().unwrap().header.source, chain[3].get_id());

    let disk = RestoredState { tip: node.disk.tip, ..TestNode::build_disk(LagState::NEW_CHAIN) };
    assert_eq!(TestNode::start(Some(0), disk, END_MS).find_ack_time_ms(&chain[3], 1), None);
}

/// The survivor had followed the chain up to that certificate, and has synced the later blocks.
#[test]
fn recovered_seats_certify_the_named_final_block_if_the_only_certificate_is_below_it() {
    let (mut node, chain) = (recover_without_a_certificate(true), build_chain(3));
    node.send_quorum(chain[1].to_certificate(1));
    node.wait_until(END_MS);
    assert_eq!(node.engine.get_recovery_outcome().unwrap().as_ref().err(), None);
    node.restart_node(&chain);
    assert!(node.find_ack_time_ms(&chain[3], 2).is_some());
    node.send_signatures(&SIGNERS[..4], Statement::RoundAck(chain[3].in_round(2)));
    assert_eq!(node.get_status().round.round, Round(3));
}

#[test]
fn survivor_shows_its_certificate_from_before_a_sync_to_a_seat_that_does_not_sign() {
    let (mut node, chain) = (TestNode::start(None, build_empty_disk(), 0), build_chain(4));
    node.decide_block(&chain[1]);
    node.submit_input(Input::Synced(Box::new(build_tip(&chain, 3, build_proof(&chain, 3), LagState::NEW_CHAIN))));
    node.edit_status = Box::new(|seat, status| (status.is_signing, status.progress.round.round) = (seat > 0, Round(1)));
    node.wait_until(node.get_now_ms() + 2000);
    let message = Message::Quorum(chain[1].to_certificate(1));
    assert_eq!([0, 1].map(|seat| node.list_messages_to(seat).contains(&message)), [true, false]);
}

#[test]
fn recovery_fails_if_it_cannot_help() {
    let first_round = RoundId { term: Term(0), round: Round(1) };
    assert_eq!(
        finish_recovery(recover_without_a_certificate(false)),
        Err(RecoveryObstacle::MissingCertificate(first_round))
    );

    let mut node = start_recovery_from(TestNode::build_disk(LagState::NEW_CHAIN), None);
    node.wait_until(END_MS);
    assert_eq!(node.engine.get_recovery_outcome(), Some(&Err(RecoveryObstacle::NotFenced)));
}

#[test]
fn gateway_stores_its_quorums_before_it_serves_a_commit_certificate() {
    let (mut node, chain) = (TestNode::start(None, build_empty_disk(), 0), build_chain(1));
    node.decide_block(&chain[1]);
    node.is_held = |input| matches!(input, Input::Persisted(_));
    let commit = sign_quorum(Claim::Commit(chain[1].to_commit()));
    node.send_quorum(commit.clone());
    assert!(!node.has_effect(|effect| matches!(effect, Effect::Committed(_))));
    node.release_held_inputs();
    assert!(node.has_effect(|effect| matches!(effect, Effect::Committed(_))));
    assert_eq!(node.disk.state.quorums, [chain[1].to_decision(1), commit, chain[1].to_certificate(1)]);
    assert_eq!(node.disk.signer_state, None);
}

#[test]
fn restarted_node_serves_a_stored_block_that_no_quorum_of_its_own_names() {
    let block = TestBlock::from_genesis().build_child(1, &[]);
    let mut node = TestNode::start(None, RestoredState { blocks: vec![block.0.clone()], ..build_empty_disk() }, 0);
    node.send_message(1, Message::BlockRequest(block.get_id().hash));
    assert!(node.list_messages_to(1).contains(&Message::Block(block.0)));
}

/// The block log drops a block whose parent it lacks, and the blocks of `signer import` come from another file.
#[test]
fn restored_block_is_written_to_the_log_before_its_child() {
    let chain = build_chain(2);
    let mut node = TestNode::start(None, RestoredState { blocks: vec![chain[1].0.clone()], ..build_empty_disk() }, 0);
    node.decide_block(&chain[2]);
    let writes = node.select_effects(|effect| match effect {
        Effect::Persist { blocks, .. } => Some(blocks.clone()),
        _ => None,
    });
    assert_eq!(writes.concat(), [chain[1].0.clone(), chain[2].0.clone()]);
}

#[test]
fn node_shows_a_restored_decision_whose_block_it_has_lost() {
    let decision = build_chain(2)[2].to_decision(2);
    let state = StateRecord { quorums: vec![decision.clone()] };
    let node = TestNode::start(Some(0), RestoredState { state, ..TestNode::build_disk(LagState::NEW_CHAIN) }, 0);
    assert!(node.list_messages_to(1).contains(&Message::Quorum(decision)));
}

#[test]
fn restored_certificate_stays_stored_while_its_block_is_missing() {
    let chain = build_chain(2);
    let state = StateRecord { quorums: vec![chain[2].to_certificate(2)] };
    let mut node = TestNode::start(Some(0), RestoredState { state, ..TestNode::build_disk(LagState::NEW_CHAIN) }, 0);
    node.decide_block(&chain[1]);
    assert!(node.disk.state.quorums.contains(&chain[2].to_certificate(2)));
}

/// To the recovered node, a statement that no peer shows is the same as none, and without one it must sign.
#[test]
#[should_panic(expected = "known issue: the recovered key signs a conflict")]
fn known_issue_recovered_key_conflicts_with_a_hidden_statement() {
    let (mut node, chain) = (start_recovery(false), build_chain(1));
    let hidden_statement = Statement::Commit(chain[1].build_rival().to_commit());
    node.wait_until(END_MS);
    node.decide_block(&chain[1]);
    let mut signatures = node.iterate_broadcasts().filter_map(|(_, message)| message.get_own_signature());
    let has_conflict = signatures.any(|signed| signed.statement.conflicts_in_version_2(&hidden_statement));
    assert!(!has_conflict, "known issue: the recovered key signs a conflict");
}

#[test]
fn seat_is_behind_its_watermark_until_it_has_the_certificate_of_that_round() {
    let (mut node, certificate) = (TestNode::new(0), TestBlock::from_genesis().to_certificate(4));
    node.send_quorum(certificate.clone());
    node.restart_node(&[]);
    assert!(!node.get_status().is_behind_watermark);
    node.disk.state = StateRecord::default();
    node.restart_node(&[]);
    node.edit_status = Box::new(|seat, status| status.stored_round.as_mut().unwrap().round.0 += u64::from(seat > 1));
    node.wait_until(node.get_now_ms() + SLOT_MS);
    let status = node.get_status();
    assert!(status.is_behind_watermark);
    assert_eq!(status.reachable_stake.0, status.total_stake.0 / SEAT_COUNT as u64, "only seat 1 can sign");
    node.send_quorum(certificate);
    assert!(!node.get_status().is_behind_watermark);
}

/// An export of format 2 has no state record. If every seat has moved with one, another node must hold the certificate.
#[test]
#[should_panic(expected = "known issue: the seat never signs")]
fn known_issue_watermark_of_a_format_2_export_lacks_its_certificate() {
    let mut node = TestNode::new(0);
    node.send_quorum(TestBlock::from_genesis().to_certificate(4));
    let disk = RestoredState { state: StateRecord::default(), ..node.disk.clone() };
    let [with_record, without_record] = [node.disk.clone(), disk].map(|disk| {
        let mut node = TestNode::load(Some(0), disk, GENESIS_TIME_MS);
        node.wait_until(20_000);
        node.iterate_broadcasts().any(|(_, message)| message.get_own_signature().is_some())
    });
    assert!(with_record);
    assert!(without_record, "known issue: the seat never signs");
}
