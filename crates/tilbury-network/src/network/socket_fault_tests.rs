//! Faults of one transport or packet size. Socket filters drop the packets in the kernel, as a firewall does.

use bytes::Bytes;
use futures_util::FutureExt;
use nix::libc::{BPF_JGT, BPF_JMP, BPF_LD, BPF_LEN, BPF_RET};
use socket2::{SockFilter, SockRef};
use tilbury_types::fixtures::derive_network_key;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::tests::build_config;
use super::*;
use crate::limits::MAX_SEGMENTED_MESSAGE_SIZE;
use crate::shared_stream::MonitoredStream;
use crate::socket::Delivery;
use crate::udp::sockets::UdpSockets;
use crate::{DatagramState, Event};

const TIMEOUT: Duration = Duration::from_secs(30);

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "condition is false after {TIMEOUT:?}");
        sleep(Duration::from_millis(10)).await;
    }
}

fn build_dialer_config(address: impl ToString) -> NetworkConfig {
    let network_key = derive_network_key(0).get_network_key();
    build_config(1, vec![Endpoint { network_key, address: address.to_string() }])
}

fn has_state(network: &Network, expected: &[DatagramState]) -> bool {
    network.list_peer_states().iter().any(|state| expected.contains(&state.datagram_state))
}

/// Returns a listener and its dialer, once both use datagrams.
async fn start_pair() -> [(Network, Receivers); 2] {
    let listener = Network::start(build_config(0, Vec::new())).unwrap();
    let dialer = Network::start(build_dialer_config(listener.0.listen_address)).unwrap();
    wait_until(|| [&listener.0, &dialer.0].iter().all(|it| has_state(it, &[DatagramState::Clean]))).await;
    [listener, dialer]
}

fn send_message(network: &Network, priority: Priority, size: usize) {
    let message = Outbound { to: network.get_peers(), priority, expiry_us: u64::MAX, payload: vec![0; size].into() };
    network.send_messages(0, [(message, Duration::ZERO)]);
}

async fn receive_bulk(receivers: &mut Receivers) -> Bytes {
    timeout(TIMEOUT, receivers.bulk.recv()).await.unwrap().unwrap().payload
}

/// Makes `socket` drop each inbound packet above `max_size` bytes, its transport header included.
fn drop_packets_above(socket: SockRef<'_>, max_size: u32) {
    let program = [(BPF_LD | BPF_LEN, 0, 0), (BPF_JMP | BPF_JGT, 1, max_size), (BPF_RET, 0, u32::MAX), (BPF_RET, 0, 0)];
    socket.attach_filter(&program.map(|(code, jump, operand)| SockFilter::new(code as u16, jump, 0, operand))).unwrap();
}

#[tokio::test]
async fn replaces_a_session_whose_connection_drops_packets() {
    for (priority, route) in [Priority::Consensus, Priority::Gossip, Priority::Sync].map(|it| (it, Route::from(it))) {
        let [(receiver, mut receivers), (sender, _receivers)] = start_pair().await;
        let session = receiver.shared.list_sessions().remove(0);
        // Only a write makes either end inspect its socket again.
        for session in [&session, &sender.shared.list_sessions()[0]] {
            let is_idle = |stream: &mut MonitoredStream| !stream.is_stalled() && stream.delivery == Delivery::Complete;
            wait_until(|| session.inspect_stream(route, is_idle) == Some(true)).await;
        }
        session.inspect_stream(route, |stream| drop_packets_above(stream.get_socket().into(), 0)).unwrap();
        send_message(&sender, priority, MAX_SEGMENTED_MESSAGE_SIZE + 1);
        // No silence timeout runs on `route`, so only the missing acknowledgements can end the session.
        let replacement = wait_until(|| [&sender, &receiver].iter().all(|it| it.get_metrics().session_count > 1));
        sender.shared.list_sessions()[0].pause_reading(route, session.pause_reading(route, replacement)).await;
        send_message(&sender, Priority::Gossip, MAX_SEGMENTED_MESSAGE_SIZE + 1);
        assert_eq!(receive_bulk(&mut receivers).await.len(), MAX_SEGMENTED_MESSAGE_SIZE + 1);
    }
}

/// Returns the first check at which a session times out, if its process is paused from 1,000 to 3,400 ms.
async fn find_timeout_ms(last_read_ms: u64) -> Option<u64> {
    let [(network, _receivers), _peer] = start_pair().await;
    // Nothing below yields, so the network's own tasks neither read nor check the session.
    let (session, start_time) = (network.shared.list_sessions().remove(0), Instant::now());
    let to_time = |time_ms| start_time + Duration::from_millis(time_ms);
    (0..=1000).step_by(100).chain((3400..10_000).step_by(100)).find(|time_ms| {
        session.record_datagram_receipt(to_time(last_read_ms.min(*time_ms)));
        session.has_timed_out(to_time(*time_ms))
    })
}

#[tokio::test]
async fn frames_that_were_buffered_during_a_pause_do_not_prolong_a_session() {
    // In the first two cases, the backlog is read before and after the first check.
    for (last_read_ms, expected) in [(3399, Some(4000)), (3450, Some(4100)), (3750, Some(6700)), (10_000, None)] {
        assert_eq!(find_timeout_ms(last_read_ms).await, expected, "last read at {last_read_ms} ms");
    }
}

