//! The index from a 48-bit key to the groups of receipts that may have it.
//!
//! The index of a span of level `L` has `16^L` shards, which the key's first `4L` bits select. So a shard of any level is
//! about as large as a segment's index, and a merge consists of small independent steps. An entry is a `u64`: the other
//! bits of the key, the height's offset in the span, and the group's index. Each level moves 4 bits from the key to the height.
//!
//! A shard is a table of buckets and then its sorted entries. A bucket's checksum covers the hash of the span's last
//! block, which the reader takes from its own header. So a damaged or misplaced shard, or one of another fork, is an error
//! and never a miss.

use std::ops::Range;

use futures_util::future::try_join_all;
use rand::seq::SliceRandom;
use sha2::{Digest, Sha256};
use tilbury_api::ReceiptStream;
use tilbury_types::{Hash, Height, encode};

use crate::error::{ArchiveError, Result};
use crate::span::{CHILD_BIT_COUNT, CHILD_COUNT};
use crate::{Archive, HeaderSource, ReceiptSelector, Span};

const KEY_BIT_COUNT: u32 = 48;
const GROUP_BIT_COUNT: u32 = 10;
/// An entry holds the index of its group modulo this.
pub(crate) const GROUP_INDEX_MODULUS: usize = 1 << GROUP_BIT_COUNT;
/// Number of consecutive sequence numbers of a stream that share a key.
pub(crate) const KEY_SEQUENCE_COUNT: u64 = 64;
const BUCKET_BIT_COUNT: u32 = 9;
const BUCKET_COUNT: u64 = 1 << BUCKET_BIT_COUNT;
/// Size of an entry, and of a row of the table: the `u32` index of a bucket's first entry, and its checksum.
const ITEM_SIZE: u64 = 8;
/// A last row holds the number of entries.
const TABLE_SIZE: u64 = (BUCKET_COUNT + 1) * ITEM_SIZE;

/// The key in the high bits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IndexKey(u64);

