//! The replay window: the IDs of executed transactions that have not expired.
//!
//! IDs are grouped into buckets by the second in which they expire, and truncated to 128 bits. Every state commits to
//! the buckets with [`ReplayDigests`]. The IDs themselves are in one [`ReplaySet`] for the finalized chain and one for
//! each unfinalized block.
//!
//! A used single-use salt is an entry of the same window. Its expiry is rounded up, so that a lookup reads few buckets.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashTable;
use tilbury_types::{
    Address, BatchEntry, Domain, Hash, Hasher, SINGLE_USE_SALT_LIFETIME_MS, TransactionId, hash_value,
};

/// The expiry of a single-use salt is a multiple of this many seconds.
const SALT_BUCKET_INTERVAL_S: u64 = 300;
/// The expiry of an offline transaction is a multiple of this many seconds, so that a week has few buckets.
const OFFLINE_BUCKET_INTERVAL_S: u64 = 3600;

/// The first 16 bytes of a transaction ID.
pub(crate) type IdPrefix = [u8; 16];

/// Senders can grind IDs, so the tables use a keyed hash. All sets share the key, so that a lookup hashes once.
static TABLE_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

fn hash_prefix(prefix: &IdPrefix) -> u64 {
    TABLE_HASHER.hash_one(u128::from_le_bytes(*prefix))
}

fn get_second(time_ms: u64) -> u64 {
    time_ms / 1000
}

/// The identity of a transaction in the replay window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ReplayKey {
    expiry_second: u64,
    prefix: IdPrefix,
    table_hash: u64,
}

impl ReplayKey {
    pub(crate) fn from_entry(entry: &BatchEntry) -> Self {
        let body = &entry.get_transaction().body;
        let key = Self::new(entry.get_id(), body.valid_until_ms);
        let interval_s = if body.offline_max_fee.is_some() { OFFLINE_BUCKET_INTERVAL_S } else { 1 };
        Self { expiry_second: key.expiry_second.next_multiple_of(interval_s), ..key }
    }

    fn new(id: &TransactionId, valid_until_ms: u64) -> Self {
        let prefix = *id.0.first_chunk().expect("an ID is longer than its prefix");
        Self { expiry_second: get_second(valid_until_ms), prefix, table_hash: hash_prefix(&prefix) }
    }

    /// Returns the key that a block with the timestamp `time_ms` records for the single-use `salt` of `sender`.
    pub(crate) fn from_salt(sender: &Address, salt: u64, time_ms: u64) -> Self {
        let id = TransactionId(hash_value(Domain::SingleUseSalt, &(sender, salt)).0);
        let key = Self::new(&id, time_ms.saturating_add(SINGLE_USE_SALT_LIFETIME_MS));
        Self { expiry_second: key.expiry_second.next_multiple_of(SALT_BUCKET_INTERVAL_S), ..key }
    }

    /// Iterates over the unexpired keys that blocks up to `time_ms` can have recorded for this key's salt.
    pub(crate) fn iterate_salt_buckets(self, time_ms: u64) -> impl Iterator<Item = Self> {
        let first_second = get_second(time_ms).next_multiple_of(SALT_BUCKET_INTERVAL_S);
        let expiry_seconds = (first_second..=self.expiry_second).step_by(SALT_BUCKET_INTERVAL_S as usize);
        expiry_seconds.map(move |expiry_second| Self { expiry_second, ..self })
    }
}

#[derive(Clone, Debug, Default)]
struct Bucket {
    /// The prefixes in execution order. A snapshot shares them until the next append.
    prefixes: Arc<Vec<IdPrefix>>,
    /// Indices into `prefixes`.
    indices: HashTable<u32>,
}

impl Bucket {
    fn extend(&mut self, added: &[IdPrefix]) {
        let prefixes = Arc::make_mut(&mut self.prefixes);
        let mut first_index = prefixes.len();
        prefixes.extend_from_slice(added);
        if prefixes.len() > self.indices.capacity() {
            // Rebuilding reads the prefixes in order, whereas resizing would read them at random.
            self.indices = HashTable::with_capacity(prefixes.len().max(2 * self.indices.capacity()));
            first_index = 0;
        }
        let hash_index = |index: &u32| hash_prefix(&prefixes[*index as usize]);
        for index in first_index as u32..prefixes.len() as u32 {
            self.indices.insert_unique(hash_index(&index), index, hash_index);
        }
    }
}

/// The transactions that one block has executed so far. It has one table, unlike a [`ReplaySet`].
pub(crate) struct ReplaySetBuilder {
    /// In execution order.
    keys: Vec<ReplayKey>,
    /// Indices into `keys`.
    indices: HashTable<u32>,
}

