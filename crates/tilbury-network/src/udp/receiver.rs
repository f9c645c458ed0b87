//! The tasks that read the UDP sockets. Each handles every kind of packet.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quinn_udp::RecvMeta;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep};

use crate::conditions::Direction;
use crate::datagram::cipher::{SEGMENT_FLAG, read_header};
use crate::frame::Route;
use crate::limits::MAX_DATAGRAM_MESSAGE_SIZE;
use crate::session::Session;
use crate::shared::Shared;

/// Number of buffers that one system call fills.
const BUFFER_COUNT: usize = 16;
/// The kernel may join consecutive packets of one peer up to this size.
const BUFFER_SIZE: usize = 64 << 10;

/// Starts a task for each socket.
pub(crate) fn start_receivers(shared: &Arc<Shared>) {
    let buffers = Arc::new(Mutex::new(vec![0; BUFFER_COUNT * BUFFER_SIZE]));
    for socket_index in 0..shared.udp_sockets.all.len() {
        shared.spawn_task(run_receiver(shared.clone(), socket_index, buffers.clone()));
    }
}

async fn run_receiver(shared: Arc<Shared>, socket_index: usize, buffers: Arc<Mutex<Vec<u8>>>) {
    let socket = &shared.udp_sockets.all[socket_index];
    while socket.readable().await.is_ok() {
        let mut read_count = 0;
        let _ = socket.try_io(Interest::READABLE, || {
            read_count = read_packets(&shared, socket, &mut buffers.lock())?;
            // A spare buffer shows that the socket is empty. Reporting that saves the system call that would find it out.
            if read_count < BUFFER_COUNT { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        // The other sockets get their turn after 128 buffers.
        for _ in 0..read_count.max(1) {
            consume_budget().await;
        }
    }
}

/// Handles the packets of one system call, and returns the number of buffers that it has filled.
fn read_packets(shared: &Arc<Shared>, socket: &UdpSocket, buffers: &mut [u8]) -> io::Result<usize> {
    let mut buffers = Vec::from_iter(buffers.chunks_mut(BUFFER_SIZE).map(IoSliceMut::new));
    let mut descriptions = [RecvMeta::default(); BUFFER_COUNT];
    let read_count = shared.udp_sockets.state.recv(socket.into(), &mut buffers, &mut descriptions)?;
    for (buffer, RecvMeta { addr: source, len, stride, .. }) in buffers.iter_mut().zip(descriptions).take(read_count) {
        for packet in buffer[..len].chunks_mut(stride.max(1)) {
            match shared.faults.queue_datagram(Direction::Download, packet.len()) {
                Some(Duration::ZERO) => drop(receive_packet(shared, packet, source)),
                Some(delay) => {
                    let (task_shared, mut packet) = (shared.clone(), packet.to_vec());
                    shared.spawn_task(async move {
                        sleep(delay).await;
                        receive_packet(&task_shared, &mut packet, source);
                    });
                }
                None => {}
            }
        }
    }
    Ok(read_count)
}

fn receive_packet(shared: &Shared, packet: &mut [u8], source: SocketAddr) -> Option<()> {
    let (path_id, packet_number) = read_header(packet)?;
    let session = shared.peers.read().sessions_by_path_id.get(&path_id)?.clone();
    if shared.faults.is_blocked(&session.peer) {
        return None;
    }
    let now = Instant::now();
    if packet_number & SEGMENT_FLAG == 0 {
        receive_shards(shared, &session, packet, source, now)?;
    } else {
        receive_segment(shared, &session, packet, now)?;
    }
    shared.counters.datagrams.received_frames.add(1);
    shared.counters.datagrams.received_bytes.add(packet.len());
    Some(())
}

fn has_capacity(session: &Session, route: Route, size: usize, now: Instant) -> bool {
    route != Route::Sync && session.budget.has_capacity(route, size) && session.is_within_frame_rate(route, now)
}

fn deliver_message(shared: &Shared, session: &Session, route: Route, payload: Bytes) {
    if let Some(permit) = session.budget.try_acquire(route, payload.len()) {
        shared.deliver_message(session, route, payload, permit);
    }
}

fn receive_shards(
    shared: &Shared,
    session: &Session,
    packet: &mut [u8],
    source: SocketAddr,
    now: Instant,
) -> Option<()> {
    let has_capacity = |route| has_capacity(session, route, MAX_DATAGRAM_MESSAGE_SIZE, now);
    let messages = session.path.lock().open_packet(packet, source.port(), now, has_capacity)?;
    session.record_datagram_receipt(now);
    for (route, payload) in messages {
        session.charge_frame(route, &shared.other_frame_bucket, now);
        deliver_message(shared, session, route, payload);
    }
    session.resend_lost_messages();
    Some(())
}

/// A segment does not count as hearing the peer. The bound on a session's silence, on which signers rely, assumes that the
/// packets that were buffered during a pause are read at once, and the segment sockets hold far more than the other one.
fn receive_segment(shared: &Shared, session: &Arc<Session>, packet: &mut [u8], now: Instant) -> Option<()> {
    let has_capacity = |size| has_capacity(session, Route::Bulk, size, now);
    let arrival = session.path.lock().open_segment(packet, now, has_capacity)?;
    if arrival.has_revealed_loss {
        // Each receipt costs a packet, so it counts as a frame, and a peer above its rate gets the periodic ones only.
        if session.charge_frame(Route::Bulk, &shared.other_frame_bucket, now).is_zero() {
            shared.datagram_queue.push_transmissions(session.schedule_loss_receipt(now));
        }
    }
    if let Some(payload) = arrival.payload {
        session.charge_frame(Route::Bulk, &shared.other_frame_bucket, now);
        shared.coalescer.record_message_size(payload.len());
        deliver_message(shared, session, Route::Bulk, payload);
    }
    Some(())
}
