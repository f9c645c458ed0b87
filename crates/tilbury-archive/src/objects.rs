//! The requests to the object store.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tilbury_types::ChainId;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::ArchiveLocation;
use crate::error::{ArchiveError, Result};

/// The version of the layout, which is a component of every object's name.
const FORMAT_VERSION: u32 = 1;
/// Each request holds a socket or a file, and a gateway reserves 1,024 of those for all its own uses.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 256;

/// A limit of the archive's size.
pub trait SpaceLimit: Send + Sync {
    /// Fails if no further object may be uploaded.
    fn check_space(&self) -> Result<()>;
    /// Records a new object of `object_size` bytes.
    fn count_object(&self, object_size: u64);
}

/// One chain's archive. Use a value and its clones on a single Tokio runtime, which drives its connections.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    request_permits: Arc<Semaphore>,
    space_limit: Option<Arc<dyn SpaceLimit>>,
}

impl Archive {
    /// Opens the archive of `chain_id` at `location`, without a request.
    ///
    /// # Errors
    /// Returns [`ArchiveError`] if `location` or its credentials are unusable.
    pub fn open(location: &ArchiveLocation, chain_id: &ChainId) -> Result<Self> {
        Ok(Self::from_store(location.create_store()?, chain_id))
    }

    /// Opens the archive of `chain_id` in `store`.
    pub fn from_store(store: Arc<dyn ObjectStore>, chain_id: &ChainId) -> Self {
        let store = Arc::new(PrefixStore::new(store, format!("{chain_id}/v{FORMAT_VERSION}")));
        Self { store, request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)), space_limit: None }
    }

    /// Makes every upload depend on `limit`.
    pub fn set_space_limit(&mut self, limit: Arc<dyn SpaceLimit>) {
        self.space_limit = Some(limit);
    }

    /// Fails if the limit of [`Self::set_space_limit`] is reached.
    pub fn check_space(&self) -> Result<()> {
        self.space_limit.iter().try_for_each(|limit| limit.check_space())
    }

    async fn start_request(&self, method: &'static str) -> SemaphorePermit<'_> {
        let permit = self.request_permits.acquire().await.expect("the semaphore is never closed");
        metrics::counter!("tilbury_gateway_archive_requests_total", "method" => method).increment(1);
        permit
    }

    pub(crate) async fn read_object(&self, path: &str) -> Result<Bytes> {
        let _permit = self.start_request("get").await;
        Ok(self.store.get(&path.into()).await?.bytes().await?)
    }

    /// Returns exactly the bytes `range` of the object at `path`.
    pub(crate) async fn read_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let _permit = self.start_request("get").await;
        let bytes = self.store.get_range(&path.into(), range.clone()).await?;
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
        self.check_space()?;
        let permit = self.start_request("put").await;
        let content = Bytes::from(content);
        match self.store.put_opts(&path.into(), content.clone().into(), PutMode::Create.into()).await {
            Ok(_) => {
                self.space_limit.iter().for_each(|limit| limit.count_object(content.len() as u64));
                metrics::counter!("tilbury_gateway_archive_uploaded_bytes_total").increment(content.len() as u64);
            }
            Err(object_store::Error::AlreadyExists { .. }) => {
                drop(permit);
                if self.read_object(path).await? != content {
                    return Err(ArchiveError::new_corrupt(path, "it differs from this uploader's content"));
                }
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Returns the last components of the objects and directories directly below `directory`.
    pub(crate) async fn list_names(&self, directory: &str) -> Result<Vec<String>> {
        let _permit = self.start_request("list").await;
        let listing = self.store.list_with_delimiter(Some(&directory.into())).await?;
        let paths = listing.objects.iter().map(|object| &object.location).chain(&listing.common_prefixes);
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }
}
