//! The table `published_position`, and what a gateway's reply means for a database (`tilbury_terminal::position`).
//!
//! | column | meaning |
//! |---|---|
//! | `secret`, `counter`, `nonce`, `next_sequence` | the latest position, which is stored before it is sent |
//! | `revision` | that of `consumer_effects` when the position was stored |
//! | `is_admitted` | whether the database has passed its first start in this format, so that other consumers of the lane no longer stop it |
//! | `is_known_copy` | whether local evidence has revealed a restore since that position |
//! | `is_checked` | whether a gateway has replied to the check of the latest consumer process |
//! | `generation`, `needs_claim` | see [`super::succession`] |
//! | `is_superseded` | whether the position is that of another copy, so that a start needs the operator's first sequence number |

use rusqlite::{Connection, params};
use tilbury_client::database::begin_write;
use tilbury_client::{PositionError, StorageError};
use tilbury_terminal::position::{Position, PositionReply, SignedPosition};

use super::identity::{mark_as_copy, record_lost_effects};
use crate::LaneId;
use crate::consumer::ranges::{self, MISSING};
use crate::guard::Guard;

pub(crate) fn read_position(database: &Connection, lane_id: LaneId) -> rusqlite::Result<SignedPosition> {
    let query = "SELECT secret, counter, nonce, next_sequence FROM published_position";
    let (secret, counter, nonce, next_sequence) =
        database.prepare_cached(query)?.query_row([], |row| row.try_into())?;
    let LaneId { chain_id, address, lane } = lane_id;
    Ok(Position { address, lane, counter, nonce, next_sequence }.sign(&chain_id, secret))
}

/// Stores a new position, which covers the processed payments and those below `next_sequence`.
pub(crate) fn advance_position(database: &Connection, next_sequence: u64) -> rusqlite::Result<()> {
    let update = "UPDATE published_position SET counter = counter + 1, nonce = ?, next_sequence = ?, is_known_copy = FALSE, \
                  is_admitted = TRUE, revision = (SELECT revision FROM consumer_effects)";
    let values = [rand::random::<u64>() >> 1, next_sequence.max(ranges::read_next_sequence(database)?)];
    database.prepare_cached(update)?.execute(values).map(drop)
}

/// As [`advance_position`], beside a consumer. It keeps the payments that the consumer is about to commit, and leaves `revision`,
/// so that the consumer publishes the caller's change too, until every gateway has it.
pub(super) fn advance_shared_position(database: &Connection) -> rusqlite::Result<()> {
    let update = "UPDATE published_position SET counter = counter + 1, nonce = ?, is_known_copy = FALSE, is_admitted = TRUE, \
                  next_sequence = max(next_sequence, (SELECT next_sequence FROM consumer))";
    database.execute(update, [rand::random::<u64>() >> 1]).map(drop)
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

/// Returns whether an invoice was accepted, cancelled or has expired since the latest position.
pub(super) fn has_unpublished_effects(database: &Connection) -> rusqlite::Result<bool> {
    let query = "SELECT 1 FROM published_position AS published, consumer_effects AS effects \
                 WHERE published.revision != effects.revision";
    database.prepare_cached(query)?.exists([])
}

/// Stores that the gateways have replied to a start, so that any later position of another copy is news.
pub(super) fn record_check(database: &Connection) -> rusqlite::Result<()> {
    let update = "UPDATE published_position SET is_admitted = TRUE, is_known_copy = FALSE WHERE NOT is_admitted OR is_known_copy";
    database.execute(update, []).map(drop)
}

/// Applies the operator's `first_sequence`, and fails if another copy of `database` can have processed that payment.
pub(crate) fn check_first_sequence(database: &Connection, first_sequence: Option<u64>) -> Result<(), StorageError> {
    let query =
        "SELECT is_superseded, max(next_sequence, (SELECT next_sequence FROM consumer)) FROM published_position";
    let (is_superseded, next_sequence): (bool, u64) = database.query_row(query, [], |row| row.try_into())?;
    if is_superseded && first_sequence < Some(next_sequence) {
        return Err(PositionError::Superseded { next_sequence }.into());
    }
    if first_sequence.is_some() {
        database.execute("UPDATE published_position SET is_admitted = TRUE, is_superseded = FALSE", [])?;
    }
    Ok(())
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
    if reply.has_other_consumer && !is_admitted(database)? {
        // A converted database can be a snapshot from before its upgrade, which has no secret yet.
        if database.prepare("SELECT 1 FROM consumer WHERE is_confirmed")?.exists([])? {
            let transaction = begin_write(database)?;
            mark_as_copy(database).and_then(|()| record_lost_effects(database))?;
            transaction.commit()?;
        }
        return Err(PositionError::OtherConsumer(lane_id.lane).into());
    }
    // An acceptance in another process can have advanced it.
    let own = read_position(database, lane_id)?;
    if !own.is_superseded_by(&reply.latest, &lane_id.chain_id) || !Guard::PublishedPosition.is_enabled() {
        return Ok(false);
    }
    let (transaction, other) = (begin_write(database)?, reply.latest.position);
    let is_known_copy = is_set("is_known_copy")?;
    // The start of a known copy has already decided about its gaps.
    let is_superseded =
        other.next_sequence > start_sequence || !(is_known_copy || ranges::read_ranges(database, MISSING)?.is_empty());
    if is_superseded {
        mark_as_copy(database)?;
    }
    if !is_known_copy {
        tracing::warn!(
            "another copy of this database has run, and may have ended the invoices that are open in this one"
        );
        record_lost_effects(database)?;
    }
    let next_sequence = other.next_sequence.max(ranges::read_next_sequence(database)?);
    let update = "UPDATE published_position SET counter = ?, nonce = ?, next_sequence = ?, is_superseded = ?";
    database.execute(update, params![other.counter, other.nonce, other.next_sequence, is_superseded])?;
    transaction.commit()?;
    if is_superseded { Err(PositionError::Superseded { next_sequence }.into()) } else { Ok(true) }
}
