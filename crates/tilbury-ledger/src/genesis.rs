//! The state after the genesis block.

use std::sync::Arc;

use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::{
    Allocation, Amount, AssetId, Domain, Genesis, GenesisError, Hasher, LagState, ProtocolRules, STAKING_ASSET,
};

use crate::allocations::find_first_version;
use crate::chain::Chain;
use crate::governance::Governance;
use crate::staking::Staking;
use crate::state::accounts::AccountStore;
use crate::state::key_table::KeyTable;
use crate::state::replay::ReplayWindow;
use crate::state::{State, StateCache};
use crate::{AllocationsError, CarriedState, LedgerError};

/// Number of allocations that are committed together.
const ALLOCATION_CHUNK_LENGTH: usize = 1 << 18;
/// Maximum number of accounts for which memory is reserved before the hash of the allocations is verified.
const MAX_RESERVED_ACCOUNT_COUNT: u32 = 1 << 25;

/// Builds the genesis state from the `allocation_count` items of `allocations`.
pub(crate) fn build_genesis_state(
    genesis: &Genesis,
    carried: Option<&CarriedState>,
    allocation_count: u32,
    allocations: impl Iterator<Item = Result<Allocation, AllocationsError>>,
) -> Result<(State, AccountStore), LedgerError> {
    genesis.parameters.validate().map_err(GenesisError::from)?;
    if genesis.assets.is_empty() {
        return Err(GenesisError::AssetCount(0).into());
    }
    let (store, version) = load_allocations(genesis, carried, allocation_count, allocations)?;
    let rules = ProtocolRules::for_version(version);
    let lag_state = rules.has_rounds.then_some(LagState::NEW_CHAIN);
    let (chain, header) = (Chain::from_genesis(genesis), genesis.build_header());
    let mut staking = Staking::from_genesis(Arc::clone(&chain), genesis, &header)?;
    staking.rules = rules;
    let mut governance = Governance::from_genesis(genesis, version);
    carried.map_or(Ok(()), |carried| governance.load_carried_state(carried))?;
    let keys = carried.map_or(Some(KeyTable::default()), |carried| KeyTable::from_carried(&carried.key_state.keys));
    let state = State {
        id: header.compute_id(),
        history: MerkleFrontier::default(),
        accounts: Arc::clone(store.get_newest()),
        fee_pools: vec![Amount(0); genesis.assets.len()],
        staking,
        governance,
        replay: ReplayWindow::default(),
        keys: keys.ok_or(LedgerError::MalformedKeyTable)?,
        lag_state,
        cache: StateCache::default(),
        chain,
        header,
    };
    Ok((state, store))
}

/// Checks the hash and the supplies of `allocations`, and credits them.
///
/// It also returns the protocol version that the hash commits to.
fn load_allocations(
    genesis: &Genesis,
    carried: Option<&CarriedState>,
    allocation_count: u32,
    mut allocations: impl Iterator<Item = Result<Allocation, AllocationsError>>,
) -> Result<(AccountStore, u16), LedgerError> {
    let mut store = AccountStore::with_capacity(allocation_count.min(MAX_RESERVED_ACCOUNT_COUNT) as usize);
    let mut totals = vec![0u128; genesis.assets.len()];
    totals[usize::from(STAKING_ASSET.0)] = genesis.validators.iter().map(|seat| u128::from(seat.stake.0)).sum();
    let (mut hasher, mut credit_result) = (Hasher::new(Domain::Allocations), Ok(()));
    hasher.update_value(&allocation_count);
    loop {
        let chunk = allocations.by_ref().take(ALLOCATION_CHUNK_LENGTH).collect::<Result<Vec<_>, _>>()?;
        if chunk.is_empty() {
            break;
        }
        for allocation @ Allocation { asset, amount, .. } in &chunk {
            hasher.update_value(allocation);
            *totals.get_mut(usize::from(asset.0)).ok_or(LedgerError::UnknownAsset(*asset))? += u128::from(amount.0);
        }
        credit_result = credit_result.and_then(|()| credit_allocations(&mut store, &chunk));
    }
    let (expected, actual) = (genesis.allocations_hash, hasher.finalize());
    let version = find_first_version(genesis, &actual, carried)
        .ok_or(LedgerError::AllocationsHashMismatch { expected, actual })?;
    for ((asset, record), total) in (0..=u16::MAX).map(AssetId).zip(&genesis.assets).zip(totals) {
        if total != record.supply.0.into() {
            return Err(LedgerError::SupplyMismatch { asset, supply: record.supply, total });
        }
    }
    credit_result.map(|()| (store, version))
}

fn credit_allocations(store: &mut AccountStore, allocations: &[Allocation]) -> Result<(), LedgerError> {
    let mut accounts = store.create_working_set();
    let indices = accounts.load_accounts(&allocations.iter().map(|allocation| allocation.address).collect::<Vec<_>>());
    for (&Allocation { address, asset, amount }, index) in
        allocations.iter().zip(indices).filter(|it| it.0.amount.0 > 0)
    {
        if accounts[index].get_account().get_balance(asset).0 > 0 {
            return Err(LedgerError::DuplicateAllocation(address, asset));
        }
        accounts[index].modify_account().credit(asset, amount);
    }
    store.commit_changes(accounts);
    Ok(())
}
