//! A verified subscription to the payments of a lane, or to the receipts of a sender.
//!
//! The subscription yields each receipt once, in sequence order, and only after its proof has been verified. A gateway
//! that closes, is silent, is behind another, sends an invalid proof, or skips, repeats or withholds a receipt is replaced
//! by the next one. The subscription holds its state in memory. To act exactly once across crashes, store
//! [`Subscription::get_light_client`] and [`Subscription::get_next_sequence`] atomically with the action, as
//! [`crate::Terminal`] and [`crate::Bridge`] do.
//!
//! All work in progress is a field of the subscription, not of a caller's future, so cancelling a call cancels nothing.

mod audit;
mod config;
mod cursor;
mod event;
mod failback;
mod polling;
mod session;
mod stall;
mod websocket;

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};
use std::time::Duration;

pub use config::{SubscriptionConfig, to_finality_rule};
#[cfg(test)]
pub(crate) use cursor::AcceptedMessage;
pub(crate) use cursor::Cursor;
pub use event::{Event, EventKind};
use failback::Failback;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use session::Session;
use tilbury_api::ReceiptStream;
use tilbury_light::{LightClient, Settings};

use crate::error::Failure;
use crate::gateway::{GatewayPool, GatewaySelector};
use crate::query::{QueryClient, ReceiptsResult, can_start_from_checkpoint};
use crate::{ClientError, GatewayError, get_unix_time_ms};

/// The events that plain requests have yielded, and the client that verified them.
type Recovered = (Box<QueryClient>, Result<Vec<EventKind>, ClientError>);

