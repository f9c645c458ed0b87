//! Converts what release 0.1.0 has stored under protocol version 1.

mod signer_state;
mod state_record;

pub use signer_state::{UpgradeError, Version1SignerState};
pub(crate) use state_record::decode_version_1_record;
