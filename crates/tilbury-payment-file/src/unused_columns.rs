//! The columns that define no part of a payment.

use tilbury_types::{Address, AssetRecord, Transfer};

use crate::column::{is_descriptive_name, is_ignored_name, is_note_name, is_row_index};
use crate::currency::{is_marker_of, iterate_markers};
use crate::error::quote_cell;
use crate::table::Table;
use crate::{PaymentFileError, PaymentRow, Uninterpreted};

struct UnusedColumn<'a> {
    index: usize,
    name: &'a str,
    /// Whether it holds prose, which can name another currency or exclude its row.
    is_note: bool,
    is_uninterpreted: bool,
}

/// Returns the field of `transfer` for which `cell` has another value.
fn find_conflicting_field(cell: &str, transfer: &Transfer, assets: &[AssetRecord]) -> Option<&'static str> {
    if cell.parse().is_ok_and(|address: Address| address != transfer.recipient) {
        return Some("recipient");
    }
    // A single character of another encoding can be a currency sign.
    let is_marker = iterate_markers(cell, assets).eq([cell]) || cell.chars().eq([char::REPLACEMENT_CHARACTER]);
    (is_marker && !is_marker_of(&assets[usize::from(transfer.asset.0)], cell)).then_some("asset")
}

/// Returns the unused columns of `table` that can change the meaning of its `payments`, except those with `ignored_names`.
/// Refuses a column with another recipient or asset, because a total cannot show which of the two is right.
pub(super) fn check_unused_columns(
    table: &Table,
    payments: &[PaymentRow],
    assets: &[AssetRecord],
    ignored_names: &[String],
) -> Result<Vec<Uninterpreted>, PaymentFileError> {
    let names = table.iterate_unused_columns().filter(|(_, name)| !is_ignored_name(name, ignored_names));
    let mut columns = Vec::from_iter(names.map(|(index, name)| {
        let is_uninterpreted = !name.is_empty() && !is_descriptive_name(name);
        UnusedColumn { index, name, is_note: is_note_name(name), is_uninterpreted }
    }));
    if columns.is_empty() {
        return Ok(Vec::new());
    }
    let mut payments = payments.iter().peekable();
    table.visit_rows(|_, row| {
        let line_number = row.line_number;
        let Some(payment) = payments.next_if(|payment| payment.line_number == line_number) else { return Ok(()) };
        for column in columns.iter_mut().take(row.iterate_cells().count()) {
            let Some(cell) = row.get_cell_at(column.index) else { continue };
            if let Some(field) = find_conflicting_field(cell, &payment.transfer, assets) {
                let (column_number, name, value) = (column.index + 1, quote_cell(column.name), quote_cell(cell));
                return Err(PaymentFileError::ConflictingColumn { field, column_number, name, line_number, value });
            }
            column.is_uninterpreted |= column.name.is_empty() && !is_row_index(column.index, cell);
            column.is_uninterpreted |= column.is_note;
        }
        Ok(())
    })?;
    columns.retain(|column| column.is_uninterpreted);
    let describe_column = |column: &UnusedColumn| Uninterpreted::Column {
        column_number: column.index + 1,
        name: quote_cell(column.name),
    };
    Ok(columns.iter().map(describe_column).collect())
}
