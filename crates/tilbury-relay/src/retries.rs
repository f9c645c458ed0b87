//! A relayer's retries of parked payments. It visits them in a cycle, one page in each step, so it also finds those that
//! another relayer has parked, or that a reorganization has parked again.

use std::collections::BTreeMap;

use alloy::primitives::Address;
use alloy::rpc::types::TransactionReceipt;

use crate::contract::TilburyBridge;
use crate::{Partner, RelayError};

/// The gas that a relayer spends on one retry. A token that calls its recipient lets that recipient consume it.
const MAX_RETRY_GAS: u64 = 1_000_000;
/// Number of mined retries of one payment that may fail. Such a recipient can also pass only the simulation.
const MAX_FAILURE_COUNT: u8 = 3;

#[derive(Default)]
pub(crate) struct Retries {
    /// The last sequence number that the present cycle has visited.
    visited_sequence: u64,
    failure_counts: BTreeMap<u64, u8>,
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
        let payment =
            payments.iter().find(|payment| self.failure_counts.get(&payment.sequence) < Some(&MAX_FAILURE_COUNT));
        self.visited_sequence = payment.map_or(end_sequence - 1, |payment| payment.sequence);
        let Some(payment) = payment else { return Ok(None) };
        let bridge = TilburyBridge::new(contract, partner.get_provider());
        let request = bridge.retryPayment(payment.sequence).gas(MAX_RETRY_GAS).into_transaction_request();
        match partner.send_relayer_transaction(contract, request).await {
            Ok(receipt) => {
                self.failure_counts.remove(&payment.sequence);
                Ok(Some(receipt))
            }
            Err(RelayError::Unpayable(_)) => Ok(None),
            Err(error) => {
                match error {
                    RelayError::Failed(_) => *self.failure_counts.entry(payment.sequence).or_default() += 1,
                    RelayError::NotMined { .. } => self.visited_sequence -= 1,
                    _ => {}
                }
                Err(error)
            }
        }
    }
}
