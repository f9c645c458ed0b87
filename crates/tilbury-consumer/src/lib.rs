//! Records each verified payment exactly once, across crashes and restores. It trusts no gateway, and links no node code.
//!
//! | job | type |
//! |---|---|
//! | act on each payment of a lane | [`Consumer`], with a [`PaymentHandler`] such as [`Terminal`] or [`Bridge`] |
//! | act on each payment in another system, from any number of processes | [`SinkConsumer`], with a [`PaymentSink`] |
//! | open, cancel and await the invoices of a terminal | [`Checkout`] |
//! | convert what an earlier release has stored | [`upgrade_database`], [`upgrade_sink`] |
//! | deliver the stored payments over HTTP | [`Webhook`] |
//!
//! `examples/terminal.rs` is a complete terminal.

#![forbid(unsafe_code)]

mod bridge;
mod consumer;
mod database;
mod error;
mod error_text;
mod guard;
mod migrations;
mod payment;
mod queries;
mod sink;
mod sqlite;
mod store_id;
mod tables;
mod terminal;
mod webhook;

pub use bridge::{Bridge, PartnerBalance};
pub use consumer::Consumer;
pub use database::access::{is_operator_key_replaced, open_state_store, read_light_client};
pub use database::listing::{
    AssetTotals, PaymentFilter, Total, prune_payment_records, read_abandoned_records, read_consumer_role, read_gaps,
    read_payment_records, read_pruned_ranges, read_skipped_ranges,
};
pub use database::{ConsumerDatabase, ConsumerSetup};
pub use error::{ConsumerError, InvoiceError, PositionError, StorageError};
pub use migrations::{
    UpgradeResult, may_have_earlier_consumer, replace_earlier_bridges, upgrade_database, upgrade_sink,
};
pub use payment::{Completeness, Demand, LaneId, Outcome, Payment, PaymentHandler, PaymentRecord, Refund};
pub use rusqlite;
pub use sink::{PaymentSink, SinkConsumer, SinkCursor, SinkError, SinkSetup};
#[cfg(feature = "postgres")]
pub use sink::{PostgresConnector, PostgresLedger};
pub use sqlite::is_database;
pub use store_id::is_valid_store_id;
pub use tables::checksum::add_to_checksum;
pub use tables::invoices::{Invoice, Settlement};
pub use terminal::{Checkout, InvoiceState, InvoiceStatus, RefundedPayment, Terminal, generate_reference};
pub use tilbury_terminal::ownership::{Backlog, LaneStatus, Ownership};
pub use tilbury_terminal::sale::split_reference;
pub use webhook::{HoldWebhook, NoticeRecord, Webhook, WebhookEndpoint, WebhookError};
