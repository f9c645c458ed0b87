//! The state that a payer's orders on holds share.

use std::collections::VecDeque;

use tilbury_types::HoldId;
use tokio::sync::Semaphore;

/// Number of concurrent reads of a hold's present state, each of which can wait for a later block.
const MAX_CONCURRENT_HOLD_QUERY_COUNT: usize = 1024;

/// What a payer keeps for the holds of all its orders.
pub(crate) struct HoldQueries {
    /// The holds that it has most recently captured or released.
    pub(super) ended_ids: parking_lot::Mutex<VecDeque<HoldId>>,
    pub(super) permits: Semaphore,
}

impl Default for HoldQueries {
    fn default() -> Self {
        Self { ended_ids: Default::default(), permits: Semaphore::new(MAX_CONCURRENT_HOLD_QUERY_COUNT) }
    }
}
