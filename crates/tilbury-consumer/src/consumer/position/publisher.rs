//! Sends a consumer's position to its gateways, before the consumer acts.
//!
//! A *round* sends one position to all gateways. The first round of a process is a *check*, which waits for all replies, because
//! a gateway can have missed the latest positions. The round before its first payments waits for as many, so that a new clone
//! notices its original at any gateway. Any other round ends at the first reply. A later reply is still applied.

use std::sync::Arc;
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use futures_util::future::join_all;
use rusqlite::Connection;
use tilbury_api::{ErrorCode, paths};
use tilbury_client::database::Database;
use tilbury_client::{Gateway, GatewayError, GatewayPool, StorageError, SubscriptionConfig, limit_response_time};
use tilbury_terminal::position::{Position, PositionReply};
use tilbury_types::encode;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep_until};

use super::published;
use crate::LaneId;
use crate::consumer::{read_first_unprocessed_sequence, read_lane_id};

const RETRY_POLICY: ConstantBuilder = ConstantBuilder::new().with_delay(Duration::from_millis(200)).with_max_times(2);

/// The index of a round, and one gateway's result in it.
type Response = (u64, Result<PositionReply, GatewayError>);

struct Round {
    /// After this time, a round that has any answer waits for no further gateway.
    deadline: Instant,
    pending_count: usize,
    /// Whether a gateway has replied, or has refused permanently, as one of release 0.4.0 does.
    has_answer: bool,
    reply_count: usize,
    last_error: Option<GatewayError>,
}

/// The step at which a cancelled [`PositionPublisher::prepare_commit`] continues.
#[derive(PartialEq)]
enum Step {
    Start,
    Check,
    Publication,
}

pub(crate) struct PositionPublisher {
    pool: GatewayPool,
    config: SubscriptionConfig,
    lane_id: LaneId,
    /// The first payment that this process may apply, except in gaps.
    start_sequence: u64,
    requests: JoinSet<Response>,
    round: Option<Round>,
    round_index: u64,
    step: Step,
    is_checked: bool,
    /// Number of replies that end a round.
    required_reply_count: usize,
    /// Whether no gateway has replied since a round without a reply. A refusal then ends a round too.
    lacks_replies: bool,
}

/// Returns whether `error` shows a gateway without a usable store of positions, or a proxy that does not pass them.
fn is_permanent_refusal(error: &GatewayError) -> bool {
    match error {
        GatewayError::Refused(refusal) => !refusal.code.is_retryable() || refusal.code == ErrorCode::Internal,
        GatewayError::HttpStatus(408 | 429 | 500) => false,
        error => matches!(error, GatewayError::HttpStatus(400..=501) | GatewayError::Malformed(_)),
    }
}

async fn send_position(
    gateway: Arc<Gateway>,
    first_reply: bool,
    body: Vec<u8>,
    timeout: Duration,
) -> Result<PositionReply, GatewayError> {
    let path = format!("{}?first_reply={first_reply}", paths::POSITIONS);
    let send_request = || gateway.post_binary(&path, body.clone());
    limit_response_time(
        timeout,
        send_request.retry(RETRY_POLICY).sleep(tokio::time::sleep).when(|error| !is_permanent_refusal(error)),
    )
    .await
}

impl PositionPublisher {
    pub(crate) fn new(
        database: &Connection,
        pool: GatewayPool,
        config: SubscriptionConfig,
    ) -> Result<Self, StorageError> {
        let lane_id = read_lane_id(database)?;
        Ok(Self {
            pool,
            config,
            lane_id,
            start_sequence: read_first_unprocessed_sequence(database)?,
            requests: JoinSet::new(),
            round: None,
            round_index: 0,
            step: Step::Start,
            is_checked: false,
            required_reply_count: usize::MAX,
            lacks_replies: false,
        })
    }

    /// Completes the check, and publishes that the next commit processes payments below `next_sequence`, if it has any. After
    /// a cancellation, repeat the call with the same `next_sequence`.
    pub(crate) async fn prepare_commit(
        &mut self,
        database: &mut Database,
        next_sequence: Option<u64>,
    ) -> Result<(), StorageError> {
        loop {
            self.finish_round(database).await?;
            if !self.is_checked && (self.step == Step::Start || next_sequence.is_some()) {
                (self.round, self.step) = (Some(self.start_round(database)?), Step::Check);
            } else if self.step != Step::Publication {
                (self.round, self.step) = (self.publish_progress(database, next_sequence)?, Step::Publication);
            } else {
                self.step = Step::Start;
                self.required_reply_count = if next_sequence.is_some() { 1 } else { self.required_reply_count };
                return Ok(());
            }
        }
    }

