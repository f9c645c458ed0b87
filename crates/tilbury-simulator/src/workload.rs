//! The payers, and the validator owners whose staking transactions swap seats.
//!
//! A payer submits again only if its gateway has refused the submission or has stopped, so a lost batch stays lost.
//! A hedging payer also uses a second gateway while its own reports a long delivery delay.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, LazyLock};

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tilbury_mempool::{Gossip, SubmissionId, SubmitError, SubmitResult};
use tilbury_replica::{NetworkEvent, ReplicaInput};
use tilbury_types::{
    Action, Address, Amount, Batch, BatchEntry, BlockId, ChainId, Genesis, GovernanceAction, GovernanceRequest, Height,
    Lane, MAX_VALIDITY_MS, Reference, STAKING_ASSET, Stake, StakingAction, Term, Transaction, TransactionBody,
    TransactionId, Transfer, fixtures,
};

use crate::checks::{CheckResult, FinalChain, StoredBlock, Violation};
use crate::cluster::{Cluster, ProcessId, VALID_AUTHORIZATION};
use crate::governor::Governor;
use crate::keyed_payers::{KeyedPayers, Route};
use crate::keys::to_network_key;
use crate::{BASE_STAKE, Random, Scenario};

/// Number of user accounts.
pub(crate) const ACCOUNT_COUNT: usize = 4;
/// The stake of a validator that does not compete for a seat. It ranks below every seat.
pub(crate) const STANDBY_STAKE: Stake = Stake(BASE_STAKE.0 - 1);
/// One in this many submissions goes to two gateways, or twice to one, and one in this many transfers is an overdraft.
const IRREGULARITY_INTERVAL: u32 = 16;
pub(crate) const VALIDITY_MS: u64 = MAX_VALIDITY_MS * 9 / 10;
/// Time from the last fault and from a submission within which the submission must be final.
const SETTLEMENT_TIMEOUT_MS: u64 = 30_000;
/// The delivery delay of its gateway from which a payer also uses another one.
const MAX_DELIVERY_DELAY_US: u64 = 350_000;
/// Number of gateways that a payer with failover tries before it gives up a transfer that is refused as overload.
const MAX_ATTEMPT_COUNT: usize = 2;
/// Distinguishes the ID of the copy for that other gateway.
const HEDGE_ID_FLAG: u64 = 1 << 62;

static ACCOUNTS: LazyLock<[Address; ACCOUNT_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|index| fixtures::derive_account_key(index).get_address()));

/// Returns a valid transaction from `sender` that is signed at `now_ms`.
pub(crate) fn build_entry(chain_id: &ChainId, now_ms: u64, salt: u64, sender: Address, action: Action) -> BatchEntry {
    let (chain_prefix, valid_until_ms) = (chain_id.get_prefix(), now_ms + VALIDITY_MS);
    let body = TransactionBody { chain_prefix, sender, salt, valid_until_ms, offline_max_fee: None, action };
    BatchEntry::new(chain_id, Transaction { body, authorization: VALID_AUTHORIZATION }).expect("it is well-formed")
}

pub(crate) fn draw_account(random: &mut Random) -> Address {
    ACCOUNTS[random.random_range(0..ACCOUNT_COUNT)]
}

/// Returns a payment to a user account, which may exceed any balance.
pub(crate) fn draw_payment(random: &mut Random) -> Transfer {
    let recipient = draw_account(random);
    let is_overdraft = random.random_ratio(1, IRREGULARITY_INTERVAL);
    let amount = Amount(random.random_range(1..1000) + if is_overdraft { 2 * fixtures::INITIAL_BALANCE.0 } else { 0 });
    Transfer { recipient, lane: Lane(0), asset: STAKING_ASSET, amount, reference: Reference::None }
}

/// Returns a transfer between two user accounts.
pub(crate) fn draw_transfer(chain_id: &ChainId, now_ms: u64, random: &mut Random) -> BatchEntry {
    let (sender, transfer) = (draw_account(random), draw_payment(random));
    build_entry(chain_id, now_ms, random.random_range(0..1 << 48), sender, Action::Transfer(transfer))
}

struct Submission {
    /// Its transactions that no node has reported final.
    entries: Vec<BatchEntry>,
    first_sent_ms: u64,
    /// The process that has accepted it or has not answered yet.
    gateway: Option<ProcessId>,
    is_hedged: bool,
    /// The gateway of its payer's region.
    home_gateway: usize,
    /// Number of times that a payer with failover has taken it to another gateway.
    failover_count: usize,
}

