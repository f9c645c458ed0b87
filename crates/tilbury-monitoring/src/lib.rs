//! What operators see of the clients' side: a [`Probe`] that measures submit to verified, and the lag of the programs that
//! process a lane. `docs/operate/monitoring.md` lists the metrics.
//!
//! Each type registers its metrics with the current recorder when it is created. Without a call of [`start_exporter`] there
//! is none, and an update does nothing. No label or value contains an account, a reference or a customer's amount.

#![forbid(unsafe_code)]

mod exporter;
mod lag;
mod probe;
mod probe_metrics;

pub use exporter::{build_recorder, start_exporter};
pub use lag::{LaneLag, WebhookLag};
pub use probe::{Probe, ProbeConfig};
