//! The partner chain: reading the contract, and simulating calls.

mod transactions;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use alloy::eips::BlockId as EvmBlockId;
use alloy::primitives::{Address, Bytes, TxHash};
use alloy::providers::{DynProvider, Provider, ProviderBuilder};
use alloy::rpc::types::{BlockOverrides, Header, TransactionRequest};
use alloy::signers::local::PrivateKeySigner;
use alloy::sol_types::SolCall;
use alloy::transports::http::reqwest::{Client, Url};
use alloy::transports::{TransportError, TransportResult};
use tilbury_types::{Address as Account, BlockId, ChainId, ChainParameters, Hash, Height, Lane, Slot, Term};

use self::transactions::Submissions;
pub(crate) use self::transactions::add_gas_margin;
use crate::RelayError;
use crate::contract::TilburyBridge::{self, TilburyBridgeErrors};
use crate::parked::get_cause_name;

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
    /// Time after which [`Partner::send_transaction`] reports an unknown outcome.
    pub confirmation_timeout: Duration,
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
    /// The chain's parameters. Those that no verifier reads have their defaults.
    pub parameters: ChainParameters,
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

    pub(crate) fn get_oldest_term(&self) -> Term {
        self.set_hashes.keys().next().copied().unwrap_or_default()
    }

    pub(crate) fn get_known_term(&self) -> Term {
        self.set_hashes.keys().next_back().copied().unwrap_or_default()
    }

    /// Returns `frozen` or `expired` if the contract verifies nothing.
    pub fn get_unusable_cause(&self) -> Option<&'static str> {
        self.is_frozen
            .then_some("frozen")
            .or((self.get_age_ms() > self.parameters.trusting_period_ms).then_some("expired"))
    }
}

/// The progress of a search for a recovery of the contract.
#[derive(Default)]
pub(crate) struct RecoverySearch {
    /// The last block that was searched, or that preceded the search.
    checked_number: Option<u64>,
    /// Once the node has refused a request for logs, the number of blocks in the next one. Nodes limit that range.
    max_block_count: Option<u64>,
}

/// A connection to the partner chain.
pub struct Partner {
    provider: DynProvider,
    config: PartnerConfig,
    /// The latest transactions of a relayer.
    relayer_submissions: Submissions,
    /// The transaction that the next [`Partner::send_transaction`] continues.
    resumed_hash: Option<TxHash>,
    /// Once a mined transaction has failed: the timestamp of the block with the latest one, and when it was read.
    clock_sample: Option<(u64, Instant)>,
}

