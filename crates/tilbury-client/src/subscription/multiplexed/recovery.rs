//! Asks every gateway for the receipts that the connected one has pruned.

use std::collections::{HashSet, VecDeque};
use std::task::{Context, Poll};

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use tilbury_api::{ReceiptStream, StreamTable};

use crate::QueryClient;
use crate::subscription::source::{Recovered, pass_gap};
use crate::timeouts::RECOVERY_RETRY_DELAY;

const MAX_CONCURRENT_RECOVERY_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Recoveries {
    /// The streams of `queue` and of `attempts`, and those whose result is being yielded.
    streams: HashSet<ReceiptStream>,
    queue: VecDeque<ReceiptStream>,
    attempts: FuturesUnordered<BoxFuture<'static, (ReceiptStream, Recovered)>>,
}

impl Recoveries {
    pub(super) fn has_stream(&self, stream: &ReceiptStream) -> bool {
        self.streams.contains(stream)
    }

    pub(super) fn add_stream(&mut self, stream: ReceiptStream) {
        if self.streams.insert(stream) {
            self.queue.push_back(stream);
        }
    }

    /// Ends the recovery of `stream`, which [`Self::poll_result`] has returned.
    pub(super) fn finish_stream(&mut self, stream: &ReceiptStream) {
        self.streams.remove(stream);
    }

    /// Polls for one page, or gap, of any stream from its position in `table`.
    pub(super) fn poll_result(
        &mut self,
        context: &mut Context<'_>,
        table: &StreamTable,
        create_client: impl Fn() -> QueryClient,
    ) -> Option<(ReceiptStream, Recovered)> {
        while self.attempts.len() < MAX_CONCURRENT_RECOVERY_COUNT
            && let Some(stream) = self.queue.pop_front()
        {
            let Some(next_sequence) = table.get_next_sequence(&stream) else {
                self.finish_stream(&stream);
                continue;
            };
            let attempt = pass_gap(create_client().into(), stream, next_sequence, false);
            self.attempts.push(Box::pin(async move {
                let (client, result) = attempt.await;
                if result.as_ref().map_or(client.get_light_client().get_conflict().is_none(), Vec::is_empty) {
                    tokio::time::sleep(RECOVERY_RETRY_DELAY).await;
                }
                (stream, (client, result))
            }));
        }
        match self.attempts.poll_next_unpin(context) {
            Poll::Ready(result) => result,
            Poll::Pending => None,
        }
    }
}
