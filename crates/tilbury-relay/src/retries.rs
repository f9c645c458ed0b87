//! A relayer's retries of parked payments. It visits them in a cycle, one page in each step, so it also finds those that
//! another relayer has parked, or that a reorganization has parked again.

use std::collections::BTreeMap;

use alloy::primitives::Address;
use alloy::rpc::types::TransactionReceipt;

use crate::contract::TilburyBridge;
use crate::{Partner, RelayError};

/// The gas that a relayer spends on all retries of one payment. A token that calls its recipient lets that recipient consume it.
const MAX_RETRY_GAS: u64 = 1_000_000;
/// A retry needs about this much gas, of which the contract reserves 310,000 for the token.
const MIN_RETRY_GAS: u64 = 400_000;
/// Number of mined retries of one payment that may fail. Such a recipient can also pass only the simulation.
const MAX_FAILURE_COUNT: u8 = 3;

/// The mined retries of one payment that have failed.
#[derive(Clone, Copy, Default)]
struct Failures {
    count: u8,
    used_gas: u64,
}

impl Failures {
    /// Returns the gas limit of another retry, if there may be one.
    fn compute_gas_limit(self) -> Option<u64> {
        MAX_RETRY_GAS.checked_sub(self.used_gas).filter(|gas| *gas >= MIN_RETRY_GAS && self.count < MAX_FAILURE_COUNT)
    }
}

#[derive(Default)]
pub(crate) struct Retries {
    /// The last sequence number that the present cycle has visited.
    visited_sequence: u64,
    failures: BTreeMap<u64, Failures>,
}

impl Retries {
    /// Pays the next parked payment below `next_sequence` if its cause has ended, and returns that transaction.
    pub(crate) async fn retry_next_payment(
        &mut self,
        partner: &mut Partner,
        contract: Address,
        next_sequence: u64,
    ) -> Result<Option<TransactionReceipt>, RelayError> {
        if next_sequence <= 1 {
            return Ok(None);
        }
        let first_sequence = if self.visited_sequence + 1 < next_sequence { self.visited_sequence + 1 } else { 1 };
        let (payments, end_sequence) =
            partner.fetch_parked_page(contract, first_sequence..next_sequence, Some(MAX_RETRY_GAS)).await?;
        let retry = payments.iter().find_map(|payment| {
            Some((payment, self.failures.get(&payment.sequence).copied().unwrap_or_default().compute_gas_limit()?))
        });
        self.visited_sequence = retry.map_or(end_sequence - 1, |(payment, _)| payment.sequence);
        let Some((payment, gas_limit)) = retry else { return Ok(None) };
        let bridge = TilburyBridge::new(contract, partner.get_provider());
        let request = bridge.retryPayment(payment.sequence).gas(gas_limit).into_transaction_request();
        match partner.send_relayer_transaction(contract, request).await {
            Ok(receipt) => {
                self.failures.remove(&payment.sequence);
                Ok(Some(receipt))
            }
            Err(RelayError::Unpayable(_)) => Ok(None),
            Err(error) => {
                match error {
                    RelayError::Failed { used_gas, .. } => {
                        let failures = self.failures.entry(payment.sequence).or_default();
                        *failures = Failures { count: failures.count + 1, used_gas: failures.used_gas + used_gas };
                    }
                    RelayError::NotMined { .. } => self.visited_sequence -= 1,
                    _ => {}
                }
                Err(error)
            }
        }
    }
}
