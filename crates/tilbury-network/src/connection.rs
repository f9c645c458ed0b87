//! The reader and the writer of one connection of a session.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::BufMut;
use tilbury_types::decode;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::error::ConnectionError;
use crate::frame::{FRAME_HEADER_SIZE, Frame, FrameKind, Route};
use crate::limits::MAX_DUPLICATED_MESSAGE_SIZE;
use crate::session::Session;
use crate::shared::{ENDPOINT_EXCHANGE_INTERVAL, Shared};
use crate::tls::Stream;
use crate::{Event, Message, Permit, Request, RequestError};

/// A peer may send this much time's worth of its frame rate at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// Transfers frames until the connection fails, which closes `session`, or `session` is closed.
pub(crate) async fn run_connection(shared: Arc<Shared>, session: Arc<Session>, route: Route, stream: Stream) {
    let (input, output) = tokio::io::split(stream);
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
    mut output: WriteHalf<Stream>,
) -> Result<Infallible, ConnectionError> {
    let counters = &shared.counters.traffic[route as usize];
    let (mut frames, mut next_message_id) = (Vec::new(), 0);
    loop {
        session.send_queues[route as usize].pop_released(&mut frames).await;
        shared.wait_until_unblocked(&session.peer).await;
        if route == Route::Consensus {
            number_and_duplicate_messages(shared, session, &mut frames, &mut next_message_id);
        }
        if frames.iter().any(|frame| frame.kind.is_busy_traffic(route, frame.payload.len())) {
            shared.coalescer.record_busy_traffic();
        }
        let headers: Vec<_> = frames.iter().map(Frame::encode_header).collect();
        let parts = headers.iter().zip(&frames).flat_map(|(header, frame)| [&header[..], &frame.payload]);
        let mut slices: Vec<_> = parts.map(IoSlice::new).collect();
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            match output.write_vectored(remaining).await? {
                0 => return Err(io::Error::from(io::ErrorKind::WriteZero).into()),
                size => IoSlice::advance_slices(&mut remaining, size),
            }
        }
        output.flush().await?;
        counters.sent_frames.add(frames.len());
        counters.sent_bytes.add(frames.drain(..).map(|frame| frame.payload.len()).sum());
    }
}

/// Assigns IDs in the order of sending, which differs from the order of queuing if a message had an extra delay.
fn number_and_duplicate_messages(shared: &Shared, session: &Session, frames: &mut [Frame], next_id: &mut u32) {
    let queue = &session.send_queues[Route::Requests as usize];
    for frame in frames.iter_mut().filter(|frame| frame.kind == FrameKind::Message) {
        frame.id = std::mem::replace(next_id, next_id.wrapping_add(1));
        // A duplicate that waits behind a response would arrive after its original.
        if shared.duplicates_consensus.load(Ordering::Relaxed)
            && frame.payload.len().max(queue.get_size()) <= MAX_DUPLICATED_MESSAGE_SIZE
        {
            queue
                .push_frames([(Frame { kind: FrameKind::Duplicate, ..frame.clone() }, Duration::ZERO)], Duration::ZERO);
        }
    }
}

async fn read_frames(
    shared: &Shared,
    session: &Arc<Session>,
    route: Route,
    mut input: ReadHalf<Stream>,
) -> Result<Infallible, ConnectionError> {
    let counters = &shared.counters.traffic[route as usize];
    let frame_interval = Duration::from_secs(1) / route.get_limits().frames_per_second;
    // The time by which all frames so far would have arrived at the maximum rate.
    let mut rate_time = Instant::now();
    let mut next_exchange_time = Instant::now();
    loop {
        let frame = read_frame(shared, session, route, &mut input).await?;
        counters.received_frames.add(1);
        counters.received_bytes.add(frame.payload.len());
        let now = Instant::now();
        match frame.kind {
            FrameKind::Heartbeat => {}
            FrameKind::Ping => drop(session.send(route, Frame::new_empty(FrameKind::Pong, frame.id))),
            FrameKind::Pong => session.record_pong(frame.id),
            FrameKind::Message => deliver_message(shared, session, route, frame).await,
            FrameKind::Duplicate => {
                if let Some(permit) = session.budget.try_acquire(Route::Consensus, frame.payload.len()) {
                    deliver_consensus_message(shared, session, frame, permit);
                }
            }
            FrameKind::Request => {
                drop(Request::admit_frame(session, frame).map(|request| shared.requests.send(request)))
            }
            FrameKind::Response => session.pending_requests.complete_request(frame.id, Ok(frame.payload)),
            FrameKind::Decline => session.pending_requests.complete_request(frame.id, Err(RequestError::Declined)),
            FrameKind::Endpoints if now < next_exchange_time => {}
            FrameKind::Endpoints => {
                next_exchange_time = now + ENDPOINT_EXCHANGE_INTERVAL / 2;
                shared.address_book.lock().learn_endpoints(decode(&frame.payload)?, now);
            }
        }
        rate_time = rate_time.max(now) + frame_interval;
        if rate_time > now + BURST_DURATION {
            session.pause_reading(route, sleep_until(rate_time - BURST_DURATION)).await;
        }
    }
}

async fn read_frame(
    shared: &Shared,
    session: &Session,
    route: Route,
    input: &mut ReadHalf<Stream>,
) -> Result<Frame, ConnectionError> {
    let mut header = [0; FRAME_HEADER_SIZE];
    input.read_exact(&mut header).await?;
    let (kind, id, size) = Frame::decode_header(&header, route)?;
    if kind.is_busy_traffic(route, size) {
        shared.coalescer.record_busy_traffic();
    }
    let mut payload = Vec::with_capacity(size).limit(size);
    loop {
        shared.wait_until_unblocked(&session.peer).await;
        session.record_receipt(route);
        if !payload.has_remaining_mut() {
            return Ok(Frame { kind, id, payload: payload.into_inner().into() });
        }
        if input.read_buf(&mut payload).await? == 0 {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
    }
}

async fn deliver_message(shared: &Shared, session: &Session, route: Route, frame: Frame) {
    let size = frame.payload.len();
    let permit = match session.budget.try_acquire(route, size) {
        Some(permit) => permit,
        None => session.pause_reading(route, session.budget.acquire(route, size)).await,
    };
    if route != Route::Consensus {
        // A send fails only if the application has dropped the receiver, and so does not use these messages.
        let _ = (if route == Route::Bulk { &shared.bulk } else { &shared.sync }).send(Message {
            peer: session.peer,
            payload: frame.payload,
            permit,
        });
    } else {
        deliver_consensus_message(shared, session, frame, permit);
    }
}

/// Delivers `frame` if it is the next message. Any other frame is a second copy, or a duplicate ahead of its turn.
fn deliver_consensus_message(shared: &Shared, session: &Session, frame: Frame, permit: Permit) {
    // This lock orders the message before the session's `Disconnected` event.
    let _peers = shared.peers.read();
    let mut next_id = session.next_message_id.lock();
    if frame.id == *next_id && !session.closed.is_cancelled() {
        *next_id = next_id.wrapping_add(1);
        let _ = shared.events.send(Event::Message(Message { peer: session.peer, payload: frame.payload, permit }));
    }
}
