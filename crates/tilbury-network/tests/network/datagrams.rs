//! Datagrams, their redundancy, and the change to TCP.

use super::*;

pub(crate) async fn wait_for_state(node: &Node, expected: DatagramState) {
    wait_until(|| node.network.list_peer_states().iter().any(|state| state.datagram_state == expected)).await;
}

pub(crate) fn set_loss(node: &Node, datagram_loss_percent: u32) {
    node.network.set_link_conditions(LinkConditions { datagram_loss_percent, ..Default::default() });
}

#[tokio::test]
async fn small_messages_travel_as_datagrams_and_arrive_once() {
    let (first, mut second) = start_pair().await;
    wait_for_state(&first, DatagramState::Clean).await;
    for size in [0, 200, 5000, MAX_DATAGRAM_MESSAGE_SIZE] {
        first.send_message(second.key, Priority::Consensus, build_payload(size));
        assert!(second.receive_consensus().await == build_payload(size));
        for priority in [Priority::Gossip, Priority::Fetch] {
            first.send_message(second.key, priority, build_payload(size));
            assert!(second.receive_bulk().await.payload == build_payload(size));
        }
    }
    sleep(Duration::from_millis(100)).await;
    assert!(second.receivers.events.is_empty() && second.receivers.bulk.is_empty());
    assert!(second.network.get_metrics().datagrams.received_byte_count > 3 * MAX_DATAGRAM_MESSAGE_SIZE as u64);
}

/// Without redundancy, 5% of the votes and 14% of the batches would be lost. With it, 0.01% and 1.4% are.
#[tokio::test]
async fn redundancy_hides_loss() {
    let (first, second) = start_pair().await;
    set_loss(&first, 5);
    let filler = async {
        loop {
            first.send_message(second.key, Priority::Consensus, "status".into());
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! { () = wait_for_state(&first, DatagramState::Lossy) => {}, () = filler => {} }
    sleep(Duration::from_millis(100)).await;
    let initial_count = second.receivers.events.len();
    for _ in 0..300 {
        first.send_message(second.key, Priority::Consensus, build_payload(200));
        first.send_message(second.key, Priority::Gossip, build_payload(3000));
        sleep(Duration::from_millis(7)).await;
    }
    wait_until(|| second.receivers.events.len() >= initial_count + 297 && second.receivers.bulk.len() >= 282).await;
}

#[tokio::test]
async fn node_without_udp_uses_tcp_and_only_it_reports_that() {
    let (first, mut second) = start_pair().await;
    let _third = Node::start(build_config(2, &[&first]));
    second.expect_connected(_third.key).await;
    wait_for_state(&first, DatagramState::Clean).await;
    set_loss(&first, 100);
    wait_until(|| first.network.get_metrics().is_udp_blocked).await;
    assert!(!second.network.get_metrics().is_udp_blocked);
    // The silence before the change to TCP may have replaced a session.
    while second.receivers.events.try_recv().is_ok() {}
    first.send_message(second.key, Priority::Consensus, "vote".into());
    first.send_message(second.key, Priority::Gossip, "batch".into());
    assert_eq!(second.receive_consensus().await, "vote");
    assert_eq!(second.receive_bulk().await.payload, "batch");

    set_loss(&first, 0);
    wait_until(|| !first.network.get_metrics().is_udp_blocked).await;
}

#[tokio::test]
async fn gossip_above_the_datagram_rate_uses_tcp() {
    // The first size travels as shards, and the second as segments, whose rate is eight times as high.
    for (size, message_count) in [(1000, 2000), (80_000, 200)] {
        let (first, mut second) = start_pair().await;
        wait_for_state(&first, DatagramState::Clean).await;
        let messages = vec![(build_payload(size), Duration::ZERO); message_count];
        first.send_together(&[second.key], Priority::Gossip, messages);
        for _ in 0..message_count {
            second.receive_bulk().await;
        }
        assert!(second.network.get_metrics().bulk.received_byte_count > (size * message_count / 10 * 9) as u64);
    }
}

#[tokio::test]
async fn every_large_message_arrives_once_on_a_lossy_path() {
    let (first, mut second) = start_pair().await;
    wait_for_state(&first, DatagramState::Clean).await;
    set_loss(&first, 5);
    for size in 60_000..60_200 {
        first.send_message(second.key, Priority::Gossip, build_payload(size));
        assert!(second.receive_bulk().await.payload == build_payload(size));
    }
    assert!(second.network.get_metrics().datagrams.received_byte_count > 1_000_000);
}

#[tokio::test]
async fn ignores_datagrams_that_are_not_from_a_peer() {
    let (first, mut second) = start_pair().await;
    let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for size in [0, 7, 100, 9000] {
        socket.send_to(&build_payload(size), second.network.get_listen_address()).await.unwrap();
    }
    wait_for_state(&first, DatagramState::Clean).await;
    first.send_message(second.key, Priority::Consensus, "vote".into());
    assert_eq!(second.receive_consensus().await, "vote");
}
