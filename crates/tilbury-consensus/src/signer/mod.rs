//! The vote key: what it may sign, and when a process must not use it.
//!
//! - [`SignerRule`] keeps one key from signing conflicting statements, across restarts, given its [`SignerState`].
//! - [`Signer`] adds the defences against a state that cannot be trusted: the wait at start and the fence.
//! - Each seat's [`LeaseTable`] keeps a second process with the key from signing.
//! - [`Witness`] holds the other seats' latest statements, which answer their waits and yield evidence.

mod component;
mod evidence;
mod interface;
mod lease;
mod processes;
mod protection;
mod startup;
#[cfg(test)]
mod tests;
mod timeouts;

pub use component::Signer;
pub use evidence::{WITNESSED_KIND_COUNT, Witness};
pub use interface::*;
pub use lease::*;
pub(crate) use processes::is_wait_request;
pub use protection::*;
