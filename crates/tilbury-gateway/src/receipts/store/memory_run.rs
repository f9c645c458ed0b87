//! The index entries of recent blocks, which are in no file yet.

use std::ops::RangeInclusive;
use std::sync::Arc;

use hashbrown::HashSet;
use tilbury_api::ReceiptStream;
use tilbury_archive::ReceiptSelector;
use tilbury_types::Receipt;

use super::key::{Entry, KeyHasher, MIN_WINDOW_SEQUENCE};
use super::run::select_entries;
use super::segment::{BlockSummary, CHUNK_RECEIPT_COUNT, Placement, Position};
use super::sorting::sort_entries;

/// Number of blocks from which the entries in memory become a run. A restart reads at most this many blocks.
pub(super) const MAX_MEMORY_BLOCK_COUNT: usize = 64;
/// Number of entries, of 16 bytes each, from which the entries in memory become a run.
const MAX_MEMORY_ENTRY_COUNT: usize = 1 << 21;
/// Each step reduces the distance to the searched key to about its square root.
const INTERPOLATION_STEP_COUNT: usize = 4;

/// The sorted entries of one block.
pub(super) struct MemoryRun {
    pub(super) block: BlockSummary,
    /// The position after the block.
    pub(super) end_position: Position,
    pub(super) entries: Vec<Entry>,
}

impl MemoryRun {
    pub(super) fn new(hasher: KeyHasher, block: BlockSummary, receipts: &[Receipt], placement: &Placement) -> Self {
        let (mut entries, mut window_keys) = (Vec::with_capacity(4 * receipts.len()), HashSet::new());
        for (chunk, position) in receipts.chunks(CHUNK_RECEIPT_COUNT).zip(&placement.chunk_positions) {
            for (index, receipt) in chunk.iter().enumerate() {
                ReceiptSelector::iterate_matching(&receipt.id).for_each(|selector| {
                    entries.push(Entry::new(hasher.compute_selector_key(selector), *position, index));
                });
                ReceiptStream::list_positions(receipt).for_each(|(stream, sequence)| {
                    entries.push(Entry::new(hasher.compute_stream_key(&stream, sequence), *position, index));
                    let key =
                        (sequence >= MIN_WINDOW_SEQUENCE).then(|| hasher.compute_window_key(&stream, block.height));
                    let new_key = key.filter(|key| window_keys.insert(*key));
                    entries.extend(new_key.map(|key| Entry::new(key, *position, index)));
                });
            }
        }
        Self { block, end_position: placement.end_position, entries: sort_entries(&entries) }
    }

    /// Returns the entries whose key is in `keys`. Interpolation touches about 4 cache lines, and bisection about 16.
    pub(super) fn find_entries(&self, keys: &RangeInclusive<u64>) -> &[Entry] {
        let (entries, key) = (&self.entries[..], *keys.start());
        let Some(last_index) = entries.len().checked_sub(1) else { return entries };
        let mut guess: usize = 0;
        for _ in 0..INTERPOLATION_STEP_COUNT {
            let key_distance = i128::from(key) - i128::from(entries[guess].get_key());
            guess =
                guess.saturating_add_signed(((key_distance * entries.len() as i128) >> 64) as isize).min(last_index);
        }
        let mut radius = 4;
        loop {
            let (start, end) = (guess.saturating_sub(radius), (guess + radius).min(last_index));
            let is_start_below = start == 0 || entries[start].get_key() < key;
            if is_start_below && (end == last_index || entries[end].get_key() > *keys.end()) {
                return select_entries(&entries[start..=end], keys);
            }
            radius *= 4;
        }
    }
}

pub(super) fn count_entries(memory_runs: &[Arc<MemoryRun>]) -> usize {
    memory_runs.iter().map(|run| run.entries.len()).sum()
}

/// Returns whether `memory_runs` must be written to a file.
pub(super) fn is_memory_full(memory_runs: &[Arc<MemoryRun>]) -> bool {
    memory_runs.len() >= MAX_MEMORY_BLOCK_COUNT || count_entries(memory_runs) >= MAX_MEMORY_ENTRY_COUNT
}
