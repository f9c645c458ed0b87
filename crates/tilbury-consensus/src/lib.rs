//! The consensus state machine: events and time in, effects out. `docs/consensus.md` specifies the protocol.
//!
//! A driver calls [`Consensus::handle`] for every [`Input`], executes the returned [`Effect`]s in order, and submits
//! [`Input::Timer`] at [`Consensus::get_next_deadline_ms`]. The same inputs always produce the same effects.
//!
//! Safety depends only on [`SignerState`], on [`rules`], and on the ordering contract of [`Effect::Persist`].

#![forbid(unsafe_code)]

mod engine;
mod interface;
mod message;
pub mod rules;
mod schedule;
mod signature_scheme;
mod signer;
mod status;

pub use engine::Consensus;
pub use interface::*;
pub use message::*;
pub use schedule::*;
pub use signature_scheme::*;
pub use signer::*;
pub use status::*;
