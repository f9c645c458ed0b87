//! One run of a batch: reconcile with the chain, check, sign, and settle. It does no network I/O of its own.

use std::collections::HashSet;

use rayon::prelude::*;

use super::adoption::find_own_receipts;
use super::batch::Batch;
use super::chain::Chain;
use super::error::PayError;
use super::expiry::choose_expiry;
use super::funds::check_balances;
use super::history::{History, reconcile_journal};
use super::identity::BatchSigner;
use super::journal::{Attempt, BatchLock, BatchRecord, Journal};
use super::offline::OfflineTerms;
use super::outcome::{Fate, Progress, RowResult};
use super::plan::{PayableRow, Plan, RowState};
use super::review::{Review, check_keys};
use super::row::{BatchName, Row, get_refunded_id};
use super::sender::Sender;
use super::signer::Signer;
use super::transaction_file::{FileRow, TransactionFile};
use crate::guard::Guard;

pub(super) struct Run<'a> {
    sender: &'a Sender,
    rows: &'a [Row],
    batch: Batch<'a>,
    signer: BatchSigner<'a>,
    is_derived: bool,
    /// The indices of the attempts that this run has signed.
    signed_attempts: HashSet<usize>,
    /// The receipts below this sequence number have been tested for adoption.
    untested_sequence: u64,
    _lock: BatchLock,
}

