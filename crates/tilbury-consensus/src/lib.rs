//! The consensus state machine: events and time in, effects out. `docs/consensus.md` specifies the protocol.
//!
//! A driver calls [`Consensus::handle`] for every [`Input`], executes the returned [`Effect`]s in order, and submits
//! [`Input::Timer`] at [`Consensus::get_next_deadline_ms`]. The same inputs always produce the same effects.
//!
//! Safety depends only on [`SignerState`], on [`rules`], and on the ordering contract of [`Effect::Persist`].

#![forbid(unsafe_code)]

mod ack_state;
mod block_tree;
mod engine;
mod history;
mod interface;
mod message;
mod peers;
pub mod rules;
mod schedule;
mod signature_pool;
mod signature_scheme;
mod signer;
mod status;
mod term_state;
mod timing;

pub use engine::Consensus;
pub use interface::*;
pub use message::*;
pub use schedule::*;
pub use signature_scheme::*;
pub use signer::*;
pub use status::*;
pub use tilbury_types::FinalizedTip;
