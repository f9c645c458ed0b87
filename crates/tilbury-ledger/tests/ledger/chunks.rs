//! Snapshots as chunks.

use std::collections::BTreeMap;

use tilbury_ledger::{ChunkSpec, Ledger, Snapshot, SnapshotError};
use tilbury_types::{AssetId, Hash, Height};

use crate::test_chain::{TestChain, build_transfer, describe_network};
use crate::version_4::{DAY_S, build_invoice, build_key};

const HEIGHT: u64 = 16;

type Chunks = BTreeMap<Hash, Vec<u8>>;

/// Returns a chain with a replay window and a key table.
fn build_chain(keyless_account_count: u64) -> TestChain {
    let mut builder = describe_network(2, 0);
    builder.keyless_account_count = keyless_account_count as _;
    let mut chain = TestChain::from_version_4_builder(&builder);
    chain.set_key_quota(AssetId(0), Some(7));
    chain.execute_legs(0, build_key(1, DAY_S), &[build_invoice(1, 5, 100)]);
    chain.advance_to(HEIGHT);
    chain
}

fn write_chunks(snapshot: &Snapshot) -> Chunks {
    let mut chunks = Chunks::new();
    let insert_chunk = |id, bytes: &[u8]| {
        assert_eq!(chunks.insert(id, bytes.to_vec()), None);
        Ok(())
    };
    snapshot.write_chunks(insert_chunk).unwrap();
    chunks
}

fn load_chunks(chain: &TestChain, chunks: &Chunks) -> Result<Ledger, SnapshotError> {
    let read_chunk = |id: &Hash| chunks.get(id).cloned().ok_or(std::io::ErrorKind::NotFound.into());
    Ledger::from_chunks(&chain.genesis, &read_chunk, &chain.get_header(HEIGHT))
}

#[test]
fn head_leads_to_every_chunk_and_they_load_the_same_state() {
    for (account_count, expected_chunk_count) in [(0, 1), (1000, 2), (100_000, 9)] {
        let chain = build_chain(account_count);
        let mut chunks = write_chunks(&chain.ledger.take_snapshot().unwrap());
        let ledger = load_chunks(&chain, &chunks).unwrap();
        assert!(write_chunks(&ledger.take_snapshot().unwrap()) == chunks);
        assert_eq!(chunks.len(), expected_chunk_count);
        let mut specs = vec![ChunkSpec::for_head(&chain.get_header(HEIGHT))];
        while let Some(spec) = specs.pop() {
            let bytes = chunks.remove(&spec.get_id()).unwrap();
            assert!(bytes.len() <= spec.get_max_size());
            specs.extend(spec.verify_chunk(&chain.genesis, &bytes).unwrap());
        }
        assert!(chunks.is_empty());
    }
}

#[test]
fn head_rejects_every_changed_byte_and_truncation() {
    let chain = build_chain(0);
    let spec = ChunkSpec::for_head(&chain.get_header(HEIGHT));
    let bytes = &write_chunks(&chain.ledger.take_snapshot().unwrap())[&spec.get_id()];
    for index in 0..bytes.len() {
        for mask in [0x01, 0x80] {
            let mut changed_bytes = bytes.clone();
            changed_bytes[index] ^= mask;
            assert!(spec.verify_chunk(&chain.genesis, &changed_bytes).is_err(), "byte {index}, mask {mask:#x}");
        }
        assert!(spec.verify_chunk(&chain.genesis, &bytes[..index]).is_err(), "length {index}");
    }
}

#[test]
fn load_notices_a_change_in_any_chunk() {
    let chain = build_chain(40_000);
    let chunks = write_chunks(&chain.ledger.take_snapshot().unwrap());
    for id in chunks.keys() {
        let mut changed_chunks = chunks.clone();
        changed_chunks.get_mut(id).unwrap()[chunks[id].len() - 8] ^= 1;
        assert!(matches!(load_chunks(&chain, &changed_chunks), Err(SnapshotError::Mismatch(_))));
    }
}

#[test]
fn blocks_that_become_final_together_each_have_their_snapshot() {
    let mut chain = TestChain::from_builder(&describe_network(2, 0));
    let (mut ledger, mut expected_chunks) = (chain.ledger.clone(), Vec::new());
    for height in 1..=4 {
        let transaction = chain.sign_transfer(0, build_transfer(1, 0, 5));
        chain.add_block(&[transaction], &[]);
        expected_chunks.push(write_chunks(&chain.ledger.take_snapshot().unwrap()));
        ledger.execute_block(&chain.get_block(height).block, &chain.get_block(height).batches).unwrap();
    }
    ledger.finalize(&chain.get_header(4).compute_hash()).unwrap();
    let snapshots = (0..=5).filter_map(|height| ledger.get_finalized_state().take_snapshot(Height(height)));
    assert!(snapshots.map(|snapshot| write_chunks(&snapshot)).eq(expected_chunks));
}
