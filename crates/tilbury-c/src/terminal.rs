//! The decisions of `tilbury-terminal` about gaps, audits and the position at a start.

use std::mem::MaybeUninit;

use tilbury_terminal::audit::{Backlog, BacklogStatus, compute_max_block_age_ms};
use tilbury_terminal::clock::TimeSample;
use tilbury_terminal::gaps::Position;
use tilbury_terminal::start::{PreviousPayment, StartAudit, StartCheck, StartVerdict};

use crate::boundary::{CallError, TilburyCode, require_argument, run_call};
use crate::client::TilburyClient;
use crate::values::{TilburyBlock, TilburyLane};

/// Payments that exist, and that the terminal has not processed. An unused entry is zero.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TilburyGap {
    /// The first sequence number.
    pub first_sequence: u64,
    /// The last sequence number.
    pub last_sequence: u64,
}

/// Records `count` verified payments from `first_sequence` in `lane` and `gaps`. The payments that they pass become a gap.
///
/// It fails if one of them is already processed, or if the gaps would exceed `gap_capacity`.
///
/// # Safety
/// `gaps` must point to `gap_capacity` initialized, writable entries.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_record_payments(
    lane: Option<&mut TilburyLane>,
    gaps: *mut TilburyGap,
    gap_capacity: usize,
    first_sequence: u64,
    count: usize,
) -> TilburyCode {
    run_call(|| {
        let (lane, gaps) = (require_argument(lane, "lane")?, require_argument(std::ptr::NonNull::new(gaps), "gaps")?);
        // SAFETY: `gaps` is not null, and the caller guarantees the rest.
        let entries = unsafe { std::slice::from_raw_parts_mut(gaps.as_ptr(), gap_capacity) };
        let gaps = entries.iter().map(|gap| (gap.first_sequence, gap.last_sequence)).filter(|gap| gap.0 != 0).collect();
        let mut position = Position { next_sequence: lane.next_sequence, gaps };
        if count > 0 && !position.record_payments((first_sequence, first_sequence.saturating_add(count as u64 - 1))) {
            return Err(CallError::from_argument(format_args!(
                "the {count} payments from first_sequence {first_sequence} include a processed one"
            )));
        }
        if position.gaps.len() > gap_capacity {
            return Err(CallError::from_argument(format_args!("gap_capacity {gap_capacity} is reached")));
        }
        entries.fill(TilburyGap::default());
        for (entry, (first_sequence, last_sequence)) in entries.iter_mut().zip(position.gaps) {
            *entry = TilburyGap { first_sequence, last_sequence };
        }
        lane.next_sequence = position.next_sequence;
        Ok(())
    })
}

/// The download of the payments that `tilbury_verify_lane` has counted, in pages of at least 16.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct TilburyBacklog {
    /// The counted payments.
    pub payment_count: u64,
    /// The monotonic time after which another gateway continues.
    pub deadline_ms: u64,
    /// Whether the previous page was not full. It starts as false.
    pub has_short_page: bool,
}

/// The state of a backlog.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TilburyBacklogStatus {
    /// Every counted payment is processed or in a gap.
    Complete = 0,
    /// Request the next page.
    Incomplete = 1,
    /// The gateway withholds or delays payments. Ask another.
    Withheld = 2,
}

/// Records a page of `page_length` payments, after which the lane continues at `next_sequence`.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_record_backlog_page(
    backlog: Option<&mut TilburyBacklog>,
    page_length: usize,
    next_sequence: u64,
    monotonic_ms: u64,
    status: Option<&mut MaybeUninit<TilburyBacklogStatus>>,
) -> TilburyCode {
    run_call(|| {
        let (stored, status) = (require_argument(backlog, "backlog")?, require_argument(status, "status")?);
        let TilburyBacklog { payment_count, deadline_ms, has_short_page } = *stored;
        let mut backlog = Backlog { payment_count, deadline_ms, has_short_page };
        status.write(match backlog.record_page(page_length, next_sequence, monotonic_ms) {
            BacklogStatus::Complete => TilburyBacklogStatus::Complete,
            BacklogStatus::Incomplete => TilburyBacklogStatus::Incomplete,
            BacklogStatus::Withheld => TilburyBacklogStatus::Withheld,
        });
        stored.has_short_page = backlog.has_short_page;
        Ok(())
    })
}

/// Writes the age of a final block that exceeds the chain's normal finality lag by `max_staleness_ms`.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_compute_max_block_age(
    client: Option<&TilburyClient>,
    max_staleness_ms: u64,
    max_age_ms: Option<&mut MaybeUninit<u64>>,
) -> TilburyCode {
    run_call(|| {
        let slot_duration_ms = require_argument(client, "client")?.light_client.get_parameters().slot_duration_ms;
        require_argument(max_age_ms, "max_age_ms")?.write(compute_max_block_age_ms(slot_duration_ms, max_staleness_ms));
        Ok(())
    })
}

/// The check that the payment before a lane's `next_sequence` precedes the start of the terminal.
pub struct TilburyStartCheck(StartCheck);

