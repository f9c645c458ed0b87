//! Sends a consumer's position to its gateways, before the consumer acts.
//!
//! A *round* sends one position to all gateways. The first round of a process is a *check*, which waits for all replies, because
//! a gateway can have missed the latest positions. It samples the backends of each URL that replies, because a load balancer has
//! passed each position to only one. The round before its first payments samples them too, and waits for every gateway that is
//! not silent, so that a new clone notices its original at any of them.
//! Any other round ends at the first reply. A later reply is still applied, and a
//! gateway that has failed gets the latest position again, at growing intervals.

use std::collections::HashSet;
use std::time::Duration;

use futures_util::FutureExt;
use rusqlite::Connection;
use tilbury_client::database::Database;
use tilbury_client::{GatewayError, GatewayPool, StorageError, SubscriptionConfig};
use tilbury_terminal::position::PositionReply;
use tilbury_types::encode;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep_until};

use super::published;
use super::requests::{is_permanent_refusal, is_restricted, sample_backends, send_position};
use crate::LaneId;
use crate::consumer::{read_first_unprocessed_sequence, read_lane_id};

const MIN_RESEND_DELAY: Duration = Duration::from_millis(500);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(60);
/// An edge discards the replies after its first, so one in this many rounds is repeated for all of them.
const FULL_REPLY_ROUND_INTERVAL: u64 = 8;

#[derive(Clone, Copy, PartialEq)]
enum RequestKind {
    First,
    /// It is for another backend of a load balancer.
    Sample,
    /// It repeats a first request after this delay. No round waits for it.
    Resend(Duration),
}

struct Response {
    round_index: u64,
    gateway_index: usize,
    kind: RequestKind,
    result: Result<PositionReply, GatewayError>,
}

struct Round {
    /// After this time, a round that has any answer waits for no further gateway.
    deadline: Instant,
    /// Each reply to a check postpones `deadline`, at most until this time.
    max_deadline: Instant,
    pending_count: usize,
    /// The part of `pending_count` that is for other backends.
    pending_sample_count: usize,
    /// Whether a gateway has replied, or has refused permanently, as one of release 0.4.0 does.
    has_answer: bool,
    /// The indices of the gateways that have replied.
    replying_indices: HashSet<usize>,
    /// The indices of those that have replied or failed.
    finished_indices: HashSet<usize>,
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
    /// The signed position of the latest round.
    body: Vec<u8>,
    step: Step,
    is_checked: bool,
    /// [`Round::has_answer`] of the latest finished round.
    has_answer: bool,
    /// The gateways whose latest request has ended before its timeout.
    responsive_indices: HashSet<usize>,
    /// Whether one reply ends a round, also within an edge.
    accepts_first_reply: bool,
    /// Whether no gateway has replied since a round without a reply. A refusal then ends a round too.
    lacks_replies: bool,
    /// False for a [`crate::Checkout`].
    is_consumer: bool,
    /// See [`published::read_conversion_position`]. Each gateway that replies gets it, because a database can be admitted before
    /// its gateways store positions, and again after [`FULL_REPLY_ROUND_INTERVAL`] rounds, because a gateway can lose them.
    conversion_body: Option<Vec<u8>>,
    /// The gateways that have got `conversion_body` in the present interval.
    conversion_indices: HashSet<usize>,
    /// Whether `body` is the conversion's position. Another consumer then counts only at a gateway that requires a token.
    is_conversion_check: bool,
}

impl PositionPublisher {
    pub(crate) fn new(
        database: &Connection,
        pool: GatewayPool,
        config: SubscriptionConfig,
    ) -> Result<Self, StorageError> {
        let lane_id = read_lane_id(database)?;
        let conversion_body = published::read_conversion_position(database, lane_id)?.as_ref().map(encode);
        Ok(Self {
            conversion_body,
            conversion_indices: HashSet::new(),
            is_conversion_check: false,
            pool,
            config,
            lane_id,
            start_sequence: read_first_unprocessed_sequence(database)?,
            requests: JoinSet::new(),
            round: None,
            round_index: 0,
            body: Vec::new(),
            step: Step::Start,
            is_checked: false,
            has_answer: false,
            responsive_indices: HashSet::new(),
            accepts_first_reply: false,
            lacks_replies: false,
            is_consumer: true,
        })
    }

