//! The executor thread, which owns the ledger.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use tilbury_consensus::FinalizedTip;
use tilbury_ledger::{ExecutedBlock, Ledger};
use tilbury_storage::StoredBlock;
use tilbury_types::{Batch, Block, BlockTemplate, FinalityProof, Hash, Operation, Slot};
use tokio::sync::{mpsc, oneshot};

use crate::context::{Context, ProvenState};
use crate::mempool::{PooledBatch, count_transactions, verify_block_batches, verify_partial_group};
use crate::snapshots::SnapshotScheduler;
use crate::storage_worker::FinalBlock;
use crate::{NodeError, TraceEvent, peers, restore};

pub(crate) enum ExecutorJob {
    /// Validates and executes a peer's block.
    Execute { hash: Hash, block: Arc<Block>, batches: Vec<Arc<PooledBatch>> },
    /// Builds a block from the pending batches outside `excluded_digests`.
    Build { template: BlockTemplate, excluded_digests: HashSet<Hash> },
    /// Drops unfinalized blocks.
    Discard(Vec<Hash>),
    /// Finalizes the block that this stored proof proves.
    Finalize(Arc<FinalityProof>),
    /// Executes blocks that a verified proof shows to be final.
    Import { blocks: Vec<StoredBlock>, reply: oneshot::Sender<Vec<FinalBlock>> },
    /// Continues with a ledger that was loaded from a downloaded snapshot.
    Replace(Box<Ledger>),
    /// Replies with the ledger's finalized block.
    GetTip(oneshot::Sender<FinalizedTip>),
}

pub(crate) enum ExecutorResult {
    Executed(Arc<ExecutedBlock>),
    Invalid(Hash),
    Built { block: Box<Block>, batches: Vec<Arc<PooledBatch>> },
    BuildFailed(Slot),
}

pub(crate) struct Executor {
    pub(crate) context: Arc<Context>,
    pub(crate) ledger: Ledger,
    pub(crate) snapshots: SnapshotScheduler,
    pub(crate) results: mpsc::UnboundedSender<ExecutorResult>,
}

impl Executor {
    pub(crate) fn run_jobs(mut self, jobs: Receiver<ExecutorJob>) -> Result<(), NodeError> {
        let mut unhashed_block = None;
        // Time spent on jobs since the last executed block.
        let mut busy_duration = Duration::ZERO;
        while let Ok(job) = jobs.recv() {
            let (start_time, mut executed_count) = (Instant::now(), None);
            match job {
                ExecutorJob::Execute { hash, block, batches } => {
                    let result = self.execute_block(&block, &batches);
                    if let Err(reason) = &result {
                        tracing::warn!(height = %block.header.height, %hash, reason, "block is invalid");
                    }
                    unhashed_block = result.is_ok().then_some(hash);
                    executed_count = result.is_ok().then(|| count_transactions(&batches));
                    self.send_result(result.map_or(ExecutorResult::Invalid(hash), ExecutorResult::Executed));
                }
                ExecutorJob::Build { template, excluded_digests } => {
                    let result = self.build_block(template, excluded_digests);
                    self.send_result(result);
                    busy_duration += start_time.elapsed();
                    continue;
                }
                ExecutorJob::Discard(hashes) => self.ledger.discard_blocks(&hashes),
                ExecutorJob::Finalize(proof) => self.finalize_block(proof)?,
                ExecutorJob::Import { blocks, reply } => {
                    let import_block = |stored| {
                        let executed = restore::execute_final_block(&mut self.ledger, &stored)?;
                        Ok(FinalBlock { stored, executed })
                    };
                    let _ = reply.send(blocks.into_iter().map(import_block).collect::<Result<_, NodeError>>()?);
                }
                ExecutorJob::Replace(ledger) => self.ledger = *ledger,
                ExecutorJob::GetTip(reply) => {
                    let _ = reply.send(restore::build_tip(&self.context, &self.ledger)?);
                }
            }
            // The next block needs this root. Computing it while idle keeps it off that block's critical path.
            if let Some(hash) = unhashed_block.take_if(|_| jobs.is_empty()) {
                self.ledger.prepare_state_root(&hash);
            }
            busy_duration += start_time.elapsed();
            if let Some(count) = executed_count {
                let is_stalled = self.context.is_stalled();
                self.context.block_size.lock().record_execution(count, std::mem::take(&mut busy_duration), is_stalled);
            }
        }
        Ok(())
    }

