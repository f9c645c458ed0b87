//! One payer's view of the network, through faulty gateways and with a wrong clock.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use tilbury_orders::{
    Account, AttemptResult, Audit, Chain, EarlierOrders, Order, Part, PartBuilder, PartPlan, Progress, ReceiptPage,
    ReceiptSource, RowResult, Run, Submission,
};
use tilbury_types::{Action, Compound, Instruction, KeyId, KeyedReceiptId, Leg, Transaction};

use super::network::{Network, get_payer_key};
use crate::error::PayError;

/// Number of rows in a part, so that small orders have several.
const MAX_PART_LENGTH: usize = 2;

/// Lets the scenario take other steps, or kill the run, before a request is answered.
async fn yield_step() {
    let mut has_yielded = false;
    std::future::poll_fn(|_| if std::mem::replace(&mut has_yielded, true) { Poll::Ready(()) } else { Poll::Pending })
        .await;
}

pub(super) struct Machine {
    network: Arc<Mutex<Network>>,
    account: Account,
    /// The time by which its clock is ahead.
    clock_offset_ms: i64,
    audit: Mutex<Arc<Audit>>,
    /// Whether its attempts of one part can have different numbers of rows.
    pub(super) varies_parts: bool,
    /// The transactions that it has passed on to the network.
    submitted: Mutex<Vec<Transaction>>,
}

/// Returns a recent audit, or with a fault any earlier one.
fn draw_audit(network: &mut Network) -> Arc<Audit> {
    let last_index = network.audits.len() - 1;
    let index = if network.draw_fault() { network.random.random_range(0..=last_index) } else { last_index };
    network.audits[index].clone()
}

impl Machine {
    pub(super) fn new(
        shared_network: &Arc<Mutex<Network>>,
        earlier_orders: EarlierOrders,
        clock_offset_ms: i64,
    ) -> Self {
        let mut network = shared_network.lock();
        let account = Account {
            chain_id: network.chain_id,
            address: get_payer_key().get_address(),
            earlier_orders,
            recent_keys: Default::default(),
            export_time_ms: network.export_time_ms,
            validity: Duration::from_secs(60),
            gateway_count: 1,
        };
        Self {
            network: shared_network.clone(),
            account,
            clock_offset_ms,
            audit: draw_audit(&mut network).into(),
            varies_parts: false,
            submitted: Mutex::default(),
        }
    }

    /// Returns the legs of its transactions that are in flight and valid, and whose keys have no receipt.
    pub(super) fn list_submitted_legs(&self) -> Vec<Leg> {
        let network = self.network.lock();
        let list_legs = |transaction: &Transaction| {
            let Action::Compound(compound) = &transaction.body.action else { return None };
            let Instruction { key, legs, .. } = &compound.instructions[0];
            let prefix = key.map(|key| key.id.compute_receipt_prefix(&self.account.chain_id, &self.account.address));
            let is_used = network.receipts.iter().any(|it| Some(it.parse_id().prefix) == prefix);
            let is_open = network.in_flight.contains(transaction) && transaction.body.valid_until_ms > network.time_ms;
            (is_open && !is_used).then(|| legs.clone())
        };
        self.submitted.lock().iter().filter_map(list_legs).flatten().collect()
    }

    /// Runs the engine, and returns the result of each row and the run's error.
    pub(super) async fn execute_order(&self, order: Order<'_>) -> (Vec<RowResult>, Option<PayError>) {
        let mut run = Run::new(self, order);
        let result = run.execute_rows(&mut Builder(self)).await;
        (run.list_results(), result.err())
    }
}

struct Builder<'a>(&'a Machine);

impl PartBuilder<PayError> for Builder<'_> {
    async fn build_part(&mut self, plan: &PartPlan<'_>) -> Result<Option<(Submission, Vec<usize>)>, PayError> {
        // A process can be paused between its decision and its signature.
        yield_step().await;
        // An attempt can be smaller than the previous one, as after a timeout or with a lower balance.
        let is_smaller = self.0.varies_parts && self.0.network.lock().draw_fault();
        let indices = Vec::from_iter(plan.state.iterate_due_rows().take(if is_smaller { 1 } else { MAX_PART_LENGTH }));
        let legs: Vec<Leg> = indices.iter().map(|index| plan.legs[*index].clone()).collect();
        let salt = self.0.network.lock().random.random();
        let action = Compound::new(plan.key, legs).into();
        let transaction =
            Transaction::sign(&self.0.account.chain_id, get_payer_key(), salt, plan.valid_until_ms, action);
        let submission = Submission::Signed {
            transaction: transaction.into(),
            key: plan.key,
            position: 0,
            leg_count: indices.len(),
        };
        Ok(Some((submission, indices)))
    }
}

