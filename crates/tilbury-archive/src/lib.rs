//! The archive of final blocks and receipts on object storage. `docs/operate/archive.md` specifies its layout.
//!
//! Every object's name and content follow from the chain alone, and no object is ever replaced or deleted. So any number
//! of uploaders can work at once, and each can stop at any point. The store is untrusted: a reader checks every receipt
//! and block against a header that its caller trusts, and reports a missing or damaged object as an error.

#![forbid(unsafe_code)]

mod blocks;
mod catalog;
mod error;
mod identity;
mod index;
mod location;
mod objects;
mod receipts;
mod search;
mod segment;
mod selector;
mod single_blocks;
mod span;
mod stream_ranges;
#[cfg(test)]
mod tests;

pub use blocks::BlockSegmentWriter;
pub use catalog::Coverage;
pub use error::ArchiveError;
pub use identity::ArchiveId;
pub use location::ArchiveLocation;
pub use objects::Archive;
pub use receipts::{ReceiptSegmentWriter, VerifiedGroup};
pub use search::{ArchivedReceipt, HeaderSource, ReceiptSearch};
pub use segment::Manifest;
pub use selector::ReceiptSelector;
pub use span::{MAX_LEVEL, SEGMENT_BLOCK_COUNT, Series, Span};
