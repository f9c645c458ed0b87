//! The file that holds an [`ExportedState`]: a magic string and the state's encoding.

use std::path::Path;

use tilbury_ledger::ExportedState;
use tilbury_types::{decode, encode_into};

const MAGIC: &[u8] = b"TLBYEXPT\x01\x00";

/// Returns the content of the file that a ceremony's `exported_state_file` names.
pub fn encode_exported_state(state: &ExportedState) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    encode_into(state, &mut bytes);
    bytes
}

pub(crate) fn read_exported_state(path: &Path) -> Result<ExportedState, String> {
    let add_path = |reason: &dyn std::fmt::Display| format!("{}: {reason}", path.display());
    let bytes = std::fs::read(path).map_err(|error| add_path(&error))?;
    let content = bytes.strip_prefix(MAGIC).ok_or_else(|| add_path(&"the file is not a result of `genesis export`"))?;
    decode(content).map_err(|error| add_path(&error))
}
