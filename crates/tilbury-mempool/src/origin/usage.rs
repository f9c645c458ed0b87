//! How much of the chain's capacity each sender has used. It decides who waits and who is refused in an overload.
//!
//! A sender's *usage* is the weight of its recent transactions. Every 750 ms it falls by a sixteenth, and at least by 1. So
//! it stays near zero for a sender of one transfer per second, and is about 12 s of the rate of a large one. Its *usual
//! weight* is its mean weight in the last blocks without an overload, so it does not change during one.
//! Only verified transactions count, so nobody can raise another sender's usage.
//!
//! The table is a cache of fixed size that evicts the smallest sender, which then counts as idle. Only the replica's
//! thread writes it, and any thread can read it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU32, AtomicU64};

use tilbury_types::Address;

use super::rank::Rank;

/// Time between two steps of the decay. It is below a second, so that a sender of one transfer per second has a margin.
const DECAY_INTERVAL_US: u64 = 750_000;
/// Each step removes this fraction. A gateway sees the other gateways' transactions only once they are final, so a
/// sender that uses many gateways must be remembered for several times that delay.
const MEMORY_STEP_COUNT: u32 = 16;
/// Number of steps without a transaction after which a sender is idle. They cover that delay once.
const IDLE_STEP_COUNT: u32 = 4;
/// Number of blocks over which the usual weight is averaged.
const USUAL_BLOCK_COUNT: f32 = 8.0;
/// Factor by which a sender may exceed its usual weight before it counts as a cause of the overload.
const USUAL_TOLERANCE: f32 = 2.0;
/// The highest usage of an idle sender, with its new transaction.
const MAX_IDLE_USAGE: usize = 2;
/// Number of cells in which a sender can be stored. They fill a cache line.
const BUCKET_LENGTH: usize = 4;
/// The bounds of the number of cells, which is twice the chain's block limit. A cell has 16 bytes.
const MIN_CELL_COUNT: usize = 1 << 16;
const MAX_CELL_COUNT: usize = 1 << 20;
/// A cell has a tag and a step index in 32 bits. With 18 bits of tag, one sender in 65,000 shares another's cell.
const STEP_BIT_COUNT: u32 = 14;
const STEP_MASK: u32 = (1 << STEP_BIT_COUNT) - 1;
const USAGE_BIT_COUNT: u32 = 24;
const MAX_USAGE: u32 = (1 << USAGE_BIT_COUNT) - 1;

/// The two clocks by which a sender's figures decay. Both wrap around.
#[derive(Clone, Copy, Debug)]
struct Clocks {
    step_index: u32,
    /// Number of final blocks without an overload.
    usual_block_count: u16,
}

/// One sender's figures.
#[derive(Clone, Copy, Debug, Default)]
struct Sender {
    has_recent_use: bool,
    /// The usage from the transactions that this gateway has accepted.
    accepted_usage: u32,
    /// The usage from the transactions in final blocks, whichever gateway accepted them.
    final_usage: u32,
    usual_weight: f32,
}

fn decay_usage(mut usage: u32, step_count: u32) -> u32 {
    for _ in 0..step_count {
        if usage == 0 {
            break;
        }
        usage -= (usage / MEMORY_STEP_COUNT).max(1);
    }
    usage
}

fn add_weight(usage: u32, weight: usize) -> u32 {
    (usage as usize + weight).min(MAX_USAGE as usize) as u32
}

/// A [`Sender`] as of its last change. A reader that overlaps that change misjudges one transaction at worst.
#[derive(Default)]
struct Cell {
    /// The sender's tag, and [`Clocks::step_index`].
    key: AtomicU32,
    usual_weight_bits: AtomicU32,
    /// [`Clocks::usual_block_count`], the final usage and the accepted usage.
    usage_bits: AtomicU64,
}

impl Cell {
    fn has_tag(&self, tag: u32) -> bool {
        self.key.load(Relaxed) >> STEP_BIT_COUNT == tag
    }

    /// Returns the sender after its decay up to `clocks`.
    fn load_sender(&self, clocks: Clocks) -> Sender {
        let step_count = clocks.step_index.wrapping_sub(self.key.load(Relaxed)) & STEP_MASK;
        let bits = self.usage_bits.load(Relaxed);
        let block_count = clocks.usual_block_count.wrapping_sub((bits >> (2 * USAGE_BIT_COUNT)) as u16);
        // The bound keeps the result a normal number, with which arithmetic is fast.
        let usual_factor = (1.0 - 1.0 / USUAL_BLOCK_COUNT).powi(block_count.min(u8::MAX.into()).into());
        Sender {
            has_recent_use: step_count < IDLE_STEP_COUNT,
            accepted_usage: decay_usage(bits as u32 & MAX_USAGE, step_count),
            final_usage: decay_usage((bits >> USAGE_BIT_COUNT) as u32 & MAX_USAGE, step_count),
            usual_weight: f32::from_bits(self.usual_weight_bits.load(Relaxed)) * usual_factor,
        }
    }

