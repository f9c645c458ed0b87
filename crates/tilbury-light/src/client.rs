//! The client and its verification methods.

use alloc::sync::Arc;

use tilbury_types::bls::SignatureBatch;
use tilbury_types::{
    AccountProof, Address, ChainId, ChainParameters, CheckpointCertificate, FinalityProof, GENESIS_FORMAT_VERSION,
    Genesis, GenesisError, GovernanceProof, HandoffProof, Header, HeaderProof, Height, PaymentMultiproof, PaymentProof,
    Proof, Term, ValidatorSet,
};

use crate::conflict::are_conflicting;
use crate::rules::{Rules, check_ancestry, check_receipts};
use crate::shared_results::SharedResults;
use crate::trusted_state::{TrustedState, Update};
use crate::{
    Conflict, FinalityClaim, Settings, Verified, VerifiedAccount, VerifiedClaim, VerifiedGovernance, VerifiedHeader,
    VerifiedReceipts, VerifyError,
};

/// A verifier of proofs from untrusted gateways. A clone shares the validator sets, and copies under 1 KB.
///
/// Every `now_ms` parameter is the Unix time of the local clock, never a time that a gateway reported.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LightClient {
    pub(crate) chain_id: ChainId,
    pub(crate) parameters: ChainParameters,
    pub(crate) settings: Settings,
    pub(crate) trusted: TrustedState,
    pub(crate) conflict: Option<Arc<Conflict>>,
    pub(crate) shared_results: SharedResults,
}

impl LightClient {
    /// Creates a client that trusts `genesis`, with default settings.
    ///
    /// It checks no proofs of possession: call [`Genesis::validate`] once, when the document is provisioned.
    ///
    /// # Errors
    /// Returns [`GenesisError`] if the format version, the parameters or the first set are invalid.
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, GenesisError> {
        if genesis.format_version != GENESIS_FORMAT_VERSION {
            return Err(GenesisError::FormatVersion(genesis.format_version));
        }
        let parameters = genesis.parameters;
        parameters.validate()?;
        let trusted = TrustedState {
            finalized: VerifiedHeader::new(genesis.build_header(), &parameters),
            witness: None,
            term: Term(0),
            set: Arc::new(genesis.build_validator_set()?),
            next_set: None,
        };
        let chain_id = genesis.compute_chain_id();
        Ok(Self {
            chain_id,
            parameters,
            settings: Settings::default(),
            trusted,
            conflict: None,
            shared_results: SharedResults::default(),
        })
    }

    /// Creates a client that trusts `root`, the root of the term that `set` serves, with default settings.
    ///
    /// This is for a node, which has executed `root` itself. `parameters` must be those of a valid genesis, except
    /// that a node may extend `trusting_period_ms`. Returns `None` if `root` is not a root that names `set`.
    pub fn from_trusted_root(
        chain_id: ChainId,
        parameters: ChainParameters,
        root: Header,
        set: Arc<ValidatorSet>,
    ) -> Option<Self> {
        let term = parameters.get_elected_term(root.height);
        let is_root = root.height == parameters.get_root_height(term);
        Self::from_trusted_parts(chain_id, parameters, root, term, set).filter(|_| is_root)
    }

    /// Creates a client that trusts the final `header`, whose hash the caller has from a trusted source, with default
    /// settings. Returns `None` if `set` is not the set that `header` names for its own term.
    pub fn from_trusted_header(
        chain_id: ChainId,
        parameters: ChainParameters,
        header: Header,
        set: Arc<ValidatorSet>,
    ) -> Option<Self> {
        let term = parameters.get_term(header.height);
        Self::from_trusted_parts(chain_id, parameters, header, term, set)
    }

    fn from_trusted_parts(
        chain_id: ChainId,
        parameters: ChainParameters,
        header: Header,
        term: Term,
        set: Arc<ValidatorSet>,
    ) -> Option<Self> {
        let finalized = VerifiedHeader::new(header, &parameters);
        let trusted = TrustedState { finalized, witness: None, term, set, next_set: None };
        trusted.is_consistent(&parameters).then(|| Self {
            chain_id,
            parameters,
            settings: Settings::default(),
            trusted,
            conflict: None,
            shared_results: SharedResults::default(),
        })
    }

    /// Returns the client with `settings`.
    #[must_use]
    pub fn with_settings(self, settings: Settings) -> Self {
        Self { settings, ..self }
    }

    /// Returns the settings.
    pub fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Returns the chain ID.
    pub fn get_chain_id(&self) -> &ChainId {
        &self.chain_id
    }

    /// Returns the chain parameters.
    pub fn get_parameters(&self) -> &ChainParameters {
        &self.parameters
    }

