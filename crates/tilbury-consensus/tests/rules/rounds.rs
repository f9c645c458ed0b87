//! Ranks, proposals, acks, locks and timeouts.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

/// Returns a node with `seat` at the start of round 1.
pub(crate) fn start_first_round(seat: usize) -> TestNode {
    let mut node = TestNode::new(seat);
    node.wait_until(SLOT_MS);
    node
}

pub(crate) fn build_first_block(proposer: usize) -> TestBlock {
    TestBlock::from_genesis().build_child(proposer, &[])
}

#[test]
fn each_earlier_seat_delays_a_proposal_by_t_up_to_three() {
    for (seat, delay) in [(1, 0), (4, 1), (0, 2), (3, 3), (5, 3)] {
        let mut node = TestNode::new(seat);
        node.wait_until(4 * SLOT_MS);
        assert_eq!(node.find_proposal_time_ms(1), Some(SLOT_MS + delay * T_MS), "seat {seat}");
        assert_eq!(node.get_status().counters.proposal_count, 1);
    }
}

#[test]
fn each_earlier_seat_delays_an_ack_by_t_up_to_four() {
    for (proposer, delay) in [(1, 0), (4, 1), (3, 3), (6, 4), (5, 4)] {
        let mut node = TestNode::start(None, TestNode::build_disk(LagState::NEW_CHAIN), SLOT_MS);
        node.send_proposal(build_first_block(proposer).to_proposal(1, None));
        node.wait_until(4 * SLOT_MS);
        let execution = node.effects.iter().find(|(_, effect)| matches!(effect, Effect::ExecuteBlock { .. }));
        assert_eq!(execution.unwrap().0, SLOT_MS + delay * T_MS, "proposer {proposer}");
    }
}

#[test]
fn a_backup_that_acked_rivals_in_the_previous_round_acks_its_own_proposal_only_at_three_t() {
    for (has_acked_rival, ack_delay) in [(false, 1), (true, 3)] {
        // Seat 5 is the first backup of round 2.
        let (mut node, [block, rival]) = (start_first_round(5), [1, 4].map(build_first_block));
        [&block, &rival].into_iter().for_each(|block| node.send_proposal(block.to_proposal(1, None)));
        if has_acked_rival {
            node.send_signatures(&[2, 3, 4], Statement::RoundAck(rival.in_round(1)));
        }
        node.send_quorum(block.to_certificate(1));
        node.wait_until(5 * SLOT_MS);
        let (proposal_ms, proposal) = node.find_proposal(2).unwrap();
        let ack_ms = node.find_signing_time_ms(Statement::RoundAck(proposal.content));
        assert_eq!((proposal_ms, ack_ms), (2 * SLOT_MS + T_MS, Some(2 * SLOT_MS + ack_delay * T_MS)));
    }
}

#[test]
fn no_timer_of_a_round_fires_while_its_watermark_is_being_written() {
    let (mut node, chain) = (start_first_round(5), build_chain(2));
    node.send_proposal(chain[1].to_proposal(1, None));
    node.is_held = |input| matches!(input, Input::Persisted(_));
    node.send_quorum(chain[1].to_certificate(1));
    node.wait_until(2 * SLOT_MS + 20 * T_MS);
    node.release_held_inputs();
    node.send_proposal(chain[2].to_proposal(2, Some(chain[1].to_certificate(1))));
    node.send_quorum(chain[2].to_certificate(2));
    assert_eq!((node.find_proposal_time_ms(2), node.find_ack_time_ms(&chain[1], 2)), (None, None));
    assert!(node.has_signed(Statement::Lock(chain[2].in_round(2))));
}

#[test]
fn silent_and_yielding_seats_delay_nobody() {
    let mut node = TestNode::new(0);
    node.silent_seats.insert(1);
    node.edit_status = Box::new(|seat, status| status.is_yielding = seat == 4);
    node.wait_until(SLOT_MS);
    assert_eq!(node.find_proposal_time_ms(1), Some(SLOT_MS));
}

#[test]
fn a_seat_that_becomes_silent_during_the_round_stops_delaying() {
    let mut node = TestNode::new(4);
    node.wait_until(250);
    node.edit_status = Box::new(|seat, status| status.is_caught_up = seat != 1);
    node.wait_until(2 * SLOT_MS);
    assert_eq!(node.find_proposal_time_ms(1), Some(1000));
}

