//! The metrics of the probe.

use std::time::Duration;

use metrics::{
    Counter, Gauge, Histogram, counter, describe_counter, describe_gauge, describe_histogram, gauge, histogram,
};
use tilbury_types::{Amount, AssetRecord};

/// Why a payment was not verified as paid.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Failure {
    /// The gateway has not proven the account since the probe's start, so nothing was sent.
    Unreachable,
    /// The gateway, the ledger or the payer's own checks have refused it.
    Refused,
    /// It had no proven result within the timeout.
    Timeout,
}

pub(crate) struct GatewayMetrics {
    payment_seconds: Histogram,
    verified_count: Counter,
    unreachable_count: Counter,
    refused_count: Counter,
    timeout_count: Counter,
}

impl GatewayMetrics {
    /// Registers every series of the gateway with `url` at 0, because `increase()` misses the first event of a new series.
    pub(crate) fn register(url: &str) -> Self {
        const HISTOGRAM_NAME: &str = "tilbury_probe_payment_seconds";
        const COUNTER_NAME: &str = "tilbury_probe_payments_total";
        describe_histogram!(
            HISTOGRAM_NAME,
            "Time from submit to verified. It is infinite if a payment is not verified."
        );
        describe_counter!(COUNTER_NAME, "Payments of the probe, by result.");
        let register_counter = |result| counter!(COUNTER_NAME, "gateway" => url.to_owned(), "result" => result);
        Self {
            payment_seconds: histogram!(HISTOGRAM_NAME, "gateway" => url.to_owned()),
            verified_count: register_counter("verified"),
            unreachable_count: register_counter("unreachable"),
            refused_count: register_counter("refused"),
            timeout_count: register_counter("timeout"),
        }
    }

    pub(crate) fn record_verified_payment(&self, duration: Duration) {
        self.verified_count.increment(1);
        self.payment_seconds.record(duration);
    }

    pub(crate) fn record_failure(&self, failure: Failure) {
        let count = match failure {
            Failure::Unreachable => &self.unreachable_count,
            Failure::Refused => &self.refused_count,
            Failure::Timeout => &self.timeout_count,
        };
        count.increment(1);
        // Otherwise a gateway that refuses quickly, or loses its slow payments, would have the best quantiles.
        self.payment_seconds.record(f64::INFINITY);
    }
}

/// The funds of the probe's account, in whole units of its asset.
pub(crate) struct AccountMetrics {
    balance: Gauge,
    daily_fees: Gauge,
}

impl AccountMetrics {
    pub(crate) fn register(asset_code: &str) -> Self {
        const BALANCE_NAME: &str = "tilbury_probe_balance";
        const FEES_NAME: &str = "tilbury_probe_daily_fees";
        describe_gauge!(BALANCE_NAME, "The proven balance of the probe's account.");
        describe_gauge!(FEES_NAME, "The fees that the probe pays in a day, at the asset's present fee.");
        Self {
            balance: gauge!(BALANCE_NAME, "asset" => asset_code.to_owned()),
            daily_fees: gauge!(FEES_NAME, "asset" => asset_code.to_owned()),
        }
    }

    pub(crate) fn record_funds(&self, asset: &AssetRecord, balance: Amount, daily_payment_count: u64) {
        let base_units_per_unit = 10_f64.powi(asset.decimals.into());
        self.balance.set(balance.0 as f64 / base_units_per_unit);
        self.daily_fees.set(asset.fee.0 as f64 * daily_payment_count as f64 / base_units_per_unit);
    }
}
