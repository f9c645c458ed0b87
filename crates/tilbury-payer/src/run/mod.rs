//! One run of a batch: reconcile with the chain, check, sign, and settle. It does no network I/O of its own.
//!
//! Rows are signed in chunks. A chunk is stored in the transaction that repeats its comparison, and only if the sender's
//! receipts were requested just before. After a later pause of any length, its transactions have simply expired.

mod checks;

use std::collections::HashSet;

use tilbury_types::encode;

use super::adoption::{find_own_receipts, take_signer_receipts};
use super::batch::Batch;
use super::chain::Chain;
use super::error::PayError;
use super::forks::check_stored_receipts;
use super::funds::check_fees;
use super::history::{History, reconcile_journal};
use super::identity::BatchSigner;
use super::journal::{Attempt, BatchLock, BatchRecord, Journal};
use super::offline::OfflineTerms;
use super::outcome::{Fate, Progress, RowResult};
use super::plan::{PayableRow, Plan, RowState};
use super::refund::{Originals, fetch_originals};
use super::refund_lock::{BURN_INDEX, LOCK_INDEX, has_refund_lock};
use super::review::{Review, check_keys};
use super::row::{BatchName, Row};
use super::sender::Sender;
use super::signer::Signer;
use super::signing::{check_salt_lifetime, list_signable_rows, sign_chunk};
use super::transaction_file::{FileRow, TransactionFile};
use crate::guard::Guard;

/// Time after which the sender's receipts are requested again before signed rows are stored.
const MAX_HISTORY_AGE_MS: u64 = 2000;
/// The same for the published fees. From protocol version 3, they bound the fee of what is signed within 300 s.
const MAX_FEE_AGE_MS: u64 = 60_000;

pub(super) struct Run<'a> {
    sender: &'a Sender,
    rows: &'a [Row],
    batch: Batch<'a>,
    signer: BatchSigner<'a>,
    review: Review<'a>,
    /// The foreign receipts that are known not to belong to the batch.
    tested_sequences: HashSet<u64>,
    originals: Originals,
    /// Whether the stored results have been compared with the chain.
    is_fork_checked: bool,
    lock: BatchLock,
}

/// A batch in which every row has a fate. It counts as running until this is dropped, and then as stopped, unless it
/// was marked as reported.
pub(super) struct FinishedBatch {
    name: String,
    _lock: BatchLock,
}

impl FinishedBatch {
    pub(super) fn mark_reported(self, journal: &Journal) -> Result<(), PayError> {
        Ok(journal.mark_reported(&self.name)?)
    }
}

/// Returns the latest batch of `sender` if it is an unnamed run of `rows` that stopped without a result. A confirmed
/// repetition continues only a run that had that confirmation too.
fn find_interrupted_run(sender: &Sender, rows: &[Row]) -> Result<Option<(BatchRecord, BatchLock)>, PayError> {
    let Sender { journal, config, .. } = sender;
    let is_resumable = |record: &BatchRecord| {
        let is_same_command =
            !config.allows_repeats || (record.allows_repeats && Guard::InterruptedRepeat.is_enabled());
        !record.is_named && !record.is_reported && is_same_command
    };
    let latest_record = journal.find_batch(None)?.filter(|_| Guard::UnnamedResumption.is_enabled());
    let Some(BatchRecord { name, .. }) = latest_record.filter(is_resumable) else { return Ok(None) };
    let attempts = journal.load_attempts(&name)?;
    let has_same_rows = attempts.iter().all(|attempt| rows.iter().any(|row| row.action == *attempt.get_action()));
    let Some(lock) = has_same_rows.then(|| journal.lock_batch(&name).ok()).flatten() else { return Ok(None) };
    // The batch's own run can have reported and ended since the first read.
    Ok(journal.find_batch(Some(&name))?.filter(is_resumable).map(|record| (record, lock)))
}

