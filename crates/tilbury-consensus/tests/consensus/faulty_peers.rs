//! Single peers that equivocate, lie or send invalid data, and splits that need a recovery block.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tilbury_consensus::{
    Input, Message, PeerStatus, SignatureScheme, SignedVote, SlotTimeout, VerificationKey, VoteWatermark,
};
use tilbury_types::{
    Attestation, Block, BlockId, BlsSecretKey, BlsSignature, CommitVote, Hash, Height, Operation, QuorumSignature,
    SeatIndex, SignerBitmap, Slot, Statement, Term, Vote,
};

use crate::cluster::{Cluster, SLOT_MS, Setup, to_network_key};
use crate::driver::LinearScheme;

fn build_vote(term: u64, source_height: u64, target_height: u64) -> Vote {
    let build_id = |height| BlockId { height: Height(height), hash: Hash([7; 32]) };
    Vote { term: Term(term), source: build_id(source_height), target: build_id(target_height) }
}

fn collect_offenders(cluster: &Cluster) -> Vec<usize> {
    let offenders = cluster.operations.iter().flat_map(|operation| match operation {
        Operation::Evidence(evidence) => evidence.get_offenders(),
        _ => Vec::new(),
    });
    let find_index = |key| {
        cluster.nodes.iter().position(|node| node.vote_key.as_ref().map(BlsSecretKey::get_public_key) == Some(key))
    };
    let mut indices: Vec<usize> = offenders.filter_map(find_index).collect();
    indices.dedup();
    indices
}

/// Runs until the proposer of `slot` has built its block, which no other node receives.
fn intercept_proposal(cluster: &mut Cluster, slot: u64) -> Block {
    let intercepted = Rc::new(RefCell::new(None));
    let target = intercepted.clone();
    cluster.link = Box::new(move |from, _, message| match message {
        Message::Proposal(block) if block.header.slot.0 == slot => {
            target.replace(Some((**block).clone()));
            None
        }
        Message::Ack { ack, .. } if ack.slot.0 == slot && from as u64 == slot => None,
        _ => Some(40),
    });
    cluster.wait_until(slot * SLOT_MS, |_| intercepted.borrow().is_some());
    intercepted.take().unwrap()
}

fn sign_proposal(cluster: &Cluster, mut block: Block) -> Message {
    block.proposer_signature = cluster.sign_statement(block.header.proposer.0.into(), &block.to_proposal());
    Message::Proposal(Arc::new(block))
}

#[test]
fn equivocating_proposer_is_accused_and_the_lag_holds() {
    let mut cluster = Cluster::start(Setup::without_swaps(7));
    let block = intercept_proposal(&mut cluster, 5);
    for to in [0, 1, 2, 3, 4, 6] {
        let mut block = block.clone();
        block.header.receipts_root = Hash([to as u8 % 2; 32]);
        cluster.inject_message(5, to, 40, sign_proposal(&cluster, block));
    }
    cluster.run_for_slots(8);
    assert_eq!((collect_offenders(&cluster), cluster.max_lag, cluster.get_finalized_height()), (vec![5], 3, 11));
}

#[test]
fn invalid_proposals_cost_only_their_own_slot() {
    let corruptions: [fn(&mut Block); 6] = [
        |block| block.header.extension_hash = Hash([1; 32]),
        |block| block.header.source = build_vote(0, 1, 2).source,
        |block| block.header.source.height = block.header.height,
        |block| block.header.parent_hash = block.attestations[0].vote.source.hash,
        |block| block.header.body_root = Hash::ZERO,
        |block| {
            block.attestations[0].signature.aggregate = BlsSignature::ZERO;
            block.header.attestations_root = tilbury_types::compute_attestations_root(&block.attestations);
        },
    ];
    for (index, corrupt) in corruptions.into_iter().enumerate() {
        let mut cluster = Cluster::start(Setup::without_swaps(7));
        let mut block = intercept_proposal(&mut cluster, 5);
        cluster.stop_node(5);
        corrupt(&mut block);
        let message = sign_proposal(&cluster, block);
        (0..8).for_each(|to| {
            cluster.submit_input(to, 40, Input::Message { from: to_network_key(5), message: message.clone() })
        });
        cluster.run_for_ms(5 * SLOT_MS + 500);
        assert_eq!((cluster.get_finalized_height(), cluster.max_lag), (8, 2), "corruption {index}");
    }
}

#[test]
fn double_votes_surround_votes_and_votes_around_a_commit_yield_evidence() {
    let commit = CommitVote { term: Term(0), block: build_vote(0, 8, 9).target };
    let votes = [build_vote(0, 2, 3), build_vote(0, 1, 9), build_vote(0, 8, 10)];
    for vote in votes {
        let mut cluster = Cluster::start(Setup::without_swaps(4));
        cluster.run_for_slots(4);
        let signature = cluster.sign_statement(2, &Statement::Commit(commit));
        cluster.inject_message(2, 0, 0, Message::Commit { commit, signature });
        cluster.run_for_ms(1);
        assert_eq!(collect_offenders(&cluster), [0; 0]);
        let signature = cluster.sign_statement(2, &Statement::Vote(vote));
        cluster.inject_message(2, 0, 0, Message::Vote(SignedVote { vote, signature }));
        cluster.run_for_ms(1);
        assert_eq!(collect_offenders(&cluster), [2], "{vote:?}");
    }
}

