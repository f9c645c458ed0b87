//! Delivers the placement, release and expiry of each hold for a terminal's lane: in order, and at least once.
//!
//! The account's notice stream is the queue, and the table `webhook` has the position in it. A notice pays nobody, so the
//! database does not store it. A capture is a payment, which [`super::Webhook`] delivers.

use std::path::Path;
use std::time::Duration;

use tilbury_api::ReceiptStream;
use tilbury_client::database::Database;
use tilbury_client::{ClientError, EventKind, GatewayPool, StorageError, Subscription, SubscriptionConfig};
use tilbury_light::VerifiedReceipts;
use tilbury_types::{Height, HoldNotice, HoldStep, Lane, derive_notice_address};
use tokio::sync::watch;

use super::{Endpoint, Webhook};
use crate::consumer::{open_any_database, read_lane_id, read_light_client};

/// The webhook of the holds of one lane.
pub struct HoldWebhook {
    endpoint: Endpoint,
    database: Database,
}

impl Webhook {
    /// Returns the webhook that reports holds to the same endpoint. `database_path` is that of [`Self::open`].
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is not writable.
    pub fn open_hold_webhook(&self, database_path: &Path) -> Result<HoldWebhook, StorageError> {
        Ok(HoldWebhook { endpoint: self.endpoint.clone(), database: open_any_database(database_path)? })
    }
}

impl HoldWebhook {
    /// Delivers notices with the bodies from `prepare_body`. The consumer announces its commits through `commits`. Once it has
    /// closed that channel, the call ends after the notices of all blocks below the consumer's finalized one.
    ///
    /// # Errors
    /// Returns [`ClientError`] if the database fails, or the copy of the trusted state expires or freezes.
    pub async fn deliver_notices<T>(
        mut self,
        (pool, config): (GatewayPool, SubscriptionConfig),
        mut commits: watch::Receiver<T>,
        prepare_body: impl AsyncFn(&HoldNotice, &VerifiedReceipts) -> String,
        report_warning: impl Fn(String),
    ) -> Result<(), ClientError> {
        // The consumer catches up first, so that the validator sets are downloaded once.
        if commits.changed().await.is_err() {
            return Ok(());
        }
        let lane_id = read_lane_id(&self.database)?;
        let Some(address) = derive_notice_address(&lane_id.address) else { return Ok(()) };
        let sequence = self.database.query_row("SELECT next_notice_sequence FROM webhook", [], |row| row.get(0));
        let mut subscription = Subscription::new(
            pool,
            read_light_client(&self.database)?,
            ReceiptStream::Outgoing { address },
            sequence.map_err(StorageError::from)?,
            SubscriptionConfig { skips_gaps: true, ..config },
        );
        let mut end_height = None::<Height>;
        loop {
            subscription.set_expecting(end_height.is_some());
            let kind = tokio::select! {
                event = subscription.receive_event() => event?.kind,
                _ = commits.wait_for(|_| false), if end_height.is_none() => {
                    end_height = Some(read_light_client(&self.database)?.get_finalized_height());
                    subscription.request_audit(Duration::ZERO);
                    continue;
                }
            };
            if let Some((account, end_height)) = kind.get_audit().zip(end_height) {
                if account.get_block().get_height() >= end_height {
                    return Ok(());
                }
                let slot_duration_ms = subscription.get_light_client().get_parameters().slot_duration_ms;
                subscription.request_audit(Duration::from_millis(slot_duration_ms));
            }
            let last_sequence = match kind {
                EventKind::Receipts(block) => {
                    self.deliver_block(&block, lane_id.lane, &prepare_body, &report_warning).await?
                }
                EventKind::Gap(range) => {
                    let (first, last) = range.into_inner();
                    report_warning(format!(
                        "the webhook skips the hold notices {first} to {last}, which no gateway retains"
                    ));
                    last
                }
                _ => continue,
            };
            let update = "UPDATE webhook SET next_notice_sequence = ?";
            self.database.execute(update, [last_sequence + 1]).map_err(StorageError::from)?;
        }
    }

    /// Delivers the notices of `lane` in `block`, and returns the sequence number of the block's last receipt.
    async fn deliver_block(
        &mut self,
        block: &VerifiedReceipts,
        lane: Lane,
        prepare_body: &impl AsyncFn(&HoldNotice, &VerifiedReceipts) -> String,
        report_warning: &impl Fn(String),
    ) -> Result<u64, StorageError> {
        let receipts = block.get_receipts();
        let notices = receipts.iter().filter_map(HoldNotice::from_receipt);
        for notice in notices.filter(|notice| notice.transfer.lane == lane && notice.step != HoldStep::Captured) {
            let handle_failure = |cause| {
                report_warning(format!(
                    "the webhook has not accepted hold {}, which is sent again: {cause}",
                    notice.hold_id
                ));
                Ok(())
            };
            let body = prepare_body(&notice, block).await;
            self.endpoint.deliver_body(&notice.to_id().to_string(), &body, handle_failure).await?;
        }
        Ok(receipts[receipts.len() - 1].outgoing_sequence)
    }
}
