//! Which final block shows the present state (`journal/negative-answers.md`).
//!
//! A header commits to the state after its parent. So a block from after a question includes every receipt that was final
//! at the question. Either a correct local clock or one current gateway keeps an earlier block from passing as such.

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt};
use tilbury_light::{LightClient, VerifiedHeader};
use tilbury_types::Height;
use tokio::time::{Instant, sleep};

use super::QueryClient;
use crate::gateway::{check_age, is_ahead};
use crate::timeouts::{BLOCK_POLL_INTERVAL, MAX_WAIT_STALENESS};
use crate::{ClientError, GatewayAnswers, GatewayError, get_unix_time_ms};

/// A question about the present state.
pub(super) struct PresentQuery {
    time_ms: u64,
    /// When the first proof arrived. A catch-up before it can take any time.
    start_time: Instant,
    /// The lowest height that can answer, once the first proof has arrived.
    min_height: Option<Height>,
    /// For each other gateway, a copy of the state that has followed it.
    heads: GatewayAnswers<BoxFuture<'static, LightClient>>,
}

/// The child of the finalized block can have a commit certificate, and only the next header includes its receipts.
fn compute_min_height(light_client: &LightClient) -> Height {
    light_client.get_finalized_height().next().next()
}

impl QueryClient {
    pub(super) fn start_present_query(&self) -> PresentQuery {
        let (time_ms, start_time) = (get_unix_time_ms(), Instant::now());
        PresentQuery { time_ms, start_time, min_height: None, heads: GatewayAnswers::default() }
    }
}

impl PresentQuery {
    /// Returns whether `block`, which `client` has just verified, answers the question. If not, it waits until the next
    /// request is due, and selects a gateway that is ahead.
    pub(super) async fn accept_block(
        &mut self,
        client: &mut QueryClient,
        block: &VerifiedHeader,
    ) -> Result<bool, ClientError> {
        if self.min_height.is_none() {
            (self.min_height, self.start_time) = (Some(compute_min_height(&client.light_client)), Instant::now());
            self.request_heads(client);
        }
        if Some(block.get_height()) >= self.min_height && block.get_timestamp_ms() > self.time_ms {
            return Ok(true);
        }
        if let Err(error) = self.check_duration(client) {
            let gateway = client.get_pool().get_gateway(client.get_gateway_index());
            return Err(ClientError::Unavailable(vec![(gateway.to_string(), error)]));
        }
        let mut heads = std::pin::pin!(
            self.heads.by_ref().chain(futures_util::stream::pending()).take_until(sleep(BLOCK_POLL_INTERVAL))
        );
        while let Some((index, copy)) = heads.next().await {
            if is_ahead(copy.get_finalized_height(), block.get_height())
                && !is_ahead(client.light_client.get_finalized_height(), copy.get_finalized_height())
            {
                self.min_height = self.min_height.max(Some(compute_min_height(&copy)));
                client.select_gateway(index);
                client.adopt_light_client(&copy)?;
            }
        }
        Ok(false)
    }

    fn request_heads(&mut self, client: &QueryClient) {
        self.heads = client.get_pool().query_gateways(
            |index| index != client.get_gateway_index(),
            |index, _| {
                let mut copy = client.clone_for_gateway(index);
                async move {
                    // A gateway that fails leaves the copy where it was.
                    let _ = copy.catch_up().await;
                    copy.light_client
                }
                .boxed()
            },
        );
    }

    /// An unchanged header ends the wait by becoming stale. This ends it for a client that accepts headers of any age.
    fn check_duration(&self, client: &QueryClient) -> Result<(), GatewayError> {
        let max_staleness = client.config.max_staleness.min(MAX_WAIT_STALENESS) + client.config.retry_timeout;
        check_age(client.light_client.get_parameters(), self.start_time.elapsed().as_millis() as u64, max_staleness)
    }
}
