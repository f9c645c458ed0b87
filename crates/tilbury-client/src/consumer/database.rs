//! The locked database of a consumer, and the checks that decide at which payment it continues.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use rusqlite::{Connection, params};
use tilbury_files::FileLock;
use tilbury_light::{LightClient, Settings};
use tilbury_types::{Address, Lane};

use super::marker::{Marker, Progress};
use super::payment::PaymentHandler;
use super::ranges::{self, MISSING, Range, SKIPPED};
use super::schema::{FORMAT, check_role, read_light_client};
use crate::database::{Database, begin_write, check_field};
use crate::guard::Guard;
use crate::storage::{StateStore, try_lock_file};
use crate::{PositionError, StorageError};

/// The initial state of a consumer.
#[derive(Clone, Debug)]
pub struct ConsumerSetup {
    /// The trusted state.
    pub light_client: LightClient,
    /// The recipient's account.
    pub address: Address,
    /// The recipient's lane, which must have no other consumer.
    pub lane: Lane,
    /// The operator's statement that other consumers have processed exactly the payments below this number. Without it,
    /// a database that is new or a copy stops at a payment that is older than itself, with [`PositionError::Unconfirmed`].
    /// The first number of a copy's first gap states that the copy is complete, and keeps its gaps open.
    pub first_sequence: Option<u64>,
}

/// Whether another database can have processed the payments that follow this one's position.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Confirmed,
    /// The file is new or a copy. It existed at `creation_time_ms`, which is unknown until a current block confirms the
    /// local clock.
    Unconfirmed {
        creation_time_ms: Option<u64>,
    },
}

/// The SQLite database of a consumer, locked against other writers of its state.
pub struct ConsumerDatabase {
    pub(super) connection: Database,
    pub(super) address: Address,
    pub(super) lane: Lane,
    /// The payments below [`ConsumerSetup::first_sequence`]. They are stored as skipped once a proof shows that they exist.
    pub(super) pending_skip: Option<Range>,
    pub(super) marker: Marker,
    _lock: FileLock,
}

impl ConsumerDatabase {
    /// Opens the database at `path` for the application `H`. If it is new, `setup` initializes it. If it has no operator
    /// key, it gets that of `setup`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if another process uses the database, if it is damaged or outdated, if it has another
    /// role, chain, account, lane or operator key, or if it contradicts `setup.first_sequence`.
    pub fn open_or_create<H: PaymentHandler>(path: &Path, setup: &ConsumerSetup) -> Result<Self, StorageError> {
        let mut database = Self::open(path, |database| {
            database.execute_batch(H::SCHEMA)?;
            let ConsumerSetup { light_client, address, lane, .. } = setup;
            let insert = "INSERT INTO consumer (role, address, lane, next_sequence, light_client, is_confirmed) \
                          VALUES (?, ?, ?, 1, ?, FALSE)";
            Ok(database.execute(insert, params![H::ROLE, address.0, lane.0, light_client.to_bytes()]).map(drop)?)
        })?;
        check_role::<H>(&database.connection)?;
        let stored_client = database.load_light_client()?;
        check_field("chain ID", stored_client.get_chain_id(), setup.light_client.get_chain_id())?;
        check_field("address", database.address, setup.address)?;
        check_field("lane", database.lane, setup.lane)?;
        let stored_settings = *stored_client.get_settings();
        match (stored_settings.operator_key, setup.light_client.get_settings().operator_key) {
            (Some(stored_key), Some(key)) => check_field("operator key", stored_key, key)?,
            (None, operator_key @ Some(_)) => {
                database
                    .save_light_client(&stored_client.with_settings(Settings { operator_key, ..stored_settings }))?;
            }
            (_, None) => {}
        }
        database.pending_skip = database.confirm_position(path, setup.first_sequence)?;
        if database.pending_skip.is_none() {
            // The previous process can have stopped between its last commit and the marker.
            let progress = database.read_progress()?;
            database.marker.write_progress(progress)?;
        }
        Ok(database)
    }

    pub(crate) fn open_existing(path: &Path) -> Result<Self, StorageError> {
        Self::open(path, |_| Err(StorageError::Corrupt("it has no tables")))
    }

    fn open(
        path: &Path,
        initialize: impl FnOnce(&Connection) -> Result<(), StorageError>,
    ) -> Result<Self, StorageError> {
        let lock = try_lock_file(path)?;
        let connection = Database::open_or_create(path, &FORMAT, initialize)?;
        connection.check_pages()?;
        if Guard::Coverage.is_enabled() {
            ranges::check_coverage(&connection)?;
        }
        let (address, lane) = connection
            .query_row("SELECT address, lane FROM consumer", [], |row| Ok((Address(row.get(0)?), Lane(row.get(1)?))))?;
        let lane_id = (*read_light_client(&connection)?.get_chain_id(), address, lane);
        let marker = Marker::open(path, lane_id)?;
        Ok(Self { connection, address, lane, pending_skip: None, marker, _lock: lock })
    }

    /// Gives up the gap that starts at `first_sequence`, whose payments the operator settles by other means.
    ///
    /// # Errors
    /// Returns [`PositionError::UnknownGap`] if no such gap is recorded.
    pub fn skip_gap(&self, first_sequence: u64) -> Result<(), StorageError> {
        ranges::skip_missing(&self.connection, first_sequence)
    }

