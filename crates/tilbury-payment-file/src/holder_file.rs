//! Reading of holder files: text, CSV or .xlsx with one address per row, in any column.

use std::collections::HashSet;
use std::io::Read;

use tilbury_types::Address;

use crate::table::is_address_like;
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

/// Returns each distinct address in `input` with its first line number. Other cells, and rows above the first address,
/// are not interpreted.
///
/// # Errors
/// Returns [`HolderFileError`] for the first row with a damaged address, several or none, and for a hidden or struck one.
pub fn read_holder_file(input: impl Read, sheet_name: Option<&str>) -> Result<Vec<(u64, Address)>, HolderFileError> {
    let (bytes, mut holders) = (read_bytes(input)?, Vec::new());
    let mut add_row = |line_number, text: &str, is_excluded| {
        let address = parse_row(text, holders.is_empty(), is_excluded);
        holders.extend(
            address.map_err(|cause| HolderFileError::InvalidRow(line_number, cause))?.map(|it| (line_number, it)),
        );
        Ok::<_, HolderFileError>(())
    };
    if bytes.starts_with(WORKBOOK_PREFIX) {
        for row in read_workbook(&bytes, sheet_name)? {
            let is_struck = (0..row.record.len()).any(|index| row.get_cell_type(index) == Some(&CellType::Struck));
            add_row(row.get_line_number(), &Vec::from_iter(&row.record).join(" "), row.is_hidden || is_struck)?;
        }
    } else {
        (1..).zip(decode_text(&bytes).lines()).try_for_each(|(line_number, line)| add_row(line_number, line, false))?;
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
