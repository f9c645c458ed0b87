//! Measures the CPU time of a gateway's and a validator's mempool, without signature checks and execution.
//!
//! ```text
//! cargo run --release -p tilbury-mempool --example mempool_benchmark -- [TRANSFERS_PER_SECOND] [ACCOUNT_COUNT] [GATEWAY_COUNT]
//! ```
//!
//! One of 5 gateways by default gets its share of the transfers, and the rest arrives in peers' batches. Senders follow Zipf's
//! law with exponent 1, and finality lags by two blocks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cpu_time::ThreadTime;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_fetch::PeerInfo;
use tilbury_ledger::Ledger;
use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, derive_keyless_address};
use tilbury_mempool::{
    EntryList, Gossip, ListVerdict, Mempool, MempoolConfig, MempoolEffect, MempoolInput, SubmissionId, Verifier,
};
use tilbury_types::{
    Action, Amount, Authorization, Batch, BatchEntry, BlockTemplate, ChainId, Ed25519Signature, Lane, MAX_BLOCK_LIMIT,
    NetworkKey, Operation, OperationError, Outbound, PROTOCOL_VERSION_1, PeerVersion, Reference, SeatIndex, Slot,
    Stake, Time, Transaction, TransactionBody, Transfer,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PEER_COUNT: u8 = 45;
const BATCH_LENGTH: usize = 1000;
const WARM_UP_SLOT_COUNT: u64 = 6;
const SLOT_COUNT: u64 = 16;

struct NoVerifier;

impl Verifier for NoVerifier {
    fn verify_lists(&self, lists: &[EntryList]) -> Vec<ListVerdict> {
        vec![ListVerdict::default(); lists.len()]
    }

    fn verify_operation(&self, _operation: &Operation) -> Result<(), OperationError> {
        Ok(())
    }
}

struct Node {
    mempool: Mempool,
    time: Time,
    sent: Vec<Outbound>,
    /// The total and the longest CPU time of each stage.
    cpu_times: BTreeMap<&'static str, (Duration, Duration)>,
}

impl Node {
    fn record_time(&mut self, stage_name: &'static str, start: ThreadTime) {
        let (elapsed, (total, longest)) = (start.elapsed(), self.cpu_times.entry(stage_name).or_default());
        (*total, *longest) = (*total + elapsed, elapsed.max(*longest));
    }

    /// Submits `input`, runs the jobs that it starts, and returns the other effects.
    fn submit_input(&mut self, stage_name: &'static str, input: MempoolInput) -> Vec<MempoolEffect> {
        let (start, mut other_effects) = (ThreadTime::now(), Vec::new());
        let effects = self.mempool.handle(self.time, input);
        self.record_time(stage_name, start);
        for effect in effects {
            let job = match effect {
                MempoolEffect::Verify(job) => job,
                MempoolEffect::Send(outbound) => {
                    self.sent.push(outbound);
                    continue;
                }
                other => {
                    other_effects.push(other);
                    continue;
                }
            };
            let (start, result) = (ThreadTime::now(), job.run(&NoVerifier));
            self.record_time("jobs, on other threads", start);
            other_effects.extend(self.submit_input("job results", MempoolInput::Verified { result, duration_us: 1 }));
        }
        other_effects
    }
}

fn generate_entry(chain_id: &ChainId, account_count: usize, time_ms: u64, random: &mut StdRng) -> Result<BatchEntry> {
    let [sender, recipient] =
        [(); 2].map(|()| derive_keyless_address((account_count as f64).powf(random.random()) as usize - 1));
    let transfer =
        Transfer { recipient, lane: Lane(0), asset: PAYMENT_ASSET, amount: Amount(1), reference: Reference::None };
    let (chain_prefix, salt, action) = (chain_id.get_prefix(), random.random(), Action::Transfer(transfer));
    let body =
        TransactionBody { chain_prefix, sender, salt, valid_until_ms: time_ms + 60_000, offline_max_fee: None, action };
    Ok(BatchEntry::new(chain_id, Transaction { body, authorization: Authorization::Ed25519(Ed25519Signature::ZERO) })?)
}

fn main() -> Result<()> {
    let read_argument = |index: usize, default: usize| std::env::args().nth(index).map_or(Ok(default), |it| it.parse());
    let (rate, account_count) = (read_argument(1, 500_000)?, read_argument(2, 10_000_000)?);
    let gateway_count = read_argument(3, 5)? as u64;
    let mut builder = GenesisBuilder::new(4, 0, 0);
    (builder.keyless_account_count, builder.parameters.max_block_transaction_count) = (account_count, MAX_BLOCK_LIMIT);
    let (genesis, allocations) = builder.build();
    let (mut ledger, chain_id) = (Ledger::from_genesis(&genesis, &allocations)?, genesis.compute_chain_id());
    let (parameters, genesis, random) = (genesis.parameters, Arc::new(genesis), &mut StdRng::seed_from_u64(0));
    let mut nodes = [true, false].map(|is_gateway| {
        let (genesis, own_key, is_validator) = (genesis.clone(), NetworkKey([0xff; 32]), !is_gateway);
        let config = MempoolConfig { genesis, own_key, is_validator, is_gateway, verifier_count: 4, random_seed: 0 };
        let mempool = Mempool::new(config, ledger.get_finalized_state());
        let mut node = Node { mempool, time: Time::default(), sent: Vec::new(), cpu_times: BTreeMap::new() };
        let build_peer = |index| PeerInfo {
            key: NetworkKey([index; 32]),
            stake: Stake(1),
            round_trip_us: Some(1000),
            version: PeerVersion::LATEST,
        };
        node.submit_input("other", MempoolInput::Peers((0..PEER_COUNT).map(build_peer).collect()));
        node.submit_input("other", MempoolInput::CaughtUp(true));
        node
    });
    let step_count = (rate as u64 * parameters.slot_duration_ms / 1000 / BATCH_LENGTH as u64).max(1);
    let (mut branch, mut executed_count) = (VecDeque::from([ledger.get_finalized_header().compute_id()]), 0);
    for slot in (1..=WARM_UP_SLOT_COUNT + SLOT_COUNT).map(Slot) {
        for step in 0..step_count {
            let time_ms =
                parameters.get_slot_start_ms(Slot(slot.0 - 1)) + step * parameters.slot_duration_ms / step_count;
            nodes.iter_mut().for_each(|node| node.time = Time { monotonic_us: 1000 * time_ms, slot_clock_ms: time_ms });
            let entries = (0..BATCH_LENGTH).map(|_| generate_entry(&chain_id, account_count, time_ms, random));
            let (entries, mut messages) = (entries.collect::<Result<Vec<_>>>()?, Vec::new());
            if step % gateway_count == 0 {
                nodes[0].submit_input("submission", MempoolInput::Submit(SubmissionId(step), entries));
            } else {
                messages.push((NetworkKey([random.random_range(0..PEER_COUNT); 32]), Arc::new(Batch::new(entries)?)));
            }
            nodes[0].submit_input("timers", MempoolInput::Timer);
            for outbound in nodes[0].sent.drain(..) {
                if let Gossip::Batch(batch) | Gossip::RelayRequest(batch) =
                    Gossip::decode(&chain_id, None, &outbound.payload)?
                {
                    messages.push((outbound.to[0], batch));
                }
            }
            for (peer, batch) in messages {
                for node in &mut nodes {
                    node.submit_input("batch", MempoolInput::Received(peer, Gossip::Batch(batch.clone())));
                }
            }
        }
        let (parent, proposer, attestations) = (branch[branch.len() - 1], SeatIndex(0), Vec::new());
        let template = BlockTemplate {
            protocol_version: PROTOCOL_VERSION_1,
            parent,
            slot,
            source: parent,
            proposer,
            attestations,
        };
        let Some(MempoolEffect::Selected { template, batches, .. }) =
            nodes[1].submit_input("selection", MempoolInput::Select(template)).pop()
        else {
            anyhow::bail!("the validator selected no content")
        };
        let (block, executed) = ledger.build_block(template, Vec::new(), &batches)?;
        let (hash, block) = (executed.id.hash, Arc::new(block));
        branch.push_back(executed.id);
        if branch.len() > 2 {
            branch.pop_front();
            ledger.finalize(&branch[0].hash)?;
        }
        drop(batches);
        for node in &mut nodes {
            node.submit_input(
                "block",
                MempoolInput::Pin { hash, block: block.clone(), batches: Vec::new(), holders: Vec::new() },
            );
            node.submit_input("block", MempoolInput::Executed { executed: executed.clone(), busy_us: 1 });
            node.submit_input("finalization", MempoolInput::Finalized(ledger.get_finalized_state()));
        }
        executed_count += executed.receipts.len() as u64;
        if slot.0 == WARM_UP_SLOT_COUNT {
            nodes.iter_mut().for_each(|node| node.cpu_times.clear());
            executed_count = 0;
        }
    }
    let offered_count = SLOT_COUNT * step_count * BATCH_LENGTH as u64;
    ensure!(
        executed_count >= offered_count * 95 / 100,
        "only {executed_count} of {offered_count} transfers were executed"
    );
    let duration_s = (SLOT_COUNT * parameters.slot_duration_ms) as f64 / 1000.0;
    for (role, node) in ["gateway", "validator"].into_iter().zip(nodes) {
        for (stage_name, (total, longest)) in node.cpu_times {
            let (core_count, longest_ms) = (total.as_secs_f64() / duration_s, longest.as_secs_f64() * 1e3);
            println!("{role:<10}{stage_name:<24}{core_count:6.3} cores, longest {longest_ms:6.1} ms");
        }
    }
    Ok(())
}
