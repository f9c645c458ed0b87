//! An account proof that a gateway which lags cannot make older than the call.

use std::collections::BTreeMap;
use std::time::Duration;

use tilbury_light::VerifiedAccount;
use tilbury_types::Address;
use tokio::time::{sleep, timeout};

use super::QueryClient;
use crate::ClientError;
use crate::timeouts::BLOCK_POLL_INTERVAL;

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
        let answers = self.get_pool().query_gateways(
            |_| true,
            |index, _| {
                let mut copy = self.clone_for_gateway(index);
                async move {
                    let result = timeout(response_timeout, copy.fetch_account(address)).await;
                    (copy, matches!(result, Ok(Ok(_))))
                }
            },
        );
        let mut copies = BTreeMap::new();
        for (index, (copy, has_answered)) in answers.collect_all().await {
            self.adopt_light_client(&copy.light_client)?;
            copies.extend(has_answered.then_some((index, copy)));
        }
        self.check_usable()?;
        // The two following blocks can have been proposed before the call. This bound holds with a wrong clock too.
        let min_height = self.light_client.get_finalized_height().0 + 3;
        let answering_indices = Vec::from_iter(copies.keys().copied());
        let polls = self.get_pool().query_gateways(
            |index| answering_indices.contains(&index),
            |index, _| {
                let mut copy = copies.remove(&index).expect("each selected gateway has a copy");
                async move {
                    loop {
                        sleep(BLOCK_POLL_INTERVAL).await;
                        let (account, _) = copy.fetch_account(address).await?;
                        let block = account.get_block();
                        if block.get_height().0 >= min_height && block.get_timestamp_ms() >= min_time_ms {
                            return Ok::<_, ClientError>((copy.light_client, account));
                        }
                    }
                }
            },
        );
        let (index, (light_client, account)) = match timeout(block_timeout, polls.find_first_success()).await {
            Ok(Ok(answer)) => answer,
            Ok(Err(mut errors)) => return errors.pop().map_or(Ok(None), Err),
            Err(_) => return Ok(None),
        };
        let claim = light_client.create_claim(account.get_block());
        let confirmation = self.clone_without_store().confirm_claim(claim, Some(index), 1);
        let Ok(copy) = timeout(block_timeout + response_timeout, confirmation).await else { return Ok(None) };
        self.adopt_light_client(&copy)?;
        self.adopt_light_client(&light_client)?;
        self.select_gateway(index);
        self.check_usable().map(|()| Some(account))
    }
}
