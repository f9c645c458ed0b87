//! Small senders during floods of valid transactions, at several gateways of one chain.
//!
//! The chain takes 21,845 transfers/s, so 4,370 flooding accounts are to it what 50,000 are to a chain of 250,000/s.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tilbury_fetch::PeerInfo;
use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, derive_keyless_address};
use tilbury_mempool::{EntryList, ListVerdict, MempoolEffect, MempoolInput, SubmissionId, Verifier};
use tilbury_types::*;

use crate::node::{BALANCE, Node, SLOT_MS, get_peer};

const BLOCK_LIMIT: usize = 16_384;
const STEP_MS: u64 = 25;
const SEAT_COUNT: u8 = 45;
const CAPACITY_PER_SECOND: usize = BLOCK_LIMIT * 1000 / SLOT_MS as usize;
/// The accounts below this index send one transfer per second each. The others flood.
const PAYER_COUNT: usize = 1000 / STEP_MS as usize;
const MANY_ACCOUNT_COUNT: usize = 4370;
/// The time from a block's selection until the gateways have it.
const PROPOSAL_DELAY_MS: u64 = 200;

/// Signing and verifying would take most of the tests' time.
struct LenientVerifier;

impl Verifier for LenientVerifier {
    fn verify_lists(&self, lists: &[EntryList]) -> Vec<ListVerdict> {
        vec![ListVerdict::default(); lists.len()]
    }

    fn verify_operation(&self, _: &Operation) -> Result<(), OperationError> {
        unreachable!("no operation is submitted")
    }
}

fn build_unsigned_transfer(chain_id: &ChainId, sender: Address, salt: u64) -> BatchEntry {
    let transfer = Transfer {
        recipient: sender,
        lane: Lane(0),
        asset: PAYMENT_ASSET,
        amount: Amount(1),
        reference: Reference::None,
    };
    let body = TransactionBody::new(chain_id, sender, salt, 200_000, Action::Transfer(transfer));
    BatchEntry::new(chain_id, Transaction { body, authorization: Authorization::Ed25519(Ed25519Signature::ZERO) })
        .unwrap()
}

/// What became of one group of senders.
#[derive(Debug, Default)]
struct Outcome {
    refused_count: usize,
    executed_count: usize,
    /// The most blocks that a transaction has missed.
    max_missed_count: u64,
}

struct Cluster {
    gateways: Vec<Node>,
    chain_id: ChainId,
    addresses: Vec<Address>,
    random: Xoshiro256PlusPlus,
    unproposed: VecDeque<Arc<Batch>>,
    selected: Vec<Arc<Batch>>,
    /// The slot in which each transaction was submitted.
    submission_slots: HashMap<TransactionId, u64>,
    /// Those of the payers and of the flood.
    outcomes: [Outcome; 2],
}

impl Cluster {
    fn start(gateway_count: usize, flood_account_count: usize) -> Self {
        let account_count = PAYER_COUNT + flood_account_count;
        let mut builder = GenesisBuilder::new(4, 0, 0);
        builder.keyless_account_count = account_count;
        builder.parameters.max_block_transaction_count = BLOCK_LIMIT as u32;
        builder.account_balance = Amount(BALANCE);
        let genesis = builder.build();
        let build_peer = |index| PeerInfo {
            key: get_peer(index),
            stake: Stake(u64::from(index < SEAT_COUNT)),
            round_trip_us: Some(0),
            version: PeerVersion::LATEST,
        };
        let start_gateway = |_| {
            let mut node = Node::start_with_genesis(&genesis, false);
            node.verifier = Box::new(LenientVerifier);
            node.submit_input(MempoolInput::Peers((0..SEAT_COUNT + gateway_count as u8 - 1).map(build_peer).collect()));
            node
        };
        Self {
            gateways: (0..gateway_count).map(start_gateway).collect(),
            chain_id: genesis.0.compute_chain_id(),
            addresses: (0..account_count).map(derive_keyless_address).collect(),
            random: Xoshiro256PlusPlus::seed_from_u64(1),
            unproposed: VecDeque::new(),
            selected: Vec::new(),
            submission_slots: HashMap::new(),
            outcomes: Default::default(),
        }
    }

