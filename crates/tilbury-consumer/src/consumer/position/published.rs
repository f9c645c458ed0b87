//! The table `published_position`, and what a gateway's reply means for a database (`tilbury_terminal::position`).
//!
//! | column | meaning |
//! |---|---|
//! | `secret`, `counter`, `nonce`, `next_sequence` | the latest position, which is stored before it is sent |
//! | `revision` | that of `consumer_effects` when the position was stored |
//! | `is_admitted` | whether the database has passed its first start in this format, so that other consumers of the lane no longer stop it |
//! | `is_known_copy` | whether local evidence has revealed a restore since that position |
//! | `is_checked` | whether a gateway has replied to the check of the latest consumer process |
//! | `generation`, `needs_claim`, `has_local_predecessor` | see [`super::succession`] |
//! | `is_superseded` | whether the position is that of another copy, so that a start needs the operator's first sequence number |
//! | `converted_file_id` | the identity of the file that an earlier release has left; see [`read_conversion_position`] |
//!
//! The low 16 bits of `nonce` count the payments before `next_sequence` that were announced, and not yet committed.

use rusqlite::{Connection, OptionalExtension, params};
use sha2::{Digest, Sha256};
use tilbury_client::database::begin_write;
use tilbury_client::{PositionError, StorageError};
use tilbury_terminal::position::{Position, PositionReply, SignedPosition};

use super::identity::{mark_as_copy, record_lost_effects};
use crate::LaneId;
use crate::consumer::ranges::{self, MISSING};
use crate::guard::Guard;

/// It exceeds the number of payments in one commit.
const MAX_ANNOUNCED_COUNT: u64 = 0xffff;

/// Returns the position that records the conversion of an earlier release's database, if `database` is one.
///
/// A snapshot from before the upgrade gets another `secret` at its second conversion. This position is signed with the file's
/// identity instead, which no stranger knows, and its nonce depends on `secret`. So the gateways keep that of the first conversion.
pub(super) fn read_conversion_position(
    database: &Connection,
    lane_id: LaneId,
) -> rusqlite::Result<Option<SignedPosition>> {
    let query = "SELECT converted_file_id, secret FROM published_position WHERE converted_file_id NOT NULL";
    let row: Option<(String, [u8; 32])> = database.query_row(query, [], |row| row.try_into()).optional()?;
    Ok(row.map(|(file_id, secret)| {
        let nonce = u64::from_le_bytes(*Sha256::digest(secret).first_chunk().expect("a hash has 32 bytes"));
        let position = Position { address: lane_id.address, lane: lane_id.lane, counter: 0, nonce, next_sequence: 1 };
        position.sign(&lane_id.chain_id, Sha256::digest(file_id).into())
    }))
}

/// Returns whether `database` has run under an earlier release, shows no sign of being a copy, and is not admitted yet.
pub(super) fn is_conversion_unchecked(database: &Connection) -> rusqlite::Result<bool> {
    let query = "SELECT 1 FROM published_position, consumer WHERE converted_file_id NOT NULL AND is_confirmed AND NOT is_admitted";
    database.prepare_cached(query)?.exists([])
}

pub(crate) fn read_position(database: &Connection, lane_id: LaneId) -> rusqlite::Result<SignedPosition> {
    if is_conversion_unchecked(database)?
        && let Some(position) = read_conversion_position(database, lane_id)?
    {
        return Ok(position);
    }
    let query = "SELECT secret, counter, nonce, next_sequence FROM published_position";
    let (secret, counter, nonce, next_sequence) =
        database.prepare_cached(query)?.query_row([], |row| row.try_into())?;
    let LaneId { chain_id, address, lane } = lane_id;
    Ok(Position { address, lane, counter, nonce, next_sequence }.sign(&chain_id, secret))
}

