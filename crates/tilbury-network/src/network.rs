//! The application's handle.

use std::fmt;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tilbury_types::{ChainId, Ed25519SecretKey, Endpoint, NetworkKey, Outbound, Priority};
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::address::{Lookup, look_up_address};
use crate::frame::{FrameKind, Route};
use crate::handshake::Introduction;
use crate::limits::{MAX_ADDRESS_LENGTH, MAX_HELLO_SIZE};
use crate::listener::{bind_sockets, run_listener};
use crate::maintenance::run_maintenance;
use crate::send_queue::{Schedule, SendQueue};
use crate::session::{PreparedMessage, Session, Transmissions};
use crate::shared::{Peers, Shared};
use crate::tls::Tls;
use crate::udp::receiver::start_receivers;
use crate::udp::segment_sender::run_segment_sender;
use crate::udp::shard_sender::run_shard_sender;
use crate::version::format_own_version;
use crate::{
    AttributeCheck, LinkConditions, NetworkMetrics, PeerFilter, PeerState, Receivers, StartError, TrafficMetrics,
};

/// The parameters of [`Network::start`].
#[derive(Clone, Debug)]
pub struct NetworkConfig {
    /// The TCP and UDP address to listen on. Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// The `host:port` at which peers reach this node. The default is the listen address, unless that is a wildcard.
    pub advertised_address: Option<String>,
    /// The key that identifies this node.
    pub secret_key: Ed25519SecretKey,
    /// A key that is new at each start. It signs every session, so a `hello` that certifies it cannot be replayed.
    pub process_key: Ed25519SecretKey,
    /// Peers with another chain ID are refused.
    pub chain_id: ChainId,
    /// The payload of the [`crate::Event::Connected`] event that each peer receives.
    pub hello: Vec<u8>,
    /// Peers that are always dialed and admitted.
    pub seeds: Vec<Endpoint>,
}

/// A handle to a running network, which stops when the last clone is dropped.
///
/// Only [`Network::start`] needs a Tokio runtime. Only [`Network::sleep_if_idle`] blocks.
#[derive(Clone)]
pub struct Network {
    shared: Arc<Shared>,
    listen_address: SocketAddr,
    seeds: Arc<[Endpoint]>,
    _shutdown_guard: Arc<DropGuard>,
}

impl fmt::Debug for Network {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Network({} at {})", self.shared.local_key, self.listen_address)
    }
}

fn check_field_size(field_name: &'static str, size: usize, limit: usize) -> Result<(), StartError> {
    if size <= limit { Ok(()) } else { Err(StartError::FieldTooLong { field_name, size, limit }) }
}

impl Network {
    /// Listens and starts dialing the seeds, on the current Tokio runtime. Tasks on that runtime must not block,
    /// because peers replace a session whose heartbeats are late.
    ///
    /// # Errors
    /// Returns [`StartError`] if the address cannot be bound or a field of `config` is too long.
    pub fn start(config: NetworkConfig) -> Result<(Self, Receivers), StartError> {
        Self::start_with_filter(config, None)
    }

    /// As [`Self::start`]. With a `filter`, the mesh is closed.
    ///
    /// # Errors
    /// As [`Self::start`].
    pub fn start_with_filter(
        config: NetworkConfig,
        filter: Option<PeerFilter>,
    ) -> Result<(Self, Receivers), StartError> {
        Self::start_with_lookup(config, filter, look_up_address)
    }

    /// As [`Self::start_with_filter`], but the node neither dials nor answers until [`Self::start_sessions`].
    ///
    /// # Errors
    /// As [`Self::start`].
    pub fn bind_ports(config: NetworkConfig, filter: Option<PeerFilter>) -> Result<(Self, Receivers), StartError> {
        Self::bind_with_lookup(config, filter, look_up_address, format_own_version())
    }

    /// Starts the sessions of a network from [`Self::bind_ports`]. Each handshake must pass `check`.
    pub fn start_sessions(&self, check: Arc<dyn AttributeCheck>) {
        self.shared.attribute_check.get_or_init(|| Arc::downgrade(&check));
        self.shared.spawn_task(async move {
            let _check = check;
            std::future::pending().await
        });
        self.shared.session_start.cancel();
    }

