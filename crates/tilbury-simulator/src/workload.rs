//! The payers, and the validator owners whose staking transactions swap seats.
//!
//! A payer submits again only if its gateway has refused the submission or has stopped, so a lost batch stays lost.

use std::collections::{BTreeMap, HashMap};
use std::sync::LazyLock;

use rand::RngExt;
use rand::seq::SliceRandom;
use tilbury_ledger::ExecutedBlock;
use tilbury_mempool::{SubmissionId, SubmitResult};
use tilbury_replica::ReplicaInput;
use tilbury_types::{
    Action, Address, Amount, BatchEntry, ChainId, Genesis, Height, Lane, MAX_VALIDITY_MS, Reference, STAKING_ASSET,
    Stake, StakingAction, Term, Transaction, TransactionBody, TransactionId, Transfer, fixtures,
};

use crate::checks::{CheckResult, Violation};
use crate::cluster::{Cluster, ProcessId, VALID_AUTHORIZATION};
use crate::{BASE_STAKE, Random, Scenario};

/// Number of user accounts.
pub(crate) const ACCOUNT_COUNT: usize = 4;
/// The stake of a validator that does not compete for a seat. It ranks below every seat.
pub(crate) const STANDBY_STAKE: Stake = Stake(BASE_STAKE.0 - 1);
/// One in this many submissions goes to two gateways, or twice to one, and one in this many transfers is an overdraft.
const IRREGULARITY_INTERVAL: u32 = 16;
const VALIDITY_MS: u64 = MAX_VALIDITY_MS * 9 / 10;
/// Time from the last fault and from a submission within which the submission must be final.
const SETTLEMENT_TIMEOUT_MS: u64 = 30_000;

static ACCOUNTS: LazyLock<[Address; ACCOUNT_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|index| fixtures::derive_account_key(index).get_address()));

/// Returns a valid transaction from `sender` that is signed at `now_ms`. `salt` must be below 2^48.
pub(crate) fn build_entry(chain_id: &ChainId, now_ms: u64, salt: u64, sender: Address, action: Action) -> BatchEntry {
    let (chain_prefix, valid_until_ms) = (chain_id.get_prefix(), now_ms + VALIDITY_MS);
    let body = TransactionBody { chain_prefix, sender, salt, valid_until_ms, offline_max_fee: None, action };
    BatchEntry::new(chain_id, Transaction { body, authorization: VALID_AUTHORIZATION }).expect("it is well-formed")
}

/// Returns a transfer between two user accounts, which may exceed the sender's balance.
pub(crate) fn draw_transfer(chain_id: &ChainId, now_ms: u64, random: &mut Random) -> BatchEntry {
    let [sender, recipient] = [(); 2].map(|()| ACCOUNTS[random.random_range(0..ACCOUNT_COUNT)]);
    let is_overdraft = random.random_ratio(1, IRREGULARITY_INTERVAL);
    let amount = Amount(random.random_range(1..1000) + if is_overdraft { 2 * fixtures::INITIAL_BALANCE.0 } else { 0 });
    let transfer = Transfer { recipient, lane: Lane(0), asset: STAKING_ASSET, amount, reference: Reference::None };
    build_entry(chain_id, now_ms, random.random_range(0..1 << 48), sender, Action::Transfer(transfer))
}

struct Submission {
    /// Its transactions that no node has reported final.
    entries: Vec<BatchEntry>,
    first_sent_ms: u64,
    /// The process that has accepted it or has not answered yet.
    gateway: Option<ProcessId>,
}

pub(crate) struct Workload<'a> {
    scenario: &'a Scenario,
    chain_id: ChainId,
    owners: Vec<Address>,
    random: Random,
    next_submission_us: u64,
    submission_count: u64,
    pending_submissions: BTreeMap<SubmissionId, Submission>,
    /// The submission of each transaction, and its time in the case of a transfer.
    transactions: HashMap<TransactionId, (SubmissionId, Option<u64>)>,
    /// The highest height whose receipts were removed from `pending_submissions`.
    settled_height: Height,
    pub(crate) final_transfer_count: u64,
    /// The validators that have bonded their full stake, and those at [`STANDBY_STAKE`].
    bonded_validators: Vec<usize>,
    standby_validators: Vec<usize>,
    /// The last term for whose election staking transactions were submitted.
    staked_term: Term,
}

impl<'a> Workload<'a> {
    pub(crate) fn new(scenario: &'a Scenario, genesis: &Genesis, random: Random) -> Self {
        let seat_count = usize::from(scenario.parameters.seat_count);
        Self {
            scenario,
            chain_id: genesis.compute_chain_id(),
            owners: genesis.validators.iter().map(|validator| validator.owner).collect(),
            random,
            next_submission_us: 1000 * (scenario.get_first_slot_ms() + scenario.parameters.slot_duration_ms),
            submission_count: 0,
            pending_submissions: BTreeMap::new(),
            transactions: HashMap::new(),
            settled_height: Height(0),
            final_transfer_count: 0,
            bonded_validators: (0..seat_count).filter(|index| !scenario.permanent_validators.contains(index)).collect(),
            standby_validators: (seat_count..scenario.stakes.len()).collect(),
            staked_term: Term(0),
        }
    }

    pub(crate) fn get_next_time_us(&self) -> u64 {
        self.next_submission_us
    }

