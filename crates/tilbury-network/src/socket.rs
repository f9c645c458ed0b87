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

/// Lowers the minimum retransmission timeout of `socket`, and of the sockets that it accepts, from 200 ms to 20 ms.
///
/// A pushed payment is one packet, so only that timeout reveals its loss. Linux before 6.15 keeps its default.
#[cfg(target_os = "linux")]
pub fn lower_retransmission_timeout(socket: &impl AsFd) {
    if let Err(cause) = nix::sys::socket::setsockopt(socket, options::MinRetransmissionTimeout, &20_000) {
        tracing::info!(%cause, "cannot set TCP_RTO_MIN_US, so a lost packet delays a client by 200 ms or more");
    }
}

/// What has become of the data that was written to a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Delivery {
    /// All sent data is acknowledged.
    Complete,
    Pending,
    /// It has had two consecutive retransmission or probe timeouts, and no acknowledgement for
    /// [`crate::limits::REDIAL_SILENCE`].
    ///
    /// Those timeouts scale with the round trip. The peer's kernel acknowledges even if its process is paused, is short of
    /// CPU time or does not read. `TCP_USER_TIMEOUT` would also close a connection whose receive window is full.
    Stalled,
}

#[cfg(target_os = "linux")]
pub(crate) fn inspect_delivery(socket: &impl AsFd) -> Delivery {
    let Ok(info) = nix::sys::socket::getsockopt(socket, options::ConnectionInfo) else { return Delivery::Pending };
    let is_unanswered = info.acknowledgement_age_ms > info.sent_data_age_ms;
    if is_unanswered
        && info.retransmission_count.max(info.probe_count) >= 2
        && u128::from(info.acknowledgement_age_ms) >= crate::limits::REDIAL_SILENCE.as_millis()
    {
        Delivery::Stalled
    } else if is_unanswered || info.unacknowledged_count > 0 {
        Delivery::Pending
    } else {
        Delivery::Complete
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn inspect_delivery(_socket: &impl AsFd) -> Delivery {
    Delivery::Pending
}

#[cfg(target_os = "linux")]
mod options {
    use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};

    /// From `linux/tcp.h`.
    const TCP_RTO_MIN_US: libc::c_int = 45;

    sockopt_impl!(MinRetransmissionTimeout, Both, libc::IPPROTO_TCP, TCP_RTO_MIN_US, libc::c_int);

    /// The first 60 bytes of `struct tcp_info`, whose full size depends on the kernel's version.
    #[derive(Clone, Copy, Debug)]
    #[repr(C)]
    #[allow(unreachable_pub, reason = "sockopt_impl declares a public type with this value type")]
    pub struct TcpInfo {
        _states: [u8; 2],
        /// `tcpi_retransmits`
        pub(super) retransmission_count: u8,
        /// `tcpi_probes`
        pub(super) probe_count: u8,
        _settings: [u32; 5],
        /// `tcpi_unacked`
        pub(super) unacknowledged_count: u32,
        _counters: [u32; 4],
        /// `tcpi_last_data_sent`
        pub(super) sent_data_age_ms: u32,
        _other_ages_ms: [u32; 2],
        /// `tcpi_last_ack_recv`
        pub(super) acknowledgement_age_ms: u32,
    }

    sockopt_impl!(ConnectionInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, TcpInfo);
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use nix::errno::Errno;
    use nix::sys::socket::getsockopt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn accepted_socket_inherits_the_retransmission_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        lower_retransmission_timeout(&listener);
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let timeout_us = getsockopt(&listener.accept().await.unwrap().0, options::MinRetransmissionTimeout);
        assert!(matches!(timeout_us, Ok(20_000) | Err(Errno::ENOPROTOOPT)), "got {timeout_us:?}");
    }
}
