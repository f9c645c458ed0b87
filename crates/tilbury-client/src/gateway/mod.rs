//! Access to gateways, and the choice between them. Nothing that this module returns is verified.

mod backends;
mod backoff;
mod commit_feed;
#[cfg(feature = "simulated-delay")]
mod delay;
mod domains;
mod fan_out;
mod http;
mod http_client;
mod link;
#[cfg(feature = "simulated-network")]
pub(crate) mod memory;
mod name_cache;
mod pool;
mod receipt_paths;
mod remote_clock;
mod resolver;
mod selector;
mod silence;
mod staleness;
mod throttle;
pub(crate) mod tls;
mod witnesses;

pub(crate) use backends::Retained;
pub use backends::{CONCURRENT_SAMPLE_COUNT, SAMPLE_COUNT};
pub use backoff::create_backoff;
pub(crate) use commit_feed::CommitFeed;
pub(crate) use domains::DomainOverlap;
pub use fan_out::GatewayAnswers;
pub use http::{Gateway, limit_response_time};
pub(crate) use http::{SocketLimits, WebSocket, encode_submission};
pub use http_client::create_http_client_builder;
pub use pool::GatewayPool;
pub use receipt_paths::format_receipts_path;
pub(crate) use receipt_paths::format_stream;
pub use resolver::ProbingResolver;
pub(crate) use selector::GatewaySelector;
pub(crate) use silence::limit_silence;
pub use staleness::check_age;
pub(crate) use staleness::is_ahead;
pub(crate) use witnesses::FeedVerdict;
