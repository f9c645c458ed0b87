//! An account proof that a gateway which lags cannot make older than the call.

use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use tilbury_light::VerifiedAccount;
use tilbury_types::Address;
use tokio::time::{sleep, timeout};

use super::{POLL_INTERVAL, QueryClient};
use crate::ClientError;

impl QueryClient {
    /// Returns the record of `address` before a block that follows the finalized block of every gateway that answers, and
    /// whose time is at least `min_time_ms`, or `None` if no gateway proves one within `block_timeout`. Either a current
    /// gateway or a correct `min_time_ms` makes the record include every receipt that was final at the call.
    pub async fn fetch_later_account(
        &mut self,
        address: &Address,
        min_time_ms: u64,
        block_timeout: Duration,
    ) -> Result<Option<VerifiedAccount>, ClientError> {
        // The copies below need not catch up each.
        self.fetch_account(address).await?;
        let response_timeout = self.get_response_timeout();
        let requests = (0..self.get_pool().get_gateways().len()).map(|index| {
            let mut copy = self.clone_for_gateway(index);
            async move {
                let result = timeout(response_timeout, copy.fetch_account(address)).await;
                (index, copy, matches!(result, Ok(Ok(_))))
            }
        });
        let mut copies = Vec::new();
        for (index, copy, has_answered) in join_all(requests.collect::<Vec<_>>()).await {
            self.adopt_light_client(&copy.light_client)?;
            copies.extend(has_answered.then_some((index, copy)));
        }
        self.check_usable()?;
        // The two following blocks can have been proposed before the call. This bound holds with a wrong clock too.
        let min_height = self.light_client.get_finalized_height().0 + 3;
        let poll_gateway = |(index, mut copy): (usize, Self)| {
            Box::pin(async move {
                loop {
                    sleep(POLL_INTERVAL).await;
                    let (account, _) = copy.fetch_account(address).await?;
                    let block = account.get_block();
                    if block.get_height().0 >= min_height && block.get_timestamp_ms() >= min_time_ms {
                        return Ok::<_, ClientError>((index, copy.light_client, account));
                    }
                }
            })
        };
        if copies.is_empty() {
            return Ok(None);
        }
        let requests: Vec<_> = copies.into_iter().map(poll_gateway).collect();
        let Ok(result) = timeout(block_timeout, select_ok(requests)).await else { return Ok(None) };
        let (index, light_client, account) = result?.0;
        let claim = light_client.create_claim(account.get_block());
        let confirmation = self.clone_without_store().confirm_claim(claim, Some(index), 1);
        let Ok(copy) = timeout(block_timeout + response_timeout, confirmation).await else { return Ok(None) };
        self.adopt_light_client(&copy)?;
        self.adopt_light_client(&light_client)?;
        self.select_gateway(index);
        self.check_usable().map(|()| Some(account))
    }
}
