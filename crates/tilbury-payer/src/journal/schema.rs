//! The journal's tables, and their migrations.

use rusqlite::{Connection, params};
use tilbury_types::{ChainId, ResultCode, Transaction, decode};

use tilbury_client::StorageError;
use tilbury_client::database::DatabaseFormat;

pub(super) const FORMAT: DatabaseFormat = DatabaseFormat {
    application_id: 0x5449_4c4a,
    migrations: &[create_version_1, migrate_to_version_2, migrate_to_version_3],
};

/// An attempt without a `height` is pending. One with a `height` has executed only if it has a `result_code`.
fn create_version_1(database: &Connection) -> Result<(), StorageError> {
    Ok(database.execute_batch(
        "CREATE TABLE sender (chain_id BLOB NOT NULL, address BLOB NOT NULL) STRICT;
        CREATE TABLE batches (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, next_sequence INTEGER NOT NULL) STRICT;
        CREATE TABLE attempts (
            batch_id INTEGER NOT NULL, attempt_index INTEGER NOT NULL, transfer BLOB NOT NULL,
            occurrence INTEGER NOT NULL, signed_transaction BLOB NOT NULL, height INTEGER, result_code INTEGER,
            PRIMARY KEY (batch_id, attempt_index)
        ) STRICT;
        CREATE INDEX attempts_by_transfer ON attempts (transfer);",
    )?)
}

/// Adds the copy of the sender's receipts.
///
/// - Every receipt up to `complete_sequence` is in `receipts`, or is pruned and accepted as such.
/// - A receipt up to `accepted_sequence` may be pruned without stopping a run. A version 1 journal has recorded its
///   batches itself, so that is the last sequence number which it saw.
/// - A receipt is foreign until an attempt with its ID is known. Only a foreign one has its `detail`.
fn migrate_to_version_2(database: &Connection) -> Result<(), StorageError> {
    database.execute_batch(
        "ALTER TABLE sender ADD complete_sequence INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE sender ADD accepted_sequence INTEGER NOT NULL DEFAULT 0;
        UPDATE sender SET accepted_sequence = (SELECT coalesce(max(next_sequence) - 1, 0) FROM batches);
        ALTER TABLE attempts RENAME transfer TO action_key;
        ALTER TABLE attempts ADD round INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE attempts ADD first_sequence INTEGER NOT NULL DEFAULT 0;
        UPDATE attempts SET first_sequence =
            (SELECT next_sequence FROM batches WHERE id = batch_id) - (result_code IS NOT NULL);
        ALTER TABLE batches DROP next_sequence;
        ALTER TABLE batches ADD is_named INTEGER NOT NULL DEFAULT TRUE;
        ALTER TABLE batches ADD is_adopted INTEGER NOT NULL DEFAULT FALSE;
        ALTER TABLE batches ADD is_reported INTEGER NOT NULL DEFAULT FALSE;
        UPDATE batches SET is_reported = NOT EXISTS (SELECT 1 FROM attempts WHERE batch_id = id AND height IS NULL);
        CREATE INDEX unreported_batches ON batches (id) WHERE NOT is_reported;
        CREATE INDEX pending_attempts ON attempts (batch_id) WHERE height IS NULL;
        CREATE TABLE receipts (
            sequence INTEGER PRIMARY KEY, id BLOB NOT NULL, height INTEGER NOT NULL, timestamp_ms INTEGER NOT NULL,
            result_code INTEGER NOT NULL, detail BLOB
        ) STRICT;
        CREATE INDEX foreign_receipts ON receipts (sequence) WHERE detail IS NOT NULL;",
    )?;
    // Version 1 gave one expiry to the attempts that it signed together.
    let query = "SELECT rowid, signed_transaction FROM attempts ORDER BY batch_id, attempt_index";
    let read_expiry = |row: &rusqlite::Row| {
        let (row_id, bytes): (i64, Vec<u8>) = row.try_into()?;
        Ok((row_id, decode::<Transaction>(&bytes)?.body.valid_until_ms))
    };
    let expiries =
        database.prepare(query)?.query_and_then([], read_expiry)?.collect::<Result<Vec<_>, StorageError>>()?;
    let mut statement = database.prepare("UPDATE attempts SET round = ? WHERE rowid = ?")?;
    for (round, attempts) in expiries.chunk_by(|first, second| first.1 == second.1).enumerate() {
        attempts.iter().try_for_each(|(row_id, _)| statement.execute(params![round, row_id]).map(drop))?;
    }
    Ok(())
}

/// Adds what the comparison with other payments lacked.
///
/// - An attempt has its `transaction_id`, and a receipt with that ID is not foreign, whichever run stored it.
/// - A failed receipt keeps its `detail` too. One that version 2 stored without it `is_outdated`, and is fetched again.
/// - Receipts that were accepted as pruned are requested again, because a gateway can have retained some of them.
/// - A batch records whether it `allows_repeats`. That is unknown of a stopped one, so its rerun continues it.
/// - A foreign receipt `is_confirmed` once the user has confirmed that a row which differs in one field is not its edit.
/// - Of the `accepted_assets`, the user repeats no deposit of a former issuer.
fn migrate_to_version_3(database: &Connection) -> Result<(), StorageError> {
    database.execute_batch(
        "ALTER TABLE attempts ADD transaction_id BLOB NOT NULL DEFAULT x'';
        ALTER TABLE receipts ADD is_outdated INTEGER NOT NULL DEFAULT FALSE;
        ALTER TABLE receipts ADD is_confirmed INTEGER NOT NULL DEFAULT FALSE;
        CREATE TABLE accepted_assets (asset INTEGER PRIMARY KEY, hand_over_sequence INTEGER NOT NULL) STRICT;
        ALTER TABLE batches ADD allows_repeats INTEGER NOT NULL DEFAULT FALSE;
        UPDATE batches SET allows_repeats = NOT is_reported;
        UPDATE sender SET accepted_sequence = max(accepted_sequence, complete_sequence), complete_sequence = 0;",
    )?;
    let query = "SELECT attempts.rowid, signed_transaction, chain_id FROM attempts, sender";
    let read_id = |row: &rusqlite::Row| {
        let (row_id, bytes, chain_id): (i64, Vec<u8>, _) = row.try_into()?;
        Ok((row_id, decode::<Transaction>(&bytes)?.body.compute_id(&ChainId(chain_id))))
    };
    let ids = database.prepare(query)?.query_and_then([], read_id)?.collect::<Result<Vec<_>, StorageError>>()?;
    let mut statement = database.prepare("UPDATE attempts SET transaction_id = ? WHERE rowid = ?")?;
    ids.iter().try_for_each(|(row_id, id)| statement.execute(params![id.0, row_id]).map(drop))?;
    database.execute_batch("CREATE INDEX attempts_by_id ON attempts (transaction_id)")?;
    let query = "UPDATE receipts SET is_outdated = TRUE \
                 WHERE result_code != ? AND id NOT IN (SELECT transaction_id FROM attempts)";
    Ok(database.execute(query, [ResultCode::SUCCESS.0]).map(drop)?)
}