impl IndexKey {
    /// The kinds of key differ in the total length of `parts`.
    fn from_parts(parts: &[&[u8]]) -> Self {
        let digest = parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize();
        Self(u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes")) & !(u64::MAX >> KEY_BIT_COUNT))
    }

    pub(crate) fn from_selector(selector: ReceiptSelector) -> Self {
        Self::from_parts(&[selector.as_bytes()])
    }

    pub(crate) fn from_position(stream: &ReceiptStream, sequence: u64) -> Self {
        let lane = stream.get_lane().map_or(u32::MAX, |lane| lane.0.into());
        Self::from_parts(&[
            &stream.get_address().0,
            &lane.to_le_bytes(),
            &(sequence / KEY_SEQUENCE_COUNT).to_le_bytes(),
        ])
    }

    /// Returns the number of its shard in `span`, and its entry without a location.
    fn split_key(self, span: Span) -> (u64, u64) {
        let shifted = u128::from(self.0) << (CHILD_BIT_COUNT * span.level);
        ((shifted >> u64::BITS) as u64, shifted as u64)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GroupLocation {
    pub(crate) height: Height,
    pub(crate) group_index: usize,
}

fn count_location_bits(span: Span) -> u32 {
    span.count_height_bits() + GROUP_BIT_COUNT
}

fn get_bucket(entry: u64) -> u64 {
    entry >> (u64::BITS - BUCKET_BIT_COUNT)
}

#[derive(Clone, Copy)]
struct Shard {
    span: Span,
    last_hash: Hash,
    number: u64,
}

impl Shard {
    fn format_path(&self) -> String {
        format!("receipts/index-{}/{}.{:04x}", self.span.level, self.span.format_path(), self.number)
    }

    fn compute_checksum(&self, bucket: u64, entries: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&encode(&(self.last_hash, self.span.level, self.number, bucket)));
        hasher.update(entries);
        hasher.finalize()
    }

    async fn upload_entries(&self, archive: &Archive, mut entries: Vec<u64>) -> Result<()> {
        entries.sort_unstable();
        let (mut content, mut start_index) = (vec![0; TABLE_SIZE as usize], 0);
        content.extend(entries.iter().flat_map(|entry| entry.to_le_bytes()));
        let (table, items) =
            content.as_chunks_mut::<{ ITEM_SIZE as usize }>().0.split_at_mut(BUCKET_COUNT as usize + 1);
        for (bucket, row) in (0..).zip(table) {
            let end_index = entries.partition_point(|entry| get_bucket(*entry) <= bucket);
            let checksum = self.compute_checksum(bucket, items[start_index..end_index].as_flattened());
            *row = (start_index as u64 | u64::from(checksum) << 32).to_le_bytes();
            start_index = end_index;
        }
        drop(entries);
        archive.create_object(&self.format_path(), content).await
    }

    /// Returns the entries of `buckets`, with two requests.
    async fn read_buckets(&self, archive: &Archive, buckets: Range<u64>) -> Result<Vec<u64>> {
        let path = self.format_path();
        let rows =
            decode_items(&archive.read_range(&path, buckets.start * ITEM_SIZE..(buckets.end + 1) * ITEM_SIZE).await?);
        let offsets = Vec::from_iter(rows.iter().map(|row| TABLE_SIZE + u64::from(*row as u32) * ITEM_SIZE));
        if !offsets.is_sorted() {
            return Err(ArchiveError::new_corrupt(&path, "the offsets of its buckets decrease"));
        }
        let bytes = archive.read_range(&path, offsets[0]..offsets[offsets.len() - 1]).await?;
        for ((bucket, row), ends) in buckets.zip(rows).zip(offsets.windows(2)) {
            let entries = &bytes[(ends[0] - offsets[0]) as usize..(ends[1] - offsets[0]) as usize];
            if u64::from(self.compute_checksum(bucket, entries)) != row >> 32 {
                return Err(ArchiveError::new_corrupt(&path, format!("checksum mismatch in bucket {bucket}")));
            }
        }
        Ok(decode_items(&bytes))
    }
}

fn decode_items(bytes: &[u8]) -> Vec<u64> {
    bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
}

/// The entries of a segment that is being uploaded.
pub(crate) struct SegmentIndex {
    segment: Span,
    entries: Vec<u64>,
}

impl SegmentIndex {
    pub(crate) fn new(segment: Span) -> Self {
        Self { segment, entries: Vec::new() }
    }

    pub(crate) fn add_keys(&mut self, location: GroupLocation, keys: impl Iterator<Item = IndexKey>) {
        let height_offset = location.height.0 - self.segment.get_range().first_height.0;
        let location = height_offset << GROUP_BIT_COUNT | (location.group_index % GROUP_INDEX_MODULUS) as u64;
        let mut entries = Vec::from_iter(keys.map(|key| key.0 | location));
        entries.sort_unstable();
        entries.dedup();
        self.entries.append(&mut entries);
    }

    pub(crate) async fn upload_index(self, archive: &Archive, last_hash: Hash) -> Result<()> {
        Shard { span: self.segment, last_hash, number: 0 }.upload_entries(archive, self.entries).await
    }
}

impl Archive {
    /// Returns the groups of `span` that may have `key`, in ascending order. `last_hash` is that of its last block.
    pub(crate) async fn search_index(&self, span: Span, last_hash: Hash, key: IndexKey) -> Result<Vec<GroupLocation>> {
        let (number, prefix) = key.split_key(span);
        let (bucket, first_height) = (get_bucket(prefix), span.get_range().first_height);
        let entries = Shard { span, last_hash, number }.read_buckets(self, bucket..bucket + 1).await?;
        let locations =
            entries.into_iter().map(|entry| entry ^ prefix).filter(|it| it >> count_location_bits(span) == 0);
        let decode_location = |location: u64| GroupLocation {
            height: Height(first_height.0 + (location >> GROUP_BIT_COUNT)),
            group_index: location as usize % GROUP_INDEX_MODULUS,
        };
        Ok(locations.map(decode_location).collect())
    }

    /// Checks one bucket of `span`, whose checksum covers `last_hash`.
    pub(crate) async fn check_index(&self, span: Span, last_hash: Hash) -> Result<()> {
        Shard { span, last_hash, number: 0 }.read_buckets(self, 0..1).await.map(drop)
    }

    /// Writes the missing shards of `span`. Their order is random, so that concurrent uploaders share the work.
    pub(crate) async fn merge_indexes(&self, span: Span, headers: &HeaderSource) -> Result<()> {
        let read_last_hash = |index| Ok(headers(span.get_child(index).get_range().last_height)?.compute_hash());
        let child_hashes: Vec<Hash> = (0..CHILD_COUNT).map(read_last_hash).collect::<Result<_>>()?;
        let mut numbers = Vec::from_iter(0..CHILD_COUNT.pow(span.level));
        numbers.shuffle(&mut rand::rng());
        for number in numbers {
            let shard = Shard { span, last_hash: child_hashes[child_hashes.len() - 1], number };
            if !self.has_object(&shard.format_path()).await? {
                let reads = (0..).zip(&child_hashes).map(|(index, hash)| self.read_child_entries(shard, index, *hash));
                let entries = try_join_all(Vec::from_iter(reads)).await?.concat();
                shard.upload_entries(self, entries).await?;
            }
        }
        Ok(())
    }

    /// Returns the entries of `shard` that come from the child `child_index` of its span, whose last block has `last_hash`.
    async fn read_child_entries(&self, shard: Shard, child_index: u64, last_hash: Hash) -> Result<Vec<u64>> {
        let child = Shard { span: shard.span.get_child(child_index), last_hash, number: shard.number / CHILD_COUNT };
        let (bucket_count, bit_count) = (BUCKET_COUNT / CHILD_COUNT, count_location_bits(child.span));
        let first_bucket = shard.number % CHILD_COUNT * bucket_count;
        let mut entries = child.read_buckets(self, first_bucket..first_bucket + bucket_count).await?;
        for entry in &mut entries {
            let location = *entry & !(u64::MAX << bit_count);
            *entry = (*entry ^ location) << CHILD_BIT_COUNT | child_index << bit_count | location;
        }
        Ok(entries)
    }
}

#[cfg(test)]
mod tests;
