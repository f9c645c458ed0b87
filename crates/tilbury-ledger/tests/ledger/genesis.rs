//! The genesis state and the allocations file.

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_keyless_address};
use tilbury_ledger::{AllocationsError, InitialState, Ledger, LedgerError, write_allocations};
use tilbury_types::{Allocation, Amount, AssetId, STAKING_ASSET, compute_allocations_hash};

use crate::test_chain::{TestChain, describe_network, get_address, get_owner};

/// Loads the default genesis after `edit` changes its allocations, with a matching `allocations_hash`.
fn load_edited(edit: impl FnOnce(&mut Vec<Allocation>)) -> Result<Ledger, LedgerError> {
    let (mut genesis, mut allocations) = describe_network(1, 0).build();
    edit(&mut allocations);
    genesis.allocations_hash = compute_allocations_hash(&allocations);
    Ledger::from_genesis(&genesis, &allocations)
}

#[test]
fn allocations_file_round_trips_and_rejects_damage() {
    let (_, allocations) = describe_network(1, 0).build();
    let mut bytes = Vec::new();
    write_allocations(&allocations, &mut bytes).unwrap();
    assert_eq!(bytes.len(), 6 + 42 * allocations.len());
    assert_eq!(InitialState::read_from(&bytes[..]), Ok(InitialState { allocations, carried: None }));
    for length in 0..bytes.len() {
        assert!(matches!(InitialState::read_from(&bytes[..length]), Err(AllocationsError::Read(_))), "length {length}");
    }
    bytes.push(0);
    assert_eq!(InitialState::read_from(&bytes[..]), Err(AllocationsError::TrailingBytes));
    bytes[0] = 4;
    assert_eq!(InitialState::read_from(&bytes[..]), Err(AllocationsError::FormatVersion(4)));
}

#[test]
fn large_streamed_genesis_yields_the_same_chain() {
    let mut builder = describe_network(1, 0);
    builder.keyless_account_count = 70_000;
    let mut chain = TestChain::from_builder(&builder);
    chain.advance_to(1);
    chain.assert_supplies();
    assert_eq!(chain.get_balance(&derive_keyless_address(69_999), PAYMENT_ASSET), 1000);
    let mut bytes = Vec::new();
    write_allocations(&chain.allocations, &mut bytes).unwrap();
    chain.assert_replays(&mut Ledger::from_genesis_file(&chain.genesis, &bytes[..]).unwrap(), 1);
    chain.assert_replays(
        &mut Ledger::from_snapshot(&chain.genesis, &chain.write_snapshot()[..], &chain.get_header(1)).unwrap(),
        1,
    );
}

#[test]
fn merges_the_assets_of_one_account() {
    let ledger = load_edited(|allocations| allocations[0].address = get_owner(0)).unwrap();
    let expected_balances = [(STAKING_ASSET, Amount(10_000_000)), (PAYMENT_ASSET, Amount(1000))];
    assert_eq!(ledger.get_account(&get_owner(0)).unwrap().balances, expected_balances);
}

#[test]
fn rejects_inconsistent_allocations() {
    let error = load_edited(|allocations| allocations[0].address = get_address(1)).unwrap_err();
    assert_eq!(error, LedgerError::DuplicateAllocation(get_address(1), PAYMENT_ASSET));
    let error = load_edited(|allocations| allocations[0].asset = AssetId(2)).unwrap_err();
    assert_eq!(error, LedgerError::UnknownAsset(AssetId(2)));
    let error = load_edited(|allocations| allocations[0].amount = Amount(u64::MAX)).unwrap_err();
    let total = u128::from(u64::MAX) + 3000;
    assert_eq!(error, LedgerError::SupplyMismatch { asset: PAYMENT_ASSET, supply: Amount(4000), total });

    let (genesis, mut allocations) = describe_network(1, 0).build();
    allocations.reverse();
    let (expected, actual) = (genesis.allocations_hash, compute_allocations_hash(&allocations));
    let error = Ledger::from_genesis(&genesis, &allocations).unwrap_err();
    assert_eq!(error, LedgerError::AllocationsHashMismatch { expected, actual });
}
