//! A property test of the contract, with random payouts, resolutions, forks, freezes, recoveries and moves.
//!
//! Each payment of every chain has its own recipient, so the tokens' balances show what was paid.
//! `LANE_MODEL_SEED_COUNT` selects another number of seeds.

use std::collections::BTreeSet;

use alloy::primitives::Address as EvmAddress;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_relay::contract::TilburyBridge::{
    BYTECODE, cancelPaymentCall, freezeClientCall, payOutCall, redirectPaymentCall, retryPaymentCall,
};
use tilbury_relay::*;
use tilbury_types::*;

use crate::mock_gateway::LaneChain;
use crate::recovery::{append_payment, create_client_above, get_recipient, move_lane};
use crate::support::*;

const ROUND_COUNT: usize = 6;
const OPERATION_COUNT: usize = 10;

#[derive(Clone, Copy)]
struct Payment {
    recipient: EvmAddress,
    height: Height,
}

/// A chain, and the payments of its lane in their order.
#[derive(Clone)]
struct Branch {
    lane: LaneChain,
    payments: Vec<Payment>,
}

impl Branch {
    /// Returns the call that pays the payment `sequence`, with the chain's newest proof.
    fn build_call(&self, sequence: u64) -> payOutCall {
        let (chain, height) = (&self.lane.chain, self.payments[sequence as usize - 1].height);
        let final_height = chain.get_head().height.previous().unwrap();
        let proof = match height == final_height {
            true => chain.prove_finality(height),
            false => chain.prove_through(Term(0), height, final_height),
        };
        build_payout(chain, proof, &[0])
    }
}

struct Model {
    random: StdRng,
    fixture: Fixture,
    /// One for each contract.
    tokens: Vec<Token>,
    /// The lane's previous contract.
    retired_contract: Option<EvmAddress>,
    recipient_count: u64,
    /// A contract has passed each lower sequence number before a freeze.
    review_end_sequence: u64,
    /// The recipients whose payment the administrator has cancelled, or has left in a retired contract for a refund.
    cancelled_recipients: BTreeSet<EvmAddress>,
    /// The payments that only an abandoned fork has, each with what it had got at the freeze.
    abandoned_payments: Vec<(EvmAddress, u128)>,
    abandoned_calls: Vec<payOutCall>,
}

impl Model {
    async fn fetch_paid_count(&self, recipient: EvmAddress) -> u128 {
        futures_util::future::join_all(self.tokens.iter().map(|token| fetch_balance(token, recipient)))
            .await
            .iter()
            .sum()
    }

    async fn fetch_parked_payments(&self) -> Vec<ParkedPayment> {
        let next_sequence = self.fixture.fetch_state().await.next_sequence;
        self.fixture.admin.fetch_parked_payments(*self.fixture.bridge.address(), next_sequence).await.unwrap()
    }

    fn extend_branch(&mut self, branch: &mut Branch, payment_count: usize) {
        for _ in 0..payment_count {
            self.recipient_count += 1;
            let recipient = get_recipient(self.recipient_count);
            append_payment(&mut branch.lane, 1, recipient);
            branch.payments.push(Payment { recipient, height: branch.lane.positions.last().unwrap().0 });
        }
    }

    /// Processes the next payment of `branch`, if it has one. The token refuses some.
    async fn process_next_payment(&mut self, branch: &Branch) -> bool {
        let sequence = self.fixture.fetch_state().await.next_sequence;
        let Some(payment) = branch.payments.get(sequence as usize - 1) else { return false };
        let (is_blocked, token) = (self.random.random_ratio(1, 3), self.tokens.last().unwrap());
        let build_blocking = |value| token.setBlocked(payment.recipient, value).into_transaction_request();
        if is_blocked {
            self.fixture.admin.send_transaction(build_blocking(true)).await.unwrap();
        }
        self.fixture.send_call(&branch.build_call(sequence)).await.unwrap();
        if is_blocked {
            self.fixture.admin.send_transaction(build_blocking(false)).await.unwrap();
        }
        true
    }

