//! The `host:port` addresses of peers: their syntax and their resolution.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use rustls::pki_types::DnsName;

/// A text is not an address that a peer can dial.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not of the form host:port, such as node.example.com:7400, 192.0.2.1:7400 or [2001:db8::1]:7400")]
pub struct PeerAddressError(String);

/// Returns `text` if it is a host name or a specific IP address, followed by a non-zero port.
///
/// # Errors
/// Returns [`PeerAddressError`] for any other text, such as a URL.
pub fn parse_peer_address(text: &str) -> Result<String, PeerAddressError> {
    let is_valid = match text.parse::<SocketAddr>() {
        Ok(address) => address.port() != 0 && !address.ip().is_unspecified(),
        Err(_) => text.rsplit_once(':').is_some_and(|(host, port)| {
            DnsName::try_from(host).is_ok() && port.parse::<u16>().is_ok_and(|port| port != 0)
        }),
    };
    if is_valid { Ok(text.into()) } else { Err(PeerAddressError(text.into())) }
}

/// Resolves `host:port`.
pub(crate) type Lookup = fn(String) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>>;

/// Resolves `address` with the system's resolver, whose own timeouts apply.
pub(crate) fn look_up_address(address: String) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>> {
    async move { Ok(tokio::net::lookup_host(address).await?.collect()) }.boxed()
}

/// The latest resolution of one address, so that a slow or failed name server delays only the first dial.
#[derive(Debug, Default)]
pub(crate) struct Resolution {
    socket_addresses: Mutex<Vec<SocketAddr>>,
    is_refreshing: AtomicBool,
}

impl Resolution {
    /// Returns the latest socket addresses of `address`, and refreshes them for the next call.
    pub(crate) async fn resolve_address(self: Arc<Self>, address: &str, lookup: Lookup) -> io::Result<Vec<SocketAddr>> {
        if let Ok(socket_address) = address.parse() {
            return Ok(vec![socket_address]);
        }
        let cached_addresses = self.socket_addresses.lock().clone();
        let pending_lookup = lookup(address.into());
        if cached_addresses.is_empty() {
            return pending_lookup.await.inspect(|addresses| self.socket_addresses.lock().clone_from(addresses));
        }
        if !self.is_refreshing.swap(true, Ordering::Relaxed) {
            tokio::spawn(async move {
                if let Ok(addresses) = pending_lookup.await {
                    *self.socket_addresses.lock() = addresses;
                }
                self.is_refreshing.store(false, Ordering::Relaxed);
            });
        }
        Ok(cached_addresses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_a_host_and_a_port() {
        for text in ["node.example.com:7400", "localhost:1", "192.0.2.1:7400", "[2001:db8::1]:7400"] {
            assert_eq!(parse_peer_address(text).as_deref(), Ok(text));
        }
        for text in
            ["", "node", "node:", ":7400", "node:0", "node:70000", "http://node:7400", "node:7400/", "0.0.0.0:1"]
        {
            assert_eq!(parse_peer_address(text), Err(PeerAddressError(text.into())));
        }
    }

    #[tokio::test]
    async fn uses_the_latest_resolution_while_lookups_hang_and_then_the_new_one() {
        let resolution = Arc::new(Resolution::default());
        let resolve =
            async |lookup: Lookup| resolution.clone().resolve_address("node:1", lookup).await.unwrap()[0].port();
        assert_eq!(resolve(|_| look_up_address("127.0.0.1:1".into())).await, 1);
        assert_eq!(resolve(|_| look_up_address("127.0.0.1:2".into())).await, 1);
        while resolution.is_refreshing.load(Ordering::Relaxed) {
            tokio::task::yield_now().await;
        }
        assert_eq!(resolve(|_| std::future::pending().boxed()).await, 2);
        assert_eq!(resolve(|_| std::future::pending().boxed()).await, 2);
    }
}