#[test]
fn votes_with_invalid_signatures_are_excluded_without_evidence_or_delay() {
    let mut cluster = Cluster::start(Setup::without_swaps(7));
    cluster.run_for_slots(2);
    let intercepted = Rc::new(RefCell::new(None));
    let target = intercepted.clone();
    cluster.link = Box::new(move |_, _, message| {
        if let Message::Vote(signed) = message {
            target.replace(Some(*signed));
        }
        Some(40)
    });
    cluster.wait_until(SLOT_MS, |_| intercepted.borrow().is_some());
    let signed = SignedVote { signature: BlsSignature::ZERO, ..intercepted.take().unwrap() };
    [5, 6].into_iter().for_each(|from| cluster.inject_message(from, 0, 0, Message::Vote(signed)));
    cluster.run_for_ms(50);
    let status = cluster.get_status(0);
    assert_eq!((status.justified, status.counters.invalid_message_count), (signed.vote.target, 2));
    assert_eq!(collect_offenders(&cluster), [0; 0]);
}

#[derive(Default)]
struct CountingScheme(AtomicUsize);

impl SignatureScheme for CountingScheme {
    fn sign(&self, secret_key: &BlsSecretKey, message: &[u8]) -> BlsSignature {
        LinearScheme.sign(secret_key, message)
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        LinearScheme.aggregate(signatures)
    }