    fn start_with_lookup(
        config: NetworkConfig,
        filter: Option<PeerFilter>,
        lookup: Lookup,
    ) -> Result<(Self, Receivers), StartError> {
        Self::bind_with_lookup(config, filter, lookup, format_own_version())
            .inspect(|(network, _)| network.shared.session_start.cancel())
    }

    fn bind_with_lookup(
        config: NetworkConfig,
        filter: Option<PeerFilter>,
        lookup: Lookup,
        version: String,
    ) -> Result<(Self, Receivers), StartError> {
        let process_key = config.process_key.get_network_key();
        check_field_size("hello", config.hello.len(), MAX_HELLO_SIZE)?;
        check_field_size(
            "advertised_address",
            config.advertised_address.as_ref().map_or(0, String::len),
            MAX_ADDRESS_LENGTH,
        )?;
        let (listen_address, (listener, udp_sockets)) = bind_sockets(config.listen_address)
            .and_then(|sockets| Ok((sockets.0.local_addr()?, sockets)))
            .map_err(|cause| StartError::Listen { address: config.listen_address, cause })?;
        let default_address = (!listen_address.ip().is_unspecified()).then(|| listen_address.to_string());
        let advertised_address = config.advertised_address.or(default_address);
        let (event_sender, events) = unbounded_channel();
        let (bulk_sender, bulk) = unbounded_channel();
        let (sync_sender, sync) = unbounded_channel();
        let shared = Arc::new(Shared {
            local_key: config.secret_key.get_network_key(),
            chain_id: config.chain_id,
            introduction: Introduction { process_key, advertised_address, version, hello: config.hello },
            attribute_check: Default::default(),
            session_start: CancellationToken::new(),
            process_key: config.process_key,
            lookup,
            tls: Tls::new(&config.secret_key)?,
            udp_sockets: Arc::new(udp_sockets),
            peers: Peers { filter, ..Peers::default() }.into(),
            address_book: Default::default(),
            faults: Arc::default(),
            other_frame_bucket: Default::default(),
            datagram_queue: Default::default(),
            segment_queue: Default::default(),
            uplink: Default::default(),
            is_udp_blocked: false.into(),
            duplicate_refusal_time: Default::default(),
            counters: Default::default(),
            coalescer: Default::default(),
            events: event_sender,
            bulk: bulk_sender,
            sync: sync_sender,
            shutdown: CancellationToken::new(),
        });
        let shutdown_guard = Arc::new(shared.shutdown.clone().drop_guard());
        let network = Self {
            shared: shared.clone(),
            listen_address,
            seeds: config.seeds.into(),
            _shutdown_guard: shutdown_guard,
        };
        network.set_known_peers(Vec::new());
        shared.spawn_task(run_shard_sender(shared.clone()));
        shared.spawn_task(run_segment_sender(shared.clone()));
        start_receivers(&shared);
        network.shared.spawn_task(async move {
            shared.session_start.cancelled().await;
            shared.spawn_task(run_listener(shared.clone(), listener));
            run_maintenance(shared).await;
        });
        Ok((network, Receivers { events, bulk, sync }))
    }

    /// Returns the bound address.
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    fn get_session(&self, peer: &NetworkKey) -> Option<Arc<Session>> {
        self.shared.peers.read().sessions.get(peer).cloned()
    }