    /// Returns the highest finalized header.
    pub fn get_finalized(&self) -> &VerifiedHeader {
        &self.trusted.finalized
    }

    /// Returns the height of [`Self::get_finalized`].
    pub fn get_finalized_height(&self) -> Height {
        self.trusted.finalized.get_height()
    }

    /// Returns the term of the oldest set that the client holds.
    pub fn get_term(&self) -> Term {
        self.trusted.term
    }

    /// Returns the term of the newest set that the client holds. Catch-up starts from it.
    pub fn get_known_term(&self) -> Term {
        self.trusted.get_known_term()
    }

    /// Returns the set of `term`, if the client holds it.
    pub fn get_validator_set(&self, term: Term) -> Option<&Arc<ValidatorSet>> {
        self.trusted.get_set(term).ok()
    }

    /// Returns the last time at which the trusted state is usable.
    pub fn get_expiry_ms(&self) -> u64 {
        self.trusted.get_expiry_ms(&self.parameters)
    }

    /// Returns the conflict that froze the client.
    pub fn get_conflict(&self) -> Option<&Conflict> {
        self.conflict.as_deref()
    }

    /// Checks that the client can verify proofs.
    ///
    /// # Errors
    /// Returns [`VerifyError::Frozen`] or [`VerifyError::Expired`].
    pub fn check_usable(&self, now_ms: u64) -> Result<(), VerifyError> {
        let expiry_ms = self.get_expiry_ms();
        match self.conflict {
            Some(_) => Err(VerifyError::Frozen),
            None if now_ms > expiry_ms => Err(VerifyError::Expired { expiry_ms, now_ms }),
            None => Ok(()),
        }
    }

    /// Verifies a proof of any kind. The caller must check that the result is about what it asked for.
    ///
    /// # Errors
    /// Returns the [`VerifyError`] of the method for that kind.
    pub fn verify_proof(&mut self, proof: &Proof, now_ms: u64) -> Result<Verified, VerifyError> {
        match proof {
            Proof::Finality(proof) => self.verify_finality(proof, now_ms).map(Verified::Header),
            Proof::Handoff(proof) => self.verify_handoff(proof, now_ms).map(Verified::Header),
            Proof::Checkpoint(certificate) => self.verify_checkpoint(certificate, now_ms).map(Verified::Header),
            Proof::Payment(proof) => self.verify_payment(proof, now_ms).map(Verified::Receipts),
            Proof::Account(proof) => self.verify_account(proof, &proof.address, now_ms).map(Verified::Account),
            Proof::Governance(proof) => self.verify_governance(proof, now_ms).map(Verified::Governance),
        }
    }

    /// Verifies that a block is final, and raises the finalized header if the proof shows a higher one.
    ///
    /// It costs one pairing check, or none if `proof` repeats the certificate of the finalized header.
    ///
    /// # Errors
    /// Returns [`VerifyError`] if the client is unusable, lacks the signing set, or `proof` is invalid or conflicts.
    pub fn verify_finality(&mut self, proof: &FinalityProof, now_ms: u64) -> Result<VerifiedHeader, VerifyError> {
        let update = self.get_rules(now_ms, None)?.check_finality(proof)?;
        self.commit_update(update, || Proof::Finality(proof.clone()))
    }

    /// Verifies a handoff and learns the next set, even if the finalized height does not rise.
    ///
    /// # Errors
    /// As [`Self::verify_finality`], and if the block does not name the set.
    pub fn verify_handoff(&mut self, proof: &HandoffProof, now_ms: u64) -> Result<VerifiedHeader, VerifyError> {
        let update = self.get_rules(now_ms, None)?.check_handoff(proof)?;
        self.commit_update(update, || Proof::Handoff(proof.clone()))
    }

    /// Verifies a checkpoint certificate by a held set, and moves to its root and its set.
    ///
    /// # Errors
    /// As [`Self::verify_handoff`], and if the header is not the root of a later term.
    pub fn verify_checkpoint(
        &mut self,
        certificate: &CheckpointCertificate,
        now_ms: u64,
    ) -> Result<VerifiedHeader, VerifyError> {
        let rules = self.get_rules(now_ms, None)?;
        let signer_set = (self.trusted.get_set(certificate.signer_term))
            .or_else(|error| self.find_equivocating_set(certificate, now_ms).ok_or(error))?;
        let update = rules.check_checkpoint(certificate, signer_set)?;
        self.commit_update(update, || Proof::Checkpoint(certificate.clone()))
    }

