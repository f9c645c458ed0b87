//! Reading of holder files: text, CSV or .xlsx with one address per row, in any column.

use std::collections::HashSet;
use std::io::Read;

use csv::StringRecord;
use tilbury_types::Address;

use crate::column::{is_descriptive_name, is_ignored_name, is_note_name, is_row_index};
use crate::error::quote_cell;
use crate::table::{DELIMITERS, contains_address, create_reader, is_address_like};
use crate::workbook::{CellType, WORKBOOK_PREFIX, read_workbook};
use crate::{PaymentFileError, decode_text, read_bytes};

/// A holder file is refused as a whole.
#[derive(Debug, thiserror::Error)]
pub enum HolderFileError {
    /// It is unreadable, too large, or a workbook without a single sheet to read.
    #[error(transparent)]
    Unreadable(#[from] PaymentFileError),
    /// The row on this line has this problem.
    #[error("line {0}: {1}")]
    InvalidRow(u64, String),
    /// No row has an address.
    #[error("the file has no address")]
    NoRows,
}

/// Returns each distinct address in `input` with its first line number. The last row above the first address is the header,
/// by which each other cell of a holder must be descriptive.
///
/// # Errors
/// Returns [`HolderFileError`] for the first row with a damaged address, several or none, for a hidden or struck one, and
/// for one with another cell that could exclude it.
pub fn read_holder_file(input: impl Read, sheet_name: Option<&str>) -> Result<Vec<(u64, Address)>, HolderFileError> {
    read_holders_without_columns(input, sheet_name, &[])
}

/// As [`read_holder_file`], and skips the columns with `ignored_names`.
///
/// # Errors
/// As [`read_holder_file`].
pub fn read_holders_without_columns(
    input: impl Read,
    sheet_name: Option<&str>,
    ignored_names: &[String],
) -> Result<Vec<(u64, Address)>, HolderFileError> {
    let (bytes, mut holders, mut header) = (read_bytes(input)?, Vec::new(), StringRecord::new());
    let mut add_row = |line_number, cells: StringRecord, is_excluded| {
        let to_error = |cause| HolderFileError::InvalidRow(line_number, cause);
        match parse_row(&Vec::from_iter(&cells).join(" "), holders.is_empty(), is_excluded).map_err(to_error)? {
            Some(address) => {
                check_other_cells(&cells, &header, ignored_names).map_err(to_error)?;
                holders.push((line_number, address));
            }
            None if holders.is_empty() && !cells.as_slice().trim().is_empty() => header = cells,
            None => {}
        }
        Ok::<_, HolderFileError>(())
    };
    if bytes.starts_with(WORKBOOK_PREFIX) {
        for row in read_workbook(&bytes, sheet_name)? {
            let mut cell_types = (0..row.record.len()).map(|index| row.get_cell_type(index));
            let is_struck = cell_types.any(|it| matches!(it, Some(CellType::Struck | CellType::ConditionallyStruck)));
            add_row(row.get_line_number(), row.record, row.is_hidden || is_struck)?;
        }
    } else {
        for (line_number, line) in (1..).zip(decode_text(&bytes).lines()) {
            add_row(line_number, split_line(line), false)?;
        }
    }
    let mut addresses = HashSet::new();
    holders.retain(|(_, address)| addresses.insert(*address));
    if holders.is_empty() { Err(HolderFileError::NoRows) } else { Ok(holders) }
}

/// Returns the address in `text`, or `None` if it is blank, or `can_be_title` and has nothing like an address.
fn parse_row(text: &str, can_be_title: bool, is_excluded: bool) -> Result<Option<Address>, String> {
    let mut words = text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
    let mut addresses = words.clone().filter(|word| word.get(..4).is_some_and(|it| it.eq_ignore_ascii_case("til1")));
    match (addresses.next(), addresses.next()) {
        (Some(_), Some(_)) => Err("the row has more than one address".into()),
        (Some(_), None) if is_excluded || text.trim_start().starts_with('#') => {
            Err("the row is hidden, struck through or commented out; delete it, or remove that mark".into())
        }
        (Some(word), None) => word.parse().map(Some).map_err(|error| format!("{word:?} is not an address: {error}")),
        (None, _) if words.any(|word| !can_be_title || is_address_like(word)) => Err("the row has no address".into()),
        (None, _) => Ok(None),
    }
}

/// Returns the cells of `line`, with the delimiter that yields most.
fn split_line(line: &str) -> StringRecord {
    let delimiters = DELIMITERS.into_iter().filter(|delimiter| line.as_bytes().contains(delimiter));
    let records = delimiters.filter_map(|delimiter| create_reader(line, delimiter).into_records().next()?.ok());
    records.max_by_key(StringRecord::len).unwrap_or_else(|| StringRecord::from_iter([line]))
}

/// Refuses text beside the address in `cells`, such as a status, unless `header` shows that it cannot exclude the holder.
fn check_other_cells(cells: &StringRecord, header: &StringRecord, ignored_names: &[String]) -> Result<(), String> {
    for (index, cell) in cells.iter().map(str::trim).enumerate() {
        let word_count = cell.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty()).count();
        let (name, value) = (header.get(index).map(str::trim), || quote_cell(cell));
        match name {
            _ if cell.is_empty() || (contains_address(cell) && word_count == 1) => {}
            _ if contains_address(cell) => return Err(format!("{:?} has text beside the address", value())),
            Some("") if is_row_index(index, cell) => {}
            None | Some("") => return Err(format!("{:?} is in a column without a name; add a header", value())),
            Some(name)
                if is_ignored_name(name, ignored_names) || (is_descriptive_name(name) && !is_note_name(name)) => {}
            Some(name) => {
                return Err(format!(
                    "{:?} could exclude this holder; delete the rows that must not count, and pass --ignore-column {:?}",
                    value(),
                    quote_cell(name)
                ));
            }
        }
    }
    Ok(())
}
