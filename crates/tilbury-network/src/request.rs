//! Requests and responses.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tilbury_types::NetworkKey;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::frame::{Frame, FrameKind, Route};
use crate::session::Session;
use crate::{Permit, RequestError};

/// A request from an authenticated peer.
#[derive(Debug)]
pub struct Request {
    /// The sender.
    pub peer: NetworkKey,
    /// The content.
    pub payload: Bytes,
    /// Sends the response.
    pub responder: Responder,
}

/// Answers one request, from any thread. Dropping it declines the request.
#[derive(Debug)]
pub struct Responder {
    session: Weak<Session>,
    id: u32,
    _permits: (Permit, OwnedSemaphorePermit),
}

impl Request {
    /// Returns the request in `frame`, or declines it if the peer is at its limit of unanswered requests.
    pub(crate) fn admit_frame(session: &Arc<Session>, frame: Frame) -> Option<Self> {
        let byte_permit = session.budget.try_acquire(Route::Requests, frame.payload.len());
        let Some(permits) = byte_permit.zip(session.budget.requests.clone().try_acquire_owned().ok()) else {
            session.send(Route::Requests, Frame::new_empty(FrameKind::Decline, frame.id));
            return None;
        };
        let responder = Responder { session: Arc::downgrade(session), id: frame.id, _permits: permits };
        Some(Self { peer: session.peer, payload: frame.payload, responder })
    }
}

impl Responder {
    /// Sends `payload` without blocking. The request is declined instead if `payload` exceeds
    /// [`crate::limits::MAX_RESPONSE_SIZE`] or the peer's send queue is full.
    pub fn respond(mut self, payload: Bytes) {
        let frame = Frame { kind: FrameKind::Response, id: self.id, payload };
        if self.session.upgrade().is_some_and(|session| session.send(Route::Requests, frame)) {
            self.session = Weak::new();
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some(session) = self.session.upgrade() {
            session.send(Route::Requests, Frame::new_empty(FrameKind::Decline, self.id));
        }
    }
}

type Outcome = Result<Bytes, RequestError>;

/// A session's outbound requests whose callers are waiting.
#[derive(Debug, Default)]
pub(crate) struct PendingRequests(Mutex<PendingState>);

#[derive(Debug, Default)]
struct PendingState {
    last_id: u32,
    senders: HashMap<u32, oneshot::Sender<Outcome>>,
}

/// Removes a pending request when its caller stops waiting.
struct PendingGuard<'a> {
    requests: &'a PendingRequests,
    id: u32,
}

impl Drop for PendingGuard<'_> {
    fn drop(&mut self) {
        self.requests.0.lock().senders.remove(&self.id);
    }
}

impl PendingRequests {
    fn register_request(&self, sender: oneshot::Sender<Outcome>) -> PendingGuard<'_> {
        let mut state = self.0.lock();
        let id = state.last_id.wrapping_add(1);
        state.last_id = id;
        state.senders.insert(id, sender);
        PendingGuard { requests: self, id }
    }

    /// Passes `outcome` to the caller of request `id`, if it is still waiting.
    pub(crate) fn complete_request(&self, id: u32, outcome: Outcome) {
        if let Some(sender) = self.0.lock().senders.remove(&id) {
            let _ = sender.send(outcome);
        }
    }
}

/// Sends a request and waits for its outcome or the end of `session`.
pub(crate) async fn send_request(session: &Session, payload: Bytes) -> Outcome {
    let (sender, receiver) = oneshot::channel();
    let guard = session.pending_requests.register_request(sender);
    if !session.send(Route::Requests, Frame { kind: FrameKind::Request, id: guard.id, payload }) {
        return Err(RequestError::QueueFull);
    }
    session.closed.run_until_cancelled(receiver).await.and_then(Result::ok).unwrap_or(Err(RequestError::Disconnected))
}
