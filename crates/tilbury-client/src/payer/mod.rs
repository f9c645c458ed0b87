//! Payment of a list of rows, each at most once across crashes, timeouts and reruns.
//!
//! Every transaction is in the [`Journal`] before it is sent. A rerun sends the same bytes again while they are valid,
//! and signs a row anew only after a proof that its previous transaction did not pay and never will.

mod journal;
mod plan;
mod result_file;
mod settlement;

use std::collections::BTreeMap;
use std::time::Duration;

pub use journal::Journal;
use journal::{Attempt, Batch};
use plan::{Plan, RowState};
use rayon::prelude::*;
pub use result_file::format_results;
use tilbury_api::format_amount;
use tilbury_light::{LightClient, VerifiedAccount};
use tilbury_types::{
    Action, Address, Amount, AssetId, AssetRecord, Ed25519SecretKey, Height, ResultCode, Transaction, TransactionId,
};
use tokio::time::Instant;

use crate::payment_file::PaymentRow;
use crate::{ClientError, GatewayPool, QueryClient, QueryConfig, StorageError, SubscriptionConfig, get_unix_time_ms};

/// What a proof shows about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It has a final receipt.
    Executed {
        /// The receipt's block.
        height: Height,
        /// The receipt's result. Every code except success means "not paid".
        code: ResultCode,
    },
    /// It expired without a receipt.
    NeverExecuted {
        /// A final block after its expiry, before which the sender's receipts are all known.
        height: Height,
    },
}

impl Fate {
    /// Returns whether the recipient has received the amount.
    pub fn is_paid(self) -> bool {
        self.get_code() == Some(ResultCode::SUCCESS)
    }

    /// Returns the height of the block that proves the fate.
    pub fn get_height(self) -> Height {
        let (Self::Executed { height, .. } | Self::NeverExecuted { height }) = self;
        height
    }

    /// Returns the result of an executed transaction.
    pub fn get_code(self) -> Option<ResultCode> {
        match self {
            Self::Executed { code, .. } => Some(code),
            Self::NeverExecuted { .. } => None,
        }
    }
}

/// The state of one row after a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowResult {
    /// The row's latest transaction, or `None` if the run ended before it signed one.
    pub id: Option<TransactionId>,
    /// That transaction's fate, or `None` if it is not proven yet.
    pub fate: Option<Fate>,
    /// Whether an earlier run signed that transaction.
    pub is_from_earlier_run: bool,
}

impl RowResult {
    /// Returns `paid`, `failed`, `never_executed`, `unknown` or `not_sent`.
    pub fn get_status(&self) -> &'static str {
        match (self.id, self.fate) {
            (None, _) => "not_sent",
            (_, None) => "unknown",
            (_, Some(Fate::NeverExecuted { .. })) => "never_executed",
            (_, Some(fate)) if fate.is_paid() => "paid",
            (_, Some(Fate::Executed { .. })) => "failed",
        }
    }
}

/// A notification during [`Payer::pay_rows`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// These transactions are in the journal, and are about to be sent.
    Signed(Vec<TransactionId>),
    /// The fates of `count` of the `total_count` pending transactions are proven.
    Proven {
        /// Number of proven fates.
        count: usize,
        /// Number of transactions that were pending.
        total_count: usize,
    },
    /// A gateway failed or refused a transaction. The payer continues.
    Warning(String),
}

/// The name under which a journal keeps the attempts for a list of rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BatchName {
    /// The user chose the name. The batch can repeat payments of other batches.
    Explicit(String),
    /// The name comes from the path of a file, which can be a copy of an earlier file. The batch is refused if a row
    /// equals a payment of another batch.
    Derived(String),
}

/// Settings of a [`Payer`].
#[derive(Clone, Copy, Debug)]
pub struct PayerConfig {
    /// Time for which a signed transaction can execute. It must be below [`tilbury_types::MAX_VALIDITY_MS`].
    pub validity: Duration,
    /// Time after which [`Payer::pay_rows`] returns with unproven fates.
    pub timeout: Duration,
    /// Whether to refuse rows whose sum exceeds the proven balance, instead of paying some of them.
    pub is_balance_checked: bool,
    /// Settings of the request for the sender's account.
    pub query: QueryConfig,
    /// Settings of the subscription to the sender's receipts.
    pub subscription: SubscriptionConfig,
}

impl Default for PayerConfig {
    fn default() -> Self {
        Self {
            validity: Duration::from_secs(60),
            timeout: Duration::from_secs(150),
            is_balance_checked: true,
            query: QueryConfig::default(),
            subscription: SubscriptionConfig::default(),
        }
    }
}

