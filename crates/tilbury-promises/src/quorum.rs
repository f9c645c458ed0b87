//! The sets that must have a quorum for the finalized height to rise.

use tilbury_types::{ChainParameters, Height, Stake, Term, is_quorum};

use crate::limits::MAX_LAG;

/// The seats of a set: each node's index with its stake.
pub type Members = Vec<(usize, Stake)>;

/// Returns the sets of the blocks from the next one to become final to the first one beyond the lag limit, or `None`
/// if `sets`, which is indexed by term, lacks the first. An unknown later set is not elected yet.
pub(crate) fn list_governing_sets<'a>(
    parameters: &ChainParameters,
    sets: &'a [Members],
    finalized_height: Height,
) -> Option<&'a [Members]> {
    let [Term(first), Term(last)] =
        [1, MAX_LAG + 1].map(|distance| parameters.get_term(Height(finalized_height.0 + distance)));
    sets.get(first as usize..sets.len().min(last as usize + 1)).filter(|sets| !sets.is_empty())
}

/// Returns the earliest time since which the same nodes hold a quorum of each of `sets`. `get_start_us` tells since
/// when a node counts.
pub(crate) fn find_quorum_start_us(sets: &[Members], get_start_us: impl Fn(usize) -> Option<u64>) -> Option<u64> {
    let find_start_us = |members: &Members| {
        let total_stake = Stake(members.iter().map(|(_, stake)| stake.0).sum());
        let mut starts: Vec<_> =
            members.iter().filter_map(|(node, stake)| Some((get_start_us(*node)?, stake.0))).collect();
        starts.sort_unstable();
        let mut counted_stake = 0;
        starts.into_iter().find_map(|(start_us, stake)| {
            counted_stake += stake;
            is_quorum(Stake(counted_stake), total_stake).then_some(start_us)
        })
    };
    sets.iter().try_fold(0, |latest_us, members| Some(find_start_us(members)?.max(latest_us)))
}
