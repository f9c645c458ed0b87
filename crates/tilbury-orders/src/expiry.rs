//! The proof that an order has expired: the account's consecutive receipts of the time in which it could execute.

use std::collections::VecDeque;
use std::sync::Arc;

use tilbury_types::{Height, KeyId, MAX_OFFLINE_VALIDITY_MS, MAX_VALIDITY_MS, TransactionBody};

use crate::chain::{Audit, Chain, FinalReceipt, Part, ReceiptPage, ReceiptSource};
use crate::error::OrderError;
use crate::guard::Guard;

/// The timestamps of the blocks that can execute an order or a transaction, with both ends.
#[derive(Clone, Copy)]
pub struct TimeRange {
    /// The first timestamp.
    pub start_ms: u64,
    /// The last timestamp.
    pub end_ms: u64,
    /// Whether it is that of an offline transaction, which another run can have sent.
    pub is_offline: bool,
}

impl TimeRange {
    /// Returns the range in which `body` can execute.
    pub fn from_body(body: &TransactionBody) -> Self {
        let is_offline = body.is_offline();
        let validity_ms = if is_offline { MAX_OFFLINE_VALIDITY_MS } else { MAX_VALIDITY_MS };
        Self { start_ms: body.valid_until_ms.saturating_sub(validity_ms), end_ms: body.valid_until_ms, is_offline }
    }
}

/// Reads every receipt of the account in a [`TimeRange`].
pub struct ReceiptScan<'a, C> {
    chain: &'a C,
    end_ms: u64,
    /// An audit from after the range, which counts all of its receipts.
    audit: Arc<Audit>,
    next_sequence: u64,
    page: VecDeque<FinalReceipt>,
}

fn describe_gap(sequence: u64) -> OrderError {
    OrderError::UnprovenExpiry(format!("no gateway serves the account's receipt {sequence}"))
}

/// Returns a sequence number below which every receipt precedes `start_ms`. The account has `receipt_count` receipts.
pub(crate) async fn find_first_sequence<C: ReceiptSource>(
    chain: &C,
    start_ms: u64,
    receipt_count: u64,
) -> Result<u64, C::Error> {
    // Only a proven timestamp raises the result. A claim of pruning just narrows the search.
    let mut first_sequence = 1;
    let mut candidates = 1..receipt_count + 1;
    while !candidates.is_empty() && start_ms > 0 {
        // One request suffices for an account that has been idle since `start_ms`.
        let is_first_request = candidates.end > receipt_count;
        let sequence = if is_first_request { receipt_count } else { candidates.start.midpoint(candidates.end - 1) };
        match chain.fetch_receipts(sequence, sequence).await? {
            ReceiptPage::Pruned { first_retained_sequence } => {
                candidates.start = first_retained_sequence.max(sequence + 1);
            }
            ReceiptPage::Receipts(receipts)
                if receipts.first().ok_or(describe_gap(sequence))?.timestamp_ms < start_ms =>
            {
                first_sequence = sequence + 1;
                candidates.start = first_sequence;
            }
            ReceiptPage::Receipts(_) => candidates.end = sequence,
        }
    }
    Ok(first_sequence)
}

impl<'a, C: ReceiptSource> ReceiptScan<'a, C> {
    /// Waits for a final block after `range`. `first_sequence` is a lower bound of the receipts of interest, if one is known.
    pub async fn start(chain: &'a C, range: TimeRange, first_sequence: Option<u64>) -> Result<Self, C::Error> {
        let mut audit = chain.get_audit();
        while audit.timestamp_ms <= range.end_ms && Guard::AuditAfterRange.is_enabled() {
            audit = chain.fetch_settled_audit().await?;
        }
        let next_sequence = match first_sequence {
            Some(sequence) => sequence,
            None => find_first_sequence(chain, range.start_ms, audit.record.outgoing_sequence).await?,
        };
        Ok(Self { chain, end_ms: range.end_ms, audit, next_sequence, page: VecDeque::new() })
    }

    /// Starts at the receipt `next_sequence`, and reads all that `audit` counts.
    pub(crate) fn from_sequence(chain: &'a C, audit: Arc<Audit>, next_sequence: u64) -> Self {
        Self { chain, end_ms: u64::MAX, audit, next_sequence, page: VecDeque::new() }
    }

    /// Returns the height of the block after the range.
    pub fn get_height(&self) -> Height {
        self.audit.height
    }

    /// Returns the next receipt, or `None` at the end of the range.
    pub(crate) async fn read_receipt(&mut self) -> Result<Option<FinalReceipt>, C::Error> {
        let last_sequence = self.audit.record.outgoing_sequence;
        if self.page.is_empty() && self.next_sequence <= last_sequence {
            self.page = match self.chain.fetch_receipts(self.next_sequence, last_sequence).await? {
                ReceiptPage::Receipts(receipts) if !receipts.is_empty() => receipts.into(),
                _ if !Guard::CompleteReceipts.is_enabled() => return Ok(None),
                _ => return Err(describe_gap(self.next_sequence).into()),
            };
            self.next_sequence += self.page.len() as u64;
        }
        Ok(self.page.pop_front().filter(|receipt| receipt.timestamp_ms <= self.end_ms))
    }

    /// Returns the next part for whose first receipt `get_leg_count` has a result, or `None` if the range has no such part.
    pub async fn find_part(
        &mut self,
        get_leg_count: impl Fn(&FinalReceipt) -> Option<usize>,
    ) -> Result<Option<Part>, C::Error> {
        while let Some(receipt) = self.read_receipt().await? {
            let Some(leg_count) = get_leg_count(&receipt) else { continue };
            // The legs of an instruction have consecutive sequence numbers.
            let mut receipts = vec![receipt];
            while receipts.len() < leg_count {
                receipts.push(self.read_receipt().await?.ok_or(describe_gap(self.next_sequence))?);
            }
            return Ok(Some(receipts.into()));
        }
        Ok(None)
    }
}

impl<C: Chain> ReceiptScan<'_, C> {
    /// Returns the next part with the key `key_id`, or `None` if the range has no such part.
    pub async fn find_keyed_part(&mut self, key_id: &KeyId) -> Result<Option<Part>, C::Error> {
        let account = self.chain.get_account_settings();
        let prefix = key_id.compute_receipt_prefix(&account.chain_id, &account.address);
        let get_leg_count = |receipt: &FinalReceipt| {
            Some(receipt.parse_id()).filter(|it| it.prefix == prefix).map(|it| usize::from(it.leg_count))
        };
        self.find_part(get_leg_count).await
    }
}
