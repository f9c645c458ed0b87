//! The limits of a payment file, and the reasons for refusing one.

use std::fmt;

use crate::Uninterpreted;

/// Maximum size of a payment file.
pub const MAX_FILE_SIZE: u64 = 256 << 20;
/// Maximum number of payments in a file.
pub const MAX_ROW_COUNT: usize = 500_000;
/// Maximum number of non-empty rows above the header.
pub(super) const MAX_TITLE_ROW_COUNT: usize = 50;
/// Maximum number of characters of a cell that an error message quotes.
const MAX_QUOTED_LENGTH: usize = 80;

/// What is wrong with a row.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RowProblem {
    /// A required cell is empty or absent.
    #[error("{0} is missing")]
    MissingCell(&'static str),
    /// A cell's value is invalid.
    #[error("{column} {value:?} {cause}")]
    InvalidCell {
        /// The column's name.
        column: &'static str,
        /// The start of the cell.
        value: String,
        /// Why it is invalid.
        cause: String,
    },
    /// The cell with this name is a formula without a stored value.
    #[error(
        "{0} is a formula that is not calculated; open the workbook in a spreadsheet and save it, or enter the value"
    )]
    UncalculatedCell(&'static str),
    /// The cell with this name is part of a merged range.
    #[error("{0} is merged with another cell; unmerge the cells, and fill each")]
    MergedCell(&'static str),
    /// The header or the number format shows an amount with a symbol that is not that of its asset.
    #[error("{origin} shows the amount with {label:?}, but it would be paid in {asset_code}")]
    ForeignLabel {
        /// Where the symbol is.
        origin: &'static str,
        /// The symbol.
        label: String,
        /// The row's asset.
        asset_code: String,
    },
    /// The row has more than one reference.
    #[error("only one of reference, partner_address and refund can be set")]
    MultipleReferences,
    /// The row is longer than the header.
    #[error(
        "the row has {cell_count} cells, but the header has {column_count}; quote cells that contain the delimiter"
    )]
    TooManyCells {
        /// Number of cells in the row.
        cell_count: usize,
        /// Number of cells in the header.
        column_count: usize,
    },
    /// A quoted cell contains later rows.
    #[error("a quotation mark is not closed, so a cell contains the following rows")]
    UnclosedQuote,
    /// The row's quotation marks do not follow RFC 4180.
    #[error(
        "a quotation mark is not closed, or is misplaced; put quotation marks directly around the whole cell, and \
         double those inside it"
    )]
    MalformedQuote,
    /// The amount and the next cell can be one number with a comma.
    #[error("amount {0:?} and the next cell can be one number with a comma; put the amount in quotation marks")]
    SplitAmount(String),
    /// A row of totals disagrees with the payments.
    #[error("the total is {stated} {asset_code}, but the payments add up to {sum} {asset_code}")]
    WrongTotal {
        /// The total in the file.
        stated: String,
        /// The sum of the payments.
        sum: String,
        /// Their asset.
        asset_code: String,
    },
    /// A row above the header has a recipient and an amount.
    #[error("a payment is above the header")]
    PaymentAboveHeader,
    /// The rows that follow would be read with the wrong columns.
    #[error("the row is a second header with other columns; save each table as a file of its own")]
    SecondHeader,
    /// The sheet does not show the row, so its author may not intend it.
    #[error("the row is hidden or filtered out; show it to pay it, or delete it")]
    HiddenRow,
    /// The cell with this name has a strikethrough font.
    #[error("{0} is struck out; remove that format to pay the row, or delete the row")]
    StruckCell(&'static str),
}

impl RowProblem {
    pub(super) fn from_invalid_cell(column: &'static str, cell: &str, cause: impl fmt::Display) -> Self {
        Self::InvalidCell { column, value: quote_cell(cell), cause: cause.to_string() }
    }
}

/// Returns the part of `cell` that an error message quotes.
pub(super) fn quote_cell(cell: &str) -> String {
    cell.chars().take(MAX_QUOTED_LENGTH).collect()
}

/// The problems of a file's rows, each with its line number, in file order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowProblems(pub Vec<(u64, RowProblem)>);

impl RowProblems {
    pub(crate) fn into_result(self) -> Result<(), PaymentFileError> {
        if self.0.is_empty() { Ok(()) } else { Err(PaymentFileError::InvalidRows(self)) }
    }
}

impl fmt::Display for RowProblems {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(line_number, problem)| write!(formatter, "\n  line {line_number}: {problem}"))
    }
}

/// A payment file is refused.
#[derive(Debug, thiserror::Error)]
pub enum PaymentFileError {
    /// The file cannot be read.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The CSV reader failed.
    #[error(transparent)]
    Csv(#[from] csv::Error),
    /// The row on this line exceeds [`MAX_FILE_SIZE`].
    #[error("the row on line {0} does not end within {MAX_FILE_SIZE} bytes; close its quotation mark")]
    RowTooLong(u64),
    /// The file is a ZIP archive, but no workbook.
    #[error("the file is not a readable .xlsx workbook: {0}")]
    Workbook(#[from] calamine::XlsxError),
    /// Two sheets of a workbook have content, so one of them would be ignored.
    #[error("the sheets {0:?} and {1:?} both have content; select one with --sheet")]
    SeveralSheets(String, String),
    /// The selected sheet does not exist.
    #[error("the file has no sheet {name:?}; its sheets are {sheet_names:?}")]
    MissingSheet {
        /// The selected name.
        name: String,
        /// The names of the sheets. A CSV file has none.
        sheet_names: Vec<String>,
    },
    /// The file exceeds a limit.
    #[error("the file exceeds the limit of {MAX_ROW_COUNT} rows or {MAX_FILE_SIZE} bytes; split it")]
    TooLarge,
    /// No row names the required columns.
    #[error(
        "none of the first {MAX_TITLE_ROW_COUNT} rows is a header with the columns recipient and amount, and every name of \
         --column. Pass other names as in --column amount=\"Net Pay\". A file is an .xlsx workbook, or CSV text in UTF-8 or \
         in UTF-16 with a byte order mark"
    )]
    MissingHeader,
    /// Two columns have the same meaning.
    #[error(
        "the columns {0:?} and {1:?} have the same meaning; select one with --column, or drop one with --ignore-column"
    )]
    DuplicateColumn(String, String),
    /// An unused column has another address or another currency than its row's payment.
    #[error(
        "column {column_number}, {name:?}, has the value {value:?} in line {line_number}, which is not that row's \
         {field}. Pass --column {field}={name:?} to use it, or --ignore-column {name:?}"
    )]
    ConflictingColumn {
        /// `recipient` or `asset`.
        field: &'static str,
        /// The column's position, counted from 1.
        column_number: usize,
        /// Its header cell.
        name: String,
        /// The first line on which it has such a value.
        line_number: u64,
        /// The start of that value.
        value: String,
    },
    /// The file has a header only.
    #[error("no row below the header has a recipient's address and an amount above zero")]
    NoRows,
    /// Some rows are invalid.
    #[error("the file has invalid rows, and nothing was sent:{0}")]
    InvalidRows(RowProblems),
    /// The file has content that can change the meaning of its amounts, and the user has stated no total.
    #[error(
        "{0}, so the file needs a control total. Pass the sum that you intend as --total AMOUNT ASSET, once for each asset"
    )]
    MissingTotal(Uninterpreted),
    /// The user's totals are not those of the rows.
    #[error("--total states {stated}, but {actual}")]
    TotalMismatch {
        /// The user's totals.
        stated: String,
        /// The number of payments, and their totals.
        actual: String,
    },
}
