//! The validity rule of version 2 blocks that bounds the finality lag.
//!
//! The branch that ends in a block at height `h` records an attestation that finalizes its block at `h - 3`, or a
//! higher one. After an upgrade from version 1, the rule starts once the branch records the finality of a version 2
//! root. Until then, only a root is constrained: its branch must record the finality of the previous root, if
//! that is a version 2 block.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::mutation::{self, Mutation};
use crate::{Attestation, ChainParameters, Header, Height, Term, Vote};

/// Maximum distance from a valid block to the highest block that its branch records as final.
pub const MAX_FINALITY_LAG: u64 = 3;

/// What a branch has recorded, as far as the lag rule reads it. The default is the state after a version 1 block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LagState {
    /// The highest height that an attestation in a version 2 block of the branch finalizes.
    pub recorded_final_height: Height,
    /// Whether the rule applies to the next block. It is `false` only during an upgrade.
    pub is_lag_rule_active: bool,
}

/// A version 2 block does not record the attestations that it must.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LagRuleError {
    /// The block is too far above the recorded final height.
    #[error("recorded_final_height is {recorded_final_height}, but the block requires {required_height}")]
    LagTooLarge {
        /// The highest final height that the branch records, the block included.
        recorded_final_height: Height,
        /// The lowest value that makes the block valid.
        required_height: Height,
    },
    /// An attestation precedes the one that finalizes the root of its term.
    #[error("an attestation of term {0} is recorded before the finality of that term's root")]
    RootNotRecorded(Term),
}

impl Vote {
    /// Returns the height that a quorum of these votes finalizes. A term finalizes nothing above its last height.
    pub fn get_finalized_height(&self, parameters: &ChainParameters) -> Option<Height> {
        self.is_direct_link().then(|| self.source.height.min(parameters.get_last_height(self.term)))
    }
}

impl LagState {
    /// The state after the genesis block of a chain that starts with version 2.
    pub const NEW_CHAIN: Self = Self { recorded_final_height: Height(0), is_lag_rule_active: true };

    /// Returns the final height that the branch must record with its next block, which is at `height` and
    /// whose term has the root `root`. The attestation of a version 1 root can have a source that no later block extends.
    fn get_required_final_height(&self, parameters: &ChainParameters, root: &Header, height: Height) -> Height {
        let term = parameters.get_term(height);
        if self.is_lag_rule_active {
            Height(height.0.saturating_sub(MAX_FINALITY_LAG))
        } else if height == parameters.get_last_height(term) && root.get_rules().has_rounds {
            root.height
        } else {
            Height(0)
        }
    }

    /// Returns the state after the version 2 block at `height`, which records `attestations` in this order.
    ///
    /// `root` is the root of that block's term. The caller verifies the attestations and their sources.
    ///
    /// # Errors
    /// Returns [`LagRuleError`] if the block is invalid.
    pub fn apply_block(
        &self,
        parameters: &ChainParameters,
        root: &Header,
        height: Height,
        attestations: &[Attestation],
    ) -> Result<Self, LagRuleError> {
        let is_version_2_root = root.get_rules().has_rounds;
        let mut recorded_final_height = self.recorded_final_height;
        for Attestation { vote, .. } in attestations {
            let root_height = parameters.get_root_height(vote.term);
            if is_version_2_root && root_height == root.height && recorded_final_height < root_height {
                return Err(LagRuleError::RootNotRecorded(vote.term));
            }
            recorded_final_height =
                recorded_final_height.max(vote.get_finalized_height(parameters).unwrap_or_default());
        }
        let required_height = self.get_required_final_height(parameters, root, height);
        if recorded_final_height < required_height && !mutation::is_enabled(Mutation::NoLagRule) {
            return Err(LagRuleError::LagTooLarge { recorded_final_height, required_height });
        }
        let is_root_recorded = is_version_2_root && recorded_final_height >= root.height;
        Ok(Self { recorded_final_height, is_lag_rule_active: self.is_lag_rule_active || is_root_recorded })
    }
}
