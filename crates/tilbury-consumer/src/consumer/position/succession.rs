//! Tells a consumer at its start that the operator has given its lane to another one, which can be on another machine.
//!
//! The gateways keep one *claim* for each lane and role: a position with a public secret, whose counter is a *generation*. The
//! operator's first sequence number makes a consumer claim the next generation. It does so once it expects a payment and
//! the chain confirms that number, so neither a terminal that only lists payments nor a refused start claims anything.
//!
//! A successor shares no secret with its predecessor, so anyone who can read the lane can claim it. A claim therefore refuses a
//! start only if it is authenticated: most gateways that answer have it and require a token for the account, or it has the
//! [tag](compute_claim_tag) of a takeover on the predecessor's own machine.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::path::Path;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use futures_util::future::{BoxFuture, join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rusqlite::Connection;
use sha2::{Digest, Sha256};
use tilbury_client::database::{Database, begin_write};
use tilbury_client::{ClientError, GatewayError, GatewayPool, PositionError, StorageError, SubscriptionConfig};
use tilbury_files::read_file_id;
use tilbury_terminal::position::{Position, PositionReply};
use tilbury_types::encode;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::identity::mark_as_copy;
use super::published::{is_admitted, is_conversion_unchecked};
use super::requests::{is_permanent_refusal, is_restricted, sample_backends, send_position};
use crate::consumer::effects::record_unknown_invoices;
use crate::consumer::schema::read_role;
use crate::consumer::{read_first_unprocessed_sequence, read_lane_id, read_marker_directory};
use crate::guard::Guard;
use crate::{Bridge, LaneId, PaymentHandler};

/// Gateways store no higher counter.
const MAX_GENERATION: u64 = i64::MAX.cast_unsigned();

const RESEND_POLICY: ExponentialBuilder =
    ExponentialBuilder::new().with_max_delay(Duration::from_secs(60)).without_max_times();

/// The latest takeover of a lane. Generation 0 is no takeover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Claim {
    pub(crate) generation: u64,
    pub(crate) is_sink: bool,
    /// For a sink, the first payment of its cursor, or 1 if that is unknown. For a database, the first payment of a process.
    pub(crate) start_sequence: u64,
    /// See [`compute_claim_tag`].
    pub(crate) tag: Option<NonZeroU32>,
}

/// Returns the value by which a claim of `generation` shows that its sender could read `marker_directory`. The directory's
/// identity survives a rollback of the machine. The tag is too short to reveal that identity, and a forger has one guess per start.
pub(super) fn compute_claim_tag(marker_directory: &Path, lane_id: LaneId, generation: u64) -> Option<NonZeroU32> {
    let hash = Sha256::digest(encode(&(read_file_id(marker_directory).ok()?, lane_id, generation)));
    NonZeroU32::new(u32::from_le_bytes(*hash.first_chunk()?))
}

impl Claim {
    fn from_reply(reply: &PositionReply) -> Self {
        let Position { counter, nonce, next_sequence, .. } = reply.latest.position;
        Self {
            generation: counter.min(MAX_GENERATION),
            is_sink: nonce & 1 == 1,
            start_sequence: next_sequence.max(1),
            tag: NonZeroU32::new((nonce >> 1) as u32),
        }
    }
}

/// What one gateway has stored.
struct ClaimReply {
    claim: Claim,
    has_other_consumer: bool,
    /// Whether `claim` is later than the request's, and the gateway accepts none without a token.
    is_authenticated: bool,
}

/// The reply of each gateway that has answered, by its index, or `None` for one that stores no positions.
pub(crate) struct ClaimReplies(HashMap<usize, Option<ClaimReply>>);

impl ClaimReplies {
    /// Returns the claim of each gateway in ascending order, or generation 0 for a reply that `filter` rejects.
    fn list_claims(&self, filter: fn(&ClaimReply) -> bool) -> Vec<Claim> {
        let get_claim = |reply: &Option<ClaimReply>| reply.as_ref().filter(|it| filter(it)).map(|reply| reply.claim);
        let mut claims = Vec::from_iter(self.0.values().map(|reply| get_claim(reply).unwrap_or_default()));
        claims.sort_unstable();
        claims
    }

    /// Returns the latest claim that more than half of the gateways have reached. A stranger can have made it.
    pub(crate) fn find_majority_claim(&self) -> Claim {
        self.list_claims(|_| true)[(self.0.len() - 1) / 2]
    }

    /// As [`Self::find_majority_claim`], for claims that only a holder of the account's token can have made.
    pub(crate) fn find_authenticated_claim(&self) -> Claim {
        self.list_claims(|reply| reply.is_authenticated)[(self.0.len() - 1) / 2]
    }

    /// Returns the latest claim of any gateway.
    pub(crate) fn find_latest_claim(&self) -> Claim {
        self.list_claims(|_| true)[self.0.len() - 1]
    }

