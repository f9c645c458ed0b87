//! The verification rules. Nothing here changes the client; checks that need no pairing come first.

use alloc::sync::Arc;

use tilbury_types::bls::SignatureBatch;
use tilbury_types::merkle::{compute_root_from_path, hash_history_leaf};
use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{
    ChainId, ChainParameters, Checkpoint, CheckpointCertificate, FinalityCertificate, FinalityProof, HandoffProof,
    Hash, Header, PaymentProof, QuorumError, SetDifference, Statement, ValidatorSet, encode,
};

use crate::shared_results::SharedResults;
use crate::trusted_state::{QuorumStatement, SetChange, TrustedState, Update, Witness};
use crate::{FinalityRule, Settings, VerifiedHeader, VerifyError};

/// Checks proofs against one trusted state at one time.
pub(crate) struct Rules<'a> {
    pub(crate) chain_id: &'a ChainId,
    pub(crate) parameters: &'a ChainParameters,
    pub(crate) settings: &'a Settings,
    pub(crate) trusted: &'a TrustedState,
    pub(crate) shared_results: &'a SharedResults,
    pub(crate) now_ms: u64,
    /// If present, pairings are deferred to this batch, and no result is valid until the batch verifies.
    pub(crate) batch: Option<&'a mut SignatureBatch>,
}

impl Rules<'_> {
    pub(crate) fn check_finality(self, proof: &FinalityProof) -> Result<Update, VerifyError> {
        let parameters = self.parameters;
        let is_commit = matches!(proof.certificate, FinalityCertificate::Commit(_));
        if is_commit && self.settings.finality_rule == FinalityRule::DirectChild {
            return Err(VerifyError::CommitCertificateDisabled);
        }
        let certified = self.check_timestamp(&proof.header)?;
        let (signer_term, statement, signature) = proof.certificate.to_statement(parameters, certified.get_id());
        let signer_set = self.trusted.get_set(signer_term)?;

        // A term's first source is its root, and it finalizes nothing above its last height.
        if certified.get_height() < parameters.get_root_height(signer_term) {
            return Err(VerifyError::HeightOutsideTerm { signer_term, height: certified.get_height() });
        }
        let is_within_term = |block: &VerifiedHeader| {
            block.get_height() <= parameters.get_last_height(signer_term)
                || mutation::is_enabled(Mutation::FinalizeAboveTerm)
        };
        let (proven, descendant) = match &proof.ancestor {
            None => (certified, None),
            Some(ancestry) => {
                let ancestor = VerifiedHeader::new(ancestry.header.clone(), parameters);
                check_ancestry(&ancestor, &ancestry.path, &proof.header)?;
                (ancestor, Some(certified).filter(is_within_term))
            }
        };
        if !is_within_term(&proven) {
            return Err(VerifyError::HeightOutsideTerm { signer_term, height: proven.get_height() });
        }
        let signed = QuorumStatement { signer_term, statement, signature: signature.clone() };
        Ok(Update { proven, descendant, witness: self.check_signature(signer_set, signed)?, set_change: None })
    }

    pub(crate) fn check_handoff(self, proof: &HandoffProof) -> Result<Update, VerifyError> {
        let signer_term = proof.finality.get_signer_term(self.parameters);
        let signer_set = self.trusted.get_set(signer_term)?;
        let header = proof.finality.get_proven_header();
        let election_height = self.parameters.get_election_height(signer_term.next());
        if header.height < election_height {
            return Err(VerifyError::HandoffBeforeElection { height: header.height, election_height });
        }
        let elected_set = self.build_elected_set(signer_set, &proof.difference, header)?;
        Ok(Update { set_change: Some(SetChange::Elected(elected_set)), ..self.check_finality(&proof.finality)? })
    }

    /// Checks `certificate`, whose `signer_term` is the term of `signer_set`.
    pub(crate) fn check_checkpoint(
        self,
        certificate: &CheckpointCertificate,
        signer_set: &Arc<ValidatorSet>,
    ) -> Result<Update, VerifyError> {
        let CheckpointCertificate { signer_term, root, difference, signature } = certificate;
        let parameters = self.parameters;
        let term = parameters.get_elected_term(root.height);
        if term <= *signer_term || root.height != parameters.get_root_height(term) {
            return Err(VerifyError::InvalidCheckpointRoot { signer_term: *signer_term, height: root.height });
        }
        let proven = self.check_timestamp(root)?;
        let set_change = Some(SetChange::Opened(term, self.build_elected_set(signer_set, difference, root)?));
        let statement = Statement::Checkpoint(Checkpoint::from_root(term, root));
        let signed = QuorumStatement { signer_term: *signer_term, statement, signature: signature.clone() };
        Ok(Update { proven, descendant: None, witness: self.check_signature(signer_set, signed)?, set_change })
    }

    pub(crate) fn check_timestamp(&self, header: &Header) -> Result<VerifiedHeader, VerifyError> {
        let block = VerifiedHeader::new(header.clone(), self.parameters);
        // A clock that was reset to before the finalized header would make an expired set look current.
        let timestamp_ms = block.get_timestamp_ms().max(self.trusted.finalized.get_timestamp_ms());
        let max_clock_drift_ms = self.settings.max_clock_drift_ms;
        if timestamp_ms > self.now_ms.saturating_add(max_clock_drift_ms) {
            return Err(VerifyError::HeaderFromFuture { timestamp_ms, now_ms: self.now_ms, max_clock_drift_ms });
        }
        Ok(block)
    }

    fn check_signature(self, signer_set: &Arc<ValidatorSet>, signed: QuorumStatement) -> Result<Witness, VerifyError> {
        let Self { chain_id, parameters, trusted, .. } = self;
        if let Some(witness) = trusted.witness.as_ref().filter(|witness| witness.signed == signed) {
            return Ok(witness.clone());
        }
        let QuorumStatement { statement, signature, .. } = &signed;
        match self.batch {
            None => {
                let build_key = || encode(&("quorum", signer_set.get_hash(), chain_id, &signed));
                self.shared_results.reuse_result(build_key, || {
                    signer_set.verify_quorum(chain_id, statement, signature)?;
                    Ok(signer_set.clone())
                })?;
            }
            Some(batch) => {
                let signer_keys = signer_set.check_quorum(&signature.signers)?;
                (batch.add_signature(&statement.to_message(chain_id), signer_keys, &signature.aggregate))
                    .map_err(QuorumError::Signature)?;
            }
        }
        Ok(Witness { signed, signer_set: signer_set.clone(), signer_expiry_ms: trusted.get_expiry_ms(parameters) })
    }

    fn build_elected_set(
        &self,
        base: &ValidatorSet,
        difference: &SetDifference,
        header: &Header,
    ) -> Result<Arc<ValidatorSet>, VerifyError> {
        let build_key = || encode(&("difference", base.get_hash(), difference));
        let set = self.shared_results.reuse_result(build_key, || Ok(Arc::new(base.apply_difference(difference)?)))?;
        let (computed_hash, expected_hash) = (set.get_hash(), header.elected_set_hash);
        if computed_hash != expected_hash {
            return Err(VerifyError::SetHashMismatch { computed_hash, expected_hash });
        }
        Ok(set)
    }
}

