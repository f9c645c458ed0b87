//! The other seats' statements, and the evidence of their conflicts.

mod witness;

pub use witness::{WITNESSED_KIND_COUNT, Witness};
pub(super) use witness::{verify_message, verify_signature};
