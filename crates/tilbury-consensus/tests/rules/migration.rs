//! The upgrade from protocol version 1.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

/// Returns version 1 blocks up to `height`.
fn build_old_chain(height: usize) -> Vec<TestBlock> {
    let mut chain = build_chain(0);
    for height in 0..height {
        chain.push(
            chain[height].build_child(1, &[]).edit_block(|block| block.header.protocol_version = PROTOCOL_VERSION_1),
        );
    }
    chain
}

/// Appends `count` version 2 blocks without attestations.
fn extend_chain(chain: &mut Vec<TestBlock>, count: usize) {
    (0..count).for_each(|_| chain.push(chain[chain.len() - 1].build_child(1, &[])));
}

/// Returns seat 0 after the upgrade. It had finalized `chain[finalized_height]`, stored the blocks above it and
/// `votes` as attestations, and last voted from `watermark.0` to `watermark.1`.
fn upgrade_node(chain: &[TestBlock], finalized_height: usize, votes: &[Vote], watermark: (u64, u64)) -> TestNode {
    let attestations: Vec<Attestation> = votes.iter().copied().map(sign_attestation).collect();
    let (source_height, target_height) = (Height(watermark.0), Height(watermark.1));
    let term = GENESIS.parameters.get_open_term(Height(finalized_height as u64));
    let version_1_watermark = Some(Version1Watermark { term, source_height, target_height });
    let disk = RestoredState {
        tip: build_tip(chain, finalized_height, build_proof(chain, finalized_height), LagState::default()),
        blocks: chain[finalized_height + 1..].iter().map(|block| block.0.clone()).collect(),
        state: StateRecord::decode(&encode(&(attestations, None::<()>))).unwrap(),
        signer_state: Some(SignerState { version_1_watermark, ..SignerState::default() }),
    };
    TestNode::start(Some(0), disk, 40 * SLOT_MS)
}

#[test]
fn the_first_round_acks_each_base_and_has_no_proposal_timeout_or_lock() {
    let chain = build_old_chain(5);
    let mut node = upgrade_node(&chain, 2, &[chain[3].to_vote()], (3, 4));
    node.wait_until(60 * SLOT_MS);
    let list_acked_heights =
        |node: &TestNode| Vec::from_iter((0..=5).filter(|height| node.find_ack_time_ms(&chain[*height], 1).is_some()));
    assert_eq!((list_acked_heights(&node), node.find_proposal_time_ms(1)), (vec![3], None));

    // A recovery link justifies a block that the node had only stored.
    node.send_quorum(sign_quorum(Claim::Justification(Vote { source: chain[3].get_id(), ..chain[5].to_vote() })));
    assert_eq!(list_acked_heights(&node), [3, 5]);
    let mut node = upgrade_node(&chain, 2, &[chain[3].to_vote()], (3, 4));
    node.send_quorum(chain[3].to_certificate(1));
    assert!(node.get_status().round.round == Round(2) && !node.has_signed(Statement::Lock(chain[3].in_round(1))));
    node.send_quorum(chain[3].to_certificate(2));
    assert!(node.has_signed(Statement::Lock(chain[3].in_round(2))));
}

#[test]
fn a_base_below_the_source_of_the_last_vote_is_not_acked() {
    let chain = build_old_chain(5);
    let node = upgrade_node(&chain, 2, &[chain[3].to_vote()], (4, 5));
    assert!(node.iterate_broadcasts().all(|(_, message)| message.get_own_signature().is_none()));
}

#[test]
fn a_validator_without_its_log_acks_the_base_of_its_import_or_of_the_last_finality_proof() {
    let (chain, finalized_height) = (build_old_chain(ROOT_HEIGHT + 5), ROOT_HEIGHT + 2);
    let link = Vote { source: chain[finalized_height + 1].get_id(), ..chain[finalized_height + 3].to_vote() };
    for (imported_link, base) in [(None, &chain[finalized_height + 1]), (Some(link), &chain[finalized_height + 3])] {
        let source_height = base.get_id().height;
        let version_1_watermark =
            Some(Version1Watermark { term: Term(1), source_height, target_height: source_height.next() });
        let disk = RestoredState {
            state: StateRecord { quorums: Vec::from_iter(imported_link.map(Claim::Justification).map(sign_quorum)) },
            signer_state: Some(SignerState { version_1_watermark, ..SignerState::default() }),
            ..TestNode::build_disk(LagState::default())
        };
        let mut node = TestNode::start(Some(0), disk, 40 * SLOT_MS);
        node.serve_blocks(&chain);
        let tip = build_tip(&chain, finalized_height, build_proof(&chain, finalized_height), LagState::default());
        node.submit_input(Input::Synced(Box::new(tip)));
        node.send_message(1, Message::Block(base.0.clone()));
        assert!(node.find_ack_time_ms(base, ROOT_HEIGHT as u64 + 1).is_some(), "{imported_link:?}");
    }
}

