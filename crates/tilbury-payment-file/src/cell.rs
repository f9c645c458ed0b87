//! The checks and the values of single cells.

use std::fmt;

use tilbury_client::parse_reference_text;
use tilbury_types::{Address, AssetRecord, Lane, MAX_LANE_COUNT, Reference, is_small_order_key};

use crate::amount::remove_float_error;
use crate::table::Row;
use crate::workbook::CellType;
use crate::{Column, RowProblem};

/// Returns the amount of `row`, which is in `asset`, as text.
pub(super) fn get_amount_text(row: &Row, asset: &AssetRecord) -> String {
    let cell = row.get_cell(Column::Amount).unwrap_or_default();
    if let Some(CellType::Number(_)) = row.get_cell_type(Column::Amount) {
        remove_float_error(cell, asset)
    } else {
        cell.into()
    }
}

/// Returns the text that the number format adds to the amount of `row`.
pub(super) fn get_format_labels<'a>(row: &'a Row) -> &'a [String] {
    if let Some(CellType::Number(format)) = row.get_cell_type(Column::Amount) { &format.labels } else { &[] }
}

/// Refuses `text`, the cell with `name`, if it has lost a character, which can be a currency sign.
pub(super) fn check_encoding(name: &'static str, text: &str) -> Result<(), RowProblem> {
    if text.contains(char::REPLACEMENT_CHARACTER) {
        Err(RowProblem::from_invalid_cell(name, text, "is not UTF-8; save the file as CSV UTF-8"))
    } else {
        Ok(())
    }
}

/// Returns whether `cell` has the form of a spreadsheet's error value in any language, such as `#REF!` or `Err:502`.
pub(super) fn is_formula_error(cell: &str) -> bool {
    let is_error_name = |name: &str| {
        ["N/A", "NV", "N/D", "N/B"].contains(&name)
            || (name.len() > 1 && name.bytes().all(|byte| byte == b'#'))
            || (name.ends_with(['!', '?']) && !name.contains(char::is_lowercase))
    };
    cell.strip_prefix('#').is_some_and(is_error_name)
        || cell.strip_prefix("Err:").is_some_and(|code| code.parse::<u16>().is_ok())
}

/// Refuses the cell of `row` in `column` if its text is not what the sheet shows.
pub(super) fn check_cell_type(row: &Row, column: Column, column_name: &'static str) -> Result<(), RowProblem> {
    let cell = row.get_cell(column).unwrap_or_default();
    let cause = match row.get_cell_type(column) {
        Some(CellType::Uncalculated) => return Err(RowProblem::UncalculatedCell(column_name)),
        Some(CellType::Struck) => return Err(RowProblem::StruckCell(column_name)),
        Some(CellType::Rounded) => "is a number with more than 15 digits, which a spreadsheet rounds; enter it as text",
        Some(CellType::MergedWithinRow | CellType::MergedWithRowAbove) => {
            return Err(RowProblem::MergedCell(column_name));
        }
        Some(CellType::Error) => "is the error of a formula",
        // A spreadsheet saves these as text in a CSV file.
        None if is_formula_error(cell) => "is the error of a formula",
        None if column == Column::PartnerAddress
            && cell.to_ascii_uppercase().contains("E+")
            && cell.replace(',', ".").parse::<f64>().is_ok() =>
        {
            "is in scientific notation, to which a spreadsheet rounds a long number; enter it as text"
        }
        None if column == Column::PartnerAddress && cell.starts_with(['=', '\'']) => {
            "starts with a spreadsheet's mark of a formula or of text; enter only the address"
        }
        Some(CellType::ConditionallyStruck) => "has a conditional format that can strike it out; remove that rule",
        Some(CellType::Reformatted) => "has a format that shows other text; enter that text",
        Some(CellType::Number(format))
            if matches!(column, Column::Invoice | Column::PartnerAddress) && !format.displays_exactly(cell) =>
        {
            "is a number whose format shows other digits or text; enter it as text"
        }
        Some(CellType::Number(format)) if format.is_scaled => "is a number whose format shows it at another scale",
        _ => return Ok(()),
    };
    Err(RowProblem::from_invalid_cell(column_name, cell, cause))
}

/// Applies `parse` to the cell of `row` in `column`. Returns `None` if the cell is empty.
pub(super) fn parse_cell<T, E: fmt::Display>(
    row: &Row,
    column: Column,
    column_name: &'static str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Option<Result<T, RowProblem>> {
    if let Err(problem) = check_cell_type(row, column, column_name) {
        return Some(Err(problem));
    }
    let cell = row.get_cell(column)?;
    Some(parse(cell).map_err(|cause| RowProblem::from_invalid_cell(column_name, cell, cause)))
}

pub(super) fn parse_recipient(cell: &str) -> Result<Address, String> {
    let address: Address = cell.parse().map_err(|error| format!("is invalid: {error}"))?;
    if is_small_order_key(&address.0) {
        return Err("is a small-order key, from which anyone could spend".into());
    }
    Ok(address)
}

pub(super) fn parse_lane(cell: &str) -> Result<Lane, String> {
    // Data-frame libraries write an integer column that has empty cells as floating-point numbers.
    let lane = cell.strip_suffix(".0").unwrap_or(cell).parse().ok().filter(|lane: &Lane| lane.0 < MAX_LANE_COUNT);
    lane.ok_or_else(|| format!("is not an integer below {MAX_LANE_COUNT}"))
}

pub(super) fn parse_reference(row: &Row) -> Result<Reference, RowProblem> {
    let parse_refund = |cell: &str| {
        // Only `tilbury lane assign` may send the reference of an assignment.
        let is_refund = |reference: &Reference| tilbury_types::StoreId::from_reference(reference).is_none();
        cell.parse().ok().map(Reference::Refund).filter(is_refund).ok_or("is not a transaction ID")
    };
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
