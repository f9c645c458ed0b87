//! Executes the orders of one account, each at most once across crashes, retries and machines, without stored state.
//!
//! [`tilbury_orders`] has the engine, which is the only loop that sends payments, files, refunds, holds and
//! exchanges. `orders` has what is particular to each of those, and `gateways` connects the engine to the chain.

#![forbid(unsafe_code)]

mod config;
mod control_cache;
mod controls;
mod error;
mod funds;
mod gateways;
mod migrations;
#[cfg(test)]
mod model;
mod orders;
mod result_file;
mod row;
mod signer;
mod transaction_file;

pub use config::{PayerConfig, PayerSetup, ProgressListener};
pub use error::{ControlError, HoldError, PayError, RefundProblem};
pub use gateways::Payer;
pub use migrations::{ChangeoverSources, EarlierJournal, build_changeover_order, find_journals, read_earlier_orders};
pub use orders::{
    BatchOptions, BatchReport, Cancellation, ExchangeResult, HoldEnd, HoldResult, MAX_OFFLINE_DAY_COUNT, OrderOptions,
    fetch_hold_for_end,
};
pub use result_file::{BYTE_ORDER_MARK, escape_formulas, format_results};
pub use row::{BatchName, REVOCATION_NAME_PREFIX, Row, build_deposit_rows, changes_balance};
pub use signer::{SignError, SignFunction, Signer};
pub use tilbury_offer::{LegRole, LegView, MAX_QUOTE_LIFETIME_MS, Quote, QuoteError, QuoteTerms, QuoteView};
pub use tilbury_orders::{
    Changeover, EarlierOrders, FinalReceipt, IdError, OrderError, OrderId, Progress, RowOutcome, RowResult,
};
pub use transaction_file::{FileTransaction, TransactionFile, TransactionFileError};
