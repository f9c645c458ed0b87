//! How much of the chain's capacity each sender has used recently. It decides who waits and who is refused in an overload.
//!
//! A sender's *usage* is the weight of its recent transactions. Every 750 ms it falls by a sixteenth, and at least by 1. So
//! it stays near zero for a sender of one transfer per second, and is about 12 s of the rate of a large one.
//! Only verified transactions count, so nobody can raise another sender's usage.
//!
//! The table is a cache of fixed size that evicts the lowest usage. An evicted sender therefore seems smaller than it is,
//! and never larger. Only the replica's thread writes it, and any thread can read it.

use std::sync::atomic::{AtomicU64, Ordering};

use tilbury_types::Address;

/// Time between two steps of the decay. It is below a second, so that a sender of one transfer per second has a margin.
const DECAY_INTERVAL_US: u64 = 750_000;
/// Each step removes this fraction. A gateway sees the other gateways' transactions only once they are final, so a
/// sender that uses many gateways must be remembered for several times that delay.
const DECAY_DIVISOR: u16 = 16;
/// Number of cells in which a sender can be stored. They fill half of a cache line.
const BUCKET_LENGTH: usize = 4;
/// The bounds of the number of cells, which is twice the chain's block limit. A cell has 8 bytes.
const MIN_CELL_COUNT: usize = 1 << 16;
const MAX_CELL_COUNT: usize = 1 << 20;
/// A cell has a tag and a step index in 32 bits. With 18 bits of tag, one sender in 65,000 shares another's cell.
const STEP_BIT_COUNT: u32 = 14;
const STEP_MASK: u32 = (1 << STEP_BIT_COUNT) - 1;

/// Number of [`Rank`]s. The highest has a usage above 32,768.
pub(crate) const RANK_COUNT: usize = 17;

/// The binary logarithm of a sender's usage, rounded up. A lower rank is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank(pub(crate) usize);

impl Rank {
    pub(crate) const HIGHEST: Self = Self(RANK_COUNT - 1);

    pub(crate) const fn from_usage(usage: usize) -> Self {
        let logarithm = usage.next_power_of_two().ilog2() as usize;
        if logarithm < RANK_COUNT { Self(logarithm) } else { Self::HIGHEST }
    }
}

/// An amount for each [`Rank`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RankTotals(pub(crate) [usize; RANK_COUNT]);

impl RankTotals {
    pub(crate) fn add_totals(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, amount)| *total += amount);
    }

    pub(crate) fn subtract_totals(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, amount)| *total -= amount);
    }

    /// Returns the sum of `rank` and the lower ranks.
    pub(crate) fn sum_through(&self, rank: Rank) -> usize {
        self.0[..=rank.0].iter().sum()
    }

    /// Returns the number of ranks for which [`Self::sum_through`] is below `limit`.
    pub(crate) fn count_ranks_below(&self, limit: usize) -> usize {
        let mut sum = 0;
        let is_below_limit = |amount: &&usize| {
            sum += **amount;
            sum < limit
        };
        self.0.iter().take_while(is_below_limit).count()
    }
}

/// One sender's entry.
#[derive(Clone, Copy, Debug, Default)]
struct Cell {
    tag: u32,
    /// The usage from the transactions that this gateway has accepted.
    accepted_usage: u16,
    /// The usage from the transactions in final blocks, whichever gateway accepted them.
    final_usage: u16,
}

fn decay_usage(mut usage: u16, step_count: u32) -> u16 {
    for _ in 0..step_count {
        if usage == 0 {
            break;
        }
        usage -= (usage / DECAY_DIVISOR).max(1);
    }
    usage
}

fn add_weight(usage: u16, weight: usize) -> u16 {
    usage.saturating_add(u16::try_from(weight).unwrap_or(u16::MAX))
}

impl Cell {
    fn read_tag(bits: u64) -> u32 {
        bits as u32 >> STEP_BIT_COUNT
    }

    /// Decodes `bits`, and applies the decay up to `step_index`.
    fn decode_bits(bits: u64, step_index: u32) -> Self {
        let step_count = step_index.wrapping_sub(bits as u32) & STEP_MASK;
        Self {
            tag: Self::read_tag(bits),
            accepted_usage: decay_usage((bits >> 32) as u16, step_count),
            final_usage: decay_usage((bits >> 48) as u16, step_count),
        }
    }

    fn encode_bits(self, step_index: u32) -> u64 {
        let low_bits = self.tag << STEP_BIT_COUNT | step_index & STEP_MASK;
        u64::from(low_bits) | u64::from(self.accepted_usage) << 32 | u64::from(self.final_usage) << 48
    }

    /// Returns the rank of a further transaction with `weight`.
    fn compute_rank(self, weight: usize) -> Rank {
        // Final blocks repeat what this gateway has accepted, so the two are not added. They also report it seconds
        // later, when a sender of one transfer per second is already sending its next one.
        let usage = self.accepted_usage.max(self.final_usage.saturating_sub(1));
        Rank::from_usage(usize::from(usage) + weight)
    }
}

#[derive(Default)]
#[repr(align(32))]
struct Bucket([AtomicU64; BUCKET_LENGTH]);

pub(crate) struct UsageTable {
    /// Their number is a power of two.
    buckets: Box<[Bucket]>,
    /// It keeps senders from choosing addresses that evict each other.
    random_seed: u64,
    step_index: AtomicU64,
}

impl std::fmt::Debug for UsageTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("UsageTable").field("bucket_count", &self.buckets.len()).finish_non_exhaustive()
    }
}

