//! A network in memory, on which tests run the SDK in Tokio's virtual time.
//!
//! A paused Tokio clock jumps to the next timer whenever no task is ready. It would therefore pass a timeout while a
//! socket's answer is still in the kernel. These connections have no kernel part. They carry real HTTP/1.1 and WebSocket
//! frames, so everything above the byte stream is production code.
//!
//! Each thread has its own network, as a paused runtime has one thread.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use reqwest::header::HOST;
use reqwest::{Body, Request, Response, Url};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::GatewayError;

/// The address of every listener. A request for it never reaches the operating system.
const MEMORY_IP_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 255, 255, 254));
/// A connection delivers one segment per delay in each direction, which is 64 Mbit/s. Without a delay, a peer that sends
/// without a pause would stop the virtual clock.
const SEGMENT_DELAY: Duration = Duration::from_millis(1);
const SEGMENT_SIZE: usize = 8192;

thread_local! {
    static LISTENERS: RefCell<HashMap<u16, ListenerHandle>> = RefCell::default();
    static LAST_PORT: Cell<u16> = const { Cell::new(0) };
}

#[derive(Clone)]
struct ListenerHandle {
    backlog: mpsc::UnboundedSender<DuplexStream>,
    /// Cancelled when the listener is dropped.
    shutdown: CancellationToken,
}

/// A server's address in this thread's network. Dropping it closes all of its connections, as the death of a process does.
pub struct MemoryListener {
    address: SocketAddr,
    backlog: mpsc::UnboundedReceiver<DuplexStream>,
    _shutdown_guard: DropGuard,
}

impl MemoryListener {
    /// Listens at a new address.
    pub fn bind() -> Self {
        let port = LAST_PORT.get().checked_add(1).unwrap_or(1);
        LAST_PORT.set(port);
        let (sender, backlog) = mpsc::unbounded_channel();
        let shutdown = CancellationToken::new();
        let handle = ListenerHandle { backlog: sender, shutdown: shutdown.clone() };
        LISTENERS.with_borrow_mut(|listeners| listeners.insert(port, handle));
        Self { address: SocketAddr::new(MEMORY_IP_ADDRESS, port), backlog, _shutdown_guard: shutdown.drop_guard() }
    }

    /// Returns the address for [`connect_in_memory`], and for the `http` URL of a gateway.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Waits for the next connection.
    pub async fn accept_connection(&mut self) -> DuplexStream {
        self.backlog.recv().await.expect("the thread's network keeps the sender until it has used every port")
    }
}

/// Returns whether `address` belongs to the network in memory.
pub fn is_memory_address(address: SocketAddr) -> bool {
    address.ip() == MEMORY_IP_ADDRESS
}

/// Opens a connection to the [`MemoryListener`] at `address`.
///
/// # Errors
/// Returns [`io::ErrorKind::ConnectionRefused`] if this thread has no such listener.
pub fn connect_in_memory(address: SocketAddr) -> io::Result<DuplexStream> {
    let listener = LISTENERS.with_borrow(|listeners| listeners.get(&address.port()).cloned());
    let ListenerHandle { backlog, shutdown } = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
    let (client_stream, client_link) = duplex(SEGMENT_SIZE);
    let (server_stream, server_link) = duplex(SEGMENT_SIZE);
    backlog.send(server_stream).map_err(|_| io::ErrorKind::ConnectionRefused)?;
    let (client_reader, client_writer) = split(client_link);
    let (server_reader, server_writer) = split(server_link);
    // The directions end separately, so that a response still arrives after its server has closed the connection.
    let link = async {
        tokio::join!(forward_segments(client_reader, server_writer), forward_segments(server_reader, client_writer))
    };
    tokio::spawn(shutdown.run_until_cancelled_owned(link));
    Ok(client_stream)
}

async fn forward_segments(mut reader: impl AsyncRead + Unpin, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
    let mut segment = vec![0; SEGMENT_SIZE];
    loop {
        let size = reader.read(&mut segment).await?;
        tokio::time::sleep(SEGMENT_DELAY).await;
        if size == 0 {
            return writer.shutdown().await;
        }
        writer.write_all(&segment[..size]).await?;
    }
}

/// Returns the address of `url`, if that is in memory.
pub(super) fn find_memory_address(url: &Url) -> Option<SocketAddr> {
    let address = SocketAddr::new(url.host_str()?.parse().ok()?, url.port_or_known_default()?);
    is_memory_address(address).then_some(address)
}

/// One gateway's HTTP connections in memory. Like the HTTP client's, they are reused while they are idle.
#[derive(Default)]
pub(super) struct MemoryConnections(Mutex<Vec<(SocketAddr, SendRequest<Body>)>>);

impl MemoryConnections {
    /// Sends `request` to `address`, and returns once the response's head has arrived.
    pub(super) async fn send_request(&self, address: SocketAddr, request: Request) -> Result<Response, GatewayError> {
        let mut request = hyper::Request::try_from(request)?;
        let path_and_query = request.uri().path_and_query().expect("the URL has a host, and so a path").clone();
        *request.uri_mut() = path_and_query.into();
        request.headers_mut().insert(HOST, address.to_string().try_into().expect("an address is ASCII"));

        let mut connection = match self.take_idle_connection(address) {
            Some(connection) => connection,
            None => open_connection(address).await?,
        };
        let response = connection.send_request(request).await.map_err(|error| GatewayError::from_transport(&error))?;
        self.0.lock().push((address, connection));
        Ok(response.map(Body::wrap).into())
    }

    fn take_idle_connection(&self, address: SocketAddr) -> Option<SendRequest<Body>> {
        let mut connections = self.0.lock();
        connections.retain(|(_, connection)| !connection.is_closed());
        let index = connections.iter().rposition(|(other, connection)| *other == address && connection.is_ready())?;
        Some(connections.remove(index).1)
    }
}

async fn open_connection(address: SocketAddr) -> Result<SendRequest<Body>, GatewayError> {
    let stream = connect_in_memory(address).map_err(|error| GatewayError::from_transport(&error))?;
    let (connection, driver) =
        handshake(TokioIo::new(stream)).await.map_err(|error| GatewayError::from_transport(&error))?;
    tokio::spawn(driver.with_upgrades());
    Ok(connection)
}
