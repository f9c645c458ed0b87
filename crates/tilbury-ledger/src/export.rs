//! The export of a final state, from which a new chain can start.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Address, Allocation, Amount, AssetId, AssetRecord, BlockId, ChainId, STAKING_ASSET};

use crate::state::State;
use crate::{AccountControls, CarriedKeyState, CarriedState, InitialState};

/// What a new chain keeps of the state after a final block. Every node exports the same value for one block.
///
/// Stake, bonded or unbonding, returns to its owner, and undistributed fees go to the asset's issuer. Sequence numbers,
/// candidates and the replay window are not kept.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExportedState {
    /// The chain that has ended.
    pub chain_id: ChainId,
    /// The block after which the state was exported.
    pub block: BlockId,
    /// The account with the role of the authority.
    pub authority: Address,
    /// The assets. Each supply is the sum of its allocations.
    pub assets: Vec<AssetRecord>,
    /// The balances in ascending order of address and asset, and the [`CarriedState`].
    pub initial_state: InitialState,
}

impl ExportedState {
    pub(crate) fn from_state(state: &State) -> Self {
        let governance = &state.governance.state;
        let mut allocations = Vec::with_capacity(state.accounts.get_digest().leaf_count as usize + 1024);
        for account in state.accounts.iterate_accounts() {
            let balances = account.to_record().balances.into_iter();
            allocations.extend(balances.map(|(asset, amount)| Allocation { address: account.address, asset, amount }));
        }
        let stakes = state.staking.iterate_slashable_stakes();
        allocations.extend(stakes.map(|(address, stake)| Allocation {
            address,
            asset: STAKING_ASSET,
            amount: Amount(stake.0),
        }));
        for ((asset, record), amount) in (0..).map(AssetId).zip(&governance.assets).zip(&state.fee_pools) {
            allocations.push(Allocation { address: record.issuer, asset, amount: *amount });
        }
        allocations.retain(|allocation| allocation.amount.0 > 0);
        allocations.sort_unstable_by_key(|allocation| (allocation.address, allocation.asset));
        allocations.dedup_by(|second, first| {
            let is_same_holding = (first.address, first.asset) == (second.address, second.asset);
            first.amount.0 += if is_same_holding { second.amount.0 } else { 0 };
            is_same_holding
        });
        let controls = state
            .governance
            .controls
            .iter()
            .map(|it| AccountControls { is_removed: false, ..AccountControls::clone(it) });
        let controls = controls.filter(|controls| *controls != AccountControls::new(controls.address)).collect();
        let key_state = CarriedKeyState {
            quotas: state.governance.key_quotas.clone(),
            keys: state.keys.export_keys(),
            holdings: state.governance.holdings.export_records(),
        };
        let carried = Some(CarriedState { account_prices: governance.account_prices.clone(), controls, key_state });
        Self {
            chain_id: state.chain.id,
            block: state.id,
            authority: governance.authority,
            assets: governance.assets.clone(),
            initial_state: InitialState { allocations, carried },
        }
    }
}
