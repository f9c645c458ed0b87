//! Chooses between the blocks and the offered snapshots, by their price in time.
//!
//! A snapshot that most seats offer has an honest holder, and hedged requests find it. So such a snapshot precedes all others.

use std::collections::BTreeMap;

use tilbury_types::{BlockId, Height, NetworkKey};

use super::catalogs::{Catalogs, Offer};
use super::session::Session;

/// Time that a snapshot of any size takes: its round trips, and the replacement of the ledger and the block log.
pub(super) const SNAPSHOT_OVERHEAD_US: u64 = 2_000_000;
/// Time of one block before any is measured: its execution at 3,000 transfers per second.
pub(super) const DEFAULT_BLOCK_US: u64 = 8000;
/// Rate at which a node verifies and loads a snapshot, and also executes blocks, if its link is no limit.
pub(super) const MAX_BYTES_PER_SECOND: u64 = 125_000_000;
/// Number of blocks that a node executes in vain rather than skip one whose receipts it would retain.
const SKIPPED_BLOCK_COST: u64 = 4;
/// Number of further blocks that a node skips for a newer snapshot. Peers prune the oldest one and its blocks next.
const PRUNING_MARGIN: u64 = 8;

/// One way to catch up.
#[derive(Debug)]
pub(super) enum Plan {
    /// `first_holder` has sent the first range.
    Blocks { first_holder: NetworkKey },
    /// A snapshot with its offers, those of seats first, and then the blocks above it.
    Snapshot(Price, Vec<Offer>),
}

/// Who offers a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Support {
    NoSeat,
    SomeSeats,
    MostSeats,
}

/// What decides between snapshots.
#[derive(Clone, Copy, Debug)]
pub(super) struct Price {
    pub(super) block: BlockId,
    pub(super) size: u64,
    pub(super) support: Support,
    /// Whether the store holds some of its chunks.
    is_resumed: bool,
    /// Number of blocks in the replay window that it skips.
    pub(super) skipped_count: u64,
    /// The time of its download.
    pub(super) transfer_us: i128,
    /// The excess over the cost of executing every block. It is negative for a snapshot that pays off.
    pub(super) cost_us: i128,
}

/// Returns the best plan that the `catalogs` of the peers other than `excluded_peers` support. A block costs `block_us`. If
/// `are_blocks_stalled`, scarce blocks are the last resort.
pub(super) fn find_best_plan(
    session: &Session,
    catalogs: &Catalogs,
    excluded_peers: &[NetworkKey],
    block_us: u64,
    are_blocks_stalled: bool,
) -> Option<Plan> {
    let (allowed_heights, ranking) = (session.get_snapshot_heights(), &session.requests.ranking);
    let mut snapshots = BTreeMap::<BlockId, Vec<&Offer>>::new();
    for offer in catalogs.iterate_offers(session).filter(|offer| !excluded_peers.contains(&offer.peer)) {
        if allowed_heights.contains(&offer.block.height) && !session.abandoned_snapshots.contains(&offer.block) {
            snapshots.entry(offer.block).or_default().push(offer);
        }
    }
    snapshots.values_mut().for_each(|offers| offers.sort_by_key(|offer| !ranking.is_seated(&offer.peer)));
    let avoids_blocks = are_blocks_stalled && !snapshots.is_empty() && catalogs.are_blocks_scarce(session);
    let block_holders =
        catalogs.iterate_block_holders(session).filter(|peer| !avoids_blocks && !excluded_peers.contains(peer));
    let first_holder = block_holders.min_by_key(|peer| !ranking.is_seated(peer));
    let prices = snapshots.values().map(|offers| price_snapshot(session, offers, block_us)).collect();
    match (select_snapshot(prices, first_holder.is_some(), !session.has_tried_scarce_snapshot), first_holder) {
        (Some(price), _) => Some(Plan::Snapshot(price, snapshots[&price.block].iter().copied().cloned().collect())),
        (None, first_holder) => first_holder.map(|first_holder| Plan::Blocks { first_holder }),
    }
}

/// Prices the snapshot of `offers` by the median claims of its seated holders, or else of all.
fn price_snapshot(session: &Session, offers: &[&Offer], block_us: u64) -> Price {
    let seat_count = offers.iter().filter(|offer| session.requests.ranking.is_seated(&offer.peer)).count();
    let support = match seat_count {
        0 => Support::NoSeat,
        _ if session.requests.are_most_seats(offers.iter().map(|offer| offer.peer)) => Support::MostSeats,
        _ => Support::SomeSeats,
    };
    let find_median = |get_claim: fn(&&Offer) -> u64| {
        let mut claims =
            Vec::from_iter(offers.iter().take(if seat_count > 0 { seat_count } else { usize::MAX }).map(get_claim));
        claims.sort_unstable();
        claims[claims.len() / 2]
    };
    let (block, size, config) = (offers[0].block, find_median(|offer| offer.size), &session.config);
    // The clock bounds the numbers of blocks below and above the snapshot.
    let current_slot = config.parameters.get_slot(session.time.slot_clock_ms);
    let later_slot_count = current_slot.0.saturating_sub(offers[0].proof.get_proven_header().slot.0);
    let later_count = later_slot_count.min(find_median(|offer| offer.claimed_height.0).saturating_sub(block.height.0));
    let max_chain_height = session.finalized.height.0 + session.count_elapsed_slots().max(1);
    let ledger_height = if session.min_snapshot_height.is_some() { 0 } else { session.finalized.height.0 };
    let passed_count = block.height.0.min(max_chain_height).saturating_sub(ledger_height);

    let replay_window_ms = if config.is_archive { u64::MAX } else { config.replay_window_ms };
    let skipped_count =
        passed_count.min((replay_window_ms / config.parameters.slot_duration_ms).saturating_sub(later_count));
    let block_count = i128::from(skipped_count * SKIPPED_BLOCK_COST) - i128::from(passed_count - skipped_count);
    let transfer_us = i128::from(size) * 1_000_000 / i128::from(session.bytes_per_second);
    let cost_us = i128::from(SNAPSHOT_OVERHEAD_US) + transfer_us + block_count * i128::from(block_us);
    let is_resumed = session.download_heights.contains(&block.height);
    Price { block, size, support, is_resumed, skipped_count, transfer_us, cost_us }
}

