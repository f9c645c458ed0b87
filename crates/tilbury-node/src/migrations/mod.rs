//! Converts what earlier releases have stored. `docs/specification/storage.md` lists every conversion with its caller.
//!
//! They cannot run in one step. The configuration is read before any lock is held, and the two other files are replaced only
//! once the ledger has loaded, so that the earlier release can still open a directory from which this one fails to start.

pub(crate) mod config;
pub(crate) mod signer;
pub(crate) mod snapshot;
