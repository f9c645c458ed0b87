//! The tables of each format, as changes to those of the previous one.

use rusqlite::Connection;
use tilbury_types::{ProtocolRules, Receipt, decode};

use crate::error::StorageError;
use crate::sqlite::read_amount;
use crate::tables::consumer_row::read_light_client;
use crate::tables::invoices::has_invoices;
use crate::tables::ranges::{SKIPPED, insert_range, read_last_skipped_sequence, read_ranges};
use crate::tables::refunds::restart_refund_search;

/// As [`has_invoices`], for the formats 1 to 5.
fn has_earlier_invoices(database: &Connection) -> rusqlite::Result<bool> {
    database.prepare("SELECT 1 FROM pragma_table_info('invoices') WHERE name = 'paid_by_sequence'")?.exists([])
}

pub(super) fn create_version_1(database: &Connection) -> Result<(), StorageError> {
    Ok(database.execute_batch(
        "CREATE TABLE consumer (
            role TEXT NOT NULL, address BLOB NOT NULL, lane INTEGER NOT NULL,
            next_sequence INTEGER NOT NULL, light_client BLOB NOT NULL
        ) STRICT;
        CREATE TABLE payments (
            sequence INTEGER PRIMARY KEY, height INTEGER NOT NULL, block_hash BLOB NOT NULL,
            receipt BLOB NOT NULL, parked_reason TEXT
        ) STRICT;",
    )?)
}

/// `file_id` reveals a copy. Until `is_confirmed` is set, only payments after `creation_time_ms` are processed. Every
/// payment of a block from `listed_since_ms` on has a record with its time.
pub(super) fn migrate_to_version_2(database: &Connection) -> Result<(), StorageError> {
    database.execute_batch(
        "ALTER TABLE consumer ADD COLUMN file_id TEXT;
        ALTER TABLE consumer ADD COLUMN is_confirmed INTEGER NOT NULL DEFAULT TRUE;
        ALTER TABLE consumer ADD COLUMN creation_time_ms INTEGER;
        ALTER TABLE consumer ADD COLUMN audit_block_time_ms INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN audit_local_time_ms INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN clock_offset_ms INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN next_outgoing_sequence INTEGER NOT NULL DEFAULT 1;
        ALTER TABLE consumer ADD COLUMN listed_since_ms INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE payments ADD COLUMN timestamp_ms INTEGER;
        ALTER TABLE payments ADD COLUMN accepted_reference BLOB;
        ALTER TABLE payments ADD COLUMN refund_id BLOB;
        ALTER TABLE payments ADD COLUMN refund_amount TEXT;
        CREATE INDEX unrefunded_payments ON payments (timestamp_ms) WHERE parked_reason IS NOT NULL AND refund_id IS NULL;
        CREATE TABLE gaps (
            first_sequence INTEGER PRIMARY KEY, last_sequence INTEGER NOT NULL,
            status TEXT NOT NULL CHECK (status IN ('missing', 'skipped', 'pruned'))
        ) STRICT;",
    )?;
    if has_earlier_invoices(database)? {
        database.execute_batch(
            "ALTER TABLE invoices ADD COLUMN status TEXT NOT NULL DEFAULT 'paid';
            ALTER TABLE invoices ADD COLUMN expiry_ms INTEGER;
            ALTER TABLE invoices ADD COLUMN first_sequence INTEGER NOT NULL DEFAULT 1;
            ALTER TABLE invoices ADD COLUMN opening_time_ms INTEGER NOT NULL DEFAULT 0;
            UPDATE invoices SET status = 'open', first_sequence = (SELECT next_sequence FROM consumer)
                WHERE paid_by_sequence IS NULL;
            CREATE INDEX open_invoices ON invoices (expiry_ms) WHERE status = 'open';",
        )?;
    }
    if database.prepare("SELECT 1 FROM payments")?.exists([])? {
        let header_time_ms = read_light_client(database)?.get_finalized().get_timestamp_ms();
        database.execute("UPDATE consumer SET listed_since_ms = ?", [header_time_ms + 1])?;
    }
    // Version 1 did not store its first sequence number.
    let query = "SELECT coalesce((SELECT min(sequence) FROM payments), (SELECT next_sequence FROM consumer), 1)";
    let first_sequence: u64 = database.query_row(query, [], |row| row.get(0))?;
    Ok(insert_range(database, &(1..=first_sequence.saturating_sub(1)), SKIPPED)?)
}

