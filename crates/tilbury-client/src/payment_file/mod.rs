//! Reading of payment files: CSV with one payment per row, as spreadsheets save it.
//!
//! A file is either read whole or refused with all of its invalid rows, so that nothing is paid from a file that still
//! needs an edit.

mod amount;
mod table;

use std::fmt;
use std::io::Read;

pub use amount::{AmountCellError, DecimalSeparator};
use table::{Column, MAX_TITLE_ROW_COUNT, Row, Table};
use tilbury_types::{Amount, AssetId, AssetRecord, Lane, MAX_LANE_COUNT, Reference, Transfer};

use crate::parse_reference_text;

/// Maximum size of a payment file.
pub const MAX_FILE_SIZE: u64 = 256 << 20;
/// Maximum number of payments in a file.
pub const MAX_ROW_COUNT: usize = 500_000;
/// Maximum number of characters of a cell that an error message quotes.
const MAX_QUOTED_LENGTH: usize = 80;

/// How to read the cells that a file leaves open.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions {
    /// The asset of rows without an asset cell.
    pub default_asset: Option<AssetId>,
    /// The decimal separator of all amounts. By default, the file's unambiguous amounts determine it.
    pub decimal_separator: Option<DecimalSeparator>,
}

/// One payment of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentRow {
    /// The line on which the row starts, counted from 1.
    pub line_number: u64,
    /// The payment.
    pub transfer: Transfer,
}

/// The content of a valid payment file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentFile {
    /// The payments, in file order.
    pub rows: Vec<PaymentRow>,
    /// The names of the columns that are not part of a payment.
    pub ignored_columns: Vec<String>,
}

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
}

/// The problems of a file's rows, each with its line number, in file order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowProblems(pub Vec<(u64, RowProblem)>);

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
    /// The file exceeds a limit.
    #[error("the file exceeds the limit of {MAX_ROW_COUNT} rows or {MAX_FILE_SIZE} bytes; split it")]
    TooLarge,
    /// No row names the required columns.
    #[error(
        "none of the first {MAX_TITLE_ROW_COUNT} rows is a header with the columns recipient and amount; \
         the file must be CSV text in UTF-8, or in UTF-16 with a byte order mark"
    )]
    MissingHeader,
    /// Two columns have the same meaning.
    #[error("the columns {0:?} and {1:?} have the same meaning; rename or remove one")]
    DuplicateColumn(String, String),
    /// The file has a header only.
    #[error("the file has no payment below its header")]
    NoRows,
    /// Some rows are invalid.
    #[error("the file has invalid rows, and nothing was sent:{0}")]
    InvalidRows(RowProblems),
}

/// Reads the payments in `input`, whose amounts are in `assets`.
///
/// # Errors
/// Returns [`PaymentFileError::InvalidRows`] with every invalid cell, or the reason why the file has no valid table.
pub fn read_payment_file(
    input: impl Read,
    assets: &[AssetRecord],
    options: ReadOptions,
) -> Result<PaymentFile, PaymentFileError> {
    let mut bytes = Vec::new();
    if input.take(MAX_FILE_SIZE + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_SIZE {
        return Err(PaymentFileError::TooLarge);
    }
    let text = encoding_rs::UTF_8.decode(&bytes).0.replace("\r\n", "\n").replace('\r', "\n");
    drop(bytes);
    let mut parser = RowParser { assets, options, problems: Vec::new() };
    if options.decimal_separator.is_none() {
        parser.options.decimal_separator = parser.detect_separator(Table::find_header(&text)?)?;
    }
    let table = Table::find_header(&text)?;
    let mut file = PaymentFile { rows: Vec::new(), ignored_columns: table.get_ignored_columns() };
    table.visit_rows(|row| {
        file.rows.extend(parser.parse_row(row).map(|transfer| PaymentRow { line_number: row.line_number, transfer }));
        if file.rows.len() + parser.problems.len() > MAX_ROW_COUNT { Err(PaymentFileError::TooLarge) } else { Ok(()) }
    })?;
    if !parser.problems.is_empty() {
        return Err(PaymentFileError::InvalidRows(RowProblems(parser.problems)));
    }
    if file.rows.is_empty() { Err(PaymentFileError::NoRows) } else { Ok(file) }
}

struct RowParser<'a> {
    assets: &'a [AssetRecord],
    options: ReadOptions,
    problems: Vec<(u64, RowProblem)>,
}

