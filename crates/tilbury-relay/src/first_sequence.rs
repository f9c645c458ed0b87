//! The first sequence number of a new contract. One that is too high skips payments, and one that is too low repeats them.

use std::ops::Range;
use std::time::Duration;

use alloy::primitives::Address;
use tilbury_api::{ReceiptStream, Status, paths};
use tilbury_client::{ClientError, GatewayPool, QueryClient, QueryConfig, ReceiptsResult};
use tilbury_light::LightClient;
use tilbury_types::{Address as Account, ChainId, Height, Lane};

use crate::contract::TilburyBridge;
use crate::{BridgeConfig, Partner, RelayError};

/// A first sequence number is not shown to be right.
#[derive(Debug, thiserror::Error)]
pub enum FirstSequenceError {
    /// The previous contract pays another lane.
    #[error("contract {0} pays another chain, account or lane")]
    OtherLane(Address),
    /// The previous contract can still pay.
    #[error("contract {0} is not frozen, so it could pay the same payments: call freezeClient on it first")]
    NotFrozen(Address),
    /// The payment before the first one is not older than the trusted state.
    #[error(
        "payment {} was not final at the state's height {trusted_height}, so a contract with first sequence \
         {first_sequence} would skip future ones: check the number, and run `tilbury light sync` after the previous \
         bridge has stopped",
        first_sequence - 1
    )]
    TooHigh {
        /// The refused number.
        first_sequence: u64,
        /// The finalized height of the light client.
        trusted_height: Height,
    },
    /// The gateways lack receipts that can be later than a fork.
    #[error(
        "payment {sequence} is pruned, and can be above height {fork_height}: pass first a --gateway that has every receipt above that height"
    )]
    Pruned {
        /// The last payment that no gateway has.
        sequence: u64,
        /// The height of the last block that both forks have.
        fork_height: Height,
    },
    /// The previous contract cannot be read.
    #[error(transparent)]
    Partner(#[from] RelayError),
    /// No gateway has answered.
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// Returns a range that starts at the next sequence number of `previous_contract`, which must be frozen and pay the same
/// lane. It is empty, unless that contract has yet to park those payments after a fork.
///
/// # Errors
/// Returns [`FirstSequenceError::OtherLane`], [`FirstSequenceError::NotFrozen`] or [`FirstSequenceError::Partner`].
pub async fn fetch_first_sequence(
    partner: &Partner,
    previous_contract: Address,
    (chain_id, account, lane): (ChainId, Account, Lane),
) -> Result<Range<u64>, FirstSequenceError> {
    let state = partner.fetch_state(previous_contract).await?;
    if (state.chain_id, state.account, state.lane) != (chain_id, account, lane) {
        return Err(FirstSequenceError::OtherLane(previous_contract));
    }
    if !state.is_frozen {
        return Err(FirstSequenceError::NotFrozen(previous_contract));
    }
    let mut sequences = state.next_sequence..state.next_sequence;
    if partner.has_fork_recovery(previous_contract).await? {
        let bridge = TilburyBridge::new(previous_contract, partner.get_provider());
        let end_sequence = bridge.reviewEndSequence().call().await.map_err(|error| partner.convert_error(error))?;
        sequences.end = sequences.end.max(end_sequence);
    }
    Ok(sequences)
}

/// Returns the first sequence number of `stream` whose payment is above `fork_height` on the chain of `query`, or does not
/// exist there, and at most `next_sequence`. Both forks have the payments before it.
///
/// # Errors
/// Returns [`FirstSequenceError::Pruned`] or [`FirstSequenceError::Client`].
pub async fn find_fork_sequence(
    query: &mut QueryClient,
    stream: ReceiptStream,
    fork_height: Height,
    next_sequence: u64,
) -> Result<u64, FirstSequenceError> {
    // A binary search. A withheld payment lowers the result, which only parks more payments.
    let (mut candidates, mut pruned_sequence) = (1..next_sequence, None);
    while !candidates.is_empty() {
        let sequence = candidates.start.midpoint(candidates.end);
        match query.fetch_receipts(stream, sequence, Some(sequence)).await? {
            ReceiptsResult::Page(page) if page.first().is_some_and(|it| it.get_block().get_height() <= fork_height) => {
                (candidates.start, pruned_sequence) = (sequence + 1, None);
            }
            ReceiptsResult::Page(_) => candidates.end = sequence,
            ReceiptsResult::Pruned { .. } => (candidates.start, pruned_sequence) = (sequence + 1, Some(sequence)),
        }
    }
    if let Some(sequence) = pruned_sequence {
        let status: Status = query.fetch_json(paths::STATUS).await?;
        if status.first_receipt_height.0 > fork_height.0 + 1 {
            return Err(FirstSequenceError::Pruned { sequence, fork_height });
        }
    }
    Ok(candidates.start)
}

/// Checks that the payment before `config.first_sequence`, which is above 1, was final at the height of `client`. That
/// height was fixed before the deployment began, so no payment during the deployment can confirm a wrong number.
///
/// # Errors
/// Returns [`FirstSequenceError::TooHigh`] or [`FirstSequenceError::Client`].
pub async fn check_first_sequence(
    config: &BridgeConfig,
    client: &LightClient,
    pool: GatewayPool,
) -> Result<(), FirstSequenceError> {
    let BridgeConfig { account, lane, first_sequence, .. } = *config;
    let (trusted_height, last_sequence) = (client.get_finalized_height(), first_sequence - 1);
    // A block of any age suffices, so a lane can also move during a halt.
    let max_staleness = Duration::from_millis(client.get_parameters().trusting_period_ms);
    let mut query = QueryClient::new(pool, client.clone(), QueryConfig { max_staleness, ..QueryConfig::default() });
    let stream = ReceiptStream::new(account, Some(lane));
    let is_confirmed = match query.fetch_receipts(stream, last_sequence, Some(last_sequence)).await? {
        ReceiptsResult::Page(page) => {
            page.first().is_some_and(|block| block.get_block().get_height() <= trusted_height)
        }
        // The payment is proven to exist, and is older than the gateways' retention.
        ReceiptsResult::Pruned { .. } => true,
    };
    is_confirmed.then_some(()).ok_or(FirstSequenceError::TooHigh { first_sequence, trusted_height })
}
