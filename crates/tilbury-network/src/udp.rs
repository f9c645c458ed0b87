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
use crate::datagram::shards::{SHARD_OVERHEAD, Shard};
use crate::frame::Route;
use crate::limits::MAX_DATAGRAM_MESSAGE_SIZE;
use crate::session::Session;
use crate::shared::Shared;

/// The requested size of the receive buffer, which all peers share. Linux lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_SIZE: usize = 4 << 20;
/// Time after its release at which a transmission that still waits for the socket is dropped.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);

pub(crate) fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_SIZE)?;
    UdpSocket::from_std(socket)
}

/// Returns the number of the first `shards` that fit one packet.
fn count_fitting_shards(shards: &[Shard]) -> usize {
    let mut size = 0;
    let is_fitting = |shard: &&Shard| {
        size += shard.content.len() + SHARD_OVERHEAD;
        size <= MAX_CONTENT_SIZE
    };
    shards.iter().take_while(is_fitting).count()
}

pub(crate) async fn run_sender(shared: Arc<Shared>, socket: Arc<UdpSocket>) {
    loop {
        let transmissions = shared.datagram_queue.pop_released().await;
        let first_release_time = transmissions[0].release_time;
        let is_late = first_release_time.elapsed() > MAX_QUEUE_DELAY;
        // The transmissions for one peer share packets.
        for group in transmissions.into_iter().into_group_map_by(|it| Arc::as_ptr(&it.session).addr()).into_values() {
            let session = group[0].session.clone();
            let shards: Vec<_> = group.into_iter().flat_map(|transmission| transmission.shards).collect();
            send_shards(&shared, &socket, &session, &shards, is_late).await;
        }
    }
}

/// Sends at least one packet. A dropped packet uses up its number, so that the peer reports it as lost.
async fn send_shards(shared: &Shared, socket: &Arc<UdpSocket>, session: &Session, mut shards: &[Shard], is_late: bool) {
    let counters = &shared.counters.datagrams;
    loop {
        let (packet_shards, remaining_shards) = shards.split_at(count_fitting_shards(shards));
        let Some((packet, address)) = session.path.lock().seal_packet(packet_shards) else { return };
        counters.sent_frames.add(1);
        counters.sent_bytes.add(packet.len());
        match shared.faults.queue_datagram(Direction::Upload, packet.len()) {
            _ if is_late => counters.dropped_frames.add(1),
            _ if shared.faults.is_blocked(&session.peer) => {}
            // An error, such as that of a firewall, is a lost packet.
            Some(Duration::ZERO) => drop(socket.send_to(&packet, address).await),
            Some(delay) => {
                let socket = socket.clone();
                shared.spawn_task(async move {
                    sleep(delay).await;
                    let _ = socket.send_to(&packet, address).await;
                });
            }
            None => {}
        }
        shards = remaining_shards;
        if shards.is_empty() {
            return;
        }
    }
}

pub(crate) async fn run_receiver(shared: Arc<Shared>, socket: Arc<UdpSocket>) {
    let mut buffer = [0; MAX_PACKET_SIZE];
    loop {
        let Ok((size, source)) = socket.recv_from(&mut buffer).await else { continue };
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
    let has_capacity = |route| route != Route::Sync && session.budget.has_capacity(route, MAX_DATAGRAM_MESSAGE_SIZE);
    let messages = session.path.lock().open_packet(packet, source.port(), Instant::now(), has_capacity)?;
    session.record_receipt(Route::Consensus);
    shared.counters.datagrams.received_frames.add(1);
    shared.counters.datagrams.received_bytes.add(packet.len());
    for (route, payload) in messages {
        let permit = session.budget.try_acquire(route, payload.len())?;
        shared.deliver_message(&session, route, payload, permit);
    }
    Some(())
}
