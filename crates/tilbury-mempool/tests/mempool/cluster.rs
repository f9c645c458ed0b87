//! Several gateways of one chain in virtual time, with a flood of valid transactions and groups of other payers.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tilbury_fetch::PeerInfo;
use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, derive_keyless_address};
use tilbury_mempool::{EntryList, ListVerdict, MempoolEffect, MempoolInput, SubmissionId, Verifier};
use tilbury_types::*;

use crate::node::{BALANCE, Node, SLOT_MS, get_peer};

pub(crate) const BLOCK_LIMIT: usize = 16_384;
const STEP_MS: u64 = 25;
const SEAT_COUNT: u8 = 45;
const CAPACITY_PER_SECOND: usize = BLOCK_LIMIT * 1000 / SLOT_MS as usize;
/// The accounts below this index send one transfer per second each. The others flood.
const PAYER_COUNT: usize = 1000 / STEP_MS as usize;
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

/// Further payers, whose transfers arrive at random times from random ones of their accounts. Each account keeps to one
/// gateway.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PayerGroup {
    pub(crate) account_count: usize,
    /// Transfers per second of all accounts together.
    pub(crate) rate: usize,
    pub(crate) start_slot: u64,
}

/// How a flooding account chooses its gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FloodRouting {
    AllGateways,
    OneGateway,
}

/// What became of one group of senders.
#[derive(Clone, Debug, Default)]
pub(crate) struct Outcome {
    pub(crate) refused_count: usize,
    pub(crate) executed_count: usize,
    /// Number of transactions that have missed more than one block.
    pub(crate) late_count: usize,
    /// The most blocks that a transaction has missed.
    pub(crate) max_missed_count: u64,
}

const PAYER_GROUP_INDEX: usize = 0;
const FLOOD_GROUP_INDEX: usize = 1;
const FIRST_FURTHER_GROUP_INDEX: usize = 2;

pub(crate) struct Cluster {
    gateways: Vec<Node>,
    chain_id: ChainId,
    addresses: Vec<Address>,
    flood_indices: Range<usize>,
    pub(crate) flood_routing: FloodRouting,
    /// Each with the indices of its accounts.
    further_groups: Vec<(PayerGroup, Range<usize>)>,
    random: Xoshiro256PlusPlus,
    /// The time that a batch takes to the other gateways and to the proposer.
    pub(crate) batch_delay_ms: u64,
    /// Each with the time of its arrival, and whether it is deferrable.
    in_flight: VecDeque<(u64, Arc<Batch>, bool)>,
    /// The urgent batches, and the deferrable ones.
    unproposed: [VecDeque<Arc<Batch>>; 2],
    sent_digests: HashSet<Hash>,
    selected: Vec<Arc<Batch>>,
    /// The slot in which each transaction was submitted, and the index of its group.
    submissions: HashMap<TransactionId, (u64, usize)>,
    /// Those of the regular payers, of the flood, and of each further group.
    outcomes: Vec<Outcome>,
}

impl Cluster {
    pub(crate) fn start(gateway_count: usize, flood_account_count: usize, further_groups: &[PayerGroup]) -> Self {
        let flood_indices = PAYER_COUNT..PAYER_COUNT + flood_account_count;
        let mut account_count = flood_indices.end;
        let assign_accounts = |group: &PayerGroup| {
            let first_index = account_count;
            account_count += group.account_count;
            (*group, first_index..account_count)
        };
        let further_groups = Vec::from_iter(further_groups.iter().map(assign_accounts));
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
            flood_indices,
            flood_routing: FloodRouting::AllGateways,
            outcomes: vec![Outcome::default(); FIRST_FURTHER_GROUP_INDEX + further_groups.len()],
            further_groups,
            random: Xoshiro256PlusPlus::seed_from_u64(1),
            batch_delay_ms: 0,
            in_flight: VecDeque::new(),
            unproposed: Default::default(),
            sent_digests: HashSet::new(),
            selected: Vec::new(),
            submissions: HashMap::new(),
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
        self.submissions.extend(entries.iter().map(|entry| (*entry.get_id(), (node.now_ms / SLOT_MS, group_index))));
        let id = SubmissionId(node.now_ms * self.outcomes.len() as u64 + group_index as u64);
        node.submit_input(MempoolInput::Submit(id, entries));
    }

    /// Submits one transfer of each of `sender_indices` at its account's own gateway.
    fn route_transfers(&mut self, group_index: usize, sender_indices: &[usize]) {
        let gateway_count = self.gateways.len();
        for gateway_index in 0..gateway_count {
            let routed_indices = sender_indices.iter().filter(|index| *index % gateway_count == gateway_index);
            self.submit_transfers(gateway_index, group_index, routed_indices.copied().collect());
        }
    }

