//! Executes many independent *orders* of one account at the same time, without a journal.
//!
//! An order is one action with an idempotency key, whose deadline the caller has stored. Orders that arrive together
//! share a transaction. Only the ledger prevents a second execution, so any number of clients can have the same orders.
//! Everything here that remembers a key merely saves a fee or a request.

mod error;
mod follower;
mod lookup;
mod names;
mod packer;
mod present;
mod refunds;
mod remittances;
mod stream_search;
mod tracker;

use std::collections::VecDeque;
use std::sync::Arc;

pub use error::OrderError;
use tilbury_client::{ClientError, GatewayPool, QueryClient, Search, get_unix_time_ms};
use tilbury_light::LightClient;
use tilbury_types::{
    Address, ChainId, Compound, GovernanceState, Height, HoldId, IdempotencyKey, KeyId, KeyedReceiptId, Leg,
    PROTOCOL_VERSION_4, ReceiptPrefix, ResultCode, TransactionBody,
};
use tokio::sync::{Semaphore, mpsc, watch};
use tracker::{Outcome, Tracker};

use crate::funds::Fees;
use crate::journal::StoredReceipt;
use crate::key_search::choose_scope;
use crate::order_outcome::{OrderContent, OrderOutcome, decide_order};
use crate::run::check_row_keys;
use crate::settlement::{iterate_receipts, to_audit};
use crate::validity::is_within_key_lifetime;
use crate::{FinalReceipt, PayError, PayerConfig, Row, Signer};

/// Number of proofs that a client requests at the same time: for its orders, and again for its callers.
const MAX_CONCURRENT_QUERY_COUNT: usize = 128;
/// Number of concurrent reads of a hold's present state, each of which waits for a later block.
const MAX_CONCURRENT_HOLD_QUERY_COUNT: usize = 1024;

/// One action that executes at most once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    /// **Every attempt must have the same deadline**, because the ledger forgets the key after it.
    pub key: IdempotencyKey,
    /// The action.
    pub leg: Leg,
}

/// What the client has proven of the chain.
struct ChainView {
    light_client: LightClient,
    governance: Arc<GovernanceState>,
    fees: Arc<Fees>,
    /// The time of a final block before which the tracker has had every receipt since the client's start.
    audit_time_ms: u64,
    protocol_version: u16,
}

struct Shared {
    pool: GatewayPool,
    signer: Signer,
    account: Address,
    chain_id: ChainId,
    config: PayerConfig,
    view: watch::Sender<ChainView>,
    tracker: Tracker,
    /// Its length is at most the number of running calls.
    queue: mpsc::UnboundedSender<packer::Entry>,
    order_permits: Semaphore,
    query_permits: Semaphore,
    hold_permits: Semaphore,
    /// The holds that this client has most recently captured or released.
    ended_holds: parking_lot::Mutex<VecDeque<HoldId>>,
    horizon: tokio::sync::Mutex<Option<lookup::Horizon>>,
    next_poll: parking_lot::Mutex<Option<present::PresentPoll>>,
}

/// Executes the orders of one account. Clones share everything.
#[derive(Clone)]
pub struct OrderClient(Arc<Shared>);

