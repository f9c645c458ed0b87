//! Priority and expiry on links with an injected bandwidth limit.

use super::*;

const BYTES_PER_SECOND: Option<u64> = Some(200_000);
const BATCH_SIZE: usize = 100_000;

#[tokio::test]
async fn votes_and_fetches_overtake_gossip_and_expired_gossip_is_not_sent() {
    let (first, mut second) = start_pair().await;
    first
        .network
        .set_link_conditions(LinkConditions { upload_bytes_per_second: BYTES_PER_SECOND, ..Default::default() });
    let payload = build_payload(BATCH_SIZE);
    let batch = Outbound { to: vec![second.key], priority: Priority::Gossip, expiry_us: 300_000, payload };
    first.network.send_messages(0, vec![(batch, Duration::ZERO); 100]);
    sleep(Duration::from_millis(100)).await;
    first.send_message(second.key, Priority::Gossip, build_payload(BATCH_SIZE + 1));
    first.send_message(second.key, Priority::Fetch, build_payload(BATCH_SIZE + 2));
    first.send_message(second.key, Priority::Consensus, "vote".into());
    assert_eq!(second.receive_consensus().await, "vote");
    assert!(second.receivers.bulk.is_empty());
    for expected_size in [BATCH_SIZE, BATCH_SIZE + 2, BATCH_SIZE + 1] {
        assert_eq!(second.receive_bulk().await.payload.len(), expected_size);
    }
    assert_eq!(first.network.get_metrics().bulk.dropped_frame_count, 99);
}

#[tokio::test]
async fn download_limit_applies_to_connections_and_datagrams() {
    let (first, mut second) = start_pair().await;
    let conditions = LinkConditions { download_bytes_per_second: BYTES_PER_SECOND, ..Default::default() };
    second.network.set_link_conditions(conditions);
    let start_time = Instant::now();
    first.send_message(second.key, Priority::Gossip, build_payload(BATCH_SIZE));
    second.receive_bulk().await;
    assert!(start_time.elapsed() >= Duration::from_millis(490));

    wait_until(|| {
        first.send_message(second.key, Priority::Gossip, build_payload(4000));
        first.network.list_peer_states()[0].datagram_state == DatagramState::Congested
    })
    .await;
}
