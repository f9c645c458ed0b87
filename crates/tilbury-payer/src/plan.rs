//! Matching of a batch's rows with its attempts.
//!
//! A row is identified by the action that it describes, not by its line or its text, so sorting or saving the file in
//! another format changes nothing. Equal rows are separate payments, and each has its own occurrence number.

use std::collections::{BTreeSet, HashMap, HashSet};

use tilbury_types::encode;

use super::edits::RemovedRows;
use super::journal::Attempt;
use super::row::Row;
use crate::guard::Guard;

/// The relation of one row to the attempts of its batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RowState {
    /// The attempt at this index has paid the row, or is not proven not to.
    Live(usize),
    /// The row needs a signature.
    Payable {
        occurrence: usize,
        /// The index of the row's latest attempt, which is proven not to have paid.
        unpaid_attempt: Option<usize>,
        /// The lowest [`Attempt::first_sequence`] of the row's attempts, also before a correction.
        first_sequence: Option<u64>,
    },
}

/// The result of matching rows with attempts.
pub(super) struct Plan {
    pub(super) rows: Vec<RowState>,
    /// The live attempts that match no row, in ascending order.
    pub(super) orphaned_attempts: Vec<usize>,
    /// The paid attempts whose row an earlier attempt has paid too.
    pub(super) duplicate_attempts: Vec<usize>,
}

/// The attempts for one action.
#[derive(Default)]
struct Group {
    live_attempts: Vec<usize>,
    live_occurrences: BTreeSet<usize>,
    row_count: usize,
    next_occurrence: usize,
}

impl Plan {
    pub(super) fn new(rows: &[Row], attempts: &[Attempt]) -> Self {
        let mut group_indices = HashMap::new();
        let mut find_group = |action| {
            let group_count = group_indices.len();
            *group_indices.entry(encode(action)).or_insert(group_count)
        };
        let attempt_groups: Vec<_> = attempts.iter().map(|attempt| find_group(attempt.get_action())).collect();
        let row_groups: Vec<_> = rows.iter().map(|row| find_group(&row.action)).collect();
        let mut groups: Vec<_> = std::iter::repeat_with(Group::default).take(group_indices.len()).collect();
        let (mut unpaid_attempts, mut live_salts, mut duplicate_attempts) =
            (HashMap::new(), HashSet::new(), Vec::new());
        // Paid attempts come first. They take the first rows, and supersede a pending attempt with their salt.
        let (resolved, pending): (Vec<_>, Vec<_>) =
            (0..attempts.len()).partition(|index| attempts[*index].fate.is_some());
        for index in resolved.into_iter().chain(pending) {
            let (attempt, group_index) = (&attempts[index], attempt_groups[index]);
            if !attempt.is_live() {
                let entry = unpaid_attempts.entry((group_index, attempt.occurrence)).or_insert((index, u64::MAX));
                *entry = (index, entry.1.min(attempt.first_sequence));
            } else if live_salts.insert((group_index, attempt.transaction.body.salt)) {
                groups[group_index].live_attempts.push(index);
                // Another signer gives the same row another salt.
                if !groups[group_index].live_occurrences.insert(attempt.occurrence) && attempt.fate.is_some() {
                    duplicate_attempts.push(index);
                }
            } else if attempt.fate.is_some() {
                duplicate_attempts.push(index);
            }
        }
        // For each action, the number of equal rows that were signed and that `rows` lacks.
        let mut removed_counts = vec![0; groups.len()];
        for (attempt, group_index) in attempts.iter().zip(&attempt_groups) {
            removed_counts[*group_index] = (attempt.occurrence + 1).max(removed_counts[*group_index]);
        }
        row_groups.iter().for_each(|index| removed_counts[*index] = removed_counts[*index].saturating_sub(1));
        let removed_attempts = attempts.iter().zip(&attempt_groups).filter(|(_, index)| removed_counts[**index] > 0);
        let removed_rows = RemovedRows::new(removed_attempts.map(|(attempt, _)| attempt));
        let match_row = |(row, group_index): (&Row, usize)| {
            let group = &mut groups[group_index];
            group.row_count += 1;
            if let Some(index) = group.live_attempts.get(group.row_count - 1) {
                return RowState::Live(*index);
            }
            while group.live_occurrences.contains(&group.next_occurrence) {
                group.next_occurrence += 1;
            }
            let occurrence = group.next_occurrence;
            group.next_occurrence += 1;
            let (unpaid_attempt, first_sequence) = unpaid_attempts.get(&(group_index, occurrence)).copied().unzip();
            let first_sequence = first_sequence.into_iter().chain(removed_rows.find_first_sequence(&row.action)).min();
            RowState::Payable { occurrence, unpaid_attempt, first_sequence }
        };
        let rows = rows.iter().zip(row_groups).map(match_row).collect();
        let mut orphaned_attempts: Vec<_> =
            groups.into_iter().flat_map(|group| group.live_attempts.into_iter().skip(group.row_count)).collect();
        orphaned_attempts.sort_unstable();
        Self { rows, orphaned_attempts, duplicate_attempts }
    }

