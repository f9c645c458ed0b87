//! The payments that the contract has parked. They are read from its state, because nodes limit or prune their logs.

use std::ops::Range;

use alloy::eips::BlockId;
use alloy::primitives::Address;
use alloy::providers::Provider;
use tilbury_types::{Amount, AssetId};

use crate::contract::ParkedPaymentReader::{self, Page};
use crate::contract::TilburyBridge;
use crate::{Partner, RelayError};

/// Number of sequence numbers that one call reads, for about 4 million gas.
const PAGE_SEQUENCE_COUNT: u64 = 1000;
/// Number of parked payments that one call returns.
const PAGE_ENTRY_COUNT: u8 = 100;
/// The contract's `Outcome`, by value.
const CAUSE_NAMES: [&str; 9] = [
    "Paid",
    "UnknownAsset",
    "BadAddress",
    "InexactAmount",
    "AboveLimit",
    "TransferFailed",
    "RateLimited",
    "AboveSenderQuota",
    "NeedsReview",
];

/// A payment that the contract has processed and not paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParkedPayment {
    /// Its sequence number in the lane.
    pub sequence: u64,
    /// Its recipient, or zero if its reference is not an address.
    pub recipient: Address,
    /// Its asset.
    pub asset: AssetId,
    /// Its amount, in base units of the asset.
    pub amount: Amount,
}

/// Returns the name of the contract's `outcome`.
pub(crate) fn get_cause_name(outcome: u8) -> &'static str {
    CAUSE_NAMES.get(usize::from(outcome)).unwrap_or(&"Unknown")
}

impl Partner {
    /// Returns the parked payments of `contract` in a prefix of `sequences`, and the number after that prefix. With
    /// `retry_gas`, it returns only the first one that a retry with that much gas pays.
    pub(crate) async fn fetch_parked_page(
        &self,
        contract: Address,
        sequences: Range<u64>,
        retry_gas: Option<u64>,
    ) -> Result<(Vec<ParkedPayment>, u64), RelayError> {
        let (provider, end_sequence) =
            (self.get_provider(), sequences.end.min(sequences.start.saturating_add(PAGE_SEQUENCE_COUNT)));
        // A successful retry changes the state that the next one would see.
        let (entry_count, retry_gas) = retry_gas.map_or((PAGE_ENTRY_COUNT, 0), |gas| (1, gas));
        let request = ParkedPaymentReader::deploy_builder(
            provider,
            contract,
            sequences.start,
            end_sequence,
            entry_count,
            retry_gas,
        )
        .into_transaction_request();
        let read_page = async |time| match provider.call(request.clone()).latest().with_block_overrides_opt(time).await
        {
            Ok(_) => Ok(None),
            Err(error) => {
                error.as_error_resp().and_then(|response| response.as_decoded_error::<Page>()).map(Some).ok_or(error)
            }
        };
        let page = self.run_simulation(&self.fetch_header(BlockId::latest()).await?, read_page).await?;
        let page = (page.filter(|page| page.nextSequence > sequences.start))
            .ok_or_else(|| RelayError::Partner("eth_call has returned no page of parked payments".into()))?;
        let payments = page.entries.iter().map(|entry| ParkedPayment {
            sequence: entry.sequence,
            recipient: entry.recipient,
            asset: AssetId(entry.asset),
            amount: Amount(entry.amount),
        });
        Ok((payments.collect(), page.nextSequence))
    }

    /// Returns every parked payment of `contract` below `next_sequence`.
    ///
    /// # Errors
    /// Returns [`RelayError::Partner`] if a request fails.
    pub async fn fetch_parked_payments(
        &self,
        contract: Address,
        next_sequence: u64,
    ) -> Result<Vec<ParkedPayment>, RelayError> {
        let (mut payments, mut sequence) = (Vec::new(), 1);
        while sequence < next_sequence {
            let page;
            (page, sequence) = self.fetch_parked_page(contract, sequence..next_sequence, None).await?;
            payments.extend(page);
        }
        Ok(payments)
    }

    /// Simulates a retry of the parked payment with `sequence`, and returns why it fails, or `None` if it is payable.
    ///
    /// # Errors
    /// Returns [`RelayError::Partner`] if a request fails.
    pub async fn fetch_parking_cause(&self, contract: Address, sequence: u64) -> Result<Option<String>, RelayError> {
        let bridge = TilburyBridge::new(contract, self.get_provider());
        match self.call_contract(bridge.retryPayment(sequence).into_transaction_request()).await {
            Ok(_) => Ok(None),
            Err(RelayError::Unpayable(cause)) => Ok(Some(cause.into())),
            Err(RelayError::Reverted(cause) | RelayError::SimulationFailed(cause)) => Ok(Some(cause)),
            Err(error) => Err(error),
        }
    }
}
