//! Keeps the client's view of the chain current: the account's receipts, the assets and the trusted state.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tilbury_api::ReceiptStream;
use tilbury_client::{ClientError, EventKind, QueryClient, Subscription, SubscriptionConfig};
use tilbury_light::LightClient;

use super::OrderClient;
use crate::funds::Fees;
use crate::settlement::iterate_receipts;

/// Time in which a gateway that withholds a receipt is noticed.
const AUDIT_INTERVAL: Duration = Duration::from_secs(1);
/// Time in which a change of the assets or their fees is noticed.
const GOVERNANCE_INTERVAL: Duration = Duration::from_secs(5);

impl OrderClient {
    /// Passes the account's outgoing receipts from `next_sequence` on to the tracker.
    pub(super) async fn follow_receipts(&self, next_sequence: u64) -> ClientError {
        let (stream, audit_interval) = (ReceiptStream::Outgoing { address: self.0.account }, Some(AUDIT_INTERVAL));
        let config = SubscriptionConfig {
            audit_interval,
            has_standing_connection: true,
            skips_gaps: true,
            // An order whose receipt is in a gap finds it by its key.
            refills_gaps: true,
            ..self.0.config.subscription
        };
        let mut subscription =
            Subscription::new(self.0.pool.clone(), self.get_light_client(), stream, next_sequence, config);
        let mut failed_indices = HashSet::new();
        loop {
            let event = subscription.receive_event().await;
            let event = match self.merge_light_client(subscription.get_light_client()).and(event) {
                Ok(event) => event,
                Err(error) => return error,
            };
            match event.kind {
                EventKind::Receipts(verified) => {
                    iterate_receipts(&verified).for_each(|receipt| self.0.tracker.record_receipt(receipt));
                }
                EventKind::Audited(account) | EventKind::Stalled(_, Some(account)) => {
                    let audit = crate::settlement::to_audit(&account);
                    self.0.view.send_modify(|view| {
                        view.audit_time_ms = view.audit_time_ms.max(audit.timestamp_ms);
                        view.protocol_version = view.protocol_version.max(audit.protocol_version);
                    });
                    failed_indices.remove(&event.gateway_index);
                }
                EventKind::Disconnected(error) if failed_indices.insert(event.gateway_index) => {
                    tracing::warn!(gateway = %self.0.pool.get_gateway(event.gateway_index), %error, "subscription failed");
                }
                _ => {}
            }
        }
    }

    pub(super) async fn follow_governance(&self) -> ClientError {
        loop {
            tokio::time::sleep(GOVERNANCE_INTERVAL).await;
            if let Err(error @ ClientError::Unusable(_)) = self.refresh_governance(false).await {
                return error;
            }
        }
    }

    /// Updates [`Self::get_governance`]. `is_settled` is as in [`QueryClient::fetch_governance`].
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn refresh_governance(&self, is_settled: bool) -> Result<(), ClientError> {
        let query = |mut client: QueryClient| async move { (client.fetch_governance(is_settled).await, client) };
        let state = Arc::new(self.run_order_query(query).await?.0.get_state().clone());
        // A gateway that is a block behind must not remove an asset.
        self.0.view.send_modify(|view| {
            if state.assets.len() >= view.governance.assets.len() {
                (view.fees, view.governance) = (Fees::from_state(&state, &self.0.config).into(), state);
            }
        });
        Ok(())
    }

    /// Continues from `copy`, another version of the trusted state, if that is ahead.
    ///
    /// # Errors
    /// Returns [`ClientError::Unusable`] if the two conflict. The trusted state is then frozen.
    pub fn merge_light_client(&self, copy: &LightClient) -> Result<(), ClientError> {
        let mut result = Ok(());
        self.0.view.send_if_modified(|view| {
            let own = &mut view.light_client;
            result = own.cross_check(copy).map_err(ClientError::Unusable);
            if result.is_ok() && copy.get_finalized_height() > own.get_finalized_height() {
                *own = copy.clone().with_settings(*own.get_settings());
            }
            false
        });
        result
    }
}