/// Returns the first seat of round 1, whose wait at start ends at `signing_ms`.
fn start_first_seat(signing_ms: u64, signing_seat_count: usize) -> TestNode {
    let disk = TestNode::build_disk(LagState::NEW_CHAIN);
    let mut node = TestNode::load(Some(1), disk, GENESIS_TIME_MS + signing_ms - 3000);
    node.edit_status = Box::new(move |seat, status| status.is_signing = seat >= SEAT_COUNT - signing_seat_count);
    node.wait_until(signing_ms - 1);
    assert_eq!(node.get_status().signing, SigningStatus::Starting);
    node.wait_until(signing_ms);
    assert_eq!(node.get_status().signing, SigningStatus::Active);
    node
}

#[test]
fn a_seat_skips_a_proposal_that_is_due_within_t_after_its_silence() {
    for (signing_ms, expected_ms) in [(250, Some(SLOT_MS)), (500, None), (1000, None)] {
        let (mut node, block) = (start_first_seat(signing_ms, 3), build_first_block(4));
        node.wait_until(SLOT_MS + T_MS);
        node.send_proposal(block.to_proposal(1, None));
        node.wait_until(4 * SLOT_MS);
        assert_eq!(node.find_proposal_time_ms(1), expected_ms, "signing from {signing_ms} ms");
        assert_eq!(node.find_ack_time_ms(&block, 1), expected_ms.is_none().then_some(SLOT_MS + T_MS));
    }
}

#[test]
fn a_seat_proposes_right_after_its_silence_if_less_than_a_third_of_the_stake_signs() {
    assert_eq!(start_first_seat(1000, 2).find_proposal_time_ms(1), Some(1000));
}

#[test]
fn an_accepted_proposal_of_an_earlier_seat_prevents_the_own() {
    let (mut node, block) = (start_first_round(4), build_first_block(1));
    node.send_proposal(block.to_proposal(1, None));
    node.wait_until(4 * SLOT_MS);
    assert_eq!((node.find_ack_time_ms(&block, 1), node.find_proposal_time_ms(1)), (Some(SLOT_MS), None));
}

#[test]
fn a_proposal_without_its_batches_or_before_its_slot_delays_no_other_seat() {
    let without_batches = build_first_block(1).edit_block(|block| block.body.batch_digests.push(Hash::ZERO));
    let early = build_first_block(1).edit_block(|block| block.header.slot = Slot(5));
    for block in [without_batches, early] {
        let mut node = start_first_round(4);
        node.send_proposal(block.to_proposal(1, None));
        node.wait_until(5 * SLOT_MS - 1);
        assert_eq!((node.find_ack_time_ms(&block, 1), node.find_proposal_time_ms(1)), (None, Some(SLOT_MS + T_MS)));
        node.wait_until(5 * SLOT_MS);
        node.submit_input(Input::BatchesAvailable(block.get_id().hash));
        assert_eq!(node.find_ack_time_ms(&block, 1), Some(5 * SLOT_MS));
    }
}

#[test]
fn a_proposal_without_its_batches_delays_the_backup_twice_once_a_third_has_acked_it() {
    let block = build_first_block(1).edit_block(|block| block.body.batch_digests.push(Hash::ZERO));
    for (acking_seats, proposal_time_ms) in
        [(&[1, 2][..], Some(SLOT_MS + T_MS)), (&[1, 2, 3], Some(SLOT_MS + 2 * T_MS))]
    {
        let mut node = start_first_round(4);
        node.send_proposal(block.to_proposal(1, None));
        node.send_signatures(acking_seats, Statement::RoundAck(block.in_round(1)));
        node.wait_until(3 * SLOT_MS);
        assert_eq!(node.find_proposal_time_ms(1), proposal_time_ms);
    }
}

#[test]
fn a_seat_that_a_quorum_lists_delays_nobody_before_it_says_that_it_yields() {
    let mut node = TestNode::new(4);
    node.edit_status = Box::new(|seat, status| {
        status.late_seats = SignerBitmap::from_signers(SEAT_COUNT, (seat != 1).then_some(SeatIndex(1)));
    });
    node.wait_until(2 * SLOT_MS);
    assert_eq!(node.find_proposal_time_ms(1), Some(SLOT_MS));
}

#[test]
fn a_late_proposal_is_acked_only_at_three_t() {
    let (mut node, late_block) = (start_first_round(4), build_first_block(1));
    node.wait_until(SLOT_MS + T_MS + 10);
    node.send_proposal(late_block.to_proposal(1, None));
    node.wait_until(4 * SLOT_MS);
    assert_eq!(node.find_ack_time_ms(&late_block, 1), Some(SLOT_MS + 3 * T_MS));
}

