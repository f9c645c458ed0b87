//! The state after a block, and its commitment.

pub(crate) mod accounts;
mod admission;
pub(crate) mod branches;
pub(crate) mod entry_set;
pub(crate) mod finalized;
pub(crate) mod index_table;
pub(crate) mod key_table;
mod paged_list;
pub(crate) mod replay;
pub(crate) mod snapshot;
pub(crate) mod snapshot_reader;
pub(crate) mod snapshot_sections;
pub(crate) mod snapshot_stream;
pub(crate) mod tree;

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::state::hash_state_root;
use tilbury_types::{
    Amount, BlockId, BlsPublicKey, ChainId, Domain, GovernanceState, Hash, Header, LagState, PROTOCOL_VERSION_1,
    hash_holdings_summary, hash_value,
};

use crate::StakingView;
use crate::chain::Chain;
use crate::governance::{FeeCaps, Governance, KeyQuotas};
use crate::staking::{Settings, Staking, StakingSummary};
use crate::state::accounts::AccountsVersion;
use crate::state::key_table::KeyTable;
use crate::state::replay::{BucketDigest, ReplayWindow};
use crate::state::tree::TreeDigest;

/// The input of `system_hash`. Its size does not grow with the chain's history.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SystemSummary {
    pub(crate) chain_id: ChainId,
    pub(crate) account_count: u64,
    pub(crate) fee_pools: Vec<Amount>,
    pub(crate) staking: StakingSummary,
    pub(crate) replay_buckets: Vec<BucketDigest>,
}

/// What protocol version 2 adds to [`SystemSummary`].
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Version2Summary {
    pub(crate) lag_state: LagState,
    pub(crate) controls: TreeDigest,
    pub(crate) signalling_keys: Vec<BlsPublicKey>,
    pub(crate) governance: Arc<GovernanceState>,
    /// A version 2 state has none. Before version 4, the hash and the snapshot omit an empty list.
    #[borsh(skip)]
    pub(crate) fee_caps: FeeCaps,
    #[borsh(skip)]
    pub(crate) keys: Option<KeySummary>,
}

/// What protocol version 4 adds.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeySummary {
    pub(crate) quotas: KeyQuotas,
    pub(crate) table_hash: Hash,
    pub(crate) settings: Arc<Settings>,
    pub(crate) holdings: TreeDigest,
}

impl SystemSummary {
    /// Returns the hash of both summaries without the governance state.
    pub(crate) fn compute_summary_hash(&self, extension: &Version2Summary) -> Hash {
        let inner_hash = self.compute_inner_hash(extension);
        extension.keys.as_ref().map_or(inner_hash, |keys| hash_holdings_summary(&inner_hash, &keys.holdings.root))
    }

    /// Returns the part of the summary hash that a proof of the holdings table does not open.
    pub(crate) fn compute_inner_hash(&self, extension: &Version2Summary) -> Hash {
        let summaries = (self, extension.lag_state, extension.controls, &extension.signalling_keys);
        match &extension.keys {
            None if extension.fee_caps.is_empty() => hash_value(Domain::SystemState, &summaries),
            None => hash_value(Domain::SystemState, &(summaries, &extension.fee_caps)),
            Some(keys) => hash_value(Domain::SystemState, &(summaries, &extension.fee_caps, keys)),
        }
    }

    /// Returns `system_hash`. A version 2 state has an `extension`.
    pub(crate) fn compute_system_hash(&self, extension: Option<&Version2Summary>) -> Hash {
        match extension {
            Some(extension) => extension.governance.compute_system_hash(&self.compute_summary_hash(extension)),
            None => hash_value(Domain::SystemState, self),
        }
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
    pub(crate) accounts: Arc<AccountsVersion>,
    /// The undistributed fees of each asset.
    pub(crate) fee_pools: Vec<Amount>,
    pub(crate) staking: Staking,
    pub(crate) governance: Governance,
    pub(crate) replay: ReplayWindow,
    pub(crate) keys: KeyTable,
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

    /// Returns the lowest protocol version that a child can have.
    pub(crate) fn get_child_version(&self) -> u16 {
        if self.lag_state.is_some() { self.governance.state.protocol_version } else { PROTOCOL_VERSION_1 }
    }

    pub(crate) fn build_summary(&self) -> SystemSummary {
        SystemSummary {
            chain_id: self.chain.id,
            account_count: self.accounts.get_digest().leaf_count,
            fee_pools: self.fee_pools.clone(),
            staking: self.staking.build_summary(),
            replay_buckets: self.replay.iterate_digests().collect(),
        }
    }

    pub(crate) fn build_version_2_summary(&self) -> Option<Version2Summary> {
        Some(Version2Summary {
            lag_state: self.lag_state?,
            controls: self.governance.controls.get_digest(),
            signalling_keys: self.governance.signalling_keys.clone(),
            governance: Arc::clone(&self.governance.state),
            fee_caps: self.governance.fee_caps.clone(),
            keys: self.governance.get_rules().has_compound_transactions.then(|| KeySummary {
                quotas: self.governance.key_quotas.clone(),
                table_hash: self.keys.compute_hash(),
                settings: Arc::clone(&self.staking.settings),
                holdings: self.governance.holdings.get_tree().get_digest(),
            }),
        })
    }

    pub(crate) fn get_system_hash(&self) -> Hash {
        *self
            .cache
            .system_hash
            .get_or_init(|| self.build_summary().compute_system_hash(self.build_version_2_summary().as_ref()))
    }

    pub(crate) fn compute_root(&self) -> Hash {
        hash_state_root(&self.accounts.get_digest().root, &self.get_system_hash())
    }

    pub(crate) fn get_staking_view(&self) -> Arc<StakingView> {
        Arc::clone(
            self.cache
                .staking_view
                .get_or_init(|| Arc::new(self.staking.build_view(&self.governance, self.get_time_ms()))),
        )
    }
}
