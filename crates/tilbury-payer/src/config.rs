//! The settings of a payer.

use std::sync::Arc;
use std::time::Duration;

use tilbury_client::{QueryConfig, SubscriptionConfig};
use tilbury_orders::{Changeover, EarlierOrders, Progress};
use tilbury_types::{Address, Genesis};

use crate::signer::Signer;

/// Settings of a [`crate::Payer`].
#[derive(Clone, Copy, Debug)]
pub struct PayerConfig {
    /// Time for which a signed transaction can execute. It must be below [`tilbury_types::MAX_VALIDITY_MS`].
    pub validity: Duration,
    /// Time without a new part of an order after which a call returns with unknown results. Until then, a gateway's
    /// refusal is only a warning. With `None`, a refusal ends the call, and its caller has its own timeout and retries.
    pub timeout: Option<Duration>,
    /// The user's confirmation to sign although the published fee is excessive.
    pub accepts_high_fee: bool,
    /// The user's confirmation to pay the account price for each permanent key.
    pub accepts_key_price: bool,
    /// Whether [`crate::Payer::execute_rows`] signs each part once the previous one has a commit certificate, which exists a
    /// slot before a direct-child proof. It still returns only with a proof under the trusted state's own rule.
    pub continues_from_commit: bool,
    /// The key that signs, if it can be a limited key of the account. The payer then names a limit that stops a transaction.
    pub limited_key: Option<Address>,
    /// Settings of the requests for proofs.
    pub query: QueryConfig,
    /// Settings of the subscription to the account's receipts.
    pub subscription: SubscriptionConfig,
}

impl Default for PayerConfig {
    fn default() -> Self {
        Self {
            validity: Duration::from_secs(60),
            timeout: None,
            accepts_high_fee: false,
            accepts_key_price: false,
            continues_from_commit: false,
            limited_key: None,
            query: QueryConfig::default(),
            subscription: SubscriptionConfig::default(),
        }
    }
}

/// Receives the notifications of all orders of a payer.
pub type ProgressListener = Arc<dyn Fn(Progress) + Send + Sync>;

/// Everything about an account that [`crate::Payer::connect`] needs.
pub struct PayerSetup {
    /// Signs for the account.
    pub signer: Signer,
    /// The settings.
    pub config: PayerConfig,
    /// What is known of the orders of earlier releases.
    pub earlier_orders: EarlierOrders,
    /// The genesis time of a chain that [is exported](Genesis::is_exported), and so lacks earlier receipts.
    pub export_time_ms: Option<u64>,
    /// The reason why nothing may be sent. A call still reports what an earlier one has executed.
    pub refusal: Option<String>,
    /// Without one, warnings are logged.
    pub listener: Option<ProgressListener>,
}

impl PayerSetup {
    /// Returns the setup for the chain of `genesis`. The caller has checked the owner of `changeover`.
    pub fn new(genesis: &Genesis, signer: Signer, changeover: Option<Changeover>, config: PayerConfig) -> Self {
        let earlier_orders = match changeover {
            Some(changeover) => EarlierOrders::Listed(changeover),
            None if genesis.has_earlier_orders() => EarlierOrders::Unknown,
            None => EarlierOrders::None,
        };
        let export_time_ms = genesis.is_exported().then_some(genesis.parameters.genesis_time_ms);
        Self { signer, config, earlier_orders, export_time_ms, refusal: None, listener: None }
    }
}
