//! Which chains a node may follow.
//!
//! A validator set is accountable for the trusting period. After that, its retired keys can sign any continuation of a
//! node's state at no cost, so signatures alone no longer show which chain is the true one.

use tilbury_types::{BlockId, ChainParameters, Header, Height};

/// What a node's finalized block and its operator's word allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// The finalized block is within the trusting period.
    Current,
    /// The finalized block is older than that. The node follows a chain that has spent the time halted, and so has grown
    /// by no more blocks than a trusting period has slots.
    Stale,
    /// The node has yet to reach this trusted block. It stores only that block's chain, and signs and serves nothing.
    Anchored(BlockId),
    /// The node has no block after an expired genesis, so only its operator can name the chain. It does nothing.
    Expired,
}

impl Trust {
    /// Returns the trust of a node whose highest final header is `finalized`, at the Unix time `now_ms`.
    pub fn assess_state(
        parameters: &ChainParameters,
        finalized: &Header,
        trusted_block: Option<BlockId>,
        now_ms: u64,
    ) -> Self {
        let age_ms = now_ms.saturating_sub(parameters.get_slot_start_ms(finalized.slot));
        match trusted_block {
            Some(block) if block.height > finalized.height => Self::Anchored(block),
            _ if age_ms <= parameters.trusting_period_ms => Self::Current,
            None if finalized.height == Height(0) => Self::Expired,
            _ => Self::Stale,
        }
    }

    /// Returns the highest height that a chain may have for a node at `finalized_height` to follow it.
    pub fn get_height_limit(self, parameters: &ChainParameters, finalized_height: Height) -> Height {
        let slot_count = parameters.trusting_period_ms / parameters.slot_duration_ms;
        match self {
            Self::Current => Height(u64::MAX),
            Self::Stale => Height(finalized_height.0.saturating_add(slot_count)),
            Self::Anchored(block) => Height(block.height.0.saturating_add(slot_count)),
            Self::Expired => finalized_height,
        }
    }

    /// Returns whether the node may take part in consensus and serve its peers.
    pub fn allows_participation(self) -> bool {
        matches!(self, Self::Current | Self::Stale)
    }

    pub(crate) fn get_anchor(self) -> Option<BlockId> {
        if let Self::Anchored(block) = self { Some(block) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::{Hash, Slot, Stake, fixtures};

    use super::*;

    const PARAMETERS: fn() -> ChainParameters = || ChainParameters::new(0, 1);
    const PERIOD_MS: u64 = 14 * 24 * 60 * 60 * 1000;

    fn build_id(height: u64) -> BlockId {
        BlockId { height: Height(height), hash: Hash::ZERO }
    }

    fn assess_state(height: u64, trusted_height: Option<u64>, age_ms: u64) -> Trust {
        let genesis_header = fixtures::build_genesis(PARAMETERS(), &[Stake(1)], 0).0.build_header();
        let header = Header { height: Height(height), slot: Slot(height), ..genesis_header };
        Trust::assess_state(&PARAMETERS(), &header, trusted_height.map(build_id), height * 750 + age_ms)
    }

    #[test]
    fn state_expires_after_the_trusting_period() {
        assert_eq!([0, 9].map(|height| assess_state(height, None, PERIOD_MS)), [Trust::Current; 2]);
        assert_eq!([0, 9].map(|height| assess_state(height, None, PERIOD_MS + 1)), [Trust::Expired, Trust::Stale]);
    }

    #[test]
    fn trusted_block_binds_until_it_is_reached() {
        for age_ms in [0, PERIOD_MS + 1] {
            assert_eq!(assess_state(9, Some(10), age_ms), Trust::Anchored(build_id(10)));
        }
        assert_eq!(assess_state(10, Some(10), 0), Trust::Current);
        assert_eq!(assess_state(0, Some(0), PERIOD_MS + 1), Trust::Stale);
    }

    #[test]
    fn only_a_current_state_follows_more_than_a_trusting_period_of_blocks() {
        let states = [Trust::Current, Trust::Stale, Trust::Anchored(build_id(10)), Trust::Expired];
        let limits = states.map(|trust| trust.get_height_limit(&PARAMETERS(), Height(7)).0);
        assert_eq!(limits, [u64::MAX, 7 + 1_612_800, 10 + 1_612_800, 7]);
        assert_eq!(states.map(Trust::allows_participation), [true, true, false, false]);
    }
}
