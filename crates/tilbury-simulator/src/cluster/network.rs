//! The links between nodes: delay, bandwidth, retransmission and faults. It computes when a message arrives.
//!
//! Each node has one upload and one download link, which serve the classes of [`Priority`] in strict order. Small
//! messages are unordered datagrams. For the others, each class has a connection to each peer, which delivers in order.

use arrayvec::ArrayVec;
use rand::{RngExt, SeedableRng};
use tilbury_types::Priority;

use super::faults::{ActiveFault, ActiveFaults};
use super::transport::{PACKET_SIZE, Transport};
use crate::{Direction, FaultKind, MessageKind, Random, Scenario};

const PRIORITY_COUNT: usize = Priority::Sync as usize + 1;
/// Bytes of IP, TCP and TLS headers in each packet.
const PACKET_OVERHEAD: usize = 80;

/// One message for one recipient.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transmission {
    pub(crate) sender: usize,
    pub(crate) recipient: usize,
    pub(crate) priority: Priority,
    pub(crate) kind: MessageKind,
    pub(crate) size: usize,
    /// The time at which the sender queues it.
    pub(crate) send_us: u64,
    /// The time after which the sender's queue drops it.
    pub(crate) expiry_us: u64,
    /// A delay that neither occupies the link nor holds up later messages.
    pub(crate) extra_delay_us: u64,
}

fn get_queue_index(priority: Priority) -> usize {
    (if priority == Priority::Periodic { Priority::Consensus } else { priority }) as usize
}

/// By priority: the time at which a link has sent what is queued.
#[derive(Clone, Copy, Default)]
struct LinkQueue([u64; PRIORITY_COUNT]);

impl LinkQueue {
    fn get_start_us(&self, now_us: u64, priority: Priority) -> u64 {
        self.0[get_queue_index(priority)].max(now_us)
    }

    /// Queues `size` bytes, and returns the time at which the last of them has passed.
    fn push_bytes(
        &mut self,
        now_us: u64,
        priority: Priority,
        size: usize,
        mbit_per_second: u64,
        limit: Option<Limit>,
    ) -> u64 {
        let bit_count = 8 * (size + size.div_ceil(PACKET_SIZE) * PACKET_OVERHEAD) as u64;
        let duration_us = bit_count.div_ceil(mbit_per_second);
        for idle_us in &mut self.0[get_queue_index(priority)..] {
            let start_us = now_us.max(*idle_us);
            let limited_end_us =
                limit.map_or(0, |it| (start_us + bit_count.div_ceil(it.mbit_per_second)).min(it.end_us));
            *idle_us = limited_end_us.max(start_us + duration_us);
        }
        self.0[get_queue_index(priority)]
    }
}

/// The capacity to which a fault limits a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Limit {
    mbit_per_second: u64,
    end_us: u64,
}

/// Returns the lowest of the limits that `get_capacity` finds in the faults of `node`.
fn find_limit(faults: &ActiveFaults, node: usize, get_capacity: fn(FaultKind) -> Option<u64>) -> Option<Limit> {
    let to_limit = |fault: &ActiveFault| {
        Some(Limit { mbit_per_second: get_capacity(fault.kind)?, end_us: fault.end_us.unwrap_or(u64::MAX) })
    };
    faults.iterate_faults().filter(|fault| fault.contains(node)).filter_map(to_limit).min()
}

/// What the faults do to one transmission.
#[derive(Default)]
struct Impairment {
    /// A delay that later messages on the connection share.
    ordered_delay_us: u64,
    unordered_delay_us: u64,
    duplicate_delay_us: Option<u64>,
    loss_percentage: u32,
    /// Whether datagrams are blocked, or exceed the link's capacity so that the sender stops using them.
    is_stream_only: bool,
}

pub(crate) struct Network<'a> {
    scenario: &'a Scenario,
    random: Random,
    uploads: Vec<LinkQueue>,
    downloads: Vec<LinkQueue>,
    /// By sender and recipient: the arrival time of the last message on each connection.
    last_arrivals_us: Vec<[u64; PRIORITY_COUNT]>,
}

impl<'a> Network<'a> {
    pub(crate) fn new(scenario: &'a Scenario, node_count: usize, random: Random) -> Self {
        let queues = vec![LinkQueue::default(); node_count];
        let last_arrivals_us = vec![[0; PRIORITY_COUNT]; node_count * node_count];
        Self { scenario, random, uploads: queues.clone(), downloads: queues, last_arrivals_us }
    }

