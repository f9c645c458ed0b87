//! Tells a consumer at its start that the operator has given its lane to another one, which can be on another machine.
//!
//! The gateways keep one *claim* for each lane and role: a position with a public secret, whose counter is a *generation*. The
//! operator's first sequence number makes a consumer claim the next generation. It does so once it expects a payment and
//! the chain confirms that number, so neither a terminal that only lists payments nor a refused start claims anything.
//!
//! A successor shares no secret with its predecessor, so anyone who can read the lane can claim it. A claim therefore counts only
//! at a start, only if most gateways that answer have it, and it stops no terminal, but parks the payments of its open invoices.

use std::collections::HashMap;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use futures_util::future::{BoxFuture, join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rusqlite::Connection;
use sha2::{Digest, Sha256};
use tilbury_client::database::{Database, begin_write};
use tilbury_client::{ClientError, GatewayError, GatewayPool, PositionError, StorageError, SubscriptionConfig};
use tilbury_terminal::position::{Position, PositionReply};
use tilbury_types::encode;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::identity::mark_as_copy;
use super::published::is_admitted;
use super::requests::{is_permanent_refusal, sample_backends, send_position};
use crate::LaneId;
use crate::consumer::effects::{record_unknown_acceptances, record_unknown_invoices};
use crate::consumer::schema::{has_invoices, read_role};
use crate::consumer::{read_first_unprocessed_sequence, read_lane_id};
use crate::guard::Guard;

/// Gateways store no higher counter.
const MAX_GENERATION: u64 = i64::MAX.cast_unsigned();

const RESEND_POLICY: ExponentialBuilder =
    ExponentialBuilder::new().with_max_delay(Duration::from_secs(60)).without_max_times();

/// The latest takeover of a lane. Generation 0 is no takeover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Claim {
    pub(crate) generation: u64,
    /// For a sink, the first payment of its cursor, or 1 if that is unknown.
    pub(crate) sink_start_sequence: Option<u64>,
}

impl Claim {
    fn for_database(generation: u64) -> Self {
        Self { generation, sink_start_sequence: None }
    }

    fn from_reply(reply: &PositionReply) -> Self {
        let Position { counter, nonce, next_sequence, .. } = reply.latest.position;
        Self {
            generation: counter.min(MAX_GENERATION),
            sink_start_sequence: (nonce == 1).then_some(next_sequence.max(1)),
        }
    }
}

/// The reply of each gateway that has answered, by its index, or `None` for one that stores no positions.
pub(crate) struct ClaimReplies(HashMap<usize, Option<PositionReply>>);

impl ClaimReplies {
    fn list_claims(&self) -> Vec<Claim> {
        self.0.values().map(|reply| reply.as_ref().map(Claim::from_reply).unwrap_or_default()).collect()
    }

    /// Returns the latest claim that more than half of the gateways have reached.
    pub(crate) fn find_majority_claim(&self) -> Claim {
        let mut claims = self.list_claims();
        claims.sort_unstable();
        claims[(claims.len() - 1) / 2]
    }

    /// Returns whether a gateway knows a consumer of the lane that has no sink.
    pub(crate) fn has_database_consumer(&self) -> bool {
        self.0.values().flatten().any(|reply| reply.has_other_consumer)
    }

    pub(crate) fn compute_next_generation(&self) -> u64 {
        self.list_claims().iter().map(|claim| claim.generation + 1).max().unwrap_or(1).min(MAX_GENERATION)
    }
}

/// The claim of one lane and role at the gateways.
#[derive(Clone)]
pub(crate) struct ClaimRegister {
    pool: GatewayPool,
    config: SubscriptionConfig,
    lane_id: LaneId,
    secret: [u8; 32],
}

impl ClaimRegister {
    pub(crate) fn new(pool: GatewayPool, config: SubscriptionConfig, lane_id: LaneId, role: &str) -> Self {
        Self { pool, config, lane_id, secret: Sha256::digest(role).into() }
    }

    /// Sends `claim` to the gateway `index`. If it `is_new`, it goes to every backend of a load balancer, so that a predecessor needs
    /// one request for each URL.
    async fn send_claim(&self, index: usize, claim: Claim, is_new: bool) -> Result<PositionReply, GatewayError> {
        let (LaneId { chain_id, address, lane }, gateway) = (self.lane_id, self.pool.get_gateway(index));
        let (nonce, next_sequence) = claim.sink_start_sequence.map_or((0, 1), |sequence| (1, sequence));
        let position = Position { address, lane, counter: claim.generation, nonce, next_sequence };
        let body = encode(&position.sign(&chain_id, self.secret));
        let reply = send_position(gateway.clone(), false, body.clone(), self.config.response_timeout).await?;
        if is_new {
            join_all(sample_backends(gateway, body, self.config.silence_timeout)).await;
        }
        Ok(reply)
    }

    /// Sends `claim` to all gateways, and waits for one answer, and one silence timeout for the others.
    pub(crate) async fn exchange_claim(&self, claim: Claim, is_new: bool) -> Result<ClaimReplies, ClientError> {
        let send_claim = |index| self.send_claim(index, claim, is_new).map(move |result| (index, result));
        let mut requests: FuturesUnordered<_> = (0..self.pool.get_gateways().len()).map(send_claim).collect();
        let (deadline, mut replies, mut failures) =
            (Instant::now() + self.config.silence_timeout, HashMap::new(), Vec::new());
        loop {
            tokio::select! {
                biased;
                response = requests.next() => match response {
                    Some((index, Err(error))) if !is_permanent_refusal(&error) => {
                        failures.push((self.pool.get_gateway(index).to_string(), error))
                    }
                    Some((index, result)) => _ = replies.insert(index, result.ok()),
                    None => break,
                },
                () = sleep_until(deadline), if !replies.is_empty() => break,
            }
        }
        if replies.is_empty() { Err(ClientError::Unavailable(failures)) } else { Ok(ClaimReplies(replies)) }
    }

