//! Execution of the consensus state machine's effects.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use tilbury_consensus::{Effect, Message};
use tilbury_network::Channel;
use tilbury_sync::SyncInput;
use tilbury_types::{Block, BlockId, BlsSignature, FinalityProof, Hash, NetworkKey, Operation, Statement, encode};

use super::Driver;
use crate::clock::get_time_ms;
use crate::executor::ExecutorJob;
use crate::storage_worker::{FinalBlock, Finalization, StorageJob};
use crate::{ChainEvent, NodeError, TraceEvent, mempool};

/// Number of transactions from which writing a block takes longer than an additional fsync.
const MIN_EARLY_WRITE_COUNT: usize = 10_000;

impl Driver {
    pub(super) fn execute_effect(&mut self, effect: Effect) -> Result<(), NodeError> {
        match effect {
            Effect::Send { to, message } => {
                let (payload, delay) = self.prepare_message(&message);
                self.context.network.broadcast_together(Channel::Consensus, &self.broadcasts.take_all());
                self.context.network.send_delayed(to, Channel::Consensus, payload, delay);
            }
            Effect::Broadcast(message) => {
                if let Some(signed) = message.get_own_signature() {
                    self.trace_signature(&signed.statement, signed.signature);
                }
                let (payload, delay) = self.prepare_message(&message);
                self.broadcasts.push_message(&message, payload, delay);
            }
            Effect::FetchBatches { hash, block, peers } => self.fetch_batches(hash, block, peers),
            Effect::ExecuteBlock { hash, block } => {
                let held = self.held.insert_block(hash, block.clone());
                // A block that this node built is held without its proposer's signature until now.
                held.block = block.clone();
                let batches = held.list_batches();
                let transaction_count = mempool::count_transactions(&batches);
                let large_block = (transaction_count >= MIN_EARLY_WRITE_COUNT).then(|| Box::new(held.to_stored()));
                self.send_to_executor(ExecutorJob::Execute { hash, block, batches })?;
                large_block.into_iter().try_for_each(|stored| self.send_to_storage(StorageJob::Prepare(stored)))?;
            }
            Effect::BuildBlock(template) => {
                let excluded_digests = self.held.collect_branch_digests(&template.parent.hash);
                self.send_to_executor(ExecutorJob::Build { template, excluded_digests })?;
            }
            Effect::Persist { id, blocks, state, signer_state } => {
                let to_stored = |block: Arc<Block>| {
                    let held = self.held.insert_block(block.header.compute_hash(), block.clone());
                    held.block = block;
                    held.to_stored()
                };
                let blocks = blocks.into_iter().map(to_stored).collect();
                let state = state.as_ref().map(encode);
                self.broadcasts.record_write_request();
                self.send_to_storage(StorageJob::Persist { id, blocks, state, signer_state })?;
            }
            Effect::Finalize { blocks, proof } => self.finalize_blocks(&blocks, proof)?,
            Effect::Committed(proof) => {
                self.context.trace.record_event(TraceEvent::Committed { block: proof.header.compute_id() });
                self.context.publish_event(ChainEvent::Committed(Arc::new(proof)))?;
            }
            Effect::SubmitOperation(operation) => {
                if let Operation::CheckpointSignature(signed) = &operation {
                    self.trace_signature(&Statement::Checkpoint(signed.checkpoint), signed.signature);
                }
                mempool::submit_own_operation(&self.context, operation);
            }
            Effect::Sync { peers, target_height } => {
                self.sync_inputs.push_back(SyncInput::Start { peers, target_height })
            }
            Effect::DiscardBlocks(hashes) => {
                hashes.iter().for_each(|hash| drop(self.held.remove_block(hash)));
                self.context.mempool.set_awaited_digests(self.held.collect_missing_digests());
                self.send_to_executor(ExecutorJob::Discard(hashes))?;
            }
        }
        Ok(())
    }

    /// Returns the encoding of `message` and its injected delay.
    fn prepare_message(&self, message: &Message) -> (Bytes, Duration) {
        let delay_ms = if message.is_vote_traffic() { self.context.vote_delay_ms.load(Ordering::Relaxed) } else { 0 };
        (encode(message).into(), Duration::from_millis(delay_ms))
    }

    fn trace_signature(&self, statement: &Statement, signature: BlsSignature) {
        let vote_key = self.context.status.borrow().vote_key;
        if let Some(vote_key) = vote_key.filter(|_| self.context.trace.is_enabled()) {
            self.context.trace.record_event(TraceEvent::Signed { vote_key, statement: encode(statement), signature });
        }
    }

    fn fetch_batches(&mut self, hash: Hash, block: Arc<Block>, peers: Vec<NetworkKey>) {
        let available_batches = self.context.mempool.get_or_await_batches(&block.body.batch_digests);
        let missing_digests = self.held.insert_with_batches(hash, block, available_batches);
        self.held.start_fetch(hash, missing_digests, peers, get_time_ms());
        self.report_fetch_results();
    }

    pub(super) fn report_fetch_results(&mut self) {
        let max_transaction_count = self.context.genesis.parameters.max_block_transaction_count as usize;
        self.inputs.extend(self.held.take_fetch_results(max_transaction_count));
    }

    fn finalize_blocks(&mut self, ids: &[BlockId], proof: FinalityProof) -> Result<(), NodeError> {
        let mut blocks = Vec::with_capacity(ids.len());
        let mut final_batches = Vec::with_capacity(ids.len());
        for id in ids {
            let held = self.held.remove_block(&id.hash).expect("consensus finalizes only blocks that are held");
            let executed = held.executed.clone().expect("consensus finalizes only executed blocks");
            blocks.push(FinalBlock { stored: held.to_stored(), executed });
            final_batches.push(held.list_batches());
        }
        self.send_to_storage(StorageJob::Finalize(Finalization { blocks, proof: Arc::new(proof) }))?;
        final_batches.into_iter().for_each(|batches| self.context.mempool.finalize_batches(batches));
        Ok(())
    }
}
