//! The wait for a block that shows the present state. Calls that arrive together share its requests.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, WeakShared};
use tilbury_client::{ClientError, QueryClient};
use tilbury_types::Height;
use tokio::time::{Instant, sleep_until};

use super::OrderClient;

/// Time for which a poll collects calls before it starts.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(100);

/// A poll that answers every call before its `start_time`.
pub(super) struct PresentPoll {
    start_time: Instant,
    height: WeakShared<BoxFuture<'static, Option<Height>>>,
}

impl OrderClient {
    /// Returns a height whose state includes every receipt that is final at the call, or `None` if no gateway proves one.
    pub(super) async fn await_present_height(&self) -> Option<Height> {
        let height = {
            let mut next_poll = self.0.next_poll.lock();
            let unstarted_poll = next_poll.as_ref().filter(|poll| poll.start_time > Instant::now());
            unstarted_poll.and_then(|poll| poll.height.upgrade()).unwrap_or_else(|| {
                let start_time = Instant::now() + COLLECTION_INTERVAL;
                let height = self.clone().poll_present_height(start_time).boxed().shared();
                *next_poll = height.downgrade().map(|height| PresentPoll { start_time, height });
                height
            })
        };
        height.await
    }

    async fn poll_present_height(self, start_time: Instant) -> Option<Height> {
        sleep_until(start_time).await;
        self.advance_to_present().await.ok()?.previous()
    }

    /// Advances the trusted state to a block from after the call, and returns its height. A denial must reach the trusted
    /// state's block, so a lagging gateway then hides no receipt.
    pub(super) async fn advance_to_present(&self) -> Result<Height, ClientError> {
        let account = self.0.account;
        let query = |mut client: QueryClient| async move { (client.fetch_settled_account(&account).await, client) };
        Ok(Box::pin(self.run_limited_query(None, query)).await?.0.get_block().get_height())
    }
}
