//! The state after the genesis block.

use std::sync::Arc;

use parking_lot::Mutex;
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::{
    Allocation, Amount, AssetId, Domain, Genesis, GenesisError, Hasher, LagState, ProtocolRules, STAKING_ASSET, encode,
};

use crate::account::Account;
use crate::allocations::find_first_version;
use crate::chain::Chain;
use crate::governance::Governance;
use crate::parallel::map_tasks;
use crate::staking::Staking;
use crate::state::accounts::{AccountStore, SHARD_COUNT, ShardLoader, compute_path_prefixes};
use crate::state::key_table::KeyTable;
use crate::state::replay::ReplayWindow;
use crate::state::{State, StateCache};
use crate::{AllocationsError, CarriedState, LedgerError};

/// Number of allocations that one task assigns to shards.
const ALLOCATION_GROUP_LENGTH: usize = 1 << 14;
/// Number of such tasks that run together.
const GROUP_COUNT: usize = 32;
/// Maximum number of allocations for which address space is reserved before their hash is verified.
const MAX_RESERVED_ALLOCATION_COUNT: u32 = 1 << 27;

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
    let mean_length = allocation_count.min(MAX_RESERVED_ALLOCATION_COUNT) as usize / SHARD_COUNT;
    let create_list = |_| Mutex::new(Vec::with_capacity(mean_length + 6 * mean_length.isqrt()));
    let mut shards = Vec::from_iter((0..SHARD_COUNT).map(create_list));
    let mut totals = vec![0u128; genesis.assets.len()];
    totals[usize::from(STAKING_ASSET.0)] = genesis.validators.iter().map(|seat| u128::from(seat.stake.0)).sum();
    let mut hasher = Hasher::new(Domain::Allocations);
    hasher.update_value(&allocation_count);
    loop {
        let chunk = allocations.by_ref().take(GROUP_COUNT * ALLOCATION_GROUP_LENGTH).collect::<Result<Vec<_>, _>>()?;
        if chunk.is_empty() {
            break;
        }
        // The encoding of a slice starts with its length.
        chunk.chunks(1024).for_each(|group| hasher.update(&encode(group)[size_of::<u32>()..]));
        for Allocation { asset, amount, .. } in &chunk {
            *totals.get_mut(usize::from(asset.0)).ok_or(LedgerError::UnknownAsset(*asset))? += u128::from(amount.0);
        }
        distribute_allocations(&chunk, &mut shards);
    }
    let (expected, actual) = (genesis.allocations_hash, hasher.finalize());
    let version = find_first_version(genesis, &actual, carried)
        .ok_or(LedgerError::AllocationsHashMismatch { expected, actual })?;
    for ((asset, record), total) in (0..=u16::MAX).map(AssetId).zip(&genesis.assets).zip(totals) {
        if total != record.supply.0.into() {
            return Err(LedgerError::SupplyMismatch { asset, supply: record.supply, total });
        }
    }
    let load_shard = |index: usize| {
        let loader = ShardLoader::with_merged_accounts(std::mem::take(&mut *shards[index].lock()), merge_allocations)?;
        Ok::<_, LedgerError>(loader.finish_shard(index).expect("the loader has sorted all accounts"))
    };
    Ok((AccountStore::from_shards(allocation_count as usize, load_shard)?, version))
}

/// Appends each non-zero item of `allocations` to the list of its shard.
fn distribute_allocations(allocations: &[Allocation], shards: &mut [Mutex<Vec<Account>>]) {
    let prefixes = map_tasks(allocations.chunks(ALLOCATION_GROUP_LENGTH), allocations.len(), |group| {
        compute_path_prefixes(group.iter().map(|allocation| allocation.address))
    });
    for (allocation, prefix) in allocations.iter().zip(prefixes.iter().flatten()).filter(|it| it.0.amount.0 > 0) {
        let mut account = Account::new(allocation.address);
        account.credit(allocation.asset, allocation.amount);
        shards[prefix.get_shard_index()].get_mut().push(account);
    }
}

fn merge_allocations(account: &mut Account, later: Account) -> Result<(), LedgerError> {
    for (asset, amount) in later.to_record().balances {
        if account.get_balance(asset).0 > 0 {
            return Err(LedgerError::DuplicateAllocation(account.address, asset));
        }
        account.credit(asset, amount);
    }
    Ok(())
}