    fn verify(&self, message: &[u8], signature: &BlsSignature, signers: &[VerificationKey<'_>]) -> bool {
        self.0.fetch_add(1, Ordering::Relaxed);
        LinearScheme.verify(message, signature, signers)
    }
}

#[test]
fn forged_attestations_cause_a_bounded_number_of_pairings() {
    let scheme = Arc::new(CountingScheme::default());
    let mut cluster = Cluster::start(Setup { signature_scheme: scheme.clone(), ..Setup::without_swaps(4) });
    cluster.run_for_slots(2);
    let signature = QuorumSignature {
        signers: SignerBitmap::from_signers(4, (0..4).map(SeatIndex)),
        aggregate: BlsSignature::ZERO,
    };
    for (senders, expected_count) in [(100..200, 2), (3..4, 1)] {
        scheme.0.store(0, Ordering::Relaxed);
        for (sender, height) in senders.cycle().zip(3..2000) {
            let from = to_network_key(sender);
            if sender >= 100 {
                cluster.submit_input(0, 0, Input::PeerConnected { peer: from, vote_key: None });
            }
            let attestation = Attestation { vote: build_vote(0, height, height + 1), signature: signature.clone() };
            cluster.submit_input(0, 0, Input::Message { from, message: Message::Attestation(attestation) });
        }
        cluster.run_for_ms(0);
        assert_eq!(scheme.0.load(Ordering::Relaxed), expected_count);
    }
}

#[test]
fn bare_claim_of_a_higher_finalized_block_stops_nothing() {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.link = Box::new(|from, _, _| (from != 3).then_some(40));
    for slot in 1..=20 {
        let height = Height(u64::MAX);
        let status = PeerStatus {
            is_active: false,
            slot: Slot(slot),
            finalized_height: height,
            justified_height: height,
            vote_watermark: None,
        };
        (0..3).for_each(|to| cluster.inject_message(3, to, 0, Message::Status(Box::new(status.clone()))));
        cluster.run_for_slots(1);
        assert!((0..3).all(|index| cluster.get_status(index).is_caught_up));
    }
    assert_eq!(cluster.get_finalized_height(), 19);
}

#[test]
fn block_that_its_only_known_signer_withholds_is_fetched_from_another_seat() {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(4);
    // Seat 2 learns of the block of slot 5 only through the ack of seat 0, which serves nothing.
    let has_block = Rc::new(RefCell::new(false));
    let flag = has_block.clone();
    cluster.link = Box::new(move |from, to, message| {
        *flag.borrow_mut() |= from != 0 && to == 2 && matches!(message, Message::Block(_));
        let is_delivered = match message {
            Message::Ack { .. } => from == 0,
            Message::Proposal(_) => to != 2,
            Message::Block(_) => from != 0,
            _ => true,
        };
        is_delivered.then_some(40)
    });
    // Holders relay a block only from 562 ms into its slot.
    cluster.wait_until(500, |_| *has_block.borrow());
}

#[test]
fn false_hold_report_delays_no_proposal() {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(4);
    cluster.link = Box::new(|from, _, message| (from != 3 || !matches!(message, Message::Ack { .. })).then_some(40));
    for slot in 4..8 {
        let held_block = Some(build_vote(0, slot, slot + 2).target);
        let timeout = SlotTimeout { term: Term(0), slot: Slot(slot), decided_slot: None, held_block };
        (0..3).for_each(|to| cluster.inject_message(3, to, 0, Message::SlotTimeout(timeout)));
        cluster.run_for_ms(100);
        assert_eq!(cluster.get_status(0).head_slot, Slot(slot + 1));
        cluster.run_for_ms(SLOT_MS - 100);
    }
}

/// Restarts `nodes` with signers that have voted for an unknown block at `height`.
fn force_split(cluster: &mut Cluster, nodes: &[usize], term: u64, height: u64) {
    cluster.run_for_slots(height - 1);
    for index in nodes {
        cluster.nodes[*index].disk.signer_state.as_mut().unwrap().raise_to(&Statement::Vote(build_vote(
            term,
            height - 1,
            height,
        )));
        cluster.start_node(*index);
    }
}

fn count_recovery_blocks(cluster: &Cluster) -> usize {
    let headers = cluster.nodes[0].disk.headers.iter().skip(1);
    headers.filter(|header| header.source.hash != header.parent_hash).count()
}

#[test]
fn split_of_a_third_is_recovered_with_one_block() {
    let mut cluster = Cluster::start(Setup::without_swaps(7));
    force_split(&mut cluster, &[1, 2, 3], 0, 5);
    cluster.wait_until(9000, |cluster| cluster.get_finalized_height() >= 9);
    cluster.run_for_slots(1);
    assert_eq!(count_recovery_blocks(&cluster), 1);
}

#[test]
fn split_of_one_needed_seat_is_recovered_after_the_timeout() {
    let mut cluster = Cluster::start(Setup::without_swaps(7));
    [5, 6].into_iter().for_each(|index| cluster.stop_node(index));
    force_split(&mut cluster, &[1], 0, 4);
    cluster.wait_until(12_000, |cluster| cluster.get_finalized_height() >= 9);
    cluster.run_for_slots(1);
    assert_eq!(count_recovery_blocks(&cluster), 1);
}

#[test]
fn false_watermark_causes_no_recovery_while_a_needed_seat_is_briefly_cut_off() {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(4);
    // Seat 3 acks and locks, but withholds its votes and claims a vote for another block.
    cluster.link = Box::new(|from, to, message| {
        let is_withheld = match message {
            Message::Vote(_) => from == 3 || to == 3,
            Message::Status(_) => from == 3,
            _ => false,
        };
        (from != 0 && !is_withheld).then_some(40)
    });
    for _ in 0..25 {
        let status = PeerStatus {
            is_active: true,
            slot: cluster.chain.parameters.get_slot(cluster.now_ms),
            finalized_height: Height(3),
            justified_height: Height(4),
            vote_watermark: Some(VoteWatermark {
                term: Term(0),
                source_height: Height(4),
                target_height: Height(5),
                message_hash: Hash::ZERO,
            }),
        };
        (0..3).for_each(|to| cluster.inject_message(3, to, 0, Message::Status(Box::new(status.clone()))));
        cluster.run_for_ms(SLOT_MS / 3);
    }
    cluster.link = Box::new(|from, _, _| (from != 3).then_some(40));
    cluster.wait_until(3000, |cluster| cluster.get_status(1).finalized.height >= Height(6));
    assert_eq!((1..3).map(|index| cluster.get_status(index).counters.recovery_proposal_count).sum::<u64>(), 0);
}

#[test]
fn root_that_is_final_only_through_a_later_link_has_an_ancestry_proof() {
    for split_height in [14, 15] {
        let mut cluster = Cluster::start(Setup::new(7));
        force_split(&mut cluster, &[1, 2, 3], 0, split_height);
        cluster.wait_until(15_000, |cluster| cluster.get_finalized_height() >= 20);
        let mut proofs = cluster.proofs.iter().map(|record| &record.proof).filter(|proof| proof.ancestor.is_some());
        assert_eq!(proofs.next().map(|proof| proof.get_proven_header().compute_id()), Some(cluster.final_blocks[&14]));
        assert_eq!(proofs.next(), None);
    }
}

#[test]
fn only_the_governing_set_justifies_around_the_switch() {
    // Seats 3 to 6 of the new set are nodes 3, 4, 7 and 8. Without 7, 8 and 0, only the old set has a quorum.
    for (stopped_nodes, expected_height) in [([0, 7, 8], 14), ([0, 5, 6], 11)] {
        let mut cluster = Cluster::start(Setup::new(7));
        cluster.run_for_slots(12);
        stopped_nodes.into_iter().for_each(|index| cluster.stop_node(index));
        cluster.run_for_slots(20);
        assert_eq!(cluster.get_finalized_height(), expected_height);
    }
}
