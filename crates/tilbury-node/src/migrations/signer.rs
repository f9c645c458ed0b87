//! Converts the signer files and exports of earlier releases.

use tilbury_consensus::{SignerState, Version1SignerState};
use tilbury_types::{Height, decode, encode};

use crate::sync::read_trusted_height;
use crate::{NodeConfig, read_genesis_file};

fn upgrade_state(config: &NodeConfig, state: Version1SignerState) -> Result<SignerState, Box<dyn std::error::Error>> {
    let genesis = read_genesis_file(&config.genesis_file)?;
    Ok(state.upgrade_at_height(&genesis.parameters, read_trusted_height(config, &genesis)?)?)
}

/// Upgrades the state of a version 1 file, which names no chain. No height of this chain exceeds `max_height`.
pub(crate) fn migrate_state(config: &NodeConfig, bytes: &[u8], max_height: Height) -> Result<Vec<u8>, String> {
    let old_state = decode(bytes).map_err(|error| error.to_string())?;
    let state = upgrade_state(config, old_state).map_err(|error| error.to_string())?;
    match state.version_1_watermark.map(|watermark| watermark.target_height) {
        Some(height) if height > max_height => Err(format!(
            "this chain cannot have reached its target_height {height}, so the file belongs to another chain or the \
             clock is wrong"
        )),
        _ => Ok(encode(&state)),
    }
}

/// Decodes the `state` of an export with `format_version`.
pub(crate) fn decode_exported_state(
    config: &NodeConfig,
    format_version: u16,
    state: serde_json::Value,
) -> Result<SignerState, Box<dyn std::error::Error>> {
    match format_version {
        1 => upgrade_state(config, serde_json::from_value(state)?),
        _ => Ok(serde_json::from_value(remove_obsolete_fields(state))?),
    }
}

/// Removes `has_open_grants` from the `state` of an export of 0.3.0. The wait of every start outlasts those grants.
fn remove_obsolete_fields(mut state: serde_json::Value) -> serde_json::Value {
    state.as_object_mut().and_then(|fields| fields.remove("has_open_grants"));
    state
}

#[cfg(test)]
mod tests {
    use tilbury_consensus::LeaseExtension;

    use super::*;

    #[test]
    fn signer_file_and_export_of_0_3_0_with_open_grants_keep_their_watermarks() {
        let state = SignerState { recovered_height: Height(7), ..SignerState::default() };
        let mut exported_state = serde_json::to_value(state).unwrap();
        exported_state["has_open_grants"] = true.into();
        assert_eq!(serde_json::from_value::<SignerState>(remove_obsolete_fields(exported_state)).unwrap(), state);
        let stored_state: SignerState = decode(&encode(&(state, true))).unwrap();
        assert_eq!(stored_state, SignerState { lease_extension: LeaseExtension(1), ..state });
    }
}