#[test]
fn two_proposals_remove_a_seat_and_are_evidence() {
    let (mut node, block) = (start_first_round(4), build_first_block(1));
    node.send_proposal(block.to_proposal(1, None));
    node.send_proposal(block.build_rival().to_proposal(1, None));
    assert_eq!(node.find_proposal_time_ms(1), Some(SLOT_MS));
    assert!(node.has_effect(|effect| matches!(effect, Effect::SubmitOperation(Operation::Evidence(_)))));

    let third_block = block.edit_block(|block| block.body.batch_digests.push(Hash::ZERO));
    node.send_proposal(third_block.to_proposal(1, None));
    assert!(!node.has_effect(|effect| matches!(effect, Effect::FetchBatches { .. })), "a third proposal is held");
}

#[test]
fn an_invalid_block_removes_its_seat() {
    let (mut node, block) = (start_first_round(4), build_first_block(1));
    node.invalid_blocks.insert(block.get_id().hash);
    node.send_proposal(block.to_proposal(1, None));
    assert_eq!(node.find_proposal_time_ms(1), Some(SLOT_MS));
}

#[test]
fn a_wrong_attachment_is_dropped_and_removes_no_seat() {
    let chain = build_chain(2);
    let proposal = chain[2].to_proposal(2, Some(chain[1].to_certificate(1)));
    let with_block = |block: &TestBlock| Proposal { block: Some(block.0.clone()), ..proposal.clone() };
    let with_certificate = |certificate| Proposal { certificate, ..proposal.clone() };
    let edit_content = |edit: fn(&mut Block)| {
        let mut block = Block::clone(&chain[2].0);
        edit(&mut block);
        with_block(&TestBlock(block.into()))
    };
    let with_signer = |seat| sign_statement(seat, Statement::RoundProposal(proposal.content)).signature;
    let other_term = RoundBlock { term: Term(1), ..chain[1].in_round(1) };
    for wrong_proposal in [
        with_block(&chain[2].build_rival()),
        edit_content(|block| block.body.batch_digests.push(Hash::ZERO)),
        edit_content(|block| block.proposer_signature.0[0] = 1),
        Proposal { block: None, ..proposal.clone() },
        Proposal { signature: with_signer(3), ..proposal.clone() },
        Proposal { proposer: SeatIndex(5), signature: with_signer(5), ..proposal.clone() },
        with_certificate(None),
        with_certificate(Some(chain[1].build_rival().to_certificate(1))),
        with_certificate(Some(chain[1].to_certificate(0))),
        with_certificate(Some(chain[1].to_decision(1))),
        with_certificate(Some(sign_quorum(Claim::Certificate(other_term)))),
        chain[2].edit_block(|block| block.header.protocol_version = 1).to_proposal(2, proposal.certificate.clone()),
    ] {
        let mut node = TestNode::new(0);
        node.decide_block(&chain[1]);
        node.wait_until(2 * SLOT_MS);
        node.effects.clear();
        node.send_message(6, Message::Proposal(Box::new(wrong_proposal.clone())));
        node.wait_until(2 * SLOT_MS + T_MS + 1);
        assert!(
            node.iterate_broadcasts().all(|(_, message)| message.get_own_signature().is_none()),
            "{wrong_proposal:?}"
        );
        node.send_proposal(proposal.clone());
        assert!(node.find_ack_time_ms(&chain[2], 2).is_some(), "{wrong_proposal:?}");
    }
}

#[test]
fn a_child_of_any_certified_block_of_the_previous_round_is_accepted() {
    let (mut node, block) = (TestNode::new(0), build_first_block(1));
    let rival = block.build_rival();
    node.serve_blocks(&[block.clone(), rival.clone()]);
    node.send_quorum(block.to_certificate(1));
    node.wait_until(2 * SLOT_MS);
    let child = rival.build_child(2, &[]);
    node.send_proposal(child.to_proposal(2, Some(rival.to_certificate(1))));
    assert_eq!(node.find_ack_time_ms(&child, 2), Some(2 * SLOT_MS));
}

#[test]
fn a_proposal_of_the_next_round_is_kept_while_the_certificate_waits() {
    let (mut node, chain) = (TestNode::new(0), build_chain(2));
    node.wait_until(2 * SLOT_MS);
    node.send_proposal(chain[2].to_proposal(2, Some(chain[1].to_certificate(1))));
    assert_eq!(node.get_status().round.round, Round(1));
    node.send_message(2, Message::Block(chain[1].0.clone()));
    assert_eq!(node.find_ack_time_ms(&chain[2], 2), Some(2 * SLOT_MS));
}

