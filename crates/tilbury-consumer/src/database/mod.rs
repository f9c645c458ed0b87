//! The locked database of a consumer, and the start of a process on it.
//!
//! The database commits payments together with its cursor. So any backup of it is a valid state, from which the consumer reads the
//! missing payments again, and no start has to find out whether it follows a restore.

pub(crate) mod access;
pub(crate) mod listing;
pub(crate) mod reader;
pub(crate) mod run_lock;

use std::path::Path;

use rusqlite::{Connection, Transaction, params};
use tilbury_client::StateStore;
use tilbury_files::FileLock;
use tilbury_light::{LightClient, Settings, VerifiedHeader};
use tilbury_terminal::ownership::{Backlog, FirstSequenceEffect, LaneStatus, Ownership};
use tilbury_types::{Address, Lane};

use crate::error::{PositionError, StorageError};
use crate::guard::Guard;
use crate::payment::{LaneId, PaymentHandler};
use crate::sqlite::{Database, begin_write, check_field, try_lock_file};
use crate::store_id::generate_store_id;
use crate::tables::checksum::check_checksum;
use crate::tables::consumer_row::{
    self, check_role, read_lane_id, read_light_client, read_ownership, read_pending_first_sequence, write_light_client,
    write_ownership, write_pending_first_sequence,
};
use crate::tables::invoices::{self, ProcessId};
use crate::tables::ranges::{self, SKIPPED};
use crate::tables::{SCHEMA, recovery, refunds};

/// The initial state of a consumer.
#[derive(Clone, Debug)]
pub struct ConsumerSetup {
    /// The trusted state.
    pub light_client: LightClient,
    /// The recipient's account.
    pub address: Address,
    /// The recipient's lane.
    pub lane: Lane,
    /// The first payment of a new database. Without it, a terminal starts at the lane's first payment, and a bridge at its
    /// assignment. For a bridge, it is the operator's statement that no other store pays the payments from there to the assignment.
    pub first_sequence: Option<u64>,
}

/// The SQLite database of a consumer, locked against other writers of its state. Its lifetime is one *run*.
pub struct ConsumerDatabase {
    pub(crate) connection: Database,
    pub(crate) address: Address,
    pub(crate) lane: Lane,
    run_id: ProcessId,
    /// Number of this run's commits of payments or audits.
    commit_count: u64,
    _run_lock: FileLock,
    _lock: FileLock,
}

impl ConsumerDatabase {
    /// Opens the database at `path` for the application `H`. If it is new, `setup` initializes it. If it has no operator
    /// key, it gets that of `setup`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if another process uses the database, if it is damaged or of an earlier release, if it has another
    /// role, chain, account, lane or operator key, or if it contradicts `setup.first_sequence`.
    pub fn open_or_create<H: PaymentHandler>(path: &Path, setup: &ConsumerSetup) -> Result<Self, StorageError> {
        let lock = try_lock_file(path)?;
        let connection = Database::open_or_create(path, |database| {
            database.execute_batch(SCHEMA)?;
            database.execute_batch(H::SCHEMA)?;
            let insert =
                "INSERT INTO consumer (role, address, lane, next_sequence, light_client) VALUES (?, ?, ?, 1, ?)";
            database.execute(insert, params![H::ROLE, setup.address.0, setup.lane.0, setup.light_client.to_bytes()])?;
            Ok(())
        })?;
        connection.check_pages()?;
        let transaction = begin_write(&connection)?;
        check_setup::<H>(&transaction, setup)?;
        ranges::check_coverage(&transaction)?;
        check_checksum::<H>(&transaction)?;
        apply_first_sequence::<H>(&transaction, setup.first_sequence, false)?;
        let run_id: ProcessId = rand::random();
        transaction.execute("UPDATE consumer SET run_id = ?, commit_count = 0", [run_id])?;
        // This commit also syncs a file that was copied or restored.
        transaction.commit()?;
        Ok(Self {
            connection,
            address: setup.address,
            lane: setup.lane,
            run_id,
            commit_count: 0,
            _run_lock: run_lock::acquire_run_lock(path).map_err(StorageError::from_io(path))?,
            _lock: lock,
        })
    }

    /// Gives up the recorded gap that starts at `first_sequence`, whose payments the operator settles by other means.
    ///
    /// # Errors
    /// Returns [`PositionError::UnknownGap`] if no such gap is recorded.
    pub fn skip_gap(&self, first_sequence: u64) -> Result<(), StorageError> {
        ranges::skip_missing(&self.connection, first_sequence)
    }

