//! The Tilbury SDK. It trusts no gateway, and links no node code.
//!
//! | job | type |
//! |---|---|
//! | receive the verified payments of a lane, in order | [`Subscription`] |
//! | the same for many accounts on one connection | [`MultiplexedSubscription`] |
//! | submit signed transactions at a high rate | [`Submitter`] |
//! | catch up, and prove an account or a receipt | [`QueryClient`] |
//! | list an account's proven payments, fees and balances | [`statement::fetch_statement`] |
//!
//! All of them fail over between the gateways of a [`GatewayPool`]. The crates `tilbury-payer` and `tilbury-consumer`
//! build on them to pay once and to act once.

#![forbid(unsafe_code)]

mod clock;
mod error;
mod gateway;
mod hold_state;
#[doc(hidden)]
pub mod internal;
mod query;
pub mod statement;
mod storage;
mod submitter;
mod subscription;
mod timeouts;

pub use clock::get_unix_time_ms;
pub use error::{ClientError, GatewayConfigError, GatewayError, StorageError, describe_failures};
pub use gateway::{
    Gateway, GatewayAnswers, GatewayPool, ProbingResolver, create_http_client_builder, limit_response_time,
};
pub use hold_state::{HoldState, HoldStatus, HoldView};
pub use query::{
    CatchUpStatistics, KeyReceipts, PortableGovernanceProof, QueryClient, QueryConfig, ReceiptsResult, Search,
    SearchScope, fetch_claim,
};
pub use storage::{StateFile, StateStore, read_small_file, write_file_atomically};
pub use submitter::{QueueFullError, Refusal, RefusalReason, Submitter, SubmitterConfig};
pub use subscription::{
    Event, EventKind, MultiplexedConfig, MultiplexedEvent, MultiplexedSubscription, StreamReceipts, Subscription,
    SubscriptionConfig, to_finality_rule,
};
pub use tilbury_api::{StreamSelector, StreamStart};
pub use tilbury_offer::{
    HoldRequest, PaymentRequest, PaymentRequestError, ReferenceTextError, find_asset, parse_reference_text,
};
