//! Input: a chain of version 4 or later, a parent height, then a `Batch`. Signatures are not checked, so every party is adversarial.

#![no_main]

use std::collections::BTreeSet;
use std::sync::Arc;

use tilbury_fuzz::{VERSION_4_CHAINS, select_item};
use tilbury_types::{Batch, BlockTemplate, encode};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(((chain, ledgers), input)) = select_item(&*VERSION_4_CHAINS, input) else { return };
    let Some(((child, _), bytes)) = select_item(&chain.blocks, input) else { return };
    let Ok(batch) = Batch::decode(&chain.id, bytes.to_vec()) else { return };
    let mut ledger = ledgers[usize::from(input[0])].clone();
    let state = ledger.get_finalized_state();
    for entry in batch.get_entries() {
        assert_eq!(encode(&entry.to_transaction()), entry.as_bytes());
        assert_eq!(state.quote_fee(entry).err(), state.quote_fees(entry).err());
        assert!(state.find_refusal(entry).is_none_or(|code| code.is_refusal()));
    }

    let (parent, header) = (state.get_header().compute_id(), &child.header);
    if batch.get_min_version() > header.protocol_version {
        return;
    }
    let template = BlockTemplate {
        protocol_version: header.protocol_version,
        parent,
        slot: header.slot,
        source: parent,
        proposer: header.proposer,
        attestations: child.attestations.clone(),
    };
    let (_, executed) = ledger.build_block(template, Vec::new(), &[Arc::new(batch)]).unwrap();
    let ids = BTreeSet::from_iter(executed.receipts.iter().map(|receipt| receipt.id));
    assert_eq!(ids.len(), executed.receipts.len(), "two receipts have the same ID");
    ledger.finalize(&executed.id.hash).unwrap();
    let state = ledger.get_finalized_state();
    assert!(state.get_governance().assets.iter().map(|asset| asset.supply).eq(state.compute_supplies()));
});