enum State {
    Disconnected,
    /// Requests a checkpoint file, or the receipts that a gateway has pruned, from every gateway.
    Recovering(BoxFuture<'static, Recovered>),
    Connecting(BoxFuture<'static, Result<Session, GatewayError>>),
    Connected {
        session: Box<Session>,
        /// Resolves when the subscription should return to its preferred gateway.
        preferred_gateway_ready: Option<BoxFuture<'static, ()>>,
    },
}

/// A verified stream of receipts with gateway failover. It runs inside its caller's task.
pub struct Subscription {
    cursor: Cursor,
    config: SubscriptionConfig,
    selector: GatewaySelector,
    failback: Failback,
    state: State,
    /// Verified events that `cursor.next_sequence` does not count yet.
    recovered_events: VecDeque<EventKind>,
    /// Yields a copy of the light client if another gateway's proof froze it.
    cross_check: Option<BoxFuture<'static, Option<LightClient>>>,
}

impl Subscription {
    /// Creates a subscription to `stream` from `next_sequence`, which is 1 for the first receipt. It connects in the
    /// first call of [`Subscription::receive_event`]. A `light_client` that has an operator key and trusts only an
    /// expired genesis block starts from the checkpoint file that the gateways serve.
    pub fn new(
        pool: GatewayPool,
        light_client: LightClient,
        stream: ReceiptStream,
        next_sequence: u64,
        config: SubscriptionConfig,
    ) -> Self {
        let settings = Settings { finality_rule: to_finality_rule(config.finality), ..*light_client.get_settings() };
        Self {
            cursor: Cursor { light_client: light_client.with_settings(settings), stream, next_sequence },
            config,
            selector: GatewaySelector::new(pool, config.gateway_index),
            failback: Failback::default(),
            state: State::Disconnected,
            recovered_events: VecDeque::new(),
            cross_check: None,
        }
    }

    /// Returns the trusted state after all yielded events.
    pub fn get_light_client(&self) -> &LightClient {
        &self.cursor.light_client
    }

    /// Returns the sequence number of the first receipt that has not been yielded.
    pub fn get_next_sequence(&self) -> u64 {
        self.cursor.next_sequence
    }

    /// Makes the current connection send an audit within `delay`. Every new connection starts with one anyway.
    pub fn request_audit(&mut self, delay: Duration) {
        if let State::Connected { session, .. } = &mut self.state {
            session.request_audit(delay);
        }
    }

    /// Returns a client with a copy of the trusted state, which asks each gateway once, starting with the current one.
    pub(crate) fn create_query_client(&self) -> QueryClient {
        let (pool, light_client) = (self.selector.get_pool().clone(), self.cursor.light_client.clone());
        let mut client = QueryClient::new(pool, light_client, self.config.to_query_config());
        client.select_gateway(self.selector.get_gateway_index());
        client
    }

    /// Freezes the trusted state if `copy`, which followed another gateway, contradicts it.
    pub(crate) fn compare_copy(&mut self, copy: &LightClient) -> Result<(), ClientError> {
        self.cursor.light_client.cross_check(copy).map_err(ClientError::Unusable)
    }

    /// Waits for the next event. Cancelling the call loses no event, and interrupts no connection attempt.
    ///
    /// # Errors
    /// Returns [`ClientError`] if the trusted state has expired or is frozen. Store a frozen state: it holds the
    /// evidence. Gateway failures are events, not errors.
    pub async fn receive_event(&mut self) -> Result<Event, ClientError> {
        match std::future::poll_fn(|context| self.poll_event(context)).await {
            Ok(event) => {
                if event.kind != EventKind::Subscribed {
                    self.selector.record_success();
                }
                if matches!(event.kind, EventKind::Audited(_)) {
                    self.start_cross_check();
                }
                Ok(event)
            }
            Err(Failure::Client(error)) => {
                self.state = State::Disconnected;
                Err(error)
            }
            Err(Failure::Gateway(error)) => Ok(self.record_failure(error)),
        }
    }

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Result<Event, Failure>> {
        if let Some(Poll::Ready(frozen_copy)) = self.cross_check.as_mut().map(|check| check.poll_unpin(context)) {
            self.cross_check = None;
            frozen_copy.map_or(Ok(()), |frozen_copy| self.compare_copy(&frozen_copy)).map_err(Failure::Client)?;
        }
        loop {
            if let Some(kind) = self.recovered_events.pop_front() {
                match &kind {
                    EventKind::Receipts(verified) => self.cursor.next_sequence += verified.get_receipts().len() as u64,
                    EventKind::Gap(range) => self.cursor.next_sequence = range.end() + 1,
                    _ => {}
                }
                return Poll::Ready(Ok(Event::new(kind, self.selector.get_gateway_index())));
            }
            self.state = match &mut self.state {
                State::Disconnected if can_start_from_checkpoint(&self.cursor.light_client) => {
                    State::Recovering(start_from_checkpoint(self.create_query_client().into()).boxed())
                }
                State::Disconnected => {
                    self.cursor.light_client.check_usable(get_unix_time_ms())?;
                    State::Connecting(Session::open(&mut self.selector, &self.cursor, self.config).boxed())
                }
                State::Recovering(recovery) => {
                    let (client, result) = ready!(recovery.poll_unpin(context));
                    self.cursor.light_client = client.get_light_client().clone();
                    self.recovered_events = result.map_err(Failure::Client)?.into();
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
                        return session.poll_event(context, &mut self.cursor);
                    }
                    self.failback.record_return();
                    self.selector.select_gateway(self.selector.get_preferred_index());
                    State::Disconnected
                }
            };
        }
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
            self.state = State::Recovering(pass_gap(self.create_query_client().into(), stream, next_sequence).boxed());
        }
        Event::new(EventKind::Disconnected(error), gateway_index)
    }

    /// Starts a cross-check with the gateways after the current one, unless one is running. It delays no receipt.
    fn start_cross_check(&mut self) {
        if self.config.is_cross_checked && self.cross_check.is_none() {
            self.cross_check = Some(self.create_query_client().cross_check_next_gateway().boxed());
        }
    }
}

async fn start_from_checkpoint(mut client: Box<QueryClient>) -> Recovered {
    let result = client.import_checkpoint().await.map(|()| vec![EventKind::Advanced]);
    (client, result)
}

/// Returns the receipts from `next_sequence` on if any gateway has them, and otherwise their gap.
async fn pass_gap(mut client: Box<QueryClient>, stream: ReceiptStream, next_sequence: u64) -> Recovered {
    let result = match client.fetch_receipts(stream, next_sequence, None).await {
        Ok(ReceiptsResult::Page(page)) => Ok(page.into_iter().map(EventKind::Receipts).collect()),
        Ok(ReceiptsResult::Pruned { first_retained_sequence }) => {
            Ok(vec![EventKind::Gap(next_sequence..=first_retained_sequence - 1)])
        }
        Err(ClientError::Unavailable(_)) => Ok(Vec::new()),
        Err(error) => Err(error),
    };
    (client, result)
}
