//! What a merchant or a dealer gives to a customer: a request for a payment or a hold, or a quote. It has no I/O, so
//! the Rust SDK, the npm package and the C library share it.

#![forbid(unsafe_code)]

#[doc(hidden)]
pub mod hex_encoding;
mod hold_request;
mod payment_request;
mod quote;
mod reference;

pub use hold_request::HoldRequest;
pub use payment_request::{PaymentRequest, PaymentRequestError};
pub use quote::{LegRole, LegView, MAX_QUOTE_LIFETIME_MS, Quote, QuoteError, QuoteTerms, QuoteView};
pub use reference::{ReferenceTextError, parse_reference_text};
use tilbury_types::{AssetId, AssetRecord, MAX_KEY_LIFETIME_S};

/// Returns whether the ledger accepts the Unix time `time_s` as a deadline or an invoice's expiry after `now_ms`.
pub fn is_within_key_lifetime(time_s: u64, now_ms: u64) -> bool {
    time_s <= now_ms / 1000 + u64::from(MAX_KEY_LIFETIME_S)
}

/// Returns the asset in `assets` whose code is `code` in any letter case.
pub fn find_asset(assets: &[AssetRecord], code: &str) -> Option<AssetId> {
    (0..).map(AssetId).zip(assets).find_map(|(id, asset)| asset.code.eq_ignore_ascii_case(code).then_some(id))
}
