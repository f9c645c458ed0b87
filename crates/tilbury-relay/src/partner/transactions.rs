//! Getting transactions mined.
//!
//! A sender replaces only its own transactions, and raises its fees only above a transaction that the node holds.

use std::time::Duration;

use alloy::consensus::Transaction as _;
use alloy::eips::BlockId as EvmBlockId;
use alloy::eips::eip1559::Eip1559Estimation;
use alloy::network::{EthereumWallet, NetworkTransactionBuilder, TransactionBuilder};
use alloy::primitives::{Address, B256, TxHash};
use alloy::providers::Provider;
use alloy::rpc::types::{Transaction, TransactionReceipt, TransactionRequest};
use alloy::transports::{TransportError, TransportResult};
use tokio::time::Instant;

use super::Partner;
use crate::RelayError;
use crate::contract::TilburyBridge;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Parts of the messages with which nodes refuse a transaction because of its fees.
const FEE_REFUSALS: [&str; 2] = ["underpriced", "replace"];
/// Parts of the messages with which nodes refuse an invalid transaction. Any other error, such as a timeout of a proxy,
/// leaves the outcome unknown.
const VALIDITY_REFUSALS: [&str; 6] =
    ["insufficient funds", "intrinsic gas", "gas limit", "base fee", "exceeds the configured cap", "oversized"];
/// Parts of the messages with which nodes refuse a transaction that they hold already.
const DUPLICATE_REFUSALS: [&str; 3] = ["already known", "already imported", "known transaction"];

/// The transactions with one nonce that the node has accepted, or may have accepted. At most one of them is mined.
#[derive(Default)]
pub(super) struct Submissions {
    nonce: u64,
    /// In the order of submission.
    hashes: Vec<TxHash>,
}

/// Returns the gas limit of a transaction whose simulation needed `gas`.
pub(crate) fn add_gas_margin(gas: u64) -> u64 {
    gas.saturating_add(gas / 8)
}

impl Partner {
    /// Makes the next [`Partner::send_transaction`] continue the transaction with `hash`, which an earlier process has
    /// sent, instead of sending a second one.
    pub fn resume_transaction(&mut self, hash: TxHash) {
        self.resumed_hash = Some(hash);
    }

    /// Returns the contract that the transaction to resume calls, unless there is none or it is a deployment.
    pub(crate) async fn fetch_resumed_contract(&self) -> Result<Option<(TxHash, Address)>, RelayError> {
        let Some(hash) = self.resumed_hash else { return Ok(None) };
        Ok(self.fetch_resumed_transaction(hash).await?.to().map(|contract| (hash, contract)))
    }

    async fn fetch_resumed_transaction(&self, hash: TxHash) -> Result<Transaction, RelayError> {
        let answer = self.provider.get_transaction_by_hash(hash).await.map_err(|error| self.convert_error(error))?;
        answer.ok_or(RelayError::NotResumable { hash, cause: "the node does not hold it" })
    }

    /// Simulates `request`, sends it, and replaces it with higher fees until it is mined.
    ///
    /// The account can be shared with a wallet: no other transaction is replaced, and a call waits for pending ones.
    ///
    /// # Errors
    /// Returns [`RelayError::UnknownOutcome`] if the transaction can still be mined. After any other error, it has had
    /// no effect and will have none.
    pub async fn send_transaction(&mut self, request: TransactionRequest) -> Result<TransactionReceipt, RelayError> {
        let (request, mut submissions) = match self.resumed_hash.take() {
            Some(hash) => self.adopt_transaction(request, hash).await?,
            None => {
                let nonce = self.wait_for_free_nonce(&request).await?;
                let (request, mut submissions) =
                    (self.prepare_request(request).await?, Submissions { nonce, hashes: Vec::new() });
                self.submit_request(&request, &mut submissions, false).await?;
                (request, submissions)
            }
        };
        let start_time = Instant::now();
        loop {
            let remaining_time = self.config.confirmation_timeout.saturating_sub(start_time.elapsed());
            let timeout = remaining_time.min(self.config.replacement_timeout);
            if let Some(receipt) = self.wait_for_receipt(&submissions.hashes, timeout).await {
                return self.check_receipt(receipt).await;
            }
            if start_time.elapsed() >= self.config.confirmation_timeout {
                return Err(RelayError::UnknownOutcome { nonce: submissions.nonce, hashes: submissions.hashes });
            }
            if let Err(cause) = self.submit_request(&request, &mut submissions, false).await {
                tracing::warn!(%cause, "transaction is not replaced");
            }
        }
    }

