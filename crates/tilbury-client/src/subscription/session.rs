//! One connection to one gateway, and the checks that the gateway is alive and current.

use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tilbury_api::{ServerMessage, SubscriptionQuery};
use tilbury_light::VerifiedAccount;
use tilbury_types::{ChainParameters, Height, decode, encode};
use tokio::time::Instant;

use super::audit::AuditSchedule;
use super::config::SubscriptionConfig;
use super::cursor::{AcceptedMessage, Cursor, get_position};
use super::event::{Event, EventKind};
use super::fork_check::ForkCheck;
use super::pending_receipts::PendingReceipts;
use super::polling::PollingConnection;
use super::stall::StallMonitor;
use super::websocket::{WebSocketConnection, open_websocket, to_heartbeat_ms};
use crate::error::Failure;
use crate::gateway::{GatewayPool, GatewaySelector, check_age, limit_response_time};
use crate::timeouts::MAX_RESUMPTION_DELAY;
use crate::{GatewayError, get_unix_time_ms};

/// Number of messages without an event after which a session lets other tasks run.
pub(super) const MAX_MESSAGE_COUNT_PER_POLL: usize = 32;
/// Upper bound of the size of a message per receipt.
pub(super) const MAX_RECEIPT_PROOF_SIZE: usize = 4096;

enum Connection {
    WebSocket(Box<WebSocketConnection>),
    Polling(PollingConnection),
}

pub(super) struct Session {
    connection: Connection,
    fork_check: ForkCheck,
    pool: GatewayPool,
    gateway_index: usize,
    config: SubscriptionConfig,
    /// The timeout of an audit. Until the first answer, it is extended as it was for the connection attempt.
    audit_timeout: Duration,
    audits: AuditSchedule,
    /// Whether audits have begun. Before the first final block there is no state to prove.
    is_auditing: bool,
    /// The highest finalized height in a heartbeat, and when it was first claimed.
    claimed_progress: Option<(Height, Instant)>,
    /// When the message of the last yielded event arrived.
    processing_start_time: Option<Instant>,
    stall_monitor: Option<Box<StallMonitor>>,
    /// A message that waits for the verification of the certificate to which it refers.
    postponed_message: Option<Bytes>,
    pending_receipts: PendingReceipts,
    /// The gateway that was ahead when this one failed as stale.
    pub(super) successor_index: Option<usize>,
}

impl Session {
    /// Returns a future that connects to the next gateway of `selector`, and subscribes from `cursor`.
    pub(super) fn open(
        selector: &mut GatewaySelector,
        cursor: &Cursor,
        config: SubscriptionConfig,
    ) -> impl Future<Output = Result<Self, GatewayError>> + use<> {
        let heartbeat_ms = to_heartbeat_ms(config.silence_timeout);
        let query = SubscriptionQuery {
            address: cursor.stream.get_address(),
            lane: cursor.stream.get_lane(),
            from_sequence: cursor.next_sequence,
            term: cursor.light_client.get_known_term(),
            height: cursor.light_client.get_finalized_height(),
            finality: config.finality,
            heartbeat_ms: Some(heartbeat_ms),
        };
        // A backlog has no pauses, however rare the heartbeats after it are.
        let timeouts = [config.response_timeout, config.silence_timeout.min(config.response_timeout)];
        let [response_timeout, silence_timeout] = timeouts.map(|timeout| selector.scale_timeout(timeout));
        let (pool, gateway_index) = (selector.get_pool().clone(), selector.get_gateway_index());
        let (attempt, chain_id) = (selector.start_attempt(), *cursor.light_client.get_chain_id());
        let light_client = Box::new(cursor.light_client.clone());
        async move {
            let (gateway, path, scope) = (attempt.await, query.to_path_and_query(), config.get_retention_scope());
            let handshake =
                open_websocket(&gateway, &path, chain_id, scope, response_timeout > config.response_timeout);
            let handshake = limit_response_time(response_timeout, handshake);
            let (websocket, fork_check) =
                ForkCheck::start_with(handshake, gateway.clone(), light_client, response_timeout).await?;
            let connection = match websocket {
                Some(websocket) => {
                    Connection::WebSocket(WebSocketConnection::new(websocket, response_timeout, silence_timeout).into())
                }
                None => {
                    gateway.check_chain(chain_id, response_timeout).await?;
                    let interval = Duration::from_millis(heartbeat_ms);
                    Connection::Polling(PollingConnection::new(
                        gateway,
                        query.get_stream(),
                        scope,
                        response_timeout,
                        interval,
                    ))
                }
            };
            let mut session = Self {
                connection,
                fork_check,
                pool,
                gateway_index,
                config,
                audit_timeout: response_timeout,
                audits: AuditSchedule::new(config.audit_interval),
                is_auditing: false,
                claimed_progress: None,
                processing_start_time: None,
                stall_monitor: None,
                postponed_message: None,
                pending_receipts: PendingReceipts::default(),
                successor_index: None,
            };
            session.start_audits(query.height);
            Ok(session)
        }
    }

