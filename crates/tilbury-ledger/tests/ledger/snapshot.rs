//! Snapshots.

use tilbury_ledger::{Ledger, Snapshot, SnapshotError};
use tilbury_types::{Amount, AssetId, Height, MAX_LANE_COUNT, Stake, StakingAction};

use crate::test_chain::{ACCOUNT_BALANCE, TestChain, build_transfer, describe_network, get_address};
use crate::version_4::{DAY_S, build_invoice, build_key};

/// Returns a small chain in which every section of a snapshot has content.
fn build_chain() -> TestChain {
    let mut chain = TestChain::from_builder(&describe_network(2, 0));
    chain.advance_to(14);
    let mut transactions = [0, 1, 2].map(|lane| chain.sign_transfer(0, build_transfer(1, lane, 5))).to_vec();
    transactions.push(chain.sign_staking(0, StakingAction::Unbond(Stake(5))));
    chain.add_block(&transactions, &[chain.sign_fence_nonce(1, 1)]);
    chain.advance_to(16);
    chain
}

fn load_snapshot(chain: &TestChain, bytes: &[u8]) -> Result<Ledger, SnapshotError> {
    Ledger::from_snapshot(&chain.genesis, bytes, &chain.get_header(16))
}

#[test]
fn loaded_ledger_proves_accounts_and_writes_the_same_snapshot() {
    let chain = build_chain();
    let bytes = chain.write_snapshot();
    assert_eq!(Snapshot::read_header(&bytes[..]), Ok(chain.get_header(16)));
    let ledger = load_snapshot(&chain, &bytes).unwrap();
    assert_eq!(*ledger.get_finalized_header(), chain.get_header(15));
    assert_eq!(ledger.prove_account(&get_address(1)), chain.ledger.prove_account(&get_address(1)));
    let mut rewritten_bytes = Vec::new();
    ledger.take_snapshot().unwrap().write_to(&mut rewritten_bytes).unwrap();
    assert_eq!(rewritten_bytes, bytes);
}

#[test]
fn loaded_ledger_skips_transactions_executed_before_the_snapshot() {
    let mut chain = build_chain();
    let mut ledger = load_snapshot(&chain, &chain.write_snapshot()).unwrap();
    let entries = chain.get_block(15).batches[0].get_entries();
    let repeated: Vec<_> = entries.iter().map(|entry| entry.to_transaction()).collect();
    assert_eq!(chain.execute_transactions(&repeated), []);
    chain.assert_replays(&mut ledger, 16);
}

#[test]
fn later_blocks_do_not_change_a_snapshot() {
    let mut chain = build_chain();
    let (snapshot, expected_bytes) = (chain.ledger.take_snapshot().unwrap(), chain.write_snapshot());
    let transaction = chain.sign_transfer(0, build_transfer(1, 0, 5));
    chain.add_block(&[transaction], &[]);
    chain.advance_to(40);
    let mut bytes = Vec::new();
    snapshot.write_to(&mut bytes).unwrap();
    assert_eq!(bytes, expected_bytes);
}

#[test]
fn rejects_every_changed_byte_and_truncation() {
    assert_rejects_damage(build_chain());
}

#[test]
fn rejects_every_changed_byte_and_truncation_with_a_key_table() {
    let mut chain = TestChain::from_version_4_builder(&describe_network(2, 0));
    chain.set_key_quota(AssetId(0), Some(7));
    chain.execute_legs(0, build_key(1, DAY_S), &[build_invoice(1, 5, 100)]);
    chain.advance_to(16);
    assert!(load_snapshot(&chain, &chain.write_snapshot()).is_ok());
    assert_rejects_damage(chain);
}

fn assert_rejects_damage(chain: TestChain) {
    let bytes = chain.write_snapshot();
    for index in 0..bytes.len() {
        for mask in [0x01, 0x80] {
            let mut changed_bytes = bytes.clone();
            changed_bytes[index] ^= mask;
            assert!(load_snapshot(&chain, &changed_bytes).is_err(), "byte {index}, mask {mask:#x}");
        }
        assert!(matches!(load_snapshot(&chain, &bytes[..index]), Err(SnapshotError::Read(_))), "length {index}");
    }
}

#[test]
fn names_the_reason_for_a_rejection() {
    let mut chain = build_chain();
    let bytes = chain.write_snapshot();
    let load_edited = |edit: fn(&mut Vec<u8>)| {
        let mut edited_bytes = bytes.clone();
        edit(&mut edited_bytes);
        load_snapshot(&chain, &edited_bytes).unwrap_err()
    };
    assert_eq!(load_edited(|bytes| bytes[0] = 5), SnapshotError::FormatVersion(5));
    assert_eq!(load_edited(|bytes| bytes.push(0)), SnapshotError::TrailingBytes);
    assert_eq!(load_edited(|bytes| *bytes.last_mut().unwrap() ^= 1), SnapshotError::Mismatch("replay window"));
    let other_genesis = describe_network(3, 0).build().0;
    let error = Ledger::from_snapshot(&other_genesis, &bytes[..], &chain.get_header(16)).unwrap_err();
    assert_eq!(error, SnapshotError::Mismatch("chain ID"));
    chain.advance_to(17);
    assert_eq!(load_snapshot(&chain, &chain.write_snapshot()).unwrap_err(), SnapshotError::OtherBlock(Height(17)));
}

#[test]
fn stops_reading_after_the_first_forged_chunk() {
    let mut builder = describe_network(1, 0);
    builder.keyless_account_count = 40_000;
    let mut chain = TestChain::from_builder(&builder);
    chain.advance_to(16);
    let mut bytes = chain.write_snapshot();
    let balance_offset = bytes[10_000..].windows(8).position(|window| window == ACCOUNT_BALANCE.to_le_bytes()).unwrap();
    bytes[10_000 + balance_offset] += 1;
    let mut unread_bytes = &bytes[..];
    let error = Ledger::from_snapshot(&chain.genesis, &mut unread_bytes, &chain.get_header(16)).unwrap_err();
    assert_eq!(error, SnapshotError::Mismatch("accounts"));
    assert!(unread_bytes.len() > bytes.len() / 2);
}

#[test]
fn loads_an_account_with_every_lane() {
    let mut builder = describe_network(1, 0);
    builder.account_balance = Amount(10_000);
    let mut chain = TestChain::from_builder(&builder);
    let transactions: Vec<_> =
        (0..MAX_LANE_COUNT).map(|lane| chain.sign_transfer(0, build_transfer(1, lane, 1))).collect();
    chain.add_block(&transactions, &[]);
    chain.advance_to(16);
    let ledger = load_snapshot(&chain, &chain.write_snapshot()).unwrap();
    assert_eq!(ledger.get_account(&get_address(1)).unwrap().incoming_sequences.len(), 256);
}
