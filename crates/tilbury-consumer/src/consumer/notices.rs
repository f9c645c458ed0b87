//! Copies the placement, release and expiry of each hold on a consumer's lane from the account's notice stream to the table
//! `hold_notices`, which is the queue of [`crate::HoldWebhook`]. A capture is a payment, so it is not copied. Notices that no
//! gateway retains go to `notice_gaps`, and are queued once one serves them.

use rusqlite::{Connection, params};
use tilbury_api::ReceiptStream;
use tilbury_client::{EventKind, GatewayPool, Subscription, SubscriptionConfig};
use tilbury_light::VerifiedReceipts;
use tilbury_terminal::gaps::subtract_range;
use tilbury_types::{HoldNotice, HoldStep, derive_notice_address, encode};

use crate::database::ConsumerDatabase;
use crate::error::StorageError;
use crate::sqlite::begin_write;
use crate::tables::ranges::Range;

/// Subscribes to the notices that `database` lacks, with the trusted state of the lane's `subscription`. Returns `None` for an
/// account that can have no notices.
pub(super) fn subscribe_to_notices(
    database: &ConsumerDatabase,
    subscription: &Subscription,
    pool: GatewayPool,
    config: SubscriptionConfig,
) -> Result<Option<Box<Subscription>>, StorageError> {
    let Some(stream) = find_stream(database) else { return Ok(None) };
    let sequence = database.connection.query_row("SELECT next_notice_sequence FROM webhook", [], |row| row.get(0))?;
    // The notices of a gap arrive out of order, so every gateway must have deleted them.
    let config = SubscriptionConfig { refills_gaps: false, ..config };
    let light_client = subscription.get_light_client().clone();
    let mut notices = Subscription::new(pool, light_client, stream, sequence, config);
    notices.set_confirmed_client(subscription.get_confirmed_client().clone());
    Ok(Some(notices.into()))
}

/// Queues the notices of the lane in `verified`, and returns the sequence numbers of all.
fn insert_notices(database: &ConsumerDatabase, verified: &VerifiedReceipts) -> rusqlite::Result<Range> {
    let (receipts, block) = (verified.get_receipts(), verified.get_block());
    let is_reported = |notice: HoldNotice| notice.transfer.lane == database.lane && notice.step != HoldStep::Captured;
    for receipt in receipts.iter().filter(|receipt| HoldNotice::from_receipt(receipt).is_some_and(is_reported)) {
        let values =
            params![receipt.outgoing_sequence, encode(receipt), block.get_height().0, block.get_timestamp_ms()];
        database.connection.prepare_cached("REPLACE INTO hold_notices VALUES (?, ?, ?, ?)")?.execute(values)?;
    }
    Ok(receipts[0].outgoing_sequence..=receipts[receipts.len() - 1].outgoing_sequence)
}

/// Stores the event `kind` of the notice stream.
pub(super) fn commit_notices(database: &ConsumerDatabase, kind: &EventKind) -> Result<(), StorageError> {
    let transaction;
    let range = match kind {
        EventKind::Receipts(verified) => {
            transaction = begin_write(&database.connection)?;
            insert_notices(database, verified)?
        }
        EventKind::Gap(range) => {
            let (first, last) = (range.start(), range.end());
            tracing::warn!(
                "the webhook skips the hold notices {first} to {last}, which no gateway retains, until one serves them"
            );
            transaction = begin_write(&database.connection)?;
            transaction.execute("INSERT INTO notice_gaps VALUES (?, ?)", [first, last])?;
            range.clone()
        }
        _ => return Ok(()),
    };
    transaction.prepare_cached("UPDATE webhook SET next_notice_sequence = ? + 1")?.execute([range.end()])?;
    Ok(transaction.commit()?)
}

/// Returns the stream of the notices of `database`, unless its account can have none.
pub(super) fn find_stream(database: &ConsumerDatabase) -> Option<ReceiptStream> {
    derive_notice_address(&database.address).map(|address| ReceiptStream::Outgoing { address })
}

/// Returns the notices that the stream has passed over, in ascending order.
pub(super) fn read_gaps(database: &Connection) -> rusqlite::Result<Vec<Range>> {
    let mut statement = database.prepare_cached("SELECT * FROM notice_gaps ORDER BY first_sequence")?;
    statement.query_map([], |row| Ok(row.get(0)?..=row.get(1)?))?.collect()
}

/// Stores `page`, which fills part of a gap.
pub(super) fn commit_filled_page(database: &ConsumerDatabase, page: &[VerifiedReceipts]) -> Result<(), StorageError> {
    let transaction = begin_write(&database.connection)?;
    for verified in page {
        let filled = insert_notices(database, verified)?.into_inner();
        let delete = "DELETE FROM notice_gaps WHERE first_sequence <= ? AND last_sequence >= ? RETURNING *";
        let gap = transaction.query_row(delete, filled, |row| row.try_into())?;
        for rest in subtract_range(gap, filled) {
            transaction.execute("INSERT INTO notice_gaps VALUES (?, ?)", rest)?;
        }
    }
    Ok(transaction.commit()?)
}