impl ReceiptSource for Machine {
    type Error = PayError;

    fn get_audit(&self) -> Arc<Audit> {
        self.audit.lock().clone()
    }

    async fn fetch_settled_audit(&self) -> Result<Arc<Audit>, PayError> {
        yield_step().await;
        let mut network = self.network.lock();
        network.append_block(0, Vec::new());
        // Gateways that all lag can pass an old block off as the present one.
        let new_audit = draw_audit(&mut network);
        let mut audit = self.audit.lock();
        if new_audit.height > audit.height {
            *audit = new_audit;
        }
        Ok(audit.clone())
    }

    async fn fetch_receipts(&self, first_sequence: u64, last_sequence: u64) -> Result<ReceiptPage, PayError> {
        yield_step().await;
        let mut network = self.network.lock();
        let is_false = network.draw_fault() && network.draw_fault();
        if is_false || first_sequence <= network.pruned_count as u64 {
            let retained_sequence = network.pruned_count as u64 + 1;
            return Ok(match network.random.random_range(0..3) {
                0 if is_false => ReceiptPage::Receipts(Vec::new()),
                1 if is_false => ReceiptPage::Pruned { first_retained_sequence: u64::MAX },
                _ => ReceiptPage::Pruned { first_retained_sequence: retained_sequence },
            });
        }
        let length = network.random.random_range(1..=last_sequence - first_sequence + 1) as usize;
        Ok(ReceiptPage::Receipts(network.receipts[first_sequence as usize - 1..][..length].to_vec()))
    }
}

impl Chain for Machine {
    fn get_account_settings(&self) -> &Account {
        &self.account
    }

    fn get_local_time_ms(&self) -> u64 {
        self.network.lock().time_ms.saturating_add_signed(self.clock_offset_ms)
    }

    async fn find_part(&self, key_id: &KeyId, _: bool) -> Result<Option<Part>, PayError> {
        yield_step().await;
        let mut network = self.network.lock();
        let part = network.find_part(key_id.compute_receipt_prefix(&self.account.chain_id, &self.account.address));
        Ok(part.filter(|_| !network.hides_keys && !network.draw_fault()))
    }

    async fn submit_part(&self, submission: Submission, _: usize) -> AttemptResult {
        let first_id = submission.compute_first_id(&self.account.chain_id, &self.account.address);
        let Submission::Signed { transaction, key, leg_count, .. } = submission else {
            unreachable!("the builder signs")
        };
        let id = transaction.body.compute_id(&self.account.chain_id);
        let valid_until_ms = transaction.body.valid_until_ms;
        let first_index = {
            let mut network = self.network.lock();
            if !network.draw_fault() {
                self.submitted.lock().push((*transaction).clone());
                network.in_flight.push(*transaction);
            }
            // Whatever a gateway answers, it can have passed the transaction on.
            if network.draw_fault() {
                let results =
                    [AttemptResult::KeyClaimed, AttemptResult::Unanswered, AttemptResult::NotSent("refused".into())];
                return results[network.random.random_range(0..results.len())].clone();
            }
            network.receipts.len()
        };
        loop {
            yield_step().await;
            let network = self.network.lock();
            // The subscription has the receipts since the submission.
            let prefix = KeyedReceiptId::from_id(&first_id).prefix;
            for (index, receipt) in network.receipts.iter().enumerate().skip(first_index) {
                if receipt.receipt.id == id && receipt.receipt.code.is_refusal() {
                    return AttemptResult::Refused(id, receipt.receipt.code);
                }
                if receipt.parse_id().prefix == prefix {
                    let length = if key.is_some() { receipt.parse_id().leg_count.into() } else { leg_count };
                    return AttemptResult::Executed(network.receipts[index..][..length].into());
                }
            }
            if network.time_ms > valid_until_ms {
                return AttemptResult::Unanswered;
            }
        }
    }

    fn report_progress(&self, _: impl FnOnce() -> Progress) {}
}

/// Returns the result of `future` on a network whose blocks follow each other without a delay.
pub(super) fn complete_future<T>(network: &Mutex<Network>, future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    for _ in 0..10_000 {
        if let Poll::Ready(result) = future.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop()))
        {
            return result;
        }
        network.lock().execute_transactions(0);
    }
    panic!("the run has not ended after 10,000 blocks");
}