/// Checks that `path` connects `ancestor` to the history of `descendant`.
pub(crate) fn check_ancestry(ancestor: &VerifiedHeader, path: &[Hash], descendant: &Header) -> Result<(), VerifyError> {
    let (leaf, height) = (hash_history_leaf(&ancestor.get_id().hash), ancestor.get_height());
    match compute_root_from_path(leaf, height.0, descendant.height.0, path) {
        Ok(root) if root == descendant.history_root => Ok(()),
        _ => Err(VerifyError::AncestryMismatch { height, descendant_height: descendant.height }),
    }
}

/// Checks the receipts of `proof` against the header that it claims to be final.
/// Checks that the receipts of `proof` are in the block of its header. It does not verify that header.
///
/// # Errors
/// Returns [`VerifyError`] if the list is empty or unordered, or a path does not lead to `receipts_root`.
pub fn check_receipts(proof: &PaymentProof) -> Result<(), VerifyError> {
    if proof.receipts.is_empty() || !proof.receipts.is_sorted_by(|first, second| first.index < second.index) {
        return Err(VerifyError::MalformedReceiptList);
    }
    let receipts_root = proof.header.get_proven_header().receipts_root;
    for entry in &proof.receipts {
        let leaf = entry.receipt.compute_leaf();
        if compute_root_from_path(leaf, entry.index.into(), proof.receipt_count.into(), &entry.path)? != receipts_root {
            return Err(VerifyError::ReceiptMismatch { index: entry.index });
        }
    }
    Ok(())
}
