//! The proof that an account has not recently used a key, which a UUIDv7 needs until the account's changeover.
//!
//! Release 0.5.0 gives a UUIDv7 the deadline of its caller. If that precedes the end of the ID, protocol version 5 forgets
//! the key while the ID can still be signed. So the account's consecutive receipts since the start of the ID must lack it.
//! A payment request can be of any age, so it needs all of them.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use crate::{KeyDigest, MAX_TIME_LEAD_MS};
use futures_util::lock::Mutex;
use tilbury_types::{KeyId, TIMED_ID_LIFETIME_S};

use crate::chain::{Audit, Chain, Part};
use crate::error::{OrderError, RunError};
use crate::expiry::{ReceiptScan, find_first_sequence};

/// The longest time from the start of an ID to its end, which is rounded up to a second.
const MAX_ID_SPAN_MS: u64 = MAX_TIME_LEAD_MS + (TIMED_ID_LIFETIME_S as u64 + 1) * 1000;
/// Number of indexed keys. They take about 200 MB, and suffice for 4,000 orders per second.
const MAX_KEY_COUNT: usize = 4_000_000;

/// The keys of the account's receipts from the time `start_ms` up to the sequence number `next_sequence`.
struct KeyIndex {
    start_ms: u64,
    next_sequence: u64,
    /// The sequence number of the first receipt of each key's latest part.
    sequences: HashMap<KeyDigest, u64>,
    /// The timestamp, digest and sequence number of each part, in the order of execution.
    parts: VecDeque<(u64, KeyDigest, u64)>,
}

impl KeyIndex {
    /// Removes the keys from before `start_ms`.
    fn advance_start(&mut self, start_ms: u64) {
        self.start_ms = self.start_ms.max(start_ms);
        while let Some((_, digest, sequence)) = self.parts.pop_front_if(|part| part.0 < self.start_ms) {
            if self.sequences.get(&digest) == Some(&sequence) {
                self.sequences.remove(&digest);
            }
        }
    }

    /// Adds the keys of the further receipts that `audit` counts. It can be dropped between two receipts.
    async fn read_receipts<C: Chain>(&mut self, chain: &C, audit: &Arc<Audit>) -> Result<(), C::Error> {
        let mut scan = ReceiptScan::from_sequence(chain, audit.clone(), self.next_sequence);
        while let Some(receipt) = scan.read_receipt().await? {
            if self.parts.len() >= MAX_KEY_COUNT {
                return Err(OrderError::UnprovenKey(format!(
                    "the account has used {MAX_KEY_COUNT} keys since the start of the ID"
                ))
                .into());
            }
            let id = receipt.parse_id();
            if id.leg_index == 0 {
                let digest = KeyDigest::from_prefix(&chain.get_account_settings().chain_id, &id.prefix);
                self.sequences.insert(digest, self.next_sequence);
                self.parts.push_back((receipt.timestamp_ms, digest, self.next_sequence));
            }
            self.next_sequence += 1;
        }
        Ok(())
    }
}

/// The account's recent keys. Concurrent orders share them, so that each receipt is read once.
#[derive(Default)]
pub struct RecentKeys(Mutex<Option<KeyIndex>>);

impl RecentKeys {
    /// Returns the part with the key `key_id`. `None` proves that no block from `start_ms` up to `audit` has executed one.
    pub(crate) async fn find_part<C: Chain>(
        &self,
        chain: &C,
        audit: &Arc<Audit>,
        start_ms: u64,
        key_id: &KeyId,
    ) -> Result<Option<Part>, C::Error> {
        let search = async {
            let Some(sequence) = self.find_sequence(chain, audit, start_ms, key_id).await? else { return Ok(None) };
            // The index can be ahead of `audit`.
            ReceiptScan::from_sequence(chain, chain.get_audit(), sequence).find_keyed_part(key_id).await
        };
        search.await.map_err(|error: C::Error| match error.get_order_error() {
            Some(OrderError::UnprovenExpiry(cause)) => OrderError::UnprovenKey(cause.clone()).into(),
            _ => error,
        })
    }

    async fn find_sequence<C: Chain>(
        &self,
        chain: &C,
        audit: &Arc<Audit>,
        start_ms: u64,
        key_id: &KeyId,
    ) -> Result<Option<u64>, C::Error> {
        let account = chain.get_account_settings();
        if account.export_time_ms.is_some_and(|export_time_ms| export_time_ms >= start_ms) {
            return Err(OrderError::UnprovenKey("it can precede the export of this chain".into()).into());
        }
        let mut stored_index = self.0.lock().await;
        let index = match &mut *stored_index {
            Some(index) if index.start_ms <= start_ms => index,
            slot => {
                let next_sequence = find_first_sequence(chain, start_ms, audit.record.outgoing_sequence).await?;
                slot.insert(KeyIndex { start_ms, next_sequence, sequences: HashMap::new(), parts: VecDeque::new() })
            }
        };
        index.advance_start(audit.timestamp_ms.saturating_sub(MAX_ID_SPAN_MS).min(start_ms));
        if let Err(error) = index.read_receipts(chain, audit).await {
            // The missing receipts can precede the start of the next ID.
            stored_index.take_if(|_| matches!(error.get_order_error(), Some(OrderError::UnprovenExpiry(_))));
            return Err(error);
        }
        Ok(index.sequences.get(&KeyDigest::from_key(&account.address, key_id)).copied())
    }
}
