//! Lets a proposer that lacks CPU time name the batches that other seats have verified.
//!
//! A third of the stake includes an honest seat, so a batch that it *confirms* is valid and pays its fees. A block thus has
//! what the fastest third has verified, however slow its proposer is. No vote relies on a confirmation: the proposer, too,
//! verifies such a batch before it votes. See `journal/confirmed-batches.md`.

use std::collections::HashMap;

use tilbury_fetch::PeerInfo;
use tilbury_types::{Hash, NetworkKey, Slot};

use crate::environment::Environment;
use crate::gossip::Gossip;
use crate::pool::BatchPool;

/// Minimum time between two requests. Each repeats the digests that are not confirmed yet, so a peer keeps no state.
const REQUEST_INTERVAL_US: u64 = 60_000;

/// The seats that have confirmed one batch.
#[derive(Debug, Default)]
struct Tally {
    /// Indices in [`Confirmations::seats`].
    seat_indices: Vec<usize>,
    stake: u128,
}

/// The requests of this node for the block of one slot.
#[derive(Debug, Default)]
pub(crate) struct Confirmations {
    slot: Slot,
    /// The peers that are asked. They stay the same for the slot, or a seat could count again under another network key.
    seats: Vec<PeerInfo>,
    total_stake: u128,
    /// By the digest of each requested batch that is not confirmed yet.
    tallies: HashMap<Hash, Tally>,
    next_request_us: u64,
}

impl Confirmations {
    /// Asks the seats about the batches that wait for their verification, if a request is due. This node proposes in the
    /// next slot.
    pub(crate) fn request_confirmations(&mut self, environment: &mut Environment, pool: &BatchPool) {
        let (now_us, slot) = (environment.time.monotonic_us, environment.get_slot().next());
        if now_us < self.next_request_us {
            return;
        }
        if slot != self.slot {
            let is_asked = |peer: &&PeerInfo| peer.is_seated() && peer.version.decodes_version_6_messages();
            let seats = environment.peers.iter().filter(is_asked).copied().collect();
            let total_stake = environment.get_view().state.get_child_validator_set().get_total_stake().0.into();
            *self = Self { slot, seats, total_stake, ..Self::default() };
        }
        self.next_request_us = now_us + REQUEST_INTERVAL_US;
        let digests = pool.list_confirmable_digests();
        if !digests.is_empty() {
            digests.iter().for_each(|digest| _ = self.tallies.entry(*digest).or_default());
            let keys = self.seats.iter().map(|peer| peer.key).collect();
            environment.send_message(keys, &Gossip::ConfirmationRequest(digests));
        }
    }

    /// Records that `peer` has verified the batches `digests`.
    pub(crate) fn record_confirmation(&mut self, pool: &mut BatchPool, peer: &NetworkKey, digests: &[Hash]) {
        let Some(seat_index) = self.seats.iter().position(|seat| seat.key == *peer) else { return };
        for digest in digests {
            let tally = self.tallies.get_mut(digest).filter(|tally| !tally.seat_indices.contains(&seat_index));
            let Some(tally) = tally else { continue };
            tally.seat_indices.push(seat_index);
            tally.stake += u128::from(self.seats[seat_index].stake.0);
            if 3 * tally.stake > self.total_stake {
                self.tallies.remove(digest);
                pool.update_batch(digest, |pooled| pooled.record_confirmation());
            }
        }
    }
}

/// Tells `peer` which of `digests` this node has verified itself.
pub(crate) fn confirm_batches(
    environment: &mut Environment,
    pool: &BatchPool,
    peer: NetworkKey,
    mut digests: Vec<Hash>,
) {
    digests.retain(|digest| pool.get_batch(digest).is_some_and(|pooled| pooled.is_verified()));
    if !digests.is_empty() {
        environment.send_message(vec![peer], &Gossip::Confirmation(digests));
    }
}
