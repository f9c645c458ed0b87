//! Name resolution that puts a reachable address first.
//!
//! The HTTP client tries the addresses of one family in turn, so one that drops packets would use up the timeout of every
//! request. A connection timeout short enough to prevent that would also end the handshakes of a slow link.

use std::net::SocketAddr;

use futures_util::FutureExt;
use futures_util::future::select_ok;
use rand::seq::SliceRandom;
use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::net::TcpStream;

use super::name_cache::SYSTEM_NAMES;
use crate::timeouts::CONNECTION_ATTEMPT_DELAY;

/// A resolver for the HTTP client of one URL.
pub struct ProbingResolver {
    url: Url,
}

impl ProbingResolver {
    /// Creates the resolver. If the host of `url` has several addresses of one family, it connects to find one that answers.
    pub fn new(url: &Url) -> Self {
        Self { url: url.clone() }
    }
}

impl Resolve for ProbingResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let port = self.url.port_or_known_default().filter(|_| self.url.host_str() == Some(name.as_str()));
        Box::pin(async move {
            let mut addresses = SYSTEM_NAMES.resolve_name(name.as_str()).await?;
            let ipv4_count = addresses.iter().filter(|address| address.is_ipv4()).count();
            match port {
                // The HTTP client races the two families itself.
                _ if ipv4_count.max(addresses.len() - ipv4_count) < 2 => {}
                Some(port) => move_reachable_address_first(&mut addresses, port).await,
                // The port of a proxy or of a redirection is unknown, so each attempt gets another order.
                None => addresses.shuffle(&mut rand::rng()),
            }
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

async fn move_reachable_address_first(addresses: &mut [SocketAddr], port: u16) {
    let attempts = (0..addresses.len()).map(|index| {
        let address = SocketAddr::new(addresses[index].ip(), port);
        async move {
            tokio::time::sleep(CONNECTION_ATTEMPT_DELAY * index as u32).await;
            TcpStream::connect(address).await.map(|_| index)
        }
        .boxed()
    });
    if let Ok((index, _)) = select_ok(attempts).await {
        addresses.swap(0, index);
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn address_that_drops_packets_is_not_first() {
        // A listener whose queue is full drops each SYN.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        let dead_listener = socket.listen(0).unwrap();
        let dead_address = dead_listener.local_addr().unwrap();
        let _queued_connection = TcpStream::connect(dead_address).await.unwrap();
        let listener = TcpListener::bind(("127.0.0.3", dead_address.port())).await.unwrap();
        let mut addresses = [dead_address, listener.local_addr().unwrap()];
        move_reachable_address_first(&mut addresses, dead_address.port()).await;
        assert_eq!(addresses, [listener.local_addr().unwrap(), dead_address]);
    }
}