#[test]
fn a_third_of_the_acks_is_joined_even_for_a_removed_seat() {
    let (mut node, block) = (start_first_round(0), build_first_block(5));
    [&block, &block.build_rival()].into_iter().for_each(|block| node.send_proposal(block.to_proposal(1, None)));
    node.send_signatures(&[2, 3], Statement::RoundAck(block.in_round(1)));
    assert_eq!(node.find_ack_time_ms(&block, 1), None);
    node.send_signatures(&[6], Statement::RoundAck(block.in_round(1)));
    assert_eq!(node.find_ack_time_ms(&block, 1), Some(SLOT_MS));
}

#[test]
fn a_third_of_the_acks_for_the_parent_is_joined_without_a_proposal() {
    let (mut node, genesis) = (start_first_round(0), TestBlock::from_genesis());
    node.send_signatures(&[2, 3, 6], Statement::RoundAck(genesis.in_round(1)));
    assert_eq!(node.find_ack_time_ms(&genesis, 1), Some(SLOT_MS));
}

#[test]
fn a_timeout_acks_the_parent_and_one_shown_parent_per_seat() {
    let (mut node, block) = (TestNode::new(0), build_first_block(1));
    let [first_shown, second_shown, invalid] = [4, 3, 6].map(build_first_block);
    node.serve_blocks(&[block.clone(), first_shown.clone(), second_shown.clone(), invalid.clone()]);
    node.invalid_blocks.insert(invalid.get_id().hash);
    node.send_quorum(block.to_certificate(1));
    for (seat, shown) in [(2, &first_shown), (2, &second_shown), (3, &invalid)] {
        let retransmission = Retransmission { certificate: Some(shown.to_certificate(1)), signatures: vec![] };
        node.send_message(seat, Message::Retransmission(Box::new(retransmission)));
    }
    node.wait_until(12 * SLOT_MS);
    let timeout_ms = Some(2 * SLOT_MS + 16 * T_MS);
    let ack_times_ms = [block, first_shown, second_shown, invalid].map(|block| node.find_ack_time_ms(&block, 2));
    assert_eq!(ack_times_ms, [timeout_ms, timeout_ms, None, None]);
}

#[test]
fn a_certificate_is_locked_only_without_an_ack_of_another_block() {
    let block = build_first_block(1);
    for (acked_block, is_locked) in [(&block, true), (&block.build_rival(), false)] {
        let mut node = start_first_round(0);
        node.serve_blocks(std::slice::from_ref(&block));
        node.send_proposal(acked_block.to_proposal(1, None));
        node.send_signatures(&SIGNERS, Statement::RoundAck(block.in_round(1)));
        assert_eq!(node.has_signed(Statement::Lock(block.in_round(1))), is_locked);
        let is_certificate = |message: &Message| matches!(message, Message::Quorum(quorum) if quorum.claim == Claim::Certificate(block.in_round(1)));
        assert!(node.iterate_broadcasts().any(|(_, message)| is_certificate(message)));
        assert_eq!(node.get_status().round.round, Round(2));
    }
}

#[test]
fn a_certificate_for_an_invalid_block_takes_no_effect_and_delays_no_other() {
    let (mut node, invalid, block) = (start_first_round(0), build_first_block(1), build_first_block(4));
    node.serve_blocks(&[invalid.clone(), block.clone()]);
    node.invalid_blocks.insert(invalid.get_id().hash);
    node.send_quorum(invalid.to_certificate(1));
    assert_eq!(node.get_status().round.round, Round(1));
    node.send_quorum(block.to_certificate(1));
    assert_eq!(node.get_status().head, block.get_id());
}

#[test]
fn a_round_after_one_without_a_decision_uses_the_fallback_order_and_ignores_yielding() {
    let (order, genesis) = (build_fallback_order(&CHAIN_ID, Term(0), SEAT_COUNT), TestBlock::from_genesis());
    let find_backup = |round: u64| {
        let index = rank_seats(Round(round), SEAT_COUNT).nth(1)?;
        Some((round, order[usize::from(index.0)].0)).filter(|(_, seat)| *seat != index.0)
    };
    let (round, seat) = (3..10).find_map(find_backup).unwrap();
    let mut node = TestNode::new(seat.into());
    node.edit_status = Box::new(|_, status| status.is_yielding = true);
    let signers: Vec<usize> = (0..SEAT_COUNT).filter(|signer| *signer != usize::from(seat)).collect();
    node.send_signatures(&signers, Statement::RoundAck(genesis.in_round(1)));
    assert_eq!(node.get_status().counters.fallback_round_count, 0);
    node.send_signatures(&signers, Statement::RoundAck(genesis.in_round(round - 1)));
    node.wait_until(4 * SLOT_MS);
    assert_eq!(node.find_proposal_time_ms(round), Some(SLOT_MS + T_MS));
}

