//! Finality without Byzantine validators: handoffs, late votes, crashes and partitions.

use std::sync::Arc;

use tilbury_consensus::{BlsScheme, Message, SigningStatus, rank_proposers};
use tilbury_types::{FinalityCertificate, Operation, Slot, Statement, Term};

use crate::cluster::{Cluster, ProofRecord, SLOT_MS, Setup};

#[test]
fn fills_every_slot_across_handoffs() {
    for seat_count in [1, 2, 3, 4, 7, 45] {
        let mut cluster = Cluster::start(Setup::new(seat_count));
        cluster.run_for_slots(40);
        assert_eq!((cluster.get_finalized_height(), cluster.max_lag), (39, 2), "seat_count {seat_count}");
        for index in 0..cluster.nodes.len() {
            let status = cluster.get_status(index);
            assert_eq!((status.finalized.height.0, status.term, status.is_caught_up), (39, Term(3), true));
        }
    }
}

#[test]
fn fills_every_slot_with_skewed_stakes_and_short_slots() {
    for stakes in [vec![100, 1, 1, 1], vec![5, 4, 3, 2, 1, 1]] {
        let mut cluster = Cluster::start(Setup { stakes, slot_duration_ms: 50, epoch_length: 8, ..Setup::new(4) });
        cluster.link = Box::new(|_, _, _| Some(2));
        cluster.run_for_slots(40);
        assert_eq!(cluster.get_finalized_height(), 39);
    }
}

#[test]
fn proofs_verify_with_bls_against_the_set_of_their_term() {
    let mut cluster = Cluster::start(Setup { signature_scheme: Arc::new(BlsScheme), ..Setup::new(4) });
    cluster.run_for_slots(18);
    let (parameters, chain_id) = (cluster.chain.parameters, cluster.chain.genesis.compute_chain_id());
    let mut heights = Vec::new();
    for ProofRecord { proof, .. } in &cluster.proofs {
        let (term, statement, signature) = proof.certificate.to_statement(&parameters, proof.header.compute_id());
        assert_eq!(term, parameters.get_term(proof.header.height));
        assert_eq!(cluster.chain.get_set(term).verify_quorum(&chain_id, &statement, signature), Ok(()));
        heights.extend(
            matches!(proof.certificate, FinalityCertificate::DirectChild { .. }).then_some(proof.header.height.0),
        );
    }
    assert_eq!(heights, (1..=17).collect::<Vec<_>>());
    assert!(cluster.operations.iter().all(|operation| operation.verify(&chain_id).is_ok()));
}

#[test]
fn every_validator_signs_every_checkpoint() {
    let mut cluster = Cluster::start(Setup::new(4));
    cluster.run_for_slots(30);
    let terms = cluster.operations.iter().map(|operation| match operation {
        Operation::CheckpointSignature(signature) => signature.checkpoint.term.0,
        _ => panic!("unexpected operation {operation:?}"),
    });
    assert_eq!(terms.collect::<Vec<_>>(), [[0; 5], [1; 5], [2; 5]].concat());
}

fn run_with_vote_delay(vote_delay_ms: u64, slot_count: u64) -> Cluster {
    let mut cluster = Cluster::start(Setup { epoch_length: 50, ..Setup::new(7) });
    cluster.link = Box::new(move |_, _, message| Some(if message.is_vote_traffic() { 80 + vote_delay_ms } else { 80 }));
    cluster.run_for_slots(slot_count);
    cluster
}

#[test]
fn votes_200_ms_late_keep_every_slot_for_1000_blocks() {
    let cluster = run_with_vote_delay(200, 1000);
    assert_eq!((cluster.get_finalized_height(), cluster.max_lag), (999, 2));
}

#[test]
fn votes_that_miss_the_next_header_keep_every_slot() {
    let cluster = run_with_vote_delay(400, 120);
    assert_eq!((cluster.get_finalized_height(), cluster.max_lag), (118, 3));
    let blocks = cluster.nodes[0].disk.blocks.values();
    let mut distances = blocks.flat_map(|block| {
        block.attestations.iter().map(|attestation| block.header.height.0 - attestation.vote.target.height.0)
    });
    assert!(distances.all(|distance| distance >= 2));
}

