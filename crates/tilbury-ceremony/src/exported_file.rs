//! The file that holds an [`ExportedState`]: a magic string, the state's encoding, and the hash of both.

use std::path::Path;

use tilbury_ledger::{CarriedState, ExportedState};
use tilbury_types::{AssetRecord, Domain, decode, encode_into, hash_bytes};

const MAGIC: &[u8] = b"TLBYEXPT\x02\x00";
/// Format 3 is for a state with keys, which follow its encoding.
const KEYED_MAGIC: &[u8] = b"TLBYEXPT\x03\x00";
/// Format 1 has no hash.
const FORMAT_1_MAGIC: &[u8] = b"TLBYEXPT\x01\x00";

/// Returns the content of the file that a ceremony's `exported_state_file` names.
pub fn encode_exported_state(state: &ExportedState) -> Vec<u8> {
    let key_state = state.initial_state.carried.as_ref().and_then(CarriedState::get_key_state);
    let mut bytes = if key_state.is_some() { KEYED_MAGIC } else { MAGIC }.to_vec();
    encode_into(state, &mut bytes);
    key_state.inspect(|key_state| encode_into(key_state, &mut bytes));
    bytes.extend(hash_bytes(Domain::Ceremony, &[&bytes]).0);
    bytes
}

pub(crate) fn read_exported_state(path: &Path) -> Result<ExportedState, String> {
    let add_path = |reason: &dyn std::fmt::Display| format!("{}: {reason}", path.display());
    let bytes = std::fs::read(path).map_err(|error| add_path(&error))?;
    decode_exported_state(&bytes).map_err(|error| add_path(&error))
}

fn decode_exported_state(bytes: &[u8]) -> Result<ExportedState, Box<dyn std::error::Error>> {
    let has_valid_hash = |(hashed, hash): &(&[u8], &[u8; 32])| hash_bytes(Domain::Ceremony, &[hashed]).0 == **hash;
    let verified_bytes = bytes.split_last_chunk().filter(has_valid_hash).map_or(&[][..], |(hashed, _)| hashed);
    let state: ExportedState = if let Some(content) = verified_bytes.strip_prefix(KEYED_MAGIC) {
        let (mut state, key_state): (ExportedState, _) = decode(content)?;
        state.initial_state.carried.as_mut().ok_or("the file has keys, but no carried state")?.key_state = key_state;
        state
    } else {
        let content = bytes.strip_prefix(FORMAT_1_MAGIC).or(verified_bytes.strip_prefix(MAGIC));
        decode(content.ok_or("the file is damaged, or is not a result of `genesis export`")?)?
    };
    for (index, AssetRecord { code, supply, .. }) in state.assets.iter().enumerate() {
        let allocations = state.initial_state.allocations.iter().filter(|it| usize::from(it.asset.0) == index);
        let total: u128 = allocations.map(|it| u128::from(it.amount.0)).sum();
        if total != supply.0.into() {
            return Err(format!("the file is damaged: the balances of {code} sum to {total}, not to {supply}").into());
        }
    }
    Ok(state)
}

#[cfg(test)]
mod tests {
    use tilbury_ledger::Ledger;
    use tilbury_ledger::fixture::GenesisBuilder;

    use super::*;

    #[test]
    fn file_keeps_the_key_state() {
        let (genesis, allocations) = GenesisBuilder::new(1, 0, 1).build();
        let mut state = Ledger::from_genesis(&genesis, &allocations).unwrap().get_finalized_state().export_state();
        // A quota of 7 for asset 1, their sum, and a table without buckets.
        let key_state = decode(&tilbury_types::encode(&(vec![(1u16, 7u32)], 7u32, [0u32; 2]))).unwrap();
        state.initial_state.carried.as_mut().unwrap().key_state = key_state;
        assert_eq!(decode_exported_state(&encode_exported_state(&state)).unwrap(), state);
    }

    #[test]
    fn damaged_file_is_refused() {
        let (genesis, allocations) = GenesisBuilder::new(1, 0, 1).build();
        let mut state = Ledger::from_genesis(&genesis, &allocations).unwrap().get_finalized_state().export_state();
        let encode_format_1 = |state: &ExportedState| [FORMAT_1_MAGIC, &tilbury_types::encode(state)].concat();
        let bytes = encode_exported_state(&state);
        assert_eq!(decode_exported_state(&bytes).unwrap(), state);
        assert_eq!(decode_exported_state(&encode_format_1(&state)).unwrap(), state);
        for offset in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            assert!(decode_exported_state(&damaged).is_err(), "offset {offset}");
        }
        state.initial_state.allocations[0].amount.0 += 1;
        assert!(decode_exported_state(&encode_format_1(&state)).is_err());
    }
}
