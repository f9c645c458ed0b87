//! The state after the genesis block.

use std::sync::Arc;

use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::{
    Allocation, Amount, AssetId, Domain, Genesis, GenesisError, Hasher, LagState, STAKING_ASSET,
    to_version_2_allocations_hash,
};

use crate::account::Account;
use crate::governance::Governance;
use crate::replay::ReplayDigests;
use crate::staking::Staking;
use crate::state::{Chain, State, StateCache};
use crate::tree::{Located, Tree};
use crate::{AllocationsError, LedgerError};

/// Number of allocations from which the account tree is built in 256 parts. Freeing each part's input as the tree
/// grows keeps the peak memory near the size of the tree.
const MIN_PARTITIONED_ALLOCATION_COUNT: u32 = 1 << 16;
/// Maximum number of allocations for which memory is reserved before their hash is verified.
const MAX_RESERVED_ALLOCATION_COUNT: u32 = 1 << 25;

/// Builds the genesis state from the `allocation_count` items of `allocations`.
pub(crate) fn build_genesis_state(
    genesis: &Genesis,
    allocation_count: u32,
    allocations: impl Iterator<Item = Result<Allocation, AllocationsError>>,
) -> Result<State, LedgerError> {
    genesis.parameters.validate().map_err(GenesisError::from)?;
    if genesis.assets.is_empty() {
        return Err(GenesisError::AssetCount(0).into());
    }
    let mut accounts = Tree::default();
    let (partitions, lag_state) = partition_allocations(genesis, allocation_count, allocations)?;
    for partition in partitions {
        accounts.load_sorted(&build_accounts(partition)?, allocation_count.into());
    }
    let (chain, header) = (Chain::from_genesis(genesis), genesis.build_header());
    let mut staking = Staking::from_genesis(Arc::clone(&chain), genesis, &header)?;
    staking.is_version_2 = lag_state.is_some();
    Ok(State {
        id: header.compute_id(),
        history: MerkleFrontier::default(),
        accounts,
        fee_pools: vec![Amount(0); genesis.assets.len()],
        staking,
        governance: Governance::from_genesis(genesis, lag_state.is_some()),
        replay_digests: ReplayDigests::default(),
        lag_state,
        cache: StateCache::default(),
        chain,
        header,
    })
}

/// An account with the one asset of an allocation.
type AllocatedAccount = (Located<Account>, AssetId);

/// Checks the hash and the supplies of `allocations`, and groups the non-zero ones into ascending ranges of paths.
///
/// It also returns the initial lag state, which depends on the protocol version that the hash commits to.
fn partition_allocations(
    genesis: &Genesis,
    allocation_count: u32,
    allocations: impl Iterator<Item = Result<Allocation, AllocationsError>>,
) -> Result<(Vec<Vec<AllocatedAccount>>, Option<LagState>), LedgerError> {
    let partition_count = if allocation_count < MIN_PARTITIONED_ALLOCATION_COUNT { 1 } else { 256 };
    // The allocator would retain the buffers that growing partitions leave behind. Paths are uniformly distributed.
    let mean_length = allocation_count.min(MAX_RESERVED_ALLOCATION_COUNT) as usize / partition_count;
    let create_partition = |_| Vec::with_capacity(mean_length + 5 * mean_length.isqrt());
    let mut partitions: Vec<_> = (0..partition_count).map(create_partition).collect();
    let mut totals = vec![0u128; genesis.assets.len()];
    totals[usize::from(STAKING_ASSET.0)] = genesis.validators.iter().map(|seat| u128::from(seat.stake.0)).sum();
    let mut hasher = Hasher::new(Domain::Allocations);
    hasher.update_value(&allocation_count);
    for allocation in allocations {
        let allocation @ Allocation { address, asset, amount } = allocation?;
        hasher.update_value(&allocation);
        *totals.get_mut(usize::from(asset.0)).ok_or(LedgerError::UnknownAsset(asset))? += u128::from(amount.0);
        if amount.0 > 0 {
            let mut located = Located::new(Account::new(address));
            located.leaf.credit(asset, amount);
            partitions[(located.path_prefix >> 24) as usize % partition_count].push((located, asset));
        }
    }
    let (expected, actual) = (genesis.allocations_hash, hasher.finalize());
    let lag_state = (to_version_2_allocations_hash(&actual) == expected).then_some(LagState::NEW_CHAIN);
    if lag_state.is_none() && actual != expected {
        return Err(LedgerError::AllocationsHashMismatch { expected, actual });
    }
    for ((asset, record), total) in (0..=u16::MAX).map(AssetId).zip(&genesis.assets).zip(totals) {
        if total != record.supply.0.into() {
            return Err(LedgerError::SupplyMismatch { asset, supply: record.supply, total });
        }
    }
    Ok((partitions, lag_state))
}

/// Sorts `partition` by path and merges the allocations of each account.
fn build_accounts(mut partition: Vec<AllocatedAccount>) -> Result<Vec<Located<Account>>, LedgerError> {
    partition.sort_unstable_by(|first, second| first.0.compare_paths(&second.0));
    let mut accounts: Vec<Located<Account>> = Vec::with_capacity(partition.len());
    for (located, asset) in partition {
        match accounts.last_mut().filter(|previous| previous.leaf.address == located.leaf.address) {
            None => accounts.push(located),
            Some(previous) if previous.leaf.get_balance(asset).0 > 0 => {
                return Err(LedgerError::DuplicateAllocation(located.leaf.address, asset));
            }
            Some(previous) => previous.leaf.credit(asset, located.leaf.get_balance(asset)),
        }
    }
    Ok(accounts)
}
