//! The partner chain: reading the contract, and getting transactions mined.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy::eips::eip1559::Eip1559Estimation;
use alloy::primitives::Address;
use alloy::providers::{DynProvider, Provider, ProviderBuilder};
use alloy::rpc::types::{TransactionReceipt, TransactionRequest};
use alloy::signers::local::PrivateKeySigner;
use alloy::transports::http::reqwest::{Client, Url};
use tilbury_types::{Address as Account, BlockId, ChainId, Hash, Height, Lane, Term};

use crate::RelayError;
use crate::contract::TilburyBridge::{self, TilburyBridgeErrors};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How to reach the partner chain, and what to pay there.
#[derive(Clone)]
pub struct PartnerConfig {
    /// The JSON-RPC endpoint. It often holds an access key, so no message shows it.
    pub url: Url,
    /// The HTTP client.
    pub client: Client,
    /// The account that pays for gas. Each relayer needs its own.
    pub signer: PrivateKeySigner,
    /// The highest fee per gas, in wei.
    pub max_fee_per_gas: u128,
    /// Time after which an unmined transaction is replaced by one with a higher fee.
    pub replacement_timeout: Duration,
}

/// What the contract trusts and has paid.
#[derive(Clone, Debug)]
pub struct BridgeState {
    /// The chain that it follows.
    pub chain_id: ChainId,
    /// The account whose payments it pays out.
    pub account: Account,
    /// That account's lane.
    pub lane: Lane,
    /// The first sequence number that is neither paid nor parked.
    pub next_sequence: u64,
    /// The highest final block.
    pub finalized: BlockId,
    /// That block's Unix time.
    pub finalized_timestamp_ms: u64,
    /// The chain's trusting period.
    pub trusting_period_ms: u64,
    /// Whether a conflict or a guardian has frozen it, or it is new.
    pub is_frozen: bool,
    /// The hashes of the held validator sets. A new contract has none.
    pub set_hashes: BTreeMap<Term, Hash>,
}

impl BridgeState {
    /// Returns the time since the finalized block.
    pub fn get_age_ms(&self) -> u64 {
        tilbury_client::get_unix_time_ms().saturating_sub(self.finalized_timestamp_ms)
    }

    /// Returns `frozen` or `expired` if the contract verifies nothing.
    pub fn get_unusable_cause(&self) -> Option<&'static str> {
        self.is_frozen.then_some("frozen").or((self.get_age_ms() > self.trusting_period_ms).then_some("expired"))
    }
}

/// A connection to the partner chain.
pub struct Partner {
    provider: DynProvider,
    config: PartnerConfig,
    /// The nonce and the fees of the latest transaction that was offered.
    last_offer: Option<(u64, Eip1559Estimation)>,
}

impl Partner {
    /// Creates the connection. It performs no I/O.
    pub fn new(config: PartnerConfig) -> Self {
        let builder = ProviderBuilder::new().wallet(config.signer.clone());
        let provider = builder.connect_reqwest(config.client.clone(), config.url.clone()).erased();
        Self { provider, config, last_offer: None }
    }

    /// Returns the provider, which signs with the configured account.
    pub fn get_provider(&self) -> &DynProvider {
        &self.provider
    }

    /// Returns the address of the configured account.
    pub fn get_sender(&self) -> Address {
        self.config.signer.address()
    }

    pub(crate) fn convert_error(&self, error: impl Into<alloy::contract::Error>) -> RelayError {
        let error = error.into();
        if let Some(cause) = error.as_decoded_interface_error::<TilburyBridgeErrors>() {
            return RelayError::Reverted(format!("{cause:?}"));
        }
        let (message, url) = (error.to_string(), &self.config.url);
        let secrets = [url.password(), url.query(), Some(url.path()).filter(|path| *path != "/")];
        RelayError::Partner(secrets.into_iter().flatten().fold(message, |message, secret| message.replace(secret, "…")))
    }