#[test]
fn timeouts_double_after_sixteen_rounds_without_a_decision() {
    let (mut node, genesis) = (TestNode::new(0), TestBlock::from_genesis());
    (1..=16).for_each(|round| node.send_quorum(genesis.to_certificate(round)));
    node.wait_until(20 * SLOT_MS);
    assert_eq!(node.find_ack_time_ms(&genesis, 17), Some(SLOT_MS + 32 * T_MS));
}

#[test]
fn undisturbed_rounds_are_regular_across_a_handoff() {
    let mut node = TestNode::new(0);
    node.follow_chain(&build_chain(ROOT_HEIGHT + 3));
    let status = node.get_status();
    assert_eq!((status.round, status.counters.fallback_round_count), (RoundId { term: Term(1), round: Round(14) }, 0));
}

/// Returns blocks up to height 3 without attestations, so that the lag rule forbids a child.
fn build_lagging_chain() -> Vec<TestBlock> {
    let mut chain = build_chain(2);
    chain.push(chain[2].build_child(3, &[]));
    chain
}

#[test]
fn an_undecided_parent_is_repeated_if_the_lag_rule_forbids_a_child() {
    let (mut node, chain) = (TestNode::new(4), build_lagging_chain());
    node.serve_blocks(&chain);
    node.send_quorum(chain[3].to_certificate(3));
    node.wait_until(4 * SLOT_MS);
    let (_, proposal) = node.find_proposal(4).unwrap();
    assert_eq!((proposal.content, &proposal.block), (chain[3].in_round(4), &None));
    assert!(node.find_ack_time_ms(&chain[3], 4).is_some());
}

#[test]
fn a_round_is_suspended_until_an_attestation_allows_a_child_and_then_restarts_its_timers() {
    let (mut node, chain) = (TestNode::new(0), build_lagging_chain());
    chain[1..].iter().for_each(|block| node.decide_block(block));
    node.wait_until(20 * SLOT_MS);
    assert_eq!((node.find_proposal_time_ms(4), node.find_ack_time_ms(&chain[3], 4)), (None, None));
    node.send_quorum(chain[2].to_attestation());
    node.wait_until(22 * SLOT_MS);
    assert_eq!(node.find_proposal_time_ms(4), Some(20 * SLOT_MS + T_MS));
}

#[test]
fn a_proposal_that_records_the_missing_attestation_ends_a_suspension() {
    let (mut node, chain) = (TestNode::new(0), build_lagging_chain());
    chain[1..].iter().for_each(|block| node.decide_block(block));
    node.wait_until(4 * SLOT_MS);
    let block = chain[3].build_child(4, &[chain[2].to_attestation()]);
    node.send_proposal(block.to_proposal(4, Some(chain[3].to_certificate(3))));
    assert_eq!(node.find_ack_time_ms(&block, 4), Some(4 * SLOT_MS));
}

#[test]
fn the_next_proposers_follow_the_round_and_skip_silent_and_yielding_seats() {
    let mut node = TestNode::start(None, TestNode::build_disk(LagState::NEW_CHAIN), 0);
    node.silent_seats.insert(6);
    node.edit_status = Box::new(|seat, status| status.is_yielding = seat == 0);
    node.wait_until(SLOT_MS + 1);
    node.send_quorum(TestBlock::from_genesis().to_certificate(4));
    let mut forecasts =
        node.select_effects(|effect| if let Effect::NextProposers(list) = effect { Some(list.clone()) } else { None });
    assert_eq!(forecasts.pop().unwrap(), [(1, 5), (2, 2), (3, 3)].map(|(slot, seat)| (Slot(slot), get_peer(seat))));
}

