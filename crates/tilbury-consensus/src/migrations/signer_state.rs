//! Reads the signer state of protocol version 1.

use borsh::BorshDeserialize;
use serde::Deserialize;
use tilbury_types::{ChainParameters, Hash, Height, Slot, Term};

use crate::signer::{Fence, SignerState, Version1Watermark};

/// A vote needs a source above the version 1 target and a decided child, and the window ends with the next term.
const TARGET_MARGIN: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshDeserialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredWatermark {
    term: Term,
    source_height: Height,
    target_height: Height,
    message_hash: Hash,
}

/// The state in a signer file or export of protocol version 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshDeserialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Version1SignerState {
    vote_watermark: Option<StoredWatermark>,
    proposal_slot: Slot,
    fence: Option<Fence>,
}

/// No block of the upgraded chain could pass the key's highest version 1 target, so the key would never vote again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the signer's target_height {target_height} exceeds {max_target_height}, the limit for an upgrade in term {term}; \
     run the previous release until finality resumes, or name a final block of a later term as the trusted block"
)]
pub struct UpgradeError {
    /// The watermark's term.
    pub term: Term,
    /// The watermark's target height.
    pub target_height: Height,
    /// The highest target height that allows an upgrade.
    pub max_target_height: Height,
}

impl Version1SignerState {
    /// Returns the version 2 state: it keeps the watermark and the fence. No version 2 statement conflicts with a
    /// version 1 proposal, so `proposal_slot` is dropped.
    ///
    /// # Errors
    /// Returns [`UpgradeError`] if the watermark's target is too high for the chain of `parameters`.
    pub fn upgrade(&self, parameters: &ChainParameters) -> Result<SignerState, UpgradeError> {
        self.upgrade_at_height(parameters, Height(0))
    }

    /// As [`Self::upgrade`], for a node that signs nothing until it has finalized `trusted_height`.
    ///
    /// # Errors
    /// As [`Self::upgrade`], unless the watermark's term has ended at that height. It then forbids no vote.
    pub fn upgrade_at_height(
        &self,
        parameters: &ChainParameters,
        trusted_height: Height,
    ) -> Result<SignerState, UpgradeError> {
        let mut state = SignerState { fence: self.fence, ..SignerState::default() };
        if let Some(StoredWatermark { term, source_height, target_height, .. }) = self.vote_watermark {
            let max_target_height = Height(parameters.get_last_height(term.next()).0.saturating_sub(TARGET_MARGIN));
            if target_height > max_target_height && trusted_height < parameters.get_last_height(term) {
                return Err(UpgradeError { term, target_height, max_target_height });
            }
            state.version_1_watermark = Some(Version1Watermark { term, source_height, target_height });
        }
        Ok(state)
    }
}
