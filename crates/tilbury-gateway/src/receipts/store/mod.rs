//! The receipts of finalized blocks on disk, indexed by transaction ID and by stream position. All I/O is blocking.
//!
//! The `log` holds the receipts and is the only primary data. The index maps a keyed 64-bit hash to a receipt's
//! location. Its newest entries are in memory and are rebuilt from the end of the log at start. Older ones are in
//! immutable sorted `run`s, which a background thread merges, and rebuilds from the log if they are missing or damaged.
//! An index entry is only a hint: the reader checks the receipt that it points to.

pub(super) mod complete_segments;
mod export;
mod filter;
mod index;
mod index_gaps;
mod key;
mod log;
mod memory_run;
mod reader;
mod run;
mod run_builder;
pub(super) mod segment;
mod sorting;
#[cfg(test)]
mod tests;
mod writer;

pub(crate) use self::key::{BUCKET_SIZE, MIN_WINDOW_SEQUENCE};
pub use self::log::ReceiptRetention;
pub use self::reader::{BlockReceiptProofs, ReceiptReader};
pub use self::writer::{BlockReceipts, ReceiptSource, ReceiptStore};
