//! The check of the position at which a polling terminal starts.
//!
//! A position is correct if the payment before it precedes the start. Otherwise that payment would be skipped.

use serde::{Deserialize, Serialize};

use crate::clock::TimeSample;

/// What gateways have answered to a request for the payment before the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PreviousPayment {
    /// The driver has not requested it in this turn.
    Unrequested,
    /// Its block has this time.
    Verified(u64),
    /// The gateway's page was empty.
    Absent,
    /// The gateway has pruned it, and no other has served it.
    Pruned,
}

/// The audit of one gateway's turn. The driver asks its gateways in a fixed cycle.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StartAudit {
    /// The number of payments before the audited block.
    pub payment_count: u64,
    /// The time of that block.
    pub block_time_ms: u64,
    /// Whether the client had verified a block, and this one is later.
    pub is_new_block: bool,
    /// The time of the client's highest final block.
    pub finalized_time_ms: u64,
    /// The number of earlier turns.
    pub turn_index: u64,
}

/// The result of an audit for a [`StartCheck`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StartVerdict {
    /// The driver can process payments.
    Proven,
    /// The driver requests the payment before the position, and repeats the call.
    NeedsPayment,
    /// The driver asks the next gateway.
    Unconfirmed,
    /// New blocks have contradicted the position before and after a turn of every gateway. The driver stops.
    Refuted,
}

/// The check of one start.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StartCheck {
    next_sequence: u64,
    gateway_count: u64,
    slot_duration_ms: u64,
    /// The start, with the lower bound that final blocks give for its Unix time.
    start: TimeSample,
    payment_time_ms: Option<u64>,
    first_refuting_turn_index: Option<u64>,
}

impl StartCheck {
    /// Creates the check of a start at `next_sequence`, by a client whose final block has the time `finalized_time_ms`.
    pub fn new(
        next_sequence: u64,
        gateway_count: u64,
        slot_duration_ms: u64,
        finalized_time_ms: u64,
        monotonic_time_ms: u64,
    ) -> Self {
        let start = TimeSample { unix_ms: finalized_time_ms, monotonic_ms: monotonic_time_ms };
        Self {
            next_sequence,
            gateway_count,
            slot_duration_ms,
            start,
            payment_time_ms: None,
            first_refuting_turn_index: None,
        }
    }

    /// It counts back from `now`, because the local clock can have been corrected since the start.
    fn estimate_start_time_ms(&mut self, finalized_time_ms: u64, now: TimeSample) -> u64 {
        let elapsed_ms = now.monotonic_ms.saturating_sub(self.start.monotonic_ms);
        // A block is final after its child's slot has begun.
        self.start.unix_ms =
            self.start.unix_ms.max((finalized_time_ms + self.slot_duration_ms).saturating_sub(elapsed_ms));
        self.start.unix_ms.max(now.unix_ms.saturating_sub(elapsed_ms))
    }

    /// Returns what `audit` and `payment` show of the position.
    pub fn check_audit(&mut self, audit: StartAudit, payment: PreviousPayment, now: TimeSample) -> StartVerdict {
        if let PreviousPayment::Verified(time_ms) = payment {
            self.payment_time_ms = Some(time_ms);
        }
        let start_time_ms = self.estimate_start_time_ms(audit.finalized_time_ms, now);
        let is_counted = audit.payment_count >= self.next_sequence.saturating_sub(1);
        let follows_start = audit.block_time_ms > start_time_ms;
        // If no gateway retains the payment, its existence suffices.
        if self.next_sequence <= 1
            || (is_counted && (!follows_start || payment == PreviousPayment::Pruned))
            || self.payment_time_ms.is_some_and(|time_ms| time_ms <= start_time_ms)
        {
            return StartVerdict::Proven;
        }
        if self.payment_time_ms.is_none() && payment == PreviousPayment::Unrequested {
            return StartVerdict::NeedsPayment;
        }
        let is_withheld = is_counted && self.payment_time_ms.is_none();
        if is_withheld || !audit.is_new_block || !follows_start {
            return StartVerdict::Unconfirmed;
        }
        let turn_count =
            audit.turn_index.saturating_sub(*self.first_refuting_turn_index.get_or_insert(audit.turn_index));
        if turn_count >= self.gateway_count { StartVerdict::Refuted } else { StartVerdict::Unconfirmed }
    }
}