    /// Simulates `request`, sends it with the account's first unmined nonce, and waits for one replacement timeout.
    ///
    /// The account belongs to one relayer, so a pending transaction is this process's or its predecessor's, and is
    /// replaced. An account with a role in `contract` is taken to be shared with a wallet.
    pub(crate) async fn send_relayer_transaction(
        &mut self,
        contract: Address,
        request: TransactionRequest,
    ) -> Result<TransactionReceipt, RelayError> {
        let request = self.prepare_request(request).await?;
        let (nonce, has_role) = tokio::try_join!(self.fetch_nonce(EvmBlockId::latest()), self.has_role(contract))?;
        let mut submissions = std::mem::take(&mut self.relayer_submissions);
        if submissions.nonce != nonce {
            submissions = Submissions { nonce, hashes: Vec::new() };
        }
        let result = self.submit_request(&request, &mut submissions, !has_role).await;
        self.relayer_submissions = submissions;
        let (hash, fees) = result?;
        let receipt = self.wait_for_receipt(&[hash], self.config.replacement_timeout).await;
        self.check_receipt(receipt.ok_or(RelayError::NotMined { nonce, max_fee_per_gas: fees.max_fee_per_gas })?).await
    }

    async fn has_role(&self, contract: Address) -> Result<bool, RelayError> {
        let (bridge, sender) = (TilburyBridge::new(contract, &self.provider), self.get_sender());
        let read_roles = async {
            let guardian_role = bridge.GUARDIAN_ROLE().call().await?;
            Ok(bridge.hasRole(B256::ZERO, sender).call().await? || bridge.hasRole(guardian_role, sender).call().await?)
        };
        read_roles.await.map_err(|error: alloy::contract::Error| self.convert_error(error))
    }

    async fn fetch_nonce(&self, block: EvmBlockId) -> Result<u64, RelayError> {
        let request = self.provider.get_transaction_count(self.get_sender()).block_id(block);
        request.await.map_err(|error| self.convert_error(error))
    }

    async fn is_nonce_used(&self, nonce: u64) -> Result<bool, RelayError> {
        Ok(self.fetch_nonce(EvmBlockId::pending()).await? > nonce)
    }

