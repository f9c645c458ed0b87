//! Which sequence numbers a consumer's database accounts for.
//!
//! Every number below `next_sequence` is in exactly one of: a row of `payments`, a `missing` range, which
//! the consumer still has to process, a `skipped` range, which belongs to another store or is given up, or a `pruned`
//! range, which was processed.

use std::ops::RangeInclusive;

use rusqlite::{Connection, OptionalExtension, params};
use tilbury_terminal::gaps::subtract_range;

use crate::error::{PositionError, StorageError};

pub(crate) type Range = RangeInclusive<u64>;

pub(crate) const MISSING: &str = "missing";
pub(crate) const SKIPPED: &str = "skipped";
pub(crate) const PRUNED: &str = "pruned";

pub(crate) fn read_next_sequence(database: &Connection) -> rusqlite::Result<u64> {
    database.prepare_cached("SELECT next_sequence FROM consumer")?.query_row([], |row| row.get(0))
}

/// Returns `next_sequence`, or the operator's higher first sequence number that no proof has confirmed yet.
pub(crate) fn read_first_unprocessed_sequence(database: &Connection) -> rusqlite::Result<u64> {
    let query = "SELECT max(next_sequence, pending_first_sequence) FROM consumer";
    database.prepare_cached(query)?.query_row([], |row| row.get(0))
}

/// Returns the last payment that the operator has skipped, also if no proof has confirmed that yet, or else zero.
pub(crate) fn read_last_skipped_sequence(database: &Connection) -> rusqlite::Result<u64> {
    let query = "SELECT max(pending_first_sequence - 1, (SELECT coalesce(max(last_sequence), 0) FROM gaps WHERE status = ?)) \
                 FROM consumer";
    database.query_row(query, [SKIPPED], |row| row.get(0))
}

/// Returns the numbers that are in both ranges, which can be none.
pub(crate) fn intersect_ranges(first: &Range, second: &Range) -> Range {
    *first.start().max(second.start())..=*first.end().min(second.end())
}

pub(crate) fn join_adjacent_ranges(ranges: &[Range]) -> Vec<Range> {
    let runs = ranges.chunk_by(|earlier, later| earlier.end() + 1 == *later.start());
    runs.map(|run| *run[0].start()..=*run[run.len() - 1].end()).collect()
}

/// Returns the ranges with `status`, in ascending order.
pub(crate) fn read_ranges(database: &Connection, status: &str) -> rusqlite::Result<Vec<Range>> {
    let query = "SELECT first_sequence, last_sequence FROM gaps WHERE status = ? ORDER BY 1";
    database.prepare_cached(query)?.query_map([status], |row| Ok(row.get(0)?..=row.get(1)?))?.collect()
}

/// Checks the invariant of this module.
pub(crate) fn check_coverage(database: &Connection) -> Result<(), StorageError> {
    let mut ranges =
        [read_ranges(database, MISSING)?, read_ranges(database, SKIPPED)?, read_ranges(database, PRUNED)?].concat();
    ranges.sort_by_key(|range| *range.start());
    let next_sequence = read_next_sequence(database)?;
    let mut count_rows = database.prepare("SELECT count(*) FROM payments WHERE sequence >= ? AND sequence < ?")?;
    let (mut start, mut payment_count) = (1, 0);
    for range in ranges.into_iter().chain([next_sequence..=next_sequence]) {
        let row_count: u64 = count_rows.query_row([start, *range.start()], |row| row.get(0))?;
        if range.is_empty() || start + row_count != *range.start() {
            return Err(StorageError::Corrupt("next_sequence disagrees with the stored payments"));
        }
        (start, payment_count) = (range.end() + 1, payment_count + row_count);
    }
    if payment_count != database.query_row("SELECT count(*) FROM payments", [], |row| row.get::<_, u64>(0))? {
        return Err(StorageError::Corrupt("next_sequence disagrees with the stored payments"));
    }
    Ok(())
}

/// Moves `next_sequence` from the start of `range` past its end.
pub(crate) fn advance_past(database: &Connection, range: &Range) -> Result<(), StorageError> {
    let update = "UPDATE consumer SET next_sequence = ?2 + 1 WHERE next_sequence = ?1";
    match database.prepare_cached(update)?.execute([range.start(), range.end()])? {
        1 => Ok(()),
        _ => Err(StorageError::Corrupt("next_sequence differs from the subscription's")),
    }
}

/// Stores `range` with `status`, unless it is empty.
pub(crate) fn insert_range(database: &Connection, range: &Range, status: &str) -> rusqlite::Result<()> {
    if !range.is_empty() {
        database.execute("INSERT INTO gaps VALUES (?, ?, ?)", params![range.start(), range.end(), status])?;
    }
    Ok(())
}

/// Removes `range` from the missing range that contains it.
pub(crate) fn remove_missing(database: &Connection, range: &Range) -> Result<(), StorageError> {
    let delete = "DELETE FROM gaps WHERE status = ? AND first_sequence <= ? AND last_sequence >= ? \
                  RETURNING first_sequence, last_sequence";
    let gap = database.query_row(delete, params![MISSING, range.start(), range.end()], |row| row.try_into());
    let gap = gap.optional()?.ok_or(StorageError::Corrupt("a filled payment is in no gap"))?;
    for (first, last) in subtract_range(gap, range.clone().into_inner()) {
        insert_range(database, &(first..=last), MISSING)?;
    }
    Ok(())
}

/// Marks the missing range that starts at `first_sequence` as skipped. It may be skipped already.
pub(crate) fn skip_missing(database: &Connection, first_sequence: u64) -> Result<(), StorageError> {
    match database.execute(
        "UPDATE gaps SET status = ? WHERE first_sequence = ? AND status != 'pruned'",
        params![SKIPPED, first_sequence],
    )? {
        0 => Err(PositionError::UnknownGap(first_sequence).into()),
        _ => Ok(()),
    }
}

/// Stores that the payments below `first_sequence` that are not processed belong to another store, or are given up.
pub(crate) fn skip_to_sequence(database: &Connection, first_sequence: u64) -> Result<(), StorageError> {
    let range = read_next_sequence(database)?..=first_sequence - 1;
    database.execute("UPDATE gaps SET status = ? WHERE status = ?", [SKIPPED, MISSING])?;
    advance_past(database, &range)?;
    Ok(insert_range(database, &range, SKIPPED)?)
}

/// Stores `range` as pruned, joined with the pruned ranges beside it.
pub(crate) fn insert_pruned(database: &Connection, range: &Range) -> rusqlite::Result<()> {
    let delete = "DELETE FROM gaps WHERE status = ? AND (last_sequence = ? - 1 OR first_sequence = ? + 1) \
                  RETURNING first_sequence, last_sequence";
    let (mut statement, (mut first, mut last)) = (database.prepare_cached(delete)?, (*range.start(), *range.end()));
    for neighbor in statement.query_map(params![PRUNED, range.start(), range.end()], |row| row.try_into())? {
        let (neighbor_first, neighbor_last): (u64, u64) = neighbor?;
        (first, last) = (first.min(neighbor_first), last.max(neighbor_last));
    }
    insert_range(database, &(first..=last), PRUNED)
}

/// Returns the sequence number from which this database has processed every payment below `next_sequence`.
pub(crate) fn read_first_complete_sequence(database: &Connection) -> rusqlite::Result<u64> {
    let query = "SELECT coalesce(max(last_sequence), 0) + 1 FROM gaps WHERE status != ?";
    database.prepare_cached(query)?.query_row([PRUNED], |row| row.get(0))
}
