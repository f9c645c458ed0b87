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
async fn peer_is_admitted_from_release_0_5() {
    assert_eq!(dial_with_version("0.3.0").await, None);
    assert_eq!(dial_with_version("0.4.0+protocol.4").await, None);
    assert_eq!(dial_with_version("0.5.0+protocol.5").await, Some(PeerVersion(5)));
    assert_eq!(dial_with_version("9.0.0+protocol.12").await, Some(PeerVersion(12)));
}
