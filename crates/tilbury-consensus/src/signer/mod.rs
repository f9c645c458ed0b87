//! The vote key: what it may sign, and when a process must not use it.
//!
//! - [`SignerRule`] keeps one key from signing conflicting statements, across restarts, given its [`SignerState`].
//! - [`Signer`] adds the defences against a state that cannot be trusted: the wait at start, the fence, and the
//!   detection of a second process with the key. A [`Grant`] extends that to seats without a session.
//! - [`Witness`] holds the other seats' latest statements, which answer their waits and yield evidence.

mod component;
mod grants;
mod interface;
mod processes;
mod rule;
mod startup;
mod state;
#[cfg(test)]
mod tests;
mod timeouts;
mod version_1;
mod watermark;
mod witness;

pub use component::Signer;
pub use grants::{Grant, GrantMessage, GrantRequest};
pub use interface::*;
pub(crate) use processes::is_wait_request;
pub use rule::{SignerError, SignerRule};
pub use state::*;
pub use version_1::*;
pub use watermark::*;
pub use witness::{WITNESSED_KIND_COUNT, Witness};
