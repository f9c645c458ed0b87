//! Executes many independent *orders* of one account at the same time, without a journal.
//!
//! An order is one action with an idempotency key, whose deadline the caller has stored. Orders that arrive together
//! share a transaction. Only the ledger prevents a second execution, so any number of clients can have the same orders.
//! Everything here that remembers a key merely saves a fee or a request.

mod error;
mod follower;
mod names;
mod packer;
mod refunds;
mod remittances;
mod tracker;

use std::sync::Arc;

pub use error::OrderError;
use tilbury_client::{ClientError, GatewayPool, QueryClient, Search, get_unix_time_ms};
use tilbury_light::LightClient;
use tilbury_types::{
    Address, ChainId, Compound, GovernanceState, IdempotencyKey, KeyId, KeyedReceiptId, Leg, PROTOCOL_VERSION_4,
    ReceiptPrefix, ResultCode, TransactionBody,
};
use tokio::sync::{Semaphore, mpsc, watch};
use tracker::{Outcome, Tracker};

use crate::funds::Fees;
use crate::journal::convert_detail;
use crate::run::check_row_keys;
use crate::settlement::{iterate_receipts, to_audit};
use crate::validity::is_within_key_lifetime;
use crate::{FinalReceipt, PayError, PayerConfig, Row, Signer};

/// Number of proofs that a client requests at the same time.
const MAX_CONCURRENT_QUERY_COUNT: usize = 128;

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
    query_permits: Semaphore,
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
        });
        let ((queue, entries), query_permits) = (mpsc::unbounded_channel(), Semaphore::new(MAX_CONCURRENT_QUERY_COUNT));
        let tracker = Tracker::new();
        let client =
            Self(Shared { pool, signer, account, chain_id, config, view, tracker, queue, query_permits }.into());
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
        let _permit = self.0.query_permits.acquire().await;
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
        let receipt = match self.check_order(order) {
            Ok(()) => self.send_order(order).await?,
            // An earlier attempt can have executed under another fee.
            Err(error @ PayError::HighFee { .. }) => self.find_receipt(&order.key.id).await?.ok_or(error)?,
            Err(error) => return Err(error.into()),
        };
        self.check_content(order, receipt)
    }

    /// Returns the first receipt of the latest known execution of `key_id`. Its absence is only the gateways' claim.
    ///
    /// # Errors
    /// Returns [`OrderError::Payer`] if no gateway answers.
    pub async fn find_receipt(&self, key_id: &KeyId) -> Result<Option<Arc<FinalReceipt>>, OrderError> {
        if let Some(receipt) = self.0.tracker.find_receipt(&self.compute_prefix(key_id)) {
            return Ok(Some(receipt));
        }
        let account = &self.0.account;
        let query = |mut client: QueryClient| async move {
            (
                client
                    .fetch_key_receipts(account, key_id, client.get_retained_scope())
                    .await
                    .and_then(Search::into_result),
                client,
            )
        };
        let receipts = Box::pin(self.run_query(query)).await.map_err(PayError::from)?;
        Ok(receipts.and_then(|receipts| iterate_receipts(&receipts.get_pages()[0]).next().map(Arc::new)))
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

    /// Sends `order` until its key has a receipt.
    async fn send_order(&self, order: &Order) -> Result<Arc<FinalReceipt>, OrderError> {
        let (prefix, mut needs_lookup) = (self.compute_prefix(&order.key.id), true);
        let deadline_s = u64::from(order.key.deadline_s);
        while get_unix_time_ms() / 1000 <= deadline_s {
            let enqueue_order =
                || drop(self.0.queue.send(packer::Entry { order: order.clone(), prefix, needs_lookup }));
            match self.0.tracker.await_outcome(prefix, order, enqueue_order).await {
                Outcome::Executed(receipt) => return Ok(receipt),
                Outcome::Unfinished => {}
                Outcome::ClaimedUsed => match self.find_receipt(&order.key.id).await? {
                    Some(receipt) => return Ok(receipt),
                    None if needs_lookup => needs_lookup = false,
                    None => return Err(PayError::KeyUsed.into()),
                },
                Outcome::Refused(_, ResultCode::KEY_USED) => {
                    return self.find_receipt(&order.key.id).await?.ok_or(PayError::KeyUsed.into());
                }
                Outcome::Refused(_, ResultCode::INVALID_DEADLINE) if get_unix_time_ms() / 1000 > deadline_s => {}
                Outcome::Refused(id, code) => return Err(PayError::RefusedByLedger(id, code).into()),
                Outcome::NotSent(cause) => return Err(OrderError::NotSent(cause)),
            }
        }
        // An earlier attempt can be in any block up to the deadline.
        drop(self.0.view.subscribe().wait_for(|view| view.audit_time_ms / 1000 > deadline_s).await);
        self.find_receipt(&order.key.id).await?.ok_or(OrderError::DeadlinePassed)
    }

    /// Returns `receipt` if it answers `order`. Every receipt of an action answers a cancellation.
    fn check_content(&self, order: &Order, receipt: Arc<FinalReceipt>) -> Result<Arc<FinalReceipt>, OrderError> {
        let KeyedReceiptId { deadline_s, leg_count, .. } = KeyedReceiptId::from_id(&receipt.receipt.id);
        let is_match = if receipt.receipt.code == ResultCode::CANCELLED {
            // After an earlier deadline, the ledger would execute another client's attempt.
            deadline_s >= order.key.deadline_s
        } else if matches!(order.leg, Leg::Cancel { .. }) {
            leg_count == 1 && deadline_s >= order.key.deadline_s
        } else {
            let expected_leg = convert_detail(&order.leg.to_receipt_detail(&self.0.account, 0));
            let code = receipt.receipt.code;
            (deadline_s, leg_count) == (order.key.deadline_s, 1)
                && (!code.is_effective() || (code == ResultCode::HELD) == matches!(order.leg, Leg::Hold(_)))
                && convert_detail(&receipt.receipt.detail) == expected_leg
        };
        if is_match { Ok(receipt) } else { Err(OrderError::Conflict(receipt)) }
    }
}