/// Returns the nonce of a position of `database` that has `next_sequence`.
fn generate_nonce(database: &Connection, next_sequence: u64) -> rusqlite::Result<u64> {
    let announced_count = next_sequence.saturating_sub(ranges::read_first_unprocessed_sequence(database)?);
    Ok((rand::random::<u64>() >> 1 & !MAX_ANNOUNCED_COUNT) | announced_count.min(MAX_ANNOUNCED_COUNT))
}

/// Returns the first payment that the signer of the position with `nonce` and `next_sequence` may not have processed.
fn compute_announced_sequence(nonce: u64, next_sequence: u64) -> u64 {
    next_sequence.saturating_sub(nonce & MAX_ANNOUNCED_COUNT)
}

/// Stores a new position, which covers the processed payments and those below `next_sequence`.
pub(crate) fn advance_position(database: &Connection, next_sequence: u64) -> rusqlite::Result<()> {
    let update = "UPDATE published_position SET counter = counter + 1, nonce = ?, next_sequence = ?, is_known_copy = FALSE, \
                  is_admitted = TRUE, revision = (SELECT revision FROM consumer_effects)";
    let next_sequence = next_sequence.max(ranges::read_next_sequence(database)?);
    database.prepare_cached(update)?.execute([generate_nonce(database, next_sequence)?, next_sequence]).map(drop)
}

/// As [`advance_position`], beside a consumer. It keeps the payments that the consumer is about to commit, and leaves `revision`,
/// so that the consumer publishes the caller's change too, until every gateway has it.
pub(super) fn advance_shared_position(database: &Connection) -> rusqlite::Result<()> {
    let update = "UPDATE published_position SET counter = counter + 1, nonce = ?, is_known_copy = FALSE, is_admitted = TRUE, \
                  next_sequence = max(next_sequence, (SELECT next_sequence FROM consumer))";
    let next_sequence = database.query_row("SELECT next_sequence FROM published_position", [], |row| row.get(0))?;
    database.execute(update, [generate_nonce(database, next_sequence)?]).map(drop)
}

pub(super) fn is_checked(database: &Connection) -> rusqlite::Result<bool> {
    database.prepare_cached("SELECT 1 FROM published_position WHERE is_checked")?.exists([])
}

pub(crate) fn set_checked(database: &Connection, is_checked: bool) -> rusqlite::Result<()> {
    database.execute("UPDATE published_position SET is_checked = ?", [is_checked]).map(drop)
}

pub(super) fn is_admitted(database: &Connection) -> rusqlite::Result<bool> {
    database.prepare_cached("SELECT 1 FROM published_position WHERE is_admitted")?.exists([])
}

/// Returns whether an invoice was accepted, cancelled or has expired since the latest position, or its announced payments were
/// committed. A snapshot from before that commit has the same position.
pub(super) fn has_unpublished_effects(database: &Connection) -> rusqlite::Result<bool> {
    let query = "SELECT 1 FROM published_position AS published, consumer_effects AS effects, consumer \
                 WHERE published.revision != effects.revision \
                 OR (published.nonce & ? > 0 AND published.next_sequence <= consumer.next_sequence)";
    database.prepare_cached(query)?.exists([MAX_ANNOUNCED_COUNT])
}

/// Stores that the gateways have replied to a start, so that any later position of another copy is news.
pub(super) fn record_check(database: &Connection) -> rusqlite::Result<()> {
    let update = "UPDATE published_position SET is_admitted = TRUE, is_known_copy = FALSE WHERE NOT is_admitted OR is_known_copy";
    database.execute(update, []).map(drop)
}

/// Returns the fields of [`PositionError::Superseded`] for `database`, whose stored position is that of another copy.
fn read_superseding_sequences(database: &Connection) -> rusqlite::Result<(u64, u64)> {
    let query = "SELECT nonce, next_sequence FROM published_position";
    let (nonce, next_sequence) = database.query_row(query, [], |row| row.try_into())?;
    let own_sequence = ranges::read_next_sequence(database)?;
    Ok((compute_announced_sequence(nonce, next_sequence).max(own_sequence), next_sequence.max(own_sequence)))
}