/// `pending_first_sequence` is the operator's first sequence number until a proof confirms it, and otherwise zero.
/// `undated_start_time_ms` is the local time of the first start of a new or copied database, until its first payment, which
/// must follow `creation_time_ms` too.
/// `confirmed_light_client` is the latest trusted state that all gateways have confirmed, or else the oldest usable one.
/// `gateway_urls` has a line for each gateway of the latest start, without credentials. The
/// modules `checksum`, `consumer_row`, `records` and `refunds` describe the tables.
pub(super) fn migrate_to_version_3(database: &Connection) -> Result<(), StorageError> {
    database.execute_batch(
        "ALTER TABLE consumer ADD COLUMN marker_directory BLOB;
        ALTER TABLE consumer ADD COLUMN gateway_urls TEXT NOT NULL DEFAULT '';
        ALTER TABLE consumer ADD COLUMN pending_first_sequence INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN requested_audit_time_ms INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN undated_start_time_ms INTEGER;
        ALTER TABLE consumer ADD COLUMN confirmed_light_client BLOB;
        CREATE TABLE replaced_operator_keys (address BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
        CREATE TABLE consumer_effects (revision INTEGER NOT NULL, checksum INTEGER) STRICT;
        INSERT INTO consumer_effects VALUES (0, NULL);
        CREATE TABLE unknown_acceptances (sequence INTEGER PRIMARY KEY) STRICT;
        CREATE TABLE refund_gaps (
            first_sequence INTEGER PRIMARY KEY, last_sequence INTEGER NOT NULL, last_height INTEGER NOT NULL
        ) STRICT;
        CREATE TABLE unmatched_refunds (outgoing_sequence INTEGER PRIMARY KEY, receipt BLOB NOT NULL) STRICT;",
    )?;
    if has_earlier_invoices(database)? {
        // An older backup has fewer ended invoices. Format 2 passed over the outgoing receipts that no gateway served.
        database.execute_batch(
            "UPDATE consumer_effects SET revision = (SELECT count(*) FROM invoices WHERE status != 'open');
            UPDATE consumer SET next_outgoing_sequence = 1, audit_block_time_ms = 0, audit_local_time_ms = 0 WHERE EXISTS (
                SELECT 1 FROM payments WHERE parked_reason IS NOT NULL AND refund_id IS NULL AND accepted_reference IS NULL
            );",
        )?;
    }
    Ok(())
}

/// The modules `refunds` and `webhook` describe their tables. `listed_skip_sequence` is the last skipped payment when a list of
/// invoices was last imported.
pub(super) fn migrate_to_version_4(database: &Connection) -> Result<(), StorageError> {
    database.execute_batch(
        "ALTER TABLE consumer ADD COLUMN listed_skip_sequence INTEGER NOT NULL DEFAULT 0;
        CREATE TABLE webhook (
            next_sequence INTEGER, numeric_id_end_sequence INTEGER NOT NULL, numeric_id_offset INTEGER NOT NULL,
            unknown_id_end_ms INTEGER NOT NULL, next_notice_sequence INTEGER NOT NULL
        ) STRICT;
        INSERT INTO webhook VALUES (NULL, 0, 0, 0, 1);
        CREATE TABLE refunds (
            payment_sequence INTEGER NOT NULL, id BLOB NOT NULL, outgoing_sequence INTEGER NOT NULL, amount TEXT NOT NULL,
            precedes_freeze INTEGER NOT NULL, PRIMARY KEY (payment_sequence, id)
        ) STRICT, WITHOUT ROWID;
        INSERT INTO refunds SELECT sequence, refund_id, 0, refund_amount, FALSE FROM payments WHERE refund_id NOT NULL;
        DROP INDEX unrefunded_payments;
        ALTER TABLE payments DROP COLUMN refund_amount;
        ALTER TABLE payments DROP COLUMN refund_id;
        ALTER TABLE payments ADD COLUMN is_fully_refunded INTEGER NOT NULL DEFAULT FALSE;
        CREATE INDEX refundable_payments ON payments (timestamp_ms) WHERE parked_reason IS NOT NULL AND NOT is_fully_refunded;",
    )?;
    let mut has_partial_refund = false;
    let mut statement = database
        .prepare("SELECT sequence, receipt, amount FROM refunds JOIN payments ON sequence = payment_sequence")?;
    let rows = statement.query_map([], |row| Ok((row.get(0)?, row.get(1)?, read_amount(row, 2)?)))?;
    for (sequence, bytes, refund_amount) in rows.collect::<Result<Vec<(u64, Vec<u8>, _)>, _>>()? {
        let receipt: Receipt = decode(&bytes)?;
        if receipt.get_payment().is_some_and(|(transfer, _)| refund_amount >= transfer.amount) {
            database.execute("UPDATE payments SET is_fully_refunded = TRUE WHERE sequence = ?", [sequence])?;
        } else {
            has_partial_refund = true;
        }
    }
    // Format 3 discarded every refund of a payment but the first. Payers send several only with idempotency keys.
    if has_partial_refund
        && let version = read_light_client(database)?.get_finalized().get_header().protocol_version
        && ProtocolRules::for_version(version).has_compound_transactions
    {
        restart_refund_search(database)?;
    }
    Ok(())
}

/// `published_position` has the position that the gateways were sent, or another copy's if it `is_superseded`. The modules
/// `recovery`, `notices` and `audit_record` describe the other tables.
pub(super) fn migrate_to_version_5(database: &Connection) -> Result<(), StorageError> {
    database.execute_batch(
        "CREATE TABLE published_position (
            secret BLOB NOT NULL, counter INTEGER NOT NULL, nonce INTEGER NOT NULL, next_sequence INTEGER NOT NULL,
            revision INTEGER NOT NULL, is_admitted INTEGER NOT NULL, is_known_copy INTEGER NOT NULL,
            is_superseded INTEGER NOT NULL, generation INTEGER NOT NULL, needs_claim INTEGER NOT NULL,
            is_checked INTEGER NOT NULL, converted_file_id TEXT, has_local_predecessor INTEGER NOT NULL
        ) STRICT;
        ALTER TABLE consumer ADD COLUMN needs_fork_check INTEGER NOT NULL DEFAULT FALSE;
        ALTER TABLE consumer ADD COLUMN max_uncertain_height INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN max_uncertain_sequence INTEGER NOT NULL DEFAULT 0;
        CREATE TABLE abandoned_payments (
            id BLOB NOT NULL, height INTEGER NOT NULL, block_hash BLOB NOT NULL, receipt BLOB NOT NULL, parked_reason TEXT,
            timestamp_ms INTEGER, accepted_reference BLOB
        ) STRICT;
        CREATE INDEX abandoned_payment_ids ON abandoned_payments (id);
        CREATE TABLE clock_error (error_ms INTEGER NOT NULL) STRICT;
        INSERT INTO clock_error VALUES (0);
        CREATE TABLE passed_blocks (
            first_sequence INTEGER PRIMARY KEY, height INTEGER NOT NULL, block_hash BLOB NOT NULL, timestamp_ms INTEGER
        ) STRICT;
        CREATE TABLE notice_gaps (first_sequence INTEGER PRIMARY KEY, last_sequence INTEGER NOT NULL) STRICT;
        CREATE TABLE hold_notices (
            sequence INTEGER PRIMARY KEY, receipt BLOB NOT NULL, height INTEGER NOT NULL, timestamp_ms INTEGER NOT NULL
        ) STRICT;",
    )?;
    Ok(())
}

