//! The positions from which a feed resumes.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tilbury_api::ReceiptStream;
use tilbury_client::QueryClient;
use tilbury_payer::Payer;
use tilbury_types::{Address, Lane};
use utoipa::ToSchema;

use crate::error::{Result, ServiceError};

/// Time between two requests for an account that does not count the latest final block yet.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// One receipt of one stream.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Position {
    #[schema(value_type = String)]
    pub(crate) account: Address,
    /// The lane that has received a payment, or null for the account's outgoing receipts.
    lane: Option<u8>,
    /// The position in the stream, from 1.
    pub(crate) sequence: u64,
}

impl Position {
    pub(crate) fn new(stream: ReceiptStream, sequence: u64) -> Self {
        Self { account: stream.get_address(), lane: stream.get_lane().map(|lane| lane.0 as u8), sequence }
    }

    pub(crate) fn to_stream(self) -> ReceiptStream {
        ReceiptStream::new(self.account, self.lane.map(|lane| Lane(lane.into())))
    }
}

/// Returns the time of a block that follows every receipt which is final now, whatever the local clock says.
pub(crate) async fn fetch_present_time_ms(client: &Payer) -> u64 {
    let address = client.get_account();
    loop {
        let query = |mut client: QueryClient| async move { (client.fetch_settled_account(&address).await, client) };
        match client.run_query(query).await {
            Ok((account, _)) => return account.get_block().get_timestamp_ms(),
            // The subscription reports the gateways' failures.
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Proves that each of `positions` is that of a receipt. Otherwise the caller's database belongs to another chain or
/// account, and the feed would skip payments.
pub(crate) async fn check_positions(client: &Payer, mut positions: Vec<Position>) -> Result<()> {
    let mut present_time_ms = None;
    while !positions.is_empty() {
        let mut addresses = Vec::from_iter(positions.iter().map(|position| position.account));
        addresses.sort_unstable();
        addresses.dedup();
        let query = |mut client: QueryClient| async move { (client.fetch_accounts(&addresses).await, client) };
        // The subscription reports the gateways' failures.
        let accounts = client.run_query(query).await.unwrap_or_default();
        let accounts = BTreeMap::from_iter(accounts.iter().map(|account| (account.get_address(), account)));
        let mut unproven_positions = Vec::new();
        for position in positions {
            let (account, stream) = (accounts.get(&position.account), position.to_stream());
            let counter = account.map_or(0, |account| stream.get_counter(account.get_record()));
            if position.sequence > counter
                && account.is_some_and(|it| {
                    present_time_ms.is_some_and(|time_ms| it.get_block().get_timestamp_ms() >= time_ms)
                })
            {
                let text = serde_json::to_string(&position).expect("every key is a string");
                let message = format!("position {text} is ahead of its stream, which has {counter} receipts");
                return Err(ServiceError::new(StatusCode::CONFLICT, "position_ahead", message));
            }
            unproven_positions.extend((position.sequence > counter).then_some(position));
        }
        positions = unproven_positions;
        match present_time_ms {
            _ if positions.is_empty() => {}
            None => present_time_ms = Some(fetch_present_time_ms(client).await),
            Some(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
    Ok(())
}
