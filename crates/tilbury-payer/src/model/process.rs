//! One process of the payer, and the reference model against which its reports are checked.
//!
//! The reference model counts, per month and recipient, the successful transactions that were signed in that month.
//! The operator never intends a repeated payment, so the count must never exceed the number of rows.

use std::collections::{HashMap, HashSet};

use futures_util::FutureExt;
use tilbury_types::{Action, ResultCode, TransactionId};

use super::ledger::{Connection, Faults, Ledger, Pause};
use super::operator::RECIPIENT_INDICES;
use crate::refund_lock::add_refund_lock;
use crate::row::{Row, get_transfer};
use crate::run::Run;
use crate::sender::Sender;
use crate::{BatchName, Fate, PayError, Progress, RowResult};

/// Whether each row is reported as paid, `None` if a row has no result, or a violation.
pub(super) type RunResult = Result<Option<Vec<bool>>, String>;

/// What the runs have reported.
#[derive(Default)]
pub(super) struct Reports {
    pub(super) month: u8,
    /// The month of every signed transaction.
    pub(super) signing_months: HashMap<TransactionId, u8>,
    /// The transactions that a run has reported as not paid.
    unpaid_ids: HashSet<TransactionId>,
    /// The pairs of transactions of one row that a known issue lets succeed both. Each counts as one payment.
    pub(super) exempt_pairs: Vec<(TransactionId, TransactionId)>,
    /// Number of runs that have reported a fate as pruned.
    pub(super) pruning_report_count: usize,
    pub(super) log: Vec<String>,
}

pub(super) fn number_rows(actions: &[Action]) -> Vec<Row> {
    (1..).zip(actions).map(|(line_number, action)| Row { line_number, action: action.clone() }).collect()
}

impl Ledger {
    /// Runs the payer, and compares what it reports with the ledger.
    pub(super) fn run_payer(
        &mut self,
        sender: &Sender,
        (name, actions): (&BatchName, &[Action]),
        faults: Faults,
        pause: Option<Pause>,
    ) -> RunResult {
        let rows = add_refund_lock(name, number_rows(actions));
        let (mut signed_ids, mut pruning_report_count) = (Vec::new(), 0);
        let mut connection = Connection::new(self, faults, pause);
        let mut record_progress = |progress| match progress {
            Progress::Signed(ids) => signed_ids.extend(ids),
            Progress::Pruned(_) => pruning_report_count += 1,
            _ => {}
        };
        let result = Run::start(sender, name, &rows).and_then(|mut run| {
            let future = run.pay_rows(&mut connection, &mut record_progress);
            future.now_or_never().expect("the model's chain never waits")?;
            let results = run.list_results();
            let finished_batch = run.into_finished_batch().filter(|_| !faults.is_output_lost);
            finished_batch.map_or(Ok(()), |batch| batch.mark_reported(&sender.journal)).map(|()| results)
        });
        self.reports.pruning_report_count += pruning_report_count;
        let statuses = result.as_ref().map(|results| results.iter().map(RowResult::get_status).collect::<Vec<_>>());
        let amounts: Vec<_> = actions.iter().filter_map(|action| Some(get_transfer(action)?.amount.0)).collect();
        self.reports.log.push(format!("{name:?} {amounts:?} {faults:?} signed {}: {statuses:?}", signed_ids.len()));
        self.reports.signing_months.extend(signed_ids.into_iter().map(|id| (id, self.reports.month)));
        let results = match result {
            Err(PayError::Storage(error)) => return Err(format!("the journal failed: {error}")),
            Err(_) => return Ok(None),
            Ok(results) => results,
        };
        let mut paid_ids = self.list_successful_ids();
        for (result, action) in results.iter().zip(actions) {
            let Some((id, fate)) = result.id.zip(result.fate) else { continue };
            if !fate.is_paid() {
                self.reports.unpaid_ids.insert(id);
                continue;
            }
            let receipt = self.receipts.iter().find(|(entry, _)| entry.receipt.id == id);
            let paid_transfer = receipt.and_then(|(entry, _)| Some(entry.receipt.get_payment()?.0));
            if !paid_ids.remove(&id)
                || self.reports.signing_months[&id] != self.reports.month
                || paid_transfer != get_transfer(action)
            {
                return Err(format!("a row is reported as paid by {id}, which did not pay it"));
            }
        }
        Ok(results.iter().map(|result| result.fate.filter(|_| !faults.is_output_lost).map(Fate::is_paid)).collect())
    }

    /// Checks that nothing is paid twice, and that nothing is paid which was reported as not paid.
    pub(super) fn check_payments(&self) -> Result<(), String> {
        let (mut counts, successful_ids) = (HashMap::<_, usize>::new(), self.list_successful_ids());
        for receipt in self.receipts.iter().map(|(entry, _)| &entry.receipt) {
            if receipt.code != ResultCode::SUCCESS {
                continue;
            }
            if self.reports.unpaid_ids.contains(&receipt.id) {
                return Err(format!("{} is reported as not paid, and has succeeded", receipt.id));
            }
            if self
                .reports
                .exempt_pairs
                .iter()
                .any(|(id, other_id)| *id == receipt.id && successful_ids.contains(other_id))
            {
                continue;
            }
            let recipient_index = receipt.get_payment().map_or(0, |(transfer, _)| transfer.recipient.0[0]);
            let (month, row_count) = (
                self.reports.signing_months[&receipt.id],
                RECIPIENT_INDICES.iter().filter(|index| **index == recipient_index).count(),
            );
            let count = counts.entry((month, recipient_index)).or_default();
            *count += 1;
            if *count > row_count.max(1) {
                return Err(format!("recipient {recipient_index} is paid twice in month {month}"));
            }
        }
        Ok(())
    }
}
