//! The chain as a pool of untrusted gateways proves it.
//!
//! One subscription follows the account's receipts for all orders, and those that arrive together share their look-up and
//! their transaction. Everything here that remembers a key merely saves a fee or a request.

mod customer;
mod follower;
mod foreign_account;
mod lookup;
mod packer;
mod queries;
mod queues;
mod settled_audit;
mod submission;
mod tracker;

use std::sync::Arc;

use tilbury_client::{ClientError, GatewayPool, QueryClient, get_unix_time_ms};
use tilbury_light::LightClient;
use tilbury_orders::{Account, AttemptResult, Audit, Chain, Part, Progress, ReceiptPage, ReceiptSource, Submission};
use tilbury_types::{Address, Authorization, GovernanceState, KeyId, ReceiptPrefix, TransactionId};
use tokio::sync::{Semaphore, mpsc};

use self::tracker::Tracker;
use crate::config::{PayerConfig, PayerSetup, ProgressListener};
use crate::control_cache::ControlCache;
use crate::error::PayError;
use crate::funds::Fees;
use crate::signer::Signer;

/// Number of proofs that a payer requests at the same time: for its orders, and again for its callers.
const MAX_CONCURRENT_QUERY_COUNT: usize = 128;

/// What the payer has proven of the chain.
struct ChainView {
    light_client: LightClient,
    /// It is `None` on a chain of protocol version 1.
    governance: Option<Arc<GovernanceState>>,
    fees: Arc<Fees>,
    audit: Arc<Audit>,
}

pub(crate) struct Shared {
    pub(crate) pool: GatewayPool,
    pub(crate) account: Account,
    pub(crate) config: PayerConfig,
    pub(crate) controls: ControlCache,
    pub(crate) holds: crate::orders::HoldQueries,
    /// See [`PayerSetup::refusal`].
    refusal: Option<String>,
    signer: Signer,
    listener: Option<ProgressListener>,
    view: parking_lot::RwLock<ChainView>,
    tracker: Tracker,
    /// Each queue has at most one item per running call.
    submissions: mpsc::UnboundedSender<queues::QueuedPart>,
    lookups: mpsc::UnboundedSender<queues::QueuedLookup>,
    order_permits: Semaphore,
    query_permits: Semaphore,
    next_poll: parking_lot::Mutex<Option<queues::AuditPoll>>,
}

/// Executes the orders of one account. It stores nothing, so any number of payers can have the same orders. Clones share
/// everything.
#[derive(Clone)]
pub struct Payer(pub(crate) Arc<Shared>);

impl Payer {
    /// Returns a payer for the account of `setup`, and a future that must be polled for as long as it is used. That ends
    /// only if the trusted state expires or freezes.
    ///
    /// # Errors
    /// Returns [`ClientError`] if no gateway proves the account.
    pub async fn connect(
        pool: GatewayPool,
        light_client: LightClient,
        setup: PayerSetup,
    ) -> Result<(Self, impl Future<Output = ClientError> + Send + use<>), ClientError> {
        let PayerSetup { signer, config, earlier_orders, export_time_ms, refusal, listener } = setup;
        let account = Account {
            chain_id: *light_client.get_chain_id(),
            address: signer.get_address(),
            earlier_orders,
            recent_keys: Default::default(),
            export_time_ms,
            validity: config.validity,
            gateway_count: pool.get_gateways().len(),
        };
        let mut client = QueryClient::new(pool.clone(), light_client, config.query);
        let audit = Audit::from_account(&client.fetch_account(&account.address).await?.0);
        let next_sequence = audit.record.outgoing_sequence + 1;
        let governance = match tilbury_types::ProtocolRules::for_version(audit.protocol_version).has_governance {
            true => Some(Arc::new(client.fetch_governance(false).await?.0.get_state().clone())),
            false => None,
        };
        let view = ChainView {
            light_client: client.get_light_client().clone(),
            fees: Fees::new(governance.as_deref(), config).into(),
            governance,
            audit: audit.into(),
        };
        let (submissions, submission_receiver) = mpsc::unbounded_channel();
        let (lookups, lookup_receiver) = mpsc::unbounded_channel();
        let payer = Self(Arc::new(Shared {
            pool,
            account,
            config,
            controls: ControlCache::new(),
            holds: Default::default(),
            refusal,
            signer,
            listener,
            view: view.into(),
            tracker: Tracker::new(),
            submissions,
            lookups,
            order_permits: Semaphore::new(MAX_CONCURRENT_QUERY_COUNT),
            query_permits: Semaphore::new(MAX_CONCURRENT_QUERY_COUNT),
            next_poll: None.into(),
        }));
        Ok((payer.clone(), async move {
            tokio::select! {
                error = payer.follow_receipts(next_sequence) => error,
                error = payer.follow_governance() => error,
                never = payer.pack_submissions(submission_receiver) => match never {},
                never = payer.group_lookups(lookup_receiver) => match never {},
            }
        }))
    }

