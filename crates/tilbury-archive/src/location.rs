//! Where an archive is, and the client that reaches it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};

use crate::error::{ArchiveError, Result};

/// A directory or a bucket.
#[derive(Clone, Debug, Default)]
pub struct ArchiveLocation {
    /// `s3://BUCKET/PREFIX`, or the path of an existing directory.
    pub url: String,
    /// The URL of an S3-compatible server. The default is AWS.
    pub endpoint: Option<String>,
    /// The bucket's region. The default is `us-east-1`.
    pub region: Option<String>,
    /// A file with `ACCESS_KEY_ID:SECRET_ACCESS_KEY`. The default is the variables `AWS_ACCESS_KEY_ID`,
    /// `AWS_SECRET_ACCESS_KEY` and `AWS_SESSION_TOKEN`.
    pub credentials_file: Option<PathBuf>,
}

fn report_invalid(reason: impl ToString) -> ArchiveError {
    ArchiveError::Location(reason.to_string())
}

/// Creates the client of `directory`, whose file system can be unmounted now.
fn create_directory_store(directory: &Path) -> Result<Arc<dyn ObjectStore>> {
    let directory = std::path::absolute(directory).map_err(report_invalid)?;
    let root = directory.ancestors().find(|path| path.is_dir()).unwrap_or(&directory);
    let suffix = directory.strip_prefix(root).expect("the root is an ancestor").to_string_lossy();
    let prefix = object_store::path::Path::parse(suffix).map_err(report_invalid)?;
    Ok(Arc::new(PrefixStore::new(LocalFileSystem::new_with_prefix(root)?.with_fsync(true), prefix)))
}

impl ArchiveLocation {
    /// Returns the directory, unless `url` has a scheme.
    pub fn get_directory(&self) -> Option<&Path> {
        (!self.url.contains("://")).then(|| Path::new(&self.url))
    }

    /// Checks that the directory exists, unless the location is a bucket.
    ///
    /// # Errors
    /// Returns [`ArchiveError::MissingDirectory`].
    pub fn check_directory(&self) -> Result<()> {
        let missing_directory = self.get_directory().filter(|directory| !directory.is_dir());
        missing_directory.map_or(Ok(()), |directory| Err(ArchiveError::MissingDirectory(directory.into())))
    }

    /// Creates the client. It sends no request.
    pub(crate) fn create_store(&self, retry: RetryConfig) -> Result<Arc<dyn ObjectStore>> {
        if let Some(directory) = self.get_directory() {
            if self.endpoint.is_some() || self.region.is_some() || self.credentials_file.is_some() {
                return Err(report_invalid("an endpoint, a region or credentials need a URL that starts with s3://"));
            }
            return create_directory_store(directory);
        }
        let path = self.url.strip_prefix("s3://").unwrap_or_default();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        if bucket.is_empty() || path.contains('@') {
            return Err(report_invalid("expected a directory, or s3://BUCKET/PREFIX without credentials"));
        }
        let mut builder = self.add_credentials(AmazonS3Builder::new())?.with_bucket_name(bucket).with_retry(retry);
        if let Some(endpoint) = &self.endpoint {
            if !(endpoint.starts_with("http://") || endpoint.starts_with("https://"))
                || endpoint.parse::<http::Uri>().is_err()
                || url::Url::parse(endpoint).is_err()
            {
                return Err(report_invalid("the endpoint must be an http:// or https:// URL"));
            }
            // Each failure of a request repeats its URL.
            if endpoint.contains('@') {
                return Err(report_invalid("the endpoint must have no credentials; give a credentials file"));
            }
            builder = builder.with_endpoint(endpoint).with_allow_http(endpoint.starts_with("http://"));
        }
        // The client panics on a request whose URL or headers are invalid.
        let is_name = |name: &str| name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        let region = self.region.as_deref().unwrap_or("us-east-1");
        if !is_name(bucket) || !is_name(region) {
            return Err(report_invalid("a bucket or a region consists of letters, digits, '.', '-' and '_'"));
        }
        // AWS requires a checksum of each upload to a bucket with an object lock.
        let store = builder.with_region(region).with_checksum_algorithm(Checksum::SHA256).build()?;
        Ok(Arc::new(PrefixStore::new(store, prefix)))
    }

    /// Always sets a key or fails. Without one, the client would query the cloud's instance-metadata address.
    fn add_credentials(&self, mut builder: AmazonS3Builder) -> Result<AmazonS3Builder> {
        if let Some(path) = &self.credentials_file {
            let text = tilbury_keys::read_secret_file(path).map_err(report_invalid)?;
            let (key_id, secret) = (text.split_once(':')).ok_or_else(|| {
                report_invalid(format!("{}: expected ACCESS_KEY_ID:SECRET_ACCESS_KEY", path.display()))
            })?;
            if !key_id.trim().bytes().all(|byte| byte.is_ascii_graphic()) {
                return Err(report_invalid(format!("{}: the access key ID has an invalid character", path.display())));
            }
            return Ok(builder.with_access_key_id(key_id.trim()).with_secret_access_key(secret.trim()));
        }
        let read_variable = |name| std::env::var(name).ok().map(|value| value.trim().to_owned());
        let (Some(key_id), Some(secret)) = (read_variable("AWS_ACCESS_KEY_ID"), read_variable("AWS_SECRET_ACCESS_KEY"))
        else {
            return Err(report_invalid("give a credentials file, or set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"));
        };
        if let Some(token) = read_variable("AWS_SESSION_TOKEN") {
            builder = builder.with_token(token);
        }
        Ok(builder.with_access_key_id(key_id).with_secret_access_key(secret))
    }
}
