//! The replay window: the IDs of executed transactions that have not expired.
//!
//! IDs are grouped into buckets by the second in which they expire, and truncated to 128 bits. A used single-use salt is
//! an entry of the same window. Its expiry is rounded up, so that a lookup reads few buckets.
//!
//! The states along a branch share a bucket's append-only list, and each knows the length that it had. So a reader on
//! another thread needs no lock, and reverting a block removes the end of the list.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{
    Address, BatchEntry, Domain, Hash, Hasher, MAX_OFFLINE_VALIDITY_MS, SINGLE_USE_SALT_LIFETIME_MS, hash_value,
};

use crate::parallel::map_tasks;
use crate::state::index_table::{IndexTable, hash_words};

/// The expiry of a single-use salt is a multiple of this many seconds.
const SALT_BUCKET_INTERVAL_S: u64 = 300;
/// The same for a salt that must outlast every other offline transaction with that salt.
const LONG_SALT_BUCKET_INTERVAL_S: u64 = 86_400;
/// Number of keys from which a bucket of those salts takes no salt of an ordinary transaction, which pays no surcharge.
const MAX_LONG_SALT_COUNT: u32 = 1 << 20;
/// The expiry of an offline transaction is a multiple of this many seconds, so that a week has few buckets.
const OFFLINE_BUCKET_INTERVAL_S: u64 = 3600;

/// The first 16 bytes of a transaction ID.
pub(crate) type IdPrefix = [u8; 16];

fn get_second(time_ms: u64) -> u64 {
    time_ms / 1000
}

#[inline]
fn to_words(prefix: &[u8]) -> [u64; 2] {
    [0, 1].map(|index| u64::from_le_bytes(prefix.as_chunks().0[index]))
}

/// The identity of a transaction in the replay window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ReplayKey {
    pub(crate) expiry_second: u64,
    words: [u64; 2],
}

impl ReplayKey {
    #[inline]
    pub(crate) fn from_entry(entry: &BatchEntry) -> Self {
        let second = get_second(entry.get_valid_until_ms());
        let expiry_second =
            if entry.is_offline() { second.next_multiple_of(OFFLINE_BUCKET_INTERVAL_S) } else { second };
        Self { expiry_second, words: to_words(&entry.get_id().0) }
    }

    /// Returns the bucket in which a block with the timestamp `time_ms` records single-use salts.
    pub(crate) fn get_salt_second(time_ms: u64, is_long_lived: bool) -> u64 {
        let lifetime_ms = SINGLE_USE_SALT_LIFETIME_MS + if is_long_lived { MAX_OFFLINE_VALIDITY_MS } else { 0 };
        get_second(time_ms.saturating_add(lifetime_ms)).next_multiple_of(get_salt_interval_s(is_long_lived))
    }

    /// Returns the key of the single-use `salt` of `sender` in the bucket `expiry_second`.
    pub(crate) fn from_salt(sender: &Address, salt: u64, expiry_second: u64) -> Self {
        Self { expiry_second, words: to_words(&hash_value(Domain::SingleUseSalt, &(sender, salt)).0) }
    }

    /// Iterates over the unexpired keys that blocks up to `time_ms` can have recorded for this key's salt.
    pub(crate) fn iterate_salt_buckets(self, time_ms: u64) -> impl Iterator<Item = Self> {
        let expiry_seconds = [false, true].into_iter().flat_map(move |is_long_lived| {
            let interval_s = get_salt_interval_s(is_long_lived);
            let first_second = get_second(time_ms).next_multiple_of(interval_s);
            (first_second..=Self::get_salt_second(time_ms, is_long_lived)).step_by(interval_s as usize)
        });
        expiry_seconds.map(move |expiry_second| Self { expiry_second, ..self })
    }
}

fn get_salt_interval_s(is_long_lived: bool) -> u64 {
    if is_long_lived { LONG_SALT_BUCKET_INTERVAL_S } else { SALT_BUCKET_INTERVAL_S }
}

/// The prefixes of a bucket in execution order, with a fixed capacity.
#[derive(Debug, Default)]
struct IdList {
    words: Box<[[AtomicU64; 2]]>,
    indices: IndexTable,
}

#[inline]
fn hash_prefix([first, second]: [u64; 2]) -> u64 {
    hash_words(first, second)
}

impl IdList {
    fn new(capacity: usize, prefixes: impl Iterator<Item = [u64; 2]> + Clone) -> Arc<Self> {
        let indices = IndexTable::new(capacity, prefixes.clone().map(hash_prefix));
        let mut words = Vec::with_capacity(capacity);
        words.extend(prefixes.map(|words| words.map(AtomicU64::new)));
        words.resize_with(capacity, Default::default);
        Arc::new(Self { words: words.into(), indices })
    }

