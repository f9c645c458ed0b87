//! A verified subscription to the payments of a lane, or to the receipts of a sender.
//!
//! The subscription yields each receipt once, in sequence order, and only after its proof has been verified. A gateway
//! that closes, is silent, is stale, sends an invalid proof, or skips, repeats or withholds a receipt is replaced by
//! the next one. The subscription holds its state in memory. To act exactly once across crashes, store
//! [`Subscription::get_light_client`] and [`Subscription::get_next_sequence`] atomically with the action, as
//! [`crate::Terminal`] and [`crate::Bridge`] do.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
use tilbury_api::{
    ClientMessage, FinalityMode, MAX_HEARTBEAT_MS, MIN_HEARTBEAT_MS, ReceiptStream, ServerMessage, SubscriptionQuery,
};
use tilbury_light::{CatchUpPage, FinalityRule, LightClient, Settings, VerifiedAccount, VerifiedReceipts};
use tilbury_types::{AccountProof, Height, PaymentProof, decode};
use tokio::time::{Instant, sleep_until};

use crate::connection::Connection;
use crate::error::Failure;
use crate::failback::Failback;
use crate::failover::{DEFAULT_MAX_STALENESS, Failover, check_age};
use crate::query::cross_check_gateway;
use crate::{ClientError, GatewayError, GatewayPool, get_unix_time_ms, limit_response_time};

/// Settings of a [`Subscription`].
#[derive(Clone, Copy, Debug)]
pub struct SubscriptionConfig {
    /// The preferred gateway, modulo the number of gateways. Failover continues with the following ones, and the
    /// subscription returns to this one when it has recovered.
    pub gateway_index: usize,
    /// The certificates that count as proof of finality.
    pub finality: FinalityMode,
    /// Time without a message after which a gateway counts as silent. The gateway sends heartbeats at two thirds of it.
    pub silence_timeout: Duration,
    /// Time in which a gateway must accept a connection, send its first message, and answer an audit.
    pub response_timeout: Duration,
    /// Age of a gateway's finalized header, beyond the normal finality lag, at which the gateway counts as stale.
    pub max_staleness: Duration,
    /// Time between audits, each of which costs one signature check. Without audits, withholding of the newest receipts
    /// is not detected until a later receipt shows the gap.
    pub audit_interval: Option<Duration>,
    /// Whether each audit also asks another gateway for its block at the client's finalized height.
    pub is_cross_checked: bool,
}

impl Default for SubscriptionConfig {
    fn default() -> Self {
        Self {
            gateway_index: 0,
            finality: FinalityMode::DirectChild,
            silence_timeout: Duration::from_millis(1500),
            response_timeout: Duration::from_secs(5),
            max_staleness: DEFAULT_MAX_STALENESS,
            audit_interval: Some(Duration::from_secs(10)),
            is_cross_checked: false,
        }
    }
}

/// Returns the light client's rule that accepts the proofs which a gateway sends in `mode`.
pub fn to_finality_rule(mode: FinalityMode) -> FinalityRule {
    match mode {
        FinalityMode::DirectChild => FinalityRule::DirectChild,
        FinalityMode::Commit => FinalityRule::Commit,
    }
}

/// Something that happened to a subscription.
#[derive(Clone, Debug)]
pub struct Event {
    /// What happened.
    pub kind: EventKind,
    /// The index of the gateway in the pool.
    pub gateway_index: usize,
    /// The encoding of the [`ServerMessage`] that caused the event. It is empty for [`EventKind::Disconnected`].
    pub message: Bytes,
    /// When the message arrived, after any injected delay.
    pub received_time: SystemTime,
    /// When its verification ended.
    pub verified_time: SystemTime,
}

/// The kind of an [`Event`].
#[derive(Clone, Debug, PartialEq)]
pub enum EventKind {
    /// The gateway claims to have sent its backlog. It occurs once per connection.
    Subscribed,
    /// The next receipts of the stream are final. They are of one block, and have consecutive sequence numbers.
    Receipts(VerifiedReceipts),
    /// The trusted state advanced through a handoff, a finality proof or a catch-up page.
    Advanced,
    /// The account's counter proves that every receipt of the stream before the account's block has been yielded.
    Audited(VerifiedAccount),
    /// The gateway failed. The next call of [`Subscription::receive_event`] connects to the next gateway.
    Disconnected(GatewayError),
}

