//! A snapshot with deltas.

use std::collections::BTreeMap;

use tilbury_ledger::{Ledger, ReadChunk, SnapshotError, StateDelta};
use tilbury_types::Hash;

use crate::test_chain::{TestChain, build_transfer, describe_network};
use crate::version_4::{DAY_S, build_key, build_payment};

type Chunks = BTreeMap<Hash, Vec<u8>>;

/// Executes `chain` again. Returns the snapshot at `first_height`, and then a delta every `step` blocks up to the tip.
fn write_files(chain: &TestChain, first_height: u64, step: u64) -> Vec<Chunks> {
    let mut ledger = Ledger::from_genesis(&chain.genesis, &chain.allocations).unwrap();
    let (mut files, mut previous) = (Vec::new(), None);
    for (height, stored) in (1..).zip(&chain.blocks) {
        ledger.execute_block(&stored.block, &stored.batches).unwrap();
        ledger.finalize(&stored.executed.id.hash).unwrap();
        if height < first_height || !((height - first_height).is_multiple_of(step) || height == chain.get_height()) {
            continue;
        }
        let (target, mut chunks) = (ledger.take_snapshot().unwrap(), Chunks::new());
        // A node writes while later blocks change the accounts.
        if let Some(child) = chain.blocks.get(height as usize) {
            ledger.execute_block(&child.block, &child.batches).unwrap();
            ledger.prepare_state_root(&child.executed.id.hash);
        }
        let insert_chunk = |id, bytes: &[u8]| {
            chunks.insert(id, bytes.to_vec());
            Ok(())
        };
        match previous.replace(target.clone()) {
            Some(base) => StateDelta { base, target }.write_chunks(insert_chunk).unwrap(),
            None => target.write_chunks(insert_chunk).unwrap(),
        }
        files.push(chunks);
    }
    files
}

fn load_files(chain: &TestChain, first_height: u64, files: &[Chunks]) -> Result<Ledger, SnapshotError> {
    let readers = Vec::from_iter(
        files.iter().map(|chunks| |id: &Hash| chunks.get(id).cloned().ok_or(std::io::ErrorKind::NotFound.into())),
    );
    let readers = Vec::from_iter(readers.iter().map(|reader| reader as ReadChunk<'_>));
    let snapshot = (readers[0], &chain.get_header(first_height));
    Ledger::from_deltas(&chain.genesis, snapshot, &readers[1..], &chain.get_header(chain.get_height()))
}

/// Asserts that earlier snapshots with deltas load the newest snapshot of `chain`.
pub(crate) fn assert_deltas_restore(chain: &TestChain) {
    for (first_height, step) in [(1, 3), (chain.get_height().div_ceil(2), 1)] {
        let ledger = load_files(chain, first_height, &write_files(chain, first_height, step)).unwrap();
        let mut bytes = Vec::new();
        ledger.take_snapshot().unwrap().write_to(&mut bytes).unwrap();
        assert!(bytes == chain.write_snapshot(), "from height {first_height}");
    }
}

/// Returns a chain of 9 blocks, each of which has a keyed payment.
fn build_chain(keyless_account_count: usize) -> TestChain {
    let mut builder = describe_network(2, 0);
    builder.keyless_account_count = keyless_account_count;
    let mut chain = TestChain::from_version_4_builder(&builder);
    for index in 0..9 {
        chain.execute_legs(0, build_key(index, DAY_S), &[build_payment(1, 5)]);
    }
    chain
}

#[test]
fn size_of_a_delta_does_not_depend_on_the_number_of_accounts() {
    let [small_sizes, large_sizes] = [0, 40_000].map(|account_count| {
        let mut chain = build_chain(account_count);
        let to_new_account = chain.sign_transfer(0, build_transfer(500, 0, 5000));
        chain.add_block(&[to_new_account], &[]);
        chain.advance_to(12);
        assert_deltas_restore(&chain);
        Vec::from_iter(write_files(&chain, 1, 3)[1..].iter().map(|chunks| chunks.values().flatten().count()))
    });
    assert_eq!(small_sizes, large_sizes);
}

#[test]
fn load_notices_a_missing_delta_and_a_change_in_any_chunk_of_the_last() {
    let chain = build_chain(0);
    let files = write_files(&chain, 3, 2);
    for index in 1..files.len() {
        assert!(load_files(&chain, 3, &[&files[..index], &files[index + 1..]].concat()).is_err(), "delta {index}");
    }
    for (id, bytes) in &files[3] {
        let mut changed_files = files.clone();
        changed_files[3].get_mut(id).unwrap()[bytes.len() / 2] ^= 1;
        assert!(load_files(&chain, 3, &changed_files).is_err(), "chunk {id}");
    }
}
