//! Inbound sessions.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tilbury_types::NetworkKey;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::connection::start_session;
use crate::error::{ConnectionError, Refusal};
use crate::frame::Route;
use crate::handshake::{Offer, Reply, derive_path, read_value, write_value};
use crate::limits::{HANDSHAKE_TIMEOUT, INBOUND_HANDSHAKE_TIMEOUT, MAINTENANCE_INTERVAL, MAX_INBOUND_HANDSHAKE_COUNT};
use crate::session::SessionParameters;
use crate::shared::{Role, Shared};
use crate::socket::{create_socket, has_spare_descriptors};
use crate::tls::Stream;
use crate::udp::sockets::UdpSockets;

/// Minimum interval between warnings about refused peers.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// A connection whose offer is read.
struct OfferedStream {
    peer: NetworkKey,
    offer: Offer,
    stream: Stream,
    /// The time from the connection to the offer.
    duration: Duration,
}

/// The connections of a dial that have arrived so far.
struct PartialSession {
    start_time: Instant,
    streams: [Option<Stream>; Route::COUNT],
    consensus_offer: Option<Offer>,
}

/// A task that reads an offer returns the connection. A task that replies to an offer returns `None`.
type TaskResult = Result<Option<OfferedStream>, ConnectionError>;

struct Listener {
    shared: Arc<Shared>,
    tasks: JoinSet<TaskResult>,
    /// The running tasks, oldest first.
    task_handles: VecDeque<AbortHandle>,
    partial_sessions: HashMap<(NetworkKey, u64), PartialSession>,
    next_warning_time: Instant,
}

