//! Input: a chain, the indices of a snapshot and of a later state, and a patch of a chunk of the delta between them. Only the
//! true state may load.

#![no_main]

use std::sync::LazyLock;

use tilbury_fuzz::{Chain, Chunks, VERSION_4_CHAINS, select_item};
use tilbury_ledger::{Ledger, Snapshot, StateDelta};

/// The snapshots of each chain from height 1. Both states of a delta must come from one ledger, and not from its clones.
static SNAPSHOTS: LazyLock<[(&Chain, Vec<Snapshot>); 4]> = LazyLock::new(|| {
    VERSION_4_CHAINS.each_ref().map(|(chain, ledgers)| {
        let mut ledger = ledgers[0].clone();
        let snapshots = chain.blocks.iter().map(|(block, batches)| {
            let executed = ledger.execute_block(block, batches).unwrap();
            ledger.finalize(&executed.id.hash).unwrap();
            ledger.take_snapshot().unwrap()
        });
        (chain, snapshots.collect())
    })
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(((chain, snapshots), input)) = select_item(&*SNAPSHOTS, input) else { return };
    let Some((base, input)) = select_item(snapshots, input) else { return };
    let Some((target, patch)) = select_item(snapshots, input) else { return };
    if base.get_header().height >= target.get_header().height {
        return;
    }
    let (base_chunks, mut original) = (Chunks::from_snapshot(base), Chunks::default());
    let delta = StateDelta { base: base.clone(), target: target.clone() };
    delta.write_chunks(|id, bytes| original.write_chunk(id, bytes)).unwrap();
    let mut chunks = original.clone();
    chunks.patch_chunk(patch);
    let snapshot = (&(|id: &_| base_chunks.read_chunk(id)) as _, base.get_header());
    match Ledger::from_deltas(&chain.genesis, snapshot, &[&|id| chunks.read_chunk(id)], target.get_header()) {
        Ok(loaded) => {
            assert_eq!(Chunks::from_snapshot(&loaded.take_snapshot().unwrap()), Chunks::from_snapshot(target))
        }
        Err(error) => assert_ne!(chunks, original, "{error}"),
    }
});
