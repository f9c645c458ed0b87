//! TCP proxies that give the bridge and the terminal processes the delays of their region. Their commands have no option
//! for a delay, so that they run exactly as they ship.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::plan::{Plan, ProcessName};

/// Together they bound the bytes in flight in one direction, as a TCP window does.
const CHUNK_SIZE: usize = 64 << 10;
const MAX_CHUNK_COUNT: usize = 256;

/// Returns the `http` URLs at which the consumer `name` reaches its servers, in its order of preference. The proxies that
/// they need run on the current Tokio runtime until it ends.
pub(super) fn route_consumer(plan: &Plan, name: ProcessName) -> Result<Vec<String>> {
    let route_server = |server_index| {
        let url = plan.cluster.get_server_url(server_index);
        let delay = plan.cluster.regions.get_injected_delay(name.get_index(), server_index);
        if delay.is_zero() {
            return Ok(url);
        }
        let server_address = url.trim_start_matches("http://").to_owned();
        Ok(format!("http://{}", start_proxy(server_address, delay)?))
    };
    plan.list_consumer_servers(name).into_iter().map(route_server).collect()
}

/// Returns the address of a new proxy of `server_address`, with `delay` in each direction.
fn start_proxy(server_address: String, delay: Duration) -> Result<SocketAddr> {
    let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((client, _)) => drop(tokio::spawn(relay_connection(client, server_address.clone(), delay))),
                // The consumer retries, and open files may be available by then.
                Err(_) => sleep(delay).await,
            }
        }
    });
    Ok(address)
}

async fn relay_connection(mut client: TcpStream, server_address: String, delay: Duration) -> std::io::Result<()> {
    // The client's own handshake has ended at once, and a real one takes a round trip.
    sleep(2 * delay).await;
    let mut server = TcpStream::connect(server_address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client_reader, client_writer) = client.split();
    let (server_reader, server_writer) = server.split();
    tokio::try_join!(
        relay_bytes(client_reader, server_writer, delay),
        relay_bytes(server_reader, client_writer, delay)
    )?;
    Ok(())
}

/// Writes each chunk of `reader`, and its end, to `writer` after `delay`.
async fn relay_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    delay: Duration,
) -> std::io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_CHUNK_COUNT);
    let read_chunks = async move {
        let mut buffer = vec![0; CHUNK_SIZE];
        loop {
            // A reset ends the stream too, after the bytes that preceded it.
            let size = reader.read(&mut buffer).await.unwrap_or(0);
            if sender.send((Instant::now() + delay, buffer[..size].to_vec())).await.is_err() || size == 0 {
                return Ok(());
            }
        }
    };
    let write_chunks = async {
        while let Some((due_time, chunk)) = receiver.recv().await {
            sleep_until(due_time).await;
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_chunk_and_the_end_arrive_one_delay_later() {
        let (mut input, reader) = tokio::io::duplex(16);
        let (writer, mut output) = tokio::io::duplex(16);
        tokio::spawn(relay_bytes(reader, writer, Duration::from_millis(100)));
        let start_time = Instant::now();
        for byte in [1, 2] {
            input.write_u8(byte).await.unwrap();
            sleep(Duration::from_millis(30)).await;
        }
        drop(input);
        for expected in [(Some(1), 100), (Some(2), 130), (None, 160)] {
            assert_eq!((output.read_u8().await.ok(), start_time.elapsed().as_millis()), expected);
        }
    }
}