impl UsageTable {
    /// Returns a table for blocks of up to `block_limit` transactions, or a minimal one for a node that is no gateway.
    pub(crate) fn new(block_limit: Option<usize>, random_seed: u64) -> Self {
        let to_cell_count = |limit: usize| (2 * limit).next_power_of_two().clamp(MIN_CELL_COUNT, MAX_CELL_COUNT);
        let bucket_count = block_limit.map_or(BUCKET_LENGTH, to_cell_count) / BUCKET_LENGTH;
        let buckets = std::iter::repeat_with(Bucket::default).take(bucket_count).collect();
        Self { buckets, random_seed, step_index: AtomicU64::new(0) }
    }

    pub(crate) fn set_time(&self, now_us: u64) {
        self.step_index.store(now_us / DECAY_INTERVAL_US, Ordering::Relaxed);
    }

    fn get_step_index(&self) -> u32 {
        self.step_index.load(Ordering::Relaxed) as u32
    }

    /// Returns the bucket and the tag of `sender`.
    fn locate_sender(&self, sender: &Address) -> (&Bucket, u32) {
        // An address is a public key, whose bytes are uniform unless they are chosen. One keyed multiplication mixes them.
        let (words, _) = sender.0.as_chunks::<8>();
        let left = u64::from_le_bytes(words[0]) ^ self.random_seed;
        let right = u64::from_le_bytes(words[1]) ^ self.random_seed.rotate_left(32);
        let product = u128::from(left) * u128::from(right | 1);
        let hash = product as u64 ^ (product >> 64) as u64;
        (&self.buckets[hash as usize & (self.buckets.len() - 1)], Cell::read_tag(hash >> 32))
    }

    /// Overlaps the cache misses of the look-ups of `senders`, which is possible only in a short loop.
    pub(crate) fn warm_senders(&self, senders: impl Iterator<Item = Address>) {
        let load_bucket = |sender| self.locate_sender(&sender).0.0[0].load(Ordering::Relaxed);
        std::hint::black_box(senders.map(load_bucket).fold(0, u64::wrapping_add));
    }

    /// Returns the rank that a transaction of `sender` with `weight` would have.
    pub(crate) fn find_rank(&self, sender: &Address, weight: usize) -> Rank {
        let (bucket, tag) = self.locate_sender(sender);
        let bits = bucket.0.iter().map(|it| it.load(Ordering::Relaxed)).find(|bits| Cell::read_tag(*bits) == tag);
        bits.map(|bits| Cell::decode_bits(bits, self.get_step_index())).unwrap_or_default().compute_rank(weight)
    }

    /// Records that this gateway has accepted a verified transaction of `sender` with `weight`.
    pub(crate) fn record_acceptance(&self, sender: &Address, weight: usize) {
        self.update_cell(sender, |cell| cell.accepted_usage = add_weight(cell.accepted_usage, weight));
    }

    /// Records that a final block has executed a transaction of `sender` with `weight`.
    pub(crate) fn record_execution(&self, sender: &Address, weight: usize) {
        self.update_cell(sender, |cell| cell.final_usage = add_weight(cell.final_usage, weight));
    }

    fn update_cell(&self, sender: &Address, update: impl FnOnce(&mut Cell)) {
        let (Bucket(slots), tag) = self.locate_sender(sender);
        let step_index = self.get_step_index();
        let load_cell = |slot: &AtomicU64| Cell::decode_bits(slot.load(Ordering::Relaxed), step_index);
        let (slot, mut cell) = match slots.iter().find(|slot| Cell::read_tag(slot.load(Ordering::Relaxed)) == tag) {
            Some(slot) => (slot, load_cell(slot)),
            None => {
                let get_usage = |cell: Cell| cell.accepted_usage.max(cell.final_usage);
                let evicted = slots.iter().min_by_key(|slot| get_usage(load_cell(slot)));
                (evicted.expect("a bucket has cells"), Cell { tag, ..Cell::default() })
            }
        };
        update(&mut cell);
        slot.store(cell.encode_bits(step_index), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tilbury_ledger::fixture::derive_keyless_address;

    use super::*;

    const SECOND_US: u64 = 1_000_000;

    #[test]
    fn sender_of_one_transfer_per_second_keeps_the_lowest_rank() {
        let table = UsageTable::new(Some(0), 1);
        let sender = derive_keyless_address(0);
        for second in 0..100 {
            table.set_time(second * SECOND_US);
            table.record_execution(&sender, 1);
            assert_eq!(table.find_rank(&sender, 1), Rank(0), "second {second}");
            table.record_acceptance(&sender, 1);
        }
    }

    #[test]
    fn transactions_through_other_gateways_raise_the_rank_until_they_decay() {
        let table = UsageTable::new(Some(0), 1);
        let sender = derive_keyless_address(0);
        table.record_execution(&sender, 1000);
        let find_rank_at = |second: u64| {
            table.set_time(second * SECOND_US);
            table.find_rank(&sender, 1).0
        };
        assert_eq!([0, 12, 75].map(find_rank_at), [10, 9, 0]);
    }

    #[test]
    fn many_small_senders_neither_evict_a_large_one_nor_inherit_its_rank() {
        let table = UsageTable::new(Some(0), 1);
        let large_senders = Vec::from_iter((0..2000).map(derive_keyless_address));
        large_senders.iter().for_each(|sender| table.record_acceptance(sender, 100));
        let mut misjudged_count = 0;
        for sender in (2000..500_000).map(derive_keyless_address) {
            misjudged_count += usize::from(table.find_rank(&sender, 1) > Rank(1));
            table.record_acceptance(&sender, 1);
        }
        assert!(large_senders.iter().all(|sender| table.find_rank(sender, 1) == Rank(7)));
        assert!(misjudged_count <= 5, "{misjudged_count} of 498,000");
    }
}