    /// Returns whether a gateway knows a consumer of the lane that has no sink.
    pub(crate) fn has_database_consumer(&self) -> bool {
        self.0.values().flatten().any(|reply| reply.has_other_consumer)
    }

    pub(crate) fn compute_next_generation(&self) -> u64 {
        (self.find_latest_claim().generation + 1).min(MAX_GENERATION)
    }
}

/// The claim of one lane and role at the gateways.
#[derive(Clone)]
pub(crate) struct ClaimRegister {
    pool: GatewayPool,
    config: SubscriptionConfig,
    lane_id: LaneId,
    secret: [u8; 32],
    /// Whether the check samples open gateways for a claim with a tag. Terminals are too many for that.
    has_tags: bool,
}

impl ClaimRegister {
    pub(crate) fn new(pool: GatewayPool, config: SubscriptionConfig, lane_id: LaneId, role: &str) -> Self {
        Self { pool, config, lane_id, secret: Sha256::digest(role).into(), has_tags: role == Bridge::ROLE }
    }

    /// Sends `claim` to the gateway `index`. It goes to every backend of a load balancer if it `is_new`, or if a later claim
    /// can be authenticated, because a backend can have missed that.
    async fn send_claim(&self, index: usize, claim: Claim, is_new: bool) -> Result<ClaimReply, GatewayError> {
        let (LaneId { chain_id, address, lane }, gateway) = (self.lane_id, self.pool.get_gateway(index));
        let nonce = u64::from(claim.tag.map_or(0, NonZeroU32::get)) << 1 | u64::from(claim.is_sink);
        let position =
            Position { address, lane, counter: claim.generation, nonce, next_sequence: claim.start_sequence };
        let body = encode(&position.sign(&chain_id, self.secret));
        let reply = send_position(gateway.clone(), false, body.clone(), self.config.response_timeout).await?;
        let mut stored_claim = Claim::from_reply(&reply);
        if is_new || self.has_tags || gateway.has_credentials() {
            let samples = join_all(sample_backends(gateway, body.clone(), self.config.silence_timeout)).await;
            stored_claim = samples.iter().flatten().map(Claim::from_reply).fold(stored_claim, Claim::max);
        }
        let is_authenticated = stored_claim.generation > claim.generation
            && is_restricted(gateway, body, self.config.response_timeout).await?;
        Ok(ClaimReply { claim: stored_claim, has_other_consumer: reply.has_other_consumer, is_authenticated })
    }

