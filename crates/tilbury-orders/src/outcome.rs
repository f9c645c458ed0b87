//! What a payer reports.

use tilbury_types::{Height, ResultCode, TransactionId};

/// What a proof shows about a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowOutcome {
    /// It has a final receipt.
    Executed {
        /// The receipt's block.
        height: Height,
        /// The receipt's result. Every code except success means "not paid".
        code: ResultCode,
        /// Whether no payer sends the row again. It is false only for a failure that the next run of its order retries.
        is_final: bool,
    },
    /// It has not executed, and never can.
    Expired {
        /// A final block after its expiry, up to which the account's receipts were read.
        height: Height,
    },
}

impl RowOutcome {
    /// Returns whether the recipient has received the amount, or another action has taken effect.
    pub fn is_paid(self) -> bool {
        self.get_code().is_some_and(ResultCode::is_effective)
    }

    /// Returns whether no later run can change the outcome.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Executed { is_final: false, .. })
    }

    /// Returns the height of the block that proves the outcome.
    pub fn get_height(self) -> Height {
        let (Self::Executed { height, .. } | Self::Expired { height }) = self;
        height
    }

    /// Returns the result of an executed row.
    pub fn get_code(self) -> Option<ResultCode> {
        match self {
            Self::Executed { code, .. } => Some(code),
            Self::Expired { .. } => None,
        }
    }
}

/// The state of one row after a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowResult {
    /// The ID of the row's latest receipt, or the one that it gets if the transaction in flight executes.
    pub id: Option<TransactionId>,
    /// The row's outcome, or `None` if it is not proven.
    pub outcome: Option<RowOutcome>,
    /// Whether the receipt precedes this run's own attempts.
    pub is_from_earlier_run: bool,
}

impl RowResult {
    /// The result of a row that this run has not sent, and of which it has found no receipt.
    pub const NOT_SENT: Self = Self { id: None, outcome: None, is_from_earlier_run: false };

    /// Returns whether the row has taken effect.
    pub fn is_paid(&self) -> bool {
        self.outcome.is_some_and(RowOutcome::is_paid)
    }

    /// Returns `paid`, `failed`, `expired`, `unknown` or `not_sent`.
    pub fn get_status(&self) -> &'static str {
        match self.outcome {
            None if self.id.is_none() => "not_sent",
            None => "unknown",
            Some(RowOutcome::Expired { .. }) => "expired",
            Some(outcome) if outcome.is_paid() => "paid",
            Some(RowOutcome::Executed { .. }) => "failed",
        }
    }
}

/// A notification during a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// An order without a name has got this timed ID, under which it can be retried.
    Generated(String),
    /// Each transaction of the order pays this amount for its permanent key.
    KeyPrice(String),
    /// A part is about to be sent.
    Signed {
        /// The ID that its first receipt will have.
        first_id: TransactionId,
        /// Its number of rows.
        row_count: usize,
    },
    /// The run has nothing more to send for `count` of its `total_count` rows.
    Proven {
        /// Number of rows that are not due.
        count: usize,
        /// Number of rows.
        total_count: usize,
    },
    /// A gateway failed or refused a transaction. The payer continues.
    Warning(String),
}