    /// Submits the transfers that are due.
    pub(crate) fn submit_due_transfers(&mut self, cluster: &mut Cluster<'_>) {
        while self.next_submission_us <= cluster.get_now_us() {
            let interval_factor = -(1.0 - self.random.random::<f64>()).ln();
            self.next_submission_us += 1 + (self.scenario.submission_interval_us as f64 * interval_factor) as u64;
            let draw_entry = |_| draw_transfer(&self.chain_id, cluster.get_now_ms(), &mut self.random);
            let entries = (0..self.scenario.submission_size).map(draw_entry).collect();
            self.submit_entries(cluster, entries, Some(cluster.get_now_us()));
        }
    }

    fn submit_entries(&mut self, cluster: &mut Cluster<'_>, entries: Vec<BatchEntry>, time_us: Option<u64>) {
        let id = SubmissionId(self.submission_count);
        self.submission_count += 1;
        self.transactions.extend(entries.iter().map(|entry| (*entry.get_id(), (id, time_us))));
        if self.random.random_ratio(1, IRREGULARITY_INTERVAL) {
            send_entries(self.scenario, &mut self.random, cluster, SubmissionId(!id.0), &entries);
        }
        let gateway = send_entries(self.scenario, &mut self.random, cluster, id, &entries);
        self.pending_submissions.insert(id, Submission { entries, first_sent_ms: cluster.get_now_ms(), gateway });
    }

    /// Once an election is final, submits the transactions that swap seats in the next one.
    pub(crate) fn submit_staking_transactions(&mut self, cluster: &mut Cluster<'_>, final_height: Height) {
        let next_term = self.scenario.parameters.get_elected_term(final_height).next();
        if std::mem::replace(&mut self.staked_term, next_term) == next_term {
            return;
        }
        self.bonded_validators.shuffle(&mut self.random);
        self.standby_validators.shuffle(&mut self.random);
        let build_staking_entry = |validator: usize, to_action: fn(Stake) -> StakingAction| {
            let action = Action::Staking(to_action(Stake(self.scenario.stakes[validator].0 - STANDBY_STAKE.0)));
            build_entry(&self.chain_id, cluster.get_now_ms(), next_term.0, self.owners[validator], action)
        };
        let mut entries = Vec::new();
        let pairs = self.bonded_validators.iter_mut().zip(&mut self.standby_validators);
        for (leaver, newcomer) in pairs.take(self.scenario.swap_count) {
            entries.push(build_staking_entry(*leaver, StakingAction::Unbond));
            entries.push(build_staking_entry(*newcomer, StakingAction::Bond));
            std::mem::swap(leaver, newcomer);
        }
        if !entries.is_empty() {
            self.submit_entries(cluster, entries, None);
        }
    }

    pub(crate) fn record_reply(&mut self, id: SubmissionId, results: &[SubmitResult]) {
        if let Some(submission) = self.pending_submissions.get_mut(&id).filter(|_| results.iter().any(Result::is_err)) {
            submission.gateway = None;
        }
    }

    /// Submits again what a gateway has refused, or has lost with its process, and drops what has expired.
    pub(crate) fn retry_submissions(&mut self, cluster: &mut Cluster<'_>) {
        self.pending_submissions.retain(|_, submission| cluster.get_now_ms() < submission.first_sent_ms + VALIDITY_MS);
        for (id, submission) in &mut self.pending_submissions {
            let is_running = |gateway: ProcessId| cluster.find_process(gateway.node).is_some_and(|it| it.id == gateway);
            if !submission.gateway.is_some_and(is_running) {
                submission.gateway = send_entries(self.scenario, &mut self.random, cluster, *id, &submission.entries);
            }
        }
    }

    /// Records that some node has reported `block` final.
    pub(crate) fn record_final_block(&mut self, block: &ExecutedBlock) {
        if block.id.height <= self.settled_height {
            return;
        }
        self.settled_height = block.id.height;
        for receipt in &block.receipts {
            let Some((id, time_us)) = self.transactions.get(&receipt.id) else { continue };
            self.final_transfer_count += u64::from(time_us.is_some());
            let Some(Submission { entries, .. }) = self.pending_submissions.get_mut(id) else { continue };
            entries.retain(|entry| *entry.get_id() != receipt.id);
            if entries.is_empty() {
                self.pending_submissions.remove(id);
            }
        }
    }

    /// Returns the time at which the transfer with `id` was first submitted.
    pub(crate) fn find_submission_time_us(&self, id: &TransactionId) -> Option<u64> {
        self.transactions.get(id)?.1
    }

    /// Returns whether everything that was submitted until `time_ms` is final.
    pub(crate) fn is_settled_until(&self, time_ms: u64) -> bool {
        self.pending_submissions.values().next().is_none_or(|oldest| oldest.first_sent_ms > time_ms)
    }

    /// Checks that no submission is older than the last fault by more than the timeout, at the time of a final block.
    pub(crate) fn check_settlement(&self, last_fault_ms: u64, final_block_ms: u64) -> CheckResult {
        match self.pending_submissions.values().next() {
            Some(Submission { first_sent_ms, gateway: Some(gateway), .. })
                if last_fault_ms.max(*first_sent_ms) + SETTLEMENT_TIMEOUT_MS < final_block_ms =>
            {
                Err(Violation::TransferLost(gateway.node))
            }
            _ => Ok(()),
        }
    }
}

/// Sends `entries` to a random gateway. Returns its process, or `None` if it is not running.
fn send_entries(
    scenario: &Scenario,
    random: &mut Random,
    cluster: &mut Cluster<'_>,
    id: SubmissionId,
    entries: &[BatchEntry],
) -> Option<ProcessId> {
    let gateway = scenario.stakes.len() + random.random_range(0..scenario.gateway_count);
    cluster.submit_input(gateway, ReplicaInput::Submit(id, entries.to_vec()))
}
