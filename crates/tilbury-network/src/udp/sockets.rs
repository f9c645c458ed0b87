//! The UDP sockets that share the node's port.
//!
//! A socket has one buffer per direction for all peers, and a receive buffer drops whatever arrives when it is full. So
//! segments have their own sockets, and never displace a vote. They have as many as their buffers need on this host.

use std::io;
use std::net::SocketAddr;

use quinn_udp::{Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;

/// The requested size of each receive buffer. Linux lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_SIZE: usize = 4 << 20;
/// The same for a send buffer and `net.core.wmem_max`. It bounds what waits ahead of a vote in the interface's queue.
const SEND_BUFFER_SIZE: usize = 512 << 10;
/// The receive buffers of all segment sockets together. They hold half a second of 250,000 transfers/s, because the kernel
/// counts about twice the size of a packet.
const TOTAL_SEGMENT_BUFFER_SIZE: usize = 32 << 20;
/// With the 208 KiB of `net.core.rmem_max` before Linux 6.18, these have two fifths of that total.
const MAX_SEGMENT_SOCKET_COUNT: usize = 32;
/// Maximum size of the packets of one system call, which the kernel handles as one UDP payload.
const MAX_TRANSMIT_SIZE: usize = 65_000;

#[derive(Debug)]
pub(crate) struct UdpSockets {
    /// The socket for shards, and then those for segments. Only Linux can direct packets, so other systems have one.
    pub(crate) all: Vec<UdpSocket>,
    /// The offloads of the last socket, which sends all segments.
    pub(crate) state: UdpSocketState,
}

fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(address), Type::DGRAM, None)
}

fn bind_socket(address: SocketAddr, socket: Socket) -> io::Result<Socket> {
    socket.bind(&address.into())?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_SIZE)?;
    socket.set_send_buffer_size(SEND_BUFFER_SIZE)?;
    Ok(socket)
}

/// Binds further sockets to the port of `shard_socket`, and directs each peer's segments to one of them.
#[cfg(target_os = "linux")]
fn bind_segment_sockets(shard_socket: &Socket, address: SocketAddr) -> io::Result<Vec<Socket>> {
    use nix::libc::{self, BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_JMP, BPF_JSET, BPF_LD, BPF_MOD, BPF_RET};
    use nix::sys::socket::{setsockopt, sockopt};

    let count = TOTAL_SEGMENT_BUFFER_SIZE.div_ceil(shard_socket.recv_buffer_size()?).min(MAX_SEGMENT_SOCKET_COUNT);
    // It was bound without this option, so that it could not join the sockets of another process.
    shard_socket.set_reuse_port(true)?;
    let bind_further_socket = |_| {
        let socket = create_socket(address)?;
        socket.set_reuse_port(true)?;
        bind_socket(address, socket)
    };
    let sockets = (0..count).map(bind_further_socket).collect::<io::Result<_>>()?;
    // The program reads the UDP payload, and returns the index of a socket in the order of binding.
    let program = [
        // The last byte of the packet number has `SEGMENT_FLAG`.
        (BPF_LD | BPF_B | BPF_ABS, 0, 15),
        (BPF_JMP | BPF_JSET, 1, 0x80),
        (BPF_RET, 0, 0),
        // The path ID is random.
        (BPF_LD | BPF_B | BPF_ABS, 0, 0),
        (BPF_ALU | BPF_MOD, 0, count as u32),
        (BPF_ALU | BPF_ADD, 0, 1),
        (BPF_RET | BPF_A, 0, 0),
    ];
    let mut program = program.map(|(code, jt, k)| libc::sock_filter { code: code as u16, jt, jf: 0, k });
    let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    if let Err(cause) = setsockopt(shard_socket, sockopt::AttachReusePortCbpf, &program) {
        // The kernel then selects a socket by the packet's source, and each one reads every kind of packet.
        tracing::info!(%cause, "cannot set SO_ATTACH_REUSEPORT_CBPF, so votes and batches share receive buffers");
    }
    Ok(sockets)
}

#[cfg(not(target_os = "linux"))]
fn bind_segment_sockets(_shard_socket: &Socket, _address: SocketAddr) -> io::Result<Vec<Socket>> {
    Ok(Vec::new())
}

impl UdpSockets {
    pub(crate) fn bind_port(address: SocketAddr) -> io::Result<Self> {
        let shard_socket = bind_socket(address, create_socket(address)?)?;
        let segment_sockets = bind_segment_sockets(&shard_socket, address)?;
        // This enables the offloads and forbids fragments. Shards may be fragmented, on a path with a very low MTU.
        let mut state = None;
        for socket in &segment_sockets {
            state = Some(UdpSocketState::new(socket.into())?);
        }
        let state = state.map_or_else(|| UdpSocketState::new((&shard_socket).into()), Ok)?;
        let sockets = std::iter::once(shard_socket).chain(segment_sockets);
        Ok(Self { all: sockets.map(|socket| UdpSocket::from_std(socket.into())).collect::<io::Result<_>>()?, state })
    }

    pub(crate) fn get_shard_socket(&self) -> &UdpSocket {
        &self.all[0]
    }

    pub(crate) fn get_segment_socket(&self) -> &UdpSocket {
        &self.all[self.all.len() - 1]
    }

    /// Sends `packets`, which each have `packet_size` bytes, with as few system calls as the kernel allows.
    pub(crate) async fn send_segments(
        &self,
        packets: &[u8],
        packet_size: usize,
        destination: SocketAddr,
    ) -> io::Result<()> {
        let socket = self.get_segment_socket();
        let max_packet_count = self.state.max_gso_segments().min(MAX_TRANSMIT_SIZE / packet_size);
        for contents in packets.chunks(max_packet_count * packet_size) {
            let transmit = Transmit { destination, ecn: None, contents, segment_size: Some(packet_size), src_ip: None };
            socket.async_io(Interest::WRITABLE, || self.state.try_send(socket.into(), &transmit)).await?;
        }
        Ok(())
    }
}