/// Forwards TCP and UDP to `target`. Once `stall` is cancelled, the existing connections forward nothing.
async fn run_proxy((listener, sockets): (TcpListener, UdpSockets), target: SocketAddr, stall: CancellationToken) {
    let socket = sockets.get_shard_socket();
    let (mut buffer, mut dialer_address) = ([0; 2048], target);
    loop {
        tokio::select! {
            Ok((mut inbound, _)) = listener.accept() => {
                let stall = if stall.is_cancelled() { CancellationToken::new() } else { stall.clone() };
                tokio::spawn(async move {
                    let mut outbound = TcpStream::connect(target).await.unwrap();
                    stall.run_until_cancelled(tokio::io::copy_bidirectional(&mut inbound, &mut outbound)).await;
                    std::future::pending::<()>().await;
                });
            }
            Ok((size, source)) = socket.recv_from(&mut buffer) => {
                dialer_address = if source == target { dialer_address } else { source };
                socket.send_to(&buffer[..size], if source == target { dialer_address } else { target }).await.unwrap();
            }
        }
    }
}

#[tokio::test]
async fn replaces_a_session_whose_pings_are_acknowledged_and_not_answered() {
    let (listener, _receivers) = Network::start(build_config(0, Vec::new())).unwrap();
    let (sockets, stall) = (bind_sockets(([127, 0, 0, 1], 0).into()).unwrap(), CancellationToken::new());
    let (dialer, _receivers) = Network::start(build_dialer_config(sockets.0.local_addr().unwrap())).unwrap();
    tokio::spawn(run_proxy(sockets, listener.listen_address, stall.clone()));
    wait_until(|| [&listener, &dialer].iter().all(|it| has_state(it, &[DatagramState::Clean]))).await;
    for session in [&listener, &dialer].iter().flat_map(|it| it.shared.list_sessions()) {
        // A pause that never ends disables the silence timeouts of the other connections.
        for route in [Route::Bulk, Route::Sync] {
            session.pause_reading(route, std::future::pending::<()>()).now_or_never();
        }
    }
    stall.cancel();
    wait_until(|| dialer.get_metrics().session_count > 1).await;
}

#[tokio::test]
async fn uses_tcp_while_a_path_drops_large_datagrams() {
    let [(receiver, mut receivers), (sender, _receivers)] = start_pair().await;
    // The session's first probe succeeds, so that only a lost message can start the next one.
    wait_until(|| receiver.get_metrics().datagrams.received_byte_count > 2000).await;
    drop_packets_above(receiver.shared.udp_sockets.get_shard_socket().into(), 1000);
    let proposals = async {
        loop {
            send_message(&sender, Priority::Consensus, 1100);
            sleep(Duration::from_secs(3)).await;
        }
    };
    tokio::select! { () = wait_until(|| has_state(&sender, &[DatagramState::SizeLimited])) => {}, () = proposals => {} }
    wait_until(|| sender.get_metrics().is_udp_blocked).await;
    for priority in [Priority::Gossip, Priority::Fetch] {
        send_message(&sender, priority, 1101);
        assert_eq!(receive_bulk(&mut receivers).await.len(), 1101);
    }
    assert!(!receiver.get_metrics().is_udp_blocked);

    SockRef::from(receiver.shared.udp_sockets.get_shard_socket()).detach_filter().unwrap();
    wait_until(|| has_state(&sender, &[DatagramState::Clean, DatagramState::Lossy])).await;
}

#[tokio::test]
async fn segments_have_their_own_sockets_and_use_tcp_if_those_drop_them() {
    let [(receiver, mut receivers), (sender, _receivers)] = start_pair().await;
    send_message(&sender, Priority::Gossip, 60_000);
    assert_eq!(receive_bulk(&mut receivers).await.len(), 60_000);
    assert_eq!(receiver.get_metrics().bulk.received_byte_count, 0);
    receiver.shared.udp_sockets.all[1..].iter().for_each(|socket| drop_packets_above(socket.into(), 0));
    while receivers.events.try_recv().is_ok() {}
    for priority in [Priority::Gossip, Priority::Consensus] {
        send_message(&sender, priority, 3000);
    }
    let event = timeout(TIMEOUT, receivers.events.recv()).await;
    assert!(matches!(event, Ok(Some(Event::Message(_)))), "{event:?}");
    assert_eq!(receive_bulk(&mut receivers).await.len(), 3000);
    assert_eq!(receiver.get_metrics().bulk.received_byte_count, 3000);
}

#[tokio::test]
async fn sends_by_tcp_what_the_udp_socket_does_not_accept() {
    let [(_receiver, mut receivers), (sender, _receivers)] = start_pair().await;
    while receivers.events.try_recv().is_ok() {}
    // Loopback never fills a send buffer. Linux reports ENOTCONN here, and still fails each later send.
    for socket in &sender.shared.udp_sockets.all {
        let _ = SockRef::from(socket).shutdown(std::net::Shutdown::Write);
    }
    for priority in [Priority::Consensus, Priority::Gossip, Priority::Fetch] {
        send_message(&sender, priority, 3000);
    }
    assert_eq!([receive_bulk(&mut receivers).await.len(), receive_bulk(&mut receivers).await.len()], [3000; 2]);
    let event = timeout(TIMEOUT, receivers.events.recv()).await;
    assert!(matches!(event, Ok(Some(Event::Message(_)))), "{event:?}");
}

#[tokio::test]
async fn connects_although_the_first_addresses_of_a_name_are_other_services() {
    let [seed, other_node] = [0, 2].map(|index| Network::start(build_config(index, Vec::new())).unwrap());
    let silent_service = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [other_node.0.listen_address, silent_service.local_addr().unwrap(), seed.0.listen_address];
    let config = build_dialer_config(addresses.map(|address| address.to_string()).join(","));
    let split_name: Lookup = |name| async move { Ok(name.split(',').map(|it| it.parse().unwrap()).collect()) }.boxed();
    let (dialer, _receivers) = Network::start_with_lookup(config, None, split_name).unwrap();
    wait_until(|| dialer.get_peers() == [seed.0.shared.local_key]).await;
}
