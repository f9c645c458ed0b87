//! Durable file writes and file locks. All I/O is blocking, and callers add the path to errors.
//!
//! When a function returns, the content and the directory entry survive a power loss.

#![forbid(unsafe_code)]

mod directory;
mod identity;
mod lock;
mod lock_holders;
mod lock_wait;
mod rewrite;
mod write;

pub use directory::{create_directory, sync_parent};
pub use identity::{read_creation_time, read_file_id};
pub use lock::{FileLock, get_lock_path};
pub use lock_holders::LockedFile;
pub use lock_wait::{set_lock_timeout, wait_for_lock_retry};
pub use rewrite::{rewrite_file, rewrite_range};
pub use write::{DEFAULT_MODE, PRIVATE_MODE, TEMPORARY_EXTENSION, create_file, replace_file, replace_file_with};