/// Returns the best of `prices`, unless the node `has_blocks` and those are cheaper. A snapshot with less support than another
/// counts only if `allows_less_support`, and if it saves receipts or a part of it is stored.
fn select_snapshot(mut prices: Vec<Price>, has_blocks: bool, allows_less_support: bool) -> Option<Price> {
    let max_support = prices.iter().map(|price| price.support).max()?;
    let min_skipped_count = prices.iter().filter(|it| it.support == max_support).map(|it| it.skipped_count).min()?;
    let is_worth_attempt = |it: &Price| allows_less_support && (it.is_resumed || it.skipped_count < min_skipped_count);
    prices.retain(|price| price.support == max_support || is_worth_attempt(price));
    prices.retain(|price| !has_blocks || price.cost_us < if price.is_resumed { price.transfer_us } else { 0 });
    let best = *prices.iter().min_by_key(|price| (!price.is_resumed, price.cost_us))?;
    if best.skipped_count == 0 || best.is_resumed {
        return Some(best);
    }
    let max_height = Height(best.block.height.0.saturating_add(PRUNING_MARGIN));
    let similar_prices =
        prices.into_iter().filter(|price| (best.block.height..=max_height).contains(&price.block.height));
    similar_prices.max_by_key(|price| (price.support, price.block.height))
}

#[cfg(test)]
mod tests {
    use tilbury_types::Hash;

    use super::Support::{MostSeats, NoSeat, SomeSeats};
    use super::*;

    /// Returns the price of a snapshot for a node at height 0 that executes the blocks from `first_replayed_height` on.
    fn build_price(height: u64, support: Support, first_replayed_height: u64) -> Price {
        let (block, skipped_count) =
            (BlockId { height: Height(height), hash: Hash::ZERO }, height.saturating_sub(first_replayed_height));
        let block_count = i128::from(skipped_count * (SKIPPED_BLOCK_COST + 1)) - i128::from(height);
        let cost_us = i128::from(SNAPSHOT_OVERHEAD_US) + block_count * i128::from(DEFAULT_BLOCK_US);
        Price { block, size: 0, support, is_resumed: false, skipped_count, transfer_us: 0, cost_us }
    }

    fn select_height(snapshots: &[(u64, Support)], first_replayed_height: u64, has_blocks: bool) -> Option<u64> {
        let prices = snapshots.iter().map(|(height, support)| build_price(*height, *support, first_replayed_height));
        select_snapshot(prices.collect(), has_blocks, true).map(|price| price.block.height.0)
    }

    #[test]
    fn validator_takes_a_snapshot_only_if_it_saves_time() {
        assert_eq!(select_height(&[(200, MostSeats)], u64::MAX, true), None);
        assert_eq!(select_height(&[(200, MostSeats)], u64::MAX, false), Some(200));
        assert_eq!(select_height(&[(200, MostSeats), (300, MostSeats)], u64::MAX, true), Some(300));
    }

    #[test]
    fn validator_takes_the_newest_snapshot_with_the_most_support() {
        let snapshots = [(1000, MostSeats), (2000, MostSeats), (3000, SomeSeats), (4000, NoSeat)];
        assert_eq!(select_height(&snapshots, u64::MAX, false), Some(2000));
        assert_eq!(select_height(&snapshots[2..], u64::MAX, false), Some(3000));
    }

    #[test]
    fn new_gateway_replays_its_window_and_not_the_whole_archive() {
        let snapshots = [(999_900, MostSeats), (500_000, NoSeat), (970_000, NoSeat), (992_000, NoSeat)];
        assert_eq!(select_height(&snapshots, 980_000, true), Some(970_000));
        assert_eq!(select_height(&[(998_500, NoSeat), (999_500, NoSeat)], 980_000, true), Some(998_500));
    }

    #[test]
    fn gateway_takes_blocks_inside_its_window_from_any_peer() {
        assert_eq!([true, false].map(|has_blocks| select_height(&[(90, MostSeats)], 0, has_blocks)), [None, Some(90)]);
    }

    #[test]
    fn gateway_skips_a_few_more_blocks_to_avoid_the_snapshot_that_is_pruned_next() {
        assert_eq!(select_height(&[80, 88, 89].map(|height| (height, MostSeats)), 0, false), Some(88));
    }

    #[test]
    fn stored_part_of_a_snapshot_precedes_a_newer_snapshot() {
        let [older, newer] = [1000, 2000].map(|height| build_price(height, MostSeats, u64::MAX));
        let selected = select_snapshot(vec![Price { is_resumed: true, ..older }, newer], true, true);
        assert_eq!(selected.map(|price| price.block), Some(older.block));
    }
}
