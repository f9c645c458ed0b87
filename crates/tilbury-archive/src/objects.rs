//! The requests to the object store.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tilbury_types::ChainId;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::error::{ArchiveError, Result};
use crate::{ArchiveId, ArchiveLocation};

/// The version of the layout, which is a component of every object's name.
const FORMAT_VERSION: u32 = 1;
/// Each request holds a socket or a file, and a gateway reserves 1,024 of those for all its own uses.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 256;
const MAX_RETRY_COUNT: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

/// One chain's archive. Use a value and its clones on a single Tokio runtime, which drives its connections.
#[derive(Clone)]
pub struct Archive {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) request_permits: Arc<Semaphore>,
    pub(crate) expected_id: Option<ArchiveId>,
}

impl Archive {
    /// Opens the archive of `chain_id` at `location`, without a request.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if `location` or its credentials are unusable.
    pub fn open(location: &ArchiveLocation, chain_id: &ChainId) -> Result<Self> {
        let retry = RetryConfig { max_retries: MAX_RETRY_COUNT, retry_timeout: RETRY_TIMEOUT, ..Default::default() };
        Ok(Self::from_store(location.create_store(retry)?, chain_id))
    }

    /// As [`Self::open`], but each request to a bucket outlasts an outage of up to `retry_timeout`.
    ///
    /// # Errors
    /// As [`Self::open`].
    pub fn open_with_retries(location: &ArchiveLocation, chain_id: &ChainId, retry_timeout: Duration) -> Result<Self> {
        let retry = RetryConfig { max_retries: usize::MAX, retry_timeout, ..Default::default() };
        Ok(Self::from_store(location.create_store(retry)?, chain_id))
    }

    /// Opens the archive of `chain_id` in `store`.
    pub fn from_store(store: Arc<dyn ObjectStore>, chain_id: &ChainId) -> Self {
        let store = Arc::new(PrefixStore::new(store, format!("{chain_id}/v{FORMAT_VERSION}")));
        Self { store, request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)), expected_id: None }
    }

    async fn start_request(&self, method: &'static str) -> SemaphorePermit<'_> {
        let permit = self.request_permits.acquire().await.expect("the semaphore is never closed");
        metrics::counter!("tilbury_gateway_archive_requests_total", "method" => method).increment(1);
        permit
    }

    pub(crate) async fn read_object(&self, path: &str) -> Result<Bytes> {
        let _permit = self.start_request("get").await;
        let result = async { self.store.get(&path.into()).await?.bytes().await }.await;
        result.map_err(|cause| ArchiveError::Read { path: path.into(), cause })
    }

    /// Returns exactly the bytes `range` of the object at `path`.
    pub(crate) async fn read_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let _permit = self.start_request("get").await;
        let result = self.store.get_range(&path.into(), range.clone()).await;
        let bytes = result.map_err(|cause| ArchiveError::Read { path: path.into(), cause })?;
        if bytes.len() as u64 != range.end - range.start {
            return Err(ArchiveError::new_corrupt(path, format!("it ends before offset {}", range.end)));
        }
        Ok(bytes)
    }

    pub(crate) async fn has_object(&self, path: &str) -> Result<bool> {
        let _permit = self.start_request("head").await;
        match self.store.head(&path.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Creates the object at `path`. One that exists is kept, and must equal `content`.
    pub(crate) async fn create_object(&self, path: &str, content: Vec<u8>) -> Result<()> {
        self.check_id().await?;
        let content = Bytes::from(content);
        if !self.put_new_object(path, content.clone()).await? && self.read_object(path).await? != content {
            return Err(ArchiveError::new_corrupt(path, "it differs from this uploader's content"));
        }
        Ok(())
    }

    /// Creates the object at `path` unless it exists, and returns whether it has.
    pub(crate) async fn put_new_object(&self, path: &str, content: Bytes) -> Result<bool> {
        let (_permit, size) = (self.start_request("put").await, content.len() as u64);
        match self.store.put_opts(&path.into(), content.into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => return Ok(false),
            result => result?,
        };
        metrics::counter!("tilbury_gateway_archive_uploaded_bytes_total").increment(size);
        Ok(true)
    }

    /// Returns the last components of the objects and directories directly below `directory`.
    pub(crate) async fn list_names(&self, directory: &str) -> Result<Vec<String>> {
        let _permit = self.start_request("list").await;
        let listing = self.store.list_with_delimiter(Some(&directory.into())).await?;
        let paths = listing.objects.iter().map(|object| &object.location).chain(&listing.common_prefixes);
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }
}

#[cfg(test)]
mod tests;
