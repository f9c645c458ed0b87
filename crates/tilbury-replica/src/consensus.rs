//! The [`Engine`] of protocol version 2.

use tilbury_engine::{Consensus, Effect, Input, Message};
use tilbury_types::{Time, decode, encode};

use crate::{Engine, EngineEffect, EngineInput, PersistId};

impl Engine for Consensus {
    fn handle(&mut self, time: Time, input: EngineInput) -> Vec<EngineEffect> {
        let input = match input {
            EngineInput::Timer => Input::Timer,
            EngineInput::PeerConnected(peer, vote_key) => Input::PeerConnected { peer, vote_key },
            EngineInput::PeerDisconnected(peer) => Input::PeerDisconnected(peer),
            EngineInput::Message(from, payload) => match decode(&payload) {
                Ok(message) => Input::Message { from, message },
                Err(error) => return vec![EngineEffect::InvalidMessage(from, error.to_string())],
            },
            EngineInput::RequestBlock(to, hash) => {
                return vec![convert_effect(Effect::Send { to, message: Message::BlockRequest(hash) })];
            }
            EngineInput::BatchesAvailable(hash) => Input::BatchesAvailable(hash),
            EngineInput::BlockExecuted(executed) => {
                Input::BlockExecuted { hash: executed.id.hash, child_elected_set: executed.child_elected_set.clone() }
            }
            EngineInput::BlockInvalid(hash) => Input::BlockInvalid(hash),
            EngineInput::BlockBuilt(block) => Input::BlockBuilt(Box::new((*block).clone())),
            EngineInput::BuildFailed(slot) => Input::BuildFailed(slot),
            EngineInput::Persisted(id) => Input::Persisted(tilbury_engine::PersistId(id.0)),
            EngineInput::Synced(tip) => Input::Synced(tip),
            EngineInput::SyncFinished(failed_peers) => Input::SyncFinished { failed_peers },
        };
        Consensus::handle(self, time, input).into_iter().map(convert_effect).collect()
    }

    fn get_next_deadline_us(&self) -> u64 {
        Consensus::get_next_deadline_us(self)
    }

    fn is_caught_up(&self) -> bool {
        self.get_status().is_caught_up
    }
}

fn convert_effect(effect: Effect) -> EngineEffect {
    match effect {
        Effect::Send { to, message } => EngineEffect::Send(to, encode(&message).into()),
        Effect::Broadcast(message) => EngineEffect::Broadcast(encode(&message).into()),
        Effect::FetchBlock { hash, peers } => EngineEffect::FetchBlock(hash, peers),
        Effect::CancelBlockFetch(hash) => EngineEffect::EndBlockFetch(hash),
        Effect::FetchBatches { hash, block, peers } => EngineEffect::FetchBatches(hash, block, peers),
        Effect::ExecuteBlock { hash, block } => EngineEffect::ExecuteBlock(hash, block),
        Effect::BuildBlock { template, is_empty } => EngineEffect::BuildBlock { template, is_empty },
        Effect::Persist { id, blocks, state, signer_state } => EngineEffect::Persist {
            id: PersistId(id.0),
            blocks,
            state: state.map(|state| state.encode()),
            signer_state: signer_state.as_ref().map(encode),
        },
        Effect::Finalize { blocks, proof } => EngineEffect::Finalize(blocks, Box::new(proof)),
        Effect::Committed(proof) => EngineEffect::Committed(Box::new(proof)),
        Effect::SubmitOperation(operation) => EngineEffect::SubmitOperation(operation),
        Effect::Sync { peers, target_height } => EngineEffect::Sync(peers, target_height),
        Effect::DiscardBlocks(hashes) => EngineEffect::DiscardBlocks(hashes),
        Effect::NextProposers(proposers) => EngineEffect::NextProposers(proposers),
    }
}