impl OrderClient {
    /// Returns a client for the account of `signer`, and a future that must be polled for as long as it is used. That
    /// ends only if the trusted state expires or freezes. Of `config`, it uses `validity`, `accepts_high_fee`, `query`
    /// and `subscription`.
    ///
    /// # Errors
    /// Returns [`PayError`] if no gateway proves the account, or the chain lacks protocol version 4.
    pub async fn connect(
        pool: GatewayPool,
        light_client: LightClient,
        signer: Signer,
        config: PayerConfig,
    ) -> Result<(Self, impl Future<Output = ClientError> + Send + use<>), PayError> {
        let (account, chain_id) = (signer.get_address(), *light_client.get_chain_id());
        let mut client = QueryClient::new(pool.clone(), light_client, config.query);
        let audit = to_audit(&client.fetch_account(&account).await?.0);
        if audit.protocol_version < PROTOCOL_VERSION_4 {
            return Err(PayError::UnsupportedVersion(audit.protocol_version));
        }
        let governance = Arc::new(client.fetch_governance(false).await?.0.get_state().clone());
        let view = watch::Sender::new(ChainView {
            light_client: client.get_light_client().clone(),
            fees: Fees::from_state(&governance, &config).into(),
            governance,
            audit_time_ms: audit.timestamp_ms,
            protocol_version: audit.protocol_version,
        });
        let ((queue, entries), tracker, horizon) = (mpsc::unbounded_channel(), Tracker::new(), None.into());
        let [order_permits, query_permits] = [MAX_CONCURRENT_QUERY_COUNT; 2].map(Semaphore::new);
        let shared = Shared {
            pool,
            signer,
            account,
            chain_id,
            config,
            view,
            tracker,
            queue,
            order_permits,
            query_permits,
            hold_permits: Semaphore::new(MAX_CONCURRENT_HOLD_QUERY_COUNT),
            ended_holds: parking_lot::Mutex::default(),
            horizon,
            next_poll: None.into(),
        };
        let client = Self(shared.into());
        Ok((client.clone(), async move {
            tokio::select! {
                error = client.follow_receipts(audit.record.outgoing_sequence + 1) => error,
                error = client.follow_governance() => error,
                never = client.pack_orders(entries) => match never {},
            }
        }))
    }

    /// Returns the account that pays.
    pub fn get_account(&self) -> Address {
        self.0.account
    }

    /// Returns the latest proven assets and fees.
    pub fn get_governance(&self) -> Arc<GovernanceState> {
        self.0.view.borrow().governance.clone()
    }

    /// Returns the trusted state.
    pub fn get_light_client(&self) -> LightClient {
        self.0.view.borrow().light_client.clone()
    }

    /// Returns the gateways.
    pub fn get_pool(&self) -> &GatewayPool {
        &self.0.pool
    }

