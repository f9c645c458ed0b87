//! What a run of the payer reports.

use tilbury_types::{Height, ResultCode, TransactionId};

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
    /// Returns whether the recipient has received the amount, or another action has taken effect.
    pub fn is_paid(self) -> bool {
        // The receipts of these legs resemble those of transfers, and no row has such a leg.
        self.get_code()
            .is_some_and(|code| code.is_effective() && !matches!(code, ResultCode::HELD | ResultCode::CAPTURED))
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
    /// The ID of the row's latest receipt, or `None` if the run ended before it signed one, or cannot find that of an
    /// earlier run.
    pub id: Option<TransactionId>,
    /// That transaction's fate, or `None` if it is not proven yet.
    pub fate: Option<Fate>,
    /// Whether another run signed that transaction, with this journal or without it.
    pub is_from_earlier_run: bool,
}

impl RowResult {
    /// The result of a row without a transaction.
    pub const NOT_SENT: Self = Self { id: None, fate: None, is_from_earlier_run: false };

    /// Returns `paid`, `failed`, `never_executed`, `unknown` or `not_sent`.
    pub fn get_status(&self) -> &'static str {
        match (self.id, self.fate) {
            (None, _) if !self.is_from_earlier_run => "not_sent",
            (_, None) => "unknown",
            (_, Some(Fate::NeverExecuted { .. })) => "never_executed",
            (_, Some(fate)) if fate.is_paid() => "paid",
            (_, Some(Fate::Executed { .. })) => "failed",
        }
    }
}

/// A notification during a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The rows whose receipts will have these IDs are in the journal, and are about to be sent.
    Signed(Vec<TransactionId>),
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
