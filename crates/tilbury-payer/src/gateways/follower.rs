//! Keeps the payer's view of the chain current: the account's receipts, the assets and the trusted state.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tilbury_api::{FinalityMode, ReceiptStream};
use tilbury_client::{ClientError, EventKind, QueryClient, Subscription, SubscriptionConfig};
use tilbury_light::{LightClient, VerifiedAccount};
use tilbury_orders::{Audit, FinalReceipt};
use tilbury_types::ProtocolRules;

use super::Payer;
use crate::config::PayerConfig;
use crate::funds::Fees;

/// Time in which a gateway that withholds a receipt is noticed.
const AUDIT_INTERVAL: Duration = Duration::from_secs(1);
/// Time in which a change of the assets or their fees is noticed.
const GOVERNANCE_INTERVAL: Duration = Duration::from_secs(5);

impl Payer {
    /// Passes the account's outgoing receipts from `next_sequence` on to the tracker.
    pub(super) async fn follow_receipts(&self, next_sequence: u64) -> ClientError {
        let stream = ReceiptStream::Outgoing { address: self.get_account() };
        let PayerConfig { continues_from_commit, subscription, .. } = self.0.config;
        let config = SubscriptionConfig {
            finality: if continues_from_commit { FinalityMode::Commit } else { subscription.finality },
            audit_interval: Some(AUDIT_INTERVAL),
            has_standing_connection: true,
            skips_gaps: true,
            // An order whose receipt is in a gap finds it by its key.
            refills_gaps: true,
            ..subscription
        };
        let mut subscription =
            Subscription::new(self.0.pool.clone(), self.get_light_client(), stream, next_sequence, config);
        let mut failed_indices = HashSet::new();
        loop {
            let event = subscription.receive_event().await;
            // The trusted state must not advance by a rule that its owner has not chosen.
            let result = match continues_from_commit {
                true => self
                    .0
                    .view
                    .write()
                    .light_client
                    .cross_check(subscription.get_light_client())
                    .map_err(ClientError::Unusable),
                false => self.merge_light_client(subscription.get_light_client()),
            };
            let event = match result.and(event) {
                Ok(event) => event,
                Err(error) => return error,
            };
            match event.kind {
                EventKind::Receipts(verified) => {
                    self.0.tracker.record_receipts(FinalReceipt::iterate_verified(&verified))
                }
                EventKind::Audited(account) | EventKind::Stalled(_, Some(account)) => {
                    self.record_audit(&account);
                    failed_indices.remove(&event.gateway_index);
                }
                EventKind::Disconnected(error) if failed_indices.insert(event.gateway_index) => {
                    self.report_warning(format!("{}: {error}", self.0.pool.get_gateway(event.gateway_index)));
                }
                _ => {}
            }
        }
    }

    /// Makes `account` the latest audit unless the payer has a later one, and returns the latest.
    pub(super) fn record_audit(&self, account: &VerifiedAccount) -> Arc<Audit> {
        let mut view = self.0.view.write();
        if account.get_block().get_height() > view.audit.height {
            view.audit = Audit::from_account(account).into();
        }
        view.audit.clone()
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
        if !ProtocolRules::for_version(self.get_protocol_version()).has_governance {
            return Ok(());
        }
        let query = |mut client: QueryClient| async move { (client.fetch_governance(is_settled).await, client) };
        let state = Arc::new(self.run_order_query(query).await?.0.get_state().clone());
        let mut view = self.0.view.write();
        // A gateway that is a block behind must not remove an asset.
        if state.assets.len() >= view.fees.get_assets().len() {
            view.fees = Fees::new(Some(&state), self.0.config).into();
            view.governance = Some(state);
        }
        Ok(())
    }

    /// Continues from `copy`, another version of the trusted state, if that is ahead.
    ///
    /// # Errors
    /// Returns [`ClientError::Unusable`] if the two conflict. The trusted state is then frozen.
    pub fn merge_light_client(&self, copy: &LightClient) -> Result<(), ClientError> {
        let own = &mut self.0.view.write().light_client;
        own.cross_check(copy).map_err(ClientError::Unusable)?;
        if copy.get_finalized_height() > own.get_finalized_height() {
            *own = copy.clone().with_settings(*own.get_settings());
        }
        Ok(())
    }
}
