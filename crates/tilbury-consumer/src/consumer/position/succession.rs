//! Tells a consumer at its start that the operator has given its lane to another one, which can be on another machine.
//!
//! The gateways keep one *claim* for each lane and role: a position with a public secret, whose counter is a *generation*. The
//! operator's first sequence number makes a consumer claim the next generation. It does so once it expects a payment, so a
//! terminal that only lists payments claims nothing.
//!
//! A successor shares no secret with its predecessor, so anyone who can read the lane can claim it. A claim therefore counts only
//! at a start, only if most gateways that answer have it, and it stops no terminal, but parks the payments of its open invoices.

use futures_util::future::{BoxFuture, join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rusqlite::Connection;
use sha2::{Digest, Sha256};
use tilbury_client::database::{Database, begin_write};
use tilbury_client::{ClientError, GatewayPool, PositionError, StorageError, SubscriptionConfig};
use tilbury_terminal::position::{Position, PositionReply};
use tilbury_types::encode;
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

/// The latest takeover of a lane. Generation 0 is no takeover.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Claim {
    pub(crate) generation: u64,
    pub(crate) is_sink: bool,
}

/// The reply of each gateway that has answered, or `None` for one that stores no positions.
pub(crate) struct ClaimReplies(Vec<Option<PositionReply>>);

impl ClaimReplies {
    fn list_claims(&self) -> impl Iterator<Item = Claim> {
        let positions = self.0.iter().flatten().map(|reply| reply.latest.position);
        positions.map(|it| Claim { generation: it.counter.min(MAX_GENERATION), is_sink: it.nonce == 1 })
    }

    /// Returns whether `condition` holds for the claims of more than half of the gateways.
    pub(crate) fn has_majority(&self, condition: impl Fn(&Claim) -> bool) -> bool {
        2 * self.list_claims().filter(condition).count() > self.0.len()
    }

    /// Returns whether a gateway knows a consumer of the lane that has no sink.
    pub(crate) fn has_database_consumer(&self) -> bool {
        self.0.iter().flatten().any(|reply| reply.has_other_consumer)
    }

    pub(crate) fn compute_next_generation(&self) -> u64 {
        self.list_claims().map(|claim| claim.generation + 1).max().unwrap_or(1).min(MAX_GENERATION)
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

    /// Sends `claim` to all gateways, and waits for one answer, and one silence timeout for the others. A claim that `is_new` goes
    /// to every backend of a load balancer, so that a predecessor needs one request for each URL.
    pub(crate) async fn exchange_claim(&self, claim: Claim, is_new: bool) -> Result<ClaimReplies, ClientError> {
        let (LaneId { chain_id, address, lane }, timeout) = (self.lane_id, self.config.response_timeout);
        let position =
            Position { address, lane, counter: claim.generation, nonce: claim.is_sink.into(), next_sequence: 1 };
        let body = &encode(&position.sign(&chain_id, self.secret));
        let send_claim = |index| async move {
            let gateway = self.pool.get_gateway(index);
            let result = send_position(gateway.clone(), false, body.clone(), timeout).await;
            if is_new && result.is_ok() {
                join_all(sample_backends(gateway, body.clone(), self.config.silence_timeout)).await;
            }
            (gateway.to_string(), result)
        };
        let mut requests: FuturesUnordered<_> = (0..self.pool.get_gateways().len()).map(send_claim).collect();
        let (deadline, mut replies, mut failures) =
            (Instant::now() + self.config.silence_timeout, Vec::new(), Vec::new());
        loop {
            tokio::select! {
                biased;
                response = requests.next() => match response {
                    Some((url, Err(error))) if !is_permanent_refusal(&error) => failures.push((url, error)),
                    Some((_, result)) => replies.push(result.ok()),
                    None => break,
                },
                () = sleep_until(deadline), if !replies.is_empty() => break,
            }
        }
        if replies.is_empty() { Err(ClientError::Unavailable(failures)) } else { Ok(ClaimReplies(replies)) }
    }

    /// Repeats [`Self::exchange_claim`] for a database's `generation` until it succeeds. Each attempt has delays of its own.
    fn repeat_exchange(&self, generation: u64, is_new: bool) -> BoxFuture<'static, ClaimReplies> {
        let register = self.clone();
        Box::pin(async move {
            loop {
                if let Ok(replies) = register.exchange_claim(Claim { generation, is_sink: false }, is_new).await {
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
        Ok(Self { register, generation, needs_claim, step })
    }

    /// Waits for the replies of the check, and keeps them for [`Self::prepare_commit`]. It is safe to cancel.
    pub(crate) async fn wait_for_check(&mut self) {
        if let Step::Check(request) = &mut self.step {
            *request = std::future::ready(request.as_mut().await).boxed();
        }
    }

    /// Completes the check, and claims the lane if that is due and `is_expecting` returns true. It is safe to cancel.
    pub(crate) async fn prepare_commit(
        &mut self,
        database: &mut Database,
        is_expecting: impl FnOnce(&Connection) -> rusqlite::Result<bool>,
    ) -> Result<(), StorageError> {
        if let Step::Check(request) = &mut self.step {
            let replies = request.await;
            self.step = if self.needs_claim { Step::Idle(replies.compute_next_generation()) } else { Step::Done };
            if !self.needs_claim && replies.has_majority(|claim| claim.generation > self.generation) {
                record_replacement(database)?;
            }
        }
        if let Step::Idle(generation) = self.step
            && is_expecting(database)?
        {
            database.execute("UPDATE published_position SET generation = ?, needs_claim = FALSE", [generation])?;
            self.step = Step::Claim(self.register.repeat_exchange(generation, true));
        }
        if let Step::Claim(request) = &mut self.step {
            request.await;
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