impl Submission {
    /// Returns whether a running process has accepted it or has not answered yet.
    fn is_held(&self, cluster: &Cluster<'_>) -> bool {
        self.gateway.is_some_and(|gateway| cluster.find_process(gateway.node).is_some_and(|it| it.id == gateway))
    }
}

pub(crate) struct Workload<'a> {
    scenario: &'a Scenario,
    chain_id: ChainId,
    owners: Vec<Address>,
    pub(crate) governor: Governor,
    keyed_payers: KeyedPayers,
    random: Random,
    next_submission_us: u64,
    submission_count: u64,
    pending_submissions: BTreeMap<SubmissionId, Submission>,
    /// The submission of each transaction, and its time in the case of a transfer.
    transactions: HashMap<TransactionId, (SubmissionId, Option<u64>)>,
    /// The highest height whose receipts were removed from `pending_submissions`.
    settled_height: Height,
    /// The transactions that executed up to that height without a current submission.
    unsubmitted_ids: HashSet<TransactionId>,
    pub(crate) final_transfer_count: u64,
    /// The transfers that their payers gave up. A repetition may still execute one, but its latency does not count.
    pub(crate) refused_ids: HashSet<TransactionId>,
    pub(crate) skipped_count: u64,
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
            governor: Governor::new(genesis, scenario.get_first_round_version()),
            keyed_payers: KeyedPayers::new(genesis.compute_chain_id(), Random::from_rng(&mut random.clone())),
            random,
            next_submission_us: 1000 * (scenario.get_first_slot_ms() + scenario.parameters.slot_duration_ms),
            submission_count: 0,
            pending_submissions: BTreeMap::new(),
            transactions: HashMap::new(),
            settled_height: Height(0),
            unsubmitted_ids: HashSet::new(),
            final_transfer_count: 0,
            refused_ids: HashSet::new(),
            skipped_count: 0,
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
            let time_ms = cluster.get_now_ms() - self.scenario.get_first_slot_ms();
            let factor = self.scenario.clients.burst.map_or(1.0, |burst| burst.compute_factor(time_ms));
            let draw_entry = |_| draw_transfer(&self.chain_id, cluster.get_now_ms(), &mut self.random);
            let entries = (0..(factor * self.scenario.submission_size as f64) as usize).map(draw_entry).collect();
            self.submit_entries(cluster, entries, Some(cluster.get_now_us()));
        }
    }

    fn submit_entries(&mut self, cluster: &mut Cluster<'_>, entries: Vec<BatchEntry>, time_us: Option<u64>) {
        let id = SubmissionId(self.submission_count);
        self.submission_count += 1;
        self.transactions.extend(entries.iter().map(|entry| (*entry.get_id(), (id, time_us))));
        if self.random.random_ratio(1, IRREGULARITY_INTERVAL) {
            let delay_us = self.random.random_range(0..=1000 * self.scenario.clients.max_repetition_delay_ms);
            send_entries(self.scenario, &mut self.random, cluster, SubmissionId(!id.0), &entries, delay_us);
        }
        let (home_gateway, gateway) = send_entries(self.scenario, &mut self.random, cluster, id, &entries, 0);
        let first_sent_ms = cluster.get_now_ms();
        let submission =
            Submission { entries, first_sent_ms, gateway, is_hedged: false, home_gateway, failover_count: 0 };
        self.pending_submissions.insert(id, submission);
    }

    pub(crate) fn submit_governance_action(&mut self, cluster: &mut Cluster<'_>) {
        if self.scenario.clients.has_governance
            && let Some(entry) = self.governor.take_next_entry(cluster.get_now_ms())
        {
            self.submit_entries(cluster, vec![entry], None);
        }
    }

    pub(crate) fn submit_compound_transactions(&mut self, cluster: &mut Cluster<'_>) {
        if !self.scenario.clients.has_compound_transactions {
            return;
        }
        for (route, entry) in self.keyed_payers.start_slot(cluster.get_now_ms()) {
            if route == Route::Gossip {
                self.gossip_entry(cluster, entry);
            } else if !self.transactions.contains_key(entry.get_id()) && !self.unsubmitted_ids.contains(entry.get_id())
            {
                self.submit_entries(cluster, vec![entry], None);
            }
        }
    }

    /// Gives every validator a batch with `entry` and as many transfers as make it pass the fee check.
    fn gossip_entry(&mut self, cluster: &mut Cluster<'_>, entry: BatchEntry) {
        let transfers =
            (0..entry.get_weight()).map(|_| draw_transfer(&self.chain_id, cluster.get_now_ms(), &mut self.random));
        let batch =
            Arc::new(Batch::new(transfers.chain([entry]).collect()).expect("the entry weighs under half a batch"));
        let validator_count = self.scenario.stakes.len();
        for node in 0..validator_count {
            let event = NetworkEvent::Gossip(to_network_key(validator_count), Gossip::Batch(batch.clone()));
            cluster.submit_input(node, ReplicaInput::Network(event));
        }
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
        for schedule in self.scenario.limit_schedules.iter().filter(|schedule| schedule.term == next_term) {
            self.keyed_payers.schedule_limits(*schedule);
        }
        // The governor replaces the authority's key, and cancels every schedule.
        let may_schedule = next_term == Term(1) && !self.scenario.clients.has_governance;
        if let Some(schedule) = self.scenario.version_schedule.filter(|_| may_schedule) {
            let action = GovernanceAction::ScheduleVersion(schedule);
            let action = Action::Governance(Box::new(GovernanceRequest { fee_asset: STAKING_ASSET, action }));
            let authority = fixtures::derive_authority_key().get_address();
            entries.push(build_entry(&self.chain_id, cluster.get_now_ms(), 0, authority, action));
        }
        if !entries.is_empty() {
            self.submit_entries(cluster, entries, None);
        }
    }

    pub(crate) fn record_reply(&mut self, id: SubmissionId, results: &[SubmitResult]) {
        let Some(submission) = self.pending_submissions.get_mut(&id) else { return };
        let is_transfer = matches!(submission.entries[0].to_transaction().body.action, Action::Transfer(_));
        let clients = &self.scenario.clients;
        let is_last_attempt = !clients.has_failover || submission.failover_count + 1 >= MAX_ATTEMPT_COUNT;
        if is_transfer && clients.drops_refusals && is_last_attempt && results.contains(&Err(SubmitError::Overloaded)) {
            let refused = submission.entries.extract_if(.., |entry| !results.contains(&Ok(*entry.get_id())));
            self.refused_ids.extend(refused.map(|entry| *entry.get_id()));
            if submission.entries.is_empty() {
                self.pending_submissions.remove(&id);
            }
        } else if submission.entries[0].is_compound()
            && matches!(results, [Err(SubmitError::Refused(_) | SubmitError::Invalid(_))])
        {
            self.transactions.remove(submission.entries[0].get_id());
            self.pending_submissions.remove(&id);
        } else if results.iter().any(Result::is_err) {
            submission.gateway = None;
        }
    }

    /// Takes the submissions that a gateway has refused, or has lost with its process, to the next nearest gateway.
    pub(crate) fn fail_over_submissions(&mut self, cluster: &mut Cluster<'_>) {
        if !self.scenario.clients.has_failover {
            return;
        }
        for (id, submission) in &mut self.pending_submissions {
            if !submission.is_held(cluster) {
                let (home, others) =
                    (submission.home_gateway, self.scenario.list_other_gateways(submission.home_gateway));
                let gateway = *others.get(submission.failover_count % (others.len() + 1)).unwrap_or(&home);
                let input = ReplicaInput::Submit(*id, submission.entries.clone());
                submission.gateway =
                    cluster.submit_delayed_input(gateway, self.scenario.get_detour_us(home, gateway), input);
                submission.failover_count += 1;
            }
        }
    }

    /// Sends the submissions of each slow gateway also to the nearest gateway that is not slow.
    pub(crate) fn hedge_submissions(&mut self, cluster: &mut Cluster<'_>) {
        let is_timely = |cluster: &Cluster<'_>, gateway: usize| {
            let metrics = cluster.find_process(gateway).map(|process| process.replica.get_mempool().get_metrics());
            metrics.is_some_and(|metrics| metrics.delivery_delay_us <= MAX_DELIVERY_DELAY_US)
        };
        for home in self.scenario.list_client_gateways().filter(|_| self.scenario.clients.is_hedging) {
            let others = (!is_timely(cluster, home)).then(|| self.scenario.list_other_gateways(home));
            let Some(other) = others.into_iter().flatten().find(|other| is_timely(cluster, *other)) else {
                continue;
            };
            for (id, submission) in &mut self.pending_submissions {
                if submission.gateway.is_some_and(|it| it.node == home)
                    && !std::mem::replace(&mut submission.is_hedged, true)
                {
                    let input = ReplicaInput::Submit(SubmissionId(id.0 | HEDGE_ID_FLAG), submission.entries.clone());
                    cluster.submit_delayed_input(other, self.scenario.get_detour_us(home, other), input);
                }
            }
        }
    }

    /// Submits again what a gateway has refused, or has lost with its process, and drops what has expired.
    pub(crate) fn retry_submissions(&mut self, cluster: &mut Cluster<'_>) {
        self.pending_submissions.retain(|_, submission| cluster.get_now_ms() < submission.first_sent_ms + VALIDITY_MS);
        for (id, submission) in &mut self.pending_submissions {
            if !submission.is_held(cluster) {
                submission.gateway =
                    send_entries(self.scenario, &mut self.random, cluster, *id, &submission.entries, 0).1;
            }
        }
    }

    /// Records that some node has reported `tip` final. After a power loss of all nodes, none may report an ancestor.
    pub(crate) fn record_final_blocks(&mut self, chain: &FinalChain, tip: BlockId) -> CheckResult {
        while self.settled_height < tip.height {
            self.settled_height = self.settled_height.next();
            let block = chain.store.find_ancestor(&tip.hash, self.settled_height).expect("the store has every block");
            self.record_block(block)?;
        }
        Ok(())
    }

    fn record_block(&mut self, block: &StoredBlock) -> CheckResult {
        let entry_count: usize = block.batches.iter().map(|batch| batch.get_entries().len()).sum();
        self.skipped_count += (entry_count - block.transaction_ids.len()) as u64;
        block.receipts.iter().try_for_each(|receipt| self.governor.check_receipt(receipt))?;
        for transaction_id in &block.transaction_ids {
            let Some((id, time_us)) = self.transactions.get(transaction_id) else {
                self.unsubmitted_ids.insert(*transaction_id);
                continue;
            };
            self.final_transfer_count += u64::from(time_us.is_some());
            let Some(Submission { entries, .. }) = self.pending_submissions.get_mut(id) else { continue };
            entries.retain(|entry| entry.get_id() != transaction_id);
            if entries.is_empty() {
                self.pending_submissions.remove(id);
            }
        }
        Ok(())
    }

    /// Returns the time at which the transfer with `id` was first submitted, if its latency counts.
    pub(crate) fn find_submission_time_us(&self, id: &TransactionId) -> Option<u64> {
        let (time_us, range_ms) = (self.transactions.get(id)?.1?, self.scenario.clients.measured_range_ms.as_ref());
        let is_measured = range_ms.is_none_or(|it| it.contains(&(time_us / 1000 - self.scenario.get_first_slot_ms())));
        (is_measured && !self.refused_ids.contains(id)).then_some(time_us)
    }

    /// Returns whether everything that was submitted until `time_ms`, in the burst or in the measured range is final.
    pub(crate) fn is_settled_until(&self, now_ms: u64, time_ms: u64) -> bool {
        let clients = &self.scenario.clients;
        let burst_end_ms = clients.burst.map(|burst| burst.start_ms + burst.duration_ms);
        let end_ms = burst_end_ms.max(clients.measured_range_ms.as_ref().map(|range| range.end));
        let time_ms = time_ms.max(end_ms.map_or(0, |end_ms| self.scenario.get_first_slot_ms() + end_ms));
        time_ms <= now_ms
            && self.pending_submissions.values().next().is_none_or(|oldest| oldest.first_sent_ms > time_ms)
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

/// Sends `entries` to a random gateway after `delay_us`. Returns its index, and its process if it is running.
fn send_entries(
    scenario: &Scenario,
    random: &mut Random,
    cluster: &mut Cluster<'_>,
    id: SubmissionId,
    entries: &[BatchEntry],
    delay_us: u64,
) -> (usize, Option<ProcessId>) {
    let gateway = random.random_range(scenario.list_client_gateways());
    let delay_us = delay_us + scenario.clients.link.draw_delay_us(random);
    (gateway, cluster.submit_delayed_input(gateway, delay_us, ReplicaInput::Submit(id, entries.to_vec())))
}
