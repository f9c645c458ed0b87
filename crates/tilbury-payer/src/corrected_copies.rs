//! The comparison of a whole file with the batches of which it can be a corrected copy.
//!
//! One row without an invoice says little: it is also the next payment to its recipient. Such rows count only together,
//! if they pair with most rows of the larger of the two batches.

use std::collections::{BTreeMap, HashMap, HashSet};

use tilbury_types::{Reference, TransactionId, Transfer, encode};

use super::edits::{EditKey, encode_reference_edit, list_edit_keys};
use super::error::PayError;
use super::other_payments::OtherPayments;
use super::plan::PayableRow;
use super::row::{Row, get_transfer};

/// Iterates over what `transfer` has in common with each edit that keeps its recipient.
fn iterate_keys(transfer: &Transfer) -> impl Iterator<Item = EditKey> + use<> {
    let key_count = if matches!(transfer.reference, Reference::Refund(_)) { 0 } else { 2 };
    [encode_reference_edit(transfer, transfer.amount.0)].into_iter().chain(list_edit_keys(transfer)).take(key_count)
}

/// The pairs of a file's rows and the payments of another batch. Equal rows count as one, and so do equal payments.
#[derive(Default)]
struct Pairing {
    /// The index of each paired row, by its payment's action.
    row_indices: HashMap<Vec<u8>, usize>,
    paired_rows: HashSet<usize>,
    /// For each list of rows with one key, the length of its prefix that is paired.
    offsets: HashMap<usize, usize>,
    /// The first payable row whose payment is live, and that payment.
    repeated_row: Option<(u64, TransactionId)>,
}

/// Refuses `payable_rows` if their file, which has `rows`, can be a corrected copy of a batch that has paid one of them.
pub(super) fn check_corrected_copy(
    others: &OtherPayments,
    rows: &[Row],
    payable_rows: &[PayableRow],
) -> Result<(), PayError> {
    let line_numbers: HashMap<_, _> =
        payable_rows.iter().rev().map(|it| (encode(&it.row.action), it.row.line_number)).collect();
    // Each key has a number, and the indices of its rows.
    let (mut row_actions, mut row_lists) = (HashSet::new(), HashMap::<EditKey, (usize, Vec<usize>)>::new());
    for (index, row) in rows.iter().enumerate().filter(|(_, row)| row_actions.insert(encode(&row.action))) {
        for key in get_transfer(&row.action).into_iter().flat_map(iterate_keys) {
            let list_count = row_lists.len();
            row_lists.entry(key).or_insert((list_count, Vec::new())).1.push(index);
        }
    }
    let mut pairings = BTreeMap::<_, Pairing>::new();
    for recipient in others.list_recipients(|it| iterate_keys(it).any(|key| row_lists.contains_key(&key)))? {
        let payments = others.list_payments(&recipient.0)?.into_iter();
        for payment in payments.filter(|it| it.batch.as_ref().is_none_or(|batch| batch.is_named)) {
            let Pairing { row_indices, paired_rows, offsets, repeated_row } =
                pairings.entry(payment.batch.map(|batch| batch.name)).or_default();
            let take_row = |key| {
                let (list_index, indices) = row_lists.get(&key)?;
                let offset = offsets.entry(*list_index).or_default();
                indices[*offset..].iter().copied().inspect(|_| *offset += 1).find(|index| paired_rows.insert(*index))
            };
            let (action, mut keys) =
                (encode(&payment.action), get_transfer(&payment.action).into_iter().flat_map(iterate_keys));
            let Some(index) = row_indices.get(&action).copied().or_else(|| keys.find_map(take_row)) else { continue };
            row_indices.insert(action, index);
            let line_number = line_numbers.get(&encode(&rows[index].action)).filter(|_| payment.is_live);
            *repeated_row = line_number.map(|it| (*it, payment.id)).into_iter().chain(*repeated_row).min();
        }
    }
    for (batch_name, Pairing { paired_rows, repeated_row, .. }) in pairings.into_iter().rev() {
        let is_majority = |count: usize| 2 * paired_rows.len() > count;
        if let Some((line_number, id)) = repeated_row.filter(|_| is_majority(row_actions.len()))
            && batch_name.map_or(Ok(None), |name| others.journal.count_actions(&name))?.is_none_or(is_majority)
        {
            return Err(PayError::CorrectedCopy { line_number, id });
        }
    }
    Ok(())
}
