//! Execution of payments and other actions, each at most once across crashes, reruns, machines and lost journals.
//!
//! A payment, file, refund or deposit is a *batch*. It executes in *parts*, whose idempotency keys are derived from its
//! name and the numbers 0, 1, 2 and so on. The ledger executes a key once, and its receipts name it. Each part is computed
//! from the receipts of those before it, so a run with an outdated view finds its key used, and pays nothing.
//!
//! Where the payer cannot tell whether a row is paid, it stops with a [`PayError`] that names the confirmation.

#![forbid(unsafe_code)]

mod batch;
mod chain;
mod clock;
mod comparison;
mod config;
mod controls;
mod decision;
mod deposit;
mod error;
mod exchange;
mod failures;
mod forks;
mod funds;
mod gateway_chain;
mod guard;
mod history;
mod hold;
mod journal;
mod journal_receipts;
mod key_search;
mod match_key;
mod migrations;
#[cfg(test)]
mod model;
mod named_order;
mod order_outcome;
mod orders;
mod outcome;
mod refund;
mod repeats;
mod result_file;
mod row;
mod run;
mod sender;
mod settlement;
mod signer;
mod single_action;
mod transaction_file;
mod validity;

use chain::Chain;
pub use chain::FinalReceipt;
pub use config::PayerConfig;
pub use controls::ControlError;
pub use deposit::PrunedDeposits;
pub use error::{PayError, RefundProblem};
pub use exchange::{
    ExchangeResult, LegRole, LegView, MAX_QUOTE_LIFETIME_MS, Quote, QuoteError, QuoteTerms, QuoteView, accept_quote,
    create_quote,
};
use gateway_chain::GatewayChain;
pub use hold::{HoldEnd, HoldError, HoldResult, fetch_hold_for_end};
pub use journal::{Journal, JournalLocation, RunStartId};
pub use orders::{Order, OrderClient, OrderError};
pub use outcome::{Fate, Progress, RowResult};
pub use result_file::{BYTE_ORDER_MARK, escape_formulas, format_results};
pub use row::{BatchName, REVOCATION_NAME_PREFIX, Row, build_deposit_rows};
pub use run::MAX_OFFLINE_DAY_COUNT;
use run::{FinishedRun, Run, allow_client_error};
use sender::Sender;
pub use signer::{SignError, SignFunction, Signer};
use tilbury_client::{ClientError, GatewayPool};
use tilbury_light::{LightClient, VerifyError};
use tilbury_payment_file::PaymentRow;
use tilbury_types::{AssetId, AssetRecord, Leg, STAKING_ASSET, TransactionId};
pub use transaction_file::{FileTransaction, TransactionFile, TransactionFileError};

/// Pays from one account, and proves the fate of each payment.
pub struct Payer {
    sender: Sender,
    chain: GatewayChain,
    /// The latest run, until it is marked as reported.
    finished_run: Option<FinishedRun>,
    partial_results: Option<Vec<RowResult>>,
}

impl Payer {
    /// Creates a payer for the account of `journal`, for which `signer` signs, on a chain with `assets`.
    pub fn new(
        pool: GatewayPool,
        light_client: LightClient,
        assets: Vec<AssetRecord>,
        signer: impl Into<Signer>,
        journal: Journal,
        config: PayerConfig,
    ) -> Self {
        let chain = GatewayChain::new(pool, light_client, journal.sender, config);
        Self {
            sender: Sender { assets, signer: signer.into(), journal, config, refusal: None },
            chain,
            finished_run: None,
            partial_results: None,
        }
    }

    /// Makes a run that needs a signature fail with `reason`. It still reports the rows that an earlier run has sent.
    pub fn refuse_signing(&mut self, reason: String) {
        self.sender.refusal = Some(reason);
    }

    /// Sets [`PayerConfig::deadline_s`] for the following runs.
    pub fn set_deadline(&mut self, deadline_s: Option<u32>) {
        self.sender.config.deadline_s = deadline_s;
    }

    /// Records that the user has the results of the latest run. With [`PayerConfig::defers_report`], call it once they
    /// are written. Without that call, the next equal payment without a name continues that run.
    ///
    /// # Errors
    /// Returns [`PayError::Storage`] if the journal is not writable.
    pub fn mark_reported(&mut self) -> Result<(), PayError> {
        Ok(self.finished_run.take().map_or(Ok(()), |run| run.mark_reported(&self.sender.journal))?)
    }