    /// Returns the tasks that send `claim` to each gateway that can lack it after `replies`, until that gateway answers.
    pub(crate) fn resend_claim(&self, claim: Claim, replies: &ClaimReplies) -> JoinSet<()> {
        let lacks_claim = |index: &usize| match replies.0.get(index) {
            Some(reply) => reply.as_ref().is_some_and(|reply| Claim::from_reply(reply).generation < claim.generation),
            None => claim.generation > 0,
        };
        let resend_to_gateway = |index| {
            let register = self.clone();
            async move {
                let send_claim = || register.send_claim(index, claim, true);
                let _ = send_claim
                    .retry(RESEND_POLICY)
                    .sleep(tokio::time::sleep)
                    .when(|error| !is_permanent_refusal(error))
                    .await;
            }
        };
        (0..self.pool.get_gateways().len()).filter(lacks_claim).map(resend_to_gateway).collect()
    }

    /// Repeats [`Self::exchange_claim`] for a database's `generation` until it succeeds. Each attempt has delays of its own.
    fn repeat_exchange(&self, generation: u64, is_new: bool) -> BoxFuture<'static, ClaimReplies> {
        let register = self.clone();
        Box::pin(async move {
            loop {
                if let Ok(replies) = register.exchange_claim(Claim::for_database(generation), is_new).await {
                    return replies;
                }
            }
        })
    }
}

/// Stores that the operator has made `database` the consumer of its lane.
pub(crate) fn request_claim(database: &Connection) -> rusqlite::Result<()> {
    database.execute("UPDATE published_position SET needs_claim = TRUE", []).map(drop)
}

/// The step at which a cancelled [`Succession::prepare_commit`] continues.
enum Step {
    Check(BoxFuture<'static, ClaimReplies>),
    /// The database claims this generation once it expects a payment.
    Idle(u64),
    Claim(BoxFuture<'static, ClaimReplies>),
    Done,
}

/// The check and the claim of one process of a consumer's database.
pub(crate) struct Succession {
    register: ClaimRegister,
    generation: u64,
    needs_claim: bool,
    step: Step,
    resend_tasks: JoinSet<()>,
}

impl Succession {
    pub(crate) fn new(
        database: &Connection,
        pool: GatewayPool,
        config: SubscriptionConfig,
    ) -> Result<Self, StorageError> {
        let register = ClaimRegister::new(pool, config, read_lane_id(database)?, &read_role(database)?);
        let (generation, needs_claim) =
            database.query_row("SELECT generation, needs_claim FROM published_position", [], |row| row.try_into())?;
        // Any other consumer refuses a database that is not admitted, and so would the claim that this request leaves.
        let step = match is_admitted(database)? {
            true => Step::Check(register.repeat_exchange(generation, false)),
            false => Step::Done,
        };
        Ok(Self { register, generation, needs_claim, step, resend_tasks: JoinSet::new() })
    }

    /// Waits for the replies of the check, and keeps them for [`Self::prepare_commit`]. It is safe to cancel.
    pub(crate) async fn wait_for_check(&mut self) {
        if let Step::Check(request) = &mut self.step {
            *request = std::future::ready(request.as_mut().await).boxed();
        }
    }

    /// Completes the check, and claims the lane if that is due and `can_claim` returns true. It is safe to cancel.
    pub(crate) async fn prepare_commit(
        &mut self,
        database: &mut Database,
        can_claim: impl FnOnce(&Connection) -> rusqlite::Result<bool>,
    ) -> Result<(), StorageError> {
        if let Step::Check(request) = &mut self.step {
            let replies = request.await;
            self.step = if self.needs_claim { Step::Idle(replies.compute_next_generation()) } else { Step::Done };
            self.resend_tasks = self.register.resend_claim(Claim::for_database(self.generation), &replies);
            if !self.needs_claim && replies.find_majority_claim().generation > self.generation {
                record_replacement(database)?;
            }
        }
        if let Step::Idle(generation) = self.step
            && can_claim(database)?
        {
            database.execute("UPDATE published_position SET generation = ?, needs_claim = FALSE", [generation])?;
            self.generation = generation;
            self.step = Step::Claim(self.register.repeat_exchange(generation, true));
        }
        if let Step::Claim(request) = &mut self.step {
            let replies = request.await;
            self.resend_tasks = self.register.resend_claim(Claim::for_database(self.generation), &replies);
            self.step = Step::Done;
        }
        Ok(())
    }
}

/// Stores that a successor can have processed any later payment, and fails unless `database` is a terminal's.
pub(crate) fn record_replacement(database: &Connection) -> Result<(), StorageError> {
    let transaction = begin_write(database)?;
    let error = PositionError::Replaced { next_sequence: read_first_unprocessed_sequence(database)? };
    if !has_invoices(database)? {
        mark_as_copy(database).and_then(|()| transaction.commit())?;
        return Err(error.into());
    }
    record_unknown_acceptances(database)?;
    if Guard::Succession.is_enabled() {
        record_unknown_invoices(database)?;
    }
    tracing::warn!("the payments of the invoices that are open now will be parked, because {error}");
    Ok(transaction.commit()?)
}
