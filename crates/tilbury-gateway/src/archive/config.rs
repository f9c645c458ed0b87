//! The `[gateway.archive_store]` section of a node's configuration.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tilbury_archive::ArchiveLocation;
use tilbury_storage::{IoContext, StorageError};

/// The archive that a gateway writes and reads. [`ArchiveLocation`] describes the first four fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveStoreConfig {
    /// The bucket or directory.
    pub url: String,
    /// The S3-compatible server.
    pub endpoint: Option<String>,
    /// The bucket's region.
    pub region: Option<String>,
    /// The file with the access key.
    pub credentials_file: Option<PathBuf>,
    /// Whether the gateway leaves all uploads to others.
    #[serde(default)]
    pub is_read_only: bool,
}

impl ArchiveStoreConfig {
    /// Returns the default archive in `data_directory`, if it exists or `is_required`.
    pub(crate) fn open_default(data_directory: &Path, is_required: bool) -> Result<Option<Self>, StorageError> {
        let directory = data_directory.join("archive");
        if is_required && !directory.is_symlink() {
            std::fs::create_dir_all(&directory).add_context("create", &directory)?;
        }
        Ok(directory.symlink_metadata().ok().map(|_| Self { url: directory.display().to_string(), ..Self::default() }))
    }

    /// Makes its relative paths relative to `directory`.
    pub fn resolve_paths(&mut self, directory: &Path) {
        if let Some(path) = self.to_location().get_directory() {
            self.url = directory.join(path).display().to_string();
        }
        self.credentials_file = self.credentials_file.take().map(|path| directory.join(path));
    }

    pub(crate) fn to_location(&self) -> ArchiveLocation {
        let Self { url, endpoint, region, credentials_file, .. } = self.clone();
        ArchiveLocation { url, endpoint, region, credentials_file }
    }
}
