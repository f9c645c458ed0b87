//! When a gateway counts as behind.

use std::time::Duration;

use tilbury_terminal::audit::compute_max_block_age_ms;
use tilbury_types::{ChainParameters, Height};

use crate::GatewayError;

/// Number of blocks by which the finalized heights of two current gateways can differ.
const NORMAL_LEAD_BLOCK_COUNT: u64 = 2;

/// Checks that a finalized header that is `age_ms` old exceeds the normal finality lag by at most `max_staleness`.
pub fn check_age(parameters: &ChainParameters, age_ms: u64, max_staleness: Duration) -> Result<(), GatewayError> {
    let max_staleness_ms = u64::try_from(max_staleness.as_millis()).unwrap_or(u64::MAX);
    let max_age_ms = compute_max_block_age_ms(parameters.slot_duration_ms, max_staleness_ms);
    if age_ms <= max_age_ms { Ok(()) } else { Err(GatewayError::Stale { age_ms, max_age_ms }) }
}

/// Returns whether a gateway that has finalized `height` is ahead of one that has finalized `other_height`. In a stall
/// of the whole chain every gateway is stale and none is ahead, so a failover would only add load.
pub(crate) fn is_ahead(height: Height, other_height: Height) -> bool {
    height.0 > other_height.0.saturating_add(NORMAL_LEAD_BLOCK_COUNT)
}