    fn store_sender(&self, tag: u32, sender: Sender, clocks: Clocks) {
        let bits = u64::from(clocks.usual_block_count) << (2 * USAGE_BIT_COUNT)
            | u64::from(sender.final_usage) << USAGE_BIT_COUNT
            | u64::from(sender.accepted_usage);
        self.usage_bits.store(bits, Relaxed);
        self.usual_weight_bits.store(sender.usual_weight.to_bits(), Relaxed);
        self.key.store(tag << STEP_BIT_COUNT | clocks.step_index & STEP_MASK, Relaxed);
    }
}

#[derive(Default)]
#[repr(align(64))]
struct Bucket([Cell; BUCKET_LENGTH]);

pub(crate) struct UsageTable {
    /// Their number is a power of two.
    buckets: Box<[Bucket]>,
    /// It keeps senders from choosing addresses that evict each other.
    random_seed: u64,
    /// The usage that a sender may have for each unit of its usual weight.
    usage_per_usual_weight: f32,
    step_index: AtomicU32,
    usual_block_count: AtomicU16,
}

impl std::fmt::Debug for UsageTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("UsageTable").field("bucket_count", &self.buckets.len()).finish_non_exhaustive()
    }
}

impl UsageTable {
    /// Returns a table for a block of up to `block_limit` transactions every `slot_ms`, or a minimal one for a node that
    /// is no gateway.
    pub(crate) fn new(block_limit: Option<usize>, slot_ms: u64, random_seed: u64) -> Self {
        let to_cell_count = |limit: usize| (2 * limit).next_power_of_two().clamp(MIN_CELL_COUNT, MAX_CELL_COUNT);
        let bucket_count = block_limit.map_or(BUCKET_LENGTH, to_cell_count) / BUCKET_LENGTH;
        let remembered_block_count =
            (u64::from(MEMORY_STEP_COUNT) * DECAY_INTERVAL_US) as f32 / (1000 * slot_ms) as f32;
        Self {
            buckets: std::iter::repeat_with(Bucket::default).take(bucket_count).collect(),
            random_seed,
            usage_per_usual_weight: USUAL_TOLERANCE * remembered_block_count,
            step_index: AtomicU32::new(0),
            usual_block_count: AtomicU16::new(0),
        }
    }

    pub(crate) fn set_time(&self, now_us: u64) {
        self.step_index.store((now_us / DECAY_INTERVAL_US) as u32, Relaxed);
    }

    /// Must be called before the executions of each final block without an overload are recorded.
    pub(crate) fn start_usual_block(&self) {
        self.usual_block_count.fetch_add(1, Relaxed);
    }

    fn read_clocks(&self) -> Clocks {
        Clocks { step_index: self.step_index.load(Relaxed), usual_block_count: self.usual_block_count.load(Relaxed) }
    }

    /// Returns the bucket and the tag of `sender`.
    fn locate_sender(&self, sender: &Address) -> (&Bucket, u32) {
        // An address is a public key, whose bytes are uniform unless they are chosen. One keyed multiplication mixes them.
        let (words, _) = sender.0.as_chunks::<8>();
        let left = u64::from_le_bytes(words[0]) ^ self.random_seed;
        let right = u64::from_le_bytes(words[1]) ^ self.random_seed.rotate_left(32);
        let product = u128::from(left) * u128::from(right | 1);
        let hash = product as u64 ^ (product >> 64) as u64;
        (&self.buckets[hash as usize & (self.buckets.len() - 1)], (hash >> 32) as u32 >> STEP_BIT_COUNT)
    }

    /// Overlaps the cache misses of the look-ups of `senders`, which is possible only in a short loop.
    pub(crate) fn warm_senders(&self, senders: impl Iterator<Item = Address>) {
        let load_bucket = |sender| self.locate_sender(&sender).0.0[0].key.load(Relaxed);
        std::hint::black_box(senders.map(load_bucket).fold(0, u32::wrapping_add));
    }

    /// Returns the rank that a transaction of `address` with `weight` would have.
    pub(crate) fn find_rank(&self, address: &Address, weight: usize) -> Rank {
        let (Bucket(cells), tag) = self.locate_sender(address);
        let cell = cells.iter().find(|cell| cell.has_tag(tag));
        let sender = cell.map(|cell| cell.load_sender(self.read_clocks())).unwrap_or_default();
        // Final blocks repeat what this gateway has accepted, so the two are not added. They also report it seconds
        // later, when a sender of one transfer per second is already sending its next one.
        let usage = sender.accepted_usage.max(sender.final_usage.saturating_sub(1)) as usize + weight;
        if usage as f32 <= sender.usual_weight * self.usage_per_usual_weight {
            Rank::from_usual_usage(usage)
        } else if !sender.has_recent_use && usage <= MAX_IDLE_USAGE {
            Rank::IDLE
        } else {
            Rank::from_usage(usage)
        }
    }

