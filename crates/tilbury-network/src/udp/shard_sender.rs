//! The task that sends the shards of all peers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use socket2::SockRef;
use tokio::time::{Instant, sleep};

use crate::conditions::Direction;
use crate::datagram::path::MAX_CONTENT_SIZE;
use crate::datagram::shards::Shard;
use crate::frame::Route;
use crate::session::{Session, Transmission};
use crate::shared::Shared;

/// Time after its release at which a transmission is dropped, as after a pause of the process.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);

/// Returns the number of the first `shards` that fit one packet.
fn count_fitting_shards(shards: &[Shard]) -> usize {
    let mut size = 0;
    let is_fitting = |shard: &&Shard| {
        size += shard.get_size();
        size <= MAX_CONTENT_SIZE
    };
    shards.iter().take_while(is_fitting).count()
}

pub(crate) async fn run_shard_sender(shared: Arc<Shared>) {
    loop {
        let transmissions = shared.datagram_queue.pop_released_group().await;
        let is_late = transmissions[0].release_time.elapsed() > MAX_QUEUE_DELAY;
        let transmissions = transmissions.into_iter().filter(|transmission| !transmission.is_replaced());
        for group in transmissions.into_group_map_by(|it| Arc::as_ptr(&it.session).addr()).into_values() {
            send_transmissions(&shared, &group, is_late);
            tokio::task::coop::consume_budget().await;
        }
    }
}

/// Sends the `transmissions` of one peer, which share packets.
///
/// It never waits for the socket: the packets that queue for one slow link can fill the buffer that all peers share. The
/// messages that the socket does not accept use the peer's own connections.
fn send_transmissions(shared: &Shared, transmissions: &[Transmission], is_late: bool) {
    let session = &transmissions[0].session;
    let shards: Vec<_> = transmissions.iter().flat_map(|transmission| &transmission.shards).cloned().collect();
    if let Err(mut sent_count) = send_shards(shared, session, &shards, is_late) {
        for transmission in transmissions {
            transmission.fall_back_to_tcp(sent_count);
            sent_count = sent_count.saturating_sub(transmission.shards.len());
        }
        session.send_heartbeat_if_idle(Route::Consensus, Instant::now());
    }
}

/// Sends at least one packet. A dropped packet uses up its number, so that the peer reports it as lost.
///
/// If the socket does not accept a packet, the error is the number of `shards` before it.
fn send_shards(shared: &Shared, session: &Session, shards: &[Shard], is_late: bool) -> Result<(), usize> {
    let (counters, mut sent_count) = (&shared.counters.datagrams, 0);
    loop {
        let packet_shards = &shards[sent_count..][..count_fitting_shards(&shards[sent_count..])];
        let Some((packet, address)) = session.path.lock().seal_packet(packet_shards, Instant::now()) else {
            return Ok(());
        };
        counters.sent_frames.add(1);
        counters.sent_bytes.add(packet.len());
        if is_late {
            counters.dropped_frames.add(1);
        } else if pass_injected_link(shared, session, &packet, address) {
            let result = SockRef::from(shared.udp_sockets.get_shard_socket()).send_to(&packet, &address.into());
            result.inspect_err(|_| counters.dropped_frames.add(1)).map_err(|_| sent_count)?;
        }
        sent_count += packet_shards.len();
        if sent_count == shards.len() {
            return Ok(());
        }
    }
}

/// Applies the injected conditions to `packet`, and returns whether the caller sends it. A delayed one is sent later.
pub(super) fn pass_injected_link(shared: &Shared, session: &Session, packet: &[u8], address: SocketAddr) -> bool {
    match shared.faults.queue_datagram(Direction::Upload, packet.len()) {
        _ if shared.faults.is_blocked(&session.peer) => false,
        Some(Duration::ZERO) => true,
        Some(delay) => {
            let (sockets, packet) = (shared.udp_sockets.clone(), packet.to_vec());
            shared.spawn_task(async move {
                sleep(delay).await;
                let _ = sockets.get_shard_socket().send_to(&packet, address).await;
            });
            false
        }
        None => false,
    }
}