    /// Makes random calls with the proofs of `branch`. Only the administrator's must succeed.
    async fn run_operations(&mut self, branch: &mut Branch) {
        for _ in 0..self.random.random_range(0..=OPERATION_COUNT) {
            let sequence = self.random.random_range(1..=branch.payments.len().max(1) as u64);
            match self.random.random_range(0..8) {
                0..=1 => self.extend_branch(branch, 2),
                2..=4 => drop(self.process_next_payment(branch).await),
                5 if !branch.payments.is_empty() => drop(self.fixture.send_call(&branch.build_call(sequence)).await),
                6 => self.retry_payment(sequence).await,
                _ => self.resolve_parked_payment().await,
            }
        }
    }

    async fn retry_payment(&mut self, sequence: u64) {
        let is_paid = self.fixture.send_call(&retryPaymentCall { sequence }).await.is_ok();
        assert!(
            !is_paid || sequence >= self.review_end_sequence,
            "a retry has paid payment {sequence} without a review"
        );
    }

    /// Acts as the administrator, who pays or cancels a payment only if it has no other outcome.
    async fn resolve_parked_payment(&mut self) {
        let payments = self.fetch_parked_payments().await;
        let Some(&ParkedPayment { sequence, recipient, .. }) = payments.choose(&mut self.random) else { return };
        let is_paid = self.fetch_paid_count(recipient).await > 0;
        if is_paid || self.cancelled_recipients.contains(&recipient) || self.random.random() {
            self.fixture.send_as_admin(&cancelPaymentCall { sequence }).await.unwrap();
            self.cancelled_recipients.extend((!is_paid).then_some(recipient));
        } else {
            self.fixture.send_as_admin(&redirectPaymentCall { sequence, recipient }).await.unwrap();
        }
    }

    /// Recovers the frozen contract on `branch`, moves its lane, or does both.
    async fn recover_lane(&mut self, branch: &mut Branch, min_height: Height, mut fork_sequence: Option<u64>) {
        let client = create_client_above(&mut branch.lane, min_height);
        let (is_recovered, is_moved) = [(true, false), (false, true), (true, true)][self.random.random_range(0..3)];
        let contract = *self.fixture.bridge.address();
        if is_recovered {
            recover_bridge(&mut self.fixture.admin, contract, &client, fork_sequence.take()).await.unwrap();
        }
        if is_moved {
            let parked_payments = self.fetch_parked_payments().await;
            self.fixture.send_as_admin(&freezeClientCall).await.unwrap();
            move_lane(&mut self.fixture, &client, fork_sequence).await;
            self.tokens.push(self.fixture.add_token(0, 2).await);
            self.retired_contract = Some(contract);
            let first_sequence = self.fixture.fetch_state().await.next_sequence;
            for payment in parked_payments.iter().filter(|payment| payment.sequence < first_sequence) {
                if self.fetch_paid_count(payment.recipient).await == 0 {
                    self.cancelled_recipients.insert(payment.recipient);
                }
            }
        }
    }

    /// Replays the abandoned forks' proofs, and retries every number in this contract and the previous one.
    async fn replay_calls(&mut self, sequence_count: u64) {
        let contract = *self.fixture.bridge.address();
        for call in &self.abandoned_calls {
            assert_eq!(get_error_name(self.fixture.send_call(call).await), "PrecedesTrustedHeader");
        }
        for sequence in 1..=sequence_count {
            self.retry_payment(sequence).await;
            if let Some(earlier_contract) = self.retired_contract {
                self.fixture.bridge.set_address(earlier_contract);
                assert_eq!(
                    get_error_name(self.fixture.send_call(&retryPaymentCall { sequence }).await),
                    "ClientFrozen"
                );
                self.fixture.bridge.set_address(contract);
            }
        }
    }

