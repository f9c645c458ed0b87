//! Colluding seats that try to split the honest votes, to force a recovery, or to stop finality.
//!
//! The colluders run the normal state machine, but only their statuses and requests reach honest nodes. They never vote,
//! so every honest vote is needed. The adversary sends their proposals late, to a part of the nodes, or in two versions;
//! sends their acks to chosen nodes at chosen times; and claims watermarks that look like a split.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tilbury_consensus::{AckPolicy, Message, VoteWatermark};
use tilbury_types::{Ack, Block, Hash, Statement};

use crate::cluster::{Cluster, SLOT_MS, Setup};

const STEP_MS: u64 = 5;

pub(crate) struct AttackResult {
    pub(crate) max_lag: u64,
    pub(crate) finalized_height: u64,
    /// The longest time in which the finalized height did not rise.
    pub(crate) max_stall_ms: u64,
}

struct Adversary {
    random: StdRng,
    colluders: Vec<usize>,
    honest_nodes: Vec<usize>,
    handled_acks: BTreeSet<Ack>,
}

impl Adversary {
    fn send_proposal(&mut self, cluster: &mut Cluster, proposer: usize, block: &Arc<Block>) {
        let mut rival = (**block).clone();
        rival.header.receipts_root = Hash([1; 32]);
        rival.proposer_signature = cluster.sign_statement(proposer, &rival.to_proposal());
        let rival = self.random.random_bool(0.3).then(|| Arc::new(rival));
        // With the colluders, this many honest acks are exactly a quorum.
        let seat_count = self.colluders.len() + self.honest_nodes.len();
        let recipient_count = seat_count * 2 / 3 + 1 - self.colluders.len() + self.random.random_range(0..2);
        let earliest_ms = if self.random.random_bool(0.5) { SLOT_MS - 150 } else { 0 };
        let delay_ms = self.random.random_range(earliest_ms..SLOT_MS);
        self.honest_nodes.shuffle(&mut self.random);
        for (position, to) in self.honest_nodes.iter().enumerate() {
            if let Some(block) = if position < recipient_count { Some(block) } else { rival.as_ref() } {
                cluster.inject_message(proposer, *to, delay_ms, Message::Proposal(block.clone()));
            }
        }
    }

    fn send_acks(&mut self, cluster: &mut Cluster, ack: Ack) {
        let (recipient_count, max_delay_ms) = match self.random.random_range(0..5) {
            0 => (self.honest_nodes.len(), 0),
            1 => (1, 0),
            2 => (self.random.random_range(1..=self.colluders.len()), SLOT_MS),
            3 => (1, 3 * SLOT_MS),
            _ => (0, 0),
        };
        let delay_ms = self.random.random_range(0..=max_delay_ms);
        self.honest_nodes.shuffle(&mut self.random);
        for from in &self.colluders {
            let signature = cluster.sign_statement(*from, &Statement::Ack(ack));
            for to in &self.honest_nodes[..recipient_count] {
                cluster.inject_message(*from, *to, delay_ms, Message::Ack { ack, signature, is_held: true });
            }
        }
    }

    fn handle_message(&mut self, cluster: &mut Cluster, from: usize, to: usize, message: Message) {
        match message {
            Message::Ack { ack, .. } if self.handled_acks.insert(ack) => self.send_acks(cluster, ack),
            Message::Proposal(block) if to == self.honest_nodes.iter().copied().min().unwrap() => {
                self.send_proposal(cluster, from, &block);
            }
            Message::Status(mut status) => {
                status.vote_watermark = Some(VoteWatermark {
                    term: cluster.get_status(to).term,
                    source_height: status.justified_height,
                    target_height: status.justified_height.next(),
                    message_hash: Hash::ZERO,
                });
                cluster.inject_message(from, to, 0, Message::Status(status));
            }
            _ => {}
        }
    }
}

/// Runs `slot_count` slots with the largest number of colluders below a third. `get_delay_ms` gives the link delays.
pub(crate) fn run_attack(
    seed: u64,
    seat_count: usize,
    ack_policy: AckPolicy,
    slot_count: u64,
    get_delay_ms: fn(usize, usize) -> u64,
) -> AttackResult {
    let mut random = StdRng::seed_from_u64(seed);
    let mut seats: Vec<usize> = (0..seat_count).collect();
    seats.shuffle(&mut random);
    let honest_nodes = seats.split_off((seat_count - 1) / 3);
    let mut cluster = Cluster::start(Setup { ack_policy, ..Setup::without_swaps(seat_count) });
    cluster.faulty_nodes = seats.iter().copied().collect();

    let intercepted = Rc::new(RefCell::new(Vec::new()));
    let (queue, colluders) = (intercepted.clone(), cluster.faulty_nodes.clone());
    cluster.link = Box::new(move |from, to, message| {
        let is_withheld = colluders.contains(&from) && !matches!(message, Message::BlockRequest(_));
        let is_observed = is_withheld != matches!(message, Message::Ack { .. });
        if is_observed && !colluders.contains(&to) {
            queue.borrow_mut().push((from, to, message.clone()));
        }
        let is_internal = colluders.contains(&to) && matches!(message, Message::Status(_));
        (!is_withheld || is_internal).then(|| get_delay_ms(from, to))
    });

    let mut adversary = Adversary { random, colluders: seats, honest_nodes, handled_acks: BTreeSet::new() };
    let (mut finalized_height, mut finalized_at_ms, mut max_stall_ms) = (0, cluster.now_ms, 0);
    for _ in 0..slot_count * SLOT_MS / STEP_MS {
        cluster.run_for_ms(STEP_MS);
        for (from, to, message) in intercepted.take() {
            adversary.handle_message(&mut cluster, from, to, message);
        }
        max_stall_ms = max_stall_ms.max(cluster.now_ms - finalized_at_ms);
        if cluster.get_finalized_height() > finalized_height {
            (finalized_height, finalized_at_ms) = (cluster.get_finalized_height(), cluster.now_ms);
        }
    }
    AttackResult { max_lag: cluster.max_lag, finalized_height, max_stall_ms }
}

/// One-way delays from 10 to 160 ms.
fn get_uneven_delay_ms(from: usize, to: usize) -> u64 {
    10 + ((from + 1) * (to + 1) * 37 % 151) as u64
}

#[test]
fn colluders_neither_raise_the_lag_nor_stop_finality() {
    for (seat_count, seed_count) in [(4, 100), (7, 100), (45, 2)] {
        for seed in 0..seed_count {
            let result = run_attack(seed, seat_count, AckPolicy::Adaptive, 60, get_uneven_delay_ms);
            let AttackResult { max_lag, finalized_height, max_stall_ms } = result;
            assert!(
                max_lag <= 3 && finalized_height >= 20 && max_stall_ms <= 12 * SLOT_MS,
                "{seat_count} seats, seed {seed}: lag {max_lag}, height {finalized_height}, stall {max_stall_ms} ms"
            );
        }
    }
}

#[test]
fn the_same_attack_splits_one_ack_round_and_recovery_follows() {
    let results: Vec<_> =
        (0..40).map(|seed| run_attack(seed, 7, AckPolicy::OneRound, 60, get_uneven_delay_ms)).collect();
    assert!(results.iter().any(|result| result.max_lag > 3));
    assert!(results.iter().all(|result| result.finalized_height >= 20));
}