/// A run stopped. The journal holds everything that was sent.
#[derive(Debug, thiserror::Error)]
pub enum PayError {
    /// A sent row is gone and another row is new, so the new row can be an edit of the sent one.
    #[error(
        "batch {batch_name:?} has already sent {sent_payment} (transaction {sent_id}), which the input no longer \
         contains, and line {line_number} is new; paying it could pay an edited row twice. Restore the sent rows, or \
         use --batch with a new name to pay every row as a separate batch"
    )]
    EditedRow {
        /// The batch.
        batch_name: String,
        /// The amount and recipient of the first sent row that is gone.
        sent_payment: String,
        /// Its transaction.
        sent_id: TransactionId,
        /// The first new row.
        line_number: u64,
    },
    /// A row equals a payment of another batch.
    #[error(
        "line {line_number} equals a payment of the earlier batch {batch_name:?}. Use --batch {batch_name:?} to \
         continue that batch, or --batch with a new name to pay every row again"
    )]
    RepeatedRow {
        /// The row.
        line_number: u64,
        /// The other batch.
        batch_name: String,
    },
    /// The balance does not cover the unpaid rows.
    #[error(
        "insufficient_funds: the unpaid amounts and fees exceed the balance of {balance} {asset_code} by {shortfall}"
    )]
    InsufficientBalance {
        /// The asset.
        asset_code: String,
        /// The proven balance.
        balance: String,
        /// The missing amount, limited to the largest amount.
        shortfall: String,
    },
    /// The client cannot continue.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The journal failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Pays from one account, and proves the fate of each payment.
pub struct Payer {
    pool: GatewayPool,
    light_client: LightClient,
    assets: Vec<AssetRecord>,
    key: Ed25519SecretKey,
    journal: Journal,
    config: PayerConfig,
}

impl Payer {
    /// Creates a payer for the account of `key` on a chain with `assets`.
    pub fn new(
        pool: GatewayPool,
        light_client: LightClient,
        assets: Vec<AssetRecord>,
        key: Ed25519SecretKey,
        journal: Journal,
        config: PayerConfig,
    ) -> Self {
        Self { pool, light_client, assets, key, journal, config }
    }

    /// Returns the trusted state.
    pub fn get_light_client(&self) -> &LightClient {
        &self.light_client
    }

    /// Pays those of `rows` that the batch `batch_name` has not paid, and returns the result of each row. Every row's
    /// asset must be one of the payer's `assets`.
    ///
    /// # Errors
    /// Returns [`PayError`] if a row could be paid twice, the balance is insufficient, or the client cannot continue.
    pub async fn pay_rows(
        &mut self,
        batch_name: &BatchName,
        rows: &[PaymentRow],
        mut report_progress: impl FnMut(Progress),
    ) -> Result<Vec<RowResult>, PayError> {
        let deadline = Instant::now() + self.config.timeout;
        let (BatchName::Explicit(name) | BatchName::Derived(name)) = batch_name;
        let mut batch = self.journal.load_batch(name)?;
        let earlier_attempt_count = batch.attempts.len();
        let plan = Plan::new(rows, &batch.attempts);
        self.check_edits(&batch, &plan, rows)?;
        if matches!(batch_name, BatchName::Derived(_)) {
            self.check_other_batches(&batch, &plan, rows)?;
        }
        let live_indices: Vec<_> = (plan.rows.iter())
            .filter_map(|(state, _)| if let RowState::Live(index) = state { Some(*index) } else { None })
            .collect();
        self.settle_batch(&mut batch, &live_indices, deadline, &mut report_progress).await?;

        let plan = Plan::new(rows, &batch.attempts);
        let is_settled = batch.attempts.iter().all(|attempt| attempt.fate.is_some());
        if is_settled && plan.iterate_payable_rows().next().is_some() {
            self.check_edits(&batch, &plan, rows)?;
            self.sign_rows(&mut batch, &plan, rows).await?;
            let new_indices: Vec<_> = (earlier_attempt_count..batch.attempts.len()).collect();
            self.journal.save_batch(&batch, new_indices.iter().copied())?;
            report_progress(Progress::Signed(new_indices.iter().map(|index| batch.attempts[*index].id).collect()));
            self.settle_batch(&mut batch, &new_indices, deadline, &mut report_progress).await?;
        }

        let to_result = |(state, _)| match state {
            RowState::Live(index) | RowState::Unpaid(index) => {
                let Attempt { id, fate, .. } = batch.attempts[index];
                RowResult { id: Some(id), fate, is_from_earlier_run: index < earlier_attempt_count }
            }
            RowState::New => RowResult { id: None, fate: None, is_from_earlier_run: false },
        };
        Ok(Plan::new(rows, &batch.attempts).rows.into_iter().map(to_result).collect())
    }

