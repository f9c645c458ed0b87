//! The reader and the writer of one connection of a session.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::sync::Arc;

use bytes::BufMut;
use parking_lot::Mutex;
use tilbury_types::{decode, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::conditions::{Direction, PACKET_SIZE};
use crate::error::ConnectionError;
use crate::frame::{FRAME_HEADER_SIZE, Frame, FrameKind, Route};
use crate::session::Session;
use crate::shared::{ENDPOINT_EXCHANGE_INTERVAL, Shared};
use crate::shared_stream::{MonitoredStream, SharedStream};
use crate::tls::Stream;

/// Starts transferring frames on `streams`, which are in the order of [`Route::ALL`].
pub(crate) fn start_session(shared: &Arc<Shared>, session: &Arc<Session>, streams: Vec<Stream>) {
    for (route, stream) in Route::ALL.into_iter().zip(streams) {
        tokio::spawn(run_connection(shared.clone(), session.clone(), route, stream));
    }
}

/// Transfers frames until the connection fails, which closes `session`, or `session` is closed.
async fn run_connection(shared: Arc<Shared>, session: Arc<Session>, route: Route, stream: Stream) {
    let input = SharedStream(Arc::new(Mutex::new(MonitoredStream::new(stream))));
    let output = input.clone();
    *session.streams[route as usize].lock() = Arc::downgrade(&input.0);
    session.update_path_properties();
    // Each direction has its own task, so that a frame polls neither the other direction nor the cancellation.
    let mut tasks = JoinSet::new();
    let (task_shared, task_session) = (shared.clone(), session.clone());
    tasks.spawn(async move { write_frames(&task_shared, &task_session, route, output).await });
    let (task_shared, task_session) = (shared.clone(), session.clone());
    tasks.spawn(async move { read_frames(&task_shared, &task_session, route, input).await });
    if let Some(Some(result)) = session.closed.run_until_cancelled(tasks.join_next()).await {
        let Err(cause) = result.unwrap_or_else(|error| Err(io::Error::from(error).into()));
        shared.close_session(&session, &cause);
    }
}

async fn write_frames(
    shared: &Shared,
    session: &Session,
    route: Route,
    mut output: SharedStream,
) -> Result<Infallible, ConnectionError> {
    let counters = &shared.counters.traffic[route as usize];
    let mut frames = Vec::new();
    loop {
        session.send_queues[route as usize].pop_released(&mut frames).await;
        shared.faults.wait_until_unblocked(&session.peer).await;
        if frames.iter().any(|frame| frame.kind.is_busy_traffic(route, frame.payload.len())) {
            shared.coalescer.record_busy_traffic();
        }
        let headers: Vec<_> = frames.iter().map(Frame::encode_header).collect();
        let parts = headers.iter().zip(&frames).flat_map(|(header, frame)| [&header[..], &frame.payload]);
        if shared.faults.get_rate_limit(Direction::Upload).is_none() {
            write_slices(&mut output, &mut parts.map(IoSlice::new).collect::<Vec<_>>()).await?;
        } else {
            for packet in parts.collect::<Vec<_>>().concat().chunks(PACKET_SIZE) {
                shared.faults.delay_packet(Direction::Upload, packet.len()).await;
                write_slices(&mut output, &mut [IoSlice::new(packet)]).await?;
            }
        }
        counters.sent_frames.add(frames.len());
        counters.sent_bytes.add(frames.drain(..).map(|frame| frame.payload.len()).sum());
    }
}

async fn write_slices(output: &mut SharedStream, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
    while !slices.is_empty() {
        match output.write_vectored(slices).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            size => IoSlice::advance_slices(&mut slices, size),
        }
    }
    output.flush().await
}

async fn read_frames(
    shared: &Shared,
    session: &Session,
    route: Route,
    mut input: SharedStream,
) -> Result<Infallible, ConnectionError> {
    let counters = &shared.counters.traffic[route as usize];
    let mut next_exchange_time = Instant::now();
    loop {
        let frame = read_frame(shared, session, route, &mut input).await?;
        counters.received_frames.add(1);
        counters.received_bytes.add(frame.payload.len());
        let now = Instant::now();
        match frame.kind {
            FrameKind::Heartbeat => {}
            FrameKind::Ping => {
                let payload = encode(&shared.faults.read_clock_ms()).into();
                session.send_frame(route, Frame { kind: FrameKind::Pong, id: frame.id, payload });
            }
            FrameKind::Pong => {
                let clock_difference_ms = decode::<i64>(&frame.payload)?.saturating_sub(shared.faults.read_clock_ms());
                session.ping.lock().record_pong(frame.id, clock_difference_ms, now);
                session.update_path_properties();
            }
            FrameKind::Duplicate if !session.mark_delivered(route, frame.id) => {}
            FrameKind::Message | FrameKind::Duplicate => {
                let size = frame.payload.len();
                let permit = match session.budget.try_acquire(route, size) {
                    Some(permit) => permit,
                    None => session.pause_reading(route, session.budget.acquire(route, size)).await,
                };
                shared.deliver_message(session, route, frame.payload, permit);
            }
            FrameKind::Endpoints if now < next_exchange_time || session.restriction.is_some() => {}
            FrameKind::Endpoints => {
                next_exchange_time = now + ENDPOINT_EXCHANGE_INTERVAL / 2;
                shared.address_book.lock().learn_endpoints(decode(&frame.payload)?, now);
            }
        }
        let delay = session.charge_frame(route, &shared.other_frame_bucket, now);
        if !delay.is_zero() {
            session.pause_reading(route, sleep(delay)).await;
        }
    }
}

async fn read_frame(
    shared: &Shared,
    session: &Session,
    route: Route,
    input: &mut SharedStream,
) -> Result<Frame, ConnectionError> {
    let mut header = [0; FRAME_HEADER_SIZE];
    input.read_exact(&mut header).await?;
    let (kind, id, size) = Frame::decode_header(&header, route)?;
    if kind.is_busy_traffic(route, size) {
        shared.coalescer.record_busy_traffic();
    }
    let mut payload = Vec::with_capacity(size).limit(size);
    loop {
        shared.faults.wait_until_unblocked(&session.peer).await;
        session.record_receipt(route);
        if !payload.has_remaining_mut() {
            return Ok(Frame { kind, id, payload: payload.into_inner().into() });
        }
        let max_size = shared.faults.get_rate_limit(Direction::Download).map_or(size, |_| PACKET_SIZE);
        match input.read_buf(&mut (&mut payload).limit(max_size)).await? {
            0 => return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
            read_size => shared.faults.delay_packet(Direction::Download, read_size).await,
        }
    }
}
