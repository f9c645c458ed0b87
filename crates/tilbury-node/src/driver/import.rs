//! Applies what sync has downloaded and verified. Consensus receives no input while the ledger and the log move.

use std::sync::Arc;

use tilbury_consensus::Input;
use tilbury_ledger::Ledger;
use tilbury_storage::StoredBlock;
use tilbury_types::FinalityProof;
use tokio::sync::oneshot;

use super::Driver;
use crate::NodeError;
use crate::executor::{ExecutorJob, ExecutorResult};
use crate::storage_worker::{FinalBlock, Finalization, StorageJob};

impl Driver {
    pub(super) async fn import_blocks(
        &mut self,
        mut blocks: Vec<StoredBlock>,
        proof: Arc<FinalityProof>,
    ) -> Result<(), NodeError> {
        // The ledger must have seen every earlier finalization before it executes the next blocks.
        self.wait_for_storage().await?;
        let finalized_height = self.consensus.get_status().finalized.height;
        blocks.retain(|stored| stored.block.header.height > finalized_height);
        if blocks.is_empty() {
            return Ok(());
        }
        for stored in &blocks {
            self.context.mempool.finalize_batches(self.context.mempool.index_stored_batches(&stored.batches));
        }
        let blocks = self.execute_final_blocks(blocks).await?;
        self.send_to_storage(StorageJob::Finalize(Finalization { blocks, proof }))?;
        self.adopt_tip().await
    }

    async fn execute_final_blocks(&self, blocks: Vec<StoredBlock>) -> Result<Vec<FinalBlock>, NodeError> {
        let (reply, imported) = oneshot::channel();
        self.send_to_executor(ExecutorJob::Import { blocks, reply })?;
        imported.await.map_err(|_| NodeError::Stopped)
    }

    pub(super) async fn import_snapshot(
        &mut self,
        ledger: Box<Ledger>,
        block: StoredBlock,
        proof: Arc<FinalityProof>,
    ) -> Result<(), NodeError> {
        self.wait_for_storage().await?;
        if proof.get_proven_header().height <= self.consensus.get_status().finalized.height {
            return Ok(());
        }
        // The skipped blocks contain an unknown part of the pending batches. Their origins resend the others.
        self.context.mempool.clear_batches();
        self.send_to_executor(ExecutorJob::Replace(ledger))?;
        let blocks = self.execute_final_blocks(vec![block]).await?;
        self.send_to_storage(StorageJob::Reset(Finalization { blocks, proof }))?;
        self.adopt_tip().await
    }

    async fn wait_for_storage(&self) -> Result<(), NodeError> {
        let (reply, completed) = oneshot::channel();
        self.send_to_storage(StorageJob::Barrier(reply))?;
        completed.await.map_err(|_| NodeError::Stopped)
    }

    async fn adopt_tip(&mut self) -> Result<(), NodeError> {
        self.wait_for_storage().await?;
        let (reply, tip) = oneshot::channel();
        self.send_to_executor(ExecutorJob::GetTip(reply))?;
        let tip = tip.await.map_err(|_| NodeError::Stopped)?;
        self.held.reset_blocks(|block| block.header.height > tip.header.height);
        self.context.mempool.set_awaited_digests(Default::default());
        self.inputs.push_back(Input::Synced(Box::new(tip)));
        // The executor is idle, so every queued result describes the ledger before the move.
        while let Ok(result) = self.inbox.executor_results.try_recv() {
            match result {
                ExecutorResult::Built { block, .. } => self.inputs.push_back(Input::BuildFailed(block.header.slot)),
                ExecutorResult::BuildFailed(slot) => self.inputs.push_back(Input::BuildFailed(slot)),
                ExecutorResult::Executed(_) | ExecutorResult::Invalid(_) => {}
            }
        }
        Ok(())
    }
}