/// Binds the TCP and the UDP socket to the same port.
pub(crate) fn bind_sockets(address: SocketAddr) -> io::Result<(TcpListener, UdpSockets)> {
    loop {
        let socket = create_socket(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // After a restart, all peers connect at once.
        let listener = socket.listen(2 * MAX_INBOUND_HANDSHAKE_COUNT as u32)?;
        match UdpSockets::bind_port(listener.local_addr()?) {
            // The kernel has chosen a port that is free only for TCP.
            Err(error) if address.port() == 0 && error.kind() == io::ErrorKind::AddrInUse => {}
            result => return Ok((listener, result?)),
        }
    }
}

pub(crate) async fn run_listener(shared: Arc<Shared>, socket: TcpListener) {
    let mut listener = Listener {
        shared,
        tasks: JoinSet::new(),
        task_handles: VecDeque::new(),
        partial_sessions: HashMap::new(),
        next_warning_time: Instant::now(),
    };
    loop {
        tokio::select! {
            biased;
            Some(result) = listener.tasks.join_next() => match result {
                Ok(Ok(offered)) => offered.into_iter().for_each(|offered| listener.add_stream(offered)),
                Ok(Err(cause)) => listener.report_failure(&cause),
                // The task was evicted.
                Err(_) => listener.report_failure(&Refusal::AtCapacity.into()),
            },
            accepted = socket.accept() => match accepted {
                Ok((socket, _)) if !has_spare_descriptors(&socket) => listener.evict_oldest_handshake(),
                Ok((socket, _)) => listener.spawn_handshake(read_offer(listener.shared.clone(), socket)),
                Err(cause) => {
                    tracing::warn!(%cause, "cannot accept a peer connection");
                    sleep(MAINTENANCE_INTERVAL).await;
                }
            },
            () = sleep(HANDSHAKE_TIMEOUT), if !listener.partial_sessions.is_empty() => {}
        }
        listener.partial_sessions.retain(|_, partial| partial.start_time.elapsed() < HANDSHAKE_TIMEOUT);
    }
}

impl Listener {
    fn evict_oldest_handshake(&mut self) {
        self.task_handles.pop_front().iter().for_each(AbortHandle::abort);
    }

    fn spawn_handshake(&mut self, task: impl Future<Output = TaskResult> + Send + 'static) {
        self.task_handles.retain(|handle| !handle.is_finished());
        if self.task_handles.len() >= MAX_INBOUND_HANDSHAKE_COUNT {
            self.evict_oldest_handshake();
        }
        self.task_handles.push_back(self.tasks.spawn(async { timeout(INBOUND_HANDSHAKE_TIMEOUT, task).await? }));
    }

    fn add_stream(&mut self, OfferedStream { peer, offer, stream, duration }: OfferedStream) {
        let key = (peer, offer.session_id);
        let new_partial =
            || PartialSession { start_time: Instant::now(), streams: Default::default(), consensus_offer: None };
        let mut partial = self.partial_sessions.remove(&key).unwrap_or_else(new_partial);
        partial.streams[offer.route as usize] = Some(stream);
        if offer.route == Route::Consensus {
            partial.consensus_offer = Some(offer);
        }
        if let Some(offer) = partial.consensus_offer.take_if(|_| partial.streams.iter().all(Option::is_some)) {
            let streams = partial.streams.into_iter().flatten().collect();
            return self.spawn_handshake(reply_to_offer(self.shared.clone(), peer, offer, streams, duration));
        }
        if self.partial_sessions.len() >= MAX_INBOUND_HANDSHAKE_COUNT / Route::COUNT {
            let oldest = self.partial_sessions.iter().min_by_key(|(_, partial)| partial.start_time);
            if let Some((&oldest_key, _)) = oldest {
                self.partial_sessions.remove(&oldest_key);
            }
        }
        self.partial_sessions.insert(key, partial);
    }

    fn report_failure(&mut self, cause: &ConnectionError) {
        self.shared.counters.failed_accepts.add(1);
        if cause.is_misconfiguration() && Instant::now() >= self.next_warning_time {
            self.next_warning_time = Instant::now() + WARNING_INTERVAL;
            tracing::warn!(%cause, "inbound peer connection refused");
        } else {
            tracing::debug!(%cause, "inbound peer connection failed");
        }
    }
}

async fn read_offer(shared: Arc<Shared>, socket: TcpStream) -> TaskResult {
    let start_time = Instant::now();
    shared.faults.delay_handshake(None).await;
    let (mut stream, peer) = shared.tls.accept(socket).await?;
    let offer = read_value(&mut stream).await?;
    Ok(Some(OfferedStream { peer, offer, stream, duration: start_time.elapsed() }))
}

async fn reply_to_offer(
    shared: Arc<Shared>,
    peer: NetworkKey,
    offer: Offer,
    mut streams: Vec<Stream>,
    handshake_duration: Duration,
) -> TaskResult {
    shared.faults.wait_until_unblocked(&peer).await;
    let stream = &mut streams[Route::Consensus as usize];
    let introduction = offer.introduction.ok_or(ConnectionError::UnboundIntroduction)?.verify(&peer, stream)?;
    let own_introduction = shared.bind_introduction(stream)?;
    let admission = if offer.chain_id == shared.chain_id {
        let role = Role::Listener { replaced_session_id: offer.replaced_session_id };
        let path = derive_path(stream, &shared.local_key, &peer)?;
        let is_replacement = offer.replaced_session_id.is_some();
        let parameters =
            SessionParameters { id: offer.session_id, peer, introduction, path, is_replacement, handshake_duration };
        shared.check_fork(&parameters.introduction).await.and_then(|()| shared.admit_session(parameters, role))
    } else {
        Err(Refusal::ChainMismatch { dialer: offer.chain_id, listener: shared.chain_id })
    };
    let reply: Reply = admission.clone().map(|_| own_introduction);
    // If the write fails or this task is evicted, an admitted session ends at its silence timeout.
    shared.faults.delay_handshake(Some(&peer)).await;
    write_value(stream, &reply).await?;
    start_session(&shared, &admission.map_err(|refusal| ConnectionError::RefusedInbound(peer, refusal))?, streams);
    Ok(None)
}
