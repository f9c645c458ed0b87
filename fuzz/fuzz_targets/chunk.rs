//! Input: a chain, the height of the trusted header, and a patch of a chunk of its snapshot. Only the true chunks may verify,
//! and only the true state may load.

#![no_main]

use tilbury_fuzz::{CHAIN, Chunks, LEDGERS, VERSION_4_CHAINS, select_item};
use tilbury_ledger::{ChunkSpec, Ledger};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((chain_index, input)) = input.split_first() else { return };
    let (chain, ledgers) =
        VERSION_4_CHAINS.get(usize::from(*chain_index)).map_or((&*CHAIN, &*LEDGERS), |it| (&it.0, &it.1));
    let Some((ledger, patch)) = select_item(ledgers, input) else { return };
    let Some(snapshot) = ledger.take_snapshot() else { return };
    let (original, header) = (Chunks::from_snapshot(&snapshot), snapshot.get_header());
    let mut chunks = original.clone();
    chunks.patch_chunk(patch);

    let (mut specs, mut is_valid) = (vec![ChunkSpec::for_head(header)], true);
    while let Some(spec) = specs.pop() {
        match spec.verify_chunk(&chain.genesis, &chunks.read_chunk(&spec.get_id()).unwrap()) {
            Ok(children) => specs.extend(children),
            Err(_) => is_valid = false,
        }
    }
    assert_eq!(is_valid, chunks == original);
    match Ledger::from_chunks(&chain.genesis, &|id| chunks.read_chunk(id), header) {
        Ok(loaded) => assert_eq!(Chunks::from_snapshot(&loaded.take_snapshot().unwrap()), original),
        Err(error) => assert!(!is_valid, "{error}"),
    }
});