    /// Applies the replies that have arrived after their rounds, and publishes what other processes have done to invoices.
    pub(crate) fn poll_gateways(&mut self, database: &Connection) -> Result<(), StorageError> {
        while let Some(response) = self.requests.try_join_next() {
            self.apply_response(database, response)?;
        }
        Ok(self.publish_progress(database, None).map(drop)?)
    }

    fn publish_progress(
        &mut self,
        database: &Connection,
        next_sequence: Option<u64>,
    ) -> rusqlite::Result<Option<Round>> {
        if next_sequence.is_none() && !(self.is_checked && published::has_unpublished_effects(database)?) {
            return Ok(None);
        }
        published::advance_position(database, next_sequence.unwrap_or(0))?;
        self.start_round(database).map(Some)
    }

    fn start_round(&mut self, database: &Connection) -> rusqlite::Result<Round> {
        let body = encode(&published::read_position(database, self.lane_id)?);
        self.round_index += 1;
        let (round_index, gateways) = (self.round_index, self.pool.get_gateways());
        for gateway in gateways {
            let request = send_position(
                gateway.clone(),
                self.required_reply_count == 1,
                body.clone(),
                self.config.response_timeout,
            );
            self.requests.spawn(async move { (round_index, request.await) });
        }
        let deadline = Instant::now() + self.config.silence_timeout;
        Ok(Round { deadline, pending_count: gateways.len(), has_answer: false, reply_count: 0, last_error: None })
    }

    fn is_waiting(&self, round: &Round) -> bool {
        round.pending_count > 0
            && round.reply_count < self.required_reply_count
            && !(round.has_answer && self.lacks_replies)
    }

    async fn finish_round(&mut self, database: &mut Database) -> Result<(), StorageError> {
        while let Some(round) = self.round.as_ref().filter(|round| self.is_waiting(round)) {
            tokio::select! {
                biased;
                Some(response) = self.requests.join_next() => self.apply_response(database, response)?,
                () = sleep_until(round.deadline), if round.has_answer => break,
            }
        }
        let Some(round) = self.round.take() else { return Ok(()) };
        if round.has_answer && !self.is_checked {
            (self.is_checked, self.required_reply_count) = (true, round.reply_count.max(1));
            if round.reply_count > 0 {
                published::record_check(database)?;
            }
        }
        if let Some(error) = round.last_error.filter(|_| round.reply_count == 0 && !self.lacks_replies) {
            self.lacks_replies = self.is_checked;
            let effect =
                if self.is_checked { "none would reveal a rollback of this machine's disk" } else { "payments wait" };
            tracing::warn!(%error, "no gateway has stored the position, so {effect}");
        }
        Ok(())
    }

    fn apply_response(
        &mut self,
        database: &Connection,
        response: Result<Response, JoinError>,
    ) -> Result<(), StorageError> {
        let (round_index, result) = response.expect("a request neither panics nor is aborted");
        if let Ok(reply) = &result {
            self.lacks_replies = false;
            // The gateway has kept another copy's position instead, so the publication is repeated.
            if published::apply_reply(database, self.lane_id, self.start_sequence, reply)?
                && self.step == Step::Publication
            {
                self.step = Step::Check;
            }
        }
        if let Some(round) = self.round.as_mut().filter(|_| round_index == self.round_index) {
            round.pending_count -= 1;
            round.reply_count += usize::from(result.is_ok());
            round.last_error = result.err();
            round.has_answer |= round.last_error.as_ref().is_none_or(is_permanent_refusal);
        }
        Ok(())
    }
}

/// Tells the gateways that `lane_id` has a sink, and returns whether one of them knows a consumer without a sink. All sinks share
/// one public secret, because the position of a sink reveals nothing.
pub(crate) async fn register_sink(pool: &GatewayPool, lane_id: LaneId, timeout: Duration) -> bool {
    let LaneId { chain_id, address, lane } = lane_id;
    let body = encode(&Position { address, lane, counter: 0, nonce: 0, next_sequence: 1 }.sign(&chain_id, [0; 32]));
    let requests =
        pool.get_gateways().iter().map(|gateway| send_position(gateway.clone(), false, body.clone(), timeout));
    join_all(requests).await.into_iter().flatten().any(|reply| reply.has_other_consumer)
}
