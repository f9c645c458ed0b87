//! The locked database of a consumer, and the start of a process on it.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rusqlite::params;
use tilbury_files::FileLock;
use tilbury_light::{LightClient, Settings};
use tilbury_types::{Address, Lane};

use super::audit_record::read_audit_record;
use super::effects::check_checksum;
use super::payment::PaymentHandler;
use super::position::decision::{StartAction, StartDecision, StartRequest};
use super::position::identity::{bind_to_file, record_identity, record_lost_effects, record_successors};
use super::position::marker::MarkerFiles;
use super::position::{Progress, StoredPosition, published, succession};
use super::ranges::{self, MISSING, Range, SKIPPED};
use super::refunds;
use super::schema::{check_role, has_invoices, read_lane_id, read_light_client, write_light_client};
use crate::guard::Guard;
use crate::migrations::{FORMAT, upgrade_database};
use crate::{LaneId, Terminal};
use tilbury_client::database::{Database, begin_write, check_field};
use tilbury_client::internal::try_lock_file;
use tilbury_client::{StateStore, StorageError};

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
    /// a database that is new or a copy stops at a payment that is older than itself, with [`tilbury_client::PositionError::Unconfirmed`].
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
    pub(super) markers: MarkerFiles,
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
        Self::open_with_marker_directory::<H>(path, setup, None)
    }

    /// As [`Self::open_or_create`], and records the progress in `marker_directory` too. If backups omit that directory,
    /// it reveals that the database's own directory was overwritten with an older copy.
    ///
    /// # Errors
    /// As [`Self::open_or_create`], and [`StorageError::MarkerDirectory`] if `marker_directory` is not writable. That error
    /// also stops a running consumer.
    pub fn open_with_marker_directory<H: PaymentHandler>(
        path: &Path,
        setup: &ConsumerSetup,
        marker_directory: Option<&Path>,
    ) -> Result<Self, StorageError> {
        let lock = try_lock_file(path)?;
        match Database::open_existing(path, &FORMAT) {
            // The file is missing, or has no tables.
            Err(StorageError::Io { .. } | StorageError::Corrupt(_)) => {}
            result => upgrade_database(&result?, path)?,
        }
        let connection = Database::open_or_create(path, &FORMAT, |database| {
            database.execute_batch(H::SCHEMA)?;
            let ConsumerSetup { light_client, address, lane, .. } = setup;
            let insert = "INSERT INTO consumer (role, address, lane, next_sequence, light_client, is_confirmed) \
                          VALUES (?, ?, ?, 1, ?, FALSE)";
            database.execute(insert, params![H::ROLE, address.0, lane.0, light_client.to_bytes()])?;
            bind_to_file(database, path).map(drop)
        })?;
        connection.check_pages()?;
        let (LaneId { address, lane, .. }, markers) =
            (read_lane_id(&connection)?, MarkerFiles::locate_files(&connection, path)?);
        let mut database = Self { connection, address, lane, pending_skip: None, markers, _lock: lock };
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
        let transaction = begin_write(&database.connection)?;
        if Guard::Coverage.is_enabled() {
            ranges::check_coverage(&transaction)?;
        }
        check_checksum::<H>(&transaction)?;
        // This commit also syncs a file that was copied or restored.
        let is_copy = record_identity(&transaction, path)?;
        // The previous process can have had another `marker_directory`.
        let previous_markers = database.markers.read_own_markers()?;
        let directory = marker_directory.map(std::path::absolute).transpose().map_err(StorageError::from_io(path))?;
        let directory_bytes = directory.as_ref().map(|directory| directory.as_os_str().as_bytes());
        transaction.execute("UPDATE consumer SET marker_directory = ?", [directory_bytes])?;
        database.markers = MarkerFiles::locate_files(&transaction, path)?;
        database.markers.prepare_directory()?;
        database.markers.check_takeover()?;
        published::check_first_sequence(&transaction, setup.first_sequence)?;
        published::set_checked(&transaction, false)?;
        let has_history = is_copy
            || ranges::read_next_sequence(&transaction)? > 1
            || read_audit_record(&transaction)?.block_time_ms > 0;
        let mut evidence = database.markers.collect_evidence(&transaction)?;
        evidence.own_markers.extend(previous_markers);
        let skipped_ranges = ranges::read_ranges(&transaction, SKIPPED)?;
        let decision = evidence.decide_start(&StartRequest {
            first_sequence: setup.first_sequence,
            has_history,
            skipped_ranges,
        })?;
        record_successors(&transaction, &evidence)?;
        let previous_start = ranges::read_first_unprocessed_sequence(&transaction)?;
        if decision.action != StartAction::Continue {
            let replaces_own_path =
                decision.adopted_progress.is_some() || !(has_history || evidence.own_markers.is_empty());
            succession::request_claim(&transaction, replaces_own_path || !evidence.other_markers.is_empty())?;
        }
        database.pending_skip = database.apply_decision(decision)?;
        if setup.first_sequence.is_some() {
            database.clear_undated_start()?;
            if database.pending_skip.is_none() {
                published::clear_superseded(&transaction)?;
            }
        }
        let pending_first_sequence = database.pending_skip.as_ref().map_or(0, |range| range.end() + 1);
        transaction.execute("UPDATE consumer SET pending_first_sequence = ?", [pending_first_sequence])?;
        let start = ranges::read_first_unprocessed_sequence(&transaction)?;
        if start < previous_start && has_invoices(&transaction)? {
            Terminal::correct_listed_invoices(&transaction, previous_start, start)?;
        }
        H::handle_start(&transaction, start)?;
        transaction.commit()?;
        // The previous process can have stopped between its last commit and the markers.
        database.markers.write_progress(&database.connection)?;
        Ok(database)
    }

    /// Gives up the gap that starts at `first_sequence`, whose payments the operator settles by other means.
    ///
    /// # Errors
    /// Returns [`tilbury_client::PositionError::UnknownGap`] if no such gap is recorded.
    pub fn skip_gap(&self, first_sequence: u64) -> Result<(), StorageError> {
        ranges::skip_missing(&self.connection, first_sequence)?;
        self.markers.write_progress(&self.connection)
    }

    /// Gives up the search for refunds among the account's outgoing receipts up to `last_sequence`. The operator states
    /// that they refund no parked payment.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is not writable.
    pub fn skip_refund_gaps(&self, last_sequence: u64) -> Result<(), StorageError> {
        let transaction = begin_write(&self.connection)?;
        refunds::remove_examined_range(&transaction, &(1..=last_sequence))?;
        Ok(transaction.commit()?)
    }

    /// Stores `decision`, and returns the payments to skip once a proof has shown them.
    fn apply_decision(&self, decision: StartDecision) -> Result<Option<Range>, StorageError> {
        if let Some(marked) = decision.adopted_progress {
            // Only the lane's latest marker shows that no invoice has ended since the backup.
            let is_latest = marked.gaps.is_some() && decision.action == StartAction::Confirm;
            self.adopt_progress(marked, is_latest)?;
        }
        match decision.action {
            StartAction::Continue => {}
            StartAction::Confirm => self.mark_confirmed()?,
            StartAction::SkipGaps => {
                ranges::skip_missing_except(&self.connection, &[]).and_then(|()| self.mark_confirmed())?
            }
            StartAction::SkipAfterProof(range) => return Ok(Some(range)),
        }
        Ok(None)
    }

    /// Skips the payments that the lost database with the progress `marked` has processed, and takes over its gaps.
    fn adopt_progress(&self, marked: Progress, is_latest: bool) -> Result<(), StorageError> {
        let (database, stored) = (&self.connection, StoredPosition::read_tables(&self.connection)?);
        database.execute("UPDATE consumer SET is_confirmed = FALSE, creation_time_ms = NULL", [])?;
        if marked.next_sequence > stored.next_sequence {
            let lost_range = stored.next_sequence..=marked.next_sequence - 1;
            ranges::advance_past(database, &lost_range)?;
            ranges::insert_range(database, &lost_range, MISSING)?;
        }
        let open_gaps = marked.gaps.filter(|_| Guard::MarkedGap.is_enabled()).unwrap_or_default();
        ranges::skip_missing_except(database, &open_gaps)?;
        database.execute("UPDATE published_position SET is_known_copy = TRUE", [])?;
        if marked.revision > stored.revision || !is_latest {
            database.execute("UPDATE consumer_effects SET revision = max(revision, ?)", [marked.revision])?;
            record_lost_effects(database)?;
        }
        Ok(())
    }

    /// Stores that another consumer has processed `range`, which starts at `next_sequence`, and every gap.
    pub(super) fn skip_to(&self, range: &Range) -> Result<(), StorageError> {
        ranges::skip_missing_except(&self.connection, &[])?;
        ranges::advance_past(&self.connection, range)?;
        ranges::insert_range(&self.connection, range, SKIPPED)?;
        published::clear_superseded(&self.connection)?;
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

    pub(super) fn clear_undated_start(&self) -> rusqlite::Result<()> {
        self.connection.execute("UPDATE consumer SET undated_start_time_ms = NULL", []).map(drop)
    }

    pub(super) fn mark_confirmed(&self) -> rusqlite::Result<()> {
        self.connection.execute("UPDATE consumer SET is_confirmed = TRUE", []).map(drop)
    }
}

impl StateStore for ConsumerDatabase {
    fn load_light_client(&self) -> Result<LightClient, StorageError> {
        read_light_client(&self.connection)
    }

    fn save_light_client(&self, light_client: &LightClient) -> Result<(), StorageError> {
        write_light_client(&self.connection, light_client)
    }
}
