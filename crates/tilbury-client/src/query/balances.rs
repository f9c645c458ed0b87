//! The balances and the held amounts of one block, from two answers that different backends can give.

use std::collections::BTreeMap;

use tilbury_api::{ControlsView, paths};
use tilbury_light::VerifiedAccount;
use tilbury_types::{Address, Amount, AssetId, Height, Proof};
use tokio::time::{Instant, sleep};

use super::QueryClient;
use super::holds::get_parent_height;
use crate::timeouts::BLOCK_POLL_INTERVAL;
use crate::{ClientError, GatewayError};

/// Number of attempts without a `retry_timeout`. A block can become final between the two answers.
const MIN_ATTEMPT_COUNT: usize = 16;

/// The proven sums of open holds, or `None` for the claim that there are none.
type HeldAmounts = Option<Vec<(AssetId, Amount)>>;

/// The answers so far, by the last block that each includes.
#[derive(Default)]
struct Samples {
    accounts: BTreeMap<Height, (VerifiedAccount, Proof)>,
    held_amounts: BTreeMap<Height, HeldAmounts>,
}

impl Samples {
    fn add_account(&mut self, (account, proof): (VerifiedAccount, Proof)) {
        self.accounts.insert(get_parent_height(account.get_block()), (account, proof));
    }

    /// Returns an account of at least `min_height` with its held amounts. Each change of those has an outgoing receipt, so they
    /// are constant between two records with the same counter.
    fn find_balances(&self, min_height: Height) -> Option<(VerifiedAccount, Proof, HeldAmounts)> {
        let get_counter = |account: &VerifiedAccount| account.get_record().map_or(0, |record| record.outgoing_sequence);
        self.held_amounts.iter().rev().find_map(|(height, amounts)| {
            let (_, (earlier_account, _)) = self.accounts.range(..=height).next_back()?;
            let (_, (account, proof)) = self.accounts.range(min_height.max(*height)..).next()?;
            (get_counter(earlier_account) == get_counter(account))
                .then(|| (account.clone(), proof.clone(), amounts.clone()))
        })
    }
}

impl QueryClient {
    /// Returns the results of [`Self::fetch_settled_account`] and [`Self::fetch_held_amounts`] for one block. The amounts are
    /// `None` if a restricted gateway claims that there are none, and withholds its proof.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_balances(
        &mut self,
        address: &Address,
    ) -> Result<(VerifiedAccount, Proof, HeldAmounts), ClientError> {
        let (account, proof) = self.fetch_settled_account(address).await?;
        if !account.get_block().get_header().get_rules().has_compound_transactions {
            return Ok((account, proof, Some(Vec::new())));
        }
        let (min_height, mut samples) = (get_parent_height(account.get_block()), Samples::default());
        samples.add_account((account, proof));
        let (start_time, mut attempt_count) = (Instant::now(), 0);
        while attempt_count < MIN_ATTEMPT_COUNT || start_time.elapsed() < self.config.retry_timeout {
            attempt_count += 1;
            let mut copy = self.clone_without_store();
            let (held, account) = tokio::try_join!(copy.fetch_held_sample(address), self.fetch_account(address))?;
            samples.add_account(account);
            samples.held_amounts.extend(held);
            if let Some(balances) = samples.find_balances(min_height) {
                return Ok(balances);
            }
            sleep(BLOCK_POLL_INTERVAL).await;
        }
        // A stalled chain and a lagging backend end here too, so the gateway need not be faulty.
        let error = GatewayError::Timeout(start_time.elapsed());
        Err(ClientError::Unavailable(vec![(self.get_pool().get_gateway(self.get_gateway_index()).to_string(), error)]))
    }

    /// Returns the held amounts with their height, or `None` if a gateway neither proves them nor claims that there are none.
    async fn fetch_held_sample(&mut self, address: &Address) -> Result<Option<(Height, HeldAmounts)>, ClientError> {
        match self.fetch_held_amounts(address).await {
            Err(error) if error.is_forbidden() => {}
            result => return result.map(|(amounts, height)| Some((height, Some(amounts)))),
        }
        let view: ControlsView = self.fetch_json(&paths::fill_path(paths::ACCOUNT_CONTROLS, address)).await?;
        Ok(view.height.filter(|_| view.held.is_empty() && !view.hides_amounts).map(|height| (height, None)))
    }
}