/// `run_id` names the latest run, which has made `commit_count` commits. `ownership` is the text of an `Ownership`. The modules
/// `invoices` and `audit_record` describe their columns. [`drop_obsolete_columns`] completes this format.
pub(super) fn migrate_to_version_6(database: &Connection) -> Result<(), StorageError> {
    database.execute_batch(
        "ALTER TABLE consumer ADD COLUMN run_id BLOB;
        ALTER TABLE consumer ADD COLUMN commit_count INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE consumer ADD COLUMN ownership TEXT;
        ALTER TABLE consumer ADD COLUMN clock_origin_ms INTEGER;
        ALTER TABLE payments ADD COLUMN is_recorded INTEGER NOT NULL DEFAULT FALSE;
        ALTER TABLE abandoned_payments ADD COLUMN is_recorded INTEGER NOT NULL DEFAULT FALSE;",
    )?;
    if has_earlier_invoices(database)? {
        // An `invoice --wait` of an earlier release checks the format only when it opens the file, and takes any value in
        // `paid_by_sequence` for a release. Without that column, its next read fails.
        database.execute_batch(
            "ALTER TABLE invoices RENAME COLUMN paid_by_sequence TO payment_sequence;
            ALTER TABLE invoices ADD COLUMN nonce BLOB;
            ALTER TABLE invoices ADD COLUMN run_id BLOB;
            ALTER TABLE invoices ADD COLUMN opener_id BLOB;
            CREATE INDEX unsettled_invoices ON invoices (payment_sequence) WHERE status IN ('recorded', 'refunding');",
        )?;
    }
    Ok(())
}

/// Deletes what formats 2 to 5 stored to detect a restore. The conversion reads it first.
pub(super) fn drop_obsolete_columns(database: &Connection) -> Result<(), StorageError> {
    Ok(database.execute_batch(
        "DROP TABLE published_position;
        ALTER TABLE consumer_effects DROP COLUMN revision;
        ALTER TABLE consumer DROP COLUMN file_id;
        ALTER TABLE consumer DROP COLUMN is_confirmed;
        ALTER TABLE consumer DROP COLUMN creation_time_ms;
        ALTER TABLE consumer DROP COLUMN undated_start_time_ms;
        ALTER TABLE consumer DROP COLUMN marker_directory;",
    )?)
}

/// Stores whether a list of invoices has followed the latest skip, in a database that had the format `previous_version`.
pub(super) fn infer_listed_skip(database: &Connection, previous_version: usize) -> rusqlite::Result<()> {
    if !has_invoices(database)? {
        return Ok(());
    }
    let last_sequence = read_last_skipped_sequence(database)?;
    // Format 3 gave the rows of such a list the last skipped number. Earlier formats gave every row the next number at its import.
    let (min_sequence, max_sequence) = match read_ranges(database, SKIPPED)?.pop() {
        Some(range) if previous_version < 3 => (*range.start(), i64::MAX.cast_unsigned()),
        _ => (last_sequence, last_sequence),
    };
    let update = "UPDATE consumer SET listed_skip_sequence = ? \
                  WHERE EXISTS (SELECT 1 FROM invoices WHERE expiry_ms IS NULL AND first_sequence BETWEEN ? AND ?)";
    database.execute(update, [last_sequence, min_sequence, max_sequence]).map(drop)
}
