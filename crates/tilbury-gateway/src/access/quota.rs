//! The customers' quotas of transfers.
//!
//! A customer may submit while it has used less than [`BURST_DURATION`] of its rate in advance. The last transaction can
//! overdraw that, so one with more legs than the rate still passes. `governor` would refuse it forever.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tilbury_api::ErrorCode;

use super::VerifiedGrant;
use crate::failure::Failure;

const BURST_DURATION: Duration = Duration::from_secs(1);

/// The time until which each customer has used its rate.
#[derive(Default)]
pub(crate) struct TransferQuotas(Mutex<HashMap<Arc<str>, Instant>>);

impl TransferQuotas {
    /// Charges transactions with `leg_counts` in order. Returns the index of the first refused one, with the cause.
    pub(crate) fn charge_transactions(
        &self,
        grant: &VerifiedGrant,
        leg_counts: impl IntoIterator<Item = usize>,
        now: Instant,
    ) -> Option<(usize, Failure)> {
        // An edge has charged its customers, and the overdraft of one must not block the others.
        if grant.is_peer() {
            return None;
        }
        let rate = grant.token.grant.transfers_per_second;
        if rate == 0 {
            return Some((0, grant.forbid_action("submit transactions")));
        }
        let mut customers = self.0.lock();
        let used_until = customers.entry(grant.customer.clone()).or_insert(now);
        for (index, leg_count) in leg_counts.into_iter().enumerate() {
            if *used_until >= now + BURST_DURATION {
                let message = format!("{:?} exceeds its quota of {rate} transfers per second", grant.customer);
                return Some((index, Failure::new(ErrorCode::RateLimited, message)));
            }
            *used_until = now.max(*used_until) + Duration::from_secs(leg_count.max(1) as u64) / rate;
        }
        None
    }

    /// Forgets the customers whose whole quota is available at `now`.
    pub(crate) fn prune_customers(&self, now: Instant) {
        self.0.lock().retain(|_, used_until| *used_until > now);
    }
}
