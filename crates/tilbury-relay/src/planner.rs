//! The calls that would advance the contract, built from one gateway's unverified answers.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy::primitives::Bytes;
use alloy::sol_types::SolCall;
use tilbury_api::{BlockContents, MAX_PAGE_RECEIPT_COUNT, ReceiptPage, ReceiptStream, paths};
use tilbury_client::{Gateway, GatewayError, limit_response_time};
use tilbury_light::{CatchUpPage, CatchUpStep, LightClient};
use tilbury_types::merkle::{build_path, compute_root_from_path, hash_history_leaf, iterate_siblings};
use tilbury_types::{
    AncestryProof, FinalityCertificate, FinalityProof, HandoffProof, Header, HeaderProof, Height, PaymentProof, Proof,
    ReceiptProof, Term, ValidatorSet, encode,
};

use crate::calldata::{build_witness, encode_receipts, get_certificate, get_signature};
use crate::contract::Headers::BlockReceipts;
use crate::contract::TilburyBridge::{Witness, payOutCall, submitConflictCall, submitProofCall};
use crate::{BridgeState, RelayError};

/// The distance from a block to the one that normally records its attestation.
pub(crate) const ATTESTATION_DISTANCE: u64 = 2;

/// Time within which a gateway must answer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn limit_request<T>(
    request: impl Future<Output = Result<T, GatewayError>>,
) -> Result<T, GatewayError> {
    limit_response_time(REQUEST_TIMEOUT, request).await
}

/// Returns whether every path of `proof` leads to `anchor`. The contract reads no payment after its rate limit, so a
/// simulation does not show that.
fn leads_to_anchor(proof: &PaymentProof, anchor: &Header) -> bool {
    let HeaderProof::Ancestry(AncestryProof { header, path }) = &proof.header else { return false };
    let is_in_block = |entry: &ReceiptProof| {
        compute_root_from_path(
            entry.receipt.compute_leaf(),
            entry.index.into(),
            proof.receipt_count.into(),
            &entry.path,
        ) == Ok(header.receipts_root)
    };
    let root =
        compute_root_from_path(hash_history_leaf(&header.compute_hash()), header.height.0, anchor.height.0, path);
    (root == Ok(anchor.history_root) || (header == anchor && path.is_empty()))
        && !proof.receipts.is_empty()
        && proof.receipts.iter().all(is_in_block)
}

fn encode_payments(payments: &[PaymentProof], anchor: &Header) -> Result<Vec<BlockReceipts>, RelayError> {
    if !payments.iter().all(|proof| leads_to_anchor(proof, anchor)) {
        return Err(RelayError::UnexpectedAnswer("valid path from each payment to the final block"));
    }
    Ok(payments.iter().map(|proof| encode_receipts(proof, anchor)).collect())
}

/// A call of `payOut`.
pub(crate) struct Payout {
    pub(crate) payment_count: u64,
    pub(crate) calldata: Vec<u8>,
}

impl Payout {
    fn new(payments: &[PaymentProof], call: &payOutCall) -> Self {
        Self {
            payment_count: payments.iter().map(|proof| proof.receipts.len() as u64).sum(),
            calldata: call.abi_encode(),
        }
    }
}

/// What one gateway offers to the contract in `state`.
pub(crate) struct Planner<'a> {
    pub(crate) state: &'a BridgeState,
    pub(crate) gateway: &'a Gateway,
}

