//! Input: a parent height of `chain-version-4.json`, then a `Batch`. Signatures are not checked, so every party is adversarial.

#![no_main]

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use tilbury_fuzz::{Chain, select_item};
use tilbury_ledger::Ledger;
use tilbury_types::{Batch, BlockTemplate, encode};

static CHAIN: LazyLock<Chain> =
    LazyLock::new(|| Chain::parse_file(include_str!("../../test-vectors/chain-version-4.json")));
static LEDGERS: LazyLock<Vec<Ledger>> = LazyLock::new(|| CHAIN.build_ledgers());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(((child, _), bytes)) = select_item(&CHAIN.blocks, input) else { return };
    let Ok(batch) = Batch::decode(&CHAIN.id, bytes.to_vec()) else { return };
    let mut ledger = LEDGERS[usize::from(input[0])].clone();
    let state = ledger.get_finalized_state();
    for entry in batch.get_entries() {
        assert_eq!(encode(&entry.to_transaction()), entry.as_bytes());
        assert_eq!(state.quote_fee(entry).err(), state.quote_fees(entry).err());
        assert!(state.find_refusal(entry).is_none_or(|code| code.is_refusal()));
    }

    let (parent, header) = (state.get_header().compute_id(), &child.header);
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
