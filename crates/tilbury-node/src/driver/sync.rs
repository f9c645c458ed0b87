//! Feeds the sync state machine and executes its effects.

use tilbury_consensus::Input;
use tilbury_network::Channel;
use tilbury_sync::{Import, SyncEffect, SyncInput};

use super::Driver;
use crate::NodeError;
use crate::clock::read_time;

impl Driver {
    /// Handles the queued inputs of sync, and tells it first how far the stored chain has got.
    pub(super) async fn run_sync(&mut self) -> Result<(), NodeError> {
        while !self.sync_inputs.is_empty() {
            let finalized_height = self.context.status.borrow().finalized.height;
            if std::mem::replace(&mut self.sync_height, finalized_height) < finalized_height {
                let header = self.context.stores.read_header(finalized_height)?;
                self.sync_inputs.push_front(SyncInput::Finalized(Box::new(header)));
            }
            let input = self.sync_inputs.pop_front().expect("the queue is not empty");
            for effect in self.sync.handle(read_time(), input) {
                self.execute_sync_effect(effect).await?;
            }
            self.context.publish_trust(self.sync.needs_trusted_block());
        }
        Ok(())
    }

    async fn execute_sync_effect(&mut self, effect: SyncEffect) -> Result<(), NodeError> {
        match effect {
            SyncEffect::Send(message) => {
                for peer in message.to {
                    self.context.network.send(peer, Channel::Sync, message.payload.clone());
                }
            }
            SyncEffect::Run(id, job) => {
                let results = self.outbox.sync_results.clone();
                self.outbox.sync_runner.spawn_job(job, move |result| drop(results.send((id, result))));
            }
            SyncEffect::Import(import) => {
                match import {
                    Import::Blocks { blocks, proof } => self.import_blocks(blocks, proof).await?,
                    Import::Snapshot { ledger, block, proof } => self.import_snapshot(ledger, *block, proof).await?,
                }
                self.run_consensus()?;
                self.sync_inputs.push_back(SyncInput::Imported);
            }
            SyncEffect::Finished { failed_peers } => self.inputs.push_back(Input::SyncFinished { failed_peers }),
        }
        Ok(())
    }
}
