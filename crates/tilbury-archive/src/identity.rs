//! The identity of an archive. An empty mount point and a mistyped prefix are valid stores too, so a location is no identity.
//!
//! Each ID is the name of an object, so a store into which two archives are copied has the IDs of both.

use std::collections::BTreeSet;
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::Archive;
use crate::error::{ArchiveError, Result};

const DIRECTORY: &str = "identities";

/// Distinguishes the archives of one chain. That of an older archive is lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ArchiveId {
    created_ms: u64,
    nonce: u128,
}

impl ArchiveId {
    /// Returns the ID of an archive that is created now.
    pub fn generate() -> Self {
        let created_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { created_ms, nonce: rand::random() }
    }

    fn format_path(self) -> String {
        format!("{DIRECTORY}/{}-{:032x}", self.created_ms, self.nonce)
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (created_ms, nonce) = name.split_once('-')?;
        let id = Self { created_ms: created_ms.parse().ok()?, nonce: u128::from_str_radix(nonce, 16).ok()? };
        id.format_path().ends_with(&format!("/{name}")).then_some(id)
    }
}

impl Archive {
    /// Returns the archive's IDs. `known_id` is read by its name, because a listing can lag behind the uploads.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if a request fails.
    pub async fn list_ids(&self, known_id: Option<ArchiveId>) -> Result<BTreeSet<ArchiveId>> {
        let names = self.list_names(DIRECTORY).await?;
        let mut ids = BTreeSet::from_iter(names.iter().filter_map(|name| ArchiveId::parse_name(name)));
        if let Some(id) = known_id.filter(|id| !ids.contains(id))
            && self.has_id(id).await?
        {
            ids.insert(id);
        }
        Ok(ids)
    }

    async fn has_id(&self, id: ArchiveId) -> Result<bool> {
        match self.read_object(&id.format_path()).await {
            Err(ArchiveError::Read { cause: object_store::Error::NotFound { .. }, .. }) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Adds `id` to the archive's IDs.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if the request fails.
    pub async fn create_id(&self, id: ArchiveId) -> Result<()> {
        self.put_new_object(&id.format_path(), Bytes::new()).await.map(drop)
    }

    /// Returns a clone that uploads an object only while the archive has `expected_id`. So no marker follows an object that
    /// went to another store.
    #[must_use]
    pub fn with_expected_id(&self, expected_id: Option<ArchiveId>) -> Self {
        Self { expected_id, ..self.clone() }
    }

    /// Checks that the archive still has the ID of [`Self::with_expected_id`].
    ///
    /// # Errors
    /// Returns [`ArchiveError::Replaced`], or the failure of the request.
    pub async fn check_id(&self) -> Result<()> {
        let Some(id) = self.expected_id else { return Ok(()) };
        self.has_id(id).await?.then_some(()).ok_or(ArchiveError::Replaced)
    }
}
