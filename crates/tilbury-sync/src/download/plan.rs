//! Prices the blocks and the snapshots of peers in time, and ranks these plans. A peer's claims affect only its own plan.

use std::cmp::Reverse;

use tilbury_types::{Height, NetworkKey, Slot};

use super::session::Session;
use super::transfer::Source;
use crate::protocol::{Inventory, SnapshotOffer};

/// Time that a snapshot of any size takes: its round trips, and the replacement of the ledger and the block log.
pub(super) const SNAPSHOT_OVERHEAD_US: u64 = 2_000_000;
/// Time of one block before any is measured: its execution at 3,000 transfers per second.
pub(super) const DEFAULT_BLOCK_US: u64 = 8000;
/// Rate at which a node verifies and loads a snapshot, and also executes blocks, if its link is no limit.
pub(super) const MAX_BYTES_PER_SECOND: u64 = 60_000_000;
/// Number of blocks that a node executes in vain rather than skip one whose receipts it would retain.
const SKIPPED_BLOCK_COST: u64 = 4;
/// Excess over the cheapest plan, in blocks, up to which the order of the peers decides. It covers the snapshot interval.
const COST_TOLERANCE: u64 = 2000;
/// Number of further blocks that a node skips for a newer snapshot. Peers prune the oldest one and its blocks next.
const PRUNING_MARGIN: u64 = 8;
/// Number of blocks by which a snapshot must lead. Consensus obtains nearer blocks itself, and loses no receipt.
const MIN_SNAPSHOT_LEAD: u64 = 4;

/// Returns the lowest height of a snapshot that would help the node.
pub(super) fn get_min_snapshot_height(session: &Session) -> Height {
    session.min_snapshot_height.unwrap_or(Height(session.finalized.height.0 + MIN_SNAPSHOT_LEAD))
}

/// One way to catch up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Plan {
    pub(super) peer: NetworkKey,
    /// The snapshot to load before the blocks.
    pub(super) snapshot_height: Option<Height>,
    /// Number of blocks in the replay window that the snapshot skips.
    pub(super) skipped_count: u64,
    /// The excess over the cost of executing every block. It is negative for a snapshot that pays off.
    pub(super) cost_us: i128,
}

/// The state and the needs of the node that plans, and its prices.
#[derive(Clone, Copy, Debug)]
pub(super) struct Planner {
    /// The height that the node's ledger has, if it has one.
    pub(super) ledger_height: Option<Height>,
    /// The heights of the snapshots that the node may load.
    pub(super) min_snapshot_height: Height,
    pub(super) max_snapshot_height: Height,
    /// The height that the chain would have if it had filled every slot since the finalized block.
    max_chain_height: Height,
    current_slot: Slot,
    /// Number of recent blocks that the node wants to execute.
    replay_block_count: u64,
    /// The snapshot of which the node holds a part.
    pub(super) partial_source: Option<Source>,
    /// Time to download and execute one block.
    pub(super) block_us: u64,
    /// Rate of a snapshot's download.
    bytes_per_second: u64,
}

impl Planner {
    pub(super) fn new(session: &Session) -> Self {
        let config = &session.config;
        let keeps_blocks = config.is_archive && session.finalized.height > Height(0);
        let replay_window_ms = if config.is_archive { u64::MAX } else { config.replay_window_ms };
        Self {
            ledger_height: session.min_snapshot_height.is_none().then_some(session.finalized.height),
            min_snapshot_height: get_min_snapshot_height(session),
            max_snapshot_height: if keeps_blocks { session.finalized.height } else { session.get_height_limit() },
            max_chain_height: Height(session.finalized.height.0 + session.count_elapsed_slots().max(1)),
            current_slot: config.parameters.get_slot(session.time.slot_clock_ms),
            replay_block_count: replay_window_ms / config.parameters.slot_duration_ms,
            partial_source: session.partial_snapshot.map(|partial| (partial.peer, partial.block.height)),
            block_us: DEFAULT_BLOCK_US,
            bytes_per_second: session.bytes_per_second,
        }
    }