    /// Refuses new rows if a paid row is gone. A pending row that is gone is checked once its fate is known.
    fn check_edits(&self, batch: &Batch, plan: &Plan, rows: &[PaymentRow]) -> Result<(), PayError> {
        let mut orphans = plan.orphaned_attempts.iter().map(|index| &batch.attempts[*index]);
        let (Some(orphan), Some(row_index)) =
            (orphans.find(|orphan| orphan.fate.is_some()), plan.iterate_new_rows().next())
        else {
            return Ok(());
        };
        let transfer = orphan.get_transfer();
        let amount = tilbury_api::AmountView::new(&self.assets, transfer.asset, transfer.amount);
        Err(PayError::EditedRow {
            batch_name: batch.name.clone(),
            sent_payment: format!("{} {} to {}", amount.value, amount.asset, transfer.recipient),
            sent_id: orphan.id,
            line_number: rows[row_index].line_number,
        })
    }

    /// Refuses rows that need a signature and that another batch has paid or can still pay.
    fn check_other_batches(&self, batch: &Batch, plan: &Plan, rows: &[PaymentRow]) -> Result<(), PayError> {
        for row in plan.iterate_payable_rows().map(|index| &rows[index]) {
            if let Some(batch_name) = self.journal.find_other_batch(batch, &row.transfer)? {
                return Err(PayError::RepeatedRow { line_number: row.line_number, batch_name });
            }
        }
        Ok(())
    }

    /// Appends an attempt for each payable row to `batch`, which must have no pending attempt.
    async fn sign_rows(&mut self, batch: &mut Batch, plan: &Plan, rows: &[PaymentRow]) -> Result<(), PayError> {
        let row_indices: Vec<_> = plan.iterate_payable_rows().collect();
        let mut totals = BTreeMap::<AssetId, u128>::new();
        for transfer in row_indices.iter().map(|index| &rows[*index].transfer) {
            let fee = self.assets[usize::from(transfer.asset.0)].fee;
            *totals.entry(transfer.asset).or_default() += u128::from(transfer.amount.0) + u128::from(fee.0);
        }
        let mut client = QueryClient::new(self.pool.clone(), self.light_client.clone(), self.config.query);
        let account = self.fetch_funded_account(&mut client, &self.key.get_address(), &totals).await;
        self.light_client = client.get_light_client().clone();
        // The transactions do not exist yet, so their receipts follow every receipt that the account counts.
        batch.next_sequence = account?.get_record().map_or(0, |record| record.outgoing_sequence) + 1;
        let (chain_id, key) = (self.light_client.get_chain_id(), &self.key);
        let valid_until_ms = get_unix_time_ms() + self.config.validity.as_millis() as u64;
        batch.attempts.par_extend(row_indices.into_par_iter().map(|index| {
            let action = Action::Transfer(rows[index].transfer.clone());
            let transaction = Transaction::sign(chain_id, key, rand::random(), valid_until_ms, action);
            Attempt {
                id: transaction.body.compute_id(chain_id),
                transaction,
                occurrence: plan.rows[index].1,
                fate: None,
            }
        }));
        Ok(())
    }

    async fn fetch_funded_account(
        &mut self,
        client: &mut QueryClient,
        sender: &Address,
        totals: &BTreeMap<AssetId, u128>,
    ) -> Result<VerifiedAccount, PayError> {
        let (account, _) = client.fetch_account(sender).await?;
        if !self.config.is_balance_checked || self.check_balances(&account, totals).is_ok() {
            return Ok(account);
        }
        // The funds can have arrived in the latest final block.
        let (account, _) = client.fetch_settled_account(sender).await?;
        self.check_balances(&account, totals).map(|()| account)
    }

    fn check_balances(&self, account: &VerifiedAccount, totals: &BTreeMap<AssetId, u128>) -> Result<(), PayError> {
        for (asset, total) in totals {
            let balance = account.get_record().map_or(Amount(0), |record| record.get_balance(*asset));
            let shortfall = Amount(total.saturating_sub(balance.0.into()).try_into().unwrap_or(u64::MAX));
            if shortfall.0 > 0 {
                let AssetRecord { code, decimals, .. } = &self.assets[usize::from(asset.0)];
                let [balance, shortfall] = [balance, shortfall].map(|amount| format_amount(amount, *decimals));
                return Err(PayError::InsufficientBalance { asset_code: code.clone(), balance, shortfall });
            }
        }
        Ok(())
    }
}
