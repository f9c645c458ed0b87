//! Lost and old disks, and a second process with the same key.

use std::cell::Cell;
use std::rc::Rc;

use tilbury_consensus::{Effect, Fence, Input, Message, SigningStatus};
use tilbury_types::{Operation, Statement, Term};

use crate::cluster::{Cluster, SLOT_MS, Setup, to_network_key};
use crate::driver::Disk;

fn collect_vote_terms(cluster: &Cluster, index: usize) -> Vec<u64> {
    let mut terms: Vec<u64> = (cluster.statements[index].iter())
        .filter_map(|statement| if let Statement::Vote(vote) = statement { Some(vote.term.0) } else { None })
        .collect();
    terms.dedup();
    terms
}

/// Restarts node 1 in term 1 with the disk that `select_disk` derives from a backup of term 0.
fn assert_fenced_until_term_2(select_disk: impl Fn(&Cluster, Disk) -> Disk) {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(5);
    let backup = cluster.nodes[1].disk.clone();
    cluster.run_for_slots(12);
    cluster.stop_node(1);
    cluster.nodes[1].disk = select_disk(&cluster, backup);
    let statements = cluster.statements[1].clone();
    cluster.start_node(1);
    cluster.wait_until(8 * SLOT_MS, |cluster| cluster.get_status(1).fence_end_term == Some(Term(2)));
    cluster.run_for_ms(10);
    assert_eq!(cluster.nodes[1].disk.signer_state.unwrap().fence, Some(Fence::UntilTerm(Term(2))));

    cluster.stop_node(1);
    cluster.start_node(1);
    cluster.wait_until(12 * SLOT_MS, |cluster| cluster.get_status(1).signing != SigningStatus::Fenced);
    assert_eq!((cluster.get_status(1).term, &cluster.statements[1]), (Term(2), &statements));
    cluster.run_for_slots(4);
    assert_eq!(
        (cluster.get_status(1).signing, collect_vote_terms(&cluster, 1)),
        (SigningStatus::Active, vec![0, 1, 2])
    );
}

#[test]
fn missing_signer_file_fences_until_the_term_after_the_nonce() {
    assert_fenced_until_term_2(|cluster, _| {
        let mut disk = Disk::new(&cluster.chain);
        disk.signer_state = None;
        disk
    });
}

#[test]
fn old_disk_fences_until_the_term_after_the_nonce() {
    assert_fenced_until_term_2(|_, backup| backup);
}

#[test]
fn old_signer_file_with_a_current_log_fences() {
    assert_fenced_until_term_2(|cluster, backup| {
        let mut disk = cluster.nodes[1].disk.clone();
        disk.signer_state = backup.signer_state;
        disk
    });
}

#[test]
fn old_log_with_a_current_signer_file_does_not_fence() {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(20);
    let signer_state = cluster.nodes[1].disk.signer_state;
    cluster.nodes[1].disk = Disk::new(&cluster.chain);
    cluster.nodes[1].disk.signer_state = signer_state;
    cluster.start_node(1);
    cluster.wait_until(3000, |cluster| cluster.get_status(1).counters.vote_count > 0);
}

#[test]
fn fenced_validator_signs_checkpoints_and_counts_as_down() {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(13);
    cluster.nodes[1].disk.signer_state = None;
    cluster.start_node(1);
    cluster.run_for_slots(6);
    let vote_key = cluster.nodes[1].vote_key.as_ref().unwrap().get_public_key();
    let is_checkpoint = |operation: &&Operation| matches!(operation, Operation::CheckpointSignature(signature) if signature.vote_key == vote_key);
    assert_eq!(
        (cluster.get_status(1).signing, cluster.operations.iter().filter(is_checkpoint).count()),
        (SigningStatus::Fenced, 2)
    );
    assert_eq!(cluster.get_status(0).reachable_stake.0, 3);
}

#[test]
fn recovered_signers_restart_a_chain_that_fences_had_halted() {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_ms(5 * SLOT_MS + 100);
    for index in [1, 2] {
        cluster.nodes[index].disk = Disk::new(&cluster.chain);
        cluster.nodes[index].disk.signer_state = None;
        cluster.start_node(index);
    }
    cluster.run_for_slots(20);
    assert_eq!((cluster.get_finalized_height(), cluster.get_status(0).is_quorum_reachable), (5, false));
    for index in [1, 2] {
        cluster.start_node(index);
        cluster.nodes[index].process.as_mut().unwrap().consensus.request_recovery(0);
    }
    cluster.wait_until(9000, |cluster| cluster.get_finalized_height() > 8);
}

#[test]
fn second_process_stops_and_the_first_keeps_voting() {
    for is_connected in [true, false] {
        let mut cluster = Cluster::start(Setup::without_swaps(4));
        cluster.run_for_slots(5);
        let second = cluster.add_node(cluster.nodes[1].vote_key.clone(), cluster.nodes[1].disk.clone());
        cluster.link = Box::new(move |from, to, _| {
            (is_connected || ![[1, second], [second, 1]].contains(&[from, to])).then_some(40)
        });
        cluster.run_for_slots(30);
        assert_eq!(
            [1, second].map(|index| cluster.get_status(index).signing),
            [SigningStatus::Active, SigningStatus::DuplicateKey]
        );
        assert!(cluster.statements[second].is_empty());
    }
}

