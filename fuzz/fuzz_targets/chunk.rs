//! Input: the height of the trusted header, then the offset and the length of a range of its head chunk, and the bytes that
//! replace that range. Only the true chunk may verify, and only the true state may load.

#![no_main]

use tilbury_fuzz::{CHAIN, LEDGERS, select_item};
use tilbury_ledger::{ChunkSpec, Ledger};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((ledger, &[low_byte, high_byte, length, ref replacement @ ..])) = select_item(&LEDGERS, input) else {
        return;
    };
    let Some(snapshot) = ledger.take_snapshot() else { return };
    let mut head = Vec::new();
    let keep_last_chunk = |_, bytes: &[u8]| {
        head = bytes.to_vec();
        Ok(())
    };
    snapshot.write_chunks(keep_last_chunk).unwrap();
    let offset = usize::from(u16::from_le_bytes([low_byte, high_byte])) % head.len();
    let bytes = [&head[..offset], replacement, head.get(offset + usize::from(length)..).unwrap_or_default()].concat();
    let result = ChunkSpec::for_head(snapshot.get_header()).verify_chunk(&CHAIN.genesis, &bytes);
    assert_eq!(result.is_ok(), bytes == head);
    if let Ok(loaded) = Ledger::from_chunks(&CHAIN.genesis, &|_| Ok(bytes.clone()), snapshot.get_header()) {
        let compare_chunk = |_, bytes: &[u8]| {
            assert_eq!(bytes, head);
            Ok(())
        };
        loaded.take_snapshot().unwrap().write_chunks(compare_chunk).unwrap();
    }
});