    #[inline]
    fn get_words(&self, index: u32) -> [u64; 2] {
        self.words[index as usize].each_ref().map(|word| word.load(Relaxed))
    }
}

/// The first `length` prefixes of a list.
#[derive(Clone, Debug, Default)]
struct Bucket {
    list: Arc<IdList>,
    length: u32,
}

impl Bucket {
    #[inline]
    fn contains(&self, words: [u64; 2]) -> bool {
        let is_match = |index| index < self.length && self.list.get_words(index) == words;
        self.list.indices.find_index(hash_prefix(words), is_match).is_some()
    }

    /// Replaces the list with an unshared one for `capacity` prefixes.
    fn copy_list(&mut self, capacity: usize) {
        self.list = IdList::new(capacity, (0..self.length).map(|index| self.list.get_words(index)));
    }

    fn list_prefixes(&self, first_index: u32) -> Vec<IdPrefix> {
        let to_prefix = |[first, second]: [u64; 2]| (u128::from(second) << 64 | u128::from(first)).to_le_bytes();
        (first_index..self.length).map(|index| to_prefix(self.list.get_words(index))).collect()
    }
}

/// The commitment to one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BucketDigest {
    pub(crate) expiry_second: u64,
    pub(crate) id_count: u64,
    hash: Hash,
}

/// A bucket that is not empty, with the hash of its first `digest.id_count` prefixes.
#[derive(Clone, Debug)]
struct HashedBucket {
    bucket: Bucket,
    digest: BucketDigest,
    hasher: Hasher,
}

impl HashedBucket {
    fn new(expiry_second: u64) -> Self {
        let digest = BucketDigest { expiry_second, id_count: 0, hash: Hash::ZERO };
        Self { bucket: Bucket::default(), digest, hasher: Hasher::new(Domain::ReplayBucket) }
    }

    fn hash_prefixes(&mut self, prefixes: &[IdPrefix]) {
        self.hasher.update(prefixes.as_flattened());
        self.digest.id_count += prefixes.len() as u64;
        self.digest.hash = self.hasher.clone().finalize();
    }
}

/// The replay window after a block. A clone shares the IDs.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReplayWindow {
    buckets: BTreeMap<u64, HashedBucket>,
}

impl ReplayWindow {
    #[inline]
    pub(crate) fn contains(&self, key: &ReplayKey) -> bool {
        self.buckets.get(&key.expiry_second).is_some_and(|hashed| hashed.bucket.contains(key.words))
    }

    /// Starts a child block, which adds at most `max_counts` keys to each bucket. No other child's keys may be in the lists.
    pub(crate) fn start_block(&self, max_counts: BTreeMap<u64, usize>) -> ReplayWriter<'_> {
        let (seconds, work_count) = (max_counts.keys().copied().collect(), max_counts.values().sum());
        let buckets = map_tasks(max_counts, work_count, |(second, max_count)| {
            let mut bucket = self.buckets.get(&second).map(|hashed| hashed.bucket.clone()).unwrap_or_default();
            let length = bucket.length as usize;
            if length + max_count > bucket.list.words.len() {
                bucket.copy_list(length + max_count.max(length / 2));
            }
            bucket
        });
        ReplayWriter { parent: self, seconds, buckets }
    }

    /// Removes the keys that this window's block added to the lists of its `parent`. This window must not be read again.
    pub(crate) fn revert_block(&self, parent: &Self) {
        for (second, HashedBucket { bucket, .. }) in &self.buckets {
            if let Some(old) = parent.buckets.get(second).filter(|old| Arc::ptr_eq(&old.bucket.list, &bucket.list)) {
                for index in (old.bucket.length..bucket.length).rev() {
                    bucket.list.indices.pop_index(index, hash_prefix(bucket.list.get_words(index)));
                }
            }
        }
    }

    /// Returns a window that shares no list with this one.
    pub(crate) fn copy_lists(&self) -> Self {
        let mut copy = self.clone();
        copy.buckets.values_mut().for_each(|hashed| hashed.bucket.copy_list(hashed.bucket.length as usize));
        copy
    }

    /// Hashes the keys that the last block added.
    pub(crate) fn update_digests(&mut self) {
        let count_new = |hashed: &HashedBucket| hashed.bucket.length as usize - hashed.digest.id_count as usize;
        let work_count = self.buckets.values().map(count_new).sum();
        map_tasks(self.buckets.values_mut().filter(|hashed| count_new(hashed) > 0), work_count, |hashed| {
            hashed.hash_prefixes(&hashed.bucket.list_prefixes(hashed.digest.id_count as u32));
        });
    }

    /// Iterates over the digests in ascending order of expiry, after [`Self::update_digests`].
    pub(crate) fn iterate_digests(&self) -> impl Iterator<Item = BucketDigest> {
        self.buckets.values().map(|hashed| hashed.digest)
    }

    /// Iterates over the prefixes of each bucket in ascending order of expiry.
    pub(crate) fn iterate_prefixes(&self) -> impl Iterator<Item = Vec<IdPrefix>> {
        self.buckets.values().map(|hashed| hashed.bucket.list_prefixes(0))
    }

    /// Adds the bucket of `digest` if `prefixes` match it, and returns whether they do.
    pub(crate) fn load_bucket(&mut self, digest: &BucketDigest, prefixes: &[IdPrefix]) -> bool {
        let mut hashed = HashedBucket::new(digest.expiry_second);
        hashed.hash_prefixes(prefixes);
        // Verifying before indexing keeps repeated prefixes, which would collide, out of the hash table.
        let is_valid = hashed.digest == *digest;
        if is_valid {
            let list = IdList::new(prefixes.len(), prefixes.iter().map(|prefix| to_words(prefix)));
            hashed.bucket = Bucket { list, length: prefixes.len() as u32 };
            self.buckets.insert(digest.expiry_second, hashed);
        }
        is_valid
    }
}