/// Returns a node with the seat of `rank` in the fallback round 3, at that round's start, and the seats by rank.
fn start_fallback_round(rank: usize) -> (TestNode, Vec<usize>) {
    let order = build_fallback_order(&CHAIN_ID, Term(0), SEAT_COUNT);
    let seats: Vec<usize> =
        rank_seats(Round(3), SEAT_COUNT).map(|index| order[usize::from(index.0)].0.into()).collect();
    let mut node = TestNode::new(seats[rank]);
    node.edit_status = Box::new(|_, status| {
        status.late_seats = SignerBitmap::from_signers(SEAT_COUNT, (0..).map(SeatIndex).take(SEAT_COUNT));
    });
    let signers: Vec<usize> = (0..SEAT_COUNT).filter(|signer| *signer != seats[rank]).collect();
    for round in [1, 2] {
        node.send_signatures(&signers, Statement::RoundAck(TestBlock::from_genesis().in_round(round)));
    }
    node.wait_until(SLOT_MS);
    (node, seats)
}

#[test]
fn a_yielding_seat_proposes_in_a_fallback_round() {
    let (node, _) = start_fallback_round(0);
    assert_eq!((node.get_status().is_yielding, node.find_proposal_time_ms(3)), (true, Some(SLOT_MS)));
}

#[test]
fn a_late_proposal_is_acked_at_once_in_a_fallback_round() {
    let (mut node, seats) = start_fallback_round(1);
    node.wait_until(SLOT_MS + T_MS + 10);
    let (block, certificate) = (build_first_block(seats[0]), TestBlock::from_genesis().to_certificate(2));
    node.send_proposal(block.to_proposal(3, Some(certificate)));
    assert_eq!(
        (node.find_proposal_time_ms(3), node.find_ack_time_ms(&block, 3)),
        (Some(SLOT_MS + T_MS), Some(SLOT_MS + T_MS + 10))
    );
}

#[test]
fn a_first_round_without_a_certificate_is_the_one_after_the_slot_of_its_root() {
    let (mut node, chain) = (TestNode::new(0), build_chain(ROOT_HEIGHT + 1));
    node.follow_chain(&chain[..ROOT_HEIGHT]);
    node.serve_blocks(&chain);
    node.send_quorum(chain[ROOT_HEIGHT].to_certificate(10));
    // A proposal for any other round of the next term would escape the limit of two per seat.
    for (round, is_held) in [(12, false), (11, true)] {
        node.send_proposal(chain[11].to_proposal(round, None));
        node.send_message(6, Message::BlockRequest(chain[11].get_id().hash));
        assert_eq!(node.list_messages_to(6).iter().any(|message| matches!(message, Message::Proposal(_))), is_held);
    }
}

#[test]
fn the_parent_is_repeated_if_the_slot_clock_has_stepped_back_to_its_slot() {
    let mut node = TestNode::new(5);
    node.decide_block(&build_first_block(1));
    node.wait_until(2 * SLOT_MS + T_MS - 1);
    let time =
        Time { monotonic_us: 1000 * (GENESIS_TIME_MS + 2 * SLOT_MS + T_MS), slot_clock_ms: GENESIS_TIME_MS + SLOT_MS };
    let is_repeat =
        |effect: &Effect| matches!(effect, Effect::Broadcast(Message::Proposal(proposal)) if proposal.block.is_none());
    assert!(node.engine.handle(time, Input::Timer).iter().any(is_repeat));
}

#[test]
fn an_acked_repeat_is_sent_again_once_its_round_is_overdue() {
    let (mut node, genesis) = (start_first_round(0), TestBlock::from_genesis());
    let (content, proposer) = (genesis.in_round(1), SeatIndex(1));
    let signature = sign_statement(1, Statement::RoundProposal(content)).signature;
    let repeat = Proposal { content, proposer, signature, block: None, certificate: None };
    node.send_proposal(repeat.clone());
    for (time_ms, is_sent) in [(2 * SLOT_MS - 1, false), (2 * SLOT_MS + 250, true)] {
        node.wait_until(time_ms);
        assert_eq!(node.list_messages_to(3).contains(&Message::Proposal(Box::new(repeat.clone()))), is_sent);
    }
}

#[test]
fn a_decision_that_arrives_a_round_late_leaves_the_next_round_a_fallback_round() {
    let (mut node, block) = (start_first_round(0), build_first_block(1));
    node.serve_blocks(std::slice::from_ref(&block));
    (1..=2).for_each(|round| node.send_quorum(block.to_certificate(round)));
    node.send_quorum(block.to_decision(1));
    node.send_quorum(block.to_certificate(3));
    let status = node.get_status();
    assert_eq!((status.round.round, status.counters.fallback_round_count), (Round(4), 2));
}