#[test]
fn the_attestation_of_the_base_survives_a_restart_and_reaches_peers() {
    let chain = build_old_chain(5);
    let vote = Vote { source: chain[3].get_id(), ..chain[5].to_vote() };
    let mut node = upgrade_node(&chain, 2, &[chain[3].to_vote(), vote], (3, 5));
    node.restart_node(&chain);
    assert!(node.find_ack_time_ms(&chain[5], 1).is_some());
    node.edit_status = Box::new(|_, status| status.progress.base_height = Some(Height(3)));
    node.wait_until(node.get_now_ms() + 250);
    assert!(node.list_messages_to(5).contains(&Message::Quorum(sign_quorum(Claim::Justification(vote)))));
}

#[test]
fn a_base_above_the_term_is_replaced_by_its_last_block_and_the_next_term_is_a_transition_too() {
    let chain = build_old_chain(12);
    let vote = Vote { term: Term(0), source: chain[9].get_id(), target: chain[12].get_id() };
    let mut node = upgrade_node(&chain, 8, &[chain[9].to_vote(), vote], (12, 13));
    assert!(node.find_ack_time_ms(&chain[10], 1).is_some());
    node.send_quorum(chain[10].to_decision(2));
    assert_eq!(node.get_last_status().progress.round.term, Term(0));
    assert!(node.has_signed(Statement::RoundAck(RoundBlock { term: Term(1), ..chain[10].in_round(11) })));
}

#[test]
fn a_transition_term_votes_only_for_the_decided_block_and_above_the_old_target() {
    let mut chain = build_old_chain(3);
    let mut node = upgrade_node(&chain, 2, &[chain[3].to_vote()], (3, 6));
    extend_chain(&mut chain, 6);
    chain[4..=8].iter().for_each(|block| node.decide_block(block));
    node.serve_blocks(&chain);
    node.send_quorum(chain[9].to_certificate(9));
    let signed = node.iterate_broadcasts().filter_map(|(_, message)| Some(message.get_own_signature()?.statement));
    let votes: Vec<_> =
        signed.filter(|statement| matches!(statement, Statement::Vote(_) | Statement::Commit(_))).collect();
    assert_eq!(votes, [Statement::Vote(chain[8].to_vote())]);
}

#[test]
fn blocks_are_empty_while_the_lag_exceeds_three() {
    let mut chain = build_old_chain(3);
    let mut node = upgrade_node(&chain, 2, &[chain[3].to_vote()], (3, 9));
    extend_chain(&mut chain, 2);
    node.serve_blocks(&chain);
    for (height, round) in [(4, 4), (5, 5)] {
        node.send_quorum(chain[height].to_certificate(round));
        node.wait_until(node.get_now_ms() + 3 * T_MS);
    }
    let flags = node
        .select_effects(|effect| if let Effect::BuildBlock { is_empty, .. } = effect { Some(*is_empty) } else { None });
    assert_eq!(flags, [false, true]);
}

#[test]
fn the_old_set_finalizes_the_root_from_far_above_it_and_the_lag_rule_starts_afterwards() {
    let mut chain = build_old_chain(3);
    let mut node = upgrade_node(&chain, 2, &[chain[3].to_vote()], (3, 13));
    extend_chain(&mut chain, 14);
    chain[4..].iter().for_each(|block| node.decide_block(block));
    let vote = Vote { term: Term(0), ..chain[17].to_vote() };
    assert!(node.has_signed(Statement::Vote(vote)) && !node.get_status().is_lag_rule_active);
    node.wait_until(60 * SLOT_MS);
    assert!(node.find_proposal(18).is_none(), "the next root was proposed before the previous one was final");
    node.send_quorum(sign_attestation(vote));
    assert_eq!(node.get_status().finalized, chain[10].get_id());
    chain.push(chain[17].build_child(1, &[sign_attestation(vote)]));
    node.decide_block(&chain[18]);
    node.decide_block(&chain[18].build_child(1, &[]));
    assert_eq!((node.get_status().head, node.get_status().is_lag_rule_active), (chain[18].get_id(), false));
    node.decide_block(&chain[18].build_child(1, &[chain[17].to_attestation()]));
    assert!(node.get_status().is_lag_rule_active && node.get_status().get_lag() == 3);
}

#[test]
fn the_attestation_of_a_version_1_root_is_not_recordable() {
    let chain = build_old_chain(11);
    let (recording, other) = (chain[11].build_child(1, &[chain[11].to_attestation()]), chain[11].build_child(2, &[]));
    let mut node = upgrade_node(&chain, 10, &[], (0, 0));
    node.serve_blocks(&[recording.clone(), other.clone()]);
    [&recording, &other].into_iter().for_each(|block| node.send_quorum(block.to_certificate(12)));
    assert_eq!(node.get_status().head, other.get_id());
}
