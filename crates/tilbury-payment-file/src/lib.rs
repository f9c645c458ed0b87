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
mod options;
mod payments;
mod row_parser;
mod sections;
mod stream;
mod strikethrough;
mod table;
mod totals;
mod unused_columns;
mod workbook;
mod workbook_xml;

use std::io::Read;

pub use amount::{AmountCellError, DecimalSeparator, parse_typed_amount};
pub use column::Column;
pub use confirmation::{SkipCause, UnconfirmedFile, Uninterpreted};
pub use error::{MAX_FILE_SIZE, MAX_ROW_COUNT, PaymentFileError, RowProblem, RowProblems};
pub use holder_file::{HolderFileError, read_holder_file, read_holders_without_columns};
pub use options::{Layout, ReadOptions};
pub use payments::{PaymentFile, PaymentRow};
use row_parser::parse_rows;
use sections::normalize_line_ends;
pub use stream::stream_payment_file;
use table::Table;
use tilbury_types::AssetRecord;
use unused_columns::check_unused_columns;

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