impl<'a> Run<'a> {
    /// Locks and loads the batch.
    pub(super) fn start(sender: &'a Sender, batch_name: &BatchName, rows: &'a [Row]) -> Result<Self, PayError> {
        rows.iter().try_for_each(check_keys)?;
        let journal = &sender.journal;
        let open_batch = |name: String, is_named| {
            let lock = journal.lock_batch(&name)?;
            let record = journal.find_batch(Some(&name))?;
            let allows_repeats = sender.config.allows_repeats;
            let new_record = BatchRecord { name, is_named, is_reported: false, is_adopted: false, allows_repeats };
            Ok::<_, PayError>((record.unwrap_or(new_record), lock))
        };
        let (record, lock) = match batch_name {
            BatchName::Explicit(name) | BatchName::Derived(name) => open_batch(name.clone(), true)?,
            BatchName::Unnamed => match find_interrupted_run(sender, rows)? {
                Some(interrupted_run) => interrupted_run,
                None => open_batch(format!("unnamed-{:016x}", rand::random::<u64>()), false)?,
            },
        };
        let is_derived = matches!(batch_name, BatchName::Derived(_));
        let batch = Batch::load(journal, record)?;
        let is_rerun = !batch.get_attempts().is_empty();
        Ok(Self {
            sender,
            rows,
            signer: BatchSigner::new(&sender.chain_id, &sender.signer, &batch.get_record().name),
            batch,
            review: Review { sender, rows, is_derived, is_rerun, signed_attempts: HashSet::new() },
            tested_sequences: HashSet::new(),
            originals: Originals::new(),
            is_fork_checked: false,
            lock,
        })
    }

