//! The state that all request handlers and subscriptions share.

use std::sync::Arc;

use tilbury_api::ErrorCode;
use tilbury_types::{ChainId, Genesis};

use crate::ChainNode;
use crate::chain_tips::ChainTips;
use crate::failure::{Failure, Result};
use crate::limits::Limits;
use crate::prover::ProofCaches;
use crate::push::SubscriberRegistry;
use crate::receipt_store::ReceiptSource;

/// Number of blocks by which the gateway may trail its node's finalized height and still answer as current.
const MAX_EVENT_LAG: u64 = 8;

pub(crate) struct GatewayState {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) chain_id: ChainId,
    pub(crate) node: Arc<dyn ChainNode>,
    pub(crate) tips: Arc<ChainTips>,
    pub(crate) subscribers: Arc<SubscriberRegistry>,
    pub(crate) receipts: ReceiptSource,
    pub(crate) caches: ProofCaches,
    pub(crate) limits: Limits,
}

impl GatewayState {
    /// Refuses to answer as current while the node is syncing or its events are not processed.
    pub(crate) fn check_caught_up(&self) -> Result<()> {
        let (progress, height) = (self.node.get_progress(), self.tips.get_finalized_height());
        if progress.is_caught_up && progress.finalized_height.0 <= height.0 + MAX_EVENT_LAG {
            return Ok(());
        }
        Err(Failure::new(ErrorCode::NotCaughtUp, format!("gateway is syncing, at finalized height {height}")))
    }
}
