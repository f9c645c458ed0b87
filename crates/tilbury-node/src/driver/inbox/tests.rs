use std::time::Instant;

use tilbury_network::{Network, NetworkConfig, Receivers};
use tilbury_types::fixtures::derive_network_key;
use tilbury_types::{Endpoint, Outbound, Priority};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(30);

fn get_key(index: usize) -> NetworkKey {
    derive_network_key(index).get_network_key()
}

fn start_network(index: usize) -> (Network, Receivers) {
    let config = NetworkConfig {
        listen_address: ([127, 0, 0, 1], 0).into(),
        advertised_address: None,
        secret_key: derive_network_key(index),
        process_key: derive_network_key(index),
        chain_id: ChainId::ZERO,
        hello: Vec::new(),
        seeds: Vec::new(),
    };
    Network::start(config).unwrap()
}

async fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "condition is false after {TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn seat_overtakes_the_backlog_of_an_unknown_peer_although_the_driver_is_descheduled() {
    let [(node, Receivers { events, sync, .. }), (unknown, _), (seat, _)] = [0, 1, 2].map(start_network);
    for (dialer, index, listener) in [(&unknown, 0, &node), (&node, 2, &seat)] {
        let address = listener.get_listen_address().to_string();
        dialer.set_known_peers(vec![Endpoint { network_key: get_key(index), address }]);
    }
    wait_until(|| [&unknown, &seat].iter().all(|peer| peer.get_peers().contains(&get_key(0)))).await;
    // A later `Event::Connected` would count as a message below.
    wait_until(|| events.len() >= 2).await;
    let message =
        Outbound { to: vec![get_key(0)], priority: Priority::Consensus, expiry_us: u64::MAX, payload: "".into() };
    for (peer, message_count) in [(&unknown, 100), (&seat, 10)] {
        let expected_count = events.len() + message_count;
        peer.send_messages(0, vec![(message.clone(), Duration::ZERO); message_count]);
        wait_until(|| events.len() >= expected_count).await;
    }
    let inbound = Inbound { open_sessions: Vec::new(), events, gossip: mpsc::unbounded_channel().1, sync };
    let mut inbox = Inbox::new(ChainId::ZERO, mpsc::unbounded_channel().1, inbound, mpsc::channel(1).1);
    let mut message_count = 0;
    while message_count < 10 {
        if let ReplicaInput::Network(NetworkEvent::Consensus(peer, _)) = inbox.receive_input(TIMEOUT).await.unwrap() {
            assert_eq!(peer, get_key(2), "after {message_count} messages of the seat");
            message_count += 1;
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

#[test]
fn expensive_inputs_leave_other_lanes_their_time_and_other_peers_their_turn() {
    let mut scheduler = Scheduler::new();
    for (index, kind, name) in [(0, InputKind::Event, "flood"), (1, InputKind::Gossip, "batch")] {
        (0..1000).for_each(|_| scheduler.push_input(NetworkKey([index; 32]), false, kind, name));
    }
    scheduler.push_input(NetworkKey([2; 32]), false, InputKind::Event, "status");
    let selections = [(); 23].map(|()| {
        let selection = scheduler.select_input(true).unwrap();
        scheduler.record_cost(Duration::from_millis(if selection == Selection::Peer("flood") { 10 } else { 1 }));
        selection
    });
    let expected = [Selection::Peer("flood"), Selection::Peer("status"), Selection::Peer("batch"), Selection::Client];
    assert_eq!(expected.map(|selection| selections.iter().filter(|it| **it == selection).count()), [1, 1, 11, 10]);
}

#[test]
fn events_of_a_peer_keep_their_order_and_precede_its_other_inputs() {
    let mut scheduler = Scheduler::new();
    let inputs =
        [(false, InputKind::Event), (false, InputKind::Event), (true, InputKind::Event), (true, InputKind::Sync)];
    for (index, (is_reserved, kind)) in inputs.into_iter().enumerate() {
        scheduler.push_input(NetworkKey::ZERO, is_reserved, kind, index);
    }
    for index in 0..inputs.len() {
        assert_eq!(scheduler.select_input(false), Some(Selection::Peer(index)));
        scheduler.record_cost(Duration::from_millis(1));
    }
    assert_eq!(scheduler.select_input(false), None);
}

#[test]
fn flood_of_one_seat_delays_other_seats_batches_and_clients_only_by_its_burst() {
    let mut scheduler = Scheduler::new();
    (0..10_000).for_each(|_| scheduler.push_input(NetworkKey([0; 32]), true, InputKind::Event, "flood"));
    scheduler.push_input(NetworkKey([1; 32]), true, InputKind::Event, "vote");
    scheduler.push_input(NetworkKey([1; 32]), true, InputKind::Gossip, "batch");
    let selections = [(); 1000].map(|()| {
        let selection = scheduler.select_input(true).unwrap();
        scheduler.record_cost(Duration::from_millis(10));
        selection
    });
    for expected in [Selection::Peer("vote"), Selection::Peer("batch"), Selection::Client] {
        assert!(selections.contains(&expected), "{expected:?}");
    }
}

/// Each of the 400 seats stays within its own share, and the events arrive as fast as they are handled.
#[test]
fn lasting_backlog_of_many_seats_leaves_the_lanes_a_quarter_of_the_time() {
    let mut scheduler = Scheduler::new();
    for (index, kind, name) in [(0, InputKind::Sync, "block"), (1, InputKind::Gossip, "batch")] {
        (0..1000).for_each(|_| scheduler.push_input(NetworkKey([index; 32]), true, kind, name));
    }
    let mut seats = Vec::from_iter((0..400).map(get_key)).into_iter().cycle();
    seats.by_ref().take(400).for_each(|seat| scheduler.push_input(seat, true, InputKind::Event, "status"));
    scheduler.push_input(NetworkKey([0; 32]), true, InputKind::Event, "session");
    let selections = [(); 1251].map(|()| {
        scheduler.push_input(seats.next().unwrap(), true, InputKind::Event, "status");
        let selection = scheduler.select_input(true).unwrap();
        scheduler.record_cost(Duration::from_millis(1));
        selection
    });
    let [session, block, batch, status] = ["session", "block", "batch", "status"].map(Selection::Peer);
    assert_eq!(selections.iter().find(|it| [&session, &block].contains(it)), Some(&session));
    let count_selections = |selection| selections.iter().filter(|it| **it == selection).count();
    assert_eq!([block, batch, Selection::Client, status].map(count_selections), [99, 100, 100, 951]);
}