    /// Makes an audit due within `delay`.
    pub(super) fn request_audit(&mut self, delay: Duration) {
        self.audits.request_audit(delay);
    }

    pub(super) fn set_expecting(&mut self, is_expecting: bool) {
        if let Connection::Polling(connection) = &mut self.connection {
            connection.set_expecting(is_expecting);
        }
    }

    /// Starts the periodic audits once `finalized_height` shows that the chain has started.
    fn start_audits(&mut self, finalized_height: Height) {
        if !self.is_auditing && finalized_height > Height(0) {
            self.is_auditing = true;
            // All clients that have waited for the chain see it start at the same time.
            self.audits.request_periodic_audit(self.claimed_progress.map_or(0.0, |_| rand::random()));
        }
    }

    /// Polls for the next event, and advances `cursor` by each message. It skips the receipts below `first_sequence`.
    pub(super) fn poll_event(
        &mut self,
        context: &mut Context<'_>,
        cursor: &mut Cursor,
        first_sequence: u64,
    ) -> Poll<Result<Event, Failure>> {
        if let Some(start_time) = self.processing_start_time.take() {
            self.audits.exclude_time(start_time.elapsed());
        }
        for _ in 0..MAX_MESSAGE_COUNT_PER_POLL {
            let mut message = ready!(self.poll_message(context, cursor))?;
            if self.pending_receipts.handle_message(&message)? {
                continue;
            }
            let (received_time, start_time) = (SystemTime::now(), Instant::now());
            let mut decoded: ServerMessage = decode(&message).map_err(GatewayError::from)?;
            // Each receipt advances the cursor, or else ends the session.
            self.audits.exclude_download(message.len().min(decoded.count_receipts() * MAX_RECEIPT_PROOF_SIZE));
            if cursor.skip_duplicates(&mut decoded, first_sequence)? {
                if decoded.count_receipts() == 0 {
                    continue;
                }
                message = encode(&decoded).into();
            }
            if let Some(finality) = cursor.take_anchor(&decoded) {
                self.postponed_message = Some(std::mem::replace(&mut message, encode(&finality).into()));
                decoded = finality;
            }
            let anchor = get_position(&cursor.light_client);
            let accepted = cursor.verify_message(decoded)?;
            self.start_audits(cursor.light_client.get_finalized_height());
            if cursor.light_client.get_known_term() > anchor.1 {
                self.audits.exclude_download(message.len());
            }
            let parameters = cursor.light_client.get_parameters();
            let kind = match accepted {
                AcceptedMessage::Heartbeat(height) => self.check_heartbeat(parameters, height),
                AcceptedMessage::Account(account) => Some(self.check_audit(parameters, account)?),
                AcceptedMessage::Receipts(verified) => Some(EventKind::Receipts(verified)),
                AcceptedMessage::Header { has_advanced } => has_advanced.then_some(EventKind::Advanced),
            };
            if let Some(kind) = kind {
                self.processing_start_time = Some(start_time);
                return Poll::Ready(Ok(Event {
                    message,
                    anchor,
                    received_time,
                    ..Event::new(kind, self.gateway_index)
                }));
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    fn poll_message(&mut self, context: &mut Context<'_>, cursor: &mut Cursor) -> Poll<Result<Bytes, Failure>> {
        if let Some(message) = self.postponed_message.take().or_else(|| self.pending_receipts.pop_multiproof()) {
            return Poll::Ready(Ok(message));
        }
        while self.stall_monitor.as_mut().is_some_and(|monitor| monitor.poll_leader(context).is_ready()) {
            // When a stall ends, the gateways learn of the first final block at slightly different times.
            self.audits.request_audit(Duration::from_millis(cursor.light_client.get_parameters().slot_duration_ms));
        }
        while self.audits.poll_due(context, self.audit_timeout)?.is_ready() {
            match &mut self.connection {
                Connection::WebSocket(connection) => connection.request_audit(),
                Connection::Polling(connection) => connection.request_audit(),
            }
        }
        self.fork_check.poll_message(context, &mut cursor.light_client, |context, light_client| {
            match &mut self.connection {
                Connection::WebSocket(connection) => connection.poll_message(context),
                Connection::Polling(connection) => connection.poll_message(context, light_client, cursor.next_sequence),
            }
        })
    }

    /// Detects an honest gateway that has lost its peers, at no cost. An audit detects one that lies about it.
    fn check_heartbeat(&mut self, parameters: &ChainParameters, height: Height) -> Option<EventKind> {
        self.start_audits(height);
        let Some((claimed_height, claim_time)) = self.claimed_progress else {
            self.claimed_progress = Some((height, Instant::now()));
            // The backlog has arrived, so the link works, and a longer timeout would only delay the next failover.
            if let Connection::WebSocket(connection) = &mut self.connection {
                connection.set_silence_timeout(self.config.silence_timeout);
            }
            return Some(EventKind::Subscribed);
        };
        if height > claimed_height {
            self.claimed_progress = Some((height, Instant::now()));
            if self.stall_monitor.is_some() {
                self.audits.request_audit(MAX_RESUMPTION_DELAY.mul_f64(rand::random()));
            }
            return None;
        }
        let error = check_age(parameters, claim_time.elapsed().as_millis() as u64, self.config.max_staleness).err()?;
        self.stall_monitor.is_none().then(|| {
            self.stall_monitor = Some(self.create_stall_monitor(height));
            EventKind::Stalled(error, None)
        })
    }

    /// Fails if `account` is stale and another gateway is ahead of it.
    fn check_audit(
        &mut self,
        parameters: &ChainParameters,
        account: VerifiedAccount,
    ) -> Result<EventKind, GatewayError> {
        self.audits.record_answer()?;
        self.audit_timeout = self.config.response_timeout;
        let block = account.get_block();
        let age_ms = get_unix_time_ms().saturating_sub(block.get_timestamp_ms());
        let Err(error) = check_age(parameters, age_ms, self.config.max_staleness) else {
            self.stall_monitor = None;
            return Ok(EventKind::Audited(account));
        };
        let mut monitor = self.stall_monitor.take().unwrap_or_else(|| self.create_stall_monitor(block.get_height()));
        self.successor_index = monitor.record_stale_audit(block.get_height());
        self.stall_monitor = Some(monitor);
        if self.successor_index.is_some() { Err(error) } else { Ok(EventKind::Stalled(error, Some(account))) }
    }

    fn create_stall_monitor(&self, stale_height: Height) -> Box<StallMonitor> {
        Box::new(StallMonitor::new(
            self.pool.clone(),
            self.gateway_index,
            stale_height,
            self.config.response_timeout,
            self.config.audit_interval,
        ))
    }
}
