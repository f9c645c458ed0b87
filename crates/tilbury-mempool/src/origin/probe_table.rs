//! A hash map with linear probing, whose look-ups can overlap their cache misses.
//!
//! A look-up in `hashbrown` branches on its first load and then needs a second one, so a large map costs two full cache
//! misses per key. Here [`ProbeTable::warm_keys`] loads each key's only cache line without a branch.

use std::hash::{BuildHasher, Hash};

use hashbrown::DefaultHashBuilder;

const MIN_SLOT_COUNT: usize = 16;

/// At most half of its slots are used, and their number is a power of two.
#[derive(Debug)]
pub(super) struct ProbeTable<K, V> {
    slots: Vec<Option<(K, V)>>,
    length: usize,
    /// Its random seed keeps senders from choosing keys that collide.
    hasher: DefaultHashBuilder,
}

impl<K, V> Default for ProbeTable<K, V> {
    fn default() -> Self {
        Self { slots: create_slots(MIN_SLOT_COUNT), length: 0, hasher: DefaultHashBuilder::default() }
    }
}

fn create_slots<T>(count: usize) -> Vec<Option<T>> {
    std::iter::repeat_with(|| None).take(count).collect()
}

impl<K: Hash + Eq, V> ProbeTable<K, V> {
    fn wrap_index(&self, index: usize) -> usize {
        index & (self.slots.len() - 1)
    }

    fn compute_first_index(&self, key: &K) -> usize {
        self.wrap_index(self.hasher.hash_one(key) as usize)
    }

    /// Returns the index of the slot that has `key`, or else of the empty one that would get it.
    fn find_index(&self, key: &K) -> usize {
        let mut index = self.compute_first_index(key);
        while self.slots[index].as_ref().is_some_and(|(other, _)| other != key) {
            index = self.wrap_index(index + 1);
        }
        index
    }

    /// Loads the first two slots of each of `keys` into the CPU cache.
    pub(super) fn warm_keys(&self, keys: impl Iterator<Item = K>) {
        // A shorter loop overlaps more cache misses, so the indices are computed first.
        let indices = Vec::from_iter(keys.map(|key| self.compute_first_index(&key)));
        let count_used = |index: usize| usize::from(self.slots[self.wrap_index(index)].is_some());
        std::hint::black_box(indices.into_iter().map(|index| count_used(index) + count_used(index + 1)).sum::<usize>());
    }

    pub(super) fn get_value(&self, key: &K) -> Option<&V> {
        self.slots[self.find_index(key)].as_ref().map(|(_, value)| value)
    }

    /// Returns the value of `key`, which is the result of `create_value` if the table lacks `key`.
    pub(super) fn get_or_insert(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        if 2 * self.length >= self.slots.len() {
            let slots = create_slots(2 * self.slots.len());
            for entry in std::mem::replace(&mut self.slots, slots).into_iter().flatten() {
                let index = self.find_index(&entry.0);
                self.slots[index] = Some(entry);
            }
        }
        let index = self.find_index(&key);
        self.length += usize::from(self.slots[index].is_none());
        &mut self.slots[index].get_or_insert_with(|| (key, create_value())).1
    }

    /// Passes the value of `key` to `should_remove`, which may change it. Returns the value if that removes it.
    pub(super) fn remove_if(&mut self, key: &K, should_remove: impl FnOnce(&mut V) -> bool) -> Option<V> {
        let mut empty_index = self.find_index(key);
        let (_, value) = self.slots[empty_index].take_if(|(_, value)| should_remove(value))?;
        self.length -= 1;
        // A later entry moves into the empty slot if its probe sequence passes it, because a search would end there.
        let mut index = self.wrap_index(empty_index + 1);
        while let Some((later_key, _)) = &self.slots[index] {
            let measure_distance = |start_index: usize| self.wrap_index(index.wrapping_sub(start_index));
            if measure_distance(self.compute_first_index(later_key)) >= measure_distance(empty_index) {
                self.slots.swap(empty_index, index);
                empty_index = index;
            }
            index = self.wrap_index(index + 1);
        }
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn random_operations_have_the_results_of_an_ordered_map() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
        // Few keys keep the table small, so that probe sequences wrap around its end.
        for key_count in [12u32; 50].into_iter().chain([3000]) {
            let (mut table, mut expected) = (ProbeTable::default(), BTreeMap::new());
            for value in 0..20 * key_count {
                let [key, other_key] = [(); 2].map(|()| random.random_range(0..key_count));
                match random.random_range(0..5) {
                    0 | 1 => assert_eq!(table.remove_if(&key, |_| true), expected.remove(&key)),
                    2 => assert_eq!(table.remove_if(&key, |_| false), None),
                    _ => assert_eq!(table.get_or_insert(key, || value), expected.entry(key).or_insert(value)),
                }
                assert_eq!((table.get_value(&other_key), table.length), (expected.get(&other_key), expected.len()));
            }
        }
    }
}
