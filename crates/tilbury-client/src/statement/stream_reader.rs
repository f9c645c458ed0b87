//! Reads a range of one stream's receipts in order, from pages that are fetched and verified concurrently.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use tilbury_api::{MAX_PAGE_RECEIPT_COUNT, ReceiptStream};
use tilbury_light::VerifiedReceipts;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::StatementError;
use crate::{QueryClient, ReceiptsResult};

/// Receipts that the account proof counts, and that every reachable gateway reports as pruned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingRange {
    /// Their stream.
    pub stream: ReceiptStream,
    /// Their sequence numbers.
    pub sequences: RangeInclusive<u64>,
    /// The proven upper bound of the Unix times of their blocks.
    pub latest_time_ms: u64,
}

/// Consecutive receipts. If they end before the requested range does, `first_retained_sequence` is the next one.
struct Page {
    blocks: Vec<VerifiedReceipts>,
    first_retained_sequence: Option<u64>,
}

/// Fetches `sequences`, which an account proof has counted, up to the first pruned receipt.
async fn fetch_page(
    client: &mut QueryClient,
    stream: ReceiptStream,
    mut sequences: Range<u64>,
) -> Result<Page, StatementError> {
    let mut page = Page { blocks: Vec::new(), first_retained_sequence: None };
    while !sequences.is_empty() && page.first_retained_sequence.is_none() {
        match client.fetch_receipts(stream, sequences.start, Some(sequences.end - 1)).await? {
            ReceiptsResult::Page(blocks) if blocks.is_empty() => {
                return Err(StatementError::WithheldReceipt { stream, sequence: sequences.start });
            }
            ReceiptsResult::Page(blocks) => {
                sequences.start += blocks.iter().map(|block| block.get_receipts().len() as u64).sum::<u64>();
                page.blocks.extend(blocks);
            }
            ReceiptsResult::Pruned { first_retained_sequence } => {
                page.first_retained_sequence = Some(first_retained_sequence);
            }
        }
    }
    Ok(page)
}

/// Returns how many of the first `counter` receipts of `stream` are proven to precede `time_ms`, by binary search.
pub(super) async fn count_earlier_receipts(
    client: &mut QueryClient,
    stream: ReceiptStream,
    counter: u64,
    time_ms: u64,
) -> Result<u64, StatementError> {
    let (mut earlier_count, mut candidates) = (0, 1..counter + 1);
    while time_ms > 0 && !candidates.is_empty() {
        let sequence = candidates.start.midpoint(candidates.end);
        let page = fetch_page(client, stream, sequence..sequence + 1).await?;
        match page.first_retained_sequence {
            // A claim of pruning narrows the search, but proves no time.
            Some(first_retained_sequence) => candidates.start = first_retained_sequence,
            None if page.blocks[0].get_block().get_timestamp_ms() < time_ms => {
                (earlier_count, candidates.start) = (sequence, sequence + 1);
            }
            None => candidates.end = sequence,
        }
    }
    Ok(earlier_count)
}

/// The task returns its client too, because a conflict that it detects must freeze the caller's state.
type PageTask = AbortOnDropHandle<(QueryClient, Result<Page, StatementError>)>;

pub(super) struct StreamReader {
    stream: ReceiptStream,
    /// The receipts that have not been requested.
    sequences: Range<u64>,
    /// The sequence number after the receipts that have been returned, buffered or found missing.
    next_sequence: u64,
    max_task_count: usize,
    permits: Arc<Semaphore>,
    tasks: VecDeque<PageTask>,
    blocks: VecDeque<VerifiedReceipts>,
    /// `latest_time_ms` is `u64::MAX` until a later receipt arrives.
    missing_ranges: Vec<MissingRange>,
}

impl StreamReader {
    pub(super) fn new(
        client: &QueryClient,
        stream: ReceiptStream,
        sequences: Range<u64>,
        max_task_count: usize,
        permits: Arc<Semaphore>,
    ) -> Self {
        let (next_sequence, (tasks, blocks, missing_ranges)) = (sequences.start, Default::default());
        let mut reader =
            Self { stream, sequences, next_sequence, max_task_count, permits, tasks, blocks, missing_ranges };
        reader.spawn_tasks(client);
        reader
    }

    pub(super) fn get_stream(&self) -> ReceiptStream {
        self.stream
    }

    /// Returns the next available receipts, which share a block, or `None` at the end of the range.
    pub(super) async fn read_receipts(
        &mut self,
        client: &mut QueryClient,
    ) -> Result<Option<VerifiedReceipts>, StatementError> {
        while self.blocks.is_empty() {
            let Some(task) = self.tasks.pop_front() else { break };
            let (task_client, page) = task.await.expect("a page task is not aborted, and does not panic");
            client.adopt_light_client(task_client.get_light_client())?;
            client.select_gateway(task_client.get_gateway_index());
            self.accept_page(page?);
            self.spawn_tasks(client);
        }
        Ok(self.blocks.pop_front())
    }

    /// Returns the missing receipts. All precede the block of the account proof, which has `proof_time_ms`.
    pub(super) fn into_missing_ranges(self, proof_time_ms: u64) -> impl Iterator<Item = MissingRange> {
        let limit_time = move |range: MissingRange| MissingRange {
            latest_time_ms: range.latest_time_ms.min(proof_time_ms.saturating_sub(1)),
            ..range
        };
        self.missing_ranges.into_iter().map(limit_time)
    }

    fn accept_page(&mut self, Page { blocks, first_retained_sequence }: Page) {
        if let Some((range, receipts)) = self.missing_ranges.last_mut().zip(blocks.first()) {
            range.latest_time_ms = range.latest_time_ms.min(receipts.get_block().get_timestamp_ms());
        }
        self.next_sequence += blocks.iter().map(|block| block.get_receipts().len() as u64).sum::<u64>();
        self.blocks = blocks.into();
        let Some(end_sequence) = first_retained_sequence.map(|it| it.min(self.sequences.end)) else { return };
        let previous_range = self.missing_ranges.pop_if(|range| range.sequences.end() + 1 == self.next_sequence);
        let sequences = previous_range.map_or(self.next_sequence, |range| *range.sequences.start())..=end_sequence - 1;
        self.missing_ranges.push(MissingRange { stream: self.stream, sequences, latest_time_ms: u64::MAX });
        self.tasks.clear();
        (self.sequences.start, self.next_sequence) = (end_sequence, end_sequence);
    }

    fn spawn_tasks(&mut self, client: &QueryClient) {
        while self.tasks.len() < self.max_task_count && !self.sequences.is_empty() {
            let end_sequence = self.sequences.end.min(self.sequences.start + MAX_PAGE_RECEIPT_COUNT as u64);
            let sequences = std::mem::replace(&mut self.sequences.start, end_sequence)..end_sequence;
            let (mut client, stream, permits) = (client.clone_without_store(), self.stream, self.permits.clone());
            self.tasks.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let _permit = permits.acquire().await;
                let page = fetch_page(&mut client, stream, sequences).await;
                (client, page)
            })));
        }
    }
}
