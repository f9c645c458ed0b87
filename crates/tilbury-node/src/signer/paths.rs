//! The location of the signer's files.

use std::path::PathBuf;

use crate::NodeConfig;

/// Returns the path of the signer file. Backups must exclude its directory.
pub fn get_signer_path(config: &NodeConfig) -> PathBuf {
    get_signer_directory(config).join("state")
}

pub(crate) fn get_signer_directory(config: &NodeConfig) -> PathBuf {
    config.data_directory.join("signer")
}