/// Applies the operator's `first_sequence`, and fails if another copy of `database` has processed that payment. If that copy has
/// only announced it, the announced payments will be parked, so a repeated flag repeats no effect.
pub(crate) fn check_first_sequence(database: &Connection, first_sequence: Option<u64>) -> Result<(), StorageError> {
    if database.prepare_cached("SELECT 1 FROM published_position WHERE is_superseded")?.exists([])? {
        let (announced_sequence, next_sequence) = read_superseding_sequences(database)?;
        if first_sequence < Some(announced_sequence) {
            return Err(PositionError::Superseded { announced_sequence, next_sequence }.into());
        }
        if first_sequence < Some(next_sequence) {
            let update = "UPDATE consumer SET max_uncertain_sequence = max(max_uncertain_sequence, ?)";
            database.execute(update, [next_sequence - 1])?;
            record_lost_effects(database)?;
        }
    }
    if first_sequence.is_some() {
        database.execute("UPDATE published_position SET is_admitted = TRUE", [])?;
    }
    Ok(())
}

/// Stores that `database` has passed the payments of the other copy. Call it in the transaction that commits the operator's
/// first sequence number: the adopted position is the only record of the rollback, so an earlier call would forget it in a crash.
pub(crate) fn clear_superseded(database: &Connection) -> rusqlite::Result<()> {
    database.execute("UPDATE published_position SET is_superseded = FALSE", []).map(drop)
}

/// Applies `reply` to `database`, whose process has started at the payment `start_sequence`.
/// Returns whether that has changed the position.
pub(crate) fn apply_reply(
    database: &Connection,
    lane_id: LaneId,
    start_sequence: u64,
    reply: &PositionReply,
) -> Result<bool, StorageError> {
    let is_set = |column| database.prepare(&format!("SELECT 1 FROM published_position WHERE {column}"))?.exists([]);
    // An acceptance in another process can have advanced it.
    let own = read_position(database, lane_id)?;
    let has_other_consumer = match is_conversion_unchecked(database)? {
        true => reply.has_other_consumer || own.is_superseded_by(&reply.latest, &lane_id.chain_id),
        false => reply.has_other_consumer && !is_admitted(database)?,
    };
    if has_other_consumer {
        if database.prepare("SELECT 1 FROM consumer WHERE is_confirmed")?.exists([])? {
            let transaction = begin_write(database)?;
            mark_as_copy(database).and_then(|()| record_lost_effects(database))?;
            transaction.commit()?;
        }
        return Err(PositionError::OtherConsumer(lane_id.lane).into());
    }
    if !own.is_superseded_by(&reply.latest, &lane_id.chain_id) || !Guard::PublishedPosition.is_enabled() {
        return Ok(false);
    }
    let (transaction, other) = (begin_write(database)?, reply.latest.position);
    let is_known_copy = is_set("is_known_copy")?;
    // The payments up to this one are parked, so another copy can have processed them.
    let uncertain_sequence: u64 =
        database.query_row("SELECT max_uncertain_sequence FROM consumer", [], |row| row.get(0))?;
    // The start of a known copy has already decided about its gaps.
    let is_superseded = other.next_sequence > start_sequence.max(uncertain_sequence + 1)
        || !(is_known_copy || ranges::read_ranges(database, MISSING)?.is_empty());
    if is_superseded {
        mark_as_copy(database)?;
    }
    if !is_known_copy {
        tracing::warn!(
            "another copy of this database has run, and may have ended the invoices that are open in this one"
        );
        record_lost_effects(database)?;
    }
    let update = "UPDATE published_position SET counter = ?, nonce = ?, next_sequence = ?, \
                  is_superseded = is_superseded OR ?";
    database.execute(update, params![other.counter, other.nonce, other.next_sequence, is_superseded])?;
    let (announced_sequence, next_sequence) = read_superseding_sequences(database)?;
    transaction.commit()?;
    if is_superseded { Err(PositionError::Superseded { announced_sequence, next_sequence }.into()) } else { Ok(true) }
}
