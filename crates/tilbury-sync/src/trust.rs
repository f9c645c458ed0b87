//! Which chains a node may follow.
//!
//! A validator set is accountable for the trusting period. After that, its retired keys can sign any continuation of a
//! node's state at no cost, so signatures alone no longer show which chain is the true one.

use tilbury_types::{BlockId, ChainParameters, Header, Height};

/// When the chain is known to have been at the trusted block, as Unix times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrustTimes {
    /// The block's timestamp, once its header is known.
    pub block_time_ms: Option<u64>,
    /// When the operator confirmed that block, or an ancestor of it, as the last final block of the chain.
    pub confirmation_time_ms: Option<u64>,
}

/// What a node's finalized block and its operator's word allow. It is derived from the clock, and never stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// The finalized block, or the operator's confirmation of it or of an ancestor, is within the trusting period.
    Current,
    /// The node has yet to reach this trusted block. It stores only that block's chain, and signs and serves nothing.
    Anchored(BlockId),
    /// All that the node knows is older than the trusting period. It cannot tell a halted chain from retired keys, so it
    /// does nothing.
    Expired,
}

impl Trust {
    /// Returns the trust of a node whose highest final header is `finalized`, at the Unix time `now_ms`.
    pub fn assess_state(
        parameters: &ChainParameters,
        finalized: &Header,
        trusted_block: Option<BlockId>,
        times: TrustTimes,
        now_ms: u64,
    ) -> Self {
        let period_ms = parameters.trusting_period_ms;
        let is_recent = |time_ms: u64| now_ms.saturating_sub(time_ms) <= period_ms;
        let is_current = is_recent(parameters.get_slot_start_ms(finalized.slot))
            || times.confirmation_time_ms.is_some_and(|time_ms| now_ms.abs_diff(time_ms) <= period_ms);
        match trusted_block.filter(|block| block.height > finalized.height) {
            Some(block) if is_current || times.block_time_ms.is_none_or(is_recent) => Self::Anchored(block),
            None if is_current => Self::Current,
            _ => Self::Expired,
        }
    }

    /// Returns the highest height that a chain may have for a node at `finalized_height` to follow it.
    pub fn get_height_limit(self, parameters: &ChainParameters, finalized_height: Height) -> Height {
        let slot_count = parameters.trusting_period_ms / parameters.slot_duration_ms;
        match self {
            Self::Current => Height(u64::MAX),
            Self::Anchored(block) => Height(block.height.0.saturating_add(slot_count)),
            Self::Expired => finalized_height,
        }
    }

    /// Returns whether the node may take part in consensus and serve its peers.
    pub fn allows_participation(self) -> bool {
        self == Self::Current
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

    /// The finalized block has the timestamp 0.
    fn assess_state(trusted_height: Option<u64>, times: TrustTimes, now_ms: u64) -> Trust {
        let genesis_header = fixtures::build_genesis(PARAMETERS(), &[Stake(1)], 0).0.build_header();
        let header = Header { height: Height(9), slot: Slot(0), ..genesis_header };
        Trust::assess_state(&PARAMETERS(), &header, trusted_height.map(build_id), times, now_ms)
    }

    #[test]
    fn state_expires_after_the_trusting_period_also_with_a_trusted_block_that_it_has_reached() {
        for trusted_height in [None, Some(9)] {
            let assess_at = |now_ms| assess_state(trusted_height, TrustTimes::default(), now_ms);
            assert_eq!([PERIOD_MS, PERIOD_MS + 1].map(assess_at), [Trust::Current, Trust::Expired]);
        }
    }

    #[test]
    fn trusted_block_binds_until_it_is_known_to_have_expired() {
        let assess_with = |block_time_ms| {
            assess_state(Some(10), TrustTimes { block_time_ms, confirmation_time_ms: None }, PERIOD_MS + 1000)
        };
        let anchored = Trust::Anchored(build_id(10));
        assert_eq!([None, Some(1000), Some(999)].map(assess_with), [anchored, anchored, Trust::Expired]);
    }

    #[test]
    fn trusted_block_binds_a_current_state_too() {
        assert_eq!(assess_state(Some(10), TrustTimes::default(), 0), Trust::Anchored(build_id(10)));
    }

    #[test]
    fn genesis_block_expires_also_as_the_trusted_block() {
        let header = fixtures::build_genesis(PARAMETERS(), &[Stake(1)], 0).0.build_header();
        for block in [None, Some(header.compute_id())] {
            let assess_at = |now_ms| Trust::assess_state(&PARAMETERS(), &header, block, TrustTimes::default(), now_ms);
            assert_eq!([PERIOD_MS, PERIOD_MS + 1].map(assess_at), [Trust::Current, Trust::Expired]);
        }
    }

    #[test]
    fn confirmation_of_an_old_block_lasts_one_trusting_period() {
        let times = TrustTimes { block_time_ms: Some(0), confirmation_time_ms: Some(5 * PERIOD_MS) };
        let assess_at = |now_ms| [9, 10].map(|height| assess_state(Some(height), times, now_ms));
        assert_eq!(assess_at(6 * PERIOD_MS), [Trust::Current, Trust::Anchored(build_id(10))]);
        assert_eq!(assess_at(6 * PERIOD_MS + 1), [Trust::Expired; 2]);
    }

    #[test]
    fn only_a_current_state_follows_more_than_a_trusting_period_of_blocks() {
        let states = [Trust::Current, Trust::Anchored(build_id(10)), Trust::Expired];
        let limits = states.map(|trust| trust.get_height_limit(&PARAMETERS(), Height(7)).0);
        assert_eq!(limits, [u64::MAX, 10 + 1_612_800, 7]);
        assert_eq!(states.map(Trust::allows_participation), [true, false, false]);
    }
}
