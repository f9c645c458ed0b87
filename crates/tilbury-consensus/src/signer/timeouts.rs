//! The durations of the wait and of leases.

/// The lower bound of [`SignerTimeouts::lease_us`].
const MIN_LEASE_US: u64 = 3_000_000;
/// The longest time between two checks for due renewals, however long the slots are.
pub(super) const MAX_RENEWAL_CHECK_INTERVAL_US: u64 = MIN_LEASE_US / 4;

/// The comments give the values for 750 ms slots.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SignerTimeouts {
    /// 3 s from the start: the wait for a new final block ends.
    pub(super) final_block_us: u64,
    /// 750 ms from contact with a quorum: without a new final block, the other seats have this long to answer.
    pub(super) response_us: u64,
    /// 200 ms between requests to a peer.
    pub(super) retry_us: u64,
    /// 3 s from its request: a lease expires. The holder and the seat must agree on this value.
    pub(super) lease_us: u64,
    /// 3 s from its request, and at most `lease_us`: the holder of a relayed lease stops counting it.
    pub(super) grant_lifetime_us: u64,
    /// 750 ms between requests for grants.
    pub(super) grant_interval_us: u64,
    /// 375 ms: a relay or a grantor drops a request that follows the same key's previous one sooner.
    pub(super) min_grant_interval_us: u64,
}

impl SignerTimeouts {
    pub(super) fn new(slot_duration_ms: u64) -> Self {
        // The lower bound keeps short slots from turning scheduling jitter into a missed answer.
        let slot_us = slot_duration_ms.max(240) * 1000;
        Self {
            final_block_us: 4 * slot_us,
            response_us: slot_us,
            retry_us: MAX_RENEWAL_CHECK_INTERVAL_US.min(slot_us * 4 / 15),
            lease_us: MIN_LEASE_US.max(4 * slot_us),
            grant_lifetime_us: 4 * slot_us,
            grant_interval_us: slot_us,
            min_grant_interval_us: slot_us / 2,
        }
    }
}