    /// Passes a client with a copy of the trusted state to `query`, and takes the state back from the returned one.
    /// Only a limited number of queries run at the same time.
    ///
    /// # Errors
    /// Returns the error of `query`, or that of [`Self::merge_light_client`].
    pub async fn run_query<T, F>(&self, query: impl FnOnce(QueryClient) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = (Result<T, ClientError>, QueryClient)>,
    {
        self.run_limited_query(Some(&self.0.query_permits), query).await
    }

    /// As [`Self::run_query`], for a step of an order, which no caller's query may delay.
    async fn run_order_query<T, F>(&self, query: impl FnOnce(QueryClient) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = (Result<T, ClientError>, QueryClient)>,
    {
        Box::pin(self.run_limited_query(Some(&self.0.order_permits), query)).await
    }

    async fn run_limited_query<T, F>(
        &self,
        permits: Option<&Semaphore>,
        query: impl FnOnce(QueryClient) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = (Result<T, ClientError>, QueryClient)>,
    {
        let _permit = futures_util::future::OptionFuture::from(permits.map(Semaphore::acquire)).await;
        let (result, client) =
            query(QueryClient::new(self.0.pool.clone(), self.get_light_client(), self.0.config.query)).await;
        self.merge_light_client(client.get_light_client()).and(result)
    }

    /// Executes `order` unless its key has executed, and returns the key's receipt. That is final, also if it has a
    /// failure or is that of a cancellation. The call has no timeout. If it is dropped, the order can still execute.
    ///
    /// # Errors
    /// Returns [`OrderError`]. None of them proves that the order is unpaid.
    pub async fn execute_order(&self, order: &Order) -> Result<Arc<FinalReceipt>, OrderError> {
        let receipts = self.use_key(order).await?;
        self.check_content(Some(order), &receipts)
    }

    /// Sends `order` unless its key has executed, and returns every leg of that execution.
    async fn use_key(&self, order: &Order) -> Result<Vec<Arc<FinalReceipt>>, OrderError> {
        let error = match self.check_present_order(order).await {
            Ok(()) => match self.send_order(order, true).await? {
                receipt if KeyedReceiptId::from_id(&receipt.receipt.id).leg_count == 1 => return Ok(vec![receipt]),
                receipt => PayError::IncompleteBatch(receipt.receipt.id),
            },
            // An earlier attempt can have executed under another fee.
            Err(error @ PayError::HighFee { .. }) => error,
            Err(error) => return Err(error.into()),
        };
        Ok(Some(self.find_legs(&order.key.id, false).await?).filter(|legs| !legs.is_empty()).ok_or(error)?)
    }

    /// Returns the first receipt of the latest known execution of `key_id`. Its absence is only every gateway's claim.
    ///
    /// # Errors
    /// Returns [`OrderError::Payer`] if no gateway has it, and one does not answer.
    pub async fn find_receipt(&self, key_id: &KeyId) -> Result<Option<Arc<FinalReceipt>>, OrderError> {
        Ok(self.find_legs(key_id, true).await?.into_iter().next())
    }

    /// As [`Self::find_receipt`], for every leg. Without `needs_all_gateways`, one complete denial suffices.
    async fn find_legs(&self, key_id: &KeyId, needs_all_gateways: bool) -> Result<Vec<Arc<FinalReceipt>>, ClientError> {
        Ok(self.search_key(key_id, needs_all_gateways).await?.into_result()?.unwrap_or_default())
    }

    async fn search_key(
        &self,
        key_id: &KeyId,
        needs_all_gateways: bool,
    ) -> Result<Search<Vec<Arc<FinalReceipt>>>, ClientError> {
        let cached_receipt = self.0.tracker.find_receipt(&self.compute_prefix(key_id));
        if let Some(receipt) = cached_receipt.filter(|it| KeyedReceiptId::from_id(&it.receipt.id).leg_count == 1) {
            return Ok(Search::Found(vec![receipt]));
        }
        let account = &self.0.account;
        let query = |mut client: QueryClient| async move {
            (client.fetch_key_receipts(account, key_id, choose_scope(&client, needs_all_gateways)).await, client)
        };
        Ok(match self.run_order_query(query).await? {
            Search::Found(receipts) => {
                Search::Found(receipts.get_pages().iter().flat_map(iterate_receipts).map(Arc::new).collect())
            }
            Search::Absent(heights) => Search::Absent(heights),
            Search::Unknown(failures) => Search::Unknown(failures),
        })
    }

    /// Returns whether `receipt` is too recent for anything after it to have been final at the local time `time_ms`.
    fn is_recent(&self, receipt: &FinalReceipt, (time_ms, finalized_height): (u64, Height)) -> bool {
        let slot_duration_ms = self.0.view.borrow().light_client.get_parameters().slot_duration_ms;
        receipt.height > finalized_height && receipt.timestamp_ms + slot_duration_ms >= time_ms
    }

    /// Returns the local time and the finalized height, for [`Self::is_recent`].
    fn get_position(&self) -> (u64, Height) {
        (get_unix_time_ms(), self.0.view.borrow().light_client.get_finalized_height())
    }

    /// As [`Self::check_order`], but a refusal follows from the present fees.
    async fn check_present_order(&self, order: &Order) -> Result<(), PayError> {
        match self.check_order(order) {
            Err(error) if error.depends_on_state() => self.refresh_governance(true).await?,
            result => return result,
        }
        self.check_order(order)
    }

    fn compute_prefix(&self, key_id: &KeyId) -> ReceiptPrefix {
        key_id.compute_receipt_prefix(&self.0.chain_id, &self.0.account)
    }

    /// Refuses an order that would make its transaction invalid, and with it the other orders.
    fn check_order(&self, Order { key, leg }: &Order) -> Result<(), PayError> {
        let (row, Shared { chain_id, account, config, view, .. }) = (Row::from(leg.clone()), &*self.0);
        check_row_keys(&row)?;
        let body = TransactionBody::new(chain_id, *account, 0, 0, Compound::new(Some(*key), vec![leg.clone()]).into());
        body.check_structure(chain_id).and(body.check_keys()).map_err(|error| PayError::Refused(error.to_string()))?;
        if !leg.is_combinable() {
            return Err(PayError::Refused("this action needs a transaction of its own".into()));
        }
        if !is_within_key_lifetime(key.deadline_s.into(), get_unix_time_ms()) {
            return Err(PayError::DistantDeadline);
        }
        let fees = view.borrow().fees.clone();
        match fees.check_fees(&[&row]) {
            Err(PayError::HighFee { .. }) if config.accepts_high_fee => Ok(()),
            result => result,
        }
    }

    /// Sends `order` until its key has a receipt. Without `has_key`, the ledger must prevent a repetition in another way.
    async fn send_order(&self, order: &Order, has_key: bool) -> Result<Arc<FinalReceipt>, OrderError> {
        let (prefix, mut needs_lookup) = (self.compute_prefix(&order.key.id), has_key);
        let deadline_s = u64::from(order.key.deadline_s);
        while get_unix_time_ms() / 1000 <= deadline_s {
            let enqueue_order =
                || drop(self.0.queue.send(packer::Entry { order: order.clone(), prefix, needs_lookup, has_key }));
            match self.0.tracker.await_outcome(prefix, order, enqueue_order).await {
                Outcome::Executed(receipt) => return Ok(receipt),
                Outcome::Unfinished => {}
                outcome @ (Outcome::Claimed | Outcome::NeedsSearch) => {
                    // A denial does not end the search for a claimed key. A claim without a proof stops no order.
                    if matches!(outcome, Outcome::Claimed)
                        && let Search::Found(mut legs) = self.search_key(&order.key.id, true).await?
                    {
                        return Ok(legs.swap_remove(0));
                    }
                    match self.find_legs(&order.key.id, !needs_lookup).await?.into_iter().next() {
                        Some(receipt) => return Ok(receipt),
                        None if needs_lookup => needs_lookup = false,
                        None => return Err(PayError::KeyUsed.into()),
                    }
                }
                Outcome::Refused(_, ResultCode::KEY_USED) => {
                    return self.find_receipt(&order.key.id).await?.ok_or(PayError::KeyUsed.into());
                }
                Outcome::Refused(_, ResultCode::INVALID_DEADLINE) if get_unix_time_ms() / 1000 > deadline_s => {}
                Outcome::Refused(id, code) => return Err(PayError::RefusedByLedger(id, code).into()),
                Outcome::Forbidden(cause) => return Err(OrderError::Forbidden(cause)),
                Outcome::NotSent(cause) => return Err(OrderError::NotSent(cause)),
            }
        }
        // An earlier attempt can be in any block up to the deadline.
        drop(self.0.view.subscribe().wait_for(|view| view.audit_time_ms / 1000 > deadline_s).await);
        let receipt = if has_key { self.find_key_execution(&order.key).await? } else { None };
        receipt.ok_or(OrderError::DeadlinePassed)
    }

    /// Returns the one of `receipts`, which are not empty, that answers `order`. Any single order answers a cancellation, and
    /// a look-up, which has no `order`.
    fn check_content(
        &self,
        order: Option<&Order>,
        receipts: &[Arc<FinalReceipt>],
    ) -> Result<Arc<FinalReceipt>, OrderError> {
        let action = order.filter(|order| !matches!(order.leg, Leg::Cancel { .. }));
        let content = OrderContent {
            account: &self.0.account,
            legs: action.map(|order| std::slice::from_ref(&order.leg)),
            deadline_s: action.map(|order| order.key.deadline_s),
            expiry_s: order.map_or(0, |order| order.key.deadline_s),
        };
        let stored_receipts = Vec::from_iter(receipts.iter().map(|receipt| StoredReceipt::from(&**receipt)));
        let (outcome, StoredReceipt { id, .. }) =
            decide_order(content, &stored_receipts).expect("receipts is not empty");
        let receipt = receipts.iter().find(|it| it.receipt.id == *id).expect("it is one of receipts").clone();
        match outcome {
            OrderOutcome::Executed | OrderOutcome::Failed | OrderOutcome::Cancelled => Ok(receipt),
            OrderOutcome::OtherDeadline | OrderOutcome::OtherContent => Err(OrderError::Conflict(receipt)),
        }
    }
}