    /// Queues `messages`, each with a delay that a test network injects and during which later messages overtake it.
    /// `now_us` is the current time on the clock of [`Outbound::expiry_us`]. Pass all that one input causes in one call.
    ///
    /// A message may be lost or reordered. [`Priority::Fetch`] and [`Priority::Gossip`] arrive in [`Receivers::bulk`].
    pub fn send_messages(&self, now_us: u64, messages: impl IntoIterator<Item = (Outbound, Duration)>) {
        let (now, mut transmissions) = (Instant::now(), Transmissions::default());
        for (Outbound { to, priority, expiry_us, payload }, extra_delay) in messages {
            let (route, size) = (Route::from(priority), payload.len());
            if !FrameKind::Message.is_allowed(route, size) {
                tracing::error!(?priority, size, "outbound message exceeds the size limit and is dropped");
                self.shared.counters.traffic[route as usize].dropped_frames.add(to.len());
                continue;
            }
            let lifetime = Some(Duration::from_micros(expiry_us.saturating_sub(now_us)));
            let schedule = Schedule { is_low_priority: priority == Priority::Gossip, lifetime, extra_delay };
            let message = PreparedMessage::new(priority, payload, schedule);
            for session in to.iter().filter_map(|peer| self.get_session(peer)) {
                session.send_message(&message, now, &mut transmissions);
            }
        }
        self.shared.datagram_queue.push_transmissions(transmissions.shards);
        // A gateway takes its copy of a broadcast for a sign that the link has carried all, so other peers come last.
        transmissions.segments.sort_by_key(|it| !it.session.budget.is_reserved.load(Ordering::Relaxed));
        self.shared.segment_queue.push_transmissions(transmissions.segments);
        self.shared.coalescer.interrupt_sleep();
    }

    /// Replaces the peers that, like the seeds, are always dialed and admitted. Existing sessions stay.
    pub fn set_known_peers(&self, mut endpoints: Vec<Endpoint>) {
        endpoints.extend_from_slice(&self.seeds);
        let mut address_book = self.shared.address_book.lock();
        self.shared.peers.write().set_reserved_keys(endpoints.iter().map(|endpoint| endpoint.network_key).collect());
        address_book.set_configured_endpoints(endpoints, Instant::now());
    }

    /// Replaces the filter, and disconnects the peers that `filter` does not admit.
    pub fn set_peer_filter(&self, filter: PeerFilter) {
        self.shared.set_filter(filter);
    }

    /// Returns the connected peers in ascending order.
    pub fn get_peers(&self) -> Vec<NetworkKey> {
        let mut peers: Vec<_> = self.shared.peers.read().sessions.keys().copied().collect();
        peers.sort_unstable();
        peers
    }

    /// Returns whether `peer` is one of the configured seeds.
    pub fn is_seed(&self, peer: NetworkKey) -> bool {
        self.seeds.iter().any(|seed| seed.network_key == peer)
    }

    /// Returns the measured round trip to `peer`, injected delays included.
    pub fn get_round_trip(&self, peer: NetworkKey) -> Option<Duration> {
        self.get_session(&peer)?.ping.lock().estimate_round_trip()
    }

    /// Returns the state of each connected peer, in ascending order of their keys.
    pub fn list_peer_states(&self) -> Vec<PeerState> {
        self.get_peers().iter().filter_map(|peer| Some(self.get_session(peer)?.get_peer_state())).collect()
    }

    /// Declares that no message is urgent until `end_time`. `None` ends that idle period.
    pub fn set_idle_end_time(&self, end_time: Option<std::time::Instant>) {
        self.shared.coalescer.set_idle_end_time(end_time.map(Instant::from_std));
    }

    /// Blocks for up to [`crate::limits::COALESCING_INTERVAL`] during an idle period, so that the frames that arrive
    /// meanwhile share one wakeup. It is the `on_thread_park` callback of a single-threaded runtime.
    ///
    /// It delays no outbound frame, and returns at once for 1 s after a sync message or a frame of
    /// [`crate::limits::MIN_BUSY_FRAME_SIZE`].
    pub fn sleep_if_idle(&self) {
        self.shared.coalescer.sleep_if_idle(|| {
            let peers = self.shared.peers.read();
            let queues = peers.sessions.values().flat_map(|session| &session.send_queues);
            queues
                .filter_map(SendQueue::get_next_write_time)
                .chain(self.shared.datagram_queue.get_next_write_time())
                .chain(self.shared.segment_queue.get_next_write_time())
                .min()
        });
    }

    /// Replaces the injected link conditions. It is for test networks only.
    pub fn set_link_conditions(&self, conditions: LinkConditions) {
        self.shared.faults.set_conditions(conditions);
    }

