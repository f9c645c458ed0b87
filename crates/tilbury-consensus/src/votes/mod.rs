//! Finality: which blocks are decided and committed, what a validator votes for, and what a proposer records.

mod checkpoint;
mod participation;
mod recording;
mod rule;
mod state;

pub(crate) use checkpoint::{CheckpointSubmitter, RetiredKeys};
pub(crate) use participation::Participation;
pub(crate) use recording::select_attestations;
pub(crate) use rule::{find_source, list_votes};
pub(crate) use state::Votes;