/// The state of a connection to one gateway.
struct Session {
    connection: Connection,
    /// The highest finalized height in a heartbeat, and when it was first claimed.
    claimed_progress: Option<(Height, Instant)>,
    /// The time of the next audit or, if one is pending, its deadline.
    audit_time: Option<Instant>,
    is_audit_pending: bool,
    /// When the message of the last yielded event arrived.
    processing_start_time: Option<Instant>,
    /// Resolves when the subscription should return to its preferred gateway. `None` if it is connected to that one.
    preferred_gateway_ready: Option<BoxFuture<'static, ()>>,
}

/// A verified stream of receipts with gateway failover. It runs inside its caller's task.
pub struct Subscription {
    light_client: LightClient,
    stream: ReceiptStream,
    next_sequence: u64,
    config: SubscriptionConfig,
    failover: Failover,
    failback: Failback,
    session: Option<Session>,
    /// Yields a copy of the light client if the other gateway's proof froze it.
    cross_check: Option<BoxFuture<'static, Option<LightClient>>>,
}

impl Subscription {
    /// Creates a subscription to `stream` from `next_sequence`, which is 1 for the first receipt. It connects in the
    /// first call of [`Subscription::receive_event`].
    pub fn new(
        pool: GatewayPool,
        light_client: LightClient,
        stream: ReceiptStream,
        next_sequence: u64,
        config: SubscriptionConfig,
    ) -> Self {
        let finality_rule = to_finality_rule(config.finality);
        let settings = Settings { finality_rule, ..*light_client.get_settings() };
        let light_client = light_client.with_settings(settings);
        let failover = Failover::new(pool, config.gateway_index);
        Self {
            light_client,
            stream,
            next_sequence,
            config,
            failover,
            failback: Failback::default(),
            session: None,
            cross_check: None,
        }
    }

    /// Returns the trusted state after all yielded events.
    pub fn get_light_client(&self) -> &LightClient {
        &self.light_client
    }

    /// Returns the sequence number of the first receipt that has not been yielded.
    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// Waits for the next event. Cancelling the call loses no event.
    ///
    /// # Errors
    /// Returns [`ClientError`] if the trusted state has expired or is frozen. Store a frozen state: it holds the
    /// evidence. Gateway failures are events, not errors.
    pub async fn receive_event(&mut self) -> Result<Event, ClientError> {
        let (kind, message, received_time) = match self.receive_verified_message().await {
            Ok(verified_message) => verified_message,
            Err(Failure::Client(error)) => return Err(error),
            Err(Failure::Gateway(error)) => (EventKind::Disconnected(error), Bytes::new(), SystemTime::now()),
        };
        let gateway_index = self.failover.get_gateway_index();
        match &kind {
            EventKind::Disconnected(error) => {
                self.session = None;
                if gateway_index == self.get_preferred_index() {
                    self.failback.record_failure(error);
                }
                self.failover.record_failure(error);
            }
            EventKind::Subscribed => {}
            _ => self.failover.record_success(),
        }
        Ok(Event { kind, gateway_index, message, received_time, verified_time: SystemTime::now() })
    }

