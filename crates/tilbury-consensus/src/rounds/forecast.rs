//! Predicts the next proposers, to which gateways send their batches first.

use tilbury_types::{Height, NetworkKey, Round, Slot, Time};

use super::order::rank_seats;
use super::state::Rounds;
use crate::blocks::BlockTree;
use crate::peers::Peers;
use crate::terms::Terms;

/// Number of rounds that are predicted, the current one included.
const PREDICTED_ROUND_COUNT: u64 = 3;

/// Returns the first seat that is neither silent nor yielding, for each of the next rounds. It assumes that each round
/// adds one block in one slot. A slot of this node has no entry.
pub(crate) fn predict_proposers(
    rounds: &Rounds,
    time: Time,
    tree: &BlockTree,
    terms: &Terms,
    peers: &Peers,
) -> Vec<(Slot, NetworkKey)> {
    let Some(parent) = tree.find_header(rounds.get_parent()) else { return Vec::new() };
    let (current, first_slot) = (rounds.get_id(), parent.slot.next().max(tree.parameters.get_slot(time.slot_clock_ms)));
    let predict_proposer = |offset: u64| {
        let slot = Slot(first_slot.0.saturating_add(offset));
        let term = tree.parameters.get_term(Height(parent.height.0 + 1 + offset));
        let set = terms.find_set(term)?;
        let is_current = term == current.term && offset == 0;
        let round = Round(if term == current.term { current.round.0.saturating_add(offset) } else { slot.0 });
        let order =
            if is_current { rounds.get_order().to_vec() } else { rank_seats(round, set.get_seat_count()).collect() };
        let vote_keys =
            order.into_iter().take_while(|seat| Some(*seat) != set.own_seat).map(|seat| set.get_vote_key(seat));
        let mut vote_keys = vote_keys.filter(|vote_key| {
            (is_current && rounds.is_fallback())
                || !peers.is_yielding(time.monotonic_us, terms, current.term, *vote_key)
        });
        Some((slot, vote_keys.find_map(|vote_key| peers.find_signing_peer(time.monotonic_us, vote_key))?))
    };
    (0..PREDICTED_ROUND_COUNT).filter_map(predict_proposer).collect()
}