    /// Returns the result of each row if the latest run has paid rows, and ended with an error after it had sent some or
    /// found the batch cancelled or past its deadline.
    pub fn get_partial_results(&self) -> Option<&[RowResult]> {
        self.partial_results.as_deref()
    }

    /// Returns whether the account has payments of an earlier release that the signer cannot attribute to their batches.
    /// The count of [`Self::cancel_batch`] is then a lower bound.
    ///
    /// # Errors
    /// Returns [`PayError::Storage`] if the journal is not readable.
    pub fn has_unrecognized_payments(&self) -> Result<bool, PayError> {
        let receipts = migrations::OldReceipts::find(&self.sender.journal, &self.sender.signer)?;
        Ok(receipts.map_or(Ok(false), |receipts| receipts.has_untested_payment())?)
    }

    /// Returns a transaction without a result that refunds or redeems the payment `original_id`, according to the journal.
    ///
    /// # Errors
    /// Returns [`PayError::Storage`] if the journal is not readable.
    pub fn find_pending_refund(&self, original_id: TransactionId) -> Result<Option<TransactionId>, PayError> {
        Ok(self.sender.journal.find_sent_action(&row::format_refund_name(&original_id))?)
    }

    /// Returns the trusted state.
    pub fn get_light_client(&self) -> &LightClient {
        self.chain.get_light_client()
    }

    /// Pays those of `rows` that the batch `batch_name` has not paid, and returns the result of each row.
    ///
    /// # Errors
    /// Returns [`PayError`] if a row could be paid twice, the balance is insufficient, or the client cannot continue.
    pub async fn pay_rows(
        &mut self,
        batch_name: &BatchName,
        rows: &[PaymentRow],
        report_progress: impl FnMut(Progress),
    ) -> Result<Vec<RowResult>, PayError> {
        self.execute_rows(batch_name, &Vec::from_iter(rows.iter().map(Row::from)), report_progress).await
    }

    /// As [`Self::pay_rows`], for any actions. One other than a transfer, a mint or a burn must be the only row.
    ///
    /// # Errors
    /// As [`Self::pay_rows`].
    pub async fn execute_rows(
        &mut self,
        batch_name: &BatchName,
        rows: &[Row],
        report_progress: impl FnMut(Progress),
    ) -> Result<Vec<RowResult>, PayError> {
        Ok(self.run_batch(batch_name, rows, None, report_progress).await?.0)
    }

    /// Returns the state in which [`Self::pay_rows`] would find each of `rows`, and signs nothing. If no gateway answers,
    /// it reports a warning and relies on the journal.
    ///
    /// # Errors
    /// Returns the [`PayError`] with which [`Self::pay_rows`] would refuse the rows.
    pub async fn check_rows(
        &mut self,
        batch_name: &BatchName,
        rows: &[PaymentRow],
        mut report_progress: impl FnMut(Progress),
    ) -> Result<Vec<RowResult>, PayError> {
        let mut run = Run::start(&self.sender, batch_name, &Vec::from_iter(rows.iter().map(Row::from)), None)?;
        allow_client_error(run.check_rows(&mut self.chain).await, &mut report_progress)?;
        self.check_conflict()?;
        Ok(run.list_results())
    }

    /// Returns the unpaid `rows` of the batch `batch_name` as unsigned offline transactions. They expire after
    /// `day_count` midnights UTC, from 1 to [`MAX_OFFLINE_DAY_COUNT`].
    ///
    /// # Errors
    /// As [`Self::check_rows`], and if no gateway answers. It does not check the balance.
    pub async fn build_file(
        &mut self,
        batch_name: BatchName,
        rows: &[Row],
        day_count: u64,
    ) -> Result<TransactionFile, PayError> {
        Run::start(&self.sender, &batch_name, rows, None)?.build_file(&mut self.chain, batch_name, day_count).await
    }

    /// Sends those transactions of `file` that continue its batch, and returns the result of each of
    /// [`TransactionFile::list_rows`].
    ///
    /// # Errors
    /// As [`Self::pay_rows`].
    pub async fn execute_file(
        &mut self,
        file: &TransactionFile,
        report_progress: impl FnMut(Progress),
    ) -> Result<Vec<RowResult>, PayError> {
        Ok(self.run_batch(&file.batch, &file.list_rows(), Some(file), report_progress).await?.0)
    }

