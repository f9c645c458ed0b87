//! Converts the signer files and exports of release 0.1.0.

use tilbury_consensus::{SignerState, Version1SignerState};
use tilbury_types::{Height, decode, encode};

use crate::sync::read_trusted_height;
use crate::{NodeConfig, read_genesis_file};

pub(super) fn upgrade_state(
    config: &NodeConfig,
    state: Version1SignerState,
) -> Result<SignerState, Box<dyn std::error::Error>> {
    let genesis = read_genesis_file(&config.genesis_file)?;
    Ok(state.upgrade_at_height(&genesis.parameters, read_trusted_height(config, &genesis)?)?)
}

/// Upgrades the state of a version 1 file, which names no chain. No height of this chain exceeds `max_height`.
pub(super) fn migrate_state(config: &NodeConfig, bytes: &[u8], max_height: Height) -> Result<Vec<u8>, String> {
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
