//! A node with a filter.

use super::*;

#[tokio::test]
async fn closed_node_dials_an_endpoint_only_once_it_is_listed() {
    let mut unlisted = Node::start(build_config(0, &[]));
    let build_filter = |keys: &[NetworkKey]| PeerFilter {
        network_keys: keys.iter().copied().collect(),
        accepts_hello: Box::new(|_, _, _| false),
    };
    let (closed, _receivers) = Network::start_with_filter(build_config(1, &[]), Some(build_filter(&[]))).unwrap();
    closed.set_known_peers(vec![unlisted.get_endpoint()]);
    sleep(Duration::from_secs(1)).await;
    assert_eq!((unlisted.network.get_metrics().session_count, closed.get_metrics().failed_dial_count), (0, 0));

    let key = build_config(1, &[]).secret_key.get_network_key();
    closed.set_peer_filter(build_filter(&[unlisted.key]));
    unlisted.expect_connected(key).await;
    closed.set_peer_filter(build_filter(&[]));
    unlisted.expect_disconnected(key).await;
}