    /// Creates the publisher of a [`crate::Checkout`]. If its terminal `is_running`, and has made the check, it makes none.
    pub(crate) fn for_checkout(
        database: &Connection,
        pool: GatewayPool,
        is_running: bool,
    ) -> Result<Self, StorageError> {
        published::check_first_sequence(database, None)?;
        let is_checked = is_running && published::is_checked(database)?;
        Ok(Self {
            is_checked,
            accepts_first_reply: is_checked,
            is_consumer: false,
            ..Self::new(database, pool, Default::default())?
        })
    }

    /// Returns whether a gateway has answered the check.
    pub(crate) fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// Makes one attempt at the check, unless it is complete. It is safe to cancel.
    pub(crate) async fn check_position(&mut self, database: &mut Database) -> Result<(), StorageError> {
        if !self.is_checked && self.step == Step::Start {
            (self.round, self.step) = (Some(self.start_round(database)?), Step::Check);
        }
        self.finish_round(database).await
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
            } else if next_sequence.is_some() && !self.has_answer {
                self.round = Some(self.start_round(database)?);
            } else {
                self.step = Step::Start;
                self.accepts_first_reply |= next_sequence.is_some();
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
        match self.is_consumer {
            true => published::advance_position(database, next_sequence.unwrap_or(0))?,
            false => published::advance_shared_position(database)?,
        }
        self.start_round(database).map(Some)
    }

    fn start_round(&mut self, database: &Connection) -> rusqlite::Result<Round> {
        self.body = encode(&published::read_position(database, self.lane_id)?);
        self.is_conversion_check = published::is_conversion_unchecked(database)?;
        self.round_index += 1;
        let pending_count = self.pool.get_gateways().len();
        (0..pending_count).for_each(|index| self.send_request(index, RequestKind::First));
        if self.accepts_first_reply && self.round_index.is_multiple_of(FULL_REPLY_ROUND_INTERVAL) {
            self.conversion_indices.clear();
            (0..pending_count).for_each(|index| self.send_request(index, RequestKind::Resend(MIN_RESEND_DELAY)));
        }
        let deadline = Instant::now() + self.config.silence_timeout;
        let max_deadline = deadline.max(Instant::now() + self.config.response_timeout);
        let (pending_sample_count, has_answer, replying_indices, finished_indices, last_error) = Default::default();
        Ok(Round {
            deadline,
            max_deadline,
            pending_count,
            pending_sample_count,

            has_answer,
            replying_indices,
            finished_indices,
            last_error,
        })
    }

    fn send_request(&mut self, gateway_index: usize, kind: RequestKind) {
        let (gateway, round_index) = (self.pool.get_gateway(gateway_index).clone(), self.round_index);
        let first_reply = self.accepts_first_reply && kind == RequestKind::First;
        let (body, timeout, is_conversion_check) =
            (self.body.clone(), self.config.response_timeout, self.is_conversion_check);
        let request = async move {
            let mut reply = send_position(gateway.clone(), first_reply, body.clone(), timeout).await?;
            if is_conversion_check && reply.has_other_consumer {
                reply.has_other_consumer = is_restricted(&gateway, body, timeout).await?;
            }
            Ok(reply)
        };
        self.requests.spawn(async move {
            if let RequestKind::Resend(delay) = kind {
                tokio::time::sleep(delay).await;
            }
            Response { round_index, gateway_index, kind, result: request.await }
        });
    }

    fn is_waiting(&self, round: &Round) -> bool {
        let awaits_gateway = !self.accepts_first_reply && !self.responsive_indices.is_subset(&round.finished_indices);
        let awaits_request =
            !self.is_checked || round.replying_indices.is_empty() || awaits_gateway || round.pending_sample_count > 0;
        round.pending_count > 0 && awaits_request && !(round.has_answer && self.lacks_replies)
    }

