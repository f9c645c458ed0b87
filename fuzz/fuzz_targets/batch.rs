//! Input: a parent height, then a `Batch`. Signatures are not checked, so every account and candidate is adversarial.

#![no_main]

use std::sync::Arc;

use tilbury_fuzz::{CHAIN, LEDGERS, select_item};
use tilbury_types::{Batch, BlockTemplate, MAX_TRANSACTION_SIZE, PROTOCOL_VERSION_1, SeatIndex, encode};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((ledger, bytes)) = select_item(&LEDGERS, input) else { return };
    let Ok(batch) = Batch::decode(&CHAIN.id, bytes.to_vec()) else { return };
    assert_eq!(Batch::new(batch.get_entries().to_vec()).as_ref(), Ok(&batch));
    if batch.get_min_version() > PROTOCOL_VERSION_1 {
        return;
    }
    assert!(batch.get_entries().iter().all(|entry| encode(&entry.to_transaction()) == entry.as_bytes()
        && entry.as_bytes().len() <= MAX_TRANSACTION_SIZE * entry.count_signatures()));

    let (parent, slot) = (ledger.get_finalized_header().compute_id(), ledger.get_finalized_header().slot.next());
    let template = BlockTemplate {
        protocol_version: PROTOCOL_VERSION_1,
        parent,
        slot,
        source: parent,
        proposer: SeatIndex(0),
        attestations: Vec::new(),
    };
    let batches = [Arc::new(batch)];
    let (block, executed) = ledger.clone().build_block(template, Vec::new(), &batches).unwrap();
    let mut follower = ledger.clone();
    assert_eq!(follower.execute_block(&block, &batches).unwrap(), executed);
    follower.finalize(&executed.id.hash).unwrap();
});