    fn draw_senders(&mut self, indices: &Range<usize>, count: usize) -> Vec<usize> {
        (0..count).map(|_| self.random.random_range(indices.clone())).collect()
    }

    /// Submits the transfers of one step.
    fn submit_load(&mut self, flood_percent: usize) {
        let (now_ms, gateway_count) = (self.gateways[0].now_ms, self.gateways.len());
        let flood_indices = self.flood_indices.clone();
        let flood_count = CAPACITY_PER_SECOND * flood_percent * STEP_MS as usize / (100 * 1000 * gateway_count);
        if self.flood_routing == FloodRouting::OneGateway {
            let sender_indices = self.draw_senders(&flood_indices, flood_count * gateway_count);
            self.route_transfers(FLOOD_GROUP_INDEX, &sender_indices);
        } else {
            for gateway_index in 0..gateway_count {
                let sender_indices = self.draw_senders(&flood_indices, flood_count);
                self.submit_transfers(gateway_index, FLOOD_GROUP_INDEX, sender_indices);
            }
        }
        let payer_index = (now_ms / STEP_MS) as usize % PAYER_COUNT;
        self.submit_transfers(payer_index % gateway_count, PAYER_GROUP_INDEX, vec![payer_index]);
        for (group_index, (group, indices)) in (FIRST_FURTHER_GROUP_INDEX..).zip(self.further_groups.clone()) {
            if now_ms >= group.start_slot * SLOT_MS {
                let sender_indices = self.draw_senders(&indices, group.rate * STEP_MS as usize / 1000);
                self.route_transfers(group_index, &sender_indices);
            }
        }
    }

    /// Advances the time by one step, and passes each gateway's new batches to the others through a seat.
    fn advance_gateways(&mut self) {
        for gateway_index in 0..self.gateways.len() {
            let node = &mut self.gateways[gateway_index];
            node.advance_time(STEP_MS);
            for effect in node.effects.drain(..) {
                if let MempoolEffect::Reply(id, results) = effect {
                    let group_index = id.0 as usize % self.outcomes.len();
                    self.outcomes[group_index].refused_count += results.iter().filter(|it| it.is_err()).count();
                }
            }
            let mut batches = node.take_sent_batches();
            // A small batch is sent in two classes, and one that waits for long is repeated.
            batches.retain(|batch| self.sent_digests.insert(batch.get_digest()));
            for batch in batches {
                let is_deferrable = node.deferrable_digests.remove(&batch.get_digest());
                self.in_flight.push_back((node.now_ms + self.batch_delay_ms, batch, is_deferrable));
            }
            let now_ms = node.now_ms;
            while let Some((_, batch, is_deferrable)) = self.in_flight.pop_front_if(|(time_ms, ..)| *time_ms <= now_ms)
            {
                let relay_index = self.random.random_range(0..SEAT_COUNT);
                self.gateways.iter_mut().for_each(|node| node.receive_batch(relay_index, &batch));
                self.unproposed[usize::from(is_deferrable)].push_back(batch);
            }
        }
    }

    /// Fills the block of `slot` in the order of arrival, with the deferrable batches last.
    fn select_batches(&mut self, slot: u64) {
        let mut free_weight = BLOCK_LIMIT;
        while let Some(queue) = self.unproposed.iter_mut().find(|queue| !queue.is_empty())
            && let Some(batch) = queue.pop_front_if(|batch| batch.get_weight() <= free_weight)
        {
            free_weight -= batch.get_weight();
            for entry in batch.get_entries() {
                let (submission_slot, group_index) = self.submissions.remove(entry.get_id()).expect("it is sent once");
                let (outcome, missed_count) = (&mut self.outcomes[group_index], slot - 1 - submission_slot);
                outcome.executed_count += 1;
                outcome.late_count += usize::from(missed_count > 1);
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

    /// Runs for `slot_count` slots with a flood of `flood_percent` of the capacity. Returns the outcomes of that time: those
    /// of the regular payers, of the flood, and of each further group.
    pub(crate) fn run_slots(&mut self, slot_count: u64, flood_percent: usize) -> Vec<Outcome> {
        for _ in 0..slot_count * SLOT_MS / STEP_MS {
            let now_ms = self.gateways[0].now_ms;
            self.submit_load(flood_percent);
            self.advance_gateways();
            match (now_ms + STEP_MS) % SLOT_MS {
                0 => self.select_batches((now_ms + STEP_MS) / SLOT_MS),
                PROPOSAL_DELAY_MS if now_ms > SLOT_MS => self.deliver_block(),
                _ => {}
            }
        }
        self.outcomes.iter_mut().map(std::mem::take).collect()
    }
}
