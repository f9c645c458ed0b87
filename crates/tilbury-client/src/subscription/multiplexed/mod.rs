//! A verified subscription to many streams on one connection.
//!
//! A receipt is yielded only if its proof is valid and it is the next of a followed stream, so no gateway can forge,
//! repeat or skip one. Audits of the accounts' counters expose a gateway that withholds any.

mod audit_round;
mod config;
mod connection;
mod event;
mod polling;
mod recovery;

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tilbury_api::{
    ApiError, ErrorCode, MultiplexedReply, MultiplexedRequest, ReceiptStream, ServerMessage, StreamSelector,
    StreamStart, StreamTable,
};
use tilbury_light::{LightClient, Settings};
use tilbury_types::decode;
use tokio::time::Instant;

use self::audit_round::AuditRound;
pub use self::config::MultiplexedConfig;
use self::connection::Connection;
pub use self::event::{MultiplexedEvent, StreamReceipts};
use self::recovery::Recoveries;
use super::cursor::verify_chain_message;
use super::session::{MAX_MESSAGE_COUNT_PER_POLL, MAX_RECEIPT_PROOF_SIZE};
use super::source::{Recovered, start_from_checkpoint};
use crate::error::Failure;
use crate::gateway::GatewaySelector;
use crate::query::can_start_from_checkpoint;
use crate::{
    ClientError, EventKind, GatewayError, GatewayPool, QueryClient, describe_failures, get_unix_time_ms,
    to_finality_rule,
};