    /// Returns the account that pays.
    pub fn get_account(&self) -> Address {
        self.0.account.address
    }

    /// Returns the latest proven assets and fees, or `None` on a chain of protocol version 1.
    pub fn find_governance(&self) -> Option<Arc<GovernanceState>> {
        self.0.view.read().governance.clone()
    }

    /// Returns the result of [`Self::find_governance`].
    ///
    /// # Panics
    /// Panics on a chain of protocol version 1.
    pub fn get_governance(&self) -> Arc<GovernanceState> {
        self.find_governance().expect("the chain has governance")
    }

    /// Returns the protocol version of the latest audited block.
    pub fn get_protocol_version(&self) -> u16 {
        self.0.view.read().audit.protocol_version
    }

    /// Returns the trusted state.
    pub fn get_light_client(&self) -> LightClient {
        self.0.view.read().light_client.clone()
    }

    /// Returns the gateways.
    pub fn get_pool(&self) -> &GatewayPool {
        &self.0.pool
    }

    pub(crate) fn get_fees(&self) -> Arc<Fees> {
        self.0.view.read().fees.clone()
    }

    fn compute_prefix(&self, key_id: &KeyId) -> ReceiptPrefix {
        key_id.compute_receipt_prefix(&self.0.account.chain_id, &self.0.account.address)
    }

    pub(crate) async fn sign_id(&self, id: TransactionId) -> Result<Authorization, PayError> {
        if let Signer::Key(_) = &self.0.signer {
            return self.0.signer.sign_id(&id).map_err(PayError::Signer);
        }
        // A hardware token blocks.
        let payer = self.clone();
        let result = tokio::task::spawn_blocking(move || payer.0.signer.sign_id(&id)).await;
        result.unwrap_or_else(|error| Err(error.into())).map_err(PayError::Signer)
    }

    fn report_warning(&self, message: String) {
        match &self.0.listener {
            Some(listener) => listener(Progress::Warning(message)),
            None => tracing::warn!(message),
        }
    }
}

impl ReceiptSource for Payer {
    type Error = PayError;

    fn get_audit(&self) -> Arc<Audit> {
        self.0.view.read().audit.clone()
    }

    async fn fetch_settled_audit(&self) -> Result<Arc<Audit>, PayError> {
        Ok(self.join_audit_poll().await?)
    }

    async fn fetch_receipts(&self, first_sequence: u64, last_sequence: u64) -> Result<ReceiptPage, PayError> {
        self.fetch_outgoing_receipts(self.0.account.address, first_sequence, last_sequence).await
    }
}

impl Chain for Payer {
    fn get_account_settings(&self) -> &Account {
        &self.0.account
    }

    fn get_local_time_ms(&self) -> u64 {
        get_unix_time_ms()
    }

    async fn find_part(&self, key_id: &KeyId, is_thorough: bool) -> Result<Option<Part>, PayError> {
        let prefix = self.compute_prefix(key_id);
        if let Some(part) = self.0.tracker.find_part(&prefix) {
            return Ok(Some(part));
        }
        // The look-up only spares a search, so its failure leaves the answer to that.
        if !is_thorough && self.is_key_claimed(prefix).await == Some(false) {
            return Ok(None);
        }
        Ok(Box::pin(self.search_part(&self.0.account.address, key_id)).await?)
    }

    async fn submit_part(&self, submission: Submission, gateway_index: usize) -> AttemptResult {
        let first_id = submission.compute_first_id(&self.0.account.chain_id, &self.0.account.address);
        let prefix = tilbury_types::KeyedReceiptId::from_id(&first_id).prefix;
        let start_attempt = || drop(self.0.submissions.send(queues::QueuedPart { submission, prefix, gateway_index }));
        self.0.tracker.await_result(prefix, start_attempt).await
    }

    fn check_sending(&self) -> Result<(), PayError> {
        self.0.refusal.clone().map_or(Ok(()), |reason| Err(PayError::Refused(reason)))
    }

    async fn limit_step<T>(&self, step: impl Future<Output = T> + Send) -> Option<T> {
        match self.0.config.timeout {
            Some(timeout) => tokio::time::timeout(timeout, Box::pin(step)).await.ok(),
            None => Some(step.await),
        }
    }

    fn report_progress(&self, build_progress: impl FnOnce() -> Progress) {
        if let Some(listener) = &self.0.listener {
            listener(build_progress());
        }
    }
}
