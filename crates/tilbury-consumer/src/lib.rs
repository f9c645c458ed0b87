//! Acts on each verified payment exactly once, across crashes. It trusts no gateway, and links no node code.
//!
//! | job | type |
//! |---|---|
//! | act on each payment of a lane | [`Consumer`], with a [`PaymentHandler`] such as [`Terminal`] or [`Bridge`] |
//! | act on each payment in another system, from any number of processes | [`SinkConsumer`], with a [`PaymentSink`] |
//! | open, cancel and await the invoices of a terminal | [`Checkout`] |
//! | deliver the stored payments over HTTP | [`Webhook`] |
//!
//! `examples/terminal.rs` is a complete terminal.

#![forbid(unsafe_code)]

mod bridge;
mod consumer;
mod guard;
mod migrations;
mod replaced_keys;
mod sink;
mod state_path;
mod terminal;
mod webhook;

pub use bridge::{Bridge, PartnerBalance};
pub use consumer::{
    AssetTotals, Completeness, Consumer, ConsumerDatabase, ConsumerSetup, Demand, Outcome, Payment, PaymentFilter,
    PaymentHandler, PaymentRecord, Refund, RepeatRule, SinkMarker, Total, add_to_checksum, prune_payment_records,
    read_abandoned_records, read_consumer_role, read_gaps, read_payment_records, read_pruned_ranges,
    read_skipped_ranges,
};
pub use replaced_keys::is_operator_key_replaced;
pub use rusqlite;
#[cfg(feature = "postgres")]
pub use sink::PostgresLedger;
pub use sink::{LaneId, PaymentSink, SinkConsumer, SinkCursor, SinkError, SinkSetup};
pub use state_path::{open_state_store, read_light_client};
pub use terminal::{Checkout, Invoice, InvoiceState, InvoiceStatus, Terminal, generate_reference};
pub use webhook::{HoldWebhook, NoticeRecord, Webhook, WebhookError};

/// Returns the message of `error`, followed by those of its sources.
fn describe_error(error: &dyn std::error::Error) -> String {
    let messages = std::iter::successors(Some(error), |error| error.source()).map(ToString::to_string);
    messages.collect::<Vec<_>>().join(": ")
}