    /// Waits until the account has no pending transaction, and returns its next nonce.
    pub(crate) async fn wait_for_free_nonce(&self, request: &TransactionRequest) -> Result<u64, RelayError> {
        let (start_time, mut reported_nonce) = (Instant::now(), None);
        loop {
            let nonce = self.fetch_nonce(EvmBlockId::latest()).await?;
            if !self.is_nonce_used(nonce).await? {
                return Ok(nonce);
            }
            // The pending transaction can be an earlier run's, and only a deployment has an effect when it is repeated.
            if request.to.unwrap_or_default().is_create() || start_time.elapsed() >= self.config.confirmation_timeout {
                return Err(RelayError::ForeignTransaction { nonce });
            }
            if reported_nonce.replace(nonce) != Some(nonce) {
                // A call that is valid only afterwards would undo that transaction, as `trustHeader` undoes `freezeClient`.
                self.prepare_request(request.clone()).await?;
                tracing::warn!(nonce, "waiting for another pending transaction of the account");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Simulates `request`, and returns the gas that it needs and the block gas limit.
    pub(crate) async fn estimate_gas(&self, request: &TransactionRequest) -> Result<(u64, u64), RelayError> {
        let (request, latest) =
            (request.clone().from(self.get_sender()), self.fetch_header(EvmBlockId::latest()).await?);
        let estimate_gas =
            async |time| self.provider.estimate_gas(request.clone()).latest().with_block_overrides_opt(time).await;
        Ok((self.run_simulation(&latest, estimate_gas).await?, latest.gas_limit))
    }

    /// Simulates `request`, and sets its sender, gas limit and chain ID.
    async fn prepare_request(&self, request: TransactionRequest) -> Result<TransactionRequest, RelayError> {
        let (gas, block_gas_limit) = self.estimate_gas(&request).await?;
        let chain_id = self.provider.get_chain_id().await.map_err(|error| self.convert_error(error))?;
        let gas_limit = add_gas_margin(gas).min(block_gas_limit.min(request.gas.unwrap_or(u64::MAX)).max(gas));
        Ok(request.from(self.get_sender()).gas_limit(gas_limit).with_chain_id(chain_id))
    }

    /// Checks that the transaction with `hash` is the account's and makes the call of `request`, and returns it.
    async fn adopt_transaction(
        &self,
        request: TransactionRequest,
        hash: TxHash,
    ) -> Result<(TransactionRequest, Submissions), RelayError> {
        let transaction = self.fetch_resumed_transaction(hash).await?;
        if transaction.inner.signer() != self.get_sender()
            || transaction.kind() != request.to.unwrap_or_default()
            || Some(transaction.input()) != request.input.input()
        {
            return Err(RelayError::NotResumable { hash, cause: "its sender or its call differs from this command's" });
        }
        let submissions = Submissions { nonce: transaction.nonce(), hashes: vec![hash] };
        let request = TransactionRequest { chain_id: transaction.chain_id(), ..request };
        Ok((request.from(self.get_sender()).gas_limit(transaction.gas_limit()), submissions))
    }

    /// Returns the fees of the transaction of `submissions` that the node holds.
    async fn fetch_held_fees(&self, submissions: &Submissions) -> TransportResult<Option<Eip1559Estimation>> {
        for hash in submissions.hashes.iter().rev() {
            if let Some(transaction) = self.provider.get_transaction_by_hash(*hash).await? {
                return Ok(Some(Eip1559Estimation {
                    max_fee_per_gas: transaction.max_fee_per_gas(),
                    max_priority_fee_per_gas: transaction.priority_fee_or_price(),
                }));
            }
        }
        Ok(None)
    }

    /// Signs and sends `request` with the nonce of `submissions`, to which it adds the hash.
    ///
    /// With `owns_account`, it also outbids a transaction that `submissions` lacks. No standard request returns that
    /// transaction's fees, so it raises its own until the node accepts them. Refused fees are not remembered.
    async fn submit_request(
        &self,
        request: &TransactionRequest,
        submissions: &mut Submissions,
        owns_account: bool,
    ) -> Result<(TxHash, Eip1559Estimation), RelayError> {
        let (nonce, limit) = (submissions.nonce, self.config.max_fee_per_gas);
        let estimate = self.provider.estimate_eip1559_fees().await.map_err(|error| self.convert_error(error))?;
        let mut replaced_fees = self.fetch_held_fees(submissions).await.map_err(|error| self.convert_error(error))?;
        if replaced_fees.is_none() && !owns_account && self.is_nonce_used(nonce).await? {
            return Err(RelayError::ForeignTransaction { nonce });
        }
        let wallet = EthereumWallet::from(self.config.signer.clone());
        loop {
            let fees = choose_fees(estimate, replaced_fees, limit)
                .ok_or(RelayError::NotMined { nonce, max_fee_per_gas: limit })?;
            let request = (request.clone().nonce(nonce).max_fee_per_gas(fees.max_fee_per_gas))
                .max_priority_fee_per_gas(fees.max_priority_fee_per_gas);
            let envelope = request.build(&wallet).await.map_err(|error| RelayError::Partner(error.to_string()))?;
            let hash = *envelope.tx_hash();
            match self.provider.send_tx_envelope(envelope).await {
                Ok(_) => tracing::info!(%hash, nonce, "transaction is sent"),
                Err(error) if is_refusal(&error, &DUPLICATE_REFUSALS) => {}
                Err(error) if owns_account && is_refusal(&error, &FEE_REFUSALS) => {
                    replaced_fees = Some(fees);
                    continue;
                }
                Err(error) if is_refusal(&error, &FEE_REFUSALS) || is_refusal(&error, &VALIDITY_REFUSALS) => {
                    return Err(self.convert_error(error));
                }
                Err(error) => {
                    let cause = self.convert_error(error);
                    // The next step of a relayer outbids the transaction, if the node has received it.
                    if owns_account {
                        return Err(cause);
                    }
                    tracing::warn!(%hash, nonce, %cause, "transaction may not have reached the node");
                }
            }
            submissions.hashes.retain(|earlier_hash| *earlier_hash != hash && !owns_account);
            submissions.hashes.push(hash);
            return Ok((hash, fees));
        }
    }

    async fn wait_for_receipt(&self, hashes: &[TxHash], timeout: Duration) -> Option<TransactionReceipt> {
        let start_time = Instant::now();
        loop {
            for hash in hashes.iter().rev() {
                // A failed request says nothing about the transaction, so it is no reason to replace it.
                if let Ok(Some(receipt)) = self.provider.get_transaction_receipt(*hash).await {
                    return Some(receipt);
                }
            }
            if start_time.elapsed() >= timeout {
                return None;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn check_receipt(&mut self, receipt: TransactionReceipt) -> Result<TransactionReceipt, RelayError> {
        // A local clock that is ahead of the chain's would otherwise let the same transaction fail again.
        if (!receipt.status() || self.clock_sample.is_some())
            && let Some(hash) = receipt.block_hash
            && let Ok(header) = self.fetch_header(hash.into()).await
        {
            self.clock_sample = Some((header.timestamp, std::time::Instant::now()));
        }
        if !receipt.status() {
            return Err(RelayError::Failed { hash: receipt.transaction_hash, used_gas: receipt.gas_used });
        }
        Ok(receipt)
    }
}

fn is_refusal(error: &TransportError, message_parts: &[&str]) -> bool {
    let message = error.as_error_resp().map(|error| error.message.to_lowercase()).unwrap_or_default();
    message_parts.iter().any(|part| message.contains(part))
}

/// Returns the fees of a new transaction or a replacement, or `None` if `limit` allows no replacement. Nodes accept a
/// replacement only if both of its fees are at least 10% higher.
fn choose_fees(
    estimate: Eip1559Estimation,
    replaced: Option<Eip1559Estimation>,
    limit: u128,
) -> Option<Eip1559Estimation> {
    if replaced.is_some_and(|fees| fees.max_fee_per_gas.saturating_add(fees.max_fee_per_gas / 10) >= limit) {
        return None;
    }
    let choose_fee = |get_fee: fn(Eip1559Estimation) -> u128| {
        let raised_fee = replaced.map_or(0, |replaced| get_fee(replaced).saturating_add(get_fee(replaced) / 4 + 1));
        get_fee(estimate).max(raised_fee).min(limit)
    };
    Some(Eip1559Estimation {
        max_fee_per_gas: choose_fee(|fees| fees.max_fee_per_gas),
        max_priority_fee_per_gas: choose_fee(|fees| fees.max_priority_fee_per_gas),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacement_raises_both_fees_up_to_the_limit() {
        let build_fees =
            |max_fee_per_gas, max_priority_fee_per_gas| Eip1559Estimation { max_fee_per_gas, max_priority_fee_per_gas };
        assert_eq!(choose_fees(build_fees(100, 0), None, 1000), Some(build_fees(100, 0)));
        assert_eq!(choose_fees(build_fees(90, 0), Some(build_fees(100, 0)), 1000), Some(build_fees(126, 1)));
        assert_eq!(choose_fees(build_fees(2000, 40), Some(build_fees(100, 8)), 1000), Some(build_fees(1000, 40)));
        assert_eq!(choose_fees(build_fees(2000, 40), Some(build_fees(950, 8)), 1000), None);
    }
}