    /// Reads the state of `contract` in the latest block.
    ///
    /// # Errors
    /// Returns [`RelayError::Partner`] if a request fails.
    pub async fn fetch_state(&self, contract: Address) -> Result<BridgeState, RelayError> {
        let bridge = TilburyBridge::new(contract, &self.provider);
        let read_values = async {
            let (trusted, chain) = (bridge.getTrustedState().call().await?, bridge.getChainParameters().call().await?);
            let lane = (bridge.ACCOUNT().call().await?, bridge.LANE().call().await?);
            Ok::<_, alloy::contract::Error>((trusted, chain, lane, bridge.nextSequence().call().await?))
        };
        let (trusted, chain, (account, lane), next_sequence) =
            read_values.await.map_err(|error| self.convert_error(error))?;
        let progress = trusted.progress;
        let held_terms = progress.term..=progress.term + u64::from(progress.hasNextSet);
        let set_hashes = (held_terms.filter(|_| !trusted.finalizedHash.is_zero()))
            .map(|term| (Term(term), Hash(trusted.sets[term as usize % 2].setHash.0)))
            .collect();
        Ok(BridgeState {
            chain_id: ChainId(chain.chainId.0),
            account: Account(account.0),
            lane: Lane(lane),
            next_sequence,
            finalized: BlockId { height: Height(progress.finalizedHeight), hash: Hash(trusted.finalizedHash.0) },
            finalized_timestamp_ms: progress.finalizedTimestampMs,
            trusting_period_ms: chain.trustingPeriodMs,
            is_frozen: progress.isFrozen,
            set_hashes,
        })
    }

    /// Simulates `request`, sends it, and waits until it is mined.
    ///
    /// It uses the account's first unmined nonce, so it replaces a transaction that is stuck, even an earlier process's.
    ///
    /// # Errors
    /// Returns [`RelayError::Reverted`] if the simulation or the mined transaction fails, and [`RelayError::NotMined`]
    /// or [`RelayError::Partner`] if the caller should try again. That attempt offers a higher fee.
    pub async fn send_transaction(&mut self, request: TransactionRequest) -> Result<TransactionReceipt, RelayError> {
        let (provider, sender) = (self.provider.clone(), self.get_sender());
        let request = request.from(sender);
        let prepare_offer = async {
            // The pending state may include the stuck transaction that this one replaces.
            let gas = provider.estimate_gas(request.clone()).latest().await?;
            Ok::<_, alloy::contract::Error>((
                gas,
                provider.get_transaction_count(sender).latest().await?,
                provider.estimate_eip1559_fees().await?,
            ))
        };
        let (gas, nonce, estimate) = prepare_offer.await.map_err(|error| self.convert_error(error))?;
        let replaced_fees = self.last_offer.filter(|offer| offer.0 == nonce).map(|offer| offer.1);
        let fees = choose_fees(estimate, replaced_fees, self.config.max_fee_per_gas);
        self.last_offer = Some((nonce, fees));
        let request = (request.nonce(nonce).gas_limit(gas + gas / 8))
            .max_fee_per_gas(fees.max_fee_per_gas)
            .max_priority_fee_per_gas(fees.max_priority_fee_per_gas);
        let wait_until_mined = async {
            let hash = *provider.send_transaction(request).await?.tx_hash();
            loop {
                if let Some(receipt) = provider.get_transaction_receipt(hash).await? {
                    return Ok::<_, alloy::contract::Error>(receipt);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        match tokio::time::timeout(self.config.replacement_timeout, wait_until_mined).await {
            Ok(Ok(receipt)) if receipt.status() => Ok(receipt),
            Ok(Ok(receipt)) => {
                Err(RelayError::Reverted(format!("transaction {} has failed", receipt.transaction_hash)))
            }
            Ok(Err(error)) => Err(self.convert_error(error)),
            Err(_) => Err(RelayError::NotMined { nonce, max_fee_per_gas: fees.max_fee_per_gas }),
        }
    }
}

/// Nodes accept a replacement only if both of its fees are at least 10% higher.
fn choose_fees(estimate: Eip1559Estimation, replaced: Option<Eip1559Estimation>, limit: u128) -> Eip1559Estimation {
    let choose_fee = |get_fee: fn(Eip1559Estimation) -> u128| {
        let raised_fee = replaced.map_or(0, |replaced| get_fee(replaced).saturating_add(get_fee(replaced) / 4 + 1));
        get_fee(estimate).max(raised_fee).min(limit)
    };
    Eip1559Estimation {
        max_fee_per_gas: choose_fee(|fees| fees.max_fee_per_gas),
        max_priority_fee_per_gas: choose_fee(|fees| fees.max_priority_fee_per_gas),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacement_raises_both_fees_up_to_the_limit() {
        let build_fees =
            |max_fee_per_gas, max_priority_fee_per_gas| Eip1559Estimation { max_fee_per_gas, max_priority_fee_per_gas };
        assert_eq!(choose_fees(build_fees(100, 0), None, 1000), build_fees(100, 0));
        assert_eq!(choose_fees(build_fees(90, 0), Some(build_fees(100, 0)), 1000), build_fees(126, 1));
        assert_eq!(choose_fees(build_fees(2000, 40), Some(build_fees(100, 8)), 1000), build_fees(1000, 40));
    }
}