impl Planner<'_> {
    pub(crate) async fn fetch_finality(&self, height: Height) -> Result<FinalityProof, RelayError> {
        match limit_request(self.gateway.fetch_binary(&format!("{}?height={height}", paths::FINALITY_PROOF))).await? {
            Proof::Finality(proof) if proof.get_proven_header().height == height => Ok(proof),
            _ => Err(RelayError::UnexpectedAnswer("finality proof of the requested height")),
        }
    }

    /// Returns the handoff that the set of `signer_term` has signed.
    pub(crate) async fn fetch_handoff(&self, signer_term: Term) -> Result<HandoffProof, RelayError> {
        let path = paths::fill_path(paths::HANDOFF_PROOF, signer_term.next());
        match limit_request(self.gateway.fetch_binary(&path)).await? {
            Proof::Handoff(proof) if proof.finality.get_signer_term(&self.state.parameters) == signer_term => Ok(proof),
            _ => Err(RelayError::UnexpectedAnswer("handoff of the requested term")),
        }
    }

    pub(crate) async fn fetch_catch_up_page(&self, known_term: Term) -> Result<CatchUpPage, GatewayError> {
        let bytes = limit_request(self.gateway.fetch_bytes(&format!("{}?term={known_term}", paths::CATCH_UP))).await?;
        CatchUpPage::from_bytes(&bytes).map_err(GatewayError::InvalidProof)
    }

    async fn fetch_held_set(&self, term: Term) -> Result<ValidatorSet, RelayError> {
        let set_hash = self.state.set_hashes.get(&term).ok_or(RelayError::SetNotHeld(term))?;
        let set: ValidatorSet =
            limit_request(self.gateway.fetch_binary(&paths::fill_path(paths::VALIDATOR_SET, term))).await?;
        if set.get_hash() != *set_hash {
            return Err(RelayError::UnexpectedAnswer("validator set that the contract holds"));
        }
        Ok(set)
    }

    /// Returns a client with the contract's finalized header and its oldest set.
    pub(crate) async fn fetch_trusted_client(&self) -> Result<LightClient, RelayError> {
        let BridgeState { chain_id, parameters, finalized, .. } = *self.state;
        let header = self.fetch_finality(finalized.height).await?.get_proven_header().clone();
        if header.compute_id() != finalized {
            return Err(GatewayError::ForeignBlock { block: header.compute_id(), expected_block: finalized }.into());
        }
        let term = self.state.get_oldest_term();
        let is_root = term != parameters.get_term(header.height);
        let create_client = if is_root { LightClient::from_trusted_root } else { LightClient::from_trusted_header };
        create_client(chain_id, parameters, header, self.fetch_held_set(term).await?.into())
            .ok_or(RelayError::UnexpectedAnswer("header that names the contract's set"))
    }

    /// Returns the proofs of up to `payment_count` payments that the contract has not processed, up to the block at
    /// `anchor_height`. It checks their lane and their order.
    pub(crate) async fn fetch_payments(
        &self,
        payment_count: u64,
        anchor_height: Height,
    ) -> Result<Vec<PaymentProof>, RelayError> {
        let (mut next_sequence, mut proofs) = (self.state.next_sequence, Vec::new());
        let last_sequence = next_sequence.saturating_add(payment_count - 1);
        loop {
            let page = self.fetch_payment_page(next_sequence, last_sequence, anchor_height).await?;
            let page_length: usize = page.iter().map(|proof| proof.receipts.len()).sum();
            proofs.extend(page);
            next_sequence += page_length as u64;
            if page_length < MAX_PAGE_RECEIPT_COUNT || next_sequence > last_sequence {
                return Ok(proofs);
            }
        }
    }

    async fn fetch_payment_page(
        &self,
        next_sequence: u64,
        last_sequence: u64,
        anchor_height: Height,
    ) -> Result<Vec<PaymentProof>, RelayError> {
        let BridgeState { account, lane, .. } = *self.state;
        let query = format!(
            "address={account}&lane={lane}&from_sequence={next_sequence}&to_sequence={last_sequence}&anchor_height={anchor_height}"
        );
        let ReceiptPage { mut proofs, .. } =
            limit_request(self.gateway.fetch_binary(&format!("{}?{query}", paths::RECEIPT_PROOFS))).await?;
        let (stream, mut sequences) = (ReceiptStream::new(account, Some(lane)), next_sequence..=last_sequence);
        let mut entries = proofs.iter().flat_map(|proof| &proof.receipts);
        if !entries.all(|entry| stream.get_sequence(&entry.receipt).is_some_and(|it| Some(it) == sequences.next())) {
            return Err(RelayError::UnexpectedAnswer("list of the lane's next payments"));
        }
        proofs.retain(|proof| proof.header.get_proven_header().height <= anchor_height);
        Ok(proofs)
    }

    /// Returns a step that raises the contract's known term: a checkpoint of at most `max_checkpoint_term`, or a handoff.
    pub(crate) async fn fetch_set_change(&self, max_checkpoint_term: Term) -> Result<Proof, RelayError> {
        let known_term = self.state.get_known_term();
        if let Some(CatchUpStep::Checkpoint(certificate)) =
            self.fetch_catch_up_page(known_term).await?.steps.into_iter().next()
            && certificate.signer_term == known_term
            && self.state.parameters.get_elected_term(certificate.root.height) <= max_checkpoint_term
        {
            return Ok(Proof::Checkpoint(certificate));
        }
        let mut proof = self.fetch_handoff(known_term).await?;
        self.add_late_signers(&mut proof.finality).await;
        Ok(Proof::Handoff(proof))
    }

    /// Returns a proof of the block of `proof` by the set of `term` or, if its handoff precedes the block, by the next.
    ///
    /// A gateway proves an old block with its newest certificate. A handoff is the only older one that it serves.
    pub(crate) async fn fetch_earliest_certificate(
        &self,
        proof: FinalityProof,
        term: Term,
    ) -> Result<FinalityProof, RelayError> {
        let header = proof.get_proven_header().clone();
        for signer_term in [term, term.next()] {
            if proof.get_signer_term(&self.state.parameters) <= signer_term {
                return Ok(proof);
            }
            let handoff = self.fetch_handoff(signer_term).await?.finality;
            if handoff.header.height == header.height {
                return Ok(FinalityProof { ancestor: None, ..handoff });
            }
            if handoff.header.height > header.height {
                // The paths of both blocks in a later history have every node of the path in the handoff's history.
                let later_proof = self.fetch_finality(handoff.header.height).await?;
                let mut nodes = BTreeMap::new();
                for FinalityProof { header, ancestor, .. } in [&proof, &later_proof] {
                    let Some(ancestor) = ancestor else { continue };
                    nodes.extend(iterate_siblings(ancestor.header.height.0, header.height.0).zip(&ancestor.path));
                }
                let path = build_path(header.height.0, handoff.header.height.0, |level, index| {
                    nodes.get(&(level, index)).map(|node| **node).ok_or(RelayError::UnexpectedAnswer("ancestry path"))
                })?;
                return Ok(FinalityProof { ancestor: Some(Box::new(AncestryProof { header, path })), ..handoff });
            }
        }
        Err(RelayError::UnexpectedAnswer("handoff after the block"))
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
        Ok((encode(proof).into(), build_witness(&self.fetch_held_set(term).await?, proof)))
    }

    pub(crate) async fn encode_update(&self, proof: &Proof) -> Result<Vec<u8>, RelayError> {
        let (proof, witness) = self.encode_proof(proof).await?;
        Ok(submitProofCall { proof, witness }.abi_encode())
    }

    /// Returns the payout of up to `payment_count` payments up to the block of `anchor`.
    pub(crate) async fn fetch_payout(&self, payment_count: u64, anchor: &FinalityProof) -> Result<Payout, RelayError> {
        let payments = self.fetch_payments(payment_count, anchor.get_proven_header().height).await?;
        let blocks = encode_payments(&payments, anchor.get_proven_header())?;
        let (proof, witness) = self.encode_proof(&Proof::Finality(anchor.clone())).await?;
        Ok(Payout::new(&payments, &payOutCall { proof, witness, blocks }))
    }

    /// Returns the payout of up to `payment_count` payments up to the contract's finalized block, if there are any and a
    /// dropped set proves that block. The contract compares its hash, and reads no witness.
    pub(crate) async fn fetch_trusted_payout(&self, payment_count: u64) -> Result<Option<Payout>, RelayError> {
        let height = self.state.finalized.height;
        let payments = self.fetch_payments(payment_count, height).await?;
        if payments.is_empty() {
            return Ok(None);
        }
        let finality = self.fetch_finality(height).await?;
        let header = finality.get_proven_header().clone();
        if header.compute_id() != self.state.finalized
            || finality.get_signer_term(&self.state.parameters) >= self.state.get_oldest_term()
        {
            return Ok(None);
        }
        let blocks = encode_payments(&payments, &header)?;
        let proof = encode(&Proof::Finality(FinalityProof { header, ancestor: None, ..finality })).into();
        Ok(Some(Payout::new(&payments, &payOutCall { proof, witness: Witness::default(), blocks })))
    }

    pub(crate) async fn encode_conflict(&self, first: &Proof, second: &Proof) -> Result<Vec<u8>, RelayError> {
        let (first, second) = (self.encode_proof(first).await?, self.encode_proof(second).await?);
        Ok(submitConflictCall {
            firstProof: first.0,
            firstWitness: first.1,
            secondProof: second.0,
            secondWitness: second.1,
        }
        .abi_encode())
    }
}
