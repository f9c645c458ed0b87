//! Socket settings that every listener and dialer of a node applies.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Once;

use rustix::process::{Resource, getrlimit};
use tokio::net::TcpSocket;

/// Number of file descriptors below the process's limit that sockets leave to storage.
pub const RESERVED_DESCRIPTOR_COUNT: u64 = 256;

/// Returns a TCP socket for the family of `address` that uses BBR, or else logs one warning per process. Accepted
/// sockets inherit their listener's congestion control.
///
/// CUBIC, Linux's default, reads random loss as congestion. At 1% loss it limits a connection with a 200 ms round trip
/// to about 90 kB/s, which is less than a gateway's batches need.
///
/// # Errors
/// Returns the operating system's error if it cannot create a socket.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    static WARNING: Once = Once::new();
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Err(cause) = set_bbr(&socket) {
        WARNING.call_once(|| {
            tracing::warn!(
                %cause,
                "cannot select the congestion control bbr, so packet loss will delay finality: load the module tcp_bbr \
                 and add bbr to net.ipv4.tcp_allowed_congestion_control"
            );
        });
    }
    Ok(socket)
}

#[cfg(target_os = "linux")]
fn set_bbr(socket: &impl AsFd) -> io::Result<()> {
    Ok(rustix::net::sockopt::set_tcp_congestion(socket, "bbr")?)
}

#[cfg(not(target_os = "linux"))]
fn set_bbr(_socket: &impl AsFd) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Returns whether the new `socket` leaves [`RESERVED_DESCRIPTOR_COUNT`] descriptors, or half of the limit if that is
/// less. Otherwise the caller closes it.
///
/// POSIX assigns the lowest free descriptor, so sockets that pass never occupy the highest numbers.
pub fn has_spare_descriptors(socket: &impl AsRawFd) -> bool {
    getrlimit(Resource::Nofile)
        .current
        .is_none_or(|limit| (socket.as_raw_fd() as u64) < limit - RESERVED_DESCRIPTOR_COUNT.min(limit / 2))
}
