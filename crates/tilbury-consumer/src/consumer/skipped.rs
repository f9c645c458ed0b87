//! The payments that another database has processed. Their effects are lost, so their receipts show which later payments
//! would repeat one.

use std::collections::{HashMap, HashSet};

use tilbury_api::ReceiptStream;
use tilbury_types::{Transfer, encode};

use super::ranges::Range;
use tilbury_client::{ClientError, QueryClient, ReceiptsResult};

/// What one process has fetched of the skipped payments.
#[derive(Default)]
pub(super) struct SkippedPayments {
    /// For each requested range, the parts that were not served, and that a gateway which failed may retain.
    unexamined_parts: HashMap<Range, Vec<Range>>,
    encoded_transfers: HashSet<Vec<u8>>,
}

impl SkippedPayments {
    pub(super) fn is_examined(&self, range: &Range) -> bool {
        self.unexamined_parts.get(range).is_some_and(Vec::is_empty)
    }

    pub(super) fn contains_transfer(&self, transfer: &Transfer) -> bool {
        !self.encoded_transfers.is_empty() && self.encoded_transfers.contains(&encode(transfer))
    }

    /// Adds the unexamined payments of `stream` in `range` that any gateway serves.
    pub(super) async fn fetch_range(
        &mut self,
        client: &mut QueryClient,
        stream: ReceiptStream,
        range: Range,
    ) -> Result<(), ClientError> {
        let mut unexamined_parts = Vec::new();
        for part in self.unexamined_parts.remove(&range).unwrap_or_else(|| vec![range.clone()]) {
            let (mut next_sequence, last_sequence) = part.into_inner();
            while next_sequence <= last_sequence {
                match client.fetch_receipts(stream, next_sequence, Some(last_sequence)).await {
                    Ok(ReceiptsResult::Pruned { first_retained_sequence }) => {
                        let pool = client.get_pool();
                        if !(0..pool.get_gateways().len()).all(|index| pool.is_available(index)) {
                            unexamined_parts.push(next_sequence..=last_sequence.min(first_retained_sequence - 1));
                        }
                        next_sequence = first_retained_sequence;
                    }
                    Ok(ReceiptsResult::Page(page)) if !page.is_empty() => {
                        let receipts = page.iter().flat_map(|block| block.get_receipts());
                        for (transfer, sequence) in receipts.filter_map(|receipt| receipt.get_payment()) {
                            self.encoded_transfers.insert(encode(transfer));
                            next_sequence = sequence + 1;
                        }
                    }
                    Ok(ReceiptsResult::Page(_)) | Err(ClientError::Unavailable(_)) => {
                        unexamined_parts.push(next_sequence..=last_sequence);
                        break;
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        self.unexamined_parts.insert(range, unexamined_parts);
        Ok(())
    }
}
