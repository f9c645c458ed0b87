//! What `tilbury-payer`, `tilbury-consumer` and the edge share with this crate. It is not part of the SDK.

pub use crate::clock::get_monotonic_time_ms;
#[cfg(feature = "simulated-clock")]
pub use crate::clock::simulation::SIMULATED_TIMES_MS;
#[cfg(feature = "simulated-network")]
pub use crate::gateway::memory::{MemoryListener, connect_in_memory, is_memory_address};
pub use crate::gateway::tls::build_system_config;
pub use crate::gateway::{CONCURRENT_SAMPLE_COUNT, SAMPLE_COUNT, check_age, create_backoff, format_receipts_path};
pub use crate::query::{MAX_CROSS_CHECK_COUNT, check_account_paths};
pub use crate::submitter::retries::{RetryBudget, compute_retry_delay};
pub use crate::subscription::{AcceptedMessage, BlockFeed, Cursor};
pub use crate::timeouts::DEFAULT_MAX_STALENESS;
