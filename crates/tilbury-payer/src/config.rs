//! The settings of a payer.

use std::time::Duration;

use super::deposit::PrunedDeposits;
use tilbury_client::{QueryConfig, SubscriptionConfig};

/// Settings of a [`super::Payer`].
#[derive(Clone, Copy, Debug)]
pub struct PayerConfig {
    /// Time for which a signed transaction can execute. It must be below [`tilbury_types::MAX_VALIDITY_MS`].
    pub validity: Duration,
    /// Unix time after which no transaction may execute, such as the expiry of a payment request.
    pub expiry_ms: Option<u64>,
    /// Time without a new receipt of its transactions after which a run returns with unproven fates.
    pub timeout: Duration,
    /// Whether to refuse rows whose sum exceeds the proven balance, instead of paying some of them.
    pub is_balance_checked: bool,
    /// The user's confirmation to pay rows that another batch may have paid.
    pub allows_repeats: bool,
    /// The user's confirmation that the receipts which the journal lacks have not paid this batch. The journal keeps it for
    /// that batch.
    pub accepts_history_gap: bool,
    /// The genesis time of a chain that [is exported](tilbury_types::Genesis::is_exported), and so lacks earlier receipts.
    pub export_time_ms: Option<u64>,
    /// Set for a deposit that could not be compared with all of the depositor's receipts.
    pub pruned_deposits: Option<PrunedDeposits>,
    /// The user's confirmation to sign although the published fee is excessive.
    pub accepts_high_fee: bool,
    /// Whether to stop if the chain has more assets than the payer. The rows of a payment file are only valid if it was
    /// read with all of them.
    pub requires_all_assets: bool,
    /// The Unix time until which the batch's keys last, at most 15 days ahead. The payer then asks for each key's
    /// receipts instead of reading the sender's history, and compares with no other batch. **Every run of a batch must
    /// have the same value**, because the ledger forgets a key after its deadline. A failure under such a key is final.
    pub deadline_s: Option<u32>,
    /// Whether a row that has failed is reported again, instead of being sent again.
    pub is_failure_final: bool,
    /// The highest number of rows in one transaction, unless the protocol or the chain has a lower limit.
    pub max_part_length: usize,
    /// Whether a batch counts as stopped until [`super::Payer::mark_reported`], and not only until its run returns.
    pub defers_report: bool,
    /// The result of [`super::Journal::record_start`], if that has recorded the start of the next run.
    pub start_id: Option<super::RunStartId>,
    /// Settings of the requests for the sender's account and earlier receipts.
    pub query: QueryConfig,
    /// Settings of the subscription to the sender's receipts.
    pub subscription: SubscriptionConfig,
}

impl PayerConfig {
    /// Returns the last Unix time at which a block can execute a transaction within `expiry_ms` and `deadline_s`.
    pub(crate) fn get_time_limit_ms(&self) -> Option<u64> {
        self.deadline_s.map(|deadline_s| u64::from(deadline_s) * 1000 + 999).into_iter().chain(self.expiry_ms).min()
    }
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
            export_time_ms: None,
            pruned_deposits: None,
            accepts_high_fee: false,
            requires_all_assets: false,
            deadline_s: None,
            is_failure_final: false,
            max_part_length: tilbury_types::MAX_LEG_COUNT,
            defers_report: false,
            start_id: None,
            query: QueryConfig::default(),
            subscription: SubscriptionConfig::default(),
        }
    }
}
