//! Networks on loopback sockets.

mod closed_mesh;
mod datagrams;
mod limited_links;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, Instant};

use tilbury_network::limits::*;
use tilbury_network::*;
use tilbury_types::{ChainId, Ed25519SecretKey, Endpoint, NetworkKey, Outbound, Priority};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(30);

struct Node {
    key: NetworkKey,
    network: Network,
    receivers: Receivers,
}

fn build_config(index: u16, seeds: &[&Node]) -> NetworkConfig {
    let mut seed = [7; 32];
    seed[..2].copy_from_slice(&index.to_le_bytes());
    NetworkConfig {
        listen_address: "127.0.0.1:0".parse().unwrap(),
        advertised_address: None,
        secret_key: Ed25519SecretKey::from_seed(seed),
        process_key: Ed25519SecretKey::from_seed(rand::random()),
        chain_id: ChainId::ZERO,
        hello: format!("hello {index}").into(),
        seeds: seeds.iter().map(|node| node.get_endpoint()).collect(),
    }
}

impl Node {
    fn start(config: NetworkConfig) -> Self {
        let key = config.secret_key.get_network_key();
        let (network, receivers) = Network::start(config).unwrap();
        Self { key, network, receivers }
    }

    fn get_endpoint(&self) -> Endpoint {
        Endpoint { network_key: self.key, address: self.network.get_listen_address().to_string() }
    }

    async fn receive_event(&mut self) -> Event {
        timeout(TIMEOUT, self.receivers.events.recv()).await.unwrap().unwrap()
    }

    async fn expect_connected(&mut self, expected_peer: NetworkKey) -> Bytes {
        match self.receive_event().await {
            Event::Connected(message) if message.peer == expected_peer => message.payload,
            event => panic!("expected Connected, got {event:?}"),
        }
    }

    async fn expect_disconnected(&mut self, expected_peer: NetworkKey) {
        let event = self.receive_event().await;
        assert!(matches!(event, Event::Disconnected(peer) if peer == expected_peer), "got {event:?}");
    }

    async fn receive_consensus(&mut self) -> Bytes {
        match self.receive_event().await {
            Event::Message(message) => message.payload,
            event => panic!("expected Message, got {event:?}"),
        }
    }

    async fn receive_bulk(&mut self) -> Message {
        timeout(TIMEOUT, self.receivers.bulk.recv()).await.unwrap().unwrap()
    }

    fn send_together(
        &self,
        to: &[NetworkKey],
        priority: Priority,
        messages: impl IntoIterator<Item = (Bytes, Duration)>,
    ) {
        let to_outbound = |payload| Outbound { to: to.to_vec(), priority, expiry_us: u64::MAX, payload };
        self.network.send_messages(0, messages.into_iter().map(|(payload, delay)| (to_outbound(payload), delay)));
    }

    fn send_message(&self, peer: NetworkKey, priority: Priority, payload: Bytes) {
        self.send_together(&[peer], priority, [(payload, Duration::ZERO)]);
    }

    fn broadcast_message(&self, priority: Priority, payload: Bytes) {
        self.send_together(&self.network.get_peers(), priority, [(payload, Duration::ZERO)]);
    }

    fn set_delay(&self, peer: NetworkKey, delay: Duration) {
        self.network
            .set_link_conditions(LinkConditions { delays: HashMap::from([(peer, delay)]), ..Default::default() });
    }
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "condition is false after {TIMEOUT:?}");
        sleep(Duration::from_millis(5)).await;
    }
}

async fn start_pair() -> (Node, Node) {
    let mut first = Node::start(build_config(0, &[]));
    let mut second = Node::start(build_config(1, &[&first]));
    assert_eq!(first.expect_connected(second.key).await, "hello 1");
    assert_eq!(second.expect_connected(first.key).await, "hello 0");
    (first, second)
}

fn build_payload(size: usize) -> Bytes {
    (0..size).map(|index| (index % 251) as u8).collect()
}

#[tokio::test]
async fn delivers_sync_messages_to_their_own_receiver() {
    let (first, mut second) = start_pair().await;
    first.send_message(second.key, Priority::Sync, build_payload(70_000));
    let message = timeout(TIMEOUT, second.receivers.sync.recv()).await.unwrap().unwrap();
    assert_eq!((message.peer, message.payload), (first.key, build_payload(70_000)));
}

