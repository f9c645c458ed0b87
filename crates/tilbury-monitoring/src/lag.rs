//! How far a program that processes a lane trails the chain.
//!
//! The gauges are block times, and the lag is their difference from Prometheus's clock. So it grows without any action of a
//! program that is stuck, and a wrong clock of that program cannot hide it.

use metrics::{Gauge, describe_gauge, gauge};

fn to_seconds(time_ms: u64) -> f64 {
    time_ms as f64 / 1000.0
}

/// The progress of a terminal, a bridge or a relayer.
pub struct LaneLag(Gauge);

impl LaneLag {
    /// Registers the gauge of the program with `role`. It is 0 until the first call of [`Self::record_complete_time`].
    pub fn register(role: &'static str) -> Self {
        const NAME: &str = "tilbury_lane_complete_timestamp_seconds";
        describe_gauge!(NAME, "Unix time of a final block before which every payment of the lane is processed, or 0.");
        Self(gauge!(NAME, "role" => role))
    }

    /// Records that every payment before the block with `block_time_ms` is processed.
    pub fn record_complete_time(&self, block_time_ms: u64) {
        self.0.set(to_seconds(block_time_ms));
    }
}

/// The progress of a consumer's webhook, which can be stuck while the consumer stores every payment.
pub struct WebhookLag(Gauge);

impl WebhookLag {
    /// Registers the gauge, or returns the existing one.
    pub fn register() -> Self {
        const NAME: &str = "tilbury_webhook_pending_timestamp_seconds";
        describe_gauge!(NAME, "Unix time of the block of the payment that the webhook is delivering, or 0.");
        Self(gauge!(NAME))
    }

    /// Records the block time of the payment that is being delivered, or `None` once every stored payment is delivered.
    pub fn record_pending_time(&self, block_time_ms: Option<u64>) {
        self.0.set(block_time_ms.map_or(0.0, to_seconds));
    }
}
