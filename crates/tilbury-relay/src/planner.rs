//! The calls that would advance the contract, built from one gateway's unverified answers.

use std::time::Duration;

use alloy::primitives::Bytes;
use alloy::sol_types::SolCall;
use tilbury_api::{BlockContents, BlockView, ReceiptPage, paths};
use tilbury_client::{Gateway, GatewayError, limit_response_time};
use tilbury_light::{CatchUpPage, CatchUpStep};
use tilbury_types::{FinalityCertificate, FinalityProof, Hash, Height, Proof, ValidatorSet, encode};

use crate::calldata::{build_witness, encode_receipts, get_certificate, get_signature};
use crate::contract::TilburyBridge::{Witness, payOutCall, submitConflictCall, submitProofCall};
use crate::{BridgeState, RelayError};

/// Maximum number of payments in one transaction. If every transfer consumes its gas limit, they still fit in the
/// 2^24 gas that EIP-7825 allows.
const MAX_BATCH_PAYMENT_COUNT: u64 = 32;
/// The distance from a block to the one that normally records its attestation.
const ATTESTATION_DISTANCE: u64 = 2;

/// Time within which a gateway must answer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn limit_request<T>(
    request: impl Future<Output = Result<T, GatewayError>>,
) -> Result<T, GatewayError> {
    limit_response_time(REQUEST_TIMEOUT, request).await
}

/// What one gateway offers to the contract in `state`.
pub(crate) struct Planner<'a> {
    pub(crate) state: &'a BridgeState,
    pub(crate) gateway: &'a Gateway,
}

impl Planner<'_> {
    pub(crate) async fn fetch_block_hash(&self, height: Height) -> Result<Hash, RelayError> {
        Ok(limit_request(self.gateway.fetch_json::<BlockView>(&paths::fill_path(paths::BLOCK, height))).await?.hash)
    }

    pub(crate) async fn fetch_finality(&self, height: Height) -> Result<FinalityProof, RelayError> {
        match limit_request(self.gateway.fetch_binary(&format!("{}?height={height}", paths::FINALITY_PROOF))).await? {
            Proof::Finality(proof) => Ok(proof),
            _ => Err(RelayError::UnexpectedAnswer("finality proof")),
        }
    }

    /// Returns the proof of a recent block whose attestation is recorded.
    pub(crate) async fn fetch_head(&self, finalized_height: Height) -> Result<FinalityProof, RelayError> {
        self.fetch_finality(Height(finalized_height.0.saturating_sub(ATTESTATION_DISTANCE).max(1))).await
    }

    /// Returns the payments that the contract has not processed, with ancestry proofs up to `anchor_height`.
    pub(crate) async fn fetch_payments(&self, anchor_height: Height) -> Result<ReceiptPage, RelayError> {
        let BridgeState { account, lane, next_sequence, .. } = self.state;
        let last_sequence = next_sequence.saturating_add(MAX_BATCH_PAYMENT_COUNT - 1);
        let query = format!(
            "address={account}&lane={lane}&from_sequence={next_sequence}&to_sequence={last_sequence}&anchor_height={anchor_height}"
        );
        let mut page: ReceiptPage =
            limit_request(self.gateway.fetch_binary(&format!("{}?{query}", paths::RECEIPT_PROOFS))).await?;
        page.proofs.retain(|proof| proof.header.get_proven_header().height <= anchor_height);
        Ok(page)
    }

    /// Returns the next handoff or checkpoint, if the contract needs one before it can verify `head`.
    pub(crate) async fn fetch_set_change(&self, head: &FinalityProof) -> Result<Option<Proof>, RelayError> {
        let (signer_term, _) = get_certificate(head).ok_or(RelayError::UnexpectedAnswer("direct-child certificate"))?;
        let Some(known_term) = self.state.set_hashes.keys().last().filter(|known_term| **known_term < signer_term)
        else {
            return Ok(None);
        };
        let bytes = limit_request(self.gateway.fetch_bytes(&format!("{}?term={known_term}", paths::CATCH_UP))).await?;
        match CatchUpPage::from_bytes(&bytes).ok().and_then(|page| page.steps.into_iter().next()) {
            Some(CatchUpStep::Handoff(mut proof)) => {
                self.add_late_signers(&mut proof.finality).await;
                Ok(Some(Proof::Handoff(proof)))
            }
            Some(CatchUpStep::Checkpoint(certificate)) => Ok(Some(Proof::Checkpoint(certificate))),
            None => Err(RelayError::UnexpectedAnswer("catch-up step")),
        }
    }

    /// Replaces the certificate of `proof` with the recorded attestation, if the gateway has that.
    ///
    /// Gateways serve the first quorum, whereas a block usually records every vote. Absent signers cost gas.
    pub(crate) async fn add_late_signers(&self, proof: &mut FinalityProof) {
        let path = paths::fill_path(paths::BLOCK_CONTENTS, proof.header.height.0.saturating_add(ATTESTATION_DISTANCE));
        let Ok(BlockContents { block, .. }) = limit_request(self.gateway.fetch_binary(&path)).await else { return };
        let (source, term) = (proof.header.compute_id(), get_certificate(proof).map(|(term, _)| term));
        let mut attestations = block.attestations.iter();
        let attestation = attestations.find(|entry| entry.vote.source == source && Some(entry.vote.term) == term);
        if let Some(certificate) = attestation.and_then(FinalityCertificate::from_attestation) {
            proof.certificate = certificate;
        }
    }

    async fn encode_proof(&self, proof: &Proof) -> Result<(Bytes, Witness), RelayError> {
        let (term, _) = get_signature(proof).ok_or(RelayError::UnexpectedAnswer("direct-child certificate"))?;
        let set_hash = self.state.set_hashes.get(&term).ok_or(RelayError::SetNotHeld(term))?;
        let set: ValidatorSet =
            limit_request(self.gateway.fetch_binary(&paths::fill_path(paths::VALIDATOR_SET, term))).await?;
        if set.get_hash() != *set_hash {
            return Err(RelayError::UnexpectedAnswer("validator set that the contract holds"));
        }
        Ok((encode(proof).into(), build_witness(&set, proof)))
    }

    pub(crate) async fn encode_update(&self, proof: &Proof) -> Result<Vec<u8>, RelayError> {
        let (proof, witness) = self.encode_proof(proof).await?;
        Ok(submitProofCall { proof, witness }.abi_encode())
    }

    pub(crate) async fn encode_payout(&self, head: &FinalityProof, page: &ReceiptPage) -> Result<Vec<u8>, RelayError> {
        let (proof, witness) = self.encode_proof(&Proof::Finality(head.clone())).await?;
        let blocks = page.proofs.iter().map(|proof| encode_receipts(proof, head.get_proven_header())).collect();
        Ok(payOutCall { proof, witness, blocks }.abi_encode())
    }

    pub(crate) async fn encode_conflict(
        &self,
        first: FinalityProof,
        second: FinalityProof,
    ) -> Result<Vec<u8>, RelayError> {
        let (first, second) =
            (self.encode_proof(&Proof::Finality(first)).await?, self.encode_proof(&Proof::Finality(second)).await?);
        Ok(submitConflictCall {
            firstProof: first.0,
            firstWitness: first.1,
            secondProof: second.0,
            secondWitness: second.1,
        }
        .abi_encode())
    }
}