    /// Returns the times at which copies of `message` reach the download link of its recipient.
    pub(crate) fn send_message(&mut self, message: &Transmission, faults: &ActiveFaults) -> ArrayVec<u64, 2> {
        let &Transmission { sender, recipient, priority, send_us, .. } = message;
        let timing = &self.scenario.timing;
        let limit =
            find_limit(faults, sender, |kind| if let FaultKind::LimitUpload(it) = kind { Some(it) } else { None });
        let mut impairment = Impairment::default();
        if self.uploads[sender].get_start_us(send_us, priority) > message.expiry_us
            || !faults.iterate_faults().all(|fault| self.apply_fault(message, fault, &mut impairment))
        {
            return ArrayVec::new();
        }
        let transport = match impairment.is_stream_only {
            true => Transport::Stream,
            false => Transport::select(priority, message.size, impairment.loss_percentage > 0),
        };
        let (sent_size, link_delay_us) =
            (transport.compute_sent_size(message.size), timing.get_link_delay_us(sender, recipient));
        let departure_us =
            self.uploads[sender].push_bytes(send_us, priority, sent_size, timing.link_mbit_per_second, limit);
        let loss_delay_us = match impairment.loss_percentage {
            0 => Some(0),
            percentage => transport.draw_loss_delay_us(&mut self.random, message.size, 2 * link_delay_us, percentage),
        };
        let Some(loss_delay_us) = loss_delay_us else { return ArrayVec::new() };
        let delay_us = link_delay_us + loss_delay_us + self.draw_delay_us(timing.jitter_ms);
        let mut arrival_us = departure_us + delay_us + impairment.ordered_delay_us;
        if transport == Transport::Stream {
            let last_arrival_us =
                &mut self.last_arrivals_us[sender * self.uploads.len() + recipient][get_queue_index(priority)];
            arrival_us = arrival_us.max(*last_arrival_us);
            *last_arrival_us = arrival_us;
        }
        let is_vote = matches!(message.kind, MessageKind::Ack | MessageKind::Lock | MessageKind::Vote);
        let vote_delay_us = if is_vote { 1000 * timing.vote_delay_ms } else { 0 };
        arrival_us += impairment.unordered_delay_us + message.extra_delay_us + vote_delay_us;
        [0].into_iter().chain(impairment.duplicate_delay_us).map(|delay_us| arrival_us + delay_us).collect()
    }

    /// Returns the time at which the download link of `node` can take a message of `priority`. It may have passed.
    pub(crate) fn get_download_start_us(&self, node: usize, priority: Priority) -> u64 {
        self.downloads[node].get_start_us(0, priority)
    }

    /// Returns the time at which `node` has downloaded a message that reaches its link at `now_us`, or `None` if that is
    /// at once. A link as fast as the sender's receives a message while it is sent, and queues only behind others.
    pub(crate) fn receive_message(
        &mut self,
        node: usize,
        now_us: u64,
        priority: Priority,
        size: usize,
        faults: &ActiveFaults,
    ) -> Option<u64> {
        let limit =
            find_limit(faults, node, |kind| if let FaultKind::LimitDownload(it) = kind { Some(it) } else { None });
        let queue = &mut self.downloads[node];
        let start_us = queue.get_start_us(now_us, priority);
        let end_us = queue.push_bytes(now_us, priority, size, self.scenario.timing.link_mbit_per_second, limit);
        Some(if limit.is_some() { end_us } else { start_us }).filter(|time_us| *time_us > now_us)
    }

    fn draw_delay_us(&mut self, max_delay_ms: u64) -> u64 {
        if max_delay_ms == 0 { 0 } else { self.random.random_range(0..=1000 * max_delay_ms) }
    }

