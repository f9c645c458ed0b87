//! Which releases a node admits.

use tilbury_types::PeerVersion;
use tilbury_types::fixtures::derive_network_key;
use tokio::time::{sleep, timeout};

use super::tests::build_config;
use super::*;
use crate::Event;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Lets a node that reports `version` dial a current one. Returns the version with which that node admits it, if it does.
async fn dial_with_version(version: &str) -> Option<PeerVersion> {
    let (listener, mut receivers) = Network::start(build_config(0, Vec::new())).unwrap();
    let network_key = derive_network_key(0).get_network_key();
    let config = build_config(1, vec![Endpoint { network_key, address: listener.listen_address.to_string() }]);
    let (dialer, _receivers) = Network::bind_with_lookup(config, None, look_up_address, version.into()).unwrap();
    dialer.shared.session_start.cancel();
    let wait_for_refusal = async {
        while dialer.get_metrics().failed_dial_count == 0 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let wait_for_result = async {
        tokio::select! {
            Some(Event::Connected(hello)) = receivers.events.recv() => Some(hello.version),
            () = wait_for_refusal => None,
        }
    };
    timeout(TIMEOUT, wait_for_result).await.unwrap()
}

#[tokio::test]
async fn peer_of_release_0_5_gets_no_segments() {
    let (listener, _receivers) = Network::start(build_config(0, Vec::new())).unwrap();
    let network_key = derive_network_key(0).get_network_key();
    let config = build_config(1, vec![Endpoint { network_key, address: listener.listen_address.to_string() }]);
    let (dialer, mut receivers) =
        Network::bind_with_lookup(config, None, look_up_address, "0.5.0+protocol.5".into()).unwrap();
    dialer.shared.session_start.cancel();
    let wait_for_datagrams = async {
        while !listener.list_peer_states().iter().any(|state| state.datagram_state.is_usable()) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, wait_for_datagrams).await.unwrap();
    for (size, expected_tcp_size) in [(20_000, 0), (60_000, 60_000)] {
        let (to, payload) = (listener.get_peers(), vec![0; size].into());
        let message = Outbound { to, priority: Priority::Gossip, expiry_us: u64::MAX, payload };
        listener.send_messages(0, [(message, Duration::ZERO)]);
        assert_eq!(timeout(TIMEOUT, receivers.bulk.recv()).await.unwrap().unwrap().payload.len(), size);
        assert_eq!(dialer.get_metrics().bulk.received_byte_count, expected_tcp_size);
    }
    assert!(dialer.shared.list_sessions()[0].path.lock().segment_receiver.take_receipt(Instant::now()).is_none());
}

#[tokio::test]
async fn peer_is_admitted_from_release_0_5() {
    assert_eq!(dial_with_version("0.3.0").await, None);
    assert_eq!(dial_with_version("0.4.0+protocol.4").await, None);
    assert_eq!(dial_with_version("0.5.0+protocol.5").await, Some(PeerVersion(5)));
    assert_eq!(dial_with_version("9.0.0+protocol.12").await, Some(PeerVersion(12)));
}
