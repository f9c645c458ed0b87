//! The executor thread, which owns the ledger.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::Receiver;
use rayon::prelude::*;
use tilbury_consensus::FinalizedTip;
use tilbury_ledger::{ExecutedBlock, Ledger, StakingView};
use tilbury_storage::StoredBlock;
use tilbury_types::{Batch, Block, BlockTemplate, FinalityProof, Hash, Slot};
use tokio::sync::{mpsc, oneshot};

use crate::block_size::BlockSizeLimiter;
use crate::clock::get_time_ms;
use crate::context::{Context, ProvenState};
use crate::mempool::{PooledBatch, verify_group, verify_partial_group};
use crate::snapshots::SnapshotScheduler;
use crate::storage_worker::FinalBlock;
use crate::{NodeError, TraceEvent, peers, restore};

/// Number of unverified transactions in a block from which verification uses all cores.
const PARALLEL_VERIFICATION_THRESHOLD: usize = 4096;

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
    pub(crate) block_size: BlockSizeLimiter,
    pub(crate) results: mpsc::UnboundedSender<ExecutorResult>,
}

impl Executor {
    pub(crate) fn run_jobs(mut self, jobs: Receiver<ExecutorJob>) -> Result<(), NodeError> {
        let mut unhashed_block = None;
        while let Ok(job) = jobs.recv() {
            match job {
                ExecutorJob::Execute { hash, block, batches } => {
                    let result = self.execute_block(&block, &batches);
                    if let Err(reason) = &result {
                        tracing::warn!(height = %block.header.height, %hash, reason, "block is invalid");
                    }
                    unhashed_block = result.is_ok().then_some(hash);
                    self.send_result(result.map_or(ExecutorResult::Invalid(hash), ExecutorResult::Executed));
                }
                ExecutorJob::Build { template, excluded_digests } => {
                    let result = self.build_block(template, excluded_digests);
                    self.send_result(result);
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
            && let Err(reason) = self.verify_signatures(block, batches)
        {
            self.ledger.discard_blocks(&[executed.id.hash]);
            return Err(reason);
        }
        metrics::histogram!("tilbury_execution_seconds").record(duration);
        let duration_us = duration.as_micros() as u64;
        self.context.trace.record_event(TraceEvent::Executed { block: executed.id, duration_us });
        Ok(executed)
    }

    fn verify_signatures(&self, block: &Block, batches: &[Arc<PooledBatch>]) -> Result<(), String> {
        let unverified_count: usize = batches.iter().map(|pooled| pooled.get_unverified_count()).sum();
        // The verifier threads work from the oldest batch, so this starts from the newest.
        let is_valid = if unverified_count < PARALLEL_VERIFICATION_THRESHOLD {
            verify_group(batches)
        } else {
            batches.par_iter().rev().all(|pooled| pooled.verify_signatures())
        };
        if !is_valid {
            return Err("a transaction has an invalid signature".into());
        }
        let operations = &self.context.mempool.operations;
        (block.body.operations.iter().filter(|operation| !operations.lock().contains(operation)))
            .try_for_each(|operation| operation.verify(&self.context.chain_id))
            .map_err(|error| error.to_string())
    }

    fn build_block(&mut self, template: BlockTemplate, excluded_digests: HashSet<Hash>) -> ExecutorResult {
        let slot = template.slot;
        let mempool = &self.context.mempool;
        let parent_count =
            self.ledger.get_executed_block(&template.parent.hash).map_or(0, |parent| parent.receipts.len());
        let (parameters, finalized) = (&self.context.genesis.parameters, self.ledger.get_finalized_header());
        let max_count = self.block_size.compute_limit(parameters, finalized, slot, parent_count);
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
        let current_slot = self.context.genesis.parameters.get_slot(get_time_ms());
        self.block_size.record_finalization(proof.get_proven_header(), current_slot);
        publish_state(&self.context, &self.ledger, Some(proof));
        self.snapshots.take_snapshot_if_due(&self.context, &self.ledger)
    }
}

/// Shows the finalized state of `ledger` to the other threads.
pub(crate) fn publish_state(context: &Context, ledger: &Ledger, proof: Option<Arc<FinalityProof>>) {
    let state = ledger.get_finalized_state();
    let staking: Arc<StakingView> = state.get_staking_view();
    context.mempool.operations.lock().remove_obsolete(&state);
    let previous = context.proven_state.write().replace(ProvenState { state, proof });
    if previous.is_none_or(|previous| !Arc::ptr_eq(&previous.state.get_staking_view(), &staking)) {
        peers::register_candidates(context, &staking);
    }
}

fn unwrap_batches(batches: &[Arc<PooledBatch>]) -> Vec<Arc<Batch>> {
    batches.iter().map(|pooled| pooled.batch.clone()).collect()
}
