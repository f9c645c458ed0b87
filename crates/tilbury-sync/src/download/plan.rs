//! Chooses between a peer's blocks and its snapshots, and between peers.

use tilbury_types::{Height, NetworkKey};

use super::transfer::Source;
use crate::protocol::Inventory;

/// Number of blocks whose execution takes as long as loading a snapshot.
pub(super) const SNAPSHOT_COST: u64 = 250;
/// Number of blocks that a node executes in vain rather than skip one whose receipts it would retain.
const SKIPPED_BLOCK_COST: u64 = 4;
/// Excess over the cheapest plan up to which the order of the peers decides. It covers the snapshot interval.
const COST_TOLERANCE: u64 = 2000;

/// The state and the needs of the node that plans.
#[derive(Clone, Copy, Debug)]
pub(super) struct Needs {
    /// The height that the node's ledger has, if it has one.
    pub(super) ledger_height: Option<Height>,
    /// The heights of the snapshots that the node may load.
    pub(super) min_snapshot_height: Height,
    pub(super) max_snapshot_height: Height,
    /// The height that the chain would have if it had filled every slot since the finalized block.
    pub(super) max_chain_height: Height,
    /// Number of recent blocks that the node wants to execute.
    pub(super) replay_block_count: u64,
    /// The snapshot of which the node holds a part.
    pub(super) partial_source: Option<Source>,
}

impl Needs {
    fn is_resumed_by(&self, plan: &Plan) -> bool {
        self.partial_source.is_some_and(|(peer, height)| (peer, Some(height)) == (plan.peer, plan.snapshot_height))
    }
}

/// One way to catch up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Plan {
    pub(super) peer: NetworkKey,
    /// The snapshot to load before the blocks.
    pub(super) snapshot_height: Option<Height>,
    /// Number of blocks in the replay window that the snapshot skips.
    pub(super) skipped_count: u64,
    /// In executed blocks, without those that every plan executes.
    cost: u64,
}

/// Returns the best plan of each peer, the best first. `inventories` are in order of preference.
pub(super) fn rank_plans(needs: &Needs, inventories: &[(NetworkKey, Inventory)]) -> Vec<Plan> {
    let ledger_height = needs.ledger_height.unwrap_or_default();
    let useful = || inventories.iter().filter(|(_, inventory)| inventory.finalized_height > ledger_height);
    // The median keeps one false claim from distorting every cost, and the clock limits what many can do.
    let mut claims: Vec<u64> = useful().map(|(_, inventory)| inventory.finalized_height.0).collect();
    claims.sort_unstable();
    let Some(&chain_height) = claims.get(claims.len().saturating_sub(1) / 2) else { return Vec::new() };
    let chain_height = chain_height.min(needs.max_chain_height.0);
    let replay_height = chain_height.saturating_sub(needs.replay_block_count).max(ledger_height.0);

    let build_plan = |peer, snapshot_height: Option<Height>| {
        let start_height = snapshot_height.unwrap_or(ledger_height).0.min(chain_height);
        let skipped_count = start_height.saturating_sub(replay_height);
        let cost = (skipped_count.saturating_mul(SKIPPED_BLOCK_COST))
            .saturating_add(replay_height.saturating_sub(start_height))
            .saturating_add(snapshot_height.map_or(0, |_| SNAPSHOT_COST));
        Plan { peer, snapshot_height, skipped_count, cost }
    };
    let choose_plan = |(peer, inventory): &(NetworkKey, Inventory)| {
        let has_blocks = needs.ledger_height.is_some_and(|height| inventory.first_height <= height.next());
        let allowed_heights = needs.min_snapshot_height.max(inventory.first_height)..=needs.max_snapshot_height;
        let snapshots = inventory.snapshot_heights.iter().filter(|height| allowed_heights.contains(height));
        let options = has_blocks.then_some(None).into_iter().chain(snapshots.copied().map(Some));
        options
            .map(|snapshot_height| build_plan(*peer, snapshot_height))
            .min_by_key(|plan| (!needs.is_resumed_by(plan), plan.cost))
    };
    let mut plans: Vec<Plan> = useful().filter_map(choose_plan).collect();
    let max_cost = plans.iter().map(|plan| plan.cost).min().unwrap_or_default().saturating_add(COST_TOLERANCE);
    plans.sort_by_key(|plan| (plan.cost.max(max_cost), plan.skipped_count, !needs.is_resumed_by(plan)));
    plans
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHAIN_HEIGHT: u64 = 1_000_000;

    /// Ranks peers with the given first block and snapshots, and returns each plan's peer index and snapshot.
    fn rank_peers(ledger_height: u64, replay_block_count: u64, peers: &[(u64, &[u64])]) -> Vec<(u8, Option<u64>)> {
        let needs = Needs {
            ledger_height: Some(Height(ledger_height)),
            min_snapshot_height: Height(ledger_height + 1),
            max_snapshot_height: Height(u64::MAX),
            max_chain_height: Height(CHAIN_HEIGHT),
            replay_block_count,
            partial_source: None,
        };
        let build_inventory = |(index, (first_height, snapshots)): (u8, &(u64, &[u64]))| {
            let snapshot_heights = snapshots.iter().copied().map(Height).collect();
            let (first_height, finalized_height) = (Height(*first_height), Height(CHAIN_HEIGHT));
            (NetworkKey([index; 32]), Inventory { first_height, finalized_height, snapshot_heights })
        };
        let plans = rank_plans(&needs, &(0..).zip(peers).map(build_inventory).collect::<Vec<_>>());
        plans.iter().map(|plan| (plan.peer.0[0], plan.snapshot_height.map(|height| height.0))).collect()
    }

    #[test]
    fn validator_takes_a_snapshot_only_if_it_saves_time() {
        let peers: [(u64, &[u64]); 1] = [(1, &[998_900, 999_900])];
        assert_eq!(rank_peers(999_700, 0, &peers), [(0, None)]);
        assert_eq!(rank_peers(999_600, 0, &peers), [(0, Some(999_900))]);
    }

    #[test]
    fn order_of_peers_decides_between_similar_plans() {
        let peers: [(u64, &[u64]); 3] = [(1, &[]), (900_000, &[999_001]), (900_000, &[999_999])];
        assert_eq!(rank_peers(0, 0, &peers), [(1, Some(999_001)), (2, Some(999_999)), (0, None)]);
    }

    #[test]
    fn new_gateway_replays_its_window_and_not_the_whole_archive() {
        let peers: [(u64, &[u64]); 2] = [(990_000, &[999_900]), (1, &[500_000, 970_000, 992_000, 999_500])];
        assert_eq!(rank_peers(0, 20_000, &peers)[0], (1, Some(970_000)));
        assert_eq!(rank_peers(0, 20_000, &[(1, &[998_500, 999_500])]), [(0, Some(998_500))]);
    }

    #[test]
    fn gateway_takes_blocks_inside_its_window_from_any_peer() {
        let peers: [(u64, &[u64]); 2] = [(999_990, &[999_990]), (1, &[999_995])];
        assert_eq!(rank_peers(999_900, 20_000, &peers), [(1, None), (0, Some(999_990))]);
    }
}