    /// Returns the dropped set that certified the finalized header, if `certificate` claims that it also signed a
    /// conflicting root. Such a certificate can freeze the client and cannot advance it.
    fn find_equivocating_set(&self, certificate: &CheckpointCertificate, now_ms: u64) -> Option<&Arc<ValidatorSet>> {
        let witness = self.trusted.witness.as_ref()?;
        let root = VerifiedHeader::new(certificate.root.clone(), &self.parameters);
        (witness.signed.signer_term == certificate.signer_term
            && now_ms <= witness.signer_expiry_ms
            && are_conflicting(&self.parameters, &self.trusted.finalized, &root))
        .then_some(&witness.signer_set)
    }

    /// Verifies that receipts are in a final block.
    ///
    /// # Errors
    /// As [`Self::verify_header`], and if a receipt is not in that block.
    pub fn verify_payment(&mut self, proof: &PaymentProof, now_ms: u64) -> Result<VerifiedReceipts, VerifyError> {
        self.check_usable(now_ms)?;
        check_receipts(proof)?;
        let block = self.verify_header(&proof.header, now_ms)?;
        Ok(VerifiedReceipts { block, receipts: proof.receipts.iter().map(|entry| entry.receipt.clone()).collect() })
    }

    /// Verifies that the receipts of a multiproof are in a final block. It accepts exactly the proofs whose
    /// [`PaymentMultiproof::to_payment_proof`] exists and is accepted by [`Self::verify_payment`].
    ///
    /// # Errors
    /// As [`Self::verify_header`], and if `proof` is not well formed or a receipt is not in that block.
    pub fn verify_multiproof(
        &mut self,
        proof: &PaymentMultiproof,
        now_ms: u64,
    ) -> Result<VerifiedReceipts, VerifyError> {
        self.check_usable(now_ms)?;
        let header = proof.header.get_proven_header();
        if proof.multiproof.compute_root()? != header.receipts_root {
            return Err(VerifyError::MultiproofMismatch { height: header.height });
        }
        let block = self.verify_header(&proof.header, now_ms)?;
        let receipts = proof.multiproof.receipts.iter().map(|(_, receipt)| receipt.clone()).collect();
        Ok(VerifiedReceipts { block, receipts })
    }

    /// Verifies the record of `address`, or its absence, in the state of a final block.
    ///
    /// # Errors
    /// As [`Self::verify_header`], and if `proof` is for another account or does not match that state.
    pub fn verify_account(
        &mut self,
        proof: &AccountProof,
        address: &Address,
        now_ms: u64,
    ) -> Result<VerifiedAccount, VerifyError> {
        self.check_usable(now_ms)?;
        if proof.address != *address {
            return Err(VerifyError::AddressMismatch { proven_address: proof.address, expected_address: *address });
        }
        if proof.path.compute_state_root(address) != Some(proof.header.get_proven_header().state_root) {
            return Err(VerifyError::StateRootMismatch);
        }
        let block = self.verify_header(&proof.header, now_ms)?;
        Ok(VerifiedAccount { block, address: *address, record: proof.path.get_record(address).cloned() })
    }

    /// Verifies the roles and the assets, with their supplies, before a final block.
    ///
    /// # Errors
    /// As [`Self::verify_header`], and if the path does not lead to the header's state root.
    pub fn verify_governance(
        &mut self,
        proof: &GovernanceProof,
        now_ms: u64,
    ) -> Result<VerifiedGovernance, VerifyError> {
        self.check_usable(now_ms)?;
        if proof.path.compute_state_root() != proof.header.get_proven_header().state_root {
            return Err(VerifyError::StateRootMismatch);
        }
        Ok(VerifiedGovernance {
            block: self.verify_header(&proof.header, now_ms)?,
            state: proof.path.governance.clone(),
        })
    }

    /// Verifies that a header is final, by a certificate or by its ancestry to the finalized header.
    ///
    /// # Errors
    /// As [`Self::verify_finality`], and if an ancestry proof does not lead to the finalized header.
    pub fn verify_header(&mut self, proof: &HeaderProof, now_ms: u64) -> Result<VerifiedHeader, VerifyError> {
        let ancestry = match proof {
            HeaderProof::Finality(proof) => return self.verify_finality(proof, now_ms),
            HeaderProof::Ancestry(ancestry) => ancestry,
        };
        self.check_usable(now_ms)?;
        let block = VerifiedHeader::new(ancestry.header.clone(), &self.parameters);
        if !(ancestry.path.is_empty() && block == self.trusted.finalized) {
            check_ancestry(&block, &ancestry.path, self.trusted.finalized.get_header())?;
        }
        Ok(block)
    }