    /// Gives up the gap from `gap_sequence` on, at which a database that needs an assignment waits, and continues at
    /// `first_sequence`. The gap can have an assignment to another store, so this database then needs a new one.
    ///
    /// # Errors
    /// Returns [`PositionError`] if the database is at another payment.
    pub fn skip_gap_until<H: PaymentHandler>(
        &self,
        gap_sequence: u64,
        first_sequence: u64,
    ) -> Result<(), StorageError> {
        let transaction = begin_write(&self.connection)?;
        let skips_gap = gap_sequence == ranges::read_next_sequence(&transaction)?;
        apply_first_sequence::<H>(&transaction, Some(first_sequence), skips_gap)?;
        Ok(transaction.commit()?)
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

    /// Makes `key` the operator key, unless another key has replaced it before. Returns whether it is the operator key.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is not writable.
    pub fn pin_operator_key(&self, key: Address) -> Result<bool, StorageError> {
        let transaction = begin_write(&self.connection)?;
        let stored_client = read_light_client(&transaction)?;
        let stored_settings = *stored_client.get_settings();
        if stored_settings.operator_key != Some(key) && consumer_row::is_key_replaced(&transaction, key)? {
            return Ok(false);
        }
        let light_client = stored_client.clone().with_settings(Settings { operator_key: Some(key), ..stored_settings });
        consumer_row::record_replaced_key(&transaction, &stored_client, &light_client)?;
        write_light_client(&transaction, &light_client)?;
        Ok(transaction.commit().map(|()| true)?)
    }

    /// Returns the ownership of a database that needs an assignment. A new one has none until its first payment is proven.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is unreadable.
    pub fn read_ownership(&self) -> Result<Option<Ownership>, StorageError> {
        read_ownership(&self.connection)
    }

    /// Makes a database that has never been assigned pay from its cursor on, as if the lane had been assigned to it at the
    /// genesis. It is for tests and benchmarks, which create the chain and so know that the lane has no other store.
    #[doc(hidden)]
    pub fn assume_genesis_assignment(&self) -> Result<(), StorageError> {
        let store_id = self.read_ownership()?.map_or_else(generate_store_id, |ownership| ownership.store_id);
        let status = LaneStatus::Active { first_sequence: 1, assignment_sequence: 0 };
        Ok(write_ownership(&self.connection, Ownership { store_id, status })?)
    }

    /// Starts the cursor at `first_sequence`. The payments before it are in `block` or its ancestors.
    pub(crate) fn commit_start<H: PaymentHandler>(
        &self,
        first_sequence: u64,
        block: &VerifiedHeader,
    ) -> Result<(), StorageError> {
        let transaction = begin_write(&self.connection)?;
        let skipped_sequence = ranges::read_next_sequence(&transaction)?;
        if first_sequence > skipped_sequence {
            recovery::record_passed_block(
                &transaction,
                skipped_sequence,
                block.get_id(),
                Some(block.get_timestamp_ms()),
            )?;
            ranges::skip_to_sequence(&transaction, first_sequence)?;
        }
        if H::NEEDS_ASSIGNMENT {
            let backlog = match read_ownership(&transaction)?.map(|ownership| ownership.status) {
                Some(LaneStatus::Waiting(Backlog::Inherited)) => Backlog::Inherited,
                _ if read_pending_first_sequence(&transaction)?.is_some() => Backlog::Adopted,
                _ => Backlog::Foreign,
            };
            start_waiting(&transaction, backlog)?;
        }
        write_pending_first_sequence(&transaction, None)?;
        Ok(transaction.commit()?)
    }

    /// Starts a transaction that can process payments. It fails if a backup has overwritten the file since this run's previous
    /// one, because the backup can have a sale of this run as open that is already released.
    pub(crate) fn begin_commit(&self) -> Result<Transaction<'_>, StorageError> {
        let transaction = begin_write(&self.connection)?;
        let update = "UPDATE consumer SET commit_count = commit_count + 1 WHERE run_id = ? AND commit_count = ?";
        let row_count = transaction.prepare_cached(update)?.execute(params![self.run_id, self.commit_count])?;
        if row_count == 0 && Guard::CommitCount.is_enabled() {
            return Err(StorageError::Corrupt("its file was replaced while this process was running; start it again"));
        }
        Ok(transaction)
    }

    /// Records that the transaction of [`Self::begin_commit`] is committed.
    pub(crate) fn count_commit(&mut self) {
        self.commit_count += 1;
    }
}

