//! The order in which seats propose.

use tilbury_types::{ChainId, Domain, Round, SeatIndex, Term, hash_value};

/// Returns the seats of a regular round by rank. A fallback round uses them as indexes into its order.
///
/// Rank 0 is `round % seat_count`. Each later rank adds a stride near `0.382 * seat_count` that is coprime with
/// `seat_count`, so that the first few ranks are spread evenly around the cycle.
pub fn rank_seats(round: Round, seat_count: usize) -> impl Iterator<Item = SeatIndex> {
    let seat_count = seat_count.max(1) as u64;
    let mut strides = (seat_count * 382).div_ceil(1000)..;
    let stride = strides.find(|stride| are_coprime(*stride, seat_count)).expect("seat_count + 1 is coprime with it");
    (0..seat_count).map(move |rank| SeatIndex(((round.0 % seat_count + rank * stride) % seat_count) as u16))
}

fn are_coprime(first: u64, second: u64) -> bool {
    if second == 0 { first == 1 } else { are_coprime(second, first % second) }
}

/// Returns the order of the fallback rounds of `term`.
///
/// It sorts each third of the seats by a hash, and takes one seat from each third in turn. No proposer can influence
/// it, and neighbours with less than a third of the seats are first at most twice in a row.
pub fn build_fallback_order(chain_id: &ChainId, term: Term, seat_count: usize) -> Vec<SeatIndex> {
    let mut seats: Vec<SeatIndex> = (0..).map(SeatIndex).take(seat_count).collect();
    seats.sort_by_cached_key(|seat| hash_value(Domain::FallbackOrder, &(chain_id, term, seat)));
    let mut counts_by_third = [0; 3];
    let to_position = |seat: SeatIndex| {
        let third = 3 * usize::from(seat.0) / seat_count;
        counts_by_third[third] += 1;
        (counts_by_third[third], third, seat)
    };
    let mut positions: Vec<_> = seats.into_iter().map(to_position).collect();
    positions.sort_unstable();
    positions.into_iter().map(|(_, _, seat)| seat).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_permutation(mut seats: Vec<SeatIndex>, seat_count: usize) {
        seats.sort_unstable();
        assert!(seats.into_iter().eq((0..).map(SeatIndex).take(seat_count)), "seat_count {seat_count}");
    }

    #[test]
    fn both_orders_hold_every_seat_once() {
        for seat_count in 1..=512 {
            assert_permutation(rank_seats(Round(u64::MAX), seat_count).collect(), seat_count);
            assert_permutation(build_fallback_order(&ChainId::ZERO, Term(7), seat_count), seat_count);
        }
    }

    #[test]
    fn backups_are_spread_around_the_cycle() {
        assert!(rank_seats(Round(46), 45).take(4).eq([1, 20, 39, 13].map(SeatIndex)));
    }

    #[test]
    fn fourteen_neighbours_are_first_at_most_twice_in_a_row() {
        for (term, first_seat) in (0..20).flat_map(|term| (0..45).map(move |seat| (Term(term), seat))) {
            let order = build_fallback_order(&ChainId::ZERO, term, 45).repeat(2);
            let is_neighbour = |seat: &SeatIndex| (seat.0 + 45 - first_seat) % 45 < 14;
            assert!(!order.windows(3).any(|seats| seats.iter().all(is_neighbour)), "term {term}, seat {first_seat}");
        }
    }

    #[test]
    fn fallback_order_differs_per_term() {
        let [first, second] = [Term(1), Term(2)].map(|term| build_fallback_order(&ChainId::ZERO, term, 45));
        assert_ne!(first, second);
    }
}
