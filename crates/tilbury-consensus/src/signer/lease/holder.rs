//! The lease that this process holds from one connected node, and the time of its renewal.

use super::{LeaseExtension, LeaseRequest, compute_max_drift_us};

/// The holder's side of one lease. All times are of this process's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HeldLease {
    /// The duration of the peer's ordinary leases. The comments give the times for 3 s.
    lease_us: u64,
    end_us: u64,
    next_renewal_us: u64,
}

impl HeldLease {
    /// Returns the state before the first request to a peer whose leases last `lease_us`.
    pub fn new(lease_us: u64) -> Self {
        Self { lease_us, end_us: 0, next_renewal_us: 0 }
    }

    /// Returns the time at which the lease expires, or `None` if it is not held at `now_us`.
    pub fn find_end_us(&self, now_us: u64) -> Option<u64> {
        (now_us < self.end_us).then_some(self.end_us)
    }

    /// Records that the peer has granted `request`.
    pub fn record_grant(&mut self, now_us: u64, request: &LeaseRequest, extension: LeaseExtension) {
        let (send_us, duration_us) = (request.send_us.min(now_us), extension.compute_duration_us(self.lease_us));
        self.end_us = self.end_us.max(send_us + duration_us - compute_max_drift_us(duration_us));
    }

    /// Returns whether 750 ms have passed since the last request, or less than 1.5 s of the lease remain.
    pub(crate) fn is_renewal_due(&self, now_us: u64) -> bool {
        now_us >= self.next_renewal_us || now_us + self.lease_us / 2 >= self.end_us
    }

    pub(crate) fn record_request(&mut self, now_us: u64) {
        self.next_renewal_us = now_us + self.lease_us / 4;
    }
}
