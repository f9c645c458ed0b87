//! Outbound sessions.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter};

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use tilbury_types::{Endpoint, NetworkKey};
use tokio::net::TcpStream;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use crate::address_book::DialOutcome;
use crate::connection::start_session;
use crate::error::{ConnectionError, Refusal};
use crate::frame::Route;
use crate::handshake::{Offer, Reply, derive_path, read_value, write_value};
use crate::limits::HANDSHAKE_TIMEOUT;
use crate::session::SessionParameters;
use crate::shared::{Role, Shared};
use crate::socket::{create_socket, has_spare_descriptors};

/// The kernel repeats a SYN only after a second, so a new socket is tried at this interval.
const CONNECT_INTERVAL: Duration = Duration::from_millis(250);
/// Maximum number of a name's addresses with which one dial tries a handshake.
const MAX_HANDSHAKE_COUNT: usize = 8;
/// With its headers, such a segment fits the minimum MTU of IPv6, which every tunnel carries.
const SAFE_SEGMENT_SIZE: u32 = 1220;

/// Dials `endpoint` once, and schedules the next dial.
pub(crate) async fn run_dial(shared: Arc<Shared>, endpoint: Endpoint) {
    let result = dial_session(&shared, &endpoint).await;
    let outcome = match &result {
        Ok(()) | Err(ConnectionError::Refused(Refusal::SimultaneousDial)) => DialOutcome::Connected,
        Err(ConnectionError::Timeout) => DialOutcome::Unreachable,
        Err(_) => DialOutcome::Refused,
    };
    let failure_count = shared.address_book.lock().finish_dial(&endpoint, outcome, Instant::now());
    if let Err(cause) = result
        && outcome != DialOutcome::Connected
    {
        shared.counters.failed_dials.add(1);
        let Endpoint { network_key: peer, address } = endpoint;
        if matches!(cause, ConnectionError::Refused(Refusal::DuplicateKey))
            && shared.peers.read().reserved_keys.contains(&peer)
        {
            *shared.duplicate_refusal_time.lock() = Some(Instant::now());
        }
        if cause.is_misconfiguration() && failure_count.is_power_of_two() {
            tracing::warn!(%peer, address, %cause, "cannot connect to peer");
        } else {
            tracing::debug!(%peer, address, %cause, "cannot connect to peer");
        }
    }
}

async fn open_connection(address: SocketAddr, max_segment_size: Option<u32>) -> io::Result<(SocketAddr, TcpStream)> {
    let socket = create_socket(address)?;
    if !has_spare_descriptors(&socket) {
        return Err(io::ErrorKind::QuotaExceeded.into());
    }
    if let Some(size) = max_segment_size {
        // The SYN announces it, so it limits both directions.
        socket2::SockRef::from(&socket).set_tcp_mss(size)?;
    }
    Ok((address, socket.connect(address).await?))
}

/// Connects to one of `addresses`, trying them in turn until all have refused.
async fn connect_socket(
    addresses: &[SocketAddr],
    max_segment_size: Option<u32>,
) -> io::Result<(SocketAddr, TcpStream)> {
    // The first attempt has no shorter timeout than the dial, so that any round trip within that can succeed.
    let attempt_timeouts = iter::once(HANDSHAKE_TIMEOUT).chain(iter::repeat(2 * CONNECT_INTERVAL));
    let start_attempt = |(duration, address)| timeout(duration, open_connection(address, max_segment_size));
    let mut next_attempts = attempt_timeouts.zip(addresses.iter().copied().cycle()).map(start_attempt);
    let (mut attempts, mut ticks, mut refusal_count) = (FuturesUnordered::new(), interval(CONNECT_INTERVAL), 0);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while refusal_count < addresses.len() {
        tokio::select! {
            biased;
            Some(attempt) = attempts.next() => match attempt {
                Ok(Ok(socket)) => return Ok(socket),
                Ok(Err::<_, io::Error>(error)) if error.kind() == io::ErrorKind::ConnectionRefused => refusal_count += 1,
                _ => {}
            },
            _ = ticks.tick() => attempts.extend(next_attempts.next()),
        }
    }
    Err(io::ErrorKind::ConnectionRefused.into())
}

/// Marks that this node awaits the reply to an offer, until it is dropped.
struct OfferGuard<'a> {
    shared: &'a Shared,
    peer: NetworkKey,
    replaced_session_id: Option<u64>,
}

impl<'a> OfferGuard<'a> {
    /// Returns `None` if another session or offer makes this one unnecessary.
    fn acquire(shared: &'a Shared, peer: NetworkKey) -> Option<Self> {
        let mut peers = shared.peers.write();
        let replaced_session_id = peers.sessions.get(&peer).map(|session| session.id);
        (!peers.has_responsive_session(&peer) && peers.offered_keys.insert(peer)).then(|| Self {
            shared,
            peer,
            replaced_session_id,
        })
    }
}

