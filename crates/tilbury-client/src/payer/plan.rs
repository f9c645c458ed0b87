//! Matching of a file's rows with the attempts of earlier runs.
//!
//! A row is identified by the transfer that it describes, not by its line or its text, so sorting or saving the file in
//! another format changes nothing. Equal rows are separate payments, and are counted.

use std::collections::HashMap;

use tilbury_types::encode;

use super::journal::Attempt;
use crate::payment_file::PaymentRow;

/// The relation of one row to the attempts of its batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RowState {
    /// The attempt at this index has paid the row or can still pay it.
    Live(usize),
    /// The attempt at this index is proven not to have paid, so the row can be signed again.
    Unpaid(usize),
    /// The row has no attempt.
    New,
}

/// The result of matching rows with attempts.
pub(super) struct Plan {
    /// For each row, its state and the number of earlier equal rows.
    pub(super) rows: Vec<(RowState, usize)>,
    /// The indices of the live attempts that match no row, in ascending order.
    pub(super) orphaned_attempts: Vec<usize>,
}

/// The attempts for one transfer.
#[derive(Default)]
struct Group {
    live_attempts: Vec<usize>,
    unpaid_attempts: Vec<usize>,
    /// The largest number of rows with this transfer in an earlier run.
    known_row_count: usize,
    row_count: usize,
}

impl Plan {
    pub(super) fn new(rows: &[PaymentRow], attempts: &[Attempt]) -> Self {
        let mut groups: HashMap<Box<[u8]>, Group> = HashMap::new();
        // Paid attempts take the first rows, so that an attempt that has lost its row is a pending one if possible.
        let (resolved, pending): (Vec<_>, Vec<_>) =
            (0..attempts.len()).partition(|index| attempts[*index].fate.is_some());
        for index in resolved.into_iter().chain(pending) {
            let attempt = &attempts[index];
            let group = groups.entry(encode(attempt.get_transfer()).into()).or_default();
            group.known_row_count = group.known_row_count.max(attempt.occurrence + 1);
            if attempt.is_live() { &mut group.live_attempts } else { &mut group.unpaid_attempts }.push(index);
        }
        let match_row = |row: &PaymentRow| {
            let group = groups.entry(encode(&row.transfer).into()).or_default();
            let occurrence = group.row_count;
            group.row_count += 1;
            let state = match group.live_attempts.get(occurrence) {
                Some(index) => RowState::Live(*index),
                None if occurrence >= group.known_row_count => RowState::New,
                None => group.unpaid_attempts.pop().map_or(RowState::New, RowState::Unpaid),
            };
            (state, occurrence)
        };
        let rows = rows.iter().map(match_row).collect();
        let mut orphaned_attempts: Vec<_> =
            groups.into_values().flat_map(|group| group.live_attempts.into_iter().skip(group.row_count)).collect();
        orphaned_attempts.sort_unstable();
        Self { rows, orphaned_attempts }
    }

    /// Iterates over the indices of the rows that have no attempt.
    pub(super) fn iterate_new_rows(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(|index| self.rows[*index].0 == RowState::New)
    }

    /// Iterates over the indices of the rows that need a new signature.
    pub(super) fn iterate_payable_rows(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(|index| !matches!(self.rows[*index].0, RowState::Live(_)))
    }
}