    async fn finish_round(&mut self, database: &mut Database) -> Result<(), StorageError> {
        while let Some(round) = self.round.as_ref().filter(|round| self.is_waiting(round)) {
            // A gateway that stores no positions says nothing about those of a slower one.
            let deadline =
                if self.is_checked || !round.replying_indices.is_empty() { round.deadline } else { round.max_deadline };
            tokio::select! {
                biased;
                Some(response) = self.requests.join_next() => self.apply_response(database, response)?,
                () = sleep_until(deadline), if round.has_answer => break,
            }
        }
        let Some(round) = self.round.take() else { return Ok(()) };
        let reply_count = round.replying_indices.len();
        self.has_answer = round.has_answer;
        if round.has_answer && !self.is_checked {
            self.is_checked = true;
            if reply_count > 0 {
                published::record_check(database)?;
                if self.is_consumer {
                    published::set_checked(database, true)?;
                }
            }
        }
        if let Some(error) = round.last_error.filter(|_| reply_count == 0 && !self.lacks_replies) {
            self.lacks_replies = round.has_answer;
            let effect =
                if round.has_answer { "none would reveal a rollback of this machine's disk" } else { "payments wait" };
            if self.is_consumer {
                tracing::warn!(%error, "no gateway has stored the position, so {effect}");
            }
        }
        Ok(())
    }

    fn apply_response(
        &mut self,
        database: &Connection,
        response: Result<Response, JoinError>,
    ) -> Result<(), StorageError> {
        let Response { round_index, gateway_index, kind, mut result } =
            response.expect("a request neither panics nor is aborted");
        if let Ok(reply) = &mut result {
            reply.has_other_consumer &= !(self.is_conversion_check && kind == RequestKind::Sample);
            self.lacks_replies = false;
            // Before the admission, the check would take this position for that of another consumer.
            if let Some(body) = self.conversion_body.clone()
                && published::is_admitted(database)?
                && self.conversion_indices.insert(gateway_index)
            {
                let request = send_position(
                    self.pool.get_gateway(gateway_index).clone(),
                    false,
                    body,
                    self.config.response_timeout,
                );
                // No round has the index 0.
                let kind = RequestKind::Sample;
                self.requests.spawn(request.map(move |result| Response {
                    round_index: 0,
                    gateway_index,
                    kind,
                    result,
                }));
            }
            // The gateway has kept another copy's position instead, so the publication is repeated.
            if published::apply_reply(database, self.lane_id, self.start_sequence, reply)?
                && self.step == Step::Publication
            {
                self.step = Step::Check;
            }
        }
        match result {
            _ if kind == RequestKind::Sample => {}
            Err(GatewayError::Timeout(_)) => _ = self.responsive_indices.remove(&gateway_index),
            _ => _ = self.responsive_indices.insert(gateway_index),
        }
        if round_index != self.round_index {
            return Ok(());
        }
        match kind {
            _ if result.as_ref().err().is_none_or(is_permanent_refusal) => {}
            RequestKind::First => self.send_request(gateway_index, RequestKind::Resend(MIN_RESEND_DELAY)),
            RequestKind::Resend(delay) => {
                self.send_request(gateway_index, RequestKind::Resend(MAX_RESEND_DELAY.min(2 * delay)))
            }
            RequestKind::Sample => {}
        }
        let Some(round) = &mut self.round else { return Ok(()) };
        round.pending_count -= usize::from(!matches!(kind, RequestKind::Resend(_)));
        round.finished_indices.insert(gateway_index);
        round.pending_sample_count -= usize::from(kind == RequestKind::Sample);
        round.last_error = result.err();
        round.has_answer |= round.last_error.as_ref().is_none_or(is_permanent_refusal);
        if round.last_error.is_some() {
            return Ok(());
        }
        if round.replying_indices.insert(gateway_index) && !self.accepts_first_reply {
            let (gateway, kind) = (self.pool.get_gateway(gateway_index), RequestKind::Sample);
            for request in sample_backends(gateway, self.body.clone(), self.config.response_timeout) {
                self.requests.spawn(request.map(move |result| Response { round_index, gateway_index, kind, result }));
                round.pending_count += 1;
                round.pending_sample_count += 1;
            }
        }
        if !self.is_checked {
            round.deadline = round.max_deadline.min(Instant::now() + self.config.silence_timeout);
        }
        Ok(())
    }
}
