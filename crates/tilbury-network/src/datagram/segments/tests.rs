//! A sender and a receiver on a path whose losses and delays the test chooses.

use std::sync::Arc;

use tokio::time::Instant;

use super::coding::CodedPayload;
use super::receiver::SegmentReceiver;
use super::sender::{PathProperties, SegmentSender, SegmentedMessage};
use super::*;
use crate::datagram::cipher::{Cipher, Secret};
use crate::send_queue::Schedule;

const MESSAGE_SIZE: usize = 60_000;
const ROUND_TRIP_MS: u64 = 200;

struct Link {
    sender: SegmentSender,
    receiver: SegmentReceiver,
    cipher: Cipher,
    message: Arc<SegmentedMessage>,
    now: Instant,
    has_capacity: bool,
}

impl Link {
    fn new(max_packet_size: usize) -> Self {
        let mut sender = SegmentSender::default();
        let round_trip = Some(Duration::from_millis(ROUND_TRIP_MS));
        sender.set_properties(PathProperties { max_packet_size, round_trip, injected_delay: Duration::ZERO });
        let payload = CodedPayload::new((0..MESSAGE_SIZE).map(|index| (index % 251) as u8).collect());
        let schedule = Schedule { is_low_priority: true, ..Schedule::default() };
        Self {
            sender,
            receiver: SegmentReceiver::default(),
            cipher: Cipher::new(&Secret::fill_with(1)),
            message: Arc::new(SegmentedMessage { payload, schedule }),
            now: Instant::now(),
            has_capacity: true,
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now += Duration::from_millis(duration_ms);
    }

    fn admit_message(&mut self) -> bool {
        self.sender.admit_message(&self.message, self.now)
    }

    fn seal_message(&mut self) -> Vec<Vec<u8>> {
        let mut packets = Vec::new();
        let packet_size = self.sender.seal_message(&mut self.cipher, &self.message, self.now, &mut packets).unwrap();
        packets.chunks(packet_size).map(Vec::from).collect()
    }

    /// Returns the number of messages that `packets` deliver.
    fn receive_packets(&mut self, packets: impl IntoIterator<Item = Vec<u8>>) -> usize {
        let receive_packet = |mut packet: Vec<u8>| {
            let (number, content) = self.cipher.open_packet(&mut packet).unwrap();
            self.receiver.insert_packet(number, content, self.now, |_| self.has_capacity)?.payload
        };
        let payloads = Vec::from_iter(packets.into_iter().filter_map(receive_packet));
        assert!(payloads.iter().all(|payload| *payload == self.message.payload.bytes));
        payloads.len()
    }

    /// Passes a receipt to the sender, and returns the IDs of the messages that it then hands to TCP.
    fn return_receipt(&mut self) -> Vec<u32> {
        self.sender.record_receipt(self.receiver.take_receipt(self.now).unwrap(), self.now);
        self.take_lost_ids()
    }

    fn take_lost_ids(&mut self) -> Vec<u32> {
        self.sender.take_lost_messages().iter().map(|lost| lost.id).collect()
    }
}

#[test]
fn parity_follows_the_loss_and_few_messages_need_tcp() {
    use rand::{RngExt, SeedableRng};
    for (max_packet_size, data_count, max_mean_count) in [(1448, 43, 48), (8948, 7, 9)] {
        let (mut link, mut random) = (Link::new(max_packet_size), rand::rngs::StdRng::seed_from_u64(1));
        let mut transfer_messages = |loss_probability: f64| {
            let (mut packet_count, mut delivered_count, mut resent_count) = (0, 0, 0);
            for _ in 0..1000 {
                assert!(link.admit_message());
                let packets = link.seal_message();
                assert!(packets[0].len() <= max_packet_size);
                packet_count += packets.len();
                let arrivals = packets.into_iter().filter(|_| !random.random_bool(loss_probability));
                delivered_count += link.receive_packets(arrivals);
                link.advance_time(100);
                resent_count += link.return_receipt().len();
            }
            assert_eq!(delivered_count + resent_count, 1000);
            (packet_count, resent_count)
        };
        assert_eq!(transfer_messages(0.0), (1000 * data_count, 0));
        let (packet_count, resent_count) = transfer_messages(0.01);
        // Without parity, 68 or 350 messages would be lost.
        assert!(resent_count <= 5 && packet_count <= 1000 * max_mean_count, "{packet_count}, {resent_count}");
    }
}

#[test]
fn reordered_message_is_not_resent_and_a_lost_one_is_delivered_once() {
    let mut link = Link::new(8948);
    let mut packets = link.seal_message();
    let late_packet = packets.remove(2);
    assert_eq!(link.receive_packets(packets.clone()), 0);
    assert_eq!(link.return_receipt(), []);
    assert_eq!(link.receive_packets(packets.into_iter().chain([late_packet.clone(), late_packet])), 1);
    assert!(!link.receiver.mark_delivered(1));

    let lost_packets = link.seal_message();
    link.advance_time(50);
    let packets = link.seal_message();
    assert_eq!(link.receive_packets(packets), 1);
    assert_eq!(link.return_receipt(), [2]);
    assert!(link.receiver.mark_delivered(2));
    assert_eq!(link.receive_packets(lost_packets), 0);
}

#[test]
fn burst_of_losses_adds_no_parity() {
    for (lost_count, expected_packet_count) in [(3, 9), (4, 7)] {
        let mut link = Link::new(8948);
        let packets = link.seal_message();
        link.receive_packets(packets.into_iter().skip(lost_count));
        link.return_receipt();
        assert_eq!(link.seal_message().len(), expected_packet_count);
    }
}

#[test]
fn missing_receipt_stops_new_messages_and_then_times_out() {
    let mut link = Link::new(8948);
    link.seal_message();
    link.advance_time(ROUND_TRIP_MS + 500);
    assert!(link.admit_message());
    assert!(!link.sender.shows_full_queue(true, link.now));
    link.advance_time(1);
    assert!(!link.admit_message());
    assert_eq!([true, false].map(|is_peer_heard| link.sender.shows_full_queue(is_peer_heard, link.now)), [true, false]);
    for (duration_ms, expected_ids) in [(499, vec![]), (1, vec![1])] {
        link.advance_time(duration_ms);
        link.sender.expire_messages(true, link.now);
        assert_eq!(link.take_lost_ids(), expected_ids);
    }
    assert!(link.admit_message());
}

#[test]
fn black_hole_suspends_segments_and_an_outage_does_not() {
    for is_peer_heard in [true, false] {
        let mut link = Link::new(1448);
        for _ in 0..3 {
            link.seal_message();
            link.advance_time(2000);
            link.sender.expire_messages(is_peer_heard, link.now);
        }
        assert_eq!(link.admit_message(), !is_peer_heard);
        if !is_peer_heard {
            let packets = link.seal_message();
            link.receive_packets(packets);
            assert_eq!(link.return_receipt(), [1, 2, 3]);
            assert!(link.admit_message());
            assert_eq!(link.seal_message().len(), 43);
        }
    }
}

#[test]
fn standing_queue_suspends_segments_and_a_delayed_receipt_does_not() {
    for (queue_delay_ms, receipt_delay_ms, expected) in [(100, 200, true), (101, 0, false)] {
        let mut link = Link::new(8948);
        for _ in 0..3 {
            let packets = link.seal_message();
            link.advance_time(ROUND_TRIP_MS + queue_delay_ms);
            link.receive_packets(packets);
            link.advance_time(receipt_delay_ms);
            assert_eq!(link.return_receipt(), []);
        }
        assert_eq!(link.admit_message(), expected);
    }
}

#[test]
fn full_receive_queue_moves_the_sender_to_tcp() {
    let mut link = Link::new(1448);
    link.has_capacity = false;
    for id in 1..=2 {
        let packets = link.seal_message();
        assert_eq!(link.receive_packets(packets), 0);
        link.advance_time(50);
        assert_eq!(link.return_receipt(), [id]);
    }
    assert!(!link.admit_message());
}

#[test]
fn both_ends_limit_the_rate_and_a_receipt_covers_all_unconfirmed_messages() {
    let mut link = Link::new(8948);
    assert_eq!((0..100).filter(|_| link.admit_message()).count(), 17);
    let mut delivered_count = 0;
    for _ in 0..ReplayWindow::LENGTH {
        let packets = link.seal_message();
        delivered_count += link.receive_packets(packets);
    }
    assert_eq!(link.sender.seal_message(&mut link.cipher, &link.message, link.now, &mut Vec::new()), None);
    assert_eq!((delivered_count, link.return_receipt()), (128, vec![]));
    for _ in 0..10 {
        let packets = link.seal_message();
        delivered_count += link.receive_packets(packets);
    }
    assert_eq!(delivered_count, 134);
}

#[test]
fn long_response_leaves_all_but_its_first_messages_to_tcp() {
    let mut link = Link::new(8948);
    let payload = CodedPayload::new(link.message.payload.bytes.clone());
    link.message = Arc::new(SegmentedMessage { payload, schedule: Schedule::default() });
    assert_eq!((0..100).filter(|_| link.admit_message()).count(), 3);
}

#[test]
fn arbitrary_segments_and_receipts_cause_no_panic() {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    let (mut link, mut random) = (Link::new(1448), rand::rngs::StdRng::seed_from_u64(1));
    let mut delivered_count = 0;
    for packet_number in 1..50_000 {
        link.advance_time(1);
        let header = SegmentHeader {
            message_id: (packet_number / 40u32).wrapping_add(*[0, 0, 0, 0, 1, u32::MAX].choose(&mut random).unwrap()),
            message_size: *[0, 1, 2000, 2000, 2000, 2000, 256 << 10, u32::MAX].choose(&mut random).unwrap(),
            index: random.random_range(0..9),
            is_last: random.random(),
        };
        let mut content = borsh::to_vec(&header).unwrap();
        content.resize(content.len() + [0, 512, 512, 512, 513, 8000].choose(&mut random).unwrap(), 7);
        let arrival = link.receiver.insert_packet(packet_number.into(), &content, link.now, |_| true);
        delivered_count += usize::from(arrival.is_some_and(|arrival| arrival.payload.is_some()));
    }
    assert!(delivered_count > 100, "{delivered_count}");
    link.seal_message();
    for highest_number in [0, 1, 43, 44, u64::MAX] {
        let packets = Report { highest_number, lost_count: u64::MAX };
        let delivered_messages = borsh::from_slice(&[255; 24]).unwrap();
        let receipt = Receipt { packets, burst_lost_count: u64::MAX, delay_us: u32::MAX, delivered_messages };
        link.sender.record_receipt(receipt, link.now);
    }
    assert_eq!(link.take_lost_ids(), [1]);
}
