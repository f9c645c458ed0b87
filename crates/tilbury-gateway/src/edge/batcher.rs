//! Merges the items of concurrent callers into one request.

use std::sync::Arc;
use std::time::Duration;

use tilbury_api::{ErrorCode, MAX_REQUEST_BODY_SIZE};
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::failure::{Failure, Result};

/// Maximum number of batches in progress. While it is reached, the next batch grows.
const MAX_CONCURRENT_BATCH_COUNT: usize = 32;

/// A caller's items. Its result has what the whole batch shares, and one output per item.
type Call<Item, Shared, Output> = (Vec<Item>, oneshot::Sender<Result<(Shared, Vec<Output>)>>);

/// Every waiting call belongs to a client's request, so the limits of those bound the queue.
pub(super) struct Batcher<Item, Shared, Output>(mpsc::UnboundedSender<Call<Item, Shared, Output>>);

impl<Item: Send + 'static, Shared: Clone + Send + 'static, Output: Send + 'static> Batcher<Item, Shared, Output> {
    /// Starts a task that passes up to `max_length` items to `process_batch`, whose sizes by `get_size` fit one request. A call
    /// leaves at once, unless an incomplete batch has left within `min_interval`.
    pub(super) fn start<F: Future<Output = Result<(Shared, Vec<Output>)>> + Send + 'static>(
        max_length: usize,
        get_size: fn(&Item) -> usize,
        min_interval: Duration,
        process_batch: impl Fn(Vec<Item>) -> F + Send + 'static,
    ) -> Self {
        let (sender, mut calls) = mpsc::unbounded_channel::<Call<Item, Shared, Output>>();
        let (permits, mut excess_call) = (Arc::new(Semaphore::new(MAX_CONCURRENT_BATCH_COUNT)), None);
        tokio::spawn(async move {
            while let Some(first_call) = if excess_call.is_some() { excess_call.take() } else { calls.recv().await } {
                let (permit, mut items, mut replies) = (permits.clone().acquire_owned().await, Vec::new(), Vec::new());
                let mut body_size = size_of::<u32>();
                for (call_items, reply) in
                    std::iter::once(first_call).chain(std::iter::from_fn(|| calls.try_recv().ok()))
                {
                    body_size += call_items.iter().map(get_size).sum::<usize>();
                    let is_full = items.len() + call_items.len() > max_length || body_size > MAX_REQUEST_BODY_SIZE;
                    if is_full && !items.is_empty() {
                        excess_call = Some((call_items, reply));
                        break;
                    } else if !reply.is_closed() {
                        replies.push((call_items.len(), reply));
                        items.extend(call_items);
                    }
                }
                let batch = process_batch(items);
                tokio::spawn(async move {
                    let mut result = batch.await.map(|(shared, outputs)| (shared, outputs.into_iter()));
                    for (length, reply) in replies {
                        // The caller may have stopped waiting.
                        let _ = reply.send(match &mut result {
                            Ok((shared, outputs)) => Ok((shared.clone(), outputs.take(length).collect())),
                            Err(failure) => Err(failure.clone()),
                        });
                    }
                    drop(permit);
                });
                if excess_call.is_none() {
                    tokio::time::sleep(min_interval).await;
                }
            }
        });
        Self(sender)
    }

    pub(super) async fn process_items(&self, items: Vec<Item>) -> Result<(Shared, Vec<Output>)> {
        let (reply, result) = oneshot::channel();
        // A call that is dropped closes its reply channel.
        let _ = self.0.send((items, reply));
        result.await.map_err(|_| Failure::new(ErrorCode::Internal, "the edge is shutting down"))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn concurrent_calls_share_batches_and_get_their_own_outputs() {
        let double_items = async |items: Vec<u32>| Ok((items.len(), Vec::from_iter(items.iter().map(|item| 2 * item))));
        let batcher = Batcher::start(4, size_of_val, Duration::ZERO, double_items);
        let calls = [vec![1], vec![], vec![2, 3], vec![4, 5], vec![6, 7]].map(|items| batcher.process_items(items));
        let results = futures_util::future::try_join_all(calls).await.unwrap();
        assert_eq!(results, [(3, vec![2]), (3, vec![]), (3, vec![4, 6]), (4, vec![8, 10]), (4, vec![12, 14])]);
    }
}
