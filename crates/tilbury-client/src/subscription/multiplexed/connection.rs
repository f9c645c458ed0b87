//! One connection of a multiplexed subscription, and the check that its gateway is current.

use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use tilbury_api::{
    MAX_RESPONSE_BODY_SIZE, MAX_STREAM_CHANGE_COUNT, MultiplexedQuery, MultiplexedRequest, RetentionScope, StreamTable,
};
use tilbury_light::{LightClient, VerifiedHeader};
use tilbury_types::{Address, ChainParameters, encode};

use super::MultiplexedConfig;
use super::polling::PollingConnection;
use crate::error::Failure;
use crate::gateway::{GatewaySelector, SocketLimits, check_age, limit_response_time};
use crate::subscription::audit::AuditSchedule;
use crate::subscription::fork_check::ForkCheck;
use crate::subscription::stall::StallMonitor;
use crate::subscription::websocket::{WebSocketConnection, to_heartbeat_ms};
use crate::{GatewayError, get_unix_time_ms};

const SOCKET_LIMITS: SocketLimits = SocketLimits { buffer_size: 256 << 10, max_message_size: MAX_RESPONSE_BODY_SIZE };

enum Transport {
    WebSocket(Box<WebSocketConnection>),
    Polling(Box<PollingConnection>),
}

pub(super) struct Connection {
    transport: Transport,
    fork_check: ForkCheck,
    pub(super) audits: AuditSchedule,
    pub(super) start_time_ms: u64,
    response_timeout: Duration,
    stall_monitor: Option<StallMonitor>,
    /// The gateway that was ahead when this one failed as stale.
    pub(super) successor_index: Option<usize>,
}

impl Connection {
    /// Returns a future that connects to the next gateway of `selector`.
    pub(super) fn open(
        selector: &mut GatewaySelector,
        light_client: &LightClient,
        config: MultiplexedConfig,
    ) -> impl Future<Output = Result<Self, GatewayError>> + use<> {
        let query = MultiplexedQuery {
            term: light_client.get_known_term(),
            height: light_client.get_finalized_height(),
            finality: config.finality,
            heartbeat_ms: Some(to_heartbeat_ms(config.silence_timeout)),
        };
        let [response_timeout, silence_timeout] =
            [config.response_timeout, config.silence_timeout].map(|timeout| selector.scale_timeout(timeout));
        let (attempt, chain_id) = (selector.start_attempt(), *light_client.get_chain_id());
        let light_client = Box::new(light_client.clone());
        async move {
            let (gateway, path) = (attempt.await, query.to_path_and_query());
            let handshake = limit_response_time(
                response_timeout,
                gateway.open_websocket(&path, chain_id, SOCKET_LIMITS, RetentionScope::AllGateways),
            );
            let (websocket, fork_check) =
                ForkCheck::start_with(handshake, gateway.clone(), light_client, response_timeout).await?;
            let mut audits = AuditSchedule::new(None);
            audits.request_audit(Duration::ZERO);
            let transport = match websocket {
                Some(socket) => {
                    Transport::WebSocket(WebSocketConnection::new(socket, response_timeout, silence_timeout).into())
                }
                None => {
                    gateway.check_chain(chain_id, response_timeout).await?;
                    Transport::Polling(PollingConnection::new(gateway, response_timeout).into())
                }
            };
            let start_time_ms = get_unix_time_ms();
            Ok(Self {
                transport,
                fork_check,
                audits,
                start_time_ms,
                response_timeout,
                stall_monitor: None,
                successor_index: None,
            })
        }
    }

    /// Queues as many results of `build_request` as `changes` need.
    pub(super) fn send_changes<T>(
        &mut self,
        changes: impl IntoIterator<Item = T>,
        build_request: fn(Vec<T>) -> MultiplexedRequest,
    ) {
        let Transport::WebSocket(socket) = &mut self.transport else { return };
        for chunk in &changes.into_iter().chunks(MAX_STREAM_CHANGE_COUNT) {
            socket.queue_message(encode(&build_request(chunk.collect())));
        }
    }

    pub(super) fn send_audit(&mut self, addresses: Vec<Address>) {
        match &mut self.transport {
            Transport::WebSocket(socket) => socket.queue_message(encode(&MultiplexedRequest::Audit(addresses))),
            Transport::Polling(connection) => connection.request_audit(addresses),
        }
    }

    /// Polls for the next message. `light_client` and `table` reflect all earlier messages.
    pub(super) fn poll_message(
        &mut self,
        context: &mut Context<'_>,
        light_client: &mut LightClient,
        table: &StreamTable,
    ) -> Poll<Result<Bytes, Failure>> {
        self.fork_check.poll_message(context, light_client, |context, light_client| match &mut self.transport {
            Transport::WebSocket(socket) => socket.poll_message(context),
            Transport::Polling(connection) => connection.poll_message(context, light_client, table),
        })
    }

    /// Is ready when an audit is due. Fails if the answer to the previous one is overdue.
    pub(super) fn poll_audit(
        &mut self,
        context: &mut Context<'_>,
        parameters: &ChainParameters,
    ) -> Poll<Result<(), GatewayError>> {
        while self.stall_monitor.as_mut().is_some_and(|monitor| monitor.poll_leader(context).is_ready()) {
            self.audits.request_audit(Duration::from_millis(parameters.slot_duration_ms));
        }
        self.audits.poll_due(context, self.response_timeout)
    }

    /// Fails if the audited `block` is stale and another gateway is ahead. Returns the error if a stall has begun.
    pub(super) fn check_progress(
        &mut self,
        block: &VerifiedHeader,
        parameters: &ChainParameters,
        selector: &GatewaySelector,
        config: &MultiplexedConfig,
    ) -> Result<Option<GatewayError>, GatewayError> {
        let age_ms = get_unix_time_ms().saturating_sub(block.get_timestamp_ms());
        let Err(error) = check_age(parameters, age_ms, config.max_staleness) else {
            self.stall_monitor = None;
            return Ok(None);
        };
        let Some(monitor) = &mut self.stall_monitor else {
            let (pool, index) = (selector.get_pool().clone(), selector.get_gateway_index());
            self.stall_monitor = Some(StallMonitor::new(
                pool,
                index,
                block.get_height(),
                self.response_timeout,
                Some(config.audit_interval),
            ));
            return Ok(Some(error));
        };
        self.successor_index = monitor.record_stale_audit(block.get_height());
        if self.successor_index.is_some() { Err(error) } else { Ok(None) }
    }
}