    /// Submits one transfer of each of `sender_indices`, which are of the group `group_index`, as a gateway's server does.
    fn submit_transfers(&mut self, gateway_index: usize, group_index: usize, sender_indices: Vec<usize>) {
        let node = &mut self.gateways[gateway_index];
        let descriptions = sender_indices.iter().map(|index| (self.addresses[*index], 1, 170));
        let (verdicts, _ticket) = node.mempool.get_admission_gate().admit_transactions(descriptions);
        let admitted = sender_indices.iter().zip(verdicts).filter(|(_, is_admitted)| *is_admitted);
        let build_entry = |(index, _): (&usize, bool)| {
            build_unsigned_transfer(&self.chain_id, self.addresses[*index], self.random.random_range(0..1 << 60))
        };
        let entries = Vec::from_iter(admitted.map(build_entry));
        self.outcomes[group_index].refused_count += sender_indices.len() - entries.len();
        self.submission_slots.extend(entries.iter().map(|entry| (*entry.get_id(), node.now_ms / SLOT_MS)));
        node.submit_input(MempoolInput::Submit(SubmissionId(2 * node.now_ms + group_index as u64), entries));
    }

    /// Advances the time by one step, and passes each gateway's new batches to the others through a seat.
    fn advance_gateways(&mut self) {
        for gateway_index in 0..self.gateways.len() {
            let node = &mut self.gateways[gateway_index];
            node.advance_time(STEP_MS);
            for effect in node.effects.drain(..) {
                if let MempoolEffect::Reply(id, results) = effect {
                    self.outcomes[id.0 as usize % 2].refused_count += results.iter().filter(|it| it.is_err()).count();
                }
            }
            let mut batches = node.take_sent_batches();
            // A small batch is sent in two classes.
            batches.dedup();
            for batch in batches {
                let relay_index = self.random.random_range(0..SEAT_COUNT);
                self.gateways.iter_mut().for_each(|node| node.receive_batch(relay_index, &batch));
                self.unproposed.push_back(batch);
            }
        }
    }

    /// Fills the block of `slot` in the order of arrival.
    fn select_batches(&mut self, slot: u64) {
        let mut free_weight = BLOCK_LIMIT;
        while let Some(batch) = self.unproposed.pop_front_if(|batch| batch.get_weight() <= free_weight) {
            free_weight -= batch.get_weight();
            for entry in batch.get_entries() {
                let outcome =
                    &mut self.outcomes[usize::from(!self.addresses[..PAYER_COUNT].contains(&entry.get_sender()))];
                outcome.executed_count += 1;
                let missed_count = slot - 1 - self.submission_slots.remove(entry.get_id()).expect("it is sent once");
                outcome.max_missed_count = outcome.max_missed_count.max(missed_count);
            }
            self.selected.push(batch);
        }
    }

    /// Gives the selected block to each gateway, and finalizes its parent.
    fn deliver_block(&mut self) {
        let batches = std::mem::take(&mut self.selected);
        for node in &mut self.gateways {
            let (block, executed) = node.ledger.build_block(node.build_template(), Vec::new(), &batches).unwrap();
            node.pin_block(&block, &batches);
            node.submit_input(MempoolInput::Executed { executed: executed.clone(), busy_us: 1 });
            if node.head.height.0 > 0 {
                node.finalize_head();
            }
            node.head = executed.id;
        }
    }