    /// Decides whether this file can continue at its `next_sequence`, and returns the payments to skip first.
    fn confirm_position(&self, path: &Path, first_sequence: Option<u64>) -> Result<Option<Range>, StorageError> {
        let transaction = begin_write(&self.connection)?;
        // This commit also syncs a file that was copied or restored.
        let file_id = read_file_id(path)?;
        if Guard::FileIdentity.is_enabled() {
            let update = "UPDATE consumer SET is_confirmed = FALSE, creation_time_ms = NULL WHERE file_id != ?";
            transaction.execute(update, [&file_id])?;
        }
        transaction.execute("UPDATE consumer SET file_id = ?", [file_id])?;
        let (progress, marked) = (self.read_progress()?, self.marker.get_progress());
        let next_sequence = progress.next_sequence;
        let processed_next_sequence = marked.next_sequence.max(next_sequence);
        let is_outdated = Guard::Marker.is_enabled()
            && (marked.next_sequence > next_sequence || marked.settled_count > progress.settled_count);
        let is_unconfirmed = is_outdated || self.read_origin()? != Origin::Confirmed;
        let first_gap_sequence = ranges::read_ranges(&transaction, MISSING)?.first().map(|gap| *gap.start());
        let (first_unprocessed, mut pending_skip) = (first_gap_sequence.unwrap_or(next_sequence), None);
        match first_sequence {
            _ if is_outdated && first_sequence.is_none_or(|first| first < processed_next_sequence) => {
                let marker_path = self.marker.path.clone();
                return Err(PositionError::Outdated { marker_path, processed_next_sequence }.into());
            }
            Some(first) if first > next_sequence && is_unconfirmed => pending_skip = Some(next_sequence..=first - 1),
            Some(first) if first == first_unprocessed && !is_outdated => self.mark_confirmed()?,
            Some(first) if first == next_sequence && is_unconfirmed => self.skip_to(&(first..=first - 1))?,
            Some(first) if first == next_sequence => {}
            Some(first) if !self.is_earlier_start(first)? => {
                return Err(PositionError::FirstSequenceConflict { first_sequence: first, next_sequence }.into());
            }
            // The original can have filled the gaps of a copy.
            _ if is_unconfirmed && first_gap_sequence.is_some() && Guard::CopiedGap.is_enabled() => {
                return Err(PositionError::Unconfirmed { next_sequence: first_unprocessed }.into());
            }
            _ => {}
        }
        transaction.commit()?;
        Ok(pending_skip)
    }

    /// Returns whether an earlier run started at `sequence`, so that a restart with the same arguments is consistent.
    fn is_earlier_start(&self, sequence: u64) -> rusqlite::Result<bool> {
        let skipped = ranges::read_ranges(&self.connection, SKIPPED)?;
        Ok(match sequence {
            1 => skipped.first().is_none_or(|range| *range.start() > 1),
            _ => skipped.iter().any(|range| range.end() + 1 == sequence),
        })
    }

    /// Stores that another consumer has processed `range`, which starts at `next_sequence`, and every gap.
    pub(super) fn skip_to(&self, range: &Range) -> Result<(), StorageError> {
        self.connection.execute("UPDATE gaps SET status = ? WHERE status = ?", [SKIPPED, MISSING])?;
        ranges::advance_past(&self.connection, range)?;
        ranges::insert_range(&self.connection, range, SKIPPED)?;
        Ok(self.mark_confirmed()?)
    }

    pub(super) fn read_origin(&self) -> rusqlite::Result<Origin> {
        self.connection.prepare_cached("SELECT is_confirmed, creation_time_ms FROM consumer")?.query_row([], |row| {
            Ok(if row.get(0)? { Origin::Confirmed } else { Origin::Unconfirmed { creation_time_ms: row.get(1)? } })
        })
    }

    /// Stores a time by which this file existed, unless one is stored.
    pub(super) fn record_creation_time(&self, time_ms: u64) -> rusqlite::Result<()> {
        let update = "UPDATE consumer SET creation_time_ms = ? WHERE creation_time_ms IS NULL";
        self.connection.execute(update, [time_ms]).map(drop)
    }

    pub(super) fn mark_confirmed(&self) -> rusqlite::Result<()> {
        self.connection.execute("UPDATE consumer SET is_confirmed = TRUE", []).map(drop)
    }

    pub(super) fn read_progress(&self) -> rusqlite::Result<Progress> {
        let next_sequence = ranges::read_next_sequence(&self.connection)?;
        let gaps = ranges::read_ranges(&self.connection, MISSING)?;
        let missing_count: u64 = gaps.iter().map(|gap| gap.end() + 1 - gap.start()).sum();
        Ok(Progress { next_sequence, settled_count: next_sequence.saturating_sub(1 + missing_count) })
    }
}

impl StateStore for ConsumerDatabase {
    fn load_light_client(&self) -> Result<LightClient, StorageError> {
        read_light_client(&self.connection)
    }

    fn save_light_client(&self, light_client: &LightClient) -> Result<(), StorageError> {
        self.connection.prepare_cached("UPDATE consumer SET light_client = ?")?.execute([light_client.to_bytes()])?;
        Ok(())
    }
}

/// Returns a value that a rename of the file `path` keeps, and that a copy does not have. The creation time comes first,
/// because some file systems assign inode numbers anew at each mount.
fn read_file_id(path: &Path) -> Result<String, StorageError> {
    let metadata = path.metadata().map_err(StorageError::from_io(path))?;
    let creation_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(creation_time
        .filter(|time| !time.is_zero())
        .map_or_else(|| format!("inode {}", metadata.ino()), |time| format!("created {}", time.as_nanos())))
}