    fn send_result(&self, result: ExecutorResult) {
        // The driver has ended if the node is stopping.
        let _ = self.results.send(result);
    }

    fn execute_block(&mut self, block: &Block, batches: &[Arc<PooledBatch>]) -> Result<Arc<ExecutedBlock>, String> {
        let start_time = Instant::now();
        let executed = self.ledger.execute_block(block, &unwrap_batches(batches)).map_err(|error| error.to_string())?;
        let duration = start_time.elapsed();
        // A gateway acts only on blocks that a quorum has attested, and a quorum verifies their signatures.
        if self.context.is_validator()
            && let Err(reason) = self.verify_signatures(block, batches, &executed)
        {
            self.ledger.discard_blocks(&[executed.id.hash]);
            return Err(reason);
        }
        metrics::histogram!("tilbury_execution_seconds").record(duration);
        let duration_us = duration.as_micros() as u64;
        self.context.trace.record_event(TraceEvent::Executed { block: executed.id, duration_us });
        Ok(executed)
    }

    fn verify_signatures(
        &self,
        block: &Block,
        batches: &[Arc<PooledBatch>],
        executed: &ExecutedBlock,
    ) -> Result<(), String> {
        if !verify_block_batches(&self.context.mempool, batches) {
            return Err("a transaction has an invalid signature".into());
        }
        let operations = &self.context.mempool.operations;
        // Evidence costs a decompression per key, and only evidence that takes effect has a bounded number of keys.
        (block.body.operations.iter().filter(|operation| !operations.lock().contains(operation)))
            .filter(|operation| {
                !matches!(operation, Operation::Evidence(_)) || executed.applied_operations.contains(operation)
            })
            .try_for_each(|operation| operation.verify(&self.context.chain_id))
            .map_err(|error| error.to_string())
    }

    fn build_block(&mut self, template: BlockTemplate, excluded_digests: HashSet<Hash>) -> ExecutorResult {
        let slot = template.slot;
        let mempool = &self.context.mempool;
        let block_limit = self.context.genesis.parameters.max_block_transaction_count as usize;
        let max_count = self.context.get_recovery_limit().map_or(block_limit, |limit| limit.min(block_limit));
        verify_partial_group(&self.context);
        let batches = mempool.select_batches(&excluded_digests, max_count);
        let candidates = mempool.operations.lock().list_operations();
        let operations = self.ledger.filter_operations(&template.parent.hash, candidates);
        match self.ledger.build_block(template, operations, &unwrap_batches(&batches)) {
            Ok((block, executed)) => {
                self.context.trace.record_event(TraceEvent::Built { block: executed.id });
                ExecutorResult::Built { block: Box::new(block), batches }
            }
            Err(error) => {
                tracing::warn!(%slot, %error, "cannot build a block");
                ExecutorResult::BuildFailed(slot)
            }
        }
    }

    fn finalize_block(&mut self, proof: Arc<FinalityProof>) -> Result<(), NodeError> {
        restore::finalize_in_ledger(&mut self.ledger, proof.get_proven_header().compute_id())?;
        let (is_stalled, backlog_count) = (self.context.is_stalled(), self.context.mempool.count_backlog());
        self.context.block_size.lock().record_finalization(is_stalled, backlog_count);
        publish_state(&self.context, &self.ledger, Some(proof));
        self.snapshots.take_snapshot_if_due(&self.context, &self.ledger)
    }
}

/// Shows the finalized state of `ledger` to the other threads.
pub(crate) fn publish_state(context: &Context, ledger: &Ledger, proof: Option<Arc<FinalityProof>>) {
    let state = ledger.get_finalized_state();
    peers::register_candidates(context, &state);
    context.mempool.operations.lock().remove_obsolete(&state);
    let _previous = context.proven_state.write().replace(ProvenState { state, proof });
}

fn unwrap_batches(batches: &[Arc<PooledBatch>]) -> Vec<Arc<Batch>> {
    batches.iter().map(|pooled| pooled.batch.clone()).collect()
}
