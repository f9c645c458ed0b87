//! The Tilbury SDK. It trusts no gateway, and links no node code.
//!
//! | job | type |
//! |---|---|
//! | receive the verified payments of a lane, in order | [`Subscription`] |
//! | act on each exactly once, across crashes | [`Consumer`], with a [`PaymentHandler`] such as [`Terminal`] |
//! | open, cancel and await the invoices of a terminal | [`Checkout`] |
//! | pay, and prove the fate of each transfer | [`payer::Payer`], with [`payment_file`] or a [`PaymentRequest`] |
//! | submit signed transactions at a high rate | [`Submitter`] |
//! | catch up, and prove an account or a receipt | [`QueryClient`] |
//! | list an account's proven payments, fees and balances | [`statement::fetch_statement`] |
//!
//! All of them fail over between the gateways of a [`GatewayPool`]. `examples/terminal.rs` is a complete terminal.

#![forbid(unsafe_code)]

mod bridge;
mod clock;
mod consumer;
mod database;
mod error;
mod gateway;
mod guard;
mod invoice_error;
pub mod payer;
pub mod payment_file;
mod payment_request;
mod query;
mod reference;
mod state_path;
pub mod statement;
mod storage;
mod submitter;
mod subscription;
mod terminal;
mod webhook;

pub use bridge::{Bridge, PartnerBalance};
pub use clock::get_unix_time_ms;
pub use consumer::{
    AssetTotals, Completeness, Consumer, ConsumerDatabase, ConsumerSetup, Demand, Outcome, Payment, PaymentFilter,
    PaymentHandler, PaymentRecord, Refund, RepeatRule, Total, add_to_checksum, prune_payment_records,
    read_consumer_role, read_gaps, read_payment_records, read_pruned_ranges, read_skipped_ranges,
};
pub use error::{ClientError, GatewayConfigError, GatewayError, PositionError, StorageError, describe_failures};
pub use gateway::{Gateway, GatewayPool, ProbingResolver, limit_response_time};
pub use invoice_error::InvoiceError;
pub use payment_request::{PaymentRequest, PaymentRequestError};
pub use query::{CatchUpStatistics, QueryClient, QueryConfig, ReceiptsResult, fetch_claim};
pub use reference::{ReferenceTextError, parse_reference_text};
pub use rusqlite;
pub use state_path::{open_state_store, read_light_client};
pub use storage::{StateFile, StateStore, read_small_file, write_file_atomically};
pub use submitter::{QueueFullError, Refusal, RefusalReason, Submitter, SubmitterConfig};
pub use subscription::{Event, EventKind, Subscription, SubscriptionConfig, to_finality_rule};
pub use terminal::{Checkout, Invoice, InvoiceState, InvoiceStatus, Terminal, generate_reference};
use tilbury_types::{AssetId, AssetRecord};
pub use webhook::{Webhook, WebhookError};

/// Returns the asset in `assets` whose code is `code` in any letter case.
pub fn find_asset(assets: &[AssetRecord], code: &str) -> Option<AssetId> {
    (0..).map(AssetId).zip(assets).find_map(|(id, asset)| asset.code.eq_ignore_ascii_case(code).then_some(id))
}
