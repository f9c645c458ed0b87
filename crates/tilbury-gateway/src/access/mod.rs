//! Restricted access: which tokens are valid, and what each permits. `http/authorization.rs` applies that to the routes.

mod config;
mod grant;
mod quota;
mod signers;
mod verifier;

pub use self::config::{AccessConfig, RestrictedAccess};
pub(crate) use self::grant::VerifiedGrant;
pub(crate) use self::quota::TransferQuotas;
pub(crate) use self::signers::SignerCache;
pub(crate) use self::verifier::TokenVerifier;
