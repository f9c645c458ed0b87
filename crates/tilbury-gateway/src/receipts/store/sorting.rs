//! Sorts and merges index entries by distribution. Their keys are uniform, so their leading bits nearly sort them, without
//! the mispredicted branch per comparison that a general algorithm has.

use super::key::Entry;

/// Number of entries that a merge takes from all its inputs at a time. They stay in the second-level cache.
const MERGE_GROUP_LENGTH: usize = 8192;

/// Returns the sorted `entries`, whose keys have the same first `shared_bit_count` bits.
fn sort_group(entries: &[Entry], shared_bit_count: u32) -> Vec<Entry> {
    let bit_count = entries.len().max(2).ilog2();
    let select_bucket = |entry: &Entry| (entry.get_key() << shared_bit_count >> (u64::BITS - bit_count)) as usize;
    let mut bucket_ends = vec![0u32; 1 << bit_count];
    entries.iter().for_each(|entry| bucket_ends[select_bucket(entry)] += 1);
    // Each count becomes the start of its bucket, which advances to its end as the bucket fills.
    let mut total_count = 0;
    for count in &mut bucket_ends {
        total_count += std::mem::replace(count, total_count);
    }
    let mut sorted = vec![Entry(0); entries.len()];
    for entry in entries {
        let index = &mut bucket_ends[select_bucket(entry)];
        sorted[*index as usize] = *entry;
        *index += 1;
    }
    // A bucket has one or two entries, unless it has the adjacent keys of a busy stream.
    let mut start = 0;
    for end in bucket_ends {
        sorted[start..end as usize].sort_unstable();
        start = end as usize;
    }
    sorted
}

pub(super) fn sort_entries(entries: &[Entry]) -> Vec<Entry> {
    sort_group(entries, 0)
}

/// Iterates over the entries of the sorted `lists` in ascending order.
pub(super) fn merge_entries(mut lists: Vec<&[Entry]>) -> impl Iterator<Item = Entry> {
    let entry_count: usize = lists.iter().map(|list| list.len()).sum();
    let bit_count = (entry_count / MERGE_GROUP_LENGTH).max(2).ilog2();
    let mut group = Vec::new();
    (0..1 << bit_count).flat_map(move |prefix: u64| {
        group.clear();
        for list in &mut lists {
            let length = list.iter().take_while(|entry| entry.get_key() >> (u64::BITS - bit_count) == prefix).count();
            group.extend_from_slice(list.split_off(..length).expect("the list has that many entries"));
        }
        sort_group(&group, bit_count)
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn results_equal_those_of_a_comparison_sort_for_uniform_and_clustered_keys() {
        let mut random = StdRng::seed_from_u64(0);
        for (length, mask) in
            [(0, u128::MAX), (1, u128::MAX), (3, u128::MAX), (70_000, u128::MAX), (40_000, 0xc003 << 112)]
        {
            let mut entries = Vec::from_iter((0..length).map(|_| Entry(random.random::<u128>() & mask)));
            let lists = Vec::from_iter(entries.chunks(length / 5 + 1).chain([&[][..]]).map(sort_entries));
            entries.sort_unstable();
            assert!(merge_entries(lists.iter().map(Vec::as_slice).collect()).eq(entries), "length {length}");
        }
    }
}