impl RowParser<'_> {
    /// Returns the decimal separator on which all unambiguous amounts of `table` agree.
    fn detect_separator(&self, table: Table) -> Result<Option<DecimalSeparator>, PaymentFileError> {
        let (mut separator, mut is_consistent) = (None, true);
        table.visit_rows(|row| {
            if let (Ok(asset), Some(cell)) = (self.parse_asset(row), row.get_cell(Column::Amount))
                && let Some(detected) = amount::detect_separator(cell, &self.assets[usize::from(asset.0)])
            {
                is_consistent &= *separator.get_or_insert(detected) == detected;
            }
            Ok(())
        })?;
        Ok(separator.filter(|_| is_consistent))
    }

    /// Returns the row's payment, or records all of its problems.
    fn parse_row(&mut self, row: &Row) -> Option<Transfer> {
        self.record_problem(row, row.check_structure())?;
        let recipient = parse_cell(row, Column::Recipient, "recipient", |cell| {
            cell.parse().map_err(|error| format!("is invalid: {error}"))
        });
        let recipient = self.record_problem(row, recipient.unwrap_or(Err(RowProblem::MissingCell("recipient"))));
        let asset = self.record_problem(row, self.parse_asset(row));
        let amount = asset.and_then(|asset| self.record_problem(row, self.parse_amount(row, asset)));
        let lane = self.record_problem(row, parse_cell(row, Column::Lane, "lane", parse_lane).unwrap_or(Ok(Lane(0))));
        let reference = self.record_problem(row, parse_reference(row));
        Some(Transfer { recipient: recipient?, lane: lane?, asset: asset?, amount: amount?, reference: reference? })
    }

    fn record_problem<T>(&mut self, row: &Row, result: Result<T, RowProblem>) -> Option<T> {
        result.map_err(|problem| self.problems.push((row.line_number, problem))).ok()
    }

    fn parse_asset(&self, row: &Row) -> Result<AssetId, RowProblem> {
        let find_asset = |cell: &str| crate::find_asset(self.assets, cell).ok_or("is not an asset of this chain");
        parse_cell(row, Column::Asset, "asset", find_asset)
            .unwrap_or(self.options.default_asset.ok_or(RowProblem::MissingCell("asset (or --asset)")))
    }

    fn parse_amount(&self, row: &Row, asset: AssetId) -> Result<Amount, RowProblem> {
        let (asset, separator) = (&self.assets[usize::from(asset.0)], self.options.decimal_separator);
        parse_cell(row, Column::Amount, "amount", |cell| amount::parse_amount_cell(cell, asset, separator))
            .unwrap_or(Err(RowProblem::MissingCell("amount")))
    }
}

/// Applies `parse` to the cell of `row` in `column`. Returns `None` if the cell is empty.
fn parse_cell<T, E: fmt::Display>(
    row: &Row,
    column: Column,
    column_name: &'static str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Option<Result<T, RowProblem>> {
    let cell = row.get_cell(column)?;
    Some(parse(cell).map_err(|cause| RowProblem::InvalidCell {
        column: column_name,
        value: cell.chars().take(MAX_QUOTED_LENGTH).collect(),
        cause: cause.to_string(),
    }))
}

fn parse_lane(cell: &str) -> Result<Lane, String> {
    // Data-frame libraries write an integer column that has empty cells as floating-point numbers.
    let lane = cell.strip_suffix(".0").unwrap_or(cell).parse().ok().filter(|lane: &Lane| lane.0 < MAX_LANE_COUNT);
    lane.ok_or_else(|| format!("is not an integer below {MAX_LANE_COUNT}"))
}

fn parse_reference(row: &Row) -> Result<Reference, RowProblem> {
    let parse_refund = |cell: &str| cell.parse().map(Reference::Refund).map_err(|_| "is not a transaction ID");
    let references = [
        parse_cell(row, Column::Invoice, "reference", |cell| parse_reference_text(cell).map(Reference::Invoice)),
        parse_cell(row, Column::PartnerAddress, "partner_address", |cell| {
            parse_reference_text(cell).map(Reference::PartnerAddress)
        }),
        parse_cell(row, Column::Refund, "refund", parse_refund),
    ];
    let mut references = references.into_iter().flatten();
    let reference = references.next().unwrap_or(Ok(Reference::None));
    if references.next().is_some() { Err(RowProblem::MultipleReferences) } else { reference }
}
