//! Read access to the finalized state from any thread.

use std::sync::Arc;

use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::state::StatePath;
use tilbury_types::{
    AccountRecord, Address, Amount, AssetId, BatchEntry, BlsPublicKey, Endpoint, FinalityProof, FinalizedTip,
    GovernancePath, GovernanceState, Header, Height, HoldingKey, HoldingPath, LagState, Operation, STAKING_ASSET,
    ValidatorSet,
};

use crate::account::Account;
use crate::state::State;
use crate::state::accounts::PathPrefix;
use crate::state::replay::ReplayKey;
use crate::{AccountControls, ExportedState, OperationRejection, Snapshot, StakingView};

/// A final header and the state that its `state_root` commits to, which is the state after its parent.
#[derive(Clone, Debug)]
pub(crate) struct ProvableState {
    pub(crate) header: Header,
    pub(crate) state: Arc<State>,
}

/// A view of the state after a finalized block. Cloning is O(1), and no method waits for execution.
///
/// The ledger retains 40 bytes for each account that a later block changes, so holders must refresh it.
#[derive(Clone, Debug)]
pub struct FinalizedState {
    pub(crate) state: Arc<State>,
    pub(crate) provable: Option<Arc<ProvableState>>,
    pub(crate) earlier_provables: Arc<[Arc<ProvableState>]>,
}

impl FinalizedState {
    /// Returns the header of the finalized block.
    pub fn get_header(&self) -> &Header {
        &self.state.header
    }

    /// Returns the timestamp of the finalized block.
    pub fn get_time_ms(&self) -> u64 {
        self.state.get_time_ms()
    }

    /// Returns the number of accounts.
    pub fn count_accounts(&self) -> u64 {
        self.state.accounts.get_digest().leaf_count
    }

    /// Returns the snapshot at `height`, if that is the finalized block or an ancestor that became final together with it.
    pub fn take_snapshot(&self, height: Height) -> Option<Snapshot> {
        let mut states = self.provable.iter().chain(&*self.earlier_provables);
        states.find(|provable| provable.header.height == height).cloned().map(Snapshot::new)
    }

    /// Returns the history tree of the finalized block's ancestors. Its root is the header's `history_root`.
    pub fn get_history(&self) -> &MerkleFrontier {
        &self.state.history
    }

    /// Returns the root of the open term, which is the term of the finalized block's child.
    pub fn get_root_header(&self) -> &Header {
        self.state.staking.get_root_header()
    }

    /// Returns what the lag rule reads of the finalized branch.
    pub fn get_lag_state(&self) -> LagState {
        self.state.lag_state.unwrap_or_default()
    }

    /// Returns the tip for consensus. `proof` shows that the finalized block is final, unless that is the genesis block.
    pub fn to_tip(&self, proof: Option<FinalityProof>) -> FinalizedTip {
        FinalizedTip {
            header: self.get_header().clone(),
            proof,
            history: self.get_history().clone(),
            child_validator_set: Arc::clone(self.get_child_validator_set()),
            previous_validator_set: self.get_previous_validator_set().cloned(),
            child_elected_set: Arc::clone(self.get_child_elected_set()),
            root_header: Some(self.get_root_header().clone()),
            lag_state: self.get_lag_state(),
        }
    }

    /// Returns the set of the open term.
    pub fn get_child_validator_set(&self) -> &Arc<ValidatorSet> {
        &self.state.staking.validator_set
    }

    /// Returns the set that a child's `elected_set_hash` names.
    pub fn get_child_elected_set(&self) -> &Arc<ValidatorSet> {
        &self.state.staking.elected_set
    }

    /// Returns the set of the term before the open term, or `None` in term 0.
    pub fn get_previous_validator_set(&self) -> Option<&Arc<ValidatorSet>> {
        self.state.staking.previous_set.as_ref()
    }

    /// Returns the record of `address` after the finalized block. It is one block newer than the provable record.
    pub fn get_account(&self, address: &Address) -> Option<AccountRecord> {
        self.state.accounts.find_account(address, PathPrefix::from_address(address)).map(|account| account.to_record())
    }

    /// Returns whether the finalized block or an ancestor has executed the transaction of `entry`.
    ///
    /// The result can be false for a transaction that expired before the finalized block.
    pub fn is_executed(&self, entry: &BatchEntry) -> bool {
        self.state.replay.contains(&ReplayKey::from_entry(entry))
    }

    /// Overlaps the cache misses that [`Self::is_executed`] would incur one at a time for `entries`.
    pub fn warm_replay_window(&self, entries: &[BatchEntry]) {
        self.state.replay.warm_keys(entries.iter().map(ReplayKey::from_entry));
    }

