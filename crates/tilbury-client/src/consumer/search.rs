//! The requests that a consumer makes beside its subscription.

use tilbury_api::ReceiptStream;
use tilbury_light::VerifiedReceipts;

use super::ranges::Range;
use crate::ClientError;
use crate::query::{QueryClient, ReceiptsResult};

/// The result of a search, and the client that verified it.
pub(super) struct Finding {
    pub(super) client: QueryClient,
    /// The lane's missing payments, or the account's outgoing receipts.
    pub(super) stream: ReceiptStream,
    /// The last requested sequence number.
    pub(super) last_sequence: u64,
    pub(super) page: Result<Vec<VerifiedReceipts>, ClientError>,
}

/// Finds the first page of `stream` within `ranges` that any gateway has, or an empty one.
pub(super) async fn search_receipts(mut client: QueryClient, stream: ReceiptStream, ranges: Vec<Range>) -> Finding {
    let (last_sequence, mut page) = (ranges.last().map_or(0, |range| *range.end()), Ok(Vec::new()));
    'ranges: for range in ranges {
        let mut from_sequence = *range.start();
        while range.contains(&from_sequence) {
            page = match client.fetch_receipts(stream, from_sequence, Some(*range.end())).await {
                Ok(ReceiptsResult::Pruned { first_retained_sequence }) => {
                    from_sequence = first_retained_sequence;
                    continue;
                }
                Ok(ReceiptsResult::Page(page)) => Ok(page),
                Err(ClientError::Unavailable(_)) => Ok(Vec::new()),
                Err(error) => Err(error),
            };
            if page.as_ref().is_ok_and(Vec::is_empty) {
                continue 'ranges;
            }
            break 'ranges;
        }
    }
    Finding { client, stream, last_sequence, page }
}
