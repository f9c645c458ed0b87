//! Listeners and connections for mock servers.
//!
//! In a test with `#[tokio::test(start_paused = true)]` they are in memory, and the test runs in virtual time: a timeout
//! costs no real time, and never expires because the machine is busy. In any other test they are loopback sockets, which
//! other threads and processes can use.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, UNIX_EPOCH};

use axum::Router;
use axum::http::header::DATE;
use axum::middleware::map_response;
use axum::response::Response;
use tilbury_client::get_unix_time_ms;
use tilbury_client::internal::{MemoryListener, connect_in_memory, is_memory_address};
use tokio::io::DuplexStream;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;
use tokio::time::Instant;
use tokio_util::either::Either;

pub type Connection = Either<DuplexStream, TcpStream>;

/// Returns whether the calling test has paused Tokio's clock.
pub fn is_time_virtual() -> bool {
    let start_time = Instant::now();
    // Tokio has no query for this, but only a paused clock stands still during a sleep of its thread.
    std::thread::sleep(Duration::from_micros(1));
    Instant::now() == start_time
}

pub enum Listener {
    Memory(MemoryListener),
    Socket(TcpListener),
}

impl Listener {
    /// Listens at a new address. It must be called in a runtime.
    pub fn bind() -> Self {
        if is_time_virtual() {
            return Self::Memory(MemoryListener::bind());
        }
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Self::Socket(TcpListener::from_std(listener).unwrap())
    }

    pub fn get_address(&self) -> SocketAddr {
        match self {
            Self::Memory(listener) => listener.get_address(),
            Self::Socket(listener) => listener.local_addr().unwrap(),
        }
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.get_address())
    }

    pub async fn accept_connection(&mut self) -> Connection {
        match self {
            Self::Memory(listener) => Either::Left(listener.accept_connection().await),
            Self::Socket(listener) => Either::Right(listener.accept().await.unwrap().0),
        }
    }
}

impl axum::serve::Listener for Listener {
    type Io = Connection;
    type Addr = ();

    async fn accept(&mut self) -> (Connection, ()) {
        (self.accept_connection().await, ())
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Opens a connection to the address of a [`Listener`] or a [`Server`].
pub async fn open_connection(address: SocketAddr) -> io::Result<Connection> {
    match is_memory_address(address) {
        true => connect_in_memory(address).map(Either::Left),
        false => TcpStream::connect(address).await.map(Either::Right),
    }
}

/// A running HTTP server. Dropping it closes all of its connections at once, as the death of a process does.
pub struct Server {
    pub address: SocketAddr,
    task: AbortHandle,
    /// In real time, the server has its own thread, so that it answers while the test's thread blocks.
    runtime: Option<Runtime>,
}

impl Server {
    pub fn start(router: Router) -> Self {
        let build_runtime = || tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = (!is_time_virtual()).then(|| build_runtime().unwrap());
        let router = if runtime.is_some() { router } else { router.layer(map_response(add_virtual_date)) };
        let runtime_guard = runtime.as_ref().map(Runtime::enter);
        let listener = Listener::bind();
        let address = listener.get_address();
        let task = tokio::spawn(axum::serve(listener, router).into_future()).abort_handle();
        drop(runtime_guard);
        Self { address, task, runtime }
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.task.abort();
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// The HTTP server would add the real date, against which the client's virtual clock looks wrong.
async fn add_virtual_date(mut response: Response) -> Response {
    let date = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_millis(get_unix_time_ms()));
    response.headers_mut().entry(DATE).or_insert(date.try_into().unwrap());
    response
}
