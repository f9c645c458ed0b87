//! The journal's tables. `sender` and `accepted_assets` are older, and [`crate::migrations`] creates them.
//!
//! - `history` is the copy of the sender's receipts. Up to `sender.complete_sequence`, it lacks only `pruned_ranges`.
//!   Those up to `sender.accepted_sequence` do not stop a run. `run_id` attributes a receipt without a key to
//!   its batch. `has_key` is set for the last receipt of each instruction that has used a key.
//! - `match_keys` indexes `history` by [`crate::match_key::list_index_keys`].
//! - `runs` and `pending_parts` hold the [`super::RunRecord`] and [`super::Attempt`] values.
//! - `receipt_prefixes` attributes the keys that this journal has sent, so that an error can name a receipt's batch.
//! - `due_rows` has the rows that a run has left unsent, because they can be removed and restored.
//! - `run_starts` has the starts of the runs that have not recorded their due rows.
//! - `file_refunds` has the receipt IDs of the refund rows that a file has sent, because their keys do not name it.
//! - `attributed_refunds` has the refunds that this journal has sent, or beside which the user has confirmed an equal row.
//! - `sent_actions` has the transactions without a key that place or end a hold, and have no result yet.
//! - `blocks` has the hashes of the blocks of `history`, which identify its fork after the gateways have pruned the receipts.
//! - `caller_deadlines` has the deadlines that callers have passed for the keys of a name.
//! - `sent_keys` has the deadlines with which batches have sent each key, because a quote can use that key with another.
//! - `accepted_gaps` has the batches that the user has confirmed as unpaid by the missing receipts up to `last_sequence`,
//!   all of which precede `timestamp_ms`.
//!
//! Release 0.4.0 neither creates nor reads the tables from `run_starts` on, so opening a journal adds them without a change of its format.

use rusqlite::Connection;
use tilbury_client::StorageError;

/// Selects the successful refunds in `history`, by the tags of the leg and of its reference.
pub(super) const REFUND_CONDITION: &str =
    "result_code = 0 AND substr(leg, 1, 1) = x'00' AND substr(leg, 46, 1) = x'03'";

/// Creates the tables that `database` lacks.
pub(crate) fn create_tables(database: &Connection) -> Result<(), StorageError> {
    Ok(database.execute_batch(&format!(
        "CREATE TABLE IF NOT EXISTS history (
             sequence INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, height INTEGER NOT NULL,
             timestamp_ms INTEGER NOT NULL, result_code INTEGER NOT NULL, leg BLOB, run_id INTEGER,
             has_key INTEGER NOT NULL DEFAULT FALSE, is_confirmed INTEGER NOT NULL DEFAULT FALSE
         ) STRICT;
         CREATE INDEX IF NOT EXISTS history_by_run ON history (run_id);
         CREATE INDEX IF NOT EXISTS keyed_history ON history (sequence) WHERE has_key;
         CREATE INDEX IF NOT EXISTS refund_history ON history (sequence) WHERE {REFUND_CONDITION};
         CREATE TABLE IF NOT EXISTS pruned_ranges (
             first_sequence INTEGER NOT NULL, last_sequence INTEGER NOT NULL, PRIMARY KEY (first_sequence, last_sequence)
         ) STRICT, WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS match_keys (
             match_key BLOB NOT NULL, sequence INTEGER NOT NULL, PRIMARY KEY (match_key, sequence)
         ) STRICT, WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS runs (
             run_id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, is_named INTEGER NOT NULL,
             is_reported INTEGER NOT NULL, allows_repeats INTEGER NOT NULL, due_sequence INTEGER,
             finished_sequence INTEGER NOT NULL DEFAULT 0, has_sent INTEGER NOT NULL DEFAULT FALSE
         ) STRICT;
         CREATE INDEX IF NOT EXISTS unreported_runs ON runs (run_id) WHERE NOT is_reported;
         CREATE TABLE IF NOT EXISTS pending_parts (
             run_id INTEGER NOT NULL, id BLOB NOT NULL, first_receipt_id BLOB NOT NULL, part_index INTEGER,
             valid_until_ms INTEGER NOT NULL, first_sequence INTEGER NOT NULL, expiry_height INTEGER,
             legs BLOB NOT NULL, body BLOB, UNIQUE (run_id, id)
         ) STRICT;
         CREATE TABLE IF NOT EXISTS receipt_prefixes (
             prefix BLOB PRIMARY KEY, run_id INTEGER NOT NULL
         ) STRICT, WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS due_rows (
             run_id INTEGER NOT NULL, match_key BLOB NOT NULL, sequence INTEGER NOT NULL,
             PRIMARY KEY (run_id, match_key)
         ) STRICT, WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS run_starts (
             name TEXT NOT NULL, id INTEGER NOT NULL, sequence INTEGER NOT NULL, clocks BLOB NOT NULL,
             row_keys BLOB NOT NULL, UNIQUE (name, id)
         ) STRICT;
         CREATE TABLE IF NOT EXISTS file_refunds (
             name TEXT NOT NULL, original_id BLOB NOT NULL, receipt_id BLOB NOT NULL, PRIMARY KEY (name, receipt_id)
         ) STRICT, WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS attributed_refunds (receipt_id BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS sent_actions (
             name TEXT NOT NULL, id BLOB NOT NULL, valid_until_ms INTEGER NOT NULL, PRIMARY KEY (name, id)
         ) STRICT, WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS blocks (height INTEGER PRIMARY KEY, hash BLOB NOT NULL) STRICT;
         CREATE TABLE IF NOT EXISTS caller_deadlines (
             name TEXT NOT NULL, deadline_s INTEGER NOT NULL, PRIMARY KEY (name, deadline_s)
         ) STRICT, WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS sent_keys (
             prefix BLOB NOT NULL, deadline_s INTEGER NOT NULL, PRIMARY KEY (prefix, deadline_s)
         ) STRICT, WITHOUT ROWID;
         CREATE TABLE IF NOT EXISTS accepted_gaps (
             name TEXT PRIMARY KEY, last_sequence INTEGER NOT NULL, timestamp_ms INTEGER NOT NULL
         ) STRICT, WITHOUT ROWID;"
    ))?)
}
