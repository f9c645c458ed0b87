//! Reading of payment files: CSV or .xlsx with one payment per row, as spreadsheets save it.
//!
//! A file is either read whole or refused with all of its invalid rows, so that nothing is paid from a file that still
//! needs an edit. Prose is never interpreted: a file with titles, footers or unknown columns, and every workbook, yields its
//! payments only if the user states their total.

#![forbid(unsafe_code)]

mod amount;
mod cell;
mod column;
mod confirmation;
mod currency;
mod error;
mod hidden_rows;
mod holder_file;
mod notation;
mod number_format;
mod row_parser;
mod sections;
mod stream;
mod strikethrough;
mod table;
mod totals;
mod unused_columns;
mod workbook;
mod workbook_xml;

use std::borrow::Cow;
use std::io::Read;

pub use amount::{AmountCellError, DecimalSeparator, parse_typed_amount};
pub use column::Column;
pub use confirmation::{SkipCause, UnconfirmedFile, Uninterpreted};
pub use error::{MAX_FILE_SIZE, MAX_ROW_COUNT, PaymentFileError, RowProblem, RowProblems};
pub use holder_file::{HolderFileError, read_holder_file, read_holders_without_columns};
use row_parser::parse_rows;
pub use stream::stream_payment_file;
use table::Table;
use tilbury_types::{AssetId, AssetRecord, Transfer};
use unused_columns::check_unused_columns;

/// How to read the cells that a file leaves open.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions {
    /// The asset of rows without an asset cell.
    pub default_asset: Option<AssetId>,
    /// The decimal separator of all amounts. By default, the file's unambiguous amounts determine it.
    pub decimal_separator: Option<DecimalSeparator>,
}

/// Where the payments are in a file whose sheets or columns have other than the default names.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    /// The sheet to read, if several have content.
    pub sheet_name: Option<String>,
    /// The header cells of columns, in place of their default names.
    pub column_names: Vec<(Column, String)>,
    /// The header cells of columns that change no payment.
    pub ignored_names: Vec<String>,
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
    /// The names of the columns that were ignored.
    pub ignored_columns: Vec<String>,
}

/// Reads the payments in `input`, which is a CSV file without titles, footers or unknown columns, in `assets`.
///
/// # Errors
/// As [`read_unconfirmed_file`], and [`PaymentFileError::MissingTotal`] for a file of another kind.
pub fn read_payment_file(
    input: impl Read,
    assets: &[AssetRecord],
    options: ReadOptions,
) -> Result<PaymentFile, PaymentFileError> {
    read_unconfirmed_file(input, assets, options, &Layout::default())?.confirm_totals(assets, &[])
}

/// Reads any payment file. [`UnconfirmedFile::confirm_totals`] then returns its payments.
///
/// # Errors
/// Returns [`PaymentFileError::InvalidRows`] with every invalid cell, or the reason why the file has no valid table.
pub fn read_unconfirmed_file(
    input: impl Read,
    assets: &[AssetRecord],
    options: ReadOptions,
    layout: &Layout,
) -> Result<UnconfirmedFile, PaymentFileError> {
    let bytes = read_bytes(input)?;
    let (sheet, text);
    let mut uninterpreted = Vec::new();
    let table = if bytes.starts_with(workbook::WORKBOOK_PREFIX) {
        uninterpreted.push(Uninterpreted::Workbook);
        sheet = workbook::read_workbook(&bytes, layout.sheet_name.as_deref())?;
        Table::from_sheet(&sheet, assets, layout)?
    } else if let Some(name) = &layout.sheet_name {
        return Err(PaymentFileError::MissingSheet { name: name.clone(), sheet_names: Vec::new() });
    } else {
        text = decode_text(&bytes);
        // The CSV reader would skip a repeated byte order mark without counting it as a cell's text.
        Table::from_text(text.trim_start_matches('\u{feff}'), assets, layout)?
    };
    drop(bytes);
    let (rows, skipped_rows) = parse_rows(&table, assets, options)?;
    if rows.is_empty() {
        return Err(PaymentFileError::NoRows);
    }
    uninterpreted.extend(layout.column_names.first().map(|_| Uninterpreted::ColumnNames));
    uninterpreted.extend(check_unused_columns(&table, &rows, assets, &layout.ignored_names)?);
    uninterpreted.extend(skipped_rows);
    let ignored_columns = table.iterate_unused_columns().map(|(_, name)| name.to_owned());
    let ignored_columns = ignored_columns.filter(|name| !name.is_empty()).collect();
    Ok(UnconfirmedFile { file: PaymentFile { rows, ignored_columns }, uninterpreted })
}

fn normalize_line_ends(text: &str) -> Cow<'_, str> {
    if text.contains('\r') { text.replace("\r\n", "\n").replace('\r', "\n").into() } else { text.into() }
}

fn read_bytes(input: impl Read) -> Result<Vec<u8>, PaymentFileError> {
    let mut bytes = Vec::new();
    if input.take(MAX_FILE_SIZE + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_SIZE {
        return Err(PaymentFileError::TooLarge);
    }
    Ok(bytes)
}

fn decode_text(bytes: &[u8]) -> String {
    normalize_line_ends(&encoding_rs::UTF_8.decode(bytes).0).into_owned()
}