#[test]
fn processes_that_start_together_sign_nothing_until_one_stops() {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(5);
    cluster.stop_node(1);
    let statements = cluster.statements[1].clone();
    cluster.start_node(1);
    let second = cluster.add_node(cluster.nodes[1].vote_key.clone(), cluster.nodes[1].disk.clone());
    cluster.link = Box::new(move |from, to, _| (![[1, second], [second, 1]].contains(&[from, to])).then_some(40));
    cluster.run_for_slots(30);
    assert_eq!((&cluster.statements[1], cluster.statements[second].len()), (&statements, 0));
    assert_eq!([1, second].map(|index| cluster.get_status(index).signing), [SigningStatus::DuplicateKey; 2]);
    cluster.stop_node(second);
    for index in 0..4 {
        let consensus = &mut cluster.nodes[index].process.as_mut().unwrap().consensus;
        consensus.handle(cluster.now_ms, Input::PeerDisconnected(to_network_key(second)));
    }
    cluster.wait_until(4 * SLOT_MS, |cluster| cluster.get_status(1).counters.vote_count > 0);
}

/// Restarts seats `0..running_count` of 4 in a partition without a quorum, which heals after the wait at start.
fn restart_during_partition(running_count: usize, heal_offset_ms: u64) -> Cluster {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(5);
    cluster.link = Box::new(|from, to, _| (from % 2 == to % 2).then_some(160));
    (0..4).for_each(|index| cluster.stop_node(index));
    (0..running_count).for_each(|index| cluster.start_node(index));
    cluster.run_for_ms(5000 + heal_offset_ms);
    assert_eq!(cluster.get_status(1).signing, SigningStatus::Starting);
    cluster.link = Box::new(|_, _, _| Some(160));
    cluster
}

#[test]
fn finality_resumes_within_3_s_of_a_heal_if_everyone_restarted_during_the_partition() {
    for (running_count, heal_offset_ms) in
        [3, 4].into_iter().flat_map(|count| (0..15).map(move |step| (count, step * 50)))
    {
        let mut cluster = restart_during_partition(running_count, heal_offset_ms);
        let finalized_height = cluster.get_finalized_height();
        cluster.wait_until(3000, |cluster| cluster.get_finalized_height() > finalized_height);
    }
}

#[test]
fn late_start_waits_one_reachability_interval_only_if_a_seat_has_not_answered() {
    let [all_ms, quorum_ms] = [4, 3].map(|running_count| {
        let mut cluster = restart_during_partition(running_count, 0);
        cluster.wait_until(3000, |cluster| cluster.get_status(1).signing == SigningStatus::Active)
    });
    // The first message after the heal takes 160 ms, and the reachability interval is 750 ms.
    assert!(all_ms < 750 && (910..=911).contains(&quorum_ms), "all_ms {all_ms}, quorum_ms {quorum_ms}");
}

#[test]
fn starting_validators_ack_during_their_last_query_and_sign_nothing_slashable() {
    let mut cluster = Cluster::start(Setup::without_swaps(4));
    cluster.run_for_slots(5);
    cluster.link = Box::new(|_, _, message| (!message.is_vote_traffic()).then_some(40));
    cluster.run_for_slots(1);
    (0..4).for_each(|index| cluster.stop_node(index));
    (0..4).for_each(|index| cluster.start_node(index));
    let statements = cluster.statements.clone();
    let ack_count = Rc::new(Cell::new(0));
    let counter = ack_count.clone();
    // Without answers, the last query never ends.
    cluster.link = Box::new(move |_, _, message| {
        counter.set(counter.get() + usize::from(matches!(message, Message::Ack { .. })));
        (!matches!(message, Message::SignatureResponse { .. })).then_some(160)
    });
    cluster.run_for_slots(8);
    assert!(ack_count.get() > 0);
    assert_eq!((cluster.get_status(1).signing, &cluster.statements), (SigningStatus::Starting, &statements));

    // The block is already decided, so one query and one round of votes remain.
    let finalized_height = cluster.get_finalized_height();
    cluster.link = Box::new(|_, _, _| Some(160));
    cluster.wait_until(200 + 3 * 160 + 20, |cluster| cluster.get_finalized_height() > finalized_height);
}

#[test]
fn starting_validator_queries_a_new_peer_at_once() {
    let mut cluster = restart_during_partition(3, 0);
    let now_ms = cluster.now_ms;
    let (peer, consensus) = (to_network_key(3), &mut cluster.nodes[1].process.as_mut().unwrap().consensus);
    let effects = consensus.handle(now_ms, Input::PeerConnected { peer, vote_key: None });
    let is_query = |effect: &Effect| matches!(effect, Effect::Send { to, message: Message::SignatureRequest { .. } } if *to == peer);
    assert!(effects.iter().any(is_query));
}
