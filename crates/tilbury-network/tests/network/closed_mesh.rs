//! A node with a filter.

use super::*;

#[tokio::test]
async fn closed_node_dials_an_endpoint_only_once_it_is_listed() {
    let mut unlisted = Node::start(build_config(0, &[]));
    let build_filter = |keys: &[NetworkKey]| PeerFilter {
        network_keys: keys.iter().copied().collect(),
        accepts_hello: Box::new(|_, _, _| false),
        dials_unlisted_keys: false,
        restriction: None,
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

#[tokio::test]
async fn restricted_peer_receives_only_allowed_messages_until_the_restriction_ends() {
    let build_filter = |restriction| PeerFilter {
        network_keys: HashSet::new(),
        accepts_hello: Box::new(|_, _, _| false),
        dials_unlisted_keys: false,
        restriction,
    };
    let mut closed = Node::start(build_config(0, &[]));
    closed.network.set_peer_filter(build_filter(Some(|_, payload| payload == b"request")));
    let mut unlisted = Node::start(build_config(1, &[&closed]));
    unlisted.expect_connected(closed.key).await;
    closed.expect_connected(unlisted.key).await;
    // The sync connection keeps the order of its messages.
    for payload in ["block", "request"] {
        closed.send_message(unlisted.key, Priority::Sync, payload.into());
    }
    assert_eq!(timeout(TIMEOUT, unlisted.receivers.sync.recv()).await.unwrap().unwrap().payload, "request");
    closed.network.set_peer_filter(build_filter(None));
    unlisted.expect_disconnected(closed.key).await;
}