    /// Records that this gateway has accepted a verified transaction of `address` with `weight`.
    pub(crate) fn record_acceptance(&self, address: &Address, weight: usize) {
        self.update_sender(address, |sender| sender.accepted_usage = add_weight(sender.accepted_usage, weight));
    }

    /// Records that a final block has executed a transaction of `address` with `weight`. `is_usual` is whether that block
    /// began with [`Self::start_usual_block`].
    pub(crate) fn record_execution(&self, address: &Address, weight: usize, is_usual: bool) {
        self.update_sender(address, |sender| {
            sender.final_usage = add_weight(sender.final_usage, weight);
            if is_usual {
                sender.usual_weight += weight as f32 / USUAL_BLOCK_COUNT;
            }
        });
    }

    fn update_sender(&self, address: &Address, update: impl FnOnce(&mut Sender)) {
        let (Bucket(cells), tag) = self.locate_sender(address);
        let clocks = self.read_clocks();
        let (cell, mut sender) = match cells.iter().find(|cell| cell.has_tag(tag)) {
            Some(cell) => (cell, cell.load_sender(clocks)),
            None => {
                let measure_size = |cell: &&Cell| {
                    let sender = cell.load_sender(clocks);
                    let usual_usage = (sender.usual_weight * self.usage_per_usual_weight) as u32;
                    (sender.accepted_usage.max(sender.final_usage).max(usual_usage), sender.has_recent_use)
                };
                (cells.iter().min_by_key(measure_size).expect("a bucket has cells"), Sender::default())
            }
        };
        update(&mut sender);
        cell.store_sender(tag, sender, clocks);
    }
}

#[cfg(test)]
mod tests {
    use tilbury_ledger::fixture::derive_keyless_address;

    use super::*;

    const SECOND_US: u64 = 1_000_000;

    fn create_table() -> UsageTable {
        UsageTable::new(Some(0), 750, 1)
    }

    #[test]
    fn sender_of_one_transfer_per_second_keeps_the_lowest_usage() {
        let table = create_table();
        let sender = derive_keyless_address(0);
        for second in 0..100 {
            table.set_time(second * SECOND_US);
            table.record_execution(&sender, 1, false);
            assert_eq!(table.find_rank(&sender, 1), Rank::from_usage(1), "second {second}");
            table.record_acceptance(&sender, 1);
        }
    }

    #[test]
    fn transactions_through_other_gateways_raise_the_rank_until_they_decay() {
        let table = create_table();
        let sender = derive_keyless_address(0);
        table.record_execution(&sender, 1000, false);
        let find_rank_at = |second: u64| {
            table.set_time(second * SECOND_US);
            table.find_rank(&sender, 1)
        };
        assert_eq!([0, 12, 75].map(find_rank_at), [Rank::from_usage(1024), Rank::from_usage(512), Rank::IDLE]);
    }

    #[test]
    fn sender_is_idle_only_without_a_recent_transaction_and_for_a_light_one() {
        let table = create_table();
        let sender = derive_keyless_address(0);
        assert_eq!([2, 3].map(|weight| table.find_rank(&sender, weight)), [Rank::IDLE, Rank::from_usage(3)]);
        table.record_acceptance(&sender, 1);
        let find_rank_at = |second: u64| {
            table.set_time(second * SECOND_US);
            table.find_rank(&sender, 1)
        };
        assert_eq!([2, 3].map(find_rank_at), [Rank::from_usage(1), Rank::IDLE]);
    }

    #[test]
    fn usual_rate_lasts_through_an_overload_and_covers_up_to_twice_as_much() {
        for (overload_weight, expected_rank) in
            [(1900, Rank::from_usual_usage(30_000)), (2100, Rank::from_usage(33_000))]
        {
            let table = create_table();
            let sender = derive_keyless_address(0);
            for block_index in 0..1000 {
                let is_usual = block_index < 50;
                table.set_time(block_index * DECAY_INTERVAL_US);
                if is_usual {
                    table.start_usual_block();
                }
                table.record_execution(&sender, if is_usual { 1000 } else { overload_weight }, is_usual);
            }
            assert_eq!(table.find_rank(&sender, 1), expected_rank);
        }
    }

    #[test]
    fn many_small_senders_neither_evict_a_large_one_nor_inherit_its_rank() {
        let table = create_table();
        let large_senders = Vec::from_iter((0..2000).map(derive_keyless_address));
        large_senders.iter().for_each(|sender| table.record_acceptance(sender, 100));
        let mut misjudged_count = 0;
        for sender in (2000..500_000).map(derive_keyless_address) {
            misjudged_count += usize::from(table.find_rank(&sender, 1) > Rank::from_usage(2));
            table.record_acceptance(&sender, 1);
        }
        assert!(large_senders.iter().all(|sender| table.find_rank(sender, 1) == Rank::from_usage(128)));
        assert!(misjudged_count <= 5, "{misjudged_count} of 498,000");
    }
}