impl ReplaySetBuilder {
    pub(crate) fn with_capacity(key_count: usize) -> Self {
        Self { keys: Vec::with_capacity(key_count), indices: HashTable::with_capacity(key_count) }
    }

    pub(crate) fn contains(&self, key: &ReplayKey) -> bool {
        self.indices.find(key.table_hash, |index| self.keys[*index as usize] == *key).is_some()
    }

    /// Adds `key`, which the builder does not contain.
    pub(crate) fn insert(&mut self, key: ReplayKey) {
        self.indices
            .insert_unique(key.table_hash, self.keys.len() as u32, |index| self.keys[*index as usize].table_hash);
        self.keys.push(key);
    }

    pub(crate) fn build_set(&self) -> ReplaySet {
        let mut groups: BTreeMap<u64, Vec<&ReplayKey>> = BTreeMap::new();
        self.keys.iter().for_each(|key| groups.entry(key.expiry_second).or_default().push(key));
        let build_bucket = |keys: Vec<&ReplayKey>| {
            let mut indices = HashTable::with_capacity(keys.len());
            for (index, key) in (0..).zip(&keys) {
                indices.insert_unique(key.table_hash, index, |index: &u32| keys[*index as usize].table_hash);
            }
            Bucket { prefixes: Arc::new(keys.iter().map(|key| key.prefix).collect()), indices }
        };
        ReplaySet { buckets: groups.into_iter().map(|(second, keys)| (second, build_bucket(keys))).collect() }
    }
}

/// A set of executed transactions.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReplaySet {
    buckets: BTreeMap<u64, Bucket>,
}

impl ReplaySet {
    pub(crate) fn is_empty(&self) -> bool {
        self.buckets.is_empty()
    }

    pub(crate) fn contains(&self, key: &ReplayKey) -> bool {
        self.buckets.get(&key.expiry_second).is_some_and(|bucket| {
            bucket.indices.find(key.table_hash, |index| bucket.prefixes[*index as usize] == key.prefix).is_some()
        })
    }

    /// Appends `prefixes`, which the set does not contain, to the bucket of `expiry_second`.
    pub(crate) fn extend_bucket(&mut self, expiry_second: u64, prefixes: &[IdPrefix]) {
        self.buckets.entry(expiry_second).or_default().extend(prefixes);
    }

    /// Appends the transactions of a later block.
    pub(crate) fn append(&mut self, block_set: &Self) {
        for (expiry_second, bucket) in &block_set.buckets {
            self.extend_bucket(*expiry_second, &bucket.prefixes);
        }
    }

    /// Removes the buckets whose second ended at or before `time_ms`.
    pub(crate) fn remove_expired(&mut self, time_ms: u64) {
        remove_expired(&mut self.buckets, time_ms);
    }

    /// Returns the prefixes of the bucket of `expiry_second` without copying them.
    pub(crate) fn share_prefixes(&self, expiry_second: u64) -> Arc<Vec<IdPrefix>> {
        Arc::clone(&self.buckets[&expiry_second].prefixes)
    }
}

fn remove_expired<T>(buckets: &mut BTreeMap<u64, T>, time_ms: u64) {
    while let Some(bucket) = buckets.first_entry().filter(|bucket| *bucket.key() < get_second(time_ms)) {
        bucket.remove();
    }
}

/// The commitment to one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BucketDigest {
    pub(crate) expiry_second: u64,
    pub(crate) id_count: u64,
    hash: Hash,
}

/// The commitment to the replay window. Appending hashes only the new IDs.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReplayDigests {
    buckets: BTreeMap<u64, (BucketDigest, Hasher)>,
}

impl ReplayDigests {
    /// Appends the transactions of a block with the timestamp `time_ms`, and removes the expired buckets.
    pub(crate) fn append(&mut self, block_set: &ReplaySet, time_ms: u64) {
        for (expiry_second, bucket) in &block_set.buckets {
            self.extend_bucket(*expiry_second, &bucket.prefixes);
        }
        remove_expired(&mut self.buckets, time_ms);
    }

    /// Appends `prefixes` to the bucket of `expiry_second`.
    pub(crate) fn extend_bucket(&mut self, expiry_second: u64, prefixes: &[IdPrefix]) {
        let (digest, hasher) = self.buckets.entry(expiry_second).or_insert_with(|| {
            (BucketDigest { expiry_second, id_count: 0, hash: Hash::ZERO }, Hasher::new(Domain::ReplayBucket))
        });
        hasher.update(prefixes.as_flattened());
        digest.id_count += prefixes.len() as u64;
        digest.hash = hasher.clone().finalize();
    }

    /// Iterates over the buckets in ascending order of expiry.
    pub(crate) fn iter(&self) -> impl Iterator<Item = BucketDigest> {
        self.buckets.values().map(|(digest, _)| *digest)
    }
}
