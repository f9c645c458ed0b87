//! Execution of payments and other actions, each at most once across crashes, timeouts, reruns and lost journals.
//!
//! - Every transaction is in the [`Journal`] before it is sent. A rerun sends the same bytes again while they are valid,
//!   and signs a row anew only after a proof that its previous transaction did not pay and never will.
//! - The chain is the record. Before a named batch signs, the journal fetches the sender's receipts that it lacks, and
//!   the batch recognizes its own among them by their salts.
//! - The salts are single-use, so the chain stops the second of two copies that run at the same time.
//! - Where the payer cannot tell whether a row is paid, it stops with a [`PayError`] that names the confirmation.

#![forbid(unsafe_code)]

mod adoption;
mod batch;
mod chain;
mod config;
mod corrected_copies;
mod deposit;
mod edits;
mod error;
mod expiry;
mod forks;
mod funds;
mod gateway_chain;
mod guard;
mod history;
mod identity;
mod journal;
#[cfg(test)]
mod model;
mod offline;
mod other_journals;
mod other_payments;
mod outcome;
mod plan;
mod refund;
mod refund_lock;
mod repeats;
mod result_file;
mod review;
mod row;
mod run;
mod sender;
mod settlement;
mod signer;
mod signing;
mod supply_edits;
mod transaction_file;

pub use config::PayerConfig;
pub use deposit::PrunedDeposits;
pub use error::{PayError, RefundProblem};
use gateway_chain::GatewayChain;
use journal::BatchRecord;
pub use journal::Journal;
pub use offline::{MAX_OFFLINE_DAY_COUNT, OfflineTerms};
pub use outcome::{Fate, Progress, RowResult};
use refund_lock::add_refund_lock;
pub use result_file::{BYTE_ORDER_MARK, escape_formulas, format_results};
pub use row::BatchName;
use row::Row;
use run::{FinishedBatch, Run, allow_client_error};
use sender::Sender;
pub use signer::{SignError, SignFunction, Signer};
use tilbury_light::{LightClient, VerifyError};
use tilbury_types::{Action, AssetRecord};
pub use transaction_file::{FileRow, TransactionFile, TransactionFileError};

use tilbury_client::{ClientError, GatewayPool};
use tilbury_payment_file::PaymentRow;

const UNRECOGNIZED_ROWS_WARNING: &str = "rows that the file marks as sent have no transaction that this journal recognizes, \
    and may be paid. For their results, submit the file with the --journal that sent them";

/// Pays from one account, and proves the fate of each payment.
pub struct Payer {
    sender: Sender,
    chain: GatewayChain,
    /// The batch of the latest run, until it is marked as reported.
    finished_batch: Option<FinishedBatch>,
}

fn convert_rows(rows: &[PaymentRow]) -> Vec<Row> {
    rows.iter()
        .map(|row| Row { line_number: row.line_number, action: Action::Transfer(row.transfer.clone()) })
        .collect()
}

impl Payer {
    /// Creates a payer for the account of `signer` on a chain with `assets`.
    pub fn new(
        pool: GatewayPool,
        light_client: LightClient,
        assets: Vec<AssetRecord>,
        signer: impl Into<Signer>,
        journal: Journal,
        config: PayerConfig,
    ) -> Self {
        let (chain_id, signer) = (*light_client.get_chain_id(), signer.into());
        let chain = GatewayChain::new(pool, light_client, signer.get_address(), config);
        Self {
            sender: Sender { chain_id, assets, signer, journal, config, refusal: None },
            chain,
            finished_batch: None,
        }
    }

    /// Makes a run that needs a signature fail with `reason`. It still reports the rows that an earlier run has sent.
    pub fn refuse_signing(&mut self, reason: String) {
        self.sender.refusal = Some(reason);
    }

    /// Records that the user has the results of the latest run. With [`PayerConfig::defers_report`], call it once they
    /// are written. Without that call, the next equal payment without a name continues that run.
    ///
    /// # Errors
    /// Returns [`PayError::Storage`] if the journal is not writable.
    pub fn mark_reported(&mut self) -> Result<(), PayError> {
        self.finished_batch.take().map_or(Ok(()), |batch| batch.mark_reported(&self.sender.journal))
    }

    /// Returns whether the journal is from release 0.1.0, whose payer cannot read past the receipt of a governance action.
    ///
    /// # Errors
    /// Returns [`PayError::Storage`] if the journal fails.
    pub fn has_first_release_payments(&self) -> Result<bool, PayError> {
        Ok(self.sender.journal.is_from_first_release()?)
    }

