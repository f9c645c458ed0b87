//! One source of a subscription: a connection that fails over between the gateways.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tilbury_api::ReceiptStream;
use tilbury_light::LightClient;
use tilbury_types::Term;

use super::config::SubscriptionConfig;
use super::cursor::Cursor;
use super::event::{Event, EventKind};
use super::failback::Failback;
use super::session::Session;
use crate::error::Failure;
use crate::gateway::{GatewayPool, GatewaySelector};
use crate::query::{QueryClient, ReceiptsResult, can_start_from_checkpoint};
use crate::{ClientError, GatewayError, describe_failures, get_unix_time_ms};

/// The events that plain requests have yielded, and the client that verified them.
pub(super) type Recovered = (Box<QueryClient>, Result<Vec<EventKind>, Failure>);

enum State {
    Disconnected,
    /// Requests a checkpoint file, or the receipts that a gateway has pruned, from every gateway.
    Recovering(BoxFuture<'static, Recovered>),
    Connecting(BoxFuture<'static, Result<Session, GatewayError>>),
    Connected {
        session: Box<Session>,
        /// Resolves when the source should return to its preferred gateway.
        preferred_gateway_ready: Option<BoxFuture<'static, ()>>,
    },
}

pub(super) struct Source {
    /// What this source's gateway assumes of the client. It is never ahead of the subscription's cursor between events.
    cursor: Cursor,
    config: SubscriptionConfig,
    selector: GatewaySelector,
    failback: Failback,
    state: State,
    /// Verified events that `cursor.next_sequence` does not count yet.
    recovered_events: VecDeque<EventKind>,
    /// The highest term for which [`Self::request_sets`] has caused an audit.
    requested_term: Term,
    is_expecting: bool,
}

impl Source {
    pub(super) fn new(pool: GatewayPool, shared: &Cursor, config: SubscriptionConfig) -> Self {
        Self {
            cursor: shared.clone(),
            config,
            selector: GatewaySelector::new(pool, config.gateway_index).with_max_delay(config.silence_timeout),
            failback: Failback::new(config.silence_timeout),
            state: State::Disconnected,
            recovered_events: VecDeque::new(),
            requested_term: Term(0),
            is_expecting: false,
        }
    }

    pub(super) fn get_light_client(&self) -> &LightClient {
        &self.cursor.light_client
    }

    pub(super) fn get_next_sequence(&self) -> u64 {
        self.cursor.next_sequence
    }

    pub(super) fn get_gateway_index(&self) -> usize {
        self.selector.get_gateway_index()
    }

    /// Returns whether this source is at the gateway `index`, or will return to it.
    pub(super) fn uses_gateway(&self, index: usize) -> bool {
        [self.selector.get_gateway_index(), self.selector.get_preferred_index()].contains(&index)
    }

    /// Makes the first attempt at the preferred gateway, even if that is marked unavailable since an outage long ago.
    pub(super) fn select_preferred_gateway(&mut self) {
        self.selector.select_gateway(self.selector.get_preferred_index());
    }

    /// Makes the gateway at `index` the last resort of a failover.
    pub(super) fn avoid_gateway(&mut self, index: usize) {
        self.selector.avoid_gateway(index);
    }

    /// Makes a connection that polls do so at the highest rate, however rare its heartbeats are.
    pub(super) fn set_expecting(&mut self, is_expecting: bool) {
        self.is_expecting = is_expecting;
    }

    pub(super) fn request_audit(&mut self, delay: Duration) {
        if let State::Connected { session, .. } = &mut self.state {
            session.request_audit(delay);
        }
    }

    /// Makes a gateway that defers handoffs send those up to `term`, which has begun, so that they delay no receipt.
    /// It sends them before the answer to an audit.
    pub(super) fn request_sets(&mut self, term: Term) {
        if term > self.requested_term.max(self.cursor.light_client.get_known_term()) {
            self.requested_term = term;
            self.request_audit(Duration::ZERO);
        }
    }

    /// Polls for the next event. It yields no receipt that `shared`, the subscription's cursor, has passed.
    pub(super) fn poll_event(
        &mut self,
        context: &mut Context<'_>,
        shared: &Cursor,
    ) -> Poll<Result<Event, ClientError>> {
        Poll::Ready(match ready!(self.poll_state(context, shared)) {
            Ok(event) => {
                if event.kind != EventKind::Subscribed {
                    self.selector.record_success();
                }
                Ok(event)
            }
            Err(Failure::Client(error)) => {
                self.state = State::Disconnected;
                Err(error)
            }
            Err(Failure::Gateway(error)) => Ok(self.record_failure(error)),
        })
    }

    fn poll_state(&mut self, context: &mut Context<'_>, shared: &Cursor) -> Poll<Result<Event, Failure>> {
        loop {
            if self.cursor.next_sequence < shared.next_sequence {
                self.recovered_events.clear();
            }
            if let Some(kind) = self.recovered_events.pop_front() {
                match &kind {
                    EventKind::Receipts(verified) => self.cursor.next_sequence += verified.get_receipts().len() as u64,
                    EventKind::Gap(range) => self.cursor.next_sequence = range.end() + 1,
                    _ => {}
                }
                return Poll::Ready(Ok(Event::new(kind, self.selector.get_gateway_index())));
            }
            self.state = match &mut self.state {
                State::Disconnected => self.start_connection(shared)?,
                State::Recovering(recovery) => {
                    let (client, result) = ready!(recovery.poll_unpin(context));
                    self.cursor =
                        Cursor::new(client.get_light_client().clone(), shared.stream, self.cursor.next_sequence);
                    self.recovered_events = result?.into();
                    if !self.recovered_events.is_empty() {
                        self.selector.select_gateway(client.get_gateway_index());
                    }
                    State::Disconnected
                }
                State::Connecting(attempt) => {
                    let session = Box::new(ready!(attempt.poll_unpin(context))?);
                    let preferred_index = self.selector.get_preferred_index();
                    let preferred = self.selector.get_pool().get_gateway(preferred_index);
                    let is_fallback = self.selector.get_gateway_index() != preferred_index;
                    let wait_for_preferred = || self.failback.wait_for_gateway(preferred.clone()).boxed();
                    State::Connected { session, preferred_gateway_ready: is_fallback.then(wait_for_preferred) }
                }
                State::Connected { session, preferred_gateway_ready } => {
                    if preferred_gateway_ready.as_mut().is_none_or(|ready| ready.poll_unpin(context).is_pending()) {
                        session.set_expecting(self.is_expecting);
                        return session.poll_event(context, &mut self.cursor, shared.next_sequence);
                    }
                    self.failback.record_return();
                    self.selector.select_gateway(self.selector.get_preferred_index());
                    State::Disconnected
                }
            };
        }
    }

    fn start_connection(&mut self, shared: &Cursor) -> Result<State, Failure> {
        self.cursor = shared.clone();
        if can_start_from_checkpoint(&self.cursor.light_client) {
            let (client, attempt) = (self.create_query_client(), self.selector.start_attempt());
            return Ok(State::Recovering(attempt.then(|_| start_from_checkpoint(client)).boxed()));
        }
        self.cursor.light_client.check_usable(get_unix_time_ms())?;
        Ok(State::Connecting(Session::open(&mut self.selector, &self.cursor, self.config).boxed()))
    }

    fn create_query_client(&self) -> Box<QueryClient> {
        self.cursor.create_query_client(self.selector.get_pool(), self.selector.get_gateway_index(), self.config).into()
    }

    /// Closes the connection after `error`, and selects what to try next.
    fn record_failure(&mut self, error: GatewayError) -> Event {
        let gateway_index = self.selector.get_gateway_index();
        if gateway_index == self.selector.get_preferred_index() {
            self.failback.record_failure(&error);
        }
        self.selector.record_failure(&error);
        if let State::Connected { session, .. } = std::mem::replace(&mut self.state, State::Disconnected)
            && let Some(index) = session.successor_index
        {
            self.selector.select_gateway(index);
        }
        if error.is_pruned() && self.config.skips_gaps {
            let Cursor { stream, next_sequence, .. } = self.cursor;
            let recovery = pass_gap(self.create_query_client(), stream, next_sequence, self.config.refills_gaps);
            self.state = State::Recovering(recovery.map(log_awaited_gateways).boxed());
        }
        Event::new(EventKind::Disconnected(error), gateway_index)
    }
}

pub(super) async fn start_from_checkpoint(mut client: Box<QueryClient>) -> Recovered {
    let result = client.import_checkpoint().await.map(|()| vec![EventKind::Advanced]);
    let result = result.map_err(|error| {
        let temporary_error = error.find_temporary_checkpoint_error().cloned();
        temporary_error.map_or(Failure::Client(error), Failure::Gateway)
    });
    (client, result)
}

/// Returns the receipts from `next_sequence` on if any gateway has them, and otherwise their gap. Unless the caller
/// `refills_gaps`, that needs the answer of every gateway.
pub(super) async fn pass_gap(
    mut client: Box<QueryClient>,
    stream: ReceiptStream,
    next_sequence: u64,
    refills_gaps: bool,
) -> Recovered {
    let result = match refills_gaps {
        true => client.fetch_reachable_receipts(stream, next_sequence, None).await,
        false => client.fetch_receipts(stream, next_sequence, None).await,
    };
    let result = result.map_err(Failure::Client).map(|answer| match answer {
        ReceiptsResult::Page(page) => page.into_iter().map(EventKind::Receipts).collect(),
        ReceiptsResult::Pruned { first_retained_sequence } => {
            vec![EventKind::Gap(next_sequence..=first_retained_sequence - 1)]
        }
    });
    (client, result)
}

/// Makes the source connect again if [`pass_gap`] lacks an answer.
fn log_awaited_gateways((client, result): Recovered) -> Recovered {
    let Err(Failure::Client(ClientError::Unavailable(failures))) = result else { return (client, result) };
    tracing::warn!("waiting for pruned receipts: {}", describe_failures(&failures));
    (client, Ok(Vec::new()))
}