enum State {
    Disconnected,
    FetchingCheckpoint(BoxFuture<'static, Recovered>),
    Connecting(BoxFuture<'static, Result<Connection, GatewayError>>),
    Connected(Box<Connection>),
}

/// The verified receipts of many streams, each once and in order, with gateway failover. It runs inside its caller's task.
///
/// To act once across crashes, store each receipt's sequence number atomically with the action, and resume each stream
/// after it. Store [`Self::get_light_client`] too.
///
/// ```no_run
/// # use tilbury_client::*;
/// # async fn follow_merchants(pool: GatewayPool, light_client: tilbury_light::LightClient, merchants: Vec<tilbury_types::Address>) -> Result<(), ClientError> {
/// let mut subscription = MultiplexedSubscription::new(pool, light_client, MultiplexedConfig::default());
/// subscription.add_streams(merchants.into_iter().map(StreamStart::AllLanes));
/// loop {
///     match subscription.receive_event().await? {
///         MultiplexedEvent::Receipts(receipts) => receipts.iterate_receipts().for_each(|entry| println!("{entry:?}")),
///         event => eprintln!("{event:?}"),
///     }
/// }
/// # }
/// ```
pub struct MultiplexedSubscription {
    light_client: LightClient,
    table: StreamTable,
    config: MultiplexedConfig,
    selector: GatewaySelector,
    state: State,
    audit_round: AuditRound,
    recoveries: Recoveries,
    /// The result of a recovery that `table` does not count yet.
    recovered: Option<(ReceiptStream, VecDeque<EventKind>)>,
    /// When the latest event was yielded.
    yield_time: Option<Instant>,
}

impl MultiplexedSubscription {
    /// Creates a subscription without streams, which connects in the first call of [`Self::receive_event`]. It starts
    /// from a checkpoint file as [`crate::Subscription::new`] does.
    pub fn new(pool: GatewayPool, light_client: LightClient, config: MultiplexedConfig) -> Self {
        let settings = Settings { finality_rule: to_finality_rule(config.finality), ..*light_client.get_settings() };
        Self {
            light_client: light_client.with_settings(settings),
            table: StreamTable::default(),
            config,
            selector: GatewaySelector::new(pool, config.gateway_index),
            state: State::Disconnected,
            audit_round: AuditRound::default(),
            recoveries: Recoveries::default(),
            recovered: None,
            yield_time: None,
        }
    }

    /// Follows the streams of `starts`. A stream that is followed already keeps its position.
    pub fn add_streams(&mut self, starts: impl IntoIterator<Item = StreamStart>) {
        let starts = Vec::from_iter(starts);
        for start in &starts {
            self.table.add_streams(*start);
            self.audit_round.record_change(start.get_address());
        }
        if let State::Connected(connection) = &mut self.state {
            connection.send_changes(starts, MultiplexedRequest::Add);
        }
    }

    /// Stops following the streams of `selectors`. No later event has their receipts.
    pub fn remove_streams(&mut self, selectors: impl IntoIterator<Item = StreamSelector>) {
        let selectors = Vec::from_iter(selectors);
        selectors.iter().for_each(|selector| drop(self.table.remove_streams(*selector)));
        if let State::Connected(connection) = &mut self.state {
            connection.send_changes(selectors, MultiplexedRequest::Remove);
        }
    }

    /// Returns the followed streams, each with the first receipt that has not been yielded.
    pub fn get_streams(&self) -> &StreamTable {
        &self.table
    }

    /// Returns the trusted state after all yielded events.
    pub fn get_light_client(&self) -> &LightClient {
        &self.light_client
    }

    /// Returns a client with a copy of the trusted state, which asks each gateway once, starting with the current one.
    pub fn create_query_client(&self) -> QueryClient {
        self.config.create_query_client(&self.selector, &self.light_client)
    }

    /// Waits for the next event. Cancelling the call loses no event, and interrupts no connection attempt.
    ///
    /// # Errors
    /// As [`crate::Subscription::receive_event`].
    pub async fn receive_event(&mut self) -> Result<MultiplexedEvent, ClientError> {
        if let (Some(yield_time), State::Connected(connection)) = (self.yield_time.take(), &mut self.state) {
            connection.audits.exclude_time(yield_time.elapsed());
        }
        let result = std::future::poll_fn(|context| self.poll_event(context)).await;
        self.yield_time = Some(Instant::now());
        result.or_else(|failure| self.close_connection(failure))
    }

    fn close_connection(&mut self, failure: Failure) -> Result<MultiplexedEvent, ClientError> {
        let state = std::mem::replace(&mut self.state, State::Disconnected);
        let error = match failure {
            Failure::Client(error) => return Err(error),
            Failure::Gateway(error) => error,
        };
        let gateway_index = self.selector.get_gateway_index();
        self.selector.record_failure(&error);
        if let State::Connected(connection) = state {
            connection.successor_index.into_iter().for_each(|index| self.selector.select_gateway(index));
        }
        Ok(MultiplexedEvent::Disconnected(gateway_index, error))
    }

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Result<MultiplexedEvent, Failure>> {
        for _ in 0..MAX_MESSAGE_COUNT_PER_POLL {
            if let Some(block) = self.audit_round.finish_round() {
                return Poll::Ready(Ok(MultiplexedEvent::Audited(block)));
            }
            if let Some(event) = self.poll_recoveries(context)? {
                return Poll::Ready(Ok(event));
            }
            if let Some(event) = ready!(self.poll_state(context))? {
                return Poll::Ready(Ok(event));
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Polls for the next state, or for one message.
    fn poll_state(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<MultiplexedEvent>, Failure>> {
        self.state = match &mut self.state {
            State::Disconnected if can_start_from_checkpoint(&self.light_client) => {
                let (client, attempt) = (self.create_query_client(), self.selector.start_attempt());
                State::FetchingCheckpoint(attempt.then(|_| start_from_checkpoint(client.into())).boxed())
            }
            State::Disconnected => {
                self.light_client.check_usable(get_unix_time_ms())?;
                State::Connecting(Connection::open(&mut self.selector, &self.light_client, self.config).boxed())
            }
            State::FetchingCheckpoint(fetch) => {
                let (client, result) = ready!(fetch.poll_unpin(context));
                self.light_client.clone_from(client.get_light_client());
                result.map(|_| State::Disconnected)?
            }
            State::Connecting(attempt) => {
                let mut connection = Box::new(ready!(attempt.poll_unpin(context))?);
                connection.send_changes(self.table.list_starts(), MultiplexedRequest::Add);
                State::Connected(connection)
            }
            State::Connected(connection) => {
                while connection.poll_audit(context, self.light_client.get_parameters())?.is_ready() {
                    connection.send_audit(self.audit_round.start_batch(&self.table));
                }
                let message = ready!(connection.poll_message(context, &mut self.light_client, &self.table))?;
                return Poll::Ready(match MultiplexedReply::matches_tag(&message) {
                    true => self.handle_reply(decode(&message).map_err(GatewayError::from)?),
                    false => self.handle_message(decode(&message).map_err(GatewayError::from)?, message.len()),
                });
            }
        };
        Poll::Ready(Ok(None))
    }

    /// Verifies `message`, whose encoding has `size` bytes.
    fn handle_message(&mut self, message: ServerMessage, size: usize) -> Result<Option<MultiplexedEvent>, Failure> {
        let State::Connected(connection) = &mut self.state else { unreachable!("only a connection has messages") };
        let verified = match message {
            ServerMessage::Payment(proof) => self.light_client.verify_payment(&proof, get_unix_time_ms())?,
            ServerMessage::Multiproof(proof) => self.light_client.verify_multiproof(&proof, get_unix_time_ms())?,
            message => {
                let known_term = self.light_client.get_known_term();
                verify_chain_message(&mut self.light_client, message)?;
                if self.light_client.get_known_term() > known_term {
                    connection.audits.exclude_download(size);
                }
                return Ok(None);
            }
        };
        let Some(receipts) = StreamReceipts::advance_table(&mut self.table, verified) else { return Ok(None) };
        // New payments never end, so they must not postpone an audit's deadline.
        if receipts.get_block().get_timestamp_ms() < self.audit_round.request_time_ms {
            connection.audits.exclude_download(size.min(receipts.iterate_receipts().len() * MAX_RECEIPT_PROOF_SIZE));
        }
        Ok(Some(MultiplexedEvent::Receipts(receipts)))
    }

    fn handle_reply(&mut self, reply: MultiplexedReply) -> Result<Option<MultiplexedEvent>, Failure> {
        let State::Connected(connection) = &mut self.state else { unreachable!("only a connection has messages") };
        let proof = match reply {
            MultiplexedReply::Accounts(proof) => proof,
            MultiplexedReply::Pruned { stream, .. } => {
                if self.table.get_next_sequence(&stream).is_some() {
                    self.recoveries.add_stream(stream);
                }
                return Ok(None);
            }
        };
        connection.audits.record_answer()?;
        let is_recovering = |stream: &_| self.recoveries.has_stream(stream);
        let block = self.audit_round.verify_answer(&proof, &mut self.light_client, &self.table, is_recovering)?;
        connection.audits.request_audit(self.audit_round.get_batch_interval(self.config.audit_interval));
        let parameters = self.light_client.get_parameters();
        let stall = connection.check_progress(&block, parameters, &self.selector, &self.config)?;
        self.selector.record_success();
        Ok(stall.map(MultiplexedEvent::Stalled))
    }

    /// Returns the next event of a recovery that advances `table`.
    fn poll_recoveries(&mut self, context: &mut Context<'_>) -> Result<Option<MultiplexedEvent>, Failure> {
        loop {
            let Some((stream, events)) = &mut self.recovered else {
                let create_client = || self.config.create_query_client(&self.selector, &self.light_client);
                let Some((stream, (client, result))) = self.recoveries.poll_result(context, &self.table, create_client)
                else {
                    return Ok(None);
                };
                let events = &mut self.recovered.insert((stream, VecDeque::new())).1;
                self.light_client.cross_check(client.get_light_client())?;
                if let Err(Failure::Client(ClientError::Unavailable(failures))) = &result {
                    let awaited = failures.iter().filter(|(_, error)| !error.is_pruned()).cloned();
                    let error = ApiError::new(ErrorCode::Pruned, describe_failures(&Vec::from_iter(awaited)));
                    return Ok(Some(MultiplexedEvent::Stalled(GatewayError::Refused(error))));
                }
                events.extend(result?);
                // Otherwise a gateway could call every new receipt pruned, and no audit would count against it.
                if let (Some(EventKind::Receipts(first)), State::Connected(connection)) = (events.front(), &self.state)
                    && first.get_block().get_timestamp_ms() > connection.start_time_ms
                {
                    let message = format!("the gateway lacks the new block {}", first.get_block().get_height());
                    return Err(GatewayError::Refused(ApiError::new(ErrorCode::Pruned, message)).into());
                }
                continue;
            };
            let stream = *stream;
            let event = match events.pop_front() {
                Some(EventKind::Receipts(verified)) => {
                    StreamReceipts::advance_table(&mut self.table, verified).map(MultiplexedEvent::Receipts)
                }
                Some(EventKind::Gap(range)) => (self.table.advance_stream(&stream, range.clone())
                    == Some(*range.start()))
                .then_some(MultiplexedEvent::Gap(stream, range)),
                _ => {
                    self.finish_recovery(stream);
                    None
                }
            };
            if event.is_some() {
                return Ok(event);
            }
        }
    }

    /// Makes the gateway continue `stream` from its new position. A lane can only be moved with its whole account.
    fn finish_recovery(&mut self, stream: ReceiptStream) {
        self.recovered = None;
        self.recoveries.finish_stream(&stream);
        let starts = Vec::from_iter(self.table.list_account_starts(stream.get_address()));
        self.remove_streams([StreamSelector::Account(stream.get_address())]);
        self.add_streams(starts);
    }
}
