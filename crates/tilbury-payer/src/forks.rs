//! Detects a journal that holds the results of another fork. Those were final, so nothing else reads them again.
//!
//! A receipt that no gateway retains is compared by the hash of its block, because gateways keep every header.

use tilbury_api::ErrorCode;
use tilbury_client::{ClientError, GatewayError};

use crate::chain::{Audit, Chain, FinalReceipt, ReceiptPage};
use crate::error::PayError;
use crate::journal::{Journal, StoredReceipt, convert_detail};

/// Compares the last receipt of `journal`, and a batch's `receipts`, with the chain of `audit`. Call it before `journal`
/// stores later receipts, which would hide that its earlier ones are from another fork.
pub(crate) async fn check_stored_receipts(
    chain: &mut impl Chain,
    journal: &Journal,
    mut receipts: Vec<StoredReceipt>,
    audit: &Audit,
) -> Result<(), PayError> {
    receipts.retain(|receipt| receipt.sequence > 0);
    receipts.sort_by_key(|receipt| receipt.sequence);
    let last_receipt = journal.find_last_receipt()?.filter(|last| receipts.last().is_none_or(|it| it.id != last.id));
    let is_importing = |error: &_| matches!(error, GatewayError::Refused(it) if it.code == ErrorCode::NotCaughtUp);
    match compare_counted_receipts(chain, journal, last_receipt.as_slice(), audit).await {
        // A receipt that a new gateway has yet to import is treated as a pruned one.
        Err(PayError::Client(ClientError::Unavailable(errors))) if errors.iter().any(|it| is_importing(&it.1)) => {}
        result => _ = result?,
    }
    let mut receipts = compare_counted_receipts(chain, journal, &receipts, audit).await?;
    // An audit does not count the receipts of its own block, of which a run that has just ended is one.
    while let Some(first) = receipts.first() {
        let page = chain.fetch_receipts(first.sequence, None).await?;
        let remaining_receipts = compare_page(chain, journal, receipts, page).await?;
        if remaining_receipts.len() == receipts.len() {
            let audit = chain.fetch_audit(true).await?;
            return compare_counted_receipts(chain, journal, receipts, &audit).await.map(drop);
        }
        receipts = remaining_receipts;
    }
    Ok(())
}

/// Compares those of `receipts` that precede `audit` with the chain, and returns the others.
async fn compare_counted_receipts<'a>(
    chain: &mut impl Chain,
    journal: &Journal,
    receipts: &'a [StoredReceipt],
    audit: &Audit,
) -> Result<&'a [StoredReceipt], PayError> {
    let (mut counted_receipts, later_receipts) =
        receipts.split_at(receipts.partition_point(|it| it.sequence <= audit.record.outgoing_sequence));
    if let Some(receipt) = later_receipts.first().filter(|it| it.timestamp_ms < audit.timestamp_ms) {
        return Err(PayError::OtherFork(receipt.id));
    }
    while let Some((first, last)) = counted_receipts.first().zip(counted_receipts.last()) {
        let page = chain.fetch_receipts(first.sequence, Some(last.sequence)).await?;
        let remaining_receipts = compare_page(chain, journal, counted_receipts, page).await?;
        if remaining_receipts.len() == counted_receipts.len() {
            // A gateway that withholds receipts could as well call them pruned.
            compare_block(chain, journal, last).await?;
            break;
        }
        counted_receipts = remaining_receipts;
    }
    Ok(later_receipts)
}

/// Compares the block of `receipt` with the chain, if a gateway proves it.
async fn compare_block(chain: &mut impl Chain, journal: &Journal, receipt: &StoredReceipt) -> Result<(), PayError> {
    let (hash, timestamp_ms) = match chain.fetch_block(receipt.height).await {
        Err(ClientError::Unavailable(_)) => return Ok(()),
        result => result?,
    };
    let is_same =
        timestamp_ms == receipt.timestamp_ms && journal.find_block_hash(receipt.height)?.is_none_or(|it| it == hash);
    if is_same { Ok(()) } else { Err(PayError::OtherFork(receipt.id)) }
}

/// Compares `page`, which starts at the first of `receipts`, with them, and returns those after it.
async fn compare_page<'a>(
    chain: &mut impl Chain,
    journal: &Journal,
    mut receipts: &'a [StoredReceipt],
    page: ReceiptPage,
) -> Result<&'a [StoredReceipt], PayError> {
    let proven_receipts = match page {
        ReceiptPage::Receipts(proven_receipts) => proven_receipts,
        ReceiptPage::Pruned { first_retained_sequence } => {
            let (pruned_receipts, retained_receipts) =
                receipts.split_at(receipts.partition_point(|it| it.sequence < first_retained_sequence));
            if let Some(receipt) = pruned_receipts.last() {
                compare_block(chain, journal, receipt).await?;
            }
            return Ok(retained_receipts);
        }
    };
    for FinalReceipt { receipt, height, timestamp_ms, .. } in proven_receipts {
        if let Some((stored, later_receipts)) =
            receipts.split_first().filter(|(it, _)| it.sequence == receipt.outgoing_sequence)
        {
            let has_other_leg = convert_detail(&receipt.detail).is_some_and(|leg| stored.leg.as_ref() != Some(&leg));
            let fields = (stored.id, stored.code, stored.height, stored.timestamp_ms);
            if fields != (receipt.id, receipt.code, height, timestamp_ms) || has_other_leg {
                return Err(PayError::OtherFork(stored.id));
            }
            receipts = later_receipts;
        }
    }
    Ok(receipts)
}