    /// Returns the transactions with which the batch `batch_name` can have executed `action` on other chains.
    ///
    /// # Errors
    /// Returns [`PayError::Storage`] if a journal fails.
    pub fn list_former_results(&self, batch_name: &BatchName, action: &Action) -> Result<Vec<RowResult>, PayError> {
        match batch_name {
            BatchName::Explicit(name) | BatchName::Derived(name) => {
                other_journals::list_former_results(&self.sender, name, action)
            }
            BatchName::Unnamed => Ok(Vec::new()),
        }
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
        self.execute_rows(batch_name, &convert_rows(rows), report_progress).await
    }

    /// Executes `action`, such as a staking action, as the only row of the batch `batch_name`.
    ///
    /// # Errors
    /// As [`Self::pay_rows`].
    pub async fn execute_action(
        &mut self,
        batch_name: &BatchName,
        action: Action,
        report_progress: impl FnMut(Progress),
    ) -> Result<RowResult, PayError> {
        let rows = add_refund_lock(batch_name, vec![Row { line_number: 1, action }]);
        Ok(self.execute_rows(batch_name, &rows, report_progress).await?[0])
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
        let rows = convert_rows(rows);
        let mut run = Run::start(&self.sender, batch_name, &rows)?;
        allow_client_error(run.check_rows(&mut self.chain).await, &mut report_progress)?;
        self.check_conflict()?;
        Ok(run.list_results())
    }

    /// Fails if the light client is frozen, because the journal's results can be those of either fork.
    fn check_conflict(&self) -> Result<(), PayError> {
        match self.get_light_client().get_conflict() {
            Some(_) => Err(ClientError::Unusable(VerifyError::Frozen).into()),
            None => Ok(()),
        }
    }

    /// Returns `rows`, each a line number and an action, as unsigned offline transactions of the batch `batch_name`. Rows
    /// that the batch has sent are marked, and need no signature.
    ///
    /// # Errors
    /// As [`Self::check_rows`], and if no gateway answers. It does not check the balance.
    pub async fn build_file(
        &mut self,
        batch_name: BatchName,
        rows: impl IntoIterator<Item = (u64, Action)>,
        terms: &OfflineTerms,
    ) -> Result<TransactionFile, PayError> {
        let batch_name = match batch_name {
            BatchName::Unnamed => {
                BatchName::Explicit(format!("{}{:016x}", BatchRecord::OFFLINE_NAME_PREFIX, rand::random::<u64>()))
            }
            name => name,
        };
        let rows = rows.into_iter().map(|(line_number, action)| Row { line_number, action }).collect();
        let rows = add_refund_lock(&batch_name, rows);
        Run::start(&self.sender, &batch_name, &rows)?.build_file(&mut self.chain, batch_name.clone(), terms).await
    }

    /// Executes the rows of `file`, which is this payer's [`Signer::Offline`], and returns the result of each. The two
    /// rows of a redemption have one result.
    ///
    /// # Errors
    /// As [`Self::pay_rows`].
    pub async fn execute_file(
        &mut self,
        file: &TransactionFile,
        report_progress: impl FnMut(Progress),
    ) -> Result<Vec<RowResult>, PayError> {
        let to_row = |row: &FileRow| Row { line_number: row.line_number, action: row.body.action.clone() };
        self.execute_rows(&file.batch, &file.rows.iter().map(to_row).collect::<Vec<_>>(), report_progress).await
    }

    async fn execute_rows(
        &mut self,
        batch_name: &BatchName,
        rows: &[Row],
        mut report_progress: impl FnMut(Progress),
    ) -> Result<Vec<RowResult>, PayError> {
        self.finished_batch = None;
        let mut run = Run::start(&self.sender, batch_name, rows)?;
        let result = run.pay_rows(&mut self.chain, &mut report_progress).await;
        self.chain.end_settlement();
        let results = run.list_results();
        match result {
            // This is the same state as a timeout while waiting for that receipt.
            Err(error @ PayError::WithheldReceipt(_)) if results.iter().any(|row| row.get_status() == "unknown") => {
                report_progress(Progress::Warning(error.to_string()));
                Ok(results)
            }
            Err(error) => Err(error),
            Ok(()) => {
                self.check_conflict()?;
                if results.iter().any(|row| row.id.is_none() && row.is_from_earlier_run) {
                    report_progress(Progress::Warning(UNRECOGNIZED_ROWS_WARNING.into()));
                }
                self.finished_batch = run.into_finished_batch();
                if !self.sender.config.defers_report {
                    self.mark_reported()?;
                }
                Ok(results)
            }
        }
    }
}
