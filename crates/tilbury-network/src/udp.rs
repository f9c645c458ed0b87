//! The tasks that write and read the node's UDP socket.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep};

use crate::conditions::Direction;
use crate::datagram::cipher::read_path_id;
use crate::datagram::path::{MAX_CONTENT_SIZE, MAX_PACKET_SIZE};
use crate::datagram::shards::Shard;
use crate::frame::Route;
use crate::limits::MAX_DATAGRAM_MESSAGE_SIZE;
use crate::session::{Session, Transmission};
use crate::shared::Shared;

/// The requested size of the receive buffer, which all peers share. Linux lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_SIZE: usize = 4 << 20;
/// The same for the send buffer and `net.core.wmem_max`. It holds the burst of a broadcast.
const SEND_BUFFER_SIZE: usize = 512 << 10;
/// Time after its release at which a transmission is dropped, as after a pause of the process.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);

pub(crate) fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_SIZE)?;
    SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_SIZE)?;
    UdpSocket::from_std(socket)
}

/// Returns the number of the first `shards` that fit one packet.
fn count_fitting_shards(shards: &[Shard]) -> usize {
    let mut size = 0;
    let is_fitting = |shard: &&Shard| {
        size += shard.get_size();
        size <= MAX_CONTENT_SIZE
    };
    shards.iter().take_while(is_fitting).count()
}

pub(crate) async fn run_sender(shared: Arc<Shared>) {
    loop {
        let transmissions = shared.datagram_queue.pop_released().await;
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
        let Some((packet, address)) = session.path.lock().seal_packet(packet_shards) else { return Ok(()) };
        counters.sent_frames.add(1);
        counters.sent_bytes.add(packet.len());
        match shared.faults.queue_datagram(Direction::Upload, packet.len()) {
            _ if is_late => counters.dropped_frames.add(1),
            _ if shared.faults.is_blocked(&session.peer) => {}
            Some(Duration::ZERO) => {
                let result = SockRef::from(&*shared.udp_socket).send_to(&packet, &address.into());
                result.inspect_err(|_| counters.dropped_frames.add(1)).map_err(|_| sent_count)?;
            }
            Some(delay) => {
                let socket = shared.udp_socket.clone();
                shared.spawn_task(async move {
                    sleep(delay).await;
                    let _ = socket.send_to(&packet, address).await;
                });
            }
            None => {}
        }
        sent_count += packet_shards.len();
        if sent_count == shards.len() {
            return Ok(());
        }
    }
}

pub(crate) async fn run_receiver(shared: Arc<Shared>) {
    let mut buffer = [0; MAX_PACKET_SIZE];
    loop {
        let Ok((size, source)) = shared.udp_socket.recv_from(&mut buffer).await else { continue };
        match shared.faults.queue_datagram(Direction::Download, size) {
            Some(Duration::ZERO) => drop(receive_packet(&shared, &mut buffer[..size], source)),
            Some(delay) => {
                let (task_shared, mut packet) = (shared.clone(), buffer[..size].to_vec());
                shared.spawn_task(async move {
                    sleep(delay).await;
                    receive_packet(&task_shared, &mut packet, source);
                });
            }
            None => {}
        }
    }
}

fn receive_packet(shared: &Shared, packet: &mut [u8], source: SocketAddr) -> Option<()> {
    let session = shared.peers.read().sessions_by_path_id.get(&read_path_id(packet)?)?.clone();
    if shared.faults.is_blocked(&session.peer) {
        return None;
    }
    let now = Instant::now();
    let has_capacity = |route| {
        route != Route::Sync
            && session.budget.has_capacity(route, MAX_DATAGRAM_MESSAGE_SIZE)
            && session.is_within_frame_rate(route, now)
    };
    let messages = session.path.lock().open_packet(packet, source.port(), now, has_capacity)?;
    session.record_datagram_receipt(now);
    shared.counters.datagrams.received_frames.add(1);
    shared.counters.datagrams.received_bytes.add(packet.len());
    for (route, payload) in messages {
        session.charge_frame(route, &shared.other_frame_bucket, now);
        let permit = session.budget.try_acquire(route, payload.len())?;
        shared.deliver_message(&session, route, payload, permit);
    }
    Some(())
}
