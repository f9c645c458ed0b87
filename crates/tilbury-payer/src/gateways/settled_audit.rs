//! The wait for a block that shows the present state. Calls that arrive together share its requests.

use std::time::Duration;

use futures_util::FutureExt;
use tilbury_client::QueryClient;
use tokio::time::{Instant, sleep_until};

use super::Payer;
use super::queues::{AuditPoll, PollResult};

/// Time for which a poll collects calls before it starts.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(100);

impl Payer {
    /// Returns an audit that includes every receipt which is final at the call. It also advances the trusted state, which a
    /// denial must reach, so a lagging gateway then hides no receipt.
    pub(super) async fn join_audit_poll(&self) -> PollResult {
        let result = {
            let mut next_poll = self.0.next_poll.lock();
            let unstarted_poll = next_poll.as_ref().filter(|poll| poll.start_time > Instant::now());
            unstarted_poll.and_then(|poll| poll.result.upgrade()).unwrap_or_else(|| {
                let start_time = Instant::now() + COLLECTION_INTERVAL;
                let result = self.clone().poll_audit(start_time).boxed().shared();
                *next_poll = result.downgrade().map(|result| AuditPoll { start_time, result });
                result
            })
        };
        result.await
    }

    async fn poll_audit(self, start_time: Instant) -> PollResult {
        sleep_until(start_time).await;
        let account = self.get_account();
        let query = |mut client: QueryClient| async move { (client.fetch_settled_account(&account).await, client) };
        Ok(self.record_audit(&self.run_limited_query(None, query).await?.0))
    }
}
