//! The state after a block, and its commitment.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::state::hash_state_root;
use tilbury_types::{
    Address, Amount, AssetRecord, BlockId, ChainId, ChainParameters, Domain, Genesis, Hash, Hasher, Header, LagState,
};

use crate::StakingView;
use crate::account::Account;
use crate::replay::{BucketDigest, ReplayDigests};
use crate::staking::{Staking, StakingSummary};
use crate::tree::Tree;

/// The part of the genesis document that execution reads.
#[derive(Debug)]
pub(crate) struct Chain {
    pub(crate) id: ChainId,
    pub(crate) parameters: ChainParameters,
    pub(crate) authority: Address,
    pub(crate) assets: Vec<AssetRecord>,
}

impl Chain {
    pub(crate) fn from_genesis(genesis: &Genesis) -> Arc<Self> {
        let Genesis { parameters, authority, .. } = *genesis;
        Arc::new(Self { id: genesis.compute_chain_id(), parameters, authority, assets: genesis.assets.clone() })
    }
}

/// The input of `system_hash`. Its size does not grow with the chain's history.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SystemSummary {
    /// Covers the assets and the authority account, which never change.
    pub(crate) chain_id: ChainId,
    pub(crate) account_count: u64,
    pub(crate) fee_pools: Vec<Amount>,
    pub(crate) staking: StakingSummary,
    pub(crate) replay_buckets: Vec<BucketDigest>,
}

impl SystemSummary {
    /// Returns `system_hash`, which from protocol version 2 also covers `lag_state`.
    pub(crate) fn compute_hash(&self, lag_state: Option<&LagState>) -> Hash {
        let mut hasher = Hasher::new(Domain::SystemState);
        hasher.update_value(self);
        lag_state.inspect(|lag_state| hasher.update_value(lag_state));
        hasher.finalize()
    }
}

/// The state after a block. It shares unchanged data with the states of other blocks.
#[derive(Clone, Debug)]
pub(crate) struct State {
    pub(crate) chain: Arc<Chain>,
    pub(crate) id: BlockId,
    pub(crate) header: Header,
    /// The history tree of the block's ancestors.
    pub(crate) history: MerkleFrontier,
    pub(crate) accounts: Tree<Account>,
    /// The undistributed fees of each asset.
    pub(crate) fee_pools: Vec<Amount>,
    pub(crate) staking: Staking,
    pub(crate) replay_digests: ReplayDigests,
    /// `None` while a child may still be a version 1 block.
    pub(crate) lag_state: Option<LagState>,
    pub(crate) cache: StateCache,
}

/// Values that are derived from a [`State`] on first use.
#[derive(Clone, Debug, Default)]
pub(crate) struct StateCache {
    system_hash: OnceLock<Hash>,
    staking_view: OnceLock<Arc<StakingView>>,
}

impl State {
    /// Returns the block's timestamp.
    pub(crate) fn get_time_ms(&self) -> u64 {
        self.chain.parameters.get_slot_start_ms(self.header.slot)
    }

    pub(crate) fn build_summary(&self) -> SystemSummary {
        SystemSummary {
            chain_id: self.chain.id,
            account_count: self.accounts.get_digest().leaf_count,
            fee_pools: self.fee_pools.clone(),
            staking: self.staking.build_summary(),
            replay_buckets: self.replay_digests.iter().collect(),
        }
    }

    pub(crate) fn get_system_hash(&self) -> Hash {
        *self.cache.system_hash.get_or_init(|| self.build_summary().compute_hash(self.lag_state.as_ref()))
    }

    pub(crate) fn compute_root(&self) -> Hash {
        hash_state_root(&self.accounts.get_digest().root, &self.get_system_hash())
    }

    pub(crate) fn get_staking_view(&self) -> Arc<StakingView> {
        Arc::clone(self.cache.staking_view.get_or_init(|| Arc::new(self.staking.build_view())))
    }
}
