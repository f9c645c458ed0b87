//! A gateway's use of the archive on object storage. No push and no block waits for anything here.

mod config;
mod fallback;
mod header_import;
mod incomplete_segments;
mod lister;
mod log_copies;
mod lookups;
mod seen_spans;
mod segment_upload;
mod single_blocks;
mod span_check;
mod uploader;

pub use config::ArchiveStoreConfig;
pub(crate) use lookups::ArchiveLookups;
pub(crate) use segment_upload::LocalChain;
pub(crate) use uploader::Uploader;