    /// Pays the unpaid rows, until each has a fate or `chain` times out.
    pub(super) async fn pay_rows(
        &mut self,
        chain: &mut impl Chain,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<(), PayError> {
        let is_paid = |attempt: &Attempt| attempt.fate.is_some_and(Fate::is_paid);
        let paid_count = self
            .create_plan()
            .iterate_matched_attempts()
            .filter(|index| is_paid(&self.batch.get_attempts()[*index]))
            .count();
        // Only a fork undoes paid rows, so their rerun also works without a gateway.
        if paid_count == self.rows.len() && paid_count > 0 && self.batch.get_record().is_reported {
            let result = async {
                let audit = chain.fetch_audit(false).await?;
                check_stored_receipts(chain, &self.sender.journal, &self.batch, &audit).await
            };
            return allow_client_error(result.await, report_progress);
        }
        let mut max_chunk_length = if self.has_refund_lock() { 1 } else { usize::MAX };
        let mut fee_time_ms = chain.get_time_ms();
        let history = loop {
            let mut history = self.reconcile_batch(chain).await?;
            if !self.list_open_attempts(&history).is_empty() {
                let is_resent = self.check_open_rows(chain, &history, report_progress).await?;
                if !self.settle_attempts(chain, &mut history, is_resent, report_progress).await? {
                    break history;
                }
                continue;
            }
            let revision = self.sender.journal.read_revision()?;
            let attempts = {
                let result = self.check_payable_rows(chain, &history).await;
                if !result.or_else(|error| self.record_start(&history).and(Err(error)))? {
                    break history;
                }
                let rows = self.list_signable_rows(&self.create_plan());
                let chunk = &rows[..rows.len().min(max_chunk_length)];
                sign_chunk(chain, (&self.review, &self.signer), (&self.batch, &history), chunk)
                    .or_else(|error| self.record_start(&history).and(Err(error)))?
            };
            let first_index = self.batch.get_attempts().len();
            let (indices, ids) = (first_index..first_index + attempts.len(), attempts.iter().map(|it| it.id).collect());
            if chain.get_time_ms().abs_diff(fee_time_ms) > MAX_FEE_AGE_MS {
                fee_time_ms = chain.get_time_ms();
                check_fees(chain, self.sender, &self.list_signable_rows(&self.create_plan())).await?;
            }
            if Guard::RecentHistory.is_enabled() {
                if chain.get_time_ms().abs_diff(history.request_time_ms) > MAX_HISTORY_AGE_MS {
                    history = self.reconcile_batch(chain).await?;
                    if self.batch.get_attempts().len() > first_index {
                        continue;
                    }
                }
                check_salt_lifetime(&history, &attempts, chain.get_time_ms())?;
            }
            self.commit_attempts(&history, attempts, revision)?;
            report_progress(Progress::Signed(ids));
            let is_settled = self.settle_attempts(chain, &mut history, true, report_progress).await?;
            let chunk = &self.batch.get_attempts()[indices];
            let executed_count = chunk.iter().filter_map(|attempt| attempt.fate?.get_code()).count();
            if !is_settled || executed_count == 0 || self.list_signable_rows(&self.create_plan()).is_empty() {
                break history;
            }
            // On a slow link, the validity can end before the last transaction is sent. That is no reason to stop, but
            // signing all remaining rows each time would grow the journal quadratically.
            let sendable_count = if executed_count < chunk.len() { executed_count } else { max_chunk_length };
            max_chunk_length = sendable_count.saturating_mul(2);
        };
        let plan = self.create_plan();
        for index in &plan.duplicate_attempts {
            let id = self.batch.get_attempts()[*index].id;
            report_progress(Progress::Warning(format!("transaction {id} paid a row twice: two runs overlapped")));
        }
        let pruned_attempts = self.iterate_pending_attempts(&plan).filter(|attempt| !is_open(attempt, &history));
        let pruned_ids: Vec<_> = pruned_attempts.map(|attempt| attempt.id).collect();
        if !pruned_ids.is_empty() {
            report_progress(Progress::Pruned(pruned_ids));
        }
        Ok(self.batch.commit_changes()?)
    }

    /// Ends the run. Returns `None` if a row has no fate, or another attempt of the batch can still pay.
    pub(super) fn into_finished_batch(self) -> Option<FinishedBatch> {
        let is_finished = self.iterate_pending_attempts(&self.create_plan()).next().is_none()
            && self.list_results().iter().all(|result| result.fate.is_some());
        is_finished.then(|| FinishedBatch { name: self.batch.get_record().name.clone(), _lock: self.lock })
    }

    /// Does what [`Self::pay_rows`] does before it signs, except that it waits for no attempt.
    pub(super) async fn check_rows(&mut self, chain: &mut impl Chain) -> Result<(), PayError> {
        let history = self.reconcile_batch(chain).await?;
        self.check_payable_rows(chain, &history).await.map(drop)
    }

    /// Checks the rows of the named batch `batch`, and returns them as unsigned offline transactions. The funds can
    /// arrive before they are submitted.
    pub(super) async fn build_file(
        &mut self,
        chain: &mut impl Chain,
        batch: BatchName,
        terms: &OfflineTerms,
    ) -> Result<TransactionFile, PayError> {
        let (history, Sender { chain_id, signer, journal, .. }) = (self.reconcile_batch(chain).await?, self.sender);
        self.record_start(&history)?;
        let plan = self.create_plan();
        let rows = plan.list_payable_rows(self.rows, self.batch.get_attempts());
        if !rows.is_empty() {
            self.check_refusal()?;
            fetch_originals(chain, (self.sender, &self.batch.get_record().name), &rows, &mut self.originals).await?;
            self.review.compare_rows((&self.batch, &history, &self.originals), &plan, &rows)?;
            journal.run_transaction(|_| self.review.confirm_receipts(self.batch.get_record(), &rows))?;
        }
        let used_ids: HashSet<_> = journal.list_receipts(1, u64::MAX)?.iter().map(|receipt| receipt.id).collect();
        let is_used = |row: &FileRow| used_ids.contains(&row.body.compute_id(chain_id));
        let mut file = TransactionFile::new(*chain_id, signer.get_address());
        file.rows = terms.build_rows(&self.signer, (self.rows, &plan), history.audit.timestamp_ms, is_used)?;
        (file.batch, file.first_sequence) = (batch, history.next_sequence);
        Ok(file)
    }

    /// Returns the state of each row. A redemption has that of its burn, or of the refund lock which keeps it from burning.
    pub(super) fn list_results(&self) -> Vec<RowResult> {
        let file_rows = if let Signer::Offline(file) = &self.sender.signer { &file.rows[..] } else { &[] };
        let sent_actions: HashSet<_> =
            file_rows.iter().filter(|it| it.is_sent).map(|it| encode(&it.body.action)).collect();
        // The offline file was built with a live attempt of the row, which only another signer may recognize.
        let is_sent_elsewhere = |row: &Row, unpaid_attempt: Option<usize>| {
            let precedes_build =
                |it: &Attempt| it.is_adopted() && Some(it.first_sequence) < self.review.get_build_sequence();
            !sent_actions.is_empty()
                && sent_actions.contains(&encode(&row.action))
                && unpaid_attempt.is_none_or(|index| precedes_build(&self.batch.get_attempts()[index]))
        };
        let to_result = |(row, state)| match state {
            RowState::Payable { unpaid_attempt, .. } if is_sent_elsewhere(row, unpaid_attempt) => {
                RowResult { id: None, fate: None, is_from_earlier_run: true }
            }
            RowState::Live(index) | RowState::Payable { unpaid_attempt: Some(index), .. } => {
                let Attempt { id, fate, .. } = self.batch.get_attempts()[index];
                RowResult { id: Some(id), fate, is_from_earlier_run: !self.review.signed_attempts.contains(&index) }
            }
            RowState::Payable { .. } => RowResult { id: None, fate: None, is_from_earlier_run: false },
        };
        let results: Vec<_> = self.rows.iter().zip(self.create_plan().rows).map(to_result).collect();
        if !self.has_refund_lock() {
            return results;
        }
        vec![results[if results[LOCK_INDEX].fate.is_some_and(Fate::is_paid) { BURN_INDEX } else { LOCK_INDEX }]]
    }

    /// Records that the rows are due since `history` although none is signed, because the user can now pay one otherwise.
    fn record_start(&mut self, history: &History) -> Result<(), PayError> {
        let marker = Attempt::create_start_marker(&self.sender.chain_id, history.next_sequence, history.audit.height);
        Ok(self.batch.commit_start_marker(marker)?)
    }

    fn has_refund_lock(&self) -> bool {
        has_refund_lock(&self.batch.get_record().name, self.rows)
    }

    fn create_plan(&self) -> Plan {
        let mut plan = Plan::new(self.rows, self.batch.get_attempts());
        // A burn that is sent needs no refund lock, and one of version 0.2.0 has none.
        if self.has_refund_lock() && matches!(plan.rows[BURN_INDEX], RowState::Live(_)) {
            plan.rows[LOCK_INDEX] = plan.rows[BURN_INDEX];
        }
        plan
    }

    /// Iterates over the live attempts of `plan` that have no fate.
    fn iterate_pending_attempts(&self, plan: &Plan) -> impl Iterator<Item = &Attempt> {
        let live_attempts = plan.iterate_matched_attempts().chain(plan.orphaned_attempts.iter().copied());
        live_attempts.map(|index| &self.batch.get_attempts()[index]).filter(|attempt| attempt.fate.is_none())
    }

    async fn reconcile_batch(&mut self, chain: &mut impl Chain) -> Result<History, PayError> {
        let needs_history = self.review.needs_history(&self.batch);
        let mut history =
            reconcile_journal(chain, &self.sender.journal, &mut self.batch, needs_history, !self.is_fork_checked)
                .await?;
        self.is_fork_checked = true;
        history.gap = history
            .gap
            .filter(|_| needs_history && !self.sender.config.accepts_history_gap && Guard::HistoryGap.is_enabled());
        if needs_history && history.gap.is_none() {
            self.batch.set_history_bounds(history.complete_sequence, history.audit.record.outgoing_sequence);
        }
        // A receipt that was unavailable at the previous call can have arrived.
        self.adopt_receipts(if self.batch.get_record().is_named { 1 } else { history.next_sequence })?;
        Ok(history)
    }

    /// Adopts the batch's receipts that other runs caused, among the stored ones from `first_sequence` on.
    fn adopt_receipts(&mut self, first_sequence: u64) -> Result<(), PayError> {
        let journal = &self.sender.journal;
        let mut receipts = journal.list_foreign_receipts(first_sequence)?;
        if !receipts.is_empty() && Guard::Adoption.is_enabled() {
            let signer_attempts = journal.read_signer_journals(|it| it.load_attempts(&self.batch.get_record().name))?;
            let round = self.batch.get_next_round();
            let mut attempts = take_signer_receipts(signer_attempts, &mut receipts, round);
            attempts.extend(find_own_receipts(&self.signer, self.rows, &receipts, round, &mut self.tested_sequences));
            if !attempts.is_empty() {
                self.batch.adopt_attempts(attempts);
                self.batch.commit_changes()?;
            }
        }
        Ok(())
    }

    /// Returns the pending attempts whose fate the chain will still show, each with whether it has a row. The receipts
    /// of one that is pending after its expiry are pruned.
    fn list_open_attempts(&self, history: &History) -> Vec<(usize, bool)> {
        let (plan, attempts) = (self.create_plan(), self.batch.get_attempts());
        let orphans = plan.orphaned_attempts.iter().map(|index| (*index, false));
        let live_attempts = plan.iterate_matched_attempts().map(|index| (index, true)).chain(orphans);
        let mut open_attempts: Vec<_> =
            live_attempts.filter(|(index, _)| is_open(&attempts[*index], history)).collect();
        // Both rows of a redemption can have one attempt.
        open_attempts.dedup();
        open_attempts
    }

    /// Waits until no attempt is open. With `is_sending`, it sends those that have a row. Returns `false` after a timeout.
    async fn settle_attempts(
        &mut self,
        chain: &mut impl Chain,
        history: &mut History,
        is_sending: bool,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<bool, PayError> {
        let mut open_attempts = self.list_open_attempts(history);
        let total_count = open_attempts.len();
        let sendable_attempts = open_attempts.iter().filter(|(_, has_row)| *has_row && is_sending);
        let sendable_attempts = sendable_attempts.map(|(index, _)| &self.batch.get_attempts()[*index]);
        let transactions = sendable_attempts.map(|it| (it.id, self.signer.renew_signatures(&it.transaction))).collect();
        chain.start_settlement(history.next_sequence, transactions);
        loop {
            report_progress(Progress::Proven { count: total_count - open_attempts.len(), total_count });
            if open_attempts.is_empty() {
                return Ok(true);
            }
            let Some(update) = chain.receive_update().await? else { return Ok(false) };
            update.warnings.into_iter().map(Progress::Warning).for_each(&mut *report_progress);
            let first_sequence = history.next_sequence;
            if let Some(last) = update.receipts.last() {
                history.next_sequence = last.receipt.outgoing_sequence + 1;
            }
            self.batch.record_receipts(update.receipts);
            if let Some(audit) = update.audit {
                history.audit = audit;
                let attempts = self.batch.get_attempts();
                let has_expired = |attempt: &Attempt| attempt.fate.is_none() && !is_open(attempt, history);
                if open_attempts.iter().any(|(index, _)| has_expired(&attempts[*index])) {
                    self.batch.resolve_attempts(&history.audit)?;
                }
            }
            self.batch.commit_changes()?;
            let attempt_count = self.batch.get_attempts().len();
            self.adopt_receipts(first_sequence)?;
            if self.batch.get_attempts().len() > attempt_count {
                open_attempts = self.list_open_attempts(history);
            }
            open_attempts.retain(|(index, _)| is_open(&self.batch.get_attempts()[*index], history));
        }
    }

    fn list_signable_rows(&self, plan: &Plan) -> Vec<PayableRow<'_>> {
        list_signable_rows((&self.review, &self.signer), &self.batch, plan)
    }
}

/// Turns a failure to reach the chain in `result` into a warning.
pub(super) fn allow_client_error(
    result: Result<(), PayError>,
    report_progress: &mut impl FnMut(Progress),
) -> Result<(), PayError> {
    let Err(PayError::Client(error)) = result else { return result };
    report_progress(Progress::Warning(format!("the rows were not compared with the chain: {error}")));
    Ok(())
}

fn is_open(attempt: &Attempt, history: &History) -> bool {
    attempt.fate.is_none() && attempt.transaction.body.valid_until_ms >= history.audit.timestamp_ms
}
