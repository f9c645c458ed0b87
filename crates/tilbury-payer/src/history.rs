//! Brings the journal's copy of the sender's receipts up to date, as far as a run depends on it.

use std::ops::RangeInclusive;

use super::batch::Batch;
use super::chain::{Audit, Chain, ReceiptPage};
use super::error::PayError;
use super::forks::{check_expired_attempts, check_stored_receipts};
use super::journal::{BatchRecord, Journal};

/// Number of fetched receipts after which they are committed, so that an interrupted run resumes.
const MAX_UNCOMMITTED_RECEIPT_COUNT: usize = 16_384;

/// The state of the chain with which a journal is reconciled.
pub(super) struct History {
    pub(super) audit: Audit,
    /// The time of the local clock before the first request.
    pub(super) request_time_ms: u64,
    /// The time by which the local clock is proven to be behind.
    pub(super) clock_lag_ms: u64,
    /// The sequence number up to which no requested receipt is missing.
    pub(super) complete_sequence: u64,
    /// The sequence number after the last receipt that is known to exist.
    pub(super) next_sequence: u64,
    /// The lowest sequence number that a new transaction can get. It exceeds `next_sequence` if the gateway lags behind
    /// the journal.
    pub(super) unused_sequence: u64,
    /// The pruned receipts that the journal lacks and that the user has not accepted, from the first to the last.
    pub(super) gap: Option<RangeInclusive<u64>>,
    /// The other unreported batches that are not running.
    pub(super) stopped_batches: Vec<BatchRecord>,
}

/// Fetches the receipts that can decide a pending attempt of `batch` or of a stopped batch, and resolves those
/// attempts. With `is_complete`, it fetches all receipts that the journal lacks. With `checks_forks`, it compares stored
/// results with the chain.
pub(super) async fn reconcile_journal(
    chain: &mut impl Chain,
    journal: &Journal,
    batch: &mut Batch<'_>,
    is_complete: bool,
    checks_forks: bool,
) -> Result<History, PayError> {
    let mut stopped_batches = journal.list_stopped_batches()?;
    stopped_batches.retain(|record| record.name != batch.get_record().name);
    let mut pending_batches = Vec::new();
    for record in &stopped_batches {
        if journal.has_pending_attempt(&record.name)? {
            pending_batches.push(Batch::load(journal, record.clone())?);
        }
    }
    let request_time_ms = chain.get_time_ms();
    if is_complete {
        chain.prefetch_receipts(journal.read_last_sequence()? + 1);
    }
    let audit = chain.fetch_audit(false).await?;
    let clock_lag_ms = audit.timestamp_ms.saturating_sub(chain.get_time_ms());
    if checks_forks {
        check_stored_receipts(chain, journal, batch, &audit).await?;
    }
    let (counter, (complete_sequence, accepted_sequence)) =
        (audit.record.outgoing_sequence, journal.read_history_bounds()?);
    // A single payment does not ask again for the receipts of other batches that are accepted as pruned.
    let first_sequence = (pending_batches.iter().filter_map(Batch::get_first_pending_sequence))
        .map(|sequence| sequence.max(accepted_sequence + 1))
        .chain(is_complete.then_some(complete_sequence + 1))
        .chain(batch.get_first_pending_sequence())
        .min();
    let mut history = History {
        audit,
        request_time_ms,
        clock_lag_ms,
        complete_sequence: counter,
        next_sequence: counter + 1,
        unused_sequence: journal.find_unused_sequence(counter + 1)?,
        gap: None,
        stopped_batches,
    };
    let Some(first_sequence) = first_sequence else { return Ok(history) };
    let mut pruned_ranges = Vec::new();
    for range in journal.list_unfetched_ranges(first_sequence..=counter)? {
        fetch_range(chain, batch, *range.start(), Some(*range.end()), &mut pruned_ranges).await?;
    }
    // An audit does not count the receipts of its own block, of which a run that has just ended is one.
    history.next_sequence = fetch_range(chain, batch, counter + 1, None, &mut pruned_ranges).await?;
    history.unused_sequence = history.unused_sequence.max(history.next_sequence);
    history.complete_sequence = pruned_ranges.first().map_or(counter, |range| range.start() - 1);
    pruned_ranges.retain(|range| *range.end() > accepted_sequence);
    history.gap = pruned_ranges.first().zip(pruned_ranges.last()).map(|(first, last)| *first.start()..=*last.end());
    batch.resolve_attempts(&history.audit)?;
    batch.commit_changes()?;
    if checks_forks {
        check_expired_attempts(journal, batch)?;
    }
    for mut pending_batch in pending_batches {
        pending_batch.resolve_attempts(&history.audit)?;
        pending_batch.commit_changes()?;
    }
    Ok(history)
}

/// Records the receipts from `next_sequence` to `last_sequence`, or to the last final one, and appends those that are
/// unavailable to `pruned_ranges`. Returns the sequence number after the last receipt that is known to exist.
async fn fetch_range(
    chain: &mut impl Chain,
    batch: &mut Batch<'_>,
    mut next_sequence: u64,
    last_sequence: Option<u64>,
    pruned_ranges: &mut Vec<RangeInclusive<u64>>,
) -> Result<u64, PayError> {
    let mut uncommitted_count = 0;
    while last_sequence.is_none_or(|last_sequence| next_sequence <= last_sequence) {
        let first_retained_sequence = match chain.fetch_receipts(next_sequence, last_sequence).await? {
            ReceiptPage::Receipts(receipts) if !receipts.is_empty() => {
                next_sequence += receipts.len() as u64;
                uncommitted_count += receipts.len();
                batch.record_receipts(receipts);
                if uncommitted_count >= MAX_UNCOMMITTED_RECEIPT_COUNT {
                    batch.commit_changes()?;
                    uncommitted_count = 0;
                }
                continue;
            }
            ReceiptPage::Receipts(_) if last_sequence.is_some() => {
                return Err(PayError::WithheldReceipt(next_sequence));
            }
            ReceiptPage::Receipts(_) => break,
            ReceiptPage::Pruned { first_retained_sequence } => first_retained_sequence,
        };
        // Pruning is a claim, which is believed only of receipts that an audit has counted.
        let Some(last_sequence) = last_sequence else { break };
        let last_pruned_sequence = first_retained_sequence.saturating_sub(1).clamp(next_sequence, last_sequence);
        pruned_ranges.push(next_sequence..=last_pruned_sequence);
        next_sequence = last_pruned_sequence + 1;
    }
    Ok(next_sequence)
}
