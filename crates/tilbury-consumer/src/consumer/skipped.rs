//! The payments that another database has processed. Their effects are lost, so their receipts show which later payments
//! would repeat one.

use std::collections::{BTreeSet, HashMap};

use tilbury_api::ReceiptStream;
use tilbury_types::{Amount, Transfer, encode};

use super::payment::RepeatRule;
use super::ranges::Range;
use tilbury_client::{ClientError, QueryClient, ReceiptsResult};

/// What one process has fetched of the skipped payments.
#[derive(Default)]
pub(super) struct SkippedPayments {
    /// For each requested range, the parts that were not served, and that a gateway which failed may retain.
    unexamined_parts: HashMap<Range, Vec<Range>>,
    /// The amounts of the fetched payments, by [`encode_terms`].
    amounts: HashMap<Vec<u8>, Vec<Amount>>,
    /// The first and last number of each fetched page.
    fetched_ranges: BTreeSet<(u64, u64)>,
}

fn encode_terms(transfer: &Transfer) -> Vec<u8> {
    encode(&(transfer.asset, &transfer.reference))
}

impl SkippedPayments {
    pub(super) fn is_examined(&self, range: &Range) -> bool {
        self.unexamined_parts.get(range).is_some_and(Vec::is_empty)
    }

    /// Applies `rule` to `transfer`, which follows the payments in `skipped_ranges`.
    pub(super) fn find_parked_reason(
        &self,
        transfer: &Transfer,
        rule: RepeatRule,
        skipped_ranges: &[Range],
    ) -> Option<&'static str> {
        let mut ranges = skipped_ranges.iter().filter(|range| *range.end() >= rule.first_sequence).peekable();
        ranges.peek()?;
        let amounts = self.amounts.get(&encode_terms(transfer)).map_or(&[][..], Vec::as_slice);
        if amounts.contains(&transfer.amount) {
            return Some(rule.parked_reason);
        }
        let is_covered = amounts.iter().map(|amount| amount.0).fold(0, u64::saturating_add) >= transfer.amount.0;
        (is_covered || !ranges.all(|range| self.is_fetched(range))).then_some(rule.uncertain_reason)
    }

    fn is_fetched(&self, range: &Range) -> bool {
        let pass_page = |next: u64, (first, last): &(u64, u64)| if *first <= next { next.max(last + 1) } else { next };
        self.fetched_ranges.iter().fold(*range.start(), pass_page) > *range.end()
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
                match client.fetch_reachable_receipts(stream, next_sequence, Some(last_sequence)).await {
                    Ok(ReceiptsResult::Pruned { first_retained_sequence }) => {
                        let pool = client.get_pool();
                        if !(0..pool.get_gateways().len()).all(|index| pool.is_available(index)) {
                            unexamined_parts.push(next_sequence..=last_sequence.min(first_retained_sequence - 1));
                        }
                        next_sequence = first_retained_sequence;
                    }
                    Ok(ReceiptsResult::Page(page)) if !page.is_empty() => {
                        let first_sequence = next_sequence;
                        let receipts = page.iter().flat_map(|block| block.get_receipts());
                        for (transfer, sequence) in receipts.filter_map(|receipt| receipt.get_payment()) {
                            self.amounts.entry(encode_terms(transfer)).or_default().push(transfer.amount);
                            next_sequence = sequence + 1;
                        }
                        self.fetched_ranges.insert((first_sequence, next_sequence - 1));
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