#[tokio::test]
async fn delivers_messages_up_to_size_limits() {
    let (first, mut second) = start_pair().await;
    for size in [0, 1, 70_000, MAX_CONSENSUS_MESSAGE_SIZE + 1, MAX_CONSENSUS_MESSAGE_SIZE] {
        first.send_message(second.key, Priority::Consensus, build_payload(size));
    }
    for size in [MAX_BULK_MESSAGE_SIZE + 1, MAX_BULK_MESSAGE_SIZE] {
        first.broadcast_message(Priority::Gossip, build_payload(size));
    }
    let mut payloads = BTreeSet::new();
    for _ in 0..4 {
        payloads.insert(second.receive_consensus().await);
    }
    assert!(payloads == [0, 1, 70_000, MAX_CONSENSUS_MESSAGE_SIZE].map(build_payload).into());
    let message = second.receive_bulk().await;
    assert!(message.peer == first.key && message.payload == build_payload(MAX_BULK_MESSAGE_SIZE));
    let metrics = first.network.get_metrics();
    assert_eq!((metrics.consensus.dropped_frame_count, metrics.bulk.dropped_frame_count), (1, 1));
    assert_eq!(second.network.get_metrics().bulk.received_byte_count, MAX_BULK_MESSAGE_SIZE as u64);
}

#[tokio::test]
async fn forms_full_mesh_from_one_seed() {
    let seed = Node::start(build_config(0, &[]));
    let nodes: Vec<_> = (1..8).map(|index| Node::start(build_config(index, &[&seed]))).collect();
    wait_until(|| nodes.iter().all(|node| node.network.get_peers().len() == 7)).await;
}

#[tokio::test]
async fn resolves_simultaneous_dials_to_one_session() {
    let nodes: Vec<_> = (0..8).map(|index| Node::start(build_config(index, &[]))).collect();
    nodes.iter().for_each(|node| node.network.set_known_peers(nodes.iter().map(Node::get_endpoint).collect()));
    wait_until(|| nodes.iter().all(|node| node.network.get_peers().len() == 7)).await;
    sleep(CONSENSUS_LIMITS.silence_timeout + Duration::from_millis(500)).await;
    assert_eq!(nodes.iter().map(|node| node.network.get_metrics().session_count).collect::<Vec<_>>(), [7; 8]);
}

#[tokio::test]
async fn reconnects_to_restarted_peer() {
    let (mut first, second) = start_pair().await;
    let peer = second.key;
    drop(second);
    let mut restarted = Node::start(build_config(1, &[&first]));
    first.expect_disconnected(peer).await;
    first.expect_connected(peer).await;
    first.send_message(peer, Priority::Gossip, "batch".into());
    assert_eq!(restarted.receive_bulk().await.payload, "batch");
}

#[tokio::test]
async fn keeps_first_of_two_processes_with_one_key() {
    let (mut first, second) = start_pair().await;
    let duplicate = Node::start(build_config(1, &[&first]));
    wait_until(|| duplicate.network.get_metrics().failed_dial_count >= 3).await;
    assert_eq!((first.network.get_metrics().session_count, duplicate.network.get_metrics().session_count), (1, 0));

    // The original process loses power: it is silent, and its sockets stay open.
    second
        .network
        .set_link_conditions(LinkConditions { blocked_peers: HashSet::from([first.key]), ..Default::default() });
    first.expect_disconnected(second.key).await;
    wait_until(|| duplicate.network.get_peers() == [first.key]).await;
}

#[tokio::test]
async fn refuses_other_chain_and_unexpected_key() {
    let first = Node::start(build_config(0, &[]));
    let other_chain = Node::start(NetworkConfig { chain_id: ChainId([1; 32]), ..build_config(1, &[&first]) });
    let seeds = vec![Endpoint { network_key: other_chain.key, ..first.get_endpoint() }];
    let wrong_key = Node::start(NetworkConfig { seeds, ..build_config(2, &[]) });
    wait_until(|| [&other_chain, &wrong_key].iter().all(|node| node.network.get_metrics().failed_dial_count >= 2))
        .await;
    assert_eq!([first, other_chain, wrong_key].map(|node| node.network.get_metrics().session_count), [0; 3]);
}

#[tokio::test]
async fn reports_invalid_configuration() {
    let first = Node::start(build_config(0, &[]));
    let listen_address = first.network.get_listen_address();
    let result = Network::start(NetworkConfig { listen_address, ..build_config(1, &[]) });
    assert!(matches!(result, Err(StartError::Listen { address, .. }) if address == listen_address));
    let result = Network::start(NetworkConfig { hello: vec![0; MAX_HELLO_SIZE + 1], ..build_config(1, &[]) });
    assert_eq!(result.unwrap_err().to_string(), "hello has 1025 bytes, above the limit of 1024");
}

