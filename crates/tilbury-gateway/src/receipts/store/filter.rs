//! The blocked Bloom filter of a run. One read shows that the run lacks a key, where a search takes up to five in turn.
//!
//! Blocks divide the keys evenly and in order, so a block's position needs no earlier read, and the sorted entries
//! fill one block after another. The filter holds buckets, so it also answers for a range of a stream's keys.

use super::key::BUCKET_SIZE;

/// There is one block per page, so an entry has 16 bits, and about one absent key in 1,000 passes.
pub(super) const FILTER_BLOCK_SIZE: usize = 512;
const BIT_INDEX_WIDTH: u32 = (8 * FILTER_BLOCK_SIZE).ilog2();
const KEY_BIT_COUNT: usize = 6;
/// The odd multiplier of Fibonacci hashing.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Returns the block of `key` among `block_count`.
pub(super) fn select_block(key: u64, block_count: u64) -> u64 {
    ((u128::from(key - key % BUCKET_SIZE) * u128::from(block_count)) >> u64::BITS) as u64
}

/// Iterates over the byte index and the mask of each bit of `key` in its block.
fn iterate_bits(key: u64) -> impl Iterator<Item = (usize, u8)> {
    let states = std::iter::successors(Some(key / BUCKET_SIZE), |state| Some(state.wrapping_mul(MULTIPLIER)));
    let indices = states.skip(1).take(KEY_BIT_COUNT).map(|state| (state >> (u64::BITS - BIT_INDEX_WIDTH)) as usize);
    indices.map(|index| (index / 8, 1 << (index % 8)))
}

pub(super) fn insert_key(block: &mut [u8], key: u64) {
    iterate_bits(key).for_each(|(index, mask)| block[index] |= mask);
}

/// Returns `false` only if no key of the bucket of `key` was inserted into `block`.
pub(super) fn may_contain_key(block: &[u8], key: u64) -> bool {
    iterate_bits(key).all(|(index, mask)| block[index] & mask != 0)
}
