//! The settings of a payer.

use std::time::Duration;

use super::deposit::PrunedDeposits;
use tilbury_client::{QueryConfig, SubscriptionConfig};

/// Settings of a [`super::Payer`].
#[derive(Clone, Copy, Debug)]
pub struct PayerConfig {
    /// Time for which a signed transaction can execute, which is rounded up to end at a whole second. It must be below
    /// [`tilbury_types::MAX_VALIDITY_MS`].
    pub validity: Duration,
    /// Unix time after which no transaction may execute, such as the expiry of a payment request.
    pub expiry_ms: Option<u64>,
    /// Time without a new receipt of its transactions after which a run returns with unproven fates.
    pub timeout: Duration,
    /// Whether to refuse rows whose sum exceeds the proven balance, instead of paying some of them.
    pub is_balance_checked: bool,
    /// The user's confirmation to pay rows that another batch may have paid.
    pub allows_repeats: bool,
    /// The user's confirmation that the pruned receipts which the journal lacks need no comparison. The journal keeps it.
    pub accepts_history_gap: bool,
    /// Set for a deposit that could not be compared with all of the depositor's receipts.
    pub pruned_deposits: Option<PrunedDeposits>,
    /// The user's confirmation to sign although the published fee is excessive.
    pub accepts_high_fee: bool,
    /// Whether to stop if the chain has more assets than the payer. The rows of a payment file are only valid if it was
    /// read with all of them.
    pub requires_all_assets: bool,
    /// Whether the rows are those of a payment file, so that even a single one is compared as a file's row.
    pub is_payment_file: bool,
    /// Whether a batch counts as stopped until [`super::Payer::mark_reported`], and not only until its run returns.
    pub defers_report: bool,
    /// Settings of the requests for the sender's account and earlier receipts.
    pub query: QueryConfig,
    /// Settings of the subscription to the sender's receipts.
    pub subscription: SubscriptionConfig,
}

impl Default for PayerConfig {
    fn default() -> Self {
        Self {
            validity: Duration::from_secs(60),
            expiry_ms: None,
            timeout: Duration::from_secs(150),
            is_balance_checked: true,
            allows_repeats: false,
            accepts_history_gap: false,
            pruned_deposits: None,
            accepts_high_fee: false,
            requires_all_assets: false,
            is_payment_file: false,
            defers_report: false,
            query: QueryConfig::default(),
            subscription: SubscriptionConfig::default(),
        }
    }
}
