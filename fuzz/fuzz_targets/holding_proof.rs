//! Input: a height of `chain-holds.json`, a `HoldingKey`, then bytes that are XORed into that key's true `HoldingPath`.

#![no_main]

use borsh::BorshDeserialize;
use tilbury_fuzz::{VERSION_4_CHAINS, decode_canonically, select_item};
use tilbury_types::{AncestryProof, GovernanceProof, HeaderProof, HoldingKey, HoldingProof, encode};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((ledger, mut mask)) = select_item(&VERSION_4_CHAINS[1].1, input) else { return };
    let Ok(key) = HoldingKey::deserialize(&mut mask) else { return };
    let state = ledger.get_finalized_state();
    let Some((header, path)) = state.prove_governance() else { return };
    let header = HeaderProof::Ancestry(AncestryProof { header, path: Vec::new() });
    let proof = HoldingProof { governance: GovernanceProof { header, path }, path: state.prove_holding(&key).unwrap() };
    let expected = proof.verify_path(&key).unwrap();

    let mut bytes = encode(&proof.path);
    bytes.resize(bytes.len().max(mask.len()), 0);
    bytes.iter_mut().zip(mask).for_each(|(byte, bits)| *byte ^= bits);
    let Some(path) = decode_canonically(&bytes) else { return };
    let forged = HoldingProof { path, ..proof.clone() };
    assert!(forged.verify_path(&key).ok().is_none_or(|value| value == expected));
});