    /// Returns a final header and the path from `address` to its `state_root`, or `None` if only the genesis block is
    /// final. The header is that of the finalized block, or the trusted header of a snapshot that was just loaded.
    pub fn prove_account(&self, address: &Address) -> Option<(Header, StatePath)> {
        let ProvableState { header, state } = self.provable.as_deref()?;
        let (account, siblings) = state.accounts.prove_account(address);
        let leaf = account.as_ref().map(Account::to_state_leaf);
        Some((header.clone(), StatePath { leaf, siblings, system_hash: state.get_system_hash() }))
    }

    /// Returns the roles, the assets and the other governed values after the finalized block.
    pub fn get_governance(&self) -> &Arc<GovernanceState> {
        &self.state.governance.state
    }

    /// Returns the maximum weight of the batches of a child of the finalized block.
    pub fn get_block_limit(&self) -> u32 {
        self.get_governance().block_limit
    }

    /// Returns the signers and the freezes of `address` after the finalized block.
    pub fn get_account_controls(&self, address: &Address) -> AccountControls {
        self.state.governance.get_controls(address).cloned().unwrap_or_else(|| AccountControls::new(*address))
    }

    /// Returns the vote keys whose latest block signalled the scheduled protocol version.
    pub fn get_signalling_keys(&self) -> &[BlsPublicKey] {
        &self.state.governance.signalling_keys
    }

    /// As [`Self::prove_account`], for the governance state. It is `None` too if the header commits to a version 1 state.
    pub fn prove_governance(&self) -> Option<(Header, GovernancePath)> {
        let ProvableState { header, state } = self.provable.as_deref()?;
        let extension = state.build_version_2_summary()?;
        let path = GovernancePath {
            accounts_root: state.accounts.get_digest().root,
            summary_hash: state.build_summary().compute_summary_hash(&extension),
            governance: GovernanceState::clone(&extension.governance),
        };
        Some((header.clone(), path))
    }

    /// Returns the path of `key` to the `summary_hash` of [`Self::prove_governance`], or `None` before protocol version 4.
    pub fn prove_holding(&self, key: &HoldingKey) -> Option<HoldingPath> {
        let state = &self.provable.as_deref()?.state;
        let extension = state.build_version_2_summary().filter(|extension| extension.keys.is_some())?;
        Some(state.governance.holdings.prove_record(key, state.build_summary().compute_inner_hash(&extension)))
    }

    /// Returns the staking state after the finalized block.
    pub fn get_staking_view(&self) -> Arc<StakingView> {
        self.state.get_staking_view()
    }

    /// Returns the endpoints of the electable candidates and of the owners of the previous, open and elected sets.
    ///
    /// Unlike [`Self::get_staking_view`], it reads no former candidate.
    pub fn list_active_endpoints(&self) -> Vec<Endpoint> {
        self.state.staking.list_active_endpoints()
    }

    /// Returns the keys of the previous, current and elected sets that their owners have replaced, each with the owner's
    /// endpoint. A key can occur several times.
    pub fn list_rotating_seats(&self) -> Vec<(BlsPublicKey, Endpoint)> {
        self.state.staking.list_rotating_seats()
    }

    /// Checks that `operation` would have an effect in a child of the finalized block, and that a node may propose it.
    /// Signatures are not checked.
    ///
    /// # Errors
    /// Returns the reason to refuse it.
    pub fn check_operation(&self, operation: &Operation) -> Result<(), OperationRejection> {
        self.state.staking.check_operation(operation, self.state.id.height.next(), self.state.get_time_ms())
    }

    /// Returns what a new chain would keep of the state after the finalized block. It reads every account.
    pub fn export_state(&self) -> ExportedState {
        ExportedState::from_state(&self.state)
    }

    /// Returns, for each asset, the sum of all balances, stakes and undistributed fees. It reads every account.
    pub fn compute_supplies(&self) -> Vec<Amount> {
        let mut supplies = self.state.fee_pools.clone();
        supplies[usize::from(STAKING_ASSET.0)].0 +=
            self.state.staking.iterate_slashable_stakes().map(|(_, stake)| stake.0).sum::<u64>();
        for (asset, balance) in self.state.accounts.iterate_accounts().flat_map(|account| account.to_record().balances)
        {
            supplies[usize::from(asset.0)].0 += balance.0;
        }
        supplies
    }

    /// Returns the restricted assets that `address` cannot use after the finalized block.
    pub fn list_unadmitted_assets(&self, address: &Address) -> Vec<AssetId> {
        let assets = (0..).map(AssetId).take(self.get_governance().assets.len());
        assets.filter(|asset| !self.state.governance.is_admitted(address, *asset)).collect()
    }
}