    /// Runs for `slot_count` slots with a flood of `flood_percent` of the capacity, and returns the outcomes of that time.
    /// Each payer keeps to one gateway, and each flooding account uses all.
    fn run_slots(&mut self, slot_count: u64, flood_percent: usize) -> [Outcome; 2] {
        let gateway_count = self.gateways.len();
        for _ in 0..slot_count * SLOT_MS / STEP_MS {
            let now_ms = self.gateways[0].now_ms;
            let flood_count = CAPACITY_PER_SECOND * flood_percent * STEP_MS as usize / (100 * 1000 * gateway_count);
            for gateway_index in 0..gateway_count {
                let flood_indices = PAYER_COUNT..self.addresses.len();
                let sender_indices =
                    (0..flood_count).map(|_| self.random.random_range(flood_indices.clone())).collect();
                self.submit_transfers(gateway_index, 1, sender_indices);
            }
            let payer_index = (now_ms / STEP_MS) as usize % PAYER_COUNT;
            self.submit_transfers(payer_index % gateway_count, 0, vec![payer_index]);
            self.advance_gateways();
            match (now_ms + STEP_MS) % SLOT_MS {
                0 => self.select_batches((now_ms + STEP_MS) / SLOT_MS),
                PROPOSAL_DELAY_MS if now_ms > SLOT_MS => self.deliver_block(),
                _ => {}
            }
        }
        std::mem::take(&mut self.outcomes)
    }
}

/// Asserts that no payer is refused or misses more than `max_missed_count` blocks, from `onset_slot_count` slots after the
/// start of a flood on, that the blocks are full, and that the backlog is gone six slots after the flood.
fn check_flood(mut cluster: Cluster, flood_percent: usize, onset_slot_count: u64, max_missed_count: u64) {
    const SLOT_COUNT: u64 = 16;
    cluster.run_slots(4, 0);
    cluster.run_slots(onset_slot_count, flood_percent);
    let [payers, flood] = cluster.run_slots(SLOT_COUNT, flood_percent);
    assert!(payers.refused_count == 0 && payers.max_missed_count <= max_missed_count, "{flood_percent}%: {payers:?}");
    assert!(flood.executed_count >= SLOT_COUNT as usize * BLOCK_LIMIT * 85 / 100, "{flood_percent}%: {flood:?}");
    cluster.run_slots(6, 0);
    let [payers, flood] = cluster.run_slots(2, 0);
    assert_eq!((payers.max_missed_count, flood.executed_count), (0, 0), "{flood_percent}%");
}

#[test]
fn payers_are_served_from_the_start_of_a_flood_of_few_accounts() {
    for (gateway_count, account_count, flood_percent) in [(1, 1, 150), (2, 1, 1000), (2, 10, 300)] {
        check_flood(Cluster::start(gateway_count, account_count), flood_percent, 0, 1);
    }
}

#[test]
fn payers_are_served_from_the_start_of_a_flood_of_many_accounts() {
    for flood_percent in [150, 300, 1000] {
        check_flood(Cluster::start(2, MANY_ACCOUNT_COUNT), flood_percent, 0, 1);
    }
}

#[test]
fn payers_are_served_once_final_blocks_show_a_flood_that_is_small_at_each_gateway() {
    for flood_percent in [150, 1000] {
        check_flood(Cluster::start(10, MANY_ACCOUNT_COUNT), flood_percent, 16, 1);
    }
}

#[test]
#[should_panic(expected = "known issue: payers are refused")]
fn known_issue_flood_of_new_accounts_through_many_gateways_delays_payers() {
    let mut cluster = Cluster::start(10, MANY_ACCOUNT_COUNT);
    cluster.run_slots(4, 0);
    let [payers, _] = cluster.run_slots(8, 1000);
    assert!(payers.refused_count == 0 && payers.max_missed_count <= 1, "known issue: payers are refused or delayed");
}

#[test]
fn sender_of_most_of_the_capacity_is_neither_refused_nor_delayed_without_an_overload() {
    for load_percent in [25, 80] {
        let mut cluster = Cluster::start(1, 1);
        cluster.run_slots(4, 0);
        let [_, bank] = cluster.run_slots(12, load_percent);
        assert_eq!((bank.refused_count, bank.max_missed_count), (0, 0), "{load_percent}%");
    }
}
