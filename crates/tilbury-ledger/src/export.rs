//! The export of a final state, from which a new chain can start.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Address, Allocation, Amount, AssetId, AssetRecord, BlockId, ChainId, STAKING_ASSET};

use crate::account::Account;
use crate::parallel::{map_tasks, sort_by_key};
use crate::state::State;
use crate::state::accounts::SHARD_COUNT;
use crate::{AccountControls, CarriedKeyState, CarriedState, InitialState};

/// Number of shards whose accounts are copied at once.
const SHARD_GROUP_LENGTH: usize = 8;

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

fn list_allocations(accounts: Vec<Account>) -> Vec<Allocation> {
    let list_balances = |account: Account| {
        let balances = account.to_record().balances.into_iter();
        balances.map(move |(asset, amount)| Allocation { address: account.address, asset, amount })
    };
    accounts.into_iter().flat_map(list_balances).collect()
}

impl ExportedState {
    pub(crate) fn from_state(state: &State) -> Self {
        let governance = &state.governance.state;
        let account_count = state.accounts.get_digest().leaf_count as usize;
        // Unused capacity takes only address space, and growth would copy the list.
        let mut allocations = Vec::with_capacity(2 * account_count + 1024);
        for first_index in (0..SHARD_COUNT).step_by(SHARD_GROUP_LENGTH) {
            let list_balances = |index| list_allocations(state.accounts.list_shard_accounts(index));
            let lists = map_tasks(first_index..first_index + SHARD_GROUP_LENGTH, account_count, list_balances);
            lists.into_iter().for_each(|list| allocations.extend(list));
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
        sort_by_key(&mut allocations, |allocation| (allocation.address, allocation.asset));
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
