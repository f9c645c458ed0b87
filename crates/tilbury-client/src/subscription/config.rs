//! The settings of a subscription.

use std::time::Duration;

use tilbury_api::{FinalityMode, RetentionScope};
use tilbury_light::FinalityRule;
use tilbury_types::ChainParameters;

use crate::query::QueryConfig;
use crate::timeouts::{
    AUDIT_INTERVAL, COMPARISON_TIMEOUT, CONSUMER_AUDIT_INTERVAL, DEFAULT_MAX_STALENESS, RESPONSE_TIMEOUT,
    SILENCE_TIMEOUT, STANDING_AUDIT_INTERVAL, STANDING_SILENCE_TIMEOUT,
};

/// Settings of a [`crate::Subscription`].
#[derive(Clone, Copy, Debug)]
pub struct SubscriptionConfig {
    /// The preferred gateway, modulo the number of gateways. Failover continues with the following ones, and the
    /// subscription returns to this one when it has recovered.
    pub gateway_index: usize,
    /// The certificates that count as proof of finality.
    pub finality: FinalityMode,
    /// Time without a message after which a gateway counts as silent. The gateway sends heartbeats at two thirds of it.
    pub silence_timeout: Duration,
    /// Time in which a gateway must accept a connection, send its first message, and answer an audit.
    pub response_timeout: Duration,
    /// Age of a gateway's finalized header, beyond the normal finality lag, at which the gateway counts as stale.
    pub max_staleness: Duration,
    /// Mean time between audits, each of which costs one signature check. Without audits, withholding of the newest receipts
    /// is not detected until a later receipt shows the gap.
    pub audit_interval: Option<Duration>,
    /// Whether each receipt and audit waits until every other gateway has been asked for its block. A conflict then freezes
    /// the state first. A gateway that proves no block delays them by at most twice `response_timeout`. One that
    /// proves a lower block delays them until another proves that block to be an ancestor.
    pub is_cross_checked: bool,
    /// With `is_cross_checked`, the number of gateways that must prove a block before its receipts are yielded, however long
    /// that takes. `None` is a majority of the pool, so that two clients of one pool never act on different forks.
    pub min_gateway_count: Option<usize>,
    /// Without `is_cross_checked`, the time for which a receipt waits for the blocks of the other gateways. One that exceeds it
    /// is left out until it is fast again. With `None`, receipts are not compared.
    pub comparison_timeout: Option<Duration>,
    /// Whether the stream continues after receipts that every gateway has pruned, with an [`crate::EventKind::Gap`].
    /// Set it if you record that event. Otherwise the stream waits for a gateway that retains them.
    pub skips_gaps: bool,
    /// With `skips_gaps`, whether a gateway that does not answer delays no gap. Set it only if you request each gap again
    /// until it is filled, as `Consumer` does.
    pub refills_gaps: bool,
    /// Whether a second connection, which costs about 15 MB a month, stays open at the preferred gateway. One slow gateway
    /// then delays no receipt, and [`crate::Subscription::set_expecting`] can close the connection that the other settings
    /// describe. It is off by default because a short subscription gains little; turn it on for one that stays open
    /// (`journal/second-subscription.md`).
    pub has_standing_connection: bool,
}

impl Default for SubscriptionConfig {
    fn default() -> Self {
        Self {
            gateway_index: 0,
            finality: FinalityMode::DirectChild,
            silence_timeout: SILENCE_TIMEOUT,
            response_timeout: RESPONSE_TIMEOUT,
            max_staleness: DEFAULT_MAX_STALENESS,
            audit_interval: Some(AUDIT_INTERVAL),
            is_cross_checked: false,
            min_gateway_count: None,
            comparison_timeout: Some(COMPARISON_TIMEOUT),
            skips_gaps: false,
            refills_gaps: false,
            has_standing_connection: false,
        }
    }
}

impl SubscriptionConfig {
    /// Returns the settings of a terminal or a bridge that accepts the certificates of `finality`.
    pub fn for_consumer(finality: FinalityMode) -> Self {
        let audit_interval = Some(CONSUMER_AUDIT_INTERVAL);
        Self { finality, audit_interval, skips_gaps: true, has_standing_connection: true, ..Self::default() }
    }

    pub(super) fn get_retention_scope(&self) -> RetentionScope {
        if self.skips_gaps && self.refills_gaps {
            RetentionScope::ReachableGateways
        } else {
            RetentionScope::AllGateways
        }
    }

    /// Returns the settings of the standing connection on a chain with `parameters`.
    pub(super) fn to_standing_config(self, parameters: &ChainParameters) -> Self {
        // Audits also renew the trusting period.
        let audit_interval = STANDING_AUDIT_INTERVAL.min(Duration::from_millis(parameters.trusting_period_ms / 8));
        Self { silence_timeout: STANDING_SILENCE_TIMEOUT, audit_interval: Some(audit_interval), ..self }
    }

    /// Returns the settings of the requests beside the subscription, in which each gateway gets one attempt. What they
    /// prove stays true, so their blocks can be of any age.
    pub fn to_query_config(self) -> QueryConfig {
        QueryConfig {
            response_timeout: self.response_timeout,
            retry_timeout: Duration::ZERO,
            max_staleness: Duration::MAX,
        }
    }
}

/// Returns the light client's rule that accepts the proofs which a gateway sends in `mode`.
pub fn to_finality_rule(mode: FinalityMode) -> FinalityRule {
    match mode {
        FinalityMode::DirectChild => FinalityRule::DirectChild,
        FinalityMode::Commit => FinalityRule::Commit,
    }
}
