//! The identity of an archive. An empty mount point and a mistyped prefix are valid stores too, so a location is no identity.

use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{decode, encode};

use crate::Archive;
use crate::error::{ArchiveError, Result};

const OBJECT_PATH: &str = "identity";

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
}

impl Archive {
    /// Returns the archive's ID, once an uploader has stored one.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if the request fails, or the object is damaged.
    pub async fn read_id(&self) -> Result<Option<ArchiveId>> {
        match self.read_object(OBJECT_PATH).await {
            Err(ArchiveError::Read { cause: object_store::Error::NotFound { .. }, .. }) => Ok(None),
            result => decode(&result?).map(Some).map_err(|cause| ArchiveError::new_corrupt(OBJECT_PATH, cause)),
        }
    }

    /// Stores `id`, unless the archive has one.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if the request fails.
    pub async fn create_id(&self, id: ArchiveId) -> Result<()> {
        self.put_new_object(OBJECT_PATH, encode(&id).into()).await.map(drop)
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
        let is_expected = self.expected_id.is_none() || self.read_id().await? == self.expected_id;
        is_expected.then_some(()).ok_or(ArchiveError::Replaced)
    }
}
