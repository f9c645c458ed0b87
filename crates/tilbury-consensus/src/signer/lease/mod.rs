//! Mutual exclusion of the processes that have one vote key.

pub(super) mod grants;

pub use grants::{Grant, GrantMessage, GrantRequest};
