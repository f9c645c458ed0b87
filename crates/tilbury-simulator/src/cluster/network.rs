//! The delivery of packets between processes.

use std::rc::Rc;

use rand::{RngExt, SeedableRng};
use tilbury_consensus::Message;

use super::event::{Event, Packet, ProcessEvent};
use crate::simulation::Simulation;
use crate::{Direction, FaultKind, Random};

impl Simulation<'_, '_> {
    /// Returns the one-way delay between two nodes in the absence of faults and jitter.
    pub(crate) fn get_link_delay_ms(&self, sender: usize, recipient: usize) -> u64 {
        let round_trips_ms = &self.scenario.timing.round_trips_ms;
        round_trips_ms[sender % round_trips_ms.len()][recipient % round_trips_ms.len()].div_ceil(2)
    }

    /// Returns a value below 100 from the seed, the slot, `recipient` and the kind of `packet`, or 100 if it is exempt.
    fn compute_loss_rank(&self, recipient: usize, packet: &Packet) -> u64 {
        let kind = match packet {
            Packet::Consensus(Message::Proposal(_) | Message::Announcement { .. } | Message::Block(_)) => 0,
            Packet::Consensus(Message::Ack { .. }) => 1,
            Packet::Consensus(Message::Lock(_) | Message::Certificate(_) | Message::SlotTimeout(_)) => 2,
            Packet::Consensus(Message::Vote(_) | Message::Commit { .. } | Message::Attestation(_)) => 3,
            _ => return 100,
        };
        let slot = self.store.parameters.get_slot(self.get_now_ms());
        let seed = self.scenario.seed << 32 ^ slot.0 << 16 ^ (recipient as u64) << 8 ^ kind;
        Random::seed_from_u64(seed).random_range(0..100)
    }

    /// Sends `packet` from the running `sender` to every peer.
    pub(crate) fn broadcast_packet(&mut self, sender: usize, packet: Packet) {
        let packet = Rc::new(packet);
        (0..self.nodes.len()).for_each(|recipient| self.send_packet(sender, recipient, &packet, 0));
    }

    /// Sends `packet` after `hold_ms`, if `sender` is running and connected to `recipient`.
    pub(crate) fn send_packet(&mut self, sender: usize, recipient: usize, packet: &Rc<Packet>, hold_ms: u64) {
        let Some(process) = &self.nodes[sender].process else { return };
        let (sender_id, Some(recipient_id)) = (process.id, process.peers[recipient]) else { return };
        let timing = &self.scenario.timing;
        let mut delay_ms =
            hold_ms + self.get_link_delay_ms(sender, recipient) + self.random.random_range(0..=timing.jitter_ms);
        if matches!(&**packet, Packet::Consensus(message) if message.is_vote_traffic()) {
            delay_ms += timing.vote_delay_ms;
        }
        let now_ms = self.get_now_ms();
        let mut duplicate_delay_ms = None;
        for active in self.faults.iterate_active() {
            let (is_from_inside, is_to_inside) = (active.contains(sender), active.contains(recipient));
            let is_crossing = is_from_inside != is_to_inside;
            match active.kind {
                _ if !is_from_inside && !is_to_inside => {}
                FaultKind::Partition(Direction::Both) if is_crossing => return,
                FaultKind::Partition(Direction::Inbound) if !is_from_inside => return,
                FaultKind::Partition(Direction::Outbound) if !is_to_inside => return,
                FaultKind::FlappingPartition(period_ms) if is_crossing && (now_ms / period_ms).is_multiple_of(2) => {
                    return;
                }
                FaultKind::BufferedPartition if is_crossing => match active.end_ms {
                    Some(end_ms) => delay_ms += end_ms - now_ms,
                    None => return,
                },
                FaultKind::Loss(percentage) if self.random.random_ratio(percentage, 100) => return,
                FaultKind::SelectiveLoss(percentage) if self.compute_loss_rank(recipient, packet) < percentage => {
                    return;
                }
                FaultKind::Delay(max_delay_ms) => {
                    let is_duplicated = self.random.random_ratio(1, 10);
                    duplicate_delay_ms = is_duplicated.then(|| self.random.random_range(0..=max_delay_ms));
                    delay_ms += self.random.random_range(0..=max_delay_ms);
                }
                _ => {}
            }
        }
        for extra_delay_ms in [0].into_iter().chain(duplicate_delay_ms) {
            let event = Event::Process(recipient_id, ProcessEvent::Packet(sender_id, packet.clone()));
            self.queue.schedule_event(delay_ms + extra_delay_ms, event);
        }
    }
}
