//! The payers, and the validator owners whose staking transactions swap seats.
//!
//! Transactions carry no signature: nodes verify those outside the ledger and consensus.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use rand::RngExt;
use rand::seq::SliceRandom;
use tilbury_types::{
    Action, Address, Amount, Authorization, Batch, BatchEntry, Ed25519Signature, FinalityCertificate, FinalityProof,
    Hash, Height, Lane, MAX_VALIDITY_MS, Reference, STAKING_ASSET, Stake, StakingAction, Term, Transaction,
    TransactionBody, Transfer, fixtures,
};

use crate::checks::CheckResult;
use crate::cluster::event::{Event, Packet};
use crate::simulation::Simulation;
use crate::{BASE_STAKE, Scenario};

/// Number of user accounts.
pub(crate) const ACCOUNT_COUNT: usize = 4;
/// The stake of a validator that does not compete for a seat. It ranks below every seat.
pub(crate) const STANDBY_STAKE: Stake = Stake(BASE_STAKE.0 - 1);
/// Time after which a payer submits a batch again.
const RESUBMISSION_INTERVAL_MS: u64 = 3000;

static ACCOUNTS: LazyLock<[Address; ACCOUNT_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|index| fixtures::derive_account_key(index).get_address()));

pub(crate) struct Workload {
    /// The time at which each batch of transfers was first submitted.
    submission_times_ms: HashMap<Hash, u64>,
    /// The batches that are not final, with the time of their last submission.
    pending_batches: Vec<(Hash, u64)>,
    /// The validators that have bonded their full stake, and those at [`STANDBY_STAKE`].
    bonded_validators: Vec<usize>,
    standby_validators: Vec<usize>,
    /// The last term for whose election staking transactions were submitted.
    staked_term: Term,
    /// By gateway: the highest height that it reported by the direct-child rule, and by either rule.
    reported_heights: Vec<[Height; 2]>,
}

impl Workload {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let seat_count = usize::from(scenario.parameters.seat_count);
        Self {
            submission_times_ms: HashMap::new(),
            pending_batches: Vec::new(),
            bonded_validators: (0..seat_count).filter(|index| !scenario.permanent_validators.contains(index)).collect(),
            standby_validators: (seat_count..scenario.stakes.len()).collect(),
            staked_term: Term(0),
            reported_heights: vec![[Height(0); 2]; scenario.gateway_count],
        }
    }
}

impl Simulation<'_, '_> {
    /// Creates a batch with one random transfer, which may exceed the sender's balance, and returns its digest.
    pub(crate) fn create_transfer_batch(&mut self) -> Hash {
        let [sender, recipient] = [(); 2].map(|()| ACCOUNTS[self.random.random_range(0..ACCOUNT_COUNT)]);
        let amount = Amount(self.random.random_range(0..fixtures::INITIAL_BALANCE.0));
        let transfer = Transfer { recipient, lane: Lane(0), asset: STAKING_ASSET, amount, reference: Reference::None };
        self.create_batch(vec![(sender, Action::Transfer(transfer))])
    }

    fn create_batch(&mut self, actions: Vec<(Address, Action)>) -> Hash {
        let (chain_prefix, valid_until_ms) = (self.chain_id.get_prefix(), self.get_now_ms() + MAX_VALIDITY_MS * 9 / 10);
        let build_entry = |(sender, action)| {
            let body = TransactionBody { chain_prefix, sender, salt: self.random.random(), valid_until_ms, action };
            let transaction = Transaction { body, authorization: Authorization::Ed25519(Ed25519Signature::ZERO) };
            BatchEntry::new(&self.chain_id, transaction).expect("the transaction is well-formed")
        };
        let batch = Batch::new(actions.into_iter().map(build_entry).collect()).expect("actions is not empty");
        let digest = batch.get_digest();
        self.store.insert_batch(Arc::new(batch));
        digest
    }