    /// Uses the next key of the batch `name`, after which no run pays a further row of it. Returns the
    /// cancellation's result, which is `cancelled` if it has executed, and the number of rows, other than refunds, that it has paid.
    /// The default `fee_asset` is the one of which the account has most base units.
    ///
    /// # Errors
    /// As [`Self::pay_rows`], and [`PayError::CancellationExpired`].
    pub async fn cancel_batch(
        &mut self,
        name: &str,
        fee_asset: Option<AssetId>,
        mut report_progress: impl FnMut(Progress),
    ) -> Result<(RowResult, usize), PayError> {
        let default_asset = choose_fee_asset(&self.chain.fetch_audit(false).await?.record);
        let rows = [Row::from(Leg::Cancel { fee_asset: fee_asset.unwrap_or(default_asset) })];
        let (name, deadline_s) = (BatchName::Explicit(name.into()), self.sender.config.deadline_s);
        let mut result = self.run_batch(&name, &rows, None, &mut report_progress).await;
        // The receipts up to the deadline are now proven. A signed file of the batch can have a later one.
        if result.as_ref().is_err_and(|error| error.get_code() == PayError::DeadlinePassed.get_code()) {
            self.set_deadline(None);
            result = self.run_batch(&name, &rows, None, report_progress).await;
            self.set_deadline(deadline_s);
        }
        let (results, paid_count) = result?;
        match results[0] {
            RowResult { id: Some(id), fate: Some(Fate::NeverExecuted { .. }), .. } => {
                Err(PayError::CancellationExpired(id))
            }
            result => Ok((result, paid_count)),
        }
    }

    /// Returns the result of each of `rows`, and the number of payments of their batch.
    async fn run_batch(
        &mut self,
        batch_name: &BatchName,
        rows: &[Row],
        file: Option<&TransactionFile>,
        mut report_progress: impl FnMut(Progress),
    ) -> Result<(Vec<RowResult>, usize), PayError> {
        (self.finished_run, self.partial_results) = (None, None);
        let mut run = Run::start(&self.sender, batch_name, rows, file)?;
        let result = run.pay_rows(&mut self.chain, &mut report_progress).await;
        self.chain.end_settlement();
        let result = result.and_then(|()| {
            let paid_count = self.check_conflict().and_then(|()| Ok(run.count_payments()?));
            paid_count.map_err(|error| run.mark_unresolved(error))
        });
        let results = run.list_results();
        // An error is the whole result of a run none of whose rows is paid.
        let has_result = result.is_ok() || !results.iter().any(|row| row.fate.is_some_and(Fate::is_paid));
        let has_sent = run.has_sent();
        let has_changed = has_sent || matches!(result, Err(PayError::Cancelled(_) | PayError::DeadlinePassed));
        self.partial_results = (!has_result && has_changed).then(|| results.clone());
        let is_reportable = result.as_ref().err().is_none_or(|error| has_sent && !error.is_unresolved());
        self.finished_run = run.finish().filter(|_| has_result && is_reportable);
        if !self.sender.config.defers_report || result.is_err() {
            // A failure leaves the run unreported, which only makes its rerun continue it.
            let _ = self.mark_reported();
        }
        result.map(|paid_count| (results, paid_count))
    }

    /// Ends a hold or a quote with `result`, that of [`Sender::track_order`].
    fn finish_order<T>(&mut self, result: Result<(T, FinishedRun), PayError>) -> Result<T, PayError> {
        self.chain.end_settlement();
        self.finished_run = None;
        let (value, run) = result?;
        self.finished_run = Some(run);
        if !self.sender.config.defers_report {
            // A failure leaves the order unreported, which only makes a later comparison more cautious.
            let _ = self.mark_reported();
        }
        Ok(value)
    }

    /// Fails if the light client is frozen, because the journal's results can be those of either fork.
    fn check_conflict(&self) -> Result<(), PayError> {
        match self.get_light_client().get_conflict() {
            Some(_) => Err(ClientError::Unusable(VerifyError::Frozen).into()),
            None => Ok(()),
        }
    }
}

/// Returns the asset of which `record` has most base units.
fn choose_fee_asset(record: &tilbury_types::AccountRecord) -> AssetId {
    record.balances.iter().max_by_key(|(_, amount)| *amount).map_or(STAKING_ASSET, |it| it.0)
}