/// The replay window during the execution of a block.
pub(crate) struct ReplayWriter<'a> {
    parent: &'a ReplayWindow,
    /// The expiry of each of `buckets`, in ascending order.
    seconds: Vec<u64>,
    /// The buckets to which the block can add keys.
    buckets: Vec<Bucket>,
}

impl ReplayWriter<'_> {
    #[inline]
    fn find_bucket(&self, key: &ReplayKey) -> Option<usize> {
        self.seconds.binary_search(&key.expiry_second).ok()
    }

    /// Reads the first memory that finding `key` needs, for [`crate::parallel::warm_cache`].
    #[inline]
    pub(crate) fn load_slot(&self, key: &ReplayKey) -> u64 {
        self.find_bucket(key).map_or(0, |index| self.buckets[index].list.indices.load_slot(hash_prefix(key.words)))
    }

    #[inline]
    pub(crate) fn contains(&self, key: &ReplayKey) -> bool {
        self.find_bucket(key).map_or_else(|| self.parent.contains(key), |index| self.buckets[index].contains(key.words))
    }

    /// Returns whether the open bucket `expiry_second` takes the long-lived salt of an ordinary transaction.
    pub(crate) fn has_salt_capacity(&self, expiry_second: u64) -> bool {
        self.seconds.binary_search(&expiry_second).is_ok_and(|index| self.buckets[index].length < MAX_LONG_SALT_COUNT)
    }

    /// Adds `key`, which the window does not contain and which [`ReplayWindow::start_block`] has counted.
    #[inline]
    pub(crate) fn insert(&mut self, key: &ReplayKey) {
        let index = self.find_bucket(key).expect("the key's bucket is open");
        let Bucket { list, length } = &mut self.buckets[index];
        list.words[*length as usize].iter().zip(key.words).for_each(|(word, value)| word.store(value, Relaxed));
        list.indices.push_index(*length, hash_prefix(key.words));
        *length += 1;
    }

    /// Returns the window after the block, whose timestamp is `time_ms`. Its digests are stale.
    pub(crate) fn finish_block(self, time_ms: u64) -> ReplayWindow {
        let mut buckets = self.parent.buckets.clone();
        while let Some(expired) = buckets.first_entry().filter(|bucket| *bucket.key() < get_second(time_ms)) {
            expired.remove();
        }
        for (second, bucket) in self.seconds.into_iter().zip(self.buckets).filter(|(_, bucket)| bucket.length > 0) {
            buckets.entry(second).or_insert_with(|| HashedBucket::new(second)).bucket = bucket;
        }
        ReplayWindow { buckets }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_takes_1048576_long_lived_salts_of_ordinary_transactions() {
        let (window, expiry_second) = (ReplayWindow::default(), ReplayKey::get_salt_second(0, true));
        let mut writer = window.start_block([(expiry_second, 1 << 20)].into());
        for salt in 0..1 << 20 {
            assert!(writer.has_salt_capacity(expiry_second));
            writer.insert(&ReplayKey::from_salt(&Address([0; 32]), salt, expiry_second));
        }
        assert!(!writer.has_salt_capacity(expiry_second));
        assert!(!writer.finish_block(0).start_block([(expiry_second, 1)].into()).has_salt_capacity(expiry_second));
    }
}
