//! Exactly-once effects in another system, such as a partner's ledger.
//!
//! A *sink* stores the lane's cursor with the effects, and advances it by compare-and-set in the same transaction. The
//! process keeps only a trusted state. So any number of processes can feed one sink, each from any backup of its disk.

mod consumer;
pub(crate) mod interface;
#[cfg(feature = "postgres")]
mod postgres;
mod setup;

pub use consumer::SinkConsumer;
pub use interface::{PaymentSink, SinkCursor, SinkError};
#[cfg(feature = "postgres")]
pub use postgres::{PostgresConnector, PostgresLedger};
pub use setup::SinkSetup;
