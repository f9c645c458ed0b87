//! The rows that need [`crate::PayerConfig::allows_repeats`]. It covers all of them, so the refusal names each.

use std::collections::BTreeMap;

use tilbury_types::TransactionId;

use crate::error::PayError;

/// Number of further rows that a message lists with their transactions. It gives only the line numbers of the others.
const MAX_DETAILED_ROW_COUNT: usize = 20;

/// Collects the results of all comparisons of a run.
#[derive(Default)]
pub(crate) struct Repeats {
    first_error: Option<(u64, PayError)>,
    ids_by_line: BTreeMap<u64, TransactionId>,
}

impl Repeats {
    /// Records that the row at `line_number` can repeat the transaction `id`, as `error` explains.
    pub(crate) fn add_row(&mut self, line_number: u64, id: TransactionId, error: PayError) {
        self.first_error.get_or_insert((line_number, error));
        self.ids_by_line.entry(line_number).or_insert(id);
    }

    /// Fails if a row was added.
    pub(crate) fn into_result(mut self) -> Result<(), PayError> {
        let Some((line_number, error)) = self.first_error else { return Ok(()) };
        self.ids_by_line.remove(&line_number);
        Err(match self.ids_by_line.is_empty() {
            true => error,
            false => PayError::Repeats(error.into(), Vec::from_iter(self.ids_by_line)),
        })
    }
}

/// Lists `rows`, which are in ascending order of line number.
pub(crate) fn describe_further_rows(rows: &[(u64, TransactionId)]) -> String {
    let (detailed_rows, other_rows) = rows.split_at(rows.len().min(MAX_DETAILED_ROW_COUNT));
    let ranges = other_rows.chunk_by(|first, second| first.0 + 1 == second.0).map(|range| match range {
        [(first, _), .., (last, _)] => format!("lines {first} to {last}"),
        _ => format!("line {}", range[0].0),
    });
    let details = detailed_rows.iter().map(|(line_number, id)| format!("line {line_number} (transaction {id})"));
    Vec::from_iter(details.chain(ranges)).join(", ")
}
