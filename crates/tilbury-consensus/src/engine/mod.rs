//! The state machine.

use tilbury_types::{Attestation, BlsPublicKey};

use crate::{Config, Effect, Input, RestoredState, StatementSignature, Status};

/// One node's consensus state.
pub struct Consensus {}

#[expect(unused_variables, clippy::todo, reason = "the engine follows in the next commit")]
impl Consensus {
    /// Starts from `restored` at Unix time `now_ms`. The first deadline is `now_ms`.
    pub fn new(config: Config, restored: RestoredState, now_ms: u64) -> Self {
        todo!()
    }

    /// Processes `input` at Unix time `now_ms`, which may jump in both directions.
    pub fn handle(&mut self, now_ms: u64, input: Input) -> Vec<Effect> {
        todo!()
    }

    /// Returns the Unix time at which [`Input::Timer`] is due. Every call of [`Self::handle`] may change it.
    pub fn get_next_deadline_ms(&self) -> u64 {
        todo!()
    }

    /// Returns the state as of the last input.
    pub fn get_status(&self) -> Status {
        todo!()
    }

    /// Returns the latest statements signed by `vote_key` that this node holds, for `signer recover`.
    pub fn get_latest_signatures(&self, vote_key: &BlsPublicKey) -> Vec<StatementSignature> {
        todo!()
    }

    /// Returns the highest attestation that this node holds, for `signer recover`.
    pub fn get_highest_attestation(&self) -> Option<Attestation> {
        todo!()
    }
}