    /// Sends `claim` to all gateways, and waits for one answer, and then one silence timeout for the others.
    pub(crate) async fn exchange_claim(&self, claim: Claim, is_new: bool) -> Result<ClaimReplies, ClientError> {
        let send_claim = |index| self.send_claim(index, claim, is_new).map(move |result| (index, result));
        let mut requests: FuturesUnordered<_> = (0..self.pool.get_gateways().len()).map(send_claim).collect();
        let (mut deadline, mut replies, mut failures) = (Instant::now(), HashMap::new(), Vec::new());
        loop {
            tokio::select! {
                biased;
                response = requests.next() => match response {
                    Some((index, Err(error))) if !is_permanent_refusal(&error) => {
                        failures.push((self.pool.get_gateway(index).to_string(), error))
                    }
                    Some((index, result)) => {
                        // On a slow link, the samples delay every answer by a silence timeout.
                        if replies.is_empty() {
                            deadline = Instant::now() + self.config.silence_timeout;
                        }
                        replies.insert(index, result.ok());
                    }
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
            Some(reply) => reply.as_ref().is_some_and(|reply| reply.claim.generation < claim.generation),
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

    /// Repeats [`Self::exchange_claim`] until it succeeds. Each attempt has delays of its own.
    fn repeat_exchange(&self, claim: Claim, is_new: bool) -> BoxFuture<'static, ClaimReplies> {
        let register = self.clone();
        Box::pin(async move {
            loop {
                if let Ok(replies) = register.exchange_claim(claim, is_new).await {
                    return replies;
                }
            }
        })
    }
}

/// Stores that the operator has made `database` the consumer of its lane. Its claim gets a tag only if it
/// `has_local_predecessor`, because a stranger could derive the identity of a directory that was created just now.
pub(crate) fn request_claim(database: &Connection, has_local_predecessor: bool) -> rusqlite::Result<()> {
    let update = "UPDATE published_position SET needs_claim = TRUE, has_local_predecessor = ?";
    database.execute(update, [has_local_predecessor]).map(drop)
}

/// Returns the tag of the claim of `generation` by `database`.
fn read_claim_tag(database: &Connection, lane_id: LaneId, generation: u64) -> rusqlite::Result<Option<NonZeroU32>> {
    let has_tag = database.prepare("SELECT 1 FROM published_position WHERE has_local_predecessor")?.exists([])?;
    let marker_directory = read_marker_directory(database)?.filter(|_| has_tag);
    Ok(marker_directory.and_then(|directory| compute_claim_tag(&directory, lane_id, generation)))
}

/// The step at which a cancelled [`Succession::prepare_commit`] continues.
enum Step {
    /// A converted database makes the check once it is admitted.
    Admission,
    Check(BoxFuture<'static, ClaimReplies>),
    /// The database claims this generation once it expects a payment.
    Idle(u64),
    Claim(BoxFuture<'static, ClaimReplies>),
    Done,
}

/// The check and the claim of one process of a consumer's database.
pub(crate) struct Succession {
    register: ClaimRegister,
    claim: Claim,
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
        let tag = read_claim_tag(database, register.lane_id, generation)?;
        let claim =
            Claim { generation, is_sink: false, start_sequence: read_first_unprocessed_sequence(database)?, tag };
        // Any other consumer refuses a database that is not admitted, and so would the claim that this request leaves.
        let step = match is_admitted(database)? {
            true => Step::Check(register.repeat_exchange(claim, false)),
            false if is_conversion_unchecked(database)? => Step::Admission,
            false => Step::Done,
        };
        Ok(Self { register, claim, needs_claim, step, resend_tasks: JoinSet::new() })
    }

    /// Waits for the replies of the check, and keeps them for [`Self::prepare_commit`]. It is safe to cancel.
    pub(crate) async fn wait_for_check(&mut self) {
        if let Step::Check(request) = &mut self.step {
            *request = std::future::ready(request.as_mut().await).boxed();
        }
    }

    /// Returns whether `replies` have an authenticated claim that is later than that of `database`.
    fn is_replaced(&self, database: &Connection, replies: &ClaimReplies) -> rusqlite::Result<bool> {
        let marker_directory = read_marker_directory(database)?;
        let has_valid_tag = |claim: &Claim| {
            let compute_tag = |directory| compute_claim_tag(directory, self.register.lane_id, claim.generation);
            claim.tag.is_some() && claim.tag == marker_directory.as_deref().and_then(compute_tag)
        };
        let tagged_claim = replies.list_claims(|_| true).into_iter().rfind(has_valid_tag).unwrap_or_default();
        let is_replaced = tagged_claim.max(replies.find_authenticated_claim()).generation > self.claim.generation;
        if !is_replaced && replies.find_majority_claim().generation > self.claim.generation {
            report_unauthenticated_claim();
        }
        Ok(is_replaced)
    }

    /// Completes the check, and claims the lane if that is due and `can_claim` returns true. It is safe to cancel.
    pub(crate) async fn prepare_commit(
        &mut self,
        database: &mut Database,
        can_claim: impl FnOnce(&Connection) -> rusqlite::Result<bool>,
    ) -> Result<(), StorageError> {
        if matches!(self.step, Step::Admission) && is_admitted(database)? {
            self.step = Step::Check(self.register.repeat_exchange(self.claim, false));
        }
        if let Step::Check(request) = &mut self.step {
            let replies = request.await;
            self.step = if self.needs_claim { Step::Idle(replies.compute_next_generation()) } else { Step::Done };
            self.resend_tasks = self.register.resend_claim(self.claim, &replies);
            if !self.needs_claim && self.is_replaced(database, &replies)? {
                return Err(record_replacement(database)?.into());
            }
        }
        if let Step::Idle(generation) = self.step
            && can_claim(database)?
        {
            database.execute("UPDATE published_position SET generation = ?, needs_claim = FALSE", [generation])?;
            (self.claim.generation, self.claim.tag) =
                (generation, read_claim_tag(database, self.register.lane_id, generation)?);
            self.step = Step::Claim(self.register.repeat_exchange(self.claim, true));
        }
        if let Step::Claim(request) = &mut self.step {
            let replies = request.await;
            self.resend_tasks = self.register.resend_claim(self.claim, &replies);
            self.step = Step::Done;
        }
        Ok(())
    }
}

pub(crate) fn report_unauthenticated_claim() {
    tracing::warn!(
        "the gateways report that another database or sink has taken over this lane. They require no token, so anyone can have \
         claimed that, and this consumer continues. Stop it if it was replaced"
    );
}

/// Stores that a successor can have processed any later payment and ended any invoice, and returns the refusal of `database`.
pub(crate) fn record_replacement(database: &Connection) -> rusqlite::Result<PositionError> {
    let transaction = begin_write(database)?;
    mark_as_copy(database)?;
    if Guard::Succession.is_enabled() {
        record_unknown_invoices(database)?;
    }
    let next_sequence = read_first_unprocessed_sequence(database)?;
    transaction.commit().map(|()| PositionError::Replaced { next_sequence })
}