#[test]
fn votes_later_than_a_slot_slow_finality_without_stopping_it() {
    let cluster = run_with_vote_delay(900, 120);
    assert!(cluster.get_finalized_height() >= 40, "finalized height is {}", cluster.get_finalized_height());
    assert_eq!(cluster.max_lag, 3);
}

#[test]
fn finality_stops_with_15_of_45_down_and_resumes_with_14() {
    let mut cluster = Cluster::start(Setup::without_swaps(45));
    cluster.run_for_slots(5);
    (20..35).for_each(|index| cluster.stop_node(index));
    cluster.run_for_slots(20);
    assert_eq!((cluster.get_finalized_height(), cluster.get_status(0).is_quorum_reachable), (4, false));
    cluster.start_node(20);
    cluster.wait_until(4000, |cluster| cluster.get_status(20).is_caught_up);
    cluster.wait_until(3000, |cluster| cluster.get_finalized_height() > 4);
    assert_eq!(cluster.max_lag, 3);
}

#[test]
fn backups_fill_the_slots_of_14_dead_seats() {
    for stride in [1, 3] {
        let mut cluster = Cluster::start(Setup::without_swaps(45));
        cluster.run_for_ms(5 * SLOT_MS - 100);
        (0..14).for_each(|index| cluster.stop_node((6 + index * stride) % 45));
        cluster.run_for_ms(100);
        cluster.run_for_slots(45);
        // Slot 6 is lost: its proposer is not yet silent when the slot's proposal window ends.
        assert_eq!((cluster.get_finalized_height(), cluster.max_lag), (48, 2), "stride {stride}");
    }
}

#[test]
fn backup_and_first_proposer_that_reach_different_halves_cause_no_split() {
    for seat_count in [7, 45] {
        let mut cluster = Cluster::start(Setup::without_swaps(seat_count));
        // Half of the nodes, the first backup among them, find node 5 silent.
        let backup = usize::from(rank_proposers(Slot(5), seat_count).nth(1).unwrap().0);
        cluster.link = Box::new(move |from, to, _| (from != 5 || to % 2 != backup % 2).then_some(40));
        cluster.run_for_slots(10);
        let backup_counts = (0..seat_count).map(|index| cluster.get_status(index).counters.backup_proposal_count);
        assert_eq!(backup_counts.sum::<u64>(), 1);
        assert!(cluster.get_finalized_height() >= 8 && cluster.max_lag <= 3);
    }
}

#[test]
fn restarted_validator_syncs_300_blocks_and_votes() {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(5);
    cluster.stop_node(1);
    cluster.wait_until(500 * SLOT_MS, |cluster| cluster.get_finalized_height() >= 305);
    cluster.start_node(1);
    cluster.wait_until(3000, |cluster| cluster.get_status(1).counters.vote_count > 0);
    assert_eq!(cluster.get_status(1).signing, SigningStatus::Active);
}

#[test]
fn finality_resumes_after_a_power_loss_of_every_node_at_any_time_of_a_handoff() {
    for delay_ms in (0..3 * SLOT_MS).filter(|delay_ms| delay_ms % SLOT_MS < 200).step_by(4) {
        let mut cluster = Cluster::start(Setup::new(4));
        cluster.run_for_ms(13 * SLOT_MS + delay_ms);
        let node_count = cluster.nodes.len();
        (0..node_count).for_each(|index| cluster.stop_node(index));
        (0..node_count).for_each(|index| cluster.start_node(index));
        cluster.wait_until(9000, |cluster| cluster.get_finalized_height() >= 18);
        assert!(cluster.max_lag <= 3, "max_lag is {} for delay_ms {delay_ms}", cluster.max_lag);
    }
}

