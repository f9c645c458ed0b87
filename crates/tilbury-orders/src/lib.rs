//! The engine with which every payer executes an order once. It does I/O only through a [`Chain`], so the commands, the service
//! and the npm package share it.
//!
//! An *order* is a list of legs, its *rows*, with an [`OrderId`]. It executes in *parts*: instructions whose idempotency
//! keys are derived from the ID and the numbers 0, 1, 2 and so on. A payer signs part N only after it has subtracted the
//! proven receipts of all lower parts, which [`OrderState`] does. The ledger executes each key once for as long as the ID
//! can execute. So a payer from which a gateway hides part N is refused, and needs no stored state.

#![forbid(unsafe_code)]

mod chain;
mod changeover;
mod engine;
mod error;
mod expiry;
mod guard;
mod id;
mod outcome;
mod recent_keys;
mod refund_record;
mod state;

pub use chain::{Account, AttemptResult, Audit, Chain, FinalReceipt, Part, ReceiptPage, ReceiptSource, Submission};
pub use changeover::{Changeover, ChangeoverError, EarlierOrders, KeyDigest};
pub use engine::{Order, PartBuilder, PartPlan, Run};
pub use error::{IdError, OrderError, RunError};
pub use expiry::{ReceiptScan, TimeRange};
#[cfg(feature = "mutations")]
pub use guard::Guard;
pub use id::{MAX_TIME_LEAD_MS, OrderId, compute_checksum, has_opaque_receipt};
pub use outcome::{Progress, RowOutcome, RowResult};
pub use recent_keys::RecentKeys;
pub use refund_record::{build_refund_record, is_refund_record};
pub use state::{Conflict, OrderState, RowReceipt};