impl Partner {
    /// Creates the connection. It performs no I/O.
    pub fn new(config: PartnerConfig) -> Self {
        let builder = ProviderBuilder::new().wallet(config.signer.clone());
        let provider = builder.connect_reqwest(config.client.clone(), config.url.clone()).erased();
        Self { provider, config, relayer_submissions: Submissions::default(), resumed_hash: None, clock_sample: None }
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
        match error.as_decoded_interface_error::<TilburyBridgeErrors>() {
            Some(TilburyBridgeErrors::StillUnpayable(error)) => {
                return RelayError::Unpayable(get_cause_name(error.cause));
            }
            Some(cause) => return RelayError::Reverted(format!("{cause:?}")),
            None => {}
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
            parameters: ChainParameters {
                slot_duration_ms: chain.slotDurationMs,
                epoch_length: chain.epochLength,
                switch_delay: chain.switchDelay,
                trusting_period_ms: chain.trustingPeriodMs,
                ..ChainParameters::new(chain.genesisTimeMs, 1)
            },
            is_frozen: progress.isFrozen,
            set_hashes,
        })
    }

    /// Returns whether `contract` is later than release 0.4.0, and so can recover from a fork and retire.
    pub(crate) async fn has_fork_recovery(&self, contract: Address) -> Result<bool, RelayError> {
        let (bridge, selector) =
            (TilburyBridge::new(contract, &self.provider), TilburyBridge::retireClientCall::SELECTOR);
        bridge.supportsInterface(selector.into()).call().await.map_err(|error| self.convert_error(error))
    }

    /// Returns the slot up to which `contract` accepts only its finalized block as the anchor of a payout.
    pub(crate) async fn fetch_trusted_slot(&self, contract: Address) -> Result<Slot, RelayError> {
        if !self.has_fork_recovery(contract).await? {
            return Ok(Slot(0));
        }
        let bridge = TilburyBridge::new(contract, &self.provider);
        bridge.trustedSlot().call().await.map(Slot).map_err(|error| self.convert_error(error))
    }

    pub(crate) async fn fetch_header(&self, block: EvmBlockId) -> Result<Header, RelayError> {
        let answer = self.provider.get_block(block).await.map_err(|error| self.convert_error(error))?;
        Ok(answer.ok_or_else(|| RelayError::Partner(format!("block {block} is unknown")))?.header)
    }

    /// Advances `search` to the latest block, and returns whether one of the new blocks has recovered `contract`.
    pub(crate) async fn find_recovery(
        &self,
        contract: Address,
        search: &mut RecoverySearch,
    ) -> Result<bool, RelayError> {
        let latest_number = self.fetch_header(EvmBlockId::latest()).await?.number;
        let checked_number = search.checked_number.get_or_insert(latest_number);
        let bridge = TilburyBridge::new(contract, &self.provider);
        while *checked_number < latest_number {
            let block_count = (latest_number - *checked_number).min(search.max_block_count.unwrap_or(u64::MAX));
            let filter = bridge.HeaderTrusted_filter().from_block(*checked_number + 1);
            match filter.to_block(*checked_number + block_count).query().await {
                Ok(events) if !events.is_empty() => return Ok(true),
                Ok(_) => {
                    *checked_number += block_count;
                    search.max_block_count = search.max_block_count.and_then(|count| count.checked_mul(2));
                }
                Err(error) => {
                    search.max_block_count = Some(block_count.div_ceil(2));
                    // After a timeout, the next step continues, so that the search delays no freeze for long.
                    if block_count == 1 || !is_answer(&error) {
                        return Err(self.convert_error(error));
                    }
                }
            }
        }
        Ok(false)
    }

    /// Returns the expected timestamp of the next block.
    async fn estimate_block_time_s(&self) -> u64 {
        let Some((timestamp_s, read_time)) = self.clock_sample else {
            return tilbury_client::get_unix_time_ms() / 1000;
        };
        // On an idle chain, only the pending block shows that the chain's clock has stepped forward since the sample.
        let pending_time_s = self.fetch_header(EvmBlockId::pending()).await.map_or(0, |header| header.timestamp);
        pending_time_s.max(timestamp_s + read_time.elapsed().as_secs())
    }

    /// Runs `simulate` on the latest state, at the expected time of the next block or, if that fails, of the latest.
    ///
    /// The latest block of an idle chain can be of any age. The pending state is of no use, because it may include the
    /// stuck transaction that this one replaces.
    pub(crate) async fn run_simulation<T>(
        &self,
        latest: &Header,
        simulate: impl AsyncFn(Option<BlockOverrides>) -> TransportResult<T>,
    ) -> Result<T, RelayError> {
        let convert_error = |error: TransportError| {
            let verdict = error.as_error_resp().map(|error| error.as_decoded_interface_error::<TilburyBridgeErrors>());
            match (verdict, self.convert_error(error)) {
                (Some(None | Some(TilburyBridgeErrors::InsufficientGas(_))), cause) => {
                    RelayError::SimulationFailed(cause.to_string())
                }
                (_, cause) => cause,
            }
        };
        let overrides = BlockOverrides::default().with_time(self.estimate_block_time_s().await.max(latest.timestamp));
        let override_error = match simulate(Some(overrides)).await {
            Ok(output) => return Ok(output),
            Err(error) => convert_error(error),
        };
        // Some nodes refuse block overrides.
        simulate(None).await.map_err(|error| match (override_error, convert_error(error)) {
            (RelayError::SimulationFailed(cause), latest_cause @ RelayError::Reverted(_)) => {
                RelayError::SimulationFailed(format!("{latest_cause}; with a block override: {cause}"))
            }
            (RelayError::SimulationFailed(_), cause) | (cause, _) => cause,
        })
    }

    /// Simulates `request`, and returns its output.
    pub(crate) async fn call_contract(&self, request: TransactionRequest) -> Result<Bytes, RelayError> {
        let call = async |time| self.provider.call(request.clone()).latest().with_block_overrides_opt(time).await;
        self.run_simulation(&self.fetch_header(EvmBlockId::latest()).await?, call).await
    }
}

fn is_answer(error: &alloy::contract::Error) -> bool {
    let alloy::contract::Error::TransportError(error) = error else { return false };
    error.is_error_resp() || error.as_transport_err().is_some_and(|kind| kind.is_http_error())
}
