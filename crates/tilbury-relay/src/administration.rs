//! The calls of the contract's administrator.

use alloy::primitives::{Address, U256};
use alloy::rpc::types::TransactionRequest;
use tilbury_light::LightClient;
use tilbury_types::{Address as Account, Amount, AssetId, ChainId, ChainParameters, Lane, encode};

use crate::calldata::{convert_parameters, encode_key_ys, encode_seats};
use crate::contract::TilburyBridge::{self, EarlierPayouts, LaneConfig};
use crate::lane_move::is_retired;
use crate::{Partner, RelayError};

/// The values of a contract that never change.
#[derive(Clone, Copy, Debug)]
pub struct BridgeConfig {
    /// The account whose payments it pays out.
    pub account: Account,
    /// That account's lane.
    pub lane: Lane,
    /// The first sequence number that it pays.
    pub first_sequence: u64,
    /// The length of a period of the rate limit.
    pub period_s: u64,
}

/// What a contract takes over from the lane's previous one.
#[derive(Clone, Debug, Default)]
pub struct LaneHistory {
    /// It parks the payments below this sequence number, which an abandoned fork can have used.
    pub review_end_sequence: u64,
    /// Its rate limits count these.
    pub payouts: Vec<EarlierPayouts>,
}

/// Deploys a contract whose administrator is the account of `partner`. It is frozen until [`start_bridge`]. If
/// `partner` resumes the transaction of that function, it returns that transaction's contract.
///
/// # Errors
/// Returns the error of [`Partner::send_transaction`].
pub async fn deploy_bridge(
    partner: &mut Partner,
    chain_id: &ChainId,
    parameters: &ChainParameters,
    config: BridgeConfig,
    history: LaneHistory,
) -> Result<Address, RelayError> {
    let BridgeConfig { account, lane, first_sequence, period_s } = config;
    if let Some((hash, contract)) = partner.fetch_resumed_contract().await? {
        let state = partner.fetch_state(contract).await?;
        let is_same_lane = (state.chain_id, state.account, state.lane) == (*chain_id, account, lane);
        return is_same_lane
            .then_some(contract)
            .ok_or(RelayError::NotResumable { hash, cause: "its contract pays another lane" });
    }
    let (provider, chain, admin) =
        (partner.get_provider(), convert_parameters(chain_id, parameters), partner.get_sender());
    let builder = TilburyBridge::deploy_builder(
        provider,
        chain,
        admin,
        LaneConfig {
            account: account.0.into(),
            lane: lane.0,
            firstSequence: first_sequence,
            periodS: U256::from(period_s),
            reviewEndSequence: history.review_end_sequence,
        },
        history.payouts,
    );
    let receipt = partner.send_transaction(builder.into_transaction_request()).await?;
    receipt.contract_address.ok_or_else(|| RelayError::Partner("the receipt has no contract address".into()))
}

/// As [`trust_header`], but it has no effect on a contract that was ever started. So it never undoes a freeze.
///
/// # Errors
/// As [`trust_header`].
pub async fn start_bridge(partner: &mut Partner, contract: Address, client: &LightClient) -> Result<(), RelayError> {
    let is_new =
        async |partner: &Partner| Ok::<_, RelayError>(partner.fetch_state(contract).await?.set_hashes.is_empty());
    let request = build_trust_request(partner, contract, client, None).await?;
    // The pending transaction of an earlier run can start it.
    if is_new(partner).await? && partner.fetch_resumed_contract().await?.is_none() {
        partner.wait_for_free_nonce(&request).await?;
    }
    if is_new(partner).await? {
        partner.send_transaction(request).await?;
    }
    Ok(())
}

/// Starts or recovers `contract` from the finalized header of `client`.
///
/// # Errors
/// Returns [`RelayError::UnusableState`], [`RelayError::Retired`], or the error of [`Partner::send_transaction`].
pub async fn trust_header(partner: &mut Partner, contract: Address, client: &LightClient) -> Result<(), RelayError> {
    recover_bridge(partner, contract, client, None).await
}

/// As [`trust_header`]. With `fork_sequence`, from [`crate::find_fork_sequence`], the lane returns to that number.
///
/// # Errors
/// As [`trust_header`].
pub async fn recover_bridge(
    partner: &mut Partner,
    contract: Address,
    client: &LightClient,
    fork_sequence: Option<u64>,
) -> Result<(), RelayError> {
    let request = build_trust_request(partner, contract, client, fork_sequence).await?;
    partner.send_transaction(request).await.map(drop)
}

async fn build_trust_request(
    partner: &Partner,
    contract: Address,
    client: &LightClient,
    fork_sequence: Option<u64>,
) -> Result<TransactionRequest, RelayError> {
    let bridge = TilburyBridge::new(contract, partner.get_provider().clone());
    let chain = bridge.getChainParameters().call().await.map_err(|error| partner.convert_error(error))?;
    if chain.chainId.0 != client.get_chain_id().0 {
        return Err(RelayError::UnusableState("for another chain than the contract"));
    }
    if is_retired(partner, contract).await? {
        return Err(RelayError::Retired);
    }
    if fork_sequence.is_some() && !partner.has_fork_recovery(contract).await? {
        return Err(RelayError::NoForkRecovery);
    }
    if client.get_conflict().is_some() {
        return Err(RelayError::UnusableState("frozen"));
    }
    let header = client.get_finalized().get_header();
    let set = client.get_validator_set(client.get_parameters().get_term(header.height));
    let set = set.ok_or(RelayError::UnusableState("at the root of a term: run `tilbury light sync`"))?;
    let (header, seats, ys) = (encode(header).into(), encode_seats(set), encode_key_ys(set));
    Ok(match fork_sequence {
        Some(sequence) => bridge.recoverFromFork(header, seats, ys, sequence).into_transaction_request(),
        None => bridge.trustHeader(header, seats, ys).into_transaction_request(),
    })
}

/// Maps `asset`, which has `decimals`, to `token`. At most `limit` is paid per period.
///
/// # Errors
/// Returns the error of [`Partner::send_transaction`].
pub async fn set_asset(
    partner: &mut Partner,
    contract: Address,
    (asset, decimals): (AssetId, u8),
    token: Address,
    limit: Amount,
) -> Result<(), RelayError> {
    let bridge = TilburyBridge::new(contract, partner.get_provider().clone());
    partner
        .send_transaction(bridge.setAsset(asset.0, token, decimals, limit.0).into_transaction_request())
        .await
        .map(drop)
}
