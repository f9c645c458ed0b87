//! Slashing protection: the stored watermarks of a vote key, and the statements that they allow.

mod rule;
mod state;
mod watermark;

pub(super) use rule::get_statement_term;
pub use rule::{SignerError, SignerRule};
pub use state::*;
pub use watermark::*;