    /// Checks the outcome of each payment that the contract has passed. Only one that a recovery has made the contract
    /// pass again can be parked beside its outcome, and only the administrator can pay that.
    async fn check_outcomes(&self, branch: &Branch) {
        let parked_payments = self.fetch_parked_payments().await;
        for (sequence, payment) in (1..self.fixture.fetch_state().await.next_sequence).zip(&branch.payments) {
            let is_cancelled = self.cancelled_recipients.contains(&payment.recipient);
            let outcome_count = self.fetch_paid_count(payment.recipient).await + u128::from(is_cancelled);
            let parked_payment = parked_payments.iter().find(|parked| parked.sequence == sequence);
            assert!(parked_payment.is_none_or(|parked| parked.recipient == payment.recipient), "payment {sequence}");
            let expected_counts = match parked_payment {
                None => 1..=1,
                Some(_) => 0..=u128::from(sequence < self.review_end_sequence),
            };
            assert!(expected_counts.contains(&outcome_count), "payment {sequence} has {outcome_count} outcomes");
        }
        for (recipient, paid_count) in &self.abandoned_payments {
            assert_eq!(self.fetch_paid_count(*recipient).await, *paid_count, "abandoned payment to {recipient}");
        }
    }

    async fn run_round(&mut self, branch: &mut Branch) {
        self.run_operations(branch).await;
        let (mut fork, shared_count) = (branch.clone(), branch.payments.len());
        let is_fork = self.random.random_ratio(3, 4);
        if is_fork {
            self.extend_branch(&mut fork, 2);
            self.run_operations(&mut fork).await;
            let payment_count = self.random.random_range(0..=4);
            self.extend_branch(branch, payment_count);
        }
        self.fixture.send_as_admin(&freezeClientCall).await.unwrap();
        self.review_end_sequence = self.review_end_sequence.max(self.fixture.fetch_state().await.next_sequence);
        for (sequence, payment) in (1..).zip(&fork.payments).skip(shared_count) {
            self.abandoned_payments.push((payment.recipient, self.fetch_paid_count(payment.recipient).await));
            self.abandoned_calls.push(fork.build_call(sequence));
        }
        // The administrator can name a lower block than the last common one.
        let shared_sequence = (shared_count as u64 + 1).saturating_sub(self.random.random_range(0..=1)).max(1);
        let fork_sequence = is_fork.then_some(shared_sequence.min(self.fixture.fetch_state().await.next_sequence));
        self.recover_lane(branch, fork.lane.chain.get_head().height, fork_sequence).await;
        self.replay_calls(fork.payments.len() as u64).await;
        self.check_outcomes(branch).await;
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_random_calls_give_each_payment_one_outcome_and_pay_no_abandoned_fork() {
    for seed in 0..std::env::var("LANE_MODEL_SEED_COUNT").map_or(4, |text| text.parse().unwrap()) {
        println!("seed {seed}");
        let mut fixture = Fixture::create().await;
        // One validator set signs every block, so that each stored proof stays valid.
        let defaults = ChainParameters::new(fixture.chain.get_genesis().parameters.genesis_time_ms, 4);
        let chain = TestChain::new(ChainParameters { epoch_length: 10_000, ..defaults }, Churn::Pool);
        fixture.replace_bridge(&BYTECODE, 1, &chain.create_client()).await;
        let mut model = Model {
            random: StdRng::seed_from_u64(seed),
            tokens: vec![fixture.add_token(0, 2).await],
            fixture,
            retired_contract: None,
            recipient_count: 0,
            review_end_sequence: 0,
            cancelled_recipients: BTreeSet::new(),
            abandoned_payments: Vec::new(),
            abandoned_calls: Vec::new(),
        };
        let mut branch = Branch { lane: LaneChain { chain, positions: Vec::new() }, payments: Vec::new() };
        for _ in 0..ROUND_COUNT {
            model.run_round(&mut branch).await;
        }
        model.extend_branch(&mut branch, 1);
        while model.process_next_payment(&branch).await {}
        model.replay_calls(branch.payments.len() as u64).await;
        model.check_outcomes(&branch).await;
    }
}