    /// Returns whether `inventory` claims the block that the node's ledger must execute next.
    pub(super) fn claims_next_block(&self, inventory: &Inventory) -> bool {
        self.ledger_height.is_some_and(|it| (inventory.first_height..=inventory.finalized_height).contains(&it.next()))
    }

    pub(super) fn is_resumed_by(&self, plan: &Plan) -> bool {
        self.partial_source.is_some_and(|(peer, height)| (peer, Some(height)) == (plan.peer, plan.snapshot_height))
    }

    /// Prices the snapshot at `height` with `size` bytes, after which the chain has at least `later_count` blocks or slots.
    fn price_snapshot(&self, peer: NetworkKey, height: Height, size: u64, later_count: u64) -> Plan {
        let passed_count = height.min(self.max_chain_height).0.saturating_sub(self.ledger_height.unwrap_or_default().0);
        let skipped_count = passed_count.min(self.replay_block_count.saturating_sub(later_count));
        let block_count = i128::from(skipped_count * SKIPPED_BLOCK_COST) - i128::from(passed_count - skipped_count);
        let transfer_us = i128::from(size) * 1_000_000 / i128::from(self.bytes_per_second);
        let cost_us = i128::from(SNAPSHOT_OVERHEAD_US) + transfer_us + block_count * i128::from(self.block_us);
        Plan { peer, snapshot_height: Some(height), skipped_count, cost_us }
    }

    /// Returns the best plan that the `inventory` of `peer` claims, as if snapshots had no size.
    pub(super) fn find_claimed_plan(&self, peer: NetworkKey, inventory: &Inventory) -> Option<Plan> {
        let Inventory { first_height, finalized_height, snapshot_heights } = inventory;
        let allowed_heights =
            self.min_snapshot_height.max(*first_height)..=self.max_snapshot_height.min(*finalized_height);
        let heights = snapshot_heights.iter().filter(|height| allowed_heights.contains(height));
        let plans = heights.map(|height| self.price_snapshot(peer, *height, 0, finalized_height.0 - height.0));
        self.choose_plan(peer, self.claims_next_block(inventory), plans.collect())
    }

    /// Returns the better of the blocks of `peer`, if it `has_blocks`, and its `offer`. The offer's slot and the clock
    /// show which blocks it skips, and a false `claimed_height` can only add to them.
    pub(super) fn find_offered_plan(
        &self,
        peer: NetworkKey,
        claimed_height: Height,
        has_blocks: bool,
        offer: Option<&SnapshotOffer>,
    ) -> Option<Plan> {
        let price_offer = |offer: &SnapshotOffer| {
            let header = offer.proof.get_proven_header();
            let later_slot_count = self.current_slot.0.saturating_sub(header.slot.0);
            let later_count = later_slot_count.min(claimed_height.0.saturating_sub(header.height.0));
            self.price_snapshot(peer, header.height, offer.size, later_count)
        };
        self.choose_plan(peer, has_blocks, Vec::from_iter(offer.map(price_offer)))
    }

    fn choose_plan(&self, peer: NetworkKey, has_blocks: bool, snapshot_plans: Vec<Plan>) -> Option<Plan> {
        let block_plan = has_blocks.then_some(Plan { peer, snapshot_height: None, skipped_count: 0, cost_us: 0 });
        let plans = block_plan.iter().chain(&snapshot_plans).copied();
        let best = plans.clone().min_by_key(|plan| (!self.is_resumed_by(plan), plan.cost_us))?;
        if best.skipped_count == 0 || self.is_resumed_by(&best) {
            return Some(best);
        }
        let max_height = best.snapshot_height.map(|height| Height(height.0.saturating_add(PRUNING_MARGIN)));
        plans.filter(|plan| plan.snapshot_height <= max_height).max_by_key(|plan| plan.snapshot_height)
    }