    /// Returns the counters and gauges.
    pub fn get_metrics(&self) -> NetworkMetrics {
        let (counters, peers) = (&self.shared.counters, self.shared.peers.read());
        let [consensus, bulk, sync] = Route::ALL.map(|route| {
            let send_queues = peers.sessions.values().map(|session| &session.send_queues[route as usize]);
            let budgets = peers.budgets.values().filter_map(Weak::upgrade);
            TrafficMetrics {
                send_queue_size: send_queues.map(|queue| queue.get_size() as u64).sum(),
                receive_queue_size: budgets.map(|budget| budget.get_used_size(route) as u64).sum(),
                ..counters.traffic[route as usize].read_metrics()
            }
        });
        let refusal_time = *self.shared.duplicate_refusal_time.lock();
        NetworkMetrics {
            peer_count: peers.sessions.len() as u64,
            session_count: counters.sessions.get_value(),
            failed_dial_count: counters.failed_dials.get_value(),
            failed_accept_count: counters.failed_accepts.get_value(),
            is_udp_blocked: self.shared.is_udp_blocked.load(Ordering::Relaxed),
            has_duplicate_key: refusal_time.is_some_and(|time| time.elapsed() < crate::limits::HANDSHAKE_TIMEOUT),
            consensus,
            bulk,
            sync,
            datagrams: counters.datagrams.read_metrics(),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod socket_fault_tests;
#[cfg(test)]
mod version_tests;

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tilbury_types::fixtures::derive_network_key;

    use super::*;
    use crate::Event;
    use crate::limits::HANDSHAKE_TIMEOUT;

    pub(super) fn build_config(index: usize, seeds: Vec<Endpoint>) -> NetworkConfig {
        NetworkConfig {
            listen_address: ([127, 0, 0, 1], 0).into(),
            advertised_address: None,
            secret_key: derive_network_key(index),
            process_key: Ed25519SecretKey::from_seed(rand::random()),
            chain_id: ChainId::ZERO,
            hello: Vec::new(),
            seeds,
        }
    }

    #[tokio::test]
    async fn only_unknown_peers_have_a_lower_frame_rate_above_their_total() {
        let (seed, mut receivers) = Network::start(build_config(0, Vec::new())).unwrap();
        let endpoint = Endpoint { network_key: seed.shared.local_key, address: seed.listen_address.to_string() };
        let _peer = Network::start(build_config(1, vec![endpoint.clone()])).unwrap();
        receivers.events.recv().await.unwrap();
        let session = seed.shared.list_sessions().remove(0);
        let (mut now, total_bucket) =
            (Instant::now(), parking_lot::Mutex::<crate::token_bucket::TokenBucket>::default());
        let mut count_burst_frames = |total_backlog_s| {
            now += Duration::from_secs(3600);
            total_bucket.lock().consume(now, Duration::from_secs(total_backlog_s));
            (0..).take_while(|_| session.charge_frame(Route::Consensus, &total_bucket, now).is_zero()).count()
        };
        assert_eq!([0, 2].map(&mut count_burst_frames), [2000, 100]);
        seed.set_known_peers(vec![Endpoint { network_key: session.peer, ..endpoint }]);
        assert_eq!(count_burst_frames(2), 2000);
    }

    #[tokio::test]
    async fn connects_although_every_lookup_takes_longer_than_a_handshake() {
        let (seed, _receivers) = Network::start(build_config(0, Vec::new())).unwrap();
        let address = format!("seed.test:{}", seed.get_listen_address().port());
        let endpoint = Endpoint { network_key: derive_network_key(0).get_network_key(), address };
        let slow_lookup: Lookup = |address| {
            let delay = tokio::time::sleep(HANDSHAKE_TIMEOUT + Duration::from_secs(1));
            delay.then(move |()| look_up_address(address.replace("seed.test", "127.0.0.1"))).boxed()
        };
        let (_network, mut receivers) =
            Network::start_with_lookup(build_config(1, vec![endpoint]), None, slow_lookup).unwrap();
        let event = tokio::time::timeout(Duration::from_secs(60), receivers.events.recv()).await;
        assert!(matches!(event, Ok(Some(Event::Connected(_)))), "{event:?}");
    }
}
