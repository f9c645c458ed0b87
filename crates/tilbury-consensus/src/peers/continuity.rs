//! Whether a starting validator may continue from its last final block.
//!
//! A quorum that was restored from backups would fork the chain, and one whose clocks are ahead would finalize future
//! slots. To its members, both look like an outage of the whole network. So unless the block is recent, a validator needs
//! seats that would reveal a later block or the true time, or its operator's confirmation.

use tilbury_types::Time;

use super::table::Peers;
use crate::blocks::BlockTree;
use crate::interface::RestartEvidence;
use crate::message::PeerStatus;
use crate::terms::TermSet;

/// The age of the last final block up to which a restart of all machines explains it. It is below the smallest offset
/// between two time zones that are in wide use.
pub const MAX_RESTART_DURATION_MS: u64 = 15 * 60 * 1000;
/// The time after a confirmation within which the node must start. A snapshot of the volume can contain it.
const CONFIRMATION_LIFETIME_MS: u64 = 60 * 60 * 1000;
/// The difference up to which two clocks agree. It includes the delay of a status.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 30_000;

impl RestartEvidence {
    /// Drops a confirmation that is too old for a start at `time`. A running process is no restored copy, so it keeps one.
    pub(crate) fn drop_expired_confirmation(self, time: Time) -> Self {
        let is_current = |time_ms: &u64| time.slot_clock_ms.abs_diff(*time_ms) <= CONFIRMATION_LIFETIME_MS;
        Self { confirmation_time_ms: self.confirmation_time_ms.filter(is_current), ..self }
    }
}

/// Returns whether the finalized block of `tree` can be taken as the chain's last one, at the time `time`.
pub(crate) fn is_continuation_safe(
    time: Time,
    RestartEvidence { is_copy, confirmation_time_ms }: RestartEvidence,
    tree: &BlockTree,
    set: &TermSet,
    peers: &Peers,
) -> bool {
    let header = tree.find_header(tree.get_finalized()).expect("the finalized header is held");
    let block_time_ms = tree.parameters.get_slot_start_ms(header.slot);
    let is_recent = time.slot_clock_ms <= block_time_ms + MAX_RESTART_DURATION_MS;
    let is_confirmed = confirmation_time_ms >= Some(block_time_ms);
    if !is_copy && (is_recent || is_confirmed) {
        return true;
    }
    let select_seats = |predicate: fn(&PeerStatus) -> bool| {
        peers.iterate_recent_statuses(time.monotonic_us, set).filter_map(move |(seat, status)| {
            let is_agreeing = status.progress.finalized_height <= header.height
                && status.clock_ms.abs_diff(time.slot_clock_ms) <= MAX_CLOCK_DIFFERENCE_MS;
            (is_agreeing && predicate(status)).then_some(seat)
        })
    };
    // A seat that signs has passed this check. A third of the stake includes a signer of every final block.
    if set.is_third(set.sum_stake(select_seats(|status| status.is_signing))) {
        return true;
    }
    // The answers of all seats prove nothing to a copy, because a quorum of copies can have lost the same blocks.
    !is_copy && set.sum_stake(select_seats(has_intact_disk).chain(set.own_seat)) == set.set.get_total_stake()
}

/// Returns whether the sender of `status` has its watermarks and the certificate of their round. A seat that has lost
/// either can also have lost a later final block.
fn has_intact_disk(status: &PeerStatus) -> bool {
    status.stored_round.is_some_and(|round| round <= status.progress.round)
}