    /// Adds the effect of `fault` to `impairment`. Returns whether `message` is delivered.
    fn apply_fault(&mut self, message: &Transmission, fault: &ActiveFault, impairment: &mut Impairment) -> bool {
        let (is_from_inside, is_to_inside) = (fault.contains(message.sender), fault.contains(message.recipient));
        let is_crossing = is_from_inside != is_to_inside;
        let is_blocked = |direction| match direction {
            Direction::Both => is_crossing,
            Direction::Inbound => !is_from_inside,
            Direction::Outbound => !is_to_inside,
        };
        let is_own_proposal = is_from_inside && message.kind == MessageKind::Proposal;
        match fault.kind {
            _ if !is_from_inside && !is_to_inside => {}
            FaultKind::Partition(direction) => return !is_blocked(direction),
            FaultKind::DropMessages(kind, direction) => return kind != message.kind || !is_blocked(direction),
            FaultKind::FlappingPartition(period_ms) => {
                return !is_crossing || !(message.send_us / 1000 / period_ms).is_multiple_of(2);
            }
            FaultKind::BufferedPartition if is_crossing => match fault.end_us {
                Some(end_us) => impairment.ordered_delay_us += end_us.saturating_sub(message.send_us),
                None => return false,
            },
            FaultKind::Loss(percentage) => return !self.random.random_ratio(percentage, 100),
            FaultKind::PacketLoss(percentage) => impairment.loss_percentage += percentage,
            FaultKind::BlockUdp | FaultKind::LimitUpload(_) | FaultKind::LimitDownload(_) => {
                impairment.is_stream_only = true;
            }
            FaultKind::SendBatchesToProposerOnly if is_from_inside => {
                let is_broadcast = message.kind == MessageKind::Gossip && message.priority == Priority::Gossip;
                return !is_broadcast && message.kind != MessageKind::Fetch;
            }
            FaultKind::SelectiveLoss(percentage) => return self.compute_loss_rank(message) >= percentage,
            FaultKind::Delay(max_delay_ms) => {
                let is_duplicated = self.random.random_ratio(1, 10);
                impairment.duplicate_delay_us = is_duplicated.then(|| self.draw_delay_us(max_delay_ms));
                impairment.unordered_delay_us += self.draw_delay_us(max_delay_ms);
            }
            FaultKind::DelayMessages(delay_ms) if is_from_inside => impairment.ordered_delay_us += 1000 * delay_ms,
            FaultKind::WithholdProposals => return !is_own_proposal,
            FaultKind::DelayProposals(delay_ms) if is_own_proposal => impairment.unordered_delay_us += 1000 * delay_ms,
            _ => {}
        }
        true
    }

    /// Returns a value below 100 from the seed, the slot, the recipient and the kind, or 100 for an exempt kind.
    fn compute_loss_rank(&self, message: &Transmission) -> u64 {
        use MessageKind::{Ack, Lock, Proposal, Vote};
        if !matches!(message.kind, Proposal | Ack | Lock | Vote) {
            return 100;
        }
        let slot = self.scenario.parameters.get_slot(message.send_us / 1000);
        let seed = self.scenario.seed << 32 ^ slot.0 << 16 ^ (message.recipient as u64) << 8 ^ message.kind as u64;
        Random::seed_from_u64(seed).random_range(0..100)
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::Height;

    use super::*;
    use crate::{Fault, Trigger};

    /// A message of ten full packets, which takes 118.4 ms at 1 Mbit/s.
    const MESSAGE: Transmission = Transmission {
        sender: 0,
        recipient: 1,
        priority: Priority::Gossip,
        kind: MessageKind::Gossip,
        size: 10 * PACKET_SIZE,
        send_us: 0,
        expiry_us: u64::MAX,
        extra_delay_us: 0,
    };

    /// Returns the arrival times of `messages` on a link with a delay of 38 ms, whose sender has the fault `kind`.
    fn send_messages(kind: FaultKind, messages: &[Transmission]) -> Vec<u64> {
        let mut scenario = Scenario::new(0, 4);
        scenario.timing.jitter_ms = 0;
        let mut faults = ActiveFaults::default();
        let trigger = Trigger::Proposal(Height(1));
        faults.insert_fault(0, &Fault { trigger, delay_ms: 0, duration_ms: None, nodes: vec![0], kind }, 0);
        let mut network = Network::new(&scenario, 2, Random::seed_from_u64(0));
        messages.iter().flat_map(|message| network.send_message(message, &faults)).collect()
    }

    #[test]
    fn limited_upload_queues_by_priority_and_drops_expired_messages() {
        let expired = Transmission { expiry_us: 200_000, ..MESSAGE };
        let urgent = Transmission { priority: Priority::Consensus, ..MESSAGE };
        let arrivals_us = send_messages(FaultKind::LimitUpload(1), &[MESSAGE, MESSAGE, expired, urgent]);
        assert_eq!(arrivals_us, [156_400, 274_800, 156_400]);
    }

    #[test]
    fn packet_loss_delays_the_messages_of_a_stream_and_keeps_their_order() {
        let build_message = |index: u64| Transmission { send_us: index * 50_000, priority: Priority::Sync, ..MESSAGE };
        let messages: Vec<_> = (0..200).map(build_message).collect();
        let arrivals_us = send_messages(FaultKind::PacketLoss(1), &messages);
        assert!(arrivals_us.len() == 200 && arrivals_us.is_sorted());
        let delayed = messages.iter().zip(arrivals_us).filter(|(message, time_us)| *time_us > message.send_us + 40_000);
        assert!((10..100).contains(&delayed.count()));
    }
}
