//! The explicit conversion of a database. It is never automatic, because the programs that read a consumer's output must change too.

use std::path::Path;

use rusqlite::Connection;
use tilbury_terminal::ownership::{Backlog, LaneStatus, Ownership};

use super::format::commit_migrations;
use super::side_files::{Markers, is_copied_file};
use super::{tables, webhook_files};
use crate::error::{PositionError, StorageError};
use crate::payment::{LaneId, PaymentHandler};
use crate::sqlite::{Database, has_old_format, try_lock_file};
use crate::store_id::generate_store_id;
use crate::tables::consumer_row::{
    check_role, read_lane_id, read_ownership, write_ownership, write_pending_first_sequence,
};
use crate::tables::invoices::extend_lifetimes;
use crate::tables::ranges::{self, MISSING};
use crate::tables::records::record_unknown_acceptances;

/// A store in the current format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UpgradeResult {
    /// Its lane.
    pub lane_id: LaneId,
    /// The payment at which it continues.
    pub next_sequence: u64,
    /// Its ID and status, if it needs an assignment.
    pub ownership: Option<Ownership>,
}

/// Converts the database of the application `H` at `path`, whose consumer is stopped. A repeated call changes nothing.
///
/// `first_sequence` states that exactly the payments below it have been processed. `marker_directory` is where earlier releases
/// kept the second marker, for a database that does not name that directory.
///
/// # Errors
/// Returns [`StorageError`], and changes nothing, if the database is in use or damaged, or contradicts `first_sequence`. One that
/// needs an assignment, and may not be the latest copy, causes [`PositionError::OutdatedCopy`] without `first_sequence`.
pub fn upgrade_database<H: PaymentHandler>(
    path: &Path,
    first_sequence: Option<u64>,
    marker_directory: Option<&Path>,
) -> Result<UpgradeResult, StorageError> {
    let database = Database::open_existing(path)?;
    let _lock = try_lock_file(path)?;
    database.check_pages()?;
    check_role::<H>(&database)?;
    if has_old_format(&database)? {
        let mut converted_markers = None;
        database.make_file_durable(path)?;
        commit_migrations(&database, |transaction, previous_version| {
            let is_copied_file = is_copied_file(transaction, path, previous_version)?;
            if previous_version < 4 {
                tables::infer_listed_skip(transaction, previous_version)?;
                webhook_files::import_files(transaction, path, previous_version, is_copied_file)?;
            }
            let markers = converted_markers.insert(Markers::locate_files(transaction, path, marker_directory)?);
            let later_sequence = markers.find_later_sequence(transaction)?.max(read_superseding_sequence(transaction)?);
            let is_marked_as_copy = transaction.prepare("SELECT 1 FROM consumer WHERE NOT is_confirmed")?.exists([])?;
            let copy_evidence = later_sequence.or((is_copied_file || is_marked_as_copy).then_some(1));
            convert_position::<H>(transaction, copy_evidence, first_sequence)
        })?;
        converted_markers.iter().for_each(Markers::mark_upgraded);
        webhook_files::delete_position_file(path);
    }
    Ok(UpgradeResult {
        lane_id: read_lane_id(&database)?,
        next_sequence: ranges::read_first_unprocessed_sequence(&database)?,
        ownership: read_ownership(&database)?,
    })
}

/// Returns the payment after those of another copy of `database`, if a gateway has shown one to release 0.5.0.
fn read_superseding_sequence(database: &Connection) -> rusqlite::Result<Option<u64>> {
    database.query_row("SELECT max(next_sequence) FROM published_position WHERE is_superseded", [], |row| row.get(0))
}

/// Decides where `database` continues. `copy_evidence` exists if it may not be the latest copy, and another database has then
/// processed at least the payments below that number.
fn convert_position<H: PaymentHandler>(
    database: &Connection,
    copy_evidence: Option<u64>,
    first_sequence: Option<u64>,
) -> Result<(), StorageError> {
    let next_sequence = ranges::read_next_sequence(database)?;
    let gap_sequence = ranges::read_ranges(database, MISSING)?.first().map(|gap| *gap.start());
    if let Some(later_sequence) = copy_evidence {
        // A terminal continues without the number, because it releases nothing for an invoice of an earlier release.
        if H::NEEDS_ASSIGNMENT && first_sequence.is_none() {
            let own_sequence = gap_sequence.unwrap_or(next_sequence);
            let min_sequence = if later_sequence > 1 { later_sequence } else { own_sequence };
            return Err(PositionError::OutdatedCopy { min_sequence }.into());
        }
        // Whatever the operator states, a payment that the other database has processed is skipped or parked.
        let update = "UPDATE consumer SET max_uncertain_sequence = max(max_uncertain_sequence, ? - 1)";
        database.execute(update, [later_sequence])?;
        record_unknown_acceptances(database)?;
        extend_lifetimes(database, 0)?;
    }
    match first_sequence {
        // This number states that the copy is complete, so its gaps stay open.
        Some(first_sequence) if Some(first_sequence) == gap_sequence => {}
        Some(first_sequence) if first_sequence < next_sequence => {
            return Err(PositionError::FirstSequenceConflict { first_sequence, next_sequence }.into());
        }
        Some(_) if copy_evidence.is_some() => ranges::skip_to_sequence(database, next_sequence)?,
        _ => {}
    }
    write_pending_first_sequence(database, first_sequence.filter(|sequence| *sequence > next_sequence))?;
    if H::NEEDS_ASSIGNMENT {
        let status = LaneStatus::Waiting(Backlog::Inherited);
        write_ownership(database, Ownership { store_id: generate_store_id(), status })?;
    }
    Ok(())
}
