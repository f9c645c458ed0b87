//! Copies the placement, release and expiry of each hold on a consumer's lane from the account's notice stream to the table
//! `hold_notices`, which is the queue of [`crate::HoldWebhook`]. A capture is a payment, so it is not copied.

use rusqlite::{Connection, params};
use tilbury_api::ReceiptStream;
use tilbury_client::database::begin_write;
use tilbury_client::{EventKind, GatewayPool, StorageError, Subscription, SubscriptionConfig};
use tilbury_types::{HoldNotice, HoldStep, derive_notice_address, encode};

use super::ConsumerDatabase;

/// Subscribes to the notices that `database` lacks, with the trusted state of the lane's `subscription`. Returns `None` for an
/// account that can have no notices.
pub(super) fn subscribe_to_notices(
    database: &ConsumerDatabase,
    subscription: &Subscription,
    pool: GatewayPool,
    config: SubscriptionConfig,
) -> Result<Option<Box<Subscription>>, StorageError> {
    let Some(address) = derive_notice_address(&database.address) else { return Ok(None) };
    let sequence = database.connection.query_row("SELECT next_notice_sequence FROM webhook", [], |row| row.get(0))?;
    // A gap of notices is never requested again, so every gateway must have deleted them.
    let config = SubscriptionConfig { refills_gaps: false, ..config };
    let light_client = subscription.get_light_client().clone();
    let mut notices = Subscription::new(pool, light_client, ReceiptStream::Outgoing { address }, sequence, config);
    notices.set_confirmed_client(subscription.get_confirmed_client().clone());
    Ok(Some(notices.into()))
}

fn write_position(database: &Connection, last_sequence: u64) -> rusqlite::Result<()> {
    database.prepare_cached("UPDATE webhook SET next_notice_sequence = ? + 1")?.execute([last_sequence]).map(drop)
}

/// Stores the event `kind` of the notice stream.
pub(super) fn commit_notices(database: &ConsumerDatabase, kind: &EventKind) -> Result<(), StorageError> {
    match kind {
        EventKind::Receipts(verified) => {
            let (transaction, block) = (begin_write(&database.connection)?, verified.get_block());
            let is_reported =
                |notice: HoldNotice| notice.transfer.lane == database.lane && notice.step != HoldStep::Captured;
            for receipt in verified.get_receipts() {
                if HoldNotice::from_receipt(receipt).is_some_and(is_reported) {
                    let values = params![
                        receipt.outgoing_sequence,
                        encode(receipt),
                        block.get_height().0,
                        block.get_timestamp_ms()
                    ];
                    transaction.prepare_cached("REPLACE INTO hold_notices VALUES (?, ?, ?, ?)")?.execute(values)?;
                }
                write_position(&transaction, receipt.outgoing_sequence)?;
            }
            transaction.commit()?;
        }
        EventKind::Gap(range) => {
            let (first, last) = (range.start(), range.end());
            tracing::warn!("the webhook skips the hold notices {first} to {last}, which no gateway retains");
            write_position(&database.connection, *last)?;
        }
        _ => {}
    }
    Ok(())
}