#[test]
fn votes_that_were_signed_but_never_delivered_are_sent_again_after_a_restart() {
    for slot_count in [5, 14] {
        let mut cluster = Cluster::start(Setup::new(7));
        cluster.run_for_slots(slot_count);
        cluster.link = Box::new(|_, _, message| (!matches!(message, Message::Vote(_))).then_some(40));
        cluster.run_for_slots(1);
        let is_last_vote = |statement: &&Statement| matches!(statement, Statement::Vote(vote) if vote.target.height.0 == slot_count + 1);
        let Some(&Statement::Vote(vote)) = cluster.statements[0].iter().find(is_last_vote) else {
            panic!("node 0 did not vote")
        };
        let node_count = cluster.nodes.len();
        (0..node_count).for_each(|index| cluster.stop_node(index));
        cluster.link = Box::new(|_, _, _| Some(40));
        (0..node_count).for_each(|index| cluster.start_node(index));
        cluster.wait_until(6000, |cluster| cluster.get_finalized_height() > slot_count);
        assert_eq!(cluster.final_blocks[&(slot_count + 1)], vote.target);
    }
}

#[test]
fn partition_that_heals_at_any_time_of_a_handoff_keeps_the_lag() {
    for delay_ms in (0..4 * SLOT_MS).step_by(70) {
        let mut cluster = Cluster::start(Setup::new(7));
        cluster.run_for_ms(12 * SLOT_MS + delay_ms);
        cluster.link = Box::new(|from, to, _| (from % 2 == to % 2).then_some(40));
        cluster.run_for_slots(8);
        let finalized_height = cluster.get_finalized_height();
        cluster.link = Box::new(|_, _, _| Some(40));
        cluster.wait_until(3000, |cluster| cluster.get_finalized_height() > finalized_height);
        cluster.wait_until(9000, |cluster| cluster.get_finalized_height() >= 19);
        assert!(cluster.max_lag <= 3, "max_lag is {} for delay_ms {delay_ms}", cluster.max_lag);
    }
}

#[test]
fn commit_certificate_precedes_finality_by_one_slot() {
    let mut cluster = Cluster::start(Setup::new(7));
    cluster.run_for_slots(30);
    let find_time_ms = |height, is_commit| {
        let mut records = cluster.proofs.iter().filter(|record| record.proof.header.height.0 == height);
        records
            .find(|record| matches!(record.proof.certificate, FinalityCertificate::Commit(_)) == is_commit)
            .unwrap()
            .time_ms
    };
    for height in 1..30 {
        // The commit vote takes one more fsync and network delay. The first block of a term takes another round of votes.
        let expected_gain_ms = if height == 15 || height == 27 { SLOT_MS - 86 } else { SLOT_MS - 43 };
        assert_eq!(find_time_ms(height, false) - find_time_ms(height, true), expected_gain_ms, "height {height}");
    }
}

#[test]
fn overload_slows_finality_and_leaves_no_lasting_effect() {
    for (execution_ms, fsync_ms, delay_ms) in
        [(2000, 3, 40), (5, 2000, 40), (5, 3, 1000), (1200, 1200, 1200), (1500, 500, 2500)]
    {
        let mut cluster = Cluster::start(Setup::new(7));
        cluster.run_for_slots(5);
        (cluster.execution_ms, cluster.fsync_ms) = (execution_ms, fsync_ms);
        cluster.link = Box::new(move |from, to, _| Some(delay_ms - delay_ms * ((from + to) % 3) as u64 / 8));
        cluster.run_for_slots(60);
        assert!(cluster.get_finalized_height() > 5);
        (cluster.execution_ms, cluster.fsync_ms) = (5, 3);
        cluster.link = Box::new(|_, _, _| Some(40));
        cluster.run_for_slots(8);
        let height = cluster.get_finalized_height();
        cluster.run_for_slots(20);
        assert_eq!((cluster.get_finalized_height(), cluster.max_lag), (height + 20, 3));
    }
}

#[test]
fn headers_record_the_votes_of_distant_seats() {
    let mut cluster = Cluster::start(Setup::without_swaps(7));
    cluster.link = Box::new(|from, _, _| Some(if from == 6 { 100 } else { 20 }));
    cluster.run_for_slots(10);
    let attestations = cluster.nodes[0].disk.blocks.values().flat_map(|block| &block.attestations);
    assert_eq!(
        attestations.map(|attestation| attestation.signature.signers.iter().count()).collect::<Vec<_>>(),
        [7; 9]
    );
}
