//! Builds the index of stored lists in parallel.
//!
//! Inserting the entries in turn would miss the cache once per entry. So the slots are first partitioned into the memory
//! of their shards, and then each shard orders its own, inside the second-level cache.

use std::ops::Range;

use super::list::PAGE_LENGTH;
use super::shard::{Shard, Slot};
use super::{EntryList, EntrySet, ListId, SHARD_LENGTH, compute_margin, select_shard};
use crate::parallel::map_tasks;

/// Number of entries that one task partitions.
const TASK_LENGTH: u32 = 16 * PAGE_LENGTH as u32;

struct ListPart<'a> {
    list_id: ListId,
    list: &'a EntryList,
    indices: Range<u32>,
}

impl ListPart<'_> {
    /// Iterates over the shard index and the slot of each entry.
    fn iterate_slots(&self, shard_count: usize) -> impl Iterator<Item = (usize, Slot)> {
        self.list.iterate_entries(self.indices.clone()).map(move |(index, entry)| {
            let hash = entry.compute_index_hash();
            (select_shard(hash, shard_count), Slot::new(hash, self.list_id, index))
        })
    }

    /// Stores the slots in `shards`, each shard's at the positions from its item of `starts` to that of `ends`.
    ///
    /// They are grouped in a buffer first, so that the memory of a shard is written in runs.
    fn stage_slots(&self, shards: &[Shard], starts: &[u32], ends: &[u32]) {
        let counts = starts.iter().zip(ends).map(|(start, end)| end - start);
        let mut offsets = Vec::from_iter(counts.scan(0, |sum, count| Some(std::mem::replace(sum, *sum + count))));
        let mut slots = vec![Slot::default(); self.indices.len()];
        self.iterate_slots(shards.len()).for_each(|(shard_index, slot)| {
            slots[offsets[shard_index] as usize] = slot;
            offsets[shard_index] += 1;
        });
        for (shard, start, end, end_offset) in itertools::izip!(shards, starts, ends, offsets) {
            shard.stage_slots(*start, &slots[(end_offset - (end - start)) as usize..end_offset as usize]);
        }
    }
}

fn split_list((list_id, list): (ListId, &EntryList)) -> impl Iterator<Item = ListPart<'_>> {
    let (starts, length) = ((0..list.get_length()).step_by(TASK_LENGTH as usize), list.get_length());
    starts.map(move |start| ListPart { list_id, list, indices: start..length.min(start.saturating_add(TASK_LENGTH)) })
}

impl EntrySet {
    /// Indexes `lists`, which get the IDs from 0. Verify them first: repeated entries collide, which takes quadratic time.
    pub(crate) fn from_lists(lists: Vec<EntryList>) -> Self {
        let entry_count: usize = lists.iter().map(|list| list.get_length() as usize).sum();
        let shard_count = entry_count.div_ceil(SHARD_LENGTH).max(1);
        let parts = Vec::from_iter((0..).zip(&lists).flat_map(split_list));
        // By part and shard: the number of slots, which then becomes the position of the first.
        let mut positions = map_tasks(&parts, entry_count, |part| {
            let mut slot_counts = vec![0u32; shard_count];
            part.iterate_slots(shard_count).for_each(|(shard_index, _)| slot_counts[shard_index] += 1);
            slot_counts
        });
        let mut used_counts = vec![0u32; shard_count];
        for slot_counts in &mut positions {
            for (count, used_count) in slot_counts.iter_mut().zip(&mut used_counts) {
                *used_count += std::mem::replace(count, *used_count);
            }
        }
        let mut shards = map_tasks(used_counts.iter().enumerate(), entry_count, |(shard_index, used_count)| {
            // A stored table has about its steady size, so it needs less margin than a growing one.
            let slot_count = *used_count as usize;
            Shard::new(slot_count + compute_margin(shard_index, slot_count) / 4, &[])
        });
        let tasks = itertools::izip!(&parts, &positions, positions.iter().skip(1).chain([&used_counts]));
        map_tasks(tasks, entry_count, |(part, starts, ends)| part.stage_slots(&shards, starts, ends));
        map_tasks(shards.iter_mut().zip(used_counts), entry_count, |(shard, count)| shard.insert_staged_slots(count));
        Self { lists: lists.into_iter().map(Some).collect(), shards, entry_count, ..Self::default() }
    }
}
