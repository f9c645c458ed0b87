//! The checksum of a store's ID. An assignment to a mistyped ID would give payments to a store that does not exist.

use sha2::{Digest, Sha256};
use tilbury_types::StoreId;

/// Number of random bytes of an ID. The others are their checksum.
const RANDOM_SIZE: usize = 12;

fn append_checksum(StoreId(mut bytes): StoreId) -> StoreId {
    let (random_bytes, checksum) = bytes.split_at_mut(RANDOM_SIZE);
    checksum.copy_from_slice(&Sha256::digest(random_bytes)[..checksum.len()]);
    StoreId(bytes)
}

pub(crate) fn generate_store_id() -> StoreId {
    append_checksum(StoreId(rand::random()))
}

/// Returns whether `store_id` can be the ID that a store has printed.
pub fn is_valid_store_id(store_id: StoreId) -> bool {
    append_checksum(store_id) == store_id
}
