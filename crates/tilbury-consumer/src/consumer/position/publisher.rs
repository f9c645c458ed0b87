//! Sends a consumer's position to its gateways, before the consumer acts.
//!
//! A *round* sends one position to all gateways. The first round of a process is a *check*, which waits for all replies, because
//! a gateway can have missed the latest positions. Any other round ends at the first reply. A later reply is still applied.

use std::sync::Arc;
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use rusqlite::Connection;
use tilbury_api::paths;
use tilbury_client::{Gateway, GatewayError, GatewayPool, StorageError, SubscriptionConfig, limit_response_time};
use tilbury_terminal::position::{PositionReply, SignedPosition};
use tilbury_types::encode;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep_until};

use super::published;
use crate::consumer::{read_first_unprocessed_sequence, read_lane_id};
use crate::{ConsumerDatabase, LaneId};

const RETRY_POLICY: ConstantBuilder = ConstantBuilder::new().with_delay(Duration::from_millis(200)).with_max_times(2);

/// The index of a round, and one gateway's result in it.
type Response = (u64, Result<PositionReply, GatewayError>);

struct Round {
    /// After this time, a round that has any answer waits for no further gateway.
    deadline: Instant,
    pending_count: usize,
    /// Whether a gateway has replied, or has refused permanently, as one of release 0.4.0 does.
    has_answer: bool,
    has_reply: bool,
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
    /// The content of the table `published_position`.
    position: SignedPosition,
    requests: JoinSet<Response>,
    round: Option<Round>,
    round_index: u64,
    step: Step,
    is_checked: bool,
    has_warned: bool,
}

fn is_permanent_refusal(error: &GatewayError) -> bool {
    match error {
        GatewayError::Refused(refusal) => !refusal.code.is_retryable(),
        error => matches!(error, GatewayError::HttpStatus(400..=499 | 501)),
    }
}

async fn send_position(
    gateway: Arc<Gateway>,
    path: String,
    body: Vec<u8>,
    timeout: Duration,
) -> Result<PositionReply, GatewayError> {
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
            position: published::read_position(database, lane_id)?,
            requests: JoinSet::new(),
            round: None,
            round_index: 0,
            step: Step::Start,
            is_checked: false,
            has_warned: false,
        })
    }

    /// Completes the check, and publishes that the next commit processes payments below `next_sequence`, if it has any. After
    /// a cancellation, repeat the call with the same `next_sequence`.
    pub(crate) async fn prepare_commit(
        &mut self,
        database: &mut ConsumerDatabase,
        next_sequence: Option<u64>,
    ) -> Result<(), StorageError> {
        if self.step == Step::Start {
            self.round = (!self.is_checked).then(|| self.start_round());
            self.step = Step::Check;
        }
        if self.step == Step::Check {
            self.finish_round(database).await?;
            self.round = self.publish_progress(&database.connection, next_sequence)?;
            self.step = Step::Publication;
        }
        self.finish_round(database).await?;
        self.step = Step::Start;
        Ok(())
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
        self.position = published::read_position(database, self.lane_id)?;
        Ok(Some(self.start_round()))
    }

    fn start_round(&mut self) -> Round {
        self.round_index += 1;
        let (round_index, gateways) = (self.round_index, self.pool.get_gateways());
        let path = format!("{}?first_reply={}", paths::POSITIONS, self.is_checked);
        for gateway in gateways {
            let request =
                send_position(gateway.clone(), path.clone(), encode(&self.position), self.config.response_timeout);
            self.requests.spawn(async move { (round_index, request.await) });
        }
        let deadline = Instant::now() + self.config.silence_timeout;
        Round { deadline, pending_count: gateways.len(), has_answer: false, has_reply: false, last_error: None }
    }

    async fn finish_round(&mut self, database: &mut ConsumerDatabase) -> Result<(), StorageError> {
        while let Some(round) =
            self.round.as_ref().filter(|it| it.pending_count > 0 && !(it.has_reply && self.is_checked))
        {
            tokio::select! {
                biased;
                Some(response) = self.requests.join_next() => self.apply_response(&database.connection, response)?,
                () = sleep_until(round.deadline), if round.has_answer => break,
            }
        }
        let Some(round) = self.round.take() else { return Ok(()) };
        if round.has_reply && !self.is_checked {
            published::record_admission(&database.connection)?;
        }
        if let Some(error) = round.last_error.filter(|_| !round.has_reply && !self.has_warned) {
            tracing::warn!(%error, "no gateway has stored the position, so none would reveal a rollback of this machine's disk");
        }
        (self.is_checked, self.has_warned) = (self.is_checked || round.has_answer, !round.has_reply);
        Ok(())
    }

    fn apply_response(
        &mut self,
        database: &Connection,
        response: Result<Response, JoinError>,
    ) -> Result<(), StorageError> {
        let (round_index, result) = response.expect("a request neither panics nor is aborted");
        if let Ok(reply) = &result
            && published::apply_reply(database, self.lane_id, &self.position, self.start_sequence, reply)?
        {
            self.position = published::read_position(database, self.lane_id)?;
        }
        if let Some(round) = self.round.as_mut().filter(|_| round_index == self.round_index) {
            round.pending_count -= 1;
            round.has_reply |= result.is_ok();
            round.last_error = result.err();
            round.has_answer |= round.last_error.as_ref().is_none_or(is_permanent_refusal);
        }
        Ok(())
    }
}
