//! Index keys and entries.
//!
//! Keys are hashed with a secret of the store, so they are uniform whatever IDs and addresses users choose. Runs rely
//! on that to find a key by interpolation.

use siphasher::sip::SipHasher13;
use tilbury_api::ReceiptStream;
use tilbury_archive::ReceiptSelector;
use tilbury_types::Height;

use super::segment::{CHUNK_RECEIPT_COUNT, Position};

/// Number of consecutive sequence numbers of a stream whose keys are adjacent, so that one search finds them all.
pub(crate) const BUCKET_SIZE: u64 = 64;
/// From this sequence number on, a stream also has one entry per block, with the key of the block's window. That finds
/// its receipts by height. The buckets of lower numbers are few enough to read them all.
pub(crate) const MIN_WINDOW_SEQUENCE: u64 = 2048 * BUCKET_SIZE;
/// Number of consecutive heights in a window.
pub(super) const WINDOW_SIZE: u64 = 1024;

/// Derives the index keys of a store.
#[derive(Clone, Copy)]
pub(super) struct KeyHasher(SipHasher13);

impl KeyHasher {
    pub(super) fn new(secret: &[u8; 16]) -> Self {
        Self(SipHasher13::new_with_key(secret))
    }

    pub(super) fn compute_selector_key(&self, selector: ReceiptSelector) -> u64 {
        self.0.hash(selector.as_bytes())
    }

    pub(super) fn compute_stream_key(&self, stream: &ReceiptStream, sequence: u64) -> u64 {
        let mut bytes = [0; 42];
        bytes[..32].copy_from_slice(&stream.get_address().0);
        bytes[32..40]
            .copy_from_slice(&(sequence / BUCKET_SIZE * 2 + u64::from(stream.get_lane().is_some())).to_le_bytes());
        bytes[40..].copy_from_slice(&stream.get_lane().unwrap_or_default().0.to_le_bytes());
        self.0.hash(&bytes) / BUCKET_SIZE * BUCKET_SIZE + sequence % BUCKET_SIZE
    }

    pub(super) fn compute_window_key(&self, stream: &ReceiptStream, height: Height) -> u64 {
        // No stream reaches the sequence numbers whose keys these are.
        self.compute_stream_key(stream, u64::MAX - height.0 / WINDOW_SIZE * BUCKET_SIZE)
    }
}

/// A key in the high 64 bits, then a chunk's position and the receipt's index in that chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry(pub(super) u128);

impl Entry {
    pub(super) fn new(key: u64, chunk_position: Position, index_in_chunk: usize) -> Self {
        let location = chunk_position.0 * CHUNK_RECEIPT_COUNT as u64 + index_in_chunk as u64;
        Self(u128::from(key) << 64 | u128::from(location))
    }

    pub(super) fn get_key(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub(super) fn get_chunk_position(self) -> Position {
        Position(self.0 as u64 / CHUNK_RECEIPT_COUNT as u64)
    }

    pub(super) fn get_index_in_chunk(self) -> usize {
        self.0 as usize % CHUNK_RECEIPT_COUNT
    }
}