#[tokio::test]
async fn closes_malformed_and_idle_connections() {
    let (first, mut second) = start_pair().await;
    for input in [&b"GET / HTTP/1.1\r\n\r\n"[..], b""] {
        let mut socket = TcpStream::connect(first.network.get_listen_address()).await.unwrap();
        socket.write_all(input).await.unwrap();
        timeout(TIMEOUT, socket.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    }
    first.broadcast_message(Priority::Consensus, "vote".into());
    assert_eq!(second.receive_consensus().await, "vote");
}

#[tokio::test]
async fn slow_peer_loses_only_its_own_bulk_messages() {
    let (first, mut slow) = start_pair().await;
    let mut fast = Node::start(build_config(2, &[&first]));
    wait_until(|| [&first, &slow, &fast].iter().all(|node| node.network.get_peers().len() == 2)).await;
    slow.expect_connected(fast.key).await;
    let payload = build_payload(MAX_BULK_MESSAGE_SIZE);
    for _ in 0..3 * BULK_LIMITS.send_queue_size / payload.len() {
        first.broadcast_message(Priority::Gossip, payload.clone());
        assert_eq!(fast.receive_bulk().await.payload.len(), payload.len());
    }
    let metrics = first.network.get_metrics().bulk;
    assert!(metrics.dropped_frame_count > 0 && metrics.send_queue_size <= BULK_LIMITS.send_queue_size as u64);
    assert!(slow.network.get_metrics().bulk.receive_queue_size <= BULK_LIMITS.receive_queue_size as u64);
    first.broadcast_message(Priority::Consensus, "vote".into());
    assert_eq!(slow.receive_consensus().await, "vote");
}

#[tokio::test]
async fn keeps_session_while_application_holds_all_permits() {
    let (first, mut second) = start_pair().await;
    for _ in 0..3 {
        first.broadcast_message(Priority::Consensus, build_payload(MAX_CONSENSUS_MESSAGE_SIZE));
    }
    sleep(CONSENSUS_LIMITS.silence_timeout + Duration::from_millis(500)).await;
    assert_eq!(second.receivers.events.len(), 1);
    for _ in 0..3 {
        assert_eq!(second.receive_consensus().await.len(), MAX_CONSENSUS_MESSAGE_SIZE);
    }
}

/// Sends a burst and a further second's worth of messages. The last is due after 999.5 ms, and load can only delay it.
async fn check_frame_rate(first: Node, mut second: Node) {
    let (start_time, message_count) = (Instant::now(), 2 * CONSENSUS_LIMITS.frames_per_second);
    (0..message_count).for_each(|index| first.broadcast_message(Priority::Consensus, index.to_string().into()));
    let mut payloads = BTreeSet::new();
    while payloads.len() < message_count as usize {
        payloads.insert(second.receive_consensus().await);
    }
    assert!(start_time.elapsed() >= Duration::from_millis(990), "got {:?}", start_time.elapsed());
}

#[tokio::test]
async fn limits_frame_rate() {
    let mut first = Node::start(build_config(0, &[]));
    datagrams::set_loss(&first, 100);
    let mut second = Node::start(build_config(1, &[&first]));
    first.expect_connected(second.key).await;
    second.expect_connected(first.key).await;
    check_frame_rate(first, second).await;
}

#[tokio::test]
async fn datagrams_and_frames_share_one_rate_limit() {
    let (first, second) = start_pair().await;
    datagrams::wait_for_state(&first, DatagramState::Clean).await;
    check_frame_rate(first, second).await;
}

#[tokio::test]
async fn link_delay_preserves_order_on_a_connection_and_extra_delay_does_not() {
    let (first, mut second) = start_pair().await;
    let (start_time, delay) = (Instant::now(), Duration::from_millis(100));
    first.set_delay(second.key, delay);
    first.send_together(&[second.key], Priority::Sync, [("third".into(), 3 * delay)]);
    first.broadcast_message(Priority::Sync, "first".into());
    first.set_delay(second.key, Duration::ZERO);
    first.broadcast_message(Priority::Sync, "second".into());
    for (expected, minimum_delay) in [("first", delay), ("second", delay), ("third", 4 * delay)] {
        assert_eq!(timeout(TIMEOUT, second.receivers.sync.recv()).await.unwrap().unwrap().payload, expected);
        assert!(start_time.elapsed() >= minimum_delay);
    }
    // The estimate ignores an increase that wakeup coalescing can explain, and load can raise the first sample.
    wait_until(|| first.network.get_round_trip(second.key).is_some()).await;
    let return_delay = first.network.get_round_trip(second.key).unwrap() + delay;
    second.set_delay(first.key, return_delay);
    wait_until(|| first.network.get_round_trip(second.key) >= Some(return_delay)).await;
}

#[tokio::test]
async fn drops_and_delays_each_message_by_itself() {
    let (first, mut second) = start_pair().await;
    let messages = [
        ("delayed".into(), Duration::from_millis(50)),
        ("first".into(), Duration::ZERO),
        (build_payload(MAX_CONSENSUS_MESSAGE_SIZE + 1), Duration::ZERO),
        ("second".into(), Duration::ZERO),
    ];
    // Each delay starts when its message is queued, so the clock must not advance between the messages.
    tokio::time::pause();
    first.send_together(&[second.key], Priority::Consensus, messages);
    tokio::time::resume();
    for expected in ["first", "second", "delayed"] {
        assert_eq!(second.receive_consensus().await, expected);
    }
    assert_eq!(first.network.get_metrics().consensus.dropped_frame_count, 1);
}

#[tokio::test]
async fn blocked_link_times_out_and_heals() {
    let (mut first, mut second) = start_pair().await;
    first
        .network
        .set_link_conditions(LinkConditions { blocked_peers: HashSet::from([second.key]), ..Default::default() });
    for node in [&first, &second] {
        node.broadcast_message(Priority::Consensus, "lost".into());
        node.broadcast_message(Priority::Gossip, "lost".into());
    }
    first.expect_disconnected(second.key).await;
    second.expect_disconnected(first.key).await;
    assert!(first.receivers.bulk.is_empty() && second.receivers.bulk.is_empty());

    first.network.set_link_conditions(LinkConditions::default());
    first.expect_connected(second.key).await;
    second.expect_connected(first.key).await;
    second.broadcast_message(Priority::Consensus, "vote".into());
    assert_eq!(first.receive_consensus().await, "vote");
}

#[tokio::test]
async fn keeps_session_with_link_delay_above_redial_silence() {
    let (first, mut second) = start_pair().await;
    first.set_delay(second.key, REDIAL_SILENCE + Duration::from_millis(200));
    second.set_delay(first.key, REDIAL_SILENCE + Duration::from_millis(200));
    first.broadcast_message(Priority::Consensus, "vote".into());
    assert_eq!(second.receive_consensus().await, "vote");
}

#[tokio::test]
async fn connects_at_round_trips_above_the_silence_timeout() {
    let [mut first, mut second] = [0, 1].map(|index| Node::start(build_config(index, &[])));
    first.set_delay(second.key, Duration::from_millis(1600));
    second.set_delay(first.key, Duration::from_millis(1600));
    second.network.set_known_peers(vec![first.get_endpoint()]);
    second.expect_connected(first.key).await;
    second.broadcast_message(Priority::Consensus, "vote".into());
    while !matches!(first.receive_event().await, Event::Message(_)) {}
}

#[tokio::test]
async fn session_survives_a_step_of_one_second_in_the_link_delay() {
    let (first, mut second) = start_pair().await;
    datagrams::wait_for_state(&first, DatagramState::Clean).await;
    first.set_delay(second.key, Duration::from_secs(1));
    first.broadcast_message(Priority::Consensus, "vote".into());
    assert_eq!(second.receive_consensus().await, "vote");
    sleep(HANDSHAKE_TIMEOUT).await;
    assert_eq!([first, second].map(|node| node.network.get_metrics().session_count), [1; 2]);
}

#[tokio::test]
async fn reports_the_version_and_the_clock_offset_of_a_peer() {
    let first = Node::start(build_config(0, &[]));
    first.network.set_link_conditions(LinkConditions { clock_offset_ms: -3_600_000, ..Default::default() });
    let second = Node::start(build_config(1, &[&first]));
    wait_until(|| second.network.get_round_trip(first.key).is_some()).await;
    let state = second.network.list_peer_states().remove(0);
    assert_eq!((state.peer, state.version.as_str()), (first.key, env!("CARGO_PKG_VERSION")));
    assert!(state.clock_offset_ms.unwrap().abs_diff(-3_600_000) <= state.round_trip.unwrap().as_millis() as u64 + 2);
}

#[test]
fn sends_from_thread_outside_the_runtime() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (first, mut second) = runtime.block_on(start_pair());
    first.broadcast_message(Priority::Gossip, "batch".into());
    assert_eq!(second.receivers.bulk.blocking_recv().unwrap().payload, "batch");
}

#[tokio::test]
async fn admits_a_peer_whose_earlier_messages_fill_its_receive_queue() {
    let (first, second) = start_pair().await;
    // Each message counts 128 bytes in addition to its payload.
    let message_count = 8;
    let payload = Bytes::from(vec![0; CONSENSUS_LIMITS.receive_queue_size / message_count - 128]);
    (0..message_count).for_each(|_| second.send_message(first.key, Priority::Consensus, payload.clone()));
    let get_queue_size = || first.network.get_metrics().consensus.receive_queue_size;
    wait_until(|| get_queue_size() == CONSENSUS_LIMITS.receive_queue_size as u64).await;
    drop(second);
    wait_until(|| first.network.get_peers().is_empty()).await;
    let restarted = Node::start(build_config(1, &[&first]));
    wait_until(|| first.network.get_peers() == [restarted.key]).await;
}
