//! The state that all request handlers share.

use std::sync::Arc;

use tilbury_api::ErrorCode;
use tilbury_types::{ChainId, Genesis};

use crate::checkpoint_store::CheckpointStore;
use crate::failure::{Failure, Result};
use crate::limits::Limits;
use crate::prover::Prover;
use crate::push::SubscriberRegistry;

pub(crate) struct GatewayState {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) chain_id: ChainId,
    pub(crate) prover: Arc<Prover>,
    pub(crate) subscribers: Arc<SubscriberRegistry>,
    pub(crate) checkpoints: Arc<CheckpointStore>,
    pub(crate) limits: Arc<Limits>,
}

pub(super) type SharedState = axum::extract::State<Arc<GatewayState>>;

impl GatewayState {
    /// Refuses submissions while they could reach no block.
    pub(super) fn check_ready(&self) -> Result<()> {
        self.prover.check_caught_up()?;
        if self.prover.node.get_progress().is_seat_reachable {
            return Ok(());
        }
        Err(Failure::new(ErrorCode::NotCaughtUp, "gateway reaches no seated validator"))
    }
}
