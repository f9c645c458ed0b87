//! Input: a parent height, then a `Block`. It is executed as it is, and again with correct derived header fields.

#![no_main]

use tilbury_fuzz::{CHAIN, LEDGERS, decode_canonically, select_item};
use tilbury_types::{Block, BlockTemplate, Header, PROTOCOL_VERSION_1};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((ledger, bytes)) = select_item(&LEDGERS[..CHAIN.blocks.len()], input) else { return };
    let Some(block) = decode_canonically::<Block>(bytes) else { return };
    let parent = ledger.get_finalized_header().compute_id();
    let (_, batches) = &CHAIN.blocks[parent.height.0 as usize];
    let (mut ledger, hash) = (ledger.clone(), block.header.compute_hash());
    if ledger.execute_block(&block, batches).is_err() && hash != parent.hash {
        assert_eq!(ledger.get_executed_block(&hash), None);
    }

    // The ledger requires verified operations. The first one is enough to cover the verifier.
    let _ = block.body.operations.first().map(|operation| operation.verify(&CHAIN.id));
    let is_ordered =
        |signed: &tilbury_types::SignedStatement| signed.signers.is_sorted_by(|first, second| first < second);
    let mut operations = block.body.operations;
    operations.retain(|operation| operation.to_signed_statements().iter().all(is_ordered));
    let Header { slot, source, proposer, .. } = block.header;
    let template = BlockTemplate {
        protocol_version: PROTOCOL_VERSION_1,
        parent,
        slot,
        source,
        proposer,
        attestations: block.attestations,
    };
    if let Ok((_, executed)) = ledger.build_block(template, operations, batches) {
        ledger.finalize(&executed.id.hash).unwrap();
    }
});
