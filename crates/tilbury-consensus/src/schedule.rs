//! The order in which seats propose.

use tilbury_types::{SeatIndex, Slot};

/// Returns every seat of a set of `seat_count` seats in the order of its right to propose in `slot`.
///
/// Rank 0 is `slot % seat_count`. Each later rank adds a stride near `0.382 * seat_count` that is coprime with
/// `seat_count`, so that the first few ranks are spread evenly around the cycle.
pub fn rank_proposers(slot: Slot, seat_count: usize) -> impl Iterator<Item = SeatIndex> {
    let seat_count = seat_count.max(1) as u64;
    let mut stride = (seat_count * 382).div_ceil(1000);
    while compute_greatest_common_divisor(stride, seat_count) != 1 {
        stride += 1;
    }
    (0..seat_count).map(move |rank| SeatIndex(((slot.0 % seat_count + rank * stride) % seat_count) as u16))
}

fn compute_greatest_common_divisor(first: u64, second: u64) -> u64 {
    if second == 0 { first } else { compute_greatest_common_divisor(second, first % second) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_every_seat_once() {
        for seat_count in 1..=512 {
            let mut seats: Vec<u16> = rank_proposers(Slot(u64::MAX), seat_count).map(|seat| seat.0).collect();
            seats.sort_unstable();
            assert_eq!(seats, (0..seat_count as u16).collect::<Vec<_>>());
        }
    }

    #[test]
    fn spreads_backups_around_the_cycle() {
        let seats: Vec<u16> = rank_proposers(Slot(46), 45).take(4).map(|seat| seat.0).collect();
        assert_eq!(seats, [1, 20, 39, 13]);
    }
}
