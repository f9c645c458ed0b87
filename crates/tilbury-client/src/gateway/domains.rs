//! Which gateways are likely to fail together.

use std::time::Duration;

use itertools::Itertools;

use super::GatewayPool;

/// Gateways whose handshake times differ by less can be in one region.
const REGION_HANDSHAKE_TOLERANCE: Duration = Duration::from_millis(20);

/// The evidence that two gateways share a failure domain, from the weakest to the strongest.
///
/// The client measures the distances itself, so they come first. A statement only orders the gateways that the distances
/// leave equal, as behind a load balancer. So no false statement makes a local gateway preferable to a remote one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DomainOverlap {
    has_same_distance: bool,
    has_same_statement: bool,
}

impl GatewayPool {
    /// Returns the evidence that the gateways at `index` and `other_index` fail together.
    pub(crate) fn compare_domains(&self, index: usize, other_index: usize) -> DomainOverlap {
        let (gateway, other) = (self.get_gateway(index), self.get_gateway(other_index));
        let domain = gateway.failure_domain.lock().clone();
        let handshake_times = gateway.get_handshake_time().zip(other.get_handshake_time());
        DomainOverlap {
            has_same_statement: domain.is_some() && domain == *other.failure_domain.lock(),
            has_same_distance: handshake_times
                .is_some_and(|(time, other_time)| time.abs_diff(other_time) < REGION_HANDSHAKE_TOLERANCE),
        }
    }

    /// Returns those of `indices` that are the least likely to fail together with the gateway at `failing_index`.
    pub(crate) fn select_independent_indices(
        &self,
        failing_index: usize,
        indices: impl Iterator<Item = usize>,
    ) -> Vec<usize> {
        indices.min_set_by_key(|index| self.compare_domains(*index, failing_index))
    }
}
