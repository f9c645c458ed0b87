//! Detects a journal that holds the results of another fork. Those were final, so nothing else reads them again.
//!
//! A receipt that no gateway retains is compared only with the sender's counter.

use std::collections::HashMap;

use super::batch::Batch;
use super::chain::{Audit, Chain, ReceiptPage};
use super::error::PayError;
use super::journal::{Journal, ReceiptSummary};
use super::outcome::Fate;

/// Returns the stored receipts of the attempts of `batch`, each with its attempt's fate.
fn list_batch_receipts(journal: &Journal, batch: &Batch) -> Result<Vec<(ReceiptSummary, Option<Fate>)>, PayError> {
    let attempts = || batch.get_attempts().iter();
    let Some(first_sequence) = attempts().map(|attempt| attempt.first_sequence).min() else { return Ok(Vec::new()) };
    let last_expiry_ms = attempts().map(|attempt| attempt.transaction.body.valid_until_ms).max().unwrap_or(0);
    let fates: HashMap<_, _> = attempts().map(|attempt| (attempt.id, attempt.fate)).collect();
    let receipts = journal.list_receipts(first_sequence, last_expiry_ms)?.into_iter();
    Ok(receipts.filter_map(|receipt| Some((receipt, *fates.get(&receipt.id)?))).collect())
}

/// Compares the last receipt of `journal`, and those of `batch`, with the chain of `audit`. Call it before `journal`
/// stores later receipts, which would hide that its earlier ones are from another fork.
pub(super) async fn check_stored_receipts(
    chain: &mut impl Chain,
    journal: &Journal,
    batch: &Batch<'_>,
    audit: &Audit,
) -> Result<(), PayError> {
    let receipts: Vec<_> = list_batch_receipts(journal, batch)?.into_iter().map(|(receipt, _)| receipt).collect();
    let last_receipts = journal.list_receipts(journal.read_last_sequence()?, u64::MAX)?;
    if last_receipts.last() != receipts.last() {
        compare_counted_receipts(chain, &last_receipts, audit).await?;
    }
    let mut receipts = compare_counted_receipts(chain, &receipts, audit).await?;
    // An audit does not count the receipts of its own block, of which a run that has just ended is one.
    while let Some(first) = receipts.first() {
        let remaining_receipts = compare_page(receipts, chain.fetch_receipts(first.sequence, None).await?)?;
        if remaining_receipts.len() == receipts.len() {
            let audit = chain.fetch_audit(true).await?;
            return compare_counted_receipts(chain, receipts, &audit).await.map(drop);
        }
        receipts = remaining_receipts;
    }
    Ok(())
}

/// Compares those of `receipts` that precede `audit` with the chain, and returns the others.
async fn compare_counted_receipts<'a>(
    chain: &mut impl Chain,
    receipts: &'a [ReceiptSummary],
    audit: &Audit,
) -> Result<&'a [ReceiptSummary], PayError> {
    let (mut counted_receipts, later_receipts) =
        receipts.split_at(receipts.partition_point(|it| it.sequence <= audit.record.outgoing_sequence));
    if let Some(receipt) = later_receipts.first().filter(|it| it.timestamp_ms < audit.timestamp_ms) {
        return Err(PayError::OtherFork(receipt.id));
    }
    while let Some((first, last)) = counted_receipts.first().zip(counted_receipts.last()) {
        let page = chain.fetch_receipts(first.sequence, Some(last.sequence)).await?;
        let remaining_receipts = compare_page(counted_receipts, page)?;
        // A gateway that withholds receipts could as well call them pruned.
        counted_receipts = if remaining_receipts.len() < counted_receipts.len() { remaining_receipts } else { &[] };
    }
    Ok(later_receipts)
}

/// Compares `page`, which starts at the first of `receipts`, with them, and returns those after it.
fn compare_page(mut receipts: &[ReceiptSummary], page: ReceiptPage) -> Result<&[ReceiptSummary], PayError> {
    let proven_receipts = match page {
        ReceiptPage::Receipts(proven_receipts) => proven_receipts,
        ReceiptPage::Pruned { first_retained_sequence } => {
            return Ok(&receipts[receipts.partition_point(|it| it.sequence < first_retained_sequence)..]);
        }
    };
    for proven in proven_receipts.iter().map(ReceiptSummary::from) {
        if let Some((stored, later_receipts)) = receipts.split_first().filter(|(it, _)| it.sequence == proven.sequence)
        {
            if *stored != proven {
                return Err(PayError::OtherFork(stored.id));
            }
            receipts = later_receipts;
        }
    }
    Ok(receipts)
}

/// Fails if `journal` has a receipt for an attempt of `batch` that another fork has proven never to execute.
pub(super) fn check_expired_attempts(journal: &Journal, batch: &Batch) -> Result<(), PayError> {
    let receipts = list_batch_receipts(journal, batch)?;
    match receipts.iter().find(|(_, fate)| matches!(fate, Some(Fate::NeverExecuted { .. }))) {
        Some((receipt, _)) => Err(PayError::OtherFork(receipt.id)),
        None => Ok(()),
    }
}
