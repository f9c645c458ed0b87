//! Recovery and format tests of all stores, on temporary directories.

mod block_log;
mod bulk_reader;
mod files;
mod fixtures;
mod history;
mod outdated_segment;
mod shared_chunks;
mod signer_file;
mod snapshot;
mod term_archive;
