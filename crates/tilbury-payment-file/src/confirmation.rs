//! The control total, by which a user confirms a file that has more content than payments.

use std::collections::BTreeMap;
use std::fmt;

use tilbury_api::format_amount;
use tilbury_types::{Amount, AssetId, AssetRecord};

use crate::{PaymentFile, PaymentFileError};

/// A part of a file that the reader does not interpret, and that can change what its author means by the amounts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Uninterpreted {
    /// A workbook's colours, comments, text boxes, sheet names and other sheets.
    Workbook,
    /// The names of columns that the user has mapped.
    ColumnNames,
    /// A column that was skipped.
    Column {
        /// Its position, counted from 1.
        column_number: usize,
        /// The start of its header cell.
        name: String,
    },
    /// A row that was skipped.
    Row {
        /// The line on which it starts, counted from 1.
        line_number: u64,
        /// Why it is no payment.
        cause: SkipCause,
        /// The start of its cells.
        text: String,
    },
}

/// Why a row is no payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SkipCause {
    /// It precedes the header.
    #[error("is above the header")]
    Title,
    /// It has no recipient, as a sign-off or a total in another language.
    #[error("has no recipient")]
    NoRecipient,
    /// Its amount is zero.
    #[error("has the amount zero")]
    ZeroAmount,
    /// It is a correct total with further cells.
    #[error("has text beside a total")]
    AnnotatedTotal,
}

impl fmt::Display for Uninterpreted {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Workbook => formatter.write_str("a workbook's colours, comments and other sheets are not read"),
            Self::ColumnNames => formatter.write_str("--column replaces the default column names"),
            Self::Column { column_number, name } => write!(formatter, "column {column_number}, {name:?}, is skipped"),
            Self::Row { line_number, cause, text } => {
                write!(formatter, "line {line_number}, {text:?}, {cause} and is skipped")
            }
        }
    }
}

/// A valid file whose total the user has yet to confirm.
#[derive(Clone, Debug)]
pub struct UnconfirmedFile {
    pub(crate) file: PaymentFile,
    pub(crate) uninterpreted: Vec<Uninterpreted>,
}

type Sums = BTreeMap<AssetId, u128>;

fn sum_amounts(amounts: impl Iterator<Item = (AssetId, Amount)>) -> Sums {
    let mut sums = Sums::new();
    amounts.for_each(|(asset, amount)| *sums.entry(asset).or_default() += u128::from(amount.0));
    sums
}

fn format_sums(sums: &Sums, assets: &[AssetRecord]) -> String {
    let format_sum = |(asset, sum): (&AssetId, &u128)| {
        let AssetRecord { code, decimals, .. } = &assets[usize::from(asset.0)];
        let (prefix, base_units) = u64::try_from(*sum).map_or(("over ", u64::MAX), |base_units| ("", base_units));
        format!("{prefix}{} {code}", format_amount(Amount(base_units), *decimals))
    };
    Vec::from_iter(sums.iter().map(format_sum)).join(" and ")
}

impl UnconfirmedFile {
    /// Returns what was not interpreted. Unless that is empty, the file needs a total.
    pub fn get_uninterpreted(&self) -> &[Uninterpreted] {
        &self.uninterpreted
    }

    fn sum_payments(&self) -> Sums {
        sum_amounts(self.file.rows.iter().map(|row| (row.transfer.asset, row.transfer.amount)))
    }

    /// Returns the number of payments and their sums in `assets`, as in "3 rows add up to 12.50 USD and 900 JPY".
    pub fn describe_totals(&self, assets: &[AssetRecord]) -> String {
        match (self.file.rows.len(), format_sums(&self.sum_payments(), assets)) {
            (1, sums) => format!("1 row has {sums}"),
            (row_count, sums) => format!("{row_count} rows add up to {sums}"),
        }
    }

    /// Returns the payments if `stated_totals` are their sums in each of `assets`. A file that has nothing uninterpreted
    /// needs no totals.
    ///
    /// # Errors
    /// Returns [`PaymentFileError::MissingTotal`] or [`PaymentFileError::TotalMismatch`].
    pub fn confirm_totals(
        self,
        assets: &[AssetRecord],
        stated_totals: &[(AssetId, Amount)],
    ) -> Result<PaymentFile, PaymentFileError> {
        if stated_totals.is_empty() {
            return self
                .uninterpreted
                .into_iter()
                .next()
                .map(PaymentFileError::MissingTotal)
                .map_or(Ok(self.file), Err);
        }
        let stated_sums = sum_amounts(stated_totals.iter().copied());
        if stated_sums == self.sum_payments() {
            return Ok(self.file);
        }
        Err(PaymentFileError::TotalMismatch {
            stated: format_sums(&stated_sums, assets),
            actual: self.describe_totals(assets),
        })
    }

    /// Returns the payments for a preview, or after the user has approved [`Self::describe_totals`].
    pub fn skip_confirmation(self) -> PaymentFile {
        self.file
    }
}
