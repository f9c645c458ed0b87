//! The task that sends the segments of all peers, one message at a time and at the rate of the link.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::shard_sender::pass_injected_link;
use crate::session::SegmentTransmission;
use crate::shared::Shared;
use crate::token_bucket::{TokenBucket, compute_transfer_time};

/// The rate of all segments together: a link of 1 Gbit/s, less the headers of full packets and the votes. A broadcast has
/// megabytes, which would overflow the queue of a switch or of a virtual interface if they left at once.
const BYTES_PER_SECOND: u64 = 118_000_000;
/// This much time's worth of that rate may leave at once. The task then sleeps for half of it, so a late timer wastes none.
const BURST_DURATION: Duration = Duration::from_millis(8);
/// Time in the queue after which a message uses TCP, which may find that the link is faster.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// Time for which a message waits for the send buffer. Half of that drains in 4 ms at 1 Gbit/s. A slower link is TCP's,
/// and the packets that queue for one slow interface must not stop those of the others.
const SOCKET_TIMEOUT: Duration = Duration::from_millis(20);

pub(crate) async fn run_segment_sender(shared: Arc<Shared>) {
    let (mut pacer, mut packets) = (TokenBucket::default(), Vec::new());
    loop {
        let transmission = shared.segment_queue.pop_released().await;
        let sent_size = send_message(&shared, transmission, &mut packets).await;
        let backlog = pacer.consume(Instant::now(), compute_transfer_time(sent_size, BYTES_PER_SECOND));
        if backlog > BURST_DURATION {
            sleep(backlog - BURST_DURATION / 2).await;
        }
    }
}

/// Sends one message to one peer, and returns the size of its packets. `packets` is a buffer.
async fn send_message(shared: &Shared, transmission: SegmentTransmission, packets: &mut Vec<u8>) -> usize {
    let (SegmentTransmission { session, message, release_time }, now) = (transmission, Instant::now());
    let has_room = now - release_time <= MAX_QUEUE_DELAY && !shared.uplink.lock().is_congested(now);
    let sealed = has_room.then(|| session.path.lock().seal_segments(&message, now, packets)).flatten();
    let Some((packet_size, address)) = sealed else {
        session.send_by_tcp(&message, None);
        return 0;
    };
    let counters = &shared.counters.datagrams;
    counters.sent_frames.add(packets.len() / packet_size);
    counters.sent_bytes.add(packets.len());
    shared.coalescer.record_message_size(message.payload.bytes.len());
    let sealed_size = packets.len();
    if shared.faults.affects_datagrams(&session.peer) {
        let passing =
            packets.chunks(packet_size).filter(|packet| pass_injected_link(shared, &session, packet, address));
        *packets = Vec::from_iter(passing).concat();
    }
    let result = timeout(SOCKET_TIMEOUT, shared.udp_sockets.send_segments(packets, packet_size, address)).await;
    if !matches!(result, Ok(Ok(()))) {
        counters.dropped_frames.add(sealed_size / packet_size);
        session.path.lock().segment_sender.record_send_failure();
        session.resend_lost_messages();
    }
    sealed_size
}
