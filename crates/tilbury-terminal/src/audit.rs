//! Audits. An audit is a proof of the merchant's account, which counts the payments of all blocks before its own.

use serde::{Deserialize, Serialize};

use crate::clock::MIN_CLOCK_OFFSET_MS;

/// Age of the latest audit above which the lane's state is unknown. It exceeds the longest time between two audits.
pub const MAX_AUDIT_AGE_MS: u64 = 9_500;
/// Default time by which the age of a gateway's final block may exceed the normal finality lag.
pub const DEFAULT_MAX_STALENESS_MS: u64 = 5_000;
/// An honest gateway's page has fewer receipts only if it lacks the next one.
pub const MIN_FULL_PAGE_LENGTH: usize = 16;
/// Number of slots that a current gateway's final block can be old.
const NORMAL_LAG_SLOT_COUNT: u64 = 4;

/// Returns the age of its final block above which a gateway is behind.
pub fn compute_max_block_age_ms(slot_duration_ms: u64, max_staleness_ms: u64) -> u64 {
    max_staleness_ms.saturating_add(NORMAL_LAG_SLOT_COUNT * slot_duration_ms)
}

/// What the audits have shown of the chain's time. All times are zero before the first audit.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct AuditRecord {
    /// The time of the latest audited block. Every payment of an earlier block is processed or in a gap.
    pub block_time_ms: u64,
    /// The local time of the latest audit that showed the chain's progress.
    pub local_time_ms: u64,
    /// The time by which the local clock is ahead of the chain. A running terminal keeps it current.
    pub clock_offset_ms: i64,
}

impl AuditRecord {
    /// Records an audit whose payments are processed or in a gap. [`crate::clock::ChainClock`] decides `is_current`.
    pub fn record_audit(&mut self, block_time_ms: u64, is_current: bool, unix_time_ms: u64) {
        self.block_time_ms = self.block_time_ms.max(block_time_ms);
        if is_current {
            self.local_time_ms = unix_time_ms;
        }
    }

    /// Returns whether the terminal is following the chain.
    pub fn is_current(self, unix_time_ms: u64) -> bool {
        unix_time_ms.abs_diff(self.local_time_ms) <= MAX_AUDIT_AGE_MS
    }

    /// Returns the chain's present time. It schedules work and sets expiries, and decides no outcome.
    pub fn estimate_chain_time_ms(self, unix_time_ms: u64) -> u64 {
        unix_time_ms.saturating_sub_signed(self.clock_offset_ms).max(self.block_time_ms)
    }

    /// Returns the earliest time of a block whose audit counts every refund that is final now.
    pub fn compute_later_block_time_ms(self, unix_time_ms: u64) -> u64 {
        // Gateways that all lag lower the estimate as a fast clock does. It also omits an offset of up to
        // `MIN_CLOCK_OFFSET_MS`, and a refund is final in less time than that.
        self.estimate_chain_time_ms(unix_time_ms).max(unix_time_ms) + MIN_CLOCK_OFFSET_MS
    }
}

/// The download of the payments that a gateway's audit counts, by a terminal that polls.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Backlog {
    /// The number of payments that the audit counts.
    pub payment_count: u64,
    /// The monotonic time after which another gateway continues.
    pub deadline_ms: u64,
    /// Whether the previous page was not full.
    pub has_short_page: bool,
}

/// The state of a [`Backlog`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BacklogStatus {
    /// Every counted payment is processed or in a gap.
    Complete,
    /// The driver requests the next page.
    Incomplete,
    /// The gateway withholds or delays payments.
    Withheld,
}

impl Backlog {
    /// Records a page of `page_length` payments, after which the lane continues at `next_sequence`.
    pub fn record_page(&mut self, page_length: usize, next_sequence: u64, monotonic_time_ms: u64) -> BacklogStatus {
        // One page can end early at a range that the gateway lacks. The next request then gets `pruned`.
        let follows_short_page = core::mem::replace(&mut self.has_short_page, page_length < MIN_FULL_PAGE_LENGTH);
        if next_sequence > self.payment_count {
            BacklogStatus::Complete
        } else if page_length == 0 || follows_short_page || monotonic_time_ms > self.deadline_ms {
            BacklogStatus::Withheld
        } else {
            BacklogStatus::Incomplete
        }
    }
}
