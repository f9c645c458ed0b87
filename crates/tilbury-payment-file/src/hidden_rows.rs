//! Finds the rows of a sheet that a filter, an outline or the author hides. The workbook library does not report them.

use std::collections::HashSet;

use calamine::XlsxError;

use crate::workbook_xml::{Archive, find_attribute, map_elements};

/// Returns the line numbers of the hidden rows of the sheet at `sheet_path` (ECMA-376, part 1, section 18.3.1.73).
pub(super) fn list_hidden_rows(archive: &mut Archive, sheet_path: &str) -> Result<HashSet<u64>, XlsxError> {
    let mut line_number = 0_u64;
    let line_numbers = map_elements(archive, sheet_path, "row", |row| {
        let stated_number = find_attribute(row, "r").and_then(|number| number.parse().ok());
        line_number = stated_number.unwrap_or(line_number.saturating_add(1));
        let has_no_height = find_attribute(row, "ht").is_some_and(|height| height.parse() == Ok(0.0));
        (has_no_height || matches!(find_attribute(row, "hidden").as_deref(), Some("1" | "true"))).then_some(line_number)
    })?;
    Ok(HashSet::from_iter(line_numbers))
}