/// Checks that `database` belongs to `H` and to the lane of `setup`, and stores the operator key if it has none.
fn check_setup<H: PaymentHandler>(database: &Connection, setup: &ConsumerSetup) -> Result<(), StorageError> {
    check_role::<H>(database)?;
    let LaneId { chain_id, address, lane } = read_lane_id(database)?;
    check_field("chain ID", &chain_id, setup.light_client.get_chain_id())?;
    check_field("address", address, setup.address)?;
    check_field("lane", lane, setup.lane)?;
    let stored_client = read_light_client(database)?;
    let stored_settings = *stored_client.get_settings();
    match (stored_settings.operator_key, setup.light_client.get_settings().operator_key) {
        (Some(stored_key), Some(key)) => check_field("operator key", stored_key, key),
        (None, operator_key @ Some(_)) => {
            write_light_client(database, &stored_client.with_settings(Settings { operator_key, ..stored_settings }))
        }
        (_, None) => Ok(()),
    }
}

/// Makes `database` wait for its assignment. It gets its ID only here, so that no assignment to it precedes its first cursor.
fn start_waiting(database: &Connection, backlog: Backlog) -> Result<(), StorageError> {
    let store_id = read_ownership(database)?.map_or_else(generate_store_id, |ownership| ownership.store_id);
    Ok(write_ownership(database, Ownership { store_id, status: LaneStatus::Waiting(backlog) })?)
}

/// Applies the operator's `first_sequence`. One that would skip payments stays pending until a proof shows that they exist.
fn apply_first_sequence<H: PaymentHandler>(
    database: &Connection,
    first_sequence: Option<u64>,
    skips_gap: bool,
) -> Result<(), StorageError> {
    let ownership = read_ownership(database)?;
    // An active store gives up a gap only in the run that has the flags.
    if ownership.is_some_and(|ownership| matches!(ownership.status, LaneStatus::Active { .. })) {
        write_pending_first_sequence(database, None)?;
    }
    let Some(first_sequence) = first_sequence.map(|sequence| sequence.max(1)) else { return Ok(()) };
    let next_sequence = ranges::read_next_sequence(database)?;
    let previous_start = ranges::read_first_unprocessed_sequence(database)?;
    let effect = match ownership {
        Some(ownership) => ownership.check_first_sequence(next_sequence, first_sequence, skips_gap),
        // The database has not started yet, so the operator can still correct the number.
        None if first_sequence >= next_sequence && (next_sequence == 1 || previous_start > next_sequence) => {
            FirstSequenceEffect::Adoption
        }
        None if first_sequence == next_sequence || is_earlier_start(database, first_sequence)? => {
            FirstSequenceEffect::Unchanged
        }
        None => FirstSequenceEffect::Conflict,
    };
    match effect {
        FirstSequenceEffect::Unchanged if first_sequence < next_sequence => return Ok(()),
        FirstSequenceEffect::Conflict => {
            return Err(PositionError::FirstSequenceConflict { first_sequence, next_sequence }.into());
        }
        FirstSequenceEffect::Adoption if H::NEEDS_ASSIGNMENT && first_sequence == next_sequence => {
            start_waiting(database, Backlog::Adopted)?;
        }
        _ => {}
    }
    write_pending_first_sequence(database, Some(first_sequence).filter(|sequence| *sequence > next_sequence))?;
    if first_sequence < previous_start && invoices::has_invoices(database)? {
        invoices::correct_listed_invoices(database, previous_start, first_sequence)?;
    }
    Ok(invoices::extend_lifetimes(database, first_sequence)?)
}

/// Returns whether an earlier run started at `sequence`, so that a restart with the same arguments is consistent.
fn is_earlier_start(database: &Connection, sequence: u64) -> rusqlite::Result<bool> {
    let skipped_ranges = ranges::read_ranges(database, SKIPPED)?;
    Ok(match sequence {
        1 => skipped_ranges.first().is_none_or(|range| *range.start() > 1),
        _ => skipped_ranges.iter().any(|range| range.end() + 1 == sequence),
    })
}

impl StateStore for ConsumerDatabase {
    fn load_light_client(&self) -> Result<LightClient, tilbury_client::StorageError> {
        Ok(read_light_client(&self.connection)?)
    }

    fn save_light_client(&self, light_client: &LightClient) -> Result<(), tilbury_client::StorageError> {
        Ok(write_light_client(&self.connection, light_client)?)
    }
}
