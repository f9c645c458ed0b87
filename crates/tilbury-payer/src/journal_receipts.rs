//! The receipts of a hold's or a quote's name as a batch with that name would read them: with those of earlier releases
//! and earlier chains.

use tilbury_types::{Leg, ResultCode, TransactionId};

use crate::batch::{Batch, BatchState};
use crate::chain::{Chain, FinalReceipt};
use crate::comparison::iterate_former_journals;
use crate::decision::{Policy, is_final_failure};
use crate::failures::is_possibly_final;
use crate::forks::check_stored_receipts;
use crate::history::History;
use crate::journal::RunRecord;
use crate::migrations::OldReceipts;
use crate::named_order::{NameState, NamedOrder, OrderAction, OrderResult, ReceiptSource};
use crate::order_outcome::is_retryable;
use crate::repeats::Repeats;
use crate::sender::Sender;
use crate::{BatchName, PayError, Progress, Row};

struct JournalReceipts<'a> {
    sender: &'a Sender,
    /// Its rows are the transfers with which another tool can have paid the order.
    batch: Batch,
    /// The result of the latest reading.
    state: Option<BatchState>,
    /// Whether the order can use the next key after a failure that is not final.
    retries_failures: bool,
}

impl Sender {
    /// Calls [`NamedOrder::execute_action`] with the journal's receipts.
    pub(crate) async fn execute_order(
        &self,
        chain: &mut impl Chain,
        order: &NamedOrder<'_>,
        action: &mut impl OrderAction,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<OrderResult, PayError> {
        let legs = order.content.legs.unwrap_or_default();
        let to_row = |leg: &Leg| {
            Row::from(if let Leg::Hold(hold) = leg { Leg::Transfer(hold.transfer.clone()) } else { leg.clone() })
        };
        let batch = Batch {
            name: BatchName::Explicit(order.name.into()),
            rows: legs.iter().map(to_row).collect(),
            record: RunRecord { name: order.name.into(), is_named: true, ..RunRecord::default() },
        };
        let mut source =
            JournalReceipts { sender: self, batch, state: None, retries_failures: matches!(legs, [Leg::Hold(_)]) };
        let result = order.execute_action(chain, &mut source, action, report_progress).await;
        // An entry that remains only makes a later error more cautious.
        result
            .inspect(|_| drop(self.journal.delete_sent_actions(order.name, None)))
            .map_err(|error| self.journal.mark_unresolved(order.name, error))
    }
}

impl ReceiptSource for JournalReceipts<'_> {
    async fn read_state(
        &mut self,
        chain: &mut impl Chain,
        history: &mut History,
        proves_absence: bool,
    ) -> Result<NameState, PayError> {
        let (Sender { journal, config, signer, .. }, batch, is_first) =
            (self.sender, &self.batch, self.state.is_none());
        journal.complete_migration()?;
        let stored_state = batch.load_state(journal)?;
        let has_new_part = self.state.as_ref().is_some_and(|it| stored_state.complete_part_count > it.part_count);
        if is_first {
            check_stored_receipts(chain, journal, stored_state.receipts, &history.audit).await?;
        }
        if !has_new_part && config.deadline_s.is_some() {
            batch.fetch_parts(chain, journal, stored_state.complete_part_count).await?;
        }
        let is_unused = || batch.load_state(journal).map(|state| is_retryable(state.receipts.iter().map(|it| it.code)));
        if !has_new_part && (config.deadline_s.is_none() || (proves_absence && is_unused()?)) {
            history.complete_journal(chain, journal).await?;
            journal.resolve_attempts(&batch.record.name, history)?;
        }
        if is_first && is_unused()? {
            if config.deadline_s.is_some() {
                history.fetch_old_receipts(chain, journal).await?;
            }
            for journal in [journal].into_iter().chain(&journal.other_journals) {
                if let Some(receipts) = OldReceipts::find(journal, signer)? {
                    receipts.attribute_receipts(batch, &Vec::from_iter(batch.rows.iter().map(|row| &row.leg)))?;
                }
            }
        }
        let state = self.state.insert(batch.load_state(journal)?);
        if let Some(id) =
            state.incomplete_part.or(state.detached_part.as_ref().filter(|it| !it.is_executed_order()).map(|it| it.id))
        {
            return Err(PayError::IncompleteBatch(id));
        }
        let mut receipts = state.receipts.clone();
        // The failure of an earlier release has used no key.
        receipts.retain(|it| state.find_deadline_s(it).is_some() || !is_retryable([it.code].into_iter()));
        let policy = Policy {
            is_failure_final: config.is_failure_final || !self.retries_failures,
            deadline_s: config.deadline_s,
            ..Policy::default()
        };
        let is_usable = is_retryable(receipts.iter().map(|it| it.code))
            && receipts
                .iter()
                .all(|it| config.deadline_s.is_none() && !is_final_failure(&batch.name, state, &policy, it));
        Ok(NameState { receipts, usable_key_index: is_usable.then_some(state.part_count) })
    }

    async fn check_unused(&self, chain: &mut impl Chain, history: &History) -> Result<(), PayError> {
        let (Sender { journal, config, signer, .. }, Batch { name, rows, record }) = (self.sender, &self.batch);
        let (state, mut repeats) = (self.state.as_ref().expect("read_state precedes check_unused"), Repeats::default());
        // No key excludes the transaction of an earlier release.
        if let Some(attempt) = state.attempts.iter().find(|it| it.is_pending() && it.part_index.is_none()) {
            return Err(PayError::UnknownFate(attempt.id));
        }
        if !config.allows_repeats {
            for journal in iterate_former_journals(journal) {
                let receipts = self.batch.load_state(journal)?.receipts;
                let receipt = receipts.iter().find(|it| it.is_executed_order() || it.code == ResultCode::CANCELLED);
                if let Some(id) = receipt.map(|it| it.id).or(journal.find_sent_action(&record.name)?) {
                    repeats.add_row(1, id, PayError::PaidOnOtherChain { line_number: 1, id });
                }
            }
            if let Some(receipts) = OldReceipts::find(journal, signer)? {
                receipts.check_rows(
                    name,
                    &Vec::from_iter(rows.iter().map(|row| (1, row.leg.clone()))),
                    Some(&mut repeats),
                )?;
            }
            if let Some(failure) = state.receipts.iter().find(|it| state.find_deadline_s(it).is_some())
                && is_possibly_final(chain, journal, &record.name, failure).await?
            {
                repeats.add_row(1, failure.id, PayError::ForeignFailure(failure.id));
            }
        }
        repeats.into_result()?;
        history.check_gap(self.sender, &record.name, 0)?;
        if history.is_complete() {
            journal.delete_sent_actions(&record.name, Some(history.audit.timestamp_ms))?;
        }
        Ok(())
    }

    fn record_transaction(
        &mut self,
        id: &TransactionId,
        valid_until_ms: u64,
        history: &History,
    ) -> Result<(), PayError> {
        let (journal, record) = (&self.sender.journal, &self.batch.record);
        Ok(journal.run_transaction(|| {
            // This makes a failure the journal's own, which it may retry.
            if self.retries_failures && self.sender.config.deadline_s.is_none() {
                journal.mark_due(record, history.next_sequence, &[])?;
            }
            journal.insert_sent_action(&record.name, id, valid_until_ms)
        })?)
    }

    fn record_receipts(&mut self, receipts: &[FinalReceipt]) -> Result<(), PayError> {
        self.sender.journal.insert_receipts(receipts)
    }
}
