//! The choices that are made when a client is provisioned.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::Address;

/// Default of [`Settings::max_clock_drift_ms`].
pub const DEFAULT_MAX_CLOCK_DRIFT_MS: u64 = 60_000;

/// Which certificates make a block final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FinalityRule {
    /// An attestation from the block to its direct child.
    #[default]
    DirectChild,
    /// The same, or a quorum of commit votes, which exists about one slot earlier under the same safety assumption.
    /// It is off by default because the direct-child rule is the protocol's definition of final. Turn it on where
    /// latency matters and no contract names that rule. See `journal/light-client-state.md`.
    Commit,
}

/// Choices made when a client is provisioned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settings {
    /// Which certificates the client accepts.
    pub finality_rule: FinalityRule,
    /// How far a header's timestamp may be ahead of the local clock.
    pub max_clock_drift_ms: u64,
    /// The Ed25519 key that signs checkpoint files. Without one, an expired or frozen client cannot recover.
    pub operator_key: Option<Address>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            finality_rule: FinalityRule::default(),
            max_clock_drift_ms: DEFAULT_MAX_CLOCK_DRIFT_MS,
            operator_key: None,
        }
    }
}