    /// Returns the best of `plans`, whose peers are in order of preference.
    pub(super) fn select_best_plan(&self, plans: &[Plan]) -> Option<Plan> {
        let max_cost_us = plans.iter().map(|plan| plan.cost_us).min()? + i128::from(COST_TOLERANCE * self.block_us);
        let has_block_plan = plans.iter().any(|plan| plan.snapshot_height.is_none());
        let max_cost_us = if has_block_plan { max_cost_us.min(0) } else { max_cost_us };
        let cheap_plans = plans.iter().copied().filter(|plan| plan.cost_us <= max_cost_us);
        let min_count = cheap_plans.clone().map(|plan| plan.skipped_count).min()?;
        let max_count = if min_count == 0 { 0 } else { min_count + PRUNING_MARGIN };
        let similar_plans = cheap_plans.filter(|plan| plan.skipped_count <= max_count);
        similar_plans.min_by_key(|plan| (!self.is_resumed_by(plan), Reverse(plan.skipped_count)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHAIN_HEIGHT: u64 = 1_000_000;

    /// Returns the peer index and the snapshot of the best plan. Each of `peers` has a first block and snapshots.
    fn select_peer(ledger_height: u64, replay_block_count: u64, peers: &[(u64, &[u64])]) -> (u8, Option<u64>) {
        let planner = Planner {
            ledger_height: Some(Height(ledger_height)),
            min_snapshot_height: Height(ledger_height + 1),
            max_snapshot_height: Height(u64::MAX),
            max_chain_height: Height(CHAIN_HEIGHT),
            current_slot: Slot(CHAIN_HEIGHT),
            replay_block_count,
            partial_source: None,
            block_us: DEFAULT_BLOCK_US,
            bytes_per_second: MAX_BYTES_PER_SECOND,
        };
        let find_plan = |(index, (first_height, snapshots)): (u8, &(u64, &[u64]))| {
            let snapshot_heights = snapshots.iter().copied().map(Height).collect();
            let (first_height, finalized_height) = (Height(*first_height), Height(CHAIN_HEIGHT));
            let inventory = Inventory { first_height, finalized_height, snapshot_heights };
            planner.find_claimed_plan(NetworkKey([index; 32]), &inventory)
        };
        let plan = planner.select_best_plan(&Vec::from_iter((0..).zip(peers).filter_map(find_plan))).unwrap();
        (plan.peer.0[0], plan.snapshot_height.map(|height| height.0))
    }

    #[test]
    fn validator_takes_a_snapshot_only_if_it_saves_time() {
        let peers: [(u64, &[u64]); 1] = [(1, &[998_900, 999_900])];
        assert_eq!(select_peer(999_700, 0, &peers), (0, None));
        assert_eq!(select_peer(999_600, 0, &peers), (0, Some(999_900)));
        assert_eq!(select_peer(999_700, 0, &[(999_900, &[999_900]), peers[0]]), (1, None));
    }

    #[test]
    fn order_of_peers_decides_between_similar_plans() {
        let peers: [(u64, &[u64]); 3] = [(1, &[]), (900_000, &[999_001]), (900_000, &[999_999])];
        assert_eq!(select_peer(0, 0, &peers), (1, Some(999_001)));
        assert_eq!(select_peer(0, 0, &[peers[0], peers[2]]), (1, Some(999_999)));
    }

    #[test]
    fn new_gateway_replays_its_window_and_not_the_whole_archive() {
        let peers: [(u64, &[u64]); 2] = [(990_000, &[999_900]), (1, &[500_000, 970_000, 992_000, 999_500])];
        assert_eq!(select_peer(0, 20_000, &peers), (1, Some(970_000)));
        assert_eq!(select_peer(0, 20_000, &[(1, &[998_500, 999_500])]), (0, Some(998_500)));
    }

    #[test]
    fn gateway_takes_blocks_inside_its_window_from_any_peer() {
        let peers: [(u64, &[u64]); 2] = [(999_990, &[999_990]), (1, &[999_995])];
        assert_eq!(select_peer(999_900, 20_000, &peers), (1, None));
        assert_eq!(select_peer(999_900, 20_000, &peers[..1]), (0, Some(999_990)));
    }

    #[test]
    fn gateway_skips_a_few_more_blocks_to_avoid_the_snapshot_that_is_pruned_next() {
        assert_eq!(select_peer(999_900, 20_000, &[(999_980, &[999_980, 999_988, 999_989])]), (0, Some(999_988)));
    }
}
