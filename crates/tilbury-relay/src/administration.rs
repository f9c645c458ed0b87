//! The calls of the contract's administrator.

use alloy::primitives::{Address, U256};
use tilbury_light::LightClient;
use tilbury_types::{Address as Account, Amount, AssetId, ChainId, ChainParameters, Lane, encode};

use crate::calldata::{convert_parameters, encode_key_ys, encode_seats};
use crate::contract::TilburyBridge;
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

/// Deploys a contract whose administrator is the account of `partner`. It is frozen until [`trust_header`].
///
/// # Errors
/// Returns the error of [`Partner::send_transaction`].
pub async fn deploy_bridge(
    partner: &mut Partner,
    chain_id: &ChainId,
    parameters: &ChainParameters,
    config: BridgeConfig,
) -> Result<Address, RelayError> {
    let BridgeConfig { account, lane, first_sequence, period_s } = config;
    let (provider, chain, admin) =
        (partner.get_provider(), convert_parameters(chain_id, parameters), partner.get_sender());
    let builder = TilburyBridge::deploy_builder(
        provider,
        chain,
        admin,
        account.0.into(),
        lane.0,
        first_sequence,
        U256::from(period_s),
    );
    let receipt = partner.send_transaction(builder.into_transaction_request()).await?;
    receipt.contract_address.ok_or_else(|| RelayError::Partner("the receipt has no contract address".into()))
}

/// Starts or recovers `contract` from the finalized header of `client`.
///
/// # Errors
/// Returns [`RelayError::UnusableState`], or the error of [`Partner::send_transaction`].
pub async fn trust_header(partner: &mut Partner, contract: Address, client: &LightClient) -> Result<(), RelayError> {
    let bridge = TilburyBridge::new(contract, partner.get_provider().clone());
    let chain = bridge.getChainParameters().call().await.map_err(|error| partner.convert_error(error))?;
    if chain.chainId.0 != client.get_chain_id().0 {
        return Err(RelayError::UnusableState("for another chain than the contract"));
    }
    if client.get_conflict().is_some() {
        return Err(RelayError::UnusableState("frozen"));
    }
    let header = client.get_finalized().get_header();
    let set = client.get_validator_set(client.get_parameters().get_term(header.height));
    let set = set.ok_or(RelayError::UnusableState("at the root of a term: run `tilbury light sync`"))?;
    let call = bridge.trustHeader(encode(header).into(), encode_seats(set), encode_key_ys(set));
    partner.send_transaction(call.into_transaction_request()).await.map(drop)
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