impl Drop for OfferGuard<'_> {
    fn drop(&mut self) {
        self.shared.peers.write().offered_keys.remove(&self.peer);
    }
}

/// Opens the connections of a session, all to the same one of `addresses`, which it removes.
async fn connect_sockets(addresses: &mut Vec<SocketAddr>, max_segment_size: Option<u32>) -> io::Result<Vec<TcpStream>> {
    let sockets = try_join_all(Route::ALL.map(|_| connect_socket(addresses, max_segment_size))).await?;
    let address = sockets[0].0;
    addresses.retain(|other| *other != address);
    let reconnect_socket = async |(socket_address, socket): (SocketAddr, TcpStream)| {
        Ok(if socket_address == address { socket } else { connect_socket(&[address], max_segment_size).await?.1 })
    };
    try_join_all(sockets.into_iter().map(reconnect_socket)).await
}

/// Tries the addresses of `endpoint` until one is that peer. If none is, it returns the first error.
async fn dial_session(shared: &Arc<Shared>, endpoint: &Endpoint) -> Result<(), ConnectionError> {
    let resolution = shared.address_book.lock().get_resolution(endpoint);
    let mut addresses =
        resolution.resolve_address(&endpoint.address, shared.lookup).await.map_err(ConnectionError::Unresolved)?;
    let mut errors = Vec::new();
    loop {
        let address_count = addresses.len();
        match dial_address(shared, endpoint, &mut addresses).await {
            Err(error) if !error.is_from_expected_peer() => errors.push(error),
            result => return result,
        }
        if addresses.is_empty() || addresses.len() == address_count || errors.len() == MAX_HANDSHAKE_COUNT {
            return Err(errors.swap_remove(0));
        }
    }
}

/// Offers a session at the first of `addresses` that accepts a connection, and removes that address.
async fn dial_address(
    shared: &Arc<Shared>,
    endpoint: &Endpoint,
    addresses: &mut Vec<SocketAddr>,
) -> Result<(), ConnectionError> {
    let peer = endpoint.network_key;
    let has_black_hole = shared.peers.read().sessions.get(&peer).is_some_and(|session| session.has_black_hole());
    if has_black_hole {
        tracing::warn!(
            %peer,
            "the path to this peer seems to drop large TCP segments, so the next session limits them to {SAFE_SEGMENT_SIZE} \
             bytes: correct the MTU, or set net.ipv4.tcp_mtu_probing = 1"
        );
    }
    let max_segment_size = has_black_hole.then_some(SAFE_SEGMENT_SIZE);
    let sockets = timeout(HANDSHAKE_TIMEOUT, connect_sockets(addresses, max_segment_size)).await??;
    let duration = shared.address_book.lock().get_handshake_timeout(endpoint);
    let result = timeout(duration, offer_session(shared, peer, sockets)).await;
    shared.address_book.lock().record_handshake(endpoint, result.is_err());
    result?
}

async fn offer_session(shared: &Arc<Shared>, peer: NetworkKey, sockets: Vec<TcpStream>) -> Result<(), ConnectionError> {
    if shared.peers.read().has_responsive_session(&peer) {
        return Ok(());
    }
    let connect_stream = async |socket| {
        let (stream, key) = shared.tls.connect(socket).await?;
        if key == peer { Ok(stream) } else { Err(ConnectionError::UnexpectedKey(key)) }
    };
    shared.faults.delay_handshake(Some(&peer)).await;
    let mut streams = try_join_all(sockets.into_iter().map(connect_stream)).await?;
    shared.faults.wait_until_unblocked(&peer).await;
    let Some(guard) = OfferGuard::acquire(shared, peer) else { return Ok(()) };
    shared.faults.delay_handshake(Some(&peer)).await;
    let session_id = rand::random();
    for (route, stream) in Route::ALL.into_iter().zip(&mut streams) {
        let offer = Offer {
            chain_id: shared.chain_id,
            session_id,
            replaced_session_id: guard.replaced_session_id,
            route,
            introduction: (route == Route::Consensus).then(|| shared.bind_introduction(stream)).transpose()?,
        };
        write_value(stream, &offer).await?;
    }
    let stream = &mut streams[Route::Consensus as usize];
    let introduction = read_value::<Reply>(stream).await??.verify(&peer, stream)?;
    shared.check_fork(&introduction).await?;
    let path = derive_path(stream, &shared.local_key, &peer)?;
    let is_replacement = guard.replaced_session_id.is_some();
    let parameters = SessionParameters {
        id: session_id,
        peer,
        introduction,
        path,
        is_replacement,
        handshake_duration: Duration::ZERO,
    };
    start_session(shared, &shared.admit_session(parameters, Role::Dialer)?, streams);
    Ok(())
}
