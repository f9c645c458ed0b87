//! What the administrator states about forks when a contract is recovered or replaced. The contract cannot tell, because it
//! keeps no record of the blocks whose payments it has paid.

use std::path::Path;

use anyhow::ensure;
use tilbury_api::ReceiptStream;
use tilbury_client::{GatewayPool, QueryClient, QueryConfig};
use tilbury_consumer::open_state_store;
use tilbury_keys::resolve_secret_argument;
use tilbury_light::LightClient;
use tilbury_relay::find_fork_sequence;
use tilbury_types::Height;

#[derive(clap::Args)]
pub(super) struct HistoryArguments {
    /// After a fork: the height of the last block that both chains have, or any lower one. Stop the abandoned chain first.
    /// Later payments are parked if the contract has used their sequence numbers.
    #[arg(long, value_name = "HEIGHT", requires = "gateway_urls")]
    pub(super) fork_height: Option<u64>,
    /// Confirm that the chain has not forked since the contract's start or last recovery.
    #[arg(long, conflicts_with = "fork_height")]
    no_fork: bool,
    /// A gateway of the continuing chain, for --fork-height or a --first-sequence above 1. Repeat it for failover.
    #[arg(long = "gateway", value_name = "URL", value_delimiter = ',', value_parser = resolve_secret_argument)]
    pub(super) gateway_urls: Vec<String>,
}

impl HistoryArguments {
    /// Returns the sequence number to which a contract at `next_sequence` must return, or `None` without a fork. After a fork,
    /// it advances `client` and its file `state_path` beyond every block of the abandoned chain, unless `is_resumed`.
    pub(super) async fn locate_fork(
        &self,
        state_path: &Path,
        client: &mut LightClient,
        stream: ReceiptStream,
        next_sequence: u64,
        is_resumed: bool,
    ) -> anyhow::Result<Option<u64>> {
        let Some(fork_height) = self.fork_height else {
            ensure!(
                self.no_fork,
                "after a fork, the contract could pay the abandoned chain's payments and skip others: pass --fork-height and \
                 --gateway, or --no-fork if the chain has not forked"
            );
            return Ok(None);
        };
        let (pool, store) = (GatewayPool::new(&self.gateway_urls)?, open_state_store(state_path)?);
        let mut query = QueryClient::with_store(pool, store, QueryConfig::default())?;
        // A resumed transaction needs the header that its first run has stored.
        if !is_resumed {
            query.fetch_settled_account(&stream.get_address()).await?;
            client.clone_from(query.get_light_client());
        }
        Ok(Some(
            find_fork_sequence(&mut query.clone_without_store(), stream, Height(fork_height), next_sequence).await?,
        ))
    }
}
