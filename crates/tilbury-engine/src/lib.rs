//! The state machine of consensus protocol version 2.

#![forbid(unsafe_code)]

mod signature_scheme;
pub mod signer;

pub use signature_scheme::*;