    /// Iterates over the live attempts that have a row.
    pub(super) fn iterate_matched_attempts(&self) -> impl Iterator<Item = usize> {
        self.rows.iter().filter_map(|state| if let RowState::Live(index) = state { Some(*index) } else { None })
    }

    /// Returns the rows that need a signature.
    pub(super) fn list_payable_rows<'a>(&self, rows: &'a [Row], attempts: &'a [Attempt]) -> Vec<PayableRow<'a>> {
        let to_payable_row = |(row, state): (&'a Row, &RowState)| match *state {
            RowState::Live(_) => None,
            RowState::Payable { occurrence, unpaid_attempt, first_sequence } => Some(PayableRow {
                row,
                occurrence,
                unpaid_attempt: unpaid_attempt.map(|index| &attempts[index]),
                first_sequence,
            }),
        };
        rows.iter().zip(&self.rows).filter_map(to_payable_row).collect()
    }

    /// Returns the rows whose live attempts are `is_open`, as if those were still to be signed.
    pub(super) fn list_open_rows<'a>(
        &self,
        rows: &'a [Row],
        attempts: &'a [Attempt],
        is_open: impl Fn(&Attempt) -> bool,
    ) -> Vec<PayableRow<'a>> {
        let to_open_row = |(row, state): (&'a Row, &RowState)| {
            let RowState::Live(index) = *state else { return None };
            let attempt @ &Attempt { occurrence, first_sequence, .. } = &attempts[index];
            is_open(attempt).then_some(PayableRow {
                row,
                occurrence,
                unpaid_attempt: Some(attempt),
                first_sequence: Some(first_sequence),
            })
        };
        rows.iter().zip(&self.rows).filter_map(to_open_row).collect()
    }

    /// Returns an orphaned attempt, and one of `payable_rows` that can be an edit of its row. A row is no edit of an
    /// attempt if it was itself signed with that attempt or after it.
    pub(super) fn find_edit<'a>(
        &self,
        payable_rows: &[PayableRow<'a>],
        attempts: &'a [Attempt],
    ) -> Option<(&'a Attempt, &'a Row)> {
        let orphan = &attempts[*self.orphaned_attempts.last()?];
        let is_later = |attempt: &Attempt| {
            (attempt.round >= orphan.round && !attempt.is_adopted()) || !Guard::RevertedEdit.is_enabled()
        };
        let edited_row = payable_rows.iter().find(|payable| !payable.unpaid_attempt.is_some_and(is_later))?;
        Some((orphan, edited_row.row))
    }
}

/// A row that needs a signature, or whose transaction is to be sent again.
pub(super) struct PayableRow<'a> {
    pub(super) row: &'a Row,
    pub(super) occurrence: usize,
    /// The row's latest attempt, which has not paid.
    pub(super) unpaid_attempt: Option<&'a Attempt>,
    /// The lowest [`Attempt::first_sequence`] of the row's attempts, also before a correction.
    pub(super) first_sequence: Option<u64>,
}