    /// Submits a new batch, and again the old ones that are not final.
    pub(crate) fn submit_transfers(&mut self) -> CheckResult {
        let delay_ms = self.random.random_range(1..2 * self.scenario.batch_interval_ms);
        self.queue.schedule_event(delay_ms, Event::Submission);
        let (now_ms, digest) = (self.get_now_ms(), self.create_transfer_batch());
        self.workload.submission_times_ms.insert(digest, now_ms);
        self.workload.pending_batches.retain(|(digest, _)| self.final_chain.find_batch_height(digest).is_none());
        let is_old = |(_, submitted_ms): &mut (Hash, u64)| *submitted_ms + RESUBMISSION_INTERVAL_MS <= now_ms;
        let old_digests = self.workload.pending_batches.extract_if(.., is_old).map(|(digest, _)| digest);
        let digests = old_digests.chain([digest]).collect();
        self.submit_batches(digests)
    }

    fn submit_batches(&mut self, digests: Vec<Hash>) -> CheckResult {
        let now_ms = self.get_now_ms();
        self.workload.pending_batches.extend(digests.iter().map(|digest| (*digest, now_ms)));
        let gateway = self.scenario.stakes.len() + self.random.random_range(0..self.scenario.gateway_count);
        if self.nodes[gateway].process.as_ref().is_some_and(|process| process.deferred_events.is_none()) {
            self.receive_batches(gateway, &digests)?;
            self.broadcast_packet(gateway, Packet::Batches(digests));
        }
        Ok(())
    }

    /// Once an election is final, submits the transactions that swap seats in the next one.
    pub(crate) fn submit_staking_transactions(&mut self) -> CheckResult {
        let next_term = self.store.parameters.get_elected_term(self.final_chain.get_tip().height).next();
        if std::mem::replace(&mut self.workload.staked_term, next_term) == next_term {
            return Ok(());
        }
        let Workload { bonded_validators, standby_validators, .. } = &mut self.workload;
        bonded_validators.shuffle(&mut self.random);
        standby_validators.shuffle(&mut self.random);
        let build_action = |validator: usize, to_action: fn(Stake) -> StakingAction| {
            let stake = Stake(self.scenario.stakes[validator].0 - STANDBY_STAKE.0);
            (self.genesis.validators[validator].owner, Action::Staking(to_action(stake)))
        };
        let mut actions = Vec::new();
        for (leaver, newcomer) in bonded_validators.iter_mut().zip(standby_validators).take(self.scenario.swap_count) {
            actions
                .extend([build_action(*leaver, StakingAction::Unbond), build_action(*newcomer, StakingAction::Bond)]);
            std::mem::swap(leaver, newcomer);
        }
        if actions.is_empty() {
            return Ok(());
        }
        let digest = self.create_batch(actions);
        self.submit_batches(vec![digest])
    }

    /// Records the latency of the transfers that `proof` shows to be final, if `node` is a gateway.
    pub(crate) fn record_gateway_latency(&mut self, node: usize, proof: &FinalityProof) {
        let gateway = node.wrapping_sub(self.scenario.stakes.len());
        let Some(reported_heights) = self.workload.reported_heights.get_mut(gateway) else { return };
        let (now_ms, height) = (self.queue.get_now_ms(), proof.get_proven_header().height);
        let histograms = [&mut self.report.latency_ms, &mut self.report.commit_latency_ms];
        let skipped_count = usize::from(matches!(proof.certificate, FinalityCertificate::Commit(_)));
        for (reported_height, histogram) in reported_heights.iter_mut().zip(histograms).skip(skipped_count) {
            for block in self.final_chain.get_blocks(reported_height.next(), height) {
                let digests = self.store.get_block(&block.hash).block.body.batch_digests.iter();
                let new_digests =
                    digests.filter(|digest| self.final_chain.find_batch_height(digest) == Some(block.height));
                for submitted_ms in new_digests.filter_map(|digest| self.workload.submission_times_ms.get(digest)) {
                    histogram.record_value(now_ms - submitted_ms);
                }
            }
            *reported_height = height.max(*reported_height);
        }
    }
}
