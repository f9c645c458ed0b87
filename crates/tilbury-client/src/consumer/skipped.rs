//! The payments that another database has processed. Their effects are lost, so their receipts show which later payments
//! would repeat one.

use std::collections::HashSet;

use tilbury_api::ReceiptStream;
use tilbury_types::{Transfer, encode};

use super::ranges::Range;
use crate::ClientError;
use crate::query::{QueryClient, ReceiptsResult};

/// What one process has fetched of the skipped payments.
#[derive(Default)]
pub(super) struct SkippedPayments {
    /// The ranges whose every payment is in `encoded_transfers`, or is pruned.
    examined_ranges: Vec<Range>,
    encoded_transfers: HashSet<Vec<u8>>,
}

impl SkippedPayments {
    pub(super) fn is_examined(&self, range: &Range) -> bool {
        self.examined_ranges.contains(range)
    }

    pub(super) fn contains_transfer(&self, transfer: &Transfer) -> bool {
        !self.encoded_transfers.is_empty() && self.encoded_transfers.contains(&encode(transfer))
    }

    /// Adds the payments of `stream` in `range` that any gateway retains. If all fail, `range` stays unexamined.
    pub(super) async fn fetch_range(
        &mut self,
        client: &mut QueryClient,
        stream: ReceiptStream,
        range: Range,
    ) -> Result<(), ClientError> {
        let mut next_sequence = *range.start();
        while range.contains(&next_sequence) {
            match client.fetch_receipts(stream, next_sequence, Some(*range.end())).await {
                Ok(ReceiptsResult::Pruned { first_retained_sequence }) => next_sequence = first_retained_sequence,
                Ok(ReceiptsResult::Page(page)) if !page.is_empty() => {
                    let receipts = page.iter().flat_map(|block| block.get_receipts());
                    for (transfer, sequence) in receipts.filter_map(|receipt| receipt.get_payment()) {
                        self.encoded_transfers.insert(encode(transfer));
                        next_sequence = sequence + 1;
                    }
                }
                Ok(ReceiptsResult::Page(_)) | Err(ClientError::Unavailable(_)) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
        self.examined_ranges.push(range);
        Ok(())
    }
}
