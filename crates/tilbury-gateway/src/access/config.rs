//! The key `access` of a gateway or an edge.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tilbury_types::Address;

/// Who may use the API.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccessConfig {
    /// Anyone may submit, and read everything.
    Open,
    /// Every request needs a token.
    Restricted(RestrictedAccess),
}

/// The tokens that a restricted server accepts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestrictedAccess {
    /// The keys that sign tokens.
    pub operators: Vec<Address>,
    /// A file with the ID of a revoked token on each line. It is reloaded when it changes.
    pub revocation_file: Option<PathBuf>,
}

impl AccessConfig {
    /// Makes its relative paths start at `directory`.
    pub fn resolve_paths(&mut self, directory: &Path) {
        if let Self::Restricted(RestrictedAccess { revocation_file: Some(path), .. }) = self {
            *path = directory.join(&*path);
        }
    }
}
