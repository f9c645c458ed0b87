//! Whether a starting validator may continue from its last final block.
//!
//! A quorum that was restored from backups would fork the chain, and one whose clocks are ahead would finalize future
//! slots. To its members, both look like an outage of the whole network. So unless the block is recent, a validator needs
//! seats that would reveal a later block or the true time, or its operator's confirmation.

use tilbury_types::{SeatIndex, Time};

use super::table::Peers;
use crate::blocks::BlockTree;
use crate::interface::RestartEvidence;
use crate::terms::TermSet;

/// The age of the last final block up to which a restart of all machines explains it. It is below the smallest offset
/// between two time zones that are in wide use.
pub const MAX_RESTART_DURATION_MS: u64 = 15 * 60 * 1000;
/// The time for which a confirmation counts. A snapshot of the volume can contain it.
const CONFIRMATION_LIFETIME_MS: u64 = 60 * 60 * 1000;
/// The difference up to which two clocks agree. It includes the delay of a status.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 30_000;

/// Returns whether the finalized block of `tree` can be taken as the chain's last one, at the time `time`.
pub(crate) fn is_continuation_safe(
    time: Time,
    evidence: RestartEvidence,
    tree: &BlockTree,
    set: &TermSet,
    peers: &Peers,
) -> bool {
    let header = tree.find_header(tree.get_finalized()).expect("the finalized header is held");
    let block_time_ms = tree.parameters.get_slot_start_ms(header.slot);
    // A new chain can start at any time after its genesis time.
    let is_recent = header.height.0 == 0 || time.slot_clock_ms <= block_time_ms + MAX_RESTART_DURATION_MS;
    let confirmation_time_ms =
        evidence.confirmation_time_ms.filter(|time_ms| time.slot_clock_ms <= time_ms + CONFIRMATION_LIFETIME_MS);
    if (is_recent && Some(block_time_ms) >= evidence.copy_time_ms)
        || confirmation_time_ms >= evidence.copy_time_ms.max(Some(block_time_ms))
    {
        return true;
    }
    let agreeing_seats: Vec<(SeatIndex, bool)> = (peers.iterate_recent_statuses(time.monotonic_us, set))
        .filter(|(_, status)| {
            status.progress.finalized_height <= header.height
                && status.clock_ms.abs_diff(time.slot_clock_ms) <= MAX_CLOCK_DIFFERENCE_MS
        })
        .map(|(seat, status)| (seat, status.is_signing))
        .collect();
    // A seat that signs has passed this check. A third of the stake includes a signer of every final block.
    let signing_seats = agreeing_seats.iter().filter(|(_, is_signing)| *is_signing).map(|(seat, _)| *seat);
    let all_seats = agreeing_seats.iter().map(|(seat, _)| *seat).chain(set.own_seat);
    set.is_third(set.sum_stake(signing_seats)) || set.sum_stake(all_seats) == set.set.get_total_stake()
}