/// Returns the journal's latest batch if it is an unnamed run of `rows` that stopped without a result.
fn find_interrupted_run(journal: &Journal, rows: &[Row]) -> Result<Option<(BatchRecord, BatchLock)>, PayError> {
    let is_resumable = |record: &BatchRecord| !record.is_named && !record.is_reported;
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
            Ok::<_, PayError>((record.unwrap_or(BatchRecord { name, is_named, is_reported: false }), lock))
        };
        let (record, lock) = match batch_name {
            BatchName::Explicit(name) | BatchName::Derived(name) => open_batch(name.clone(), true)?,
            BatchName::Unnamed => {
                match find_interrupted_run(journal, rows)?.filter(|_| !sender.config.allows_repeats) {
                    Some(interrupted_run) => interrupted_run,
                    None => open_batch(format!("unnamed-{:016x}", rand::random::<u64>()), false)?,
                }
            }
        };
        Ok(Self {
            sender,
            rows,
            signer: BatchSigner::new(&sender.chain_id, &sender.signer, &record.name),
            batch: Batch::load(journal, record)?,
            is_derived: matches!(batch_name, BatchName::Derived(_)),
            signed_attempts: HashSet::new(),
            untested_sequence: 1,
            _lock: lock,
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
        // Paid rows stay paid, so their rerun needs no gateway.
        if paid_count == self.rows.len() && paid_count > 0 && self.batch.get_record().is_reported {
            return Ok(());
        }
        let history = loop {
            let mut history = self.reconcile_batch(chain).await?;
            if !self.list_open_attempts(&history).is_empty() {
                if !self.settle_attempts(chain, &mut history, report_progress).await? {
                    break history;
                }
                continue;
            }
            let first_index = self.batch.get_attempts().len();
            let attempts = self.sign_rows(chain, &history).await?;
            if attempts.is_empty() {
                break history;
            }
            let ids = attempts.iter().map(|attempt| attempt.id).collect();
            self.signed_attempts.extend(first_index..first_index + attempts.len());
            self.batch.add_signed_attempts(attempts);
            self.batch.commit_changes()?;
            if let Signer::Offline(_) = self.sender.signer {
                // Another machine can have submitted the file, and the adoption finds only what has succeeded.
                self.batch.resolve_attempts(&history.audit)?;
            }
            report_progress(Progress::Signed(ids));
            let is_settled = self.settle_attempts(chain, &mut history, report_progress).await?;
            // On a slow link, the validity can end before the last transaction is sent. That is no reason to stop.
            let fates = || self.batch.get_attempts()[first_index..].iter().filter_map(|attempt| attempt.fate);
            if !(is_settled && fates().any(Fate::is_paid) && fates().any(|fate| fate.get_code().is_none())) {
                break history;
            }
        };
        let plan = self.create_plan();
        for index in &plan.duplicate_attempts {
            let id = self.batch.get_attempts()[*index].id;
            report_progress(Progress::Warning(format!("transaction {id} paid a row twice: two runs overlapped")));
        }
        let live_attempts = plan.iterate_matched_attempts().chain(plan.orphaned_attempts.iter().copied());
        let pending_attempts = live_attempts.map(|index| &self.batch.get_attempts()[index]);
        let (open_attempts, pruned_attempts): (Vec<_>, Vec<_>) =
            pending_attempts.filter(|attempt| attempt.fate.is_none()).partition(|attempt| is_open(attempt, &history));
        if !pruned_attempts.is_empty() {
            report_progress(Progress::Pruned(pruned_attempts.iter().map(|attempt| attempt.id).collect()));
        }
        self.batch.set_reported(open_attempts.is_empty() && pruned_attempts.is_empty());
        Ok(self.batch.commit_changes()?)
    }

    /// Does what [`Self::pay_rows`] does before it signs, except that it waits for nothing and checks no balance.
    pub(super) async fn check_rows(&mut self, chain: &mut impl Chain) -> Result<History, PayError> {
        let history = self.reconcile_batch(chain).await?;
        let plan = self.create_plan();
        self.create_review(&history)
            .check_rows(chain, &plan, &plan.list_payable_rows(self.rows, self.batch.get_attempts()))
            .await?;
        Ok(history)
    }

    /// Checks the rows of the named batch `batch`, and returns them as unsigned offline transactions.
    pub(super) async fn build_file(
        &mut self,
        chain: &mut impl Chain,
        batch: BatchName,
        terms: &OfflineTerms,
    ) -> Result<TransactionFile, PayError> {
        let (history, Sender { chain_id, signer, journal, .. }) = (self.check_rows(chain).await?, self.sender);
        let used_ids: HashSet<_> = journal.list_receipts(1, u64::MAX)?.iter().map(|receipt| receipt.id).collect();
        let is_used = |row: &FileRow| used_ids.contains(&row.body.compute_id(chain_id));
        let mut file = TransactionFile::new(*chain_id, signer.get_address());
        file.rows =
            terms.build_rows(&self.signer, (self.rows, &self.create_plan()), history.audit.timestamp_ms, is_used)?;
        (file.batch, file.first_sequence) = (batch, history.next_sequence);
        Ok(file)
    }

    /// Returns the state of each row.
    pub(super) fn list_results(&self) -> Vec<RowResult> {
        let to_result = |state| match state {
            RowState::Live(index) | RowState::Payable { unpaid_attempt: Some(index), .. } => {
                let Attempt { id, fate, .. } = self.batch.get_attempts()[index];
                RowResult { id: Some(id), fate, is_from_earlier_run: !self.signed_attempts.contains(&index) }
            }
            RowState::Payable { .. } => RowResult { id: None, fate: None, is_from_earlier_run: false },
        };
        self.create_plan().rows.into_iter().map(to_result).collect()
    }

    fn create_plan(&self) -> Plan {
        Plan::new(self.rows, self.batch.get_attempts())
    }

    /// Returns whether the run must be compared with everything that the sender has paid. A batch without a name has
    /// no earlier payments, unless it is a refund.
    fn needs_history(&self) -> bool {
        self.batch.get_record().is_named || self.rows.iter().any(|row| get_refunded_id(&row.action).is_some())
    }

    async fn reconcile_batch(&mut self, chain: &mut impl Chain) -> Result<History, PayError> {
        let needs_history = self.needs_history();
        let mut history = reconcile_journal(chain, &self.sender.journal, &mut self.batch, needs_history).await?;
        history.gap = history
            .gap
            .filter(|_| needs_history && !self.sender.config.accepts_history_gap && Guard::HistoryGap.is_enabled());
        if needs_history && history.gap.is_none() {
            self.batch.set_complete_sequence(history.audit.record.outgoing_sequence);
        }
        // A receipt that was unavailable at the previous call can have arrived.
        self.untested_sequence = if self.batch.get_record().is_named { 1 } else { history.next_sequence };
        self.adopt_receipts(history.next_sequence)?;
        Ok(history)
    }

    /// Adopts the batch's receipts that other runs caused, among the stored ones below `next_sequence` at least.
    fn adopt_receipts(&mut self, next_sequence: u64) -> Result<(), PayError> {
        let first_sequence = std::mem::replace(&mut self.untested_sequence, next_sequence);
        if Guard::Adoption.is_enabled() {
            let receipts = self.sender.journal.list_foreign_receipts(first_sequence)?;
            let attempts = find_own_receipts(&self.signer, self.rows, &receipts, self.batch.get_next_round());
            if !attempts.is_empty() {
                let known_ids: HashSet<_> = self.batch.get_attempts().iter().map(|attempt| attempt.id).collect();
                self.batch
                    .adopt_attempts(attempts.into_iter().filter(|attempt| !known_ids.contains(&attempt.id)).collect());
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
        live_attempts.filter(|(index, _)| is_open(&attempts[*index], history)).collect()
    }

    /// Sends the open attempts that have a row, and waits until none is open. Returns `false` after a timeout.
    async fn settle_attempts(
        &mut self,
        chain: &mut impl Chain,
        history: &mut History,
        report_progress: &mut impl FnMut(Progress),
    ) -> Result<bool, PayError> {
        let mut open_attempts = self.list_open_attempts(history);
        let total_count = open_attempts.len();
        let sendable_attempts = open_attempts.iter().filter(|(_, has_row)| *has_row);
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
            self.adopt_receipts(history.next_sequence)?;
            if self.batch.get_attempts().len() > attempt_count {
                open_attempts = self.list_open_attempts(history);
            }
            open_attempts.retain(|(index, _)| is_open(&self.batch.get_attempts()[*index], history));
        }
    }

    fn create_review<'b>(&'b self, history: &'b History) -> Review<'b> {
        let (is_derived, needs_history) = (self.is_derived, self.needs_history());
        Review { sender: self.sender, rows: self.rows, batch: &self.batch, history, is_derived, needs_history }
    }

    /// Returns an attempt for each payable row that has not failed in this run. No attempt of the batch may be open.
    async fn sign_rows(&self, chain: &mut impl Chain, history: &History) -> Result<Vec<Attempt>, PayError> {
        let (Sender { chain_id, assets, config, .. }, plan) = (self.sender, self.create_plan());
        let attempts = self.batch.get_attempts();
        let signed_attempts = self.signed_attempts.iter().map(|index| &attempts[*index]);
        let failed_ids: HashSet<_> =
            signed_attempts.filter_map(|attempt| attempt.fate?.get_code().map(|_| attempt.id)).collect();
        let mut rows = plan.list_payable_rows(self.rows, attempts);
        rows.retain(|row| !row.unpaid_attempt.is_some_and(|attempt| failed_ids.contains(&attempt.id)));
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let review = self.create_review(history);
        review.check_rows(chain, &plan, &rows).await?;
        let address = self.sender.signer.get_address();
        if config.is_balance_checked && check_balances(assets, (address, &history.audit.record), &rows).is_err() {
            // The funds can have arrived in the latest final block.
            check_balances(assets, (address, &chain.fetch_audit(true).await?.record), &rows)?;
        }
        let (valid_until_ms, round) =
            (choose_expiry(config, attempts, chain.get_time_ms())?, self.batch.get_next_round());
        review.record_confirmation(&rows)?;
        let first_sequence = match &self.sender.signer {
            Signer::Offline(file) => file.first_sequence.clamp(1, history.next_sequence),
            _ => history.next_sequence,
        };
        // An offline transaction cannot be signed anew, and its ID has only one fate.
        let (signer, known_ids) = (&self.signer, attempts.iter().map(|attempt| attempt.id).collect::<HashSet<_>>());
        let sign_row = |PayableRow { row, occurrence, .. }: PayableRow| {
            let Some(transaction) = signer.sign_row(&row.action, occurrence, valid_until_ms)? else { return Ok(None) };
            let id = transaction.body.compute_id(chain_id);
            Ok((!known_ids.contains(&id)).then_some(Attempt {
                id,
                transaction,
                occurrence,
                round,
                first_sequence,
                fate: None,
            }))
        };
        rows.into_par_iter().map(sign_row).filter_map(Result::transpose).collect()
    }
}

fn is_open(attempt: &Attempt, history: &History) -> bool {
    attempt.fate.is_none() && attempt.transaction.body.valid_until_ms >= history.audit.timestamp_ms
}