    async fn receive_verified_message(&mut self) -> Result<(EventKind, Bytes, SystemTime), Failure> {
        loop {
            if self.session.is_none() {
                // Boxing keeps the handshake's state out of the future of every idle subscription.
                self.session = Some(Box::pin(self.open_session()).await?);
            }
            let session = self.session.as_mut().expect("the session was opened above");
            // An audit's answer follows the backlog, so this client's time on the backlog extends the deadline.
            if let Some(start_time) = session.processing_start_time.take().filter(|_| session.is_audit_pending) {
                session.audit_time = session.audit_time.map(|deadline| deadline + start_time.elapsed());
            }
            let audit_time = session.audit_time;
            // The audit comes first, so that an endless stream of messages cannot postpone its deadline.
            tokio::select! {
                biased;
                () = async { sleep_until(audit_time.unwrap_or_else(Instant::now)).await }, if audit_time.is_some() => {
                    Box::pin(self.start_audit()).await?;
                }
                frozen_copy = async { self.cross_check.as_mut()?.await }, if self.cross_check.is_some() => {
                    self.cross_check = None;
                    frozen_copy.map_or(Ok(()), |frozen_copy| self.light_client.cross_check(&frozen_copy))?;
                }
                Some(()) = OptionFuture::from(session.preferred_gateway_ready.as_mut()) => {
                    self.session = None;
                    self.failback.record_return();
                    self.failover.select_gateway(self.get_preferred_index());
                }
                message = session.connection.receive_message() => {
                    let (message, received_time, start_time) = (message?, SystemTime::now(), Instant::now());
                    if let Some(kind) = self.verify_message(decode(&message).map_err(GatewayError::from)?)? {
                        self.get_session().processing_start_time = Some(start_time);
                        return Ok((kind, message, received_time));
                    }
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
    }

    fn get_preferred_index(&self) -> usize {
        self.config.gateway_index % self.failover.get_pool().get_gateways().len()
    }

    fn get_session(&mut self) -> &mut Session {
        self.session.as_mut().expect("messages and audits occur only in a session")
    }

    async fn open_session(&mut self) -> Result<Session, Failure> {
        self.light_client.check_usable(get_unix_time_ms())?;
        let gateway = self.failover.start_attempt().await;
        let silence_timeout = self.failover.scale_timeout(self.config.silence_timeout);
        let query = SubscriptionQuery {
            address: self.stream.get_address(),
            lane: self.stream.get_lane(),
            from_sequence: self.next_sequence,
            term: self.light_client.get_known_term(),
            height: self.light_client.get_finalized_height(),
            finality: self.config.finality,
            heartbeat_ms: Some((silence_timeout.as_millis() as u64 * 2 / 3).clamp(MIN_HEARTBEAT_MS, MAX_HEARTBEAT_MS)),
        };
        let response_timeout = self.failover.scale_timeout(self.config.response_timeout);
        let connection = Connection::open(&gateway, &query, response_timeout, silence_timeout).await?;
        let audit_time = self.config.audit_interval.map(|_| Instant::now());
        let preferred = self.failover.get_pool().get_gateway(self.config.gateway_index);
        let is_fallback = self.failover.get_gateway_index() != self.get_preferred_index();
        Ok(Session {
            preferred_gateway_ready: is_fallback.then(|| self.failback.wait_for_gateway(preferred.clone()).boxed()),
            connection,
            claimed_progress: None,
            audit_time,
            is_audit_pending: false,
            processing_start_time: None,
        })
    }

    async fn start_audit(&mut self) -> Result<(), GatewayError> {
        let response_timeout = self.failover.scale_timeout(self.config.response_timeout);
        let session = self.get_session();
        if session.is_audit_pending {
            return Err(GatewayError::Timeout(response_timeout));
        }
        (session.is_audit_pending, session.audit_time) = (true, Some(Instant::now() + response_timeout));
        session.connection.send_message(ClientMessage::Audit).await
    }

    /// Verifies `message`, and returns the event that it causes.
    fn verify_message(&mut self, message: ServerMessage) -> Result<Option<EventKind>, Failure> {
        let (light_client, now_ms) = (&mut self.light_client, get_unix_time_ms());
        let get_position = |client: &LightClient| (client.get_known_term(), client.get_finalized_height());
        let previous_position = get_position(light_client);
        match message {
            ServerMessage::Heartbeat { finalized_height } => return self.check_heartbeat(finalized_height),
            ServerMessage::Payment(proof) => return self.verify_receipts(&proof).map(Some),
            ServerMessage::Account(proof) => return self.verify_audit(&proof).map(Some),
            ServerMessage::Error(error) => return Err(GatewayError::Refused(error).into()),
            ServerMessage::Handoff(proof) => _ = light_client.verify_handoff(&proof, now_ms)?,
            ServerMessage::Finality(proof) => _ = light_client.verify_finality(&proof, now_ms)?,
            ServerMessage::CatchUp(bytes) => _ = light_client.verify_page(&CatchUpPage::from_bytes(&bytes)?, now_ms)?,
        }
        Ok((get_position(light_client) != previous_position).then_some(EventKind::Advanced))
    }

    /// Detects an honest gateway that has lost its peers, at no cost. An audit detects one that lies about it.
    fn check_heartbeat(&mut self, height: Height) -> Result<Option<EventKind>, Failure> {
        let session = self.get_session();
        let is_first = session.claimed_progress.is_none();
        match session.claimed_progress {
            Some((claimed_height, claim_time)) if height <= claimed_height => {
                let age_ms = claim_time.elapsed().as_millis() as u64;
                check_age(self.light_client.get_parameters(), age_ms, self.config.max_staleness)?;
            }
            _ => session.claimed_progress = Some((height, Instant::now())),
        }
        Ok(is_first.then_some(EventKind::Subscribed))
    }

    fn verify_receipts(&mut self, proof: &PaymentProof) -> Result<EventKind, Failure> {
        let verified = self.light_client.verify_payment(proof, get_unix_time_ms())?;
        for (expected_sequence, receipt) in (self.next_sequence..).zip(verified.get_receipts()) {
            match self.stream.get_sequence(receipt).ok_or(GatewayError::ForeignReceipt(receipt.id))? {
                sequence if sequence == expected_sequence => {}
                sequence => return Err(GatewayError::OutOfSequence { sequence, expected_sequence }.into()),
            }
        }
        self.next_sequence += verified.get_receipts().len() as u64;
        Ok(EventKind::Receipts(verified))
    }

    fn verify_audit(&mut self, proof: &AccountProof) -> Result<EventKind, Failure> {
        let now_ms = get_unix_time_ms();
        let account = self.light_client.verify_account(proof, &self.stream.get_address(), now_ms)?;
        let proven_sequence = account.get_record().map_or(0, |record| match self.stream.get_lane() {
            Some(lane) => record.get_incoming_sequence(lane),
            None => record.outgoing_sequence,
        });
        if proven_sequence >= self.next_sequence {
            return Err(GatewayError::Withheld { proven_sequence, next_sequence: self.next_sequence }.into());
        }
        let age_ms = now_ms.saturating_sub(account.get_block().get_timestamp_ms());
        check_age(self.light_client.get_parameters(), age_ms, self.config.max_staleness)?;
        let (audit_interval, session) = (self.config.audit_interval, self.get_session());
        if !std::mem::take(&mut session.is_audit_pending) {
            return Err(GatewayError::Malformed("account proof answers no audit".into()).into());
        }
        session.audit_time = audit_interval.map(|interval| Instant::now() + interval);
        self.start_cross_check();
        Ok(EventKind::Audited(account))
    }

    /// Starts a cross-check with the gateways after the current one, unless one is running. It delays no receipt.
    fn start_cross_check(&mut self) {
        if !self.config.is_cross_checked || self.cross_check.is_some() {
            return;
        }
        let (pool, mut light_client) = (self.failover.get_pool().clone(), self.light_client.clone());
        let (gateway_index, response_timeout) = (self.failover.get_gateway_index(), self.config.response_timeout);
        self.cross_check = Some(Box::pin(async move {
            for offset in 1..pool.get_gateways().len() {
                let gateway = pool.get_gateway(gateway_index + offset);
                match limit_response_time(response_timeout, cross_check_gateway(&mut light_client, gateway)).await {
                    Ok(()) => return None,
                    Err(Failure::Client(_)) => return Some(light_client),
                    Err(Failure::Gateway(error)) => tracing::warn!(%gateway, %error, "cross-check failed"),
                }
            }
            None
        }));
    }
}