    /// Compares this client with `other`, a copy of it that followed another gateway.
    ///
    /// # Errors
    /// Freezes this client, and returns [`VerifyError::ConflictDetected`] if the finalized headers contradict each
    /// other, or [`VerifyError::Frozen`] if either client was frozen before.
    pub fn cross_check(&mut self, other: &Self) -> Result<(), VerifyError> {
        if self.chain_id != other.chain_id {
            return Ok(());
        }
        self.conflict = self.conflict.take().or_else(|| other.conflict.clone());
        if self.conflict.is_some() {
            return Err(VerifyError::Frozen);
        }
        if are_conflicting(&self.parameters, &self.trusted.finalized, &other.trusted.finalized) {
            return Err(self.freeze(other.trusted.to_claim(), None));
        }
        Ok(())
    }

    /// Returns the finalized header, for [`Self::cross_check_claims`].
    pub fn get_finalized_claim(&self) -> VerifiedClaim {
        VerifiedClaim { chain_id: self.chain_id, claim: self.trusted.to_claim() }
    }

    /// Returns `block`, which this client or a copy has verified, for [`Self::cross_check_claims`]. Only the claim of the
    /// finalized header has a signature.
    pub fn create_claim(&self, block: &VerifiedHeader) -> VerifiedClaim {
        let VerifiedClaim { chain_id, claim } = self.get_finalized_claim();
        let signed_statement = claim.signed_statement.filter(|_| *block == self.trusted.finalized);
        VerifiedClaim { chain_id, claim: FinalityClaim { header: block.get_header().clone(), signed_statement } }
    }

    /// Returns the block that `proof` shows to be final, for [`Self::cross_check_claims`]. The client does not change.
    ///
    /// # Errors
    /// Returns [`VerifyError`] if the client is unusable, lacks the signing set, or `proof` is invalid.
    pub fn verify_claim(&self, proof: &FinalityProof, now_ms: u64) -> Result<VerifiedClaim, VerifyError> {
        let Update { proven, witness, .. } = self.get_rules(now_ms, None)?.check_finality(proof)?;
        let claim = FinalityClaim {
            header: proven.get_header().clone(),
            signed_statement: Some(witness.to_signed_statement()),
        };
        Ok(VerifiedClaim { chain_id: self.chain_id, claim })
    }

    /// Compares two final blocks that this client or its copies have verified. They can be below the finalized header.
    /// Their conflict replaces an earlier one that names no offender, if it names one.
    ///
    /// # Errors
    /// Freezes this client, and returns [`VerifyError::ConflictDetected`], if they contradict each other.
    pub fn cross_check_claims(&mut self, first: &VerifiedClaim, second: &VerifiedClaim) -> Result<(), VerifyError> {
        let blocks = [first, second].map(|it| VerifiedHeader::new(it.claim.header.clone(), &self.parameters));
        if [first.chain_id, second.chain_id] != [self.chain_id; 2]
            || !are_conflicting(&self.parameters, &blocks[0], &blocks[1])
        {
            return Ok(());
        }
        let (trusted, conflicting) = (first.claim.clone(), second.claim.clone());
        let conflict = Conflict { trusted, conflicting, conflicting_proof: None };
        if self.conflict.as_ref().is_none_or(|earlier| earlier.to_evidence().len() < conflict.to_evidence().len()) {
            self.conflict = Some(Arc::new(conflict));
        }
        Err(VerifyError::ConflictDetected { height: blocks[1].get_height(), finalized_height: blocks[0].get_height() })
    }

    pub(crate) fn get_rules<'a>(
        &'a self,
        now_ms: u64,
        batch: Option<&'a mut SignatureBatch>,
    ) -> Result<Rules<'a>, VerifyError> {
        self.check_usable(now_ms)?;
        Ok(Rules {
            chain_id: &self.chain_id,
            parameters: &self.parameters,
            settings: &self.settings,
            trusted: &self.trusted,
            shared_results: &self.shared_results,
            now_ms,
            batch,
        })
    }

    /// Applies `update`, or freezes the client if it contradicts the finalized header.
    pub(crate) fn commit_update(
        &mut self,
        update: Update,
        build_proof: impl FnOnce() -> Proof,
    ) -> Result<VerifiedHeader, VerifyError> {
        let conflicting_block = (update.descendant.iter().chain([&update.proven]))
            .find(|block| are_conflicting(&self.parameters, &self.trusted.finalized, block));
        if let Some(block) = conflicting_block {
            let signed_statement = Some(update.witness.to_signed_statement());
            let claim = FinalityClaim { header: block.get_header().clone(), signed_statement };
            return Err(self.freeze(claim, Some(build_proof())));
        }
        Ok(self.trusted.apply_update(&self.parameters, update))
    }

    fn freeze(&mut self, conflicting: FinalityClaim, conflicting_proof: Option<Proof>) -> VerifyError {
        let height = conflicting.header.height;
        self.conflict = Some(Arc::new(Conflict { trusted: self.trusted.to_claim(), conflicting, conflicting_proof }));
        VerifyError::ConflictDetected { height, finalized_height: self.get_finalized_height() }
    }
}