/// The answer to a request for the payment before `next_sequence`.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TilburyPreviousPayment {
    /// It has not been requested in this turn.
    Unrequested = 0,
    /// It is verified, and its block has the time `payment_time_ms`.
    Verified = 1,
    /// The gateway has not served it.
    Absent = 2,
    /// The gateway has pruned it, and every other gateway has failed to serve it.
    Pruned = 3,
}

/// What one gateway has shown in its turn. The terminal asks its gateways in a fixed cycle.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct TilburyStartAudit {
    /// The number of earlier turns.
    pub turn_index: u64,
    /// The client's finalized height before this turn.
    pub known_height: u64,
    /// The result of `tilbury_verify_lane`.
    pub payment_count: u64,
    /// The block of that result.
    pub block: TilburyBlock,
    /// The answer to the request that `TILBURY_START_VERDICT_NEEDS_PAYMENT` asks for.
    pub payment: TilburyPreviousPayment,
    /// The block time of that payment, if it is verified.
    pub payment_time_ms: u64,
}

/// What the terminal does after `tilbury_check_start`.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TilburyStartVerdict {
    /// Process payments.
    Proven = 0,
    /// Request the payment before `next_sequence`, and repeat the call with the answer.
    NeedsPayment = 1,
    /// Ask the next gateway.
    Unconfirmed = 2,
    /// Stop: `next_sequence` is too high or of another fork, or all gateways lag and the clock is behind.
    Refuted = 3,
}

/// Creates the check of a terminal that starts at `next_sequence`, at the monotonic time `monotonic_ms`.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_create_start_check(
    client: Option<&TilburyClient>,
    next_sequence: u64,
    gateway_count: u64,
    monotonic_ms: u64,
    check: Option<&mut MaybeUninit<Box<TilburyStartCheck>>>,
) -> TilburyCode {
    run_call(|| {
        let (TilburyClient { light_client: client, .. }, output) =
            (require_argument(client, "client")?, require_argument(check, "check")?);
        let (slot_duration_ms, time_ms) =
            (client.get_parameters().slot_duration_ms, client.get_finalized().get_timestamp_ms());
        let check = StartCheck::new(next_sequence, gateway_count, slot_duration_ms, time_ms, monotonic_ms);
        output.write(Box::new(TilburyStartCheck(check)));
        Ok(())
    })
}

/// Writes what `audit` shows of the position at the start.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_check_start(
    check: Option<&mut TilburyStartCheck>,
    client: Option<&TilburyClient>,
    audit: Option<&TilburyStartAudit>,
    now_ms: u64,
    monotonic_ms: u64,
    verdict: Option<&mut MaybeUninit<TilburyStartVerdict>>,
) -> TilburyCode {
    run_call(|| {
        let (audit, verdict) = (require_argument(audit, "audit")?, require_argument(verdict, "verdict")?);
        let payment = match audit.payment {
            TilburyPreviousPayment::Unrequested => PreviousPayment::Unrequested,
            TilburyPreviousPayment::Verified => PreviousPayment::Verified(audit.payment_time_ms),
            TilburyPreviousPayment::Absent => PreviousPayment::Absent,
            TilburyPreviousPayment::Pruned => PreviousPayment::Pruned,
        };
        let audit = StartAudit {
            payment_count: audit.payment_count,
            block_time_ms: audit.block.timestamp_ms,
            is_new_block: (1..audit.block.height).contains(&audit.known_height),
            finalized_time_ms: require_argument(client, "client")?.light_client.get_finalized().get_timestamp_ms(),
            turn_index: audit.turn_index,
        };
        let now = TimeSample { unix_ms: now_ms, monotonic_ms };
        verdict.write(match require_argument(check, "check")?.0.check_audit(audit, payment, now) {
            StartVerdict::Proven => TilburyStartVerdict::Proven,
            StartVerdict::NeedsPayment => TilburyStartVerdict::NeedsPayment,
            StartVerdict::Unconfirmed => TilburyStartVerdict::Unconfirmed,
            StartVerdict::Refuted => TilburyStartVerdict::Refuted,
        });
        Ok(())
    })
}

/// Frees `check`, which can be null.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_destroy_start_check(check: Option<Box<TilburyStartCheck>>) {
    drop(check);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_payment_or_full_gap_array_changes_nothing() {
        let (mut lane, mut gap) = (TilburyLane { next_sequence: 1, ..TilburyLane::default() }, TilburyGap::default());
        for (sequence, is_recorded) in [(4, true), (4, false), (2, false), (6, false), (u64::MAX, false)] {
            // SAFETY: `gap` is one initialized entry.
            let code = unsafe { tilbury_record_payments(Some(&mut lane), &raw mut gap, 1, sequence, 1) };
            assert_eq!(code, if is_recorded { TilburyCode::Ok } else { TilburyCode::InvalidArgument });
            assert_eq!((lane.next_sequence, gap), (5, TilburyGap { first_sequence: 1, last_sequence: 3 }));
        }
    }
}
